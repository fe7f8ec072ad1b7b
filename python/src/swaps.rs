//! Refusing a step that swaps the program's names for declared state, as `old, new = new, old` does.
//!
//! A resumed run skips that step, and so would go on with the names the other way round. The names are whatever leads from
//! the step's function to a handle: its globals and cells, and the members of objects and containers.

use std::collections::HashMap;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{
    PyBytes, PyCode, PyDict, PyFloat, PyFrozenSet, PyFunction, PyInt, PyList, PyModule, PySet, PyString, PyTuple,
    PyType,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::UsageError;
use crate::keys::{PyColumn, PyKeys};
use crate::propagator::PyPropagator;
use crate::shelf::PyShelf;
use crate::tape::{PyAddTape, PyKernelPairing, PyPairTape, PyPairing};
use crate::variable::PyVariable;

/// The search goes outward from the step, and ends after so many objects. A longer container is taken for data.
const MOST_OBJECTS: usize = 512;

/// The places that lead to handles, as they were before the step.
///
/// It holds only what the step's function leads to, and forgets all once a place has changed. So it keeps nothing alive.
#[derive(Default)]
pub struct Names(Option<Vec<Place>>);

struct Place {
    holder: Py<PyAny>,
    key: Key,
    value: Py<PyAny>,
    /// Stands for the handles that are nearest to the value. Objects that only refer to a common owner have the same.
    handles: u64,
}

enum Key {
    Item(Py<PyAny>),
    /// Its place among the holder's members, and their number.
    Member(usize, usize),
    /// The holder cannot change.
    Fixed,
}

impl Names {
    pub fn around<T>(&mut self, step: &Bound<'_, PyAny>, run: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
        let places = self.0.take().map_or_else(|| Search::from(step), Ok)?;
        let result = run()?;
        let (mut moves, mut is_as_it_was) = (Vec::new(), true);
        for place in &places {
            let now = place.now(step.py())?;
            if now.as_ref().is_none_or(|now| !now.is(&place.value)) {
                is_as_it_was = false;
                let source = now.and_then(|now| places.iter().find(|other| now.is(&other.value)));
                moves.extend(source.map(|source| (place.handles, source.handles)).filter(|(from, to)| from != to));
            }
        }
        if has_cycle(moves) {
            return Err(UsageError::new_err(
                "a step has swapped names that lead to declared state, as in `old, new = new, old`. A resumed job would \
                 skip that. Copy the values instead, or choose by the step's number, with names that are the step's own",
            ));
        }
        self.0 = is_as_it_was.then_some(places);
        Ok(result)
    }
}

/// Whether some of the changed places have only traded their values.
fn has_cycle(mut moves: Vec<(u64, u64)>) -> bool {
    // What is left once no move leads out of the rest has a cycle.
    while let Some(end) = moves.iter().position(|(_, to)| moves.iter().all(|(from, _)| from != to)) {
        moves.swap_remove(end);
    }
    !moves.is_empty()
}

impl Place {
    fn now<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let holder = self.holder.bind(py);
        match &self.key {
            Key::Item(key) => holder.cast::<PyDict>()?.get_item(key),
            Key::Member(place, count) => {
                let members = members(holder)?;
                Ok(members.get_item(*place).ok().filter(|_| members.len() == *count))
            }
            Key::Fixed => Ok(Some(self.value.bind(py).clone())),
        }
    }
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
fn is_passed_over(object: &Bound<'_, PyAny>) -> PyResult<bool> {
    static DEQUE: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    let is_container = object.is_instance_of::<PyList>()
        || object.is_instance_of::<PyTuple>()
        || object.is_instance_of::<PyDict>()
        || object.is_exact_instance(DEQUE.import(object.py(), "collections", "deque")?);
    Ok(object.is_none()
        || object.is_instance_of::<PyFloat>()
        || object.is_instance_of::<PyInt>()
        || object.is_instance_of::<PyString>()
        || object.is_instance_of::<PyBytes>()
        || object.is_instance_of::<PySet>()
        || object.is_instance_of::<PyFrozenSet>()
        || object.is_instance_of::<PyType>()
        || object.is_instance_of::<PyModule>()
        || is_container && object.len().map_or(true, |length| length > MOST_OBJECTS))
}

#[derive(Default)]
struct Search<'py> {
    /// In the order in which they were found.
    objects: Vec<Bound<'py, PyAny>>,
    numbers: HashMap<usize, usize>,
    /// Each with the numbers of the objects that it leads from and to.
    places: Vec<(usize, usize, Place)>,
}

