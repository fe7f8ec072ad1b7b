//! A shelf of numpy arrays.

use hashferry::engine::SolverShelf;
use hashferry::{Buffer, Result};
use numpy::{PyArrayDescr, PyArrayDescrMethods};
use pyo3::exceptions::{PyIndexError, PyTypeError};
use pyo3::prelude::*;

use crate::array::{self, Array};
use crate::error::{UsageError, ensure, raise};
use crate::kept::{Kept, Named};
use crate::world::PyWorld;

#[pyclass(frozen, sequence, name = "Shelf", module = "hashferry")]
pub struct PyShelf {
    world: Py<PyWorld>,
    pub dtype: Py<PyArrayDescr>,
    pub kept: Kept<SolverShelf>,
}

impl PyShelf {
    pub fn restored(world: &Bound<'_, PyWorld>, dtype: Bound<'_, PyArrayDescr>, region: &str) -> PyResult<Self> {
        let new = Self::new(world.clone(), None, Some(dtype.into_any()))?;
        world.get().call(world.py(), |world| new.kept.resume(region, world))?;
        Ok(new)
    }

    /// The world is held meanwhile, since a shelf talks to the agent. A refusal leaves it usable.
    fn call(&self, py: Python<'_>, call: impl FnOnce(&Kept<SolverShelf>) -> Result<()> + Send) -> PyResult<()> {
        self.world.get().call(py, |world| world.set_refusal_apart(|_| call(&self.kept)))?.map_err(UsageError::new_err)
    }
}

#[pymethods]
impl PyShelf {
    #[new]
    #[pyo3(signature = (world, name=None, dtype=None))]
    fn new(world: Bound<'_, PyWorld>, name: Option<&str>, dtype: Option<Bound<'_, PyAny>>) -> PyResult<Self> {
        let py = world.py();
        let dtype = py.import("numpy")?.call_method1("dtype", (dtype,))?.cast_into::<PyArrayDescr>()?;
        let is_plain = !dtype.has_object() && !dtype.has_subarray() && dtype.itemsize() > 0;
        ensure!(is_plain, PyTypeError, "a shelf cannot hold {dtype}; its elements are plain data of a fixed size");
        let element = dtype.to_string();
        let kept = Kept::new(&world, name, |world| Ok(SolverShelf::new(world, &element)))?;
        Ok(Self { world: world.unbind(), dtype: dtype.unbind(), kept })
    }

    fn __len__(&self) -> PyResult<usize> {
        self.kept.look(|shelf| Ok(shelf.len())).map_err(raise)
    }

    fn __getitem__<'py>(&self, py: Python<'py>, number: isize) -> PyResult<Bound<'py, PyAny>> {
        let len = self.__len__()?;
        let place = if number < 0 { len.wrapping_add_signed(number) } else { number as usize };
        ensure!(place < len, PyIndexError, "the shelf has no array {number}, since it has only {len}");
        let (mut bytes, dtype) = (Buffer::<u8>::new(&self.world.get().budget), self.dtype.bind(py));
        self.call(py, |kept| {
            kept.look(|shelf| bytes.set_len(shelf.bytes_of(place)?).and_then(|()| shelf.read(place, &mut bytes)))
        })?;
        let shape = [bytes.len() / dtype.itemsize()];
        array::wrap(bytes, dtype.clone(), &shape)
    }

    fn append(&self, array: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, array) = (array.py(), Array::without_gaps("array", array)?);
        let (given, needed) = (array.dtype(py), self.dtype.bind(py));
        ensure!(given.eq(needed)?, PyTypeError, "this shelf holds {needed}, not {given}");
        array.check_flat(py)?;
        self.call(py, |kept| kept.change(|shelf| shelf.append(array.elements())))
    }

    fn truncate(&self, py: Python<'_>, count: usize) -> PyResult<()> {
        self.call(py, |kept| kept.change(|shelf| shelf.truncate(count)))
    }
}
