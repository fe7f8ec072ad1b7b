//! Safe points and restoring.
//!
//! Each name is two regions: a pickled head that says what it is, and the bytes of an array or a table's keys. Names
//! that share something are pickled together, in the head of the first.

use std::cell::OnceCell;
use std::sync::Arc;

use hashferry::{Buffer, Element, Result, Save, Table, Untyped, World};
use numpy::{PyArrayDescr, PyUntypedArray};
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict};
use zerocopy::{FromBytes, IntoBytes};

use crate::array::Array;
use crate::error::{UsageError, ensure, in_python};
use crate::kept::Named;
use crate::pickle::loads;
use crate::shelf::PyShelf;
use crate::table::PyTable;
use crate::tape::{PyKernelPairing, PyPairing};
use crate::world::{PyWorld, Session};

const NAMES: &str = "hashferry._names";

const ARRAY: &str = "array";
const TABLE: &str = "table";
const SHELF: &str = "shelf";
const PAIRING: &str = "pairing";
const GROUP: &str = "group";
const MEMBER: &str = "member";

fn head_region(name: &str) -> String {
    format!("head of {name}")
}

fn body_region(name: &str) -> String {
    format!("body of {name}")
}

fn saved(world: &mut World, old_rank: Option<u32>) -> Result<hashferry::Saved<'_>> {
    match old_rank {
        Some(old_rank) => world.inherited(old_rank),
        None => Ok(world.saved()),
    }
}

fn read<T: Element>(world: &mut World, old_rank: Option<u32>, region: &str) -> Result<Buffer<T>> {
    saved(world, old_rank)?.array_or_empty(region)
}

/// A pairing of either class, and what it can come back as.
fn as_pairing<'a>(value: &'a Bound<'_, PyAny>) -> Option<(&'a dyn Named, String)> {
    if let Ok(pairing) = value.cast::<PyPairing>() {
        return Some((&pairing.get().kept, "Pairing".to_owned()));
    }
    let pairing = value.cast::<PyKernelPairing>().ok()?.get();
    Some((pairing.kept(), format!("KernelPairing of {}", pairing.dtype(value.py()))))
}

enum Body {
    Array(Array),
    Table(Arc<Table>),
    Part(Arc<dyn hashferry::Part>),
    None,
}

struct Saved {
    name: String,
    head: Vec<u8>,
    body: Body,
}

impl Saved {
    /// One that has no body has yet to get its head.
    fn new(name: String, value: &Bound<'_, PyAny>, is_appended: bool) -> PyResult<Self> {
        let py = value.py();
        // A subclass may hold more than its elements, such as a mask.
        let is_plain = value.get_type().is(py.get_type::<PyUntypedArray>());
        let (form, detail, body) = match (value.cast::<PyTable>(), Array::new("an appended array", value)) {
            (Ok(table), _) => {
                let table = table.try_borrow()?.table.clone();
                (TABLE, table.words().into_pyobject(py)?.into_any(), Body::Table(table))
            }
            _ if value.is_instance_of::<PyShelf>() => {
                let shelf = value.cast::<PyShelf>()?.get();
                (SHELF, shelf.dtype.bind(py).clone().into_any(), Body::Part(shelf.kept.undeclared(&name)?))
            }
            _ if as_pairing(value).is_some() => {
                let (pairing, kind) = as_pairing(value).expect("it was just now");
                (PAIRING, kind.into_pyobject(py)?.into_any(), Body::Part(pairing.undeclared(&name)?))
            }
            (_, Ok(array)) if is_plain => {
                let layout = (array.dtype(py), value.getattr("shape")?);
                (ARRAY, layout.into_pyobject(py)?.into_any(), Body::Array(array))
            }
            _ if is_appended => {
                let needed = "a Table, or a C-contiguous array of plain data";
                return Err(PyTypeError::new_err(format!("'{name}' can be appended only if it is {needed}")));
            }
            _ => return Ok(Self { name, head: Vec::new(), body: Body::None }),
        };
        let head = py.import("pickle")?.call_method1("dumps", ((form, detail),))?.extract()?;
        Ok(Self { name, head, body })
    }

