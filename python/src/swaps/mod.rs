//! Refusing a step that swaps the program's names for declared state, as `old, new = new, old` does.
//!
//! A resumed run skips that step, and so would go on with the names the other way round. A step that also has a lasting
//! name for each handle may be choosing among them, and passes.

mod search;

use std::collections::HashSet;

use pyo3::prelude::*;

use self::search::{Place, search};
use crate::error::UsageError;

/// The places that lead from a step's function to handles, as they were before the step.
///
/// It forgets all once a place has changed, so it keeps nothing alive that the program has dropped.
#[derive(Default)]
pub struct Names(Option<Vec<Place>>);

impl Names {
    pub fn around<T>(&mut self, step: &Bound<'_, PyAny>, run: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
        let places = self.0.take().map_or_else(|| search(step), Ok)?;
        let result = run()?;
        if places.iter().all(|place| place.is_unchanged(step.py())) {
            self.0 = Some(places);
        } else if has_swapped(step.py(), &places, &search(step)?) {
            return Err(UsageError::new_err(
                "a step has swapped names that lead to declared state, as in `old, new = new, old`. A resumed job would \
                 skip that. Copy the values instead, or choose among them by the step's number",
            ));
        }
        Ok(result)
    }
}

/// Whether a handle with no lasting name has lost all its places, and another has taken one of them.
fn has_swapped(py: Python<'_>, before: &[Place], after: &[Place]) -> bool {
    let (unchanged, mut lasting) =
        (Vec::from_iter(before.iter().filter(|place| place.is_unchanged(py))), HashSet::from([0]));
    while unchanged.iter().filter(|place| lasting.contains(&place.from) && lasting.insert(place.to)).count() > 0 {}
    let handles = || before.iter().filter(|place| place.has_handle);
    let is_same = |one: &Place, other: &Place| one.value.is(&other.value);
    let heir = |place: &Place| after.iter().find(|other| other.has_handle && other.path == place.path);
    handles().filter(|place| !lasting.contains(&place.to)).any(|place| {
        let mut own_places = handles().filter(|other| is_same(place, other));
        heir(place).is_some_and(|heir| handles().any(|known| is_same(known, heir)))
            && after.iter().any(|other| is_same(place, other))
            && !own_places.any(|own| heir(own).is_some_and(|heir| is_same(own, heir)))
    })
}
