//! Code within a step that a resumed run calls again.

use crate::{Error, Result, World};

/// Calls `fetch`, and refuses it if it has changed declared state. It is for what an engine asks of the solver once in
/// each attempt, and not in each step. It reads all state twice, since C can write through any pointer.
pub fn fetch_without_change<T>(world: &World, fetch: impl FnOnce() -> Result<T>) -> Result<T> {
    let digests = || world.state.parts.digests(usize::MAX);
    let (before, fetched) = (digests()?, fetch()?);
    let Some((name, _)) = digests()?.into_iter().find(|part| !before.contains(part)) else { return Ok(fetched) };
    Err(Error::Usage(format!(
        "{name:?} was changed by a function that gives a tape an array, which may only read, since a resumed job calls \
         it again; do that in a `once`"
    )))
}
