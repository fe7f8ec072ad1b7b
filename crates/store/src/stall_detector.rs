//! Tells a disk that hangs from one that is idle or slow: calls are under way, and none returns.

use std::cell::Cell;
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread::{self, ThreadId};
use std::time::Duration;

use super::disk::DiskFile;
use super::{at, is_full};

thread_local! {
    static IS_LOOKING: Cell<bool> = const { Cell::new(false) };
}

/// Counts the calls on one agent's folders, from all of its threads.
#[derive(Default)]
pub struct DiskCalls {
    /// Apart, because the page cache goes on answering other calls while the disk behind it hangs.
    pub(super) syncs: Calls,
    others: Calls,
    /// Apart too: looks that are made all the time, and may be answered while any other call hangs.
    pub(super) looks: Calls,
    /// A thread that must never wait for the disk, and the files that it has left for others to close.
    spared: OnceLock<ThreadId>,
    to_close: Mutex<Vec<Arc<dyn DiskFile>>>,
}

impl DiskCalls {
    /// Where this thread's calls count, other than its syncs.
    pub(super) fn others(&self) -> &Calls {
        if IS_LOOKING.get() { &self.looks } else { &self.others }
    }

    pub(super) fn as_looks<T>(&self, work: impl FnOnce() -> T) -> T {
        let was_looking = IS_LOOKING.replace(true);
        let result = work();
        IS_LOOKING.set(was_looking);
        result
    }

    pub fn has_found_disk_full(&self) -> bool {
        [&self.syncs, &self.others, &self.looks].iter().any(|calls| calls.has_found_disk_full.load(Relaxed))
    }

    /// From now on, files that this thread drops stay open until another calls `close_files`.
    pub fn spare_this_thread(&self) {
        self.spared.get_or_init(|| thread::current().id());
    }

    pub(super) fn close(&self, file: Arc<dyn DiskFile>) {
        if self.spared.get() == Some(&thread::current().id()) {
            self.to_close.lock().unwrap_or_else(PoisonError::into_inner).push(file);
        } else {
            self.others().count(|| drop(file));
        }
    }

    pub fn close_files(&self) {
        let files = std::mem::take(&mut *self.to_close.lock().unwrap_or_else(PoisonError::into_inner));
        files.into_iter().for_each(|file| self.others.count(|| drop(file)));
    }
}

#[derive(Default)]
pub(super) struct Calls {
    begun: AtomicU64,
    returned: AtomicU64,
    has_found_disk_full: AtomicBool,
}

impl Calls {
    /// Makes a call, and puts the path into its error.
    pub fn call<T>(&self, path: &Path, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.count(call)
            .inspect_err(|error| _ = self.has_found_disk_full.fetch_or(is_full(error), Relaxed))
            .map_err(at(path))
    }

    pub fn count<T>(&self, call: impl FnOnce() -> T) -> T {
        self.begun.fetch_add(1, Relaxed);
        let result = call();
        self.returned.fetch_add(1, Relaxed);
        result
    }

    /// `awaited` is the calls that had returned at the last look, and since when another has been awaited.
    fn silence(&self, awaited: &mut Option<(u64, Duration)>, now: Duration) -> Duration {
        let returned = self.returned.load(Relaxed);
        let since = awaited.filter(|(before, _)| *before == returned).map_or(now, |(_, since)| since);
        *awaited = (self.begun.load(Relaxed) > returned).then_some((returned, since));
        now - since
    }
}

pub struct StallDetector {
    calls: Arc<DiskCalls>,
    awaited: [Option<(u64, Duration)>; 3],
}

impl StallDetector {
    pub fn new(calls: Arc<DiskCalls>) -> Self {
        Self { calls, awaited: [None; 3] }
    }

    /// Whether a sync, a read or a write is under way.
    pub fn is_busy(&self) -> bool {
        [&self.calls.syncs, &self.calls.others]
            .iter()
            .any(|calls| calls.returned.load(Relaxed) < calls.begun.load(Relaxed))
    }

    /// For how long every look has found the same syncs under way, or the same other calls.
    pub fn silence(&mut self, now: Duration) -> Duration {
        let kinds = [&self.calls.syncs, &self.calls.others, &self.calls.looks].into_iter().zip(&mut self.awaited);
        kinds.map(|(calls, awaited)| calls.silence(awaited, now)).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_call_that_outlasts_all_others_is_a_silence() {
        let calls = Arc::new(DiskCalls::default());
        let (mut watch, path) = (StallDetector::new(calls.clone()), Path::new("file"));
        let mut silence = |seconds| watch.silence(Duration::from_secs(seconds)).as_secs();
        assert_eq!([1, 50].map(&mut silence), [0, 0]);
        let long_call = || {
            assert_eq!([60, 70].map(&mut silence), [0, 10]);
            calls.others.call(path, || Ok(()))?;
            assert_eq!([80, 85].map(&mut silence), [0, 5]);
            Ok(())
        };
        calls.others.call(path, long_call).unwrap();
        assert_eq!([90, 99].map(&mut silence), [0, 0]);
    }

    #[test]
    fn a_look_that_hangs_is_seen_and_those_that_return_hide_nothing() {
        let folder = crate::Folder::new(Arc::new(crate::NoDisk), Path::new("job"), 0, [0; 32]);
        let mut watch = StallDetector::new(folder.calls.clone());
        let mut silence = |seconds| watch.silence(Duration::from_secs(seconds)).as_secs();
        assert_eq!(folder.counted(|| [1, 5].map(&mut silence)), [0, 4]);
        let look_and_ask = |seconds| silence(folder.counted(|| seconds));
        assert_eq!(folder.calls.others.count(|| [10, 11, 19].map(look_and_ask)), [0, 1, 9]);
    }

    #[test]
    fn writes_that_return_do_not_hide_a_sync_that_hangs() {
        let calls = Arc::new(DiskCalls::default());
        let (mut watch, path) = (StallDetector::new(calls.clone()), Path::new("file"));
        let write_and_look = |seconds| {
            calls.others.call(path, || Ok(())).map(|()| watch.silence(Duration::from_secs(seconds)).as_secs())
        };
        let silences =
            calls.syncs.call(path, || [1, 2, 9].map(write_and_look).into_iter().collect::<Result<Vec<_>, _>>());
        assert_eq!(silences.unwrap(), [0, 1, 8]);
    }
}
