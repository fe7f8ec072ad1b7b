//! Starts an agent in a process of its own. Its standard input is a socket, which brings its listeners and its settings.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::net::TcpListener;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender};

use hashferry_control::wire;
use hashferry_protocol::Ending;

use super::inbox::Message;
use crate::launcher_messages::{FromLauncher, ToLauncher};
use crate::site::Site;
use crate::system::{self, Lifeline};
use crate::{ErrorKind, identity, mailbox};

fn brief(mut socket: &UnixStream, listener: BorrowedFd<'_>, site: &Site) -> io::Result<()> {
    wire::send_files(socket, &[listener].into_iter().chain(identity::stdin_files()).collect::<Vec<_>>())?;
    socket.write_all(&wire::encode(site))
}

/// Starts one of several agents of this launcher, with threads that talk to it and wait for it.
pub fn start(
    agent_command: Vec<OsString>,
    site: Site,
    listener: TcpListener,
    lifeline: Arc<Lifeline>,
    orders: Receiver<FromLauncher>,
    messages: SyncSender<Message>,
) -> io::Result<()> {
    let place = usize::from(site.machine);
    let tell = move |message| drop(messages.send(message));
    mailbox::spawn("child", move || {
        let run = || {
            let ((socket, far), null) = (UnixStream::pair()?, File::create("/dev/null")?);
            let mut to_child = socket.try_clone()?;
            let (stderr, mut spares) = (io::stderr(), [null.try_clone()?.into(), null.try_clone()?.into()]);
            let pid = lifeline.spawn(&agent_command, &[], [far.as_fd(), null.as_fd(), stderr.as_fd()], &mut spares)?;
            drop((far, null, spares));
            // A child that does not read has died, which the other thread finds out.
            mailbox::spawn("orders", move || {
                let briefed = brief(&to_child, listener.as_fd(), &site);
                drop((site, listener));
                let _ = briefed
                    .and_then(|()| orders.iter().try_for_each(|order| to_child.write_all(&wire::encode(&order))));
            })?;
            let mut socket = BufReader::new(socket);
            std::iter::from_fn(|| wire::receive(&mut socket).ok())
                .for_each(|message| tell(Message::Agent(place, message)));
            system::reap(pid).inspect(|_| lifeline.forget(pid))
        };
        let status = run().inspect_err(|error| {
            let error = system::blame("cannot start an agent", error, ErrorKind::Failed);
            tell(Message::Agent(place, ToLauncher::End(Ending { verdict: Err(error), has_quorum: true })));
        });
        tell(Message::Ended(place, status.ok()));
    })
}
