//! The peak of the worst process, predicted from a job's sizes.

use std::fmt;

use bytesize::ByteSize;
use hashferry_router::{MAX_PAIRED_RANKS, may_have_boxes, shared_bytes};
use rustix::param::page_size;
use serde::{Deserialize, Serialize};

use super::buffer::HUGE_PAGE_BYTES;
use super::shelved::room_to_borrow;
use crate::hops::Hops;
use crate::limits::{
    ARRIVING_BYTES, BLOCK, FRAME_STATE_BYTES, HUGE_FROM_START_BYTES, HUGE_WHEN_GROWN_BYTES, JOURNAL_CHUNK_BYTES,
    LAYER_STRING_BYTES, PASS_UNITS, ROUTER_COPIES, WINDOW_UNITS, quota_units, units, volume_bytes,
};

/// The code, stack and fixed tables of a statically linked rank, whose code is mapped a page at a time.
const PROCESS_BYTES: u64 = 1920 << 10;

/// What a kernel maps besides, if it cannot map code a page at a time. That varies with how the program was linked, and
/// by 0.4 MiB with where it is loaded.
const UNUSED_CODE_BYTES: u64 = 3584 << 10;

/// The most that such a rank holds before it can ask for that. It is gone before the job's data comes.
const STARTING_BYTES: u64 = 2688 << 10;

const RINGS: &str = "shared memory";

/// The mappings of such a rank, each of which ends in a page that it may hardly use. The figure above is for pages of
/// the smallest size.
const PROCESS_MAPPINGS: u64 = 16;
const SMALLEST_PAGE_BYTES: u64 = 4096;

/// The library's own buffers.
const BUFFERS: u64 = 24;

/// A layer's framing, index entry and counts on one rank, and what each of its hops adds.
const LAYER_HEADER_BITS: f64 = 56.0;
const HOP_HEADER_BITS: f64 = 20.0;

/// The shape and the padding of a block in a packed list.
const BLOCK_HEADER_BITS: f64 = 28.0;

/// What a block that is stored as runs takes for the end of each, and for itself.
const RUN_END_BITS: f64 = 9.0;
const RUNS_HEADER_BITS: f64 = 64.0;

/// Layers and rounds are reckoned from means, which real ones pass by a percent or two.
const MARGIN: f64 = 1.03;

/// The hot keys whose records one rank may relay or own. There are many, but a hash scatters them.
const HOT_KEYS: f64 = 2.0;

/// How a job's contributions travel.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Traffic {
    /// Open rounds, to keys that are spread evenly.
    #[default]
    Open,
    /// Open rounds that combine equal records, so that any key may be hot.
    Combined,
    /// Open rounds without combining, in which every rank may send to the same one.
    Skewed,
    /// Shift rounds.
    Shifts {
        /// How many different shifts there are.
        distinct: u64,
    },
    /// Open rounds that each carry the records of several shifts, one shift after another. Those are the waves of an
    /// `AddTape` with shifted targets.
    ShiftWaves {
        /// The most shifts in one round.
        shifts: u64,
    },
}

/// What a solver declares about its job. Counts are for all ranks together.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sizes {
    /// The keys.
    pub keys: u64,
    /// What the owner holds for each: see [`Table::bytes_per_key`](crate::Table::bytes_per_key), and add the values.
    pub bytes_per_key: u64,
    /// The layers that are retained at one time.
    pub layers: u64,
    /// Their entries, counted before any are combined.
    pub entries: u64,
    /// The bits of an entry's tags, at both ends together.
    pub tag_bits: u32,
    /// Each layer's sources are runs of consecutive slots, which take no room.
    pub has_consecutive_sources: bool,
    /// The entries of the largest round.
    pub largest_round: u64,
    /// The bytes of a record in a round, its tag included. With 0, no round is built.
    pub record_bytes: u64,
    /// The bytes of the widest value in a replay, doubled if it goes both ways at once. With 0, nothing is replayed.
    pub value_bytes: u64,
    /// How the entries travel.
    pub traffic: Traffic,
    /// What each process holds besides, whatever P is.
    pub fixed_bytes: u64,
}

/// What a job needs from its worst process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Prediction {
    /// The peak, by part.
    pub parts: Vec<(String, u64)>,
    /// One commit, over all ranks, without second copies.
    pub disk_bytes: u64,
    /// The most rings that lead from a process.
    pub links: u64,
    /// What the journal may take as well, if the job keeps one. See [`Self::with_journal`].
    pub journal_bytes: Option<u64>,
    /// There is none unless the peak leaves out shelves that lie on a disk.
    pub shelves: Option<ShelfNeed>,
}

