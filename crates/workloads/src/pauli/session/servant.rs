//! The ranks' side of a dialogue.

use hashferry::{Circuit, Point, Propagator, Result, Summary, World};

use super::orders::{After, Found, NOTES_AT_ONCE, NotesName, Order, Part, Report, Whole};
use super::steps::{COUNTS_BYTES, last_counts};
use crate::answer::Answer;
use crate::job::ErrorFields;
use crate::pauli::Rejection;
use crate::pauli::afresh::Reader;
use crate::pauli::operator::Draft;
use crate::pauli::requests::{Request, next_request};
use crate::pauli::results::{Findings, publish};
use crate::pauli::sizing::{check_line, note_own_points_done};
use crate::pauli::strings::Strings;

pub struct Servant<'a> {
    reader: &'a Reader,
    propagator: Propagator<Strings>,
    /// Whether the terms have been read for an answer that is yet to be kept, and the draft of its operator.
    unkept: Option<Option<Draft>>,
    /// Of the job's own gates.
    own: Whole,
    last_counts: Option<[u64; 2]>,
    /// The last order may have left half a note, which no commit must hold.
    is_within_notes: bool,
    /// The notes when the terms were last read.
    whole_notes: NotesName,
    /// It has taken in a beginning of the notes.
    hasher: blake3::Hasher,
    errors: ErrorFields,
    /// The id that the next order has, if it comes from the client of the last.
    next_id: u64,
}

/// Carries out orders until there are no more. The answer has the counts of the circuit as it has grown.
pub fn serve(
    world: &mut World,
    reader: &Reader,
    propagator: Propagator<Strings>,
    errors: ErrorFields,
) -> Result<Answer> {
    let mut servant = Servant::new(reader, propagator, errors);
    while let Some((id, request)) = next_request(world, |world| servant.save_again(world))? {
        servant.note_id(world, id)?;
        let report = servant.obey(world, request)?;
        if servant.last_counts.is_some() {
            break;
        }
        if world.rank() == 0 {
            let answer = match report {
                Report::Malformed => Rejection::Malformed.bytes().into(),
                report => postcard::to_stdvec(&report).expect("plain data serialises"),
            };
            world.answer(id, &answer)?;
        }
    }
    let mut propagator = servant.propagator;
    propagator.end_serving(world)?;
    let counts =
        propagator.read_notes(world, propagator.notes_bytes().saturating_sub(COUNTS_BYTES as u64), COUNTS_BYTES)?;
    note_own_points_done(world)?;
    propagator.commit(world)?;
    let [terms, pairs] = servant.last_counts.unwrap_or(last_counts(counts.try_into().unwrap_or_default()));
    publish(world, Summary { terms, pairs, seconds: 0.0 }, Findings::default())
}

impl<'a> Servant<'a> {
    pub fn new(reader: &'a Reader, mut propagator: Propagator<Strings>, errors: ErrorFields) -> Self {
        propagator.begin_serving();
        let mut own = Whole { gain: 1.0, all_zeros_ask: false };
        propagator.expect_parts(own.gain, |strings| own.all_zeros_ask = strings.all_zeros_ask);
        Self {
            reader,
            propagator,
            unkept: None,
            own,
            last_counts: None,
            is_within_notes: false,
            whole_notes: NotesName::default(),
            hasher: blake3::Hasher::new(),
            errors,
            next_id: 0,
        }
    }

    fn write_notes(&mut self, world: &mut World, start: u64, bytes: Vec<u8>) -> Result<()> {
        if start < self.hasher.count() {
            self.hasher.reset();
        }
        if start == self.hasher.count() {
            self.hasher.update(&bytes);
        }
        super::recap::write_notes(world, &mut self.propagator, start, bytes)
    }

    /// It reads the notes only after a restart, or once their end has been replaced.
    fn name_notes(&mut self, world: &mut World) -> Result<NotesName> {
        while self.hasher.count() < self.propagator.notes_bytes() {
            self.hasher.update(&self.propagator.read_notes(world, self.hasher.count(), NOTES_AT_ONCE)?);
        }
        Ok(NotesName::of(&self.hasher))
    }

    /// The rest of a half note may never come. A client that lives hears that it is missing, and sends it again.
    pub fn save_again(&mut self, world: &mut World) -> Result<()> {
        self.drop_half_note(world)?;
        self.propagator.commit(world)
    }

    fn drop_half_note(&mut self, world: &mut World) -> Result<()> {
        if std::mem::take(&mut self.is_within_notes) && self.unkept.take().is_some() {
            self.write_notes(world, self.whole_notes.bytes, Vec::new())?;
        }
        Ok(())
    }

    /// Only the client that has read the terms may keep their answer. Another knows older notes, and would write over
    /// the steps that it has missed. And half a note must not be left for it to find.
    pub fn note_id(&mut self, world: &mut World, id: u64) -> Result<()> {
        let is_same_client = std::mem::replace(&mut self.next_id, id.wrapping_add(1)) == id;
        if !is_same_client {
            self.drop_half_note(world)?;
            self.unkept = None;
        }
        Ok(())
    }

