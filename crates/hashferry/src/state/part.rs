//! The parts of a solver's state, and the world's list of them.

use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard, TryLockError, TryLockResult, Weak};

use serde::{Deserialize, Serialize};

use super::freed::LastValue;
use super::moving::{cannot_move, read_old_ranks};
use super::uses::Uses;
use super::{LAST_COPY_BYTES, PLACE_REGION, State};
use crate::error::require;
use crate::memory::{Buffer, Plain};
use crate::{Error, Result, Save, Saved, World};

/// Something that can be [declared](Declared::new) as state.
pub trait Part: Send + Sync + 'static {
    /// Adds all that it holds to a cut, as regions whose names start with `name`.
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>);

    /// Replaces all that it holds with what [`save`](Self::save) stored.
    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()>;

    /// Like `restore` after a resize, from the [old ranks](World::inherited). All ranks call it, so it may run rounds.
    fn inherit(&mut self, name: &str, _world: &mut World) -> Result<()> {
        Err(cannot_move(&format!("{name:?}"), "it belongs to one rank"))
    }

    /// A resumed solver has come to the place of its commit.
    #[doc(hidden)]
    fn arrive(&mut self) {}

    /// All that a variable holds, unless that is over `most_bytes`.
    #[doc(hidden)]
    fn copy(&self, _most_bytes: usize) -> Option<Vec<u8>> {
        None
    }

    /// Replaces all that it holds with a `copy`, and returns whether that fits.
    #[doc(hidden)]
    fn rewind(&mut self, _copy: &[u8]) -> bool {
        false
    }

    /// For a part to which the solver can hold a name: whether that could show the build which is about to run again
    /// what the part holds, or held before it was [rewound](Self::rewind).
    #[doc(hidden)]
    fn is_named_by_build(&self, _was_rewound: bool) -> bool {
        false
    }

    /// For a part that moves to another P.
    #[doc(hidden)]
    fn likeness(&self) -> Option<Likeness> {
        None
    }
}

/// A digest of a part that does not depend on P.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Likeness {
    /// Each rank has all of it.
    Whole(u64),
    /// It is the wrapping sum over the ranks.
    Share(u64),
    /// Likewise, for a table.
    #[allow(missing_docs)]
    Keys { count: u64, digest: u64 },
}

/// A rank's own array. Nothing says where its elements belong at another P, so only an empty one allows a resize.
impl<T: Plain + Send + Sync> Part for Buffer<T> {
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

/// A part that is saved after every step, for as long as a clone of this lives.
///
/// Its borrows are checked as the program runs, like a `RefCell`'s. None may be held for writing when a step ends.
pub struct Declared<P>(pub(super) Arc<RwLock<P>>, Arc<Uses>);

impl<P> Clone for Declared<P> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

impl<P: Part> Declared<P> {
    /// Declares a part, which a resumed job replaces with the saved one. All ranks must call it.
    pub fn new(world: &mut World, name: &str, part: P) -> Result<Self> {
        let declared = Self::unsaved(part);
        world.add_part(name, declared.0.clone(), declared.1.clone())?;
        Ok(declared)
    }
}

impl<P> Declared<P> {
    pub(super) fn unsaved(part: P) -> Self {
        Self(Arc::new(RwLock::new(part)), Arc::default())
    }

    /// For a binding: while the result lives, the solver can reach the part without borrowing it.
    #[doc(hidden)]
    pub fn lend(&self) -> Arc<()> {
        self.1.loans.clone()
    }

    /// For a binding: a borrow from which the solver gets a pointer.
    #[doc(hidden)]
    pub fn point(&self) -> Result<RwLockReadGuard<'_, P>> {
        self.1.note_pointer();
        self.measure()
    }

