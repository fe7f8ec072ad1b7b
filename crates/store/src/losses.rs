//! Data files whose bytes go under a running job: cut short, or removed on NFS from another host.
//!
//! With a second copy the attempt ends, and the next fetches from there. An only copy is *mended* instead: at its next cut, each
//! rank hands over again the streams that have bytes in such a file.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, PoisonError};

use crate::data_file::{self, DataFileId, Extent, Streams};
use crate::live::{Part, Point, State, Store, misuse};
use crate::shipment::Shipment;

#[derive(Default)]
pub(super) struct Losses {
    can_be_mended: AtomicBool,
    /// How often a vote or a record has been held back for them.
    held_votes: AtomicU64,
    /// The ranks that wait to hear whether their cut is whole.
    waiting_ranks: AtomicU64,
    /// A cut has been mended since the index was written.
    is_mended: AtomicBool,
    /// The log has been told that the last commit is damaged.
    is_told: AtomicBool,
    /// The files that have been found lost while it was.
    lost_files: Mutex<BTreeSet<DataFileId>>,
    /// The last safe point for whose cuts the files were looked at.
    looked_at: Mutex<u64>,
}

/// A cut has bytes in a lost file.
#[derive(PartialEq)]
pub(super) enum Harm {
    /// Its ranks wait there, and are asked for them.
    CanBeMended,
    /// They have gone on, so only a later cut can be whole.
    Lasts,
}

fn loss_in(streams: &Streams) -> Option<io::Error> {
    streams.values().flatten().find_map(|extent| extent.data_file.file.loss())
}

impl Part {
    /// Its state after so many of the pending cuts.
    pub fn after(&self, cuts: usize) -> Streams {
        let mut streams = self.base.clone();
        for shipment in self.pending.iter().take(cuts) {
            data_file::apply(&mut streams, shipment.cut.clone(), shipment.appended.clone());
        }
        streams
    }
}

impl State {
    pub fn any_loss(&self) -> Option<io::Error> {
        self.data_files.values().find_map(|data_file| data_file.file.loss())
    }

    /// In the state after so many of the pending cuts.
    fn loss_after(&self, cuts: usize) -> Option<io::Error> {
        self.parts.values().find_map(|part| loss_in(&part.after(cuts)))
    }

    /// In the commit that a launch would resume, which is the last one recorded, even before that is settled.
    fn loss_in_commit(&self) -> Option<io::Error> {
        self.any_loss()?;
        match self.points_up_to(self.recorded).count() {
            0 => self.origin.values().chain(self.parts.values().map(Part::committed)).find_map(loss_in),
            cuts => self.loss_after(cuts),
        }
    }
}

impl Store {
    /// Says that this is the only copy, and that the ranks will be asked for what it loses.
    pub fn mend_losses(&self) {
        self.losses.can_be_mended.store(true, SeqCst);
    }

    /// A count that rises when the ranks which await a commit are to be asked.
    pub fn held_votes(&self) -> u64 {
        self.losses.held_votes.load(SeqCst)
    }

    /// How many files its commits have lost, and whether the last one is damaged. This does not look at the disk.
    pub fn known_losses(&self) -> (u64, bool) {
        let is_damaged = self.losses.is_told.load(SeqCst) && self.state().loss_in_commit().is_some();
        (self.losses.lost_files.lock().unwrap_or_else(PoisonError::into_inner).len() as u64, is_damaged)
    }

    pub(super) fn has_lost_files(&self) -> io::Result<bool> {
        self.data_files().iter().try_for_each(|data_file| data_file.file.look_for_loss())?;
        let mut state = self.state();
        state.tiers.retain(|_, data_file| !data_file.file.is_lost());
        Ok(state.any_loss().is_some())
    }

    /// Looks at the files, and says whether the last commit has all of its bytes.
    pub fn is_commit_whole(&self) -> io::Result<bool> {
        self.has_lost_files().map(|_| self.state().loss_in_commit().is_none())
    }

    /// Call before adding the cut of a rank that waits to hear whether it is whole. Looks at the files, once for each safe point.
    pub fn begin_check(&self, safe_point: u64) -> io::Result<()> {
        self.losses.waiting_ranks.fetch_add(1, SeqCst);
        let mut last = self.losses.looked_at.lock().unwrap_or_else(PoisonError::into_inner);
        if *last < safe_point {
            self.has_lost_files()?;
            *last = safe_point;
        }
        Ok(())
    }

    pub fn end_check(&self) {
        self.losses.waiting_ranks.fetch_sub(1, SeqCst);
    }

    /// Those of a rank's last cut.
    pub fn lost_streams(&self, rank: u32) -> Vec<String> {
        let state = self.state();
        let Some(part) = state.any_loss().and(state.parts.get(&rank)) else { return Vec::new() };
        let lost = part.after(usize::MAX).into_iter().filter(|(_, extents)| extents.iter().any(Extent::is_lost));
        lost.map(|(stream, _)| stream.to_string()).collect()
    }

