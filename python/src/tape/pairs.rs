//! Tapes of layers that turn pairs of terms into each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use hashferry::{Asks, Budget, Buffer, Layer, PairCounts, PairOptions, PairTape, Result, Terms, World};
use numpy::PyArray1;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use super::given::Given;
use super::kernel::{BLOCK_TERMS, Methods};
use super::results::{Which, named_counts};
use super::{Values, indices, resolver, shift_words};
use crate::array::Array;
use crate::error::{ensure, raise};
use crate::hash::PyLinearHash;
use crate::number::{Number, with_number};
use crate::parts::Lease;
use crate::world::PyWorld;

trait AnyTape: Send + Sync {
    fn record(&self, world: &mut World, asks: Asks<'_>, resolve: &Py<PyAny>) -> Result<Layer>;
    fn compile(&self, world: &mut World, terms: Terms<'_, Given<'_>, Given<'_>, Given<'_>>) -> Result<()>;
    /// A pass that goes backward has its number of sums.
    fn pass(&self, world: &mut World, values: &Given<'_>, sums: Option<usize>, kernel: Methods<'_>) -> Result<()>;
    fn copy(&self, budget: &Budget, which: Which) -> Result<Buffer<u8>>;
    fn counts(&self) -> Result<PairCounts>;
    fn clear(&self, world: &mut World) -> Result<()>;
}

impl<V: Number> AnyTape for PairTape<V> {
    fn record(&self, world: &mut World, asks: Asks<'_>, resolve: &Py<PyAny>) -> Result<Layer> {
        self.record(world, asks, resolver(resolve, asks.shift.len()))
    }

    fn compile(&self, world: &mut World, terms: Terms<'_, Given<'_>, Given<'_>, Given<'_>>) -> Result<()> {
        self.compile(world, terms)
    }

    fn pass(&self, world: &mut World, values: &Given<'_>, sums: Option<usize>, mut kernel: Methods<'_>) -> Result<()> {
        match sums {
            Some(sums) => self.backward(world, values, sums, &mut kernel),
            None => self.forward(world, values, &mut kernel),
        }
    }

    fn copy(&self, budget: &Budget, which: Which) -> Result<Buffer<u8>> {
        self.try_read().and_then(|tape| which.copy(budget, [tape.outputs(), tape.input_adjoints()], tape.sums()))
    }

    fn counts(&self) -> Result<PairCounts> {
        self.try_read().map(|tape| tape.counts())
    }

    fn clear(&self, world: &mut World) -> Result<()> {
        self.try_write().map(|mut tape| tape.clear(world))
    }
}

fn slot_array(name: &'static str, slots: &Bound<'_, PyAny>) -> PyResult<Array> {
    Array::new(name, &PyArray1::from_vec(slots.py(), indices(name, Some(slots))?))
}

#[pyclass(frozen, name = "PairTape", module = "hashferry")]
pub struct PyPairTape {
    world: Py<PyWorld>,
    tape: Arc<dyn AnyTape>,
    _lease: Lease,
    values: Values,
    words: usize,
}

impl PyPairTape {
    fn pass(
        &self,
        name: &'static str,
        values: &Bound<'_, PyAny>,
        sums: Option<usize>,
        kernel: Py<PyAny>,
    ) -> PyResult<()> {
        let (py, world) = (values.py(), self.world.get());
        let check = |values: &Bound<'_, PyAny>| self.values.check(name, values);
        let values = Given::new(world, values, &check)?;
        let kernel =
            Methods { object: &kernel, dtype: &self.values.dtype, words: self.words, borrows: Some(&world.borrows) };
        super::refusable(world, py, |world| self.tape.pass(world, &values, sums, kernel))
    }

    fn result<'py>(&self, py: Python<'py>, which: Which) -> PyResult<Bound<'py, PyAny>> {
        which.wrap(py, self.tape.copy(&self.world.get().budget, which).map_err(raise)?, &self.values)
    }
}

#[pymethods]
impl PyPairTape {
    #[new]
    #[pyo3(signature = (world, name, hash, dtype=None, *, has_idle_terms=true))]
    fn new(
        world: Bound<'_, PyWorld>,
        name: &str,
        hash: &PyLinearHash,
        dtype: Option<Py<PyAny>>,
        has_idle_terms: bool,
    ) -> PyResult<Self> {
        let (py, values) = (world.py(), Values::new(world.py(), dtype)?);
        let options = PairOptions { hash: hash.hash.clone(), has_idle_terms, block_terms: BLOCK_TERMS };
        let name = values.name(py, name);
        let (tape, _lease) = with_number!(values.kind, V => world.get().declare_part(py, &name, |world| {
            Ok(Arc::new(PairTape::<V>::declare(world, &name, options)?) as Arc<dyn AnyTape>)
        }))?;
        Ok(Self { world: world.unbind(), tape, _lease, values, words: hash.words })
    }

    #[pyo3(signature = (shift, slots, keys, resolve, *, tags=None))]
    fn record(
        &self,
        shift: &Bound<'_, PyAny>,
        slots: &Bound<'_, PyAny>,
        keys: &Bound<'_, PyAny>,
        resolve: Py<PyAny>,
        tags: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<u64> {
        let (py, slots, tags) = (slots.py(), indices("slots", Some(slots))?, indices("tags", tags)?);
        let shift = shift_words(shift, self.words)?;
        let keys = Array::keys(keys, self.words)?;
        keys.check_rows(slots.len(), "slot")?;
        ensure!(
            [0, slots.len()].contains(&tags.len()),
            PyValueError,
            "{} slots need as many tags, or none",
            slots.len()
        );
        let asks = Asks { shift: &shift, slots: &slots, keys: keys.elements(), tags: &tags };
        self.world.get().call(py, |world| Ok(self.tape.record(world, asks, &resolve)?.0))
    }

    fn compile(&self, keys: &Bound<'_, PyAny>, inputs: &Bound<'_, PyAny>, outputs: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, world) = (keys.py(), self.world.get());
        let check = |keys: &Bound<'_, PyAny>| Array::keys(keys, self.words);
        let terms = Terms {
            keys: &Given::new(world, keys, &check)?,
            inputs: &Given::new(world, inputs, &|slots| slot_array("inputs", slots))?,
            outputs: &Given::new(world, outputs, &|slots| slot_array("outputs", slots))?,
        };
        world.call(py, |world| self.tape.compile(world, terms))
    }

    fn forward(&self, inputs: &Bound<'_, PyAny>, kernel: Py<PyAny>) -> PyResult<()> {
        self.pass("inputs", inputs, None, kernel)
    }

    fn backward(&self, adjoints: &Bound<'_, PyAny>, sums: usize, kernel: Py<PyAny>) -> PyResult<()> {
        self.pass("adjoints", adjoints, Some(sums), kernel)
    }

    #[getter]
    fn outputs<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.result(py, Which::Outputs)
    }

    #[getter]
    fn input_adjoints<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.result(py, Which::InputAdjoints)
    }

    #[getter]
    fn sums<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.result(py, Which::Sums)
    }

    #[getter]
    fn counts(&self) -> PyResult<BTreeMap<&'static str, u64>> {
        self.tape.counts().map(named_counts).map_err(raise)
    }

    fn clear(&self, py: Python<'_>) -> PyResult<()> {
        self.world.get().call(py, |world| self.tape.clear(world))
    }
}
