//! Links between ranks, and the one operation on them: an exchange of one frame with each of some partners.

mod core;
mod exchange;
mod failure;
mod frame;
mod journal;
mod journaled;
mod routed;
mod shared;
mod sheaves;
mod supervisor;
mod trace;
mod wait;

use std::sync::Arc;

use hashferry_router::wire::SheafLane;
use hashferry_router::{Polling, Port, Routers};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::exchange::Counts;
use self::failure::Failure;
pub use self::failure::all_or_fail;
pub use self::frame::Label;
pub(crate) use self::frame::Purpose;
use self::journal::Journal;
use self::routed::Routed;
use self::shared::SharedMarks;
pub use self::supervisor::Supervisor;
use self::trace::Tracer;
use crate::limits::{FRAME_STATE_BYTES, MAX_LANES, ROUTER_COPIES};
use crate::memory::{Budget, Buffer, Plain, Reservation};
use crate::{Error, Result};

/// This rank's side of its exchanges. How the frames travel is the port's business.
pub struct Links {
    /// This rank's number.
    pub rank: u32,
    /// The number of ranks.
    pub size: u32,
    supervisor: Option<Arc<dyn Supervisor>>,
    /// The frames that have arrived since the last cut, if they are kept.
    pub journal: Journal,
    /// Only if the job is traced.
    pub tracer: Option<Box<Tracer>>,
    /// The frames that this rank has sent.
    pub messages: u64,
    /// Counts the exchanges that were begun.
    pub exchanges: u64,
    /// The round that has been counted, until it has moved all its data.
    unfinished_round: Option<u64>,
    failure: Option<Failure>,
    port: Port,
    /// In a job without a supervisor, the routers last as long as any rank.
    pub routers: Option<Arc<Routers>>,
    own_core: bool,
    polling: Polling,
    label: Label,
    /// Sizes alone cannot tell two routes apart, so every frame carries a digest of those that were used.
    history: u64,
    shared: SharedMarks,
    sends: Vec<frame::Transfer>,
    receives: Vec<frame::Transfer>,
    /// `None` unless small frames are being [bound](sheaves).
    sheaf_lanes: Option<Vec<SheafLane>>,
    routed: Routed,
    /// What this rank's largest spread takes in its router, if it has no boxes.
    router_share: Reservation,
    /// What the lists of the exchange with the most frames take. They never shrink.
    frame_state: Reservation,
    /// The frames that have been set on their way.
    started: Counts,
    /// Those of the first exchange, if another follows it.
    due: Option<Counts>,
    /// The number by which the router knows the first receive.
    first_wish: u32,
    /// Counts progress, so that the supervisor can tell a slow wait from a stuck one.
    steps: u64,
}

impl Links {
    /// The links of one rank among `size`.
    pub fn new(
        (rank, size): (u32, u32),
        port: Port,
        own_core: bool,
        supervisor: Option<Arc<dyn Supervisor>>,
        budget: &Budget,
    ) -> Self {
        Self {
            rank,
            size,
            own_core,
            polling: Polling::default(),
            supervisor,
            journal: Journal::new(budget),
            router_share: budget.empty("this rank's share of its router"),
            frame_state: budget.empty("a round's frames"),
            tracer: None,
            messages: 0,
            exchanges: 0,
            unfinished_round: None,
            failure: None,
            port,
            routers: None,
            sheaf_lanes: None,
            routed: Routed::default(),
            started: Counts::default(),
            due: None,
            first_wish: 0,
            label: Label::default(),
            history: 0,
            shared: SharedMarks::default(),
            sends: Vec::new(),
            receives: Vec::new(),
            steps: 0,
        }
    }

    /// A buffer for frames, which the routers can reach if this machine's ranks have boxes.
    pub fn frame_buffer(&self, budget: &Budget) -> Buffer<u8> {
        self.within_reach(Buffer::named(budget, "a round's frames"))
    }

