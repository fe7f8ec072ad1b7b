//! The factors of a plan with keys. A block finds its masks, and then all of their products at once.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::tables::{Join, PerPoint, Product, Xor, sum_by_gate, zip};
use hashferry_packed::ways::Fork;
use multiversion::multiversion;

use super::block::{self, Factors, Scratch, Stage};
use super::rotate::ByEnd;
use super::slopes::Slopes;
use super::two::{rounded, times};
use super::waiting::{self, Outputs, Waiting};
use crate::limits::{BLOCK_VISITS, STAGE_GATES};
use crate::plan::block::{Block, Front};
use crate::plan::groups::Groups;
use crate::plan::masks::{Lookup, Lookups, Planes};
use crate::plan::panels::Panels;
use crate::plan::turns::{ByGate, Course, TurnCache, Turns};
use crate::plan::{Contents, Plan};
use crate::room::{Room, Rooms};
use crate::{Circuit, Point};

/// The masks of waiting that a block may keep from finding its factors until it sums its flows. Beyond the least, they take a
/// 64th of the plan's bytes.
fn most_kept_waits(plan: &Plan) -> usize {
    (plan.bytes() as usize / 512).clamp(3 * BLOCK_VISITS, 32 * BLOCK_VISITS)
}

struct Arrays {
    groups: Groups,
    /// For each end and then each visit: the cosines that are due in the stage, and the product of all that are.
    masks: Buffer<u64>,
    factors: Buffer<f64>,
    /// If those have noise in them, the same without it, for the losses.
    cosines: Option<Buffer<f64>>,
    /// The masks in each stage that outputs wait through. When there is no more room, stages take turns at the end.
    waits: Buffer<u64>,
    most_kept_waits: usize,
    /// In a stage where a whole group has one mask, it is scaled as one. Each root has that factor, and then the group's flow.
    by_root: Buffer<f64>,
    /// The flows of the outputs that wait past the end of the band, in the order of the backward pass.
    far_flows: Buffer<f64>,
}

impl Arrays {
    #[inline(always)]
    fn cosines<const L: usize>(&self) -> &[PerPoint<L>] {
        self.cosines.as_ref().unwrap_or(&self.factors).as_chunks().0
    }

    #[inline(always)]
    fn make_room(&mut self, block: &Block, lanes: usize) -> Result<()> {
        self.groups.make_room(block)?;
        self.masks.set_len(block.ends.len() + block.visits())?;
        self.factors.set_len(self.masks.len() * lanes)?;
        self.cosines.iter_mut().try_for_each(|cosines| cosines.set_len(self.factors.len()))?;
        self.by_root.set_len(block.roots() * lanes)?;
        self.waits.set_len((32 * block.visits()).min(self.most_kept_waits) + block.visits())
    }
}

pub struct Keyed {
    pub cache: TurnCache,
    pub waiting: Option<Waiting>,
    shifts: Planes,
    arrays: Arrays,
}

impl Keyed {
    /// It `has_channels` if those are cosines like any other.
    pub fn new(budget: &Budget, circuit: &Circuit, plan: &Plan, has_channels: bool) -> Result<Self> {
        let (groups, mut shifts) = (Groups::new(budget, circuit.words()), Planes::new(budget, circuit.words()));
        shifts.resize(STAGE_GATES)?;
        let ([masks, waits], [factors, by_root, far_flows]) =
            ([(); 2].map(|()| Buffer::new(budget)), [(); 3].map(|()| Buffer::new(budget)));
        let cosines = (has_channels && circuit.has_noise()).then(|| Buffer::new(budget));
        let (panels, most_kept_waits) = (Panels::of(budget, circuit, plan, has_channels)?, most_kept_waits(plan));
        Ok(Self {
            cache: TurnCache::new(budget),
            waiting: panels.map(|panels| Waiting::new(budget, panels)).transpose()?,
            shifts,
            arrays: Arrays { groups, masks, factors, cosines, waits, most_kept_waits, by_root, far_flows },
        })
    }

