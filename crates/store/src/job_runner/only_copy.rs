//! Records a commit that has no second copy. Its files may have been cut short since the vote.

use std::io;
use std::path::Path;
use std::sync::Arc;

use super::{Done, JobRunner};
use crate::live::Store;
use crate::losses::Harm;

impl JobRunner {
    pub(super) fn only_copy(&self) -> Option<Arc<Store>> {
        self.store.as_ref().map(|(store, _)| store.clone()).filter(|store| store.can_mend_losses())
    }

    /// The folder, if the last look has found its only copy of the commit damaged.
    pub fn damaged_folder(&self) -> Option<&Path> {
        self.only_copy().filter(|store| store.known_losses().1).map(|_| &*self.folder.path)
    }

    /// The first look spares the commit that the record would replace. The second decides what is reported.
    pub(super) fn record_between_looks(
        &mut self,
        store: &Store,
        (safe_point, is_save): (u64, bool),
        record: impl FnOnce(&mut Self) -> io::Result<Done>,
    ) -> io::Result<Done> {
        if self.look_at_cut(store, safe_point)? == Some(Harm::CanBeMended) {
            return Ok(Done::Withheld);
        }
        let done @ Done::Recorded(_) = record(self)? else { return Ok(Done::Refused) };
        Ok(match self.look_at_cut(store, safe_point)? {
            // A launch reaches a save only by way of the commit beneath it.
            None if is_save && store.is_origin_damaged() => Done::RecordedDamaged(safe_point),
            None => done,
            Some(Harm::CanBeMended) => Done::Withheld,
            Some(Harm::Lasts) => Done::RecordedDamaged(safe_point),
        })
    }

    /// What has been mended counts only once the index has it, and the files are looked at again after that write.
    fn look_at_cut(&mut self, store: &Store, safe_point: u64) -> io::Result<Option<Harm>> {
        loop {
            self.check_files()?;
            let harm = store.harm_to(safe_point)?;
            if !store.take_mended() {
                return Ok(harm);
            }
            self.checkpoint()?;
        }
    }
}
