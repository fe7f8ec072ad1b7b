//! Starts processes at a cost that does not grow with their parent, and waits for them.
//!
//! `fork` copies the parent's page tables and all its descriptors, and `exec` undoes both. An agent has four
//! descriptors a rank, so that is quadratic. Here a child shares both, and then takes a copy of the lowest descriptors.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::ffi::{CString, OsString, c_char, c_int, c_void};
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Child, Command, ExitStatus};
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::{mem, ptr};

use hashferry_control::env;
use hashferry_store::RemoteFiles;
use rustix::io::{DupFlags, Errno, dup3, retry_on_intr};
use rustix::process::{Pid, Signal, WaitOptions, getpgid, getpgrp, kill_process_group, waitpid};

use super::signals::IGNORED_BY_RANKS;
use crate::bounds::{INHERITED_FILES, SPAWN_STACK_BYTES};

/// A pipe that keeps processes alive. When its last writer closes, however that comes about, the kernel kills the
/// process group of each, so not even a launcher that is killed leaves a rank or a rank's child behind.
pub struct Lifeline {
    reader: PipeReader,
    /// Each child, and a description of the pipe that it has too. Where hooks may close, this is its second, which
    /// waits for another group. The newest is first, as in the list that the kernel searches when each is closed.
    hooks: Mutex<VecDeque<(u32, File)>>,
    hooks_may_close: bool,
}

/// Before Linux 5.6, closing any description of a pipe signals the owners of all others. A child then gets only one,
/// which outlives it. Older kernels may have newer calls, so only the version tells.
static HOOKS_MAY_CLOSE: LazyLock<bool> = LazyLock::new(|| {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    release.split(|letter: char| !letter.is_ascii_digit()).take(2).map(|number| number.parse().unwrap_or(0)).ge([5, 6])
});

/// From Linux 5.9, unless a container forbids it.
static HAS_CLOSE_RANGE: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: no descriptor has this number.
    unsafe { libc::syscall(libc::SYS_close_range, c_int::MAX, c_int::MAX, 0) == 0 }
});

impl Lifeline {
    pub fn new() -> io::Result<(Self, PipeWriter)> {
        io::pipe().map(|(reader, writer)| {
            (Self { reader, hooks: Mutex::default(), hooks_may_close: *HOOKS_MAY_CLOSE }, writer)
        })
    }

