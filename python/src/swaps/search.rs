//! What leads from a function to handles of declared state: its globals and cells, and the members of objects.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{
    PyBytes, PyCode, PyDict, PyFloat, PyFrozenSet, PyFunction, PyInt, PyList, PyModule, PySet, PyString, PyTuple,
    PyType,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::keys::{PyColumn, PyKeys};
use crate::propagator::PyPropagator;
use crate::shelf::PyShelf;
use crate::tape::{PyAddTape, PyKernelPairing, PyPairTape, PyPairing};
use crate::variable::PyVariable;

/// The search opens so many objects, those in short containers first. A longer container is taken for data.
const MOST_OBJECTS: usize = 512;

/// A reference from one object to another. The function itself has the number 0.
pub struct Place {
    pub from: usize,
    pub to: usize,
    /// Stands for the keys that lead here from the function.
    pub path: u64,
    pub value: Py<PyAny>,
    /// The value is one.
    pub has_handle: bool,
    holder: Py<PyAny>,
    key: Key,
}

enum Key {
    Item(Py<PyAny>),
    /// Its place among the holder's members.
    Member(usize),
    /// The same, in a holder that does not change.
    Fixed(usize),
}

impl Place {
    pub fn is_unchanged(&self, py: Python<'_>) -> bool {
        let holder = self.holder.bind(py);
        let now = match &self.key {
            Key::Item(key) => holder.cast::<PyDict>().ok().and_then(|dict| dict.get_item(key).ok()?),
            Key::Member(place) => members(holder).and_then(|members| members.get_item(*place)).ok(),
            Key::Fixed(_) => return true,
        };
        now.is_some_and(|now| now.is(&self.value))
    }
}

/// The places on the ways from a function to handles.
pub fn search(step: &Bound<'_, PyAny>) -> PyResult<Vec<Place>> {
    let mut search = Search::default();
    search.number_of(step, 0, 1);
    for _ in 0..MOST_OBJECTS {
        let Some(Reverse((_, number))) = search.unopened.pop() else { break };
        search.open(number)?;
    }
    let mut leads_to_handle = vec![false; search.objects.len()];
    let mut spread = |place: &&Place| {
        let leads = place.has_handle || leads_to_handle[place.to];
        leads && !std::mem::replace(&mut leads_to_handle[place.from], true)
    };
    while search.places.iter().rev().filter(&mut spread).count() > 0 {}
    search.places.retain(|place| place.has_handle || leads_to_handle[place.to]);
    Ok(search.places)
}

#[derive(Default)]
struct Search<'py> {
    objects: Vec<Found<'py>>,
    /// By address.
    numbers: HashMap<usize, usize>,
    /// Each number after its rarity.
    unopened: BinaryHeap<Reverse<(usize, usize)>>,
    places: Vec<Place>,
}

#[derive(Clone)]
struct Found<'py> {
    object: Bound<'py, PyAny>,
    path: u64,
    /// The product of the lengths of the containers on the way.
    rarity: usize,
}

impl<'py> Search<'py> {
    fn number_of(&mut self, object: &Bound<'py, PyAny>, path: u64, rarity: usize) -> usize {
        *self.numbers.entry(object.as_ptr().addr()).or_insert_with(|| {
            self.unopened.extend((!is_handle(object)).then_some(Reverse((rarity, self.objects.len()))));
            self.objects.push(Found { object: object.clone(), path, rarity });
            self.objects.len() - 1
        })
    }

    fn open(&mut self, number: usize) -> PyResult<()> {
        let Found { object, path, rarity } = self.objects[number].clone();
        let references = references(&object)?;
        let count = references.len();
        let rarity = rarity.saturating_mul(count + 1);
        for (holder, key, value) in references {
            if is_passed_over(&value) {
                continue;
            }
            let name = match &key {
                Key::Item(key) => name_of(key.bind(object.py()))?,
                // Members move up or down when an attribute comes or goes, and that is no swap.
                Key::Member(place) => ((count as u64) << 32) + *place as u64,
                Key::Fixed(place) => *place as u64,
            };
            let path = xxh3_64_with_seed(&name.to_le_bytes(), path);
            let (to, has_handle) = (self.number_of(&value, path, rarity), is_handle(&value));
            self.places.push(Place {
                from: number,
                to,
                path,
                value: value.unbind(),
                has_handle,
                holder: holder.unbind(),
                key,
            });
        }
        Ok(())
    }
}

/// Each with its holder and its key there.
type References<'py> = Vec<(Bound<'py, PyAny>, Key, Bound<'py, PyAny>)>;

