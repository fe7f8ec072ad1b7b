//! The last few small mappings that buffers have given up, which the next ones take.
//!
//! A call with a buffer of its own would otherwise map it, fault on it and unmap it, which takes several times as long as
//! a light round.
#![allow(unsafe_code)]

use std::mem::ManuallyDrop;
use std::ptr::NonNull;
use std::sync::Mutex;

use hashferry_control::mapping::unmap;

use super::peak;
use crate::limits::SPARE_BYTES;

/// Nobody waits for the lock, since a forked child could wait for ever.
static SPARE: Mutex<Spare> = Mutex::new(Spare(Vec::new()));

/// A mapping of just this size, filled with zeros, if there is one.
pub(super) fn take(bytes: usize) -> Option<NonNull<u8>> {
    SPARE.try_lock().ok()?.take(bytes)
}

/// Keeps a mapping, or unmaps it.
///
/// # Safety
///
/// It must be a whole private mapping, to which nothing refers any longer.
pub(super) unsafe fn give(start: NonNull<u8>, bytes: usize) {
    let mapping = Mapping { start, bytes };
    if bytes <= SPARE_BYTES
        && let Ok(mut spare) = SPARE.try_lock()
    {
        spare.add(mapping);
    }
}

/// The oldest comes first.
struct Spare(Vec<Mapping>);

impl Spare {
    fn take(&mut self, bytes: usize) -> Option<NonNull<u8>> {
        let index = self.0.iter().rposition(|mapping| mapping.bytes == bytes)?;
        let start = ManuallyDrop::new(self.0.remove(index)).start;
        // SAFETY: the mapping has this size, and nothing else refers to it.
        unsafe { start.write_bytes(0, bytes) };
        Some(start)
    }

    fn add(&mut self, mapping: Mapping) {
        self.0.push(mapping);
        while self.0.iter().map(|mapping| mapping.bytes).sum::<usize>() > SPARE_BYTES {
            self.0.remove(0);
        }
    }
}

/// Private pages that nothing else refers to.
struct Mapping {
    start: NonNull<u8>,
    bytes: usize,
}

// SAFETY: it is owned like a `Box`'s contents.
unsafe impl Send for Mapping {}

impl Drop for Mapping {
    fn drop(&mut self) {
        peak::before_unmapping();
        // SAFETY: it is whole, and this is its only owner.
        unsafe { unmap(self.start, self.bytes) };
    }
}

#[cfg(test)]
mod tests {
    use hashferry_control::mapping::map_private;

    use super::*;

    #[test]
    fn the_newest_that_fit_come_back_as_zeros() {
        let (mut spare, bytes) = (Spare(Vec::new()), SPARE_BYTES / 2);
        let starts = [(); 3].map(|()| map_private(bytes).unwrap());
        for start in starts {
            // SAFETY: it has just been mapped.
            unsafe { start.write_bytes(7, bytes) };
            spare.add(Mapping { start, bytes });
        }
        assert_eq!(spare.take(bytes / 2), None);
        let taken: Vec<_> = std::iter::from_fn(|| spare.take(bytes)).map(|start| Mapping { start, bytes }).collect();
        assert!(taken.iter().map(|mapping| mapping.start).eq([starts[2], starts[1]]));
        // SAFETY: both are still mapped.
        let contents = taken.iter().map(|mapping| unsafe { std::slice::from_raw_parts(mapping.start.as_ptr(), bytes) });
        assert!(contents.flatten().all(|&byte| byte == 0));
    }
}
