//! What a job will need: the most of what it needs to load, to build and to evaluate.

use hashferry::{Entries, Prediction, ShelfNeed, Sizes, Traffic};

use super::build::has_sparse_index;
use super::held::HotSends;
use super::load::{BUCKET_KEYS, chunk_terms};
use super::rules::{Rules, TURN};
use super::schedule;
use crate::job::{Pattern, SyntheticJob};

/// Layers are drawn alike, so this many stand for any more.
const SAMPLED_LAYERS: u64 = 1 << 16;

/// A key's share of an index that was sized for the keys.
const INDEX_BYTES_PER_KEY: u64 = 6;

/// The same for the sparser index of a rank with many keys.
const SPARSE_INDEX_BYTES_PER_KEY: u64 = 8;

/// A deferred entry stores its slot in two parts, and some blocks span two buckets.
const DEFERRAL_BITS: f64 = 2.0;

/// What a slot takes in a block of 256 that spans up to twice as many.
const GAP_BITS: f64 = 9.0;

/// What a block of runs takes for the end of each, and for itself.
const RUN_END_BITS: f64 = 9.0;
const RUNS_BITS: f64 = 64.0;

/// The hottest keys of `zipf` that one rank may own, and their share of all sends.
const HOT_KEYS: f64 = 2.0;
const HOT_SHARE: f64 = 0.12;

/// Early hops have merged too little for a hot key to come in on all of their lanes.
const MOST_HOT_LANES: f64 = 15.0;

/// A held contribution's slot and step or its value, and its place in the lists of those that a wave holds and releases.
const HELD_BYTES: f64 = 24.0;

/// What this solver may run beyond the code of a bare rank, in a build with no link-time optimisation.
const CODE_BYTES: u64 = 336 << 10;

/// Rounds are allowed all of their buffers at their largest at once. One part in so many of that serves for the code,
/// up to so many bytes.
const SPARE_ROUND_PARTS: u64 = 3;
const MOST_SPARE_BYTES: u64 = 480 << 10;

/// The need of the worst process at any P, from the job's fields alone, without or with a disk for its layers.
pub fn plan(job: &SyntheticJob) -> impl Fn(u32, bool) -> Prediction + use<> {
    let (sends, job) = (Sends::of(job), *job);
    move |processes, has_disk| {
        let job = &job;
        let mut phases = vec![sorting(job, processes), loading(job, processes)];
        phases.extend(building_and_evaluating(job, &sends, processes, has_disk));
        for phase in &mut phases {
            let spare_bytes = (phase.part_bytes(Prediction::ROUNDS) / SPARE_ROUND_PARTS).min(MOST_SPARE_BYTES);
            phase.parts[0].1 = phase.parts[0].1 + CODE_BYTES - spare_bytes;
        }
        let most = |field: fn(&Prediction) -> u64| phases.iter().map(field).max().unwrap_or(0);
        let (disk_bytes, links) = (most(|phase| phase.disk_bytes), most(|phase| phase.links));
        // An image rewrites only the values, and only during an evaluation, which may not be the largest phase.
        let with_journal = phases[3].peak_bytes().saturating_add(4 * Prediction::fullest_share(job.terms, processes));
        let in_memory =
            most(|phase| phase.peak_bytes().saturating_add(phase.shelves.map_or(0, |it| it.more_memory_bytes)));
        let more_memory_bytes = in_memory - most(Prediction::peak_bytes);
        let shelves =
            phases[3].shelves.filter(|_| more_memory_bytes > 0).map(|need| ShelfNeed { more_memory_bytes, ..need });
        let mut worst = phases.into_iter().max_by_key(Prediction::peak_bytes).expect("there are four");
        worst.parts.retain(|&(_, bytes)| bytes > 0);
        Prediction {
            disk_bytes,
            links,
            shelves,
            journal_bytes: Some(with_journal.saturating_sub(worst.peak_bytes())),
            ..worst
        }
    }
}

/// How much a layer sends, over all ranks.
struct Sends {
    mean: f64,
    deviation: f64,
    most: f64,
    /// Before `xor` drops those with no destination.
    most_senders: f64,
    mean_senders: f64,
    hot: HotSends,
}

