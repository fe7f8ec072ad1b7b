//! Arguments that C has taken from declared state, and that the call's own callbacks could move.
//!
//! An array that holds one is copied before its length changes, and the old memory stays until the call ends. A call
//! during which nothing moves copies nothing.

use std::any::Any;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use zerocopy::IntoBytes;

use super::gate::{Flag, Gate};
use crate::memory::{Buffer, Plain};
use crate::{Budget, Result, World};

#[derive(Default)]
pub(super) struct Arguments {
    has_any: Flag,
    list: Mutex<List>,
}

#[derive(Default)]
struct List {
    addresses: Vec<usize>,
    /// It pays for the copies.
    budget: Option<Budget>,
    old_arrays: Vec<Box<dyn Any + Send>>,
}

impl Arguments {
    fn list(&self) -> MutexGuard<'_, List> {
        self.list.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lie_in(&self, bytes: &[u8]) -> bool {
        self.has_any.get() && self.list().addresses.iter().any(|&address| offset_in(bytes, address).is_some())
    }

    /// Call it before the length of `values` changes.
    pub fn leave_behind<T: Plain + Send>(&self, values: &mut Buffer<T>) -> Result<()> {
        if self.lie_in(values.as_bytes()) {
            let List { budget, old_arrays, .. } = &mut *self.list();
            let mut copy = Buffer::named(budget.as_ref().expect("an argument has one"), "declared state");
            copy.extend_from_slice(values)?;
            old_arrays.push(Box::new(std::mem::replace(values, copy)));
        }
        Ok(())
    }
}

pub(super) fn offset_in(bytes: &[u8], address: usize) -> Option<usize> {
    address.checked_sub(bytes.as_ptr().addr()).filter(|&offset| offset < bytes.len())
}

/// While it lives, declared state stays readable at some addresses.
#[doc(hidden)]
#[must_use]
pub struct KeptReadable {
    gate: Arc<Gate>,
    /// The addresses of the calls that this one is within.
    earlier: usize,
}

impl KeptReadable {
    pub(super) fn new(gate: &Arc<Gate>, budget: &Budget, addresses: &[usize]) -> Self {
        let mut list = gate.arguments.list();
        let earlier = list.addresses.len();
        list.addresses.extend(addresses);
        list.budget.get_or_insert_with(|| budget.clone());
        gate.arguments.has_any.raise();
        Self { gate: gate.clone(), earlier }
    }
}

impl Drop for KeptReadable {
    fn drop(&mut self) {
        let mut list = self.gate.arguments.list();
        list.addresses.truncate(self.earlier);
        if list.addresses.is_empty() {
            list.old_arrays.clear();
            self.gate.arguments.has_any.set(false);
        }
    }
}

impl World {
    /// For C, whose arguments may lie in declared state.
    #[doc(hidden)]
    pub fn keep_readable(&self, addresses: &[usize]) -> KeptReadable {
        KeptReadable::new(&self.state.gate, self.budget(), addresses)
    }
}
