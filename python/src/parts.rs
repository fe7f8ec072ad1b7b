//! When declared state is freed.
//!
//! That must be at the same place on every rank and in every run. But the collector runs when it likes, and a resumed run
//! skips a step that has dropped a handle. So a part goes with its handle only if the program drops that between the
//! steps beside its declaration. Otherwise it is kept until the step that declared it ends.
//!
//! If a cycle has held the handle for a while, the collector's timing still decides which of those happens. So a resumed
//! run also frees the garbage that its commit lacks.

use std::any::Any;
use std::sync::{Arc, Mutex};

use pyo3::prelude::*;

use crate::borrows::locked;
use crate::collector::{self, OLDEST_GENERATION, despite_collecting};
use crate::error::UsageError;

#[derive(Default)]
pub struct Parts(Mutex<List>);

#[derive(Default)]
struct List {
    /// The steps that are under way.
    depth: usize,
    declared: u64,
    entries: Vec<Entry>,
}

struct Entry {
    number: u64,
    name: String,
    depth: usize,
    handle: Handle,
    _part: Box<dyn Any + Send>,
}

#[derive(PartialEq)]
enum Handle {
    Alive,
    Collected,
    Dropped,
}

/// What the Python object of a part holds.
pub struct Lease {
    parts: Arc<Parts>,
    number: u64,
}

impl Parts {
    /// Call it before declaring a part. Garbage gives way if it has the name. Returns the refusal for garbage that is
    /// kept, which holds unless the library knows that the first run had freed it.
    pub fn make_way(&self, py: Python<'_>, name: &str) -> PyResult<Option<PyErr>> {
        collector::watch(py)?;
        if locked(&self.0).entries.iter().any(|entry| entry.name == name) {
            collector::collect(py, OLDEST_GENERATION)?;
            self.free(|entry, depth| entry.depth == depth && entry.handle == Handle::Collected);
        }
        let is_kept = locked(&self.0).entries.iter().any(|entry| entry.name == name && entry.handle != Handle::Alive);
        Ok(is_kept.then(|| {
            UsageError::new_err(format!(
                "{name:?} is declared twice: the first was kept, since a reference cycle or an inner step held it \
                 last; give this one another name"
            ))
        }))
    }

    /// Frees those of the chosen parts that the program can no longer reach, however it lost them.
    pub fn free_garbage(&self, py: Python<'_>, is_chosen: &dyn Fn(&str) -> bool) -> PyResult<()> {
        collector::collect(py, OLDEST_GENERATION)?;
        self.free(|entry, _| entry.handle != Handle::Alive && is_chosen(&entry.name));
        Ok(())
    }

    pub fn lease(self: &Arc<Self>, name: &str, part: impl Any + Send) -> Lease {
        let List { depth, declared, entries } = &mut *locked(&self.0);
        *declared += 1;
        let (number, name) = (*declared, name.to_owned());
        entries.push(Entry { number, name, depth: *depth, handle: Handle::Alive, _part: Box::new(part) });
        Lease { parts: self.clone(), number }
    }

    pub fn begin_step(&self) {
        locked(&self.0).depth += 1;
    }

    /// Lets go of what the step has declared. The library refuses any that the program still holds.
    pub fn end_step(&self, py: Python<'_>) -> PyResult<()> {
        despite_collecting(py, || {
            let List { depth, entries, .. } = &*locked(&self.0);
            entries.iter().position(|entry| entry.depth == *depth && entry.handle == Handle::Alive)
        })?;
        self.free(|entry, depth| entry.depth == depth);
        locked(&self.0).depth -= 1;
        Ok(())
    }

    /// `is_chosen` also gets the number of steps that are under way.
    fn free(&self, mut is_chosen: impl FnMut(&mut Entry, usize) -> bool) {
        let mut list = locked(&self.0);
        let depth = list.depth;
        let freed: Vec<_> = list.entries.extract_if(.., |entry| is_chosen(entry, depth)).collect();
        // Freeing a variable's object may run any code.
        drop((list, freed));
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.parts.free(|entry, depth| {
            if entry.number != self.number {
                return false;
            }
            entry.handle = if collector::is_running() { Handle::Collected } else { Handle::Dropped };
            entry.handle == Handle::Dropped && entry.depth == depth
        });
    }
}
