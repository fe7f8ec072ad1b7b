//! Private pages straight from the kernel. They grow without a copy, and leave the resident size when freed,
//! neither of which a general allocator promises.
#![allow(unsafe_code)]

use std::io;
use std::ptr::{self, NonNull};
use std::slice;

use rustix::mm::{Advice, MapFlags, MremapFlags, ProtFlags, madvise, mmap_anonymous, mremap, munmap};

use super::{Plain, peak};

/// No page is smaller, so every mapping is aligned to this.
const ALIGNMENT: usize = 4096;

pub struct Pages {
    start: NonNull<u8>,
    bytes: usize,
}

// SAFETY: the mapping is owned like a `Box`'s contents.
unsafe impl Send for Pages {}
// SAFETY: as above.
unsafe impl Sync for Pages {}

impl Pages {
    pub const fn none() -> Self {
        Self { start: NonNull::new(ptr::without_provenance_mut(ALIGNMENT)).expect("not null"), bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Keeps the contents, up to the new size. New pages read as zero.
    pub fn resize(&mut self, bytes: usize) -> io::Result<()> {
        if bytes == 0 {
            *self = Self::none();
            return Ok(());
        }
        if bytes < self.bytes {
            peak::before_unmapping();
        }
        // SAFETY: `&mut self` rules out borrows of the old mapping, and the kernel picks a free address.
        let start = unsafe {
            match self.bytes {
                0 => mmap_anonymous(ptr::null_mut(), bytes, ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE)?,
                old => mremap(self.start.as_ptr().cast(), old, bytes, MremapFlags::MAYMOVE)?,
            }
        };
        self.start = NonNull::new(start.cast()).expect("mmap gives no null mapping");
        self.bytes = bytes;
        Ok(())
    }

    /// Frees the pages from an offset on, which then read as zero. Their addresses stay.
    pub fn discard_from(&mut self, offset: usize) -> io::Result<()> {
        assert!(offset <= self.bytes);
        peak::before_unmapping();
        // SAFETY: the range lies in the mapping, and `&mut self` rules out borrows of it.
        Ok(unsafe { madvise(self.start.as_ptr().add(offset).cast(), self.bytes - offset, Advice::LinuxDontNeed) }?)
    }

    /// Asks for huge pages, or for none. A kernel without them refuses, which changes nothing.
    pub fn advise_huge(&mut self, huge: bool) {
        let advice = if huge { Advice::LinuxHugepage } else { Advice::LinuxNoHugepage };
        // SAFETY: this advice leaves the contents alone.
        let _ = unsafe { madvise(self.start.as_ptr().cast(), self.bytes, advice) };
    }

    #[inline]
    pub fn slice<T: Plain>(&self, len: usize) -> &[T] {
        self.check::<T>(len);
        // SAFETY: in bounds and aligned. Mapped memory is always initialised, and any bits are a `Plain` value.
        unsafe { slice::from_raw_parts(self.start.as_ptr().cast(), len) }
    }

    #[inline]
    pub fn slice_mut<T: Plain>(&mut self, len: usize) -> &mut [T] {
        self.check::<T>(len);
        // SAFETY: as in `slice`, and a `Plain` value has no padding that a write could leave undefined.
        unsafe { slice::from_raw_parts_mut(self.start.as_ptr().cast(), len) }
    }

    #[inline]
    fn check<T>(&self, len: usize) {
        const { assert!(align_of::<T>() <= ALIGNMENT && size_of::<T>() > 0) };
        assert!(len <= self.bytes / size_of::<T>());
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        if self.bytes > 0 {
            peak::before_unmapping();
            // SAFETY: this is the whole mapping, and no borrow of it outlives `self`.
            let _ = unsafe { munmap(self.start.as_ptr().cast(), self.bytes) };
        }
    }
}
