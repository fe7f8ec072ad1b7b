//! The launcher's part in admitting a job: the verdict before it starts, and the one that follows a trial.

use std::num::NonZero;

use bytesize::ByteSize;
use hashferry_agent::{Event, Launch, Pace, Placement, State};
use hashferry_workloads::{Count, Mode, Sizer};

use super::{Fit, PackedJob, SavedCount, Setting, remedies};
use crate::args::Options;
use crate::display::{Monitor, say};
use crate::error::{Error, ErrorKind, Result, budget};
use crate::{AGENT_ROLE, RANK_ROLE, launch, limits};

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
    pub fn begin(job: PackedJob, mode: Mode, setting: Setting, saved: SavedCount, launch: &mut Launch) -> Result<Self> {
        let (sizer, count) = (&job.sizer, saved.load()?);
        let fit = Fit::new(sizer, count.as_ref(), &setting);
        // A job that is already built grows no more, and if it does not fit this launch, its ranks say so.
        let dir = launch.dir.as_deref().filter(|_| launch.pace != Pace::Never);
        let _watch = hashferry_agent::DiskWatch::over(dir, launch.timeout);
        let status = dir.map(hashferry_agent::glance);
        let is_finished =
            matches!(status, Some(Ok(it)) if it.state == State::Finished && it.processes == launch.processes);
        // Whether several hosts have the room is for their leader to say.
        let is_pooled = setting.hosts > 1 || launch.wait_for_hosts.is_some();
        let fits =
            if is_pooled { Fit::new(sizer, count.as_ref(), &setting.with_endless_room()).fits() } else { fit.fits() };
        if !is_finished && fits == Some(false) {
            // The others would take a lack of memory for the end of their trial.
            let kind =
                if fit.prediction.peak_bytes() > fit.budget_bytes { ErrorKind::Budget } else { ErrorKind::Limit };
            let tell =
                |error: &Error| hashferry_agent::tell_refusal(launch, mode.serve, &Error { kind, ..error.clone() });
            fit.verdict().inspect_err(tell)?;
        }
        let need_bytes = (fits == Some(true)).then(|| fit.prediction.peak_bytes());
        let mode = Mode { need_bytes, ..mode };
        launch.reckoning = is_pooled.then(|| {
            let least = Fit::new(sizer, count.as_ref().filter(|_| need_bytes.is_some()), &setting).prediction;
            setting.reckoning((!is_finished).then_some(&least))
        });
        // `--commit-every` cuts a build anyway, and its least disk allows for that.
        let may_skip_cuts = fits == Some(true) && matches!(launch.pace, Pace::Timed | Pace::Interval(_));
        // With parity, even the ample disk has no room for a late commit of the build.
        let has_parity = setting.disk_bytes_with_parity(sizer, count.as_ref(), true) == Some(fit.disk_bytes);
        let short = setting.disk_under(if has_parity { u64::MAX } else { fit.disk_bytes }).filter(|_| may_skip_cuts);
        if fits == Some(true) && !is_finished {
            setting.disk_warning(fit.disk_bytes, fit.disk_bytes_after_a_loss).inspect(|warning| say(warning));
        }
        launch.spare_disk_permille =
            short.and_then(|(_, free)| (free.saturating_sub(fit.least_disk_bytes) * 1000).checked_div(*free));
        launch.memory_bytes = if is_pooled { setting.allowed_bytes() } else { Some(setting.budget_bytes()) };
        let sizer;
        (sizer, launch.payload) = job.into_sizer(mode);
        count.iter().for_each(|count| saved.save_in_named_file(count));
        Ok(Self { sizer, setting, saved, count, is_on_trial: fit.fits().is_none() })
    }

    pub fn observe(&mut self, event: &Event) {
        match event {
            Event::Counted(bytes) => {
                (self.count, self.is_on_trial) = (postcard::from_bytes(bytes).ok(), false);
                self.count.iter().for_each(|count| self.saved.save_in_named_file(count));
            }
            Event::Outgrown { cause, workers, .. } => {
                self.setting.workers = (*workers).into();
                return say(self.hosts_needed(cause));
            }
            Event::Started { .. } => {}
            Event::Committed { is_count: false, .. } => return self.is_on_trial = false,
            _ => return,
        }
        self.count.iter().for_each(|count| self.saved.save_in_folder(count));
    }

    /// For a job that has run out of memory on its present hosts.
    fn hosts_needed(&self, cause: &str) -> String {
        let (setting, workers) = (&self.setting, self.setting.workers);
        let known_bytes = Fit::new(&self.sizer, self.count.as_ref(), setting).prediction.peak_bytes();
        let expected = |[factor, _]: [f64; 2]| remedies::expected_bytes(setting, setting.budget_bytes(), factor);
        let need_bytes = hashferry::expected_growth(cause).map_or(known_bytes, expected);
        match setting.workers_for(need_bytes) {
            Some(needed) if needed > workers => {
                format!("the job needs about {needed} hosts like this one, which is {} more", needed - workers)
            }
            Some(_) => "the job needs at least one more host like this one".into(),
            None => {
                format!("a process needs about {}, so hosts like this one will not do at this -n", ByteSize(need_bytes))
            }
        }
    }

    /// Puts a refusal by the ranks in the words that `plan` would use.
    pub fn explain(&self, error: Error) -> Error {
        if error.kind != ErrorKind::Budget || error.message.contains(hashferry::NEEDS_GIVEN_MEMORY) {
            return error;
        }
        let mut fit = Fit::new(&self.sizer, self.count.as_ref().filter(|_| !self.is_on_trial), &self.setting);
        if self.is_on_trial {
            fit.note_outgrown(&self.setting, self.setting.budget_bytes(), &error.message);
        }
        fit.verdict().err().map_or(error.clone(), |refusal| Error { message: refusal.message, ..error })
    }
}

