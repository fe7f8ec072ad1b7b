//! Deciding which contributions wait in logs, and when each log is applied.

use std::collections::BinaryHeap;

use hashferry_core::engine::{BLOCK, HUGE_FROM_START_BYTES, bounds};
use hashferry_core::{Budget, Buffer, Result, Save, Saved};
use serde::{Deserialize, Serialize};

use super::limits::{DEFER_FROM_SLOTS, DEFER_READING_ONE_IN, LOG_BUCKETS, LOG_CHUNK, LOGGED_ONE_IN};
use super::logs::Logs;

/// How a rank's contributions wait until their slots are needed. Like the waves, it shapes the order of additions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deferral {
    /// Slots share a log if they differ only in so many low bits. It is below 32.
    pub bucket_bits: u32,
    /// The buckets that the slots are expected to fill. With none, nothing is deferred.
    pub buckets: u32,
    /// The fullest logs are applied early, so that no more than this many contributions outlast the next wave.
    pub most_logged: u32,
}

impl Deferral {
    /// The best setting for a rank with about this many slots. Slots that fit the cache defer nothing.
    pub fn for_slots(slots: usize) -> Self {
        if slots < DEFER_FROM_SLOTS {
            return Self::default();
        }
        let bucket_bits = slots.div_ceil(LOG_BUCKETS).next_power_of_two().ilog2();
        let most_logged = (slots / LOGGED_ONE_IN) as u32;
        Self { bucket_bits, buckets: slots.div_ceil(1 << bucket_bits) as u32, most_logged }
    }

    /// The most that the logs take, with waves of up to `arrivals` contributions to this rank. An entry is a value
    /// during a replay, and 8 bytes during the build.
    pub fn log_bytes(self, arrivals: u64, entry_bytes: u64) -> u64 {
        if self.buckets == 0 {
            return 0;
        }
        // Each log ends in a chunk that is partly filled, and has another in reserve.
        let entries = u64::from(self.most_logged) + 2 * arrivals + 2 * LOG_CHUNK as u64 * u64::from(self.buckets);
        let links = entries.div_ceil(LOG_CHUNK as u64 / 2) * entry_bytes.max(4);
        entries * entry_bytes + links + HUGE_FROM_START_BYTES as u64
    }
}

/// The build's copy of the logs, which holds each contribution's slot where a replay holds its value.
pub(super) struct Deferrer {
    deferral: Deferral,
    logs: Logs<u32>,
    /// The solver has asked whether it may stop, so the next wave leaves nothing behind.
    pub is_draining: bool,
    /// The logs that this wave applies, as in [`Exceptions`](super::Exceptions), and their slots.
    pub needed: Vec<u32>,
    pub crowded: Vec<u32>,
    pub applied_slots: Buffer<u32>,
    /// The bucket of each contribution that arrives, if this wave defers them.
    pub buckets: Buffer<u32>,
}

impl Deferrer {
    pub fn new(budget: &Budget) -> Self {
        let list = || Buffer::named(budget, "scheduling a wave");
        Self {
            deferral: Deferral::default(),
            logs: Logs::new(budget),
            is_draining: false,
            needed: Vec::new(),
            crowded: Vec::new(),
            applied_slots: list(),
            buckets: list(),
        }
    }

    pub fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        (self.deferral, self.is_draining) = saved.value(&format!("{name} deferral"))?.unwrap_or((self.deferral, false));
        self.logs = Logs::restore(saved, &format!("{name} slot logs"))?;
        Ok(())
    }

    pub fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.value(&format!("{name} deferral"), &(self.deferral, self.is_draining));
        self.logs.save(&format!("{name} slot logs"), save);
    }

    /// The first setting that defers anything stays, since the logs are laid out by it.
    pub fn start(&mut self, deferral: Deferral) {
        if self.deferral.buckets == 0 {
            self.deferral = deferral;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.logs.is_empty()
    }

    /// Plans a wave that reads and writes these slots. Returns the number of logs if it defers its contributions.
    pub fn plan(&mut self, reads: &[u32], writes: &[u32]) -> Result<Option<u32>> {
        let (Deferral { bucket_bits, buckets, most_logged }, is_draining) =
            (self.deferral, std::mem::take(&mut self.is_draining));
        if buckets == 0 {
            return Ok(None);
        }
        // Slots beyond those that were expected share the last log.
        let bucket_of = |slot: u32| (slot >> bucket_bits).min(buckets - 1);
        let mut is_read = vec![false; buckets as usize];
        for block in reads.chunks(BLOCK) {
            let (least, most) = bounds(block);
            let some = if bucket_of(least) == bucket_of(most) { &block[..1] } else { block };
            some.iter().for_each(|&slot| is_read[bucket_of(slot) as usize] = true);
        }
        self.apply(&is_read, if is_draining { 0 } else { most_logged as usize })?;

        // Logs that are applied as soon as they are written would only add work.
        let read = is_read.iter().filter(|&&is_read| is_read).count();
        if is_draining || writes.is_empty() || read * DEFER_READING_ONE_IN > buckets as usize {
            return Ok(None);
        }
        self.buckets.set_len(writes.len())?;
        self.buckets.iter_mut().zip(writes).for_each(|(bucket, &slot)| *bucket = bucket_of(slot));
        self.logs.reserve(buckets as usize, writes.len())?;
        self.logs.push(&self.buckets, writes);
        Ok(Some(buckets))
    }

    /// Empties the logs that are about to be read, and then the fullest until `most_left` contributions remain.
    fn apply(&mut self, is_read: &[bool], most_left: usize) -> Result<()> {
        let lens = (0..self.logs.buckets()).map(|bucket| (self.logs.len(bucket), bucket));
        let (read, unread): (Vec<_>, Vec<_>) = lens.filter(|&(len, _)| len > 0).partition(|log| is_read[log.1]);
        let mut left: usize = unread.iter().map(|log| log.0).sum();
        let mut unread = BinaryHeap::from(unread);
        let fullest = std::iter::from_fn(|| unread.pop()).take_while(|&(len, _)| {
            left -= len;
            left + len > most_left
        });
        self.needed.clear();
        self.crowded.clear();
        self.applied_slots.clear();
        for (len, bucket) in read.into_iter().chain(fullest) {
            let list = if is_read[bucket] { &mut self.needed } else { &mut self.crowded };
            list.extend([bucket as u32, len as u32]);
            let mut room = self.applied_slots.extend_by(len)?;
            self.logs.drain(bucket, |slots| room.split_off_mut(..slots.len()).expect("counted").copy_from_slice(slots));
        }
        Ok(())
    }
}