    /// For a binding: a borrow that reads none of the values.
    #[doc(hidden)]
    pub fn measure(&self) -> Result<RwLockReadGuard<'_, P>> {
        borrowed("declared state", self.0.try_read())
    }

    /// Borrows it.
    ///
    /// # Panics
    /// If it is borrowed for writing.
    #[track_caller]
    pub fn read(&self) -> RwLockReadGuard<'_, P> {
        self.try_read().expect("declared state cannot be read while it is being written")
    }

    /// Borrows it for writing.
    ///
    /// # Panics
    /// If it is borrowed.
    #[track_caller]
    pub fn write(&self) -> RwLockWriteGuard<'_, P> {
        self.try_write().expect("declared state cannot be written while it is borrowed")
    }

    /// Like [`read`](Self::read), with an error in place of the panic.
    pub fn try_read(&self) -> Result<RwLockReadGuard<'_, P>> {
        self.1.note();
        self.measure()
    }

    /// Like [`write`](Self::write), with an error in place of the panic.
    pub fn try_write(&self) -> Result<RwLockWriteGuard<'_, P>> {
        self.1.note();
        borrowed("declared state", self.0.try_write())
    }
}

pub(super) fn borrowed<G>(name: &str, attempt: TryLockResult<G>) -> Result<G> {
    match attempt {
        Ok(guard) => Ok(guard),
        Err(TryLockError::Poisoned(poisoned)) => Ok(poisoned.into_inner()),
        Err(TryLockError::WouldBlock) => Err(Error::Usage(format!("{name:?} is still borrowed"))),
    }
}

pub(super) type Shared = Arc<RwLock<dyn Part>>;

struct Entry {
    name: String,
    part: Weak<RwLock<dyn Part>>,
    /// The steps that were under way when it was declared.
    depth: usize,
    /// Where that was.
    place: String,
    reading: Reading,
    uses: Arc<Uses>,
    /// What it held when the last section ended, unless it is no small variable.
    last_copy: Option<Vec<u8>>,
    /// Until it is copied again, only the sections beside its declaration try that.
    is_too_large: bool,
    has_seen_section: bool,
    /// It is [lost](Reading::Lost), and a section that may have changed it has been skipped.
    is_wrong: bool,
}

impl Entry {
    fn is_freed(&self) -> bool {
        self.part.strong_count() == 0
    }
}

/// A part that has not been freed.
pub(super) struct Live {
    pub name: String,
    pub part: Shared,
    pub uses: Arc<Uses>,
    /// Its digest when it was read back.
    pub read_digest: Option<u64>,
}

impl Live {
    pub fn digest(&self) -> Result<u64> {
        Ok(digest(&self.name, &*borrowed(&self.name, self.part.try_read())?))
    }

    pub fn is_named_by_build(&self, was_rewound: bool) -> Result<bool> {
        Ok(borrowed(&self.name, self.part.try_read())?.is_named_by_build(was_rewound))
    }

    pub fn rewind(&self, copy: &[u8]) -> Result<bool> {
        Ok(borrowed(&self.name, self.part.try_write())?.rewind(copy))
    }
}

/// What became of reading a part back, for a solver that is catching up.
enum Reading {
    None,
    /// With the digest of what it then held.
    Done(u64),
    /// Why the saved part of its name does not fit. That is no error if it is freed first, and the name used again.
    Misfit(String),
    /// It was freed before the commit, which has its last value.
    Freed,
    /// The same, but the old ranks of a resize did not have that value alike.
    Lost,
}

/// A part that the solver may free.
pub(super) struct Watched {
    pub name: String,
    part: Weak<RwLock<dyn Part>>,
    was_read: bool,
}

impl Watched {
    /// Whether the commit lacks it, or has another of its name.
    pub fn is_lost(&self) -> bool {
        !self.was_read || self.part.strong_count() == 0
    }
}

#[derive(Default)]
pub(super) struct Parts {
    /// In order of declaring, which puts a table before its columns.
    entries: Vec<Entry>,
    /// Those that a resumed run would declare again on its way, by depth.
    pub freed: Vec<LastValue>,
}

impl Parts {
    pub fn live(&self) -> impl Iterator<Item = (&str, Shared)> {
        self.entries.iter().filter_map(|entry| Some((entry.name.as_str(), entry.part.upgrade()?)))
    }

    pub fn list(&self) -> Vec<Live> {
        let live = |Entry { name, part, uses, reading, .. }: &Entry| {
            let read_digest = if let Reading::Done(digest) = *reading { Some(digest) } else { None };
            Some(Live { name: name.clone(), part: part.upgrade()?, uses: uses.clone(), read_digest })
        };
        self.entries.iter().filter_map(live).collect()
    }

