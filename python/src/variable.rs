//! Any object that can be pickled, as declared state.
//!
//! Between steps, no name of the program leads to a variable's object, in the first run as in a resumed one.

use std::sync::{Arc, Mutex, OnceLock};

use hashferry::{Kind, Result, Variable};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyType};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_128;

use crate::borrows::{StepBorrows, locked};
use crate::compare::digest;
use crate::error::{UsageError, ensure, in_python, raise};
use crate::parts::Lease;
use crate::pickle::{VALUES, dumps, is_as_good_as_a_copy, loads};
use crate::world::PyWorld;

/// What the library holds. It is stored as a pickle.
struct Value {
    form: Form,
    /// A resize knows a build's input by its pickle, so that must stay the same while the value does.
    alias: Mutex<Option<Alias>>,
    /// It is kept for as long as the form is, since each step that asks for a shared variable ends with a comparison.
    digest: OnceLock<u64>,
}

enum Form {
    /// A commit's pickle, which may be an earlier release's.
    Saved(Py<PyBytes>),
    Pickle(Py<PyBytes>),
    /// It is as good as a copy, which spares each step one.
    Object(Py<PyAny>),
}

/// A commit's pickle of a value that now pickles otherwise.
struct Alias {
    saved: Py<PyBytes>,
    /// The hash of the pickle that it stands for.
    hash: u128,
}

impl From<Form> for Value {
    fn from(form: Form) -> Self {
        Self { form, alias: Mutex::default(), digest: OnceLock::new() }
    }
}

impl Form {
    fn copy_of(object: Bound<'_, PyAny>) -> PyResult<Self> {
        Ok(if is_as_good_as_a_copy(&object)? {
            Self::Object(object.unbind())
        } else {
            Self::Pickle(dumps(&object)?.unbind())
        })
    }

    fn clone_ref(&self, py: Python<'_>) -> Self {
        match self {
            Self::Saved(pickle) => Self::Saved(pickle.clone_ref(py)),
            Self::Pickle(pickle) => Self::Pickle(pickle.clone_ref(py)),
            Self::Object(object) => Self::Object(object.clone_ref(py)),
        }
    }

    fn pickle<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
        match self {
            Self::Saved(pickle) | Self::Pickle(pickle) => Ok(pickle.bind(py).clone()),
            Self::Object(object) => dumps(object.bind(py)),
        }
    }

    fn object<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        match self {
            Self::Saved(pickle) => py.import(VALUES)?.call_method1("loads_saved", (pickle,)),
            Self::Pickle(pickle) => loads(pickle.bind(py)),
            Self::Object(object) => Ok(object.bind(py).clone()),
        }
    }
}

impl Value {
    fn copy_of(object: Bound<'_, PyAny>) -> PyResult<Self> {
        Form::copy_of(object).map(Self::from)
    }

    fn object<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.form.object(py)
    }

    fn pickle<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyBytes>> {
        let pickle = self.form.pickle(py)?;
        let mut alias = locked(&self.alias);
        alias.take_if(|alias| alias.hash != xxh3_128(pickle.as_bytes()));
        Ok(alias.as_ref().map_or(pickle, |alias| alias.saved.bind(py).clone()))
    }

    fn digest(&self) -> u64 {
        *self.digest.get_or_init(|| in_python(|py| digest(&self.object(py)?)))
    }

    fn add(&mut self, other: &Self) -> Result<()> {
        *self = in_python(|py| {
            Self::copy_of(py.import(VALUES)?.call_method1("add_shares", (self.object(py)?, other.object(py)?))?)
        });
        Ok(())
    }

    fn clear(&mut self) -> Result<()> {
        *self = in_python(|py| Self::copy_of(zero_like(&self.object(py)?)?));
        Ok(())
    }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        in_python(|py| Ok(to.serialize_bytes(self.pickle(py)?.as_bytes())))
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from)
            .map(|bytes| Form::Saved(Python::attach(|py| PyBytes::new(py, bytes).unbind())).into())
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
    borrows: Arc<StepBorrows>,
    lent: Mutex<Option<Lent>>,
}

/// What the step under way has, once it has asked.
struct Lent {
    object: Py<PyAny>,
    /// If it got a copy, the hash of that copy's own pickle.
    unchanged: Option<u128>,
}

