//! A stage's outputs, and the cosines of the stages that they wait through until they are next used.
//!
//! The sender applies those cosines, and sums their slopes on the way back. It needs no key but each group's root's,
//! since masks are linear: a visit's differs from its root's by those of the shifts on its path.

use multiversion::multiversion;

use super::masks::{MaskMap, Planes};
use super::turns::{CosineCache, Course, rounded};
use crate::propagator::data::tables::{Lanes, sum_by_gate};
use crate::propagator::limits::{BATCH, STAGE_GATES};
use crate::propagator::plan::Segment;
use crate::{Budget, Buffer, Result};

/// The stage's visits and its roots, each in the order of segments. Those that still wait are always the first.
pub struct Outputs {
    pub segments: Vec<Segment>,
    /// Values, adjoints or flows.
    pub numbers: Buffer<f64>,
    pub paths: Buffer<u64>,
    pub roots: Buffer<u32>,
    pub root_keys: Planes,
    root_masks: Buffer<u64>,
}

impl Outputs {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self {
            segments: Vec::new(),
            numbers: Buffer::new(budget),
            paths: Buffer::new(budget),
            roots: Buffer::new(budget),
            root_keys: Planes::new(budget, words),
            root_masks: Buffer::new(budget),
        }
    }

    pub fn resize(&mut self, visits: usize, roots: usize, lanes: usize) -> Result<()> {
        self.numbers.set_len(visits * lanes)?;
        self.paths.set_len(visits)?;
        self.roots.set_len(visits)?;
        self.root_keys.resize(roots)?;
        self.root_masks.set_len(roots)
    }

    /// The outputs for stages after this one.
    pub fn waiting_past(&self, stage: usize) -> usize {
        self.segments.iter().take_while(|one| one.stage as usize > stage).map(|one| one.visits as usize).sum()
    }

    /// Where each segment's visits or roots start.
    pub fn starts(&self, count: impl Fn(&Segment) -> u32) -> Vec<u32> {
        self.segments.iter().scan(0, |start, one| Some(std::mem::replace(start, *start + count(one)))).collect()
    }
}

/// Multiplies each number by the cosines that its output waits through or, given a gradient, takes the numbers for
/// flows and adds the slopes of those cosines.
#[multiversion(targets("x86_64+avx512f+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn wait<'a, const L: usize>(
    outputs: &mut Outputs,
    course: Course<'a>,
    stage: usize,
    cache: &mut CosineCache,
    map: &mut MaskMap,
    mut gradient: Option<&mut [Lanes<L>]>,
) -> Result<()> {
    let (mut segments, mut count) = (&outputs.segments[..], outputs.paths.len());
    let mut root_masks = &mut outputs.root_masks[..];
    for later in stage + 1..segments[0].stage as usize {
        while let Some((last, others)) = segments.split_last().filter(|(last, _)| last.stage as usize <= later) {
            (segments, count) = (others, count - last.visits as usize);
            let roots = root_masks.len() - last.roots as usize;
            root_masks = &mut root_masks[..roots];
        }
        let cosines = cache.get(course, later)?;
        if gradient.is_some() && cosines.varied == 0 {
            continue;
        }
        let changes = map.move_to(&cosines.tests);
        map.apply(&outputs.root_keys, root_masks);
        let (mut masks, mut flows) = ([0; BATCH], [[0.0; L]; STAGE_GATES]);
        let products = gradient.is_none().then(
            #[inline(always)]
            || cosines.products::<L>(),
        );
        let numbers = outputs.numbers.as_chunks_mut::<L>().0[..count].chunks_mut(BATCH);
        for ((numbers, paths), roots) in numbers.zip(outputs.paths.chunks(BATCH)).zip(outputs.roots.chunks(BATCH)) {
            let masks = &mut masks[..numbers.len()];
            masks.iter_mut().zip(roots).for_each(|(mask, &root)| *mask = root_masks[root as usize]);
            if let Some(changes) = &changes {
                changes.join(&paths[..masks.len()], masks);
            }
            match &products {
                Some(products) => {
                    products.join(masks, numbers);
                    numbers.iter_mut().for_each(|number| *number = rounded(*number));
                }
                None => sum_by_gate(masks, numbers, &mut flows),
            }
        }
        if let Some(gradient) = &mut gradient {
            cosines.add_slopes(&flows, gradient);
        }
    }
    Ok(())
}
