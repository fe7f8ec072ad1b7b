//! A router's thread, which joins its switch to rings and sockets.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::fence;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use hashferry_control::allocator::with_cache;
use hashferry_control::heap::return_free_pages;
use hashferry_control::seal::Damaged;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use socket2::Socket;

use crate::Polling;
use crate::dispatch::Dispatch;
use crate::doze::Doze;
use crate::escort::Escort;
use crate::limits::{
    Allowance, BACKLOG_CHECK, CACHED_BYTES, HELD_BYTES, LONGEST_HOLD, QUIET_HOLD, ROUTER_POLL_TIME, SILENT_BEATS,
    UNRETURNED_KIB,
};
use crate::machine::{Common, Desk, Handed, Loss};
use crate::shared::{Peal, Reasons, Ring};
use crate::switch::{Record, Switch};

const DOORBELL: u64 = u64::MAX;

#[derive(Default)]
struct Link {
    /// The rail at its other end, if records are handed to it with no socket.
    rail: Option<usize>,
    /// Those that it has handed over, and that there is no room for yet.
    handed: VecDeque<Record>,
    /// `None` until it is open, and once it has broken.
    socket: Option<Arc<Socket>>,
    is_readable: bool,
    /// Its caller has sent a first beat, to show that it has not given up and called again.
    is_confirmed: bool,
    /// The other end has closed it, and no further edge will come.
    is_ending: bool,
    /// It has brought damaged bytes, and the rest is thrown away. It beats on, so that nobody reports a cut instead.
    is_damaged: bool,
    /// The beats since anything came.
    silent_beats: u32,
}

pub(crate) struct Router {
    common: Arc<Common>,
    rail: usize,
    posts: Range<usize>,
    switch: Switch,
    rings: Vec<Ring>,
    links: Vec<Link>,
    tray: Receiver<Handed>,
    /// Some link has records that wait for room.
    has_handed: bool,
    /// The switch has been shown backlogs.
    has_backlogs: bool,
    /// That of every router of the machine is at least this.
    least: Allowance,
    epoll: OwnedFd,
    /// When the first and the last of the frames came that wait for others.
    hold: Option<(Instant, Instant)>,
    dispatch: Dispatch,
    doze: Option<Doze>,
    /// By port: its ring has just been read.
    has_room: Vec<bool>,
    /// What its own ranks had taken back when it last returned its free pages for them, and the same for the machine's.
    released_kib: [u32; 2],
    report: Arc<dyn Fn(Loss) + Send + Sync>,
}

impl Router {
    pub fn new(
        (common, rail): (Arc<Common>, usize),
        file: &File,
        switch: Switch,
        tray: Receiver<Handed>,
        report: Arc<dyn Fn(Loss) + Send + Sync>,
    ) -> io::Result<Self> {
        let (posts, outlets) = (common.posts_of(rail), &switch.outlets);
        let rings = posts.clone().map(|post| common.layout.port_ring(file, post, false)).collect::<io::Result<_>>()?;
        let link = |link| Link { rail: outlets.rail_over(link).filter(|_| !common.is_tcp), ..Link::default() };
        let links = (0..outlets.neighbours.len()).map(link).collect();
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for doorbell in &common.doorbells[common.places_of(rail)] {
            // Each write is an edge, so it need never be read.
            epoll::add(&epoll, doorbell, EventData::new_u64(DOORBELL), EventFlags::IN | EventFlags::ET)?;
        }
        let (rails, leaving) =
            (common.rails(), (0..outlets.neighbours.len()).filter_map(|link| outlets.machine_over(link)));
        let dispatch = Dispatch::new((rail, outlets.router), rails, rails * leaving.count());
        common.desks[rail].awaited.store(switch.awaited(), Relaxed);
        let doze = common.shared_cores.filter(|_| common.layout.places == 1).map(|cores| Doze::new(cores, posts.len()));
        let (has_room, least) = (vec![false; posts.len()], switch.allowance());
        Ok(Self {
            common,
            rail,
            posts,
            switch,
            rings,
            links,
            tray,
            has_handed: false,
            has_backlogs: false,
            least,
            epoll,
            hold: None,
            dispatch,
            doze,
            has_room,
            released_kib: [0; 2],
            report,
        })
    }

    pub fn run(mut self) {
        let outcome = if self.common.rails() > 1 { with_cache(CACHED_BYTES, || self.serve()) } else { self.serve() };
        if let Err(error) = outcome {
            (self.report)(Loss { rank: self.switch.outlets.ranks[0], partner: None, error });
        }
    }

