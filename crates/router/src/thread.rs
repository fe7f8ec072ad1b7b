//! A router's thread, which joins its switch to rings and sockets.

use std::fs::File;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::fence;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use hashferry_control::seal::Damaged;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendFlags, send, sendmsg};
use socket2::Socket;

use crate::Polling;
use crate::limits::{HELD_BYTES, LONGEST_HOLD, PIECE_BYTES, QUIET_HOLD, ROUTER_POLL_TIME, SILENT_BEATS};
use crate::machine::{Common, Desk, Loss, NewSocket};
use crate::shared::{Reasons, Ring};
use crate::switch::Switch;

const DOORBELL: u64 = u64::MAX;

/// The most slices that one call may write.
const MOST_SLICES: usize = 1024;

#[derive(Default)]
struct Link {
    /// `None` until it is open, and once it has broken.
    socket: Option<Arc<Socket>>,
    is_readable: bool,
    is_writable: bool,
    /// Its caller has sent a first beat, to show that it has not given up and called again.
    is_confirmed: bool,
    /// The other end has closed it, and no further edge will come.
    is_ending: bool,
    /// It has brought damaged bytes, and the rest is thrown away. It beats on, so that nobody reports a cut instead.
    is_damaged: bool,
    /// Its queue is being written, and no longer waits for more.
    is_flushing: bool,
    /// The beats since anything came.
    silent_beats: u32,
}

pub(crate) struct Router {
    common: Arc<Common>,
    place: usize,
    posts: Range<usize>,
    switch: Switch,
    rings: Vec<Ring>,
    links: Vec<Link>,
    new_sockets: Receiver<NewSocket>,
    epoll: OwnedFd,
    /// When the first and the last of the frames came that wait for others.
    hold: Option<(Instant, Instant)>,
    report: Arc<dyn Fn(Loss) + Send + Sync>,
}

impl Router {
    pub fn new(
        (common, place): (Arc<Common>, usize),
        file: &File,
        switch: Switch,
        new_sockets: Receiver<NewSocket>,
        report: Arc<dyn Fn(Loss) + Send + Sync>,
    ) -> io::Result<Self> {
        let first = (0..common.layout.posts).take_while(|&post| common.layout.router_of(post) < place).count();
        let posts = first..first + switch.outlets.ranks.len();
        let rings = posts.clone().map(|post| common.layout.port_ring(file, post, false)).collect::<io::Result<_>>()?;
        let links = switch.outlets.neighbours.iter().map(|_| Link::default()).collect();
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        // Each write is an edge, so it need never be read.
        epoll::add(
            &epoll,
            &common.desks[place].doorbell,
            EventData::new_u64(DOORBELL),
            EventFlags::IN | EventFlags::ET,
        )?;
        Ok(Self { common, place, posts, switch, rings, links, new_sockets, epoll, hold: None, report })
    }

    pub fn run(mut self) {
        if let Err(error) = self.serve() {
            (self.report)(Loss { rank: self.switch.outlets.ranks[0], partner: None, error });
        }
    }

    fn serve(&mut self) -> io::Result<()> {
        let common = self.common.clone();
        let (bell, desk) = (common.bells.router(self.place), &common.desks[self.place]);
        let (mut buffer, mut events) = (Vec::with_capacity(PIECE_BYTES), Vec::with_capacity(self.links.len() + 1));
        let (mut is_armed, mut polling) = (false, Polling::default());
        while !bell.has_left() {
            self.adopt_sockets()?;
            if desk.is_beat_due.load(Relaxed) {
                self.beat(desk);
            }
            let has_heard = self.read_links(&mut buffer);
            let has_read = self.read_ranks()?;
            // The last router of a spread has its own result at once. Its ranks would take the core while others wait.
            let has_hurried = self.switch.outlets.is_urgent && {
                self.release_held(true);
                self.write_links()
            };
            let has_written = self.write_ranks()? | has_hurried;
            let patience = self.release_held(has_heard | has_read);
            let has_moved = self.write_links() | has_heard | has_read | has_written;
            if has_moved {
                desk.steps.fetch_add(1, Relaxed);
                desk.awaited.store(self.switch.awaited(), Relaxed);
                polling.restart();
            } else if !is_armed && common.may_poll && polling.yield_within(ROUTER_POLL_TIME) {
                self.poll(&mut events, Some(Duration::ZERO))?;
                continue;
            } else if !is_armed {
                let has_output = self.switch.outlets.to_ranks.iter().any(|queue| queue.bytes() > 0);
                bell.arm(Reasons::DATA | Reasons::ROOM.only_if(has_output) | Reasons::NAP.only_if(patience.is_some()));
                is_armed = true;
                continue;
            }
            let timeout = if has_moved { Some(Duration::ZERO) } else { patience };
            if !has_moved || !self.links.is_empty() {
                self.poll(&mut events, timeout)?;
            }
            if std::mem::take(&mut is_armed) {
                bell.arm(Reasons::NONE);
            }
        }
        Ok(())
    }

