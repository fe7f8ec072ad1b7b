//! The ways into a job.

use std::env;
use std::process::ExitCode;
use std::sync::Arc;

use hashferry_control::{ToAgent, ToRank, env as names};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::agent::Agent;
use crate::link::Links;
use crate::{Budget, Error, Result, World, local, signals};

/// Where a rank finds its agent.
#[derive(Clone, Debug)]
pub struct Invitation {
    /// The rank to claim.
    pub rank: u32,
    /// The name of the agent's socket.
    pub agent: String,
    /// What the agent wants to be shown.
    pub token: String,
}

impl Invitation {
    /// The one that `hashferry run` leaves in a rank's environment, or `None` if it did not start this process.
    pub fn from_environment() -> Result<Option<Self>> {
        let Ok(agent) = env::var(names::AGENT) else { return Ok(None) };
        let rank = env::var(names::RANK).ok().and_then(|rank| rank.parse().ok());
        match (rank, env::var(names::TOKEN)) {
            (Some(rank), Ok(token)) => Ok(Some(Self { rank, agent, token })),
            _ => Err(Error::Usage(format!("{} is set, but {} or {} is not", names::AGENT, names::RANK, names::TOKEN))),
        }
    }
}

impl World {
    /// Joins the job that `hashferry run` started this process for. Run by itself, the process is a job of one rank
    /// that stores nothing.
    ///
    /// `fingerprint` is any bytes that tell this job from others. A state folder with another job is refused.
    pub fn join(fingerprint: impl AsRef<[u8]>) -> Result<Self> {
        match Invitation::from_environment()? {
            Some(invitation) => {
                signals::outlive_warnings();
                let mut world = Self::join_with(&invitation, fingerprint)?;
                world.commits.join_rehearsal(world.rounds.round).map(|()| world)
            }
            None => Ok(local::worlds(1, local::Options::default())?.remove(0)),
        }
    }

    /// Joins without looking at the environment.
    pub fn join_with(invitation: &Invitation, fingerprint: impl AsRef<[u8]>) -> Result<Self> {
        let Invitation { rank, agent, token } = invitation;
        let digest = [0, 1].map(|seed| xxh3_128_with_seed(fingerprint.as_ref(), seed).to_le_bytes());
        let (agent, welcome, payload, port) = Agent::connect(agent, token, *rank, zerocopy::transmute!(digest))?;
        agent.tell(&ToAgent::Ready, &[])?;
        agent.expect(&ToRank::Start)?;

        let (agent, budget) = (Arc::new(agent), Budget::new(welcome.memory_bytes));
        let mut links = Links::new((*rank, welcome.size), port, welcome.own_core, Some(agent.clone()), &budget);
        links.tracer = welcome.is_traced.then(Box::default);
        links.return_to_own_core();
        let mut world = Self::new(links, &budget, Some((agent, &welcome)), payload);
        match world.start() {
            Ok(()) => Ok(world),
            Err(error) => Err(world.fail(error)),
        }
    }
}

/// A solver's whole `main`: joins, runs `solver`, and finishes or reports its error.
pub fn run(fingerprint: impl AsRef<[u8]>, solver: impl FnOnce(&mut World) -> Result<()>) -> ExitCode {
    let outcome = World::join(fingerprint).and_then(|mut world| match solver(&mut world) {
        Ok(()) => world.finish(),
        Err(error) => Err(world.fail(error)),
    });
    match outcome {
        Ok(()) => return ExitCode::SUCCESS,
        // The launcher says it once, in place of every rank.
        Err(Error::Aborted(_)) => {}
        Err(error) => drop(hashferry_control::write_whole(std::io::stderr(), format!("error: {error}\n").as_bytes())),
    }
    ExitCode::FAILURE
}
