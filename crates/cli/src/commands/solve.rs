//! `hashferry solve`.

use std::path::Path;
use std::time::Instant;

use hashferry_agent::{Barrier, DefaultFolder, DiskWatch, Event, Rebuild};
use hashferry_workloads::job::{Fit, Method};
use hashferry_workloads::{Answer, Job, Mode};
use serde::Serialize;

use super::points::Server;
use crate::args::Solve;
use crate::cluster::Cluster;
use crate::display::{Report, Results, Seconds, Series, Table, Usage, is_unread, print, print_json, say};
use crate::error::{Error, ErrorKind, Result, failed, usage};
use crate::fit::{Admission, PackedJob, SavedCount, Setting};
use crate::launch::{self, Launcher};
use crate::{RANK_ROLE, input, invocation};

#[derive(Serialize)]
struct Solved {
    #[serde(flatten)]
    results: Results,
    seconds: Seconds,
    #[serde(flatten)]
    usage: Usage,
}

impl Report for Solved {
    fn add_rows(&self, table: &mut Table) {
        self.results.add_rows(table);
        self.seconds.add_rows(table);
        self.usage.add_rows(table);
    }
}

pub fn solve(arguments: &Solve) -> Result<()> {
    let (launched, options) = (Instant::now(), &arguments.options);
    let job = read_job(arguments)?;
    let mut cluster = Cluster::new(options)?;
    cluster.is_served = arguments.serve;
    let mut launcher = Launcher::new(options, &cluster, launch::own_command(RANK_ROLE), job.fingerprint())?;
    launcher.launch.settings = job.launch_settings();
    launcher.settle_hosts(&mut cluster, arguments.takes_lines())?;
    let mode = Mode { serve: arguments.takes_lines(), ..Mode::default() };
    launcher.launch.rebuild = match &job {
        Job::Pauli(job) if mode.serve && job.additions.method == Method::Afresh => Rebuild::WithRecap,
        _ if mode.serve => Rebuild::Always,
        _ => Rebuild::IfQuick,
    };
    let watch = DiskWatch::over_folder(&launcher.launch);
    let saved = SavedCount::new(&job, arguments.count.as_deref(), options);
    drop(watch);
    if launcher.launch.rebuild == Rebuild::WithRecap {
        launcher.launch.barred_by = Some(Barrier::key(&launcher.launch.identity));
    }
    let (server, requests) = Server::start(arguments, &job, &cluster, &mut launcher)?.unzip();
    if launcher.machine > 0 {
        check_has_no_driver(arguments, &cluster, &launcher)?;
        launcher.other_input = arguments.points.as_deref().map(|path| cluster.other_input(Some(path))).transpose()?;
    }
    let timeout = launcher.launch.timeout;
    launcher.launch.invocation = invocation::digest(arguments.points.as_deref(), timeout);
    // All that such a job saves leads to its result.
    let work = (!mode.serve).then(|| blake3::keyed_hash(&job.fingerprint(), &job.settings()).into());
    let mut series = Series::new(&job, arguments);
    let mut job = PackedJob::new(job);
    job.is_served = mode.serve;
    let watch = DiskWatch::over_folder(&launcher.launch);
    let setting = Setting::new(&job, options, &cluster).beside_old_commit(options, true);
    drop(watch);
    let mut admission = Admission::begin(job, mode, setting, saved, &mut launcher.launch)?;

    let (mut loading, mut port) = (None, launcher.launch.entrance.as_ref().map(|entrance| entrance.port));
    let finished = launcher.run(requests, |event| {
        if let Some(port) = port.take_if(|_| matches!(event, Event::Serving(_))) {
            say(format_args!("serving clients at port {port}"));
        }
        if let Event::Started { .. } = event {
            loading.get_or_insert(launched.elapsed().as_secs_f64());
        }
        admission.observe(event);
        series.iter_mut().for_each(|series| series.observe(event));
        server.as_ref().map_or(Ok(()), |server| server.observe(event))
    });
    let explain = |error| server.iter().fold(admission.explain(error), |error, server| server.explain(error));
    let salvage = |error| series.iter().fold(error, |error, series| series.salvage(error));
    let finished = finished.map_err(explain).map_err(salvage).map_err(|error| clear_up_after_driver(arguments, error));
    if let (Err(Error { kind: ErrorKind::Budget | ErrorKind::Limit, dir: Some(dir), .. }), Some(work), None) =
        (&finished, &work, &options.commits.dir)
    {
        DefaultFolder::note_refusal(dir, work, timeout);
    }
    let delivered = finished?.deliver(|outcome| {
        let error_seconds = server.map_or(Ok(None), Server::finish)?;
        let Some(mut outcome) = outcome else { return Ok(()) };

        let mut answer = decode(&outcome.result.take().unwrap_or_default())?;
        answer.error_seconds = answer.error_seconds.or(error_seconds);
        warn_of_missed_tolerance(arguments, &answer);
        let solved = Solved {
            results: Results::new(&answer, &[])?,
            seconds: Seconds::new(answer, loading.unwrap_or(0.0), launched),
            usage: Usage::new(&outcome, options.processes),
        };
        if options.json {
            return print_json(&solved);
        }
        if arguments.points.is_some() {
            say(format_args!("finished\n{}", solved.text(false)));
            return Ok(());
        }
        print(solved.text(false))
    });
    delivered.map_err(|error| clear_up_after_driver(arguments, error))?;
    for dir in work.iter().flat_map(|work| DefaultFolder::remove_refused(work, timeout)) {
        say(format_args!("removed {}, which a refusal of this job had left", dir.display()));
    }
    Ok(())
}