/// What a job's shelves take where they have a disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShelfNeed {
    /// The most that they hold, over all ranks.
    pub disk_bytes: u64,
    /// What the worst process would hold beyond its peak, if all that it reads more than once stayed in memory.
    pub more_memory_bytes: u64,
}

impl Prediction {
    /// The name of the part that rounds and replays take as they run.
    pub const ROUNDS: &str = "rounds";

    /// Says that this program's linker has put together the functions that ranks run. Call it before all else.
    #[doc(hidden)]
    pub fn note_ordered_code() {
        super::code::note_order();
    }

    /// The size of one part, or 0.
    pub fn part_bytes(&self, name: &str) -> u64 {
        self.parts.iter().find(|part| part.0 == name).map_or(0, |part| part.1)
    }

    /// The need of a program that loads the shared libraries that this one has, if any.
    pub fn with_libraries(mut self) -> Self {
        let bytes = super::process::library_bytes();
        self.parts.extend((bytes > 0).then(|| ("shared libraries".to_owned(), bytes)));
        self
    }

    /// What so many [`Buffer`](crate::Buffer)s may leave unused of their last pages, on this machine.
    pub fn page_ends_bytes(buffers: u64) -> u64 {
        buffers * page_size() as u64
    }

    /// The peak resident size.
    pub fn peak_bytes(&self) -> u64 {
        self.parts.iter().fold(0, |sum, (_, bytes)| sum.saturating_add(*bytes))
    }

    /// The least budget at which all that the job reads more than once stays in memory.
    pub fn ample_budget_bytes(&self) -> u64 {
        let need_bytes = self.peak_bytes();
        self.shelves.map_or(need_bytes, |shelves| room_to_borrow(need_bytes, shelves.more_memory_bytes))
    }

    /// The need of the same job under `--commit-every`, which may buffer what arrives between two cuts.
    ///
    /// Its cuts do not wait for each other, so a disk holds four at once in place of two: one that is being deleted,
    /// the last commit, one that is being synced and one that is being written.
    pub fn with_journal(mut self) -> Self {
        self.disk_bytes = self.disk_bytes.saturating_mul(2);
        if let Some(bytes) = self.journal_bytes.take() {
            self.parts.push(("journal".to_owned(), Self::grown(bytes.max(JOURNAL_CHUNK_BYTES as u64))));
        }
        self
    }

    /// What a [`Buffer`](crate::Buffer) takes that has grown to this size. A large one ends in a huge page.
    pub fn grown(bytes: u64) -> u64 {
        bytes.saturating_add(if bytes >= HUGE_WHEN_GROWN_BYTES as u64 { HUGE_PAGE_BYTES as u64 } else { 0 })
    }

    /// The part that every job has: the process itself, with its counters and rings.
    pub fn floor_bytes(processes: u32) -> u64 {
        process_bytes() + address_bytes(processes) + shared_bytes(processes) as u64
    }

    /// What the fullest of `processes` ranks gets when a hash deals out `total` items.
    pub fn fullest_share(total: u64, processes: u32) -> u64 {
        let mean = total as f64 / f64::from(processes);
        // Six standard deviations are passed by one rank in a billion.
        total.min((mean + 6.0 * mean.sqrt() + 8.0) as u64)
    }
}

/// A bare rank on this machine.
pub fn process_bytes() -> u64 {
    let unused_bytes = if super::code::is_mapped_by_page() { 0 } else { UNUSED_CODE_BYTES };
    PROCESS_BYTES - super::code::saved_by_order_bytes()
        + unused_bytes
        + PROCESS_MAPPINGS * (page_size() as u64 - SMALLEST_PAGE_BYTES)
}

/// The counters of an open round.
pub fn address_bytes(processes: u32) -> u64 {
    12 * u64::from(processes)
}

impl fmt::Display for Prediction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts: Vec<String> =
            self.parts.iter().map(|(name, bytes)| format!("{name} {}", ByteSize(*bytes))).collect();
        write!(f, "{} ({})", ByteSize(self.peak_bytes()), parts.join(", "))
    }
}

impl Sizes {
    /// The need at P processes, with all layers in memory.
    pub fn predict(&self, processes: u32) -> Prediction {
        self.predict_with_disk(processes, false)
    }