    fn poll(&mut self, events: &mut Vec<epoll::Event>, timeout: Option<Duration>) -> io::Result<()> {
        match epoll::wait(&self.epoll, spare_capacity(events), timeout.and_then(|time| time.try_into().ok()).as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(errno) => return Err(errno.into()),
        }
        for epoll::Event { flags, data, .. } in events.drain(..) {
            if let Some(link) = self.links.get_mut(data.u64() as usize) {
                link.is_readable |= flags != EventFlags::OUT;
                link.is_ending |= flags.contains(EventFlags::RDHUP);
                link.is_writable |= flags.contains(EventFlags::OUT);
            }
        }
        Ok(())
    }

    fn adopt_sockets(&mut self) -> io::Result<()> {
        while let Ok((neighbour, socket)) = self.new_sockets.try_recv() {
            if let Ok(link) = self.switch.outlets.neighbours.binary_search(&neighbour)
                && !self.links[link].is_confirmed
            {
                let outlets = &mut self.switch.outlets;
                let is_caller = outlets.router < neighbour;
                let is_confirmed = is_caller || outlets.machine_over(link).is_none();
                if is_caller {
                    outlets.to_links[link].push_beat();
                    outlets.is_urgent = true;
                }
                let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
                epoll::add(&self.epoll, &socket, EventData::new_u64(link as u64), flags)?;
                self.links[link] = Link {
                    socket: Some(socket),
                    is_readable: true,
                    is_writable: true,
                    is_confirmed,
                    ..Link::default()
                };
            }
        }
        Ok(())
    }

    /// Shows the other machines' routers that their links work, and the agent which of its own bring nothing. A beat is
    /// no step, or it would hide a deadlock.
    #[cold]
    fn beat(&mut self, desk: &Desk) {
        desk.is_beat_due.store(false, Relaxed);
        let (outlets, mut silent) = (&mut self.switch.outlets, Vec::new());
        for (index, link) in self.links.iter_mut().enumerate().filter(|(_, link)| link.is_confirmed) {
            let Some((socket, machine)) = link.socket.as_ref().zip(outlets.machine_over(index)) else { continue };
            link.silent_beats = link.silent_beats.saturating_add(1);
            silent.extend((link.silent_beats > SILENT_BEATS).then_some(machine));
            // Whatever waits to be written will show life as well, and an error shows when the link is read.
            let outgoing = &mut outlets.to_links[index];
            if outgoing.bytes() == 0 {
                outgoing.push_beat();
                let queue = outgoing.ready();
                queue.advance(send(socket, queue.front().unwrap_or_default(), SendFlags::NOSIGNAL).unwrap_or(0));
            }
        }
        *desk.silent.lock().expect("nobody panics with it locked") = silent;
    }

    fn read_links(&mut self, buffer: &mut Vec<u8>) -> bool {
        let mut has_moved = false;
        for index in 0..self.links.len() {
            let Link {
                socket: Some(socket),
                is_readable: is_readable @ true,
                is_ending,
                is_damaged,
                is_confirmed,
                silent_beats,
                ..
            } = &mut self.links[index]
            else {
                continue;
            };
            buffer.clear();
            let outcome = match rustix::io::read(&socket, spare_capacity(buffer)) {
                Ok(0) => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the other end closed it")),
                Ok(_) if *is_damaged => Ok(false),
                Ok(_) => self.switch.read_link(index, buffer),
                Err(Errno::AGAIN) => Ok(false),
                Err(errno) => Err(errno.into()),
            };
            *is_confirmed |= !buffer.is_empty();
            // A short read has emptied the socket, and more would bring a new edge.
            *is_readable = buffer.len() == buffer.capacity() || (*is_ending && !buffer.is_empty());
            *silent_beats = if buffer.is_empty() { *silent_beats } else { 0 };
            match outcome {
                Ok(has_news) => has_moved |= has_news || *is_readable,
                Err(error) => {
                    has_moved |= *is_readable;
                    self.lose(index, error);
                }
            }
        }
        has_moved
    }

