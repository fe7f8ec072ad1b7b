//! The installed library, and commands that find it.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};
use std::{env, fs};

use serde_json::Value;
use tempfile::TempDir;

pub const CRATE: &str = env!("CARGO_MANIFEST_DIR");

/// Where the library is installed and the programs are built. The space in its name is on purpose.
pub static PREFIX: LazyLock<PathBuf> = LazyLock::new(|| {
    for tool in ["cc", "c++", "cmake", "pkg-config", "mpicc", "mpirun"] {
        assert!(
            Command::new(tool).arg("--version").output().is_ok(),
            "these tests need {tool}; on Debian, install build-essential, cmake, pkg-config and libopenmpi-dev"
        );
    }
    let prefix = Path::new(env!("CARGO_TARGET_TMPDIR")).join("c prefix");
    // Another run of these tests would remove the programs that this one uses, so it waits until this process ends.
    let lock = fs::File::create(prefix.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    std::mem::forget(lock);
    let _ = fs::remove_dir_all(&prefix);
    let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
    // These give each dependency the features that it has in the workspace's tests, so nothing is compiled again.
    let as_for_tests = ["--workspace", "--lib", "--bin=hashferry", "--examples"];
    succeed(Command::new(format!("{CRATE}/install.sh")).arg(&prefix).arg(profile).args(as_for_tests));
    prefix
});

/// A program with a time limit, in an environment that has the installation on its paths.
pub fn command(program: impl AsRef<OsStr>) -> Command {
    let paths = env::var_os("PATH").unwrap_or_default();
    let paths = env::join_paths([PREFIX.join("bin")].into_iter().chain(env::split_paths(&paths))).unwrap();
    let mut command = Command::new("timeout");
    command.args(["--kill-after=5", "240"]).arg(program).env("PATH", paths);
    command.env("PKG_CONFIG_PATH", PREFIX.join("lib/pkgconfig")).env("LD_LIBRARY_PATH", PREFIX.join("lib"));
    command
}

/// `hashferry WORDS -- PROGRAM`, in a folder.
pub fn launch(words: &str, folder: &Path, program: &Path) -> Command {
    let mut launch = command("hashferry");
    launch.current_dir(folder).args(words.split(' ')).arg("--").arg(program);
    launch
}

/// `mpirun` on this machine and its loopback alone, as any user and with any number of cores.
pub fn mpirun(processes: u32, program: &Path) -> Command {
    let mut command = command("mpirun");
    command.args(["--allow-run-as-root", "--oversubscribe", "--host", "localhost", "-n", &processes.to_string()]);
    for (name, value) in
        [("pml", "ob1"), ("btl", "self,vader"), ("oob_tcp_if_include", "lo"), ("mpi_yield_when_idle", "1")]
    {
        command.args(["--mca", name, value]);
    }
    command.args(["hashferry", "watch"]).arg(program);
    command
}

/// Builds one of `tests/programs` with the flags that pkg-config gives.
pub fn compile(compiler: &str, name: &str) -> PathBuf {
    compile_file(compiler, &format!("tests/programs/{name}.c"))
}

/// The same for a path within this crate.
pub fn compile_file(compiler: &str, path: &str) -> PathBuf {
    let program = PREFIX.join("bin").join(Path::new(path).file_stem().unwrap());
    compile_into(&program, compiler, path);
    program
}

/// For a source that several tests compile at once.
pub fn compile_into(program: &Path, compiler: &str, path: &str) {
    let line = r#"eval "\"\$@\" $(pkg-config --cflags --libs hashferry) -lm""#;
    let standard = if path.ends_with(".cpp") { "-std=c++20" } else { "-std=c99" };
    let strict = [standard, "-pedantic", "-O1", "-Wall", "-Wextra", "-Werror", "-o"];
    let source = format!("{CRATE}/{path}");
    succeed(command("sh").args(["-c", line, "sh", compiler]).args(strict).arg(program).arg(source));
}

/// A test's own folder, and its turn: MPI ranks spin, so several jobs at once would starve each other on two cores.
pub struct Turn {
    pub folder: TempDir,
    _turn: MutexGuard<'static, ()>,
}

pub fn turn() -> Turn {
    static TURN: Mutex<()> = Mutex::new(());
    Turn { folder: TempDir::new().unwrap(), _turn: TURN.lock().unwrap_or_else(PoisonError::into_inner) }
}

/// Returns its standard output.
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{command:?} ended with {status}:\n{stdout}{stderr}");
    stdout.into_owned()
}

/// Returns its exit status and its standard error.
pub fn fail(command: &mut Command) -> (i32, String) {
    let Output { status, stderr, .. } = command.output().unwrap();
    let (code, stderr) = (status.code().unwrap_or(-1), String::from_utf8_lossy(&stderr).into_owned());
    assert!(code != 0 && code != 124, "{command:?} should fail in time, and ended with {status}:\n{stderr}");
    (code, stderr)
}

/// The first JSON object in some output, whatever labels it.
pub fn json(output: &str) -> Value {
    let start = output.find('{').unwrap_or_else(|| panic!("no result in {output:?}"));
    serde_json::Deserializer::from_str(&output[start..]).into_iter().next().unwrap().unwrap()
}
