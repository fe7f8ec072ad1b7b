//! From the options to a running job.

use std::ffi::OsString;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use hashferry_agent::{DefaultFolder, Event, Launch, OWN_PROGRAM, Outcome, Pace, Placement};
use rustix::process::{Signal, getpid, kill_process};

use crate::args::{CommitOptions, Options};
use crate::cluster::{Cluster, OtherInput};
use crate::display::{self, Monitor};
use crate::error::{Error, ErrorKind, Result, failed, usage};
use crate::input;

/// This binary, in one of its hidden roles.
pub fn own_command(role: &str) -> Vec<OsString> {
    vec![OWN_PROGRAM.into(), role.into()]
}

/// Call it first: reading a job or finding the hosts can take long, and a batch system's warning may come meanwhile.
pub fn heed_signals() -> Result<()> {
    hashferry_agent::exit_on_early_signals().map_err(|error| failed(format!("cannot handle signals: {error}")))?;
    // Watching the first file takes a thread.
    hashferry_agent::prepare_for_limits();
    Ok(())
}

/// `--timeout`, or its default.
pub fn timeout(options: &Options) -> Duration {
    options.commits.timeout.unwrap_or(Launch::TIMEOUT)
}

/// A token for one option must not lend its weight to the other, which a script may have kept.
fn token(commits: &CommitOptions) -> Result<Option<String>> {
    match (&commits.accept_loss, &commits.take_over) {
        (Some(one), Some(other)) if one != other => Err(usage(
            "--accept-loss and --take-over have different tokens; give only the one that the job has asked for",
        )),
        (one, other) => Ok(one.clone().or(other.clone()).flatten()),
    }
}

/// A launch, and this host's part in telling the user about it.
pub struct Launcher {
    pub launch: Launch,
    /// This host's number.
    pub machine: u16,
    /// Unless this is the first host.
    pub other_input: Option<OtherInput>,
    json: bool,
}

impl Launcher {
    pub fn new(options: &Options, cluster: &Cluster<'_>, command: Vec<OsString>, identity: [u8; 32]) -> Result<Self> {
        let (commits, defaults) = (&options.commits, Launch::new(command, options.processes, identity));
        let launch = Launch {
            dir: commits.dir.clone(),
            memory_bytes: options.memory,
            given_bytes: options.memory,
            timeout: timeout(options),
            max_restarts: commits.max_restarts.unwrap_or(defaults.max_restarts),
            wait_for_hosts: options.cluster.wait_for_hosts,
            pace: if commits.no_commit {
                Pace::Never
            } else {
                Pace::of_commits(commits.commit_every, commits.commit_interval)
            },
            placement: cluster.placement()?,
            arrangement: cluster.arrangement.clone(),
            shared_storage: commits.shared_storage,
            trusts_group: commits.trust_group,
            tcp_only: options.cluster.tcp,
            interfaces: cluster.interfaces(),
            cores_per_rank: options.cluster.cores_per_rank,
            bind: options.cluster.bind,
            accept_loss: commits.accept_loss.is_some(),
            take_over: commits.take_over.is_some(),
            token: token(commits)?,
            resize: commits.resize,
            is_allotted: cluster.is_allotted(),
            shares_log: cluster.shares_log(),
            trace: options.trace.clone(),
            entrance: cluster.is_served.then(|| cluster.entrance()).transpose()?,
            ..defaults
        };
        let machine = if let Placement::Hosts(hosts) = &launch.placement { hosts.machine } else { 0 };
        // A mistake in the path should not show only when the job is over.
        if let (Some(path), 0) = (&launch.trace, machine) {
            let _watch = input::watch(path, launch.timeout);
            hashferry_agent::check_trace_file(path)
                .map_err(|error| usage(format!("cannot write the trace to {}: {error}", path.display())))?;
        }
        hashferry_agent::prepare_for_limits();
        hashferry_agent::make_room_for_files(&launch);
        let launch = Launch { inquirer: options.metrics.map(crate::metrics::serve).transpose()?, ..launch };
        Ok(Self { launch, machine, other_input: None, json: options.json })
    }

    /// Takes up the job's present hosts, which means joining them under `--join`. Call it once the launch has its inputs.
    pub fn settle_hosts(&mut self, cluster: &mut Cluster<'_>, takes_requests: bool) -> Result<()> {
        let list =
            hashferry_agent::settle_hosts(&mut self.launch, takes_requests, cluster.application(), display::say)?;
        if let (Some(list), Placement::Hosts(hosts)) = (list, &self.launch.placement) {
            cluster.take_list(&list, hosts.machine);
            (self.machine, self.launch.interfaces) = (hosts.machine, cluster.interfaces());
        }
        Ok(())
    }

    /// Runs the job and shows its progress. It stops at once if `observe` fails, or a rank's line cannot be printed,
    /// so that no more work is committed whose output is lost.
    pub fn run(
        self,
        requests: Option<Receiver<Vec<u8>>>,
        mut observe: impl FnMut(&Event) -> Result<()>,
    ) -> Result<Finished> {
        let shares_log = self.launch.shares_log;
        let mut monitor = Monitor::new(shares_log.then_some(self.machine), self.json || requests.is_some());
        monitor.shared_outlook = self.launch.outlook.clone();
        let mut loss = None;
        let ended = hashferry_agent::run(self.launch, requests, |event| {
            monitor.show(&event);
            if let Some(error) = monitor.aside(|| observe(&event)).err().or(monitor.loss.take())
                && loss.is_none()
            {
                loss = Some(error);
                interrupt();
            }
        });
        let mut error = match (ended, loss) {
            (Ok((mut outcome, folder)), None) => {
                self.other_input.map_or(Ok(()), |input| input.check(outcome.intake))?;
                let is_printer = !shares_log || outcome.first_machine.is_none_or(|first| first == self.machine);
                return Ok(Finished { damage: outcome.damage.take(), outcome: is_printer.then_some(outcome), folder });
            }
            (Ok((_, folder)), Some(loss)) => Error { dir: folder.map(DefaultFolder::keep), ..loss },
            (Err(error), Some(loss)) => Error { dir: error.dir, ..loss },
            // `mpirun` and `srun` may kill all tasks if one fails. They take the job's status from the others.
            (Err(error), None) if error.kind == ErrorKind::Drained && shares_log => {
                display::say(error);
                return Ok(Finished { outcome: None, folder: None, damage: None });
            }
            (Err(error), None) => error,
        };
        // Every host has the same to say. Two say it, since one of them may be the culprit.
        if monitor.place_in_log() > 1 && error.kind == ErrorKind::Resumable {
            (error.message, error.dir) = (String::new(), None);
        }
        Err(error)
    }
}

/// A job that has run to its end, and whose result is yet to be printed.
pub struct Finished {
    /// `None` on a host that leaves the result to another.
    outcome: Option<Outcome>,
    folder: Option<DefaultFolder>,
    /// See [`Outcome::damage`].
    damage: Option<String>,
}

impl Finished {
    /// The default folder is removed only if `print` succeeds, and all that was printed has arrived.
    pub fn deliver(self, print: impl FnOnce(Option<Outcome>) -> Result<()>) -> Result<()> {
        let printed = print(self.outcome).and_then(|()| display::finish_printing());
        printed.map_err(|error| Error { dir: self.folder.map(DefaultFolder::keep), ..error })?;
        self.damage.map_or(Ok(()), |damage| Err(crate::error::failed(damage)))
    }
}

/// Stops the job as Ctrl-C does.
pub fn interrupt() {
    let _ = kill_process(getpid(), Signal::INT);
}