impl PyVariable {
    fn declare(world: &PyWorld, name: &str, initial: &Bound<'_, PyAny>, kind: Kind<Value>) -> PyResult<Self> {
        // What cannot be saved and read back should fail at once.
        let copy = initial.py().import(VALUES)?.call_method1("copied", (initial,))?;
        let (value, is_sum) = (Value::copy_of(copy)?, matches!(kind, Kind::Sum { .. }));
        let (part, _lease) = world
            .declare_part(initial.py(), name, |world| Variable::of_kind(world, name, value, kind).map(Arc::new))?;
        Ok(Self { part, _lease, name: name.to_owned(), is_sum, borrows: world.borrows.clone(), lent: Mutex::default() })
    }

    fn is_read_only(&self) -> bool {
        self.part.is_read_only() || self.borrows.are_read_only()
    }

    pub fn take_back(&self, py: Python<'_>) -> PyResult<()> {
        let Some(Lent { object, unchanged }) = locked(&self.lent).take() else { return Ok(()) };
        let (object, is_unchanged) = (object.into_bound(py), |pickle: &[u8]| unchanged == Some(xxh3_128(pickle)));
        if self.is_read_only() {
            ensure!(
                is_unchanged(dumps(&object)?.as_bytes()),
                UsageError,
                "{:?} was changed by code that may only read, such as a `build` or a function that gives a tape an \
                 array; do that in a `once`",
                self.name
            );
            return Ok(());
        }
        if self.is_sum {
            zero_like(&object)?;
        }
        // Freeing an object may run any code, so that waits until the borrow has ended.
        let replace = |value| self.part.try_write().map(|mut held| std::mem::replace(&mut *held, value)).map_err(raise);
        // The library's own reference must not count as the program's.
        let Value { form: earlier, mut alias, digest } = replace(Form::Object(py.None()).into())?;
        let earlier = Some(earlier).filter(|_| unchanged.is_some());
        let form = match (Form::copy_of(object)?, earlier, unchanged) {
            // Each further copy of a set could have another order.
            (Form::Pickle(pickle), Some(earlier), _) if is_unchanged(pickle.as_bytes(py)) => {
                return replace(Value { form: earlier, alias, digest }).map(drop);
            }
            (form, Some(Form::Saved(saved)), Some(hash)) if hash != xxh3_128(saved.as_bytes(py)) => {
                alias = Mutex::new(Some(Alias { saved, hash }));
                form
            }
            (form, ..) => form,
        };
        replace(Value { form, alias, digest: OnceLock::new() }).map(drop)
    }
}

#[pymethods]
impl PyVariable {
    #[classmethod]
    fn shared(_class: &Bound<'_, PyType>, world: &PyWorld, name: &str, initial: &Bound<'_, PyAny>) -> PyResult<Self> {
        Self::declare(world, name, initial, Kind::Shared { digest: Value::digest })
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
        // Nothing shows whether the step will change the object, so it counts as written.
        let is_read_only = variable.is_read_only();
        let held = match is_read_only {
            true => variable.part.try_read().map_err(raise)?.form.clone_ref(py),
            false => variable.part.try_write().map_err(raise)?.form.clone_ref(py),
        };
        if let Some(lent) = &*locked(&variable.lent) {
            return Ok(lent.object.bind(py).clone());
        }
        let object = match held {
            Form::Object(_) if is_read_only => loads(&held.pickle(py)?)?,
            _ => held.object(py)?,
        };
        let is_copy = is_read_only || !matches!(held, Form::Object(_));
        let unchanged = if is_copy { Some(xxh3_128(dumps(&object)?.as_bytes())) } else { None };
        variable.borrows.lend_variable(this);
        // Another thread of the step may have asked meanwhile.
        let mut lent = locked(&variable.lent);
        Ok(lent.get_or_insert_with(|| Lent { object: object.clone().unbind(), unchanged }).object.bind(py).clone())
    }

    #[setter]
    fn set_value(this: &Bound<'_, Self>, mut object: Py<PyAny>) -> PyResult<()> {
        drop(this.get().part.try_write().map_err(raise)?);
        match &mut *locked(&this.get().lent) {
            Some(lent) => std::mem::swap(&mut lent.object, &mut object),
            none => {
                *none = Some(Lent { object, unchanged: None });
                this.get().borrows.lend_variable(this);
            }
        }
        Ok(())
    }
}