    fn add_to<'a>(&'a self, save: &mut Save<'a>) {
        save.rewrite(&head_region(&self.name), &self.head);
        let body = match &self.body {
            Body::Part(part) => return part.save(&body_region(&self.name), save),
            Body::Array(array) => array.elements(),
            Body::Table(table) => table.keys().as_bytes(),
            Body::None => &[],
        };
        // The head has the type.
        let body = <[Untyped]>::ref_from_bytes(body).expect("any bytes will do");
        save.rewrite(&body_region(&self.name), body);
    }
}

/// What the solver named at a safe point.
struct State {
    rewritten: Option<Py<PyDict>>,
    appended: Option<Py<PyDict>>,
}

impl State {
    fn collect(&self, py: Python<'_>) -> PyResult<Vec<Saved>> {
        let (mut all, objects, mut tables) = (Vec::<Saved>::new(), PyDict::new(py), Vec::new());
        for (values, is_appended) in [(&self.rewritten, false), (&self.appended, true)] {
            for (name, value) in values.iter().flat_map(|values| values.bind(py).iter()) {
                let name: String = name.extract()?;
                ensure!(all.iter().all(|saved| saved.name != name), UsageError, "'{name}' is saved twice");
                if value.is_instance_of::<PyTable>()
                    || value.is_instance_of::<PyShelf>()
                    || as_pairing(&value).is_some()
                {
                    ensure!(
                        !tables.contains(&value.as_ptr()),
                        UsageError,
                        "'{name}' is a table, a shelf or a pairing that has another name too"
                    );
                    tables.push(value.as_ptr());
                } else {
                    objects.set_item(&name, &value)?;
                }
                all.push(Saved::new(name, &value, is_appended)?);
            }
        }
        let arrays = Vec::from_iter(all.iter().filter(|one| matches!(one.body, Body::Array(_))).map(|one| &one.name));
        let heads = py.import(NAMES)?.call_method1("heads", (objects, arrays))?.cast_into::<PyDict>()?;
        for saved in &mut all {
            if let Some(head) = heads.get_item(&saved.name)? {
                let has_body: bool;
                (saved.head, has_body) = head.extract()?;
                if !has_body {
                    saved.body = Body::None;
                }
            }
        }
        Ok(all)
    }
}

/// An array's dtype and shape.
type Layout<'py> = (Bound<'py, PyArrayDescr>, Vec<usize>);

impl Session {
    fn read_array<'py>(
        &mut self,
        name: &str,
        old_rank: Option<u32>,
        (dtype, shape): Layout<'py>,
    ) -> PyResult<Bound<'py, PyAny>> {
        // numpy must own the elements, or the solver could not resize the array as it could before.
        let py = dtype.py();
        let object = py.import("numpy")?.call_method1("empty", (shape, dtype))?;
        let (mut array, region) = (Array::writable("a saved array", &object)?, body_region(name));
        self.call(py, |world| saved(world, old_rank)?.read_into::<u8>(&region, 0, array.elements_mut()))?;
        Ok(object)
    }

    /// A member of the group in the head of `first`. The others wait in the session, which hands each out once.
    fn read_member<'py>(
        &mut self,
        py: Python<'py>,
        [first, name]: [&str; 2],
        old_rank: Option<u32>,
    ) -> PyResult<Bound<'py, PyAny>> {
        if let Some(group) = self.restored_groups.get(&old_rank).map(|group| group.bind(py))
            && group.contains(name)?
        {
            return group.call_method1("pop", (name,));
        }
        let head = self.call(py, |world| read::<u8>(world, old_rank, &head_region(first)))?;
        let (pickle, layouts): (Bound<'py, PyAny>, Vec<(String, Layout<'py>)>) =
            loads(&PyBytes::new(py, &head))?.get_item(1)?.extract()?;
        let hosts = layouts.into_iter().map(|(host, layout)| self.read_array(&host, old_rank, layout));
        let group = py.import(NAMES)?.call_method1("load_group", (pickle, hosts.collect::<PyResult<Vec<_>>>()?))?;
        self.restored_groups.entry(old_rank).or_insert(group.cast::<PyDict>()?.clone().unbind());
        group.call_method1("pop", (name,))
    }
}

