//! Reads that a disk makes straight into a rank's buffers, while the rank works. They are Linux's own asynchronous calls,
//! which need no thread, and which containers allow where they forbid `io_uring`.
#![allow(unsafe_code)]

use std::ffi::{c_long, c_ulong};
use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::{io, ptr};

use rustix::fs::{OFlags, fcntl_setfl, fstatfs};
use rustix::param::page_size;

use crate::Buffer;

/// `statfs`'s types for ext4, XFS and overlays. Others may make the whole read within the call that should only start it.
const FILE_SYSTEMS: [u32; 3] = [0xEF53, 0x5846_5342, 0x794C_7630];

/// What a queue takes of the machine's `fs.aio-max-nr`. The kernel gives it room for over a hundred reads all the same.
const ASKED_READS: c_long = 8;

/// The kernel's `struct iocb`. Its zeros ask for a plain read.
#[derive(Default)]
#[repr(C)]
struct Request {
    data: [u32; 2],
    key_and_flags: u64,
    code_and_priority: u32,
    descriptor: i32,
    address: u64,
    bytes: u64,
    offset: u64,
    reserved: [u64; 2],
}

/// The kernel's `struct io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Event {
    /// The volume, and how many bytes must have come. The file may end within the last page.
    data: [u32; 2],
    request: u64,
    result: [i64; 2],
}

/// A volume on its way. Its buffer is the kernel's for as long as a read is open.
struct Flight {
    volume: usize,
    buffer: Buffer<u8>,
    address: usize,
    /// The pages that no read has yet, and the bytes that are wanted of the others.
    free: Range<usize>,
    parts: Vec<Range<usize>>,
    open_reads: usize,
    has_failed: bool,
}

pub struct DirectReads {
    queue: c_ulong,
    flights: Vec<Flight>,
}

impl DirectReads {
    pub fn new() -> Option<Self> {
        let mut queue: c_ulong = 0;
        // SAFETY: the call writes one word there.
        let status = unsafe { libc::syscall(libc::SYS_io_setup, ASKED_READS, &raw mut queue) };
        (status == 0).then(|| Self { queue, flights: Vec::new() })
    }

    pub fn volumes(&self) -> impl Iterator<Item = usize> {
        self.flights.iter().map(|flight| flight.volume)
    }

    /// The volume must not be on its way already.
    pub fn begin(&mut self, volume: usize, mut buffer: Buffer<u8>) {
        assert!(u32::try_from(volume).is_ok() && self.volumes().all(|other| other != volume));
        let (address, free) = (buffer.as_mut_ptr().expose_provenance(), 0..buffer.len());
        let parts = Vec::new();
        self.flights.push(Flight { volume, buffer, address, free, parts, open_reads: 0, has_failed: false });
    }

    /// Starts on the next piece of the volume that was begun last. Returns whether the file allows such reads.
    pub fn add(&mut self, file: &File, piece: Range<u64>) -> bool {
        let last = self.flights.len() - 1;
        let (flight, skipped) = (&mut self.flights[last], piece.start as usize % page_size());
        let needed = skipped + (piece.end - piece.start) as usize;
        let (start, bytes) = (flight.free.start, needed.next_multiple_of(page_size()));
        if bytes > flight.free.len() {
            flight.has_failed = true;
            return true;
        }
        flight.free.start += bytes;
        flight.parts.push(start + skipped..start + needed);
        let request = Request {
            data: [flight.volume as u32, needed.try_into().unwrap_or(u32::MAX)],
            descriptor: file.as_raw_fd(),
            address: (flight.address + start) as u64,
            bytes: bytes as u64,
            offset: piece.start - skipped as u64,
            ..Request::default()
        };
        let has_started = fstatfs(file).is_ok_and(|system| FILE_SYSTEMS.contains(&(system.f_type as u32)))
            && fcntl_setfl(file, OFlags::DIRECT).is_ok()
            && self.submit(request);
        // A read keeps the flags that it began with, and the file's other users align nothing.
        let _ = fcntl_setfl(file, OFlags::empty());
        self.flights[last].open_reads += usize::from(has_started);
        self.flights[last].has_failed |= !has_started;
        has_started
    }

    fn submit(&mut self, mut request: Request) -> bool {
        loop {
            let requests = [&raw mut request];
            // SAFETY: the request is read within the call. Its bytes lie in a buffer that is neither used nor freed until the
            // read has ended, and whose pages stay where they are when it moves.
            if unsafe { libc::syscall(libc::SYS_io_submit, self.queue, 1 as c_long, requests.as_ptr()) } == 1 {
                return true;
            }
            let is_full = io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock;
            if !is_full || self.flights.iter().all(|flight| flight.open_reads == 0) || self.wait().is_none() {
                return false;
            }
        }
    }

    /// Until a read ends, or a signal comes.
    fn wait(&mut self) -> Option<()> {
        let (mut events, for_ever) = ([Event::default(); 16], ptr::null::<libc::timespec>());
        // SAFETY: the call writes at most so many events there.
        let count = unsafe {
            libc::syscall(libc::SYS_io_getevents, self.queue, 1 as c_long, events.len(), events.as_mut_ptr(), for_ever)
        };
        let Ok(count) = usize::try_from(count) else {
            return (io::Error::last_os_error().kind() == io::ErrorKind::Interrupted).then_some(());
        };
        for &Event { data: [volume, needed], result: [bytes, _], .. } in &events[..count] {
            let flight = self.flights.iter_mut().find(|flight| flight.volume == volume as usize)?;
            flight.open_reads -= 1;
            flight.has_failed |= bytes < needed.into();
        }
        Some(())
    }

    /// Waits for a volume. Returns its buffer, and where its bytes lie there, which is nowhere if a read has failed.
    pub fn finish(&mut self, volume: usize) -> Option<(Buffer<u8>, Range<usize>)> {
        let place = self.volumes().position(|other| other == volume)?;
        while self.flights[place].open_reads > 0 {
            self.wait()?;
        }
        let Flight { mut buffer, parts, has_failed, .. } = self.flights.remove(place);
        let joined = parts.into_iter().filter(|_| !has_failed).reduce(|all, part| {
            if all.end != part.start {
                buffer.copy_within(part.clone(), all.end);
            }
            all.start..all.end + part.len()
        });
        Some((buffer, joined.unwrap_or_default()))
    }
}

impl Drop for DirectReads {
    fn drop(&mut self) {
        // SAFETY: the call takes no pointer. It waits for the open reads, whose buffers are freed after it.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.queue) };
    }
}
