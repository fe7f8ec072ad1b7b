//! Whether a job fits the machines: its predicted memory, open files and disk, against what there is.

mod growth;
mod launcher;
mod pilots;
mod remedies;
mod saved;
mod setting;
mod trial;

use bytesize::ByteSize;
use hashferry::Prediction;
use hashferry_control::MAX_PROCESSES;
use hashferry_workloads::{Count, Sizer};
pub use launcher::PackedJob;
pub use pilots::{Extrapolation, extrapolate, run_pilot_rank};
use rustix::process::{Resource, getrlimit};
pub use saved::{SavedCount, program_key};
use serde::Serialize;
pub use setting::Setting;
pub use trial::{Admission, count_and_judge};

use crate::error::{Result, budget};

/// How a figure relates to the job's real need.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Certainty {
    /// It follows from the job's fields.
    Formula,
    /// It was measured in a build at this P.
    Count,
    /// It was scaled from a build at another P, and neither accepts a job nor refuses one.
    Estimate,
    /// The job has not been counted.
    LowerBound,
}

/// The verdict on one launch. `plan` and `solve` both take theirs from here.
pub struct Fit {
    pub prediction: Prediction,
    pub certainty: Certainty,
    pub budget_bytes: u64,
    /// The fewest processes at which the job is expected to be within `budget_bytes`.
    pub smallest_processes: Option<u32>,
    /// The most files that an agent has open.
    pub agent_files: u64,
    /// What the state folder may grow to, on the fullest host's disk or on the shared one.
    pub disk_bytes: u64,
    /// The same once a host has been lost, if the others can go on.
    pub disk_bytes_after_a_loss: Option<u64>,
    /// On less, the job is refused.
    pub least_disk_bytes: u64,
    /// How many machines the job can do without, if its size is known.
    pub losses_survived: Option<u32>,
    /// A paragraph for each thing of which there is too little.
    shortages: Vec<String>,
    /// Why a count has left it open whether the job fits.
    doubt: Option<String>,
}

impl Fit {
    pub fn new(sizer: &Sizer, count: Option<&Count>, setting: &Setting) -> Self {
        let certainty = match count {
            _ if !sizer.wants_count() => Certainty::Formula,
            Some(count) if count.is_exact_at(setting.processes) => Certainty::Count,
            Some(_) => Certainty::Estimate,
            None => Certainty::LowerBound,
        };
        let need = |processes| setting.need(sizer, count, processes).with_libraries();
        let (prediction, budget_bytes) = (need(setting.processes), setting.budget_bytes());
        let smallest_within = |budget_bytes: &dyn Fn(u32) -> u64| {
            let search = || {
                smallest(setting.processes, |processes| {
                    processes >= setting.workers && need(processes).peak_bytes() <= budget_bytes(processes)
                })
            };
            (certainty != Certainty::LowerBound).then(search).flatten()
        };
        let mut fit = Self {
            certainty,
            budget_bytes,
            smallest_processes: smallest_within(&|_| budget_bytes),
            disk_bytes: setting.ample_disk_bytes(sizer, count),
            disk_bytes_after_a_loss: setting.disk_bytes_after_a_loss(sizer, count),
            least_disk_bytes: setting.least_disk_bytes(sizer, count),
            agent_files: hashferry_agent::open_files_needed(setting.processes.div_ceil(setting.workers))
                + setting.serving_files,
            losses_survived: (certainty != Certainty::LowerBound)
                .then(|| setting.losses_survived(prediction.peak_bytes())),
            prediction,
            shortages: Vec::new(),
            doubt: None,
        };
        if fit.prediction.peak_bytes() > budget_bytes && certainty != Certainty::Estimate {
            let here = || smallest_within(&|processes| setting.budget_bytes_at(processes));
            let processes = match setting.is_machine_bound().then(here) {
                None => fit.smallest_processes_text(""),
                Some(None) => fit.smallest_processes_text(", on more machines"),
                Some(Some(processes)) => format!("{processes}, with a larger share each"),
            };
            let need = format!("{}{}", fit.bound(), fit.prediction);
            fit.shortages.push(fit.memory_shortage(setting, &need, &fit.remedies(setting, &processes)));
        }
        if certainty == Certainty::Estimate {
            // Some things are too little for any job.
            fit.shortages = Self::new(sizer, None, setting).shortages;
            return fit;
        }
        fit.shortages.extend(setting.disk_shortage(fit.least_disk_bytes, fit.disk_bytes));
        fit.shortages.extend(file_shortage(fit.agent_files));
        fit
    }

    /// No trial on this host can settle it.
    fn note_doubt(&mut self, why: &str, need: &str) {
        self.doubt = Some(format!(
            "it is not known whether the job fits, since {why}\n  \
             the worst process needs: {need}\n  \
             `solve` counts it on all hosts, and keeps that work if it does not fit"
        ));
    }

