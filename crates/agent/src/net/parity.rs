//! The connections and threads with which the machines of a set make their parity.
//!
//! The job must not depend on them. So their waits are not [watched](super::waits), and a failure only ends one order.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::mpsc::channel;
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use hashferry_store::{Epoch, Exchange, is_disk_error};
use socket2::SockRef;

use super::endpoint::Endpoint;
use super::flow::{Inflow, Outflow};
use super::handshake::Purpose;
use super::waits::locked;
use crate::bounds::PARITY_SOCKET_BYTES;
use crate::mailbox;

/// Those of one attempt. They are shut when this is dropped, which ends their threads.
pub struct ParityLinks(Arc<Shared>);

struct Shared {
    endpoint: Arc<Endpoint>,
    epoch: Epoch,
    beat: Duration,
    timeout: Duration,
    links: Mutex<Links>,
    has_changed: Condvar,
}

#[derive(Default)]
struct Links {
    /// By the number of the order, and the other machine. That may have heard of the order first.
    open: BTreeMap<(u64, u16), Arc<TcpStream>>,
    /// The orders up to this one are over.
    ended: u64,
}

impl ParityLinks {
    pub fn new(endpoint: Arc<Endpoint>, epoch: Epoch, beat: Duration, timeout: Duration) -> Self {
        let (links, has_changed) = Default::default();
        Self(Arc::new(Shared { endpoint, epoch, beat, timeout, links, has_changed }))
    }

    pub fn answer(&self, number: u64, machine: u16, stream: TcpStream) {
        self.0.add(number, machine, stream);
    }

    pub fn end(&self, number: u64) {
        self.0.end(number);
    }

    /// `machines` are by place. `tell` gets the bytes that were sent, and how long all took.
    pub fn exchange(
        &self,
        (number, machines): (u64, Vec<u16>),
        exchange: Arc<Exchange>,
        tell: impl FnOnce(io::Result<(u64, Duration)>) + Send + 'static,
    ) -> io::Result<()> {
        let shared = self.0.clone();
        mailbox::spawn("parity", move || {
            let (began, links) = (Instant::now(), shared.connect(number, &machines));
            let sent = links.and_then(|links| shared.run(number, &exchange, &links));
            tell(sent.map(|bytes| (bytes, began.elapsed())));
        })
    }
}

impl Drop for ParityLinks {
    fn drop(&mut self) {
        self.end(u64::MAX);
    }
}

fn is_over() -> io::Error {
    io::ErrorKind::ConnectionAborted.into()
}

impl Shared {
    fn add(&self, number: u64, machine: u16, stream: TcpStream) {
        let mut links = locked(&self.links);
        if number > links.ended {
            links.open.insert((number, machine), Arc::new(stream));
            self.has_changed.notify_all();
        }
    }

    fn end(&self, number: u64) {
        let mut links = locked(&self.links);
        links.ended = links.ended.max(number);
        let (over, rest) =
            std::mem::take(&mut links.open).into_iter().partition::<BTreeMap<_, _>, _>(|((own, _), _)| *own <= number);
        links.open = rest;
        over.values().for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
        self.has_changed.notify_all();
    }

    /// One link to each other machine, by place. The lower of two calls.
    fn connect(&self, number: u64, machines: &[u16]) -> io::Result<Vec<Option<Arc<TcpStream>>>> {
        let (me, purpose) = (self.endpoint.me.machine, Purpose::Parity(self.epoch, number));
        for &machine in machines.iter().filter(|machine| **machine > me) {
            self.add(number, machine, self.endpoint.reach_within(machine, purpose, self.beat, self.timeout)?);
        }
        let link = |machine: &u16| {
            let lacks_it = |links: &mut Links| links.ended < number && !links.open.contains_key(&(number, *machine));
            let (links, _) = self
                .has_changed
                .wait_timeout_while(locked(&self.links), self.timeout, lacks_it)
                .map_err(|_| is_over())?;
            let stream = links.open.get(&(number, *machine)).ok_or_else(is_over)?.clone();
            stream.set_read_timeout(Some(self.timeout))?;
            stream.set_write_timeout(Some(self.timeout))?;
            // A receive buffer of a fixed size drops large packets, and the link can then stall for good.
            SockRef::from(&*stream).set_send_buffer_size(PARITY_SOCKET_BYTES).map(|()| stream)
        };
        machines.iter().map(|machine| (*machine != me).then(|| link(machine)).transpose()).collect()
    }

    /// This thread writes, and a second one reads. Whichever fails shuts the links, so that nobody waits for it.
    fn run(&self, number: u64, exchange: &Exchange, links: &[Option<Arc<TcpStream>>]) -> io::Result<u64> {
        let (mut outs, mut ins) = (Vec::<Box<dyn Write>>::new(), Vec::<Box<dyn Read + Send>>::new());
        for link in links {
            match link.as_deref() {
                Some(stream) => {
                    outs.push(Box::new(Outflow::new(stream.try_clone()?).0));
                    ins.push(Box::new(Inflow::new(stream)));
                }
                None => {
                    outs.push(Box::new(io::sink()));
                    ins.push(Box::new(io::empty()));
                }
            }
        }
        let ((announced, announcements), (heard, all_changes)) = (channel(), channel());
        let positions = 0..exchange.name.set.positions();
        let (mut read_positions, give_up) = (positions.clone(), |_: &io::Error| self.end(number));
        let mut read = move |position| {
            let changes = Arc::new(exchange.hear(position, &mut ins, || announcements.recv().map_err(|_| is_over()))?);
            heard.send(changes.clone()).map_err(|_| is_over())?;
            exchange.keep(&changes, &mut ins)
        };
        let write = move |position| {
            announced.send(exchange.announce(position, &mut outs)?).map_err(|_| is_over())?;
            let changes: Arc<_> = all_changes.recv().map_err(|_| is_over())?;
            exchange.deal(&changes, &mut outs)
        };
        thread::scope(|scope| {
            let read_all = move || read_positions.try_for_each(&mut read).inspect_err(give_up);
            let reader = thread::Builder::new().name("parity".into()).spawn_scoped(scope, read_all)?;
            let sent = positions.map(write).sum::<io::Result<u64>>().inspect_err(give_up);
            match reader.join().unwrap_or_else(|_| Err(is_over())) {
                Err(error) if sent.is_ok() || is_disk_error(&error) => Err(error),
                _ => sent,
            }
        })
    }
}
