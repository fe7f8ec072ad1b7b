//! The evaluations that a job has finished. A resumed program asks for them again, and gets them from here.

use zerocopy::IntoBytes;

use crate::{Buffer, Result, Save, Saved, World};

/// The result at one point.
#[derive(Clone, Debug, PartialEq)]
pub struct Evaluation {
    /// The sum over all terms of coefficient times worth.
    pub value: f64,
    /// Its derivative by each parameter.
    pub gradient: Vec<f64>,
    /// The time that it took. Points that share a pass share its time.
    pub seconds: f64,
}

/// Only rank 0 holds the entries.
pub struct Log {
    /// For each: its seconds, value and gradient.
    rows: Buffer<f64>,
    /// For each, a digest of its point and its build. Those of release 0.1.0 have none.
    digests: Buffer<u64>,
    width: usize,
    /// How many there are, and how many this run of the program has asked for.
    len: usize,
    asked: usize,
}

/// What an evaluation is known by.
pub fn digest(build: u64, point: &[f64]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(point.as_bytes(), build) | 1
}

impl Log {
    /// From the last commit, at this P or at another.
    pub fn restore(world: &mut World, parameters: usize) -> Result<Self> {
        let read = |mut saved: Saved<'_>| -> Result<_> {
            Ok((saved.array_or_empty::<f64>("results")?, saved.array_or_empty("digests of results")?))
        };
        let is_inherited = world.inherited_size().is_some() && world.rank() == 0;
        let (rows, mut digests) = if is_inherited { read(world.inherited(0)?) } else { read(world.saved()) }?;
        let (width, mut len) = (2 + parameters, [0]);
        digests.resize(rows.len() / width, 0)?;
        len[0] = digests.len();
        world.broadcast(0, &mut len)?;
        Ok(Self { rows, digests, width, len: len[0], asked: 0 })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.append("results", &self.rows).append("digests of results", &self.digests);
    }

    /// What the entries take on this rank.
    pub fn charged_bytes(&self) -> u64 {
        self.rows.charged_bytes() + self.digests.charged_bytes()
    }

    /// The entries that this run has not asked for yet.
    pub fn ahead(&self) -> usize {
        self.len - self.asked
    }

    /// The next entry, if there is one and it has this digest.
    pub fn recall(&mut self, world: &mut World, digest: u64) -> Result<Option<Evaluation>> {
        if self.ahead() == 0 {
            return Ok(None);
        }
        let mut row = vec![0.0; 1 + self.width];
        if world.rank() == 0 && [0, digest].contains(&self.digests[self.asked]) {
            row[0] = 1.0;
            row[1..].copy_from_slice(&self.rows[self.asked * self.width..][..self.width]);
        }
        world.broadcast(0, &mut row)?;
        if row[0] == 0.0 {
            self.len = self.asked;
            self.rows.truncate(self.len * self.width);
            self.digests.truncate(self.len);
            return Ok(None);
        }
        self.asked += 1;
        Ok(Some(Evaluation { seconds: row[1], value: row[2], gradient: row.split_off(3) }))
    }

    /// Adds an entry after those that were asked for, of which it is the last.
    pub fn push(&mut self, world: &World, digest: u64, evaluation: &Evaluation) -> Result<()> {
        (self.len, self.asked) = (self.len + 1, self.asked + 1);
        if world.rank() == 0 {
            self.rows.extend_from_slice(&[evaluation.seconds, evaluation.value])?;
            self.rows.extend_from_slice(&evaluation.gradient)?;
            self.digests.push(digest)?;
        }
        Ok(())
    }
}
