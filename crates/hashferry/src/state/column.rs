//! An array that belongs to a table.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, RwLock, Weak};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zerocopy::IntoBytes;

use super::keys::KeysPart;
use super::moving::{Shape, read_old_ranks};
use super::{Declared, Likeness, Part};
use crate::error::require;
use crate::memory::{Buffer, Plain};
use crate::{Budget, Result, Save, Saved, World};

/// An array with a row for each key of a [table](crate::Keys::column). Its borrows are slices, by slot.
pub type Column<T> = Declared<Cells<T>>;

/// What a [`Column`] holds.
pub struct Cells<T> {
    name: String,
    table: Shape,
    keys: Weak<RwLock<KeysPart>>,
    values: Buffer<T>,
    /// The row of a new key.
    fill: Vec<T>,
    pins: Arc<()>,
}

impl<T: Plain + Send + Sync> Cells<T> {
    pub(super) fn new(
        budget: &Budget,
        name: &str,
        table: Shape,
        keys: Weak<RwLock<KeysPart>>,
        fill: &[T],
    ) -> Result<Self> {
        require!(size_of_val(fill) > 0, "a row of {name:?} needs at least one byte");
        let values = Buffer::named(budget, "a table's column");
        Ok(Self { name: name.to_owned(), table, keys, values, fill: fill.to_vec(), pins: Arc::default() })
    }

    /// The elements in a row.
    pub fn width(&self) -> usize {
        self.fill.len()
    }

    /// Keeps the values at their address for as long as the pin lives, by refusing to grow. It is for bindings that
    /// lend them to another language.
    pub fn pin(&self) -> Arc<()> {
        self.pins.clone()
    }

    fn check_is_not_pinned(&self) -> Result<()> {
        require!(Arc::strong_count(&self.pins) == 1, "{:?} cannot grow while a view of it lives", self.name);
        Ok(())
    }

    fn check_rows(&self, name: &str, saved: &mut Saved<'_>) -> Result<usize> {
        let (rows, width) = (self.table.saved_keys(saved)?, self.width());
        require!(saved.len::<T>(name)? == rows * width as u64, "the saved rows of {name:?} are not {width} wide");
        Ok(rows as usize)
    }

    /// Writes rows from `first` on, and grows only if it must.
    fn put_rows(&mut self, first: usize, bytes: &[u8]) -> Result<()> {
        let (row_bytes, width) = (size_of_val(&self.fill[..]), self.width());
        self.set_rows((first + bytes.len() / row_bytes).max(self.values.len() / width))?;
        self.values[first * width..].as_mut_bytes()[..bytes.len()].copy_from_slice(bytes);
        Ok(())
    }
}

/// A column of any type, as its table sees it.
pub(super) trait Rows: Send + Sync {
    fn set_rows(&mut self, rows: usize) -> Result<()>;
}

impl<T: Plain + Send + Sync> Rows for Cells<T> {
    fn set_rows(&mut self, rows: usize) -> Result<()> {
        let (old, len) = (self.values.len(), rows.saturating_mul(self.width()));
        if len > old {
            self.check_is_not_pinned()?;
        }
        self.values.set_len(len)?;
        match self.fill[..] {
            [one] => self.values[old.min(len)..].fill(one),
            ref row => self.values[old.min(len)..].chunks_mut(row.len()).for_each(|new| new.copy_from_slice(row)),
        }
        Ok(())
    }
}

impl<T: Plain + Send + Sync> Part for Cells<T> {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.rewrite(name, &self.values);
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        let rows = self.check_rows(name, saved)?;
        self.set_rows(rows)?;
        saved.read_into(name, 0, &mut self.values)
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        read_old_ranks(world, |old| self.check_rows(name, old))?;
        let (width, row_bytes) = (self.width(), size_of_val(&self.fill[..]));
        let (mut sent, mut arrived, mut rows) = (Buffer::<T>::new(world.budget()), Buffer::new(world.budget()), 0);
        let more_bytes = if self.values.is_empty() { row_bytes } else { 0 };
        self.table.clone().each_share(world, more_bytes, &mut |world, share| {
            sent.set_len(share.hashes.len() * width)?;
            if let Some((old_rank, first)) = share.from {
                world.inherited(old_rank)?.read_into(name, first * width as u64, &mut sent)?;
            }
            world.forward(share.route, row_bytes, sent.as_bytes(), &mut arrived)?;
            self.put_rows(rows, &arrived)?;
            rows += share.route.arrived();
            Ok(())
        })?;
        self.set_rows(rows)
    }

    fn likeness(&self) -> Option<Likeness> {
        let table = self.keys.upgrade()?;
        let table = table.try_read().ok()?;
        let rows = table.table.keys().chunks(self.table.words).zip(self.values.chunks(self.width()));
        let digests = rows.map(|(key, row)| xxh3_64_with_seed(row.as_bytes(), xxh3_64(key.as_bytes())));
        Some(Likeness::Share(digests.fold(0, u64::wrapping_add)))
    }
}

impl<T: Plain> Deref for Cells<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.values
    }
}

impl<T: Plain> DerefMut for Cells<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.values
    }
}
