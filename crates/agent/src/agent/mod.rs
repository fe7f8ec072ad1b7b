//! One machine's agent: the loop that joins the protocol to real ranks, sockets and disks. It waits for none of them.

mod attempt;
mod clerk;
mod event_loop;
mod site;
mod sizing;

use std::io;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixListener;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::mpsc::{Receiver, channel};

use event_loop::{Agent, Exit};
use hashferry_control::memory_file;
use serde::{Deserialize, Serialize};
pub use site::Site;

use crate::mailbox::{self, Mailbox};
use crate::protocol::Ending;
use crate::ranks::{Door, News};
use crate::store::{Done, Epoch, Standing};
use crate::{Error, ErrorKind, Event};

/// From an agent to its launcher.
#[derive(Serialize, Deserialize)]
pub enum Up {
    Event(Event),
    /// Rank 0 is here, and waits for a request.
    WantsRequest,
    Answer(u64, Vec<u8>),
    /// It has been asked to stop, and takes part in the last commit. It says so at each beat.
    Stopping,
    /// The last that it says.
    End(Ending),
}

/// From a launcher to its agent.
#[derive(Clone, Serialize, Deserialize)]
pub enum Down {
    Request(Option<hashferry_control::Requests>),
    /// Commit, then stop, on every machine.
    Stop,
    /// Stop now, on this machine.
    Interrupt,
}

/// Takes what an agent says. It may block.
pub type Sink = Arc<dyn Fn(Up) + Send + Sync>;

/// What the agent's other threads tell its loop.
pub enum Input {
    Launcher(Down),
    /// From the disk thread of one life of the agent.
    Disk {
        life: u64,
        result: io::Result<(Epoch, Done, Standing)>,
    },
    Rank {
        crew: u64,
        post: usize,
        news: News,
    },
    /// The disk thread has found that the folder's commits come from another program or input.
    Refused(Error),
    CutsAreReady(Epoch),
    Fetched(Epoch, u16),
    CopyFailed(Epoch, u16, io::Error),
}

/// The sockets that are opened for an agent, so that others can call before it runs.
#[derive(Default)]
pub struct Listeners {
    /// For other agents, if there are any.
    pub agents: Option<TcpListener>,
    /// For ranks that another launcher has started.
    pub ranks: Option<UnixListener>,
}

/// Runs an agent to the end of its launch.
pub fn serve(site: Site, listeners: Listeners, orders: Receiver<Down>, sink: &Sink) {
    let host = site.hosts[usize::from(site.machine)].clone();
    let ending = try_serve(site, listeners, orders, sink).unwrap_or_else(|error| cannot_start(&host, &error));
    sink(Up::End(ending));
}

fn cannot_start(host: &str, error: &io::Error) -> Ending {
    let kind = if error.kind() == io::ErrorKind::InvalidInput { ErrorKind::Usage } else { ErrorKind::Failed };
    Ending { verdict: Err(Error::new(kind, format!("on {host}, {error}"))), has_quorum: true }
}

/// What lasts when an agent starts afresh within its process.
struct Fixtures {
    site: Site,
    listeners: Listeners,
    inbox: Mailbox<Input>,
    sink: Sink,
    /// To the sink, without waiting for it.
    outbox: std::sync::mpsc::Sender<Up>,
    payload: Arc<std::fs::File>,
    written_bytes: Arc<AtomicU64>,
    result: Option<Arc<Vec<u8>>>,
    last_answered: Option<u64>,
    crews_made: u64,
    is_stopping: bool,
}

fn try_serve(mut site: Site, listeners: Listeners, orders: Receiver<Down>, sink: &Sink) -> io::Result<Ending> {
    let (inbox, mut desk) = Mailbox::new()?;
    let forward = inbox.clone();
    mailbox::spawn("orders", move || orders.iter().for_each(|order| forward.send(Input::Launcher(order))))?;
    let payload = memory_file("hashferry-payload", 0)?;
    payload.write_all_at(&std::mem::take(&mut site.launch.payload), 0)?;
    let (outbox, said) = channel();
    std::thread::scope(|scope| {
        // A thread that hangs on the disk keeps the channel open.
        scope.spawn(|| said.into_iter().take_while(|up| !matches!(up, Up::End(_))).for_each(|up| sink(up)));
        let (payload, written_bytes) = (Arc::new(payload), Arc::default());
        let mut fixtures = Fixtures {
            site,
            listeners,
            inbox,
            sink: sink.clone(),
            outbox,
            payload,
            written_bytes,
            result: None,
            last_answered: None,
            crews_made: 0,
            is_stopping: false,
        };
        let ending = loop {
            match Agent::new(&mut fixtures, &mut desk).map(Agent::run) {
                Ok(Exit::Reboot) => {}
                Ok(Exit::End(ending)) => break ending,
                Err(error) => break cannot_start(&fixtures.site.hosts[usize::from(fixtures.site.machine)], &error),
            }
        };
        // Ranks that another launcher has started may still wait at a door that no attempt has opened.
        if let (Some(listener), Err(error), site) = (fixtures.listeners.ranks, &ending.verdict, &fixtures.site) {
            let ranks = site.placed.iter().flatten().filter(|machine| **machine == site.machine).count();
            let door = Door::around(listener, &Site::door_key(&site.secret, site.machine));
            let _ = door.and_then(|door| door.turn_away(ranks, &error.message));
        }
        let _ = fixtures.outbox.send(Up::End(ending.clone()));
        Ok(ending)
    })
}
