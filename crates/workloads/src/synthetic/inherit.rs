//! Carrying on at another P, or from a folder of release 0.1.0.
//!
//! Finished evaluations are kept. A layer is built in one round and split in three, and the keys are quicker to load
//! than to read back, so all else is done again, in no more memory than a new job takes.

use hashferry::{Result, Saved, World};
use serde::Deserialize;

use super::number::Number;
use super::{PROGRESS, Progress, Solver, Stage};

/// What release 0.1.0 saved as "progress".
#[derive(Deserialize)]
struct FirstProgress {
    _stage: FirstStage,
    evaluations: u64,
    contributions: u64,
    _schedule: (u64, [u32; 3]),
    _retained_and_value: [u64; 2],
    build_seconds: f64,
    _earlier_seconds: f64,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "the numbers are only skipped")]
enum FirstStage {
    Loading,
    Building(u64),
    BetweenEvaluations,
    Forward(u64),
    Backward(u64),
}

fn read_progress(saved: &mut Saved<'_>) -> Result<Option<Progress>> {
    if saved.has(PROGRESS)? {
        return saved.value(PROGRESS);
    }
    Ok(saved.value("progress")?.map(|FirstProgress { evaluations, contributions, build_seconds, .. }| Progress {
        evaluations,
        contributions,
        build_seconds,
        ..Progress::default()
    }))
}

impl<N: Number> Solver<N> {
    pub(super) fn inherit(&mut self, world: &mut World) -> Result<()> {
        let (is_resized, mut old) = (world.inherited_size().is_some(), None);
        if !is_resized {
            old = read_progress(&mut world.saved())?;
            world.discard_saved_work();
        } else if world.rank() == 0 {
            old = read_progress(&mut world.inherited(0)?)?;
            self.results = world.restore_inherited(0, "results")?;
        }
        let (old, all) = (world.broadcast_value(&old)?.unwrap_or_default(), self.rules.job.evaluations);
        let kept = if old.evaluations == all && all > 0 {
            self.progress = Progress { stage: Stage::BetweenEvaluations, ..old };
            "the finished job's results".to_owned()
        } else {
            self.progress.evaluations = old.evaluations;
            format!("{} of {all} evaluations; the layers are built again", old.evaluations)
        };
        if is_resized { world.report_kept(&kept) } else { Ok(()) }
    }
}
