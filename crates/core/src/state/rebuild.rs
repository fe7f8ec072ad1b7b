//! Giving a resized job the layers of its commit, under the same handles, by running its builds again.

use std::ops::Range;
use std::sync::Weak;

use hashferry_control::env::TRUST_BUILDS;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;
use zerocopy::IntoBytes;

use super::part::{AnyPart, Parts};
use super::place::Way;
use super::reading::{common_parts, read_back};
use super::{State, cannot_move, read_old_ranks};
use crate::bounds::MOVED_BYTES;
use crate::layer::Handles;
use crate::layers::Arena;
use crate::round::Rounds;
use crate::{Layer, Result, Save, Saved, Untyped, World};

/// The region that holds the [`Inputs`] of each finished build. Only earlier releases' commits lack it.
pub(super) const INPUTS_REGION: &str = "the state of the solver's builds";

/// The parts that a build could read on one rank.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) enum Inputs {
    /// The first releases with builds kept nothing.
    #[default]
    Unrecorded,
    Digests(PartDigests),
}

/// The name and the digest of each of some parts.
pub(super) type PartDigests = Vec<(String, u64)>;

/// A part as release 30f970d recorded it. The digest is 0 if a still earlier release had made the build.
#[derive(Deserialize)]
struct Found {
    name: String,
    digest: u64,
    _likeness: Option<Likeness>,
    _copy: Option<Vec<u8>>,
}

#[derive(Deserialize)]
enum Likeness {
    Whole { _digest: u64 },
    Share { _digest: u64 },
    Keys { _count: u64, _digest: u64 },
}

pub(super) fn saved_inputs(saved: &mut Saved<'_>) -> Result<Vec<Inputs>> {
    if let Some(inputs) = saved.optional_value(INPUTS_REGION)? {
        return Ok(inputs);
    }
    let mut builds: Vec<Vec<Found>> = saved.optional_value("what the solver's builds found")?.unwrap_or_default();
    for part in builds.iter_mut().flatten().filter(|part| part.digest != 0) {
        // A Python variable had a second region then. This undoes the joining of its digest.
        let paths = format!("paths of {}", part.name);
        if saved.has(&paths)? {
            part.digest = (part.digest ^ saved_digest(saved, &paths)?).rotate_right(1);
        }
    }
    let inputs = |parts: Vec<Found>| match parts.iter().any(|part| part.digest == 0) {
        true => Inputs::Unrecorded,
        false => Inputs::Digests(parts.into_iter().map(|part| (part.name, part.digest)).collect()),
    };
    Ok(builds.into_iter().map(inputs).collect())
}

/// The region that holds an [`UnfinishedResize`].
pub(super) const RESIZE_REGION: &str = "the solver's unfinished resize";

/// What a cut must add if it falls before the solver has come to the old P's commit. Such a cut is provisional, and holds
/// only the parts that its build may read. A resumed run catches up with it, and from there with the old commit.
#[derive(Serialize, Deserialize)]
pub(super) struct UnfinishedResize {
    pub way: Way,
    pub undeclared_parts: Vec<String>,
    pub has_shown_too_few_layers: bool,
}

/// What a solver that catches up after a resize must arrive with.
pub(super) struct Rebuilds {
    pub handles: Handles,
    radix: u32,
}

impl Rebuilds {
    /// All ranks must call it.
    pub fn new(world: &mut World) -> Result<Self> {
        world.commits.inherited_handles_and_radix(&mut world.rounds).map(|(handles, radix)| Self { handles, radix })
    }
}

impl Parts {
    /// Those of the parts that a section at `depth` finds. A build that runs again records no part that has changed
    /// since its first run, so that stays closed to it.
    pub(super) fn digests(&self, depth: usize) -> Result<PartDigests> {
        let parts = self.live().filter(|part| part.access.depth <= depth && !part.access.is_stale.get());
        parts.map(|part| Ok((part.access.name.clone(), digest(&part)?))).collect()
    }

    /// For a section that may only read. Another language can write through what it was lent for reading.
    pub(super) fn check_are_unchanged(&self, digests: &[(String, u64)]) -> Result<()> {
        for (name, before) in digests {
            if let Some(part) = self.live().find(|part| part.access.name == *name)
                && digest(&part)? != *before
            {
                return Err(part.access.refuse_change());
            }
        }
        Ok(())
    }
}

/// Readies a finished build to run again, whose first layer was `first`. It can open only the parts that are as it
/// found them.
pub(super) fn prepare_rebuild(world: &mut World, first: Layer) -> Result<()> {
    world.state.check_no_built_layer_was_dropped(&world.layers.arena)?;
    world.state.parts.live().for_each(|part| part.access.is_stale.raise());
    let build = world.state.place.build_inputs().count();
    let are_unrecorded = read_old_ranks(world, |old| Ok(matches!(inputs_of_build(old, build)?, Inputs::Unrecorded)))?;
    let is_unrecorded = world.rounds.is_so_on_any_rank(are_unrecorded.iter().any(|&(_, is_so)| is_so))?;
    world.state.gate.is_build_unrecorded.set(is_unrecorded);
    for part in common_parts(world)? {
        let table = part.access.table().and_then(Weak::upgrade);
        if table.is_none_or(|table| !table.access.is_stale.get()) && !has_changed_since_build(world, &part)? {
            read_back(world, &part)?;
            part.access.is_stale.set(false);
        }
    }
    world.layers.arena.skip_to(first);
    Ok(())
}

