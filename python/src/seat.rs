//! Lending a world to its own step.
//!
//! The library gives a step a `&mut World`, but a Python function calls the `World` that it already has. So a section
//! takes the world out of the session, and each step seats its borrow there until the function has returned.
#![allow(unsafe_code)]

use std::ptr::NonNull;
use std::sync::MutexGuard;
use std::time::Duration;

use hashferry::{Result, World};
use pyo3::prelude::*;
use pyo3::sync::MutexExt;

use crate::error::{UsageError, report};
use crate::world::{PyWorld, Session, without_gil};

pub enum Seat {
    Owned(Box<World>),
    Lent(Borrow),
}

/// Only [`PyWorld::step`] makes one, and it does not return until it has that back.
pub struct Borrow(NonNull<World>);

// SAFETY: it stands for a `&mut World`, which may be sent.
unsafe impl Send for Borrow {}

impl Seat {
    pub fn world(&mut self) -> &mut World {
        match self {
            Self::Owned(world) => world,
            // SAFETY: the step that lent it is still under way, and does not use it meanwhile.
            Self::Lent(Borrow(world)) => unsafe { world.as_mut() },
        }
    }
}

/// Takes a step's borrow back, also from a panic.
struct SeatGuard<'a> {
    py: Python<'a>,
    world: &'a PyWorld,
    sections: usize,
}

impl Drop for SeatGuard<'_> {
    fn drop(&mut self) {
        loop {
            let mut session = self.world.awaited_session(self.py);
            if session.sections == self.sections {
                session.seat = None;
                return;
            }
            session.failure.get_or_insert(UsageError::new_err("a step ended while another thread had steps within it"));
            drop(session);
            self.py.detach(|| std::thread::sleep(Duration::from_millis(1)));
        }
    }
}

/// Puts the world back at the end of a section, also after a panic.
struct Taken<'a> {
    py: Python<'a>,
    world: &'a PyWorld,
    seat: Option<Seat>,
}

impl Drop for Taken<'_> {
    fn drop(&mut self) {
        let mut session = self.world.awaited_session(self.py);
        session.seat = self.seat.take();
        session.sections -= 1;
    }
}

impl PyWorld {
    fn awaited_session(&self, py: Python<'_>) -> MutexGuard<'_, Session> {
        self.session.lock_py_attached(py).unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    /// Like [`call`](Self::call), for a call that runs Python's [steps](Self::step).
    pub fn section<T: Send>(&self, py: Python<'_>, run: impl FnOnce(&mut World) -> Result<T> + Send) -> PyResult<T> {
        let mut session = self.session()?;
        session.check_ready()?;
        session.world()?;
        session.sections += 1;
        let mut taken = Taken { py, world: self, seat: session.seat.take() };
        drop(session);
        let outcome = without_gil(py, taken.seat.as_mut().expect("it has a world").world(), run);
        // A step's exception is raised as it was, and not as the library passes it on.
        outcome.map_err(|error| self.awaited_session(py).failure.get_or_insert(error).clone_ref(py))
    }

    /// Runs Python's part of a step, and takes back all that it has borrowed.
    pub fn step<T>(&self, world: &mut World, run: impl FnOnce(Python<'_>) -> PyResult<T>) -> Result<T> {
        Python::attach(|py| {
            let mut session = self.awaited_session(py);
            session.seat = Some(Seat::Lent(Borrow(world.into())));
            let guard = SeatGuard { py, world: self, sections: session.sections };
            drop(session);
            self.parts.begin_step();
            let outcome = run(py);
            drop(guard);
            outcome.and_then(|result| self.end_step(py).map(|()| result)).map_err(|exception| {
                let error = report(exception.value(py));
                let _earlier = self.awaited_session(py).failure.replace(exception);
                error
            })
        })
    }

    fn end_step(&self, py: Python<'_>) -> PyResult<()> {
        // The step may have caught an exception that put the rank out of step.
        self.session()?.check_ready()?;
        self.borrows.take_back(py)?;
        self.parts.end_step(py)
    }
}