    fn serve(&mut self) -> io::Result<()> {
        let common = self.common.clone();
        let (places, desk) = (common.places_of(self.rail), &common.desks[self.rail]);
        let arm = |reasons| places.clone().for_each(|place| common.bells.router(place).arm(reasons));
        let (mut buffer, mut events) = (Vec::new(), Vec::with_capacity(self.links.len() + places.len()));
        let (mut is_armed, mut polling) = (false, Polling::default());
        let tally = common.bells.tally(self.posts.start);
        let mut escort = (common.is_tight && self.posts.len() == 1).then(Escort::new).flatten();
        while !common.bells.router(places.start).has_left() {
            self.dispatch.is_polling = tally.polling_core().is_some();
            self.note_backlogs(desk);
            let was_handed = self.empty_tray()?;
            if desk.is_beat_due.load(Relaxed) {
                self.beat(desk);
            }
            let has_heard = self.read_links(&mut buffer) | was_handed;
            let has_read = self.read_ranks()?;
            self.note_backlogs(desk);
            let has_spread = self.switch.advance_spread(&mut buffer)?;
            // The last router of a spread has its own result at once. Its ranks would take the core while others wait.
            let has_hurried = self.switch.outlets.is_urgent && {
                self.release_held(true);
                self.write_links()
            };
            let has_written = self.write_ranks()? | has_hurried;
            let peal = (has_heard | has_read | has_written).then(|| self.gather_peal(&common));
            // Ranks that will take this router's core are woken after its writes.
            let peal = peal.filter(|_| self.doze.is_some());
            let patience = self.release_held(has_heard | has_read);
            let has_sent = self.write_links();
            let has_moved = has_sent | has_spread | has_heard | has_read | has_written;
            drop(peal);
            follow_releases(&common, self.posts.clone(), &mut self.released_kib[0]);
            if has_moved {
                desk.steps.fetch_add(1, Relaxed);
                desk.awaited.store(self.switch.awaited(), Relaxed);
                polling.restart();
                escort.iter_mut().for_each(|escort| escort.note_work(tally));
            } else if (self.dispatch.is_lingering() && self.dispatch.is_polling)
                || (!is_armed && (self.polls_on(&mut escort, &mut polling) || self.dozes(patience)))
            {
                // This may use up the doorbell's one ring, so the bell must be armed anew before any sleep.
                if std::mem::take(&mut is_armed) {
                    arm(Reasons::NONE);
                }
                self.poll(&mut events, Some(Duration::ZERO))?;
                continue;
            } else if !is_armed {
                let has_output = self.switch.outlets.to_ranks.iter().any(|queue| queue.bytes() > 0);
                arm(Reasons::DATA | Reasons::ROOM.only_if(has_output) | Reasons::NAP.only_if(patience.is_some()));
                is_armed = true;
                continue;
            }
            let shares_backlog = common.may_poll && self.switch.outlets.backlog_bytes.iter().any(|&bytes| bytes > 0);
            let patience = patience.or(self.dispatch.patience()).or(shares_backlog.then_some(BACKLOG_CHECK));
            let timeout = if has_moved { Some(Duration::ZERO) } else { patience };
            if !has_moved || self.links.iter().any(|link| link.rail.is_none()) {
                self.poll(&mut events, timeout)?;
            }
            if std::mem::take(&mut is_armed) {
                arm(Reasons::NONE);
                escort.iter_mut().for_each(Escort::note_waking);
            }
        }
        Ok(())
    }

    /// Returns false if it is time to sleep. It may yield the core.
    fn polls_on(&self, escort: &mut Option<Escort>, polling: &mut Polling) -> bool {
        match escort {
            Some(escort) => escort.poll_on(&self.common.bells, self.posts.start),
            None => self.common.may_poll && polling.yield_within(ROUTER_POLL_TIME),
        }
    }

