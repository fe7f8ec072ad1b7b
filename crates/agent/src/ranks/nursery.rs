//! Starts a machine's ranks, and waits for them to end.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, PipeWriter};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use hashferry_control::env;
use mio::unix::pipe::Receiver;
use rustix::io::{DupFlags, dup3};

use super::hub::{Hub, News};
use super::output::{Output, Trace};
use crate::bounds::ORPHAN_CHECK;
use crate::system::{self, Lifeline};
use crate::{Error, ErrorKind};

/// The ranks that live, shared by the threads that start them.
pub struct Nursery {
    pub command: Vec<OsString>,
    pub machine: u16,
    pub door_name: String,
    pub lifeline: Lifeline,
    /// `None` once they are to be killed.
    pub brood: Mutex<Option<Brood>>,
}

pub struct Brood {
    pub _keeps_them_alive: PipeWriter,
    pub unreaped: Vec<u32>,
}

/// The descriptors from which one thread's ranks get their standard three and their lifeline. They are taken before
/// any rank's, since a start is cheap only if their numbers are low.
pub struct Cradle {
    stdin: OwnedFd,
    stdout: OwnedFd,
    stderr: OwnedFd,
    spare: OwnedFd,
}

impl Cradle {
    pub fn new() -> io::Result<Self> {
        let stdin = OwnedFd::from(File::open("/dev/null")?);
        Ok(Self { stdout: stdin.try_clone()?, stderr: stdin.try_clone()?, spare: stdin.try_clone()?, stdin })
    }

    /// Makes the descriptor the writing end of a new pipe.
    fn pipe_from(end: &mut OwnedFd) -> io::Result<Receiver> {
        let (reader, writer) = io::pipe()?;
        dup3(writer, end, DupFlags::CLOEXEC)?;
        Ok(OwnedFd::from(reader).into())
    }
}

impl Nursery {
    fn brood(&self) -> MutexGuard<'_, Option<Brood>> {
        self.brood.lock().expect("no thread panics with the brood locked")
    }

    pub fn kill_all(&self) {
        let mut brood = self.brood();
        // Closing the lifeline kills all in one stroke, before any can see a partner die and complain.
        let unreaped = brood.take().map(|brood| brood.unreaped);
        unreaped.into_iter().flatten().filter(|pid| *pid != 0).for_each(system::kill_group);
    }

    /// Starts the ranks at these posts, and returns when all have ended.
    pub fn raise(&self, hub: &Arc<Hub>, mut cradle: Cradle, posts: impl Iterator<Item = usize>, output: &Output) {
        let mut children = HashMap::new();
        for post in posts.take_while(|_| self.brood().is_some()) {
            let (pid, pipes) = match self.start(hub, hub.ranks[post], &mut cradle) {
                Ok(started) => started,
                Err(error) => {
                    hub.tell(post, News::Fatal(self.explain(&error)));
                    break;
                }
            };
            // The rank's own hello may have come first, and knows better if the program is a wrapper.
            let _ = hub.pids[post].compare_exchange(0, pid, Relaxed, Relaxed);
            match &mut *self.brood() {
                Some(brood) => brood.unreaped[post] = pid,
                None => system::kill_group(pid),
            }
            output.send(post, Trace::Began(pipes));
            children.insert(pid, post);
        }
        drop(cradle);
        let mut orphans = Vec::new();
        while let Ok((pid, status)) = system::next_ended_child()
            && let Some(post) = children.remove(&pid)
        {
            // A batch system's SIGTERM ends a wrapper script, but the solver within it has yet to commit.
            let solver = hub.pids[post].load(Relaxed);
            let is_orphaned = status.signal() == Some(libc::SIGTERM) && solver != pid;
            if !is_orphaned {
                // Whatever the rank has started goes with it.
                system::kill_group(pid);
            }
            self.brood().iter_mut().for_each(|brood| brood.unreaped[post] = 0);
            let status = system::reap(pid).unwrap_or(status);
            if is_orphaned { orphans.push((post, solver, status)) } else { output.send(post, Trace::Ended(status)) }
        }
        for (post, solver, status) in orphans {
            while system::birth(solver).is_some() && self.brood().is_some() {
                std::thread::sleep(ORPHAN_CHECK);
            }
            output.send(post, Trace::Ended(status));
        }
    }

    fn start(&self, hub: &Hub, rank: u32, cradle: &mut Cradle) -> io::Result<(u32, [Receiver; 2])> {
        let (rank, machine) = (rank.to_string(), self.machine.to_string());
        let variables =
            [(env::RANK, &*rank), (env::MACHINE, &machine), (env::AGENT, &self.door_name), (env::TOKEN, &hub.token)];
        let pipes = [Cradle::pipe_from(&mut cradle.stdout)?, Cradle::pipe_from(&mut cradle.stderr)?];
        let stdio = [&cradle.stdin, &cradle.stdout, &cradle.stderr].map(AsFd::as_fd);
        Ok((self.lifeline.spawn(&self.command, &variables, stdio, &mut cradle.spare)?, pipes))
    }

    fn explain(&self, error: &io::Error) -> Error {
        let is_shortage =
            matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::ENOMEM | libc::EMFILE | libc::ENFILE));
        let kind = if is_shortage { ErrorKind::Budget } else { ErrorKind::Usage };
        Error::new(kind, format!("cannot start {}: {error}", self.command[0].display()))
    }
}