    /// The same for a job that may have a disk, to which its layers go when the budget is short.
    pub fn predict_with_disk(&self, processes: u32, has_disk: bool) -> Prediction {
        let keys = Prediction::fullest_share(self.keys, processes);
        let (state, layers) =
            (keys.saturating_mul(self.bytes_per_key), self.layer_bytes(processes, self.fullest_entries(processes)));
        let [all_layers, few_layers] = self.layers_in_memory(processes, layers);
        let shelves = (has_disk && few_layers < all_layers / 2).then(|| all_layers - few_layers);
        let typical_layers =
            self.without_skew().layer_bytes(processes, Prediction::fullest_share(self.entries, processes));
        let mut parts = [
            ("process", (process_bytes() + address_bytes(processes)).saturating_add(self.fixed_bytes)),
            (RINGS, shared_bytes(processes) as u64),
            ("keys and values", Prediction::grown(state)),
            ("layers", all_layers - shelves.unwrap_or(0)),
            (Prediction::ROUNDS, self.round_bytes(processes)),
        ];
        parts[0].1 += parts.iter().fold(STARTING_BYTES, |rest, (_, bytes)| rest.saturating_sub(*bytes));
        Prediction {
            shelves: shelves.map(|more_memory_bytes| ShelfNeed {
                disk_bytes: typical_layers.saturating_mul(processes.into()),
                more_memory_bytes,
            }),
            parts: parts.into_iter().map(|(name, bytes)| (name.to_owned(), bytes)).collect(),
            disk_bytes: state.saturating_add(typical_layers).saturating_mul(processes.into()),
            links: links(processes),
            // Past half of what an image rewrites, the journal gives way to one.
            journal_bytes: Some(state / 2),
        }
    }

    /// What layers of so many bytes take on their shelf: if all are in memory, and if only the newest and those at hand are.
    fn layers_in_memory(&self, processes: u32, bytes: u64) -> [u64; 2] {
        let round = Self { layers: 1, entries: self.largest_round, ..self.clone() };
        let largest = round.layer_bytes(processes, round.fullest_entries(processes)).max(bytes / self.layers.max(1));
        let (filled, index) = (volume_bytes(bytes) + LAYER_STRING_BYTES as u64, bytes / 256);
        // Each volume leaves half of its last page unused, and the newest may be empty.
        let page_ends =
            Prediction::page_ends_bytes((bytes / filled.max(largest)).saturating_add(bytes.min(32 << 20) >> 17)) / 2;
        let huge_end = Prediction::grown(largest) - largest;
        let all = [index, page_ends, filled.min(bytes), huge_end].into_iter().fold(bytes, u64::saturating_add);
        // A replay may be reading one volume while the solver opens a layer in another.
        [all, filled.saturating_add(largest).saturating_mul(3).saturating_add(index + huge_end)]
    }

    /// Skew burdens a few ranks, and adds nothing to the total.
    #[doc(hidden)]
    pub fn without_skew(&self) -> Self {
        let traffic =
            if matches!(self.traffic, Traffic::Combined | Traffic::Skewed) { Traffic::Open } else { self.traffic };
        Self { traffic, ..self.clone() }
    }

    fn stages(&self, processes: u32) -> Option<Hops> {
        Hops::automatic(0, processes, self.traffic == Traffic::Combined, self.record_bytes as usize)
    }

    fn is_spread(&self, processes: u32) -> bool {
        !matches!(self.traffic, Traffic::Shifts { .. }) && self.stages(processes).is_none()
    }

    /// The ways out of each of an entry's hops, unless the solver sets a radix.
    pub fn lanes(&self, processes: u32) -> Vec<f64> {
        match (self.traffic, self.stages(processes)) {
            (Traffic::Shifts { .. }, _) => vec![shift_partners(processes)],
            // A lone process has a hop too, in which it combines.
            _ if processes == 1 => vec![1.0],
            (_, Some(Hops(stages))) => stages.iter().map(|stage| f64::from(stage.radix)).collect(),
            (_, None) => vec![processes.into()],
        }
    }

    /// The most ranks that one sends to in a round, or hears from.
    fn most_partners(&self, processes: u32) -> f64 {
        match self.traffic {
            Traffic::ShiftWaves { shifts } => (shifts as f64 * shift_partners(processes)).min(processes.into()),
            _ => processes.into(),
        }
    }

