//! Entering a job, and leaving it at the end of a `with` block.

mod modules;

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use hashferry::{Listing, Settings, World, local};
use pyo3::exceptions::{PySystemExit, PyValueError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{IntoPyDict, PyBytes};

pub use self::modules::hear_of_failed_imports;
use self::modules::{check_hash_seed, show_modules};
use crate::error::{ensure, raise, report};
use crate::seat::Seat;
use crate::world::PyWorld;

#[derive(FromPyObject)]
pub enum Fingerprint {
    #[pyo3(annotation = "str")]
    Text(String),
    #[pyo3(annotation = "bytes")]
    Bytes(PyBackedBytes),
}

impl AsRef<[u8]> for Fingerprint {
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Text(text) => text.as_bytes(),
            Self::Bytes(bytes) => bytes,
        }
    }
}

#[pyfunction]
pub fn join(py: Python<'_>, fingerprint: Fingerprint) -> PyResult<PyWorld> {
    print_line_by_line(py);
    enter(py, || World::join(&fingerprint)).map_err(raise)
}

fn enter(py: Python<'_>, join: impl FnOnce() -> hashferry::Result<World> + Send) -> hashferry::Result<PyWorld> {
    show_modules(py)
        .map_err(|error| hashferry::Error::Solver(format!("cannot tell where modules are sought: {error}")))?;
    let world = py.detach(join)?;
    match check_hash_seed(py) {
        Err(error) if world.commits() => Err(py.detach(|| world.fail(error))),
        _ => Ok(PyWorld::new(world)),
    }
}

/// Python holds back what goes to a pipe, and a stop or a restart kills the rank with it.
fn print_line_by_line(py: Python<'_>) {
    if hashferry::print_line_by_line() {
        // A stream that the program has replaced is its own affair.
        let _ = [("line_buffering", true)]
            .into_py_dict(py)
            .and_then(|options| py.import("sys")?.getattr("stdout")?.call_method("reconfigure", (), Some(&options)));
    }
}

/// The library's [`Settings`], from a dict with the same names.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct GivenSettings {
    dir: Option<PathBuf>,
    memory_bytes: Option<u64>,
    timeout: Option<Duration>,
    commit_every: Option<u64>,
    commit_interval: Option<Duration>,
    host: Option<String>,
    interface: Option<String>,
    program: Option<PathBuf>,
    machines: Option<u16>,
    no_commit: bool,
    shared_storage: bool,
    tcp_only: bool,
    accept_loss: bool,
    resize: bool,
    accept_changes: bool,
    inputs: Vec<PathBuf>,
    host_inputs: Vec<PathBuf>,
    outputs: Vec<PathBuf>,
    env: Vec<OsString>,
}

impl From<GivenSettings> for Settings {
    fn from(given: GivenSettings) -> Self {
        let [inputs, host_inputs, outputs] = [given.inputs, given.host_inputs, given.outputs]
            .map(|paths| paths.into_iter().map(OsString::from).collect());
        Self {
            dir: given.dir,
            memory_bytes: given.memory_bytes,
            timeout: given.timeout,
            commit_every: given.commit_every,
            commit_interval: given.commit_interval,
            host: given.host,
            interface: given.interface,
            program: given.program,
            machines: given.machines,
            no_commit: given.no_commit,
            shared_storage: given.shared_storage,
            tcp_only: given.tcp_only,
            accept_loss: given.accept_loss,
            resize: given.resize,
            accept_changes: given.accept_changes,
            listing: Listing { env: given.env, inputs, host_inputs, outputs },
        }
    }
}

#[pyfunction]
pub fn join_gathered(
    py: Python<'_>,
    rank: u32,
    size: u32,
    settings: GivenSettings,
    fingerprint: Fingerprint,
    all_gather: Py<PyAny>,
) -> PyResult<PyWorld> {
    let mut exception = None;
    let gather = |mine: &[u8], all: &mut [u8]| {
        let gathered = Python::attach(|py| {
            let bytes: Vec<u8> = all_gather.call1(py, (PyBytes::new(py, mine),))?.extract(py)?;
            ensure!(
                bytes.len() == all.len(),
                PyValueError,
                "the all-gather gave {} bytes, not {}",
                bytes.len(),
                all.len()
            );
            all.copy_from_slice(&bytes);
            Ok(())
        });
        gathered.map_err(|raised| hashferry::Error::Solver(exception.insert(raised).to_string()))
    };
    let joined = enter(py, || World::join_among(rank, size, &settings.into(), &fingerprint, gather));
    joined.map_err(|error| exception.unwrap_or_else(|| raise(error)))
}

#[pyfunction]
#[pyo3(signature = (size, *, memory_bytes=None))]
pub fn local_worlds(size: u32, memory_bytes: Option<u64>) -> PyResult<Vec<PyWorld>> {
    ensure!(size > 0, PyValueError, "a job needs at least one rank");
    let worlds = local::worlds(size, local::Options { memory_bytes, ..Default::default() }).map_err(raise)?;
    Ok(worlds.into_iter().map(PyWorld::new).collect())
}

#[pymethods]
impl PyWorld {
    fn __enter__(this: Py<Self>) -> PyResult<Py<Self>> {
        this.get().session()?.is_entered = true;
        Ok(this)
    }

    fn __exit__(
        &self,
        py: Python<'_>,
        _class: &Bound<'_, PyAny>,
        exception: Option<Bound<'_, PyAny>>,
        _traceback: &Bound<'_, PyAny>,
    ) -> PyResult<()> {
        if self.is_inherited() {
            return Ok(());
        }
        flush_output(py);
        let mut session = self.last_session(py, exception.as_ref().filter(|exception| !is_clean_exit(exception)))?;
        let exception = exception.filter(|exception| !is_clean_exit(exception));
        let verdict = match exception {
            None => session.check_ready(),
            Some(_) => Ok(()),
        };
        let Some(Seat::Owned(world)) = session.seat.take() else { return Ok(()) };
        let cause = exception.or_else(|| verdict.as_ref().err().map(|error| error.value(py).clone().into_any()));
        let Some(cause) = cause else { return py.detach(|| world.finish()).map_err(raise) };
        self.has_failed.store(true, std::sync::atomic::Ordering::SeqCst);
        let error = report(&cause);
        match py.detach(|| world.fail(error)) {
            shown @ hashferry::Error::Aborted(_) => Err(raise(shown)),
            // With no launcher to show it, the exception takes its usual course.
            _ => verdict,
        }
    }
}

fn is_clean_exit(exception: &Bound<'_, PyAny>) -> bool {
    let status = || exception.getattr("code").and_then(|code| code.extract::<Option<i64>>());
    exception.is_instance_of::<PySystemExit>() && matches!(status(), Ok(None | Some(0)))
}

/// Python buffers what it prints to a pipe, and the agent may kill this process once it has left.
fn flush_output(py: Python<'_>) {
    for stream in ["stdout", "stderr"] {
        // A stream that is closed or missing has nothing to lose.
        let _ = py.import("sys").and_then(|sys| sys.getattr(stream)?.call_method0("flush"));
    }
}