fn inputs_of_build(saved: &mut Saved<'_>, build: usize) -> Result<Inputs> {
    Ok(saved_inputs(saved)?.into_iter().nth(build).unwrap_or_default())
}

/// Whether any old rank's commit has something else than the next build found.
fn has_changed_since_build(world: &mut World, held: &AnyPart) -> Result<bool> {
    let (build, name, part) = (world.state.place.build_inputs().count(), &held.access.name, held.read()?);
    let regions = Save::of(|save| part.save(name, save)).names();
    let are_same = read_old_ranks(world, |old| match inputs_of_build(old, build)? {
        Inputs::Unrecorded => Ok(std::env::var_os(TRUST_BUILDS).is_some_and(|value| value == "1")),
        Inputs::Digests(found) => {
            let digests = regions.iter().map(|region| saved_digest(old, region)).collect::<Result<Vec<_>>>()?;
            Ok(found.contains(&(name.clone(), join_digests(digests))))
        }
    })?;
    world.rounds.is_so_on_any_rank(are_same.iter().any(|&(_, is_same)| !is_same))
}

impl State {
    pub(super) fn resize_under_way(&self) -> Option<UnfinishedResize> {
        Some(UnfinishedResize {
            way: self.place.way()?,
            undeclared_parts: self.undeclared_parts.clone(),
            has_shown_too_few_layers: self.gate.has_shown_too_few_layers.get(),
        })
    }

    /// Whether the code that is running may have run before a commit that does not say so, as an earlier release's.
    pub(crate) fn may_repeat_code(&self) -> bool {
        self.place.is_catching_up() || (self.place.build_depth() > 0 && self.published_before_build.is_none())
    }

    /// Leaves the layers, the next handle and the radix of the commit. A build that was cut short starts again at
    /// `restarted_build`.
    pub(super) fn finish_rebuilds(
        &mut self,
        rounds: &mut Rounds,
        arena: &mut Arena,
        restarted_build: Option<Layer>,
    ) -> Result<()> {
        if self.lacks_layers || self.gate.has_shown_too_few_layers.get() {
            return Err(cannot_move("the layers", "some were retained outside a `build`"));
        }
        if restarted_build.is_some() {
            self.check_no_built_layer_was_dropped(arena)?;
        }
        let dropped = self.dropped_layers(arena);
        let Some(Rebuilds { handles, radix }) = self.rebuilds.take() else { return Ok(()) };
        self.parts.live().for_each(|part| part.access.is_stale.set(false));
        arena.drop_ranges(dropped);
        let next = restarted_build.unwrap_or(handles.next());
        if handles.without(arena.handles()).first().is_some_and(|missing| missing.start < next.0) {
            return Err(cannot_move("the layers", "a `build` that was run again has not left the same ones"));
        }
        arena.skip_to(next);
        rounds.use_radix(radix);
        Ok(())
    }

    /// Those that were built again, and that the commit no longer has.
    fn dropped_layers(&self, arena: &Arena) -> Vec<Range<u64>> {
        self.rebuilds.as_ref().map_or_else(Vec::new, |old| arena.handles().without(&old.handles))
    }

    /// The commit does not say when a layer was dropped, so nothing tells whether the next build saw it.
    fn check_no_built_layer_was_dropped(&self, arena: &Arena) -> Result<()> {
        let Some(Range { start, .. }) = self.dropped_layers(arena).into_iter().next() else { return Ok(()) };
        Err(cannot_move("the layers", &format!("layer {start} of a `build` was dropped, and another `build` follows")))
    }
}

fn digest(held: &AnyPart) -> Result<u64> {
    let part = held.read()?;
    Ok(join_digests(Save::of(|save| part.save(&held.access.name, save)).digests().map(|(_, one)| one)))
}

fn join_digests(of_regions: impl IntoIterator<Item = u64>) -> u64 {
    of_regions.into_iter().fold(0, |all, one| all.rotate_left(1) ^ one)
}

/// It reads the region a piece at a time.
fn saved_digest(saved: &mut Saved<'_>, region: &str) -> Result<u64> {
    let (mut hasher, most) = (Xxh3Default::new(), *MOVED_BYTES.end());
    let bytes = if saved.has(region)? { saved.len::<Untyped>(region)? } else { 0 };
    for first in (0..bytes).step_by(most as usize) {
        let mut piece = vec![Untyped(0); most.min(bytes - first) as usize];
        saved.read_into(region, first, &mut piece)?;
        hasher.update(piece.as_bytes());
    }
    Ok(hasher.digest())
}