impl Sends {
    fn of(job: &SyntheticJob) -> Self {
        let (rules, count) = (Rules::new(job), job.layers.min(SAMPLED_LAYERS));
        let [mut sum, mut squares, mut most, mut senders, mut most_senders] = [0.0; 5];
        for layer in 0..count {
            let share = rules.window_width(layer) as f64 / TURN as f64;
            let able =
                if job.pattern == Pattern::Xor { staying_below(job.terms, rules.shift(layer)) } else { job.terms };
            let sends = share * able as f64;
            (sum, squares, senders) = (sum + sends, squares + sends * sends, senders + share * job.terms as f64);
            (most, most_senders) = (sends.max(most), (share * job.terms as f64).max(most_senders));
        }
        let [mean, mean_square, mean_senders] = [sum, squares, senders].map(|total| total / count.max(1) as f64);
        let deviation = (mean_square - mean * mean).max(0.0).sqrt();
        Self { mean, deviation, most, most_senders, mean_senders, hot: HotSends::of(job) }
    }
}

/// How many keys below `terms` are still below it after an XOR with `shift`.
fn staying_below(terms: u64, shift: u64) -> u64 {
    // The keys are one aligned block for each bit of `terms`, and XOR maps such a block onto another.
    let blocks = (0..u64::BITS).filter(|bit| terms >> bit & 1 == 1);
    blocks.map(|bit| terms.saturating_sub(((terms >> bit ^ 1) ^ shift >> bit) << bit).min(1 << bit)).sum()
}

fn loading(job: &SyntheticJob, processes: u32) -> Prediction {
    let size = u64::from(processes);
    let largest_round = job.terms.min(chunk_terms(job.terms.div_ceil(size)) * size);
    Sizes { keys: job.terms, bytes_per_key: 8, largest_round, record_bytes: 8, ..Sizes::default() }.predict(processes)
}

fn sorting(job: &SyntheticJob, processes: u32) -> Prediction {
    let keys = Prediction::fullest_share(job.terms, processes);
    // A second copy of the keys, or, once the first has gone, a bucket's keys, phases and counters.
    let bytes = (8 * keys).max(12 * keys.min(BUCKET_KEYS as u64) + 8 * keys.min(BUCKET_KEYS as u64));
    let mut prediction = Sizes { keys: job.terms, bytes_per_key: 8, ..Sizes::default() }.predict(processes);
    prediction.parts.push(("sorting".to_owned(), bytes));
    prediction
}

fn layers_per_wave(job: &SyntheticJob, processes: u32) -> u64 {
    schedule(job, processes).layers_per_wave.min(job.layers).max(1)
}

fn building_and_evaluating(job: &SyntheticJob, sends: &Sends, processes: u32, has_disk: bool) -> [Prediction; 2] {
    let share = |total: f64| Prediction::fullest_share(total as u64, processes) as f64;
    let (steps, schedule) = (layers_per_wave(job, processes), schedule(job, processes));
    let defers = schedule.waiting_bytes(0, 8) > 0;
    let (is_waved, together) = (steps > 1, steps as f64);
    let heaviest = (together * sends.most).min(together * sends.mean + 5.0 * together.sqrt() * sends.deviation);
    let heaviest = heaviest.max(sends.most);
    // A send is blocked, and travels again, if an earlier layer of its wave has written to its slot.
    let blocked = |wave: f64| 0.6 * (1.0 - 1.0 / together) * wave / job.terms as f64;
    let (usually_blocked, most_blocked) = (blocked(together * sends.mean + sends.deviation), blocked(heaviest));
    let slot_bits = share(job.terms as f64).log2().ceil();
    // The library allows for hot keys once in a layer, but a wave has them in each of its steps.
    let hops = Sizes { traffic: Traffic::Combined, ..Sizes::default() }.lanes(processes);
    let lanes: f64 = hops.iter().map(|lanes| lanes - 1.0).sum::<f64>().min(MOST_HOT_LANES);
    let is_hot = job.pattern == Pattern::Zipf && is_waved && lanes > 0.0;
    let hot = if is_hot { f64::from(processes) * hot_arrivals(job, lanes) } else { 0.0 };
    // Those records only arrive, so they have no source, and take nothing at the sending end.
    let hot_per_send = hot / sends.mean.max(f64::MIN_POSITIVE);
    let note_bits = usually_blocked * (slot_bits + together.log2() + share(heaviest).log2() + 6.0);
    let note_bits = note_bits + if defers { DEFERRAL_BITS } else { 0.0 };

    let evaluating = Sizes {
        keys: job.terms,
        bytes_per_key: 16,
        layers: job.layers.div_ceil(steps) + if is_waved { 4 } else { 0 },
        entries: ((sends.mean + hot) * job.layers as f64 * (1.0 + usually_blocked)) as u64,
        tag_bits: (source_bits(job, sends, processes, slot_bits) / (1.0 + hot_per_send) + note_bits).ceil() as u32,
        has_consecutive_sources: true,
        largest_round: (heaviest * (1.0 + hot_per_send) * (1.0 + most_blocked)) as u64,
        record_bytes: 0,
        value_bytes: 8,
        traffic: match job.pattern {
            Pattern::Xor if !is_waved => Traffic::Shifts { distinct: job.shifts },
            // The blocked sends of the last wave's layers come first.
            Pattern::Xor => Traffic::ShiftWaves { shifts: 2 * steps },
            Pattern::Zipf => Traffic::Combined,
            Pattern::Uniform => Traffic::Open,
        },
        // Rank 0 holds the results, and copies of them while it publishes.
        fixed_bytes: 96 * job.evaluations,
    };
    let building = Sizes {
        bytes_per_key: 8 + if has_sparse_index(share(job.terms as f64) as u64) {
            SPARSE_INDEX_BYTES_PER_KEY
        } else {
            INDEX_BYTES_PER_KEY
        },
        record_bytes: if is_waved || defers { 12 } else { 8 },
        value_bytes: 0,
        fixed_bytes: 0,
        ..evaluating.clone()
    };
    let (senders, wave) = (share(sends.most_senders), share(evaluating.largest_round as f64));
    // A wave copies its layers' sends, and keeps the steps of what arrives, marks, and a table of contested slots.
    let each = 16.0 / (1.0 + hot_per_send) + 100.0 * most_blocked;
    let scheduling = if is_waved || defers { 16.0 * senders + wave * each } else { 0.0 };
    let dropped = if is_waved { 0.0 } else { 12.0 * (senders - wave).max(0.0) };
    let logs = ("logs".to_owned(), schedule.waiting_bytes(wave as u64, 8));
    // A wave's hot records are charged for both ends of a round, though they only arrive. That leaves room to hold as many.
    let held = (sends.hot.most_held(processes, steps, sends.mean) - together * hot / f64::from(processes)).max(0.0);
    let held = ("held writes".to_owned(), (HELD_BYTES * held) as u64);
    let mut phases = [building, evaluating].map(|sizes| sizes.predict_with_disk(processes, has_disk));
    phases[0].parts.push(("scheduling".to_owned(), (scheduling + dropped) as u64));
    phases.iter_mut().for_each(|phase| phase.parts.extend([logs.clone(), held.clone()]));
    phases
}

