//! The pairs of a solver that keeps its own index, on the pruning and the replay that the propagator uses.
//!
//! A *stage* is a run of up to 64 layers, and a *visit* is a term in a stage that pairs it.
//!
//! | step | modules |
//! | --- | --- |
//! | choose a stage's layers | `cut` |
//! | send its visits to the ranks of their classes, and record its pairs there | `filing`, `visits`, `piles`, `blocks`, `latest` |
//! | prune the record, and join the plan to the solver's lists | `work` |
//! | replay it with the built-in rotation | `rotations` |

mod blocks;
mod cut;
mod filing;
mod latest;
mod limits;
mod mistake;
mod piles;
mod rotations;
mod visits;
mod work;

use hashferry_core::Error;

pub use self::rotations::{Built, Pairing, ValueAndGradient, Worths};

fn needs_world(name: &str) -> Error {
    Error::Usage(format!("{name:?} has shelves, so a part that holds it must call its `resume`"))
}
