//! A table that is declared as state, and knows its owner hash and its columns.

use std::ops::Deref;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, RwLockReadGuard, RwLockWriteGuard, Weak};

use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use super::arguments::{Arguments, KeptReadable, offset_in};
use super::column::{Rows, retain_rows};
use super::declared::{Held, Lent};
use super::gate::{Access, Role};
use super::moving::{Shape, cannot_move};
use super::section::with_own_rounds;
use super::{Cells, Column, Declared, Part, Source, State};
use crate::error::require;
use crate::limits::BLOCK;
use crate::memory::{Buffer, Element};
use crate::{
    Budget, Combine, Home, Layer, Records, Result, RoundKind, Route, Save, Saved, Table, World, mixing_hash, owner,
};

/// This rank's keys, as declared state. Its [columns](Self::column) grow with it, and move with it when P changes.
///
/// Like all [declared](Declared) state, it opens only within a step.
#[derive(Clone)]
pub struct Keys {
    part: Declared<KeysPart>,
    shape: Shape,
    budget: Budget,
    rank: u32,
    size: u32,
}

struct KeysPart {
    shape: Shape,
    budget: Budget,
    table: Table,
    columns: Vec<Weak<Held<dyn Rows>>>,
    /// See [`sample_hash`].
    samples: [u32; 4],
}

impl Keys {
    /// Declares a table for keys of `words` words, owned by the [`mixing_hash`] of their bytes. All ranks must call it.
    pub fn declare(world: &mut World, name: &str, words: usize) -> Result<Self> {
        Self::declare_with_hash(world, name, words, |key| mixing_hash(key.as_bytes()))
    }

    /// Like [`declare`](Self::declare), with another owner hash, such as a [`LinearHash`](crate::LinearHash).
    ///
    /// It is tried on the keys 0 to 3, to see that all ranks have the same seed.
    pub fn declare_with_hash(
        world: &mut World,
        name: &str,
        words: usize,
        hash: impl Fn(&[u64]) -> u32 + Send + Sync + 'static,
    ) -> Result<Self> {
        require!(words > 0, "a key needs at least one word");
        let samples = sample_hash(words, &hash);
        // Any other hash may know only the rank's own keys.
        world.expect_alike(if is_linear(samples) { samples.as_bytes() } else { &[] });
        world.name_next_type(&format!("keys of {words} words"));
        let (shape, budget) = (Shape { name: name.to_owned(), words, hash: Arc::new(hash) }, world.budget().clone());
        let table = Table::new(&budget, words);
        let part = KeysPart { shape: shape.clone(), budget: budget.clone(), table, columns: Vec::new(), samples };
        let part = Declared::with_role(world, name, part, Role::Table)?;
        Ok(Self { part, shape, budget, rank: world.rank(), size: world.size() })
    }

    /// Says that each key belongs only at the owner of its hash. Call it on all ranks, beside the declaration.
    ///
    /// [`insert`](Self::insert) then refuses another rank's key, and a resize from one rank may deal the keys out. A table
    /// that only [`send`](Self::send) and [`insert_own`](Self::insert_own) fill does not need it.
    #[must_use]
    pub fn owned(self) -> Self {
        self.part.0.access.is_owned.raise();
        self
    }

    /// Declares an array with a value for each key, which is `fill` for a new one. All ranks must call it.
    pub fn column<T: Element + Send + Sync>(&self, world: &mut World, name: &str, fill: T) -> Result<Column<T>> {
        self.wide_column(world, name, &[fill])
    }

    /// Like [`column`](Self::column), with a row of values for each key.
    pub fn wide_column<T: Element + Send + Sync>(
        &self,
        world: &mut World,
        name: &str,
        fill: &[T],
    ) -> Result<Column<T>> {
        let role = Role::Column { table: Arc::downgrade(&self.part.0) as _ };
        self.attach(Declared::with_role(world, name, self.cells(name, fill)?, role)?)
    }

