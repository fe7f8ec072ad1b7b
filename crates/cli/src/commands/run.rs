//! `hashferry run`.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Instant;

use hashferry_agent::{Barrier, DiskWatch, Inputs, Outcome};
use hashferry_control::Listing;
use serde::Serialize;

use crate::args::{FileOptions, Options, Run};
use crate::cluster::Cluster;
use crate::display::{Report, Table, Usage, print, print_bytes, say};
use crate::error::Result;
use crate::launch::Launcher;

#[derive(Serialize)]
struct Finished {
    /// What rank 0 published, if that is text.
    result: Option<String>,
    /// Otherwise its bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    result_bytes: Option<Vec<u8>>,
    seconds: Seconds,
    #[serde(flatten)]
    usage: Usage,
}

#[derive(Serialize)]
struct Seconds {
    total: f64,
}

impl Report for Finished {
    fn add_rows(&self, table: &mut Table) {
        table.row("seconds", format_args!("{:.3}", self.seconds.total));
        self.usage.add_rows(table);
    }
}

pub fn run(Run { command, accept_changes, files, options }: &Run) -> Result<()> {
    let launched = Instant::now();
    let mut cluster = Cluster::new(options)?;
    let mut launcher = Launcher::new(options, &cluster, command.clone(), identity(command))?;
    let FileOptions { input: inputs, host_input: host_inputs, output: outputs, env, inputs_named } = files.clone();
    let watch = DiskWatch::over_inputs(launcher.launch.timeout);
    let mut inputs = Inputs::find(
        Some(&command[0]),
        &command[1..],
        Listing { env, inputs, host_inputs, outputs },
        launcher.launch.dir.as_deref(),
    )?;
    if inputs_named {
        inputs.take_for_all()?;
    }
    drop(watch);
    inputs.withheld_stdin = (launcher.machine == 0).then(|| cluster.why_no_input()).flatten();
    (launcher.launch.inputs, launcher.launch.accept_changes) = (Some(inputs.into()), *accept_changes);
    launcher.settle_hosts(&mut cluster, false)?;
    launcher.other_input = (launcher.machine > 0).then(|| cluster.other_input(None)).transpose()?;
    launcher.launch.barred_by = Some(Barrier::key(&launcher.launch.identity));
    let finished = launcher.run(None, |_| Ok(()))?;
    finished.deliver(|outcome| outcome.map_or(Ok(()), |outcome| show(&outcome, options, launched)))
}

fn show(outcome: &Outcome, options: &Options, launched: Instant) -> Result<()> {
    let (result, result_bytes) = match outcome.result.clone().map(String::from_utf8).transpose() {
        Ok(text) => (text, None),
        Err(error) => (None, Some(error.into_bytes())),
    };
    let finished = Finished {
        result,
        result_bytes,
        seconds: Seconds { total: launched.elapsed().as_secs_f64() },
        usage: Usage::new(outcome, options.processes),
    };
    if options.json {
        return print(finished.text(true));
    }
    // Standard output is the solver's.
    match (&finished.result, &outcome.result) {
        (Some(text), _) => print(text.strip_suffix('\n').unwrap_or(text))?,
        (None, Some(bytes)) => print_bytes(bytes)?,
        (None, None) => {}
    }
    say(format_args!("finished\n{}", finished.text(false)));
    Ok(())
}

/// The program's name and its arguments. Its folder is left out, since that may differ between hosts.
fn identity(command: &[OsString]) -> [u8; 32] {
    let program = Path::new(&command[0]).file_name().unwrap_or_default();
    let words: Vec<_> =
        [program.as_bytes()].into_iter().chain(command[1..].iter().map(|word| word.as_bytes())).collect();
    blake3::derive_key("hashferry run", &words.join(&0))
}
