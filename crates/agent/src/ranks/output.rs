//! Reads what ranks write, line by line. Their deaths pass through here too, so that their last words come first.
//!
//! While the launcher is behind, lines wait in their pipes, which holds up the ranks that print. This thread never
//! waits for it. The pipes of a rank that has ended are emptied at once, so no line depends on how long that takes.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io::{self, Read};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use mio::unix::pipe;
use mio::{Interest, Registry, Token};

use super::rank_io::Task;
use super::shared::{News, Shared};
use crate::bounds::{LAST_WORDS_BYTES, MAX_UNFINISHED_BYTES, UNCUT_LINE_BYTES};
use crate::mailbox::{self, EventQueue, Mailbox};
use crate::outbox::Outbox;

pub enum Trace {
    /// With its standard output and standard error.
    Began([pipe::Receiver; 2]),
    Ended(ExitStatus),
}

enum Mail {
    Rank(usize, Trace),
    LinesHavePassed,
    EmptyAll,
    TakeLines,
    Quit,
}

/// The way to the reading thread, which ends when this is dropped.
pub struct Output(Mailbox<Mail>);

impl Output {
    pub fn start(shared: &Arc<Shared>, outbox: Outbox, rank_io: Mailbox<Task>) -> io::Result<Self> {
        let (mailbox, queue) = Mailbox::new()?;
        let waker = mailbox.clone();
        outbox.wake_with(move || waker.send(Mail::LinesHavePassed));
        let (pipes, last_words, exits) = Default::default();
        let reader = Reader { shared: shared.clone(), outbox, rank_io, pipes, unfinished_bytes: 0, last_words, exits };
        mailbox::spawn("output", move || reader.run(queue)).map(|()| Self(mailbox))
    }

    pub fn send(&self, local_rank: usize, trace: Trace) {
        self.0.send(Mail::Rank(local_rank, trace));
    }

    /// Has every whole line that the ranks have written so far passed on. [`News::LinesTaken`] follows.
    pub fn take_lines(&self) {
        self.0.send(Mail::TakeLines);
    }

    /// The ranks have been killed, and one that is stuck on a disk may never end.
    pub fn empty_all(&self) {
        self.0.send(Mail::EmptyAll);
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        self.0.send(Mail::Quit);
    }
}

struct Reader {
    shared: Arc<Shared>,
    outbox: Outbox,
    rank_io: Mailbox<Task>,
    /// By twice the local rank, plus one for standard error. Each has the line that it is in the middle of.
    pipes: HashMap<usize, (pipe::Receiver, Vec<u8>)>,
    /// Of those lines together.
    unfinished_bytes: usize,
    last_words: HashMap<usize, Vec<u8>>,
    /// A rank's success counts once the launcher has its lines. Each has the outbox's mark for those, and its local rank.
    exits: VecDeque<(u64, usize, News)>,
}

impl Reader {
    fn run(mut self, mut queue: EventQueue<Mail>) {
        let (mut ready, mut last_read) = (BTreeSet::new(), 0);
        loop {
            ready.extend(queue.wait((!ready.is_empty() && self.outbox.has_room()).then_some(Duration::ZERO)));
            // Each has its turn, even if there is room for only one at a time.
            let turns: Vec<_> = ready.range(last_read + 1..).chain(ready.range(..=last_read)).copied().collect();
            for key in turns {
                if !self.outbox.has_room() {
                    break;
                }
                last_read = key;
                if self.read(key) == 0 {
                    ready.remove(&key);
                }
            }
            for mail in queue.mail.try_iter() {
                match mail {
                    Mail::Rank(local_rank, Trace::Began(pipes)) => self.watch(queue.registry(), local_rank, pipes),
                    Mail::Rank(local_rank, Trace::Ended(status)) => self.bury(local_rank, status),
                    Mail::LinesHavePassed => {}
                    Mail::EmptyAll => (0..2 * self.shared.ranks.len()).for_each(|key| self.empty(key)),
                    Mail::TakeLines => {
                        (0..2 * self.shared.ranks.len()).for_each(|key| self.read_all(key));
                        self.shared.tell(0, News::LinesTaken(self.outbox.mark()));
                    }
                    Mail::Quit => return,
                }
            }
            let passed = self.exits.partition_point(|(mark, ..)| self.outbox.has_passed(*mark));
            self.exits.drain(..passed).for_each(|(_, local_rank, exit)| self.shared.tell(local_rank, exit));
        }
    }

