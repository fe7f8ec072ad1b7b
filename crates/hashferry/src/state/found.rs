//! What each build found in the declared state, so that after a resize it runs on the same or is refused.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;
use zerocopy::IntoBytes;

use super::common::common;
use super::moving::{cannot_move, read_old_ranks, serialised};
use super::part::{Likeness, Live, borrowed, join_digests};
use super::{COPIED_BYTES, COPIED_VARIABLE_BYTES};
use crate::limits::MOVED_BYTES;
use crate::{Result, Save, Saved, Untyped, World};

/// The region that holds what each finished build found.
pub(super) const FOUND_REGION: &str = "what the solver's builds found";

/// An earlier format had only names and digests.
const DIGESTS_REGION: &str = "the inputs of the solver's builds";

/// Stands for the digest of a part that a build of an earlier release is only taken to have found.
const INFERRED: u64 = 0;

/// One part, as a build found it on this rank.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Found {
    pub name: String,
    pub digest: u64,
    likeness: Option<Likeness>,
    pub copy: Option<Vec<u8>>,
}

/// What must be seen to when a build that runs again ends.
#[derive(Default)]
pub(super) struct Rerun {
    /// The variables that were given the values that it found.
    rewound: Vec<Live>,
    /// The parts that are not as it found them.
    doubtful: Vec<Live>,
}

impl World {
    /// The parts as a build finds them now.
    pub(super) fn find_inputs(&mut self) -> Result<Vec<Found>> {
        let copies = self.state.place.build_inputs().flatten().filter_map(|found| found.copy.as_ref());
        let mut room_bytes = COPIED_BYTES.saturating_sub(copies.map(Vec::len).sum());
        let mut inputs = Vec::new();
        for one in self.state.parts.list() {
            let (digest, part) = (one.digest()?, borrowed(&one.name, one.part.try_read())?);
            let copy = part.copy(COPIED_VARIABLE_BYTES.min(room_bytes));
            room_bytes -= copy.as_ref().map_or(0, Vec::len);
            let last = self.state.place.build_inputs().last();
            let same = last.into_iter().flatten().find(|last| last.name == one.name && last.digest == digest);
            let likeness = same.and_then(|same| same.likeness).or_else(|| part.likeness());
            inputs.push(Found { name: one.name.clone(), digest, likeness, copy });
        }
        Ok(inputs)
    }

    /// Gives the parts what the next finished build found, as far as the commit tells. All ranks must call it.
    pub(super) fn put_back_inputs(&mut self) -> Result<Rerun> {
        let build = self.state.place.build_inputs().count();
        let of_build = |old: &mut Saved<'_>| Ok(saved_inputs(old)?.into_iter().nth(build).unwrap_or_default());
        let (old_inputs, mut rerun) = (read_old_ranks(self, of_build)?, Rerun::default());
        for one in self.state.parts.list().into_iter().filter(|one| one.read_digest.is_some()) {
            let find = |inputs: &[Found]| inputs.iter().find(|found| found.name == one.name).cloned();
            let found: Vec<_> = old_inputs.iter().map(|(_, inputs)| find(inputs)).collect();
            let form = |found: &Option<Found>| serialised(&found.as_ref().map(|found| found.likeness));
            let shared = common(self, found.iter().cloned(), form)?.flatten();
            let copy = shared.as_ref().and_then(|found| found.copy.as_deref());
            if copy.map_or(Ok(false), |copy| one.rewind(copy))? {
                self.refuse_if_read(&one, one.is_named_by_build(true)?)?;
                rerun.rewound.push(one);
                continue;
            }
            let has_changed = self.has_changed(&one)?;
            let is_recorded = shared.as_ref().is_some_and(|found| found.digest != INFERRED);
            if self.commit_has_as_found(&one, &found)? {
                has_changed.then(|| self.read_again(&one)).transpose()?;
            } else if self.is_in_doubt(&one, &found, shared, has_changed)? {
                // A pointer that was merely taken is too common to count, unless there was no room for the promised copy.
                let is_small = borrowed(&one.name, one.part.try_read())?.copy(COPIED_VARIABLE_BYTES).is_some();
                let may_read_unseen = (has_changed || (is_small && is_recorded)) && one.uses.is_lent();
                self.refuse_if_read(&one, may_read_unseen || one.is_named_by_build(false)?)?;
                rerun.doubtful.push(one);
            }
        }
        for one in &rerun.doubtful {
            one.uses.take();
        }
        Ok(rerun)
    }

