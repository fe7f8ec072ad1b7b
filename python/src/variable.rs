//! Any object as declared state.

use hashferry::Variable;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::abandon;
use crate::world::PyWorld;

struct Pickled(Py<PyAny>);

fn pickle<'py>(object: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyBytes>> {
    Ok(object.py().import("pickle")?.call_method1("dumps", (object,))?.cast_into()?)
}

impl Serialize for Pickled {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Python::attach(|py| {
            to.serialize_bytes(pickle(self.0.bind(py)).unwrap_or_else(|error| abandon(error)).as_bytes())
        })
    }
}

impl<'de> Deserialize<'de> for Pickled {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(from)?;
        let load =
            |py: Python<'_>| Ok(py.import("pickle")?.call_method1("loads", (PyBytes::new(py, bytes),))?.unbind());
        Ok(Self(Python::attach(load).unwrap_or_else(|error| abandon(error))))
    }
}

#[pyclass(frozen, generic, name = "Variable", module = "hashferry")]
pub struct PyVariable(Variable<Pickled>);

#[pymethods]
impl PyVariable {
    #[new]
    fn new(world: &PyWorld, name: &str, initial: Bound<'_, PyAny>) -> PyResult<Self> {
        // What cannot be saved should fail at once, and also in a job that stores nothing.
        pickle(&initial)?;
        let (py, initial) = (initial.py(), Pickled(initial.unbind()));
        world.call(py, |world| Variable::declare(world, name, initial)).map(Self)
    }

    #[getter]
    fn value(&self, py: Python<'_>) -> Py<PyAny> {
        self.0.update(|object| object.0.clone_ref(py))
    }

    #[setter]
    fn set_value(&self, value: Py<PyAny>) {
        // Dropping the old object may run Python code, so that waits until the borrow has ended.
        drop(self.0.update(|object| std::mem::replace(&mut object.0, value)));
    }
}
