//! A stage's outputs, and the cosines of the stages that they wait through until they are next used.
//!
//! The sender applies those cosines, and sums their slopes on the way back. It needs no key but each group's root's,
//! since masks are linear: a visit's differs from its root's by those of the shifts on its path.

use multiversion::multiversion;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::turns::{Course, TurnCache, rounded};
use crate::propagator::data::key::KeyMap;
use crate::propagator::data::tables::{Lanes, sum_by_gate};
use crate::propagator::limits::{BATCH, STAGE_GATES};
use crate::propagator::plan::Segment;
use crate::{Budget, Buffer, Result};

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Root {
    /// Where among the plan's bytes its key is.
    pub key: u64,
    /// Its number in the stage.
    pub number: u32,
    /// The first output of its group, which is the one that waits longest.
    pub first_place: u32,
}

/// An element for each of the stage's visits, in the order of segments.
pub struct Outputs {
    pub segments: Vec<Segment>,
    /// Values, adjoints or flows.
    pub numbers: Buffer<f64>,
    pub paths: Buffer<u64>,
    pub root_numbers: Buffer<u32>,
    pub roots: Buffer<Root>,
    /// Those with an output that still waits.
    pub live_roots: Buffer<Root>,
    pub root_masks: Buffer<u64>,
}

impl Outputs {
    pub fn new(budget: &Budget) -> Self {
        Self {
            segments: Vec::new(),
            numbers: Buffer::new(budget),
            paths: Buffer::new(budget),
            root_numbers: Buffer::new(budget),
            roots: Buffer::new(budget),
            live_roots: Buffer::new(budget),
            root_masks: Buffer::new(budget),
        }
    }

    /// For one point.
    pub fn resize(&mut self, visits: usize, roots: usize) -> Result<()> {
        self.numbers.set_len(visits)?;
        self.paths.set_len(visits)?;
        self.root_numbers.set_len(visits)?;
        self.roots.set_len(roots)?;
        self.live_roots.set_len(roots)?;
        self.root_masks.set_len(roots)
    }

    /// The outputs for stages after this one.
    pub fn waiting_past(&self, stage: usize) -> usize {
        self.segments.iter().take_while(|one| one.stage as usize > stage).map(|one| one.visits as usize).sum()
    }

    /// Where each segment starts.
    pub fn starts(&self) -> Vec<u32> {
        self.segments.iter().scan(0, |start, one| Some(std::mem::replace(start, *start + one.visits))).collect()
    }

    /// Multiplies each number by the cosines that its output waits through or, given a gradient, takes the numbers for
    /// flows and adds the slopes of those cosines.
    pub fn wait<const L: usize>(
        &mut self,
        course: Course<'_>,
        stage: usize,
        cache: &mut TurnCache,
        map: &mut KeyMap<1>,
        gradient: Option<&mut [Lanes<L>]>,
    ) -> Result<()> {
        wait(self, course, stage, cache, map, gradient)
    }
}

#[multiversion(targets("x86_64+avx512f+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
fn wait<'a, const L: usize>(
    outputs: &mut Outputs,
    course: Course<'a>,
    stage: usize,
    cache: &mut TurnCache,
    map: &mut KeyMap<1>,
    mut gradient: Option<&mut [Lanes<L>]>,
) -> Result<()> {
    let (mut segments, mut count) = (outputs.segments.len(), outputs.numbers.len() / L);
    let (own, keys, mut live_roots) = (cache.get(course, stage)?, &course.plan.bytes[..], outputs.roots.len());
    outputs.root_masks.set_len(live_roots)?;
    outputs.live_roots.clear();
    outputs.live_roots.extend_from_slice(&outputs.roots)?;
    let (roots, root_masks) = (&mut outputs.live_roots[..], &mut outputs.root_masks[..]);
    for later in stage + 1..outputs.segments[0].stage as usize {
        if outputs.segments[segments - 1].stage as usize <= later {
            while outputs.segments[segments - 1].stage as usize <= later {
                segments -= 1;
                count -= outputs.segments[segments].visits as usize;
            }
            let mut left = 0;
            for entry in 0..live_roots {
                let root = roots[entry];
                roots[left] = root;
                left += usize::from((root.first_place as usize) < count);
            }
            live_roots = left;
        }
        let turns = cache.get(course, later)?;
        if gradient.is_some() && !turns.has_parameters {
            continue;
        }
        let changes = turns.masks(&own, map);
        for root in &roots[..live_roots] {
            [root_masks[root.number as usize]] = map.of_packed(&keys[root.key as usize..]).0;
        }
        let products = gradient.is_none().then(|| turns.products::<L>());
        let (mut masks, mut flows) = ([0; BATCH], [[0.0; L]; STAGE_GATES]);
        let numbers = outputs.numbers.as_chunks_mut::<L>().0[..count].chunks_mut(BATCH);
        for ((numbers, paths), roots) in
            numbers.zip(outputs.paths.chunks(BATCH)).zip(outputs.root_numbers.chunks(BATCH))
        {
            let masks = &mut masks[..numbers.len()];
            masks.iter_mut().zip(roots).for_each(|(mask, &root)| *mask = root_masks[root as usize]);
            changes.join(&paths[..masks.len()], masks);
            match &products {
                Some(products) => {
                    products.join(masks, numbers);
                    numbers.iter_mut().for_each(|number| *number = rounded(*number));
                }
                None => sum_by_gate(masks, numbers, &mut flows),
            }
        }
        if let Some(gradient) = &mut gradient {
            turns.add_slopes(None, &flows, gradient);
        }
    }
    Ok(())
}
