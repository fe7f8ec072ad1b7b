//! Pages that buffers have given up, and that stay resident for as long as they raise no peak.
//!
//! The steps of a stage each take scratch and give it up for the next step. A fresh page costs as much as the work on all
//! that it holds. So pages that are given up only lose their charge, and go back to the system once a later charge needs
//! their room under the peak. Charges are the same either way, so nothing that is planned or computed depends on this.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use hashferry_control::address_space_bytes;
use rustix::param::page_size;

use super::Budget;
use super::pages::{Pages, Remote};
use crate::limits::{LEAST_FREED_IDLE_BYTES, UNTOUCHED_BYTES};

#[derive(Debug, Default)]
pub(super) struct Idle {
    /// How many [`KeptPages`] there are.
    keepers: AtomicUsize,
    /// The most that the process has held, charged or borrowed.
    peak_bytes: AtomicU64,
    bytes: AtomicU64,
    tails: Mutex<Vec<Tail>>,
}

/// The idle pages of one buffer, which follow those that it pays for.
#[derive(Debug)]
struct Tail {
    pages: Remote,
    bytes: Range<usize>,
}

/// While this lives, buffers keep the pages that they give up. It is for work that charges all that it takes, since memory
/// that grows without a charge would come on top of them.
pub struct KeptPages {
    /// None under a limit on address space, which idle pages would count against.
    budget: Option<Budget>,
}

impl KeptPages {
    /// Returns those that are idle now to the system.
    pub fn free_idle(&self) {
        self.budget.iter().for_each(Budget::free_idle_pages);
    }
}

impl Drop for KeptPages {
    fn drop(&mut self) {
        self.budget.iter().for_each(|budget| _ = budget.idle().keepers.fetch_sub(1, Relaxed));
        self.free_idle();
    }
}

impl Idle {
    fn tails(&self) -> MutexGuard<'_, Vec<Tail>> {
        self.tails.lock().expect("no holder panics")
    }

    pub fn is_wanted(&self) -> bool {
        self.keepers.load(Relaxed) > 0
    }

    /// Takes a buffer's pages off the list, and returns where they end, or 0.
    pub fn take_back(&self, pages: &Pages) -> usize {
        let mut tails = self.tails();
        let Some(place) = tails.iter().position(|tail| tail.pages.is_of(pages)) else { return 0 };
        let Tail { bytes, .. } = tails.swap_remove(place);
        self.bytes.fetch_sub(bytes.len() as u64, Relaxed);
        bytes.end
    }

    /// Lists some pages of a buffer that has none listed. It must take them back before it uses, moves or unmaps them.
    pub fn add(&self, pages: &Pages, bytes: Range<usize>) {
        self.bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.tails().push(Tail { pages: pages.remote(), bytes });
    }

    /// Frees so many bytes or more. The end of the longest tail is the least likely to be needed again.
    fn free(&self, mut bytes: usize) {
        let mut tails = self.tails();
        tails.sort_unstable_by_key(|tail| std::cmp::Reverse(tail.bytes.len()));
        tails.retain_mut(|Tail { pages, bytes: idle }| {
            let freed = idle.len().min(bytes).next_multiple_of(page_size());
            if freed > 0 && pages.free(idle.end - freed..idle.end) {
                (idle.end, bytes) = (idle.end - freed, bytes.saturating_sub(freed));
                self.bytes.fetch_sub(freed as u64, Relaxed);
            }
            idle.start < idle.end
        });
    }
}

impl Budget {
    #[doc(hidden)]
    pub fn keep_pages(&self) -> KeptPages {
        let budget = address_space_bytes().is_none().then(|| self.clone());
        self.idle().keepers.fetch_add(budget.is_some().into(), Relaxed);
        KeptPages { budget }
    }

    /// What buffers have given up and is still resident.
    #[doc(hidden)]
    pub fn idle_bytes(&self) -> u64 {
        self.idle().bytes.load(Relaxed)
    }

    pub(super) fn free_idle_pages(&self) {
        self.idle().free(usize::MAX);
    }

    /// What can be charged without coming near the peak or the limit. Pages that were charged at the peak may never have been
    /// touched, and a job may fit only by those.
    pub(super) fn headroom_bytes(&self) -> u64 {
        let (held_bytes, ceiling_bytes) = (self.held_bytes(), self.ceiling_bytes() / 8 * 7);
        let peak_bytes = self.idle().peak_bytes.fetch_max(held_bytes, Relaxed);
        peak_bytes.saturating_sub(UNTOUCHED_BYTES).min(ceiling_bytes).saturating_sub(held_bytes)
    }

    /// Call after more has been charged or borrowed, and before its pages are touched.
    pub(super) fn keep_under_peak(&self) {
        if let excess_bytes @ 1.. = self.idle_bytes().saturating_sub(self.headroom_bytes()) {
            self.idle().free(LEAST_FREED_IDLE_BYTES.max(excess_bytes as usize));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::Buffer;

    #[test]
    fn pages_stay_until_their_room_is_needed_or_nobody_keeps_them() {
        let (budget, bytes) = (Budget::unlimited(), 2 * LEAST_FREED_IDLE_BYTES.max(page_size()));
        let ([mut first, mut second], kept) = ([(); 2].map(|()| Buffer::<u8>::new(&budget)), budget.keep_pages());
        drop(budget.reserve(bytes as u64 + UNTOUCHED_BYTES));
        first.resize(bytes, 7).unwrap();
        first.release();
        assert_eq!((budget.used_bytes(), budget.idle_bytes()), (0, bytes as u64));
        second.resize(bytes / 2, 8).unwrap();
        second.release();
        first.set_len(bytes / 2).unwrap();
        assert!(first.iter().all(|&byte| byte == 7));
        first.set_len(bytes).unwrap();
        assert_eq!((first[bytes / 2], budget.idle_bytes()), (0, 0));
        first.release();
        drop(kept);
        first.set_len(1).unwrap();
        assert_eq!((first[0], budget.idle_bytes()), (0, 0));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(3), cases: 200, ..Default::default() })]

        #[test]
        fn idle_pages_change_no_charge_and_no_content_and_raise_no_peak(
            steps in vec((0..4usize, 0..7u8, 0..200_000usize), 1..80),
        ) {
            let budgets = [(); 2].map(|()| Budget::unlimited());
            let mut all = budgets.each_ref().map(|budget| [(); 4].map(|()| Buffer::<u8>::new(budget)));
            let _kept = budgets[1].keep_pages();
            for (&(which, verb, len), mark) in steps.iter().zip(1..) {
                for (buffers, budget) in all.iter_mut().zip(&budgets) {
                    let [buffer, other] = buffers.get_disjoint_mut([which, (which + 1) % 4]).unwrap();
                    buffer.truncate(len);
                    match verb {
                        0 => buffer.trim(),
                        1 => buffer.shrink_to_fit(),
                        2 => buffer.trade(other),
                        3 => *buffer = Buffer::new(budget),
                        _ => buffer.resize(len, mark).unwrap(),
                    }
                }
                prop_assert!(all[0].iter().zip(&all[1]).all(|(plain, kept)| plain[..] == kept[..]));
                prop_assert_eq!(budgets[0].used_bytes(), budgets[1].used_bytes());
                prop_assert!(budgets[1].used_bytes() + budgets[1].idle_bytes() <= budgets[0].peak_bytes());
            }
            drop(all);
            prop_assert_eq!(budgets[1].idle_bytes(), 0);
        }
    }
}
