//! The finished propagations afresh, which are dealt out over the ranks.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hashferry_core::{Result, Save, World};

use super::Propagation;
use crate::Estimate;
use crate::dealt::Dealt;
use crate::earlier::{Heritage, restore_dealt};

/// The regions of an index and its bytes.
pub type Regions = [&'static str; 2];

pub const OF_OWN_POINTS: Regions = ["dealt index of propagations", "dealt propagations"];
pub const OF_LATEST_REQUEST: Regions = ["dealt index of the request", "dealt propagation of the request"];
pub const OF_LATEST_POINT: Regions = ["dealt index of the point's evidence", "dealt evidence of the point"];
pub const OF_LATEST_BUILD: Regions = ["dealt index of the build's witness", "dealt witness of the build"];

/// All ranks make the same calls.
pub struct Remembered {
    /// Each result's digest, and where its bytes start.
    index: Dealt<[u64; 2]>,
    bytes: Dealt<u8>,
    /// The entry after the last that was recalled, which is likely to be wanted next.
    next: AtomicU64,
    heritage: Heritage,
    regions: Regions,
}

impl Remembered {
    /// From the last commit, at this P or at another.
    pub fn restore(world: &mut World, regions: Regions, heritage: Heritage) -> Result<Self> {
        let (index, bytes) = (restore_dealt(world, regions[0])?, restore_dealt(world, regions[1])?);
        Ok(Self { index, bytes, next: 0.into(), heritage, regions })
    }

    pub fn is_empty(&self) -> bool {
        self.index.len() == 0
    }

    pub fn len(&self) -> u64 {
        self.index.len()
    }

    /// What they take on this rank.
    pub fn charged_bytes(&self) -> u64 {
        self.index.own.charged_bytes() + self.bytes.own.charged_bytes()
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        if !self.is_empty() {
            save.append(self.regions[0], &self.index.own).append(self.regions[1], &self.bytes.own);
        }
    }

    pub fn push(&mut self, digest: u64, found: &Propagation) -> Result<()> {
        self.index.extend(&[[digest, self.bytes.len()]])?;
        self.next = self.index.len().into();
        self.bytes.extend(
            &postcard::to_stdvec(&(
                found,
                &found.errors,
                found.earlier_rules,
                &found.readings,
                found.capping,
                None::<Estimate>,
                found.estimate,
            ))
            .expect("plain numbers serialise"),
        )
    }

    /// Returns whether this run has pushed or recalled any.
    pub fn clear(&mut self) -> Result<bool> {
        self.index.resize(0)?;
        self.bytes.resize(0)?;
        Ok(self.next.swap(0, Relaxed) > 0)
    }

    /// Keeps so many of the first, if the next follows earlier rules.
    pub fn drop_earlier(&mut self, world: &mut World, kept: u64) -> Result<()> {
        if !self.heritage.has_earlier_rules || kept >= self.index.len() {
            return Ok(());
        }
        let entries = self.two_from(world, kept)?;
        if self.read(world, &entries)?.is_some_and(|found| found.earlier_rules) {
            self.keep_first(world, kept)?;
        }
        Ok(())
    }

    pub fn keep_first(&mut self, world: &mut World, kept: u64) -> Result<()> {
        if kept < self.index.len() {
            let end = self.two_from(world, kept)?[0][1];
            self.index.resize(kept)?;
            self.bytes.resize(end)?;
            self.next.store(0, Relaxed);
        }
        self.index.own.shrink_to_fit();
        self.bytes.own.shrink_to_fit();
        Ok(())
    }

    pub fn recall(&self, world: &mut World, digest: u64) -> Result<Option<Propagation>> {
        if self.is_empty() {
            return Ok(None);
        }
        let mut entry = self.next.load(Relaxed);
        let mut entries = self.two_from(world, entry)?;
        if entries.first().is_none_or(|next| next[0] != digest) {
            let Some(found) = self.index.position(world, |one| one[0] == digest)? else { return Ok(None) };
            (entry, entries) = (found, self.two_from(world, found)?);
        }
        self.next.store(entry + 1, Relaxed);
        self.read(world, &entries)
    }

    fn two_from(&self, world: &mut World, entry: u64) -> Result<Vec<[u64; 2]>> {
        self.index.read(world, entry..self.index.len().min(entry + 2))
    }

    /// The result of the first of those.
    fn read(&self, world: &mut World, entries: &[[u64; 2]]) -> Result<Option<Propagation>> {
        let end = entries.get(1).map_or(self.bytes.len(), |later| later[1]);
        let complete = |(found, rest): (_, &[u8])| {
            // Earlier releases stored nothing after the result.
            let bare = ((None, self.heritage.has_earlier_rules), &[][..]);
            let ((errors, earlier_rules), rest) = postcard::take_from_bytes(rest).unwrap_or(bare);
            let (readings, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
            let (capping, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
            // The estimates of release 0.3.0 could be far too small.
            let (_, rest) = postcard::take_from_bytes::<Option<Estimate>>(rest).unwrap_or_default();
            let estimate = postcard::from_bytes(rest).unwrap_or_default();
            Propagation { errors, earlier_rules, readings, capping, estimate, ..found }
        };
        Ok(postcard::take_from_bytes(&self.bytes.read(world, entries[0][1]..end)?).ok().map(complete))
    }
}
