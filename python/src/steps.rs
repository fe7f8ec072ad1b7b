//! Steps as Python functions. Their results take the same way in every run, through a pickle.

use std::io;
use std::path::PathBuf;

use hashferry::{Single, World};
use pyo3::exceptions::PyTypeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyDict};

use crate::compare::digest;
use crate::error::{UsageError, ensure, in_python};
use crate::pickle::{dumps, loads};
use crate::swaps::Names;
use crate::world::PyWorld;

const STEPS: &str = "hashferry._steps";

/// No bytes stand for `None`, so that the library sees that there is no result.
fn encode(result: &Bound<'_, PyAny>) -> PyResult<Vec<u8>> {
    if result.is_none() {
        return Ok(Vec::new());
    }
    dumps(result).map(|pickle| pickle.as_bytes().to_vec()).or_else(|error| check_has_run(result).and(Err(error)))
}

fn decode<'py>(py: Python<'py>, result: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    if result.is_empty() { Ok(py.None().into_bound(py)) } else { loads(&PyBytes::new(py, result)) }
}

fn digest_of_result(result: &[u8]) -> u64 {
    in_python(|py| digest(&decode(py, result)?))
}

fn outcome_class(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    static OUTCOME: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    OUTCOME.import(py, STEPS, "Outcome")
}

/// There is no result if an earlier release did not save it.
fn outcome(py: Python<'_>, result: Option<Vec<u8>>) -> PyResult<Bound<'_, PyAny>> {
    let class = outcome_class(py)?;
    result.map_or_else(|| class.call0(), |result| class.call1((decode(py, &result)?,)))
}

/// Calling a generator function or a coroutine function runs none of its body.
fn check_has_run(result: &Bound<'_, PyAny>) -> PyResult<()> {
    let kinds = result.py().import("collections.abc")?;
    for kind in ["Generator", "Awaitable", "AsyncGenerator"] {
        ensure!(
            !result.is_instance(&kinds.getattr(kind)?)?,
            UsageError,
            "a step returned {result:?}, whose work has not been done; use a function with no `yield` or `async`"
        );
    }
    Ok(())
}

/// A library may have given the room back by the time that it raises.
fn as_full_disk(exception: &Bound<'_, PyAny>) -> Option<io::Error> {
    let error = io::Error::from_raw_os_error(exception.getattr("errno").ok()?.extract().ok()?);
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded).then_some(error)
}

fn check_is_function(step: &Bound<'_, PyAny>) -> PyResult<()> {
    ensure!(step.is_callable(), PyTypeError, "a step is a function, not {step:?}; pass it without calling it");
    Ok(())
}

/// Whether its annotation says so.
fn returns_none(step: &Bound<'_, PyAny>) -> bool {
    let annotations = step.getattr_opt(intern!(step.py(), "__annotations__")).ok().flatten();
    let result = annotations.and_then(|all| all.cast_into::<PyDict>().ok()?.get_item("return").ok()?);
    result.is_some_and(|result| result.is_none() || result.eq("None").unwrap_or(false))
}

/// The loop's result, if a step that returned this has stopped it.
fn stop_of(returned: &Bound<'_, PyAny>) -> PyResult<Option<Vec<u8>>> {
    static STOP: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let py = returned.py();
    if returned.is_none() {
        return Ok(None);
    }
    if returned.is_instance(STOP.import(py, STEPS, "Stop")?)? {
        return encode(&returned.getattr(intern!(py, "value"))?).map(Some);
    }
    // A step that is no more than an inner loop passes on its outcome.
    if returned.is_instance(outcome_class(py)?)? && returned.getattr("value").ok().is_none_or(|value| value.is_none()) {
        return Ok(None);
    }
    check_has_run(returned)?;
    Err(UsageError::new_err(format!(
        "a step of a loop returned a value of type {}, which would be lost; return None to go on, or \
         hashferry.Stop(value) to end the loop",
        returned.get_type().name()?
    )))
}

impl PyWorld {
    fn single(&self, single: Single, step: &Bound<'_, PyAny>) -> PyResult<Vec<u8>> {
        check_is_function(step)?;
        let (py, step) = (step.py(), step.as_unbound());
        let run = |py: Python<'_>| match Names::default().around(step.bind(py), || step.bind(py).call0())? {
            // For a new step, no bytes mean that an earlier release did its work.
            none if none.is_none() && matches!(single, Single::New { .. }) => Ok(dumps(&none)?.as_bytes().to_vec()),
            result => encode(&result),
        };
        self.section(py, |world| world.encoded_once(single, digest_of_result, |world| self.step(world, run)))
    }
}

#[pymethods]
impl PyWorld {
    #[pyo3(signature = (count, step))]
    fn steps<'py>(&self, py: Python<'py>, count: Option<u64>, step: Py<PyAny>) -> PyResult<Bound<'py, PyAny>> {
        check_is_function(step.bind(py))?;
        let mut names = Names::default();
        let step = |world: &mut World, number| {
            self.step(world, |py| stop_of(&names.around(step.bind(py), || step.bind(py).call1((number,)))?))
        };
        let end = self.section(py, |world| world.encoded_steps(count.unwrap_or(u64::MAX), digest_of_result, step))?;
        outcome(py, end.value().map(Option::unwrap_or_default).ok())
    }

    fn once<'py>(&self, step: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let single = if self.is_resumed && returns_none(step) { Single::OnceWithoutResult } else { Single::Once };
        decode(step.py(), &self.single(single, step)?)
    }

    fn new_once<'py>(&self, step: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let result = self.single(Single::New { has_result: false }, step)?;
        outcome(step.py(), Some(result).filter(|result| !result.is_empty()))
    }

    fn build<'py>(&self, step: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        decode(step.py(), &self.single(Single::Build, step)?)
    }

    fn write(&self, path: PathBuf, step: &Bound<'_, PyAny>) -> PyResult<()> {
        check_is_function(step)?;
        let (py, step) = (step.py(), step.as_unbound());
        self.section(py, |world| {
            world.write(path, |world, draft| {
                let mut full_disk = None;
                let outcome = self.step(world, |py| {
                    let returned = Names::default().around(step.bind(py), || step.bind(py).call1((draft,)));
                    check_has_run(&returned.inspect_err(|exception| full_disk = as_full_disk(exception.value(py)))?)
                });
                full_disk.map_or(outcome, |error| Err(error.into()))
            })
        })
    }

    fn checkpoint(&self, py: Python<'_>) -> PyResult<()> {
        self.call(py, World::checkpoint)
    }
}
