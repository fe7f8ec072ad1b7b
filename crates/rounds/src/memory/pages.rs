//! Pages straight from the kernel. They grow without a copy, and leave the resident size when freed,
//! neither of which a general allocator promises.
#![allow(unsafe_code)]

use std::io;
use std::ops::Range;
use std::ptr::{self, NonNull};
use std::slice;

use hashferry_control::mapping::{Advice, advise, map_private, remap};
use hashferry_router::wire::Span;
use hashferry_router::{BoxPages, SharedBox};

use super::{Plain, peak, spare};

/// No page is smaller, so every mapping is aligned to this.
const ALIGNMENT: usize = 4096;

const NOWHERE: NonNull<u8> = NonNull::new(ptr::without_provenance_mut(ALIGNMENT)).expect("not null");

pub struct Pages {
    start: NonNull<u8>,
    bytes: usize,
    /// What maps them, unless they are private.
    shared: Option<Box<SharedBox>>,
}

// SAFETY: the mapping is owned like a `Box`'s contents.
unsafe impl Send for Pages {}
// SAFETY: as above.
unsafe impl Sync for Pages {}

/// A way to free pages of a buffer that is held elsewhere.
#[derive(Debug)]
pub struct Remote {
    start: NonNull<u8>,
    shared: Option<BoxPages>,
}

// SAFETY: it only hands its address to the kernel.
unsafe impl Send for Remote {}

impl Remote {
    pub fn is_of(&self, pages: &Pages) -> bool {
        self.start == pages.start
    }

    /// Frees [idle](super::idle) pages. Returns false if routers may be writing to them.
    pub fn free(&self, bytes: Range<usize>) -> bool {
        peak::before_unmapping();
        // Pages that the kernel would not take back are charged again when they are used.
        let is_freed = match &self.shared {
            Some(shared) => shared.free(bytes),
            // SAFETY: idle pages are mapped, and no slice covers them. Their buffer takes them off the list, which the caller
            // has locked, before either changes.
            None => unsafe { advise(self.start.add(bytes.start), bytes.len(), Advice::Discard) }.map(|()| true),
        };
        is_freed.unwrap_or(true)
    }
}

impl Pages {
    #[inline]
    pub const fn none() -> Self {
        Self { start: NOWHERE, bytes: 0, shared: None }
    }

