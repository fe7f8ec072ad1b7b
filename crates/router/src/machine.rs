//! The routers of one machine, as whoever runs them sees them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use rustix::event::{EventfdFlags, eventfd};
use socket2::Socket;

use crate::dispatch::Volleys;
use crate::exit::Exit;
use crate::limits::{Credit, MAX_ROUTER_LINKS, MAX_ROUTERS, RANKS_PER_ROUTER};
use crate::placement::rail_of;
use crate::shared::{Bells, Layout, Lender, Owner, Reasons};
use crate::switch::{Record, Switch};
use crate::thread::Router;
use crate::{Legs, Placement, socket};

/// What a machine's share of the transport follows from.
#[derive(Clone, Copy, Debug)]
pub struct Setting {
    /// P.
    pub processes: u32,
    /// The cores that the machine's ranks may use.
    pub cores: usize,
    /// Every rank on this host has a core to itself, so that polling harms nobody.
    pub may_poll: bool,
    /// The descriptors that routers may take. One router is made in any case.
    pub spare_files: u64,
    /// Ranks may have rings between them. Otherwise all goes through routers, of which there are then at least two.
    pub may_pair: bool,
    /// Routers talk TCP even within the machine.
    pub is_tcp: bool,
    /// The memory that the job's smallest machine has for its ranks. All machines must give the same.
    pub least_room_bytes: u64,
}

/// A link that a router of this machine must open to one of another.
#[derive(Clone, Copy, Debug)]
pub struct Call {
    /// The caller's rail.
    pub place: u16,
    /// The caller's number.
    pub router: u32,
    /// The machine to call.
    pub other_machine: u16,
    /// The rail of the router there.
    pub other_place: u16,
    /// That router's number.
    pub other_router: u32,
}

/// A router that has lost a link, or cannot go on at all.
#[derive(Debug)]
pub struct Loss {
    /// Its first rank.
    pub rank: u32,
    /// The first rank at the link's other end.
    pub partner: Option<u32>,
    /// Why.
    pub error: io::Error,
}

/// What a router is handed by another thread, with the number of the router that it is from.
pub(crate) enum Handed {
    /// A link that has been opened.
    Socket(u32, Arc<Socket>),
    Record(u32, Record),
}

/// Where one router is reached, and shows how it is doing. Each has its own cache lines.
#[repr(align(128))]
pub(crate) struct Desk {
    pub steps: AtomicU64,
    pub awaited: AtomicU32,
    pub is_beat_due: AtomicBool,
    /// Its links that have brought nothing lately, each with the machine at its other end.
    pub silent: Mutex<BTreeMap<usize, u16>>,
    pub tray: Sender<Handed>,
    /// The parts of spreads that it has put in the other routers' trays, and that are still there.
    pub handed_bytes: AtomicUsize,
    pub volleys: Volleys,
    /// Its links that have sockets, each with the router at its other end, ascending. Known once the routers start.
    exits: OnceLock<Vec<(u32, Exit)>>,
}

impl Desk {
    /// In the order of their links.
    pub fn exits(&self) -> impl Iterator<Item = &Exit> {
        self.exits.get().into_iter().flatten().map(|(_, exit)| exit)
    }

    pub fn exit_to(&self, router: u32) -> &Exit {
        let exits = self.exits.get().expect("the routers have started");
        &exits[exits.binary_search_by_key(&router, |(other, _)| *other).expect("the grid names only neighbours")].1
    }
}

/// What the routers' threads share.
pub(crate) struct Common {
    pub layout: Layout,
    pub bells: Arc<Bells>,
    /// By place.
    pub doorbells: Vec<Arc<File>>,
    /// By rail. There is one for each place, though the rails may turn out to be fewer.
    pub desks: Vec<Desk>,
    /// Known once the routers start.
    rails: OnceLock<usize>,
    pub is_tcp: bool,
    /// Each place's share of the cores, if ranks outnumber them and the job has other machines.
    pub shared_cores: Option<usize>,
    pub may_poll: bool,
    /// Routers poll, and have no cores of their own for that.
    pub is_tight: bool,
}

