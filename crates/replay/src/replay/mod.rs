//! An evaluation at up to eight points: forward through the stages to the value, and backward to the gradient.
//!
//! A stage's outputs go straight to the slots of the inputs that they become, and stay there for the backward pass,
//! which replaces them with their adjoints. So between stages, the inputs and the sums are the whole state, unless
//! the two passes run at once and [meet](meeting) in the middle.

mod block;
mod counted;
mod crossing;
mod damping;
mod gaps;
mod inputs;
mod keyed;
mod lending;
mod losses;
mod meeting;
mod rotate;
mod saving;
mod sizes;
mod slopes;
mod stepping;
mod summing;
mod term_values;
mod two;
mod users;
mod waiting;

use std::ops::Range;

use hashferry_core::{Buffer, Result, World, engine};
use hashferry_packed::ways::Fork;
use serde::{Deserialize, Serialize};

use self::block::Scratch;
use self::counted::Counted;
use self::inputs::Inputs;
use self::keyed::Keyed;
pub use self::losses::{Losses, Measure};
use self::meeting::Meeting;
pub use self::saving::saved_lanes;
use self::sizes::ScratchSizes;
pub use self::slopes::may_have_bands;
use self::term_values::TermValues;
use self::waiting::Waiting;
use super::dealt::{self, Dealt};
use super::limits::{BAND_GATES, MOST_DISTINCT_ANGLES, STAGE_GATES, WHOLE_PARAMETERS, set_aside_bytes};
use super::plan::counts::DistinctAngles;
use super::plan::legs::Legs;
use super::plan::rates::stored_kinds;
use super::plan::turns::{Course, Wanted};
use super::plan::{Plan, PlanReader};
use super::{Circuit, Point};

/// The places in a point's row of the results.
pub const SECONDS: u64 = 0;
pub const VALUE: u64 = 1;
pub const GRADIENT: u64 = 2;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position {
    lanes: usize,
    /// By the forward pass, and by the backward one.
    stages_done: [usize; 2],
}

/// How the cosines are found.
enum Scaling {
    Counted(Box<Counted>),
    Keyed(Box<Keyed>),
}

impl Scaling {
    fn waiting(&self) -> Option<&Waiting> {
        if let Self::Keyed(keyed) = self { keyed.waiting.as_ref() } else { None }
    }
}

pub struct Replay {
    position: Option<Position>,
    /// Of the points of the latest pass, whose caller holds them.
    digests: Vec<u64>,
    /// The later stages whose cosines' slopes still lack the band that the backward pass has just left.
    unswept: Range<usize>,
    /// Of a row of the results.
    width: u64,
    /// Whether the gradient is dealt out.
    is_long: bool,
    inputs: Inputs,
    /// What those take for one point, and what they have given up for a probe.
    input_bytes: u64,
    pub lent_bytes: u64,
    /// The value and then the [`slopes`], each with a number for each point.
    sums: Buffer<f64>,
    /// What each of those has rounded away.
    lost: Buffer<f64>,
    /// Adjoints are in this unit, which is the plan's.
    worth_unit: f64,
    slopes: usize,
    /// Those of one stage of each pass, or their adjoints.
    outputs: Buffer<f64>,
    meeting: Option<Box<Meeting>>,
    /// Passes that meet have one each, and else they share one.
    readers: Vec<PlanReader>,
    scratch: Scratch,
    scaling: Scaling,
    sizes: ScratchSizes,
    term_values: TermValues,
    pub losses: Losses,
    /// What each further point of a pass takes, and the most points that a pass has had.
    lane_bytes: u64,
    widest: usize,
    /// The most that a rank holds of one point's results.
    row_bytes: u64,
    /// What it took to restore a pass that was cut, beyond the room of one point.
    pub restored_bytes: u64,
    /// The most that a cut holds of the arrays of one point's pass.
    pub saved_bytes: u64,
}

impl Replay {
    /// Reserves what an evaluation of one point takes, after a build of so many terms.
    pub fn new(world: &World, circuit: &Circuit, plan: &Plan, terms: u64) -> Result<Self> {
        Self::sized(world, circuit, plan, terms, None)
    }