enum Point {
    Safe,
    Cheap,
    Commit,
}

impl PyWorld {
    fn pass(&self, py: Python<'_>, point: Point, state: &State) -> PyResult<()> {
        let mut session = self.session()?;
        // A state that cannot be saved should fail at once, and also in a job that stores nothing.
        if !session.has_passed_safe_point {
            state.collect(py)?;
            session.has_passed_safe_point = true;
            session.restored_groups.clear();
        }
        session.call(py, |world| {
            let held = OnceCell::new();
            let collect = || in_python(|py| state.collect(py));
            let save = |save: &mut _| held.get_or_init(collect).iter().for_each(|saved| saved.add_to(save));
            match point {
                Point::Safe => world.safe_point(save),
                Point::Cheap => world.cheap_safe_point(save),
                Point::Commit => world.commit(save),
            }
        })
    }
}

#[pymethods]
impl PyWorld {
    #[pyo3(signature = (state=None, *, append=None, cheap=false))]
    fn safe_point(
        &self,
        py: Python<'_>,
        state: Option<Py<PyDict>>,
        append: Option<Py<PyDict>>,
        cheap: bool,
    ) -> PyResult<()> {
        self.pass(py, if cheap { Point::Cheap } else { Point::Safe }, &State { rewritten: state, appended: append })
    }

    #[pyo3(signature = (state=None, *, append=None))]
    fn commit(&self, py: Python<'_>, state: Option<Py<PyDict>>, append: Option<Py<PyDict>>) -> PyResult<()> {
        self.pass(py, Point::Commit, &State { rewritten: state, appended: append })
    }

    #[pyo3(signature = (name, default, *, optional=false, old_rank=None))]
    fn restore<'py>(
        this: &Bound<'py, Self>,
        name: &str,
        default: Bound<'py, PyAny>,
        optional: bool,
        old_rank: Option<u32>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, mut session) = (default.py(), this.get().session()?);
        ensure!(!session.has_passed_safe_point, UsageError, "'{name}' must be restored before the first safe point");
        let head = session.call(py, |world| read::<u8>(world, old_rank, &head_region(name)))?;
        if head.is_empty() {
            let is_new = old_rank.is_none() && !session.call(py, |world| Ok(world.is_resumed()))?;
            ensure!(
                is_new || optional,
                UsageError,
                "'{name}' was never saved; pass optional=True if it may be missing"
            );
            return Ok(default);
        }
        let head = loads(&PyBytes::new(py, &head))?;
        let (form, detail): (String, Bound<'py, PyAny>) = head.extract()?;
        match &*form {
            ARRAY => session.read_array(name, old_rank, detail.extract()?),
            TABLE => {
                let keys = session.call(py, |world| read(world, old_rank, &body_region(name)))?;
                Ok(Bound::new(py, PyTable::from_keys(&this.get().budget, detail.extract()?, keys)?)?.into_any())
            }
            SHELF => {
                ensure!(old_rank.is_none(), UsageError, "'{name}' is a shelf, which cannot move to another rank");
                drop(session);
                Ok(Bound::new(py, PyShelf::restored(this, detail.cast_into()?, &body_region(name))?)?.into_any())
            }
            PAIRING => {
                ensure!(old_rank.is_none(), UsageError, "'{name}' is a pairing, which cannot move to another rank");
                let Some((pairing, _)) = as_pairing(&default).filter(|(_, kind)| detail.eq(kind).unwrap_or(false))
                else {
                    return Err(UsageError::new_err(format!(
                        "'{name}' is a {detail}; give a new one as the default, and it is filled"
                    )));
                };
                pairing.undeclared(name)?;
                session.call(py, |world| pairing.resume(&body_region(name), world))?;
                Ok(default)
            }
            GROUP => session.read_member(py, [name, name], old_rank),
            MEMBER => session.read_member(py, [&detail.to_string(), name], old_rank),
            _ => Ok(detail),
        }
    }
}
