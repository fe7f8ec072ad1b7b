//! Declared state that all ranks hold alike.

use std::ops::{Deref, DerefMut};

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use super::moving::serialised;
use super::part::borrowed;
use super::{Declared, LAST_COPY_BYTES, Likeness, Part};
use crate::error::require;
use crate::memory::{Buffer, Plain};
use crate::{Budget, Error, Result, Save, Saved, World};

struct Serialised<T>(T);

/// A small value that is saved after every step. The job can change its P only if it is the same on all ranks, and
/// every new rank then gets it, so reduce a partial sum before storing it here.
pub struct Variable<T>(Declared<Serialised<T>>);

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Variable<T> {
    /// Declares it, with the value that it has in a new job. All ranks must call it.
    pub fn declare(world: &mut World, name: &str, initial: T) -> Result<Self> {
        Declared::new(world, name, Serialised(initial)).map(Self)
    }

    /// A copy of its value.
    pub fn get(&self) -> T
    where
        T: Clone,
    {
        self.0.read().0.clone()
    }

    /// Replaces its value.
    pub fn set(&self, value: T) {
        // It reads nothing, so it is no use of a value that a resize has lost.
        let part = borrowed("declared state", self.0.0.try_write());
        part.expect("declared state cannot be written while it is borrowed").0 = value;
    }

    /// Lends it to `change`.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        change(&mut self.0.write().0)
    }
}

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Part for Serialised<T> {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.value(name, &self.0);
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        read(name, saved).map(|value| self.0 = value)
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        world.inherit_shared(name, &serialised(&self.0), |old| read(name, old), serialised).map(|value| self.0 = value)
    }

    fn copy(&self, most_bytes: usize) -> Option<Vec<u8>> {
        // A large value is given up as soon as the room is full.
        postcard::to_slice(&self.0, &mut [0; LAST_COPY_BYTES][..most_bytes]).ok().map(|copy| copy.to_vec())
    }

    fn rewind(&mut self, copy: &[u8]) -> bool {
        postcard::from_bytes(copy).map(|value| self.0 = value).is_ok()
    }

    fn likeness(&self) -> Option<Likeness> {
        Some(Likeness::Whole(xxh3_64(&serialised(&self.0))))
    }
}

/// An array of fixed length, to be [declared](Declared::new). It moves to another P as a [`Variable`] does, but is
/// charged to the budget, saved from where it lies, and restored in place.
pub struct Replicated<T>(Buffer<T>);

impl<T: Plain> Replicated<T> {
    /// `len` zeroed elements.
    pub fn zeroed(budget: &Budget, len: usize) -> Result<Self> {
        Buffer::zeroed(budget, len).map(Self)
    }
}

impl<T: Plain + Send + Sync> Part for Replicated<T> {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.rewrite(name, self);
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        require!(
            saved.len::<T>(name)? == self.len() as u64,
            "the saved {name:?} does not have {} elements",
            self.len()
        );
        saved.read_into(name, 0, self)
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        let digest = |values: &Self| xxh3_64(values.as_bytes());
        let initial = serialised(&digest(self));
        world.inherit_shared(name, &initial, |old| self.restore(name, old).map(|()| digest(self)), serialised)?;
        world.broadcast(0, self)
    }

    fn copy(&self, most_bytes: usize) -> Option<Vec<u8>> {
        (self.as_bytes().len() <= most_bytes).then(|| self.as_bytes().to_vec())
    }

    fn rewind(&mut self, copy: &[u8]) -> bool {
        copy.write_to(self.as_mut_bytes()).is_ok()
    }

    fn likeness(&self) -> Option<Likeness> {
        Some(Likeness::Whole(xxh3_64(self.as_bytes())))
    }
}

impl<T: Plain> Deref for Replicated<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<T: Plain> DerefMut for Replicated<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.0
    }
}

fn read<T: DeserializeOwned>(name: &str, saved: &mut Saved<'_>) -> Result<T> {
    saved.value(name)?.ok_or_else(|| Error::Usage(format!("{name:?} was never saved")))
}
