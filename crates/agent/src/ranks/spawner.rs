//! Starts a machine's ranks, and waits for them to end.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, PipeWriter};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use hashferry_control::env;
use mio::unix::pipe::Receiver;
use rustix::io::{DupFlags, dup3};

use super::output::{Output, Trace};
use super::shared::{News, Shared};
use crate::bounds::ORPHAN_CHECK;
use crate::identity::{CANNOT_START, Check, HASH_SEED, WATCH_ROLE, hash_seed};
use crate::system::{self, Cpus, Lifeline};
use crate::{Error, ErrorKind};

/// How many threads a rank should start. OpenBLAS and MKL heed the first too.
const THREAD_COUNTS: [&str; 2] = ["OMP_NUM_THREADS", "RAYON_NUM_THREADS"];

/// glibc caches seven freed chunks of each small size, and those keep up to 250 KiB of a rank's heap resident. Only the
/// environment can turn that off. The bundled solvers have one thread and allocate little, so they lose nothing.
const NO_CHUNK_CACHE: (&str, &str) = ("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0");

/// The ranks that live, shared by the threads that start them.
pub struct Spawner {
    pub command: Vec<OsString>,
    pub machine: u16,
    /// For each local rank, or empty.
    pub bindings: Vec<Cpus>,
    /// For those of [`THREAD_COUNTS`] that the user has not set.
    pub threads: Option<String>,
    pub listener_name: String,
    pub lifeline: Lifeline,
    pub check: Option<Arc<Check>>,
    /// `None` once they are to be killed.
    pub children: Mutex<Option<Children>>,
}

pub struct Children {
    pub _keeps_them_alive: PipeWriter,
    pub unreaped: Vec<u32>,
    /// How many have exited with 0.
    pub successes: usize,
}

/// The descriptors from which one thread's ranks get their standard three and their lifeline. They are taken before
/// any rank's, since a start is cheap only if their numbers are low.
pub struct StdioSlots {
    stdin: OwnedFd,
    stdout: OwnedFd,
    stderr: OwnedFd,
    spares: [OwnedFd; 2],
}

impl StdioSlots {
    pub fn new() -> io::Result<Self> {
        let stdin = OwnedFd::from(File::open("/dev/null")?);
        Ok(Self {
            stdout: stdin.try_clone()?,
            stderr: stdin.try_clone()?,
            spares: [stdin.try_clone()?, stdin.try_clone()?],
            stdin,
        })
    }

    /// Makes the descriptor the writing end of a new pipe.
    fn pipe_from(end: &mut OwnedFd) -> io::Result<Receiver> {
        let (reader, writer) = io::pipe()?;
        dup3(writer, end, DupFlags::CLOEXEC)?;
        Ok(OwnedFd::from(reader).into())
    }
}

