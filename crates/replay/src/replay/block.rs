//! Runs a stage's blocks, each in the cache.
//!
//! Between two pairs a term is only scaled. So a block first finds one factor for each end of a pair and for each
//! output, and then rotates. The backward pass does that again from the stage's inputs, which are all that the forward
//! pass leaves.

use hashferry_core::{Budget, Buffer, Direction, Result};
use hashferry_packed::tables::PerPoint;
use multiversion::multiversion;
use zerocopy::IntoBytes;

use super::damping::Damping;
use super::losses::Losses;
use super::rotate::{self, Ahead, ByEnd, Pairs};
use super::slopes::Slopes;
use super::two::{rounded, times};
use super::users::Users;
use crate::limits::SWOLLEN_FLOW_BYTES;
use crate::plan::Contents;
use crate::plan::block::{Block, ends_of};
use crate::plan::rates::Kind;
use crate::plan::turns::Turns;
use crate::room::{Room, Rooms};

/// The products of cosines in one stage's blocks.
pub trait Factors<const L: usize> {
    /// How many of a block's pairs are unpacked at a time. The other calls are for that stretch of them.
    fn stretch_pairs(pairs: usize) -> usize;

    /// Moves on to a block. `keys` are those that it was packed with.
    fn find(&mut self, block: &Block, keys: &[u8]) -> Result<()>;

    /// Those of the ends, since each one's pair before.
    fn of_ends<'a>(&'a self, block: &'a Block) -> impl ByEnd<L>;

    /// Those of the outputs, from each one's last pair until it is next used.
    fn of_outputs<'a>(&'a self, block: &'a Block) -> impl Iterator<Item = PerPoint<L>>;

    /// Those of the ends without any noise, in a pass that adds up its losses.
    fn cosines_of_ends<'a>(&'a self, block: &'a Block) -> impl ByEnd<L>;

    /// The same for the outputs.
    fn cosines_of_outputs<'a>(&'a self, block: &'a Block) -> impl ByEnd<L>;

    /// Adds the slopes of the cosines, given the flow of each end and then, in the last stretch, of each output.
    fn add_slopes(&mut self, block: &Block, flows: &[PerPoint<L>], gradient: &mut Slopes<'_, L>) -> Result<()>;
}

pub struct Scratch {
    pub block: Block,
    pub damping: Damping,
    /// For each visit: its value or its adjoint.
    numbers: Buffer<f64>,
    /// For each end and then each output. Until an end's flow is known, it has the value before the pair.
    flows: Buffer<f64>,
}

impl Scratch {
    pub fn new(budget: &Budget, kinds: &[Kind]) -> Self {
        Self {
            block: Block::new(budget),
            damping: Damping::new(budget, kinds),
            numbers: Buffer::new(budget),
            flows: Buffer::new(budget),
        }
    }

    #[inline(always)]
    pub fn make_room(&mut self, pairs: usize, lanes: usize) -> Result<()> {
        self.numbers.set_len(self.block.visits() * lanes)?;
        self.flows.set_len((2 * pairs + self.block.visits()) * lanes)
    }

    pub fn list<'a>(&'a mut self, rooms: &mut Rooms<'a>) {
        self.block.list(rooms);
        self.damping.list(rooms);
        rooms.extend::<[&mut dyn Room; _]>([&mut self.numbers, &mut self.flows]);
    }

    /// Returns the pages of a block far larger than usual, which only a large class makes.
    pub fn rest_if_swollen(&mut self, lanes: usize) {
        if self.flows.charged_bytes() > lanes as u64 * SWOLLEN_FLOW_BYTES {
            self.flows.rest();
        }
    }

    /// What one point takes, while no pass has had more.
    pub fn lane_bytes(&self) -> u64 {
        self.numbers.charged_bytes() + self.flows.charged_bytes() + self.damping.lane_bytes()
    }
}

/// What a pass does at a stage.
pub struct Work<'a, const L: usize> {
    /// The forward pass sets the outputs, and the backward one puts the inputs' adjoints in their slots.
    pub direction: Direction,
    /// The second pass to come by also adds these.
    pub slopes: Option<Slopes<'a, L>>,
    /// The forward pass may add up these.
    pub losses: Option<&'a mut Losses>,
}

impl<const L: usize> Work<'_, L> {
    fn needs_values(&self) -> bool {
        self.direction == Direction::Forward || self.slopes.is_some()
    }

    pub fn needs_adjoints(&self) -> bool {
        self.direction == Direction::Backward || self.slopes.is_some()
    }
}

