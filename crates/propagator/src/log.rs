//! The evaluations that a job has finished. A resumed program asks for them again, and gets them from here.

use hashferry_core::{Result, Save, World};

use super::dealt::Dealt;
use super::earlier::Heritage;
use super::{Circuit, Evaluations, Point};
use crate::earlier::restore_dealt;

const ROWS: &str = "dealt results";
const DIGESTS: &str = "dealt digests";
const ERRORS: &str = "dealt errors";
const GROWTHS: &str = "dealt growths";

/// Its entries are dealt out over the ranks.
pub struct Log {
    pub entries: Evaluations,
    /// For each, a digest of its point and its build.
    digests: Dealt<u64>,
    /// How many this run of the program has asked for.
    asked: usize,
    /// The digest of the build whose entries this run has recalled last.
    pub latest_build: Option<u64>,
    /// The first of those entries.
    first_of_latest: usize,
}

/// What an evaluation is known by.
pub fn digest<'a>(build: u64, point: impl Into<Point<'a>>) -> u64 {
    point.into().hash(build) | 1
}

fn append(world: &mut World, to: &mut Evaluations, from: &Evaluations, point: usize) -> Result<()> {
    let place = to.len();
    to.rows.extend_from(world, &from.rows, from.row(point)?)?;
    if (point as u64) < from.growths.len() {
        to.growths.resize(place as u64)?;
        to.growths.extend_from(world, &from.growths, point as u64..point as u64 + 1)?;
    }
    to.errors.copy(world, place, &from.errors, point)
}

impl Log {
    /// From the last commit, at this P or at another.
    pub fn restore(world: &mut World, circuit: &Circuit, heritage: Heritage) -> Result<Self> {
        let lists = [restore_dealt(world, ROWS)?, restore_dealt(world, ERRORS)?, restore_dealt(world, GROWTHS)?];
        let mut entries = Evaluations::new(lists, circuit);
        entries.earlier = heritage.evaluations;
        let mut log =
            Self { entries, digests: restore_dealt(world, DIGESTS)?, asked: 0, latest_build: None, first_of_latest: 0 };
        log.resize(log.entries.len())?;
        Ok(log)
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.append(ROWS, &self.entries.rows.own).append(DIGESTS, &self.digests.own);
        if self.entries.errors.len() > 0 {
            save.append(ERRORS, &self.entries.errors.numbers.own);
        }
        if self.entries.growths.len() > 0 {
            save.append(GROWTHS, &self.entries.growths.own);
        }
    }

    /// What the entries take on this rank.
    pub fn charged_bytes(&self) -> u64 {
        self.entries.rows.own.charged_bytes()
            + self.entries.errors.numbers.own.charged_bytes()
            + self.entries.growths.own.charged_bytes()
            + self.digests.own.charged_bytes()
    }

    /// The entries that this run has not asked for yet.
    pub fn ahead(&self) -> usize {
        self.entries.len() - self.asked
    }

    /// Whether this run has recalled entries of this build last, and all that it has had follow earlier rules.
    pub fn has_given_only_earlier(&self, build: u64) -> bool {
        self.latest_build == Some(build) && self.asked <= self.entries.earlier
    }

    /// That of the first entry which this run has not asked for.
    pub fn next_digest(&self, world: &mut World) -> Result<Option<u64>> {
        let next = self.asked as u64;
        (self.ahead() > 0).then(|| Ok(self.digests.read(world, next..next + 1)?[0])).transpose()
    }

    /// Says that it follows earlier rules, as all before it then do.
    pub fn mark_next_as_earlier(&mut self) {
        self.entries.earlier = self.entries.earlier.max(self.asked + 1);
    }

    /// Asks for that entry, and returns its number.
    pub fn take_next(&mut self) -> usize {
        self.asked += 1;
        self.asked - 1
    }

    /// Makes this entry the next to be asked for, if there are so many.
    pub fn ask_from(&mut self, entry: usize) {
        (self.asked, self.latest_build) = (entry.min(self.entries.len()), None);
    }

    /// Drops all but the last entry.
    pub fn keep_only_latest(&mut self, world: &mut World) -> Result<()> {
        let Some(latest @ 1..) = self.entries.len().checked_sub(1) else { return Ok(()) };
        let digest = self.digests.read(world, latest as u64..latest as u64 + 1)?[0];
        let mut kept = self.entries.none_like(world);
        append(world, &mut kept, &self.entries, latest)?;
        self.asked = 0;
        self.resize(0)?;
        self.push(world, digest, &kept, 0)
    }

    /// Drops the entries that this run has not asked for.
    pub fn drop_rest(&mut self) -> Result<()> {
        self.resize(self.asked)
    }

    /// Frees the room of entries that were dropped.
    pub fn shrink_to_fit(&mut self) {
        let Evaluations { rows, errors, growths, .. } = &mut self.entries;
        [rows, &mut errors.numbers, growths].into_iter().for_each(|list| list.own.shrink_to_fit());
        self.digests.own.shrink_to_fit();
    }

    /// Like [`drop_rest`](Self::drop_rest), but for those of earlier rules. Returns how many it has dropped.
    pub fn drop_rest_of_todays_rules(&mut self) -> Result<usize> {
        let (all, kept) = (self.entries.len(), self.asked.max(self.entries.earlier));
        self.resize(kept).map(|()| all - kept)
    }

    /// The entries that are asked for from now on are of this build.
    pub fn enter_build(&mut self, build: u64) {
        (self.latest_build, self.first_of_latest) = (Some(build), self.asked);
    }

    /// Drops the entries of the build that the program has come to, and all later ones. Returns how many those are, and
    /// whether it has asked for some.
    pub fn drop_build(&mut self, build: u64) -> Result<(usize, bool)> {
        let first = if self.latest_build == Some(build) { self.first_of_latest } else { self.asked };
        // Those of earlier rules never had this build's pairs, and are marked.
        let first = first.max(self.entries.earlier);
        let outcome = (self.entries.len() - first, self.asked > first);
        self.asked = self.asked.min(first);
        self.resize(first).map(|()| outcome)
    }

    /// Adds one of a pass's points after the entries that were asked for, which are all.
    pub fn push(&mut self, world: &mut World, digest: u64, pass: &Evaluations, point: usize) -> Result<()> {
        append(world, &mut self.entries, pass, point)?;
        self.asked += 1;
        self.digests.extend(&[digest])
    }

    fn resize(&mut self, len: usize) -> Result<()> {
        self.entries.resize(len)?;
        self.digests.resize(len as u64)
    }
}
