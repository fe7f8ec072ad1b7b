//! The paths that a command's words may hold. Any reading that leads to a file counts.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{Access, access};

use super::hashing::shows_absence;
use crate::DiskWatch;

/// Linux allows no more in a name.
const NAME_BYTES: usize = 255;

/// A folder that is asked for more names, as by a script on the command line, is listed once instead.
const LOOKS_IN_A_FOLDER: usize = 256;

/// A shell writes the file that follows one of these.
const BEFORE_OUTPUTS: [&[u8]; 5] = [b">", b">&", b">|", b"tee", b"tee -a"];

/// The whole argument, and the value in `NAME=VALUE`.
pub fn whole_paths(argument: &OsStr) -> impl Iterator<Item = OsString> {
    let value = argument.as_bytes().splitn(2, |byte| *byte == b'=').nth(1).map(OsStr::from_bytes);
    [argument].into_iter().chain(value).filter(|path| !is_made_by_kernel(path.as_ref())).map(OsString::from)
}

/// Each stretch of the arguments that names something in `folder`, as in `-iFILE`, `@FILE`, a list or a line of shell.
pub fn parts(arguments: &[OsString], folder: &Path) -> BTreeSet<OsString> {
    let (mut names, mut parts) = (Names { folder, known: HashMap::new() }, BTreeSet::new());
    for text in readings(arguments) {
        for start in starts(&text).filter(|start| !is_shells_output(&text[..*start])) {
            parts.extend(names.paths_at(&text[start..]).into_iter().map(|path| OsStr::from_bytes(path).to_owned()));
        }
    }
    parts.retain(|path| !is_made_by_kernel(path.as_ref()));
    parts
}

/// Whether [`parts`] considers this path.
pub fn mention(arguments: &[OsString], path: &OsStr) -> bool {
    let is_at = |text: &[u8]| text.strip_prefix(path.as_bytes()).is_some_and(|rest| ends_at(rest, 0));
    readings(arguments).any(|text| starts(&text).any(|start| is_at(&text[start..])))
}

/// One that a shell has opened for the launcher, and that ranks inherit.
pub fn is_descriptor(path: &Path) -> bool {
    let number = || path.file_name()?.to_str()?.parse::<u32>().ok();
    ["/dev/fd", "/proc/self/fd"].iter().any(|folder| path.parent() == Some(folder.as_ref())) && number() > Some(2)
}

/// Such a path means one thing to the launcher and another to a rank, or at another time.
pub fn is_made_by_kernel(path: &Path) -> bool {
    ["/dev", "/proc", "/sys"].iter().any(|folder| path.starts_with(folder))
        && !path.starts_with("/dev/shm")
        && !is_descriptor(path)
}

/// Each argument as it is, and without a shell's quotes.
fn readings(arguments: &[OsString]) -> impl Iterator<Item = Vec<u8>> {
    arguments.iter().flat_map(|argument| {
        let bare = argument.as_bytes().iter().copied().filter(|byte| !br#"\'""#.contains(byte)).collect();
        BTreeSet::from([argument.as_bytes().to_vec(), bare])
    })
}

fn is_separator(byte: u8) -> bool {
    byte.is_ascii() && !byte.is_ascii_alphanumeric() && !b"/._-".contains(&byte)
}

fn ends_at(text: &[u8], place: usize) -> bool {
    text.get(place).copied().is_none_or(is_separator)
}

/// A path begins after a separator, or after the letters of short options.
fn starts(text: &[u8]) -> impl Iterator<Item = usize> {
    let mut is_in_options = false;
    (0..text.len()).filter(move |&place| {
        let begins_word = place == 0 || is_separator(text[place - 1]);
        let is_start = begins_word || (is_in_options && text[place - 1] != b'-');
        is_in_options =
            if begins_word { text[place] == b'-' } else { is_in_options && text[place].is_ascii_alphanumeric() };
        is_start
    })
}

fn is_shells_output(before: &[u8]) -> bool {
    let end = before.iter().rposition(|byte| !br#" '""#.contains(byte)).map_or(0, |last| last + 1);
    BEFORE_OUTPUTS.iter().any(|sign| {
        let rest = before[..end].strip_suffix(*sign);
        rest.is_some_and(|rest| sign[0] == b'>' || matches!(rest.trim_ascii_end(), [.., b'|'] | [.., b'|', b'&']))
    })
}

/// Answers whether paths exist, from one working folder.
struct Names<'a> {
    folder: &'a Path,
    /// How often each folder has been asked, and its names once it has been listed.
    known: HashMap<Vec<u8>, (usize, Option<HashSet<OsString>>)>,
}

impl Names<'_> {
    /// Those with which the text begins.
    fn paths_at<'t>(&mut self, text: &'t [u8]) -> Vec<&'t [u8]> {
        let (mut paths, mut name_start) = (Vec::new(), 0);
        for end in 0..=text.len() {
            let (parent, name) = text[..end].split_at(name_start);
            let is_name = !matches!(name, b"" | b"." | b"..");
            let is_folder = text.get(end) == Some(&b'/');
            if name.len() > NAME_BYTES || (is_folder && is_name && !self.has(parent, name)) {
                break;
            } else if is_folder {
                name_start = end + 1;
            } else if ends_at(text, end) && is_name && self.has(parent, name) {
                paths.push(&text[..end]);
            }
        }
        paths
    }

    /// True unless it surely has not.
    fn has(&mut self, parent: &[u8], name: &[u8]) -> bool {
        let (looks, names) = self.known.entry(parent.into()).or_default();
        let name = OsStr::from_bytes(name);
        if let Some(names) = names {
            return names.contains(name);
        }
        DiskWatch::note_life();
        let folder = self.folder.join(".").join(OsStr::from_bytes(parent));
        *looks += 1;
        if *looks == LOOKS_IN_A_FOLDER {
            *names = fs::read_dir(&folder).and_then(|files| files.map(|file| Ok(file?.file_name())).collect()).ok();
        }
        !access(folder.join(name), Access::EXISTS).is_err_and(|error| shows_absence(&error.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_name_is_found_in_any_spelling_and_nothing_that_is_not_there() {
        let mut random = fastrand::Rng::with_seed(1);
        for turn in 0..200 {
            let folder = tempfile::tempdir().unwrap();
            let mut draw = |most: usize| -> String {
                (0..random.usize(..most))
                    .map(|_| random.choice("aé1 ,=:@('\"-.\\".chars().collect::<Vec<_>>()).unwrap())
                    .collect()
            };
            let path = format!("in/x{}", draw(30));
            fs::create_dir(folder.path().join("in")).unwrap();
            fs::write(folder.path().join(&path), "").unwrap();
            let sign = ["", "-vi", "@", "--set=mesh=", "a,", "<"][turn % 6];
            let words = [format!("{} {sign}{path};{}", draw(turn * 2 + 1), draw(50)).into()];
            assert_eq!(parts(&words, folder.path()), [OsString::from(&path)].into(), "{words:?}");
            assert!(mention(&words, path.as_ref()) && !mention(&words, "in".as_ref()));
        }
    }

    #[test]
    fn a_shells_quotes_are_taken_off_and_its_outputs_left_out() {
        let folder = tempfile::tempdir().unwrap();
        ["my deck", "log"].iter().for_each(|name| fs::write(folder.path().join(name), "").unwrap());
        for output in ["> log", "2>>'log'", "| tee log", "|& tee -a log"] {
            let words = [format!("solver my\\ deck {output}").into()];
            assert_eq!(parts(&words, folder.path()), [OsString::from("my deck")].into());
        }
    }
}