/// A stage at `L` points.
pub struct Stage<'a, const L: usize> {
    pub contents: Contents<'a>,
    /// The slots from the stage's first on.
    pub inputs: &'a mut [PerPoint<L>],
    pub users: Users<'a, L>,
    pub work: Work<'a, L>,
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn run<'a, const L: usize, F: Factors<L>>(
    scratch: &mut Scratch,
    stage: Stage<'a, L>,
    turns: &Turns,
    factors: &mut F,
) -> Result<()> {
    let Stage { mut contents, mut inputs, mut users, mut work } = stage;
    let least = scratch.damping.least::<L>();
    while let Some(packed) = contents.blocks.next()? {
        let (pairs, stretch_pairs) = (packed.pairs(), F::stretch_pairs(packed.pairs()));
        let stretches =
            (0..pairs.max(1)).step_by(stretch_pairs.max(1)).map(|first| first..pairs.min(first + stretch_pairs));
        scratch.block.unpack(&packed.stretch(0..stretch_pairs))?;
        scratch.make_room(pairs, L)?;
        factors.find(&scratch.block, packed.keys)?;
        let damping = &mut scratch.damping;
        damping.load::<L>(packed.rates)?;
        let (sent, block) = (scratch.block.waiting_past(0).visits, &mut scratch.block);
        let (numbers, flows) = (scratch.numbers.as_chunks_mut::<L>().0, scratch.flows.as_chunks_mut::<L>().0);
        let own = inputs.split_off_mut(..block.spans().map(|span| span.fed.len()).sum()).expect("each has a slot");
        let shows_each = work.losses.as_mut().is_some_and(|losses| losses.open_block(2 * pairs + sent));
        if work.needs_values() {
            numbers.fill([0.0; L]);
            block.spans().for_each(|span| numbers[span.fed].copy_from_slice(&own[span.inputs]));
            for stretch in stretches.clone() {
                if stretch.start > 0 {
                    block.unpack_pairs(&packed.stretch(stretch.clone()))?;
                }
                let (cosines, flows) = (factors.of_ends(block), &mut flows[ends_of(&stretch)]);
                let flows = if work.slopes.is_some() || shows_each { flows } else { &mut [] };
                let ahead = Ahead { later: users.later, streams: [inputs.as_bytes(), packed.rest] };
                damping.join(&stretch, &cosines);
                let of_ends = (&mut *flows, !shows_each);
                match damping.of_ends(&stretch) {
                    Some(factors) => {
                        rotate::go_forward(Pairs { block, turns, least, factors }, numbers, of_ends, ahead)
                    }
                    None => {
                        rotate::go_forward(Pairs { block, turns, least, factors: cosines }, numbers, of_ends, ahead)
                    }
                }
                let Some(losses) = work.losses.as_mut().filter(|_| shows_each) else { continue };
                losses.show(flows, &factors.cosines_of_ends(block))?;
                match damping.of_ends(&stretch) {
                    _ if work.slopes.is_none() => {}
                    Some(factors) => rotate::scale(flows, &factors, least),
                    None => rotate::scale(flows, &factors.of_ends(block), least),
                }
            }
            if let Some(losses) = work.losses.as_mut().filter(|_| shows_each) {
                losses.show(&mut numbers[..sent], &factors.cosines_of_outputs(block))?;
            }
            damping.scale_outputs(numbers);
        }
        let adjoints = &mut flows[2 * pairs..][..sent];
        if work.needs_adjoints() {
            users.fetch(block, adjoints);
        }
        if work.direction == Direction::Forward {
            for (value, factor) in numbers[..sent].iter_mut().zip(factors.of_outputs(block)) {
                *value = rounded(times(*value, factor), least);
            }
            users.deliver(block, numbers)?;
            work.losses.iter_mut().for_each(|losses| losses.close_block(own, numbers));
        }
        users.leave(block);
        if !work.needs_adjoints() {
            continue;
        }
        // Without values the flows mean nothing, and are not used.
        for ((number, flow), factor) in numbers.iter_mut().zip(adjoints).zip(factors.of_outputs(block)) {
            let value =
                if work.direction == Direction::Forward { *number } else { rounded(times(*number, factor), least) };
            (*flow, *number) = (times(value, *flow), rounded(times(*flow, factor), least));
        }
        damping.scale_outputs(numbers);
        numbers[sent..].fill([0.0; L]);
        for stretch in stretches.rev() {
            if stretch.end < pairs || (stretch.start > 0 && !work.needs_values()) {
                block.unpack_pairs(&packed.stretch(stretch.clone()))?;
            }
            let flows = &mut flows[2 * stretch.start..2 * stretch.end + if stretch.end == pairs { sent } else { 0 }];
            if !work.needs_values() {
                damping.join(&stretch, &factors.of_ends(block));
            }
            let slopes = work.slopes.as_mut();
            match damping.of_ends(&stretch) {
                Some(factors) => rotate::backward(Pairs { block, turns, least, factors }, numbers, flows, slopes),
                None => rotate::backward(
                    Pairs { block, turns, least, factors: factors.of_ends(block) },
                    numbers,
                    flows,
                    slopes,
                ),
            }
            if let Some(slopes) = &mut work.slopes {
                factors.add_slopes(block, flows, slopes)?;
                damping.add_slopes(&stretch, flows, slopes);
            }
        }
        if work.direction == Direction::Backward {
            block.spans().for_each(|span| own[span.inputs].copy_from_slice(&numbers[span.fed]));
        }
    }
    Ok(())
}
