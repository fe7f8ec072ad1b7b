//! State that is declared once, and steps that resume by themselves.
//!
//! The world knows every declared [`Part`] and the solver's *place* among its steps, and saves both at the safe point
//! after each step. A resumed program runs from its top, *catches up* by skipping the steps that are done, and
//! *arrives* at the place of the commit. Parts are read back there. The code that runs on the way cannot tell, since they
//! open only within a step that starts no section, and such a step is either skipped or run whole.

mod arguments;
mod column;
mod declared;
mod fetching;
mod gate;
mod keys;
mod moving;
mod part;
mod place;
mod reading;
mod rebuild;
mod resume;
mod section;
mod steps;
mod types;
mod variable;
mod write;

use std::sync::Arc;

pub use self::arguments::KeptReadable;
pub use self::column::{Cells, Column};
pub use self::declared::{Declared, Source};
pub use self::fetching::fetch_without_change;
use self::gate::Gate;
pub use self::keys::Keys;
pub use self::moving::{cannot_move, read_old_ranks};
pub use self::part::Part;
use self::part::Parts;
use self::place::Place;
use self::rebuild::{PartDigests, Rebuilds, UnfinishedResize};
pub(crate) use self::section::finish_steps;
pub use self::steps::{Digest, LoopEnd, Outcome, Single, digest_of_bytes, steps_after_check};
use self::types::PartType;
pub use self::variable::{Kind, Replicated, Variable};
use crate::Layer;
use crate::commit::Fields;

/// The region that holds a [`Bookmark`](place::Bookmark).
const PLACE_REGION: &str = "the solver's place";

/// The region that holds the count of the steps that have ended. Earlier releases' commits lack it.
const STEPS_REGION: &str = "the solver's count of steps";

/// The region that holds [`State::published_before_build`], within a build. Commits of `29a4b4a2` lack it too.
const PUBLISHED_REGION: &str = "what the solver had published before its build";

/// The region that names a lone rank's tables whose keys have all come by their hash. On one rank every key lies at its
/// owner, also those of a table that each of many ranks would fill alike. Commits of `6feeafd2` and earlier lack it.
const ROUTED_REGION: &str = "the solver's tables of routed keys";

/// Runs a binding's garbage collector, and frees the unreachable parts whose names are chosen.
pub(crate) type Collector = Box<dyn Fn(&(dyn Fn(&str) -> bool + Sync)) + Send + Sync>;

/// It ends the refusals that a program for an earlier release can meet.
const SEE_PORTING: &str = "see \"Porting a solver\" in CHANGELOG.md";

/// What a world keeps for a solver that declares its state.
#[derive(Default)]
pub(crate) struct State {
    /// The solver has declared a part or begun a step.
    pub is_used: bool,
    parts: Parts,
    place: Place,
    gate: Arc<Gate>,
    /// The parts of the commit that the solver is catching up with.
    expected_parts: Vec<String>,
    /// Those of them that have not been declared again.
    undeclared_parts: Vec<String>,
    /// What that commit says of their types.
    saved_types: Vec<PartType>,
    /// See [`ROUTED_REGION`].
    routed_tables: Vec<String>,
    /// The type of the next part or result, if it has been named.
    next_type: String,
    /// Its fields, if a binding has its definition.
    next_definition: Fields,
    /// What finds the fields of the next result, if Rust has encoded it.
    next_fields: Option<fn(&[u8]) -> Fields>,
    pub collector: Option<Collector>,
    /// For each section under way that may only read, its depth and the parts as it found them.
    only_read: Vec<(usize, PartDigests)>,
    /// That commit was made before the program was ported.
    lacks_new_steps: bool,
    /// That commit has layers that no build would bring back at another P, and they have not been moved.
    pub lacks_layers: bool,
    /// The table whose keys have split them.
    carrier: Option<String>,
    /// The rounds run and the layers retained when the present stretch between steps began.
    between_since: (u64, u64),
    /// The steps that have ended. A commit keeps the count, so that a resumed run compares where the first would have.
    steps_ended: u64,
    steps_of_commit: u64,
    /// The bytes of the result as the outermost build began. A resize starts that again, and it publishes anew.
    published_before_build: Option<u64>,
    /// After a resize, until the solver has arrived.
    rebuilds: Option<Rebuilds>,
    /// If the cut that it is catching up with was made before that.
    unfinished_resize: Option<UnfinishedResize>,
}

impl State {
    /// Whether a finished build is running again, at another P.
    pub fn is_rebuilding(&self) -> bool {
        self.place.is_catching_up() && !self.place.is_skipping()
    }

    /// The place in words, if the solver has steps.
    pub fn describe_place(&self) -> Option<String> {
        self.is_used.then(|| self.place.to_string())
    }

    /// The solver has seen the layers or the round counter, which a commit holds too. So no section may follow.
    pub fn note_look(&self) {
        self.gate.has_shown_layers.raise();
    }

    /// The solver has listed the layers before `next`. A build that runs again after a resize finds only those of builds,
    /// and no commit says which of the others were still there the first time.
    pub fn note_listing(&self, next: Layer) {
        self.note_look();
        if self.is_rebuilding() && self.place.has_outside_builds(1..next.0) {
            self.gate.has_shown_too_few_layers.raise();
        }
    }
}
