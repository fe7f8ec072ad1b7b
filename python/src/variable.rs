//! Any object that can be pickled, as declared state.
//!
//! Between steps, no name of the program leads to a variable's object, in the first run as in a resumed one.

use std::sync::{Arc, Mutex};

use hashferry::{Kind, Result, Variable};
use numpy::PyUntypedArray;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyDict, PyTuple, PyType};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::array::owns_its_elements;
use crate::compare::digest;
use crate::error::{PORTING, UsageError, ensure, in_python, raise};
use crate::loans::{Loans, locked};
use crate::parts::Lease;
use crate::pickle::{VALUES, dumps, is_as_good_as_a_copy, loads};
use crate::world::PyWorld;

/// What the library holds. Either is stored as a pickle.
enum Value {
    Pickle(Py<PyBytes>),
    /// It is as good as a copy, which spares each step one.
    Object(Py<PyAny>),
}

impl Value {
    fn copy_of(object: Bound<'_, PyAny>) -> PyResult<Self> {
        Ok(if is_as_good_as_a_copy(&object)? {
            Self::Object(object.unbind())
        } else {
            Self::Pickle(dumps(&object)?.unbind())
        })
    }

    fn clone_ref(&self, py: Python<'_>) -> Self {
        match self {
            Self::Pickle(pickle) => Self::Pickle(pickle.clone_ref(py)),
            Self::Object(object) => Self::Object(object.clone_ref(py)),
        }
    }

    fn pickle<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
        match self {
            Self::Pickle(pickle) => Ok(pickle.bind(py).clone()),
            Self::Object(object) => dumps(object.bind(py)),
        }
    }

    fn object<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        match self {
            Self::Pickle(pickle) => loads(pickle.bind(py)).and_then(|object| {
                // An earlier release's pickle of a long array gives a view, which could not be resized.
                let is_view = object.cast_exact::<PyUntypedArray>().is_ok_and(|array| !owns_its_elements(array));
                if is_view { object.call_method1("copy", ("K",)) } else { Ok(object) }
            }),
            Self::Object(object) => Ok(object.bind(py).clone()),
        }
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        in_python(|py| Ok(to.serialize_bytes(self.pickle(py)?.as_bytes())))
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from).map(|bytes| Self::Pickle(Python::attach(|py| PyBytes::new(py, bytes).unbind())))
    }
}

impl Value {
    fn digest(&self) -> u64 {
        in_python(|py| digest(&self.object(py)?))
    }

    fn add(&mut self, other: &Self) -> Result<()> {
        *self = in_python(|py| Self::copy_of(self.object(py)?.add(other.object(py)?)?));
        Ok(())
    }

    fn clear(&mut self) -> Result<()> {
        *self = in_python(|py| Self::copy_of(zero_like(&self.object(py)?)?));
        Ok(())
    }
}

fn zero_like<'py>(value: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    static ZERO_LIKE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    ZERO_LIKE.import(value.py(), VALUES, "zero_like")?.call1((value,))
}

#[pyclass(frozen, generic, name = "Variable", module = "hashferry")]
pub struct PyVariable {
    part: Arc<Variable<Value>>,
    _lease: Lease,
    name: String,
    is_sum: bool,
    loans: Arc<Loans>,
    /// The object that the step under way has, once it has asked.
    lent: Mutex<Option<Py<PyAny>>>,
}

impl PyVariable {
    fn declare(world: &PyWorld, name: &str, initial: &Bound<'_, PyAny>, kind: Kind<Value>) -> PyResult<Self> {
        // What cannot be saved and read back should fail at once.
        let (value, is_sum) = (Value::copy_of(loads(&dumps(initial)?)?)?, matches!(kind, Kind::Sum { .. }));
        let (part, _lease) = world
            .declare_part(initial.py(), name, |world| Variable::of_kind(world, name, value, kind).map(Arc::new))?;
        Ok(Self { part, _lease, name: name.to_owned(), is_sum, loans: world.loans.clone(), lent: Mutex::default() })
    }

