//! A replay, and the results of its latest pass.

use hashferry_core::{Result, Save, World};
use hashferry_replay::Replay;

use super::errors::per_parameter;
use super::plan::Plan;
use super::{Circuit, Evaluations, Point};

const ERRORS: &str = "replay errors";

pub struct Pass {
    pub replay: Replay,
    /// As far as they are added up.
    pub results: Evaluations,
}

impl Pass {
    /// Reserves what an evaluation of one point takes.
    pub fn new(world: &World, circuit: &Circuit, plan: &Plan) -> Result<Self> {
        Self::of(world, circuit, Replay::new(world, circuit, plan)?)
    }

    pub fn of(world: &World, circuit: &Circuit, replay: Replay) -> Result<Self> {
        let mut results = Evaluations::new([(); 2].map(|()| per_parameter(world, circuit.derivatives())), circuit);
        results.resize(1)?;
        Ok(Self { replay, results })
    }

    pub fn start(&mut self, circuit: &Circuit, plan: &Plan, points: &[Point<'_>]) -> Result<()> {
        self.replay.start(circuit, plan, points)?;
        self.results.resize(0)?;
        self.results.resize(points.len())
    }

    /// Leaves the first `points` in the results, each with this time.
    pub fn finish(&mut self, circuit: &Circuit, points: usize, seconds: f64) -> Result<()> {
        self.results.resize(points)?;
        self.replay.finish(circuit, &mut self.results.rows, seconds);
        Ok(())
    }

    /// The results, once the pass has ended.
    pub fn finished(&self) -> Option<&Evaluations> {
        self.replay.has_finished().then_some(&self.results)
    }

    /// The results of a pass that has ended, with room for all of their errors.
    pub fn save_finished<'a>(&'a self, save: &mut Save<'a>) {
        self.replay.save_finished(save, &self.results.rows);
        save.rewrite(ERRORS, &self.results.errors.numbers.own);
    }

    /// Reads those back.
    pub fn restore_finished(&mut self, world: &mut World, points: usize) -> Result<()> {
        self.results.resize(points)?;
        self.results.errors.resize(points)?;
        self.replay.restore_finished(world, &mut self.results.rows)?;
        world.restore_into(ERRORS, 0, &mut self.results.errors.numbers.own)
    }
}
