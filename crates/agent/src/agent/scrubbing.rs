//! When the disk thread reads what the folder keeps, to find damage while there is still a whole copy elsewhere.

use std::io;
use std::time::Instant;

use hashferry_store::{Epoch, JobRunner};

use crate::bounds::{LEAST_SCRUB_GAP, LEAST_SCRUB_REST, REST_PER_SCRUB_PASS, REST_PER_SCRUB_READ};

pub struct Scrubbing {
    next_read: Instant,
    pass_began: Option<Instant>,
}

impl Scrubbing {
    /// An attempt has just read everything itself.
    pub fn after_a_check() -> Self {
        Self { next_read: Instant::now() + LEAST_SCRUB_REST, pass_began: None }
    }

    /// Reads a little, if that is due. Returns any error, with the attempt that must end for it.
    pub fn step(&mut self, runner: &mut JobRunner) -> Option<(Epoch, io::Error)> {
        let began = Some(Instant::now()).filter(|now| *now >= self.next_read)?;
        let pass_began = *self.pass_began.get_or_insert(began);
        let (epoch, outcome) = runner.scrub().unzip();
        let rest = match outcome {
            Some(Ok(false)) => LEAST_SCRUB_GAP.max(REST_PER_SCRUB_READ * began.elapsed()),
            _ => {
                self.pass_began = None;
                LEAST_SCRUB_REST.max(REST_PER_SCRUB_PASS * pass_began.elapsed())
            }
        };
        self.next_read = Instant::now() + rest;
        epoch.zip(outcome?.err())
    }
}
