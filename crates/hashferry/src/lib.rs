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
//! The tapes and the propagator are *engines*. To write your own, see the [`engine`] module.
//!
//! Ownership, slot order, routes and the order of arithmetic depend only on the job and P.
//!
//! A complete solver, to be started with `hashferry run -n 8 -- ./solver`:
//!
//! ```no_run
#![doc = include_str!("../examples/collatz.rs")]
//! ```

#[doc(inline)]
pub use hashferry_core::*;
#[doc(inline)]
pub use hashferry_packed as packed;
#[doc(inline)]
pub use hashferry_propagator::*;
#[doc(inline)]
pub use hashferry_tapes::*;
