//! The sizes of the builds that later ones have replaced. A resumed program asks for them again on its way to the latest,
//! which it would lose by making them again.

use hashferry_core::{Result, Save, World};
use zerocopy::IntoBytes;

use super::dealt::Dealt;
use super::{Size, Summary};
use crate::earlier::restore_dealt;

const REGION: &str = "dealt summaries";
const SIZES: &str = "dealt sizes of shelved builds";

/// Each entry is a build's digest, and then its fields. All ranks make the same calls.
pub struct Summaries {
    summaries: Dealt<[u64; 4]>,
    /// Of the builds that the solver has measured.
    sizes: Dealt<[u64; 1 + Size::WORDS]>,
    /// How many of each earlier attempts have stored.
    restored: [u64; 2],
}

impl Summaries {
    /// From the last commit, at this P or at another.
    pub fn restore(world: &mut World) -> Result<Self> {
        let (summaries, sizes) = (restore_dealt(world, REGION)?, restore_dealt(world, SIZES)?);
        Ok(Self { restored: [summaries.len(), sizes.len()], summaries, sizes })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        if self.summaries.len() > 0 {
            save.append(REGION, &self.summaries.own);
        }
        if self.sizes.len() > 0 {
            save.append(SIZES, &self.sizes.own);
        }
    }

    pub fn charged_bytes(&self) -> u64 {
        self.summaries.own.charged_bytes() + self.sizes.own.charged_bytes()
    }

    pub fn push(&mut self, build: u64, summary: Summary) -> Result<()> {
        self.summaries.extend(&[[build, summary.terms, summary.pairs, summary.seconds.to_bits()]])
    }

    pub fn recall(&self, world: &mut World, build: u64) -> Result<Option<Summary>> {
        self.recall_among(world, build, self.summaries.len())
    }

    /// Only one that an earlier attempt has replaced.
    pub fn recall_restored(&self, world: &mut World, build: u64) -> Result<Option<Summary>> {
        self.recall_among(world, build, self.restored[0])
    }

    fn recall_among(&self, world: &mut World, build: u64, first: u64) -> Result<Option<Summary>> {
        let found = find(world, &self.summaries, first, &[build])?;
        Ok(found.map(|[_, terms, pairs, seconds]| Summary { terms, pairs, seconds: f64::from_bits(seconds) }))
    }

    pub fn push_size(&mut self, build: u64, size: Size) -> Result<()> {
        let mut entry = [build; 1 + Size::WORDS];
        entry[1..].as_mut_bytes().copy_from_slice(&size.as_bytes()[..size_of::<[u64; Size::WORDS]>()]);
        self.sizes.extend(&[entry])
    }

    /// Only one that an earlier attempt has measured at this P.
    pub fn recall_size(&self, world: &mut World, build: u64) -> Result<Option<Size>> {
        let found = find(world, &self.sizes, self.restored[1], &[build, world.size().into()])?;
        Ok(found.map(|[_, words @ ..]| Size::from_words(words)))
    }
}

/// Among so many entries, the first that starts with some words.
fn find<const N: usize>(
    world: &mut World,
    all: &Dealt<[u64; N]>,
    among: u64,
    start: &[u64],
) -> Result<Option<[u64; N]>> {
    if among == 0 {
        return Ok(None);
    }
    let entry = all.position(world, |entry| entry.starts_with(start))?.filter(|&entry| entry < among);
    entry.map(|entry| Ok(all.read(world, entry..entry + 1)?[0])).transpose()
}
