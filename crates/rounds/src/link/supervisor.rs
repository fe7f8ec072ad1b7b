//! What links need of whoever watches over their rank.

use hashferry_control::trace::Exchange;
use hashferry_control::{Task, Wait};

use crate::{Error, Result};

/// Follows a rank's progress, may end its attempt, and stores what its links record. A job of threads has none.
pub trait Supervisor: Send + Sync {
    /// Notes the round that has begun.
    fn show_round(&self, round: u64);

    /// `steps` counts progress, which tells a slow wait from a stuck one.
    fn show_wait(&self, wait: Wait, steps: u64);

    /// Fails if it has ended the attempt, or has gone.
    fn check(&self) -> Result<()>;

    /// Waits to hear why the attempt has ended.
    fn verdict(&self) -> Error;

    /// Reports an error, and waits for the verdict. The process may be killed instead.
    fn fail(&self, error: Error) -> Error;

    /// Reads part of the journal that this attempt resumes from.
    fn read_journal(&self, from: u64, into: &mut [u8]) -> Result<()>;

    /// What the rank's propagator is at, for a trace.
    fn task(&self) -> Option<Task>;

    /// Takes a batch of a trace.
    fn take_exchanges(&self, exchanges: Vec<Exchange>) -> Result<()>;
}
