//! What the bindings still name, until they run steps as functions.
#![allow(missing_docs)]

use std::sync::{Arc, RwLockReadGuard};

use crate::{Budget, Declared, Error, Plain, Replicated, Result, World};

#[derive(Clone, Copy)]
pub enum Section {
    Steps(u64),
    Once,
    Build,
}

fn gone<T>() -> Result<T> {
    Err(Error::Usage(format!("a step is a function now; {}", super::SEE_PORTING)))
}

impl Section {
    pub fn begin(self, _: &mut World) -> Result<()> {
        gone()
    }

    pub fn next_step(_: &mut World) -> Result<Option<u64>> {
        gone()
    }

    pub fn end(_: &mut World, _: Vec<u8>) -> Result<Vec<u8>> {
        gone()
    }
}

impl World {
    pub fn checked_steps<T>(
        &mut self,
        _: T,
        _: impl Fn(&T) -> Result<()>,
        _: impl FnMut(&mut Self, &mut T, u64) -> Result<bool>,
    ) -> Result<()> {
        gone()
    }

    pub fn check_is_declared<T: Plain>(&self, _: &[T]) -> Result<()> {
        gone()
    }
}

impl<P> Declared<P> {
    pub fn lend(&self) -> Arc<()> {
        Arc::default()
    }

    pub fn point(&self) -> Result<RwLockReadGuard<'_, P>> {
        self.try_read()
    }

    pub fn measure(&self) -> Result<RwLockReadGuard<'_, P>> {
        self.try_read()
    }
}

impl<T: Plain> Replicated<T> {
    pub fn zeroed(budget: &Budget, len: usize) -> Result<Self> {
        Self::own(budget, len)
    }
}
