//! The size of a job that is too large to count, from *pilots*, which are counts at coarser cut-offs.

use std::num::NonZero;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use hashferry::Prediction;
use hashferry_agent::{Launch, Placement};
use hashferry_workloads::job::{Method, PauliJob, limits};
use hashferry_workloads::{Count, Job, Mode, Sizer};

use super::growth::{Sample, baseline, sizes_at};
use super::trial::counting_launch;
use super::{PackedJob, Setting};
use crate::args::Options;
use crate::display::say;
use crate::error::{ErrorKind, Result, budget, usage};
use crate::{PILOT_ROLE, launch};

/// The coarsest cut-off, as a share of the observable's largest coefficient. Each later one is half of the one before.
const FIRST: f64 = 0.5;

/// What all pilots may take together.
const TIME: Duration = Duration::from_secs(40);

/// What one may use.
const RANKS: usize = 8;
const MEMORY_BYTES: u64 = 2 << 30;

/// Pilots that grow by less than this factor may have all the terms there are. So the job itself is tried after the first of them,
/// and after every so many more, with a little more time than they take.
const STANDSTILL: f64 = 1.01;
const PILOTS_BETWEEN_TRIES: usize = 8;
const SPARE_TIME: Duration = Duration::from_secs(1);

/// A propagation afresh ends with fewer terms than it has had. So its size is its largest commit, in rows of about so many bytes.
const ROW_BYTES: u64 = 32;

#[derive(Clone, Copy)]
struct Pilot {
    sample: Sample,
    count: Count,
}

/// What the job needs if it comes to one size.
pub struct Guess {
    /// A job with no gradient has no such figure.
    pub terms: Option<u64>,
    pub need: Prediction,
    pub disk_bytes: u64,
}

/// It neither accepts a job nor refuses one.
pub struct Extrapolation {
    /// A low, a likely and a high one.
    pub guesses: [Guess; 3],
    pub budget_bytes: u64,
    /// That of the last pilot.
    pub counted_cut_off: f64,
}

/// That of a job which can have pilots.
fn cut_off_for_pilots(job: &Job) -> Option<f64> {
    if let Job::Pauli(job) = job { job.min_coefficient.filter(|&cut_off| cut_off > 0.0) } else { None }
}

pub fn extrapolate(whole: &Job, setting: &Setting, options: &Options) -> Result<Extrapolation> {
    let (Job::Pauli(job), Some(cut_off)) = (whole, cut_off_for_pilots(whole)) else {
        return Err(usage("--estimate needs a min_coefficient above 0; leave it out to count the job"));
    };
    say(format_args!("counting the job at coarser cut-offs, for up to {} s", TIME.as_secs()));
    let pilots = run_pilots(job, cut_off, setting, options)?;
    let samples = Vec::from_iter(pilots.iter().map(|pilot| pilot.sample));
    let unknown = || budget("coarser cut-offs do not show how this job grows; leave out --estimate to count it");
    let (last, has_build) = (pilots.last().ok_or_else(unknown)?, job.additions.method != Method::Afresh);
    let counts = if last.sample.cut_off == cut_off {
        [(last.sample.size, last.count); 3]
    } else {
        let (sizes, before) = sizes_at(cut_off, &samples).zip(baseline(&samples)).ok_or_else(unknown)?;
        let sizes = sizes.map(|size| size.min(4f64.powf(job.qubits.into())).min(limits::PAULI_TERMS as f64));
        if sizes[1] == limits::PAULI_TERMS as f64 {
            return Err(budget(format!("the job is on its way to over {:.0e} terms, which none may have", sizes[1])));
        }
        let (before, sizes) = (pilots[before], sizes.map(|size| size.max(last.sample.size)));
        sizes.map(|size| (size, last.count.extrapolated(&before.count, [before.sample.size, last.sample.size, size])))
    };
    let sizer = Sizer::new(whole);
    let guesses = counts.map(|(size, count)| {
        let need = setting.need(&sizer, Some(&count), setting.processes).with_libraries();
        Guess {
            terms: has_build.then_some(size as u64),
            disk_bytes: setting.ample_disk_bytes(&sizer, Some(&count)),
            need,
        }
    });
    Ok(Extrapolation { guesses, budget_bytes: setting.budget_bytes(), counted_cut_off: last.sample.cut_off })
}

