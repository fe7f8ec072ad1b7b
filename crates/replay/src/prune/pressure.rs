//! Keeps many ranks even with no table of their demand, which takes a wait and P squared bytes.
//!
//! Groups wish for a rank whose inputs are yet to be fed, so those foretell its demand. A rank's *burden* is their number, plus
//! half of what it has taken over the mean so far. Its *pressure* is that over the mean burden. A rank gives it in one byte of
//! each lane that it sends anyway, so whoever is asked for an output has heard from the rank that needs it.
//!
//! A sender refuses its weakest wishes for a rank under pressure, and draws other ranks for those groups. That evens out what ranks
//! hold in the end, but not each stage. So after one that was far from even, the next few go by the [table](super::placement).

use hashferry_core::{Buffer, Result, Save, World};
use hashferry_packed::bits::mix;
use serde::{Deserialize, Serialize};

use super::wish::Wish;
use crate::limits::{MOST_TABLED_RANKS, RANK_CAPACITY, TABLED_STAGES, ZONE_RANKS, is_worth_a_table};

/// Every burden has so many inputs more, so that a few make no pressure.
const SLIGHT_INPUTS: u64 = 64;

/// A weaker wish saves little, and through such wishes a few inputs could draw many large groups.
const LEAST_GRANTED_STRENGTH: u16 = 16;

/// A group wishes for the rank with most of its outputs, so demand rises faster than pressure does: so many times as fast.
const DEMAND_PER_PRESSURE: f32 = 2.0;

/// Past this pressure, what a rank refuses would crowd its zone too.
const MOST_SPILLED_NEARBY: f32 = 1.5;

/// A pressure is stored in so many parts. The highest number stands for any from there on, and refuses all wishes.
const PARTS: f32 = 64.0;

/// A report is a float's exponent and five bits of its fraction, from this share of the last mean burden on.
const LEAST_REPORTED: f32 = 0.125;
const UNREPORTED_BITS: u32 = f32::MANTISSA_DIGITS - 1 - 5;

/// What all ranks know from the last exchange.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Outlook {
    mean_inputs: u64,
    mean_burden: f32,
    /// So many more stages go by the table.
    tabled_stages: u32,
}

pub struct Pressures {
    /// For each rank, the last that was heard of.
    heard: Buffer<u8>,
    outlook: Outlook,
    /// This rank's inputs that know where their values come from.
    pub fed: u64,
}

/// What a rank says of itself in a stage's exchange.
#[derive(Clone, Copy)]
pub struct Report {
    pub byte: u8,
    /// Its inputs, its burden, and its [`drawn_bytes`](Self::drawn_bytes).
    pub sums: [u64; 3],
    /// Those of the groups that came to it with no table.
    pub drawn_bytes: u64,
    before: Outlook,
}

impl Pressures {
    pub fn new(world: &World) -> Result<Self> {
        let mut heard = Buffer::new(world.budget());
        heard.resize(world.size() as usize, PARTS as u8)?;
        Ok(Self {
            heard,
            outlook: Outlook { mean_inputs: 0, mean_burden: SLIGHT_INPUTS as f32, tabled_stages: 0 },
            fed: 0,
        })
    }

    /// Earlier releases saved none.
    pub fn restore(world: &mut World) -> Result<Self> {
        let Some(outlook) = world.saved().optional_value("outlook of the pruning")? else { return Self::new(world) };
        Ok(Self { heard: world.restore("pressures")?, outlook, fed: world.restore_value("fed inputs")?.unwrap_or(0) })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("outlook of the pruning", &self.outlook).value("fed inputs", &self.fed);
        save.rewrite("pressures", &self.heard);
    }

    /// Whether this stage goes by the table. All ranks agree.
    pub fn need_table(&self) -> bool {
        self.heard.len() <= MOST_TABLED_RANKS || self.outlook.tabled_stages > 0
    }

