//! Which files a command may name. No reading of its words is preferred: any that leads to a file counts.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use rustix::fs::{Access, access};

use super::failure;

/// The longest name within a folder.
const MOST_NAME_BYTES: usize = 255;
/// A command with more readings than this, such as one with a script in it, has them sifted by listing folders.
const MOST_UNSIFTED: usize = 500;
const SCRIPT_EXTENSIONS: [&str; 8] = ["py", "pyz", "sh", "jl", "R", "pl", "lua", "jar"];

/// The file that `execvp` would run.
pub fn find_program(program: &OsStr) -> Option<PathBuf> {
    if program.as_bytes().contains(&b'/') {
        return Some(program.into());
    }
    let folders = std::env::var_os("PATH").unwrap_or_else(|| "/bin:/usr/bin".into());
    let paths = || std::env::split_paths(&folders).map(|folder| folder.join(program));
    let is_program = |path: &Path| -> io::Result<bool> {
        access(path, Access::EXEC_OK)?;
        Ok(path.metadata()?.is_file())
    };
    // Like `execvp`, it passes a folder that fails, if another has the program, and tries no relative path.
    let found = paths().find(|path| failure::patiently(path, |_| is_program(path)).unwrap_or(false));
    found.or_else(|| paths().find(|path| failure::noted(path, failure::patiently(path, is_program)) == Some(true)))
}

/// Every part of the arguments that could be a path, seen from `folder`, once each, and scripts first.
pub fn paths_in(arguments: &[OsString], folder: &Path) -> Vec<OsString> {
    let unquoted = |text: &[u8]| text.iter().copied().filter(|byte| !b"\\'\"".contains(byte)).collect::<Vec<_>>();
    let texts = arguments.iter().flat_map(|argument| [argument.as_bytes().to_vec(), unquoted(argument.as_bytes())]);
    let texts: Vec<_> = texts.collect();
    let (mut seen, mut paths, mut sieve) = (HashSet::new(), Vec::<OsString>::new(), Sieve::new(folder));
    for text in &texts {
        for start in starts(text) {
            for end in start + 1..=text.len() {
                let path = &text[start..end];
                let name_bytes = path.iter().rev().take_while(|byte| **byte != b'/').count();
                if name_bytes > MOST_NAME_BYTES || (paths.len() > MOST_UNSIFTED && !sieve.may_begin_a_path(path)) {
                    break;
                }
                if text.get(end).is_none_or(|next| !is_plain(*next)) && seen.insert(path) {
                    paths.push(OsStr::from_bytes(path).into());
                }
            }
        }
    }
    paths.retain(|path| !is_made_by_kernel(path.as_ref()));
    paths.sort_by_key(|path| !is_script(path));
    paths
}

/// Whether a byte never parts a path from what stands around it.
fn is_plain(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii() || b"/._-".contains(&byte)
}

/// Where a path may begin: after any other byte, and after each of the letters of short options, as in `-viFILE`.
fn starts(text: &[u8]) -> impl Iterator<Item = usize> {
    let words = (0..text.len()).filter(|place| *place == 0 || !is_plain(text[place - 1]));
    words.flat_map(|word| {
        let letters = text[word..].strip_prefix(b"-").unwrap_or_default().iter();
        let options = letters.take_while(|byte| byte.is_ascii_alphanumeric()).count();
        [word].into_iter().chain(word + 2..word + 2 + options)
    })
}

/// Rules out paths by the names in their folders, each of which it lists once.
struct Sieve<'a> {
    folder: &'a Path,
    /// `None` for a folder that cannot be listed.
    names: HashMap<Vec<u8>, Option<BTreeSet<Vec<u8>>>>,
}

impl<'a> Sieve<'a> {
    fn new(folder: &'a Path) -> Self {
        Self { folder, names: HashMap::new() }
    }

    fn may_begin_a_path(&mut self, path: &[u8]) -> bool {
        let (parent, start) = path.split_at(path.iter().rposition(|byte| *byte == b'/').map_or(0, |slash| slash + 1));
        let list = || match fs::read_dir(self.folder.join(".").join(OsStr::from_bytes(parent))) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied || !failure::shows_absence(&error) => None,
            Err(_) => Some(BTreeSet::new()),
            Ok(files) => {
                let names = files.map(|file| Some(file.ok()?.file_name().into_vec()));
                names.chain([Some(b"..".into())]).collect()
            }
        };
        let names = self.names.entry(parent.into()).or_insert_with(list);
        names
            .as_ref()
            .is_none_or(|names| names.range(start.to_vec()..).next().is_some_and(|name| name.starts_with(start)))
    }
}

