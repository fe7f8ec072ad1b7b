//! Keeps links open to an agent's neighbours, and to whichever machines it needs just now.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hashferry_control::seal::Damaged;
use hashferry_control::wire;
use hashferry_protocol::{Config, Gossip, HostList, Ident, Phases, neighbours};
use mio::{Interest, Registry, Token};

use super::endpoint::{Endpoint, begin_to_connect};
use super::failed_calls::FailedCalls;
use super::handshake::{Greeting, Handshake, Purpose};
use super::link::{Link, Standing, Topic};
use super::own_addresses::{address_facing, is_own};
use super::pinger::RoundTrip;
use super::trial::TrialCalls;
use crate::bounds::{DIAL_COURTESY, MAX_STRANGERS};
use crate::{Error, ErrorKind, system};

/// What the mesh has for its agent.
pub enum Arrival {
    Up(u16),
    Down(u16),
    Gossip(u16, Gossip),
    RoundTrip(RoundTrip),
    /// This agent's port refuses connections, or another agent has taken its place.
    Gone(Ident),
    /// A connection for copies, or of a client.
    Bulk(Greeting, TcpStream),
    /// That of an agent which has another list of this job's hosts.
    Hosts(Arc<HostList>, Option<hashferry_protocol::LastUse>),
    /// A machine that knows the secret, but runs another job.
    Mismatch(u16),
    /// A message from this machine was damaged, and its link has been closed.
    Damaged(u16),
    /// A sentence about a second host that claims one machine's place.
    Rival(String),
}

#[derive(Default)]
struct Peer {
    life: Option<u64>,
    /// The one before, which may only have been suspended.
    replaced_life: Option<u64>,
    /// The last that was turned away.
    rival_life: Option<u64>,
    /// Where its agent says that it listens.
    address: Option<SocketAddr>,
    /// The newest proved link. Two agents that dial at once have two, and may each take another for the newest.
    /// Only this one is padded, so nothing may go on any other.
    link: Option<usize>,
    heard: Duration,
    dial_after: Duration,
    /// When its last link closed.
    closed: Option<Duration>,
    failed_calls: FailedCalls,
    /// Since when links have been proved and have brought nothing, though the first thing on each is padding.
    unspoken_since: Option<Duration>,
}

pub struct Mesh {
    config: Arc<Config>,
    list: Arc<HostList>,
    pub last_use: Option<hashferry_protocol::LastUse>,
    endpoint: Arc<Endpoint>,
    registry: Registry,
    listeners: Vec<mio::net::TcpListener>,
    neighbours: Vec<u16>,
    peers: BTreeMap<u16, Peer>,
    /// They are boxed, since a leader has hundreds, and the nodes of this map are half empty.
    links: BTreeMap<usize, Box<Link>>,
    trial_calls: TrialCalls,
    /// Tokens count up from the one that the listeners share.
    listener_token: usize,
    last_token: usize,
    unflushed: BTreeSet<usize>,
    /// The machines that have not got this agent's last words whole.
    garbled: BTreeSet<u16>,
    /// A flood sends one message on many links.
    last_encoded: Option<(Gossip, Arc<[u8]>)>,
    phases: Phases,
    next_padding: Duration,
    pub next_tending: Duration,
    pub arrivals: Vec<Arrival>,
}

impl Mesh {
    /// Takes `first_token` and all above it.
    pub fn new(
        config: Arc<Config>,
        endpoint: Arc<Endpoint>,
        listeners: &[TcpListener],
        registry: Registry,
        first_token: usize,
    ) -> io::Result<Self> {
        let watch = |listener: &TcpListener| {
            listener.set_nonblocking(true)?;
            let mut listener = mio::net::TcpListener::from_std(listener.try_clone()?);
            registry.register(&mut listener, Token(first_token), Interest::READABLE).map(|()| listener)
        };
        let listeners = listeners.iter().map(watch).collect::<io::Result<_>>()?;
        let neighbours = neighbours(config.machine, config.places());
        let peer = |&machine: &u16| {
            (machine, Peer { dial_after: DIAL_COURTESY * u32::from(machine > config.machine), ..Peer::default() })
        };
        Ok(Self {
            peers: neighbours.iter().map(peer).collect(),
            links: BTreeMap::new(),
            trial_calls: TrialCalls::default(),
            listener_token: first_token,
            last_token: first_token,
            unflushed: BTreeSet::new(),
            garbled: BTreeSet::new(),
            last_encoded: None,
            phases: Phases::default(),
            next_padding: Duration::ZERO,
            next_tending: Duration::ZERO,
            arrivals: Vec::new(),
            list: Arc::new(config.host_list()),
            last_use: None,
            config,
            endpoint,
            registry,
            listeners,
            neighbours,
        })
    }