    /// That of this rank, which has so many inputs.
    pub fn report(&self, inputs: u64, drawn_bytes: u64) -> Report {
        let before = self.outlook;
        let burden = (inputs - self.fed + inputs / 2).saturating_sub(before.mean_inputs / 2) + SLIGHT_INPUTS;
        let bits = (burden as f32 / before.mean_burden).to_bits().saturating_sub(LEAST_REPORTED.to_bits());
        Report {
            byte: (bits >> UNREPORTED_BITS).min(255) as u8,
            sums: [inputs, burden, drawn_bytes],
            drawn_bytes,
            before,
        }
    }

    /// Takes in the sums of all reports, and the most that was drawn to a rank. Each pass of an exchange brings the same.
    pub fn survey(&mut self, own: Report, sums: &[u64], most_drawn_bytes: u64) {
        let ranks = self.heard.len() as u64;
        let is_uneven = is_worth_a_table(most_drawn_bytes, sums[2] / ranks, ranks);
        let tabled_stages = if is_uneven { TABLED_STAGES } else { own.before.tabled_stages.saturating_sub(1) };
        self.outlook =
            Outlook { mean_inputs: sums[0] / ranks, mean_burden: sums[1] as f32 / ranks as f32, tabled_stages };
    }

    /// After that, takes in a rank's byte.
    #[inline]
    pub fn hear(&mut self, own: Report, rank: u32, byte: u8) {
        let middle = f32::from_bits(LEAST_REPORTED.to_bits() + ((2 * u32::from(byte) + 1) << (UNREPORTED_BITS - 1)));
        let parts = PARTS * middle * own.before.mean_burden / self.outlook.mean_burden;
        self.heard[rank as usize] = if byte == u8::MAX { u8::MAX } else { (parts + 0.5) as u8 };
    }

    /// For the groups of one pass, given their wishes and weights.
    pub fn judge(&self, groups: impl Iterator<Item = (Wish, u32)>) -> Judge<'_> {
        let mut weaker = [0; 257];
        groups.for_each(|(wish, weight)| weaker[usize::from(wish.strength) + 1] += u64::from(weight));
        (1..weaker.len()).for_each(|strength| weaker[strength] += weaker[strength - 1]);
        Judge { heard: &self.heard, weaker: weaker.map(|weight| weight as f32 / weaker[256].max(1) as f32) }
    }
}

pub struct Judge<'a> {
    heard: &'a [u8],
    /// For each strength, the share of this rank's weight that has weaker wishes.
    weaker: [f32; 257],
}

impl Judge<'_> {
    fn pressure(&self, rank: u32) -> f32 {
        f32::from(self.heard[rank as usize]) / PARTS
    }

    /// Draws two of so many ranks from the first on, and takes the one under less pressure.
    fn lighter_of_two(&self, first: u32, count: u32, luck: u64) -> u32 {
        let [a, b] =
            [luck >> 32, luck & u64::from(u32::MAX)].map(|bits| first + ((bits * u64::from(count)) >> 32) as u32);
        if self.heard[a as usize] <= self.heard[b as usize] { a } else { b }
    }

    /// The rank that a group goes to. `luck` is a number of its own.
    pub fn place(&self, wish: Wish, luck: u64) -> u32 {
        let (draw, ranks) = (|number| mix(luck.wrapping_add(number)), self.heard.len() as u32);
        if wish.strength >= LEAST_GRANTED_STRENGTH && self.heard[wish.rank as usize] < u8::MAX {
            let (pressure, strength) = (self.pressure(wish.rank), usize::from(wish.strength));
            let [weaker, no_stronger] = [self.weaker[strength], self.weaker[strength + 1]];
            let stronger = 1.0 - no_stronger + (no_stronger - weaker) * f32::from(draw(1) as u16) / 65536.0;
            if stronger * (1.0 + DEMAND_PER_PRESSURE * (pressure - RANK_CAPACITY)) < 1.0 {
                return wish.rank;
            }
            let zone = wish.rank / ZONE_RANKS * ZONE_RANKS;
            let neighbour = self.lighter_of_two(zone, ZONE_RANKS.min(ranks - zone), draw(2));
            if pressure < MOST_SPILLED_NEARBY && self.pressure(neighbour) < RANK_CAPACITY {
                return neighbour;
            }
        }
        self.lighter_of_two(0, ranks, draw(3))
    }
}

