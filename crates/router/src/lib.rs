//! Carries frames between ranks, which hold no sockets.
//!
//! A rank has a [`Port`] in its machine's shared memory: a ring to and from its router, and rings to the machine's
//! other ranks if those are few. A router is a thread that serves some of a machine's ranks, and talks to the
//! routers of the same rail on other machines. Large frames stay in the ranks' [`Boxes`], and only their places pass
//! through the rings. A router offers two services:
//!
//! - A *frame* goes from one rank to another, in order, and is handed over when its receiver asks for it.
//! - In a *spread*, every rank posts segments for any others, and reads those for itself in order of source. A small
//!   one costs one message to each neighbour. A large one goes from box to box, and routers hold little of it.
//!
//! What a rank receives does not depend on where ranks run, or on timing.

mod dispatch;
mod doze;
mod escort;
mod exit;
mod grid;
mod legs;
mod limits;
mod machine;
mod placement;
mod polling;
mod runs;
mod shared;
mod slice;
mod socket;
mod switch;
mod thread;
pub mod wire;

pub use grid::{Grid, GridStage};
pub use legs::Legs;
pub use limits::{
    LENT_BYTES, MAX_PAIRED_RANKS, MAX_ROUTERS, MAX_WAITING_LOANS, SHEAF_BYTES, SILENT_BEATS, credit_bytes, shared_bytes,
};
pub use machine::{Call, Loss, Routers, Setting};
pub use placement::Placement;
pub use polling::Polling;
pub use runs::{Merged, Runs};
pub use shared::{BoxPages, Boxes, Port, Reasons, SharedBox, Tally, may_have_boxes};
