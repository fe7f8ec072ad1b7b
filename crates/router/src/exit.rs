//! The writing half of a link over a socket, which all routers of a machine may use.
//!
//! A router sends its own ranks' frames on any rail. Their bytes are then in its core's cache, and they need not wait for
//! a core on which another rank computes. Nobody waits for the socket either: whoever is writing takes on what others add.

use std::io::{ErrorKind, IoSlice};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, fence};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use socket2::Socket;

use crate::limits::IDLE_QUEUE_RECORDS;
use crate::switch::{Outgoing, Record};

/// The most slices that one call may write.
const MOST_SLICES: usize = 1024;

#[derive(Default)]
pub(crate) struct Exit {
    added: Mutex<Vec<Record>>,
    writer: Mutex<Writer>,
    /// Somebody has asked for a flush since the last one began.
    is_due: AtomicBool,
    /// What has been flushed, and the kernel has not yet taken.
    backlog_bytes: AtomicUsize,
    flushes: AtomicU32,
}

#[derive(Default)]
struct Writer {
    /// `None` until it may be written, and once that has failed.
    socket: Option<Arc<Socket>>,
    outgoing: Outgoing,
    /// Of those that have surely left at once.
    last_write: Option<Instant>,
    last_beat: Option<Instant>,
}

impl Exit {
    pub fn open(&self, socket: Arc<Socket>) {
        self.writer.lock().expect("nobody panics with it locked").socket = Some(socket);
    }

    pub fn add(&self, record: Record) {
        self.added.lock().expect("nobody panics with it locked").push(record);
    }

    /// A count that changes once the records added so far are taken on.
    pub fn flushes(&self) -> u32 {
        self.flushes.load(SeqCst)
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes.load(SeqCst)
    }

    /// Shows that the link works, unless what waits to be written will do that, or a write in the last quarter beat has.
    pub fn beat(&self) {
        let mut writer = self.writer.lock().expect("nobody panics with it locked");
        let now = Instant::now();
        let times = writer.last_beat.replace(now).zip(writer.last_write);
        if writer.outgoing.bytes() == 0 && times.is_none_or(|(beat, write)| 4 * (now - write) > now - beat) {
            writer.outgoing.push_beat();
        }
        drop(writer);
        self.flush();
    }

    /// Writes what the kernel takes, or leaves that to a router that is at it. Returns whether this call wrote anything.
    pub fn flush(&self) -> bool {
        let mut has_moved = false;
        self.is_due.store(true, Relaxed);
        loop {
            // Either this sees the lock free, or its holder sees the wish.
            fence(SeqCst);
            let Some(Ok(mut writer)) = self.is_due.load(Relaxed).then(|| self.writer.try_lock()) else {
                return has_moved;
            };
            self.is_due.store(false, SeqCst);
            self.flushes.fetch_add(1, SeqCst);
            let mut added = self.added.lock().expect("nobody panics with it locked");
            added.drain(..).for_each(|record| writer.outgoing.unsealed.push(record));
            added.shrink_to(IDLE_QUEUE_RECORDS);
            drop(added);
            // The socket's own router may hear of new room before this one has found it full.
            self.backlog_bytes.store(writer.outgoing.bytes(), SeqCst);
            has_moved |= writer.write();
            self.backlog_bytes.store(writer.outgoing.bytes(), SeqCst);
        }
    }
}

impl Writer {
    fn write(&mut self) -> bool {
        let mut has_moved = false;
        while let Some(socket) = self.socket.as_ref().filter(|_| self.outgoing.bytes() > 0) {
            let written = self.outgoing.ready().and_then(|(queue, may_wait)| {
                let slices: Vec<_> = queue.slices().take(MOST_SLICES).map(IoSlice::new).collect();
                let flags = SendFlags::NOSIGNAL | if may_wait { SendFlags::MORE } else { SendFlags::empty() };
                let count = sendmsg(socket, &slices, &mut SendAncillaryBuffer::default(), flags)?;
                queue.advance(count);
                Ok(may_wait)
            });
            match written {
                Ok(may_wait) => self.last_write = if may_wait { self.last_write } else { Some(Instant::now()) },
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                // The router that reads the link then finds it closed, and reports that.
                Err(_) => drop(self.socket.take().map(|socket| socket.shutdown(std::net::Shutdown::Both))),
            }
            has_moved = true;
        }
        has_moved
    }
}