    /// Copies the variables where a section has ended at `depth`, in case they are freed before the next.
    pub fn copy_variables(&mut self, depth: usize) {
        for entry in self.entries.iter_mut().filter(|entry| !entry.is_too_large || entry.depth == depth) {
            let Some(part) = entry.part.upgrade() else { continue };
            entry.last_copy = part.try_read().ok().and_then(|part| part.copy(LAST_COPY_BYTES));
            (entry.is_too_large, entry.has_seen_section) = (entry.last_copy.is_none(), true);
        }
    }

    /// Does for the variables that the commit no longer has what a section that is skipped did.
    pub fn rewind_freed(&mut self) -> Result<()> {
        for Entry { name, part, last_copy, reading, uses, is_wrong, has_seen_section, .. } in &mut self.entries {
            *has_seen_section = true;
            // Until now it has had its first value, as it should.
            if matches!(reading, Reading::Lost) && !std::mem::replace(is_wrong, true) {
                uses.take();
            } else if *is_wrong {
                // A pointer that a section follows is mostly for that section.
                uses.take_pointer();
            }
            if let (Reading::Freed, Some(part), Some(copy)) = (reading, part.upgrade(), last_copy) {
                borrowed(name, part.try_write())?.rewind(copy);
            }
        }
        Ok(())
    }

    /// Keeps the last values of variables that have been freed, until the step that declared them ends.
    pub fn sweep(&mut self, depth: usize) -> Result<()> {
        for entry in self.entries.extract_if(.., |entry| entry.is_freed()) {
            let Entry { name, place, depth, last_copy, is_wrong, has_seen_section, uses, .. } = entry;
            if is_wrong && uses.take() {
                let reason = "it is read after its last step, and the old ranks are not known to have held it alike";
                return Err(cannot_move(&format!("{name:?}"), reason));
            }
            let at = self.freed.partition_point(|last| last.depth <= depth);
            // One that no section has seen must not be taken for a later part of its name.
            let copy = last_copy.or((!has_seen_section).then(Vec::new));
            self.freed.splice(at..at, copy.map(|copy| LastValue { name, place, depth, copy, is_lost: false }));
        }
        while self.freed.pop_if(|last| last.depth > depth).is_some() {}
        Ok(())
    }

    pub fn watch(&self) -> Vec<Watched> {
        let watch = |Entry { name, part, reading, .. }: &Entry| Watched {
            name: name.clone(),
            part: part.clone(),
            was_read: matches!(reading, Reading::Done(_)),
        };
        self.entries.iter().filter(|entry| !entry.is_freed()).map(watch).collect()
    }

    /// A resumed run skips the step, so it could never come to the place of a commit that has such a part.
    pub fn check_none_outlives_its_step(&self, depth: usize) -> Result<()> {
        let Some(Entry { name, .. }) = self.entries.iter().find(|entry| entry.depth > depth && !entry.is_freed())
        else {
            return Ok(());
        };
        Err(Error::Usage(format!(
            "{name:?} outlives the step that declared it, which a resumed job would skip; declare it before that step"
        )))
    }
}

impl World {
    /// Refuses values that lie outside the declared state, so that a safe point would not save them.
    pub fn check_is_declared<T: Plain>(&self, values: &[T]) -> Result<()> {
        let mut is_declared = values.is_empty();
        for (name, part) in self.state.parts.live() {
            let part = borrowed(name, part.try_read())?;
            is_declared |= Save::of(|save| part.save(name, save)).holds(values);
        }
        require!(is_declared, "the values must be declared state, such as a column with a name, to outlast a restart");
        Ok(())
    }

    fn add_part(&mut self, name: &str, part: Shared, uses: Arc<Uses>) -> Result<()> {
        self.use_state()?;
        let State { parts, place, expected_parts, expected_freed, .. } = &mut self.state;
        parts.sweep(place.depth())?;
        require!(
            name != PLACE_REGION && parts.entries.iter().all(|entry| entry.name != name),
            "{name:?} is declared twice"
        );
        let (depth, is_expected) = (place.depth(), expected_parts.iter().any(|expected| expected == name));
        let place = place.to_string();
        let last = expected_freed.extract_if(.., |last| last.name == name && last.place == place).next();
        let (mut reading, mut last_copy) = (Reading::None, None);
        if let Some(LastValue { copy, is_lost, .. }) = last {
            reading = if is_lost { Reading::Lost } else { Reading::Freed };
            last_copy = Some(copy).filter(|copy| !is_lost && !copy.is_empty());
        } else if is_expected && self.is_repeating_code_between_steps() {
            reading = self.all_or_fail("reading the commit", |world| {
                world.check_no_round_between_steps()?;
                let outcome = world.set_refusal_apart(|world| world.read_back(name, &part))?;
                Ok(outcome.map_or_else(Reading::Misfit, Reading::Done))
            })?;
        }
        let (name, part) = (name.to_owned(), Arc::downgrade(&part));
        self.state.parts.entries.push(Entry {
            name,
            part,
            depth,
            place,
            reading,
            uses,
            last_copy,
            is_too_large: false,
            has_seen_section: false,
            is_wrong: false,
        });
        Ok(())
    }

