//! The calls that only the C and Python interfaces make.

use crate::agent::{Agent, CodeCheck, NEW_CODE_CHECK};
use crate::{Alarm, Error, Result, World};

impl World {
    /// An interpreter's binding calls this before it joins.
    #[doc(hidden)]
    pub fn check_code_with(new: fn() -> CodeCheck) {
        NEW_CODE_CHECK.get_or_init(|| new);
    }

    /// For a binding with a garbage collector. `collect` runs that, and frees the unreachable parts whose names are chosen.
    #[doc(hidden)]
    pub fn free_garbage_with(&mut self, collect: impl Fn(&(dyn Fn(&str) -> bool + Sync)) + Send + Sync + 'static) {
        self.state.collector = Some(Box::new(collect));
    }

    /// For a binding. A world with no launcher has none.
    #[doc(hidden)]
    pub fn alarm(&self) -> Option<Alarm> {
        self.agent.as_deref().map(Agent::alarm)
    }

    /// For a binding: the inner error is a refusal of the call's arguments, after which the world can go on.
    #[doc(hidden)]
    pub fn set_refusal_apart<T>(&mut self, call: impl FnOnce(&mut Self) -> Result<T>) -> Result<Result<T, String>> {
        match call(self) {
            Err(Error::Usage(refusal)) if self.can_go_on() => Ok(Err(refusal)),
            outcome => outcome.map(Ok),
        }
    }

    /// Notes something that all ranks must have alike in the call that follows, such as a type that only a binding knows.
    /// A rank that differs is refused by its next partner.
    pub fn expect_alike(&mut self, description: &[u8]) {
        self.rounds.expect_alike(description);
    }

    /// Makes the next cut an image. A binding calls it before it sends bytes that need not repeat, such as padding.
    #[doc(hidden)]
    pub fn skip_journal(&mut self) {
        if !self.rounds.links.journal.is_replaying() {
            self.rounds.links.journal.abandon();
        }
    }

    /// For a binding: [`fail`](Self::fail) from within a step, which has only borrowed the world.
    #[doc(hidden)]
    pub fn report_failure(&mut self, error: Error) -> Error {
        self.is_finished = true;
        let cause = self.rounds.links.failure_of_storage();
        self.rounds.links.fail(cause.unwrap_or(error))
    }
}