impl Common {
    /// One before the start.
    pub fn rails(&self) -> usize {
        self.rails.get().copied().unwrap_or(1)
    }

    /// The places that a rail serves. None before the start.
    pub fn places_of(&self, rail: usize) -> Range<usize> {
        let first =
            |rail: usize| self.rails.get().map_or(0, |&rails| (rail.min(rails) * self.layout.places).div_ceil(rails));
        first(rail)..first(rail + 1)
    }

    pub fn posts_of(&self, rail: usize) -> Range<usize> {
        let (places, first) =
            (self.places_of(rail), |place: usize| (place * self.layout.posts).div_ceil(self.layout.places));
        first(places.start)..first(places.end)
    }

    /// Wakes a router that sleeps for want of work.
    pub fn wake(&self, rail: usize) {
        let place = self.places_of(rail).start;
        self.bells.router(place).wake_router(Reasons::DATA, &self.doorbells[place]);
    }

    /// Wakes a router, whatever it sleeps for.
    fn ring(&self, rail: usize) {
        if let Some(place) = self.places_of(rail).next() {
            // It fails only if its count is full, and then it has been rung.
            let _ = rustix::io::write(&self.doorbells[place], &1u64.to_ne_bytes());
        }
    }
}

/// The routers of one machine in one attempt. They stop when this is dropped.
pub struct Routers {
    common: Arc<Common>,
    file: File,
    /// By place. Empty if ranks have none.
    boxes: Vec<Arc<File>>,
    unstarted: Mutex<Vec<Receiver<Handed>>>,
    /// Each with the machine at its other end, unless that is this one.
    sockets: Mutex<Vec<(Option<u16>, Arc<Socket>)>>,
    /// The wait before a resend that so many of those were last given.
    resending: Mutex<(Duration, usize)>,
    placement: OnceLock<Arc<Placement>>,
    least_room_bytes: u64,
}

