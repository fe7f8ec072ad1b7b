//! Small declared state, which says what it means across the ranks.

use std::ops::{Deref, DerefMut};
use std::sync::RwLockWriteGuard;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::{FromZeros, IntoBytes};

use super::declared::Lent;
use super::moving::{agreed, serialised};
use super::{Declared, Part, cannot_move, read_old_ranks};
use crate::error::require;
use crate::memory::{Buffer, Element};
use crate::{Budget, Error, Result, Save, Saved, Summand, Value, World};

/// What a variable means across the ranks, and so what a resize does with it.
pub enum Kind<T> {
    /// All ranks hold the same. That is checked after each step, and every new rank gets it.
    Shared {
        /// Equal values must have equal digests.
        digest: fn(&T) -> u64,
    },
    /// Each rank holds a share of a sum. A resize keeps the total, and may give a rank any share of it.
    Sum {
        /// Adds the second to the first.
        add: fn(&mut T, &T) -> Result<()>,
        /// Makes it a zero of the same shape.
        clear: fn(&mut T) -> Result<()>,
    },
    /// Each rank has its own, so a resize is refused.
    Own,
}

impl<T> Kind<T> {
    fn shared_digest(&self, value: &T) -> Option<u64> {
        match self {
            Self::Shared { digest } => Some(digest(value)),
            Self::Sum { .. } | Self::Own => None,
        }
    }
}

struct Serialised<T> {
    value: T,
    kind: Kind<T>,
}

/// A small value that is saved after every step. Like all [declared](Declared) state, it opens only within one.
///
/// All ranks must declare it, with the value that it has in a new job.
pub struct Variable<T>(Declared<Serialised<T>>);

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Variable<T> {
    /// Declares a value that is [the same on all ranks](Kind::Shared). It is compared as it is serialised, so take a
    /// `BTreeMap` for a `HashMap`.
    pub fn shared(world: &mut World, name: &str, initial: T) -> Result<Self> {
        Self::tried(world, name, initial, Kind::Shared { digest: |value| xxh3_64(&serialised(value)) })
    }

    /// Declares this rank's [share of a sum](Kind::Sum).
    pub fn sum(world: &mut World, name: &str, initial: T) -> Result<Self>
    where
        T: Summand,
    {
        let add = |sum: &mut T, share: &T| {
            check_has_room(sum.has_room_for(share))?;
            sum.add_share(share);
            Ok(())
        };
        let clear = |sum: &mut T| {
            sum.clear_share();
            Ok(())
        };
        Self::tried(world, name, initial, Kind::Sum { add, clear })
    }

    /// Declares a value of [this rank's own](Kind::Own).
    pub fn own(world: &mut World, name: &str, initial: T) -> Result<Self> {
        Self::tried(world, name, initial, Kind::Own)
    }

    fn tried(world: &mut World, name: &str, initial: T, kind: Kind<T>) -> Result<Self> {
        Save::of(|save| _ = save.readable_value(name, &initial)).check_values_can_be_read(&[])?;
        Self::of_kind(world, name, initial, kind)
    }

    /// Declares a value that is compared or added in a way of its own.
    pub fn of_kind(world: &mut World, name: &str, initial: T, kind: Kind<T>) -> Result<Self> {
        Declared::new(world, name, Serialised { value: initial, kind }).map(Self)
    }

    /// A copy of its value. It panics where [`Declared::read`] does.
    #[track_caller]
    pub fn get(&self) -> T
    where
        T: Clone,
    {
        self.0.read().value.clone()
    }

    /// Replaces its value. It panics where [`Declared::write`] does.
    #[track_caller]
    pub fn set(&self, value: T) {
        self.0.write().value = value;
    }

    /// Lends it to `change`. It panics where [`Declared::write`] does.
    #[track_caller]
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        change(&mut self.0.write().value)
    }

    /// See [`Declared::try_read`].
    pub fn try_read(&self) -> Result<impl Deref<Target = T>> {
        Ok(Lent(self.0.try_read()?, |part| &part.value))
    }

    /// See [`Declared::try_write`].
    pub fn try_write(&self) -> Result<impl DerefMut<Target = T>> {
        self.0.try_write().map(ValueMut)
    }

    /// See [`Declared::is_read_only`].
    pub fn is_read_only(&self) -> bool {
        self.0.is_read_only()
    }
}

struct ValueMut<'a, T>(RwLockWriteGuard<'a, Serialised<T>>);

impl<T> Deref for ValueMut<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.value
    }
}

impl<T> DerefMut for ValueMut<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0.value
    }
}

impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Part for Serialised<T> {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.readable_value(name, &self.value);
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        read(name, saved).map(|value| self.value = value)
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        self.value = match self.kind {
            Kind::Shared { digest } => {
                agreed(world, &format!("{name:?}"), |old| read(name, old), |value| serialised(&digest(value)))?
            }
            Kind::Sum { add, clear } => {
                let mut sum = None;
                read_old_ranks(world, |old| match &mut sum {
                    Some(sum) => add(sum, &read(name, old)?),
                    None => read(name, old).map(|share| sum = Some(share)),
                })?;
                // A rank with no old rank has only rank 0 to tell it the shape.
                let mut zero = world.broadcast_value(&sum)?.expect("rank 0 reads old rank 0");
                clear(&mut zero)?;
                sum.unwrap_or(zero)
            }
            Kind::Own => return Err(is_own(name)),
        };
        Ok(())
    }

    fn shared_digest(&self) -> Option<u64> {
        self.kind.shared_digest(&self.value)
    }
}

/// A [`Variable`] that is an array of fixed length, to be [declared](Declared::new). It is charged to the budget, saved
/// from where it lies, and restored in place. It starts as zeros.
pub struct Replicated<T> {
    values: Buffer<T>,
    kind: Kind<Buffer<T>>,
}

impl<T: Element> Replicated<T> {
    /// Elements that are [the same on all ranks](Kind::Shared).
    pub fn shared(budget: &Budget, len: usize) -> Result<Self> {
        Self::of_kind(budget, len, Kind::Shared { digest: |values| xxh3_64(values.as_bytes()) })
    }

    /// This rank's [shares of sums](Kind::Sum).
    pub fn sum(budget: &Budget, len: usize) -> Result<Self>
    where
        T: Value,
    {
        let add = |sums: &mut Buffer<T>, shares: &Buffer<T>| {
            check_has_room(sums.iter().zip(shares.iter()).all(|(sum, share)| sum.has_room_for(share)))?;
            sums.iter_mut().zip(shares.iter()).for_each(|(sum, &share)| sum.combine(share));
            Ok(())
        };
        let clear = |sums: &mut Buffer<T>| {
            sums.zero();
            Ok(())
        };
        Self::of_kind(budget, len, Kind::Sum { add, clear })
    }

    /// Elements of [this rank's own](Kind::Own).
    pub fn own(budget: &Budget, len: usize) -> Result<Self> {
        Self::of_kind(budget, len, Kind::Own)
    }

    fn of_kind(budget: &Budget, len: usize, kind: Kind<Buffer<T>>) -> Result<Self> {
        Ok(Self { values: Buffer::zeroed(budget, len)?, kind })
    }
}

impl<T: Element + Send + Sync> Part for Replicated<T> {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.rewrite(name, self);
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        read_whole(name, saved, self)
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        let values = &mut self.values;
        match self.kind {
            Kind::Shared { digest } => {
                let read = |old: &mut Saved<'_>| read_whole(name, old, values).map(|()| digest(values));
                agreed(world, &format!("{name:?}"), read, serialised)?;
                world.broadcast(0, values)
            }
            Kind::Sum { add, clear } => {
                let mut shares = Buffer::zeroed(world.budget(), values.len())?;
                clear(values)?;
                read_old_ranks(world, |old| read_whole(name, old, &mut shares).and_then(|()| add(values, &shares)))
                    .map(drop)
            }
            Kind::Own => Err(is_own(name)),
        }
    }

    fn shared_digest(&self) -> Option<u64> {
        self.kind.shared_digest(&self.values)
    }

    fn form(&self) -> u64 {
        let kind = match self.kind {
            Kind::Shared { .. } => 0,
            Kind::Sum { .. } => 1,
            Kind::Own => 2,
        };
        3 * self.values.len() as u64 + kind
    }
}

impl<T: Element> Deref for Replicated<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.values
    }
}

impl<T: Element> DerefMut for Replicated<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.values
    }
}

fn check_has_room(has_room: bool) -> Result<()> {
    if has_room { Ok(()) } else { Err(cannot_move("a `sum` variable", "its shares overflow when they are added")) }
}

fn is_own(name: &str) -> Error {
    cannot_move(&format!("{name:?}"), "it is each rank's own")
}

fn read<T: DeserializeOwned>(name: &str, saved: &mut Saved<'_>) -> Result<T> {
    saved.value(name)?.ok_or_else(|| Error::Usage(format!("{name:?} was never saved")))
}

fn read_whole<T: Element>(name: &str, saved: &mut Saved<'_>, into: &mut [T]) -> Result<()> {
    require!(saved.len::<T>(name)? == into.len() as u64, "the saved {name:?} does not have {} elements", into.len());
    saved.read_into(name, 0, into)
}
