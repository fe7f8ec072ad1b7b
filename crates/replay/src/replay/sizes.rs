//! Reserves a replay's scratch for the largest blocks of its plan.

use hashferry_core::{Direction, Result};
use serde::{Deserialize, Serialize};

use super::block::Scratch;
use super::{Scaling, slopes};
use crate::limits::stretch_pairs;
use crate::plan::{Plan, PlanReader};
use crate::room::Rooms;

/// All that it takes a reading of the whole plan to learn.
#[derive(Serialize, Deserialize)]
pub struct ScratchSizes {
    /// Of each buffer.
    bytes: Vec<u64>,
    /// The most outputs of a band that wait through a later one.
    pub(super) far_flows: usize,
}

fn rooms<'a>(scratch: &'a mut Scratch, scaling: &'a mut Scaling) -> Rooms<'a> {
    let mut rooms = Rooms::new();
    scratch.list(&mut rooms);
    match scaling {
        Scaling::Counted(counted) => counted.list(&mut rooms),
        Scaling::Keyed(keyed) => keyed.list(&mut rooms),
    }
    rooms
}

impl ScratchSizes {
    /// Makes room for each block in turn.
    pub(super) fn find(
        plan: &Plan,
        reader: &mut PlanReader,
        scratch: &mut Scratch,
        scaling: &mut Scaling,
    ) -> Result<Self> {
        let (mut band_end, mut band_flows, mut far_flows) = (0, 0, 0);
        for number in 0..plan.stages.len() {
            if number == band_end {
                (band_end, band_flows) = (slopes::band(plan, number).end, 0);
            }
            let Some(mut contents) = reader.open(plan.stage_and_next(number, Direction::Forward))? else { continue };
            if let Scaling::Counted(counted) = scaling {
                counted.make_room(contents.table)?;
            }
            while let Some(packed) = contents.blocks.next()? {
                let stretch_pairs =
                    if let Scaling::Counted(_) = scaling { stretch_pairs(packed.pairs()) } else { packed.pairs() };
                scratch.block.make_room(&packed.stretch(0..stretch_pairs))?;
                scratch.make_room(packed.pairs(), 1)?;
                scratch.damping.load::<1>(packed.rates)?;
                if let Scaling::Keyed(keyed) = scaling {
                    keyed.make_room(&scratch.block)?;
                    band_flows += scratch.block.waiting_past(keyed.far_stage(band_end, plan.stages.len())).visits;
                    far_flows = far_flows.max(band_flows);
                }
            }
        }
        Ok(Self { bytes: rooms(scratch, scaling).iter().map(|room| room.room_bytes()).collect(), far_flows })
    }

    /// Charges what [`find`](Self::find) did.
    pub(super) fn reserve(self, scratch: &mut Scratch, scaling: &mut Scaling) -> Result<Self> {
        rooms(scratch, scaling).into_iter().zip(&self.bytes).try_for_each(|(room, &bytes)| room.reserve(bytes))?;
        Ok(self)
    }
}
