//! Any object as declared state. A `Holder` of `_objects.py` has it, and watches the objects that it has left.

use hashferry::{Declared, Error, Likeness, Part, Result, Save, Saved, World};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::{abandon, raise};
use crate::world::{PyWorld, Session};

/// A pickle, as it is stored.
struct Pickled(Vec<u8>);

impl Serialize for Pickled {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Pickled {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from).map(|bytes| Self(bytes.to_vec()))
    }
}

/// A digest that does not depend on the order within sets, which differs between processes.
pub fn digest_of_pickle(pickle: &[u8]) -> u64 {
    in_python(|py| {
        py.import("hashferry._digest")?.call_method1("digest_of_pickle", (PyBytes::new(py, pickle),))?.extract()
    })
}

/// Where the pieces of the first value now lie, as `_objects.py` has it.
type Paths = Vec<(u64, u64)>;

fn paths_region(name: &str) -> String {
    format!("paths of {name}")
}

/// Earlier releases saved no paths.
fn read(name: &str, saved: &mut Saved<'_>) -> Result<(Pickled, Paths)> {
    let pickled = saved.value(name)?.ok_or_else(|| Error::Usage(format!("{name:?} was never saved")))?;
    let paths = if saved.has(&paths_region(name))? { saved.value(&paths_region(name))? } else { None };
    Ok((pickled, paths.unwrap_or_default()))
}

fn in_python<T>(work: impl FnOnce(Python<'_>) -> PyResult<T>) -> T {
    Python::attach(work).unwrap_or_else(|error| abandon(error))
}

struct Object {
    holder: Py<PyAny>,
}

impl Object {
    fn image(&self) -> (Pickled, Paths) {
        let (pickle, paths) = in_python(|py| self.holder.call_method0(py, "save")?.extract(py));
        (Pickled(pickle), paths)
    }

    fn put_back(&self, (pickled, paths): (Pickled, Paths)) {
        in_python(|py| {
            let bytes = PyBytes::new(py, &pickled.0);
            // This makes room for the copy of an array.
            drop(pickled);
            self.holder.call_method1(py, "restore", (bytes, paths)).map(drop)
        });
    }
}

impl Part for Object {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        let (pickled, paths) = self.image();
        save.value(name, &pickled).value(&paths_region(name), &paths);
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        read(name, saved).map(|image| self.put_back(image))
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        let form = |(pickled, _): &(Pickled, Paths)| digest_of_pickle(&pickled.0).to_le_bytes().to_vec();
        world.inherit_shared(name, &form(&self.image()), |old| read(name, old), form).map(|image| self.put_back(image))
    }

    fn arrive(&mut self) {
        in_python(|py| self.holder.call_method0(py, "arrive").map(drop));
    }

    fn copy(&self, most_bytes: usize) -> Option<Vec<u8>> {
        let copy = |py: Python<'_>| self.holder.call_method1(py, intern!(py, "copy"), (most_bytes,))?.extract(py);
        // An object may also be unfit to pickle where no safe point falls.
        Python::attach(copy).ok()
    }

    fn rewind(&mut self, copy: &[u8]) -> bool {
        in_python(|py| self.holder.call_method1(py, "rewind", (PyBytes::new(py, copy),)).map(|_| true))
    }

    fn is_named_by_build(&self, was_rewound: bool) -> bool {
        in_python(|py| self.holder.call_method1(py, "is_named_by_build", (was_rewound,))?.extract(py))
    }

    fn likeness(&self) -> Option<Likeness> {
        Some(Likeness::Whole(digest_of_pickle(&self.image().0.0)))
    }
}

impl Session {
    fn holders<'py>(&mut self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let holders = match self.holders.take() {
            Some(holders) => holders,
            None => py.import("hashferry._objects")?.call_method1("Holders", (self.world()?.rank(),))?.unbind(),
        };
        Ok(self.holders.insert(holders).bind(py).clone())
    }

    /// Tells the variables of the function of the section that is about to begin, or of none.
    pub fn announce(&self, py: Python<'_>, step: Option<&Bound<'_, PyAny>>) -> PyResult<()> {
        self.holders.iter().try_for_each(|holders| holders.setattr(py, intern!(py, "function"), step))
    }

    /// Calls a method of `Holders`. If that finds a mistake, the world is of no further use.
    pub fn tell_variables(&mut self, method: &Bound<'_, PyString>) -> PyResult<()> {
        let (py, Some(holders)) = (method.py(), &self.holders) else { return Ok(()) };
        holders.call_method0(py, method).map(drop).map_err(|error| self.failure.insert(error).clone_ref(py))
    }
}

#[pyclass(frozen, generic, name = "Variable", module = "hashferry")]
pub struct PyVariable {
    part: Declared<Object>,
}

impl PyVariable {
    /// Calls on it may run any Python code, so they wait until the borrow has ended.
    fn holder<'py>(&self, py: Python<'py>) -> Bound<'py, PyAny> {
        self.part.read().holder.bind(py).clone()
    }
}

#[pymethods]
impl PyVariable {
    #[new]
    fn new(world: Bound<'_, PyWorld>, name: &str, initial: Bound<'_, PyAny>) -> PyResult<Self> {
        let (py, mut session) = (world.py(), world.get().session_to_declare(world.py())?);
        let holder = session.holders(py)?.call_method1("declare", (name, initial))?;
        let object = Object { holder: holder.unbind() };
        Ok(Self { part: session.call(py, |world| Declared::new(world, name, object))? })
    }

    #[getter]
    fn value<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.holder(py).call_method0(intern!(py, "get"))
    }

    #[setter]
    fn set_value(&self, value: Bound<'_, PyAny>) -> PyResult<()> {
        let holder = self.part.measure().map_err(raise)?.holder.bind(value.py()).clone();
        holder.setattr(intern!(value.py(), "value"), value)
    }
}