    /// Returns the digest of what it then holds.
    fn read_back(&mut self, name: &str, part: &Shared) -> Result<u64> {
        let mut part = borrowed(name, part.try_write())?;
        if self.inherited_size().is_some() {
            self.apart_from_steps(|world| part.inherit(name, world))?;
        } else {
            part.restore(name, &mut self.saved())?;
        }
        Ok(digest(name, &*part))
    }

    /// Checks that the solver has the parts of the commit, and gives them its contents. A build that starts again has
    /// yet to declare its own.
    pub(super) fn settle_parts(&mut self, restarts_build: bool) -> Result<()> {
        let (parts, expected) = (&self.state.parts, std::mem::take(&mut self.state.expected_parts));
        for Entry { name, reading, .. } in parts.entries.iter().filter(|entry| !entry.is_freed()) {
            match reading {
                // To drop it here would not do: the solver can go another way just by seeing that it has the handle.
                Reading::Freed | Reading::Lost => {
                    return Err(Error::Usage(format!(
                        "{name:?} was freed before the commit, but this run still holds it; \
                         free it between steps, since a resumed job skips those that are done"
                    )));
                }
                Reading::None => {
                    return Err(Error::Usage(format!("{name:?} was never saved: the commit has {expected:?}")));
                }
                Reading::Misfit(message) => return Err(Error::Usage(message.clone())),
                Reading::Done(_) => {}
            }
        }
        if let Some(name) = expected.iter().find(|name| !restarts_build && parts.live().all(|part| part.0 != *name)) {
            return Err(Error::Usage(format!(
                "the commit has {name:?}, which was not declared again; declare it outside the steps that are skipped"
            )));
        }
        // This undoes whatever the code between steps has done to them.
        for one in self.state.parts.list() {
            self.has_changed(&one)?.then(|| self.read_again(&one)).transpose()?;
        }
        self.state.expected_freed.clear();
        // A part that does anything on arriving is one of which the solver cannot hold a borrow.
        self.state.parts.live().for_each(|(_, part)| part.try_write().into_iter().for_each(|mut part| part.arrive()));
        self.state.parts.copy_variables(self.state.place.depth());
        Ok(())
    }

    /// Whether a part differs from what was read back. After a resize, all ranks must call it and get one answer.
    pub(super) fn has_changed(&mut self, one: &Live) -> Result<bool> {
        let has_changed = one.read_digest != Some(one.digest()?);
        if self.inherited_size().is_some() { self.is_so_on_any_rank(has_changed) } else { Ok(has_changed) }
    }

    pub(crate) fn is_so_on_any_rank(&mut self, is_so: bool) -> Result<bool> {
        let mut is_so = [u8::from(is_so)];
        self.all_reduce(&mut is_so, u8::max).map(|()| is_so != [0])
    }

    pub(super) fn read_again(&mut self, one: &Live) -> Result<()> {
        self.state.is_reading_again = true;
        let digest = self.read_back(&one.name, &one.part)?;
        self.state.is_reading_again = false;
        let entries = self.state.parts.entries.iter_mut().filter(|entry| entry.name == one.name && !entry.is_freed());
        entries.for_each(|entry| entry.reading = Reading::Done(digest));
        Ok(())
    }
}

fn digest(name: &str, part: &dyn Part) -> u64 {
    join_digests(Save::of(|save| part.save(name, save)).digests().map(|(_, one)| one))
}

pub(super) fn join_digests(of_regions: impl IntoIterator<Item = u64>) -> u64 {
    of_regions.into_iter().fold(0, |all, one| all.rotate_left(1) ^ one)
}
