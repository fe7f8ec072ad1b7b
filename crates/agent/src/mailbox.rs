//! A channel to a thread that also waits for sockets.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{io, thread};

use mio::{Events, Poll, Registry, Token, Waker};

const WAKE: Token = Token(usize::MAX);

/// The sending end.
pub struct Mailbox<T> {
    sender: Sender<T>,
    waker: Arc<Waker>,
}

/// The receiving end.
pub struct EventQueue<T> {
    pub mail: Receiver<T>,
    poll: Poll,
    events: Events,
    /// A wake that is on its way would be lost with the last waker.
    _waker: Arc<Waker>,
}

impl<T> Mailbox<T> {
    pub fn new() -> io::Result<(Self, EventQueue<T>)> {
        let (poll, (sender, mail)) = (Poll::new()?, channel());
        let waker = Arc::new(Waker::new(poll.registry(), WAKE)?);
        Ok((
            Self { sender, waker: waker.clone() },
            EventQueue { mail, poll, events: Events::with_capacity(256), _waker: waker },
        ))
    }

    /// Mail for a thread that has ended is dropped.
    pub fn send(&self, mail: T) {
        if self.sender.send(mail).is_ok() {
            self.waker.wake().expect("an eventfd can be written");
        }
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), waker: self.waker.clone() }
    }
}

impl<T> EventQueue<T> {
    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Waits for mail or for sockets, and returns the tokens of the sockets that have become ready.
    pub fn wait(&mut self, most: Option<Duration>) -> Vec<usize> {
        match self.poll.poll(&mut self.events, most) {
            Ok(()) => self
                .events
                .iter()
                .map(|event| event.token())
                .filter(|token| *token != WAKE)
                .map(|token| token.0)
                .collect(),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Vec::new(),
            Err(error) => panic!("waiting on a valid epoll failed: {error}"),
        }
    }
}

/// Starts a named thread that nobody joins.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(name.into()).spawn(work).map(drop)
}
