//! What a pass loses of the sum of its terms' squares. A pair keeps that sum, so it falls only in a *scaling*: the product of the
//! cosines that a term meets between two of its pairs. Noise is left out.
//!
//! A cosine may lack its pair because the build was truncated, or because pruning found that the partner cannot reach the
//! value. The second kind does no harm, but can be a thousand times larger, and a plan does not say which is which. So the
//! scalings that lose more at the build's own point than truncation could explain are *set aside*, and count at no point. See
//! `journal/noticing-a-stale-build.md`.

use hashferry_core::{Budget, Buffer, Result, Save, World};
use hashferry_packed::bits::set_bits;
use hashferry_packed::tables::{PerPoint, zip};
use hashferry_packed::ways::Fork;
use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use super::gaps::{Gaps, Place};
use super::rotate::ByEnd;
use super::saving::refill;
use super::two::times;

const STATE: &str = "losses of the replay";
const SET_ASIDE: &str = "scalings set aside";

/// So many sums hide the latency of an addition. A point's order of additions then depends on no other point or processor.
const SUMS: usize = 8;

/// How a pass adds up its losses. They are in the square of the circuit's unit.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Measure {
    /// Only for the pass that finds the baseline, whose first point is the build's own. A scaling that loses more there is set aside.
    pub bar: Option<f64>,
    /// A block loses the squares of its inputs, less those of its results and what is set aside. That takes a tenth of the time,
    /// but holds all noise and the rounding of every pair. All passes of a plan must do alike.
    pub by_norms: bool,
}

/// A pass that measures.
#[derive(Serialize, Deserialize)]
struct Tally {
    measure: Measure,
    /// This rank's scalings so far, in the order of the forward pass.
    scalings: u64,
    /// How far they have come through those that are set aside.
    place: Place,
    /// For each point: what this rank has yet to hand in, and what all have.
    own: Vec<f64>,
    all: Vec<f64>,
}

#[derive(Default, Serialize, Deserialize)]
struct State {
    /// The loss at the build's own point, over all ranks.
    baseline: Option<f64>,
    tally: Option<Tally>,
}

pub struct Losses {
    state: State,
    /// The numbers of those scalings.
    set_aside: Gaps,
    /// Within a block.
    next_scaling: u64,
}

impl Losses {
    pub fn new(budget: &Budget, room_bytes: usize) -> Result<Self> {
        Ok(Self { state: State::default(), set_aside: Gaps::new(budget, room_bytes)?, next_scaling: 0 })
    }

    /// The loss at the build's own point, once a pass has found it.
    pub fn baseline(&self) -> Option<f64> {
        self.state.baseline
    }

    /// How many times this rank's bar had risen by the end of that pass.
    pub fn crowding(&self) -> f64 {
        crowding(&self.set_aside)
    }

    /// Whether the latest pass adds them up.
    pub fn are_measured(&self) -> bool {
        self.state.tally.is_some()
    }

    /// Those of the points of a pass that has ended, over all ranks.
    pub fn of_points(&self) -> Option<&[f64]> {
        self.state.tally.as_ref().map(|tally| &tally.all[..])
    }

    pub(super) fn start(&mut self, measure: Option<Measure>, lanes: usize) {
        if let Some(Measure { bar: Some(_), .. }) = measure {
            self.state.baseline = None;
            self.set_aside.bytes.clear();
        }
        let [own, all] = [(); 2].map(|()| vec![0.0; lanes]);
        self.state.tally = measure.map(|measure| Tally { measure, scalings: 0, place: Place::default(), own, all });
    }

    /// Starts on a block with so many scalings. Returns whether they must all be [shown](Self::show).
    pub(super) fn open_block(&mut self, scalings: usize) -> bool {
        let tally = self.state.tally.as_mut().expect("the pass measures");
        self.next_scaling = tally.scalings;
        tally.scalings += scalings as u64;
        let has_some_aside = self.set_aside.next_under(&mut { tally.place }, tally.scalings).is_some();
        !tally.measure.by_norms || tally.measure.bar.is_some() || has_some_aside
    }

    /// Takes the block's next scalings. `values` are from before them, and are left as they were.
    #[inline(never)]
    pub(super) fn show<const L: usize>(&mut self, values: &mut [PerPoint<L>], cosines: &impl ByEnd<L>) -> Result<()> {
        let Self { state, set_aside, next_scaling } = self;
        let (Tally { measure, place, own, .. }, first) =
            (state.tally.as_mut().expect("the pass measures"), *next_scaling);
        *next_scaling += values.len() as u64;
        if let Some(bar) = measure.bar {
            let mut end = *place;
            each_over(bar, values, cosines, &mut |scaling, lost| match lost > bar * crowding(set_aside) {
                true => set_aside.push(&mut end, first + scaling as u64),
                false => Ok(()),
            })?;
        }
        let aside = std::iter::from_fn(|| set_aside.next_under(place, *next_scaling)).map(|own| (own - first) as usize);
        if measure.by_norms {
            let of = |scaling: usize| cosines.at(scaling..scaling + 1).map(move |[cosine]| (scaling, cosine));
            let lost =
                aside.flat_map(of).fold([0.0; L], |sum, (scaling, cosine)| plus(sum, loss(values[scaling], cosine)));
            own.iter_mut().zip(lost).for_each(|(own, lost)| *own -= lost);
        } else {
            let hidden =
                Vec::from_iter(aside.map(|scaling| (scaling, std::mem::replace(&mut values[scaling], [0.0; L]))));
            own.iter_mut().zip(sum(values, cosines)).for_each(|(own, lost)| *own += lost);
            hidden.into_iter().for_each(|(scaling, value)| values[scaling] = value);
        }
        Ok(())
    }

