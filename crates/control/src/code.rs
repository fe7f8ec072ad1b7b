//! Keeps code that a process does not run out of its resident size.
//!
//! Linux maps the 64 KiB around each fault in a file, so in time a process holds most of its program and libraries.
//! All processes share those pages, but they count against each. From Linux 6.7 a process can have them mapped one by
//! one. Otherwise it sheds them now and then, and what is in use comes back from the page cache.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::slice;
use std::sync::OnceLock;

use linux_raw_sys::general::{
    UFFD_FEATURE_WP_ASYNC, UFFD_USER_MODE_ONLY, UFFDIO_REGISTER_MODE_WP, uffdio_api, uffdio_range, uffdio_register,
};
use linux_raw_sys::ioctl::{UFFDIO_API, UFFDIO_REGISTER};
use rustix::mm::{Advice, UserfaultfdFlags, madvise, userfaultfd};
use rustix::param::page_size;
use zerocopy::IntoBytes;

/// Shows that this process has shed its code. Keep it for as long as the process lives.
pub struct Trimmed {
    /// Pages are mapped one by one for as long as this is open.
    tracker: Option<OwnedFd>,
    /// What was resident before, all of which may come back.
    pub shed_bytes: u64,
}

impl Trimmed {
    /// Sheds the code that has run so far, and has the rest mapped a page at a time if the kernel can.
    pub fn now() -> Self {
        let tracker = new_tracker().inspect(|tracker| for_each_segment(|pages| track(tracker, pages)));
        Self { tracker, shed_bytes: shed() }
    }

    /// Whether unused code builds up, so that the process should [`shed`] it now and then.
    pub fn builds_up(&self) -> bool {
        self.tracker.is_none()
    }
}

/// Whether the processes of this machine can map their code a page at a time.
pub fn is_mapped_by_page() -> bool {
    static IS_POSSIBLE: OnceLock<bool> = OnceLock::new();
    *IS_POSSIBLE.get_or_init(|| new_tracker().is_some())
}

/// The kernel maps nothing around a fault where writes are tracked, and in this mode it deals with them by itself.
fn new_tracker() -> Option<OwnedFd> {
    const API_VERSION: u64 = 0xAA;
    let flags = UserfaultfdFlags::CLOEXEC | UserfaultfdFlags::from_bits_retain(UFFD_USER_MODE_ONLY);
    let mut terms = uffdio_api { api: API_VERSION, features: UFFD_FEATURE_WP_ASYNC.into(), ioctls: 0 };
    // SAFETY: no page is ever protected or filled through it, and the request gets the structure that it expects.
    unsafe {
        userfaultfd(flags).ok().filter(|tracker| libc::ioctl(tracker.as_raw_fd(), UFFDIO_API as _, &raw mut terms) == 0)
    }
}

fn track(tracker: &OwnedFd, pages: Range<usize>) {
    let range = uffdio_range { start: (pages.start * page_size()) as u64, len: (pages.len() * page_size()) as u64 };
    let mut request = uffdio_register { range, mode: UFFDIO_REGISTER_MODE_WP.into(), ioctls: 0 };
    // SAFETY: the request gets the structure that it expects. If it fails, these pages are mapped as usual.
    unsafe { libc::ioctl(tracker.as_raw_fd(), UFFDIO_REGISTER as _, &raw mut request) };
}

/// Unmaps the read-only pages of the program and its libraries, and returns how many bytes were resident.
pub fn shed() -> u64 {
    let (Ok(page_map), mut pages) = (File::open("/proc/self/pagemap"), 0) else { return 0 };
    for_each_segment(|segment| pages += shed_pages(segment, &page_map));
    (pages * page_size()) as u64
}

fn shed_pages(pages: Range<usize>, page_map: &File) -> usize {
    const PRESENT: u64 = 1 << 63;
    const SWAPPED: u64 = 1 << 62;
    const OF_A_FILE: u64 = 1 << 61;
    const BATCH: usize = 256;
    let shed_batch = |first: usize| {
        let entries = &mut [0_u64; BATCH][..BATCH.min(pages.end - first)];
        page_map.read_exact_at(entries.as_mut_bytes(), 8 * first as u64).ok()?;
        // A page that is not the file's own holds a relocation, a breakpoint or a patch, such as Open MPI makes.
        let is_changed = |entry: &u64| entry & (PRESENT | SWAPPED) != 0 && entry & OF_A_FILE == 0;
        let (mut page, mut shed) = (first, 0);
        for run in entries.split(is_changed) {
            let (start, bytes) = ((page * page_size()) as *mut c_void, run.len() * page_size());
            let present = run.iter().filter(|entry| *entry & PRESENT != 0).count();
            // SAFETY: the pages are read-only and equal to their file, from which the next access maps them again.
            if present > 0 && unsafe { madvise(start, bytes, Advice::LinuxDontNeed) }.is_ok() {
                shed += present;
            }
            page += run.len() + 1;
        }
        Some(shed)
    };
    pages.clone().step_by(BATCH).filter_map(shed_batch).sum()
}

/// Visits the pages of each read-only segment of the program and its libraries, none of which is unloaded meanwhile.
fn for_each_segment(mut visit: impl FnMut(Range<usize>)) {
    type Visit<'a> = &'a mut dyn FnMut(Range<usize>);
    unsafe extern "C" fn visit_object(object: *mut libc::dl_phdr_info, _: usize, visit: *mut c_void) -> c_int {
        // SAFETY: the loader describes a loaded object, and passes on the pointer that it was given below.
        let (base, segments, visit, kernels_own) = unsafe {
            let segments = slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into());
            ((*object).dlpi_addr, segments, &mut *visit.cast::<Visit<'_>>(), libc::getauxval(libc::AT_SYSINFO_EHDR))
        };
        for segment in segments {
            let start = base.wrapping_add(segment.p_vaddr) as usize;
            let (first, end) = (start / page_size(), start + segment.p_memsz as usize);
            match segment.p_type {
                libc::PT_LOAD if segment.p_flags & libc::PF_W == 0 && start != kernels_own as usize => {
                    visit(first..end.div_ceil(page_size()))
                }
                // Constants with addresses in them, whose whole pages the loader has made read-only.
                libc::PT_GNU_RELRO if base == 0 => visit(first..end / page_size()),
                _ => {}
            }
        }
        0
    }
    let mut visit: Visit<'_> = &mut visit;
    // SAFETY: the callback gets the pointer that it expects.
    unsafe { libc::dl_iterate_phdr(Some(visit_object), (&raw mut visit).cast()) };
}

#[cfg(test)]
mod tests {
    use rustix::mm::{MapFlags, ProtFlags, mmap};

    use super::*;

    #[test]
    fn only_pages_that_equal_their_file_are_shed() {
        let (program, page_map) = (File::open("/proc/self/exe").unwrap(), File::open("/proc/self/pagemap").unwrap());
        let rights = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the mapping is this test's own, and private.
        unsafe {
            let start =
                mmap(std::ptr::null_mut(), page_size(), rights, MapFlags::PRIVATE, program, 0).unwrap().cast::<u8>();
            let pages = start as usize / page_size()..start as usize / page_size() + 1;
            let original = start.read_volatile();
            assert_eq!([(); 2].map(|()| shed_pages(pages.clone(), &page_map)), [1, 0]);
            assert_eq!(start.read_volatile(), original);
            start.write_volatile(!original);
            assert_eq!((shed_pages(pages, &page_map), start.read_volatile()), (0, !original));
        }
    }
}
