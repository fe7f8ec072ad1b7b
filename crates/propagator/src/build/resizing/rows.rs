//! The old ranks' rows. A row may lie on any rank, so whole sheets are dealt out as they are.

use hashferry_core::engine::{self, OldArray};
use hashferry_core::{Buffer, Result, World};
use hashferry_packed::posting::{self, malformed};
use zerocopy::{FromBytes, IntoBytes};

use crate::build::listed::Listed;
use crate::build::row::{self, Form};
use crate::build::sheets::{self, Label};
use crate::build::terms::{self, Terms};
use crate::record::{Heirs, Renumbering};
use crate::state::common_value;

pub struct OldRows {
    pub count: u64,
    labels: Buffer<Label>,
    sheets: OldArray,
}

/// Terms of the old ranks' form, as yet with no row, and the rows of this rank's old one. All ranks must call it.
pub fn open(world: &mut World, words: usize) -> Result<(Terms, OldRows)> {
    let mut old = engine::commits_mut(world).own_old_rank()?;
    let (labels, sheets) = (old.array_or_empty::<Label>(sheets::LABELS)?, old.old_array::<u8>(sheets::SHEETS)?);
    let mut form = [old.array_or_empty::<Form>(terms::FORM)?.first().copied().unwrap_or(Form::BARE)];
    world.broadcast(0, &mut form)?;
    let mut terms = Terms::of_form(world.budget(), words, form[0]);
    terms.largest_sine = common_value(world, terms::LARGEST_SINE)?.unwrap_or_default();
    terms.recent_sines = common_value(world, terms::RECENT_SINES)?.unwrap_or_default();
    Ok((terms, OldRows { count: labels.iter().map(|label| u64::from(label.rows)).sum(), labels, sheets }))
}

impl OldRows {
    /// In a lane, each sheet follows its label. All ranks must call it.
    pub fn deal(self, world: &mut World, terms: &mut Terms, old_size: u32, pass_bytes: usize) -> Result<()> {
        let (sheet_bytes, mut heirs) = (terms.sheets.sheet_bytes, Heirs::new(world, old_size));
        let (at_once, mut bytes) = (pass_bytes.div_ceil(sheet_bytes), Buffer::<u8>::new(world.budget()));
        let mut take = |sent: &[u8]| {
            let whole = Label::read_from_prefix(sent).ok().filter(|(_, sheet)| sheet.len() == sheet_bytes);
            whole.ok_or_else(malformed).and_then(|(label, sheet)| terms.sheets.push(label, sheet))
        };
        for first in (0..).step_by(at_once) {
            let labels = self.labels.get(first..self.labels.len().min(first + at_once)).unwrap_or_default();
            if !labels.is_empty() {
                bytes.set_len(labels.len() * sheet_bytes)?;
                self.sheets.read(first * sheet_bytes, &mut bytes)?;
            }
            let used = labels.iter().zip(bytes.chunks(sheet_bytes)).filter(|(label, _)| label.rows > 0);
            let parts = Vec::from_iter(used.flat_map(|(label, sheet)| {
                let heir = heirs.next();
                [(heir, label.as_bytes()), (heir, sheet)]
            }));
            let options = posting::even(first + at_once < self.labels.len());
            let receive = |_, lane: &[u8]| lane.chunks(size_of::<Label>() + sheet_bytes).try_for_each(&mut take);
            if !posting::send(world, parts.iter().copied(), options, receive)?.0 {
                break;
            }
        }
        Ok(())
    }
}

/// All ranks must call it.
pub fn renumber(world: &mut World, terms: &mut Terms, renumbering: &mut Renumbering) -> Result<()> {
    let (mut listed, mut ids) = (Listed::new(world.budget()), Buffer::new(world.budget()));
    let (form, mut sheets) = (terms.form(), 0..terms.sheets.labels.len());
    loop {
        listed.truncate(0);
        // A listed row takes several times what its id does.
        while 2 * listed.len() < renumbering.most_ids
            && let Some(sheet) = sheets.next()
        {
            listed.add_group(terms, &mut std::iter::once(terms.whole(sheet)))?;
        }
        ids.set_len(listed.len())?;
        ids.iter_mut().zip(listed.places.iter()).for_each(|(id, &place)| *id = terms.visit(place));
        let has_more = renumbering.translate(world, &mut ids, !sheets.is_empty())?;
        let bytes = &mut terms.sheets.bytes[..];
        for ((&place, &value), &id) in listed.places.iter().zip(listed.values.iter()).zip(ids.iter()) {
            row::set_visit(bytes, place, form, id);
            row::set_value(bytes, place, value);
        }
        if !has_more {
            return Ok(());
        }
    }
}
