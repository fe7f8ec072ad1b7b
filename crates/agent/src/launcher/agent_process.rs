//! The `main` of an agent in a process of its own.

use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::mpsc::channel;
use std::sync::{Arc, Mutex};

use hashferry_control::{Hint, wire};
use hashferry_protocol::Ending;

use super::child::Particulars;
use super::inbox::watch_signals;
use crate::agent::{self, Listeners};
use crate::bounds::open_files_needed;
use crate::launcher_messages::{Sink, ToLauncher};
use crate::site::Site;
use crate::stderr::say;
use crate::{ErrorKind, identity, mailbox, system, write_whole};

/// Acts as an agent that another process has started, with its settings on standard input. Returns an exit status.
pub fn serve_child() -> u8 {
    // Inside MPI, a rank starts its machine's agent.
    Hint::IsAgent.give();
    system::prepare_for_limits();
    serve().unwrap_or_else(|error| {
        if hashferry_control::limit_behind(&error).is_none() {
            say(format_args!("an agent is started by a launcher, not by hand: {error}"));
            return 2;
        }
        let error = system::blame("an agent cannot start", &error, ErrorKind::Failed);
        let status = error.exit_status();
        let _ =
            write_whole(io::stdin(), &wire::encode(&ToLauncher::End(Ending { verdict: Err(error), has_quorum: true })));
        status
    })
}

fn serve() -> io::Result<u8> {
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut files = wire::receive_files(&socket)?.into_iter();
    let Some(listener) = files.next() else { return super::adopt::serve(socket) };
    identity::adopt_stdin(files);
    let listeners = Listeners { agents: vec![OwnedFd::from(listener).into()], ranks: None };
    let mut site: Site = wire::receive(&socket)?;
    (site.machine, site.setback) = wire::receive::<Particulars>(&socket)?;
    site.launch.trusts_group.then(crate::lock::trust_group);
    system::make_room_for_files(open_files_needed(site.launch.processes.div_ceil(site.hosts.len() as u32)));
    let (orders, orders_read) = channel();
    let (signals, from_launcher, to_launcher) = (orders.clone(), socket.try_clone()?, Mutex::new(socket));
    mailbox::spawn("launcher", move || {
        drop(std::iter::from_fn(|| wire::receive(&from_launcher).ok()).try_for_each(|order| orders.send(order)))
    })?;
    // If the launcher is gone, the lifeline ends this process.
    let sink: Sink =
        Arc::new(move |message| drop(to_launcher.lock().map(|mut socket| socket.write_all(&wire::encode(&message)))));
    // The kernel warns only this process, or its rank, of the limit of CPU time. Other signals reach the launcher too.
    let notices = sink.clone();
    let explain = move |signal| {
        if signal == libc::SIGXCPU {
            notices(ToLauncher::Event(system::explain_signal(signal)));
        }
    };
    watch_signals(explain, move |signal| drop(signals.send(signal)))?;
    agent::serve(site, listeners, orders_read, &sink);
    Ok(0)
}
