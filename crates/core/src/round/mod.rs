//! Rounds: records go to their owners, and leave a [`Route`] along which values can follow.

mod ballot;
mod build;
mod collective;
mod combine;
mod crowding;
mod early;
mod frames;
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
mod timelines;
mod value;

pub(crate) use build::BuildScratch;
pub use mover::Direction;
pub(crate) use mover::Mover;
pub use post::Post;
pub use posted::PostedRoute;
pub use records::{Arrivals, Combine, Records, RoundKind};
pub use route::Route;
pub(crate) use shift::DirectShifts;
pub use value::Value;
pub(crate) use value::ValueKind;
