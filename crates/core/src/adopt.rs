//! Forming a job from processes that another launcher has started, such as `mpirun`.
//!
//! The ranks tell each other their hosts, the first on each machine starts an agent, and they tell each other where
//! those listen. Errors travel in the same gathers, so all ranks fail together and none is left in a collective.

use std::io;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hashferry_control::{Adoption, AgentAddress, MAX_PROCESSES, PROTOCOL_VERSION, Secret, Settings, wire};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use crate::agent::write_all;
use crate::error::require;
use crate::signals::PassingOn;
use crate::{Error, Invitation, Result, World};

/// What every rank says first.
#[derive(Serialize, Deserialize)]
struct Card {
    rank: u32,
    host: String,
    /// A digest of all that the ranks must agree on.
    terms: u64,
    /// From rank 0.
    secret: Option<Secret>,
}

impl World {
    /// Forms a job from `size` processes that are running already, and starts an agent on each of their machines.
    /// All ranks must call it. Start each as `hashferry watch PROGRAM`, unless the job makes no commits.
    ///
    /// `all_gather(mine, all)` fills `all` with every rank's `mine`, in order of rank, as `MPI_Allgather` does. It is
    /// not used after this returns. Nobody restarts these ranks: a fault ends the job, and launching it again resumes.
    ///
    /// While the world lives, SIGTERM makes the job commit and stop, unless the solver has a handler for it.
    pub fn join_among(
        rank: u32,
        size: u32,
        settings: &Settings,
        fingerprint: impl AsRef<[u8]>,
        mut all_gather: impl FnMut(&[u8], &mut [u8]) -> Result<()>,
    ) -> Result<Self> {
        require!(size <= MAX_PROCESSES, "a job has at most {MAX_PROCESSES} processes, not {size}");
        require!(rank < size, "there is no rank {rank} among {size}");
        let identity = Secret::from_text(fingerprint.as_ref()).prove(&[b"identity"]);
        let cards = gather(size, Card::new(rank, settings, identity), &mut all_gather)?;
        let adoption = agree(rank, settings, identity, cards)?;
        let machine = adoption.machine;

        let is_first = !adoption.machine_of[..rank as usize].contains(&machine);
        let mut process = None;
        let start = || Ok((machine, process.insert(AgentProcess::spawn(settings)?).brief(&adoption)?));
        let started: Vec<Option<(u16, AgentAddress)>> =
            gather(size, is_first.then(start).transpose(), &mut all_gather)?;
        let mut agent_addresses: Vec<_> = started.into_iter().flatten().collect();
        agent_addresses.sort_by_key(|(machine, _)| *machine);
        if let Some(process) = &process {
            process
                .send(&agent_addresses.iter().map(|(_, agent_address)| agent_address.address).collect::<Vec<_>>())?;
        }
        let (_, AgentAddress { agent, token, .. }) = agent_addresses.swap_remove(machine.into());
        drop((adoption, agent_addresses));

        let world = Self::join_with(&Invitation { rank, agent, token }, fingerprint)?;
        // If the agent has gone by now, the world's next call says why.
        let _ = process.as_ref().map(|process| process.send(&()));
        let agent = world.agent.as_ref().expect("an invitation leads to an agent");
        process.iter().for_each(|process| _ = agent.has_process_failed.set(process.has_failed.clone()));
        agent.hold_until_closed((process, PassingOn::begin()));
        Ok(world)
    }
}

impl Card {
    fn new(rank: u32, settings: &Settings, identity: [u8; 32]) -> Result<Self> {
        check(settings)?;
        let own_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        let dir = settings.dir.as_ref().map(|_| Default::default());
        let shared =
            Settings { dir, memory_bytes: None, host: None, interface: None, program: None, ..settings.clone() };
        Ok(Self {
            rank,
            host: settings.host.clone().unwrap_or_else(own_name).trim().to_ascii_lowercase(),
            terms: xxh3_64(&wire::encode(&(identity, shared))),
            secret: (rank == 0).then(Secret::random),
        })
    }
}

fn check(settings: &Settings) -> Result<()> {
    const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
    let Settings { dir, timeout, commit_every, machines, no_commit, shared_storage, accept_loss, resize, .. } =
        settings;
    require!(timeout.is_none_or(|time| !time.is_zero() && time <= YEAR), "the timeout must be above 0, up to a year");
    require!(*commit_every != Some(0) && *machines != Some(0), "commit_every and machines must be at least 1");
    require!(!(*no_commit && commit_every.is_some()), "no_commit and commit_every contradict each other");
    if let Some(interval) = settings.commit_interval {
        require!(!interval.is_zero() && interval <= YEAR, "commit_interval must be above 0, up to a year");
        require!(!no_commit && commit_every.is_none(), "commit_interval contradicts commit_every and no_commit");
    }
    require!(
        dir.is_some() || !(shared_storage | accept_loss | resize),
        "shared_storage, accept_loss and resize need dir"
    );
    let host = settings.host.as_deref().unwrap_or_default();
    require!(!host.contains(char::REPLACEMENT_CHARACTER), "the host {host:?} is not UTF-8");
    for path in [dir, &settings.program].into_iter().flatten() {
        require!(path.to_str().is_some_and(|text| !text.is_empty()), "the path {path:?} is empty, or not UTF-8");
    }
    Ok(())
}

