//! Operator propagation.

use std::sync::Mutex;

use hashferry::{Evaluation, Propagator, Result, Summary, World};
use numpy::PyArray1;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::algebra::{BLOCK_TERMS, Callbacks};
use crate::circuit::PyCircuit;
use crate::error::{UsageError, ensure, raise};
use crate::world::PyWorld;

#[pyclass(frozen, get_all, name = "Evaluation", module = "hashferry")]
pub struct PyEvaluation {
    value: f64,
    gradient: Py<PyArray1<f64>>,
    seconds: f64,
}

#[pymethods]
impl PyEvaluation {
    fn __repr__(&self) -> String {
        format!("Evaluation(value={:?}, gradient={}, seconds={:?})", self.value, self.gradient, self.seconds)
    }
}

#[pyclass(frozen, name = "Propagator", module = "hashferry")]
pub struct PyPropagator {
    world: Py<PyWorld>,
    /// `None` once it has finished.
    inner: Mutex<Option<Propagator<Callbacks>>>,
}

fn unfinished<T>(propagator: Option<T>) -> PyResult<T> {
    propagator.ok_or_else(|| UsageError::new_err("the propagator has finished"))
}

impl PyPropagator {
    fn with<T>(&self, body: impl FnOnce(&mut Option<Propagator<Callbacks>>) -> PyResult<T>) -> PyResult<T> {
        let in_use = |_| UsageError::new_err("the propagator is in use, by another thread or by the call of this rule");
        body(&mut *self.inner.try_lock().map_err(in_use)?)
    }

    /// For what involves no other rank, so that an error leaves the world as it was.
    fn alone(&self, body: impl FnOnce(&mut Propagator<Callbacks>) -> Result<()>) -> PyResult<()> {
        self.with(|inner| body(unfinished(inner.as_mut())?).map_err(raise))
    }

    fn together<T: Send>(
        &self,
        py: Python<'_>,
        body: impl FnOnce(&mut Propagator<Callbacks>, &mut World) -> Result<T> + Send,
    ) -> PyResult<T> {
        self.with(|inner| {
            let inner = unfinished(inner.as_mut())?;
            self.world.get().call(py, |world| body(inner, world))
        })
    }
}

#[pymethods]
impl PyPropagator {
    #[new]
    #[pyo3(signature = (
        world, circuit, point, *, is_negative, worth, keep=None, min_coefficient=None, slope_floor=None, block_terms=None
    ))]
    #[allow(clippy::too_many_arguments, reason = "Python passes them by name")]
    fn new(
        world: Bound<'_, PyWorld>,
        circuit: &mut PyCircuit,
        point: Vec<f64>,
        is_negative: Py<PyAny>,
        worth: Py<PyAny>,
        keep: Option<Py<PyAny>>,
        min_coefficient: Option<f64>,
        slope_floor: Option<f64>,
        block_terms: Option<u32>,
    ) -> PyResult<Self> {
        let py = world.py();
        let are_functions = [&is_negative, &worth].into_iter().chain(&keep).all(|rule| rule.bind(py).is_callable());
        ensure!(are_functions, PyTypeError, "is_negative, worth and keep must be callable");
        ensure!(block_terms != Some(0), PyValueError, "a block has at least one term");
        let (needed, given) = (circuit.parameters as usize, point.len());
        ensure!(given == needed, PyValueError, "a point has {needed} numbers, not {given}");
        let block_terms = block_terms.map_or(BLOCK_TERMS, |terms| terms as usize);
        let algebra = Callbacks { signs: is_negative, keep, worth, words: circuit.words, block_terms };
        let circuit = circuit.take()?.finish();
        let inner = world.get().call(py, |world| {
            let mut inner = Propagator::new(world, circuit, algebra, &point, min_coefficient)?;
            slope_floor.map_or(Ok(()), |floor| inner.set_slope_floor(floor)).map(|()| inner)
        })?;
        Ok(Self { world: world.unbind(), inner: Mutex::new(Some(inner)) })
    }

    fn __call__(&self, py: Python<'_>, point: Vec<f64>) -> PyResult<(f64, Py<PyArray1<f64>>)> {
        let PyEvaluation { value, gradient, .. } = self.evaluate_all(py, vec![point])?.remove(0);
        Ok((value, gradient))
    }

    fn evaluate_all(&self, py: Python<'_>, points: Vec<Vec<f64>>) -> PyResult<Vec<PyEvaluation>> {
        self.alone(|inner| points.iter().try_for_each(|point| inner.check(point)))?;
        let evaluations = self.together(py, |inner, world| inner.evaluate_all(world, &points))?;
        let convert = |Evaluation { value, gradient, seconds, .. }| PyEvaluation {
            value,
            gradient: PyArray1::from_vec(py, gradient).unbind(),
            seconds,
        };
        Ok(evaluations.into_iter().map(convert).collect())
    }

    fn summary<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let (Summary { terms, pairs, seconds }, summary) = (self.together(py, Propagator::summary)?, PyDict::new(py));
        summary.set_item("terms", terms)?;
        summary.set_item("pairs", pairs)?;
        summary.set_item("seconds", seconds)?;
        Ok(summary)
    }

    fn move_to(&self, point: Vec<f64>) -> PyResult<()> {
        self.alone(|inner| inner.move_to(&point))
    }

    fn expect(&self, evaluations: u64) -> PyResult<()> {
        self.with(|inner| unfinished(inner.as_mut()).map(|inner| inner.expect(evaluations)))
    }

    fn commit(&self, py: Python<'_>) -> PyResult<()> {
        self.together(py, Propagator::commit)
    }

    fn finish(&self, py: Python<'_>) -> PyResult<()> {
        let inner = self.with(|inner| unfinished(inner.take()))?;
        self.world.get().call(py, |world| inner.finish(world))
    }
}
