//! Lets the *reader*, whose launcher has the requests, serve a rank 0 that runs on another machine.
//!
//! That machine calls once in an attempt, and passes on all that it tells its own launcher of rank 0. So the reader's
//! launcher hears an attempt from its start or not at all, and takes each answer once, as it does from its own rank 0.
//! A line that breaks is not mended: the attempt ends as soon as rank 0 wants a request.

use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hashferry_control::Requests;
use hashferry_protocol::Config;
use hashferry_store::Epoch;

use super::input::Input;
use crate::launcher_messages::ToLauncher;
use crate::mailbox::Mailbox;
use crate::net::{Endpoint, Line, Purpose};

/// What comes over a line.
pub enum Relayed {
    Requests(Option<Requests>),
    ForLauncher(ToLauncher),
    End,
}

/// Either end.
pub struct Relay {
    config: Arc<Config>,
    inbox: Mailbox<Input>,
    line: Option<(Epoch, Line)>,
    /// Calls of attempts that this agent may have yet to hear of, and when they came.
    callers: Vec<(Epoch, TcpStream, Duration)>,
    /// Since when rank 0 has waited for a request, and in which attempt.
    idle_since: Option<(Epoch, Instant)>,
}

impl Relay {
    pub fn new(config: Arc<Config>, inbox: Mailbox<Input>) -> Self {
        Self { config, inbox, line: None, callers: Vec::new(), idle_since: None }
    }

    /// For the machine that runs rank 0 in this attempt.
    pub fn call(&mut self, endpoint: Arc<Endpoint>, epoch: Epoch) -> io::Result<()> {
        let Some(reader) = self.config.reader.filter(|reader| *reader != self.config.machine) else { return Ok(()) };
        let (inbox, beat, timeout) = (self.inbox.clone(), self.config.beat(), self.config.timeout);
        let wait = endpoint.waits.watch_line(reader);
        let connect = move || endpoint.reach_within(reader, Purpose::Relay(epoch), beat, timeout);
        let hear =
            move |heard: Option<_>| inbox.send(Input::Relayed(epoch, heard.map_or(Relayed::End, Relayed::Requests)));
        Line::open(connect, (timeout, Some(wait)), hear).map(|line| self.line = Some((epoch, line)))
    }

    pub fn note_caller(&mut self, epoch: Epoch, stream: TcpStream, now: Duration) {
        self.callers.push((epoch, stream, now));
    }

    /// Keeps only the line of the leader's attempt, and answers its call.
    pub fn follow(&mut self, epoch: Epoch, now: Duration) -> io::Result<()> {
        self.line.take_if(|(own, _)| *own != epoch);
        self.callers.retain(|(.., since)| now - *since < self.config.timeout);
        let Some(place) = self.callers.iter().position(|caller| caller.0 == epoch) else { return Ok(()) };
        let (inbox, (_, stream, _)) = (self.inbox.clone(), self.callers.swap_remove(place));
        let hear =
            move |heard: Option<_>| inbox.send(Input::Relayed(epoch, heard.map_or(Relayed::End, Relayed::ForLauncher)));
        Line::open(|| Ok(stream), (self.config.timeout, None), hear).map(|line| self.line = Some((epoch, line)))
    }

    pub fn is_open(&self, epoch: Epoch) -> bool {
        self.line.as_ref().is_some_and(|(own, _)| *own == epoch)
    }

    /// Whether the line has outlasted a timeout of rank 0's wait. Call it at each step.
    pub fn has_lasted(&mut self, epoch: Epoch, is_idle: bool) -> bool {
        self.idle_since.take_if(|(own, _)| *own != epoch || !is_idle);
        is_idle && {
            let (_, since) = *self.idle_since.get_or_insert_with(|| (epoch, Instant::now()));
            self.line().and_then(Line::last_heard).is_some_and(|heard| heard - since >= self.config.timeout)
        }
    }

    pub fn line(&self) -> Option<&Line> {
        self.line.as_ref().map(|(_, line)| line)
    }

    pub fn close(&mut self) {
        self.line = None;
    }
}

#[test]
fn a_line_has_lasted_only_if_it_is_heard_a_timeout_into_the_wait() {
    let timeout = Duration::from_millis(100);
    let site = crate::site::Site::alone(crate::Launch::new(vec!["solver".into()], 1, [0; 32]));
    let ((inbox, _queue), epoch) = (Mailbox::new().unwrap(), Epoch::default());
    let mut relay = Relay::new(Arc::new(Config { timeout, ..site.config() }), inbox);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let open = |stream| Line::open(|| Ok(stream), (Duration::from_secs(600), None), |_: Option<()>| {}).unwrap();
    relay.line = Some((epoch, open(TcpStream::connect(listener.local_addr().unwrap()).unwrap())));
    let far_end = open(listener.accept().unwrap().0);
    assert!(!relay.has_lasted(epoch, true));
    std::thread::sleep(2 * timeout);
    assert!(!relay.has_lasted(epoch, true));
    let has_lasted = |_| {
        far_end.beat();
        std::thread::sleep(Duration::from_millis(10));
        relay.has_lasted(epoch, true)
    };
    assert!((0..6000).any(has_lasted));
    assert!(!relay.has_lasted(epoch, false));
}
