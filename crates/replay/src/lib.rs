//! What hashferry does with the pairs that a build has found, be it the propagator's or a solver's own.
//!
//! The build writes them into a [`record::Record`]. A [`Prune`] drops those that cannot reach the value, and compiles the
//! others into a [`plan::Plan`]. A [`Replay`] runs that plan at any point. This crate knows nothing of how terms are
//! stored or truncated, or of errors.

// Only the engines use these items, and programs cannot name them.
#![allow(missing_docs, clippy::len_without_is_empty, clippy::should_implement_trait)]

pub mod classes;
pub mod limits;
pub mod links;
pub mod plan;
mod prune;
pub mod record;
mod replay;
mod room;

use hashferry_circuit::{Algebra, Angle, Circuit, Point, window};
use hashferry_packed::dealt;

pub use self::prune::{Called, Port, Prune, Rules};
pub use self::replay::{GRADIENT, Losses, Measure, Replay, SECONDS, VALUE, may_have_bands, saved_lanes};