impl Routers {
    /// Makes the shared memory for a machine's ranks, which ascend.
    pub fn new(
        ranks: &[u32],
        Setting { processes, cores, may_poll, spare_files, may_pair, is_tcp, least_room_bytes }: Setting,
    ) -> io::Result<Self> {
        let (is_alone, is_crowded) = (ranks.len() == processes as usize, ranks.len() > cores);
        // Where ranks queue for cores and most of their traffic leaves, the router's copy is the least of the cost.
        let mut layout = Layout::new(processes, ranks, may_pair && (is_alone || !is_crowded))?;
        if is_crowded {
            layout.shrink_ports();
        }
        if !is_alone || layout.paired_ranks().is_empty() {
            let least = (1 + usize::from(!may_pair)).min(ranks.len().max(1));
            let affordable = spare_files / u64::from(3 + processes.min(MAX_ROUTER_LINKS));
            let wanted = if may_poll { ranks.len() } else { ranks.len().div_ceil(RANKS_PER_ROUTER).min(cores) };
            layout.places = wanted.min(affordable as usize).clamp(least, MAX_ROUTERS);
            if processes > 1 {
                layout.add_boxes(processes);
            }
        }
        let (file, mut boxes) = (layout.create()?, Vec::new());
        let (mut doorbells, mut desks, mut unstarted) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..layout.places {
            doorbells.push(Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?.into()));
            boxes.extend(layout.create_boxes()?.map(Arc::new));
            let (tray, receiver) = channel();
            let (steps, is_beat_due, silent, exits) = Default::default();
            desks.push(Desk {
                steps,
                awaited: ranks.first().copied().unwrap_or(0).into(),
                is_beat_due,
                silent,
                tray,
                handed_bytes: AtomicUsize::new(0),
                volleys: Volleys::default(),
                exits,
            });
            unstarted.push(receiver);
        }
        let shared_cores = (is_crowded && !is_alone).then_some((cores / layout.places).max(1));
        let (bells, rails) = (Arc::new(layout.bells(&file, 0..ranks.len())?), OnceLock::new());
        let is_tight = may_poll && cores < ranks.len() + layout.places;
        let common =
            Arc::new(Common { layout, bells, doorbells, desks, rails, is_tcp, shared_cores, may_poll, is_tight });
        Ok(Self {
            common,
            file,
            boxes,
            unstarted: unstarted.into(),
            sockets: Mutex::default(),
            resending: Mutex::default(),
            placement: OnceLock::new(),
            least_room_bytes,
        })
    }

    /// What the rank at a post needs to [open](crate::Port::open) its port.
    pub fn files(&self, post: usize) -> [BorrowedFd<'_>; 3] {
        let place = self.common.layout.place_of(post);
        let boxes = self.boxes.get(place).map_or(&self.file, |boxes| boxes);
        [&self.file, &self.common.doorbells[place], boxes].map(File::as_fd)
    }

    /// Which router would serve a post, if every machine had as many as this one.
    pub fn place_of(&self, post: usize) -> u16 {
        self.common.layout.place_of(post) as u16
    }

    fn desk(&self, post: usize) -> &Desk {
        let Common { layout, desks, .. } = &*self.common;
        &desks[rail_of(layout.place_of(post), layout.places, self.common.rails())]
    }

    fn lender(&self, post: usize) -> Lender {
        let Common { layout, bells, doorbells, .. } = &*self.common;
        let place = layout.place_of(post);
        let owner = Owner { bells: bells.clone(), post, place, doorbell: doorbells[place].clone() };
        Lender::new(owner, layout.boxes_offset(post).map(|offset| (self.boxes[place].clone(), offset)))
    }

    /// Starts the threads, and links them to each other. Returns the links that are left for the caller to open.
    ///
    /// The first router notes its spreads in `legs`.
    pub fn start(
        &self,
        placement: Arc<Placement>,
        machine: u16,
        mut legs: Option<Arc<Legs>>,
        report: impl Fn(Loss) + Send + Sync + 'static,
    ) -> io::Result<Vec<Call>> {
        let (report, mut calls) = (Arc::new(report), Vec::new());
        let own = (0..).zip(&placement.routers).filter(|(_, seat)| seat.machine == machine);
        let unstarted = std::mem::take(&mut *self.unstarted.lock().expect("nobody panics with it locked"));
        self.common.bells.machine_starts().store(placement.machine_starts(), SeqCst);
        let credit = Credit::fitted(placement.ranks(), placement.rails, self.least_room_bytes);
        self.common.bells.credit_bytes().store(credit.sure_bytes, SeqCst);
        self.placement.get_or_init(|| placement.clone());
        self.common.rails.get_or_init(|| placement.rails as usize);
        for ((router, _), desk) in own.clone().zip(&self.common.desks) {
            let has_socket = |other: &u32| self.common.is_tcp || placement.routers[*other as usize].machine != machine;
            let others = placement.neighbours(router).into_iter().filter(has_socket);
            desk.exits.get_or_init(|| others.map(|other| (other, Exit::default())).collect());
        }
        for ((router, seat), tray) in own.zip(unstarted) {
            let lenders = self.common.posts_of(seat.rail.into()).map(|post| self.lender(post)).collect();
            let mut switch = Switch::new(placement.clone(), router, (credit, self.least_room_bytes), lenders);
            switch.outlets.legs = legs.take();
            for &other_router in switch.outlets.neighbours.iter().filter(|&&other| other > router) {
                let other = placement.routers[other_router as usize];
                let (place, other_place) = (seat.rail, other.rail);
                if other.machine != machine {
                    calls.push(Call { place, router, other_machine: other.machine, other_place, other_router });
                } else if self.common.is_tcp {
                    let (near, far) = socket::pair()?;
                    self.hand_over(place, other_router, None, near)?;
                    self.hand_over(other_place, router, None, far)?;
                }
            }
            let seat = (self.common.clone(), seat.rail.into());
            let router = Router::new(seat, &self.file, switch, tray, report.clone())?;
            std::thread::Builder::new().name("router".into()).spawn(|| router.run())?;
        }
        Ok(calls)
    }

    /// Gives the router of a rail its link to a router of another machine, at either end of a [`Call`].
    pub fn attach(
        &self,
        place: u16,
        other_router: u32,
        other_machine: u16,
        socket: impl Into<Socket>,
    ) -> io::Result<()> {
        self.hand_over(place, other_router, Some(other_machine), socket.into())
    }

    fn hand_over(&self, place: u16, other_router: u32, other_machine: Option<u16>, socket: Socket) -> io::Result<()> {
        let desk = self.common.desks.get(usize::from(place)).ok_or(io::ErrorKind::InvalidData)?;
        socket::prepare(&socket)?;
        if self.common.may_poll {
            socket::avoid_pacing(&socket);
        }
        let socket = Arc::new(socket);
        self.sockets.lock().expect("nobody panics with it locked").push((other_machine, socket.clone()));
        // A router that has ended has said why.
        let _ = desk.tray.send(Handed::Socket(other_router, socket));
        self.common.ring(place.into());
        Ok(())
    }

    /// For a rank that waits: a count that changes whenever a router moves any bytes. Its frames may leave by any rail.
    pub fn steps(&self) -> u64 {
        self.common.desks.iter().map(|desk| desk.steps.load(Relaxed)).fold(0, u64::wrapping_add)
    }

    /// For a rank that waits in a spread or for a sheaf: a rank that is one step nearer to what holds it up.
    pub fn awaited(&self, post: usize) -> u32 {
        self.common.bells.tally(post).awaited().unwrap_or(self.desk(post).awaited.load(Relaxed))
    }

    /// The machines to which the kernel keeps sending the same data, for want of an acknowledgement.
    pub fn unacknowledged(&self) -> Vec<u16> {
        let sockets = self.sockets.lock().expect("nobody panics with it locked");
        sockets.iter().filter_map(|(machine, socket)| machine.filter(|_| socket::is_resending(socket))).collect()
    }

    /// Has each router send a beat on its links to other machines. Returns those from which a link brings nothing,
    /// though they do the same. Unlike a lack of acknowledgements, that shows behind a proxy too.
    pub fn beat(&self) -> Vec<u16> {
        self.fit_resending();
        let mut silent = Vec::new();
        for (rail, desk) in self.common.desks.iter().enumerate() {
            silent.extend(desk.silent.lock().expect("nobody panics with it locked").values());
            desk.is_beat_due.store(true, Relaxed);
            self.common.ring(rail);
        }
        silent
    }

    fn fit_resending(&self) {
        let sockets = self.sockets.lock().expect("nobody panics with it locked");
        let time = socket::resend_time(sockets.iter().map(|(_, socket)| socket::packets(socket)));
        let fitted = (time, sockets.len());
        if std::mem::replace(&mut *self.resending.lock().expect("nobody panics with it locked"), fitted) != fitted {
            sockets.iter().for_each(|(_, socket)| socket::resend_after(socket, time));
        }
    }

    /// For each link to another machine: that machine, and the bytes for it that the kernel has had no room for.
    pub fn backlogs(&self) -> impl Iterator<Item = (u16, u64)> {
        let exits = self.common.desks.iter().filter_map(|desk| desk.exits.get()).flatten();
        exits.filter_map(|(router, exit)| {
            Some((self.placement.get()?.routers[*router as usize].machine, exit.backlog_bytes() as u64))
        })
    }

    /// What the kernel holds for the routers' sockets now.
    pub fn socket_bytes(&self) -> u64 {
        let sockets = self.sockets.lock().expect("nobody panics with it locked");
        sockets.iter().map(|(_, socket)| socket::kernel_bytes(socket)).sum()
    }

    /// Ends the threads, and wakes every rank that waits, to find that its router has left.
    pub fn stop(&self) {
        let Common { layout, bells, doorbells, .. } = &*self.common;
        for (place, doorbell) in doorbells.iter().enumerate() {
            bells.router(place).leave();
            bells.router(place).wake_router(Reasons::ANY, doorbell);
        }
        (0..layout.posts).for_each(|post| bells.rank(post).wake_rank(Reasons::ANY));
    }
}

impl Drop for Routers {
    fn drop(&mut self) {
        self.stop();
    }
}
