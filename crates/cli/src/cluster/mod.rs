//! Which machines a job runs on, which of them this is, and the secret that they share.

mod host_file;
mod joining;
mod names;
mod other_input;
mod starter;

use std::cell::OnceCell;
use std::collections::HashSet;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use hashferry_agent::{Arrangement, Entrance, ErrorKind, Hosts, Placement, blame, is_own, resolve_all};
use hashferry_control::Secret;
use hashferry_control::env::SECRET as SECRET_VARIABLE;

use crate::args::{CallOptions, Options};
use crate::error::{Result, usage};
use crate::{AGENT_ROLE, input, launch, limits};
pub use other_input::{OtherInput, whole_intake};
use starter::Task;

use self::host_file::HostFile;

/// The machines that the options and the environment name.
pub struct Cluster<'a> {
    options: &'a Options,
    /// Empty if the job stays on this host.
    names: Vec<String>,
    /// Hosts that a host file keeps out of the job.
    left_out: HashSet<String>,
    pub arrangement: Arrangement,
    task: Option<Task>,
    /// This host's number, if the names are Slurm's.
    node: Option<usize>,
    /// Clients are to call it, so even one host listens under its name.
    pub is_served: bool,
    /// Its file may be a pipe, which can be read only once.
    secret: OnceCell<Secret>,
}

impl<'a> Cluster<'a> {
    pub fn new(options: &'a Options) -> Result<Self> {
        let given = &options.cluster;
        let task = Task::find().filter(|_| given.machines.is_none());
        let (mut node, mut left_out) = (None, HashSet::new());
        let mut arrangement = Arrangement { racks: Vec::new(), spares: given.spares.unwrap_or(0) };
        let listed = listed_hosts(given.hosts.as_deref(), given.hostfile.as_deref(), launch::timeout(options))?;
        let names = if let Some(file) = listed {
            (left_out, arrangement.racks) = (file.left_out, file.racks);
            file.names
        } else if let Some((list, number)) = task.as_ref().and_then(Task::nodes) {
            node = Some(number);
            names::from_list(&list).map_err(|cause| usage(format!("the node list from Slurm: {cause}")))?
        } else {
            Vec::new()
        };
        let cluster =
            Self { options, names, left_out, arrangement, task, node, is_served: false, secret: OnceCell::new() };
        if given.join.is_some() {
            cluster.check_contacts()?
        } else {
            cluster.check()?
        }
        Ok(cluster)
    }

    fn check(&self) -> Result<()> {
        let (hosts, machines, processes) = (self.hosts(), self.machines(), self.options.processes);
        if let Some(task @ Task { starter, .. }) = &self.task
            && let Some(count) = task.count_unless(hosts as usize)
        {
            let remedy = if self.names.is_empty() { "name the hosts with --hosts" } else { "start one task a host" };
            return Err(usage(format!(
                "{starter} started {count} tasks for a job on {hosts} host(s): {remedy}. hashferry starts the \
                 processes itself. If each task is a job of its own, say --machines 1"
            )));
        }
        self.check_machine()?;
        if self.options.cluster.wait_for_hosts.is_some() && self.names.is_empty() {
            return Err(usage(
                "--wait-for-hosts needs --hosts or --hostfile, with the name by which others call this host",
            ));
        }
        let spares = u32::from(self.arrangement.spares);
        if spares >= machines {
            return Err(usage(format!("--spares {spares} leaves none of the {machines} machine(s) to run the job")));
        }
        let machines = machines - spares;
        // Hosts that have joined may outnumber the processes.
        let has_run_so = |dir| {
            let _watch = input::watch(dir, launch::timeout(self.options));
            hashferry_agent::committed_size(dir)
                .is_some_and(|(then, most)| then == processes && machines <= most.into())
        };
        if machines > processes && !self.options.commits.dir.as_deref().is_some_and(has_run_so) {
            return Err(usage(format!("-n {processes} leaves some of the {machines} machines without a process")));
        }
        Ok(())
    }

    fn check_machine(&self) -> Result<()> {
        let hosts = self.hosts();
        let beyond = self.options.cluster.machine.filter(|&machine| u32::from(machine) >= hosts);
        beyond.map_or(Ok(()), |machine| {
            Err(usage(format!("--machine {machine} is out of range: the job has {hosts} host(s), from 0")))
        })
    }

    /// Real hosts, which have their own memory and disk.
    pub fn hosts(&self) -> u32 {
        self.names.len().max(1) as u32
    }