    /// A column that is never saved. Each step finds it filled with `fill`, as a resumed run would.
    pub fn scratch<T: Element + Send + Sync>(&self, fill: &[T]) -> Result<Column<T>> {
        let (gate, role) = (&self.part.0.access.gate, Role::Scratch { table: Arc::downgrade(&self.part.0) as _ });
        let cells = self.cells("scratch", fill)?;
        let held = Held::new(Access::new("scratch", cells.form(), gate.clone(), role, 0), cells);
        add_to_live(&mut gate.scratch(), Arc::downgrade(&held) as _);
        self.attach(Declared(held))
    }

    /// The words of one key. It may be asked between steps too.
    pub fn words(&self) -> usize {
        self.shape.words
    }

    /// The number of keys. It panics where [`Declared::read`] does.
    #[track_caller]
    pub fn len(&self) -> usize {
        self.table().len()
    }

    /// Whether there is no key.
    #[track_caller]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Borrows the keys. None can be added meanwhile. It panics where [`Declared::read`] does.
    #[track_caller]
    pub fn table(&self) -> impl Deref<Target = Table> {
        TableGuard(self.part.read())
    }

    /// Like [`table`](Self::table), with an error in place of the panic.
    pub fn try_table(&self) -> Result<impl Deref<Target = Table>> {
        self.part.try_read().map(TableGuard)
    }

    /// [`World::keep_readable`], for a call that takes no world.
    #[doc(hidden)]
    pub fn keep_readable(&self, addresses: &[usize]) -> KeptReadable {
        KeptReadable::new(&self.part.0.access.gate, &self.budget, addresses)
    }

    /// The owner hash of each key. It may be asked between steps too.
    pub fn hashes(&self, keys: &[u64]) -> Result<Buffer<u32>> {
        self.check_width(keys)?;
        Buffer::collect(&self.budget, keys.chunks(self.words()).map(|key| (self.shape.hash)(key)))
    }

    /// Appends the slot of each key to `slots`. Missing keys are added, with a row in each column. If that fails,
    /// none is.
    ///
    /// After this, the table can leave a job of one rank only if it is [`owned`](Self::owned).
    pub fn insert(&self, keys: &[u64], slots: &mut Buffer<u32>) -> Result<()> {
        self.insert_and_follow(keys, slots, &mut 0)
    }

    /// For C, whose room for the slots may lie in a column. If that moves, `address` moves with it.
    #[doc(hidden)]
    pub fn insert_and_follow(&self, keys: &[u64], slots: &mut Buffer<u32>, address: &mut usize) -> Result<()> {
        let access = &self.part.0.access;
        self.insert_checked(keys, slots, address, |new| match access.is_owned.get() {
            true => self.check_are_own(new),
            false => Ok(()),
        })?;
        // A key that a lone rank has already would be new to some ranks among many.
        if !keys.is_empty() && !access.is_read_only() {
            access.has_unrouted_keys.raise();
        }
        Ok(())
    }

    fn check_are_own(&self, keys: &[u64]) -> Result<()> {
        let Self { shape: Shape { name, words, hash }, rank, size, .. } = self;
        for key in keys.chunks(*words).filter(|_| *size > 1) {
            let owner = owner(hash(key), *size);
            require!(
                owner == *rank,
                "{name:?} is declared as owned, and rank {rank} has inserted the key {key:?} of rank {owner}; send keys by \
                 the table's own hash, or keep other ranks' keys in a table that is not owned"
            );
        }
        Ok(())
    }

    /// For keys that are here for their hash.
    fn insert_routed(&self, keys: &[u64], slots: &mut Buffer<u32>) -> Result<()> {
        self.insert_checked(keys, slots, &mut 0, |_| Ok(()))
    }

