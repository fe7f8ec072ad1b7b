//! Tells the agents what a cut would write, so that they can judge its cost before they order it.

use std::ops::Range;
use std::time::Instant;

use super::blocks::BLOCK_BYTES;
use super::safe_point::Occasion;
use super::save::Region;
use super::{Commits, Save, blocks};
use crate::Result;
use crate::bounds::{CHECKED_PER_WRITTEN, FORECAST_INTERVAL, RUN_PER_FORECAST};
use crate::round::Rounds;

/// When the next forecast is due, for ordinary safe points and for cheap ones.
pub(super) struct Forecasts([Instant; 2]);

impl Forecasts {
    /// A job that ends at once is spared them.
    pub fn new() -> Self {
        Self([Instant::now() + FORECAST_INTERVAL; 2])
    }

    pub fn is_due(&self, occasion: Occasion, now: Instant) -> bool {
        self.0.get(occasion as usize).is_some_and(|due| now >= *due)
    }
}

impl Commits {
    /// Whether the state of a safe point has yet to be saved, and would cost over a tenth of the run. All ranks must
    /// call it.
    pub(crate) fn is_too_dear_to_save(&self, rounds: &mut Rounds, safe_point: u64) -> Result<bool> {
        if self.last_commit_safe_point >= safe_point || self.every_rounds.is_some() {
            return Ok(false);
        }
        rounds.broadcast_value(&self.agent.as_ref().is_some_and(|agent| agent.board_entry.is_commit_dear()))
    }

    /// `began` is when the solver was asked for its regions, which may take it long. Returns the bytes.
    pub(super) fn forecast(&mut self, save: &Save<'_>, occasion: Occasion, began: Instant) -> u64 {
        let cut_bytes = |(stream, region): &(String, Region<'_>)| {
            if let Region::Streamed(len, _) = region {
                return *len;
            }
            let (Region::Given(_, bytes), stored) = (region, self.regions.get(stream)) else { return 0 };
            let (seal, touched) = save.seal_of(stream);
            let old_checksums = stored.map_or(&[][..], |stored| &stored.checksums);
            let old_len = self.streams.length(stream) as usize;
            let is_sealed = old_len == bytes.len() && stored.is_some_and(|stored| stored.holds(seal));
            let Range { start, end } = if is_sealed { touched } else { 0..bytes.len() };
            let (skipped, start) = (start / BLOCK_BYTES, start / BLOCK_BYTES * BLOCK_BYTES);
            let (old_checksums, bytes) = (
                old_checksums.get(skipped..).unwrap_or_default(),
                bytes.get(start..end.min(bytes.len())).unwrap_or_default(),
            );
            blocks::guess_changed_bytes(old_checksums, old_len.saturating_sub(start), bytes)
                + bytes.len() / CHECKED_PER_WRITTEN
        };
        let shelved_bytes = save.unsaved_shelved_bytes();
        let bytes = shelved_bytes as usize + save.regions.iter().map(cut_bytes).sum::<usize>();
        self.agent.iter().for_each(|agent| agent.board_entry.show_cut_bytes(occasion == Occasion::Cheap, bytes as u64));
        let now = Instant::now();
        self.forecasts.0[occasion as usize] = now + FORECAST_INTERVAL.max(RUN_PER_FORECAST * (now - began));
        bytes as u64
    }
}