    /// Refuses a build that has read something else than the first time. All ranks must call it.
    pub(super) fn end_rerun(&mut self, rerun: Rerun) -> Result<()> {
        rerun.doubtful.iter().try_for_each(|one| self.refuse_if_read(one, one.uses.take()))?;
        rerun.rewound.iter().try_for_each(|one| self.read_again(one))
    }

    fn refuse_if_read(&mut self, one: &Live, may_be_read: bool) -> Result<()> {
        let reason = format!("a `build` may have read {:?}, which is not known to be as it was then", one.name);
        if self.is_so_on_any_rank(may_be_read)? { Err(cannot_move("the layers", &reason)) } else { Ok(()) }
    }

    /// An earlier release did not say what its builds found, but let nothing change that. So they are held to its commit.
    pub(super) fn infer_inputs_of_earlier_release(&mut self) -> Result<()> {
        if self.is_resumed() && self.saved_bytes(FOUND_REGION) == 0 && self.state.place.build_inputs().count() > 0 {
            // Nothing is put back on the strength of this.
            let bare = |found| Found { digest: INFERRED, copy: None, ..found };
            let inputs: Vec<_> = self.find_inputs()?.into_iter().map(bare).collect();
            self.state.place.set_build_inputs(&inputs);
        }
        Ok(())
    }

    /// Whether a part of the commit is, on all old ranks, as a build found it.
    fn commit_has_as_found(&mut self, one: &Live, found: &[Option<Found>]) -> Result<bool> {
        let part = borrowed(&one.name, one.part.try_read())?;
        let regions = Save::of(|save| part.save(&one.name, save)).names();
        let digests = read_old_ranks(self, |old| {
            regions.iter().map(|region| saved_digest(old, region)).collect::<Result<Vec<_>>>().map(join_digests)
        })?;
        let is_same = |((_, digest), found): (&(u32, u64), &Option<Found>)| {
            found.as_ref().is_some_and(|found| found.digest == *digest)
        };
        self.is_so_on_any_rank(!digests.iter().zip(found).all(is_same)).map(|differs| !differs)
    }

    /// Whether a part may now hold something else than a build found. Code between steps may have set it as it did then.
    fn is_in_doubt(
        &mut self,
        one: &Live,
        found: &[Option<Found>],
        shared: Option<Found>,
        has_changed: bool,
    ) -> Result<bool> {
        let Some(now) = borrowed(&one.name, one.part.try_read())?.likeness() else { return Ok(false) };
        let before: Vec<_> = found.iter().map(|found| found.as_ref()?.likeness).collect();
        if self.is_so_on_any_rank(before.contains(&None))? {
            // An earlier release did not say.
            return Ok(has_changed);
        }
        if let Likeness::Whole(_) = now {
            return self.is_so_on_any_rank(shared.is_none_or(|found| found.likeness != Some(now)));
        }
        let terms = |likeness| match likeness {
            Likeness::Whole(digest) | Likeness::Share(digest) => [0, digest],
            Likeness::Keys { count, digest } => [count, digest],
        };
        let subtract = |rest: [u64; 2], old: [u64; 2]| [0, 1].map(|at| rest[at].wrapping_sub(old[at]));
        let mut change = before.into_iter().flatten().map(terms).fold(terms(now), subtract);
        self.all_reduce(&mut change, u64::wrapping_add)?;
        // A build may look up its keys in a table that has grown. One that goes through them all makes more entries.
        Ok(change[0].cast_signed() <= 0 && change[1] != 0)
    }
}

pub(super) fn saved_inputs(saved: &mut Saved<'_>) -> Result<Vec<Vec<Found>>> {
    let digests: Vec<Vec<(String, u64)>> = saved.optional_value(DIGESTS_REGION)?.unwrap_or_default();
    let bare = |(name, digest)| Found { name, digest, likeness: None, copy: None };
    let earlier = || digests.into_iter().map(|build| build.into_iter().map(bare).collect()).collect();
    Ok(saved.optional_value(FOUND_REGION)?.unwrap_or_else(earlier))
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
