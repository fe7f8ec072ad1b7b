//! `hashferry solve`.

use std::time::Instant;

use hashferry_agent::{Event, State};
use hashferry_workloads::{Answer, Mode};
use serde::Serialize;

use super::points::Server;
use crate::args::{Options, Solve};
use crate::cluster::Cluster;
use crate::display::{Report, Results, Seconds, Table, Usage, print, say};
use crate::error::{Result, failed};
use crate::fit::{Fit, Setting};
use crate::launch::{self, Launcher};
use crate::{RANK_ROLE, input};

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
    let job = input::job(&arguments.job)?;
    let cluster = Cluster::new(options)?;
    let mut launcher = Launcher::new(options, &cluster, launch::own_command(RANK_ROLE)?, job.fingerprint())?;
    let (server, requests) = Server::start(arguments, &job, launcher.machine)?.unzip();
    let mut mode = Mode { serve: arguments.points.is_some(), ..Mode::default() };
    if !is_finished(options) {
        let fit = Fit::apart(&job, &Setting::new(options, &cluster, false))?;
        fit.verdict()?;
        (mode.is_on_trial, mode.effort) = (fit.prediction.is_lower_bound, fit.effort);
    }
    launcher.launch.payload = hashferry_workloads::payload(&job, mode);
    drop(job);

    let mut loading = None;
    let outcome = launcher.run(requests, |event| {
        if let Event::Started { .. } = event {
            loading.get_or_insert(launched.elapsed().as_secs_f64());
        }
        server.iter().for_each(|server| server.observe(event));
    })?;
    server.map_or(Ok(()), Server::finish)?;
    let Some(outcome) = outcome else { return Ok(()) };

    let answer = decode(outcome.result.as_deref().unwrap_or_default())?;
    let solved = Solved {
        results: Results::new(&answer, &[])?,
        seconds: Seconds::new(answer, loading.unwrap_or(0.0), launched),
        usage: Usage::new(&outcome, options.processes, cluster.machines()),
    };
    if arguments.points.is_some() && !options.json {
        say(format_args!("finished\n{}", solved.text(false)));
        return Ok(());
    }
    print(solved.text(options.json))
}

/// Sizing a job can cost as much as building it. One that is already built grows no more, and if it does not fit this
/// launch, its ranks say so as they load it.
fn is_finished(options: &Options) -> bool {
    let dir = options.commits.dir.as_deref().filter(|_| !options.commits.no_commit);
    let status = dir.and_then(|dir| hashferry_agent::glance(dir).ok());
    status.is_some_and(|status| status.state == State::Finished && status.processes == options.processes)
}

/// What rank 0 published.
pub fn decode(bytes: &[u8]) -> Result<Answer> {
    postcard::from_bytes(bytes).map_err(|error| failed(format!("rank 0 gave no readable answer: {error}")))
}
