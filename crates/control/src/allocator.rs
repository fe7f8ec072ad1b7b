//! The system's allocator, with a cache of freed blocks for the threads that ask for one.
//!
//! An agent has one heap, which keeps it small. Its routers make and free a buffer for each record, so several of them would
//! mostly wait for that heap's lock. With a cache each, they hardly take it.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::null_mut;

/// The sizes of the blocks that are kept. Each doubling has four classes.
const LEAST_BYTES: usize = 32;
const MOST_BYTES: usize = 128 << 10;
const CLASSES: usize = class_within(MOST_BYTES) + 1;

/// What `malloc` gives every block.
const ALIGNMENT: usize = 2 * size_of::<usize>();

/// The largest class whose blocks have no more than so many bytes.
const fn class_within(bytes: usize) -> usize {
    4 * (bytes.ilog2() - LEAST_BYTES.ilog2()) as usize + (bytes >> (bytes.ilog2() - 2)) % 4
}

const fn class_bytes(class: usize) -> usize {
    (LEAST_BYTES / 4 * (4 + class % 4)) << (class / 4)
}

/// One thread's freed blocks. Each starts with the address of the next of its class.
struct Cache {
    firsts: [*mut u8; CLASSES],
    bytes: usize,
    most_bytes: usize,
}

thread_local! {
    static CACHE: Cell<*mut Cache> = const { Cell::new(null_mut()) };
}

/// Runs `work` with a cache of up to so many bytes. That has no effect unless the program's allocator is [`Allocator`].
pub fn with_cache<T>(most_bytes: usize, work: impl FnOnce() -> T) -> T {
    /// Puts back the cache that was there before, also if `work` panics.
    struct Earlier(*mut Cache);

    impl Drop for Earlier {
        fn drop(&mut self) {
            // SAFETY: it is the cache below, which outlives this, and no call of the allocator is under way.
            unsafe { (*CACHE.replace(self.0)).empty() };
        }
    }

    let mut cache = Cache { firsts: [null_mut(); CLASSES], bytes: 0, most_bytes };
    let _earlier = Earlier(CACHE.replace(&raw mut cache));
    work()
}

impl Cache {
    #[inline(never)]
    fn take(&mut self, bytes: usize) -> *mut u8 {
        let class = if bytes <= LEAST_BYTES { 0 } else { class_within(bytes - 1) + 1 };
        let block = self.firsts[class];
        if block.is_null() {
            // SAFETY: any size may be asked for.
            return unsafe { libc::malloc(class_bytes(class)).cast() };
        }
        // SAFETY: a block in the cache belongs to it, and starts with an address.
        (self.firsts[class], self.bytes) = (unsafe { block.cast::<*mut u8>().read() }, self.bytes - class_bytes(class));
        block
    }

    /// # Safety
    ///
    /// The block comes from `malloc`, on any thread, and its owner gives it up.
    #[inline(never)]
    unsafe fn keep(&mut self, block: *mut u8) {
        // SAFETY: see above.
        let bytes = unsafe { libc::malloc_usable_size(block.cast()) };
        if !(LEAST_BYTES..class_bytes(CLASSES)).contains(&bytes) {
            // SAFETY: see above.
            return unsafe { libc::free(block.cast()) };
        }
        let class = class_within(bytes);
        // Sizes that are no longer asked for must not fill it for good.
        if self.bytes + class_bytes(class) > self.most_bytes {
            self.empty();
        }
        // SAFETY: it has the room and the alignment for an address.
        unsafe { block.cast::<*mut u8>().write(self.firsts[class]) };
        (self.firsts[class], self.bytes) = (block, self.bytes + class_bytes(class));
    }

    fn empty(&mut self) {
        for first in &mut self.firsts {
            while !first.is_null() {
                // SAFETY: as in `take`, and it comes from `malloc`.
                unsafe { libc::free(std::mem::replace(first, first.cast::<*mut u8>().read()).cast()) };
            }
        }
        self.bytes = 0;
    }
}

/// For the `#[global_allocator]` of a program that runs agents.
pub struct Allocator;

/// This thread's cache, if it has one, and that may hold such a block.
#[inline(always)]
fn cache_for(layout: Layout) -> Option<*mut Cache> {
    Some(CACHE.get()).filter(|cache| !cache.is_null() && layout.size() <= MOST_BYTES && layout.align() <= ALIGNMENT)
}

// SAFETY: every block comes from `malloc` or its kin, as those of `System` do, so any thread may free it either way. A cache
// hands out only blocks that are large enough. Only its own thread uses it, and its calls allocate through no other.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: see above, and the caller vouches for the layout.
        unsafe { cache_for(layout).map_or_else(|| System.alloc(layout), |cache| (*cache).take(layout.size())) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: see above, and the caller vouches for the block.
        unsafe { cache_for(layout).map_or_else(|| System.dealloc(block, layout), |cache| (*cache).keep(block)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`, and the block has that size.
        unsafe {
            let Some(cache) = cache_for(layout) else { return System.alloc_zeroed(layout) };
            let block = (*cache).take(layout.size());
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: as in `alloc` and `dealloc`, and both blocks have what is copied.
        unsafe {
            let Some(cache) = cache_for(layout).filter(|_| bytes <= MOST_BYTES) else {
                return System.realloc(block, layout, bytes);
            };
            let new = (*cache).take(bytes);
            if !new.is_null() {
                new.copy_from_nonoverlapping(block, layout.size().min(bytes));
                (*cache).keep(block);
            }
            new
        }
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn a_freed_block_is_taken_again_and_the_cache_keeps_its_bound() {
        with_cache(64 << 10, || {
            let address = |bytes| {
                let block = std::hint::black_box(vec![1u8; bytes]);
                block.as_ptr().addr()
            };
            assert_eq!(address(7200), address(8192));
            drop(vec![vec![1u8; 5000]; 100]);
            // SAFETY: no call of the allocator is under way.
            assert!((1..=64 << 10).contains(&unsafe { (*CACHE.get()).bytes }));
        });
        assert!(CACHE.get().is_null());
    }

    #[test]
    fn blocks_keep_their_contents_as_they_grow_shrink_and_pass_between_threads() {
        let churn = |mut blocks: Vec<Vec<u8>>, seed| {
            let mut rng = Rng::with_seed(seed);
            for _ in 0..3000 {
                let (index, bytes) = (rng.usize(..blocks.len()), rng.usize(..300_000) >> rng.u32(..16));
                assert!(blocks[index].iter().all(|&byte| usize::from(byte) == index));
                if rng.bool() {
                    blocks[index] = vec![index as u8; bytes];
                } else {
                    blocks[index].resize(bytes, index as u8);
                    blocks[index].shrink_to_fit();
                }
            }
            blocks
        };
        (0..6).fold(vec![Vec::new(); 40], |blocks, seed| {
            let work =
                move || if seed % 3 == 0 { churn(blocks, seed) } else { with_cache(200_000, || churn(blocks, seed)) };
            std::thread::spawn(work).join().unwrap()
        });
    }
}
