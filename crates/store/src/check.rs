//! The check of blocks that an attempt has taken on trust, before its ranks start.
//!
//! Those are the blocks of a commit, a save and its parity that were surveyed from the index alone, and those of the stock.
//! A copy counts only once it has been read.

use std::collections::BTreeSet;
use std::io;

use crate::bounds::{EARLY_FLUSH_BYTES, MAX_VERIFIERS};
use crate::data_file::{self, DataFileId, Extent};
use crate::live::{State, Store};
use crate::record::Commit;
use crate::shares::in_shares;

/// What a store knows of the bytes that it has not written itself.
#[derive(Default)]
pub(super) enum Trust {
    #[default]
    Checked,
    /// It is being filled, and what lies in these files has not been read.
    Lent(BTreeSet<DataFileId>),
    /// It is sealed, and these are yet to be read. They are taken out while that goes on.
    Unchecked(Vec<Extent>),
    Broken,
}

impl State {
    pub fn take_on_trust(&mut self, files: impl Iterator<Item = DataFileId>) {
        let mut all = if let Trust::Lent(known) = std::mem::take(&mut self.trust) { known } else { BTreeSet::new() };
        all.extend(files);
        self.trust = Trust::Lent(all);
    }

    /// Call it once the parts are known. Any other rank is only ever sent, which checks it.
    pub fn list_unchecked(&mut self) {
        let Trust::Lent(files) = &self.trust else { return };
        let streams =
            self.parts.values().flat_map(|part| part.fallback.iter().map(|it| &it.streams).chain([&part.base]));
        let (streams, mut seen) = (streams.chain(self.covers.streams()), BTreeSet::new());
        let is_due = |it: &&Extent| files.contains(&it.data_file.id) && seen.insert(it.place());
        let extents: Vec<_> = streams.flat_map(|streams| streams.values().flatten()).filter(is_due).cloned().collect();
        self.trust = if extents.is_empty() { Trust::Checked } else { Trust::Unchecked(extents) };
    }
}

impl Store {
    pub(super) fn is_checked(&self) -> bool {
        matches!(self.state().trust, Trust::Checked)
    }

    /// Reads all that was taken on trust. It gives up once the store is closed.
    pub fn check(&self) -> io::Result<()> {
        let extents = match &mut self.state().trust {
            Trust::Unchecked(extents) => std::mem::take(extents),
            _ => Vec::new(),
        };
        let check = |extents: &[Extent]| {
            let mut buffer = Vec::new();
            extents.iter().try_for_each(|extent| extent.read(&mut buffer).and_then(|_| self.note_progress()))
        };
        match data_file::length(&extents) < EARLY_FLUSH_BYTES {
            true => check(&extents)?,
            false => in_shares(&extents, MAX_VERIFIERS, check).into_iter().collect::<io::Result<()>>()?,
        }
        let trust = &mut self.state().trust;
        if matches!(trust, Trust::Unchecked(_)) {
            *trust = Trust::Checked;
        }
        Ok(())
    }

    /// A read has failed, so the next survey is to read every byte.
    pub fn distrust(&self) {
        self.state().trust = Trust::Broken;
    }

    /// The commit that the next survey may take from the index, if this store was sealed.
    pub(super) fn trusted_commit(&self) -> Option<Commit> {
        let state = self.state();
        let is_sound = matches!(state.trust, Trust::Checked) && state.any_loss().is_none();
        state.settled.filter(|_| is_sound)
    }
}