    /// Opening the pipe again gives a description of its own, and so an owner of its own to signal.
    fn new_hook(&self) -> io::Result<File> {
        let path = format!("/proc/self/fd/{}", self.reader.as_raw_fd());
        File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)
    }

    fn hooks(&self) -> MutexGuard<'_, VecDeque<(u32, File)>> {
        self.hooks.lock().expect("no thread panics with the hooks locked")
    }

    /// Hangs a descendant's process group on the line, if it is not the child's. With only one hook, it takes that
    /// one's place.
    pub fn add_group_of(&self, child: u32, descendant: u32) {
        let group = Pid::from_raw(descendant as i32).and_then(|descendant| getpgid(Some(descendant)).ok());
        let Some(group) = group.filter(|group| group.as_raw_pid() != child as i32 && *group != getpgrp()) else {
            return;
        };
        if let Some((_, hook)) = self.hooks().iter().find(|(pid, _)| *pid == child) {
            // It fails only if the group has gone.
            let _ = hang_on(hook.as_raw_fd(), group.as_raw_pid());
        }
    }

    /// Frees the descriptor of a child that has ended, where that is safe.
    pub fn forget(&self, child: u32) {
        self.hooks().retain(|(pid, _)| *pid != child || !self.hooks_may_close);
    }

    /// Starts a process group that hangs on this line, and returns its id. The calling thread must outlive it.
    ///
    /// `variables` are added to this process's own, less the secret. `spares` are any descriptors that may be replaced.
    /// The cost follows the highest number among them and `stdio`.
    pub fn spawn(
        &self,
        command: &[OsString],
        variables: &[(&str, &str)],
        stdio: [BorrowedFd; 3],
        spares: &mut [OwnedFd; 2],
    ) -> io::Result<u32> {
        let first = self.new_hook()?;
        dup3(&first, &mut spares[0], DupFlags::CLOEXEC)?;
        let hook = if self.hooks_may_close { self.new_hook()? } else { first };
        let placed = dup3(&hook, &mut spares[1], DupFlags::CLOEXEC).map_err(io::Error::from);
        let child = placed.and_then(|()| Self::start(command, variables, stdio, spares));
        self.hooks().push_front((*child.as_ref().unwrap_or(&0), hook));
        child
    }

    fn start(
        command: &[OsString],
        variables: &[(&str, &str)],
        stdio: [BorrowedFd; 3],
        hooks: &[OwnedFd; 2],
    ) -> io::Result<u32> {
        if command.is_empty() {
            return Err(io::Error::other("the command is empty"));
        }
        let inherited =
            std::env::vars_os().filter(|(name, _)| name != env::SECRET && variables.iter().all(|(own, _)| name != own));
        let variables = inherited.chain(variables.iter().map(|(name, value)| (name.into(), value.into())));
        let (stdio, hooks) = (stdio.map(|file| file.as_raw_fd()), hooks.each_ref().map(AsRawFd::as_raw_fd));
        let kept_files = stdio.into_iter().chain(hooks).fold(INHERITED_FILES, |most, file| most.max(file + 1));
        let remote_files = RemoteFiles::hold();
        let mut birth = Birth {
            arguments: Strings::new([program(&command[0])].into_iter().chain(command[1..].iter().cloned()))?,
            variables: Strings::new(variables.map(|(name, value)| [name, value].join("=".as_ref())))?,
            stdio,
            hooks,
            kept_files: HAS_CLOSE_RANGE.then_some(kept_files),
            remote_files: remote_files.descriptors(),
            late_write_error: None,
            error: None,
        };
        // The C library copies the arguments to the stack if the program is a script without a `#!` line.
        let stack_units = (SPAWN_STACK_BYTES + size_of_val(&birth.arguments.pointers[..])) / size_of::<u128>();
        let mut stack = Vec::<u128>::with_capacity(stack_units);
        // SAFETY: this thread sleeps until the child has called `exec` or ended, so the child has `birth`, the stack
        // and `errno` to itself. With signals blocked, none of this process's handlers runs in it.
        let pid = unsafe {
            let (mut all, mut before) = mem::zeroed();
            libc::sigfillset(&mut all);
            libc::pthread_sigmask(libc::SIG_SETMASK, &all, &mut before);
            let files = if birth.kept_files.is_some() { libc::CLONE_FILES } else { 0 };
            let flags = libc::CLONE_VM | libc::CLONE_VFORK | files | libc::SIGCHLD;
            let pid = libc::clone(be_born, stack.as_mut_ptr().add(stack_units).cast(), flags, (&raw mut birth).cast());
            let pid = u32::try_from(pid).map_err(|_| io::Error::last_os_error());
            libc::pthread_sigmask(libc::SIG_SETMASK, &before, ptr::null_mut());
            pid
        }?;
        birth.late_write_error.iter().for_each(|error| remote_files.fail(error));
        birth.error.map_or(Ok(pid), |error| reap(pid).and(Err(error)))
    }
}

/// Stands for the very file that this process runs, though another release may have been installed in its place.
pub const OWN_PROGRAM: &str = "/proc/self/exe";

/// A process is listed by the name that started it, so the real one is used for as long as it leads to this file.
pub(super) fn program(name: &OsString) -> OsString {
    let identity = |path: &Path| path.metadata().map(|file| (file.dev(), file.ino())).ok();
    let own = (name == OWN_PROGRAM).then(std::env::current_exe).and_then(Result::ok);
    own.filter(|path| identity(path) == identity(name.as_ref())).map_or_else(|| name.clone(), OsString::from)
}

/// A list in the form that `exec` takes.
struct Strings {
    _owned: Vec<CString>,
    pointers: Vec<*const c_char>,
}

impl Strings {
    fn new(strings: impl Iterator<Item = OsString>) -> io::Result<Self> {
        let owned = strings.map(|string| CString::new(string.into_vec())).collect::<Result<Vec<_>, _>>()?;
        Ok(Self { pointers: owned.iter().map(|string| string.as_ptr()).chain([ptr::null()]).collect(), _owned: owned })
    }
}

/// All that a child needs before `exec`, since it may neither allocate nor lock.
struct Birth {
    arguments: Strings,
    variables: Strings,
    /// Each is above 2, or in its place already.
    stdio: [RawFd; 3],
    hooks: [RawFd; 2],
    /// How many descriptors to copy from the table that it shares. `None` if it has a copy of all.
    kept_files: Option<RawFd>,
    remote_files: Vec<RawFd>,
    /// What closing those has given.
    late_write_error: Option<io::Error>,
    error: Option<io::Error>,
}

