//! Operator propagation.

use std::ffi::CStr;
use std::sync::Mutex;

use hashferry::{Accuracy, ErrorMode, Evaluation, Propagator, Result, Summary, World};
use numpy::PyArray1;
use pyo3::exceptions::{PyTypeError, PyUserWarning, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::algebra::{BLOCK_TERMS, Callbacks};
use crate::circuit::PyCircuit;
use crate::error::{UsageError, ensure, raise};
use crate::number::{Real, reals};
use crate::world::PyWorld;

pyo3::create_exception!(
    hashferry,
    AccuracyWarning,
    PyUserWarning,
    "An answer may be far from that of the untruncated circuit. Each kind is given once for a build."
);

#[pyclass(frozen, get_all, name = "Evaluation", module = "hashferry")]
pub struct PyEvaluation {
    value: f64,
    gradient: Py<PyArray1<f64>>,
    seconds: f64,
    value_error: Option<f64>,
    gradient_error: Option<Py<PyArray1<f64>>>,
    kept: Option<f64>,
    accuracy: Option<&'static str>,
    error_seconds: Option<f64>,
    growth: Option<f64>,
    earlier_rules: bool,
}

impl PyEvaluation {
    fn new(
        py: Python<'_>,
        Evaluation { value, gradient, seconds, errors, growth, earlier_rules, .. }: Evaluation,
    ) -> Self {
        Self {
            value,
            gradient: PyArray1::from_vec(py, gradient).unbind(),
            seconds,
            growth,
            earlier_rules,
            value_error: errors.as_ref().map(|errors| errors.value),
            kept: errors.as_ref().and_then(|errors| errors.kept),
            accuracy: errors.as_ref().map(|errors| errors.accuracy.name()),
            error_seconds: errors.as_ref().map(|errors| errors.seconds),
            gradient_error: errors.map(|errors| PyArray1::from_vec(py, errors.gradient).unbind()),
        }
    }
}

#[pymethods]
impl PyEvaluation {
    fn __repr__(&self) -> String {
        let Self { value, gradient, seconds, .. } = self;
        let errors = self.value_error.zip(self.gradient_error.as_ref());
        let errors = errors.map(|(value, gradient)| format!(", value_error={value:?}, gradient_error={gradient}"));
        format!("Evaluation(value={value:?}, gradient={gradient}{}, seconds={seconds:?})", errors.unwrap_or_default())
    }
}

#[pyclass(frozen, name = "Propagator", module = "hashferry")]
pub struct PyPropagator {
    world: Py<PyWorld>,
    /// `None` once it has finished.
    inner: Mutex<Option<Propagator<Callbacks>>>,
    /// What it has yet to warn of for this build. Only rank 0 warns.
    untold: Option<Mutex<Vec<Doubt>>>,
}

/// An accuracy, whether the growth is its cause, and the warning.
type Doubt = (Accuracy, bool, &'static CStr);

const DOUBTS: [Doubt; 3] = [
    (Accuracy::Strayed, true, c"the point has left what the build can answer, by its `growth`; `move_to` builds there"),
    (
        Accuracy::Strayed,
        false,
        c"the point has left what the build can answer; `evaluate_all` gives its errors, and `move_to` builds there",
    ),
    (
        Accuracy::Unknown,
        false,
        c"the accuracy of this answer is unknown; truncate less, or give a larger `error_terms`",
    ),
];

fn unfinished<T>(propagator: Option<T>) -> PyResult<T> {
    propagator.ok_or_else(|| UsageError::new_err("the propagator has finished"))
}

impl PyPropagator {
    fn with<T>(&self, body: impl FnOnce(&mut Option<Propagator<Callbacks>>) -> PyResult<T>) -> PyResult<T> {
        let in_use = |_| UsageError::new_err("the propagator is in use, by another thread or by the call of this rule");
        body(&mut *self.inner.try_lock().map_err(in_use)?)
    }

    fn warn_of(&self, py: Python<'_>, evaluations: &[Evaluation]) -> PyResult<()> {
        let Some(untold) = &self.untold else { return Ok(()) };
        let kind = |own: &Evaluation| Some((own.errors.as_ref()?.accuracy, hashferry::is_stale(own.growth)));
        let applies = |doubt: &mut Doubt| evaluations.iter().any(|own| kind(own) == Some((doubt.0, doubt.1)));
        let due = Vec::from_iter(untold.lock().expect("nothing panics under it").extract_if(.., applies));
        due.into_iter().try_for_each(|(.., text)| PyErr::warn(py, &py.get_type::<AccuracyWarning>(), text, 1))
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
        world, circuit, point, *, is_negative, worth, keep=None, min_coefficient=None, slope_floor=None, block_terms=None,
        errors=true, error_terms=None, is_bounded=false
    ))]
    #[allow(clippy::too_many_arguments, reason = "Python passes them by name")]
    fn new(
        world: Bound<'_, PyWorld>,
        circuit: &mut PyCircuit,
        point: Vec<Real>,
        is_negative: Py<PyAny>,
        worth: Py<PyAny>,
        keep: Option<Py<PyAny>>,
        min_coefficient: Option<f64>,
        slope_floor: Option<f64>,
        block_terms: Option<u32>,
        errors: bool,
        error_terms: Option<u64>,
        is_bounded: bool,
    ) -> PyResult<Self> {
        let (py, point) = (world.py(), reals(point));
        let are_functions = [&is_negative, &worth].into_iter().chain(&keep).all(|rule| rule.bind(py).is_callable());
        ensure!(are_functions, PyTypeError, "is_negative, worth and keep must be callable");
        ensure!(block_terms != Some(0), PyValueError, "a block has at least one term");
        ensure!(error_terms != Some(0), PyValueError, "a probe has at least one term");
        let (needed, given) = (circuit.parameters as usize, point.len());
        ensure!(given == needed, PyValueError, "a point has {needed} numbers, not {given}");
        let block_terms = block_terms.map_or(BLOCK_TERMS, |terms| terms as usize);
        let algebra = Callbacks { signs: is_negative, keep, worth, words: circuit.words, block_terms, is_bounded };
        let circuit = circuit.take()?.finish();
        let (inner, rank) = world.get().call(py, |world| {
            let mut inner = Propagator::new(world, circuit, algebra, &point, min_coefficient)?;
            inner.set_errors(if errors { ErrorMode::On } else { ErrorMode::Off });
            inner.set_error_terms(error_terms);
            inner.silence_accuracy_warnings();
            slope_floor.map_or(Ok(()), |floor| inner.set_slope_floor(floor)).map(|()| (inner, world.rank()))
        })?;
        let untold = (rank == 0).then(|| Mutex::new(DOUBTS.into()));
        Ok(Self { world: world.unbind(), inner: Mutex::new(Some(inner)), untold })
    }

    fn __call__(&self, py: Python<'_>, point: Vec<Real>) -> PyResult<(f64, Py<PyArray1<f64>>)> {
        let PyEvaluation { value, gradient, .. } = self.evaluate_all(py, vec![point])?.remove(0);
        Ok((value, gradient))
    }

    fn evaluate_all(&self, py: Python<'_>, points: Vec<Vec<Real>>) -> PyResult<Vec<PyEvaluation>> {
        let points = Vec::from_iter(points.into_iter().map(reals));
        self.alone(|inner| points.iter().try_for_each(|point| inner.check(point)))?;
        let evaluations = self.together(py, |inner, world| inner.evaluate_all(world, &points))?;
        self.warn_of(py, &evaluations)?;
        Ok(evaluations.into_iter().map(|evaluation| PyEvaluation::new(py, evaluation)).collect())
    }

    fn summary<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let (Summary { terms, pairs, seconds }, summary) = (self.together(py, Propagator::summary)?, PyDict::new(py));
        summary.set_item("terms", terms)?;
        summary.set_item("pairs", pairs)?;
        summary.set_item("seconds", seconds)?;
        Ok(summary)
    }

    fn move_to(&self, point: Vec<Real>) -> PyResult<()> {
        self.untold.iter().for_each(|untold| *untold.lock().expect("nothing panics under it") = DOUBTS.into());
        self.alone(|inner| inner.move_to(reals(point)))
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