    pub(super) fn fail_unless_losses_can_be_mended(&self) -> io::Result<()> {
        self.state().any_loss().filter(|_| !self.can_mend_losses()).map_or(Ok(()), Err)
    }

    /// Looks at the files, and returns a notice if the last commit has become damaged, or whole again.
    pub(super) fn follow_losses(&self) -> io::Result<Option<String>> {
        self.has_lost_files()?;
        self.fail_unless_losses_can_be_mended()?;
        let loss = self.state().loss_in_commit();
        if loss.is_some() {
            let lost = self
                .data_files()
                .into_iter()
                .filter(|data_file| data_file.file.is_lost())
                .map(|data_file| data_file.id);
            self.losses.lost_files.lock().unwrap_or_else(PoisonError::into_inner).extend(lost);
        }
        Ok((self.losses.is_told.swap(loss.is_some(), SeqCst) != loss.is_some()).then(|| match loss {
            Some(loss) => {
                format!("{loss}; the job cannot be resumed until the ranks have saved that again, at their next commit")
            }
            None => "what was lost has been saved again".into(),
        }))
    }

    /// The points that may be voted for. Ranks that wait at a damaged cut mend it first. Others mend their next.
    pub(super) fn without_damaged(&self, mut points: Vec<Point>, first_new: usize) -> io::Result<Vec<Point>> {
        let state = self.state();
        if state.any_loss().is_none() {
            return Ok(points);
        }
        for place in 0..points.len() {
            let Some(loss) = state.loss_after(place + 1) else { continue };
            if points[place].is_awaited || self.losses.waiting_ranks.load(SeqCst) > 0 {
                self.losses.held_votes.fetch_add(1, SeqCst);
                points.truncate(place);
                break;
            }
            // A damaged cut must not replace a whole commit.
            if place >= first_new && state.loss_in_commit().is_none() {
                return Err(loss);
            }
        }
        Ok(points)
    }

    /// Whether the store is the only copy.
    pub(super) fn can_mend_losses(&self) -> bool {
        self.losses.can_be_mended.load(SeqCst)
    }

    /// What stands in the way of the record of a cut that has had its votes. This does not look at the disk.
    ///
    /// # Errors
    /// If the cut is damaged for good, and would replace a whole commit.
    pub(super) fn harm_to(&self, safe_point: u64) -> io::Result<Option<Harm>> {
        let state = self.state();
        let cut = state.any_loss().and_then(|_| state.points_up_to(safe_point).enumerate().last());
        let Some((loss, point)) = cut.and_then(|(place, point)| Some((state.loss_after(place + 1)?, point))) else {
            return Ok(None);
        };
        if point.is_awaited {
            self.losses.held_votes.fetch_add(1, SeqCst);
            return Ok(Some(Harm::CanBeMended));
        }
        state.loss_in_commit().map(|_| Some(Harm::Lasts)).ok_or(loss)
    }

    /// Whether the commit that the attempt began with has lost bytes. No rank of another P can mend it.
    pub(super) fn is_origin_damaged(&self) -> bool {
        let state = self.state();
        state.any_loss().is_some() && state.origin.values().any(|streams| loss_in(streams).is_some())
    }

    /// Whether the index must be written anew before a vote.
    pub(super) fn take_mended(&self) -> bool {
        self.losses.is_mended.swap(false, SeqCst)
    }

    /// Puts whole streams into the rank's last cut. Returns whether that is still to be committed.
    pub(super) fn mend(&self, state: &mut State, mend: Shipment) -> io::Result<bool> {
        if mend.cut.edits.iter().any(|edit| !edit.keep.is_empty()) {
            return Err(misuse(format!("rank {} keeps bytes of a stream that it mends", mend.rank)));
        }
        let Some(Shipment { cut, appended, .. }) = state.part(mend.rank)?.pending.back_mut() else { return Ok(false) };
        let (old, mut end) = (std::mem::take(appended), 0);
        cut.edits.retain(|edit| {
            let stays = mend.cut.edits.iter().all(|other| other.stream != edit.stream);
            end += edit.append_bytes;
            appended.extend(stays.then(|| data_file::slice(&old, end - edit.append_bytes..end)).into_iter().flatten());
            stays
        });
        cut.edits.extend(mend.cut.edits);
        appended.extend(mend.appended);
        self.losses.is_mended.store(true, SeqCst);
        Ok(true)
    }

    /// The error for a lost stream that its rank no longer has.
    pub fn lasting_loss(&self, rank: u32) -> io::Error {
        self.state().any_loss().unwrap_or_else(|| misuse(format!("rank {rank} mends what was not lost")))
    }
}
