//! The connections over which a machine catches up behind a running job.
//!
//! The job must not depend on them. So their waits are not [watched](super::waits), and a failure only ends one pass.

use std::io::{self, BufWriter, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use hashferry_control::wire;
use hashferry_protocol::{Brought, Wants};
use hashferry_store::{Epoch, Pass, Store};

use super::endpoint::Endpoint;
use super::flow::{Inflow, Outflow};
use super::handshake::Purpose;
use super::waits::locked;
use crate::mailbox;

/// The connections that are shut when this is dropped, which ends their threads.
pub struct Stocking {
    endpoint: Arc<Endpoint>,
    beat: Duration,
    timeout: Duration,
    open: Arc<Open>,
}

/// `None` once they are shut.
type Open = Mutex<Option<Vec<Weak<TcpStream>>>>;

/// Gives a connection its deadline, and keeps track of it for as long as the result lives.
fn enter(open: &Open, stream: TcpStream, timeout: Duration) -> io::Result<Arc<TcpStream>> {
    stream.set_read_timeout(Some(timeout))?;
    stream.set_write_timeout(Some(timeout))?;
    let (stream, mut open) = (Arc::new(stream), locked(open));
    let open = open.as_mut().ok_or(io::ErrorKind::ConnectionAborted)?;
    open.retain(|other| other.strong_count() > 0);
    open.push(Arc::downgrade(&stream));
    Ok(stream)
}

fn outflow(stream: &TcpStream) -> io::Result<BufWriter<Outflow>> {
    Ok(BufWriter::new(Outflow::new(stream.try_clone()?).0))
}

impl Stocking {
    pub fn new(endpoint: Arc<Endpoint>, beat: Duration, timeout: Duration) -> Self {
        Self { endpoint, beat, timeout, open: Arc::new(Mutex::new(Some(Vec::new()))) }
    }

    /// Asks one source after the other, so that the job feels little of it. `room_bytes` says what the stock may yet take, and
    /// `tell` gets what has come.
    pub fn make_pass(
        &self,
        (pass, epoch, wants): (Pass, Epoch, Wants),
        room_bytes: impl Fn() -> u64 + Send + 'static,
        tell: impl FnOnce(io::Result<Brought>) + Send + 'static,
    ) -> io::Result<()> {
        let (endpoint, open, beat, timeout) = (self.endpoint.clone(), self.open.clone(), self.beat, self.timeout);
        let work = move || {
            pass.make_room(|source| wants.contains_key(&source))?;
            let copy = |earlier: Brought, (source, ranks)| {
                let (request, called) = (pass.request(source, ranks)?, Instant::now());
                let stream =
                    enter(&open, endpoint.reach_within(source, Purpose::Stock(epoch), beat, timeout)?, timeout)?;
                let mut to = outflow(&stream)?;
                to.write_all(&wire::encode(&request)).and_then(|()| to.flush())?;
                stream.peek(&mut [0])?;
                let calling = earlier.calling + called.elapsed();
                let bytes = earlier.bytes + pass.receive(source, &mut Inflow::new(&*stream), room_bytes())?;
                Ok(Brought { bytes, calling })
            };
            wants.into_iter().try_fold(Brought::default(), copy)
        };
        mailbox::spawn("stock", move || tell(work()))
    }

    /// Any failure is for the other side to notice.
    pub fn serve(&self, stream: TcpStream, store: Arc<Store>) {
        let (life, stream) = (self.endpoint.me.life, enter(&self.open, stream, self.timeout));
        let work = move || {
            let stream = stream?;
            store.offer(life, &wire::receive(Inflow::new(&*stream))?, &mut outflow(&stream)?)
        };
        let _ = mailbox::spawn("offer", move || drop(work()));
    }
}

impl Drop for Stocking {
    fn drop(&mut self) {
        let open = locked(&self.open).take().into_iter().flatten();
        open.filter_map(|stream| stream.upgrade()).for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
    }
}
