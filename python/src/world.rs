//! A world, and the rules that Rust's borrows would otherwise enforce.

use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, TryLockError};
use std::time::{Duration, Instant};

use hashferry::{Alarm, Budget, Result, World};
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::borrows::StepBorrows;
use crate::budget::PyBudget;
use crate::error::{UsageError, ensure, in_python, raise, report};
use crate::parts::{Lease, Parts};
use crate::seat::Seat;

/// Another thread's call may last as long as a partner is busy. A launcher ends the rank sooner.
const LONGEST_WAIT_TO_LEAVE: Duration = Duration::from_secs(5);

const IN_USE: &str = "another thread is using this world";

#[pyclass(frozen, name = "World", module = "hashferry")]
pub struct PyWorld {
    #[pyo3(get)]
    pub rank: u32,
    #[pyo3(get)]
    pub size: u32,
    #[pyo3(get)]
    pub is_resumed: bool,
    pub budget: Budget,
    pub borrows: Arc<StepBorrows>,
    pub parts: Arc<Parts>,
    pub session: Mutex<Session>,
    owner: u32,
    /// The end of the `with` block waits for another thread's call, and no further one may begin.
    is_leaving: AtomicBool,
    /// That block has ended with an error.
    pub has_failed: AtomicBool,
    alarm: Option<Alarm>,
}

pub struct Session {
    /// `None` once this rank has left the job, and while a section is between its steps.
    pub seat: Option<Seat>,
    /// The exception that put this rank out of step. Catching it must not let the job go on.
    pub failure: Option<PyErr>,
    /// A replay has begun, and holds the buffers that any other exchange would use.
    pub is_replaying: bool,
    pub has_passed_safe_point: bool,
    /// By old rank, the names that came back together with one that has been restored.
    pub restored_groups: BTreeMap<Option<u32>, Py<PyDict>>,
    pub is_entered: bool,
    /// How many sections are under way.
    pub sections: usize,
    /// The process that joined. A forked child shares its links, and must leave them alone.
    owner: u32,
}

impl Drop for Session {
    fn drop(&mut self) {
        if self.owner != std::process::id() {
            std::mem::forget(self.seat.take());
        }
    }
}

impl Session {
    pub fn world(&mut self) -> PyResult<&mut World> {
        let reason = if self.sections > 0 { IN_USE } else { "this rank has left the job" };
        self.seat.as_mut().map(Seat::world).ok_or_else(|| UsageError::new_err(reason))
    }

    pub fn check_ready(&self) -> PyResult<()> {
        if let Some(failure) = &self.failure {
            return Err(UsageError::new_err(format!(
                "this rank is out of step, since an earlier call or step raised {failure}"
            )));
        }
        ensure!(self.owner == std::process::id(), UsageError, "a forked child cannot act for its rank");
        ensure!(self.is_entered, UsageError, "use the world in a `with` block, or the job cannot end in good order");
        ensure!(!self.is_replaying, UsageError, "the replay that has begun must be finished first");
        Ok(())
    }

    /// Calls the library without the GIL. If that fails, the world is of no further use.
    pub fn call<T: Send>(&mut self, py: Python<'_>, call: impl FnOnce(&mut World) -> Result<T> + Send) -> PyResult<T> {
        self.check_ready()?;
        without_gil(py, self.world()?, call).map_err(|failure| self.failure.insert(failure).clone_ref(py))
    }
}

pub fn without_gil<T: Send>(
    py: Python<'_>,
    world: &mut World,
    call: impl FnOnce(&mut World) -> Result<T> + Send,
) -> PyResult<T> {
    match py.detach(|| panic::catch_unwind(AssertUnwindSafe(|| call(world)))) {
        Ok(outcome) => outcome.map_err(raise),
        Err(cause) => Err(*cause.downcast::<PyErr>().unwrap_or_else(|cause| panic::resume_unwind(cause))),
    }
}

impl PyWorld {
    pub fn new(mut world: World) -> Self {
        let parts = Arc::<Parts>::default();
        let collected = parts.clone();
        world.free_garbage_with(move |is_chosen| in_python(|py| collected.free_garbage(py, is_chosen)));
        let (rank, size, is_resumed, budget) = (world.rank(), world.size(), world.is_resumed(), world.budget().clone());
        let (owner, alarm) = (std::process::id(), world.alarm());
        let session = Session {
            owner,
            seat: Some(Seat::Owned(Box::new(world))),
            failure: None,
            is_replaying: false,
            has_passed_safe_point: false,
            restored_groups: BTreeMap::new(),
            is_entered: false,
            sections: 0,
        };
        Self {
            rank,
            size,
            is_resumed,
            budget,
            borrows: Arc::default(),
            parts,
            session: Mutex::new(session),
            owner,
            is_leaving: AtomicBool::new(false),
            has_failed: AtomicBool::new(false),
            alarm,
        }
    }

