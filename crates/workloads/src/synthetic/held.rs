//! The contributions that wait for the blocked sends of `zipf`'s hot keys.
//!
//! A hot key's send is blocked for several waves, and its owner holds all that comes for the key meanwhile. The job's
//! fields say in which layers each key sends, so nothing here is left to the luck of the seed.

use hashferry::{Sizes, Traffic, owner};

use super::rules::{Rules, TURN, Tag, mixing_hash};
use crate::job::{Pattern, SyntheticJob};

/// The keys that are followed, from 0 on. A later one gets under a 256th of what key 0 does.
const MOST_KEYS: u64 = 256;

/// Where keys send often, waves are short and hold little. Fewer are followed then, so that only one layer in this many
/// is noted.
const LAYERS_PER_SEND: u64 = 64;

/// A chain of blocked sends is allowed for if one wave is expected to have this many of its length.
const RARE_CHAINS: f64 = 0.05;

/// The sends of the hottest keys.
pub(super) struct HotSends {
    job: SyntheticJob,
    keys: u32,
    /// Each one's layer and key, in order of layer.
    sends: Vec<(u32, u32)>,
}

/// The time for which a key's contributions are held.
struct Hold {
    key: u32,
    /// The wave in which its last send so far goes.
    last_wave: u64,
    /// The most that are held for any of its sends so far.
    records: f64,
}

impl HotSends {
    pub fn of(job: &SyntheticJob) -> Self {
        let keys = if job.pattern == Pattern::Zipf { job.one_in / LAYERS_PER_SEND } else { 0 };
        let (keys, rules) = (keys.min(MOST_KEYS).min(job.terms) as u32, Rules::new(job));
        let mut phases = Vec::from_iter((0..keys).map(|key| (rules.draw(Tag::Phase).phase(key.into()), key)));
        phases.sort_unstable();
        let mut sends = Vec::new();
        for layer in 0..if keys > 0 { job.layers } else { 0 } {
            let (start, width) = (rules.window_start(layer), rules.window_width(layer));
            let (before, after) = phases.split_at(phases.partition_point(|&(phase, _)| u64::from(phase) < start));
            let senders = after.iter().chain(before).take_while(|one| (u64::from(one.0) + TURN - start) % TURN < width);
            sends.extend(senders.map(|&(_, key)| (layer as u32, key)));
        }
        Self { job: *job, keys, sends }
    }

    /// The most contributions that one rank holds for these keys, in waves of `steps` layers that send `layer_sends` each.
    pub fn most_held(&self, processes: u32, steps: u64, layer_sends: f64) -> f64 {
        if steps == 1 {
            return 0.0;
        }
        let hops = Sizes { traffic: Traffic::Combined, ..Sizes::default() }.lanes(processes);
        let lanes = hops.into_iter().fold(1.0, f64::max);
        let key_costs = |key| {
            let sends = layer_sends * self.share(key);
            // The sends of one layer on one lane are merged.
            (lanes * -(-sends / lanes).exp_m1(), self.blocked_waves(sends * steps as f64, steps))
        };
        let costs = Vec::from_iter((0..self.keys).map(key_costs));
        let owners = Vec::from_iter((0..self.keys).map(|key| owner(mixing_hash(key.into()), processes)));
        let (mut holds, mut most) = (Vec::<Hold>::new(), 0.0);
        for &(layer, key) in &self.sends {
            let ((layer_records, waves), wave) = (costs[key as usize], u64::from(layer) / steps);
            holds.retain(|hold| hold.last_wave >= wave);
            let earlier = holds.iter().position(|hold| hold.key == key).map(|at| holds.swap_remove(at));
            // A key's blocked sends go one a wave.
            let last_wave = earlier.as_ref().map_or(0, |hold| hold.last_wave + 1).max(wave + waves);
            let layers = (last_wave * steps).min(self.job.layers) - u64::from(layer);
            let records = earlier.map_or(0.0, |hold| hold.records).max(layer_records * layers as f64);
            holds.push(Hold { key, last_wave, records });
            let same_rank = holds.iter().filter(|hold| owners[hold.key as usize] == owners[key as usize]);
            most = same_rank.map(|hold| hold.records).sum::<f64>().max(most);
        }
        most
    }

    /// A key's share of all sends. Each reach is as likely as any other, and those of its bits or more include it.
    fn share(&self, key: u32) -> f64 {
        let reaches = u64::BITS - (self.job.terms - 1).leading_zeros() + 1;
        2.0 * 0.5f64.powi((u32::BITS - key.leading_zeros()) as i32) / f64::from(reaches)
    }

    /// How long a send waits for the `writes` that one wave has for its key. Their senders may be blocked in turn, and
    /// each link of such a chain, whose steps must ascend, takes a wave.
    fn blocked_waves(&self, writes: f64, steps: u64) -> u64 {
        let writes_per_key = steps as f64 / self.job.one_in as f64;
        let (mut waves, mut longer_chains) = (1, writes * writes_per_key / 2.0);
        while longer_chains >= RARE_CHAINS {
            waves += 1;
            longer_chains *= writes_per_key / (waves + 1) as f64;
        }
        waves
    }
}
