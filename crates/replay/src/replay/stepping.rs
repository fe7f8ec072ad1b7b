//! One step of a replay: a stage forward, a round, and a stage backward.
//!
//! Unless the passes [meet](super::meeting) in the middle, the backward one starts when the forward one has ended, and a step has
//! only one of the two stages.

use hashferry_core::{Direction, Result, World};
use hashferry_packed::rounding::add_compensated;

use super::block::{Stage, Work};
use super::crossing::{self, Side};
use super::slopes::Slopes;
use super::users::Users;
use super::{Position, Replay, Scaling};
use crate::dealt::Dealt;
use crate::plan::turns::Course;
use crate::plan::{Plan, PlanReader, PlannedStage};

impl Replay {
    /// Returns whether anything is left.
    pub(super) fn step_with<const L: usize>(
        &mut self,
        world: &mut World,
        plan: &Plan,
        course: Course<'_>,
        results: &mut Dealt<f64>,
    ) -> Result<bool> {
        let (Position { mut stages_done, .. }, last) =
            (self.position.expect("an evaluation is under way"), course.last);
        if self.unswept.is_empty() {
            if let Some(meeting) = &mut self.meeting
                && stages_done == [meeting.halves.middle, last - meeting.halves.middle]
            {
                meeting.straddling.swap::<L>(self.inputs.all(world)?);
            }
            let stages = self.next_stages(plan, stages_done);
            self.run_stages::<L>(world, plan, course, stages)?;
            if let Some(number) = stages[1]
                && number == self.band(plan, number).start
            {
                self.leave_band::<L>(world, plan, course, self.band(plan, number), results)?;
            }
            stages_done = [0, 1].map(|pass| stages_done[pass] + usize::from(stages[pass].is_some()));
        } else {
            self.sweep::<L>(world, plan, course, self.band(plan, last - stages_done[1]), results)?;
        }
        self.position = Some(Position { lanes: L, stages_done });
        Ok(stages_done[1] < last || !self.unswept.is_empty())
    }

    /// The stage at which the passes meet.
    fn middle(&self, plan: &Plan) -> usize {
        self.meeting.as_ref().map_or(plan.stages.len(), |meeting| meeting.halves.middle)
    }

    /// Those of the forward and of the backward pass in the next step.
    fn next_stages(&self, plan: &Plan, [forward, backward]: [usize; 2]) -> [Option<usize>; 2] {
        let (last, middle) = (plan.stages.len(), self.middle(plan));
        let ends = if forward < middle || backward < last - middle { [middle, last - middle] } else { [last; 2] };
        match [(forward < ends[0]).then_some(forward), (backward < ends[1]).then(|| last - 1 - backward)] {
            // A stage with a round waits for another, and the sums are added up after stage 0.
            [Some(ahead), Some(behind)] if !plan.stage(ahead).has_round() || (behind == 0 && ahead + 1 < last) => {
                [Some(ahead), None]
            }
            [Some(_), Some(behind)] if !plan.stage(behind).has_round() && behind > 0 => [None, Some(behind)],
            stages => stages,
        }
    }

    fn run_stages<const L: usize>(
        &mut self,
        world: &mut World,
        plan: &Plan,
        course: Course<'_>,
        [ahead, behind]: [Option<usize>; 2],
    ) -> Result<()> {
        let stages @ [[first, _], [second, _]] = [(ahead, Direction::Forward), (behind, Direction::Backward)]
            .map(|(number, direction)| number.map(|number| plan.stage_and_next(number, direction)).unwrap_or_default());
        self.outputs.set_len((first.outputs.handed_on() + second.outputs.handed_on()) * L)?;
        if let Some(number) = ahead {
            self.go_forward::<L>(world, plan, course, number)?;
        }
        reader(&mut self.readers, Direction::Backward).expect(stages[1]);
        if let Some(meeting) = &mut self.meeting
            && behind.is_some_and(|number| number < meeting.halves.middle && second.has_row())
        {
            meeting.straddling.pop_start();
        }
        let outputs = self.outputs.as_chunks_mut::<L>().0.split_at_mut(first.outputs.handed_on());
        let (there, back) =
            (Side { stages: stages[0], outputs: outputs.0 }, Side { stages: stages[1], outputs: outputs.1 });
        let readers = &mut self.readers;
        match &mut self.meeting {
            _ if !first.has_round() && !second.has_round() => {}
            Some(meeting) => {
                let inputs = self.inputs.all(world)?;
                crossing::together(world, &mut readers.as_chunks_mut().0[0], [there, back], (inputs, meeting))?
            }
            None => {
                let side = if ahead.is_some() { (there, Direction::Forward) } else { (back, Direction::Backward) };
                let inputs = self.inputs.near(world, plan, ahead.or(behind).expect("a stage has the round"))?;
                crossing::alone(world, &mut readers[0], side, inputs)?
            }
        }
        let Some(number) = behind else { return Ok(()) };
        if ahead.is_some() {
            self.outputs.copy_within(first.outputs.handed_on() * L.., 0);
        }
        self.go_backward::<L>(world, plan, course, number)
    }