    /// The most that the digits of one hop take as runs, if all records of a shift go the same way.
    fn run_bits(&self, processes: u32, digit_bits: f64, blocks: f64) -> f64 {
        let (Traffic::ShiftWaves { shifts }, true) = (self.traffic, processes.is_power_of_two()) else {
            return f64::INFINITY;
        };
        // A grid stores four digits to a number, and the number in which a run ends is a run of its own.
        let each = if self.is_spread(processes) { digit_bits } else { 8.0 * digit_bits + RUN_END_BITS } + RUN_END_BITS;
        // A block is stored as runs only if that saves half.
        2.0 * (self.layers as f64 * shifts as f64 * each + blocks * (RUNS_HEADER_BITS + each))
    }

    /// Entries follow their keys, so the rank that has the most keys has the most entries in every layer.
    fn fullest_entries(&self, processes: u32) -> u64 {
        let keys = Prediction::fullest_share(self.keys, processes) as f64;
        let excess = if self.keys == 0 { 1.0 } else { keys * f64::from(processes) / self.keys as f64 };
        self.entries.min(Prediction::fullest_share((self.entries as f64 * excess) as u64, processes))
    }

    /// For a rank that sends `sent` entries in all.
    fn layer_bytes(&self, processes: u32, sent: u64) -> u64 {
        if self.entries == 0 || self.layers == 0 {
            return 0;
        }
        let bits = |count: f64| count.max(1.0).log2().ceil();
        let (lanes, all_layers) = (self.lanes(processes), self.layers as f64);
        let sent = sent as f64;
        let slot_bits = bits(Prediction::fullest_share(self.keys, processes) as f64);
        let is_combined = self.traffic == Traffic::Combined;
        // Into how many of so many places the entries fall, if they fall at random.
        let filled = |places: f64, entries: f64| places * -(-entries / places).exp_m1();
        let blocks = |entries: f64| entries / BLOCK as f64 + filled(all_layers, entries);

        let source_bits = if self.has_consecutive_sources { 0.0 } else { slot_bits };
        // A merged entry stores its twin's place in a pass, in place of a slot.
        let pass_bits = bits(self.pass_entries(processes));
        let target_bits = if is_combined { slot_bits.max(pass_bits) } else { slot_bits };
        let lists = if self.tag_bits > 0 { 3.0 } else { 2.0 };
        let mut total = filled(all_layers, sent * (1 + lanes.len()) as f64) * LAYER_HEADER_BITS
            + sent * (source_bits + target_bits + f64::from(self.tag_bits))
            + blocks(sent) * (lists * BLOCK_HEADER_BITS + slot_bits);
        for &lanes in &lanes {
            let digit_bits = bits(lanes + f64::from(is_combined));
            let partners = filled(all_layers * lanes.min(self.most_partners(processes)), sent);
            let count_bits = 1.0 + 2.0 * bits(1.0 + sent / partners);
            let rank_bits = if self.is_spread(processes) {
                1.0 + 2.0 * (all_layers * lanes / partners).log2()
            } else {
                2.0 * bits(processes.into())
            };
            total += filled(all_layers, 2.0 * sent) * HOP_HEADER_BITS
                + partners * (rank_bits + count_bits)
                + (sent * digit_bits).min(self.run_bits(processes, digit_bits, blocks(sent)))
                + blocks(sent) * BLOCK_HEADER_BITS.min(8.0 * digit_bits);
            if is_combined {
                // A hot key comes in on every lane, in every layer.
                total += HOT_KEYS * filled(all_layers * lanes, self.entries as f64 / 4.0) * (target_bits + digit_bits);
            }
        }
        if self.traffic == Traffic::Skewed {
            let digit_bits: f64 = lanes.iter().skip(1).map(|&lanes| bits(lanes)).sum();
            total += (self.entries as f64 - sent) * (slot_bits + f64::from(self.tag_bits) + digit_bits);
        }
        (total / 8.0 * MARGIN) as u64
    }

    /// The most entries that a rank holds between two hops.
    fn pass_entries(&self, processes: u32) -> f64 {
        let units = units(self.record_bytes as usize) as u64;
        let of_all = |each_units: usize| (each_units as u64 * u64::from(processes)).div_ceil(units);
        let entries = match self.traffic {
            Traffic::Shifts { .. } => Prediction::fullest_share(self.largest_round, processes),
            Traffic::Skewed if self.is_spread(processes) => {
                // A lane that is wider than the quota comes in a window, and the others come at once.
                let at_once = quota_units(processes) as u64 / units * u64::from(processes);
                self.largest_round.min(at_once + (WINDOW_UNITS as u64).div_ceil(units))
            }
            Traffic::Skewed => self.largest_round.min(of_all(quota_units(processes))),
            _ => Prediction::fullest_share(self.largest_round.min(of_all(PASS_UNITS)), processes),
        };
        entries as f64
    }

