//! An array that belongs to a table.

use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zerocopy::IntoBytes;

use super::arguments::Arguments;
use super::moving::{Shape, Share, read_old_ranks};
use super::{Declared, Part};
use crate::bounds::MOVED_ONE_IN;
use crate::error::require;
use crate::memory::{Buffer, Element};
use crate::{Budget, Combine, Records, Result, Route, Save, Saved, World};

/// The rows that a resize may move in one round, if that is more than their share of the column.
const MOVED_ROW_BYTES: usize = 64 << 10;

/// An array with a row for each key of a [table](crate::Keys::column). Its borrows are slices, by slot.
pub type Column<T> = Declared<Cells<T>>;

/// What a [`Column`] holds.
pub struct Cells<T> {
    name: String,
    table: Shape,
    values: Buffer<T>,
    /// The row of a new key.
    fill: Vec<T>,
    pins: Arc<()>,
    /// Drops the pins that only garbage holds.
    collect: OnceLock<fn()>,
    form: u64,
}

impl<T: Element + Send + Sync> Cells<T> {
    pub(super) fn new(budget: &Budget, name: &str, table: Shape, fill: &[T]) -> Result<Self> {
        require!(size_of_val(fill) > 0, "a row of {name:?} needs at least one byte");
        let values = Buffer::named(budget, "a table's column");
        let form = xxh3_64_with_seed(fill.as_bytes(), xxh3_64(table.name.as_bytes()));
        Ok(Self {
            name: name.to_owned(),
            table,
            values,
            fill: fill.to_vec(),
            pins: Arc::default(),
            collect: OnceLock::new(),
            form,
        })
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

    /// The same for a language with a garbage collector, which `collect` runs before anything is refused.
    #[doc(hidden)]
    pub fn pin_until_collected(&self, collect: fn()) -> Arc<()> {
        self.collect.get_or_init(|| collect);
        self.pin()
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

    /// Sends the rows of some of a share's keys, and returns those that have come here.
    fn forward(&self, world: &mut World, name: &str, from: Option<(u32, u64)>, route: &Route) -> Result<Buffer<u8>> {
        let (mut sent, mut arrived) = (Buffer::<T>::new(world.budget()), Buffer::new(world.budget()));
        sent.set_len(route.sent() * self.width())?;
        if let Some((old_rank, first)) = from.filter(|_| route.sent() > 0) {
            world.inherited(old_rank)?.read_into(name, first * self.width() as u64, &mut sent)?;
        }
        world.forward(route, size_of_val(&self.fill[..]), sent.as_bytes(), &mut arrived).map(|()| arrived)
    }

    /// Moves a share's rows to the slots from `first_slot` on. The keys alone have set its size, so wide rows take several
    /// rounds, and travel with their slots.
    fn inherit_share(&mut self, world: &mut World, name: &str, share: &Share<'_>, first_slot: usize) -> Result<()> {
        let row_bytes = size_of_val(&self.fill[..]);
        let at_once = (share.mean_keys.div_ceil(MOVED_ONE_IN) as usize).max(MOVED_ROW_BYTES / row_bytes).max(1);
        let mut longest = [share.hashes.len()];
        world.all_reduce(&mut longest, usize::max)?;
        if longest[0] <= at_once {
            let arrived = self.forward(world, name, share.from, share.route)?;
            return self.put_rows(first_slot, &arrived);
        }
        let own_slots: Vec<u64> = (first_slot as u64..).take(share.route.arrived()).collect();
        let (mut far_slots, mut slots) = (Buffer::new(world.budget()), Vec::new());
        world.backward(share.route, 1, &own_slots, &mut far_slots)?;
        for start in (0..longest[0]).step_by(at_once) {
            let some = start.min(far_slots.len())..(start + at_once).min(far_slots.len());
            let records = Records::fixed(&share.hashes[some.clone()], &far_slots[some], 1);
            let route = world.open_round(records, Combine::No, |new| {
                slots.extend_from_slice(new.elements::<u64>());
                Ok(())
            })?;
            let from = share.from.map(|(old_rank, first)| (old_rank, first + start as u64));
            let arrived = self.forward(world, name, from, &route)?;
            slots
                .drain(..)
                .zip(arrived.chunks(row_bytes))
                .try_for_each(|(slot, row)| self.put_rows(slot as usize, row))?;
        }
        Ok(())
    }
}

/// A column of any type, as its table sees it.
pub(super) trait Rows: Part {
    fn bytes(&self) -> &[u8];

    fn set_rows(&mut self, rows: usize) -> Result<()>;

    /// See [`Arguments::leave_behind`].
    fn leave_arguments_behind(&mut self, arguments: &Arguments) -> Result<()>;

    /// Gives the rows from `first` on the values of a new key.
    fn fill_from(&mut self, first: usize);

    fn check_is_not_pinned(&self) -> Result<()>;

    fn retain(&mut self, is_kept: &[bool]);
}

impl<T: Element + Send + Sync> Rows for Cells<T> {
    fn bytes(&self) -> &[u8] {
        self.values.as_bytes()
    }

    fn set_rows(&mut self, rows: usize) -> Result<()> {
        let (old, len) = (self.values.len(), rows.saturating_mul(self.width()));
        if len > old {
            self.check_is_not_pinned()?;
        }
        self.values.set_len(len)?;
        self.fill_from(old.min(len) / self.width());
        Ok(())
    }

    fn leave_arguments_behind(&mut self, arguments: &Arguments) -> Result<()> {
        arguments.leave_behind(&mut self.values)
    }

    fn fill_from(&mut self, first: usize) {
        let values = &mut self.values[first * self.fill.len()..];
        match self.fill[..] {
            ref row if row.as_bytes().iter().all(|&byte| byte == 0) => values.as_mut_bytes().fill(0),
            [one] => values.fill(one),
            ref row => values.chunks_mut(row.len()).for_each(|new| new.copy_from_slice(row)),
        }
    }

    fn check_is_not_pinned(&self) -> Result<()> {
        self.collect.get().filter(|_| Arc::strong_count(&self.pins) > 1).inspect(|collect| collect());
        require!(
            Arc::strong_count(&self.pins) == 1,
            "{:?} cannot grow while a view of it lives, nor lose rows",
            self.name
        );
        Ok(())
    }

    fn retain(&mut self, is_kept: &[bool]) {
        retain_rows(&mut self.values, self.fill.len(), is_kept);
    }
}

/// Closes the gaps in place, so that it takes no memory and cannot fail.
pub(super) fn retain_rows<T: Element>(values: &mut Buffer<T>, width: usize, is_kept: &[bool]) {
    let (mut from, mut to) = (0, 0);
    for run in is_kept.chunk_by(bool::eq) {
        let len = run.len() * width;
        if run[0] {
            values.copy_within(from..from + len, to);
            to += len;
        }
        from += len;
    }
    values.truncate(to);
}

impl<T: Element + Send + Sync> Column<T> {
    /// The elements in a row. It may be asked between steps too.
    ///
    /// # Panics
    /// If the column is borrowed for writing.
    #[track_caller]
    pub fn width(&self) -> usize {
        self.expect(self.0.read()).width()
    }
}

impl<T: Element + Send + Sync> Part for Cells<T> {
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
        let (more_bytes, mut rows) = (if self.values.is_empty() { size_of_val(&self.fill[..]) } else { 0 }, 0);
        self.table.clone().each_share(world, more_bytes, &mut |world, share| {
            self.inherit_share(world, name, &share, rows)?;
            rows += share.route.arrived();
            Ok(())
        })?;
        self.set_rows(rows)
    }

    fn form(&self) -> u64 {
        self.form
    }
}

impl<T: Element> Deref for Cells<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.values
    }
}

impl<T: Element> DerefMut for Cells<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.values
    }
}
