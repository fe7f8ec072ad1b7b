//! One evaluation: the layers forward, then backward.

use hashferry::{Direction, Entries, Result, World};
use multiversion::multiversion;

use super::number::Number;
use super::rules::{CACHED_KEYS, Draw, Tag};
use super::{Solver, Stage};

impl<N: Number> Solver<N> {
    /// Runs the present evaluation to its end, from wherever it stands.
    pub(super) fn evaluate(&mut self, world: &mut World) -> Result<()> {
        if self.progress.stage == Stage::BetweenEvaluations {
            self.start_from(Tag::Initial)?;
            self.progress.stage = Stage::Forward;
        }
        if self.progress.stage == Stage::Forward {
            self.replay(world, Direction::Forward)?;
            self.progress.value = self.read_out(world, Tag::Readout)?;
            self.start_from(Tag::Readout)?;
            self.progress.stage = Stage::Backward;
        }
        self.replay(world, Direction::Backward)?;
        let result = [self.progress.value, self.read_out(world, Tag::AdjointReadout)?, self.lap().to_bits()];
        if world.rank() == 0 {
            self.results.push(result)?;
        }
        self.progress.evaluations += 1;
        self.progress.stage = Stage::BetweenEvaluations;
        Ok(())
    }

    fn replay(&mut self, world: &mut World, direction: Direction) -> Result<()> {
        let (draw, mut draws) = (self.rules.draw(Tag::Weight), [0; Entries::MAX_LEN]);
        while self.tape.replay_some(world, direction, &mut self.values, |senders, from, to| {
            draw_for(senders, draw, self.table.keys(), &mut draws);
            weigh(&draws, from, to);
        })? {
            self.safe_point(world)?;
        }
        Ok(())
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

/// Draws for each sender's weight. Its tag is its layer.
#[inline]
fn draw_for(senders: Entries<'_>, draw: Draw, keys: &[u64], draws: &mut [u64]) {
    senders.prefetch(1, keys);
    match senders.consecutive() {
        Some(run) => draw.at_each_tagged(&keys[run], 0, senders.tags, draws),
        None => {
            let scattered = &mut [0; Entries::MAX_LEN][..senders.slots.len()];
            scattered.iter_mut().zip(senders.slots).for_each(|(key, &slot)| *key = keys[slot as usize]);
            draw.at_each_tagged(scattered, 0, senders.tags, draws);
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn weigh<N: Number>(draws: &[u64], from: &[N], to: &mut [N]) {
    to.iter_mut().zip(draws.iter().zip(from)).for_each(|(to, (&bits, &from))| *to = N::weight(bits).times(from));
}
