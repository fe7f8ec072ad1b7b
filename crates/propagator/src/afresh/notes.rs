//! Bytes of the solver's own that are committed with the propagator, and are dealt out over the ranks.

use hashferry_core::engine::require;
use hashferry_core::{Result, Save, Saved, World, engine};

use crate::dealt::Dealt;
use crate::earlier::restore_dealt;
use crate::{Algebra, Propagator, earlier};

const BYTES: &str = "dealt notes";
const EARLIER_CIRCUIT: &str = "circuit before notes";

pub struct Notes {
    bytes: Dealt<u8>,
    /// The digest of the circuit whose terms were committed before there were notes.
    earlier_circuit: Option<u64>,
    /// In this attempt.
    were_written: bool,
}

impl Notes {
    /// From the last commit, at this P or at another.
    pub fn restore(world: &mut World) -> Result<Self> {
        let read = |mut saved: Saved<'_>| match saved.optional_value(EARLIER_CIRCUIT)? {
            Some(digest) => Ok(digest),
            None => earlier::circuit_of_terms(saved),
        };
        let is_inherited = world.inherited_size().is_some() && world.rank() == 0;
        let digest = if is_inherited { read(world.inherited(0)?) } else { read(world.saved()) }?;
        let earlier_circuit = world.broadcast_value(&digest)?;
        Ok(Self { earlier_circuit, bytes: restore_dealt(world, BYTES)?, were_written: false })
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.len() == 0 && self.earlier_circuit.is_none()
    }

    pub fn charged_bytes(&self) -> u64 {
        self.bytes.own.charged_bytes()
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value(EARLIER_CIRCUIT, &self.earlier_circuit).append(BYTES, &self.bytes.own);
    }
}

impl<A: Algebra> Propagator<A> {
    /// The length of the *notes*: bytes of the solver's own that every commit holds, also after a resize. Each rank
    /// holds its share of them.
    pub fn notes_bytes(&self) -> u64 {
        self.state.afresh.notes.bytes.len()
    }

    /// Replaces the notes from `start` on. All ranks must call it, with the same bytes.
    pub fn write_notes(&mut self, world: &mut World, start: u64, bytes: &[u8]) -> Result<()> {
        self.state.afresh.notes.were_written = true;
        let notes = &mut self.state.afresh.notes.bytes;
        require!(start <= notes.len(), "the notes have only {} bytes", notes.len());
        engine::all_or_fail(world, "writing notes", |_| notes.resize(start).and_then(|()| notes.extend(bytes)))
    }

    /// For notes that were carried over from a folder which [had earlier rules](Self::has_earlier_rules).
    #[doc(hidden)]
    pub fn inherit_earlier_rules(&mut self) {
        self.state.has_earlier_rules = true;
    }

    /// Whether commits hold any finished evaluation or propagation, besides the notes.
    #[doc(hidden)]
    pub fn has_results(&self) -> bool {
        !self.recorded().is_empty() || !self.state.afresh.results.is_empty()
    }

    pub(crate) fn has_new_notes(&self) -> bool {
        self.state.afresh.notes.were_written
    }

    /// The notes from `start` on, but no more than `most_bytes`, on every rank. All ranks must call it.
    pub fn read_notes(&self, world: &mut World, start: u64, most_bytes: usize) -> Result<Vec<u8>> {
        let end = self.notes_bytes().min(start.saturating_add(most_bytes as u64));
        self.state.afresh.notes.bytes.read(world, start.min(end)..end)
    }

    /// Whether a version without notes committed this job after it had [grown](Self::grow), and so kept no gates.
    pub fn has_lost_gates(&self) -> bool {
        self.state.afresh.notes.earlier_circuit.is_some_and(|digest| digest != self.circuit.digest())
    }
}
