//! The names in a folder that fit one step of a pattern.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{fs, io};

use super::facts::is_folder;
use super::hashing::shows_absence;
use super::opens::DRAFTS_END;

/// The pattern of a folder that a search has only passed through. Its names count unless the job works there.
pub const PASSED_THROUGH: &str = "**";

/// There are none if the folder is not there. A folder's name ends in a slash, since a listing shows which names are
/// folders, with no look at them.
pub fn names_in(folder: &Path, pattern: &OsStr) -> io::Result<Vec<OsString>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if shows_absence(&error) => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut names = Vec::new();
    for entry in entries.filter(|entry| entry.as_ref().map_or(true, |own| may_match(pattern, &own.file_name()))) {
        // A name may go while it is listed.
        let (kind, mut name) = match entry.and_then(|entry| Ok((entry.file_type()?, entry.file_name()))) {
            Err(error) if shows_absence(&error) => continue,
            found => found?,
        };
        if kind.is_dir() || (kind.is_symlink() && is_folder(&folder.join(&name))) {
            name.push("/");
        }
        names.push(name);
    }
    Ok(names)
}

/// Whether it has Slurm's usual name for a log, or the number of this batch job. A launch may reach that by a pipe.
pub fn is_schedulers_log(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let ids = ["SLURM_JOB_ID", "SLURM_ARRAY_JOB_ID", "PBS_JOBID", "LSB_JOBID"].into_iter().flat_map(std::env::var);
    let is_digit = |letter: char| letter.is_ascii_digit();
    let has_number = |id: String| {
        name.split(|letter| !is_digit(letter)).any(|number| !number.is_empty() && id.split('.').next() == Some(number))
    };
    (name.starts_with("slurm-") && name.ends_with(".out")) || ids.into_iter().any(has_number)
}

/// Whether a name starts and ends as the shell's pattern does.
fn may_match(pattern: &OsStr, name: &OsStr) -> bool {
    let (mut parts, name) = (pattern.as_bytes().split(|byte| b"*?[]".contains(byte)), name.as_bytes());
    let start = parts.next().unwrap_or_default();
    // Editors, NFS and Python leave their own files wherever they work.
    let is_passing = (name.starts_with(b".") && !start.starts_with(b"."))
        || name == b"__pycache__"
        || name.ends_with(DRAFTS_END.as_bytes());
    parts.next_back().map_or(name == start, |end| name.starts_with(start) && name.ends_with(end)) && !is_passing
}

#[test]
fn a_pattern_goes_by_its_start_and_its_end() {
    let matches = |pattern: &str, names: &str| {
        Vec::from_iter(names.split(' ').map(|name| may_match(pattern.as_ref(), name.as_ref())))
    };
    assert_eq!(matches("a[0-9]*.dat", "a1.dat b1.dat a1.out"), [true, false, false]);
    assert_eq!(matches("deck", "deck deck.png"), [true, false]);
    assert_eq!(matches("*", "deck .deck.swp __pycache__"), [true, false, false]);
}
