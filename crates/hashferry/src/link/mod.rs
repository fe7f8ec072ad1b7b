//! Links between ranks, and the one operation on them: an exchange of one frame with each of a few partners.

mod core;
mod crowding;
mod exchange;
mod frame;
mod handshake;
mod options;
mod ring;
mod stream;
mod wait;

use std::net::{IpAddr, SocketAddr};

use hashferry_control::Addresses;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::crowding::Crowding;
pub(crate) use self::frame::{Label, Purpose};
pub(crate) use self::handshake::Doorway;
pub(crate) use self::ring::ring_total_bytes;
use self::stream::Link;
use crate::agent::Agent;
use crate::commit::Journal;
use crate::{Error, Result};

/// This rank's links, which are opened on first use.
pub(crate) struct Links {
    pub rank: u32,
    pub size: u32,
    pub agent: Option<Agent>,
    pub journal: Journal,
    pub messages: u64,
    /// Counts the exchanges that were begun.
    pub exchanges: u64,
    /// The round that has begun to move data, until it has moved it all.
    unfinished_round: Option<u64>,
    pub doorway: Doorway,
    /// Sorted by partner.
    open: Vec<(u32, Link)>,
    own_core: bool,
    crowding: Crowding,
    label: Label,
    /// Sizes alone cannot tell two routes apart, so every frame carries a digest of those that were used.
    history: u64,
    sends: Vec<frame::Transfer>,
    receives: Vec<frame::Transfer>,
    /// Counts progress, so that the agent can tell a slow wait from a stuck one.
    steps: u64,
}

impl Links {
    pub fn new(doorway: Doorway, agent: Option<Agent>, journal: Journal) -> Self {
        Self {
            rank: doorway.rank,
            size: doorway.size,
            own_core: doorway.own_core,
            crowding: Crowding::default(),
            agent,
            journal,
            messages: 0,
            exchanges: 0,
            unfinished_round: None,
            doorway,
            open: Vec::new(),
            label: Label::default(),
            history: 0,
            sends: Vec::new(),
            receives: Vec::new(),
            steps: 0,
        }
    }

    /// Notes a choice that all ranks must make alike. A rank that differs is refused by its next partner.
    pub fn note_choice(&mut self, choice: u64) {
        self.history = xxh3_64_with_seed(&choice.to_le_bytes(), self.history);
    }

    pub fn enter_round(&mut self, round: u64) -> Result<()> {
        self.check_no_round_is_unfinished()?;
        self.unfinished_round = Some(round);
        Ok(())
    }

    pub fn leave_round(&mut self) {
        self.unfinished_round = None;
    }

    /// After half a round, a partner would take the next frame for the rest of the last, and a cut would miss data.
    pub fn check_no_round_is_unfinished(&self) -> Result<()> {
        self.unfinished_round.map_or(Ok(()), |round| {
            Err(Error::Usage(format!("rank {} did not finish round {round}, and cannot go on", self.rank)))
        })
    }

    pub fn has_rings(&self) -> bool {
        self.doorway.has_rings()
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }
}

fn find(open: &mut [(u32, Link)], partner: u32) -> Option<&mut Link> {
    let at = open.binary_search_by_key(&partner, |(rank, _)| *rank).ok()?;
    Some(&mut open[at].1)
}

fn host_of(addresses: &Addresses, rank: u32) -> IpAddr {
    addresses.machines[usize::from(addresses.machine_of[rank as usize])]
}

fn address_of(addresses: &Addresses, rank: u32) -> SocketAddr {
    SocketAddr::new(host_of(addresses, rank), addresses.ports[rank as usize])
}
