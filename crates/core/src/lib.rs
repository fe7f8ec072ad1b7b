//! The core of `hashferry`: a rank's [`World`], which adds commits and declared state to `hashferry-rounds`.
//!
//! Depend on `hashferry`, which exports all of this together with the engines. Those are built on [`World`] and on the
//! [`engine`] module alone.

mod admission;
mod adopt;
mod agent;
mod bounds;
mod commit;
mod drafts;
pub mod engine;
mod join;
mod layers;
pub mod local;
mod printing;
mod serving;
mod shelf;
mod signals;
mod state;
mod timelines;
mod world;

#[doc(hidden)]
pub use agent::Alarm;
#[doc(hidden)]
pub use commit::Fields;
pub use commit::{Save, Saved, Untyped};
pub use drafts::Drafts;
pub use error::{Error, Result};
pub use hashferry_control::{Listing, Settings, Stats};
pub use hashferry_rounds::Table;
pub use hashferry_rounds::{LinearHash, element, first_hash, mixing_hash, owner};
use hashferry_rounds::{error, hops, layer, limits, link, memory, round, vector};
pub use join::{Invitation, run};
pub use layer::{Ends, Entries, Home, Layer, OpenLayer, Replay, Suspended};
pub use memory::{Budget, Buffer, Element, Plain, Prediction, Reservation, ShelfNeed, Sizes, Traffic};
#[doc(hidden)]
pub use printing::print_line_by_line;
pub use round::{Arrivals, Combine, Delivery, Direction, Post, PostOptions, Records, RoundKind, Route, Summand, Value};
pub use serving::{Letter, SharedRequests};
pub use state::{
    Cells, Column, Declared, Digest, KeptReadable, Keys, Kind, LoopEnd, Outcome, Part, Replicated, Single, Source,
    Variable, digest_of_bytes,
};
pub use vector::prefetch;
pub use world::World;