    fn watch(&mut self, registry: &Registry, local_rank: usize, pipes: [pipe::Receiver; 2]) {
        for (key, mut pipe) in (2 * local_rank..).zip(pipes) {
            let watched =
                pipe.set_nonblocking(true).and_then(|()| registry.register(&mut pipe, Token(key), Interest::READABLE));
            if let Err(error) = watched {
                self.shared.tell(local_rank, News::Broke(error));
            }
            self.pipes.insert(key, (pipe, Vec::new()));
        }
    }

    fn bury(&mut self, local_rank: usize, status: ExitStatus) {
        for key in [2 * local_rank, 2 * local_rank + 1] {
            self.empty(key);
            self.pipes.remove(&key);
        }
        let last_words = self.last_words.remove(&local_rank).unwrap_or_default();
        let exit = News::Exited(status, String::from_utf8_lossy(&last_words).trim().into());
        if status.success() {
            self.exits.push_back((self.outbox.mark(), local_rank, exit));
        } else if status.code().is_some() || status.signal() == Some(libc::SIGABRT) {
            // It may have told the agent why it gave up. If its death came first, the job would be restarted for a crash.
            let shared = self.shared.clone();
            self.rank_io.send(Task::HearOut(local_rank, Box::new(move || shared.tell(local_rank, exit))));
        } else {
            self.shared.tell(local_rank, exit);
        }
    }

    /// Reads what the pipe holds now. A rank, or a child that has outlived it, may keep filling it.
    fn read_all(&mut self, key: usize) {
        let Some((pipe, _)) = self.pipes.get(&key) else { return };
        let mut left_bytes = rustix::io::ioctl_fionread(pipe).map_or(usize::MAX, |bytes| bytes as usize);
        while left_bytes > 0
            && let count @ 1.. = self.read(key)
        {
            left_bytes = left_bytes.saturating_sub(count);
        }
    }

    /// The same, and passes on the unfinished line too.
    fn empty(&mut self, key: usize) {
        self.read_all(key);
        if let Some((_, rest)) = self.pipes.get_mut(&key).filter(|(_, rest)| !rest.is_empty()) {
            let rest = std::mem::take(rest);
            self.unfinished_bytes -= rest.len();
            self.pass_on(key, rest);
        }
    }

    /// Reads once, and returns how many bytes that brought.
    fn read(&mut self, key: usize) -> usize {
        let mut buffer = [0; 8192];
        let Some((pipe, line)) = self.pipes.get_mut(&key) else { return 0 };
        let Ok(count @ 1..) = pipe.read(&mut buffer) else { return 0 };
        let others_bytes = self.unfinished_bytes - line.len();
        let text = match buffer[..count].iter().rposition(|byte| *byte == b'\n') {
            Some(end) => {
                line.extend_from_slice(&buffer[..end]);
                Some(std::mem::replace(line, buffer[end + 1..count].into()))
            }
            None => {
                line.extend_from_slice(&buffer[..count]);
                let is_cut = line.len() > UNCUT_LINE_BYTES && others_bytes + line.len() > MAX_UNFINISHED_BYTES;
                is_cut.then(|| std::mem::take(line))
            }
        };
        self.unfinished_bytes = others_bytes + line.len();
        text.into_iter().for_each(|text| self.pass_on(key, text));
        count
    }

    fn pass_on(&mut self, key: usize, text: Vec<u8>) {
        let (local_rank, is_stderr) = (key / 2, key % 2 == 1);
        if is_stderr {
            let (words, end) =
                (self.last_words.entry(local_rank).or_default(), text.len().saturating_sub(LAST_WORDS_BYTES));
            words.extend(b" ".iter().chain(&text[end..]).map(|&byte| if byte == b'\n' { b' ' } else { byte }));
            words.drain(..words.len().saturating_sub(LAST_WORDS_BYTES));
        }
        self.outbox.send_lines(self.shared.ranks[local_rank], is_stderr, text);
    }
}
