//! What a step has borrowed, and taking that back at its end.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use pyo3::prelude::*;

use crate::collector::despite_collecting;
use crate::error::UsageError;
use crate::variable::PyVariable;

#[derive(Default)]
pub struct Loans(Mutex<Lent>);

#[derive(Default)]
struct Lent {
    variables: Vec<Py<PyVariable>>,
    /// Each view holds the name of its column.
    views: Vec<Weak<str>>,
}

pub fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Loans {
    pub fn lend_variable(&self, variable: &Bound<'_, PyVariable>) {
        locked(&self.0).variables.push(variable.clone().unbind());
    }

    /// Returns what the view must hold.
    pub fn lend_view(&self, column: &str) -> Arc<str> {
        let (token, views) = (Arc::from(column), &mut locked(&self.0).views);
        if views.len() == views.capacity() {
            views.retain(|view| view.strong_count() > 0);
        }
        views.push(Arc::downgrade(&token));
        token
    }

    /// Variables go first, since one may have been given a view.
    pub fn take_back(&self, py: Python<'_>) -> PyResult<()> {
        let Lent { variables, views } = std::mem::take(&mut *locked(&self.0));
        variables.iter().try_for_each(|variable| variable.get().take_back(py))?;
        match despite_collecting(py, || views.iter().find_map(Weak::upgrade))? {
            None => Ok(()),
            Some(column) => Err(UsageError::new_err(format!(
                "a view of {column:?} outlives its step; ask for `.values` in each step, or keep a `.copy()`"
            ))),
        }
    }
}
