//! The commands and their options. The comments here are the help text.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::builder::PossibleValuesParser;
use clap::{Args, Parser, Subcommand, value_parser};
use hashferry_control::MAX_PROCESSES;
use hashferry_workloads::job::named;

use crate::limits;

const EXIT_STATUS: &str = "Exit status: 0 success, 2 bad job or usage, 3 does not fit, 75 stopped and resumable, \
                           1 anything else.";

/// Runs hash-partitioned solvers on one machine or a cluster, with durable commits and a memory budget.
#[derive(Parser)]
#[command(name = "hashferry", version, after_help = EXIT_STATUS, max_term_width = 120)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Solve a job file on P processes
    Solve(Solve),
    /// Have a job that serves answer the lines of standard input, as --points does
    Ask(Ask),
    /// Run your own solver on P processes
    Run(Run),
    /// Run one rank of a solver that joins inside MPI, and record the files that it opens
    Watch(Watch),
    /// Check that your solver saves all it needs, by restarting it at every safe point
    TestResume(TestResume),
    /// Solve a job file in one plain process, to check results against
    Reference(Reference),
    /// Predict a job's memory, disk and links, and say whether it fits
    Plan(Plan),
    /// Show a job from its folder, or a running one from any machine that has its secret
    Status(Status),
    /// Have a running job go on without this host
    Drain(Drain),
    /// Say once that a job on one host is new, if other hosts could join it
    Init(Init),
    /// Print a named benchmark job
    Example(Example),
}

#[derive(Args)]
pub struct Solve {
    /// The job file, or - for standard input
    #[arg(value_name = "JOB.json")]
    pub job: PathBuf,
    /// Build a pauli job, then answer each line of FILE (- for standard input), a JSON list of parameters
    #[arg(long, value_name = "FILE")]
    pub points: Option<PathBuf>,
    /// Build a pauli job, then answer the clients of `hashferry ask` at --port until a signal stops it
    #[arg(long, conflicts_with_all = ["points", "no_commit"])]
    pub serve: bool,
    /// Keep a pauli job's exact size in FILE, so that later launches at this P need not count it again
    #[arg(long, value_name = "FILE")]
    pub count: Option<PathBuf>,
    /// Run a pauli job at ever finer cut-offs, down to its own, and answer with the finest that fits the budget
    #[arg(long, conflicts_with_all = ["points", "serve", "count"])]
    pub fit: bool,
    /// With --fit, begin no cut-off that is expected to end after so much work in all, such as 10min
    #[arg(long, value_name = "TIME", value_parser = time, requires = "fit")]
    pub within: Option<Duration>,
    /// Give a pauli job's values estimated errors beside their bounds. A build then takes about twice as long
    #[arg(long)]
    pub estimate: bool,
    /// With --fit, end at the first cut-off whose estimated error is no larger than this
    #[arg(long, value_name = "ERROR", requires = "fit")]
    pub tolerance: Option<f64>,
    /// For `PauliJob`: keep a default folder only if the same launch could resume it
    #[arg(long, hide = true)]
    pub tidy: bool,
    #[command(flatten)]
    pub options: Options,
}

impl Solve {
    /// Whether the job answers lines, and not the points of its file.
    pub fn takes_lines(&self) -> bool {
        self.points.is_some() || self.serve
    }
}

#[derive(Args)]
pub struct Ask {
    /// The job file that is served
    #[arg(value_name = "JOB.json")]
    pub job: PathBuf,
    #[command(flatten)]
    pub call: CallOptions,
    /// How long to go on calling while no host answers, such as 5min [default: 30s]
    #[arg(long, value_name = "TIME", value_parser = time)]
    pub timeout: Option<Duration>,
    /// End with one more JSON object, which counts the lines
    #[arg(long)]
    pub json: bool,
}

