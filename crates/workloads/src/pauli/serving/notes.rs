//! What commits say of the builds, once the job has left its own.
//!
//! The notes are the summary of the job's own build, and the P and the need at which that was admitted, in postcard. A
//! [`Latest`] follows, if clients that share the job have ordered one.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use hashferry::{Error, Letter, Propagator, Result, SharedRequests, Summary, World};
use zerocopy::{FromBytes, IntoBytes};

use super::asker::{BuildName, Latest};
use crate::job::Method;
use crate::pauli::circuit::Header;
use crate::pauli::session::recap::write_notes;
use crate::pauli::strings::Strings;

/// More than all that comes before a build's floor.
const HEAD_BYTES: usize = 128;

/// A rank holds so much of a build's point at a time, besides the notes.
const PART_BYTES: usize = 4 << 10;

/// Whether the last commit may hold another build than the job's own.
pub fn has_moved(header: &Header, propagator: &Propagator<Strings>) -> bool {
    header.method != Method::Afresh && propagator.notes_bytes() > 0
}

/// The need in the notes, if it is for this P. A count of the job's own build would drop the latest one.
pub fn noted_need(world: &mut World, header: &Header, propagator: &Propagator<Strings>) -> Result<Option<u64>> {
    if !(header.mode.serve && has_moved(header, propagator)) {
        return Ok(None);
    }
    let Notes { admission: (processes, need_bytes), .. } = Notes::read(world, propagator)?;
    Ok((processes == world.size()).then_some(need_bytes))
}

pub struct Notes {
    pub own: Summary,
    /// The P and the need.
    admission: (u32, u64),
    pub latest: Latest,
}

impl Notes {
    /// Makes the job's own build, unless the job has left that.
    pub fn begin(world: &mut World, header: &Header, propagator: &mut Propagator<Strings>) -> Result<Self> {
        if !has_moved(header, propagator) {
            return propagator.build(world).map(Self::of_own);
        }
        // No other build has been counted.
        world.admit_for_now(0)?;
        Self::read(world, propagator)
    }

    fn of_own(own: Summary) -> Self {
        Self { own, admission: (0, 0), latest: Latest { name: BuildName::default(), counts: [own.terms, own.pairs] } }
    }

    fn read(world: &mut World, propagator: &Propagator<Strings>) -> Result<Self> {
        let head = propagator.read_notes(world, 0, HEAD_BYTES)?;
        let (own, rest) = postcard::take_from_bytes(&head)
            .map_err(|error| Error::Malformed(format!("the job's counts do not decode: {error}")))?;
        // Earlier releases noted only the summary.
        let (admission, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let notes = Self { admission, ..Self::of_own(own) };
        Ok(Latest::read_from_prefix(rest).map(|(latest, _)| Self { latest, ..notes }).unwrap_or(notes))
    }

    fn head(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self.own, self.admission)).expect("plain numbers serialise")
    }

    pub fn leave_own_build(&mut self, world: &mut World, propagator: &mut Propagator<Strings>) -> Result<()> {
        if propagator.notes_bytes() > 0 {
            return Ok(());
        }
        self.admission = (world.size(), world.broadcast_value(&hashferry::engine::admission(world).need_bytes())?);
        world.admit_for_now(0)?;
        write_notes(world, propagator, 0, self.head())
    }

    /// For a build that is whole, so that one which is refused halfway replaces nothing. `build` is where its floor and its
    /// point lie.
    pub fn replace_latest(
        &mut self,
        world: &mut World,
        propagator: &mut Propagator<Strings>,
        latest: Latest,
        (shared, build): (&SharedRequests, Range<u64>),
    ) -> Result<()> {
        self.latest = latest;
        write_notes(world, propagator, 0, [&self.head(), latest.as_bytes()].concat())?;
        for start in build.clone().step_by(PART_BYTES) {
            let mut part = vec![0; PART_BYTES.min((build.end - start) as usize)];
            shared.file.read_exact_at(&mut part, start)?;
            write_notes(world, propagator, propagator.notes_bytes(), part)?;
        }
        Ok(())
    }

    /// Has the clients of the latest build told that it is replaced, whatever comes in its place.
    pub fn outdate_latest(&mut self, world: &mut World, propagator: &mut Propagator<Strings>) -> Result<()> {
        self.leave_own_build(world, propagator)?;
        let _held = world.budget().reserve(propagator.notes_bytes())?;
        let build = propagator.read_notes(world, (self.head().len() + size_of::<Latest>()) as u64, usize::MAX)?;
        self.latest.name.generation = self.latest.name.generation.saturating_add(1);
        write_notes(world, propagator, 0, [&self.head(), self.latest.as_bytes()].concat())?;
        build
            .chunks(PART_BYTES)
            .try_for_each(|part| write_notes(world, propagator, propagator.notes_bytes(), part.into()))
    }

    pub fn answer_with_latest(&self, world: &mut World, propagator: &Propagator<Strings>, id: u64) -> Result<()> {
        let mut letter = Letter::default();
        letter.write(world, self.latest.as_bytes())?;
        let build = (self.head().len() + size_of::<Latest>()) as u64..propagator.notes_bytes();
        for start in build.step_by(PART_BYTES) {
            let part = propagator.read_notes(world, start, PART_BYTES)?;
            letter.write(world, &part)?;
        }
        letter.answer(world, id)
    }
}