    /// For a pass of so many points, after passes of up to the `widest`.
    pub fn begin(&mut self, lanes: usize, widest: usize) -> Result<()> {
        self.arrays.far_flows.clear();
        self.cache.widen(widest)?;
        self.waiting.as_mut().map_or(Ok(()), |waiting| waiting.begin(lanes))
    }

    pub fn move_to(&mut self, points: &[Point<'_>]) {
        self.cache.move_to(points);
        self.waiting.iter_mut().for_each(Waiting::forget_points);
    }

    pub fn far_flows(&self) -> &Buffer<f64> {
        &self.arrays.far_flows
    }

    pub fn far_flows_mut(&mut self) -> &mut Buffer<f64> {
        &mut self.arrays.far_flows
    }

    pub fn list<'a>(&'a mut self, rooms: &mut Rooms<'a>) {
        let Arrays { groups, masks, factors, cosines, waits, by_root, .. } = &mut self.arrays;
        groups.list(rooms);
        rooms.extend::<[&mut dyn Room; _]>([masks, factors, waits, by_root]);
        rooms.extend(cosines.as_mut().map(|cosines| cosines as &mut dyn Room));
    }

    /// Reserves what a block takes at one point.
    pub fn make_room(&mut self, block: &Block) -> Result<()> {
        self.arrays.make_room(block, 1)
    }

    /// What one point takes, while no pass has had more.
    pub fn lane_bytes(&self) -> u64 {
        let Arrays { factors, cosines, by_root, far_flows, .. } = &self.arrays;
        [factors, by_root, far_flows].into_iter().chain(cosines).map(Buffer::charged_bytes).sum::<u64>()
            + self.cache.lane_bytes()
            + self.waiting.as_ref().map_or(0, Waiting::lane_bytes)
    }

    /// Where the slopes of a band's outputs end, and their far flows begin. With panels every gate has a sum of its own, so no
    /// flow need be kept.
    pub fn far_stage(&self, band_end: usize, last: usize) -> usize {
        if self.waiting.is_some() { last } else { band_end }
    }

    /// On the way back, it leaves the cosines from the [far stage](Self::far_stage) on to [`sweep`].
    pub fn run<const L: usize>(
        &mut self,
        scratch: &mut Scratch,
        stage: Stage<'_, L>,
        course: Course<'_>,
        (number, band_end): (usize, usize),
    ) -> Result<()> {
        let (turns, band_end) = (self.cache.get(course, number)?, self.far_stage(band_end, course.last));
        self.shifts.resize(turns.window.len())?;
        self.shifts.unpack(stage.contents.table);
        let cosines = |turns: &Turns, entries: &mut [PerPoint<L>]| entries.copy_from_slice(turns.cosines());
        let lookups = Lookups::new(course, &mut self.cache, &self.shifts, (number, turns.clone()), cosines);
        let mut loaded = Loaded {
            needs_cosines: stage.work.losses.is_some() && self.arrays.cosines.is_some(),
            arrays: &mut self.arrays,
            lookups,
            waiting: self.waiting.as_mut(),
            stage: number,
            band_end,
            kept: Kept::default(),
            least: scratch.damping.least(),
        };
        block::run(scratch, stage, &turns, &mut loaded).map(|()| loaded.lookups.put_away())
    }
}

/// One stage's outputs on their way through a later band.
pub struct Sweep<'a> {
    pub course: Course<'a>,
    pub contents: Contents<'a>,
    pub stage: usize,
    /// Where the stage's own band ends.
    pub band_end: usize,
    pub later_band: Range<usize>,
}

