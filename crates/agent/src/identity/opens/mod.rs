//! Records the files that a rank and its children really open.
//!
//! `hashferry watch` starts a tracer beside itself, and then becomes the solver. So the solver keeps its process id, its
//! parent and its signals, under `hashferry run` and under `mpirun` alike. The tracer's `follower` stops the rank at its
//! `calls`. Its `recorder` writes the kernel's answers to a `log`, if the file is the user's (`whose`). It decides nothing:
//! the agent reads the log.

mod calls;
mod changes;
mod follower;
mod log;
mod python;
mod recorder;
mod target;
mod whose;

use std::ffi::OsString;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use hashferry_control::{env, wire, write_whole};

use self::follower::Follower;
pub use self::log::{Change, Log, Named, Record, Seen, Use, What, now};
pub use self::recorder::HASHED_BYTES;
use self::recorder::Recorder;
pub use self::whose::{DRAFTS_END, is_code, is_installed, is_of_python_or_hashferry, library_name};
use super::notes::mark;
pub use crate::system::ptrace::TRACER_ROLE;
use crate::system::{self, OWN_PROGRAM, ptrace};

/// The first argument of the process that becomes a watched solver.
pub const WATCH_ROLE: &str = "watch";

/// The exit status of [`watch`] if the solver cannot be run, as with `env` and `timeout`.
pub const CANNOT_START: u8 = 125;

/// Whether the user has said, in the environment, that the job's options name all its inputs.
pub fn are_inputs_named() -> bool {
    std::env::var_os(env::INPUTS_NAMED).is_some_and(|value| value == "1")
}

/// Becomes the command, with a tracer. Returns an exit status only if that command cannot be run.
///
/// Where tracing is barred the command runs all the same, since only its agent knows whether the job needs a record.
pub fn watch(command: &[OsString]) -> u8 {
    let say = |line: String| drop(write_whole(io::stderr(), format!("hashferry: {line}\n").as_bytes()));
    let is_first = std::env::var_os(env::RANK).is_none_or(|rank| rank == "0");
    if !are_inputs_named()
        && let Err(error) = start_tracer(&command[1..])
        && is_first
    {
        say(format!("the files that {} opens cannot be watched: {error}", command[0].display()));
    }
    let error = Command::new(&command[0]).args(&command[1..]).exec();
    say(format!("cannot start {}: {error}", command[0].display()));
    CANNOT_START
}

fn start_tracer(arguments: &[OsString]) -> io::Result<()> {
    let (socket, far) = UnixStream::pair()?;
    let mut tracer = Command::new(OWN_PROGRAM);
    tracer.arg0("hashferry").arg(TRACER_ROLE).env_clear();
    ptrace::start_apart(tracer.stdin(OwnedFd::from(far)).stdout(Stdio::null()).stderr(Stdio::null()))?;
    drop(tracer);
    ptrace::admit_tracer(wire::receive(&socket)?);
    let words = Vec::from_iter(arguments.iter().filter(|word| !word.is_empty()).map(mark));
    write_whole(&socket, &wire::encode(&(std::process::id(), whose::folders_of_launchers(), words)))?;
    wire::receive::<Result<(), i32>>(&socket)?.map_err(io::Error::from_raw_os_error)?;
    ptrace::set_traps(calls::traps())
}

/// Acts as the tracer that [`watch`] has started. Returns an exit status.
pub fn serve_tracer() -> u8 {
    let serve = || {
        // This lets all signals in, so it comes before they are blocked.
        system::prepare_for_limits();
        ptrace::stand_apart()?;
        // A thread that waits for a dead worker would never go on.
        std::panic::set_hook(Box::new(|_| std::process::exit(1)));
        // It comes first, so that it has the number under which an agent seeks it.
        let mut log = log::Writer::new()?;
        let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        write_whole(&socket, &wire::encode(&std::process::id()))?;
        let (pid, launchers_folders, words) = wire::receive(&socket)?;
        log.add(0, What::Command(words))?;
        let follower = Follower::new(pid, Recorder::new(log, whose::Owners::new(launchers_folders)));
        let follower = follower.and_then(|follower| ptrace::seize(pid).map(|()| follower));
        let seized = follower.as_ref().map(drop).map_err(|error| error.raw_os_error().unwrap_or(libc::EPERM));
        write_whole(&socket, &wire::encode(&seized))?;
        follower?.follow()
    };
    serve().is_err().into()
}