    /// Returns whether there was any news.
    fn read_ranks(&mut self) -> io::Result<bool> {
        let mut has_read = false;
        for (port, (ring, post)) in self.rings.iter_mut().zip(self.posts.clone()).enumerate() {
            let bell = self.common.bells.rank(post);
            let (has_left, mut is_read) = (bell.has_left(), false);
            // What is there lies in two stretches at most.
            for _ in 0..2 {
                let count = if ring.available() == 0 { 0 } else { self.switch.read_rank(port, ring.peek())? };
                if count == 0 {
                    break;
                }
                ring.consume(count);
                is_read = true;
            }
            if has_left {
                has_read |= self.switch.note_departure(port, ring.available() == 0)?;
            }
            if is_read {
                fence(SeqCst);
                bell.wake_rank(Reasons::ROOM);
            }
            has_read |= is_read;
        }
        Ok(has_read)
    }

    /// Returns whether any ring was written.
    fn write_ranks(&mut self) -> io::Result<bool> {
        let mut has_written = false;
        for (port, (ring, post)) in self.rings.iter_mut().zip(self.posts.clone()).enumerate() {
            if self.switch.write_rank(port, |bytes| ring.write(&[bytes]))? {
                fence(SeqCst);
                self.common.bells.rank(post).wake_rank(Reasons::DATA);
                has_written = true;
            }
        }
        Ok(has_written)
    }

    /// Decides which links to write. Returns how much longer the others may wait.
    fn release_held(&mut self, has_news: bool) -> Option<Duration> {
        let is_urgent = std::mem::take(&mut self.switch.outlets.is_urgent);
        let (queues, mut is_any_held) = (&self.switch.outlets.to_links, false);
        for (link, queue) in self.links.iter_mut().zip(queues) {
            link.is_flushing = queue.bytes() >= if link.is_flushing || is_urgent { 1 } else { HELD_BYTES };
            is_any_held |= !link.is_flushing && queue.bytes() > 0;
        }
        let patience = if is_any_held && self.do_ranks_queue() {
            let now = Instant::now();
            let (first, last) = self.hold.get_or_insert((now, now));
            *last = if has_news { now } else { *last };
            (*first + LONGEST_HOLD).min(*last + QUIET_HOLD).checked_duration_since(now)
        } else {
            None
        };
        if patience.is_none() {
            self.hold = None;
            self.links.iter_mut().zip(queues).for_each(|(link, queue)| link.is_flushing = queue.bytes() > 0);
        }
        patience
    }

    /// Whether ranks that may yet send keep all of this router's cores busy.
    fn do_ranks_queue(&self) -> bool {
        let is_awake = |post: &usize| !self.common.bells.rank(*post).is_armed();
        self.common.shared_cores.is_some_and(|cores| self.posts.clone().filter(is_awake).nth(cores - 1).is_some())
    }

    fn write_links(&mut self) -> bool {
        let mut has_moved = false;
        for index in 0..self.links.len() {
            let Link {
                socket: Some(socket),
                is_writable: is_writable @ true,
                is_flushing: true,
                is_confirmed: true,
                ..
            } = &mut self.links[index]
            else {
                continue;
            };
            let queue = self.switch.outlets.to_links[index].ready();
            let slices: Vec<_> = queue.slices().take(MOST_SLICES).map(IoSlice::new).collect();
            match sendmsg(&socket, &slices, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL) {
                Ok(count) => {
                    queue.advance(count);
                    self.links[index].is_flushing = queue.bytes() > 0;
                    has_moved = true;
                }
                Err(Errno::AGAIN) => *is_writable = false,
                Err(errno) => self.lose(index, errno.into()),
            }
        }
        has_moved
    }

    fn lose(&mut self, link: usize, error: io::Error) {
        match Damaged::caused(&error) {
            true => self.links[link].is_damaged = true,
            false => self.links[link].socket = None,
        }
        let outlets = &self.switch.outlets;
        if self.links[link].is_confirmed {
            (self.report)(Loss { rank: outlets.ranks[0], partner: Some(outlets.first_rank_over(link)), error });
        }
    }
}
