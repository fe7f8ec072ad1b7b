//! Python's collector of reference cycles, whose timing must decide nothing.

use std::cell::Cell;
use std::time::{Duration, Instant};

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

pub const OLDEST_GENERATION: u8 = 2;

/// A finaliser in another thread's collection may be waiting for this thread.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// A pool's thread gives its result first, and lets go of its arguments when it next has the GIL.
const LONGEST_HOLD: Duration = Duration::from_secs(2);

thread_local! {
    static IS_RUNNING: Cell<bool> = const { Cell::new(false) };
    static HAS_RUN: Cell<bool> = const { Cell::new(false) };
}

#[pyfunction]
fn note_collection(phase: &str, _details: &Bound<'_, PyAny>) {
    IS_RUNNING.set(phase == "start");
    HAS_RUN.set(true);
}

/// Call it before the others.
pub fn watch(py: Python<'_>) -> PyResult<()> {
    static IS_WATCHED: PyOnceLock<()> = PyOnceLock::new();
    let callbacks = || py.import("gc")?.getattr("callbacks");
    let begin = || callbacks()?.call_method1("append", (wrap_pyfunction!(note_collection, py)?,)).map(drop);
    IS_WATCHED.get_or_try_init(py, begin).copied()
}

/// Whether this thread is within a collection.
pub fn is_running() -> bool {
    IS_RUNNING.get()
}

/// `gc.collect` does nothing while another thread is collecting, so this waits for that.
pub fn collect(py: Python<'_>, generation: u8) -> PyResult<()> {
    let deadline = Instant::now() + LONGEST_WAIT;
    let collect = py.import("gc")?.getattr("collect")?;
    loop {
        HAS_RUN.set(false);
        collect.call1((generation,))?;
        if HAS_RUN.get() || Instant::now() > deadline {
            return Ok(());
        }
        pause(py);
    }
}

/// What `survivor` finds even once all garbage is gone. The young generations are tried first, since they are cheap.
pub fn despite_collecting<T>(py: Python<'_>, survivor: impl Fn() -> Option<T>) -> PyResult<Option<T>> {
    for generation in 0..=OLDEST_GENERATION {
        if survivor().is_none() {
            return Ok(None);
        }
        collect(py, generation)?;
    }
    let deadline = Instant::now() + LONGEST_HOLD;
    while survivor().is_some() && Instant::now() < deadline {
        pause(py);
    }
    Ok(survivor())
}

fn pause(py: Python<'_>) {
    py.detach(|| std::thread::sleep(Duration::from_millis(1)));
}
