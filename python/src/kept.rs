//! State that is either declared, or named by the solver at its own safe points.

use std::sync::{Arc, Mutex, TryLockError};

use hashferry::{Declared, Error, Part, Result, World};
use pyo3::prelude::*;

use crate::borrows::locked;
use crate::error::UsageError;
use crate::parts::Lease;
use crate::world::PyWorld;

pub enum Kept<P> {
    Declared {
        part: Declared<P>,
        _lease: Lease,
    },
    /// Shared only with a safe point that is saving it.
    ByTheSolver(Mutex<Arc<P>>),
}

impl<P: Part> Kept<P> {
    /// It is declared if it has a name.
    pub fn new(
        world: &Bound<'_, PyWorld>,
        name: Option<&str>,
        make: impl FnOnce(&mut World) -> Result<P> + Send,
    ) -> PyResult<Self> {
        let (py, world) = (world.py(), world.get());
        let Some(name) = name else { return Ok(Self::ByTheSolver(Mutex::new(Arc::new(world.call(py, make)?)))) };
        let (part, _lease) =
            world.declare_part(py, name, |world| make(world).and_then(|part| Declared::new(world, name, part)))?;
        Ok(Self::Declared { part, _lease })
    }

    /// It does not wait for a call that changes it, which may be the very one that has called back.
    pub fn look<T>(&self, look: impl FnOnce(&P) -> Result<T>) -> Result<T> {
        match self {
            Self::Declared { part, .. } => look(&*part.try_read()?),
            Self::ByTheSolver(part) => match part.try_lock() {
                Ok(part) => look(&part),
                Err(TryLockError::Poisoned(part)) => look(&part.into_inner()),
                Err(TryLockError::WouldBlock) => {
                    Err(Error::Usage("it is in use, by another thread or by its own call".to_owned()))
                }
            },
        }
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut P) -> Result<T>) -> Result<T> {
        let in_use = || Error::Usage("another thread is saving it".to_owned());
        match self {
            Self::Declared { part, .. } => change(&mut *part.try_write()?),
            Self::ByTheSolver(part) => change(Arc::get_mut(&mut locked(part)).ok_or_else(in_use)?),
        }
    }
}

/// What a solver's own safe point may name, of any type.
pub trait Named: Send + Sync {
    fn undeclared(&self, name: &str) -> PyResult<Arc<dyn Part>>;

    /// Gives it what was saved under the name of a region.
    fn resume(&self, region: &str, world: &mut World) -> Result<()>;
}

impl<P: Part> Named for Kept<P> {
    fn undeclared(&self, name: &str) -> PyResult<Arc<dyn Part>> {
        match self {
            Self::Declared { .. } => Err(UsageError::new_err(format!("'{name}' is declared, and so is saved for you"))),
            Self::ByTheSolver(part) => Ok(locked(part).clone()),
        }
    }

    fn resume(&self, region: &str, world: &mut World) -> Result<()> {
        self.change(|part| part.resume(region, world))
    }
}
