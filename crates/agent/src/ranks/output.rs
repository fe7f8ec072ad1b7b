//! Reads what ranks write, line by line. Their deaths pass through here too, so that their last words come first.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, Read};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use mio::unix::pipe;
use mio::{Interest, Registry, Token};

use super::shared::{News, Shared};
use crate::Event;
use crate::bounds::{LAST_WORDS_BYTES, MAX_LINE_BYTES};
use crate::launcher_messages::{Sink, ToLauncher};
use crate::mailbox::{self, Mailbox};

pub enum Trace {
    /// With its standard output and standard error.
    Began([pipe::Receiver; 2]),
    Ended(ExitStatus),
}

/// The way to the reading thread, which ends when this is dropped.
pub struct Output(Mailbox<Option<(usize, Trace)>>);

impl Output {
    pub fn start(shared: &Arc<Shared>, sink: Sink) -> io::Result<Self> {
        let (mailbox, mut queue) = Mailbox::<Option<_>>::new()?;
        let mut reader = Reader { shared: shared.clone(), sink, pipes: HashMap::new(), last_words: HashMap::new() };
        mailbox::spawn("output", move || {
            let mut ready = BTreeSet::new();
            loop {
                ready.extend(queue.wait((!ready.is_empty()).then_some(Duration::ZERO)));
                ready.retain(|key| reader.read(*key));
                for trace in queue.mail.try_iter() {
                    let Some((post, trace)) = trace else { return };
                    reader.follow(queue.registry(), post, trace);
                }
            }
        })?;
        Ok(Self(mailbox))
    }

    pub fn send(&self, post: usize, trace: Trace) {
        self.0.send(Some((post, trace)));
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        self.0.send(None);
    }
}

struct Reader {
    shared: Arc<Shared>,
    sink: Sink,
    /// By twice the post, plus one for standard error. Each has the line that it is in the middle of.
    pipes: HashMap<usize, (pipe::Receiver, Vec<u8>)>,
    last_words: HashMap<usize, Vec<u8>>,
}

impl Reader {
    fn follow(&mut self, registry: &Registry, post: usize, trace: Trace) {
        match trace {
            Trace::Began(pipes) => {
                for (key, mut pipe) in (2 * post..).zip(pipes) {
                    let watched = pipe
                        .set_nonblocking(true)
                        .and_then(|()| registry.register(&mut pipe, Token(key), Interest::READABLE));
                    if let Err(error) = watched {
                        self.shared.tell(post, News::Broke(error));
                    }
                    self.pipes.insert(key, (pipe, Vec::new()));
                }
            }
            Trace::Ended(status) => {
                for key in [2 * post, 2 * post + 1] {
                    while self.read(key) {}
                    if let Some((_, rest)) = self.pipes.remove(&key).filter(|(_, rest)| !rest.is_empty()) {
                        self.pass_on(key, rest);
                    }
                }
                let last_words = self.last_words.remove(&post).unwrap_or_default();
                self.shared.tell(post, News::Exited(status, String::from_utf8_lossy(&last_words).trim().into()));
            }
        }
    }

    /// Reads once, and returns whether there may be more.
    fn read(&mut self, key: usize) -> bool {
        let mut buffer = [0; 8192];
        let Some((pipe, line)) = self.pipes.get_mut(&key) else { return false };
        let Ok(count @ 1..) = pipe.read(&mut buffer) else { return false };
        let mut lines = Vec::new();
        for piece in buffer[..count].split_inclusive(|byte| *byte == b'\n') {
            line.extend_from_slice(piece);
            if line.pop_if(|last| *last == b'\n').is_some() || line.len() >= MAX_LINE_BYTES {
                lines.push(std::mem::take(line));
            }
        }
        lines.into_iter().for_each(|line| self.pass_on(key, line));
        true
    }

    fn pass_on(&mut self, key: usize, line: Vec<u8>) {
        let (post, is_stderr) = (key / 2, key % 2 == 1);
        if is_stderr {
            let words = self.last_words.entry(post).or_default();
            words.extend(b" ".iter().chain(&line));
            words.drain(..words.len().saturating_sub(LAST_WORDS_BYTES));
        }
        (self.sink)(ToLauncher::Event(Event::Output { rank: self.shared.ranks[post], is_stderr, line }));
    }
}
