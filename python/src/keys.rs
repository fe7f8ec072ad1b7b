//! A table that is declared as state, and its columns.

use std::collections::HashMap;
use std::ptr;

use hashferry::{Buffer, Column, Combine, Keys, Result, Untyped};
use numpy::{PyArrayDescr, PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyEllipsis;
use zerocopy::{FromBytes, IntoBytes};

use crate::array::{self, Array};
use crate::collector::{OLDEST_GENERATION, collect};
use crate::error::{ensure, in_python, raise};
use crate::hash::PyLinearHash;
use crate::parts::Lease;
use crate::resize::kind_of;
use crate::round::PyRoute;
use crate::table::copy_keys;
use crate::world::PyWorld;

#[pyclass(frozen, name = "Keys", module = "hashferry")]
pub struct PyKeys {
    world: Py<PyWorld>,
    keys: Keys,
    _lease: Lease,
    #[pyo3(get)]
    words: usize,
}

fn collect_views() {
    in_python(|py| collect(py, OLDEST_GENERATION));
}

impl PyKeys {
    fn slots<'py>(
        &self,
        keys: &Bound<'py, PyAny>,
        search: impl FnOnce(&Keys, &[u64], &mut Buffer<u32>) -> Result<()> + Send,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, keys, mut slots) = (keys.py(), Array::keys(keys, self.words)?, Buffer::new(&self.world.get().budget));
        py.detach(|| search(&self.keys, keys.elements(), &mut slots)).map_err(raise)?;
        array::flat(py, slots)
    }
}

#[pymethods]
impl PyKeys {
    #[new]
    #[pyo3(signature = (world, name, words=1, *, hash=None, owned=false))]
    fn new(
        world: Bound<'_, PyWorld>,
        name: &str,
        words: u16,
        hash: Option<&PyLinearHash>,
        owned: bool,
    ) -> PyResult<Self> {
        let words = usize::from(words);
        ensure!(words > 0, PyValueError, "a key has at least one word");
        ensure!(hash.is_none_or(|hash| hash.words == words), PyValueError, "the hash is for keys of other words");
        let hash = hash.map(|hash| hash.hash.clone());
        let (keys, _lease) = world.get().declare_part(world.py(), name, |world| match hash {
            Some(hash) => Keys::declare_with_hash(world, name, words, move |key| hash.hash(key)),
            None => Keys::declare(world, name, words),
        })?;
        Ok(Self { world: world.unbind(), keys: if owned { keys.owned() } else { keys }, _lease, words })
    }

    #[pyo3(signature = (name, fill, dtype=None))]
    fn column(
        table: Py<Self>,
        name: Option<&str>,
        fill: &Bound<'_, PyAny>,
        dtype: Option<Py<PyAny>>,
    ) -> PyResult<PyColumn> {
        let (py, Self { world, keys, .. }) = (fill.py(), table.get());
        let row =
            py.import(array::CASTS)?.call_method1("cast", ("the fill", fill, dtype))?.cast_into::<PyUntypedArray>()?;
        let (dtype, bytes): (_, Vec<u8>) = (row.dtype(), row.call_method0("tobytes")?.extract()?);
        ensure!(!dtype.has_object(), PyTypeError, "the elements of dtype {dtype} are not plain data");
        ensure!(!bytes.is_empty(), PyValueError, "a row needs at least one byte");
        let fill = <[Untyped]>::ref_from_bytes(&bytes).expect("any bytes will do");
        let shape = format!("rows of the shape {:?}", array::long_axes(row.shape()));
        // With its dtype in its name, a column cannot come back as another.
        let (column, lease) = match name.map(|name| format!("{name}: {dtype}")) {
            Some(name) => world
                .get()
                .declare_part(py, &name, |world| {
                    world.name_next_type(&shape);
                    keys.wide_column(world, &name, fill)
                })
                .map(|(column, lease)| (column, Some(lease)))?,
            None => (keys.scratch(fill).map_err(raise)?, None),
        };
        let name = name.unwrap_or("scratch").to_owned();
        Ok(PyColumn { name, column, lease, table, dtype: dtype.unbind(), row_shape: row.shape().to_vec() })
    }