/// The records for hot keys that a rank gets in the mean layer. Each key's sends fall on the lanes at random, and those on
/// one lane are merged.
fn hot_arrivals(job: &SyntheticJob, lanes: f64) -> f64 {
    let (places, heaviest) = (HOT_KEYS * lanes, job.terms as f64 / job.one_in as f64);
    let filled = |halvings| places * -(-HOT_SHARE * heaviest * 0.5f64.powi(halvings as i32) / places).exp_m1();
    (0..=job.spread).map(filled).sum::<f64>() / (job.spread + 1) as f64
}

/// The mean bits of a source and its tag, which are none within a run of one layer's senders.
fn source_bits(job: &SyntheticJob, sends: &Sends, processes: u32, slot_bits: f64) -> f64 {
    // The senders that `xor` drops leave gaps in the runs.
    let gap_bits = if sends.mean < sends.mean_senders { GAP_BITS } else { 0.0 };
    let steps = layers_per_wave(job, processes) as f64;
    if steps == 1.0 {
        return gap_bits;
    }
    // A block that spans several layers stores whole slots and tags. A layer has up to a block's worth of those.
    let (block, mean) = (Entries::MAX_LEN as f64, (sends.mean / f64::from(processes)).max(f64::MIN_POSITIVE));
    let weights = (0..=job.spread).map(|halvings| 0.5f64.powi(halvings as i32));
    let (count, total) = ((job.spread + 1) as f64, weights.clone().sum::<f64>());
    let mixed: f64 = weights.map(|weight| (weight / total).min(block / mean / count)).sum();
    // Unless the block is stored as runs, which it is if they are long enough to save half of its bits.
    let packed = |bits: f64| {
        Some((bits + RUN_END_BITS) / mean + RUNS_BITS / block).filter(|&runs| 3.0 * runs < bits).unwrap_or(bits)
    };
    let tag_bits = (1.0 + steps.min(block / mean)).log2().ceil();
    mixed * (if gap_bits > 0.0 { slot_bits } else { packed(slot_bits) } + packed(tag_bits)) + (1.0 - mixed) * gap_bits
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_stay_are_counted_exactly() {
        for (terms, shift) in (1..80).flat_map(|terms| (0..128).map(move |shift| (terms, shift))) {
            assert_eq!(staying_below(terms, shift), (0..terms).filter(|key| key ^ shift < terms).count() as u64);
        }
    }
}
