//! Starts agents in processes of their own. Each one's standard input is a socket, which brings its listeners and its
//! settings.
//!
//! A few threads serve all of them, and they share one copy of the settings, so the launcher hardly grows with their
//! number. No thread waits for an agent, and those that give orders never wait for the launcher's loop.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::TcpListener;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use hashferry_control::wire;
use hashferry_protocol::{Ending, Setback};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use super::inbox::Message;
use crate::bounds::starters;
use crate::frames::MessageReader;
use crate::launcher_messages::{FromLauncher, ToLauncher};
use crate::mailbox::{self, EventQueue, Mailbox};
use crate::system::{self, Lifeline};
use crate::{ErrorKind, identity};

/// What follows the settings that all agents share: this one's machine, and why it has had to start again.
pub type Particulars = (u16, Option<Setback>);

/// An encoded message.
type Encoded = Arc<Vec<u8>>;

/// The agents of `--machines`, by their places in the list. Those that still run are killed when this is dropped.
pub struct Children {
    parents: Vec<Mailbox<Task>>,
    hearer: Mailbox<Option<Speaker>>,
}

enum Task {
    Start(usize, TcpListener),
    Send(usize, Encoded),
    End,
}

impl Children {
    pub fn new(
        command: &[OsString],
        count: usize,
        lifeline: Lifeline,
        messages: &SyncSender<Message>,
    ) -> io::Result<Self> {
        let (hearer, queue) = Mailbox::new()?;
        let mut children = Self { parents: Vec::new(), hearer: hearer.clone() };
        let (command, hearers_registry, messages) = (command.to_vec(), queue.registry().try_clone()?, messages.clone());
        let parent = Arc::new(Parent { command, lifeline, hearer, hearers_registry, messages });
        let hearing = parent.clone();
        mailbox::spawn("children", move || hearing.hear(queue))?;
        for _ in 0..starters(count) {
            let ((mailbox, queue), parent) = (Mailbox::new()?, parent.clone());
            mailbox::spawn("orders", move || parent.run(queue))?;
            children.parents.push(mailbox);
        }
        Ok(children)
    }

    /// `site` is an encoded [`Site`](crate::site::Site). Returns what gives the agent an order.
    pub fn start(
        &self,
        site: Encoded,
        particulars: Particulars,
        listener: TcpListener,
    ) -> impl Fn(FromLauncher) + 'static {
        let place = usize::from(particulars.0);
        let parent = self.parents[place % self.parents.len()].clone();
        parent.send(Task::Start(place, listener));
        parent.send(Task::Send(place, site));
        parent.send(Task::Send(place, wire::encode(&particulars).into()));
        move |order| parent.send(Task::Send(place, wire::encode(&order).into()))
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        self.parents.iter().for_each(|parent| parent.send(Task::End));
        self.hearer.send(None);
    }
}

/// What the threads share that start agents and write to them.
struct Parent {
    command: Vec<OsString>,
    lifeline: Lifeline,
    hearer: Mailbox<Option<Speaker>>,
    hearers_registry: Registry,
    messages: SyncSender<Message>,
}

impl Parent {
    fn run(&self, mut queue: EventQueue<Task>) {
        let mut children = BTreeMap::<usize, Unsent>::new();
        loop {
            queue.wait(None).iter().for_each(|place| _ = children.get_mut(place).map(Unsent::flush));
            for task in queue.mail.try_iter() {
                match task {
                    Task::Start(place, listener) => match self.start(place, &listener, queue.registry()) {
                        Ok(socket) => _ = children.insert(place, Unsent { socket, frames: VecDeque::new(), sent: 0 }),
                        Err(error) => self.give_up(place, &error),
                    },
                    Task::Send(place, frame) => _ = children.get_mut(&place).map(|child| child.push(frame)),
                    Task::End => return,
                }
            }
        }
    }

