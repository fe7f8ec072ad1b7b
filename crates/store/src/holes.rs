//! Gives the room of dead blocks back to the file system, while the rest of their file is still in use.
//!
//! A range may become a hole once nothing can read it: no index, no stream, no thread and no rank. So the ranges are found first,
//! then the index is written anew, and only then are they freed. What was dead before the index was written is not in it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::bounds::{HOLE_RETRIES, HOLE_SLACK_BYTES, HOLE_SLACK_PARTS};
use crate::data_file::{DataFile, DataFileId, Extent};
use crate::format::LABEL_BYTES;
use crate::live::{State, Store};
use crate::mutation::Mutation;

/// The dead ranges of some files, as of one moment.
#[derive(Default)]
pub(super) struct DeadRanges {
    files: Vec<(DataFileId, Vec<Range<u64>>)>,
    /// How much of them still takes room.
    bytes: u64,
    /// The same for the files that were passed over, since some thread was using them.
    busy_bytes: u64,
}

/// What the store's own lists have of a file.
#[derive(Default)]
struct Use {
    references: usize,
    ranges: Vec<Range<u64>>,
}

impl Use {
    fn add(&mut self, Extent { block, .. }: &Extent) {
        self.references += 1;
        add_range(&mut self.ranges, block.offset..block.offset + u64::from(block.bytes));
    }

    /// What it leaves of a file that ends at `end`, in ranges that are long enough.
    fn gaps(mut self, end: u64, least_bytes: u64) -> Vec<Range<u64>> {
        self.ranges.push(end..end);
        self.ranges.sort_unstable_by_key(|range| range.start);
        let (mut gaps, mut reached) = (Vec::new(), LABEL_BYTES);
        for range in self.ranges {
            gaps.extend((range.start >= reached.saturating_add(least_bytes)).then_some(reached..range.start));
            reached = reached.max(range.end);
        }
        gaps
    }
}

impl Extent {
    /// Its bytes are being moved. A rank knows nothing of that, so they must stay readable for as long as the file lasts.
    pub(super) fn vacate(&self) {
        let (offset, used) = (self.block.offset, &self.block.used);
        add_range(&mut self.data_file.vacated(), offset + u64::from(used.start)..offset + u64::from(used.end));
    }
}

fn add_range(ranges: &mut Vec<Range<u64>>, range: Range<u64>) {
    match ranges.last_mut().filter(|last| last.end == range.start) {
        Some(last) => last.end = range.end,
        None => ranges.push(range),
    }
}

pub(super) fn total_bytes(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

impl State {
    fn uses(&self) -> BTreeMap<DataFileId, Use> {
        let mut uses = BTreeMap::<DataFileId, Use>::new();
        let unsettled = self.parts.values().flat_map(|part| {
            let deposits = part.deposited.values().flat_map(|deposited| &deposited.tail);
            part.pending.iter().flat_map(|shipment| &shipment.appended).chain(deposits)
        });
        for extent in self.all_streams().flat_map(|streams| streams.values().flatten()).chain(unsettled) {
            uses.entry(extent.data_file.id).or_default().add(extent);
        }
        for part in self.parts.values().filter(|_| Mutation::FreeOlderStates.is_active()) {
            for Extent { data_file, block } in part.fallback.iter().flat_map(|it| it.streams.values().flatten()) {
                uses.entry(data_file.id).or_default().ranges.retain(|range| range.start != block.offset);
            }
        }
        for data_file in self.data_files.values().chain(self.tiers.values()) {
            uses.entry(data_file.id).or_default().references += 1;
        }
        uses
    }
}

impl Store {
    /// The dead ranges, if they are worth a new index of about so many bytes.
    pub(super) fn ranges_worth_freeing(&self, index_bytes: u64) -> Option<DeadRanges> {
        let (unfreed_bytes, slack_bytes) = {
            let state = self.state();
            (state.unfreed_bytes, HOLE_SLACK_BYTES.max(state.live_bytes / HOLE_SLACK_PARTS).max(index_bytes))
        };
        let dead = (unfreed_bytes >= slack_bytes).then(|| self.dead_ranges())?;
        let state = &mut *self.state();
        state.busy_looks = if dead.busy_bytes >= slack_bytes { (state.busy_looks + 1) % HOLE_RETRIES } else { 0 };
        if state.busy_looks == 0 {
            state.unfreed_bytes -= unfreed_bytes;
        }
        Some(dead).filter(|dead| dead.bytes >= slack_bytes / 2)
    }

    pub(super) fn dead_ranges(&self) -> DeadRanges {
        // A file's time of change tells when the commit in it was made, until this attempt has one of its own.
        let has_saved = self.has_saved();
        let may_change = |data_file: &&Arc<DataFile>| has_saved || data_file.id.epoch == self.epoch.counter;
        let limits: BTreeMap<_, _> = (self.data_files().iter().filter(may_change))
            .filter_map(|it| Some((it.id, (it.least_hole_bytes()?, it.file.witness_offset()))))
            .collect();
        let (state, mut dead) = (self.state(), DeadRanges::default());
        for (id, mut used) in state.uses() {
            let Some((data_file, &(least_bytes, witness))) = state.data_files.get(&id).zip(limits.get(&id)) else {
                continue;
            };
            // Whoever reads or fills a block holds its file. While the state is locked, nobody else can get hold of one.
            let plots = data_file.plots();
            let is_busy = Arc::strong_count(data_file) != used.references + plots.len();
            used.ranges.extend(plots.iter().chain(data_file.vacated().iter()).cloned());
            // A block that was set aside and never filled can lie over the witness.
            used.ranges.extend(witness.filter(|offset| *offset < data_file.bytes()).map(|offset| offset..u64::MAX));
            let gaps = used.gaps(data_file.bytes(), least_bytes);
            let bytes = total_bytes(&gaps).saturating_sub(total_bytes(&data_file.holes()));
            if is_busy && !Mutation::FreeBusyFiles.is_active() {
                dead.busy_bytes += bytes;
            } else if bytes > 0 {
                dead.bytes += bytes;
                dead.files.push((id, gaps));
            }
        }
        dead
    }

    /// Call once a new index is durable. A file that will not give its room back stays as it is, until it is removed.
    pub(super) fn free(&self, dead: DeadRanges) {
        for (id, gaps) in dead.files {
            let Some(data_file) = self.state().data_files.get(&id).cloned() else { continue };
            // Opening it anew shows that the folder is still this agent's.
            let Ok(file) = self.folder.open(&id.name(), true) else { continue };
            let known = data_file.holes().clone();
            let mut new = gaps.iter().filter(|gap| !known.contains(gap));
            if matches!(data_file.file.has_name(), Ok(true)) && new.all(|gap| file.make_hole(gap.clone()).is_ok()) {
                *data_file.holes() = gaps;
            }
        }
    }
}