    pub fn obey(&mut self, world: &mut World, Request { point, growth }: Request) -> Result<Report> {
        let Ok(order) = postcard::from_bytes(&growth) else { return Ok(Report::Malformed) };
        drop(growth);
        self.is_within_notes = matches!(order, Order::Keep { is_last: false, .. });
        match order {
            Order::Recall { start } => {
                let bytes = self.propagator.read_notes(world, start, NOTES_AT_ONCE)?;
                Ok(Report::Notes {
                    bytes,
                    whole: self.name_notes(world)?,
                    errors: self.errors,
                    has_lost_steps: self.propagator.has_lost_gates(),
                    earlier_rules: self.propagator.has_earlier_rules(),
                })
            }
            Order::Pass { part, is_last } => {
                self.unkept = None;
                match self.pass(world, &point, part)? {
                    Report::Done if is_last => self.read(world),
                    report => Ok(report),
                }
            }
            Order::Keep { judged, start, .. }
                if self.unkept.is_none() || judged != self.whole_notes || start > self.propagator.notes_bytes() =>
            {
                Ok(Report::Missing)
            }
            // The client has found that they are this very record, whose commit a restart had hidden.
            Order::Keep { start, bytes, is_last: false, .. }
                if start + bytes.len() as u64 <= self.whole_notes.bytes =>
            {
                Ok(Report::Done)
            }
            Order::Keep { start, bytes, is_last, .. } => {
                self.write_notes(world, start, bytes)?;
                if let Some(draft) = self.unkept.take_if(|_| is_last) {
                    self.propagator.commit(world)?;
                    draft.map_or(Ok(()), |draft| draft.install(world))?;
                }
                Ok(Report::Done)
            }
            Order::Forget { start, end, tail } => {
                if start < end
                    && end == self.propagator.notes_bytes()
                    && self.propagator.read_notes(world, end.saturating_sub(tail.len() as u64), tail.len())? == tail
                {
                    self.write_notes(world, start, Vec::new())?;
                    self.propagator.commit(world)?;
                }
                Ok(Report::Done)
            }
            Order::Restore { .. } | Order::RestoreEarlierRules => Ok(Report::Malformed),
            Order::Finish(counts) => {
                self.last_counts = Some(counts);
                Ok(Report::Done)
            }
            Order::Other { circuit, all_zeros_ask } => {
                self.expect(Whole { gain: 1.0, all_zeros_ask });
                self.unkept = None;
                let found = self.propagator.propagate_other(world, Circuit::from_bytes(circuit)?, &point)?;
                check_line(world).and_then(|()| world.barrier())?;
                Ok(Report::Read { found: self.reader.complete(found)?, notes: self.name_notes(world)? })
            }
            Order::FindOperator(name) => {
                let is_there = self.reader.operator().map_or(Ok(false), |files| files.are_of(world, name))?;
                Ok(if is_there { Report::Done } else { Report::Missing })
            }
        }
    }

    fn expect(&mut self, whole: Whole) {
        self.propagator.expect_parts(whole.gain, |strings| strings.all_zeros_ask = whole.all_zeros_ask);
    }

    fn pass(&mut self, world: &mut World, point: &Point<'_>, part: Option<Part>) -> Result<Report> {
        self.expect(part.as_ref().map_or(self.own, |part| part.whole));
        let (propagator, Some(Part { name, after, renaming, circuit, stops, .. })) = (&mut self.propagator, part)
        else {
            return self.reader.pass(world, &mut self.propagator, point).map(|()| Report::Done);
        };
        // The launcher has all gates, so no new answer need rest on terms of earlier rules.
        if propagator.latest_part() != Some((name, true)) {
            propagator.drop_earlier_terms();
        }
        match (after, propagator.latest_part()) {
            (_, Some((latest, _))) if latest == name => {}
            (After::Own, _) => self.reader.pass(world, propagator, point)?,
            (After::Nothing, _) => {}
            (After::Part(earlier), latest) if latest == Some((earlier, true)) => {}
            (After::Part(_), latest) => return Ok(Report::Elsewhere(latest.map(|(name, _)| name))),
        }
        let part = Circuit::from_bytes(circuit)?;
        let Some(renaming) = renaming else {
            return propagator
                .pass_part_with_stops(world, point, &part, name, (stops.0, &stops.1))
                .map(|()| Report::Done);
        };
        let _held = world.budget().reserve(renaming.bytes())?;
        propagator
            .pass_renamed(world, point, &part, name, &|key, image| renaming.apply(key, image))
            .map(|()| Report::Done)
    }

    fn read(&mut self, world: &mut World) -> Result<Report> {
        check_line(world)?;
        let (propagation, draft) = self.reader.read(world, &mut self.propagator)?;
        let (draft, operator) = draft.unzip();
        (self.unkept, self.whole_notes) = (Some(draft), self.name_notes(world)?);
        note_own_points_done(world)?;
        let found = Found { operator, ..self.reader.complete(propagation)? };
        Ok(Report::Read { found, notes: self.whole_notes })
    }
}
