//! How one rank of a hashferry job moves data: its memory account, links, rounds and layers.
//!
//! Nothing here knows of agents, commits or steps. Depend on `hashferry`, whose `World` puts these parts together.

pub mod error;
pub mod hops;
pub mod interleaved;
pub mod layer;
pub mod limits;
pub mod link;
pub mod memory;
mod owner;
pub mod round;
mod table;
pub mod vector;

pub use error::{Error, Result};
pub use layer::{Ends, Entries, Home, Layer, OpenLayer, Replay, Suspended};
pub use memory::{Budget, Buffer, Plain, Prediction, Reservation, ShelfNeed, Sizes, Traffic};
pub use owner::{LinearHash, first_hash, mixing_hash, owner};
pub use round::{Arrivals, Combine, Delivery, Direction, Post, PostOptions, Records, RoundKind, Route, Summand, Value};
pub use table::Table;
pub use vector::prefetch;

/// Whatever holds a rank's rounds and layers. That is hashferry's `World`.
pub trait Rank {
    #[doc(hidden)]
    fn as_rounds(&self) -> &round::Rounds;

    #[doc(hidden)]
    fn as_parts(&mut self) -> (&mut round::Rounds, &mut layer::Replays);

    /// With its record of a retained layer.
    #[doc(hidden)]
    fn as_parts_at(&mut self, layer: Layer) -> Result<(&mut round::Rounds, &mut layer::Replays, &[u8])>;
}
pub use memory::Element;
