//! The pairs of a solver that keeps its own index, with a kernel of its own.

use std::collections::BTreeMap;

use hashferry::{Budget, Buffer, KernelOptions, KernelPairing, Layer, PairCounts, Result, World};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use super::kernel::{BLOCK_TERMS, Methods};
use super::results::{Which, named_counts};
use super::{Values, indices, refusable, shift_words};
use crate::array::Array;
use crate::error::{ensure, raise};
use crate::kept::{Kept, Named};
use crate::number::{Number, with_number};
use crate::world::PyWorld;

/// A call that is the same for any type of value.
enum Call<'a> {
    Start(&'a [u32]),
    Add(Layer, &'a [u64]),
    Finish(&'a [u32]),
}

trait AnyPairing: Named {
    fn build(&self, world: &mut World, call: Call<'_>, keys: &[u64]) -> Result<()>;
    /// A pass that goes backward has its number of sums.
    fn pass(&self, world: &mut World, values: &Array, sums: Option<usize>, kernel: Methods<'_>) -> Result<bool>;
    fn copy(&self, budget: &Budget, which: Which) -> Result<Buffer<u8>>;
    /// Its layers, and whether it is started and finished.
    fn progress(&self) -> Result<(u64, bool, bool)>;
    fn counts(&self) -> Result<PairCounts>;
}

impl<V: Number> AnyPairing for Kept<KernelPairing<V>> {
    fn build(&self, world: &mut World, call: Call<'_>, keys: &[u64]) -> Result<()> {
        self.change(|pairing| match call {
            Call::Start(inputs) => pairing.start(world, keys, inputs),
            Call::Add(layer, shift) => pairing.add(world, layer, shift, keys),
            Call::Finish(outputs) => pairing.finish(world, keys, outputs),
        })
    }

    fn pass(&self, world: &mut World, values: &Array, sums: Option<usize>, mut kernel: Methods<'_>) -> Result<bool> {
        self.change(|pairing| match sums {
            Some(sums) => pairing.backward_some(world, values.elements(), sums, &mut kernel),
            None => pairing.forward_some(world, values.elements(), &mut kernel),
        })
    }

    fn copy(&self, budget: &Budget, which: Which) -> Result<Buffer<u8>> {
        self.look(|pairing| which.copy(budget, [pairing.outputs(), pairing.input_adjoints()], pairing.sums()))
    }

    fn progress(&self) -> Result<(u64, bool, bool)> {
        self.look(|pairing| Ok((pairing.layers(), pairing.is_started(), pairing.is_finished())))
    }

    fn counts(&self) -> Result<PairCounts> {
        self.look(|pairing| Ok(pairing.counts()))
    }
}

#[pyclass(frozen, name = "KernelPairing", module = "hashferry")]
pub struct PyKernelPairing {
    world: Py<PyWorld>,
    pairing: Box<dyn AnyPairing>,
    values: Values,
    words: usize,
}

impl PyKernelPairing {
    pub fn kept(&self) -> &dyn Named {
        &*self.pairing
    }

    pub fn dtype(&self, py: Python<'_>) -> String {
        self.values.dtype.bind(py).to_string()
    }

    fn build(&self, call: Call<'_>, keys: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, keys) = (keys.py(), Array::keys(keys, self.words)?);
        refusable(self.world.get(), py, |world| self.pairing.build(world, call, keys.elements()))
    }

    fn pass(
        &self,
        name: &'static str,
        values: &Bound<'_, PyAny>,
        sums: Option<usize>,
        kernel: Py<PyAny>,
    ) -> PyResult<bool> {
        let (py, world, values) = (values.py(), self.world.get(), self.values.check(name, values)?);
        let kernel = Methods { object: &kernel, dtype: &self.values.dtype, words: self.words, borrows: None };
        refusable(world, py, |world| self.pairing.pass(world, &values, sums, kernel))
    }

    fn result<'py>(&self, py: Python<'py>, which: Which) -> PyResult<Bound<'py, PyAny>> {
        which.wrap(py, self.pairing.copy(&self.world.get().budget, which).map_err(raise)?, &self.values)
    }
}

#[pymethods]
impl PyKernelPairing {
    #[new]
    #[pyo3(signature = (world, words=1, dtype=None, name=None, *, has_idle_terms=true))]
    fn new(
        world: Bound<'_, PyWorld>,
        words: usize,
        dtype: Option<Py<PyAny>>,
        name: Option<&str>,
        has_idle_terms: bool,
    ) -> PyResult<Self> {
        ensure!((1..=u16::MAX.into()).contains(&words), PyValueError, "a key has from 1 to {} words", u16::MAX);
        let (values, options) =
            (Values::new(world.py(), dtype)?, KernelOptions { words, has_idle_terms, block_terms: BLOCK_TERMS });
        let name = name.map(|name| values.name(world.py(), name));
        let pairing = with_number!(values.kind, V => {
            Box::new(Kept::new(&world, name.as_deref(), |world| KernelPairing::<V>::new(world, options))?) as Box<dyn AnyPairing>
        });
        Ok(Self { world: world.unbind(), pairing, values, words })
    }

    #[getter]
    fn layers(&self) -> PyResult<u64> {
        Ok(self.pairing.progress().map_err(raise)?.0)
    }

    #[getter]
    fn is_started(&self) -> PyResult<bool> {
        Ok(self.pairing.progress().map_err(raise)?.1)
    }

    #[getter]
    fn is_finished(&self) -> PyResult<bool> {
        Ok(self.pairing.progress().map_err(raise)?.2)
    }

    fn start(&self, keys: &Bound<'_, PyAny>, inputs: &Bound<'_, PyAny>) -> PyResult<()> {
        self.build(Call::Start(&indices("inputs", Some(inputs))?), keys)
    }

    fn add(&self, layer: u64, shift: &Bound<'_, PyAny>, keys: &Bound<'_, PyAny>) -> PyResult<()> {
        self.build(Call::Add(Layer(layer), &shift_words(shift, self.words)?), keys)
    }

    fn finish(&self, keys: &Bound<'_, PyAny>, outputs: &Bound<'_, PyAny>) -> PyResult<()> {
        self.build(Call::Finish(&indices("outputs", Some(outputs))?), keys)
    }

    fn forward_some(&self, inputs: &Bound<'_, PyAny>, kernel: Py<PyAny>) -> PyResult<bool> {
        self.pass("inputs", inputs, None, kernel)
    }

    fn backward_some(&self, adjoints: &Bound<'_, PyAny>, sums: usize, kernel: Py<PyAny>) -> PyResult<bool> {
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
        self.pairing.counts().map(named_counts).map_err(raise)
    }
}
