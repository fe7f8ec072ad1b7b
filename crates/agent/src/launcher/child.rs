//! An agent in a process of its own. Its standard input is a socket, which brings its listeners and its settings.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::net::TcpListener;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{Receiver, SyncSender, channel};
use std::sync::{Arc, Mutex};

use hashferry_control::wire;

use super::supervisor::{Message, watch_signals};
use crate::agent::{self, Down, Listeners, Sink, Site, Up};
use crate::bounds::open_files_needed;
use crate::protocol::Ending;
use crate::system::{self, Lifeline};
use crate::{Error, ErrorKind, mailbox};

fn brief(mut socket: &UnixStream, listeners: &[BorrowedFd<'_>], site: &Site) -> io::Result<()> {
    wire::send_files(socket, listeners)?;
    socket.write_all(&wire::encode(site))
}

/// Starts one of several agents of this launcher, with threads that talk to it and wait for it.
pub fn start(
    agent_command: Vec<OsString>,
    site: Site,
    listener: TcpListener,
    lifeline: Arc<Lifeline>,
    orders: Receiver<Down>,
    messages: SyncSender<Message>,
) -> io::Result<()> {
    let place = usize::from(site.machine);
    let tell = move |message| drop(messages.send(message));
    mailbox::spawn("child", move || {
        let run = || {
            let ((socket, far), null) = (UnixStream::pair()?, File::create("/dev/null")?);
            let mut to_child = socket.try_clone()?;
            let (stderr, mut spare) = (io::stderr(), null.try_clone()?.into());
            let pid = lifeline.spawn(&agent_command, &[], [far.as_fd(), null.as_fd(), stderr.as_fd()], &mut spare)?;
            drop((far, null, spare));
            // A child that does not read has died, which the other thread finds out.
            mailbox::spawn("orders", move || {
                let briefed = brief(&to_child, &[listener.as_fd()], &site);
                drop((site, listener));
                let _ = briefed
                    .and_then(|()| orders.iter().try_for_each(|order| to_child.write_all(&wire::encode(&order))));
            })?;
            let mut socket = BufReader::new(socket);
            std::iter::from_fn(|| wire::receive(&mut socket).ok()).for_each(|up| tell(Message::Up(place, up)));
            system::reap(pid)
        };
        let status = run().inspect_err(|error| {
            let error = Error::new(ErrorKind::Failed, format!("cannot start an agent: {error}"));
            tell(Message::Up(place, Up::End(Ending { verdict: Err(error), has_quorum: true })));
        });
        tell(Message::Ended(place, status.ok()));
    })
}

/// Acts as an agent that another process has started, with its settings on standard input. Returns an exit status.
pub fn serve_child() -> u8 {
    system::prepare_for_limits();
    serve().unwrap_or_else(|error| {
        eprintln!("hashferry: an agent is started by a launcher, not by hand: {error}");
        2
    })
}

fn serve() -> io::Result<u8> {
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let Some(listener) = wire::receive_files(&socket)?.pop() else { return super::adopt::serve(socket) };
    let listeners = Listeners { agents: Some(OwnedFd::from(listener).into()), ranks: None };
    let site: Site = wire::receive(&socket)?;
    system::make_room_for_files(open_files_needed(site.launch.processes.div_ceil(site.hosts.len() as u32)));
    let (orders, orders_read) = channel();
    let (signals, from_launcher, to_launcher) = (orders.clone(), socket.try_clone()?, Mutex::new(socket));
    mailbox::spawn("launcher", move || {
        drop(std::iter::from_fn(|| wire::receive(&from_launcher).ok()).try_for_each(|order| orders.send(order)))
    })?;
    // If the launcher is gone, the lifeline ends this process.
    let sink: Sink =
        Arc::new(move |up| drop(to_launcher.lock().map(|mut socket| socket.write_all(&wire::encode(&up)))));
    // The kernel warns only this process, or its rank, of the limit of CPU time. Other signals reach the launcher too.
    let notices = sink.clone();
    let explain = move |signal| {
        if signal == libc::SIGXCPU {
            notices(Up::Event(system::explain_signal(signal)));
        }
    };
    watch_signals(explain, move |signal| drop(signals.send(signal)))?;
    agent::serve(site, listeners, orders_read, &sink);
    Ok(0)
}
