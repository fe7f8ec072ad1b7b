//! The launcher's part in admitting a job: the verdict before it starts, and the one that follows a trial.

use std::num::NonZero;

use bytesize::ByteSize;
use hashferry_agent::{Event, Launch, Pace, State};
use hashferry_workloads::{Count, Job, Mode, Sizer};

use super::{Fit, SavedCount, Setting};
use crate::args::Options;
use crate::display::Monitor;
use crate::error::{Error, ErrorKind, Result, budget};
use crate::{RANK_ROLE, launch};

/// One launch of `solve`, from its first verdict to its last.
pub struct Admission {
    sizer: Sizer,
    setting: Setting,
    saved: SavedCount,
    count: Option<Count>,
    /// The ranks are to find the job's size, and have not yet.
    is_on_trial: bool,
}

impl Admission {
    /// Refuses a job that is known not to fit, and otherwise gives the launch its budget and its payload.
    pub fn begin(job: Job, mode: Mode, setting: Setting, saved: SavedCount, launch: &mut Launch) -> Result<Self> {
        let (sizer, count) = (Sizer::new(&job), saved.load()?);
        let fit = Fit::new(&sizer, count.as_ref(), &setting);
        // A job that is already built grows no more, and if it does not fit this launch, its ranks say so.
        let status = launch.dir.as_deref().filter(|_| launch.pace != Pace::Never).map(hashferry_agent::glance);
        let is_finished =
            matches!(status, Some(Ok(it)) if it.state == State::Finished && it.processes == launch.processes);
        if !is_finished {
            fit.verdict()?;
        }
        let need_bytes = (fit.fits() == Some(true)).then(|| fit.prediction.peak_bytes());
        let mode = Mode { need_bytes, disk_room_bytes: setting.disk_room_bytes(), ..mode };
        (launch.memory_bytes, launch.payload) =
            (Some(setting.budget_bytes()), hashferry_workloads::payload(&job, mode));
        count.iter().for_each(|count| saved.save_in_named_file(count));
        Ok(Self { sizer, setting, saved, count, is_on_trial: fit.fits().is_none() })
    }

    pub fn observe(&mut self, event: &Event) {
        match event {
            Event::Counted(bytes) => {
                (self.count, self.is_on_trial) = (postcard::from_bytes(bytes).ok(), false);
                self.count.iter().for_each(|count| self.saved.save_in_named_file(count));
            }
            Event::Started { .. } => {}
            Event::Committed { .. } => return self.is_on_trial = false,
            _ => return,
        }
        self.count.iter().for_each(|count| self.saved.save_in_folder(count));
    }

    /// Puts a refusal by the ranks in the words that `plan` would use.
    pub fn explain(&self, error: Error) -> Error {
        if error.kind != ErrorKind::Budget {
            return error;
        }
        let mut fit = Fit::new(&self.sizer, self.count.as_ref(), &self.setting);
        if self.is_on_trial {
            fit.note_outgrown(&self.setting, self.setting.budget_bytes(), &error.message);
        }
        fit.verdict().err().map_or(error.clone(), |refusal| Error { message: refusal.message, ..error })
    }
}

/// The verdict of `plan`. A job with no saved count is built on ranks of this host, in no more memory than its own
/// ranks would have together, and nothing is stored.
pub fn count_and_judge(job: &Job, setting: &Setting, saved: &SavedCount, options: &Options) -> Result<Fit> {
    let (sizer, count) = (Sizer::new(job), saved.load()?);
    let mut fit = Fit::new(&sizer, count.as_ref(), setting);
    if !sizer.wants_count() || count.is_some() {
        count.iter().for_each(|count| saved.save_in_named_file(count));
        return Ok(fit);
    }
    // The count is the same at any P, and ranks that outnumber the cores would only wait for each other.
    let (processes, cores) = (options.processes, std::thread::available_parallelism().map_or(1, NonZero::get) as u32);
    let ranks = if processes <= cores { processes } else { 1 << cores.ilog2() };
    let job_bytes = setting.budget_bytes().saturating_mul(processes.into());
    let count_bytes = job_bytes.min(hashferry_agent::Room::measure(1, 0, None).ranks_bytes);
    let rank_bytes = (count_bytes / u64::from(ranks)).min(hashferry_agent::mappable_bytes().unwrap_or(u64::MAX));
    let launch = Launch {
        payload: hashferry_workloads::payload(job, Mode { only_counts: true, ..Mode::default() }),
        memory_bytes: Some(rank_bytes),
        pace: Pace::Never,
        tcp_only: options.cluster.tcp,
        ..Launch::new(launch::own_command(RANK_ROLE)?, ranks, job.fingerprint())
    };
    let (mut monitor, mut count) = (Monitor::new(0, true), None);
    let ended = hashferry_agent::run(launch, None, |event| match event {
        Event::Counted(bytes) => count = postcard::from_bytes(&bytes).ok(),
        Event::Started { .. } => {
            monitor.show(&Event::Notice(format!("counting the job on {ranks} processes of {}", ByteSize(rank_bytes))));
        }
        Event::Notice(_) => {}
        _ => monitor.show(&event),
    });
    match (count, ended) {
        (Some(count), _) => {
            saved.save_in_named_file(&count);
            fit = Fit::new(&sizer, Some(&count), setting);
        }
        // A bound has admitted the job, and stands.
        (None, Err(error)) if error.kind == ErrorKind::Budget && fit.fits().is_some() => {}
        (None, Err(error)) if error.kind == ErrorKind::Budget => {
            let outgrown_bytes = (u128::from(rank_bytes) * u128::from(ranks)).div_ceil(processes.into());
            fit.note_outgrown(setting, outgrown_bytes as u64, &error.message);
        }
        (None, Err(error)) => return Err(error),
        (None, Ok(_)) => return Err(budget("the ranks ended without a count")),
    }
    Ok(fit)
}
