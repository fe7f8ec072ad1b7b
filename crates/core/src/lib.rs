//! The core of `hashferry`: one rank's memory, links, rounds, layers, commits and declared state.
//!
//! Depend on `hashferry`, which exports all of this together with the engines. Those are built on [`World`] and on the
//! [`engine`] module alone.

mod admission;
mod adopt;
mod agent;
mod commit;
mod drafts;
pub mod engine;
mod error;
mod hops;
mod join;
mod layer;
mod limits;
mod link;
pub mod local;
mod memory;
mod owner;
mod printing;
mod round;
mod serving;
mod shelf;
mod signals;
mod state;
mod table;
mod timelines;
mod vector;
mod world;

#[doc(hidden)]
pub use agent::Alarm;
pub use commit::{Save, Saved, Untyped};
pub use drafts::Drafts;
pub use error::{Error, Result};
pub use hashferry_control::{Listing, Settings, Stats};
pub use join::{Invitation, run};
pub use layer::{Ends, Entries, Home, Layer, OpenLayer, Replay, Suspended};
pub use memory::{Budget, Buffer, Plain, Prediction, Reservation, ShelfNeed, Sizes, Traffic};
pub use owner::{LinearHash, first_hash, mixing_hash, owner};
#[doc(hidden)]
pub use printing::print_line_by_line;
pub use round::{Arrivals, Combine, Direction, Post, Records, RoundKind, Route, Value};
pub use serving::{Letter, SharedRequests};
pub use state::{
    Cells, Column, Declared, Digest, Keys, Kind, LoopEnd, Outcome, Part, Replicated, Single, Source, Summand, Variable,
    digest_of_bytes,
};
pub use table::Table;
pub use vector::prefetch;
pub use world::World;
