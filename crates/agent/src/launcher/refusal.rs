//! Tells the other hosts that this one has refused the job, since they would only find it absent.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};

use hashferry_control::seal::Chain;
use hashferry_control::{random_bytes, wire};
use hashferry_protocol::{Gossip, Ident, neighbours};

use super::hosts;
use crate::bounds::REFUSAL_PATIENCE;
use crate::net::Purpose;
use crate::site::Site;
use crate::{Error, Hosts, Launch, Placement, mailbox};

/// Call it in place of [`run`](super::run), and then exit. It returns once another host has been told, or after two
/// seconds: all may have refused. The others heed it only if they cannot do without this host.
pub fn tell_refusal(launch: &Launch, takes_requests: bool, error: &Error) {
    let Placement::Hosts(hosts) = launch.placement.clone() else { return };
    let site = Site { takes_requests, ..Site::alone(launch.clone()) };
    let frame = Chain::default().chunk(&wire::encode(&Gossip::Refusal(error.clone())));
    let (told, first_told) = channel();
    // A resolver may hang.
    let _ = mailbox::spawn("refusal", move || drop(call_neighbours(site, hosts, frame.into(), &told)));
    let _ = first_told.recv_timeout(REFUSAL_PATIENCE.min(launch.timeout));
}

fn call_neighbours(mut site: Site, hosts: Hosts, frame: Arc<[u8]>, told: &Sender<()>) -> io::Result<()> {
    // This fails if the port is taken, as by a launch that does run here.
    let listeners = hosts::join(&mut site, hosts, true, &mut drop)?.agents;
    let (config, me) = (site.config(), Ident { machine: site.machine, life: u64::from_le_bytes(random_bytes()) });
    let endpoint = Arc::new(site.endpoint(me, &listeners)?);
    drop(listeners);
    neighbours(config.machine, config.machines()).into_iter().try_for_each(|machine| {
        let (endpoint, frame, told, pause) = (endpoint.clone(), frame.clone(), told.clone(), config.beat() / 2);
        mailbox::spawn("refusal", move || {
            if endpoint.reach(machine, Purpose::Refusal, pause).and_then(|mut stream| stream.write_all(&frame)).is_ok()
            {
                let _ = told.send(());
            }
        })
    })
}