extern "C" fn be_born(birth: *mut c_void) -> c_int {
    // SAFETY: `spawn` passes its own, and sleeps meanwhile.
    let birth = unsafe { &mut *birth.cast::<Birth>() };
    birth.error = birth.exec().err();
    1
}

impl Birth {
    /// Returns only if it fails.
    fn exec(&mut self) -> io::Result<()> {
        // SAFETY: plain system calls on valid C strings. No descriptor changes before the table is the child's own.
        unsafe {
            if let Some(kept) = self.kept_files {
                check(libc::syscall(libc::SYS_close_range, kept, c_int::MAX, libc::CLOSE_RANGE_UNSHARE) as c_int)?;
            }
            self.late_write_error = close_copies(&self.remote_files);
            for (standard, file) in (0..).zip(self.stdio).filter(|(standard, file)| standard != file) {
                check(libc::dup2(file, standard))?;
            }
            check(libc::setpgid(0, 0))?;
            self.hooks.into_iter().try_for_each(|hook| check(libc::fcntl(hook, libc::F_SETFD, 0)).map(drop))?;
            hang_on(self.hooks[0], libc::getpid())?;
            // For a program that closes every descriptor that it does not know.
            check(libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))?;
            // No handler of the parent may run here once signals are let through.
            for signal in (1..libc::SIGRTMIN()).filter(|signal| ![libc::SIGKILL, libc::SIGSTOP].contains(signal)) {
                libc::signal(signal, if IGNORED_BY_RANKS.contains(&signal) { libc::SIG_IGN } else { libc::SIG_DFL });
            }
            check(libc::sigprocmask(libc::SIG_SETMASK, &mem::zeroed(), ptr::null_mut()))?;
            let (arguments, variables) = (&self.arguments.pointers, &self.variables.pointers);
            check(libc::execvpe(arguments[0], arguments.as_ptr(), variables.as_ptr())).map(drop)
        }
    }
}

/// Returns the first error of a file. Those that the child has no copy of are passed over.
///
/// # Safety
/// Only for a child with a table of its own, before its `exec`.
unsafe fn close_copies(files: &[RawFd]) -> Option<io::Error> {
    // SAFETY: nothing in such a child uses them.
    let mut errors = files.iter().filter_map(|&file| check(unsafe { libc::close(file) }).err());
    errors.find(|error| error.raw_os_error() != Some(libc::EBADF))
}

/// Starts a helper that needs no lifeline. It too must not take the errors of [`RemoteFiles`].
pub fn start_helper(command: &mut Command) -> io::Result<Child> {
    let remote_files = RemoteFiles::hold();
    let files = remote_files.descriptors();
    if !files.is_empty() {
        // SAFETY: this runs after `fork`, and makes only system calls.
        unsafe { command.pre_exec(move || close_copies(&files).map_or(Ok(()), |_| Err(Errno::IO.into()))) };
    }
    let child = command.spawn();
    child
        .as_ref()
        .err()
        .filter(|error| error.raw_os_error() == Some(libc::EIO))
        .inspect(|error| remote_files.fail(error));
    child
}

fn check(result: c_int) -> io::Result<c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

/// Has the kernel kill a process group when the last writer of this hook's pipe closes.
fn hang_on(hook: RawFd, group: c_int) -> io::Result<()> {
    const F_SETSIG: c_int = 10;
    let settings =
        [(libc::F_SETOWN, -group), (F_SETSIG, libc::SIGKILL), (libc::F_SETFL, libc::O_ASYNC | libc::O_NONBLOCK)];
    // SAFETY: each of these takes a number, and touches no memory.
    settings.into_iter().try_for_each(|(name, value)| check(unsafe { libc::fcntl(hook, name, value) }).map(drop))
}

/// Waits for a child to end, and gives up its id.
pub fn reap(pid: u32) -> io::Result<ExitStatus> {
    let ended = retry_on_intr(|| waitpid(Pid::from_raw(pid as i32), WaitOptions::empty()))?;
    Ok(ExitStatus::from_raw(ended.expect("the wait blocks").1.as_raw()))
}