    /// A trial ran out of memory, with as much as `outgrown_bytes` for each of the job's processes.
    fn note_outgrown(&mut self, setting: &Setting, outgrown_bytes: u64, how: &str) {
        let uncounted_bytes = (outgrown_bytes + 1).saturating_sub(self.prediction.peak_bytes());
        self.prediction.parts.push(("terms and stages".into(), uncounted_bytes));
        let need = format!("more than {} ({how})", ByteSize(outgrown_bytes));
        // Ranks on other hosts have memory that the trial did not.
        if setting.hosts > 1 && outgrown_bytes < self.budget_bytes {
            self.note_doubt("this host is too small to count it", &need);
        } else {
            let remedies = match hashferry::expected_growth(how) {
                Some(factor) => remedies::estimated(setting, outgrown_bytes, factor),
                None => self.remedies(setting, &self.smallest_processes_text("")),
            };
            self.shortages.insert(0, self.memory_shortage(setting, &need, &remedies));
        }
    }

    /// `None` if only a trial on the job's own ranks can tell.
    pub fn fits(&self) -> Option<bool> {
        let is_open = matches!(self.certainty, Certainty::LowerBound | Certainty::Estimate);
        (!self.shortages.is_empty() || !is_open).then_some(self.shortages.is_empty())
    }

    /// An error that gives every shortage, or the doubt.
    pub fn verdict(&self) -> Result<()> {
        let reasons: Vec<_> = self.shortages.iter().chain(&self.doubt).map(String::as_str).collect();
        if reasons.is_empty() { Ok(()) } else { Err(budget(reasons.join("\n"))) }
    }

    /// What to say before a figure.
    pub fn bound(&self) -> &'static str {
        match self.certainty {
            Certainty::Formula | Certainty::Count => "",
            Certainty::Estimate => "about ",
            Certainty::LowerBound => "at least ",
        }
    }

    pub fn smallest_processes_text(&self, condition: &str) -> String {
        match self.smallest_processes {
            Some(processes) if self.certainty == Certainty::Formula => format!("{processes}{condition}"),
            Some(processes) => format!("about {processes}{condition}"),
            None if self.certainty == Certainty::Formula => "none at this budget".into(),
            None => "not known".into(),
        }
    }

    /// What a larger P does for a job that must be built to learn its size.
    pub fn on_growing(&self) -> Option<&'static str> {
        (self.certainty != Certainty::Formula)
            .then_some("keeps the work of a half-done build, given --resize and its --dir")
    }

    fn memory_shortage(&self, setting: &Setting, need: &str, remedies: &str) -> String {
        let (processes, budget, origin) = (setting.processes, ByteSize(self.budget_bytes), setting.budget_origin());
        let growing = self.on_growing().map(|text| format!("\n  a larger P {text}")).unwrap_or_default();
        format!(
            "the job does not fit in memory at -n {processes}\n  \
             the worst process needs: {need}\n  \
             its budget: {budget} ({origin})\n  {remedies}{growing}"
        )
    }

    fn remedies(&self, setting: &Setting, smallest_processes: &str) -> String {
        let option = format!("--memory {}KiB", self.prediction.peak_bytes().div_ceil(1 << 10));
        let smallest_budget = match (self.certainty, setting.is_machine_bound()) {
            (Certainty::LowerBound, false) => "not known; `plan` with a larger --memory, or none, counts it".into(),
            (Certainty::LowerBound, true) => "not known; it takes more memory to count it".into(),
            _ if setting.is_past_ulimit(self.prediction.peak_bytes()) => {
                format!("{option}, under a higher ulimit -v and -d")
            }
            (_, false) => option,
            (_, true) => format!("{option}, on machines that have as much"),
        };
        format!(
            "the smallest budget that would do: {smallest_budget}\n  \
             the smallest P that would do: {smallest_processes}"
        )
    }
}

/// The need rises again at a very large P, so this doubles before it bisects. The result fits, and one less does not.
fn smallest(launched: u32, fits: impl Fn(u32) -> bool) -> Option<u32> {
    let powers = (0..=MAX_PROCESSES.ilog2()).map(|power| 1 << power);
    let mut enough = powers.chain([launched]).filter(|&processes| fits(processes)).min()?;
    let mut too_few = enough / 2;
    while too_few + 1 < enough {
        let middle = too_few.midpoint(enough);
        *(if fits(middle) { &mut enough } else { &mut too_few }) = middle;
    }
    Some(enough)
}

/// Ranks and agents raise their soft limits by themselves, so only the hard one counts.
fn file_shortage(agent_files: u64) -> Option<String> {
    let limit = getrlimit(Resource::Nofile).maximum.filter(|&limit| limit < agent_files)?;
    Some(format!("too few file descriptors: an agent needs {agent_files}, and the limit is {limit} (ulimit -Hn)"))
}