    /// Moves a buffer that has no memory yet into a box, if one is free.
    pub fn within_reach<T: Plain>(&self, buffer: Buffer<T>) -> Buffer<T> {
        match self.port.boxes().and_then(|boxes| boxes.take()) {
            Some(shared) => buffer.in_box(shared),
            None => buffer,
        }
    }

    /// Routers may still be sending the frames of a round that was given up, so nothing may overwrite them.
    pub fn check_nothing_is_lent(&self) -> Result<()> {
        if self.routed.is_lending { self.check_no_round_is_unfinished() } else { Ok(()) }
    }

    /// Notes a choice that all ranks must make alike. A rank that differs is refused by its next partner.
    pub fn note_choice(&mut self, choice: u64) {
        self.history = xxh3_64_with_seed(&choice.to_le_bytes(), self.history);
    }

    /// Like [`note_choice`](Self::note_choice), for a variable that the refusal should name. A run of these counts
    /// only by the sum of its digests.
    pub fn note_shared(&mut self, name: &str, digest: u64) {
        self.history = self.history.wrapping_add(digest);
        self.shared.note(name, digest);
    }

    pub(crate) fn enter_round(&mut self, round: u64) -> Result<()> {
        self.check_no_round_is_unfinished()?;
        self.unfinished_round = Some(round);
        Ok(())
    }

    pub(crate) fn show_round(&self, round: u64) {
        if let Some(supervisor) = &self.supervisor {
            supervisor.show_round(round);
        }
    }

    pub(crate) fn leave_round(&mut self) {
        self.unfinished_round = None;
    }

    /// Fails if work under [`all_or_fail`] has.
    pub fn check_nothing_has_failed(&self) -> Result<()> {
        self.failure.as_ref().map_or(Ok(()), |failure| Err(failure.error()))
    }

    /// After half a round, a partner would take the next frame for the rest of the last, and a cut would miss data.
    pub fn check_no_round_is_unfinished(&self) -> Result<()> {
        self.check_nothing_has_failed()?;
        self.unfinished_round.map_or(Ok(()), |round| {
            Err(Error::Usage(format!("rank {} did not finish round {round}, and cannot go on", self.rank)))
        })
    }

    /// Charges for a frame of a spread, if it is the largest since the charge was last released.
    pub fn charge_router_for(&mut self, frame_bytes: usize) -> Result<()> {
        let bytes = self.router_share.bytes().max((ROUTER_COPIES * frame_bytes) as u64);
        self.router_share.budget().note_held_elsewhere(bytes);
        self.router_share.resize(bytes)
    }

    /// Charges for an exchange of so many frames. The floor covers those of a grid.
    pub fn charge_for_frames(&mut self, frames: usize) -> Result<()> {
        const { assert!(size_of::<frame::Transfer>() <= FRAME_STATE_BYTES) };
        let bytes = (frames.saturating_sub(2 * MAX_LANES) * FRAME_STATE_BYTES) as u64;
        if bytes > self.frame_state.bytes() { self.frame_state.resize(bytes) } else { Ok(()) }
    }

    /// Frees what that has charged for. No exchange may be under way.
    pub fn release_frames(&mut self) {
        (self.sends, self.receives) = Default::default();
        self.frame_state.lower_to(0);
    }

    pub(crate) fn release_router_share(&mut self) {
        self.port.tally().note_release(self.router_share.bytes());
        self.router_share.lower_to(0);
        self.router_share.budget().note_held_elsewhere(0);
    }

    /// For when the supervisor has woken all ranks.
    pub fn return_to_own_core(&self) {
        if self.own_core {
            core::move_to(self.rank as usize);
        }
    }

    /// A bit for each rank that runs on another machine than the rank before it. None beyond 64 ranks.
    pub fn machine_starts(&self) -> u64 {
        self.port.machine_starts()
    }

    /// The rings that lead from this rank.
    pub fn count(&self) -> usize {
        if self.size == 1 { 0 } else { self.port.ring_count() }
    }
}

impl Drop for Links {
    /// A supervisor sees a rank go by itself, and knows better why.
    fn drop(&mut self) {
        if self.supervisor.is_none() {
            self.port.leave();
        }
    }
}