/// The verdict of `plan`. Unless a saved count settles it, the job is built on ranks of this host and nothing is stored.
pub fn count_and_judge(
    (job, fingerprint): (PackedJob, [u8; 32]),
    setting: &Setting,
    saved: &SavedCount,
    options: &Options,
) -> Result<Fit> {
    let ((sizer, payload), mut count) = (job.into_sizer(Mode { only_counts: true, ..Mode::default() }), saved.load()?);
    // Ranks that far outnumber this host's cores are slow, so a job for many hosts is counted on fewer.
    let is_own_count = setting.hosts == 1 || options.processes <= limits::EXACT_COUNT_PROCESSES;
    let few = 1 << std::thread::available_parallelism().map_or(1, NonZero::get).ilog2();
    // Without a count, even a job that is sure not to fit has no figure.
    let is_settled = count.is_some() && (!is_own_count || Fit::new(&sizer, count.as_ref(), setting).fits().is_some());
    if sizer.wants_count() && !is_settled {
        match count_on(if is_own_count { options.processes } else { few }, (payload, fingerprint), setting, options)? {
            Trial::Counted(found) => count = Some(found),
            Trial::Outgrown { .. } if count.is_some() && setting.hosts > 1 => {}
            Trial::Outgrown { process_bytes, how } => {
                let mut fit = Fit::new(&sizer, None, setting);
                fit.note_outgrown(setting, process_bytes, &how);
                return Ok(fit);
            }
        }
    }
    count.iter().for_each(|count| saved.save_in_named_file(count));
    let mut fit = Fit::new(&sizer, count.as_ref(), setting);
    if fit.fits().is_none() && fit.prediction.peak_bytes() > fit.budget_bytes {
        let need = format!("about {}, and its budget is {}", fit.prediction, ByteSize(fit.budget_bytes));
        fit.note_doubt("it was counted at another P", &need);
    }
    Ok(fit)
}

enum Trial {
    Counted(Count),
    /// With as much memory as this for each of the job's own processes.
    Outgrown {
        process_bytes: u64,
        how: String,
    },
}

/// One that only counts, on so many ranks of this host, which have at most `job_bytes` together.
pub(super) fn counting_launch(
    ranks: u32,
    job_bytes: u64,
    (payload, fingerprint): (Vec<u8>, [u8; 32]),
    setting: &Setting,
    options: &Options,
) -> Launch {
    let count_bytes = job_bytes.min(hashferry_agent::Room::measure([ranks, 1, 1], 0, None).ranks_bytes);
    let rank_bytes = (count_bytes / u64::from(ranks)).min(hashferry_agent::mappable_bytes().unwrap_or(u64::MAX));
    Launch {
        payload,
        memory_bytes: Some(rank_bytes),
        pace: Pace::Never,
        // Only shelves go there.
        dir: options.commits.dir.clone().filter(|_| setting.has_shelf_disk),
        placement: match options.cluster.machines.filter(|_| ranks == options.processes) {
            Some(_) => {
                Placement::Machines { count: setting.workers as u16, agent_command: launch::own_command(AGENT_ROLE) }
            }
            None => Placement::OneMachine,
        },
        tcp_only: options.cluster.tcp,
        ..Launch::new(launch::own_command(RANK_ROLE), ranks, fingerprint)
    }
}

/// Builds the job on so many ranks, in no more memory than its own would have together.
fn count_on(ranks: u32, job: (Vec<u8>, [u8; 32]), setting: &Setting, options: &Options) -> Result<Trial> {
    let processes = options.processes;
    let job_bytes = setting.budget_bytes().saturating_mul(processes.into());
    let launch = counting_launch(ranks, job_bytes, job, setting, options);
    let rank_bytes = launch.memory_bytes.unwrap_or_default();
    if setting.min_coefficient > Some(0.0) {
        say("a count runs the whole job on this host; `plan --estimate` gives a rough size within a minute");
    }
    let (mut monitor, mut count) = (Monitor::new(None, true), None);
    let ended = hashferry_agent::run(launch, None, |event| match event {
        Event::Counted(bytes) => count = postcard::from_bytes(&bytes).ok(),
        Event::Started { .. } => {
            monitor.show(&Event::Notice(format!("counting the job on {ranks} processes of {}", ByteSize(rank_bytes))));
        }
        Event::Notice(_) => {}
        _ => monitor.show(&event),
    });
    match (count, ended) {
        (Some(count), _) => Ok(Trial::Counted(count)),
        (None, Err(error)) if error.kind == ErrorKind::Budget => {
            let process_bytes = (u128::from(rank_bytes) * u128::from(ranks)).div_ceil(processes.into()) as u64;
            Ok(Trial::Outgrown { process_bytes, how: error.message })
        }
        (None, Err(error)) => Err(error),
        (None, Ok(_)) => Err(budget("the ranks ended without a count")),
    }
}