    fn start(&self, place: usize, listener: &TcpListener, registry: &Registry) -> io::Result<Arc<UnixStream>> {
        let ((socket, far), null) = (UnixStream::pair()?, File::create("/dev/null")?);
        wire::send_files(&socket, &Vec::from_iter([listener.as_fd()].into_iter().chain(identity::stdin_files())))?;
        socket.set_nonblocking(true)?;
        let source = &mut SourceFd(&socket.as_raw_fd());
        registry.register(source, Token(place), Interest::WRITABLE)?;
        self.hearers_registry.register(source, Token(place), Interest::READABLE)?;
        let (stderr, mut spares) = (io::stderr(), [null.try_clone()?.into(), null.try_clone()?.into()]);
        let caches = Some(system::SMALL_CACHES).filter(|(name, _)| std::env::var_os(name).is_none());
        let pid = self.lifeline.spawn(
            &self.command,
            caches.as_slice(),
            [far.as_fd(), null.as_fd(), stderr.as_fd()],
            &mut spares,
        )?;
        let socket = Arc::new(socket);
        self.hearer.send(Some(Speaker { place, pid, socket: socket.clone(), frames: MessageReader::default() }));
        Ok(socket)
    }

    fn give_up(&self, place: usize, error: &io::Error) {
        let verdict = Err(system::blame("cannot start an agent", error, ErrorKind::Failed));
        self.tell(Message::Agent(place, ToLauncher::End(Ending { verdict, has_quorum: true })));
        self.tell(Message::Ended(place, None));
    }

    fn tell(&self, message: Message) {
        let _ = self.messages.send(message);
    }

    /// Passes on what all agents say, a read of each in turn.
    fn hear(self: Arc<Self>, mut queue: EventQueue<Option<Speaker>>) {
        let (mut speakers, mut ready, mut buffer) = (BTreeMap::new(), BTreeSet::new(), vec![0; 32 << 10]);
        loop {
            ready.extend(queue.wait((!ready.is_empty()).then_some(Duration::ZERO)));
            for speaker in queue.mail.try_iter() {
                let Some(speaker) = speaker else { return };
                ready.insert(speaker.place);
                speakers.insert(speaker.place, speaker);
            }
            ready.retain(|place| {
                let Some(speaker) = speakers.get_mut(place) else { return false };
                let (pid, read) =
                    (speaker.pid, speaker.read(&mut buffer, |said| self.tell(Message::Agent(*place, said))));
                if read.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock) {
                    speakers.remove(place);
                    self.clone().bury(*place, pid);
                }
                read.is_ok()
            });
        }
    }

    /// An agent that has closed its socket may yet be stuck on its disk.
    fn bury(self: Arc<Self>, place: usize, pid: u32) {
        let wait =
            move || self.tell(Message::Ended(place, system::reap(pid).inspect(|_| self.lifeline.forget(pid)).ok()));
        mailbox::spawn("child", wait.clone()).unwrap_or_else(|_| wait());
    }
}

/// What an agent's socket has had no room for.
struct Unsent {
    socket: Arc<UnixStream>,
    frames: VecDeque<Encoded>,
    /// Of the first.
    sent: usize,
}

impl Unsent {
    fn push(&mut self, frame: Encoded) {
        self.frames.push_back(frame);
        self.flush();
    }

    /// An agent that cannot be written to has died, which reading shows too.
    fn flush(&mut self) {
        while let Some(frame) = self.frames.front()
            && let Ok(count) = (&*self.socket).write(&frame[self.sent..])
        {
            self.sent += count;
            if self.sent == frame.len() {
                self.frames.pop_front();
                self.sent = 0;
            }
        }
    }
}

/// An agent, as its launcher hears it.
struct Speaker {
    place: usize,
    pid: u32,
    socket: Arc<UnixStream>,
    frames: MessageReader,
}

impl Speaker {
    fn read(&mut self, buffer: &mut [u8], tell: impl Fn(ToLauncher)) -> io::Result<()> {
        let mut bytes = match (&*self.socket).read(buffer)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => &buffer[..count],
        };
        while !bytes.is_empty() {
            self.frames.take(&mut bytes, wire::MAX_MESSAGE_BYTES)?.into_iter().for_each(&tell);
        }
        Ok(())
    }
}
