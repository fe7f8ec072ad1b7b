//! Starting each polling rank on a core of its own.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Moves this thread to the `index`th core that it may use, and leaves the kernel free to move it again.
///
/// Ranks are woken by one agent, so they start out crowded near its core. Ranks that poll never sleep, and the kernel
/// then takes tens of milliseconds to spread them. If it refuses the move, only that time is lost.
pub(super) fn move_to(index: usize) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    let mut cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    let mut only = CpuSet::new();
    cores.nth(index % allowed.count() as usize).into_iter().for_each(|core| only.set(core));
    let _ = sched_setaffinity(None, &only).and_then(|()| sched_setaffinity(None, &allowed));
}