fn warn_of_missed_tolerance(arguments: &Solve, answer: &Answer) {
    let error = answer.ladder.as_ref().and_then(|ladder| ladder.rungs.last()?.estimate?.error);
    if let Some(tolerance) = arguments.tolerance.filter(|tolerance| error.is_none_or(|error| error > *tolerance)) {
        say(format_args!("warning: the tolerance of {tolerance:e} was not reached; the result says what limited it"));
    }
}

/// For a host other than the first. Python would wait there for answers that never come.
fn check_has_no_driver(arguments: &Solve, cluster: &Cluster<'_>, launcher: &Launcher) -> Result<()> {
    let is_served = arguments.points.is_some();
    if !arguments.tidy || !(is_served || cluster.shares_log()) {
        return Ok(());
    }
    let error = usage(format!(
        "this is host {} of a job on {} hosts, and only host 0 answers Python. If each task is a job of its own, give \
         machines=1. If not, run `hashferry solve` on the other hosts",
        launcher.machine,
        cluster.hosts()
    ));
    hashferry_agent::tell_refusal(&launcher.launch, is_served, &error);
    Err(error)
}

fn read_job(arguments: &Solve) -> Result<Job> {
    let mut job = input::job(&arguments.job, Some(launch::timeout(&arguments.options)))?;
    if arguments.takes_lines() && !matches!(job, Job::Pauli(_)) {
        let option = if arguments.serve { "--serve" } else { "--points" };
        return Err(usage(format!("{option} needs a pauli job, which {} is not", arguments.job.display())));
    }
    if arguments.estimate || arguments.tolerance.is_some() {
        let (option, file) = (if arguments.estimate { "--estimate" } else { "--tolerance" }, arguments.job.display());
        match &mut job {
            Job::Pauli(job) if job.additions.errors.are_wanted => job.additions.errors.are_estimated = true,
            Job::Pauli(_) => return Err(usage(format!("{option} needs the errors, and {file} has \"errors\": false"))),
            Job::Synthetic(_) => return Err(usage(format!("{option} needs a pauli job, which {file} is not"))),
        }
    }
    if arguments.fit {
        let Job::Pauli(job) = &mut job else {
            return Err(usage(format!("--fit needs a pauli job, which {} is not", arguments.job.display())));
        };
        if job.additions.max_terms.is_some() {
            let file = arguments.job.display();
            return Err(usage(format!("--fit and the \"max_terms\" of {file} both choose the cut-off; leave one out")));
        }
        let tolerance = arguments.tolerance;
        if tolerance.is_some_and(|tolerance| !(tolerance > 0.0 && tolerance.is_finite())) {
            return Err(usage("--tolerance must be finite and above 0"));
        }
        job.additions.fit = Some(Fit { seconds: arguments.within.map(|time| time.as_secs_f64()), tolerance });
    }
    Ok(job)
}

/// A driver that has died has taken the log with it, so nobody can learn the default folder's name. One that catches
/// a refusal tries another job, and would leave a folder each time. But grown steps stay, and the next launch names them.
fn clear_up_after_driver(arguments: &Solve, mut error: Error) -> Error {
    let has_driver = arguments.tidy || arguments.points.as_deref() == Some(Path::new("-"));
    let is_driven = has_driver && arguments.options.commits.dir.is_none();
    let is_unwanted = match error.kind {
        ErrorKind::Resumable | ErrorKind::Failed if error.dir.as_deref().is_some_and(Barrier::is_any_in) => false,
        kind => is_unread() || (arguments.tidy && kind != ErrorKind::Resumable),
    };
    error.dir.take_if(|_| is_driven && is_unwanted).inspect(|dir| DefaultFolder::remove(dir));
    error
}

/// What rank 0 published.
pub fn decode(bytes: &[u8]) -> Result<Answer> {
    postcard::from_bytes(bytes).map_err(|error| failed(format!("rank 0 gave no readable answer: {error}")))
}