    pub fn is_inherited(&self) -> bool {
        self.owner != std::process::id()
    }

    /// The session, once no other thread is within a call. One that was has put the rank out of step, and the launcher
    /// hears of that or of the `exception` at once.
    pub fn last_session(
        &self,
        py: Python<'_>,
        exception: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<MutexGuard<'_, Session>> {
        self.idle_session().or_else(|refusal| {
            self.is_leaving.store(true, Ordering::SeqCst);
            if let Some(alarm) = &self.alarm {
                let error = report(exception.unwrap_or(refusal.value(py)));
                py.detach(|| alarm.raise(&error));
            }
            let deadline = Instant::now() + LONGEST_WAIT_TO_LEAVE;
            let is_in_use = || match self.session.try_lock() {
                Ok(session) => session.sections > 0,
                Err(error) => matches!(error, TryLockError::WouldBlock),
            };
            py.detach(|| {
                while is_in_use() && Instant::now() < deadline {
                    std::thread::sleep(Duration::from_millis(1));
                }
            });
            self.is_leaving.store(false, Ordering::SeqCst);
            let mut session = self.idle_session()?;
            session.failure.get_or_insert(refusal);
            Ok(session)
        })
    }

    fn idle_session(&self) -> PyResult<MutexGuard<'_, Session>> {
        Some(self.session()?).filter(|session| session.sections == 0).ok_or_else(|| UsageError::new_err(IN_USE))
    }

    pub fn session(&self) -> PyResult<MutexGuard<'_, Session>> {
        ensure!(!self.is_leaving.load(Ordering::SeqCst), UsageError, "this rank is leaving the job");
        self.session.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => UsageError::new_err(IN_USE),
            TryLockError::Poisoned(_) => UsageError::new_err("an earlier call on this world panicked"),
        })
    }

    pub fn call<T: Send>(&self, py: Python<'_>, call: impl FnOnce(&mut World) -> Result<T> + Send) -> PyResult<T> {
        self.session()?.call(py, call)
    }

    /// For a call that declares a part.
    pub fn declare_part<P: Clone + Send + 'static>(
        &self,
        py: Python<'_>,
        name: &str,
        declare: impl FnOnce(&mut World) -> Result<P> + Send,
    ) -> PyResult<(P, Lease)> {
        let refusal = self.parts.make_way(py, name)?;
        let part = self.call(py, declare).map_err(|error| refusal.unwrap_or(error))?;
        Ok((part.clone(), self.parts.lease(name, part)))
    }

    /// For what changes nothing, so that an error leaves the world as it was.
    pub fn look<T>(&self, look: impl FnOnce(&World) -> Result<T>) -> PyResult<T> {
        look(self.session()?.world()?).map_err(raise)
    }
}

#[pymethods]
impl PyWorld {
    #[getter]
    fn rounds(&self) -> PyResult<u64> {
        self.look(|world| Ok(world.rounds()))
    }

    #[getter]
    fn _has_failed(&self) -> bool {
        self.has_failed.load(Ordering::SeqCst)
    }

    #[getter(budget)]
    fn account(&self) -> PyBudget {
        PyBudget(self.budget.clone())
    }

    fn set_radix(&self, py: Python<'_>, radix: u32) -> PyResult<()> {
        self.call(py, |world| world.set_radix(radix))
    }

    fn release_scratch(&self, py: Python<'_>) -> PyResult<()> {
        self.call(py, |world| {
            world.release_scratch();
            Ok(())
        })
    }

    fn show_progress(&self, keys: u64, work_done: u64, work_total: u64) -> PyResult<()> {
        self.session()?.world()?.show_progress(keys, work_done, work_total);
        Ok(())
    }

    fn publish(&self, py: Python<'_>, result: &str) -> PyResult<()> {
        ensure!(self.rank == 0, UsageError, "only rank 0 publishes the result");
        self.call(py, |world| world.publish(result.as_bytes()))
    }

    fn publish_as(&self, py: Python<'_>, key: &str, line: &str) -> PyResult<()> {
        ensure!(self.rank == 0, UsageError, "only rank 0 publishes the result");
        self.call(py, |world| world.publish_as(key, line.as_bytes()))
    }

    fn stats(&self) -> PyResult<BTreeMap<&'static str, u64>> {
        let stats = self.look(World::stats)?;
        Ok(BTreeMap::from([
            ("peak_rss_bytes", stats.peak_rss_bytes),
            ("routing_bytes", stats.routing_bytes),
            ("local_bytes", stats.local_bytes),
            ("traffic_bytes", stats.traffic_bytes),
            ("messages", stats.messages),
            ("links", stats.links),
        ]))
    }

    fn __repr__(&self) -> String {
        format!("<hashferry.World: rank {} of {}>", self.rank, self.size)
    }
}
