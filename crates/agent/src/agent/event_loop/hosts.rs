//! Takes the calls of hosts that ask to join, and keeps the agent's parts on the latest list of hosts.

use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::mpsc::channel;

use hashferry_protocol::{Decision, HostList};

use super::{Agent, Exit};
use crate::agent::input::Input;
use crate::drain::DrainListener;
use crate::launcher_messages::ToLauncher;
use crate::net::{Connection, Greeting};
use crate::{Placement, mailbox};

impl Agent<'_> {
    /// A thread has the call, so that a slow caller holds up no beat. One that is lost here calls again.
    pub(super) fn take_application(&self, greeting: &Greeting, stream: TcpStream) {
        let refusals = [
            (greeting.terms != self.endpoint.terms, "runs another job, release or setting; give the job's own command"),
            (!matches!(self.fixtures.site.launch.placement, Placement::Hosts(_)), "was launched without --hosts"),
        ];
        let host = self.config.host(self.config.machine);
        let refusal = refusals.into_iter().find_map(|(holds, why)| holds.then(|| format!("{host} {why}")));
        let (inbox, timeout) = (self.fixtures.inbox.clone(), self.config.timeout);
        let answer = move || {
            stream.set_nonblocking(false)?;
            stream.set_read_timeout(Some(timeout)).and_then(|()| stream.set_write_timeout(Some(timeout)))?;
            let mut connection = Connection::new(stream);
            let (application, (sender, decided)) = (connection.await_message(), channel());
            match refusal {
                Some(why) => _ = sender.send(Decision::Refused(why)),
                None => inbox.send(Input::Application(application?, sender)),
            }
            connection.queue(&decided.recv_timeout(timeout).map_err(io::Error::other)?);
            connection.flush()
        };
        let _ = mailbox::spawn("joiner", move || drop::<io::Result<_>>(answer()));
    }

    pub(super) fn follow_hosts(&mut self, list: &Arc<HostList>) {
        let site = &mut self.fixtures.site;
        site.take_list(list, site.machine);
        self.endpoint.directory.rename(site.hosts.clone());
        self.mesh.iter_mut().for_each(|mesh| {
            mesh.take_list(list.clone());
            mesh.last_use = self.node.last_use();
        });
        self.disk_thread.note_hosts(site);
        self.drain_listener = self.drain_listener.take().or_else(|| DrainListener::open(site));
        self.tell_clients_of_hosts();
    }

    /// So that they outlast all the hosts that they have known.
    pub(super) fn tell_clients_of_hosts(&mut self) {
        if self.reception.has_connections() {
            self.reception.tell_hosts(self.fixtures.site.roster(&self.endpoint.directory));
        }
    }

    pub(super) fn renumber(&mut self, list: &HostList, place: u16) {
        self.fixtures.site.take_list(list, place);
        let _ = self.fixtures.outbox.send(ToLauncher::Renumbered(place));
        self.exit = Some(Exit::Reboot);
    }
}