    /// Leaves a stage's outputs at the start of `outputs`, and adds those for the value to it.
    fn go_forward<const L: usize>(
        &mut self,
        world: &mut World,
        plan: &Plan,
        course: Course<'_>,
        number: usize,
    ) -> Result<()> {
        let stage = plan.stage(number);
        match &mut self.meeting {
            _ if !stage.has_row() => return Ok(()),
            Some(meeting) if number < meeting.halves.middle => meeting.straddling.push_start()?,
            Some(meeting) => {
                let route = reader(&mut self.readers, Direction::Forward)
                    .route(plan.stage_and_next(number, Direction::Forward))?;
                let leaving =
                    &mut self.outputs.as_chunks_mut::<L>().0[stage.outputs.valued as usize..stage.outputs.handed_on()];
                let inputs = self.inputs.all(world)?;
                meeting.unpark(world, route, leaving, inputs)?;
            }
            None => {}
        }
        self.run_blocks::<L>(world, plan, course, number, Direction::Forward)?;
        let [value, lost] = [&mut self.sums, &mut self.lost].map(|numbers| &mut numbers.as_chunks_mut::<L>().0[0]);
        for (&output, worth) in self.outputs.as_chunks::<L>().0.iter().zip(worths(plan, stage)) {
            add_compensated(value, lost, output.map(|output| worth * output));
        }
        let meeting = self.meeting.as_mut().filter(|meeting| number < meeting.halves.middle);
        meeting.map_or(Ok(()), |meeting| meeting.straddling.push_start())
    }

    /// The adjoints of the stage's outputs that leave have come.
    fn go_backward<const L: usize>(
        &mut self,
        world: &mut World,
        plan: &Plan,
        course: Course<'_>,
        number: usize,
    ) -> Result<()> {
        let stage = plan.stage(number);
        match &mut self.meeting {
            _ if !stage.has_row() => return Ok(()),
            Some(meeting) if number < meeting.halves.middle => meeting.straddling.pop_start(),
            Some(meeting) => {
                let route = reader(&mut self.readers, Direction::Backward)
                    .route(plan.stage_and_next(number, Direction::Backward))?;
                let leaving =
                    &self.outputs.as_chunks::<L>().0[stage.outputs.valued as usize..stage.outputs.handed_on()];
                let inputs = self.inputs.all(world)?;
                meeting.park(world, route, leaving, inputs)?;
            }
            None => {}
        }
        self.run_blocks::<L>(world, plan, course, number, Direction::Backward)
    }

    fn run_blocks<const L: usize>(
        &mut self,
        world: &mut World,
        plan: &Plan,
        course: Course<'_>,
        number: usize,
        direction: Direction,
    ) -> Result<()> {
        let (band, is_second) =
            (self.band(plan, number), (number < self.middle(plan)) == (direction == Direction::Backward));
        let Self { inputs, sums, lost, outputs, readers, scratch, scaling, meeting, is_long, losses, .. } = self;
        let stages @ [planned, _] = plan.stage_and_next(number, direction);
        let Some(contents) = reader(readers, direction).open(stages)? else { return Ok(()) };
        let first_gate = is_long.then(|| match scaling {
            Scaling::Counted(_) => 0,
            Scaling::Keyed(_) => plan.stage(band.start).gates().start,
        });
        let [sums, lost] = [sums, lost].map(|numbers| &mut numbers.as_chunks_mut::<L>().0[1..]);
        let losses = (direction == Direction::Forward && losses.are_measured()).then_some(losses);
        let work = Work { direction, slopes: is_second.then_some(Slopes { sums, lost, first_gate }), losses };
        let (valued, leaving) = outputs.as_chunks_mut::<L>().0.split_at_mut(planned.outputs.valued as usize);
        if work.needs_adjoints() {
            valued.iter_mut().zip(worths(plan, planned)).for_each(|(adjoint, worth)| *adjoint = [worth; L]);
        }
        let (first_slot, inputs) = inputs.near(world, plan, number)?;
        let (later, inputs) = inputs.split_at_mut(planned.first_input as usize - first_slot);
        let straddling = meeting.as_mut().map(|meeting| &mut meeting.straddling).filter(|held| number < held.middle);
        let users = Users { later, first_slot, outputs: [valued, leaving], last: course.last, straddling };
        let stage = Stage { contents, inputs, users, work };
        match scaling {
            Scaling::Counted(counted) => counted.run(scratch, stage, course.points),
            Scaling::Keyed(keyed) => keyed.run(scratch, stage, course, (number, band.end)),
        }
    }
}

fn reader(readers: &mut [PlanReader], direction: Direction) -> &mut PlanReader {
    let last = readers.len() - 1;
    &mut readers[if direction == Direction::Forward { 0 } else { last }]
}

/// Those of a stage's outputs for the value, in the unit of adjoints.
fn worths(plan: &Plan, stage: PlannedStage) -> impl Iterator<Item = f64> {
    let per_unit = plan.worth_unit.recip();
    plan.worths[stage.first_worth as usize..][..stage.outputs.valued as usize].iter().map(move |worth| worth * per_unit)
}
