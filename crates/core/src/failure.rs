//! Work that leaves the ranks out of step if it is half done. After that the world sends and commits nothing.

use std::panic::{self, AssertUnwindSafe};

use crate::agent::Agent;
use crate::{Alarm, Error, Result, World};

/// The first piece of such work that failed.
pub(crate) struct Failure {
    what: &'static str,
    cause: String,
    is_for_memory: bool,
}

impl Failure {
    /// What every later call returns. A budget that was too small still ends the job with its own status.
    #[cold]
    pub fn error(&self) -> Error {
        let Self { what, cause, is_for_memory } = self;
        match is_for_memory {
            true => Error::Budget(cause.clone()),
            false => Error::Usage(format!("{what} has failed, so the solver cannot go on: {cause}")),
        }
    }
}

impl World {
    /// Whether the world is still of use. It is after a call whose arguments were refused before anything changed, and is
    /// not after a step or a collective call that failed halfway.
    pub fn can_go_on(&self) -> bool {
        self.links.check_no_round_is_unfinished().is_ok()
    }

    /// For a binding. A world with no launcher has none.
    #[doc(hidden)]
    pub fn alarm(&self) -> Option<Alarm> {
        self.links.agent.as_ref().map(Agent::alarm)
    }

    /// For a binding: the inner error is a refusal of the call's arguments, after which the world can go on.
    #[doc(hidden)]
    pub fn set_refusal_apart<T>(&mut self, call: impl FnOnce(&mut Self) -> Result<T>) -> Result<Result<T, String>> {
        match call(self) {
            Err(Error::Usage(refusal)) if self.can_go_on() => Ok(Err(refusal)),
            outcome => outcome.map(Ok),
        }
    }

    /// Runs `work`, which must succeed for the world to go on. Check arguments before it.
    pub(crate) fn all_or_fail<T>(
        &mut self,
        what: &'static str,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.links.check_nothing_has_failed()?;
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| work(self)));
        let failure = |cause: String, is_for_memory| Some(Failure { what, cause, is_for_memory });
        match &outcome {
            _ if self.links.failure.is_some() => {}
            Ok(Ok(_)) => {}
            Ok(Err(error)) => self.links.failure = failure(error.to_string(), matches!(error, Error::Budget(_))),
            Err(_) => self.links.failure = failure("it panicked".to_owned(), false),
        }
        outcome.unwrap_or_else(|cause| panic::resume_unwind(cause))
    }
}