/// Adds the slopes of that band's cosines. The stage's far flows start at `first_flow`. Returns where they end.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+bmi1+bmi2+popcnt", "x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn sweep<'a, 'b, const L: usize>(
    keyed: &mut Keyed,
    block: &mut Block,
    sweep: Sweep<'a>,
    mut first_flow: usize,
    gradient: &mut Slopes<'b, L>,
) -> Result<usize> {
    let Sweep { course, contents: Contents { mut blocks, table }, stage, band_end, later_band } = sweep;
    let (Keyed { cache, shifts, arrays, .. }, first) = (keyed, later_band.start);
    shifts.resize(course.stages.get(course.last - 1 - stage).gates().len())?;
    shifts.unpack(table);
    let turns = cache.get(course, first)?;
    let mut lookups = Lookups::<Xor, _>::new(course, cache, shifts, (first, turns), |_, _| {});
    while let Some(packed) = blocks.next()? {
        block.make_room(&packed)?;
        let flows = &arrays.far_flows.as_chunks::<L>().0[first_flow..];
        first_flow += block.waiting_past(band_end).visits;
        if block.furthest() <= first {
            continue;
        }
        block.unpack(&packed)?;
        arrays.groups.load(block, packed.keys)?;
        for (later, front) in block.waits(first - 1).take(later_band.len()) {
            arrays.waits.set_len(front.visits)?;
            let lookup = lookups.get(later)?;
            arrays.groups.find_masks(lookup, front, &mut arrays.waits);
            add_flows(&lookup.turns, &arrays.waits, &flows[..front.visits], gradient);
        }
    }
    lookups.put_away();
    Ok(first_flow)
}

/// Which masks of waiting are kept: a bit for each of the next stages, and how many masks those have.
#[derive(Default)]
struct Kept {
    /// Or else the panels that the block waits by.
    panels: u64,
    by_visit: u64,
    by_root: u64,
    masks: usize,
}

struct Loaded<'a, const L: usize, F> {
    arrays: &'a mut Arrays,
    lookups: Lookups<'a, Product<L>, F>,
    waiting: Option<&'a mut Waiting>,
    stage: usize,
    band_end: usize,
    kept: Kept,
    least: PerPoint<L>,
    needs_cosines: bool,
}

