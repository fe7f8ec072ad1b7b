//! A tape's calls are made between steps, where declared state is closed. So what they take from that is fetched within
//! the tape's own steps. A run that resumes among those fetches it again, so fetching may change nothing.

use std::ops::Deref;
use std::sync::OnceLock;

use hashferry::{Plain, Result, Source};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::array::Array;
use crate::error::{ensure, in_python};
use crate::keys::{PyColumn, PyKeys};
use crate::variable::PyVariable;
use crate::world::PyWorld;

type Check<'a> = &'a (dyn Fn(&Bound<'_, PyAny>) -> PyResult<Array> + Sync);

/// An array, or a table, column, variable or function that gives one.
pub struct Given<'a> {
    world: &'a PyWorld,
    object: Py<PyAny>,
    check: Check<'a>,
    array: OnceLock<Array>,
}

impl<'a> Given<'a> {
    /// A mere array is checked at once, so that a wrong one leaves the world usable.
    pub fn new(world: &'a PyWorld, object: &Bound<'_, PyAny>, check: Check<'a>) -> PyResult<Self> {
        ensure!(
            !object.cast::<PyColumn>().is_ok_and(|column| column.get().is_scratch()),
            PyValueError,
            "a scratch column holds nothing of earlier steps; give the column a name"
        );
        let is_fetched = object.is_callable()
            || object.is_instance_of::<PyKeys>()
            || object.is_instance_of::<PyColumn>()
            || object.is_instance_of::<PyVariable>();
        let array = if is_fetched { OnceLock::new() } else { check(object)?.into() };
        Ok(Self { world, object: object.clone().unbind(), check, array })
    }

    /// Call it within a step.
    pub fn array(&self) -> &Array {
        let fetch = |py: Python<'_>| self.world.borrows.lend_to_read(py, || (self.check)(&self.fetch_copy(py)?));
        self.array.get_or_init(|| in_python(fetch))
    }

    fn fetch_copy<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let borrowed = match self.object.bind(py) {
            keys if keys.is_instance_of::<PyKeys>() => return keys.call_method0("keys"),
            column if column.is_instance_of::<PyColumn>() => column.getattr("values")?,
            variable if variable.is_instance_of::<PyVariable>() => variable.getattr("value")?,
            function => function.call0()?,
        };
        py.import("numpy")?.call_method1("array", (borrowed,))
    }
}

impl<T: Plain> Source<T> for Given<'_> {
    fn open(&self) -> Result<Box<dyn Deref<Target = [T]> + '_>> {
        Ok(Box::new(self.array().elements()))
    }
}