    /// Agents.
    pub fn machines(&self) -> u32 {
        self.options.cluster.machines.map_or(self.hosts(), u32::from)
    }

    /// Whether others may call this host, even if it is the only one.
    fn is_called(&self) -> bool {
        let given = &self.options.cluster;
        given.join.is_some()
            || given.wait_for_hosts.is_some()
            || (self.is_served && (!self.names.is_empty() || given.listen.is_some()))
    }

    /// Whether the hosts are those of a scheduler's allocation.
    pub fn is_allotted(&self) -> bool {
        self.node.is_some()
    }

    /// A job that stays on one host stays on loopback.
    pub fn interfaces(&self) -> Vec<String> {
        let has_peers = self.hosts() > 1 || (self.is_called() && self.options.cluster.machines.is_none());
        self.options.cluster.interface.iter().filter(|_| has_peers).map(|name| name.trim().to_owned()).collect()
    }

    /// Whether all hosts write to one log, so that most should keep quiet. One that joins has been started apart.
    pub fn shares_log(&self) -> bool {
        self.task.is_some() && self.options.cluster.join.is_none()
    }

    /// For the first host: why it has no standard input, with a remedy. A starter gives its own to task 0, wherever that is.
    pub fn why_no_input(&self) -> Option<String> {
        let device = |path| std::fs::metadata(path).map(|file| file.rdev()).ok();
        let Task { starter, number, .. } = self.task.as_ref()?;
        (*number > 0 && device("/dev/stdin") == device("/dev/null")).then(|| {
            format!(
                "the first host of the list, {}, is task {number}, to which {starter} gives no input: list the host \
                 that runs {starter} first",
                self.names[0]
            )
        })
    }

    /// For the other hosts: their `points`, or with none their standard input.
    pub fn other_input(&self, points: Option<&Path>) -> Result<OtherInput> {
        let is_copy = self.task.as_ref().is_some_and(Task::has_copy_of_input);
        OtherInput::open(points, is_copy, launch::timeout(self.options))
            .map_err(|error| blame("cannot read this host's input", &error, ErrorKind::Failed))
    }

    pub fn placement(&self) -> Result<Placement> {
        self.check_is_not_left_out()?;
        let (listen, is_joining) = (self.options.cluster.listen, self.options.cluster.join.is_some());
        Ok(match self.options.cluster.machines {
            Some(count) => Placement::Machines { count, agent_command: launch::own_command(AGENT_ROLE) },
            None if self.hosts() == 1 && !self.is_called() => Placement::OneMachine,
            None => Placement::Hosts(Hosts {
                secret: self.entrance()?.secret,
                machine: if self.hosts() == 1 || is_joining { 0 } else { self.machine()? as u16 },
                port: self.port(),
                listen: listen.map(|at| SocketAddr::new(at.ip(), if at.port() == 0 { self.port() } else { at.port() })),
                names: if self.names.is_empty() { vec![own_name()] } else { self.names.clone() },
                rack: self.task.as_ref().filter(|_| self.arrangement.racks.is_empty()).and_then(Task::rack),
            }),
        })
    }

    /// With one host left in the file, the job would otherwise run here.
    fn check_is_not_left_out(&self) -> Result<()> {
        let own_name = own_name();
        let is_here = |name: &String| same_host(name, &own_name);
        if self.options.cluster.machine.is_none()
            && self.left_out.iter().any(is_here)
            && !self.names.iter().any(is_here)
        {
            return Err(usage(format!(
                "the host file leaves this host ({own_name}) out: run the command on the others"
            )));
        }
        Ok(())
    }

    fn machine(&self) -> Result<usize> {
        if let Some(machine) = self.machine_by_name() {
            return Ok(machine);
        }
        let (own_name, timeout) = (own_name(), launch::timeout(self.options));
        // A starter need not follow the order of the list: Open MPI gives task 0 to its own host.
        self.machine_by_address(timeout).or_else(|why| {
            self.task.as_ref().map(|task| task.number).ok_or_else(|| {
                usage(format!("cannot tell which of the hosts this one ({own_name}) is{why}: say so with --machine"))
            })
        })
    }

    fn machine_by_name(&self) -> Option<usize> {
        let own_name = own_name();
        let named = |test: &dyn Fn(&str) -> bool| only(self.names.iter().map(|name| test(name)));
        let by_name = || named(&|name| name == own_name).or_else(|| named(&|name| same_host(name, &own_name)));
        self.options.cluster.machine.map(usize::from).or(self.node).or_else(by_name)
    }