impl Spawner {
    fn children(&self) -> MutexGuard<'_, Option<Children>> {
        self.children.lock().expect("no thread panics with the children locked")
    }

    pub fn kill_all(&self) {
        let mut children = self.children();
        // Closing the lifeline kills all in one stroke, before any can see a partner die and complain.
        let unreaped = children.take().map(|children| children.unreaped);
        unreaped.into_iter().flatten().filter(|pid| *pid != 0).for_each(system::kill_group);
    }

    /// The process that was started for a local rank, until it has ended.
    pub fn unreaped(&self, local_rank: usize) -> Option<u32> {
        self.children().as_ref().map(|children| children.unreaped[local_rank]).filter(|pid| *pid != 0)
    }

    /// A wrapper such as `timeout` gives the solver a process group of its own, which must not outlive the attempt.
    pub fn follow_solver(&self, shared: &Shared, local_rank: usize) {
        let solver = shared.pids[local_rank].load(Relaxed);
        if let Some(child) = self.unreaped(local_rank).filter(|child| *child != solver) {
            self.lifeline.add_group_of(child, solver);
        }
    }

    /// Starts these local ranks, and returns when all have ended.
    pub fn run(
        &self,
        shared: &Arc<Shared>,
        mut slots: StdioSlots,
        local_ranks: impl Iterator<Item = usize>,
        output: &Output,
    ) {
        let mut local_ranks_by_pid = HashMap::new();
        for local_rank in local_ranks.take_while(|_| self.children().is_some()) {
            let start = || self.start(shared, shared.ranks[local_rank], &mut slots);
            let (pid, pipes) = match system::while_bound(self.bindings.get(local_rank), start) {
                Ok(started) => started,
                Err(error) => {
                    let what = format!("cannot start {}", self.command[0].display());
                    shared.tell(local_rank, News::Fatal(system::blame(&what, &error, ErrorKind::Usage)));
                    break;
                }
            };
            // The rank's own hello may have come first, and knows better if the program is a wrapper.
            let _ = shared.pids[local_rank].compare_exchange(0, pid, Relaxed, Relaxed);
            match &mut *self.children() {
                Some(children) => children.unreaped[local_rank] = pid,
                None => system::kill_group(pid),
            }
            self.follow_solver(shared, local_rank);
            output.send(local_rank, Trace::Began(pipes));
            local_ranks_by_pid.insert(pid, local_rank);
        }
        drop(slots);
        let mut orphans = Vec::new();
        let end = |local_rank, status| {
            self.check.iter().for_each(|check| check.note_end());
            output.send(local_rank, Trace::Ended(status));
        };
        while let Ok((pid, status)) = system::next_ended_child()
            && let Some(local_rank) = local_ranks_by_pid.remove(&pid)
        {
            // A batch system's SIGTERM ends a wrapper script, but the solver within it has yet to commit.
            let solver = shared.pids[local_rank].load(Relaxed);
            let is_orphaned = status.signal() == Some(libc::SIGTERM) && solver != pid;
            if !is_orphaned {
                // Whatever the rank has started goes with it.
                system::kill_group(pid);
            }
            self.children().iter_mut().for_each(|children| children.unreaped[local_rank] = 0);
            let status = system::reap(pid).unwrap_or(status);
            if let Err(error) = self.check_exit(shared, local_rank, status) {
                shared.tell(local_rank, News::Refused(error));
            }
            if is_orphaned { orphans.push((local_rank, solver, status)) } else { end(local_rank, status) }
        }
        for (local_rank, solver, status) in orphans {
            while system::birth(solver).is_some() && self.children().is_some() {
                std::thread::sleep(ORPHAN_CHECK);
            }
            end(local_rank, status);
        }
    }

    /// A program may go on reading and printing after it has left the job, so its inputs must hold until it has ended.
    fn check_exit(&self, shared: &Shared, local_rank: usize, status: ExitStatus) -> Result<(), Error> {
        let Some(check) = &self.check else { return Ok(()) };
        let successes = self.children().as_mut().map(|children| {
            children.successes += usize::from(status.success());
            children.successes
        });
        if check.wants_tracer()
            && status.code() == Some(CANNOT_START.into())
            && !shared.has_joined[local_rank].load(Relaxed)
        {
            return Err(Error::new(ErrorKind::Usage, format!("cannot start {}", self.command[0].display())));
        }
        check.note_exit()?;
        if successes == Some(shared.ranks.len()) { check.check_inputs() } else { Ok(()) }
    }

    fn start(&self, shared: &Shared, rank: u32, slots: &mut StdioSlots) -> io::Result<(u32, [Receiver; 2])> {
        let stdin = self.check.as_ref().filter(|_| rank == 0).and_then(|check| check.stdin());
        let (rank, machine, hash_seed) = (rank.to_string(), self.machine.to_string(), hash_seed());
        let mut variables = vec![
            (env::RANK, &*rank),
            (env::MACHINE, &machine),
            (env::AGENT, &self.listener_name),
            (env::TOKEN, &shared.token),
            (HASH_SEED, &hash_seed),
        ];
        let unset = THREAD_COUNTS.into_iter().filter(|name| std::env::var_os(name).is_none());
        variables.extend(unset.filter_map(|name| Some((name, self.threads.as_deref()?))));
        if self.command[0] == system::OWN_PROGRAM && std::env::var_os(NO_CHUNK_CACHE.0).is_none() {
            variables.push(NO_CHUNK_CACHE);
        }
        let pipes = [StdioSlots::pipe_from(&mut slots.stdout)?, StdioSlots::pipe_from(&mut slots.stderr)?];
        let stdio = [stdin.unwrap_or(slots.stdin.as_fd()), slots.stdout.as_fd(), slots.stderr.as_fd()];
        let is_watched = self.check.as_ref().is_some_and(|check| check.wants_tracer());
        let watch = [system::OWN_PROGRAM, WATCH_ROLE, "--"].into_iter().filter(|_| is_watched).map(OsString::from);
        let command: Vec<_> = watch.chain(self.command.iter().cloned()).collect();
        Ok((self.lifeline.spawn(&command, &variables, stdio, &mut slots.spares)?, pipes))
    }
}
