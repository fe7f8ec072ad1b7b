//! The two ends of a block: its inputs get their slots and ask for their values, and its outputs are told where to go.

use hashferry_core::{Buffer, Result};
use hashferry_packed::key;

use super::arrange::Arranger;
use super::draft::Draft;
use super::exchange::Exits;
use super::parcel::Context;
use super::requests::{Requests, check_room};
use super::rules::Port;
use crate::Algebra;
use crate::limits::fewer_if_wide;
use crate::plan::Outputs;
use crate::plan::groups::Groups;
use crate::window::Window;

/// What the ends of a stage's blocks are added to.
pub struct Ends<'a> {
    pub context: Context,
    pub window: &'a Window,
    /// The slots that this rank has given out.
    pub inputs: &'a mut u64,
    pub requests: &'a mut Requests,
    pub seeds: &'a mut Buffer<f64>,
    pub outputs: &'a mut Outputs,
    pub exits: &'a mut Exits,
    /// Those of the outputs for the value whose worths are yet to be found.
    pub valued_keys: &'a mut Buffer<u64>,
    /// Without one, the worths are the outputs' [ports](Port).
    pub algebra: Option<&'a mut dyn Algebra>,
    pub worths: &'a mut Buffer<f64>,
}

impl Ends<'_> {
    /// Asks for the sorted block's inputs, and notes where its outputs go.
    #[inline(always)]
    pub fn connect(
        &mut self,
        draft: &Draft,
        groups: &Groups,
        Arranger { block, order, .. }: &mut Arranger,
    ) -> Result<()> {
        let Self { outputs, exits, valued_keys, .. } = self;
        let (Context { stage, last, ids, .. }, words) = (self.context, draft.words);
        let (earlier, users) = (&draft.earlier[..], &draft.users[..]);
        let order = &order[..];
        block.set_slots(|visit| users[order[visit] as usize].input(ids).1)?;
        outputs.staying += block.slots.len() as u32;
        for span in block.spans() {
            let (first, leaving) = (*self.inputs, &order[span.leaving.clone()]);
            *self.inputs += span.fed.len() as u64;
            let earlier = order[span.fed].iter().map(|&visit| earlier[visit as usize]);
            match stage {
                0 => earlier.map(f64::from_bits).try_for_each(|seed| self.seeds.push(seed))?,
                _ => self.requests.ask_for_inputs(first as u32, earlier)?,
            }
            outputs.furthest = outputs.furthest.max(span.stage as u32);
            if span.stage == last {
                outputs.valued += leaving.len() as u32;
                let Some(algebra) = &mut self.algebra else {
                    let mut ports = leaving.iter().map(|&visit| users[visit as usize].input(ids));
                    ports.try_for_each(|(rank, index)| self.worths.push(Port { rank, index }.number()))?;
                    continue;
                };
                for (&visit, place) in leaving.iter().zip(span.leaving) {
                    let key = valued_keys.extend_by(words)?;
                    key::unpack(draft.packed_key(draft.groups[visit as usize]), key);
                    self.window.walk(key, groups.path(place));
                    if valued_keys.len() >= fewer_if_wide(algebra.block_terms(), words) * words {
                        find_worths(valued_keys, words, *algebra, self.worths)?;
                    }
                }
            } else if span.stage != 0 {
                outputs.leaving += leaving.len() as u32;
                let (ranks, slots) = (exits.ranks.extend_by(leaving.len())?, exits.slots.extend_by(leaving.len())?);
                for (&visit, (rank, slot)) in leaving.iter().zip(ranks.iter_mut().zip(slots)) {
                    (*rank, *slot) = users[visit as usize].input(ids);
                }
            }
        }
        check_room(last, *self.inputs, ids)
    }
}

/// Appends the worths of the keys, and forgets those.
pub fn find_worths(
    keys: &mut Buffer<u64>,
    words: usize,
    algebra: &mut dyn Algebra,
    worths: &mut Buffer<f64>,
) -> Result<()> {
    if !keys.is_empty() {
        algebra.worth(keys, worths.extend_by(keys.len() / words)?)?;
        keys.clear();
    }
    Ok(())
}
