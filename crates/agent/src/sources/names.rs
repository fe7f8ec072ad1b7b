//! Which files a command may name.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::{Access, access};

/// What stands around a path in `--input=a,b`, `@options`, or the line of a `sh -c`.
const SEPARATORS: &[u8] = b" \t\n=,:;@<>|&()'\"";
const SCRIPT_EXTENSIONS: [&str; 8] = ["py", "pyz", "sh", "jl", "R", "pl", "lua", "jar"];

/// The file that `execvp` would run.
pub fn find_program(program: &OsStr) -> Option<PathBuf> {
    if program.as_bytes().contains(&b'/') {
        return Some(program.into());
    }
    let folders = std::env::var_os("PATH").unwrap_or_else(|| "/bin:/usr/bin".into());
    let mut paths = std::env::split_paths(&folders).map(|folder| folder.join(program));
    paths.find(|path| path.is_file() && access(path, Access::EXEC_OK).is_ok())
}

/// Every part of the arguments that could be a path, once each, and scripts first.
pub fn paths_in(arguments: &[OsString]) -> Vec<OsString> {
    let mut words = Vec::new();
    for argument in arguments.iter().map(|argument| argument.as_bytes()) {
        // A path may itself hold separators.
        words.push(argument);
        words.extend(argument.splitn(2, |byte| *byte == b'=').nth(1));
        words.extend(argument.strip_prefix(b"-").and_then(|option| option.get(1..).filter(|_| option[0] != b'-')));
        words.extend(argument.split(|byte| SEPARATORS.contains(byte)));
    }
    let mut paths: Vec<OsString> = words.into_iter().map(|word| OsStr::from_bytes(word).into()).collect();
    paths.extend(arguments.windows(2).filter(|pair| pair[0] == "-m").flat_map(|pair| python_module(&pair[1])));
    let mut seen = HashSet::new();
    paths.retain(|path| !path.is_empty() && !is_made_by_kernel(path.as_ref()) && seen.insert(path.clone()));
    paths.sort_by_key(|path| !is_script(path));
    paths
}

/// Where `python -m` looks first.
fn python_module(module: &OsStr) -> [OsString; 2] {
    let path = module.to_string_lossy().replace('.', "/");
    [format!("{path}.py").into(), format!("{path}/__main__.py").into()]
}

/// Such a path means one thing to the launcher and another to a rank, or at another time.
fn is_made_by_kernel(path: &Path) -> bool {
    ["/dev", "/proc", "/sys"].iter().any(|folder| path.starts_with(folder)) && !path.starts_with("/dev/shm")
}

pub fn is_script(name: &OsStr) -> bool {
    Path::new(name).extension().is_some_and(|found| SCRIPT_EXTENSIONS.iter().any(|known| found == *known))
}

pub fn arguments_of(pid: u32) -> Vec<OsString> {
    let line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    line.split(|byte| *byte == 0).skip(1).map(|word| OsStr::from_bytes(word).into()).collect()
}

/// When a process started, to within a few ticks of the kernel's clock.
pub fn start_of(pid: u32) -> Option<SystemTime> {
    let (stat, uptime) = (fs::read(format!("/proc/{pid}/stat")).ok()?, fs::read_to_string("/proc/uptime").ok()?);
    // The start is field 22. Field 2 is the program's name in brackets, which may hold any bytes.
    let fields = std::str::from_utf8(stat.rsplit(|byte| *byte == b')').next()?).ok()?;
    let ticks: f64 = fields.split_whitespace().nth(22 - 3)?.parse().ok()?;
    let uptime_seconds: f64 = uptime.split_whitespace().next()?.parse().ok()?;
    // Both numbers are rounded down, and so are the times of files. One tick more errs toward an earlier start.
    let age_seconds = uptime_seconds - (ticks - 1.0) / rustix::param::clock_ticks_per_second() as f64;
    SystemTime::now().checked_sub(Duration::try_from_secs_f64(age_seconds).ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_are_found_in_the_usual_spellings() {
        let spellings: [(&[&str], &str); 9] = [
            (&["my data.txt"], "my data.txt"),
            (&["--input=my data, v2.txt"], "my data, v2.txt"),
            (&["--inputs=a.txt,b.txt"], "b.txt"),
            (&["-ia.txt"], "a.txt"),
            (&["@options"], "options"),
            (&["-c", "exec ./heat <'in.txt'"], "./heat"),
            (&["-c", "exec ./heat <'in.txt'"], "in.txt"),
            (&["-m", "lab.solver"], "lab/solver.py"),
            (&["", "-", "/dev/shm/input"], "/dev/shm/input"),
        ];
        for (arguments, path) in spellings {
            let paths = paths_in(&arguments.iter().map(OsString::from).collect::<Vec<_>>());
            assert_eq!(paths.iter().filter(|found| *found == path).count(), 1, "{path} in {paths:?}");
        }
        assert_eq!(paths_in(&["/dev/stdout".into(), "/proc/self/fd/1".into()]), [""; 0]);
    }
}