/// How a running job is reached.
#[derive(Args)]
pub struct CallOptions {
    /// Some of the job's hosts, such as a,b or node[01-16]; any one that runs will do
    #[arg(long, value_name = "A,B,...", conflicts_with = "hostfile")]
    pub hosts: Option<String>,
    /// The same from a file, one host a line
    #[arg(long, value_name = "FILE")]
    pub hostfile: Option<PathBuf>,
    /// The job's port [default: 7431]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub port: Option<u16>,
    /// The job's secret [default: the variable HASHFERRY_SECRET]
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct Run {
    /// The solver and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    pub command: Vec<OsString>,
    /// Carry on though the program, code that it loads or an input file has changed
    #[arg(long)]
    pub accept_changes: bool,
    #[command(flatten)]
    pub files: FileOptions,
    #[command(flatten)]
    pub options: Options,
}

#[derive(Args, Clone)]
pub struct FileOptions {
    /// A file or folder to check though the solver may not open it; a change is refused
    #[arg(long, value_name = "PATH")]
    pub input: Vec<OsString>,
    /// The same for one that may differ between hosts; ranks then stay on theirs
    #[arg(long, value_name = "PATH")]
    pub host_input: Vec<OsString>,
    /// A file or folder that is not checked, such as one that the solver reads and then writes
    #[arg(long, value_name = "PATH")]
    pub output: Vec<OsString>,
    /// A variable of the environment that the answer depends on; a change is refused
    #[arg(long, value_name = "NAME", value_parser = variable)]
    pub env: Vec<OsString>,
    /// Do not trace the ranks, as for a debugger; --input names all that they read, code included
    #[arg(long)]
    pub inputs_named: bool,
}

#[derive(Args)]
pub struct Watch {
    /// The solver and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    pub command: Vec<OsString>,
}

#[derive(Args)]
pub struct TestResume {
    /// The solver and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    pub command: Vec<OsString>,
    /// The number of processes
    #[arg(short = 'n', long, value_name = "P", value_parser = value_parser!(u32).range(1..=i64::from(MAX_PROCESSES)))]
    pub processes: u32,
    /// Restart only at every Nth safe point
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u64).range(1..))]
    pub every: u64,
    #[command(flatten)]
    pub files: FileOptions,
}

