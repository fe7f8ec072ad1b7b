//! Starts, addresses and dismisses the ranks of one machine in one attempt.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::door::Door;
use hashferry_control::{Board, Failure, Order, ToRank, wire};
use hashferry_router::{Call as RouterCall, Loss, Placement, Routers};

use super::hub::{Hub, News};
use super::nursery::{Brood, Cradle, Nursery};
use super::output::Output;
use super::porter::{self, Errand};
use super::session::{Call, Session, Terms};
use crate::bounds::MAX_STARTERS;
use crate::launcher_messages::Sink;
use crate::mailbox::{self, Mailbox};
use crate::system::Lifeline;
use crate::{Error, ErrorKind, Launch};

/// Waits for a dismissed crew to be gone.
pub struct Wake(Receiver<()>);

impl Wake {
    pub fn wait(&self, most: Duration) {
        // Nothing is ever sent.
        let _ = self.0.recv_timeout(most);
    }
}

pub struct Crew {
    pub(super) hub: Arc<Hub>,
    pub door: Door,
    porter: Mailbox<Errand>,
    /// `None` if another launcher has started the ranks.
    pub(super) nursery: Option<Arc<Nursery>>,
    wake: Wake,
}

impl Crew {
    /// Gets ready for these ranks to call at the door.
    pub fn new(
        number: u64,
        (ranks, routers): (Vec<u32>, Arc<Routers>),
        most_porters: usize,
        door: Door,
        payload: Arc<File>,
        take_news: impl Fn(usize, News) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (_presence, wake) = channel();
        let hub = Arc::new(Hub {
            number,
            take_news: Box::new(take_news),
            pids: ranks.iter().map(|_| 0.into()).collect(),
            has_joined: ranks.iter().map(|_| false.into()).collect(),
            token: door.token.clone(),
            board: Board::new(ranks.len() as u32)?,
            routers,
            payload,
            last_cut: 0.into(),
            stall_nanos: 0.into(),
            ranks,
            _presence,
        });
        let porter = porter::start(hub.ranks.len().min(most_porters))?;
        Ok(Self { hub, door, porter, nursery: None, wake: Wake(wake) })
    }

    /// Starts the ranks, once the last crew has given back its memory and descriptors.
    pub fn raise(&mut self, launch: &Launch, machine: u16, last: Option<Wake>, sink: Sink) -> io::Result<()> {
        let (lifeline, _keeps_them_alive) = Lifeline::new()?;
        let (posts, timeout) = (self.hub.ranks.len(), launch.timeout);
        // One thread starts these in turn, and each starts its ranks in turn, so the square root is the quickest.
        let workers = posts.isqrt().clamp(1, MAX_STARTERS);
        let brood = Mutex::new(Some(Brood { _keeps_them_alive, unreaped: vec![0; posts] }));
        let nursery =
            Nursery { command: launch.command.clone(), machine, door_name: self.door.name.clone(), lifeline, brood };
        let nursery = self.nursery.insert(Arc::new(nursery));
        let (output, last) = (Arc::new(Output::start(&self.hub, sink)?), Arc::new(Mutex::new(last)));
        let cradles = (0..workers).map(|_| Cradle::new()).collect::<io::Result<Vec<_>>>()?;
        cradles.into_iter().enumerate().try_for_each(|(first, cradle)| {
            let (nursery, hub, output, last) = (nursery.clone(), self.hub.clone(), output.clone(), last.clone());
            mailbox::spawn("nursery", move || {
                let _ = last.lock().map(|mut last| last.take().inspect(|last| last.wait(timeout)));
                nursery.raise(&hub, cradle, (first..posts).step_by(workers), &output);
            })
        })
    }

    /// Given each rank's machine, and the place of its router there. Returns the links to other machines to open.
    pub fn start_routers(&self, machine_of: &[u16], places: &[u16], machine: u16) -> io::Result<Vec<RouterCall>> {
        let placement =
            Placement::new(machine_of.iter().copied().zip(places.iter().copied().chain(std::iter::repeat(0))));
        let hub = Arc::downgrade(&self.hub);
        self.hub.routers.start(Arc::new(placement), machine, move |Loss { rank, partner, error }| {
            let Some(hub) = hub.upgrade() else { return };
            let news = match partner {
                Some(partner) => News::Failed(Failure::LinkLost { partner, detail: error.to_string() }),
                None => News::Failed(Failure::Fatal(format!("its router has failed: {error}"))),
            };
            hub.tell(hub.ranks.partition_point(|&other| other < rank), news);
        })
    }

    pub fn give_up_routing(&self, error: &io::Error) {
        self.hub.tell(0, News::Fatal(Error::new(ErrorKind::Budget, format!("its router cannot start: {error}"))));
    }

    pub fn number(&self) -> u64 {
        self.hub.number
    }

    pub fn ranks(&self) -> &[u32] {
        &self.hub.ranks
    }

    pub fn open_door(&mut self) -> io::Result<()> {
        while let Some((socket, pid)) = self.door.accept()? {
            self.porter.send(Errand::Serve(Box::new(Session::new(self.hub.clone(), socket, pid))));
        }
        Ok(())
    }

    fn call(&self, call: Call) {
        self.porter.send(Errand::Call(call));
    }

    pub fn welcome(&self, terms: Terms) {
        self.call(Call::Welcome(Arc::new(terms)));
    }

    /// To every rank.
    pub fn say(&self, message: &ToRank) {
        self.call(Call::Say(wire::encode(message).into()));
    }

    pub fn request(&self, request: Option<hashferry_control::Requests>) {
        self.call(Call::Request(wire::encode(&ToRank::Request(request)).into()));
    }

    pub fn committed(&self, safe_point: u64) {
        self.hub.board.show_committed(safe_point);
        self.call(Call::Committed(safe_point));
    }

    pub fn show_waiver(&self, is_given: bool) {
        self.hub.board.show_waiver(is_given);
    }

    pub fn show_idle_time(&self, time: Duration) {
        self.hub.board.show_idle_time(time);
    }

    pub fn hold(&self) -> u64 {
        self.hub.board.hold()
    }

    pub fn release(&self, order: Order) {
        self.hub.board.release(order);
    }

    /// The furthest safe point at which a rank has begun to cut.
    pub fn last_cut(&self) -> u64 {
        self.hub.last_cut.load(Relaxed)
    }

    /// How long the mean rank has spent handing over cuts.
    pub fn stall(&self) -> Duration {
        Duration::from_nanos(self.hub.stall_nanos.load(Relaxed) / self.hub.ranks.len().max(1) as u64)
    }

    pub fn dismiss(self, reason: String) -> Wake {
        self.nursery.iter().for_each(|nursery| nursery.kill_all());
        self.call(Call::Abort(reason));
        self.hub.routers.stop();
        self.wake
    }
}