    /// Unless it is given the sizes, it reads the whole plan.
    fn sized(world: &World, circuit: &Circuit, plan: &Plan, terms: u64, sizes: Option<ScratchSizes>) -> Result<Self> {
        let (budget, kinds) = (world.budget(), stored_kinds(circuit)?);
        let (mut reader, mut scratch, mut most_outputs) = (PlanReader::new(plan)?, Scratch::new(budget, &kinds), 0);
        let mut scaling = match DistinctAngles::of(circuit)? {
            Some(distinct) => Scaling::Counted(Box::new(Counted::new(budget, distinct.angles))),
            None => Scaling::Keyed(Box::new(Keyed::new(budget, circuit, plan, kinds.is_empty())?)),
        };
        if let (Scaling::Keyed(keyed), false) = (&mut scaling, kinds.is_empty()) {
            keyed.cache.wanted = Wanted::Rotations;
            // A long gradient is summed by gate, and a leg does not know its gates' numbers.
            if circuit.parameters() <= WHOLE_PARAMETERS {
                keyed.cache.legs = Legs::of(budget, circuit, plan)?;
            }
        }
        for number in 0..plan.stages.len() {
            let Some(stage) = Some(plan.stage(number)).filter(|stage| stage.has_blocks()) else { continue };
            most_outputs = most_outputs.max(stage.outputs.handed_on());
            if let Scaling::Keyed(keyed) = &mut scaling {
                keyed.cache.expect_waits(number, stage.outputs);
                keyed.cache.make_room(circuit, plan.stages.len(), plan.bytes())?;
            }
        }
        let sizes = match sizes {
            Some(sizes) => sizes.reserve(&mut scratch, &mut scaling)?,
            None => ScratchSizes::find(plan, &mut reader, &mut scratch, &mut scaling)?,
        };
        let (parameters, mut slopes) = (circuit.parameters(), circuit.parameters());
        let (is_long, mut far_flows) = (parameters > WHOLE_PARAMETERS, 0);
        match &mut scaling {
            _ if !is_long => {}
            Scaling::Counted(_) => slopes = MOST_DISTINCT_ANGLES,
            Scaling::Keyed(keyed) => {
                slopes = circuit.gate_count().min(BAND_GATES + STAGE_GATES);
                far_flows = sizes.far_flows;
                keyed.far_flows_mut().set_len(far_flows)?;
            }
        }
        let (width, term_values) = (GRADIENT + circuit.derivatives() as u64, TermValues::new(budget, circuit, plan)?);
        let holders = if circuit.derivatives() > WHOLE_PARAMETERS { world.size() } else { 1 };
        let held_results = dealt::share(width, 0, holders) as usize;
        let scaling_bytes = match &scaling {
            Scaling::Counted(counted) => counted.lane_bytes(),
            Scaling::Keyed(keyed) => keyed.lane_bytes(),
        };
        let waiting_flows = scaling.waiting().map_or(0, |waiting| waiting.flows.len());
        // Bands are added up in the order of the backward pass.
        let halves = plan.halves.filter(|_| !is_long || matches!(scaling, Scaling::Counted(_)));
        let meeting = halves.map(|halves| Meeting::new(world, halves).map(Box::new)).transpose()?;
        let [meeting_bytes, other_meeting_bytes] = meeting.as_ref().map_or([0; 2], |meeting| meeting.bytes());
        let readers = Vec::from_iter([reader].into_iter().chain(halves.map(|_| PlanReader::new(plan)).transpose()?));
        let most_outputs = most_outputs * readers.len();
        // Rounds hold an output a few times over on its way.
        let numbers = plan.inputs() + 4 * most_outputs + 2 * slopes + held_results;
        let losses = Losses::new(budget, set_aside_bytes(plan.inputs(), terms / u64::from(world.size())))?;
        Ok(Self {
            position: None,
            digests: Vec::new(),
            unswept: 0..0,
            width,
            is_long,
            inputs: Inputs::new(budget, plan)?,
            input_bytes: 8 * plan.inputs() as u64,
            lent_bytes: 0,
            // The losses join them for a reduction.
            sums: Buffer::zeroed(budget, 2 + slopes)?,
            lost: Buffer::zeroed(budget, 1 + slopes)?,
            worth_unit: plan.worth_unit,
            slopes,
            outputs: Buffer::zeroed(budget, most_outputs)?,
            meeting,
            lane_bytes: 8 * numbers as u64
                + meeting_bytes
                + scratch.lane_bytes()
                + scaling_bytes
                + term_values.lane_bytes()
                + 4096,
            readers,
            scratch,
            scaling,
            sizes,
            term_values,
            widest: 1,
            row_bytes: 8 * held_results as u64,
            restored_bytes: 0,
            saved_bytes: 8 * (plan.inputs() + 2 * (1 + slopes) + far_flows + waiting_flows + held_results) as u64
                + meeting_bytes
                + other_meeting_bytes
                + losses.saved_bytes(),
            losses,
        })
    }

    /// What a pass of so many points takes, beyond what is charged, with their entries in the log.
    pub fn more_bytes(&self, lanes: usize) -> u64 {
        lanes.saturating_sub(self.widest) as u64 * self.lane_bytes + lanes as u64 * self.row_bytes + self.lent_bytes
    }

    /// Between evaluations of so many points.
    pub fn rest(&mut self, lanes: usize) {
        self.scratch.rest_if_swollen(lanes);
    }

    /// Frees all else.
    pub fn into_losses(self) -> Losses {
        self.losses
    }

    /// Whether it holds the room of several points.
    pub fn has_widened(&self) -> bool {
        self.widest > 1
    }

