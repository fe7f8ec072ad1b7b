//! One evaluation: the layers forward, then backward.

use std::ops::Range;

use hashferry::{Direction, Entries, Layer, Result, World};
use multiversion::multiversion;

use super::number::Number;
use super::rules::{CACHED_KEYS, Draw, Tag};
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
    let mut draws = [0; CACHED_KEYS];
    for (keys, values) in keys.chunks(CACHED_KEYS).zip(values.chunks_mut(CACHED_KEYS)) {
        draw.at_each(keys, evaluation, &mut draws);
        values.iter_mut().zip(&draws).for_each(|(value, &bits)| *value = N::drawn(bits));
    }
}

/// Sums in interleaved columns, which vectorises without changing the order, and keeps rounding errors small.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn weighted_sum<N: Number>(keys: &[u64], draw: Draw, evaluation: u64, values: &[N]) -> N {
    const COLUMNS: usize = 512;
    let (mut sums, mut draws) = ([N::default(); COLUMNS], [0; COLUMNS]);
    for (keys, values) in keys.chunks(COLUMNS).zip(values.chunks(COLUMNS)) {
        draw.at_each(keys, evaluation, &mut draws);
        for ((sum, &bits), &value) in sums.iter_mut().zip(&draws).zip(values) {
            sum.combine(N::drawn(bits).times(value));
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

type Draws = [u64; Entries::MAX_LEN];

impl Weights<'_> {
    /// Draws for each sender's weight. Returns the senders' slots if they are consecutive.
    #[inline(always)]
    fn draw_for<N>(self, senders: Entries<'_>, values: &[N], draws: &mut Draws) -> Option<Range<usize>> {
        senders.prefetch(1, self.keys);
        senders.prefetch(1, values);
        let run = senders.consecutive();
        let mut scattered;
        let keys = match &run {
            Some(run) => &self.keys[run.clone()],
            None => {
                scattered = [0; Entries::MAX_LEN];
                scattered.iter_mut().zip(senders.slots).for_each(|(key, &slot)| *key = self.keys[slot as usize]);
                &scattered[..senders.slots.len()]
            }
        };
        self.draw.at_each_tagged(keys, self.first_layer, senders.tags, draws);
        run
    }
}

#[inline(always)]
fn weigh<N: Number>((&bits, &value): (&u64, &N)) -> N {
    N::weight(bits).times(value)
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn send_weighted<N: Number>(senders: Entries<'_>, weights: Weights<'_>, values: &[N], sent: &mut [N]) {
    let mut draws = [0; Entries::MAX_LEN];
    match weights.draw_for(senders, values, &mut draws) {
        Some(run) => sent.iter_mut().zip(draws.iter().zip(&values[run])).for_each(|(sent, pair)| *sent = weigh(pair)),
        None => {
            let values = senders.slots.iter().map(|&slot| &values[slot as usize]);
            sent.iter_mut().zip(draws.iter().zip(values)).for_each(|(sent, pair)| *sent = weigh(pair));
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn add_weighted<N: Number>(senders: Entries<'_>, weights: Weights<'_>, arrived: &[N], values: &mut [N]) {
    let mut draws = [0; Entries::MAX_LEN];
    let run = weights.draw_for(senders, values, &mut draws);
    let weighted = draws.iter().zip(arrived).map(weigh);
    match run {
        Some(run) => values[run].iter_mut().zip(weighted).for_each(|(value, weighted)| value.combine(weighted)),
        None => {
            senders.slots.iter().zip(weighted).for_each(|(&slot, weighted)| values[slot as usize].combine(weighted))
        }
    }
}
