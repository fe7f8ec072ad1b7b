//! What a step has borrowed, and taking that back at its end.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use pyo3::prelude::*;

use crate::collector::despite_collecting;
use crate::error::UsageError;
use crate::variable::PyVariable;

#[derive(Default)]
pub struct StepBorrows {
    lent: Mutex<Lent>,
    are_read_only: AtomicBool,
}

#[derive(Default)]
struct Lent {
    variables: Vec<Py<PyVariable>>,
    /// Each view holds the name of its column.
    views: Vec<Weak<str>>,
}

pub fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl StepBorrows {
    pub fn lend_variable(&self, variable: &Bound<'_, PyVariable>) {
        locked(&self.lent).variables.push(variable.clone().unbind());
    }

    /// Returns what the view must hold.
    pub fn lend_view(&self, column: &str) -> Arc<str> {
        let (token, views) = (Arc::from(column), &mut locked(&self.lent).views);
        if views.len() == views.capacity() {
            views.retain(|view| view.strong_count() > 0);
        }
        views.push(Arc::downgrade(&token));
        token
    }

    pub fn are_read_only(&self) -> bool {
        self.are_read_only.load(Relaxed)
    }

    /// Lends to `work` only for reading, and takes all back.
    pub fn lend_to_read<T>(&self, py: Python<'_>, work: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
        self.are_read_only.store(true, Relaxed);
        let outcome = work().and_then(|result| self.take_back(py).map(|()| result));
        self.are_read_only.store(false, Relaxed);
        outcome
    }

    /// Variables go first, since one may have been given a view.
    pub fn take_back(&self, py: Python<'_>) -> PyResult<()> {
        let Lent { variables, views } = std::mem::take(&mut *locked(&self.lent));
        variables.iter().try_for_each(|variable| variable.get().take_back(py))?;
        match despite_collecting(py, || views.iter().find_map(Weak::upgrade))? {
            None => Ok(()),
            Some(column) => Err(UsageError::new_err(format!(
                "a view of {column:?} outlives its step; ask for `.values` in each step, or keep a `.copy()`"
            ))),
        }
    }
}
