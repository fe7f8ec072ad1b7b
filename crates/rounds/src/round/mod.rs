//! Rounds: records go to their owners, and leave a [`Route`] along which values can follow.

mod ballot;
mod build;
mod collective;
mod combine;
mod crowding;
mod frames;
mod heads;
mod keep;
mod late;
mod mover;
mod post;
mod posted;
mod records;
pub(crate) mod route;
mod segments;
mod shift;
mod slices;
mod sort;
mod spread;
mod stream;
mod value;

use std::any::type_name;

use xxhash_rust::xxh3::xxh3_64;

use self::build::BuildScratch;
pub use self::mover::Direction;
pub(crate) use self::mover::Mover;
use self::post::Pass;
pub use self::post::{Delivery, Post, PostOptions};
pub use self::posted::PostedRoute;
pub use self::records::{Arrivals, Combine, Records, RoundKind};
pub use self::route::Route;
pub use self::shift::DirectShifts;
pub(crate) use self::sort::Lanes;
pub(crate) use self::stream::Stream;
pub(crate) use self::value::ValueKind;
pub use self::value::{Summand, Value};
use crate::Result;
use crate::hops::Routing;
use crate::limits::AUTOMATIC_RADIX;
use crate::link::{self, Links};
use crate::memory::Budget;

/// A rank's rounds and collectives: their count, the choices that shape their routes, and the buffers that they reuse.
///
/// `World` documents the calls that it hands on to this.
pub struct Rounds {
    /// What carries their frames.
    pub links: Links,
    /// The account that their buffers are charged to.
    pub budget: Budget,
    /// The number of the last one.
    pub round: u64,
    /// That of the grid which open rounds cross, or [`AUTOMATIC_RADIX`].
    pub radix: u32,
    /// The shifts that go straight to their owners.
    pub direct_shifts: DirectShifts,
    /// All ranks run the same build of the program, so they can compare the ids of types.
    pub has_one_build: bool,
    pub(crate) mover: Mover,
    /// The posts that have been begun and not finished, oldest first.
    posts: Vec<Pass>,
    build: BuildScratch,
    /// The last round of the journal that this attempt resumed from.
    journal_end: u64,
    /// It runs as this attempt's first round begins.
    at_first: Option<Box<dyn FnOnce() + Send + Sync>>,
}

impl Rounds {
    /// None has run yet. `at_first` is called as the first begins.
    pub fn new(links: Links, budget: &Budget, at_first: impl FnOnce() + Send + Sync + 'static) -> Self {
        Self {
            mover: Mover::new(budget, &links),
            links,
            budget: budget.clone(),
            round: 0,
            radix: AUTOMATIC_RADIX,
            direct_shifts: DirectShifts::default(),
            has_one_build: true,
            posts: Vec::new(),
            build: BuildScratch::new(budget),
            journal_end: 0,
            at_first: Some(Box::new(at_first)),
        }
    }

    /// This rank's number.
    #[inline]
    pub fn rank(&self) -> u32 {
        self.links.rank
    }

    /// The number of ranks.
    #[inline]
    pub fn size(&self) -> u32 {
        self.links.size
    }

    /// Counts a round, which is unfinished until the links leave it.
    pub fn next_round(&mut self) -> Result<u64> {
        self.links.enter_round(self.round + 1)?;
        if let Some(at_first) = self.at_first.take() {
            at_first();
        }
        self.round += 1;
        self.links.show_round(self.round);
        Ok(self.round)
    }

    /// The rounds up to `last` will take their frames from the stored journal.
    pub fn replay_journal(&mut self, stored_bytes: u64, routing: Routing, last: u64) {
        self.links.journal.replay(stored_bytes, routing);
        self.journal_end = last;
    }

    /// Whether the last round came from a journal of commit format 5 or earlier. All ranks get the same answer.
    pub fn follows_old_journal(&self) -> bool {
        self.round <= self.journal_end && self.links.journal.stored_routing() <= Routing::Format5
    }

    /// Goes on from the image in another way than the journal recorded. All ranks must call it.
    pub fn discard_journal(&mut self) {
        self.links.journal.discard();
        // No cut is made before the last one's round.
        self.round = self.round.max(self.journal_end);
    }

    /// Sets the radix, which all ranks must do alike.
    pub fn use_radix(&mut self, radix: u32) {
        self.links.note_choice(radix.into());
        self.radix = radix;
    }

    /// Notes something that all ranks must have alike. A rank that differs is refused by its next partner.
    pub fn expect_alike(&mut self, description: &[u8]) {
        self.links.note_choice(xxh3_64(description));
    }

    /// Sizes alone cannot tell an integer from a float.
    pub fn expect_same_type<T>(&mut self) {
        self.expect_alike(type_name::<T>().as_bytes());
    }

    /// Frees the buffers that rounds and replays reuse.
    pub fn release_scratch(&mut self) {
        // This makes a suspended replay fail, in place of finding its values gone.
        self.links.exchanges += 1;
        self.links.release_router_share();
        self.posts.clear();
        self.build = BuildScratch::new(&self.budget);
        self.mover = Mover::new(&self.budget, &self.links);
    }

    /// Runs `work`, which must succeed for any round to follow.
    pub fn all_or_fail<T>(&mut self, what: &'static str, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        link::all_or_fail(self, |rounds| &mut rounds.links, what, work)
    }
}
