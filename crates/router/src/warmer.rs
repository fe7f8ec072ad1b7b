//! Keeping a virtual machine's cores from halting while a job exchanges.
//!
//! Ranks that share cores sleep at every wait. A virtual core with nothing to run gives its real one away, and must queue to
//! get it back, and all other machines wait for that too. So a thread of idle priority spins beside each router, for as long
//! as that has work. See `journal/a-day-on-separate-machines.md`.
#![allow(unsafe_code)]

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

const RESTING: u8 = 0;
const WORKING: u8 = 1;
const ENDED: u8 = 2;

pub(crate) struct Warmer {
    thread: Thread,
    state: Arc<AtomicU8>,
}

/// Whether a hypervisor has ever kept this machine from a core, and the job has all `cores` that the machine has. Spinning
/// would use up a container's quota.
pub(crate) fn is_whole_virtual_machine(cores: usize) -> bool {
    std::fs::read_to_string("/proc/stat").is_ok_and(|stat| shows_whole_virtual_machine(&stat, cores))
}

fn shows_whole_virtual_machine(stat: &str, cores: usize) -> bool {
    /// The place of stolen time in a line, after the name.
    const STOLEN: usize = 8;
    let mut lines = stat.lines().filter(|line| line.starts_with("cpu"));
    let stolen = lines.next().and_then(|all| all.split_ascii_whitespace().nth(STOLEN));
    stolen.is_some_and(|ticks| ticks != "0") && lines.count() == cores
}

impl Warmer {
    /// It spins until between one and two `span`s have passed with no work.
    pub fn start(span: Duration) -> Option<Self> {
        let state = Arc::new(AtomicU8::new(RESTING));
        let own = state.clone();
        let thread = thread::Builder::new().name("warmer".into()).spawn(move || keep_warm(&own, span)).ok()?;
        Some(Self { thread: thread.thread().clone(), state })
    }

    #[inline]
    pub fn note_work(&self) {
        if self.state.swap(WORKING, Relaxed) == RESTING {
            self.thread.unpark();
        }
    }
}

impl Drop for Warmer {
    fn drop(&mut self) {
        self.state.store(ENDED, Relaxed);
        self.thread.unpark();
    }
}

fn keep_warm(state: &AtomicU8, span: Duration) {
    // SAFETY: the kernel only reads the parameter, and 0 names this thread.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &libc::sched_param { sched_priority: 0 }) } != 0 {
        return;
    }
    loop {
        match state.compare_exchange(WORKING, RESTING, Relaxed, Relaxed) {
            Ok(_) => {
                let began = Instant::now();
                while began.elapsed() < span && state.load(Relaxed) != ENDED {
                    std::hint::spin_loop();
                }
            }
            Err(ENDED) => return,
            Err(_) => thread::park(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_machine_that_has_lost_time_is_kept_warm() {
        let stat = |stolen| format!("cpu  5 0 5 90 1 0 1 {stolen} 0 0\ncpu0 1 0 1 1\ncpu1 1 0 1 1\nintr 77 0\n");
        let verdicts =
            [(3, 2), (0, 2), (3, 1)].map(|(stolen, cores)| shows_whole_virtual_machine(&stat(stolen), cores));
        assert_eq!(verdicts, [true, false, false]);
    }

    #[test]
    fn it_spins_at_idle_priority_only_after_work_and_ends_with_its_router() {
        // Its state, and its scheduling policy.
        let look = || {
            let stats = std::fs::read_dir("/proc/self/task").unwrap().flatten();
            let mut stats = stats.filter_map(|task| std::fs::read_to_string(task.path().join("stat")).ok());
            let fields = stats.find_map(|stat| Some(stat.split_once("(warmer) ")?.1.to_owned()))?;
            Some((fields[..1].to_owned(), fields.split(' ').nth(38)?.parse::<i32>().ok()?))
        };
        let wait_for = |state: Option<&str>| {
            let deadline = Instant::now() + Duration::from_secs(120);
            while look() != state.map(|state| (state.to_owned(), libc::SCHED_IDLE)) {
                assert!(Instant::now() < deadline, "{:?} is not {state:?}", look());
                thread::sleep(Duration::from_millis(5));
            }
        };
        let warmer = Warmer::start(Duration::from_millis(500)).unwrap();
        wait_for(Some("S"));
        warmer.note_work();
        wait_for(Some("R"));
        wait_for(Some("S"));
        drop(warmer);
        wait_for(None);
    }
}