impl<const L: usize, F: Fn(&Turns, &mut [PerPoint<L>])> Loaded<'_, L, F> {
    /// Sets the factors of a block whose groups are loaded.
    #[inline(always)]
    fn multiply<const WITHOUT_NOISE: bool>(&mut self, block: &Block) -> Result<()> {
        let (Arrays { groups, masks, factors, waits, by_root, .. }, own) =
            (&mut *self.arrays, self.lookups.get(self.stage)?);
        groups.find_due(own, block, masks);
        let used = block.ends.len() + block.waiting_past(0).visits;
        let factors = &mut factors.as_chunks_mut::<L>().0[..used];
        if WITHOUT_NOISE {
            leave_out_channels(&own.turns, &mut masks[..used]);
        }
        own.entries.look_up(&masks[..used], factors);
        let (factors, of_roots) = (&mut factors[block.ends.len()..], by_root.as_chunks_mut::<L>().0);
        self.kept = Kept::default();
        if let Some(waiting) = &mut self.waiting {
            let ((course, cache, shifts), stage) = (self.lookups.sources(), self.stage);
            self.kept.panels = waiting.panels.choose(block, stage, cache.legs.as_ref());
            if Fork::Panels.take(self.kept.panels != 0) {
                let outputs = Outputs { block, groups, stage, shifts, panels: self.kept.panels, masks: waits };
                return waiting::multiply(waiting, outputs, (course, cache), factors, (!WITHOUT_NOISE, self.least));
            }
        }
        of_roots.fill([1.0; L]);
        let (mut roots_are_scaled, kept_waits) = (false, waits.len() - block.visits());
        for (stages, front) in block.fronts(self.stage) {
            for later in stages.clone() {
                let Some(lookup) = self.lookups.unless_blank(later)? else { continue };
                let masks = find_waiting((block, groups), lookup, front, &mut waits[self.kept.masks..]);
                if WITHOUT_NOISE {
                    leave_out_channels(&lookup.turns, masks);
                }
                let factors = &mut (if lookup.is_by_root() { &mut *of_roots } else { &mut *factors })[..masks.len()];
                lookup.entries.join(masks, factors);
                factors.iter_mut().for_each(|factor| *factor = rounded(*factor, self.least));
                roots_are_scaled |= lookup.is_by_root();
                // They form a stack, from which `add_slopes` takes only those of its own band.
                let wait = later - self.stage - 1;
                let is_far =
                    Fork::WaitPastBand.take(later >= self.band_end) | Fork::LongWait.take(wait >= u64::BITS as usize);
                if !is_far && Fork::RoomForMasks.take(self.kept.masks + masks.len() <= kept_waits) {
                    self.kept.masks += masks.len();
                    *(if lookup.is_by_root() { &mut self.kept.by_root } else { &mut self.kept.by_visit }) |= 1 << wait;
                }
            }
            if roots_are_scaled {
                let done = block.waiting_past(stages.end).visits..front.visits;
                for (factor, &root) in factors[done.clone()].iter_mut().zip(&groups.roots()[done]) {
                    *factor = times(*factor, of_roots[root as usize]);
                }
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn find_cosines(&mut self, block: &Block) -> Result<()> {
        self.multiply::<true>(block)?;
        std::mem::swap(&mut self.arrays.factors, self.arrays.cosines.as_mut().expect("the factors have noise"));
        Ok(())
    }
}

impl<const L: usize, F: Fn(&Turns, &mut [PerPoint<L>])> Factors<L> for Loaded<'_, L, F> {
    /// Its paths need them all.
    fn stretch_pairs(pairs: usize) -> usize {
        pairs
    }

    #[inline(always)]
    fn find(&mut self, block: &Block, keys: &[u8]) -> Result<()> {
        self.arrays.make_room(block, L)?;
        self.arrays.groups.load(block, keys)?;
        if self.needs_cosines {
            self.find_cosines(block)?;
        }
        self.multiply::<false>(block)
    }

    #[inline(always)]
    fn of_ends<'a>(&'a self, _: &'a Block) -> impl ByEnd<L> {
        self.arrays.factors.as_chunks().0
    }

    #[inline(always)]
    fn of_outputs<'a>(&'a self, block: &'a Block) -> impl Iterator<Item = PerPoint<L>> {
        self.arrays.factors.as_chunks().0[block.ends.len()..].iter().copied()
    }

    #[inline(always)]
    fn cosines_of_ends<'a>(&'a self, _: &'a Block) -> impl ByEnd<L> {
        self.arrays.cosines()
    }

    #[inline(always)]
    fn cosines_of_outputs<'a>(&'a self, block: &'a Block) -> impl ByEnd<L> {
        &self.arrays.cosines()[block.ends.len()..]
    }

    #[inline(always)]
    fn add_slopes(&mut self, block: &Block, flows: &[PerPoint<L>], gradient: &mut Slopes<'_, L>) -> Result<()> {
        let (Arrays { groups, masks, waits, by_root, far_flows, .. }, own) =
            (&mut *self.arrays, self.lookups.turns(self.stage)?);
        add_flows(&own, masks, flows, gradient);
        let (flows, of_roots, mut summed) = (&flows[block.ends.len()..], by_root.as_chunks_mut::<L>().0, 0);
        far_flows.extend_from_slice(flows[..block.waiting_past(self.band_end).visits].as_flattened())?;
        if let (Some(waiting), panels @ 1..) = (&mut self.waiting, self.kept.panels) {
            let (stage, shifts) = (self.stage, self.lookups.sources().2);
            waiting::add_flows(waiting, Outputs { block, groups, stage, shifts, panels, masks: waits }, flows);
            return Ok(());
        }
        of_roots.fill([0.0; L]);
        let mut sink = Sink::new(gradient, self.waiting.as_deref_mut(), self.lookups.sources().1);
        for (later, front) in block.waits(self.stage).rev().skip_while(|&(later, _)| later >= self.band_end) {
            let bit = 1u64.checked_shl((later - self.stage - 1) as u32).unwrap_or(0);
            let (turns, masks, is_by_visit) = if (self.kept.by_visit | self.kept.by_root) & bit != 0 {
                let (end, is_by_visit) = (self.kept.masks, self.kept.by_visit & bit != 0);
                self.kept.masks -= if is_by_visit { front.visits } else { front.roots };
                (self.lookups.turns(later)?, &waits[self.kept.masks..end], is_by_visit)
            } else {
                let Some(lookup) = self.lookups.unless_blank(later)? else { continue };
                (
                    lookup.turns.clone(),
                    &*find_waiting((block, groups), lookup, front, &mut waits[self.kept.masks..]),
                    !lookup.is_by_root(),
                )
            };
            if !is_by_visit {
                for (&flow, &root) in flows[summed..front.visits].iter().zip(&groups.roots()[summed..]) {
                    of_roots[root as usize] = zip(of_roots[root as usize], flow, |sum, flow| sum + flow);
                }
                summed = front.visits;
            }
            sink.add(&turns, masks, &(if is_by_visit { flows } else { &*of_roots })[..masks.len()]);
        }
        Ok(())
    }
}

