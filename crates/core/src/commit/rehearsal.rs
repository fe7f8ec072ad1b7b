//! A rank's part in `hashferry test-resume`: it notes what each safe point names, and stops at some.

use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use hashferry_control::{REHEARSAL_STOP, env as names};
use xxhash_rust::xxh3::Xxh3Default;

use super::{Commits, Save, region_name};
use crate::round::Rounds;
use crate::{Error, Result};

/// The file in a rehearsal's folder with a line for each file that `write` has made: its quoted path, and a digest.
#[doc(hidden)]
pub const REHEARSAL_FILES: &str = "files";

/// Gives the solver's place in words, if it has steps.
pub(crate) type DescribePlace<'a> = &'a dyn Fn() -> Option<String>;

pub(crate) struct Rehearsal {
    /// The safe points after which an attempt stops, or 0 to run straight through.
    every: u64,
    passed: u64,
    first_round: u64,
    /// The line of the safe point that this attempt resumed from.
    resumed_line: String,
    trace: File,
    folder: PathBuf,
}

impl Rehearsal {
    /// Notes what a `write` has put at a path.
    pub(crate) fn note_file(&self, path: &Path) -> io::Result<()> {
        let (mut file, mut hasher) = (BufReader::new(File::open(path)?), Xxh3Default::new());
        while let piece @ [_, ..] = file.fill_buf()? {
            let len = piece.len();
            hasher.update(piece);
            file.consume(len);
        }
        let mut list = OpenOptions::new().create(true).append(true).open(self.folder.join(REHEARSAL_FILES))?;
        list.write_all(format!("{path:?} {:x}\n", hasher.digest()).as_bytes())
    }
}

impl Commits {
    /// Takes part in a rehearsal, if the environment says that this is one.
    pub(crate) fn join_rehearsal(&mut self, first_round: u64) -> Result<()> {
        let Ok(setting) = std::env::var(names::REHEARSAL) else { return Ok(()) };
        let parsed = setting.split_once(' ').and_then(|(every, folder)| Some((every.parse().ok()?, folder)));
        let (every, folder) = parsed.ok_or_else(|| Error::Usage(format!("{} is malformed", names::REHEARSAL)))?;
        let folder = PathBuf::from(folder);
        let trace = OpenOptions::new().create(true).read(true).append(true).open(folder.join(self.rank.to_string()))?;
        let resumed_line = BufReader::new(&trace).lines().last().transpose()?.unwrap_or_default();
        self.rehearsal = Some(Rehearsal { every, passed: 0, first_round, resumed_line, trace, folder });
        Ok(())
    }

    /// Writes a line for this safe point, with its place and the digest of each region. Returns whether to stop here.
    pub(super) fn rehearse(&mut self, rounds: &mut Rounds, save: &Save<'_>, place: DescribePlace<'_>) -> Result<bool> {
        let Some(rehearsal) = self.rehearsal.as_mut() else { return Ok(false) };
        let (round, place) = (rounds.round, place());
        let mut line = place.clone().unwrap_or_else(|| format!("after round {round}"));
        line.extend(save.digests().map(|(stream, digest)| format!("\t{:?} {digest:x}", region_name(stream))));
        let mut has_changed = [u8::from(line != rehearsal.resumed_line)];
        rehearsal.trace.write_all((line + "\n").as_bytes())?;
        rehearsal.passed += 1;
        let (passed, is_due) = (rehearsal.passed, (1..=rehearsal.passed).contains(&rehearsal.every));
        // Rounds that a journal repeats are committed already, so no cut can fall among them.
        let is_due = is_due && round >= self.last_cut_round;
        if !is_due || place.is_some() || round > rehearsal.first_round || !self.is_resumed() {
            return Ok(is_due);
        }
        // A resumed solver with its own safe points may pass some again before it does any work, and a clock that it
        // saves has changed by the first of them.
        rounds.all_reduce(&mut has_changed, u8::max)?;
        Ok(has_changed != [0] && passed > 1)
    }

    /// Tells `test-resume` that the job has only stopped.
    pub(super) fn stop_rehearsal(&mut self) -> Result<()> {
        if let (0, Some(rehearsal)) = (self.rank, &self.rehearsal) {
            File::create(rehearsal.folder.join(REHEARSAL_STOP))?;
        }
        Ok(())
    }
}