    /// Whether a pass has been made, and no other is under way.
    pub fn has_finished(&self) -> bool {
        self.position.is_none() && !self.digests.is_empty()
    }

    /// The points and the steps done of the evaluation that is under way.
    pub fn progress(&self) -> Option<(usize, usize)> {
        self.position.map(|position| (position.lanes, position.stages_done.iter().sum()))
    }

    /// Whether the evaluation that is under way is at these points, and still has its inputs. If so, it takes them up.
    pub fn goes_on_at(&mut self, world: &World, circuit: &Circuit, points: &[Point<'_>]) -> Result<bool> {
        let is_same = self.digests.iter().copied().eq(points.iter().map(|point| point.hash(0)))
            && !self.inputs.array.is_lost(engine::commits(world));
        if is_same {
            self.take_points(circuit, points)?;
        }
        Ok(is_same)
    }

    /// There are 1, 4 or 8 points. Each needs a row of zeros in the results that the steps are given.
    pub fn start(
        &mut self,
        circuit: &Circuit,
        plan: &Plan,
        points: &[Point<'_>],
        measure: Option<Measure>,
    ) -> Result<()> {
        plan.verify()?;
        let lanes = points.len();
        self.note_ways(circuit, lanes);
        let inputs = self.inputs.renew(lanes)?;
        self.lent_bytes = 0;
        let seeded = inputs[plan.stage(0).first_input as usize * lanes..].chunks_exact_mut(lanes);
        seeded.zip(self.term_values.seeds(plan)).for_each(|(input, seed)| input.fill(seed / circuit.unit()));
        self.begin(Position { lanes, stages_done: [0; 2] })?;
        self.losses.start(measure, lanes);
        self.digests = points.iter().map(|point| point.hash(0)).collect();
        self.take_points(circuit, points)
    }

    fn note_ways(&self, circuit: &Circuit, lanes: usize) {
        Fork::Meeting.take(self.meeting.is_some());
        if Fork::Counts.take(matches!(self.scaling, Scaling::Counted(_))) {
            Fork::LongCounted.take(self.is_long);
        }
        if let Scaling::Keyed(keyed) = &self.scaling {
            Fork::LongKeyed.take(self.is_long);
            if circuit.has_noise() && Fork::StoredRates.take(matches!(keyed.cache.wanted, Wanted::Rotations)) {
                Fork::Legs.take(keyed.cache.legs.is_some());
            }
        }
        if circuit.term_values() > 0 && !self.is_long {
            Fork::ManyTermValues.take(circuit.derivatives() > WHOLE_PARAMETERS);
        }
        if Fork::SharedPass.take(lanes > 1) {
            Fork::FullPass.take(lanes == 8);
        }
    }

    /// Nothing is summed yet.
    fn begin(&mut self, position: Position) -> Result<()> {
        (self.position, self.unswept, self.widest) = (Some(position), 0..0, self.widest.max(position.lanes));
        for numbers in [&mut self.sums, &mut self.lost] {
            numbers.clear();
            numbers.resize((1 + self.slopes) * position.lanes, 0.0)?;
        }
        self.meeting.iter_mut().for_each(|meeting| meeting.clear());
        if let Scaling::Keyed(keyed) = &mut self.scaling {
            keyed.begin(position.lanes, self.widest)?;
        }
        Ok(())
    }

    fn take_points(&mut self, circuit: &Circuit, points: &[Point<'_>]) -> Result<()> {
        if let Scaling::Keyed(keyed) = &mut self.scaling {
            keyed.move_to(points);
        }
        self.scratch.damping.move_to(circuit, points)
    }

    /// Runs up to one stage of each pass, or one sweep. Returns whether anything is left.
    pub fn step(
        &mut self,
        world: &mut World,
        circuit: &Circuit,
        plan: &Plan,
        points: &[Point<'_>],
        results: &mut Dealt<f64>,
    ) -> Result<bool> {
        let course = Course { circuit, stages: &plan.stages, last: plan.stages.len(), points };
        match points.len() {
            1 => self.step_with::<1>(world, plan, course, results),
            4 => self.step_with::<4>(world, plan, course, results),
            _ => self.step_with::<8>(world, plan, course, results),
        }
    }

    /// Gives each row that is left in the results its unit and this time.
    pub fn finish(&mut self, circuit: &Circuit, results: &mut Dealt<f64>, seconds: f64) {
        self.position = None;
        self.losses.finish();
        // The product of the units need not be a float.
        let exponent = libm::ilogb(circuit.unit()).saturating_add(libm::ilogb(self.worth_unit));
        results.own.iter_mut().for_each(|sum| *sum = libm::scalbn(*sum, exponent));
        (0..results.len() / self.width).for_each(|point| add_if_held(results, point * self.width + SECONDS, seconds));
    }
}

fn add_if_held(results: &mut Dealt<f64>, index: u64, more: f64) {
    results.get_mut(index).into_iter().for_each(|sum| *sum += more);
}
