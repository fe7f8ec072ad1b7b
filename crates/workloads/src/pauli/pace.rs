//! The safe points and the clock that the build and the pruning share.

use std::time::Instant;

use hashferry::{Buffer, Result, Save, World};

use super::circuit::Header;

/// Times a stretch of work across restarts.
#[derive(Clone, Copy)]
pub struct Stopwatch {
    earlier_seconds: f64,
    started: Instant,
}

impl Stopwatch {
    /// Carries on from the time that earlier attempts took.
    pub fn after(earlier_seconds: f64) -> Self {
        Self { earlier_seconds, started: Instant::now() }
    }

    pub fn seconds(&self) -> f64 {
        self.earlier_seconds + self.started.elapsed().as_secs_f64()
    }
}

/// The points of the job file that are evaluated. Those of a job that was resized are there before its build.
pub struct Finished {
    /// How many there were when the build began.
    pub inherited_points: usize,
    /// On rank 0, a row for each: its seconds, value and gradient.
    pub results: Buffer<f64>,
}

/// How the layers before the first replay are committed.
pub struct Pace {
    pub stopwatch: Stopwatch,
    pub finished: Finished,
}

impl Pace {
    pub fn restore(world: &mut World, header: &Header) -> Result<Self> {
        let stopwatch = Stopwatch::after(world.restore_value("build seconds")?.unwrap_or(0.0));
        let results = match world.inherited_size() {
            Some(_) if world.rank() == 0 => world.restore_inherited(0, "results")?,
            _ => world.restore("results")?,
        };
        let mut points = [world.restore_value("inherited points")?.unwrap_or(0)];
        if !world.is_resumed() {
            points = [(results.len() / header.result_row()) as u64];
            world.broadcast(0, &mut points)?;
        }
        Ok(Self { stopwatch, finished: Finished { inherited_points: points[0] as usize, results } })
    }

    pub fn safe_point<'a>(&'a self, world: &mut World, state: impl FnOnce(&mut Save<'a>)) -> Result<()> {
        world.safe_point(|save| {
            save.value("build seconds", &self.stopwatch.seconds())
                .value("inherited points", &(self.finished.inherited_points as u64))
                .append("results", &self.finished.results);
            state(save);
        })
    }
}