/// Waits for a child of this very thread to end, and leaves it unreaped, so its id cannot yet be given to another.
pub fn next_ended_child() -> io::Result<(u32, ExitStatus)> {
    loop {
        // SAFETY: any bits are a valid `siginfo_t`, and `waitid` fills in the fields of a child when it succeeds.
        unsafe {
            let mut info: libc::siginfo_t = mem::zeroed();
            if libc::waitid(libc::P_ALL, 0, &mut info, libc::WEXITED | libc::WNOWAIT | libc::__WNOTHREAD) == 0 {
                let raw = if info.si_code == libc::CLD_EXITED { info.si_status() << 8 } else { info.si_status() };
                return Ok((info.si_pid() as u32, ExitStatus::from_raw(raw)));
            }
        }
        let error = io::Error::last_os_error();
        if error.kind() != io::ErrorKind::Interrupted {
            return Err(error);
        }
    }
}

/// Kills the group of a child that has not been reaped.
pub fn kill_group(pid: u32) {
    // It fails only if the group is empty already.
    let _ = Pid::from_raw(pid as i32).map(|pid| kill_process_group(pid, Signal::KILL));
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use rustix::fs::inotify;

    use super::*;

    fn output_of(command: &[&str], variables: &[(&str, &str)]) -> io::Result<String> {
        let (lifeline, _keeps_it_alive) = Lifeline::new()?;
        output_on(&lifeline, command, variables)
    }

    fn output_on(lifeline: &Lifeline, command: &[&str], variables: &[(&str, &str)]) -> io::Result<String> {
        let (reader, writer) = io::pipe()?;
        let (null, command) = (File::open("/dev/null")?, command.iter().map(OsString::from).collect::<Vec<_>>());
        let stdio = [null.as_fd(), writer.as_fd(), writer.as_fd()];
        let pid =
            lifeline.spawn(&command, variables, stdio, &mut [null.try_clone()?.into(), null.try_clone()?.into()])?;
        drop(writer);
        let text = io::read_to_string(reader)?;
        assert!(reap(pid)?.success(), "{text}");
        Ok(text)
    }

    #[test]
    fn a_child_that_ends_closes_no_description_of_the_line() {
        let (mut lifeline, _keeps_it_alive) = Lifeline::new().unwrap();
        lifeline.hooks_may_close = false;
        let path = format!("/proc/self/fd/{}", lifeline.reader.as_raw_fd());
        let closes = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC).unwrap();
        inotify::add_watch(&closes, &path, inotify::WatchFlags::CLOSE).unwrap();
        let saw_a_close = || rustix::io::read(&closes, &mut [0; 256]).is_ok();
        output_on(&lifeline, &["true"], &[]).unwrap();
        output_on(&lifeline, &["no-such-program"], &[]).unwrap_err();
        assert!(!saw_a_close(), "before Linux 5.6, that kills every other child");
        drop(File::open(&path).unwrap());
        assert!((0..1000).any(|_| saw_a_close() || sleep_briefly()), "closes cannot be seen");
    }

    /// A child of another test may hold a copy of a descriptor until its `exec`.
    fn sleep_briefly() -> bool {
        std::thread::sleep(std::time::Duration::from_millis(5));
        false
    }

    #[test]
    fn a_child_does_not_get_a_copy_of_a_large_descriptor_table() {
        if !*HAS_CLOSE_RANGE {
            return hashferry_testing::skip("what needs close_range, from Linux 5.9");
        }
        let high = rustix::io::fcntl_dupfd_cloexec(io::stderr(), 900).unwrap();
        let table = output_of(&["grep", "FDSize", "/proc/self/status"], &[]).unwrap();
        assert!(table.split_whitespace().nth(1).unwrap().parse::<u32>().unwrap() < 900, "{table}");
        rustix::io::fcntl_getfd(high).expect("the parent's is still open");
    }

    #[test]
    fn variables_replace_inherited_ones_and_only_warning_signals_are_ignored() {
        assert_eq!(output_of(&["printenv", "PATH"], &[("PATH", "/x")]).unwrap(), "/x\n");
        let masks = output_of(&["grep", "-E", "Sig(Blk|Ign)", "/proc/self/status"], &[]).unwrap();
        let mask = |line: &str| u64::from_str_radix(&line[8..], 16).unwrap();
        let bit = |signal: c_int| 1 << (signal - 1);
        let warnings = bit(libc::SIGUSR1) | bit(libc::SIGUSR2) | bit(libc::SIGHUP) | bit(libc::SIGXCPU);
        assert_eq!(masks.lines().map(|line| mask(line) & (bit(32) - 1)).collect::<Vec<_>>(), [0, warnings]);
    }

    #[test]
    fn a_missing_program_is_an_error() {
        assert_eq!(output_of(&["no-such-program"], &[]).unwrap_err().kind(), io::ErrorKind::NotFound);
    }
}
