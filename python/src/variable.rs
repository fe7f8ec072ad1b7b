//! Any object as declared state. A `Holder` of `_objects.py` has it, and knows how to put a saved value back.

use hashferry::{Declared, Error, Likeness, Part, Result, Save, Saved, World};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::abandon;
use crate::world::PyWorld;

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

/// The pieces of a pickle that were pieces of the first object: the label and the number of each.
type Labels = Vec<(String, i64)>;

fn labels_region(name: &str) -> String {
    format!("labels of {name}")
}

fn read(name: &str, saved: &mut Saved<'_>) -> Result<(Pickled, Labels)> {
    let pickled = saved.value(name)?.ok_or_else(|| Error::Usage(format!("{name:?} was never saved")))?;
    if saved.has(&labels_region(name))? {
        return Ok((pickled, saved.value(&labels_region(name))?.unwrap_or_default()));
    }
    // An earlier format said only whether it still had the first object.
    let region = format!("first digest of {name}");
    let has_first = saved.has(&region)? && saved.value::<Vec<u8>>(&region)?.is_some_and(|digest| !digest.is_empty());
    Ok((pickled, has_first.then(|| (String::new(), 0)).into_iter().collect()))
}

fn in_python<T>(work: impl FnOnce(Python<'_>) -> PyResult<T>) -> T {
    Python::attach(work).unwrap_or_else(|error| abandon(error))
}

struct Object {
    holder: Py<PyAny>,
}

impl Object {
    fn image(&self) -> (Pickled, Labels) {
        in_python(|py| {
            let (pickle, labels): (Bound<'_, PyBytes>, _) = self.holder.bind(py).call_method0("save")?.extract()?;
            Ok((Pickled(pickle.as_bytes().to_vec()), labels))
        })
    }

    fn put_back(&self, (pickled, labels): (Pickled, Labels)) {
        in_python(|py| self.holder.call_method1(py, "restore", (PyBytes::new(py, &pickled.0), labels)).map(drop));
    }
}

impl Part for Object {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        let (pickled, labels) = self.image();
        save.value(name, &pickled).value(&labels_region(name), &labels);
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        read(name, saved).map(|image| self.put_back(image))
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        let form = |(pickled, _): &(Pickled, Labels)| digest_of_pickle(&pickled.0).to_le_bytes().to_vec();
        world.inherit_shared(name, &form(&self.image()), |old| read(name, old), form).map(|image| self.put_back(image))
    }

    fn settle(&mut self, is_arriving: bool) {
        in_python(|py| self.holder.call_method1(py, "settle", (is_arriving,)).map(drop));
    }

    fn pass_section(&mut self, was_skipped: bool) {
        in_python(|py| self.holder.call_method1(py, intern!(py, "pass_section"), (was_skipped,)).map(drop));
    }

    fn copy(&self, most_bytes: usize) -> Option<Vec<u8>> {
        let copy = |py: Python<'_>| self.holder.call_method0(py, intern!(py, "copy"))?.extract::<Vec<u8>>(py);
        // An object may well be unfit to pickle where no safe point falls.
        Python::attach(copy).ok().filter(|copy| copy.len() <= most_bytes)
    }

    fn rewind(&mut self, copy: &[u8]) -> bool {
        in_python(|py| self.holder.call_method1(py, "rewind", (PyBytes::new(py, copy),)).map(|_| true))
    }

    fn likeness(&self) -> Option<Likeness> {
        Some(Likeness::Whole(digest_of_pickle(&self.image().0.0)))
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
        let place = session.world()?.describe_place();
        let holder = py.import("hashferry._objects")?.call_method1("Holder", (name, initial, place))?;
        let object = Object { holder: holder.unbind() };
        Ok(Self { part: session.call(py, |world| Declared::new(world, name, object))? })
    }

    #[getter]
    fn value<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.holder(py).call_method0(intern!(py, "get"))
    }

    #[setter]
    fn set_value(&self, value: Bound<'_, PyAny>) -> PyResult<()> {
        self.holder(value.py()).call_method1(intern!(value.py(), "set"), (value,)).map(drop)
    }
}