    /// `check` gets the keys that are new, and may refuse them.
    fn insert_checked(
        &self,
        keys: &[u64],
        slots: &mut Buffer<u32>,
        address: &mut usize,
        check: impl FnOnce(&[u64]) -> Result<()>,
    ) -> Result<()> {
        let old_slots = slots.len();
        // A build may send to the keys that there are.
        if self.part.is_read_only() {
            self.find(keys, slots)?;
            if slots[old_slots..].contains(&Table::ABSENT) {
                slots.truncate(old_slots);
                return Err(self.part.0.access.refuse_change());
            }
            return Ok(());
        }
        let mut part = self.part.try_write()?;
        let old_words = part.table.keys().len();
        let inserted = part.insert(keys, slots, self.arguments(), address);
        inserted.and_then(|()| check(&part.table.keys()[old_words..])).inspect_err(|_| {
            slots.truncate(old_slots);
            part.take_back(old_words);
        })
    }

    /// Appends the slot of each key to `slots`, or [`Table::ABSENT`]. Any number of threads may do so at once.
    pub fn find(&self, keys: &[u64], slots: &mut Buffer<u32>) -> Result<()> {
        self.try_table()?.find(keys, slots)
    }

    /// Adds those keys that this rank owns. `words` are those of all keys, back to back. If that fails, none is added.
    pub fn insert_own(&self, world: &World, words: impl IntoIterator<Item = u64>) -> Result<()> {
        let old_words = self.part.try_read()?.table.keys().len();
        let take_back = |_: &_| self.part.0.write().into_iter().for_each(|mut part| part.take_back(old_words));
        self.insert_own_blocks(world, words).inspect_err(take_back)
    }

    fn insert_own_blocks(&self, world: &World, words: impl IntoIterator<Item = u64>) -> Result<()> {
        let (width, hash) = (self.words(), &self.shape.hash);
        let (mut words, mut own, mut slots) = (words.into_iter().peekable(), Vec::new(), Buffer::new(world.budget()));
        while words.peek().is_some() {
            let block: Vec<u64> = words.by_ref().take(BLOCK * width).collect();
            self.check_width(&block)?;
            own.clear();
            own.extend(block.chunks(width).filter(|key| world.owner(hash(key)) == world.rank()).flatten());
            slots.clear();
            self.insert_routed(&own, &mut slots)?;
        }
        Ok(())
    }

    /// Sends keys to their owners in an open round, where they are [inserted](Self::insert). Returns the route, and
    /// the slots of the keys that arrived here. All ranks must call it.
    pub fn send(&self, world: &mut World, keys: &[u64], combine: Combine) -> Result<(Route, Buffer<u32>)> {
        let (words, mut slots) = (self.try_table()?.words(), Buffer::new(world.budget()));
        self.check_width(keys)?;
        let hashes = world.all_or_fail("a round", |_| self.hashes(keys))?;
        let records = Records::fixed(&hashes, keys, words);
        let route = world.open_round(records, combine, |arrived| self.insert_routed(arrived.elements(), &mut slots))?;
        Ok((route, slots))
    }

    /// Removes each key whose slot is false in `is_kept`, and its row of every column. The others keep their order and get
    /// the slots from 0 on, so layers that were retained with the old slots no longer fit.
    pub fn retain(&self, is_kept: &[bool]) -> Result<()> {
        let mut part = self.part.try_write()?;
        require!(
            is_kept.len() == part.table.len(),
            "{} keys need as many flags, not {}",
            part.table.len(),
            is_kept.len()
        );
        let words = self.words();
        part.with_unpinned_columns(|part, rows| {
            if is_kept.contains(&false) {
                part.leave_arguments_behind(rows, self.arguments())?;
                rows.iter_mut().for_each(|rows| rows.retain(is_kept));
                part.table.remove_keys(|keys| retain_rows(keys, words, is_kept));
            }
            if part.table.is_empty() {
                self.part.0.access.has_unrouted_keys.set(false);
            }
            Ok(())
        })
    }

    /// Removes all keys, and empties the columns.
    pub fn clear(&self) -> Result<()> {
        self.part.try_write()?.with_unpinned_columns(|part, rows| {
            part.leave_arguments_behind(rows, self.arguments())?;
            self.part.0.access.has_unrouted_keys.set(false);
            part.table = Table::new(&part.budget, part.shape.words);
            rows.iter_mut().try_for_each(|rows| rows.set_rows(0))
        })
    }