    /// Names may appear late, so they get some `patience`. The error adds to a message.
    fn machine_by_address(&self, patience: Duration) -> std::result::Result<usize, String> {
        let (began, timeout) = (Instant::now(), launch::timeout(self.options));
        loop {
            let found = resolve_all(self.names.clone(), timeout);
            let having = |wanted: fn(&[IpAddr]) -> bool| found.iter().map(move |ips| ips.as_deref().is_ok_and(wanted));
            let has_any = having(|ips| ips.iter().copied().any(is_own));
            // Every name may include a private address that all hosts have.
            if let Some(machine) = only(has_any).or_else(|| only(having(|ips| ips.iter().copied().all(is_own)))) {
                return Ok(machine);
            }
            match found.iter().find_map(|ips| ips.as_ref().err()) {
                None => return Err(String::new()),
                Some(error) if began.elapsed() >= patience => return Err(format!(" ({error})")),
                Some(_) => std::thread::sleep(limits::LOOKUP_PAUSE),
            }
        }
    }

    fn port(&self) -> u16 {
        self.options.cluster.port.unwrap_or_else(starter::default_port)
    }

    pub fn entrance(&self) -> Result<Entrance> {
        let secret = self.secret.get().cloned();
        let read = || self::secret(self.options.cluster.secret_file.as_deref(), launch::timeout(self.options));
        let secret = secret.map_or_else(read, Ok)?;
        Ok(Entrance { port: self.port(), secret: self.secret.get_or_init(|| secret).clone() })
    }
}

/// The hosts, the port and the secret by which a running job is called.
pub fn way_to_job(options: &CallOptions, timeout: Duration) -> Result<(Vec<String>, u16, Secret)> {
    let listed = listed_hosts(options.hosts.as_deref(), options.hostfile.as_deref(), timeout)?;
    let hosts = listed.map_or_else(|| vec!["127.0.0.1".into()], |listed| listed.names);
    Ok((hosts, options.port.unwrap_or(starter::DEFAULT_PORT), secret(options.secret_file.as_deref(), timeout)?))
}

/// Those of `--hosts` or `--hostfile`, if either is given.
fn listed_hosts(list: Option<&str>, path: Option<&Path>, timeout: Duration) -> Result<Option<HostFile>> {
    if let Some(list) = list {
        let names = names::from_list(list).map_err(|cause| usage(format!("--hosts: {cause}")))?;
        return Ok(Some(HostFile { names, left_out: HashSet::new(), racks: Vec::new() }));
    }
    let Some(path) = path else { return Ok(None) };
    let text = String::from_utf8(input::small_file(path, timeout)?);
    let text = text.map_err(|_| "the text is not UTF-8; save it in that encoding".to_string());
    let file = text.and_then(|text| host_file::read(&text));
    file.map(Some).map_err(|cause| usage(format!("{}: {cause}", path.display())))
}

/// From this file, or else from the environment.
fn secret(path: Option<&Path>, timeout: Duration) -> Result<Secret> {
    let (source, bytes) = match (path, std::env::var_os(SECRET_VARIABLE)) {
        (Some(path), _) => (path.display().to_string(), input::small_file(path, timeout)?),
        (None, Some(text)) => (SECRET_VARIABLE.into(), text.into_vec()),
        (None, None) => {
            return Err(usage(format!(
                "a job on several hosts, or with clients, needs a secret: give each the same --secret-file, or the \
                 same {SECRET_VARIABLE}. To make one: (umask 077; head -c 32 /dev/urandom | base64 > secret)"
            )));
        }
    };
    match bytes.trim_ascii() {
        text if text.len() >= limits::SECRET_MIN_BYTES => Ok(Secret::from_text(text)),
        _ => Err(usage(format!("the secret in {source} is shorter than {} bytes", limits::SECRET_MIN_BYTES))),
    }
}

/// The number of the one host that has passed a test.
fn only(passes: impl Iterator<Item = bool>) -> Option<usize> {
    let mut passing = passes.enumerate().filter(|(_, passes)| *passes).map(|(number, _)| number);
    passing.next().filter(|_| passing.next().is_none())
}

fn own_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().to_ascii_lowercase()
}

/// Whether two names differ at most in their domain.
fn same_host(listed: &str, own: &str) -> bool {
    listed.parse::<IpAddr>().is_err() && listed.split('.').next() == own.split('.').next()
}