/// Every rank comes to the same verdict, since all have the same cards.
fn agree(rank: u32, settings: &Settings, identity: [u8; 32], cards: Vec<Card>) -> Result<Adoption> {
    for (card, place) in cards.iter().zip(0..) {
        require!(card.rank == place, "the all-gather has rank {} where rank {place} should be", card.rank);
        require!(card.terms == cards[0].terms, "rank {place} has another fingerprint or other settings than rank 0");
    }
    // Numbered by name, a host finds its own folder again however the launcher has dealt out the ranks.
    let mut hosts: Vec<String> = cards.iter().map(|card| card.host.clone()).collect();
    hosts.sort_unstable();
    hosts.dedup();
    require!(hosts.len() <= u16::MAX.into(), "a job has at most {} machines", u16::MAX);
    let size = cards.len();
    let machine_of: Vec<u16> = match settings.machines.map(usize::from) {
        None => cards.iter().map(|card| hosts.partition_point(|host| *host < card.host) as u16).collect(),
        Some(count) => {
            require!(
                hosts.len() == 1,
                "only one host can act as several machines, and the ranks are on {}",
                hosts.len()
            );
            require!(count <= size, "{size} processes leave some of the {count} machines without one");
            hosts = (0..count).map(|machine| format!("machine-{machine}")).collect();
            (0..size).map(|rank| (rank * count / size) as u16).collect()
        }
    };
    let secret = cards[0].secret.clone().ok_or_else(garbled)?;
    Ok(Adoption { settings: settings.clone(), identity, secret, hosts, machine: machine_of[rank as usize], machine_of })
}

/// Gathers a value of any size from each rank, or gives all of them the first rank's error.
fn gather<T: Serialize + DeserializeOwned>(
    size: u32,
    mine: Result<T>,
    all_gather: &mut impl FnMut(&[u8], &mut [u8]) -> Result<()>,
) -> Result<Vec<T>> {
    /// Far above any host name or message, and keeps a faulty all-gather from asking for gigabytes.
    const MOST_BYTES: usize = 8 << 10;
    let shorten = |error: Error| error.to_string().chars().take(MOST_BYTES / 8).collect::<String>();
    let mut mine = wire::encode(&mine.map_err(shorten));
    let mut lengths = vec![0u32; size as usize];
    all_gather((mine.len() as u32).as_bytes(), lengths.as_mut_bytes())?;
    let longest = lengths.into_iter().max().unwrap_or(0) as usize;
    if !(mine.len()..=MOST_BYTES).contains(&longest) {
        return Err(garbled());
    }
    mine.resize(longest, 0);
    let mut all = vec![0; longest * size as usize];
    all_gather(&mine, &mut all)?;
    let decode = |(bytes, rank): (&[u8], u32)| {
        let theirs: Result<T, String> = wire::receive(bytes).map_err(|_| garbled())?;
        theirs.map_err(|message| Error::Usage(format!("rank {rank} cannot join: {message}")))
    };
    all.chunks_exact(longest).zip(0..).map(decode).collect()
}

fn garbled() -> Error {
    Error::Usage("the all-gather has not delivered what the ranks gave it".to_owned())
}

/// An agent that this rank has started. Dropping it waits for the agent, so the folder is free when the rank exits.
pub(crate) struct AgentProcess {
    /// Known once it is dropped.
    has_failed: Arc<AtomicBool>,
    child: Child,
    socket: UnixStream,
}

impl AgentProcess {
    fn spawn(settings: &Settings) -> Result<Self> {
        let program = settings.program.as_deref().unwrap_or(Path::new("hashferry"));
        let (socket, far) = UnixStream::pair()?;
        // Launchers kill a rank's whole group. In its own, the agent lives long enough to name the culprit.
        let child = Command::new(program).arg("agent").stdin(OwnedFd::from(far)).process_group(0).spawn();
        let child = child.map_err(|error| {
            Error::Usage(format!("cannot run {program:?}: {error}; put hashferry on the PATH, or set `program`"))
        })?;
        Ok(Self { child, socket, has_failed: Arc::default() })
    }

    fn send(&self, message: &impl Serialize) -> io::Result<()> {
        write_all(&self.socket, &[&wire::encode(message)])
    }

    fn brief(&self, adoption: &Adoption) -> Result<AgentAddress> {
        let talk = || -> io::Result<Result<AgentAddress, String>> {
            wire::send_files(&self.socket, &[])?;
            self.send(&PROTOCOL_VERSION)?;
            self.send(adoption)?;
            wire::receive(&self.socket)
        };
        let silent = |error| format!("its agent does not answer ({error}); is `program` this release's hashferry?");
        talk().map_err(silent).flatten().map_err(Error::Usage)
    }
}

impl Drop for AgentProcess {
    fn drop(&mut self) {
        let _ = self.socket.shutdown(Shutdown::Both);
        // This fails only if the solver has reaped it already.
        self.has_failed.store(self.child.wait().is_ok_and(|status| !status.success()), Relaxed);
    }
}
