//! Message routing for hash-partitioned parallel solvers, with bookkeeping that follows the traffic and not the
//! process count.
//!
//! | idea | meaning |
//! | --- | --- |
//! | [`World`] | this process's rank, P, its links, its memory budget and the round counter |
//! | [`owner`] | a pure function from a key's hash to a rank |
//! | [`Keys`] | this process's keys, each with a slot; the solver keeps its values in [columns](Keys::column) by slot |
//! | round | one exchange, [open](World::open_round) or by a [shift](World::shift_round), which leaves a [`Route`] |
//! | [`Layer`] | a round that was [retained](World::retain), and [replays](World::begin) with values only |
//! | tape | the solver's layers, which the library schedules and replays: an [`AddTape`] or a [`PairTape`] |
//! | [`Propagator`] | a whole solver for rotations of bit strings, to which you give the [`Algebra`] |
//! | [step](World::steps) | a piece of work that ends in a safe point, where all declared state may be saved |
//! | commit | the last safe point that is durable everywhere; a restart carries on from it |
//!
//! Ownership, slot order, routes and the order of arithmetic depend only on the job and P.
//!
//! A complete solver, to be started with `hashferry run -n 8 -- ./solver`:
//!
//! ```no_run
#![doc = include_str!("../examples/collatz.rs")]
//! ```

mod admission;
mod adopt;
mod agent;
mod commit;
mod error;
mod failure;
mod hops;
mod join;
mod layer;
mod limits;
mod link;
pub mod local;
mod memory;
mod owner;
mod printing;
mod propagator;
mod round;
mod serving;
mod signals;
mod span;
mod state;
mod table;
mod tape;
mod vector;
mod wave;
mod world;

#[doc(hidden)]
pub use agent::Alarm;
pub use commit::drafts::Drafts;
pub use commit::{Save, Saved, Untyped};
pub use error::{Error, Result};
pub use hashferry_control::{Listing, Settings, Stats};
pub use join::{Invitation, run};
pub use layer::{Ends, Entries, Home, Layer, OpenLayer, Replay, Suspended};
pub use memory::{Budget, Buffer, Plain, Prediction, Reservation, Sizes, Traffic};
pub use owner::{LinearHash, first_hash, mixing_hash, owner};
#[doc(hidden)]
pub use printing::print_line_by_line;
pub use propagator::{
    Accuracy, Algebra, Angle, BLOCK_TERMS, Circuit, CircuitWriter, CompensatedSum, ErrorMode, Errors, Evaluation,
    Evaluations, Gate, Gathering, LEAST_KEPT, MOST_POINTS, Norms, OwnTerms, Point, Propagation, PropagationErrors,
    Propagator, Size, Summary,
};
pub use round::{Arrivals, Combine, Direction, Post, Records, RoundKind, Route, Value};
pub use serving::{Letter, SharedRequests};
pub use state::{
    Cells, Column, Declared, Digest, Keys, Kind, LoopEnd, Outcome, Part, Replicated, Single, Source, Summand, Variable,
    digest_of_bytes,
};
pub use table::Table;
pub use tape::{
    AddOptions, AddTape, Additions, Asks, Idle, Load, PairCounts, PairKernel, PairOptions, PairTape, Pairings, Pairs,
    Sends, Targets, Terms, WaveSchedule,
};
pub use vector::prefetch;
#[doc(hidden)]
pub use wave::{Carry, Deferral, WaveBuilder};
pub use world::World;