/// Until time or memory runs out, or the job itself has been counted.
fn run_pilots(job: &PauliJob, finest: f64, setting: &Setting, options: &Options) -> Result<Vec<Pilot>> {
    let unit = job.observable.iter().fold(0.0, |most, term| term.coefficient.abs().max(most));
    let doubled = |cut_off: &f64| Some(2.0 * cut_off).filter(|&coarser| coarser <= FIRST * unit);
    let cut_offs = Vec::from_iter(std::iter::successors(Some(finest), doubled));
    let (start, mut pilots, mut standstills) = (Instant::now(), Vec::<Pilot>::new(), 0);
    let time_left = || TIME.saturating_sub(start.elapsed());
    for cut_off in cut_offs.into_iter().rev() {
        let began = Instant::now();
        let Some(pilot) = run_pilot(job, cut_off, time_left(), setting, options)? else { break };
        let (took, growth) = (began.elapsed(), pilots.last().map(|before| pilot.sample.size / before.sample.size));
        pilots.push(pilot);
        if cut_off == finest || time_left() < took {
            break;
        }
        standstills = if growth.is_some_and(|growth| growth < STANDSTILL) { standstills + 1 } else { 0 };
        if standstills % PILOTS_BETWEEN_TRIES == 1
            && let Some(whole) = run_pilot(job, finest, time_left().min(2 * took + SPARE_TIME), setting, options)?
        {
            return Ok(vec![whole]);
        }
    }
    Ok(pilots)
}

/// `None` if it runs out of time or memory.
fn run_pilot(
    job: &PauliJob,
    cut_off: f64,
    time: Duration,
    setting: &Setting,
    options: &Options,
) -> Result<Option<Pilot>> {
    let (began, mut coarser) = (Instant::now(), job.clone());
    coarser.min_coefficient = Some(cut_off);
    let coarser = Job::Pauli(coarser);
    let fingerprint = coarser.fingerprint();
    let (_, payload) = PackedJob::new(coarser).into_sizer(Mode { only_counts: true, ..Mode::default() });
    let ranks = std::thread::available_parallelism().map_or(1, NonZero::get).min(RANKS) as u32;
    let launch = Launch {
        command: [launch::own_command(PILOT_ROLE), vec![(time.as_millis() + 1).to_string().into()]].concat(),
        max_restarts: 0,
        placement: Placement::OneMachine,
        ..counting_launch(ranks, MEMORY_BYTES, (payload, fingerprint), setting, options)
    };
    let mut counted = None;
    let ended = hashferry_agent::run(launch, None, |event| {
        if let hashferry_agent::Event::Counted(bytes) = event {
            counted = postcard::from_bytes::<(Count, u64)>(&bytes).ok();
        }
    });
    match (counted, ended) {
        (Some((count, terms)), _) => {
            let size =
                if job.additions.method == Method::Afresh { count.need(ranks).disk_bytes / ROW_BYTES } else { terms };
            Ok(Some(Pilot { sample: Sample { cut_off, size: size as f64 }, count }))
        }
        (None, Err(error)) if error.kind != ErrorKind::Budget && began.elapsed() < time => Err(error),
        (None, _) => Ok(None),
    }
}

/// A rank that exits after the milliseconds of its argument. Nothing says beforehand how long a pilot takes.
#[cold]
#[inline(never)]
pub fn run_pilot_rank() -> ExitCode {
    let Some(millis) = std::env::args().nth(2).and_then(|text| text.parse().ok()) else { return ExitCode::from(2) };
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(millis));
        std::process::exit(1)
    });
    hashferry_workloads::run_rank()
}