    /// Frees the index. The next search builds it again. It may be called between steps too.
    pub fn drop_index(&self) -> Result<()> {
        self.part.0.write().map(|mut part| part.table.drop_index())
    }

    /// Says that the slots of all layers are this table's, so that after a resize to more processes they are
    /// [split](World::split_inherited_layers). Otherwise it does nothing. All ranks must call it, before any step.
    ///
    /// It is for layers that no [`build`](World::build) could make again, since building is faster and smaller.
    pub fn carry_layers(&self, world: &mut World, kind_of: impl Fn(Layer) -> RoundKind) -> Result<()> {
        let State { carrier, lacks_layers, place, .. } = &mut world.state;
        if let Some(first) = carrier.as_ref().filter(|first| **first != self.shape.name && place.is_catching_up()) {
            let reason = format!("both {first:?} and {:?} claim the slots of all of them", self.shape.name);
            return world.all_or_fail("the splitting of layers", |_| Err(cannot_move("the layers", &reason)));
        }
        if !*lacks_layers {
            return Ok(());
        }
        *carrier = Some(self.shape.name.clone());
        if world.state.place.will_rebuild() || world.inherited_size() > Some(world.size()) {
            return Err(cannot_move(
                "the layers",
                "they can be split only among more processes, and without a `build`",
            ));
        }
        let (shape, budget) = (&self.shape, world.budget().clone());
        let (mut homes, mut replies, mut next) = (Buffer::new(&budget), Buffer::<u32>::new(&budget), 0);
        let carry = |world: &mut World| {
            shape.each_share(world, 0, &mut |world, share| {
                let slots = next..next + share.route.arrived() as u32;
                next = slots.end;
                world.backward(share.route, 1, &Buffer::collect(&budget, slots)?, &mut replies)?;
                share.hashes.iter().zip(replies.iter()).try_for_each(|(&hash, &slot)| homes.push(Home { hash, slot }))
            })?;
            world.split_inherited_layers(&homes, kind_of)
        };
        world.all_or_fail("the splitting of layers", |world| {
            world.state.check_is_between_steps(&world.rounds, &world.layers)?;
            with_own_rounds(world, carry)
        })
    }

    fn arguments(&self) -> &Arguments {
        &self.part.0.access.gate.arguments
    }

    fn cells<T: Element + Send + Sync>(&self, name: &str, fill: &[T]) -> Result<Cells<T>> {
        Cells::new(&self.budget, name, self.shape.clone(), fill)
    }

    fn attach<T: Element + Send + Sync>(&self, column: Column<T>) -> Result<Column<T>> {
        let mut part = self.part.0.write()?;
        column.0.write()?.set_rows(part.table.len())?;
        add_to_live(&mut part.columns, Arc::downgrade(&column.0) as _);
        Ok(column)
    }

    fn check_width(&self, keys: &[u64]) -> Result<()> {
        self.part.0.read()?.table.check_width(keys)
    }
}

impl Source<u64> for Keys {
    fn open(&self) -> Result<Box<dyn Deref<Target = [u64]> + '_>> {
        Ok(Box::new(Lent(self.part.try_read()?, |part| part.table.keys())))
    }
}

fn add_to_live<T: ?Sized>(parts: &mut Vec<Weak<T>>, part: Weak<T>) {
    parts.retain(|part| part.strong_count() > 0);
    parts.push(part);
}

/// The hashes of the keys 0 to 3, or zeros if it panics on them.
fn sample_hash(words: usize, hash: impl Fn(&[u64]) -> u32) -> [u32; 4] {
    let mut key = vec![0; words];
    let hash_of = |first_word| {
        key[0] = first_word;
        hash(&key)
    };
    panic::catch_unwind(AssertUnwindSafe(|| [0, 1, 2, 3].map(hash_of))).unwrap_or_default()
}

fn is_linear(samples: [u32; 4]) -> bool {
    matches!(samples, [0, one, two, three] if one ^ two == three && ![one, two, three].contains(&0))
}

