//! The parts of a solver's state, and the world's list of them.

use std::ops::Range;
use std::sync::{Arc, Weak};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::declared::Held;
use super::moving::{cannot_move, read_old_ranks};
use super::resume::use_state;
use super::{PLACE_REGION, SEE_PORTING, State};
use crate::error::require;
use crate::layers::Arena;
use crate::memory::{Buffer, Element};
use crate::round::Rounds;
use crate::shelf::SolverShelf;
use crate::{Error, Result, Save, Saved, World};

/// Something that can be [declared](crate::Declared::new) as state.
pub trait Part: Send + Sync + 'static {
    /// Adds all that it holds to a cut, as regions whose names start with `name`.
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>);

    /// Replaces all that it holds with what [`save`](Self::save) stored. That happens when a resumed solver has come to
    /// the place of the commit.
    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()>;

    /// Whether [`resume`](Self::resume) involves the other ranks. It is then not called unless they all have the part. If a
    /// garbage collector has freed it on some, no program can reach it.
    fn resumes_together(&self) -> bool {
        false
    }

    /// What the library calls to restore it. A part that needs the world for that, as for its shelves, does it here.
    fn resume(&mut self, name: &str, world: &mut World) -> Result<()> {
        self.restore(name, &mut world.saved())
    }

    /// Like `restore` after a resize, from the [old ranks](World::inherited). All ranks call it, so it may run rounds.
    fn inherit(&mut self, name: &str, _world: &mut World) -> Result<()> {
        Err(cannot_move(&format!("{name:?}"), "it belongs to one rank"))
    }

    /// If all ranks must hold the same, a digest of that. It is compared after each step that opens the part for writing.
    fn shared_digest(&self) -> Option<u64> {
        None
    }

    /// For a part that retains layers: those that go when it is freed, as ascending ranges of handles.
    fn own_layers(&self) -> Option<Vec<Range<u64>>> {
        None
    }

    /// A digest of what its declaration sets and no commit holds, such as a column's fill. A step that changes it, as by
    /// swapping two parts, is refused.
    fn form(&self) -> u64 {
        0
    }

    /// A digest of the rule by which its contents are dealt to the ranks, such as an owner hash.
    fn placement(&self) -> u64 {
        0
    }

    /// Whether what it has restored suits that rule, where the commit was made under another.
    fn is_placed_rightly(&self, _world: &World) -> bool {
        false
    }
}

/// A rank's own array. Nothing says where its elements belong at another P, so only an empty one allows a resize.
impl<T: Element + Send + Sync> Part for Buffer<T> {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.rewrite(name, self);
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        self.set_len(saved.len::<T>(name)? as usize)?;
        saved.read_into(name, 0, self)
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        if read_old_ranks(world, |old| old.len::<T>(name))?.iter().any(|&(_, len)| len > 0) {
            return Err(cannot_move(&format!("{name:?}"), "it is an array that belongs to no table"));
        }
        self.clear();
        Ok(())
    }
}

impl Part for SolverShelf {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        Self::save(self, name, save);
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        Self::restore(self, name, saved)
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        if read_old_ranks(world, |old| Self::saved_len(name, old))?.iter().any(|&(_, len)| len > 0) {
            return Err(cannot_move(&format!("{name:?}"), "it is a shelf, whose arrays belong to one rank"));
        }
        self.truncate(0)
    }
}

pub(super) type AnyPart = Arc<Held<dyn Part>>;

struct Entry {
    part: Weak<Held<dyn Part>>,
    /// A part outlasts its handles if it has layers to drop.
    kept: Option<AnyPart>,
    /// A column goes with its table, without which it can be neither opened nor read back.
    table: Option<Weak<Held<dyn Part>>>,
    /// Its name and its depth, for when it has been freed.
    origin: (String, usize),
    /// The last [`Part::shared_digest`] that was compared.
    shared_digest: Option<u64>,
}

impl Entry {
    fn is_freed(&self) -> bool {
        self.part.strong_count() == usize::from(self.kept.is_some())
            || self.table.as_ref().is_some_and(|table| table.strong_count() == 0)
    }

    fn live(&self) -> Option<AnyPart> {
        if self.is_freed() { None } else { self.part.upgrade() }
    }
}

/// Stands for a shared value at one moment. Marks are added up, so their order does not count.
pub(super) fn mark(name: &str, digest: u64, moment: u64) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), xxh3_64_with_seed(&digest.to_le_bytes(), moment))
}

/// In order of declaring, which puts a table before its columns.
#[derive(Default)]
pub(super) struct Parts {
    entries: Vec<Entry>,
    /// The [`Part::own_layers`] of each freed part, until they are dropped.
    layers_of_freed: Vec<Vec<Range<u64>>>,
}