fn references<'py>(object: &Bound<'py, PyAny>) -> PyResult<References<'py>> {
    let py = object.py();
    let numbered = |values: Vec<Bound<'py, PyAny>>, key: fn(usize) -> Key| -> References<'py> {
        values.into_iter().enumerate().map(|(place, value)| (object.clone(), key(place), value)).collect()
    };
    if object.is_instance_of::<PyFunction>() {
        let names = [intern!(py, "__closure__"), intern!(py, "__defaults__"), intern!(py, "__kwdefaults__")];
        let mut found =
            numbered(names.into_iter().map(|name| object.getattr(name)).collect::<PyResult<_>>()?, Key::Fixed);
        let globals = object.getattr(intern!(py, "__globals__"))?.cast_into::<PyDict>()?;
        if !is_of_library(globals.get_item(intern!(py, "__name__"))?) {
            add_globals(&globals, &object.getattr(intern!(py, "__code__"))?, &mut found)?;
        }
        Ok(found)
    } else if let Ok(dict) = object.cast::<PyDict>() {
        // What a class's constructor names is no name of its other methods.
        let constructor = dict.get_item(intern!(py, "__init__"))?;
        let items = dict.iter().filter(|(_, value)| constructor.as_ref().is_none_or(|other| !other.is(value)));
        Ok(items.map(|(key, value)| (object.clone(), Key::Item(key.unbind()), value)).collect())
    } else if let Ok(class) = object.cast::<PyType>() {
        // The collector sees a class's own dict, and its bases.
        let parts =
            members(class)?.iter().filter(|part| part.is_instance_of::<PyDict>() || part.is_instance_of::<PyType>());
        Ok(numbered(parts.collect(), Key::Fixed))
    } else {
        let key = if object.is_instance_of::<PyTuple>() { Key::Fixed } else { Key::Member };
        Ok(numbered(members(object)?.iter().collect(), key))
    }
}

/// Those that the code names, or the code of a function within it. What it names in a module counts too.
fn add_globals<'py>(
    globals: &Bound<'py, PyDict>,
    code: &Bound<'py, PyAny>,
    found: &mut References<'py>,
) -> PyResult<()> {
    let py = code.py();
    let names = code.getattr(intern!(py, "co_names"))?.cast_into::<PyTuple>()?;
    let mut spaces = vec![globals.clone()];
    for place in 0.. {
        let Some(space) = spaces.get(place).cloned() else { break };
        for name in &names {
            let Some(value) = space.get_item(&name)? else { continue };
            match value.cast::<PyModule>().map(|module| module.dict()) {
                Ok(module) if spaces.iter().any(|known| known.is(&module)) => {}
                Ok(module) if is_of_library(module.get_item(intern!(py, "__name__"))?) => {}
                Ok(module) => spaces.push(module),
                Err(_) => found.push((space.clone().into_any(), Key::Item(name.unbind()), value)),
            }
        }
    }
    let constants = code.getattr(intern!(py, "co_consts"))?.cast_into::<PyTuple>()?;
    let mut inner = constants.iter().filter(|constant| constant.is_instance_of::<PyCode>());
    inner.try_for_each(|code| add_globals(globals, &code, found))
}

/// Whether a module of this name is one whose globals hold no solver's handles.
fn is_of_library(name: Option<Bound<'_, PyAny>>) -> bool {
    static STANDARD: PyOnceLock<Py<PyFrozenSet>> = PyOnceLock::new();
    let Some(name) = name.and_then(|name| name.cast_into::<PyString>().ok()) else { return false };
    let (py, name) = (name.py(), name.to_string_lossy());
    let package = name.split('.').next().unwrap_or_default();
    ["numpy", "scipy", "hashferry"].contains(&package)
        || STANDARD.import(py, "sys", "stdlib_module_names").and_then(|all| all.contains(package)).unwrap_or(false)
}

/// Hashing any other key would run the program's code.
fn name_of(key: &Bound<'_, PyAny>) -> PyResult<u64> {
    let is_plain = key.is_exact_instance_of::<PyString>() || key.is_exact_instance_of::<PyInt>();
    Ok(if is_plain { key.hash()? as u64 } else { key.as_ptr().addr() as u64 })
}

/// What the collector sees in an object. That runs none of the program's code.
fn members<'py>(object: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyList>> {
    static REFERENTS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    Ok(REFERENTS.import(object.py(), "gc", "get_referents")?.call1((object,))?.cast_into()?)
}

fn is_handle(object: &Bound<'_, PyAny>) -> bool {
    object.cast::<PyColumn>().is_ok_and(|column| !column.get().is_scratch())
        || object.is_exact_instance_of::<PyVariable>()
        || object.is_exact_instance_of::<PyKeys>()
        || object.is_exact_instance_of::<PyShelf>()
        || object.is_exact_instance_of::<PyAddTape>()
        || object.is_exact_instance_of::<PyPairTape>()
        || object.is_exact_instance_of::<PyPairing>()
        || object.is_exact_instance_of::<PyKernelPairing>()
        || object.is_exact_instance_of::<PyPropagator>()
}

/// Whether it has no places in which to swap handles, or is too long to be anything but data.
fn is_passed_over(object: &Bound<'_, PyAny>) -> bool {
    static DEQUE: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    let is_container = || {
        object.is_instance_of::<PyList>()
            || object.is_instance_of::<PyTuple>()
            || object.is_instance_of::<PyDict>()
            || DEQUE.import(object.py(), "collections", "deque").is_ok_and(|deque| object.is_exact_instance(deque))
    };
    object.is_none()
        || object.is_instance_of::<PyFloat>()
        || object.is_instance_of::<PyInt>()
        || object.is_instance_of::<PyString>()
        || object.is_instance_of::<PyBytes>()
        || object.is_instance_of::<PySet>()
        || object.is_instance_of::<PyFrozenSet>()
        || object.is_instance_of::<PyModule>()
        || object.cast::<PyType>().is_ok_and(|class| is_of_library(class.module().ok().map(Bound::into_any)))
        || is_container() && object.len().map_or(true, |length| length > MOST_OBJECTS)
}
