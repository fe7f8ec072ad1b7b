//! `hashferry ask`: the lines of `--points`, for a job that serves.

use hashferry_agent::{Event, Launch, RecapSource, Service};
use hashferry_workloads::Job;
use serde::Serialize;

use super::points::Server;
use crate::args::Ask;
use crate::display::{finish_printing, print_json, say};
use crate::error::{Result, usage};
use crate::{cluster, input};

#[derive(Serialize)]
struct Summary {
    lines: u64,
}

pub fn ask(arguments: &Ask) -> Result<()> {
    if input::is_standard(&arguments.job) {
        return Err(usage("the job and the points cannot both come from standard input"));
    }
    let timeout = arguments.timeout.unwrap_or(Launch::TIMEOUT);
    let (hosts, port, secret) = cluster::way_to_job(&arguments.call, timeout)?;
    let job = input::job(&arguments.job, None)?;
    let service = Service {
        hosts,
        port,
        secret,
        identity: job.fingerprint(),
        timeout,
        lines: RecapSource::default(),
        is_read: hashferry_workloads::pauli::Dialogue::is_read,
    };
    let Job::Pauli(job) = job else {
        return Err(usage(format!("`ask` needs a pauli job, which {} is not", arguments.job.display())));
    };
    let (server, requests) = Server::share(job, timeout, service.lines.clone())?;
    let asked = hashferry_agent::ask(service, requests, |event| match event {
        Event::Notice(notice) => {
            say(notice);
            Ok(())
        }
        event => server.observe(&event),
    });
    asked.map_err(|error| server.explain(error))?;
    let lines = server.lines();
    server.finish()?;
    if arguments.json {
        print_json(&Summary { lines })?;
    }
    finish_printing()
}
