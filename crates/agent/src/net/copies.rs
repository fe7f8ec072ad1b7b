//! Moves stored bytes between machines, on connections and threads of their own, so that heartbeats never queue.

use std::io::{self, BufReader, BufWriter, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hashferry_control::wire;
use hashferry_store::{Epoch, Inventory, Rebuild, Shipment, Store};

use super::endpoint::Endpoint;
use super::flow::{Heartbeat, Inflow, Outflow, Timed};
use super::handshake::Purpose;
use super::shipper::Shipper;
use super::waits::locked;
use crate::mailbox;

/// What the copying threads tell the agent.
pub enum CopyNews {
    CutsAreReady(Epoch),
    /// With the machine that the ranks came from.
    Fetched(Epoch, u16),
    /// With whether the ranks have passed their checksums.
    Rebuilt(Epoch, bool),
    /// With the machine at the other end.
    Failed(Epoch, u16, io::Error),
}

/// The copying of one attempt.
pub struct Copier {
    endpoint: Arc<Endpoint>,
    epoch: Epoch,
    tell: Box<dyn Fn(CopyNews) + Send + Sync>,
    beat: Duration,
    /// To be shut when the attempt ends, which wakes the threads. `None` from then on.
    open: Mutex<Option<Vec<TcpStream>>>,
    heartbeats: Mutex<Vec<Heartbeat>>,
    pub shipper: Arc<Shipper>,
}

impl Copier {
    pub fn new(
        endpoint: Arc<Endpoint>,
        epoch: Epoch,
        beat: Duration,
        tell: impl Fn(CopyNews) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (tell, open) = (Box::new(tell), Mutex::new(Some(Vec::new())));
        let (heartbeats, shipper) = Default::default();
        Arc::new(Self { endpoint, epoch, tell, beat, open, heartbeats, shipper })
    }

    pub fn cancel(&self) {
        self.shipper.close();
        locked(&self.open).take().into_iter().flatten().for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
    }

    fn keep_track(&self, stream: TcpStream) -> io::Result<TcpStream> {
        locked(&self.open).as_mut().ok_or(io::ErrorKind::ConnectionAborted)?.push(stream.try_clone()?);
        Ok(stream)
    }

    /// Shows each reader that its connection works. Call it once a beat.
    pub fn beat(&self) {
        locked(&self.heartbeats).retain(Heartbeat::beat);
    }

    fn call(&self, machine: u16, purpose: Purpose) -> io::Result<TcpStream> {
        self.keep_track(self.endpoint.reach(machine, purpose, self.beat)?)
    }

    fn outflow(&self, stream: TcpStream) -> BufWriter<Outflow> {
        let (outflow, heartbeat) = Outflow::new(stream);
        locked(&self.heartbeats).push(heartbeat);
        BufWriter::new(outflow)
    }

    fn timed<R>(&self, stream: R, from: u16, what: &str) -> Timed<R> {
        Timed(stream, self.endpoint.waits.watch(from, what))
    }

    fn spawn(self: &Arc<Self>, name: &str, machine: u16, work: impl FnOnce(&Self) -> io::Result<()> + Send + 'static) {
        let copier = self.clone();
        let report = move |copier: &Self, result: io::Result<()>| {
            let _ = result.map_err(|error| (copier.tell)(CopyNews::Failed(copier.epoch, machine, error)));
        };
        report(self, mailbox::spawn(name, move || report(&copier, work(&copier))));
    }

    /// Sends what the shipper is given to the machine that keeps the second copies. The link goes on beating after the
    /// ranks have left, since its reader waits until the attempt ends.
    pub fn ship(self: &Arc<Self>, buddy: u16) -> Arc<Shipper> {
        self.spawn("ship", buddy, move |copier| {
            copier.shipper.run(copier.outflow(copier.call(buddy, Purpose::Ship(copier.epoch))?))
        });
        self.shipper.clone()
    }

    /// Stores what another machine ships, having said that it is of `epoch`.
    pub fn take_shipment(self: &Arc<Self>, from: u16, epoch: Epoch, stream: TcpStream, store: Arc<Store>) {
        self.spawn("copies", from, move |copier| {
            let stream = copier.timed(copier.keep_track(stream)?, from, "second copies");
            let (mut stream, mut buffer) = (Inflow::new(stream), Vec::new());
            loop {
                if store.add_cut(epoch, Shipment::receive(&mut stream, &store, &mut buffer)?)? {
                    (copier.tell)(CopyNews::CutsAreReady(epoch));
                }
            }
        });
    }

    /// Copies ranks into the store from another machine's inventory, or from this one's if that has borrowed them.
    pub fn fetch(self: &Arc<Self>, from: u16, ranks: Vec<u32>, store: Arc<Store>, own_inventory: Arc<Inventory>) {
        let server = self.clone();
        self.spawn("fetch", from, move |copier| {
            let (me, request) = (copier.endpoint.me, Arc::new(store.request(from, ranks)));
            if from == me.machine {
                let ((near, far), wanted) = (UnixStream::pair()?, request.clone());
                server.spawn("serve", from, move |_| own_inventory.send(me.life, &wanted, &mut BufWriter::new(far)));
                store.fetch(from, &request, &mut BufReader::new(near))?;
            } else {
                let stream = copier.call(from, Purpose::Fetch(copier.epoch))?;
                Outflow::new(stream.try_clone()?).0.write_all(&wire::encode(&*request))?;
                store.fetch(
                    from,
                    &request,
                    &mut Inflow::new(copier.timed(stream, from, "the ranks that it fetches")),
                )?;
            }
            (copier.tell)(CopyNews::Fetched(copier.epoch, from));
            Ok(())
        });
    }

    /// Asks the first helper.
    fn ask_for_help(&self, rebuild: &Rebuild) -> io::Result<Inflow<Timed<TcpStream>>> {
        let stream = self.call(rebuild.helpers[0], Purpose::Rebuild(self.epoch))?;
        Outflow::new(stream.try_clone()?).0.write_all(&wire::encode(rebuild))?;
        Ok(Inflow::new(self.timed(stream, rebuild.helpers[0], "the ranks that are rebuilt")))
    }

    /// This machine is the first helper.
    fn help(&self, mut rebuild: Rebuild, inventory: &Inventory, to: &mut impl Write) -> io::Result<()> {
        rebuild.helpers.retain(|helper| *helper != self.endpoint.me.machine);
        let rest = rebuild.helpers.first().map(|_| self.ask_for_help(&rebuild)).transpose()?;
        inventory.help(&rebuild, rest, to)
    }

    /// Makes ranks again in the store, from the parity of other machines and perhaps of this one.
    pub fn rebuild(self: &Arc<Self>, rebuild: Rebuild, store: Arc<Store>, own_inventory: Arc<Inventory>) {
        let (server, first) = (self.clone(), rebuild.helpers[0]);
        self.spawn("rebuild", first, move |copier| {
            let is_whole = if first == copier.endpoint.me.machine {
                let ((mut near, mut far), wanted) = (UnixStream::pair()?, rebuild.clone());
                let next = rebuild.helpers.get(1).copied().unwrap_or(first);
                server.spawn("help", next, move |copier| copier.help(wanted, &own_inventory, &mut far));
                store.rebuild(&rebuild, &mut near)?
            } else {
                store.rebuild(&rebuild, &mut copier.ask_for_help(&rebuild)?)?
            };
            (copier.tell)(CopyNews::Rebuilt(copier.epoch, is_whole));
            Ok(())
        });
    }

    pub fn serve_rebuild(self: &Arc<Self>, to: u16, stream: TcpStream, inventory: Arc<Inventory>) {
        self.spawn("help", to, move |copier| {
            let stream = copier.keep_track(stream)?;
            let rebuild = wire::receive(Inflow::new(copier.timed(&stream, to, "a list of ranks to rebuild")))?;
            copier.help(rebuild, &inventory, &mut copier.outflow(stream))
        });
    }

    pub fn serve_fetch(self: &Arc<Self>, to: u16, stream: TcpStream, inventory: Arc<Inventory>) {
        self.spawn("serve", to, move |copier| {
            let stream = copier.keep_track(stream)?;
            let request = wire::receive(Inflow::new(copier.timed(&stream, to, "a list of ranks to fetch")))?;
            inventory.send(copier.endpoint.me.life, &request, &mut copier.outflow(stream))
        });
    }
}