#[derive(Args)]
pub struct Reference {
    /// The job file, or - for standard input
    #[arg(value_name = "JOB.json")]
    pub job: PathBuf,
    /// Print the result as one JSON object
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct Plan {
    /// The job file, or - for standard input
    #[arg(value_name = "JOB.json")]
    pub job: PathBuf,
    /// Keep a pauli job's exact size in FILE, so that later launches at this P need not count it again
    #[arg(long, value_name = "FILE")]
    pub count: Option<PathBuf>,
    /// Do not count a pauli job, but estimate its size from coarser cut-offs, within a minute
    #[arg(long, conflicts_with = "count")]
    pub estimate: bool,
    #[command(flatten)]
    pub options: Options,
}

#[derive(Args)]
#[command(override_usage = "hashferry status [OPTIONS] <--dir <DIR>|--hosts <A,B,...>|--hostfile <FILE>>")]
pub struct Status {
    /// The job's state folder
    #[arg(long, required_unless_present_any = ["hosts", "hostfile"], conflicts_with = "CallOptions")]
    pub dir: Option<PathBuf>,
    #[command(flatten)]
    pub call: CallOptions,
    /// Print one JSON object
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct Drain {
    /// The job's state folder on this host
    #[arg(long)]
    pub dir: PathBuf,
}

#[derive(Args)]
pub struct Init {
    /// The job's state folder, which is made if there is none
    #[arg(long)]
    pub dir: PathBuf,
}

#[derive(Args)]
pub struct Example {
    /// Without one, the names are listed
    #[arg(value_parser = known_name())]
    pub name: Option<String>,
}

#[derive(Args)]
pub struct Options {
    /// The number of processes, over all machines
    #[arg(short = 'n', long, value_name = "P", value_parser = value_parser!(u32).range(1..=i64::from(MAX_PROCESSES)))]
    pub processes: u32,
    /// Each process's budget, such as 64MiB [default: its share of the free memory]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub memory: Option<u64>,
    /// Print the result as one JSON object
    #[arg(long)]
    pub json: bool,
    /// Write a timeline of the rounds on every machine, in the Chrome trace format, which Perfetto opens
    #[arg(long, value_name = "FILE")]
    pub trace: Option<PathBuf>,
    /// Serve OpenMetrics of the whole job to anyone at http://ADDRESS/metrics, such as 127.0.0.1:9464 or [::]:9464
    #[arg(long, value_name = "ADDRESS", value_parser = metrics_address)]
    #[allow(rustdoc::bare_urls, rustdoc::broken_intra_doc_links, reason = "it is the help text")]
    pub metrics: Option<SocketAddr>,
    #[command(flatten)]
    pub commits: CommitOptions,
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

#[derive(Args)]
#[command(next_help_heading = "Commits and recovery")]
pub struct CommitOptions {
    /// Where commits go; the same command then resumes [default on one host: a new folder, removed on success]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Commit at the first safe point after every N rounds [default: every few seconds]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    pub commit_every: Option<u64>,
    /// Commit after each such stretch of running time, such as 10min, and never hold the ranks back for it
    #[arg(long, value_name = "TIME", value_parser = time, conflicts_with_all = ["commit_every", "no_commit"])]
    pub commit_interval: Option<Duration>,
    /// Store nothing
    #[arg(long, conflicts_with_all = ["commit_every", "accept_loss", "take_over", "resize"])]
    pub no_commit: bool,
    /// The longest that a partner may be unreachable before the attempt fails, such as 5s [default: 30s]
    #[arg(long, value_name = "TIME", value_parser = time)]
    pub timeout: Option<Duration>,
    /// How often to resume without progress before giving up; 0 gives up at the first failure [default: 10]
    #[arg(long, value_name = "N")]
    pub max_restarts: Option<u32>,
    /// If part of the last commit is lost, go further back, to the start if need be. The refusal prints the TOKEN
    #[arg(long, value_name = "TOKEN", num_args = 0..=1, require_equals = true, requires = "dir")]
    pub accept_loss: Option<Option<String>>,
    /// Let a bare majority resume, on your word that no folder here is out of date. Fewer need the refusal's TOKEN
    #[arg(long, value_name = "TOKEN", num_args = 0..=1, require_equals = true, requires = "dir")]
    pub take_over: Option<Option<String>>,
    /// Carry on from a folder that was committed at another P; a larger P keeps a half-done build
    #[arg(long, requires = "dir")]
    pub resize: bool,
    /// DIR is one folder that every machine sees and that outlives them, so make no second copies
    #[arg(long, requires = "dir")]
    pub shared_storage: bool,
    /// Use DIR though its group can write it, as on a volume that Kubernetes mounts with fsGroup
    #[arg(long, requires = "dir")]
    pub trust_group: bool,
}

#[derive(Args)]
#[command(next_help_heading = "Machines")]
pub struct ClusterOptions {
    /// The hosts on which this same command is run, such as a,b or node[01-16] [default under srun: the step's]
    #[arg(long, value_name = "A,B,...", conflicts_with = "hostfile")]
    pub hosts: Option<String>,
    /// The same from a file, one host a line
    #[arg(long, value_name = "FILE")]
    pub hostfile: Option<PathBuf>,
    /// Which of the hosts this is, from 0 [default: found from srun, its name, its address or mpirun]
    #[arg(long, value_name = "K")]
    pub machine: Option<u16>,
    /// The port on which every host's agent listens [default: 7431, or one picked by the Slurm job and step]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub port: Option<u16>,
    /// Listen here, such as 0.0.0.0 or 0.0.0.0:80, if a gateway passes --port on to this host [default: its name's address]
    #[arg(long, value_name = "ADDRESS", value_parser = listen_address, conflicts_with_all = ["interface", "machines"])]
    pub listen: Option<SocketAddr>,
    /// The network interfaces for the job's traffic, such as ib0 [default: the one that the host's name is on]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub interface: Vec<String>,
    /// The physical cores for each process, if the solver has threads of its own; it sets OMP_NUM_THREADS
    #[arg(long, value_name = "N")]
    pub cores_per_rank: Option<NonZero<u16>>,
    /// Keep each process on cores of its own; for hosts that run nothing else
    #[arg(long)]
    pub bind: bool,
    /// The job's secret, which several hosts and --serve need [default: the variable HASHFERRY_SECRET]
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,
    /// Act as M machines on this one, each with an agent and a folder DIR/machine-K
    #[arg(long, value_name = "M", value_parser = value_parser!(u16).range(1..))]
    #[arg(conflicts_with_all = ["hosts", "hostfile", "machine"])]
    pub machines: Option<u16>,
    /// Keep the last N hosts idle, to take the place of any that are lost
    #[arg(long, value_name = "N")]
    pub spares: Option<u16>,
    /// Join the running job that --hosts leads to, in a lost host's place or else as a further one [default name: this host's]
    #[arg(long, value_name = "NAME", num_args = 0..=1, require_equals = true, requires = "dir")]
    #[arg(conflicts_with_all = ["machines", "no_commit"])]
    pub join: Option<Option<String>>,
    /// With --join, be a further host even if one is lost
    #[arg(long, value_name = "ROLE", requires = "join", value_parser = ["worker", "spare"])]
    pub join_as: Option<String>,
    /// With --join, take the place of this host, on your word that it is gone
    #[arg(long, value_name = "HOST", requires = "join", conflicts_with = "join_as")]
    pub in_place_of: Option<String>,
    /// If the job outgrows the hosts' memory, wait so long for more to --join, such as 10min
    #[arg(long, value_name = "TIME", value_parser = time, requires = "dir", conflicts_with_all = ["machines", "no_commit"])]
    pub wait_for_hosts: Option<Duration>,
    /// Send all traffic through routers that talk TCP, also within a machine
    #[arg(long)]
    pub tcp: bool,
}

fn known_name() -> PossibleValuesParser {
    PossibleValuesParser::new(named::names())
}

fn variable(text: &str) -> Result<OsString, &'static str> {
    let is_name = !text.is_empty() && !text.contains(['=', ',', ' ']);
    is_name.then(|| text.into()).ok_or("give one variable's name, and set its value in the environment")
}

/// Port 0 stands for `--port`.
fn listen_address(text: &str) -> Result<SocketAddr, &'static str> {
    let address = text.parse().or_else(|_| text.parse().map(|ip| SocketAddr::new(ip, 0)));
    address.map_err(|_| "write an address such as 0.0.0.0 or ::, or with a port as 0.0.0.0:80 or [::]:80")
}

fn metrics_address(text: &str) -> Result<SocketAddr, &'static str> {
    let address = text.parse().ok().filter(|address: &SocketAddr| address.port() > 0);
    address.ok_or("write an address and a port, such as 127.0.0.1:9464, or 0.0.0.0:9464 for all interfaces")
}

fn size(text: &str) -> Result<u64, &'static str> {
    let size = text.trim().parse::<ByteSize>();
    size.map(|size| size.0).map_err(|_| "write a size such as 64MiB or 1.5GB, or a number of bytes")
}

fn time(text: &str) -> Result<Duration, &'static str> {
    match humantime::parse_duration(text) {
        Ok(Duration::ZERO) => Err("it must be more than zero"),
        Ok(time) => Ok(time.min(limits::TIMEOUT)),
        Err(_) => Err("write a time with its unit, such as 500ms, 5s or 2min"),
    }
}