/// The masks of the visits that wait through a stage or, if no path changes those, of their roots.
#[inline(always)]
fn find_waiting<'a, J: Join>(
    (block, groups): (&Block, &mut Groups),
    lookup: &Lookup<J>,
    front: Front,
    room: &'a mut [u64],
) -> &'a mut [u64] {
    if !lookup.is_by_root() {
        groups.find_masks(lookup, front, &mut room[..front.visits]);
        lookup.cut_at_users(block, room);
        &mut room[..front.visits]
    } else {
        groups.find_root_masks(lookup, &mut room[..front.roots]);
        &mut room[..front.roots]
    }
}

fn leave_out_channels(turns: &Turns, masks: &mut [u64]) {
    let rotations = !turns.window.channels();
    masks.iter_mut().for_each(|mask| *mask &= rotations);
}

/// Takes the flows through the stages that outputs wait through.
enum Sink<'a, 'b, const L: usize> {
    Slopes(&'a mut Slopes<'b, L>),
    /// A sum for each gate, which becomes a slope when its band is [left](Waiting::leave), and again after each earlier band.
    ByGate(&'a mut [PerPoint<L>]),
}

impl<'a, 'b, const L: usize> Sink<'a, 'b, L> {
    #[inline(always)]
    fn new(gradient: &'a mut Slopes<'b, L>, waiting: Option<&'a mut Waiting>, cache: &TurnCache) -> Self {
        // A leg does not know its gates' numbers. A plan with legs has only one band.
        let waiting = waiting.filter(|_| cache.legs.is_none());
        Fork::FlowsByGate.take(waiting.is_some());
        waiting.map_or(Self::Slopes(gradient), |waiting| Self::ByGate(waiting.flows.as_chunks_mut().0))
    }

    #[inline(always)]
    fn add(&mut self, turns: &Turns, masks: &[u64], flows: &[PerPoint<L>]) {
        match self {
            Self::Slopes(gradient) => add_flows(turns, masks, flows, gradient),
            Self::ByGate(_) if turns.varied == 0 => {}
            Self::ByGate(all) => {
                let (own, mut sums) = (&mut all[turns.first_gate..][..turns.window.len()], [[0.0; L]; STAGE_GATES]);
                sum_by_gate(masks, flows, &mut sums);
                own.iter_mut().zip(sums).for_each(|(sum, more)| *sum = zip(*sum, more, |sum, more| sum + more));
            }
        }
    }
}

/// Adds the slopes of the cosines in the first masks.
#[inline(always)]
fn add_flows<const L: usize>(turns: &Turns, masks: &[u64], flows: &[PerPoint<L>], gradient: &mut Slopes<'_, L>) {
    if turns.varied == 0 {
        return;
    }
    let masks = &masks[..flows.len()];
    let gates = turns.varied & masks.iter().fold(0, |gates, mask| gates | mask);
    if gates != 0 {
        let mut sums: ByGate<L> = [[0.0; L]; STAGE_GATES];
        sum_by_gate(masks, flows, &mut sums);
        gradient.add_flows(turns, gates, &sums);
    }
}
