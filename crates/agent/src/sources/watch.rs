//! Who opens, reads and writes a file on this machine.

use std::collections::HashMap;
use std::fs;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use hashferry_control::env;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::time::{ClockId, clock_gettime};

use super::Roster;

/// What has been done to a file since the last look. The kernel does not say by whom.
#[derive(Clone, Copy, Default)]
pub struct Touches {
    pub opened: bool,
    pub read: bool,
    /// Written, replaced or deleted, or given another mode.
    pub altered: bool,
}

/// An inotify queue. A user has few of those, so a job may have to do without.
pub struct Watch {
    /// Made when it is first needed.
    queue: OnceLock<Option<OwnedFd>>,
    has_begun: AtomicBool,
    /// When this attempt's ranks were started, and their processes once they have joined.
    ranks: Mutex<(SystemTime, Vec<u32>, Roster)>,
}

impl Watch {
    pub fn new() -> Self {
        let ranks = Mutex::new((SystemTime::now(), Vec::new(), Roster::default()));
        Self { queue: OnceLock::new(), has_begun: false.into(), ranks }
    }

    pub fn note_ranks(&self, pids: Vec<u32>, roster: Roster) {
        let mut ranks = self.ranks.lock().unwrap_or_else(PoisonError::into_inner);
        (ranks.1, ranks.2) = (pids, roster);
    }

    pub fn spawned(&self) -> SystemTime {
        self.ranks.lock().unwrap_or_else(PoisonError::into_inner).0
    }

    pub fn ranks(&self) -> (SystemTime, Vec<u32>, Roster) {
        self.ranks.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Returns the file's number in [`Self::touches`], or `None` if it cannot be watched.
    /// Adding it again changes what is seen.
    pub fn add(&self, path: &Path, sees_reading: bool) -> Option<i32> {
        let reading = WatchFlags::OPEN | WatchFlags::ACCESS | WatchFlags::CLOSE_NOWRITE;
        let altering = WatchFlags::MODIFY | WatchFlags::ATTRIB | WatchFlags::MOVE_SELF | WatchFlags::DELETE_SELF;
        let queue = self.queue.get_or_init(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok());
        let (queue, events) = (queue.as_ref()?, if sees_reading { reading | altering } else { altering });
        super::failure::by_either_path(path, |path| Ok(inotify::add_watch(queue, path, events)?)).ok()
    }

    pub fn remove(&self, file: i32) {
        // The watch of a deleted file has gone already.
        let _ = self.queue.get().and_then(Option::as_ref).map(|queue| inotify::remove_watch(queue, file));
    }

    /// Call before ranks start. Whoever read the files until then, such as another launcher, was not the job.
    pub fn begin(&self) {
        *self.ranks.lock().unwrap_or_else(PoisonError::into_inner) = (SystemTime::now(), Vec::new(), Roster::default());
        let_the_clock_of_files_catch_up();
        if !self.has_begun.load(SeqCst) {
            self.drain();
            self.has_begun.store(true, SeqCst);
        }
    }

    /// What has happened since the last call, as far as the queue has held it.
    pub fn touches(&self) -> HashMap<i32, Touches> {
        if self.has_begun.load(SeqCst) { self.drain() } else { HashMap::new() }
    }

    fn drain(&self) -> HashMap<i32, Touches> {
        /// The queue's usual size. Ranks that keep reading must not keep the caller here.
        const MOST_EVENTS: usize = 16_384;
        let (mut touches, mut buffer) = (HashMap::<_, Touches>::new(), [MaybeUninit::uninit(); 4096]);
        let Some(Some(queue)) = self.queue.get() else { return touches };
        let (mut reader, mut count) = (inotify::Reader::new(queue, &mut buffer), 0);
        while (count < MOST_EVENTS || !reader.is_buffer_empty())
            && let Ok(event) = reader.next()
        {
            let file = touches.entry(event.wd()).or_default();
            match event.events() {
                ReadFlags::OPEN => file.opened = true,
                ReadFlags::ACCESS | ReadFlags::CLOSE_NOWRITE => file.read = true,
                _ => file.altered = true,
            }
            count += 1;
        }
        touches
    }
}

/// Files get their times from a clock that moves in ticks. Until its next, what is written would pass for older than now.
fn let_the_clock_of_files_catch_up() {
    /// Two of the longest ticks. The clock may be set back meanwhile.
    const LONGEST_WAIT: Duration = Duration::from_millis(20);
    let (now, begun) = (clock_gettime(ClockId::Realtime), Instant::now());
    while clock_gettime(ClockId::RealtimeCoarse) < now && begun.elapsed() < LONGEST_WAIT {
        std::thread::sleep(Duration::from_micros(250));
    }
}

/// Whether a rank, or a process that one has started, has this device's inode open for writing.
pub fn is_held_by_rank(inode: (u64, u64)) -> bool {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mark = format!("{}=", env::AGENT);
    let is_rank = |process: &Path| {
        let variables = fs::read(process.join("environ")).unwrap_or_default();
        variables.split(|byte| *byte == 0).any(|variable| variable.starts_with(mark.as_bytes()))
    };
    // The mode of a link in `fd` shows how the file was opened.
    let is_writer = |link: &Path| {
        link.symlink_metadata().is_ok_and(|link| link.mode() & libc::S_IWUSR != 0)
            && link.metadata().is_ok_and(|file| (file.dev(), file.ino()) == inode)
    };
    let mut ranks = entries(Path::new("/proc")).filter(|process| is_rank(process));
    ranks.any(|process| entries(&process.join("fd")).any(|link| is_writer(&link)))
}
