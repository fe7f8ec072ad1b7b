//! The parts of a solver's state, and the world's list of them.

use std::sync::{Arc, Weak};

use super::declared::Held;
use super::moving::{cannot_move, read_old_ranks};
use super::resume::use_state;
use super::section::apart_from_steps;
use super::{PLACE_REGION, SEE_PORTING, State};
use crate::error::require;
use crate::memory::{Buffer, Plain};
use crate::round::Rounds;
use crate::{Error, Result, Save, Saved, World};

/// Something that can be [declared](crate::Declared::new) as state.
pub trait Part: Send + Sync + 'static {
    /// Adds all that it holds to a cut, as regions whose names start with `name`.
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>);

    /// Replaces all that it holds with what [`save`](Self::save) stored.
    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()>;

    /// Like `restore` after a resize, from the [old ranks](World::inherited). All ranks call it, so it may run rounds.
    fn inherit(&mut self, name: &str, _world: &mut World) -> Result<()> {
        Err(cannot_move(&format!("{name:?}"), "it belongs to one rank"))
    }

    /// If all ranks must hold the same, a digest of that. It is compared after each step that opens the part for writing.
    fn shared_digest(&self) -> Option<u64> {
        None
    }

    /// Whether that is done [only after some steps](crate::Kind::SharedSparsely).
    fn is_compared_sparsely(&self) -> bool {
        false
    }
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

pub(super) type AnyPart = Arc<Held<dyn Part>>;

struct Entry {
    part: Weak<Held<dyn Part>>,
    /// Its name and its depth, for when it has been freed.
    origin: (String, usize),
    reading: Reading,
    /// The last [`Part::shared_digest`] that was compared.
    shared_digest: Option<u64>,
    /// How many sections have ended beside its declaration.
    sections_ended: u64,
}

/// What became of reading a part back, for a solver that is catching up.
enum Reading {
    None,
    Done,
    /// Why the saved part of its name does not fit. That is no error if it is freed first, and the name used again.
    Misfit(String),
}

/// Which shared parts are compared.
#[derive(Clone, Copy)]
pub(super) enum Compared {
    All,
    AfterStep,
    AfterSection { depth: usize },
}

/// An optimiser runs thousands of short sections, and a digest of a large value would be most of each.
const FIRST_COMPARED_SECTIONS: u64 = 8;

/// In order of declaring, which puts a table before its columns.
#[derive(Default)]
pub(super) struct Parts(Vec<Entry>);

impl Parts {
    pub fn live(&self) -> impl Iterator<Item = AnyPart> {
        self.0.iter().filter_map(|entry| entry.part.upgrade())
    }

    /// Those that hold what the commit has.
    pub fn read_back(&self) -> impl Iterator<Item = AnyPart> {
        self.0.iter().filter(|entry| matches!(entry.reading, Reading::Done)).filter_map(|entry| entry.part.upgrade())
    }

    /// Refuses any that a step has freed without having declared it. A run that skips the step would still have it.
    pub fn forget_freed(&mut self, depth: usize) -> Result<()> {
        for Entry { origin: (name, declared), .. } in self.0.extract_if(.., |entry| entry.part.strong_count() == 0) {
            require!(
                declared >= depth,
                "a step has freed {name:?}, which a resumed job would still have, since it skips that step; free it \
                 beside its declaration, and {SEE_PORTING}"
            );
        }
        Ok(())
    }

    /// A resumed run skips the step, so it could never come to the place of a commit that has such a part.
    pub fn check_none_outlives_its_step(&self, depth: usize) -> Result<()> {
        let last = self.0.iter().rev().find_map(|entry| entry.part.upgrade());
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
        self.compare_shared_parts(rounds, Compared::AfterStep)?;
        for held in self.gate.scratch().iter().filter_map(Weak::upgrade) {
            let mut rows = held.write()?;
            if held.access.was_written.take() {
                rows.fill_from(0);
            }
        }
        Ok(())
    }

    /// Compares those of the chosen parts that have changed. It fails if any part is borrowed.
    pub(super) fn compare_shared_parts(&mut self, rounds: &mut Rounds, compared: Compared) -> Result<()> {
        for index in 0..self.parts.0.len() {
            let entry = &mut self.parts.0[index];
            let Some(held) = entry.part.upgrade() else { continue };
            let part = held.write()?;
            let is_chosen = match compared {
                Compared::All => true,
                Compared::AfterStep => !part.is_compared_sparsely(),
                Compared::AfterSection { depth } => {
                    entry.sections_ended += u64::from(held.access.depth == depth);
                    held.access.depth == depth && entry.sections_ended <= FIRST_COMPARED_SECTIONS
                }
            };
            // One rank may store the value that another has kept.
            if is_chosen
                && held.access.was_written.take()
                && let Some(digest) = part.shared_digest()
                && entry.shared_digest.replace(digest) != Some(digest)
            {
                self.expect_shared(rounds, &held.access.name, digest);
            }
        }
        Ok(())
    }

    /// Checks that the solver has the parts of the commit. A build that starts again has yet to declare its own.
    pub(super) fn check_has_parts_of_commit(&mut self, restarts_build: bool) -> Result<()> {
        let (parts, expected) = (&self.parts, std::mem::take(&mut self.expected_parts));
        for (part, reading) in parts.0.iter().filter_map(|entry| Some((entry.part.upgrade()?, &entry.reading))) {
            match reading {
                Reading::None => {
                    let name = &part.access.name;
                    return Err(Error::Usage(format!("{name:?} was never saved: the commit has {expected:?}")));
                }
                Reading::Misfit(message) => return Err(Error::Usage(message.clone())),
                Reading::Done => {}
            }
        }
        // One that has been freed since it was read is out of reach, as when a garbage collector comes sooner.
        let Some(name) = self.unread_parts.first().filter(|_| !restarts_build) else { return Ok(()) };
        Err(Error::Usage(format!(
            "the commit has {name:?}, which was not declared again; declare it outside the steps that are skipped"
        )))
    }
}

pub(super) fn add_part(world: &mut World, part: AnyPart) -> Result<()> {
    use_state(world)?;
    let (State { parts, place, expected_parts, .. }, name) = (&mut world.state, &part.access.name);
    parts.forget_freed(place.depth())?;
    require!(
        name != PLACE_REGION && parts.live().all(|other| other.access.name != *name),
        "{name:?} is declared twice"
    );
    let reading = match place.is_skipping() && expected_parts.contains(name) {
        true => world.all_or_fail("reading the commit", |world| read_back(world, &part))?,
        false => Reading::None,
    };
    let shared_digest = part.read()?.shared_digest();
    shared_digest.into_iter().for_each(|digest| world.state.expect_shared(&mut world.rounds, name, digest));
    let origin = (name.clone(), part.access.depth);
    world.state.parts.0.push(Entry { part: Arc::downgrade(&part), origin, reading, shared_digest, sections_ended: 0 });
    Ok(())
}

fn read_back(world: &mut World, part: &AnyPart) -> Result<Reading> {
    world.state.check_is_between_steps(&world.rounds, &world.layers)?;
    let (name, mut part) = (&part.access.name, part.write()?);
    let outcome = world.set_refusal_apart(|world| match world.inherited_size() {
        Some(_) => apart_from_steps(world, |world| part.inherit(name, world)),
        None => part.restore(name, &mut world.saved()),
    })?;
    world.state.unread_parts.retain(|unread| outcome.is_err() || unread != name);
    Ok(outcome.map_or_else(Reading::Misfit, |()| Reading::Done))
}