    /// Gives the step this object, and returns the one that it had.
    fn lend(this: &Bound<'_, Self>, object: Bound<'_, PyAny>) -> Option<Py<PyAny>> {
        let earlier = locked(&this.get().lent).replace(object.unbind());
        if earlier.is_none() {
            this.get().loans.lend_variable(this);
        }
        earlier
    }

    pub fn take_back(&self, py: Python<'_>) -> PyResult<()> {
        let Some(object) = locked(&self.lent).take().map(|object| object.into_bound(py)) else { return Ok(()) };
        if self.part.is_read_only() {
            let (name, held) = (&self.name, self.part.try_read().map_err(raise)?.clone_ref(py));
            let is_same = digest(&object)? == digest(&loads(&held.pickle(py)?)?)?;
            ensure!(is_same, UsageError, "a step that may only read, such as a `build`, has changed {name:?}");
            return Ok(());
        }
        if self.is_sum {
            zero_like(&object)?;
        }
        // Freeing an object may run any code, so that waits until the borrow has ended.
        let replace = |value| self.part.try_write().map(|mut held| std::mem::replace(&mut *held, value)).map_err(raise);
        // The library's own reference must not count as the program's.
        replace(Value::Object(py.None()))?;
        replace(Value::copy_of(object)?).map(drop)
    }
}

#[pymethods]
impl PyVariable {
    #[new]
    #[pyo3(signature = (*_arguments, **_keywords))]
    fn new(_arguments: &Bound<'_, PyTuple>, _keywords: Option<&Bound<'_, PyDict>>) -> PyResult<Self> {
        Err(PyTypeError::new_err(format!(
            "a variable says what the ranks hold: `Variable.shared(world, name, initial)` if all hold the same, \
             `Variable.sum(...)` if each holds a part of a sum, or else `Variable.own(...)`. {PORTING}"
        )))
    }

    #[classmethod]
    fn shared(_class: &Bound<'_, PyType>, world: &PyWorld, name: &str, initial: &Bound<'_, PyAny>) -> PyResult<Self> {
        Self::declare(world, name, initial, Kind::SharedSparsely { digest: Value::digest })
    }

    #[classmethod]
    fn sum(_class: &Bound<'_, PyType>, world: &PyWorld, name: &str, initial: &Bound<'_, PyAny>) -> PyResult<Self> {
        zero_like(initial)?;
        Self::declare(world, name, initial, Kind::Sum { add: Value::add, clear: Value::clear })
    }

    #[classmethod]
    fn own(_class: &Bound<'_, PyType>, world: &PyWorld, name: &str, initial: &Bound<'_, PyAny>) -> PyResult<Self> {
        Self::declare(world, name, initial, Kind::Own)
    }

    #[getter]
    fn value<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        let (py, variable) = (this.py(), this.get());
        let lent = || locked(&variable.lent).as_ref().map(|object| object.bind(py).clone());
        // Nothing shows whether the step will change the object, so it counts as written.
        let is_read_only = variable.part.is_read_only();
        let held = match is_read_only {
            true => variable.part.try_read().map_err(raise)?.clone_ref(py),
            false => variable.part.try_write().map_err(raise)?.clone_ref(py),
        };
        if let Some(object) = lent() {
            return Ok(object);
        }
        let object = if is_read_only { loads(&held.pickle(py)?)? } else { held.object(py)? };
        // Another thread of the step may have asked meanwhile.
        Ok(lent().unwrap_or_else(|| {
            Self::lend(this, object.clone());
            object
        }))
    }

    #[setter]
    fn set_value(this: &Bound<'_, Self>, value: Bound<'_, PyAny>) -> PyResult<()> {
        drop(this.get().part.try_write().map_err(raise)?);
        Self::lend(this, value);
        Ok(())
    }
}
