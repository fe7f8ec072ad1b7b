//! One machine's agent: the loop that joins the protocol to real ranks, sockets and disks. It waits for none of them.

mod attempt;
mod disk_room;
mod disk_thread;
mod event_loop;
mod failed_disk;
mod fixtures;
mod gauge;
mod input;
mod lender;
mod scrubbing;
mod sizing;
mod stage;
mod status_writer;

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use event_loop::{Agent, Exit};
use fixtures::Fixtures;
pub use fixtures::Listeners;
use hashferry_control::memory_file;
use hashferry_protocol::Ending;
use hashferry_store::is_disk_error;
use input::Input;

use crate::folder::folder_error;
use crate::launcher_messages::{FromLauncher, Sink, ToLauncher};
use crate::mailbox::{self, Mailbox};
use crate::outbox::Outbox;
use crate::ranks::RankListener;
use crate::site::Site;
use crate::{Error, ErrorKind, identity};

/// Runs an agent to the end of its launch.
pub fn serve(site: Site, listeners: Listeners, orders: Receiver<FromLauncher>, sink: &Sink) {
    let host = site.hosts[usize::from(site.machine)].clone();
    let ending = try_serve(site, listeners, orders, sink).unwrap_or_else(|error| cannot_start(&host, &error));
    sink(ToLauncher::End(ending));
}

fn cannot_start(host: &str, error: &io::Error) -> Ending {
    let is_about_folder = is_disk_error(error) || error.kind() == io::ErrorKind::InvalidInput;
    let kind = if is_about_folder { folder_error(error).kind } else { ErrorKind::Failed };
    let error = match hashferry_control::limit_behind(error) {
        Some(limit) => Error::new(ErrorKind::Limit, format!("on {host}, the agent cannot start: {error}; {limit}")),
        None => Error::new(kind, format!("on {host}, {error}")),
    };
    Ending { verdict: Err(error), has_quorum: true }
}

fn try_serve(mut site: Site, listeners: Listeners, orders: Receiver<FromLauncher>, sink: &Sink) -> io::Result<Ending> {
    let (inbox, mut queue) = Mailbox::new()?;
    let forward = inbox.clone();
    mailbox::spawn("orders", move || {
        for order in orders {
            if matches!(order, FromLauncher::Stop | FromLauncher::Interrupt) {
                identity::note_stop();
            }
            forward.send(Input::Launcher(order));
        }
    })?;
    let payload = memory_file("hashferry-payload", 0)?;
    payload.write_all_at(&std::mem::take(&mut site.launch.payload), 0)?;
    let (outbox, courier) = Outbox::new();
    std::thread::scope(|scope| {
        std::thread::Builder::new().name("outbox".into()).spawn_scoped(scope, || courier.run(sink))?;
        let (payload, written_bytes) = (Arc::new(payload), Arc::default());
        // With commits, the disk's thread keeps this up to date. Without them, only shelves take any.
        let shelves = site.shelf_folder.as_ref().filter(|_| site.dir.is_none());
        let disk = shelves.and_then(|folder| rustix::fs::statvfs(folder).ok());
        let free_bytes = disk.map_or(u64::MAX, |disk| disk.f_bavail.saturating_mul(disk.f_frsize));
        let mut fixtures = Fixtures {
            identity: Arc::new(identity::Memory::new(&site)),
            site,
            listeners,
            inbox,
            outbox,
            payload,
            written_bytes,
            free_bytes: Arc::new(free_bytes.into()),
            capacity_bytes: Arc::new(free_bytes.into()),
            result: None,
            legacy: Arc::default(),
            crews_made: 0,
            disk_failures: Default::default(),
            warnings: Default::default(),
            is_stopping: false,
        };
        let mut retried = None;
        let ending = loop {
            match Agent::new(&mut fixtures, &mut queue, retried.take()).map(Agent::run) {
                Ok(Exit::Retry(standing)) => retried = Some(*standing),
                Ok(Exit::Reboot) => {}
                Ok(Exit::End(ending)) => break ending,
                Err(error) => break cannot_start(&fixtures.site.hosts[usize::from(fixtures.site.machine)], &error),
            }
        };
        if let Err(error) = disk_thread::Legacy::put_back(&fixtures) {
            let notice = format!("files of the last commit were removed, and cannot be put back: {error}");
            let _ = fixtures.outbox.send(ToLauncher::Event(crate::Event::LocalNotice(notice)));
        }
        // Ranks that another launcher has started may still wait at a listener that no attempt has opened.
        if let (Some(listener), Err(error), site) = (fixtures.listeners.ranks, &ending.verdict, &fixtures.site) {
            let ranks = site.placed.iter().flatten().filter(|machine| **machine == site.machine).count();
            let rank_listener = RankListener::around(listener, &Site::rank_listener_key(&site.secret, site.machine));
            let _ = rank_listener.and_then(|rank_listener| rank_listener.turn_away(ranks, &error.message));
        }
        fixtures.outbox.close();
        Ok(ending)
    })
}
