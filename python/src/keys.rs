//! A table that is declared as state, and its columns.

use std::collections::HashMap;
use std::sync::Arc;

use hashferry::{Buffer, Column, Combine, Keys, Result, Untyped};
use numpy::{PyArrayDescr, PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyEllipsis;
use zerocopy::{FromBytes, IntoBytes};

use crate::array::{self, Array};
use crate::error::{ensure, raise};
use crate::hash::PyLinearHash;
use crate::loans::Loans;
use crate::resize::kind_of;
use crate::round::PyRoute;
use crate::table::copy_keys;
use crate::world::PyWorld;

#[pyclass(name = "Keys", module = "hashferry")]
pub struct PyKeys {
    world: Py<PyWorld>,
    keys: Keys,
    #[pyo3(get)]
    words: usize,
}

impl PyKeys {
    fn slots<'py>(
        &self,
        keys: &Bound<'py, PyAny>,
        search: fn(&Keys, &[u64], &mut Buffer<u32>) -> Result<()>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, keys, mut slots) = (keys.py(), Array::keys(keys, self.words)?, Buffer::new(&self.world.get().budget));
        py.detach(|| search(&self.keys, keys.elements(), &mut slots)).map_err(raise)?;
        array::flat(py, slots)
    }
}

#[pymethods]
impl PyKeys {
    #[new]
    #[pyo3(signature = (world, name, words=1, *, hash=None))]
    fn new(world: Bound<'_, PyWorld>, name: &str, words: u16, hash: Option<&PyLinearHash>) -> PyResult<Self> {
        let words = usize::from(words);
        ensure!(words > 0, PyValueError, "a key has at least one word");
        ensure!(hash.is_none_or(|hash| hash.words == words), PyValueError, "the hash is for keys of other words");
        let hash = hash.map(|hash| hash.hash.clone());
        let keys = world.get().call(world.py(), |world| match hash {
            Some(hash) => Keys::declare_with_hash(world, name, words, move |key| hash.hash(key)),
            None => Keys::declare(world, name, words),
        })?;
        Ok(Self { world: world.unbind(), keys, words })
    }

    #[pyo3(signature = (name, fill, dtype=None))]
    fn column(&self, name: Option<&str>, fill: &Bound<'_, PyAny>, dtype: Option<Py<PyAny>>) -> PyResult<PyColumn> {
        let py = fill.py();
        let row = py.import("numpy")?.call_method1("array", (fill, dtype))?.cast_into::<PyUntypedArray>()?;
        let (dtype, bytes): (_, Vec<u8>) = (row.dtype(), row.call_method0("tobytes")?.extract()?);
        ensure!(!dtype.has_object(), PyTypeError, "the elements of dtype {dtype} are not plain data");
        ensure!(!bytes.is_empty(), PyValueError, "a row needs at least one byte");
        // With its dtype in its name, a column cannot come back as another.
        let saved_name = name.map(|name| format!("{name}: {dtype}"));
        let fill = <[Untyped]>::ref_from_bytes(&bytes).expect("any bytes will do");
        let column = self.world.get().call(py, |world| match saved_name {
            Some(name) => self.keys.wide_column(world, &name, fill),
            None => self.keys.scratch(fill),
        })?;
        Ok(PyColumn {
            name: name.unwrap_or("scratch").to_owned(),
            loans: self.world.get().loans.clone(),
            column,
            _keys: self.keys.clone(),
            dtype: dtype.unbind(),
            row_shape: row.shape().to_vec(),
        })
    }

    fn __len__(&self) -> usize {
        self.keys.len()
    }

    #[pyo3(signature = (slots=None))]
    fn keys<'py>(&self, py: Python<'py>, slots: Option<Bound<'py, PyAny>>) -> PyResult<Bound<'py, PyAny>> {
        copy_keys(py, &self.keys.table(), &self.world.get().budget, slots)
    }

    fn hashes<'py>(&self, keys: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        array::flat(keys.py(), self.keys.hashes(Array::keys(keys, self.words)?.elements()).map_err(raise)?)
    }

    fn insert<'py>(&mut self, keys: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.slots(keys, Keys::insert)
    }

    fn find<'py>(&mut self, keys: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.slots(keys, Keys::find)
    }

    fn insert_own(&mut self, keys: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, keys) = (keys.py(), Array::keys(keys, self.words)?);
        self.world.get().call(py, |world| self.keys.insert_own(world, keys.elements().iter().copied()))
    }

    #[pyo3(signature = (keys, *, combine=false))]
    fn send<'py>(&mut self, keys: &Bound<'py, PyAny>, combine: bool) -> PyResult<(PyRoute, Bound<'py, PyAny>)> {
        let (py, keys, world) = (keys.py(), Array::keys(keys, self.words)?, self.world.get());
        let combine = if combine { Combine::Equal } else { Combine::No };
        let (route, slots) = world.call(py, |world| self.keys.send(world, keys.elements(), combine))?;
        Ok((PyRoute::new(world, route), array::flat(py, slots)?))
    }

    fn clear(&mut self) -> PyResult<()> {
        self.keys.clear().map_err(raise)
    }

    fn drop_index(&mut self) -> PyResult<()> {
        self.keys.drop_index().map_err(raise)
    }

    #[pyo3(signature = (*, combine=false, shifts=None))]
    fn carry_layers(&self, py: Python<'_>, combine: bool, shifts: Option<HashMap<u64, u32>>) -> PyResult<()> {
        self.world.get().call(py, |world| self.keys.carry_layers(world, kind_of(combine, shifts)))
    }
}

#[pyclass(frozen, name = "Column", module = "hashferry")]
pub struct PyColumn {
    name: String,
    loans: Arc<Loans>,
    column: Column<Untyped>,
    /// A column cannot be restored without its table.
    _keys: Keys,
    dtype: Py<PyArrayDescr>,
    row_shape: Vec<usize>,
}

#[pymethods]
impl PyColumn {
    #[getter]
    fn values<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let mut cells = self.column.try_write().map_err(raise)?;
        let shape = [&[cells.len() / cells.width()], &self.row_shape[..]].concat();
        let (pin, bytes) = (cells.pin(), std::ptr::from_mut(cells.as_mut_bytes()));
        drop(cells);
        array::lend(
            bytes,
            Box::new((self.column.clone(), pin, self.loans.lend_view(&self.name))),
            self.dtype.bind(py).clone(),
            &shape,
        )
    }

    #[setter]
    fn set_values(&self, values: &Bound<'_, PyAny>) -> PyResult<()> {
        self.values(values.py())?.set_item(PyEllipsis::get(values.py()), values)
    }
}