#[cfg(test)]
mod tests {
    use hashferry_core::Budget;

    use super::*;

    const RANKS: u32 = 70;

    /// What all ranks know once each has reported so many inputs, and so many of them fed.
    fn exchange(pressures: &mut Pressures, ranks: &[[u64; 2]], drawn_bytes: impl Fn(usize) -> u64) {
        let reports = Vec::from_iter(ranks.iter().enumerate().map(|(rank, &[inputs, fed])| {
            pressures.fed = fed;
            pressures.report(inputs, drawn_bytes(rank))
        }));
        let sums = [0, 1, 2].map(|place| reports.iter().map(|report| report.sums[place]).sum());
        pressures.survey(reports[0], &sums, reports.iter().map(|report| report.drawn_bytes).max().unwrap());
        reports.iter().zip(0..).for_each(|(report, rank)| pressures.hear(reports[0], rank, report.byte));
    }

    fn pressures() -> Pressures {
        let heard = Buffer::collect(&Budget::unlimited(), (0..RANKS).map(|_| PARTS as u8)).unwrap();
        Pressures { heard, outlook: Outlook { mean_inputs: 0, mean_burden: 64.0, tabled_stages: 0 }, fed: 0 }
    }

    /// All inputs start on a few ranks, as after stages that were gathered. Each is fed by a group that brings one more.
    #[test]
    fn ranks_come_to_be_even_and_most_wishes_are_then_granted() {
        for first_ranks in [1, 3, 16] {
            let (mut pressures, mut ranks, mut granted) = (pressures(), [[0; 2]; RANKS as usize], 0);
            ranks[..first_ranks].fill([70_000 / first_ranks as u64, 0]);
            for stage in 0..100u64 {
                exchange(&mut pressures, &ranks, |_| 0);
                let wishes = ranks.iter().zip(0..).flat_map(|(&[inputs, fed], rank)| {
                    (fed..inputs).map(move |input| Wish { rank, strength: 16 + (mix(input) % 240) as u16, is_split: 0 })
                });
                let (wishes, mut loads) = (Vec::from_iter(wishes), [0; RANKS as usize]);
                let judge = pressures.judge(wishes.iter().map(|&wish| (wish, 1)));
                granted = 0;
                for (&wish, number) in wishes.iter().zip(0..) {
                    let rank = judge.place(wish, mix(stage << 32 | number));
                    loads[rank as usize] += 1;
                    granted += usize::from(rank == wish.rank);
                }
                assert!(loads.iter().all(|&load| load < 2000), "stage {stage}: {loads:?}");
                ranks
                    .iter_mut()
                    .zip(loads)
                    .for_each(|([inputs, fed], load)| (*fed, *inputs) = (*inputs, *inputs + load));
            }
            assert!(ranks.iter().all(|&[inputs, _]| inputs < 105_000), "{ranks:?}");
            assert!(granted > 63_000, "{granted}");
        }
    }

    #[test]
    fn a_large_stage_that_was_uneven_brings_the_table_back_for_a_while() {
        let (mut pressures, ranks) = (pressures(), [[0; 2]; RANKS as usize]);
        for (usual, most, is_needed) in [(100, 1 << 20, false), (1 << 20, 5 << 18, false), (1 << 20, 2 << 20, true)] {
            exchange(&mut pressures, &ranks, |rank| if rank == 9 && usual > 100 { most } else { usual });
            assert_eq!(pressures.need_table(), is_needed);
        }
        for _ in 0..TABLED_STAGES {
            assert!(pressures.need_table());
            exchange(&mut pressures, &ranks, |_| 0);
        }
        assert!(!pressures.need_table());
    }
}
