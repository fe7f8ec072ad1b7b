//! The key table.

use std::sync::Arc;

use hashferry::{Budget, Buffer, Result, Table};
use pyo3::exceptions::{PyIndexError, PyValueError};
use pyo3::prelude::*;

use crate::array::{self, Array};
use crate::error::{UsageError, ensure, raise};
use crate::world::PyWorld;

#[pyclass(name = "Table", module = "hashferry")]
pub struct PyTable {
    /// Shared only with a commit that is writing the keys.
    pub table: Arc<Table>,
    budget: Budget,
}

impl PyTable {
    pub fn from_keys(budget: &Budget, words: usize, keys: Buffer<u64>) -> PyResult<Self> {
        ensure!(words > 0, PyValueError, "a key has at least one word");
        Ok(Self { table: Arc::new(Table::from_keys(budget, words, keys)), budget: budget.clone() })
    }

    fn change(
        &mut self,
        py: Python<'_>,
        change: impl FnOnce(&mut Table, &Budget) -> Result<()> + Send,
    ) -> PyResult<()> {
        let table = Arc::get_mut(&mut self.table);
        let table = table.ok_or_else(|| UsageError::new_err("another thread is saving this table"))?;
        py.detach(|| change(table, &self.budget)).map_err(raise)
    }

    fn slots<'py>(
        &mut self,
        keys: &Bound<'py, PyAny>,
        search: fn(&mut Table, &[u64], &mut Buffer<u32>) -> Result<()>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, keys, mut slots) = (keys.py(), Array::keys(keys, self.words())?, Buffer::new(&self.budget));
        self.change(py, |table, _| search(table, keys.elements(), &mut slots))?;
        array::flat(py, slots)
    }
}

#[pymethods]
impl PyTable {
    #[classattr]
    const ABSENT: u32 = Table::ABSENT;

    #[new]
    #[pyo3(signature = (world, words=1))]
    fn new(world: &PyWorld, words: u16) -> PyResult<Self> {
        Self::from_keys(&world.budget, words.into(), Buffer::new(&world.budget))
    }

    #[getter]
    fn words(&self) -> usize {
        self.table.words()
    }

    #[getter]
    fn bytes_per_key(&self) -> u64 {
        Table::bytes_per_key(self.words())
    }

    fn __len__(&self) -> usize {
        self.table.len()
    }

    fn insert<'py>(&mut self, keys: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.slots(keys, Table::insert)
    }

    fn find<'py>(&mut self, keys: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.slots(keys, |table, keys, slots| table.find(keys, slots))
    }

    #[pyo3(signature = (slots=None))]
    fn keys<'py>(&self, py: Python<'py>, slots: Option<Bound<'py, PyAny>>) -> PyResult<Bound<'py, PyAny>> {
        copy_keys(py, &self.table, &self.budget, slots)
    }

    fn reserve(&mut self, py: Python<'_>, keys: usize) -> PyResult<()> {
        self.change(py, |table, _| table.reserve(keys))
    }

    fn renumber(&mut self, py: Python<'_>, old_slots: &Bound<'_, PyAny>) -> PyResult<()> {
        let old_slots = Array::new("old_slots", old_slots)?;
        let old_slots = old_slots.indices(py)?;
        self.change(py, |table, budget| table.renumber(budget, &old_slots))
    }

    fn drop_index(&mut self, py: Python<'_>) -> PyResult<()> {
        self.change(py, |table, _| {
            table.drop_index();
            Ok(())
        })
    }
}

/// A copy, since a table's own memory moves as it grows.
pub fn copy_keys<'py>(
    py: Python<'py>,
    table: &Table,
    budget: &Budget,
    slots: Option<Bound<'py, PyAny>>,
) -> PyResult<Bound<'py, PyAny>> {
    let (mut keys, count) = (Buffer::new(budget), table.len());
    if let Some(slots) = slots {
        for &slot in Array::new("slots", &slots)?.indices(py)?.iter() {
            ensure!((slot as usize) < count, PyIndexError, "slot {slot} is out of range for {count} keys");
            keys.extend_from_slice(table.key(slot)).map_err(raise)?;
        }
    } else {
        keys.extend_from_slice(table.keys()).map_err(raise)?;
    }
    let shape = [keys.len() / table.words(), table.words()];
    array::wrap(keys, numpy::dtype::<u64>(py), &shape[..table.words().min(2)])
}