    /// None so far, and later ones that the routers can reach.
    pub fn in_box(shared: SharedBox) -> Self {
        Self { start: NOWHERE, bytes: 0, shared: Some(shared.into()) }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn remote(&self) -> Remote {
        Remote { start: self.start, shared: self.shared.as_deref().map(SharedBox::pages) }
    }

    pub fn box_span(&self) -> Option<Span> {
        self.shared.as_deref().map(SharedBox::span)
    }

    /// Keeps the contents, up to the new size. New pages read as zero.
    pub fn resize(&mut self, bytes: usize) -> io::Result<()> {
        if bytes == 0 && self.shared.is_none() {
            *self = Self::none();
            return Ok(());
        }
        if bytes < self.bytes {
            peak::before_unmapping();
        }
        self.start = match (&mut self.shared, self.bytes) {
            (Some(shared), _) => shared.resize(bytes)?.unwrap_or(NOWHERE),
            (None, 0) => spare::take(bytes).map_or_else(|| map_private(bytes), Ok)?,
            // SAFETY: this is the whole mapping, and `&mut self` rules out borrows of it.
            (None, old) => unsafe { remap(self.start, old, bytes) }?,
        };
        self.bytes = bytes;
        Ok(())
    }

    /// Frees the pages from an offset on, which then read as zero. Their addresses stay.
    pub fn discard_from(&mut self, offset: usize) -> io::Result<()> {
        assert!(offset <= self.bytes);
        peak::before_unmapping();
        if let Some(shared) = &mut self.shared {
            return shared.free(offset..usize::MAX);
        }
        // SAFETY: the range lies in the mapping, and `&mut self` rules out borrows of it.
        unsafe { advise(self.start.add(offset), self.bytes - offset, Advice::Discard) }
    }

    /// The same for those before an offset.
    pub fn discard_to(&mut self, offset: usize) -> io::Result<()> {
        assert!(offset <= self.bytes);
        peak::before_unmapping();
        if let Some(shared) = &mut self.shared {
            return shared.free(0..offset);
        }
        // SAFETY: the range lies in the mapping, and `&mut self` rules out borrows of it.
        unsafe { advise(self.start, offset, Advice::Discard) }
    }

    pub fn populate(&mut self) -> io::Result<()> {
        // SAFETY: this advice leaves the contents alone.
        unsafe { advise(self.start, self.bytes, Advice::Populate) }
    }

    /// Maps pages that exist, many at a time.
    pub fn map(&mut self, bytes: Range<usize>) -> io::Result<()> {
        assert!(bytes.start <= bytes.end && bytes.end <= self.bytes);
        // SAFETY: the range lies in the mapping, and this advice leaves the contents alone.
        unsafe { advise(self.start.add(bytes.start), bytes.len(), Advice::PopulateRead) }
    }

    /// Asks for huge pages, or for none. A kernel without them refuses, which changes nothing.
    pub fn advise_huge(&mut self, huge: bool) {
        let advice = if huge { Advice::Huge } else { Advice::NotHuge };
        // SAFETY: this advice leaves the contents alone.
        let _ = unsafe { advise(self.start, self.bytes, advice) };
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
        match self.shared {
            _ if self.bytes == 0 => {}
            Some(_) => peak::before_unmapping(),
            // SAFETY: this is the whole mapping, and no borrow of it outlives `self`.
            None => unsafe { spare::give(self.start, self.bytes) },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::ffi::{c_int, c_void};

    use hashferry_control::{SharedMemory, memory_file};

    use super::*;

    thread_local! {
        /// The last call that a hook has seen, and its range.
        static SEEN: Cell<Option<(&'static str, usize, usize)>> = const { Cell::new(None) };
    }

    /// Takes the place of a function of the C library in this test program, as the hooks of an MPI library do.
    macro_rules! hook {
        ($name:ident($($more:ident: $type:ty),*) -> $result:ty, $call:ident) => {
            #[unsafe(no_mangle)]
            unsafe extern "C" fn $name(start: *mut c_void, bytes: usize, $($more: $type),*) -> $result {
                SEEN.set(Some((stringify!($name), start.addr(), bytes)));
                // SAFETY: this is the call that the caller has asked for.
                unsafe { libc::syscall(libc::$call, start, bytes, $($more),*) as $result }
            }
        };
    }

    hook!(munmap() -> c_int, SYS_munmap);
    hook!(madvise(advice: c_int) -> c_int, SYS_madvise);
    hook!(mremap(new_bytes: usize, flags: c_int, new_start: *mut c_void) -> *mut c_void, SYS_mremap);

    #[test]
    fn hooks_in_the_c_library_see_every_page_go() {
        const BYTES: usize = 1 << 20;
        let mut pages = Pages::none();
        pages.resize(BYTES).unwrap();
        for new_bytes in [64 * BYTES, 3 * BYTES] {
            let (start, bytes) = (pages.start.addr().get(), pages.bytes);
            pages.resize(new_bytes).unwrap();
            assert_eq!(SEEN.take(), Some(("mremap", start, bytes)));
        }
        let start = pages.start.addr().get();
        pages.discard_from(BYTES).unwrap();
        assert_eq!(SEEN.take(), Some(("madvise", start + BYTES, 2 * BYTES)));
        drop(pages);
        assert_eq!(SEEN.take(), Some(("munmap", start, 3 * BYTES)));

        let shared = SharedMemory::map(memory_file("test", BYTES as u64).unwrap(), 0, BYTES).unwrap();
        let start = shared.as_ptr().addr();
        drop(shared);
        assert_eq!(SEEN.take(), Some(("munmap", start, BYTES)));
    }
}
