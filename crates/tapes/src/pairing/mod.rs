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
//! | or with the solver's `kernel` | `called`, `passes`, `bench` |
//! | do that in steps, for a solver that only says which terms ask | `tape`, `asks` |
//! | read the tapes of earlier releases | `earlier` |

/// The methods of `Part` for a pairing, whose own `restore` takes the world and also serves after a resize.
macro_rules! part_by_own_calls {
    () => {
        fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
            Self::save(self, name, save);
        }

        fn restore(&mut self, name: &str, _: &mut Saved<'_>) -> Result<()> {
            Err(super::needs_world(name))
        }

        fn resumes_together(&self) -> bool {
            true
        }

        fn resume(&mut self, name: &str, world: &mut World) -> Result<()> {
            Self::restore(self, name, world)
        }

        fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
            Self::restore(self, name, world)
        }

        fn own_layers(&self) -> Option<Vec<std::ops::Range<u64>>> {
            Some(self.head.reel.handles())
        }
    };
}

mod asks;
mod bench;
mod blocks;
mod called;
mod cut;
mod earlier;
mod filing;
mod kernel;
mod latest;
mod limits;
mod mistake;
mod passes;
mod piles;
mod rotations;
mod tape;
mod visits;
mod work;

use hashferry_core::Error;

pub use self::called::{KernelOptions, KernelPairing, PairCounts};
pub use self::kernel::{Idle, PairKernel, Pairs};
pub use self::rotations::{Built, Pairing, ValueAndGradient, Worths};
pub use self::tape::{Asks, PairOptions, PairTape, Pairings, Terms};

fn needs_world(name: &str) -> Error {
    Error::Usage(format!("{name:?} needs all ranks, so a part that holds it must call its `resume`"))
}