struct TableGuard<'a>(RwLockReadGuard<'a, KeysPart>);

impl Deref for TableGuard<'_> {
    type Target = Table;

    fn deref(&self) -> &Table {
        &self.0.table
    }
}

type Columns<'a, 'b> = &'a mut [RwLockWriteGuard<'b, dyn Rows>];

impl KeysPart {
    fn insert(
        &mut self,
        keys: &[u64],
        slots: &mut Buffer<u32>,
        arguments: &Arguments,
        address: &mut usize,
    ) -> Result<()> {
        let (old_len, old_slots) = (self.table.len(), slots.len());
        // Nothing may move unless a key is new.
        if arguments.lie_in(self.table.keys().as_bytes()) {
            self.table.find(keys, slots)?;
            if !slots[old_slots..].contains(&Table::ABSENT) {
                return Ok(());
            }
            slots.truncate(old_slots);
            self.leave_arguments_behind(&mut [], arguments)?;
        }
        self.table.insert(keys, slots)?;
        for column in self.columns.iter().filter(|_| self.table.len() > old_len).filter_map(Weak::upgrade) {
            let mut rows = column.write()?;
            let offset = offset_in(rows.bytes(), *address);
            rows.leave_arguments_behind(arguments)?;
            rows.set_rows(self.table.len())?;
            *address = offset.map_or(*address, |offset| rows.bytes()[offset..].as_ptr().expose_provenance());
        }
        Ok(())
    }

    /// For a change that takes rows away.
    fn with_unpinned_columns(&mut self, change: impl FnOnce(&mut Self, Columns<'_, '_>) -> Result<()>) -> Result<()> {
        let columns: Vec<_> = self.columns.iter().filter_map(Weak::upgrade).collect();
        let mut rows = columns.iter().map(|column| column.write()).collect::<Result<Vec<_>>>()?;
        rows.iter().try_for_each(|rows| rows.check_is_not_pinned())?;
        change(self, &mut rows)
    }

    fn leave_arguments_behind(&mut self, columns: Columns<'_, '_>, arguments: &Arguments) -> Result<()> {
        let mut outcome = columns.iter_mut().try_for_each(|rows| rows.leave_arguments_behind(arguments));
        if outcome.is_ok() && arguments.lie_in(self.table.keys().as_bytes()) {
            self.table.remove_keys(|keys| outcome = arguments.leave_behind(keys));
        }
        outcome
    }

    fn fit_columns(&self) -> Result<()> {
        self.columns.iter().filter_map(Weak::upgrade).try_for_each(|column| column.write()?.set_rows(self.table.len()))
    }

    /// Undoes insertions that have failed.
    fn take_back(&mut self, old_words: usize) {
        // A column that cannot shrink is one that could not grow.
        let _ = self.change_keys(|_, keys| {
            keys.truncate(old_words);
            Ok(())
        });
    }

    fn change_keys(&mut self, change: impl FnOnce(&Shape, &mut Buffer<u64>) -> Result<()>) -> Result<()> {
        let empty = Table::new(&self.budget, self.shape.words);
        let mut keys = std::mem::replace(&mut self.table, empty).into_keys();
        change(&self.shape, &mut keys)?;
        self.table = Table::from_keys(&self.budget, self.shape.words, keys);
        self.fit_columns()
    }
}

impl Part for KeysPart {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.rewrite(name, self.table.keys());
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        self.change_keys(|shape, keys| shape.saved_keys(saved).and_then(|_| keys.restore(name, saved)))
    }

    fn inherit(&mut self, _: &str, world: &mut World) -> Result<()> {
        self.change_keys(|shape, keys| {
            keys.clear();
            shape.each_share(world, 8 * shape.words, &mut |_, share| keys.extend_from_slice(share.arrived))
        })
    }

    fn placement(&self) -> u64 {
        xxh3_64(self.samples.as_bytes())
    }

    fn is_placed_rightly(&self, world: &World) -> bool {
        self.table.keys().chunks(self.shape.words).all(|key| world.owner((self.shape.hash)(key)) == world.rank())
    }
}