    fn __len__(&self) -> PyResult<usize> {
        Ok(self.keys.try_table().map_err(raise)?.len())
    }

    #[pyo3(signature = (slots=None))]
    fn keys<'py>(&self, py: Python<'py>, slots: Option<Bound<'py, PyAny>>) -> PyResult<Bound<'py, PyAny>> {
        copy_keys(py, &*self.keys.try_table().map_err(raise)?, &self.world.get().budget, slots)
    }

    fn hashes<'py>(&self, keys: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        array::flat(keys.py(), self.keys.hashes(Array::keys(keys, self.words)?.elements()).map_err(raise)?)
    }

    fn insert<'py>(&self, keys: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.slots(keys, Keys::insert)
    }

    fn find<'py>(&self, keys: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.slots(keys, Keys::find)
    }

    fn insert_own(&self, keys: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, keys) = (keys.py(), Array::keys(keys, self.words)?);
        self.world.get().call(py, |world| self.keys.insert_own(world, keys.elements().iter().copied()))
    }

    #[pyo3(signature = (keys, *, combine=false))]
    fn send<'py>(&self, keys: &Bound<'py, PyAny>, combine: bool) -> PyResult<(PyRoute, Bound<'py, PyAny>)> {
        let (py, keys, world) = (keys.py(), Array::keys(keys, self.words)?, self.world.get());
        let combine = if combine { Combine::Equal } else { Combine::No };
        let (route, slots) = world.call(py, |world| self.keys.send(world, keys.elements(), combine))?;
        Ok((PyRoute::new(world, route), array::flat(py, slots)?))
    }

    fn retain(&self, is_kept: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, flags) = (is_kept.py(), Array::flags("is_kept", is_kept)?);
        flags.check_rows(self.__len__()?, "key")?;
        let is_kept: Vec<bool> = flags.elements::<u8>().iter().map(|&flag| flag != 0).collect();
        py.detach(|| self.keys.retain(&is_kept)).map_err(raise)
    }

    fn clear(&self) -> PyResult<()> {
        self.keys.clear().map_err(raise)
    }

    fn drop_index(&self) -> PyResult<()> {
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
    pub column: Column<Untyped>,
    lease: Option<Lease>,
    /// A column cannot be restored without its table.
    table: Py<PyKeys>,
    pub dtype: Py<PyArrayDescr>,
    pub row_shape: Vec<usize>,
}

impl PyColumn {
    pub fn is_scratch(&self) -> bool {
        self.lease.is_none()
    }
}

#[pymethods]
impl PyColumn {
    #[getter]
    fn values<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let borrows = &self.table.get().world.get().borrows;
        let is_read_only = self.column.is_read_only() || borrows.are_read_only() && !self.is_scratch();
        let (pin, bytes) = if is_read_only {
            let cells = self.column.try_read().map_err(raise)?;
            (cells.pin_until_collected(collect_views), ptr::from_ref(cells.as_bytes()).cast_mut())
        } else {
            let mut cells = self.column.try_write().map_err(raise)?;
            (cells.pin_until_collected(collect_views), ptr::from_mut(cells.as_mut_bytes()))
        };
        let (dtype, borrow) = (self.dtype.bind(py), borrows.lend_view(&self.name));
        let shape = [&[bytes.len() / array::size_bytes(dtype, &self.row_shape)], &self.row_shape[..]].concat();
        let view = array::lend(bytes, Box::new((self.column.clone(), pin, borrow)), dtype.clone(), &shape)?;
        if is_read_only {
            view.call_method1("setflags", (false,))?;
        }
        Ok(view)
    }

    #[setter]
    fn set_values(&self, values: &Bound<'_, PyAny>) -> PyResult<()> {
        // The library's refusal says more than numpy's would.
        drop(self.column.try_write().map_err(raise)?);
        let py = values.py();
        self.values(py)?
            .set_item(PyEllipsis::get(py), array::cast("the assigned value", values, self.dtype.bind(py), false)?)
    }
}