impl Parts {
    pub fn live(&self) -> impl Iterator<Item = AnyPart> {
        self.entries.iter().filter_map(Entry::live)
    }

    /// Refuses any that a step has freed without having declared it. A run that skips the step would still have it.
    pub fn forget_freed(&mut self, depth: usize) -> Result<()> {
        for entry in self.entries.extract_if(.., |entry| entry.is_freed()) {
            let (name, declared) = &entry.origin;
            require!(
                *declared >= depth,
                "a step has freed {name:?}, which a resumed job would still have, since it skips that step; free it \
                 beside its declaration, and {SEE_PORTING}"
            );
            if let Some(held) = &entry.kept {
                self.layers_of_freed.extend(held.read()?.own_layers());
            }
        }
        Ok(())
    }

    pub fn drop_layers_of_freed(&mut self, arena: &mut Arena) {
        self.layers_of_freed.drain(..).for_each(|ranges| arena.drop_ranges(ranges));
    }

    /// A resumed run skips the step, so it could never come to the place of a commit that has such a part.
    pub fn check_none_outlives_its_step(&self, depth: usize) -> Result<()> {
        let last = self.entries.iter().rev().find_map(Entry::live);
        let Some(part) = last.filter(|part| part.access.depth >= depth) else { return Ok(()) };
        Err(Error::Usage(format!(
            "{:?} outlives the step that declared it, which a resumed job would skip; declare it before that step",
            part.access.name
        )))
    }
}

impl State {
    /// Ends what a step has opened: no borrow is left, shared parts are compared, and scratch columns are as a resumed run
    /// would find them.
    pub(super) fn close_parts(&mut self, rounds: &mut Rounds) -> Result<()> {
        self.compare_shared_parts(rounds)?;
        for held in self.gate.scratch().iter().filter_map(Weak::upgrade) {
            let mut rows = held.write()?;
            if held.access.was_written.take() {
                held.access.check_form(rows.form())?;
                rows.fill_from(0);
            }
        }
        Ok(())
    }

    /// Compares the shared parts that have changed. It fails if any part is borrowed.
    pub(super) fn compare_shared_parts(&mut self, rounds: &mut Rounds) -> Result<()> {
        let moment = self.steps_ended;
        for entry in &mut self.parts.entries {
            let Some(held) = entry.part.upgrade() else { continue };
            let part = held.write()?;
            if held.access.was_written.get() {
                held.access.check_form(part.form())?;
            }
            // One rank may store the value that another has kept.
            if held.access.was_written.take()
                && let Some(digest) = part.shared_digest()
                && entry.shared_digest.replace(digest) != Some(digest)
            {
                rounds.links.note_shared(&held.access.name, mark(&held.access.name, digest, moment));
            }
        }
        Ok(())
    }

    /// Compares a part that has just been declared or read back, if it is shared.
    pub(super) fn compare_new_part(&mut self, rounds: &mut Rounds, part: &AnyPart) -> Result<()> {
        let Some(digest) = part.read()?.shared_digest() else { return Ok(()) };
        let entry = self.parts.entries.iter_mut().rfind(|entry| entry.origin.0 == part.access.name);
        entry.expect("it has been declared").shared_digest = Some(digest);
        self.expect_shared(rounds, &part.access.name, digest);
        Ok(())
    }

    /// Has a binding free those of the chosen parts that the program can no longer reach.
    pub(super) fn free_garbage(&mut self, is_chosen: &(dyn Fn(&str) -> bool + Sync)) -> Result<()> {
        self.parts.forget_freed(self.place.depth())?;
        if let Some(collect) = &self.collector
            && self.parts.live().any(|part| is_chosen(&part.access.name))
        {
            collect(is_chosen);
            self.parts.forget_freed(0)?;
        }
        Ok(())
    }
}

pub(super) fn add_part(world: &mut World, part: AnyPart) -> Result<()> {
    use_state(world)?;
    let (World { state, rounds, .. }, name) = (world, &part.access.name);
    // On the way to the commit, the name is known to have been free in the first run.
    let is_skipping = state.place.is_skipping();
    state.free_garbage(&|other| is_skipping && other == name)?;
    require!(
        name != PLACE_REGION && state.parts.live().all(|other| other.access.name != *name),
        "{name:?} is declared twice"
    );
    let is_kept = part.read().map(|part| part.own_layers().is_some())?;
    state.parts.entries.push(Entry {
        part: Arc::downgrade(&part),
        kept: is_kept.then(|| part.clone()),
        table: part.access.table().cloned(),
        origin: (name.clone(), part.access.depth),
        shared_digest: None,
    });
    if is_skipping {
        state.undeclared_parts.retain(|undeclared| undeclared != name);
        return Ok(());
    }
    state.compare_new_part(rounds, &part)
}