    fn dozes(&self, patience: Option<Duration>) -> bool {
        self.doze.as_ref().is_some_and(|doze| doze.take(&self.common.bells, patience))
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
                let neighbour = self.switch.outlets.neighbours[data.u64() as usize];
                if flags.contains(EventFlags::OUT)
                    && self.common.desks[self.rail].exit_to(neighbour).backlog_bytes() > 0
                {
                    self.dispatch.note_due((self.rail, neighbour));
                }
            }
        }
        Ok(())
    }

    /// Returns whether it held anything. Ranks may wait for links that are being opened, so a socket counts too.
    fn empty_tray(&mut self) -> io::Result<bool> {
        let mut has_news = false;
        while let Ok(handed) = self.tray.try_recv() {
            match handed {
                Handed::Socket(neighbour, socket) => self.adopt(neighbour, socket)?,
                Handed::Record(neighbour, record) => {
                    let link = self.switch.outlets.link_to(neighbour);
                    self.links[link].handed.push_back(record);
                    self.take_handed(link)?;
                }
            }
            has_news = true;
        }
        if std::mem::take(&mut self.has_handed) {
            for link in 0..self.links.len() {
                has_news |= self.take_handed(link)?;
            }
        }
        Ok(has_news)
    }

    /// Takes what another router of this machine has handed over, as far as there is room. Returns whether there was any.
    fn take_handed(&mut self, link: usize) -> io::Result<bool> {
        let mut has_taken = false;
        while !self.links[link].handed.is_empty() && self.switch.may_read(link) {
            let record = self.links[link].handed.pop_front().expect("it is not empty");
            self.note_taken(link, &record);
            self.switch.take_record(link, record)?;
            has_taken = true;
        }
        self.has_handed |= !self.links[link].handed.is_empty();
        Ok(has_taken)
    }

    /// Lets the router that has handed a part over go on.
    fn note_taken(&self, link: usize, record: &Record) {
        if let Some(rail) = self.links[link].rail.filter(|_| record.head().is_hop_message()) {
            let before = self.common.desks[rail].handed_bytes.fetch_sub(record.front.len(), SeqCst);
            if (before - record.front.len()..before).contains(&self.least.backlog_bytes) {
                fence(SeqCst);
                self.common.wake(rail);
            }
        }
    }

    /// Shows the switch what its links have yet to take.
    fn note_backlogs(&mut self, desk: &Desk) {
        let (is_spreading, outlets) = (self.switch.is_spreading(), &mut self.switch.outlets);
        if std::mem::replace(&mut self.has_backlogs, is_spreading) || is_spreading {
            outlets.handed_bytes = desk.handed_bytes.load(SeqCst);
            let sockets = outlets.backlog_bytes.iter_mut().zip(&self.links).filter(|(_, link)| link.rail.is_none());
            for ((bytes, _), exit) in sockets.zip(desk.exits()) {
                *bytes = if is_spreading { exit.backlog_bytes() } else { 0 };
            }
        }
    }

    fn adopt(&mut self, neighbour: u32, socket: Arc<Socket>) -> io::Result<()> {
        let outlets = &mut self.switch.outlets;
        if let Ok(link) = outlets.neighbours.binary_search(&neighbour)
            && let Link { rail: None, is_confirmed: false, .. } = self.links[link]
        {
            let is_caller = outlets.router < neighbour;
            let is_confirmed = is_caller || outlets.machine_over(link).is_none();
            let exit = self.common.desks[self.rail].exit_to(neighbour);
            if is_confirmed {
                exit.open(socket.clone());
                self.dispatch.note_due((self.rail, neighbour));
            }
            if is_caller {
                exit.beat();
            }
            let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
            epoll::add(&self.epoll, &socket, EventData::new_u64(link as u64), flags)?;
            self.links[link] = Link { socket: Some(socket), is_readable: true, is_confirmed, ..Link::default() };
        }
        Ok(())
    }

    /// Shows the other machines' routers that their links work, and the agent which of its own bring nothing. A beat is
    /// no step, or it would hide a deadlock.
    #[cold]
    fn beat(&mut self, desk: &Desk) {
        desk.is_beat_due.store(false, Relaxed);
        // Other rails may have freed this one's parts after it had returned its pages.
        follow_releases(&self.common, 0..self.common.layout.posts, &mut self.released_kib[1]);
        let (outlets, mut silent) = (&self.switch.outlets, BTreeMap::new());
        for (index, link) in self.links.iter_mut().enumerate().filter(|(_, link)| link.is_confirmed) {
            let Some(machine) = link.socket.as_ref().and(outlets.machine_over(index)) else { continue };
            let is_unread = link.is_readable && !self.switch.may_read(index);
            link.silent_beats = link.silent_beats.saturating_add((!is_unread).into());
            silent.extend((link.silent_beats > SILENT_BEATS).then_some((index, machine)));
            desk.exit_to(outlets.neighbours[index]).beat();
        }
        // A rank that sleeps on with some of its frames shows a wait for one that may have come.
        let unread = self.rings.iter().zip(self.posts.clone()).filter(|(ring, _)| ring.is_unread());
        unread.for_each(|(_, post)| self.common.bells.rank(post).wake_rank(Reasons::DATA));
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
            if !self.switch.may_read(index) {
                continue;
            }
            buffer.resize(self.switch.allowance().read_bytes, 0);
            let read = recv(&*socket, &mut buffer[..], RecvFlags::empty()).map(|(count, _)| count);
            let count = read.unwrap_or(0);
            let outcome = match read {
                Ok(0) => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the other end closed it")),
                Ok(_) if *is_damaged => Ok(false),
                Ok(_) => self.switch.read_link(index, &buffer[..count]),
                Err(Errno::AGAIN) => Ok(false),
                Err(errno) => Err(errno.into()),
            };
            if count > 0 && !std::mem::replace(is_confirmed, true) {
                let neighbour = self.switch.outlets.neighbours[index];
                self.common.desks[self.rail].exit_to(neighbour).open(socket.clone());
                self.dispatch.note_due((self.rail, neighbour));
            }
            // A short read has emptied the socket, and more would bring a new edge.
            *is_readable = count == buffer.len() || (*is_ending && count > 0);
            if count > 0 && std::mem::take(silent_beats) > SILENT_BEATS {
                self.common.desks[self.rail].silent.lock().expect("nobody panics with it locked").remove(&index);
            }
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
            has_read |= self.switch.resume(port)?;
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
            self.has_room[port] = is_read;
            has_read |= is_read;
        }
        Ok(has_read)
    }

    /// Returns whether any ring was written.
    fn write_ranks(&mut self) -> io::Result<bool> {
        let mut has_written = false;
        for (port, ring) in self.rings.iter_mut().enumerate() {
            has_written |= self.switch.write_rank(port, |bytes| ring.write(&[bytes]))?;
        }
        Ok(has_written)
    }

    /// The ranks that the news is worth waking for. They count as awake from now on.
    fn gather_peal<'a>(&mut self, common: &'a Common) -> Peal<'a> {
        let mut peal = Peal::default();
        fence(SeqCst);
        for (port, post) in self.posts.clone().enumerate() {
            let data = Reasons::DATA.only_if(self.switch.is_worth_waking(port));
            if peal.add(common.bells.rank(post), data | Reasons::ROOM.only_if(self.has_room[port])) {
                self.doze.iter_mut().for_each(|doze| doze.note_waking(post));
            }
        }
        peal
    }

    /// Decides which links to write. Returns how much longer the others may wait.
    fn release_held(&mut self, has_news: bool) -> Option<Duration> {
        let is_urgent = std::mem::take(&mut self.switch.outlets.is_urgent);
        self.release(if is_urgent { 1 } else { HELD_BYTES });
        let mut queues = self.links.iter().zip(&self.switch.outlets.to_links);
        let is_any_held = queues.any(|(link, queue)| link.rail.is_none() && queue.bytes() > 0);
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
            self.release(1);
        }
        patience
    }

    /// Passes the queues that hold so many bytes on to their sockets.
    fn release(&mut self, least_bytes: usize) {
        let outlets = &mut self.switch.outlets;
        for ((link, queue), &neighbour) in self.links.iter().zip(&mut outlets.to_links).zip(&outlets.neighbours) {
            if queue.bytes() >= least_bytes && link.rail.is_none() {
                let records = std::iter::from_fn(|| queue.pop());
                records.for_each(|record| self.dispatch.add(&self.common.desks, (self.rail, neighbour), record));
            }
        }
    }

    /// Whether ranks that may yet send keep all of this router's cores busy.
    fn do_ranks_queue(&self) -> bool {
        let is_awake = |post: &usize| !self.common.bells.rank(*post).is_armed();
        let cores = self.common.shared_cores.map(|cores| cores * self.common.places_of(self.rail).len());
        cores.is_some_and(|cores| self.posts.clone().filter(is_awake).nth(cores - 1).is_some())
    }

    /// Gives this machine's other routers their records. Returns whether there were any.
    fn hand_over(&mut self) -> bool {
        let (outlets, mut handed) = (&mut self.switch.outlets, 0u64);
        for (index, link) in self.links.iter().enumerate() {
            while let Some(rail) = link.rail
                && let Some(record) = outlets.to_links[index].pop()
            {
                // Where ranks queue for cores, frames wait for each other at their rail's router.
                if self.common.may_poll
                    && let Some(parallel) = outlets.parallel_link(record.head())
                {
                    let next = outlets.neighbours[parallel] - self.rail as u32 + rail as u32;
                    self.dispatch.add(&self.common.desks, (rail, next), record);
                    continue;
                }
                if record.head().is_hop_message() {
                    self.common.desks[self.rail].handed_bytes.fetch_add(record.front.len(), SeqCst);
                }
                // A router that has ended has said why.
                let _ = self.common.desks[rail].tray.send(Handed::Record(outlets.router, record));
                handed |= 1 << rail;
            }
        }
        if handed != 0 {
            fence(SeqCst);
            (0..self.common.desks.len()).filter(|rail| handed >> rail & 1 == 1).for_each(|rail| self.common.wake(rail));
        }
        handed != 0
    }

    fn write_links(&mut self) -> bool {
        self.hand_over() | self.dispatch.flush(&self.common.desks, self.common.bells.tally(self.posts.start).round())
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

/// The pages that spreads have used are kept for the next ones, until these ranks want that memory themselves.
fn follow_releases(common: &Common, posts: Range<usize>, seen_kib: &mut u32) {
    let kib = posts.map(|post| common.bells.tally(post).released_kib()).fold(0, u32::wrapping_add);
    if kib.wrapping_sub(*seen_kib) > UNRETURNED_KIB {
        *seen_kib = kib;
        return_free_pages();
    }
}