/// Such a path means one thing to the launcher and another to a rank, or at another time.
fn is_made_by_kernel(path: &Path) -> bool {
    ["/dev", "/proc", "/sys"].iter().any(|folder| path.starts_with(folder)) && !path.starts_with("/dev/shm")
}

pub fn is_script(name: &OsStr) -> bool {
    Path::new(name).extension().is_some_and(|found| SCRIPT_EXTENSIONS.iter().any(|known| found == *known))
}

/// The files that ranks name in the arguments which they really got, after any shell and wrapper, or have as their input.
/// It takes each rank with its process, and gives each file with its ranks.
pub fn paths_of_ranks(ranks: impl Iterator<Item = (u32, u32)>) -> BTreeMap<OsString, Vec<u32>> {
    let (own_folder, link) =
        (std::env::current_dir().ok(), |pid, name| fs::read_link(format!("/proc/{pid}/{name}")).ok());
    let mut commands = HashMap::<_, Vec<_>>::new();
    for (rank, pid) in ranks {
        commands.entry((link(pid, "cwd"), link(pid, "fd/0"), arguments_of(pid))).or_default().push(rank);
    }
    let mut paths = BTreeMap::<_, Vec<_>>::new();
    for ((folder, input, arguments), ranks) in commands {
        let folder = folder.filter(|folder| Some(folder) != own_folder.as_ref()).unwrap_or_default();
        let named = paths_in(&arguments, &folder).into_iter().map(|path| folder.join(path));
        for path in named.chain(input.filter(|path| path.is_absolute() && !is_made_by_kernel(path))) {
            paths.entry(path.into()).or_default().extend(&ranks);
        }
    }
    paths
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
        let spellings: [(&[&str], &str); 14] = [
            (&["my data.txt"], "my data.txt"),
            (&["--input=my data, v2.txt"], "my data, v2.txt"),
            (&["--inputs=a.txt,b.txt"], "b.txt"),
            (&["-ia.txt"], "a.txt"),
            (&["@options"], "options"),
            (&["-c", "exec ./heat <'in.txt'"], "./heat"),
            (&["-c", "exec ./heat <'in.txt'"], "in.txt"),
            (&["-c", "exec ./heat 'my input.txt' 3"], "my input.txt"),
            (&["-c", "./heat my\\ input.txt"], "my input.txt"),
            (&["-c", "./heat beta=0.5.txt | tee log"], "beta=0.5.txt"),
            (&["-c", "./heat -viin.txt"], "in.txt"),
            (&["@run-10:30.txt"], "run-10:30.txt"),
            (&["--inputs=a (1).txt,b (2).txt"], "b (2).txt"),
            (&["", "-", "/dev/shm/input"], "/dev/shm/input"),
        ];
        for (arguments, path) in spellings {
            let paths = paths_in(&arguments.iter().map(OsString::from).collect::<Vec<_>>(), Path::new(""));
            assert_eq!(paths.iter().filter(|found| *found == path).count(), 1, "{path} in {paths:?}");
        }
        assert_eq!(paths_in(&["/dev/stdout".into(), "/proc/self/fd/1".into()], Path::new("")), [""; 0]);
    }

    #[test]
    fn any_name_is_found_in_a_long_command() {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let mut text =
            |bytes| (0..bytes).map(|_| *random.choice(b"ab1 ,=:@('\"-.").unwrap() as char).collect::<String>();
        fs::create_dir(folder.path().join("in")).unwrap();
        for bytes in 1..40 {
            let name = format!("../{}/in/x{}", folder.path().file_name().unwrap().display(), text(bytes));
            fs::write(folder.path().join(&name), "").unwrap();
            let paths = paths_in(&[format!("{} {name};{}", text(3000), text(100)).into()], folder.path());
            assert!(paths.contains(&name.into()) && paths.len() < 2 * MOST_UNSIFTED);
        }
    }
}
