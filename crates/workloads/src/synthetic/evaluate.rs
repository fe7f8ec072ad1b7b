//! One evaluation: the layers forward, then backward.

use hashferry::{Direction, Entries, Layer, Result, World, prefetch};
use multiversion::multiversion;

use super::number::Number;
use super::rules::{Draw, Tag};
use super::{Solver, Stage};

impl<N: Number> Solver<N> {
    /// Runs the present evaluation to its end, from wherever it stands.
    pub(super) fn evaluate(&mut self, world: &mut World) -> Result<()> {
        let retained = self.progress.retained;
        if self.progress.stage == Stage::BetweenEvaluations {
            self.start_from(Tag::Initial)?;
            self.progress.stage = Stage::Forward { replayed: 0 };
        }
        if let Stage::Forward { replayed } = self.progress.stage {
            for layer in replayed..retained {
                self.replay(world, layer, Direction::Forward)?;
                self.progress.stage = Stage::Forward { replayed: layer + 1 };
                self.safe_point(world)?;
            }
            self.progress.value = self.read_out(world, Tag::Readout)?;
            self.start_from(Tag::Readout)?;
            self.progress.stage = Stage::Backward { replayed: 0 };
        }
        if let Stage::Backward { replayed } = self.progress.stage {
            for layer in (0..retained - replayed).rev() {
                self.replay(world, layer, Direction::Backward)?;
                self.progress.stage = Stage::Backward { replayed: retained - layer };
                self.safe_point(world)?;
            }
        }
        let result = [self.progress.value, self.read_out(world, Tag::AdjointReadout)?, self.lap().to_bits()];
        if world.rank() == 0 {
            self.results.push(result)?;
        }
        self.progress.evaluations += 1;
        self.progress.stage = Stage::BetweenEvaluations;
        Ok(())
    }

    fn replay(&mut self, world: &mut World, index: u64, direction: Direction) -> Result<()> {
        // A wave's senders have their layers as tags. A lone layer has no tags, and its own number.
        let first_layer = if self.progress.schedule.layers_per_wave == 1 { index } else { 0 };
        let weights = Weights { draw: self.rules.draw(Tag::Weight), keys: self.table.keys(), first_layer };
        let is_forward = direction == Direction::Forward;
        world.replay_wave(
            Layer(index + 1),
            direction,
            &mut self.carry,
            &mut self.values[..],
            |values, from, sent| {
                if is_forward { send_weighted(from, weights, values, sent) } else { from.read(1, values, sent) }
            },
            |values, to, arrived| {
                if is_forward { to.add(1, arrived, values) } else { add_weighted(to, weights, arrived, values) }
            },
        )
    }

    fn start_from(&mut self, tag: Tag) -> Result<()> {
        self.values.set_len(self.table.len())?;
        fill(self.table.keys(), self.rules.draw(tag), self.progress.evaluations, &mut self.values);
        Ok(())
    }

    /// The bits of the weighted sum over all ranks, on rank 0.
    fn read_out(&self, world: &mut World, tag: Tag) -> Result<u64> {
        let mut sum = [weighted_sum(self.table.keys(), self.rules.draw(tag), self.progress.evaluations, &self.values)];
        world.reduce(&mut sum, N::plus)?;
        Ok(sum[0].bits())
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn fill<N: Number>(keys: &[u64], draw: Draw, evaluation: u64, values: &mut [N]) {
    values.iter_mut().zip(keys).for_each(|(value, &key)| *value = N::drawn(draw.at(key, evaluation)));
}

/// Sums in interleaved columns, which vectorises without changing the order, and keeps rounding errors small.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn weighted_sum<N: Number>(keys: &[u64], draw: Draw, evaluation: u64, values: &[N]) -> N {
    let mut sums = [N::default(); 512];
    for (keys, values) in keys.chunks(sums.len()).zip(values.chunks(sums.len())) {
        for ((sum, &key), &value) in sums.iter_mut().zip(keys).zip(values) {
            sum.combine(N::drawn(draw.at(key, evaluation)).times(value));
        }
    }
    sums.into_iter().fold(N::default(), N::plus)
}

#[derive(Clone, Copy)]
struct Weights<'a> {
    draw: Draw,
    keys: &'a [u64],
    first_layer: u64,
}

impl Weights<'_> {
    /// Multiplies each factor by the weight of the sender with that key and tag.
    #[inline(always)]
    fn apply<N: Number>(self, keys: &[u64], tags: &[u32], factors: &mut [N]) {
        for ((factor, &key), &tag) in factors.iter_mut().zip(keys).zip(tags) {
            *factor = N::weight(self.draw.at(key, self.first_layer + u64::from(tag))).times(*factor);
        }
    }

    /// The keys are copied out first, so that the loop that mixes them has no indexing and vectorises.
    #[inline(always)]
    fn apply_scattered<N: Number>(self, senders: Entries<'_>, factors: &mut [N]) {
        let mut keys = [0; Entries::MAX_LEN];
        keys.iter_mut().zip(senders.slots).for_each(|(key, &slot)| *key = self.keys[slot as usize]);
        self.apply(&keys, senders.tags, factors);
    }

    /// The next senders most likely follow these in memory.
    #[inline(always)]
    fn prefetch_after<N>(self, senders: Entries<'_>, values: &[N]) {
        let (Some(&first), Some(&last)) = (senders.slots.first(), senders.slots.last()) else { return };
        let (last, span) = (last as usize, (last.wrapping_sub(first) as usize).min(2 * senders.slots.len()));
        for slot in (last..last + span).step_by(8) {
            prefetch(self.keys, slot);
            prefetch(values, slot);
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn send_weighted<N: Number>(senders: Entries<'_>, weights: Weights<'_>, values: &[N], sent: &mut [N]) {
    weights.prefetch_after(senders, values);
    if let Some(run) = senders.consecutive() {
        sent.copy_from_slice(&values[run.clone()]);
        weights.apply(&weights.keys[run], senders.tags, sent);
    } else {
        sent.iter_mut().zip(senders.slots).for_each(|(sent, &slot)| *sent = values[slot as usize]);
        weights.apply_scattered(senders, sent);
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn add_weighted<N: Number>(senders: Entries<'_>, weights: Weights<'_>, arrived: &[N], values: &mut [N]) {
    weights.prefetch_after(senders, values);
    let weighted = &mut [N::default(); Entries::MAX_LEN][..arrived.len()];
    weighted.copy_from_slice(arrived);
    if let Some(run) = senders.consecutive() {
        weights.apply(&weights.keys[run.clone()], senders.tags, weighted);
        values[run].iter_mut().zip(weighted).for_each(|(value, weighted)| value.combine(*weighted));
    } else {
        weights.apply_scattered(senders, weighted);
        senders.slots.iter().zip(weighted).for_each(|(&slot, weighted)| values[slot as usize].combine(*weighted));
    }
}
