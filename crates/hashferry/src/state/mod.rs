//! State that is declared once, and steps that resume by themselves.
//!
//! The world knows every declared [`Part`] and the solver's *place* among its steps, and saves both at the safe point
//! after each step. A resumed program runs from its top, *catches up* by skipping the steps that are done, and
//! *arrives* at the place of the commit. Parts are read back as they are declared, so that the code between steps can
//! look at them, and again on arrival if that code has changed them. It cannot change the layers or the radix.

mod column;
mod common;
mod found;
mod freed;
mod keys;
mod moving;
mod part;
mod place;
mod rebuild;
mod steps;
mod uses;
mod variable;

pub use self::column::{Cells, Column};
use self::found::Found;
use self::freed::LastValue;
pub use self::keys::Keys;
pub(crate) use self::moving::{cannot_move, read_old_ranks};
use self::part::Parts;
pub use self::part::{Declared, Likeness, Part};
use self::place::Place;
pub use self::place::Section;
use self::rebuild::Rebuilds;
pub use self::variable::{Replicated, Variable};
use crate::layer::Handles;

/// The largest copy of a variable that is kept for a build: the manual's 16 KiB, and room for a length or a header.
const COPIED_VARIABLE_BYTES: usize = 17 << 10;

/// The largest copy that is kept in case a variable is freed. A missing one is not noticed, so this has room for 16 KiB
/// of numbers that grow as they are encoded. It is made at the end of every section, so it must stay small.
const LAST_COPY_BYTES: usize = 32 << 10;

/// The most that the copies for builds may take, outside the budget.
const COPIED_BYTES: usize = 256 << 10;

/// The region that holds a [`Bookmark`](place::Bookmark).
const PLACE_REGION: &str = "the solver's place";

/// What a world keeps for a solver that declares its state.
#[derive(Default)]
pub(crate) struct State {
    /// The solver has declared a part or begun a step.
    pub is_used: bool,
    parts: Parts,
    place: Place,
    /// The parts of the commit that the solver is catching up with.
    expected_parts: Vec<String>,
    /// The variables that were freed before that commit.
    expected_freed: Vec<LastValue>,
    /// That commit has layers that no build would bring back at another P, and they have not been moved.
    pub lacks_layers: bool,
    /// The rounds run and the layers retained when the present stretch between steps began.
    between_since: (u64, u64),
    /// What the parts held when each build that is under way began.
    builds: Vec<Vec<Found>>,
    /// The parts that are being read back have been so before, and no longer hold their initial values.
    is_reading_again: bool,
    /// The layers without those that a solver has dropped in this stretch, while it is catching up.
    pub shown_layers: Option<Handles>,
    /// The solver has begun the loop in which the commit was made, and arrives when it asks for a step.
    is_about_to_arrive: bool,
    /// After a resize, until the solver has arrived.
    rebuilds: Option<Rebuilds>,
    /// A binding's way to compare the results of steps, whose bytes may differ between ranks for equal values.
    digest_of_result: Option<fn(&[u8]) -> u64>,
}

impl State {
    pub fn is_catching_up(&self) -> bool {
        self.place.is_catching_up() || self.is_about_to_arrive
    }

    /// The place in words, if the solver has steps.
    pub fn describe_place(&self) -> Option<String> {
        self.is_used.then(|| self.place.to_string())
    }
}