    fn round_bytes(&self, processes: u32) -> u64 {
        let hops = self.lanes(processes).len() as f64;
        let sent = Prediction::fullest_share(self.largest_round, processes) as f64;
        let arrived = if self.traffic == Traffic::Skewed { self.largest_round as f64 } else { sent };
        let (pass, record, value) = (self.pass_entries(processes), self.record_bytes as f64, self.value_bytes as f64);
        let is_combined = f64::from(self.traffic == Traffic::Combined);
        // These start large, and then grow a little.
        let huge_end = |bytes: f64| if bytes >= HUGE_FROM_START_BYTES as f64 { HUGE_PAGE_BYTES as f64 } else { 0.0 };
        let buffers = |count: f64, bytes: f64| count * (bytes + huge_end(bytes));

        // A digit for each hop.
        let mut route = sent + arrived * (hops - 1.0);
        // A merged entry has a place in the route, but saves what it would have taken where it arrived.
        let merges = |saved_bytes: f64| is_combined * sent * (4.0 - saved_bytes).max(0.0);
        let (is_spread, is_skewed) = (self.is_spread(processes), self.traffic == Traffic::Skewed);
        // In a spread: a place for each entry, and a lane and the start of a segment for each partner.
        let partners = |entries: f64| entries.min(self.most_partners(processes) * (sent / pass).ceil());
        let segments = if is_spread { 4.0 * pass.min(self.most_partners(processes)) } else { 0.0 };
        if is_spread {
            route = 4.0 * sent + 16.0 * (partners(sent) + partners(arrived));
        }
        let (mut total, mut frame) = (0.0, 0.0);
        if record > 0.0 {
            // Relays need the hashes too.
            frame = pass * (record + if hops > 1.0 { 4.0 } else { 0.0 }) + segments;
            // A spread hands over a lane or so at a time. Its late lanes, and the records between two hops of a grid,
            // go into a buffer of the replays, if there are any.
            let may_be_late = is_skewed || 8 * units(record as usize) > quota_units(processes);
            let borrowed = if value == 0.0 && (may_be_late || !is_spread) { frame } else { 0.0 };
            let handed_over = if may_be_late { frame } else { frame.min(2.0 * ARRIVING_BYTES as f64) };
            let held = borrowed + if is_spread { handed_over } else { 0.0 };
            // The solver's records and hashes, the records between two hops, and the table that combines.
            total += buffers(1.0, sent * record) + buffers(1.0, sent * 4.0);
            total += route + buffers(1.0, held) + 12.0 * is_combined * pass;
            // Wide records can crowd a round that combines, which then reduces a load for each rank and hop.
            total += is_combined * f64::from(may_be_late) * 12.0 * hops * f64::from(processes);
            // The slots at both ends.
            let slot_bytes = if self.layers > 0 || value > 0.0 { 4.0 } else { 0.0 };
            total += buffers(1.0, sent * slot_bytes) + buffers(1.0, arrived * slot_bytes) + merges(slot_bytes);
        }
        if value > 0.0 {
            frame = frame.max(if is_spread && is_skewed { arrived } else { pass } * value + segments);
            // A layer of several passes has its values wait at both ends.
            let waiting = if arrived > pass { buffers(1.0, sent * value) + buffers(1.0, arrived * value) } else { 0.0 };
            total += route + merges(value) + waiting + buffers(2.0, frame);
            // Where some rank is quiet, each lane is a frame.
            let lanes = [sent, arrived].map(|entries| entries.min(processes.into())).iter().sum::<f64>();
            total += f64::from(is_spread && is_skewed) * lanes * FRAME_STATE_BYTES as f64;
        }
        // The frames that go out, and those that come in.
        total += buffers(if processes > 1 || value > 0.0 { 2.0 } else { 1.0 }, frame);
        total += if is_spread && !may_have_boxes() { ROUTER_COPIES as f64 * frame } else { 0.0 };
        (total * MARGIN + Prediction::page_ends_bytes(BUFFERS) as f64) as u64
    }
}

/// The ranks that a shift takes one rank's records to.
fn shift_partners(processes: u32) -> f64 {
    if processes.is_power_of_two() { 1.0 } else { processes.min(4).into() }
}

fn links(processes: u32) -> u64 {
    if processes == 1 { 0 } else { u64::from(processes).min(MAX_PAIRED_RANKS as u64) }
}