    /// Ends that block, given its inputs and what has become of all its visits.
    #[inline(never)]
    pub(super) fn close_block<const L: usize>(&mut self, inputs: &[PerPoint<L>], visits: &[PerPoint<L>]) {
        let tally = self.state.tally.as_mut().expect("the pass measures");
        if Fork::LossesByNorms.take(tally.measure.by_norms) {
            let lost = zip(squares(inputs), squares(visits), |before, after| before - after);
            tally.own.iter_mut().zip(lost).for_each(|(own, lost)| *own += lost);
        }
    }

    /// Adds up some sums over all ranks, and the losses in the same reduction.
    pub(super) fn add_up_with(&mut self, world: &mut World, sums: &mut Buffer<f64>) -> Result<()> {
        let len = sums.len();
        self.state.tally.iter().try_for_each(|tally| sums.extend_from_slice(&tally.own))?;
        world.all_reduce(sums, |a, b| a + b)?;
        if let Some(Tally { own, all, .. }) = &mut self.state.tally {
            own.fill(0.0);
            all.iter_mut().zip(&sums[len..]).for_each(|(all, more)| *all += more);
        }
        sums.truncate(len);
        Ok(())
    }

    pub(super) fn finish(&mut self) {
        if let Some(Tally { measure: Measure { bar: Some(_), .. }, all, .. }) = &self.state.tally {
            self.state.baseline = Some(all[0]);
        }
    }

    /// The most that a commit holds of them.
    pub(super) fn saved_bytes(&self) -> u64 {
        self.set_aside.room_bytes as u64
    }

    pub(super) fn save<'a>(&'a self, save: &mut Save<'a>) {
        if self.state.baseline.is_some() || self.are_measured() {
            save.value(STATE, &self.state).rewrite(SET_ASIDE, &self.set_aside.bytes);
        }
    }

    /// A commit that has none leaves the baseline to be found.
    pub(super) fn restore(&mut self, world: &mut World) -> Result<()> {
        let Some(state) = world.saved().optional_value(STATE)? else { return Ok(()) };
        self.state = state;
        refill(world, SET_ASIDE, &mut self.set_aside.bytes)
    }
}

#[inline(always)]
fn loss<const L: usize>(value: PerPoint<L>, cosine: PerPoint<L>) -> PerPoint<L> {
    zip(value, cosine, |value, cosine| value * value * (1.0 - cosine * cosine))
}

/// Once half of the room is used, the bar rises by this factor, so that the largest losses always find a place.
fn crowding(set_aside: &Gaps) -> f64 {
    let ratio = set_aside.room_bytes as f64 / (2 * set_aside.free_bytes()) as f64;
    if Fork::CrowdedLosses.take(ratio > 1.0) { [ratio; 4].into_iter().product() } else { 1.0 }
}

/// Visits the scalings that lose more than a bar at the first point, in order.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
#[inline(never)]
fn each_over<const L: usize, F: ByEnd<L>>(
    bar: f64,
    values: &[PerPoint<L>],
    cosines: &F,
    visit: &mut dyn FnMut(usize, f64) -> Result<()>,
) -> Result<()> {
    for (values, first) in values.chunks(64).zip((0..).step_by(64)) {
        // No term loses more than it has, and few have so much.
        let large =
            values.iter().zip(0..).fold(0u64, |bits, (value, bit)| bits | u64::from(value[0] * value[0] > bar) << bit);
        for place in set_bits(large) {
            let mut lost = cosines.at(first + place..first + place + 1).map(|[cosine]| loss(values[place], cosine)[0]);
            lost.find(|&lost| lost > bar).map_or(Ok(()), |lost| visit(first + place, lost))?;
        }
    }
    Ok(())
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
#[inline(never)]
fn sum<const L: usize, F: ByEnd<L>>(values: &[PerPoint<L>], cosines: &F) -> PerPoint<L> {
    let ((rows, last), mut sums) = (values.as_chunks::<SUMS>(), [[0.0; L]; SUMS]);
    for (values, cosines) in rows.iter().zip(cosines.at::<SUMS>(0..values.len())) {
        for index in 0..SUMS {
            sums[index] = plus(sums[index], loss(values[index], cosines[index]));
        }
    }
    let last =
        last.iter().zip(cosines.at(SUMS * rows.len()..values.len())).map(|(&value, [cosine])| loss(value, cosine));
    sums.into_iter().chain(last).fold([0.0; L], plus)
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
#[inline(never)]
fn squares<const L: usize>(values: &[PerPoint<L>]) -> PerPoint<L> {
    let ((rows, last), mut sums) = (values.as_chunks::<{ 2 * SUMS }>(), [[0.0; L]; 2 * SUMS]);
    for values in rows {
        sums.iter_mut().zip(values).for_each(|(sum, &value)| *sum = plus(*sum, times(value, value)));
    }
    sums.into_iter().chain(last.iter().map(|&value| times(value, value))).fold([0.0; L], plus)
}

#[inline(always)]
fn plus<const L: usize>(a: PerPoint<L>, b: PerPoint<L>) -> PerPoint<L> {
    zip(a, b, |a, b| a + b)
}
