//! Seeing whether a solver touches some pages, to which it may hold a pointer.
//!
//! The pages are protected. The first touch faults, and the handler notes that and gives them back, so the solver goes
//! on as if nothing had happened. Only a resize does this, before it has committed anything.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{mem, ptr};

use rustix::mm::{MprotectFlags, mprotect};

struct Wires {
    set: Vec<(Range<usize>, Arc<AtomicBool>)>,
    /// The handler that ours replaces while any is set.
    other_handler: Option<libc::sigaction>,
}

/// The handler may lock it: a thread that holds it touches no protected page.
static WIRES: Mutex<Wires> = Mutex::new(Wires { set: Vec::new(), other_handler: None });
static SET_WIRES: AtomicUsize = AtomicUsize::new(0);

/// While it lives, a touch of some pages sets a flag.
pub struct Tripwire(Arc<AtomicBool>);

impl Tripwire {
    /// # Safety
    /// `pages` must be a whole mapping, whose owner calls [`lift`] before it moves or unmaps it.
    pub(super) unsafe fn set(pages: Range<usize>, was_touched: Arc<AtomicBool>) -> Self {
        let mut wires = lock();
        // SAFETY: the handler fits SA_SIGINFO, and zeros are an empty mask.
        wires.other_handler.get_or_insert_with(|| unsafe {
            let (mut ours, mut other): (libc::sigaction, _) = (mem::zeroed(), mem::zeroed());
            ours.sa_sigaction = on_fault as *const () as usize;
            ours.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
            libc::sigaction(libc::SIGSEGV, &ours, &mut other);
            other
        });
        // What cannot be watched may have been touched.
        if !protect(&pages, MprotectFlags::empty()) {
            was_touched.store(true, Relaxed);
        }
        wires.set.push((pages, was_touched.clone()));
        SET_WIRES.store(wires.set.len(), Relaxed);
        Self(was_touched)
    }
}

impl Drop for Tripwire {
    fn drop(&mut self) {
        remove(|(_, flag)| Arc::ptr_eq(flag, &self.0));
    }
}

/// Stops watching the mapping that starts at an address. Returns the flag that a touch would have set.
pub(super) fn lift(start: usize) -> Option<Arc<AtomicBool>> {
    (SET_WIRES.load(Relaxed) > 0).then(|| remove(|(pages, _)| pages.contains(&start)))?
}

fn remove(is_it: impl Fn(&(Range<usize>, Arc<AtomicBool>)) -> bool) -> Option<Arc<AtomicBool>> {
    let mut wires = lock();
    let at = wires.set.iter().position(is_it)?;
    let (pages, flag) = wires.set.swap_remove(at);
    protect(&pages, MprotectFlags::READ | MprotectFlags::WRITE);
    SET_WIRES.store(wires.set.len(), Relaxed);
    if wires.set.is_empty() {
        wires.put_back_other_handler();
    }
    Some(flag)
}

extern "C" fn on_fault(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes the description of the fault.
    let (address, mut wires) = (unsafe { (*info).si_addr() }.addr(), lock());
    let wire = wires.set.iter().find(|(pages, _)| pages.contains(&address));
    let is_mended = wire.is_some_and(|(pages, was_touched)| {
        was_touched.store(true, Relaxed);
        protect(pages, MprotectFlags::READ | MprotectFlags::WRITE)
    });
    // The instruction runs again, so any other fault then reaches the handler that it would have had.
    if !is_mended {
        wires.put_back_other_handler();
    }
}

impl Wires {
    fn put_back_other_handler(&mut self) {
        if let Some(other) = self.other_handler.take() {
            // SAFETY: the kernel gave us this action.
            unsafe { libc::sigaction(libc::SIGSEGV, &other, ptr::null_mut()) };
        }
    }
}

fn lock() -> MutexGuard<'static, Wires> {
    WIRES.lock().unwrap_or_else(PoisonError::into_inner)
}

fn protect(pages: &Range<usize>, flags: MprotectFlags) -> bool {
    // SAFETY: the pages are mapped for as long as they are listed, and the handler undoes the protection at any touch.
    pages.is_empty() || unsafe { mprotect(ptr::without_provenance_mut(pages.start), pages.len(), flags) }.is_ok()
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::super::pages::Pages;
    use super::*;

    #[test]
    fn a_touch_from_any_thread_is_seen_and_harms_nothing() {
        let [mut read, mut left, mut grown, mut freed] = [(); 4].map(|()| Pages::none());
        let flags = [(); 4].map(|()| Arc::<AtomicBool>::default());
        let set = |(pages, flag): (&mut Pages, &Arc<AtomicBool>)| {
            pages.resize(1 << 16).unwrap();
            pages.slice_mut::<u8>(1 << 16).fill(7);
            pages.tripwire(flag.clone())
        };
        let wires: Vec<_> = [&mut read, &mut left, &mut grown, &mut freed].into_iter().zip(&flags).map(set).collect();
        std::thread::scope(|scope| {
            (0..4).for_each(|_| _ = scope.spawn(|| assert_eq!(black_box(read.slice::<u8>(1 << 16))[60_000], 7)));
        });
        grown.resize(1 << 24).unwrap();
        assert_eq!(black_box(grown.slice::<u8>(1))[0], 7);
        drop((freed, wires));
        assert_eq!(black_box(left.slice::<u8>(1))[0], 7);
        assert_eq!(flags.map(|flag| flag.load(Relaxed)), [true, false, true, false]);
    }
}
