//! Work that leaves the ranks out of step if it is half done. After that the world sends and commits nothing.

use std::panic::{self, AssertUnwindSafe};

use super::Links;
use crate::{Error, Result};

/// The first piece of such work that failed.
pub(crate) struct Failure {
    what: &'static str,
    cause: String,
    lack: Option<Lack>,
}

/// Causes that are no mistake of the solver's.
#[derive(Clone, Copy, PartialEq)]
enum Lack {
    Memory,
    Disk,
    SoundBytes,
}

impl Failure {
    /// What every later call returns. A [`Lack`] still ends the attempt in its own way.
    #[cold]
    pub fn error(&self) -> Error {
        let Self { what, cause, lack } = self;
        match lack {
            Some(Lack::Memory) => Error::Budget(cause.clone()),
            Some(Lack::Disk) => Error::Storage(cause.clone()),
            Some(Lack::SoundBytes) => Error::Damaged(cause.clone()),
            None => Error::Usage(format!("{what} has failed, so the solver cannot go on: {cause}")),
        }
    }
}

/// Runs `work` on whatever holds the `links`. It must succeed for those to go on, so check arguments before it.
pub fn all_or_fail<H, T>(
    holder: &mut H,
    links: impl Fn(&mut H) -> &mut Links,
    what: &'static str,
    work: impl FnOnce(&mut H) -> Result<T>,
) -> Result<T> {
    links(holder).check_nothing_has_failed()?;
    let outcome = panic::catch_unwind(AssertUnwindSafe(|| work(holder)));
    match &outcome {
        Ok(Ok(_)) => {}
        Ok(Err(error)) => links(holder).note_failure(what, Some(error)),
        Err(_) => links(holder).note_failure(what, None),
    }
    outcome.unwrap_or_else(|cause| panic::resume_unwind(cause))
}

impl Links {
    /// The first failure, if a disk or damage caused it. A program in another language hands back only the text of that.
    pub fn failure_of_storage(&self) -> Option<Error> {
        let failure = self.failure.as_ref()?;
        matches!(failure.lack?, Lack::Disk | Lack::SoundBytes).then(|| failure.error())
    }

    /// Work without an error has panicked.
    #[cold]
    fn note_failure(&mut self, what: &'static str, error: Option<&Error>) {
        self.failure.get_or_insert_with(|| Failure {
            what,
            cause: error.map_or_else(|| "it panicked".to_owned(), Error::to_string),
            lack: match error {
                Some(Error::Budget(_)) => Some(Lack::Memory),
                Some(Error::Storage(_)) => Some(Lack::Disk),
                Some(Error::Damaged(_)) => Some(Lack::SoundBytes),
                _ => None,
            },
        });
    }
}