    /// Hangs up on the hosts that have lost their places, after what is queued for them.
    pub fn take_list(&mut self, list: Arc<HostList>) {
        let lost = self.list.places_lost_in(&list);
        self.links.retain(|_, link| {
            let machine = link.peer().map(|peer| peer.machine).or(link.dialled);
            let is_lost = machine.is_some_and(|machine| lost.contains(&machine));
            _ = is_lost.then(|| link.flush());
            !is_lost
        });
        self.peers.retain(|machine, _| !lost.contains(machine));
        self.arrivals.extend(lost.into_iter().map(Arrival::Down));
        self.config = Arc::new(self.config.on((*list).clone()));
        self.neighbours = neighbours(self.config.machine, self.config.places());
        self.endpoint.list.store(list.mark(), Relaxed);
        self.list = list;
    }

    /// Dials the machines that are not heard, and closes the links that are of no use.
    pub fn tend(&mut self, needed: impl Iterator<Item = u16>, now: Duration) {
        let (beat, timeout) = (self.config.beat(), self.config.timeout);
        let wanted: BTreeSet<_> = needed.chain(self.neighbours.iter().copied()).collect();
        let is_useless = |token: usize, link: &Link| match link.peer() {
            _ if link.dialled.is_some_and(|machine| !wanted.contains(&machine)) => true,
            Some(peer) => now - link.heard > timeout && self.peers[&peer.machine].link != Some(token),
            None => now - link.heard > timeout,
        };
        let useless: Vec<_> =
            self.links.iter().filter(|(token, link)| is_useless(**token, link)).map(|(token, _)| *token).collect();
        useless.into_iter().for_each(|token| self.close(token, now));
        self.next_tending = now + beat;
        if now >= self.next_padding {
            // At every other tending, which is soon enough to keep any link from looking silent.
            self.next_padding = now + beat * 3 / 2;
            self.peers
                .values()
                .filter_map(|peer| peer.link)
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|token| self.pad(token));
        }
        for machine in wanted {
            let peer = self.peers.entry(machine).or_default();
            // After a cut, TCP may back off for as long again. A new connection is through as soon as the cut heals.
            if peer.link.is_some() && now - peer.heard <= 3 * beat {
                continue;
            }
            if now < peer.dial_after {
                self.next_tending = self.next_tending.min(peer.dial_after);
                continue;
            }
            peer.dial_after = now + beat;
            let address = self.endpoint.directory.address_to_try(machine, peer.failed_calls.count);
            peer.failed_calls.note_call(&address);
            if let Ok(address) = address
                && let Err(error) = self.dial(machine, address, now)
            {
                self.note_failed_dial(machine, address, &error);
            }
        }
        // A listener that ran out of descriptors gets no new event for the callers that still wait.
        self.accept(now);
    }

    fn pad(&mut self, token: usize) {
        self.links.entry(token).and_modify(|link| link.queue_padding());
        self.unflushed.insert(token);
    }

    /// For how long other connections have waited for each machine. Call it once a beat.
    pub fn stalls(&mut self, now: Duration) -> BTreeMap<u16, Duration> {
        let beat = self.config.beat();
        let stalls = self.endpoint.waits.look(now, beat);
        self.trial_calls.beat(&self.endpoint, (now, beat), |stream| {
            self.last_token += 1;
            let interest = Interest::READABLE | Interest::WRITABLE;
            self.registry.register(stream, Token(self.last_token), interest).map(|()| self.last_token)
        });
        stalls
    }

    /// The packets that the link to a machine has sent, and those of them that it has sent again. Those for a silent
    /// machine say nothing of this one's network.
    pub fn sent_and_resent(&self, machine: u16, now: Duration) -> [u32; 2] {
        let peer = self.peers.get(&machine).filter(|peer| now - peer.heard <= 3 * self.config.beat());
        let link = peer.and_then(|peer| self.links.get(&peer.link?));
        link.map_or([0; 2], |link| system::sent_and_resent(&link.stream))
    }

    /// What this machine has seen of its trouble with another, if it has any.
    pub fn explain(&self, machine: u16, now: Duration) -> Option<String> {
        let (unlinked, config, waits) = (Peer::default(), &self.config, &self.endpoint.waits);
        let peer = self.peers.get(&machine).unwrap_or(&unlinked);
        let (here, there) = (config.host(config.machine), config.host(machine));
        // The first call may still be on its way.
        let is_answering = peer.failed_calls.count <= 1;
        if is_answering && self.endpoint.damage.has_any_within(machine, 3 * config.beat()) {
            Some(format!("{Damaged} between {there} and {here}"))
        } else if is_answering && peer.unspoken_since.is_some_and(|since| now - since > 2 * config.beat()) {
            let address = self.endpoint.directory.address(machine)?;
            Some(format!("{here} gets small packets from {there} at {address}, but no large ones: check the MTU"))
        } else if let Some(what) = waits.overdue(machine, 3 * config.beat()).filter(|_| is_answering) {
            let is_heard = peer.link.is_some() && now - peer.heard <= 3 * config.beat();
            let wait = format!("{here} hears {there}, but waits for {what}");
            Some(match waits.failed_calls(machine) {
                Some(calls) if !is_heard => format!("{here} has called {there} {calls}"),
                Some(calls) if !wait.ends_with(&calls) => format!("{wait}, and has called it {calls}"),
                _ => wait,
            })
        } else {
            let other_network = || self.other_network(machine).unwrap_or_default();
            (!is_answering).then(|| format!("{here} has called {there} {}{}", peer.failed_calls, other_network()))
        }
    }

    /// Says so if this host's name gives it no address on the network that leads to a machine.
    fn other_network(&self, machine: u16) -> Option<String> {
        let remote = self.endpoint.directory.address(machine).filter(|_| !self.endpoint.ips.is_empty())?.ip();
        let facing = address_facing(remote).ok().filter(|ip| !is_own(remote) && !self.endpoint.ips.contains(ip))?;
        Some(format!(
            ", and its own name gives {}, though its route there is from {facing}",
            self.endpoint.address.ip()
        ))
    }

    fn dial(&mut self, machine: u16, address: SocketAddr, now: Duration) -> io::Result<()> {
        // The oldest call stays, in case the other side is only slow. The others make way.
        let calls = self.links.iter().filter(|(_, link)| link.dialled == Some(machine) && link.peer().is_none());
        calls.skip(1).map(|(token, _)| *token).collect::<Vec<_>>().into_iter().for_each(|token| self.close(token, now));
        let (socket, handshake) = self.endpoint.prepare_call(machine, address, Purpose::Gossip)?;
        let mut link = Link::new(begin_to_connect(socket, address)?, handshake, Some(machine), now);
        link.address = Some(address);
        self.add(link)
    }

    fn note_failed_dial(&mut self, machine: u16, address: SocketAddr, error: &io::Error) {
        let peer = self.peers.entry(machine).or_default();
        peer.failed_calls.note_error(address, error);
        // A refusal at any other address says nothing of the agent. A firewall may refuse too, so the agent must also
        // have let go of a link that it would keep while it lives.
        if error.kind() == io::ErrorKind::ConnectionRefused
            && peer.link.is_none()
            && self.neighbours.contains(&machine)
            && self.endpoint.directory.is_proved(machine, address)
            && let Some(life) = peer.life.take()
        {
            self.arrivals.push(Arrival::Gone(Ident { machine, life }));
        }
    }

    fn accept(&mut self, now: Duration) {
        for _ in 0..MAX_STRANGERS {
            let Some((mut stream, _)) = self.listeners.iter().find_map(|listener| listener.accept().ok()) else {
                return;
            };
            let strangers = || self.links.iter().filter(|(_, link)| link.dialled.is_none() && link.peer().is_none());
            if let Some((&oldest, _)) = strangers().nth_back(MAX_STRANGERS - 1) {
                self.close(oldest, now);
            }
            system::limit_back_off(&stream);
            // A caller that is lost here will call again.
            let handshake = stream.set_nodelay(true).and_then(|()| Handshake::answer(&mut stream));
            let _ = handshake.and_then(|handshake| self.add(Link::new(stream, handshake, None, now)));
        }
        // A flood of calls must not keep the agent from its beats. The rest are taken after its next step.
        self.next_tending = now;
    }

    fn add(&mut self, mut link: Link) -> io::Result<()> {
        self.last_token += 1;
        self.registry.register(&mut link.stream, Token(self.last_token), Interest::READABLE | Interest::WRITABLE)?;
        self.links.insert(self.last_token, Box::new(link));
        Ok(())
    }

    fn close(&mut self, token: usize, now: Duration) {
        let Some(machine) = self.links.remove(&token).and_then(|link| link.peer()).map(|peer| peer.machine) else {
            return;
        };
        let peer = self.peers.entry(machine).or_default();
        if peer.link == Some(token) {
            let is_spare = |link: &Link| link.peer().is_some_and(|other| other.machine == machine);
            peer.link = self.links.iter().rfind(|(_, link)| is_spare(link)).map(|(token, _)| *token);
            self.arrivals.push(if peer.link.is_some() { Arrival::Up(machine) } else { Arrival::Down(machine) });
            // Calling back at once shows whether its agent has died. But every new link may break as soon as it opens.
            let rested = peer.closed.replace(now).map_or(now, |last| now.max(last + self.config.beat() / 4));
            (peer.dial_after, self.next_tending) = (rested, now);
            peer.link.into_iter().for_each(|spare| self.pad(spare));
        }
    }

    /// Serves a socket that has become ready. Returns whether it must be served again.
    ///
    /// Take the arrivals in between. An agent that lags would otherwise hold all that has queued up in its sockets, at
    /// ten times the size.
    pub fn serve(&mut self, token: usize, now: Duration) -> bool {
        if token == self.listener_token {
            self.accept(now);
            return false;
        }
        self.trial_calls.serve(&self.endpoint, token, now);
        self.try_serve(token, now).unwrap_or_else(|error| {
            let sender = self.links.get(&token).and_then(|link| link.peer());
            if let Some(Ident { machine, .. }) = sender.filter(|_| Damaged::caused(&error)) {
                self.endpoint.damage.note(machine);
                self.arrivals.push(Arrival::Damaged(machine));
                self.links.entry(token).and_modify(|link| link.say_last(&Gossip::Garbled));
            }
            let call = self.links.get(&token).filter(|link| link.peer().is_none());
            if let Some((machine, address)) = call.and_then(|link| link.dialled.zip(link.address)) {
                self.note_failed_dial(machine, address, &error);
            }
            self.close(token, now);
            false
        })
    }

    fn try_serve(&mut self, token: usize, now: Duration) -> io::Result<bool> {
        let Some(link) = self.links.get_mut(&token) else { return Ok(false) };
        match &mut link.standing {
            Standing::Proving(handshake) => match handshake.advance(&mut link.stream, &self.endpoint)? {
                Some(greeting) => self.admit(token, greeting, now).and_then(|()| self.try_serve(token, now)),
                None => Ok(false),
            },
            &mut Standing::Refusing(machine) => link.receive(now, &mut self.phases, |gossip, _| {
                let is_refusal = matches!(gossip, Gossip::Refusal(_));
                self.arrivals.extend(is_refusal.then_some(Arrival::Gossip(machine, gossip)));
            }),
            &mut Standing::Comparing(listed) => {
                link.flush()?;
                link.receive(now, &mut self.phases, |gossip, _| match gossip {
                    Gossip::Hosts(list, last_use) if list.is_related_to(&self.list) => {
                        self.arrivals.push(Arrival::Hosts(list, last_use))
                    }
                    Gossip::Hosts(..) => self.arrivals.extend(listed.map(Arrival::Mismatch)),
                    _ => {}
                })
            }
            &mut Standing::Proved(Ident { machine, .. }) => {
                let mut ping = None;
                let received = link.receive(now, &mut self.phases, |gossip, arrived| {
                    match (&gossip, arrived) {
                        (&Gossip::Ping(sent), Some(arrived)) => ping = Some((sent, arrived)),
                        (&Gossip::Echo(sent), Some(arrived)) => self.arrivals.push(Arrival::RoundTrip(RoundTrip {
                            partner: machine,
                            took: arrived.saturating_sub(sent),
                        })),
                        _ => {}
                    }
                    self.arrivals.push(Arrival::Gossip(machine, gossip));
                });
                let peer = self.peers.entry(machine).or_default();
                peer.heard = peer.heard.max(link.heard);
                if link.has_spoken && link.heard == now {
                    (peer.unspoken_since, peer.failed_calls) = Default::default();
                }
                let has_more = received?;
                link.flush()?;
                if let Some((sent, arrived)) = ping {
                    let held = system::wall_time().saturating_sub(arrived);
                    self.send_at_once(machine, Gossip::Echo(sent.saturating_add(held)));
                }
                Ok(has_more)
            }
        }
    }

    fn admit(&mut self, token: usize, mut greeting: Greeting, now: Duration) -> io::Result<()> {
        let Ident { machine, life } = greeting.from;
        let mut link = self.links.remove(&token).expect("the link has just been served");
        // A host behind a gateway is told from a rival by where it is seen, and is called only by its name.
        let call_back = Some(greeting.address).filter(|address| !address.ip().is_unspecified());
        if call_back.is_none() {
            greeting.address.set_ip(link.stream.peer_addr()?.ip());
        }
        // A caller's number is one of its own job's list. It may only be looking for a host that it has lost.
        let listed = || link.dialled.or_else(|| self.endpoint.directory.machine_at(greeting.address.ip(), machine));
        // Any other connection is for an attempt, which lasts while the list changes.
        let has_other_list = matches!(greeting.purpose, Purpose::Gossip | Purpose::Refusal)
            && greeting.list != self.endpoint.list.load(Relaxed);
        if greeting.purpose.is_of_client() {
            self.registry.deregister(&mut link.stream)?;
            self.arrivals.push(Arrival::Bulk(greeting, link.stream.into()));
        } else if greeting.terms == self.endpoint.terms && greeting.purpose == Purpose::Gossip && has_other_list {
            link.standing = Standing::Comparing(listed());
            link.say_last(&Gossip::Hosts(self.list.clone(), self.last_use));
            self.links.insert(token, link);
        } else if greeting.terms != self.endpoint.terms
            || has_other_list
            || machine >= self.config.places()
            || machine == self.config.machine
        {
            // A refusal may be of the command before this one, which its host will follow with this one too.
            self.arrivals.extend(listed().filter(|_| greeting.purpose != Purpose::Refusal).map(Arrival::Mismatch));
        } else if greeting.purpose == Purpose::Refusal {
            link.standing = Standing::Refusing(machine);
            self.links.insert(token, link);
        } else if greeting.purpose == Purpose::Doors {
            self.endpoint.fabric.tell(&mut link.stream)?;
        } else if greeting.purpose != Purpose::Gossip {
            self.registry.deregister(&mut link.stream)?;
            let stream = TcpStream::from(link.stream);
            stream.set_nonblocking(false)?;
            self.arrivals.push(Arrival::Bulk(greeting, stream));
        } else if let Some(holder) = self.holder_of_place(&greeting, now) {
            let (host, rival) = (self.config.host(machine), greeting.address.ip());
            let message = format!("{rival} is turned away, since {} has the place of {host}", holder.ip());
            link.say_last(&Gossip::Refusal(Error::new(ErrorKind::Usage, &message)));
            link.standing = Standing::Refusing(machine);
            self.links.insert(token, link);
            if self.peers.entry(machine).or_default().rival_life.replace(life) != Some(life) {
                self.arrivals.push(Arrival::Rival(message));
            }
        } else {
            self.links.retain(|_, link| link.peer().is_none_or(|other| other.machine != machine || other.life == life));
            let peer = self.peers.entry(machine).or_default();
            peer.address = Some(greeting.address);
            if let Some(old) = peer.life.replace(life).filter(|old| *old != life) {
                peer.replaced_life = Some(old);
                self.arrivals.push(Arrival::Gone(Ident { machine, life: old }));
            }
            (peer.link, peer.heard, link.standing, link.heard) =
                (Some(token), now, Standing::Proved(greeting.from), now);
            system::stamp_arrivals(&link.stream);
            peer.failed_calls = FailedCalls::default();
            peer.unspoken_since.get_or_insert(now);
            link.address
                .or(call_back)
                .into_iter()
                .for_each(|address| self.endpoint.directory.note_proof(machine, address));
            self.links.insert(token, link);
            self.pad(token);
            self.arrivals.push(Arrival::Up(machine));
        }
        Ok(())
    }

    /// Where another agent lives that has the caller's place. Two that took it from each other would end every attempt.
    /// One that has been replaced gets it back only if its successor is gone for good.
    fn holder_of_place(&self, greeting: &Greeting, now: Duration) -> Option<SocketAddr> {
        let Ident { machine, life } = greeting.from;
        let peer = self.peers.get(&machine).filter(|peer| peer.life.is_some_and(|holder| holder != life))?;
        let patience = if peer.replaced_life == Some(life) { self.config.timeout } else { 3 * self.config.beat() };
        peer.address.filter(|address| *address != greeting.address && now - peer.heard <= patience)
    }

    /// Queues a message for [`Mesh::flush`], or drops it if there is no link.
    pub fn send(&mut self, machine: u16, gossip: Gossip) {
        let Some(token) = self.peers.get(&machine).and_then(|peer| peer.link) else { return };
        let gossip =
            self.links.get_mut(&token).and_then(|link| link.abridge(&gossip, &mut self.phases)).unwrap_or(gossip);
        let is_same = |(last, _): &(Gossip, _)| matches!((last, &gossip), (Gossip::Directive(last), Gossip::Directive(new)) if Arc::ptr_eq(last, new));
        let frame =
            self.last_encoded.take().filter(is_same).map_or_else(|| wire::encode(&gossip).into(), |(_, frame)| frame);
        self.links.entry(token).and_modify(|link| link.queue(Topic::of(&gossip), Arc::clone(&frame)));
        self.last_encoded = Some((gossip, frame));
        self.unflushed.insert(token);
    }

    pub fn ping(&mut self, machine: u16) {
        self.send_at_once(machine, Gossip::Ping(system::wall_time()));
    }

    /// The agent might lose its core before the next flush. That one deals with a failure.
    fn send_at_once(&mut self, machine: u16, gossip: Gossip) {
        self.send(machine, gossip);
        let _ = self.peers.get(&machine).and_then(|peer| self.links.get_mut(&peer.link?)).map(|link| link.flush());
    }

    pub fn flush(&mut self, now: Duration) {
        for token in std::mem::take(&mut self.unflushed) {
            if self.links.get_mut(&token).is_some_and(|link| link.flush().is_err()) {
                self.close(token, now);
            }
        }
    }

    /// Closes each link once it has sent all and the other side has closed too. Returns whether any is left, or is
    /// awaited: a machine that has got damaged bytes calls again, and is then sent `last_words`.
    pub fn say_farewell(&mut self, last_words: Option<&Gossip>, now: Duration) -> bool {
        let (lull, timeout) = (3 * self.config.beat(), self.config.timeout);
        if let Some(words) = last_words.filter(|_| !self.garbled.is_empty()) {
            self.accept(now);
            let callers = self.links.iter().filter(|(_, link)| link.peer().is_none()).map(|(token, _)| *token);
            for token in Vec::from_iter(callers) {
                self.serve(token, now);
                if let Some(caller) = self.links.get(&token).and_then(|link| link.peer()) {
                    self.garbled.remove(&caller.machine);
                    self.send(caller.machine, words.clone());
                }
            }
        }
        self.links.retain(|_, link| {
            let Some(Ident { machine, .. }) = link.peer() else { return !self.garbled.is_empty() };
            // Last words go out whether or not the link has been seen to work.
            link.has_spoken = true;
            let sent =
                link.flush().and_then(|is_all| if is_all { link.stream.shutdown(Shutdown::Write) } else { Ok(()) });
            // Silence is judged after reading, or this agent's own stall would look like that of every other.
            let read = link.drain(now, &mut self.phases, |gossip| {
                self.garbled.extend((gossip == Gossip::Garbled && last_words.is_some()).then_some(machine));
            });
            sent.and(read).is_ok() && (now - link.heard <= lull || link.is_awaited(now, timeout))
        });
        !self.links.is_empty() || !self.garbled.is_empty()
    }

    /// Whether a machine is still taking in a large result.
    pub fn is_delivering(&self, now: Duration) -> bool {
        self.links.values().any(|link| link.is_awaited(now, self.config.timeout))
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        self.endpoint.waits.close();
        // The port stays open for the agent's next life, so closing this copy of it would leave it registered.
        self.listeners.iter_mut().for_each(|listener| _ = self.registry.deregister(listener));
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use hashferry_control::Secret;
    use hashferry_control::seal::Chain;

    use super::*;
    use crate::Launch;
    use crate::net::Directory;
    use crate::net::flow::Inflow;
    use crate::site::Site;

    const PEER: Ident = Ident { machine: 1, life: 1 };
    const AFTER_A_STALL: Duration = Duration::from_secs(60);

    /// Makes a link to [`PEER`], and returns its far end. That end sent `unread` after time 0.
    fn link(mesh: &mut Mesh, unread: &[u8]) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut far = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (near, _) = listener.accept().unwrap();
        far.write_all(unread).unwrap();
        while !unread.is_empty() && near.peek(&mut vec![0; unread.len()]).unwrap() < unread.len() {}
        far.set_read_timeout(Some(AFTER_A_STALL)).unwrap();
        near.set_nonblocking(true).unwrap();
        let handshake = Handshake::dial(PEER.machine, Purpose::Gossip);
        mesh.add(Link::new(mio::net::TcpStream::from_std(near), handshake, None, Duration::ZERO)).unwrap();
        let Endpoint { address, terms, .. } = *mesh.endpoint;
        mesh.admit(
            mesh.last_token,
            Greeting { from: PEER, address, terms, purpose: Purpose::Gossip, is_padded: false, list: 0 },
            Duration::ZERO,
        )
        .unwrap();
        far
    }

    fn mesh() -> Mesh {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (me, terms) = (Ident { machine: 0, life: 1 }, [0; 32]);
        let (secret, address) = (Secret::from_text(b"secret"), listener.local_addr().unwrap());
        let directory = Directory::new(&[None; 2], None);
        let endpoint = Arc::new(Endpoint {
            me,
            terms,
            list: 0.into(),
            secret,
            address,
            ips: Vec::new(),
            directory,
            fabric: Default::default(),
            waits: Default::default(),
            damage: Default::default(),
        });
        let registry = mio::Poll::new().unwrap().registry().try_clone().unwrap();
        let alone = Site::alone(Launch::new(Vec::new(), 2, [0; 32])).config();
        let config =
            Config { hosts: ["host0".into(), "host1".into()].into(), timeout: Duration::from_secs(1), ..alone };
        Mesh::new(Arc::new(config), endpoint, &[listener], registry, 0).unwrap()
    }

    /// A mesh with last words in its queue, and the far end of its one link.
    fn parting(unread: &[u8]) -> (Mesh, TcpStream) {
        let mut mesh = mesh();
        let far = link(&mut mesh, unread);
        mesh.send(PEER.machine, Gossip::Gone(PEER, 0));
        (mesh, far)
    }

    #[track_caller]
    fn assert_gets_the_last_words(far: &mut TcpStream) {
        let mut bytes = Vec::new();
        Inflow::new(far).read_to_end(&mut bytes).unwrap();
        let mut rest = &bytes[..];
        let words = [(); 2].map(|()| wire::receive::<Gossip>(&mut rest).unwrap());
        assert_eq!((words, rest), ([Gossip::Beat, Gossip::Gone(PEER, 0)], &[][..]));
    }

    #[test]
    fn an_agent_that_has_stalled_still_waits_for_its_last_words_to_be_read() {
        let (mut mesh, mut far) = parting(&Chain::default().chunk(&wire::encode(&Gossip::Beat)));
        let lull = 3 * mesh.config.beat();
        assert!(mesh.say_farewell(None, AFTER_A_STALL));
        assert_gets_the_last_words(&mut far);
        assert!(mesh.say_farewell(None, AFTER_A_STALL + lull));
        assert!(!mesh.say_farewell(None, AFTER_A_STALL + 2 * lull));
    }

    /// Two agents have dialled at once. Returns the far ends of the older link and the newer, and the older's token.
    fn crossed() -> (Mesh, [TcpStream; 2], usize) {
        let (mut mesh, beat) = (mesh(), Chain::default().chunk(&wire::encode(&Gossip::Beat)));
        let ends = [(); 2].map(|()| {
            let far = link(&mut mesh, &beat);
            mesh.serve(mesh.last_token, Duration::ZERO);
            far
        });
        let older = mesh.last_token - 1;
        (mesh, ends, older)
    }

    /// Each message on a closed link, and whether it was padded.
    fn messages(far: &mut TcpStream) -> Vec<(Gossip, bool)> {
        let mut bytes = Vec::new();
        Inflow::new(far).read_to_end(&mut bytes).unwrap();
        let mut rest = &bytes[..];
        let next = || {
            let before = rest.len();
            Some((wire::receive::<Gossip>(&mut rest).ok()?, before - rest.len() > 1000))
        };
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn a_link_that_takes_the_place_of_another_begins_with_padding() {
        let (mut mesh, [mut older, _newer], _) = crossed();
        mesh.close(mesh.last_token, Duration::ZERO);
        mesh.send(PEER.machine, Gossip::Gone(PEER, 0));
        mesh.tend([].into_iter(), Duration::ZERO);
        mesh.flush(Duration::ZERO);
        drop(mesh);
        assert_eq!(messages(&mut older), [(Gossip::Beat, true), (Gossip::Beat, true), (Gossip::Gone(PEER, 0), false)]);
    }

    #[test]
    fn an_echo_takes_the_link_that_is_padded() {
        let (mut mesh, [mut older, mut newer], token) = crossed();
        let mut chain = Chain::default();
        chain.chunk(&wire::encode(&Gossip::Beat));
        // The kernel begins to stamp arrivals a moment after it is first asked to.
        let mut say = |mesh: &mut Mesh, gossip| {
            mesh.arrivals.clear();
            older.write_all(&chain.chunk(&wire::encode(&gossip))).unwrap();
            while mesh.arrivals.is_empty() {
                mesh.serve(token, Duration::ZERO);
            }
        };
        while !matches!(mesh.arrivals[0], Arrival::RoundTrip(_)) {
            say(&mut mesh, Gossip::Echo(Duration::ZERO));
        }
        say(&mut mesh, Gossip::Ping(Duration::ZERO));
        drop(mesh);
        assert_eq!(messages(&mut older), [(Gossip::Beat, true)]);
        assert!(matches!(messages(&mut newer)[..], [(Gossip::Beat, true), (Gossip::Echo(_), false)]));
    }

    #[test]
    fn a_silence_ends_with_a_call_that_takes_many_beats() {
        let (mut near, mut far, listener) = (mesh(), mesh(), TcpListener::bind("127.0.0.1:0").unwrap());
        Arc::get_mut(&mut far.endpoint).unwrap().me = PEER;
        Arc::get_mut(&mut far.config).unwrap().machine = PEER.machine;
        near.endpoint.directory.note_proof(PEER.machine, listener.local_addr().unwrap());
        let (wait, beat) = (near.endpoint.waits.watch_begun(PEER.machine, "a test", 0), near.config.beat());
        (1..=3).for_each(|beats| _ = near.stalls(beats * beat));
        drop(wait);
        assert!((4..9).all(|beats| near.stalls(beats * beat)[&PEER.machine] == beats * beat));
        // Only the first call is answered.
        let (mut stream, now) = (listener.accept().unwrap().0, 9 * beat);
        stream.set_nonblocking(true).unwrap();
        let handshake = Handshake::answer(&mut stream).unwrap();
        far.add(Link::new(mio::net::TcpStream::from_std(stream), handshake, None, now)).unwrap();
        let began = std::time::Instant::now();
        while !near.stalls(now).is_empty() {
            assert!(began.elapsed() < AFTER_A_STALL);
            near.serve(near.listener_token + 1, now);
            far.serve(far.last_token, now);
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[test]
    fn only_each_agents_newest_report_waits_to_be_passed_on() {
        let report = |serial: u64| {
            let mut gossip = Gossip::Report(Arc::default());
            if let Gossip::Report(report) = &mut gossip {
                let report = Arc::make_mut(report);
                (report.from.machine, report.serial) = (serial as u16 % 2, serial);
            }
            gossip
        };
        let mut mesh = mesh();
        let mut far = link(&mut mesh, &Chain::default().chunk(&wire::encode(&Gossip::Beat)));
        // They wait until that beat has been read.
        (0..20).for_each(|serial| mesh.send(PEER.machine, report(serial)));
        mesh.serve(mesh.last_token, Duration::ZERO);
        drop(mesh);
        let sent = messages(&mut far).into_iter().map(|(gossip, _)| gossip).filter(|gossip| *gossip != Gossip::Beat);
        assert_eq!(Vec::from_iter(sent), [18, 19].map(report));
    }

    #[test]
    fn a_backlog_of_reports_is_decoded_a_read_at_a_time() {
        let (mut mesh, mut chain, report) = (mesh(), Chain::default(), wire::encode(&Gossip::Report(Arc::default())));
        let count = (48 << 10) / Chain::default().chunk(&report).len();
        let _far = link(&mut mesh, &Vec::from_iter((0..count).flat_map(|_| chain.chunk(&report))));
        let serve = || {
            mesh.arrivals.clear();
            mesh.serve(mesh.last_token, Duration::ZERO).then_some(mesh.arrivals.len())
        };
        let batches = Vec::from_iter(std::iter::from_fn(serve));
        assert!(
            batches.iter().sum::<usize>() == count && batches.iter().all(|batch| *batch < count / 2),
            "{batches:?}"
        );
    }

    /// A mesh of [`PEER`]'s machine, which has called `near`.
    fn caller(near: &Mesh, life: u64, now: Duration) -> Mesh {
        let mut far = mesh();
        Arc::get_mut(&mut far.endpoint).unwrap().me = Ident { life, ..PEER };
        (Arc::get_mut(&mut far.config).unwrap().machine, far.neighbours) = (PEER.machine, vec![0]);
        far.dial(0, near.endpoint.address, now).unwrap();
        far
    }

    fn serve_all(mesh: &mut Mesh, now: Duration) {
        (mesh.listener_token..=mesh.last_token).for_each(|token| while mesh.serve(token, now) {});
        mesh.flush(now);
    }

    /// Serves a mesh, by turns with some other work, until it has such an arrival.
    fn await_arrival(mesh: &mut Mesh, now: Duration, mut other: impl FnMut(), is_wanted: fn(&Arrival) -> bool) {
        let began = std::time::Instant::now();
        while !mesh.arrivals.drain(..).any(|arrival| is_wanted(&arrival)) {
            assert!(began.elapsed() < AFTER_A_STALL);
            other();
            serve_all(mesh, now);
        }
    }

    #[test]
    fn a_host_that_has_been_replaced_is_turned_away_while_its_stand_in_lives() {
        let (mut near, second) = (mesh(), Duration::from_secs(1));
        let mut admitted = Vec::new();
        for (life, now, is_admitted) in
            [(1, second, true), (2, 2 * second, true), (1, 3 * second, false), (1, 4 * second, true)]
        {
            let mut far = caller(&near, life, now);
            if is_admitted {
                await_arrival(&mut near, now, || serve_all(&mut far, now), |it| matches!(it, Arrival::Up(_)));
                await_arrival(&mut near, now, || serve_all(&mut far, now), |it| matches!(it, Arrival::Gossip(..)));
                admitted.push(far);
            } else {
                let is_refusal = |it: &Arrival| matches!(it, Arrival::Gossip(0, Gossip::Refusal(_)));
                await_arrival(&mut far, now, || serve_all(&mut near, now), is_refusal);
            }
            let lives = Vec::from_iter(near.links.values().filter_map(|link| link.peer()).map(|peer| peer.life));
            assert_eq!(lives, [if is_admitted { life } else { 2 }]);
        }
    }

    #[test]
    fn last_words_that_come_damaged_are_said_again() {
        let (mut near, now, words) = (mesh(), Duration::ZERO, Gossip::Gone(PEER, 0));
        let mut far = caller(&near, PEER.life, now);
        await_arrival(&mut far, now, || serve_all(&mut near, now), |it| matches!(it, Arrival::Gossip(..)));
        near.links.values_mut().for_each(|link| link.stream.write_all(&[1; 100]).unwrap());
        let mut part = || assert!(near.say_farewell(Some(&words), now));
        await_arrival(&mut far, now, &mut part, |it| matches!(it, Arrival::Damaged(0)));
        far.tend([].into_iter(), now);
        await_arrival(&mut far, now, &mut part, |it| matches!(it, Arrival::Gossip(0, Gossip::Gone(..))));
    }

    #[test]
    fn packets_for_a_silent_machine_are_not_counted() {
        let (mut mesh, _far) = parting(&[]);
        mesh.flush(Duration::ZERO);
        let sent = [Duration::ZERO, AFTER_A_STALL].map(|now| mesh.sent_and_resent(PEER.machine, now)[0] > 0);
        assert_eq!(sent, [true, false]);
    }

    #[test]
    fn a_silent_machine_is_sent_the_last_words_and_not_waited_for() {
        let (mut mesh, mut far) = parting(&[]);
        assert!(!mesh.say_farewell(None, AFTER_A_STALL));
        assert_gets_the_last_words(&mut far);
    }
}