impl<'py> Search<'py> {
    fn from(step: &Bound<'py, PyAny>) -> PyResult<Vec<Place>> {
        let mut search = Self { objects: vec![step.clone()], ..Self::default() };
        search.numbers.insert(step.as_ptr().addr(), 0);
        let mut handles = Vec::new();
        while let Some(object) = search.objects.get(handles.len()).cloned() {
            let (number, is_handle) = (handles.len(), is_handle(&object));
            handles.push(is_handle.then_some(number as u64));
            if !is_handle {
                search.open(number, &object)?;
            }
        }
        // Each turn settles the objects that are one place further from a handle.
        loop {
            let mut next = handles.clone();
            for (from, to, _) in search.places.iter().filter(|(from, ..)| handles[*from].is_none()) {
                if let Some(own) = handles[*to] {
                    next[*from] = Some(xxh3_64_with_seed(&own.to_le_bytes(), next[*from].unwrap_or(0)));
                }
            }
            if std::mem::replace(&mut handles, next) == handles {
                break;
            }
        }
        let changeable = search.places.into_iter().filter(|(.., place)| !matches!(place.key, Key::Fixed));
        Ok(changeable.filter_map(|(_, to, place)| Some(Place { handles: handles[to]?, ..place })).collect())
    }

    fn open(&mut self, number: usize, object: &Bound<'py, PyAny>) -> PyResult<()> {
        let py = object.py();
        if object.is_instance_of::<PyFunction>() {
            for cell in object.getattr(intern!(py, "__closure__"))?.cast::<PyTuple>().into_iter().flatten() {
                self.add(number, object, Key::Fixed, cell)?;
            }
            for defaults in [intern!(py, "__defaults__"), intern!(py, "__kwdefaults__")] {
                self.add(number, object, Key::Fixed, object.getattr(defaults)?)?;
            }
            let (globals, code) =
                (object.getattr(intern!(py, "__globals__"))?, object.getattr(intern!(py, "__code__"))?);
            return self.add_globals(number, globals.cast()?, &code);
        }
        if let Ok(dict) = object.cast::<PyDict>() {
            return dict.iter().try_for_each(|(key, value)| self.add(number, object, Key::Item(key.unbind()), value));
        }
        let (members, is_fixed) = (members(object)?, object.is_instance_of::<PyTuple>());
        for (place, member) in members.iter().enumerate() {
            self.add(number, object, if is_fixed { Key::Fixed } else { Key::Member(place, members.len()) }, member)?;
        }
        Ok(())
    }

    /// Those that the code names, or the code of a function within it. A module's data count as globals too.
    fn add_globals(&mut self, number: usize, globals: &Bound<'py, PyDict>, code: &Bound<'py, PyAny>) -> PyResult<()> {
        let py = code.py();
        let names = code.getattr(intern!(py, "co_names"))?.cast_into::<PyTuple>()?;
        for name in &names {
            let Some(value) = globals.get_item(&name)? else { continue };
            let Ok(module) = value.cast::<PyModule>().map(|module| module.dict()) else {
                self.add(number, globals, Key::Item(name.unbind()), value)?;
                continue;
            };
            for name in &names {
                if let Some(value) = module.get_item(&name)?.filter(|value| !value.is_callable()) {
                    self.add(number, &module, Key::Item(name.unbind()), value)?;
                }
            }
        }
        let constants = code.getattr(intern!(py, "co_consts"))?.cast_into::<PyTuple>()?;
        let mut inner = constants.iter().filter(|constant| constant.is_instance_of::<PyCode>());
        inner.try_for_each(|code| self.add_globals(number, globals, &code))
    }

    fn add(&mut self, from: usize, holder: &Bound<'py, PyAny>, key: Key, value: Bound<'py, PyAny>) -> PyResult<()> {
        let (address, next) = (value.as_ptr().addr(), self.objects.len());
        if is_passed_over(&value)? || next >= MOST_OBJECTS && !self.numbers.contains_key(&address) {
            return Ok(());
        }
        let to = *self.numbers.entry(address).or_insert(next);
        if to == next {
            self.objects.push(value.clone());
        }
        self.places.push((from, to, Place { holder: holder.clone().unbind(), key, value: value.unbind(), handles: 0 }));
        Ok(())
    }
}
