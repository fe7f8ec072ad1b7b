//! Keeps a term's zeros and its quarter turns on one run of ranks, which is most often one machine.
//!
//! Zeros come of gates whose cosine is 0. A key's *home* is a linear hash that is blind to the shifts of all those gates, so a class
//! that only they can move has one home. It goes there, and its zeros are filed there. See `journal/homes.md`.
//!
//! Nothing makes such a hash even. So each survey counts by home what is about to be sent. If rows are uneven, that stage spreads
//! its classes over all ranks. If zeros are, they move out for good.

use hashferry_core::{Result, World};
use hashferry_packed::bits::{mix, set_bits};
use hashferry_packed::span::{make_blind, reduced_basis};
use hashferry_packed::ways::Fork;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::arrivals::Piling;
use super::exchange::Cargo;
use super::load::Load;
use super::zeros::Zeros;
use super::{Build, Setting};
use crate::limits::{self, STAGE_GATES, ZONE_RANKS};
use crate::window::Shift;

/// A key has a *mark* of one byte, whose first bits are its home.
const MOST_HOMES: usize = 1 << u8::BITS;

/// There is a home for each zone, but at least so many, since machines may have fewer ranks than a zone.
const LEAST_HOMES: u32 = 32;

/// The basis of the shifts takes up to 128 KiB for keys of so many words, and grows with their square.
const MOST_WORDS: usize = 16;

/// Rounding leaves less than this of the cosine of a thousand quarter turns.
const LARGEST_COSINE: f64 = 1e-12;

/// A rank may get one part in so many more than the mean, or so many more terms if that is more.
/// Rows are uneven for one stage only.
const EXCESS_ZEROS_ONE_IN: u64 = 8;
const EXCESS_ROWS_ONE_IN: u64 = 4;
const SLIGHT_EXCESS_OF_ZEROS: u64 = if cfg!(test) { 64 } else { 4096 };
const SLIGHT_EXCESS_OF_ROWS: u64 = SLIGHT_EXCESS_OF_ZEROS / 4;

/// Where zeros are filed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lodging {
    Anywhere,
    AtHome,
    /// Anywhere, but fingerprints still have the bits of the homes.
    MovedOut,
}

impl Lodging {
    /// The first bits of a fingerprint's high part, which are its key's home.
    pub fn home_bits(self, processes: u32) -> u32 {
        if self == Self::Anywhere { 0 } else { (processes / ZONE_RANKS).clamp(LEAST_HOMES, MOST_HOMES as u32).ilog2() }
    }
}

pub struct Homes {
    pub bits: u32,
    /// That of each bit of a key.
    marks: Vec<u8>,
}

impl Homes {
    /// There are none unless some gate empties a term. It involves no other rank.
    pub fn find(setting: Setting<'_>, processes: u32) -> Result<Option<Self>> {
        let (words, mut failure) = (setting.circuit.words(), Ok(()));
        if processes == 1 || !Fork::Homes.take(words <= MOST_WORDS) {
            return Ok(None);
        }
        let stages = (0..setting.end).step_by(STAGE_GATES).map(|first| setting.rotations_from(first));
        let basis = reduced_basis(stages.map_while(|stage| stage.map_err(|error| failure = Err(error)).ok()).flat_map(
            |stage| {
                let gates = stage.window.shifts().zip(stage.cosines()).filter(|(_, [cos])| cos.abs() < LARGEST_COSINE);
                Vec::from_iter(gates.map(|(shift, _)| {
                    let mut key = vec![0; words];
                    shift.add_to(&mut key);
                    (key, 0)
                }))
            },
        ));
        let mut marks = Vec::from_iter((0..64 * words as u64).map(|bit| mix(mix(!setting.circuit.digest()) ^ bit)));
        make_blind(&mut marks, &basis);
        let homes =
            Self { bits: Lodging::AtHome.home_bits(processes), marks: marks.iter().map(|&mark| mark as u8).collect() };
        failure.map(|()| (!basis.is_empty()).then_some(homes))
    }

    /// Each bit of a key, with its mark.
    pub fn marks(&self) -> impl Iterator<Item = (u32, u8)> {
        (0..).zip(self.marks.iter().copied())
    }

    /// Whether both ends of a pair have one home.
    pub fn are_blind_to(&self, shift: Shift<'_>) -> bool {
        let bits = shift.0.iter().flat_map(|&(word, bits)| set_bits(bits).map(move |bit| 64 * word + bit));
        bits.fold(0, |mark, bit| mark ^ self.marks[bit]) >> (u8::BITS - self.bits) == 0
    }
}

/// What the next stage would send to each mark's home, from samples.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Loads {
    pub rows: [Load; MOST_HOMES],
    pub notices: [Load; MOST_HOMES],
    /// The most terms that a rank has filed already.
    pub most_filed: u64,
}

/// What homes are even enough for.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Room {
    pub for_rows: bool,
    pub for_zeros: bool,
}

impl Loads {
    pub fn and(&self, other: &Self) -> Self {
        let sum = |a: &[Load; MOST_HOMES], b: &[Load; MOST_HOMES]| std::array::from_fn(|mark| a[mark] + b[mark]);
        let most_filed = self.most_filed.max(other.most_filed);
        Self { rows: sum(&self.rows, &other.rows), notices: sum(&self.notices, &other.notices), most_filed }
    }

    /// For those of all ranks, which have so many rows and filed terms.
    pub fn room(&self, [rows, filed]: [u64; 2], processes: u32, home_bits: u32) -> Room {
        // Homes that share a rank count as one.
        let homes = processes.next_power_of_two().min(1 << home_bits) as usize;
        let processes = u64::from(processes);
        // As if all homes had as much as the fullest.
        let excess = |loads: &[Load; MOST_HOMES]| {
            let by_home =
                loads.chunks(MOST_HOMES / homes).map(|marks| marks.iter().map(|load| load.rows()).sum::<u64>());
            by_home.clone().max().unwrap_or(0) * homes as u64 - by_home.sum::<u64>()
        };
        let is_slight = |excess: u64, share: u64, least: u64| excess <= share.max(least * processes);
        let of_zeros = excess(&self.notices).max(self.most_filed * processes - filed);
        Room {
            for_rows: is_slight(excess(&self.rows), rows / EXCESS_ROWS_ONE_IN, SLIGHT_EXCESS_OF_ROWS),
            for_zeros: is_slight(of_zeros, (rows + filed) / EXCESS_ZEROS_ONE_IN, SLIGHT_EXCESS_OF_ZEROS),
        }
    }
}

impl Build {
    /// The P for which the homes were cut. Fingerprints have their bits, so a resize leaves them.
    pub(super) fn homes_size(&self, world: &World) -> u32 {
        self.homes_size.unwrap_or(world.size())
    }

    pub(super) fn home_bits(&self, world: &World) -> u32 {
        self.position.lodging.home_bits(self.homes_size(world))
    }

    /// From now on, terms that are 0 are filed.
    pub(super) fn begin_filing(&mut self, world: &World, setting: Setting<'_>) -> Result<()> {
        self.position.files_zeros = true;
        if Homes::find(setting, world.size())?.is_some() {
            (self.position.lodging, self.scratch.seed) = (Lodging::AtHome, None);
        }
        Ok(())
    }

    /// Spreads the zeros over all ranks. The old table shrinks as the new one grows. All ranks must call it.
    pub(super) fn move_out(&mut self, world: &mut World, terms: u64) -> Result<()> {
        let at_home = self.packing(world);
        self.position.lodging = Lodging::MovedOut;
        let (packing, pass_bytes) = (self.packing(world), limits::pass_bytes(terms, world.size()));
        let (mail, links, arrivals) = (&mut self.mail, &mut self.record.links, &mut self.scratch.arrivals);
        // The last stage's questions must find their terms, so they wait.
        let (waiting, mut old) =
            (mail.unsent.take(world.budget()), std::mem::replace(&mut mail.zeros, Zeros::new(world)?));
        arrivals.start(&mut self.terms, Piling::NO_ROWS)?;
        let mut cargo = Cargo { terms: &mut self.terms, mail, links, arrivals, packing };
        let mut most_left = [1];
        while most_left != [0] {
            while old.len() > 0 && cargo.mail.unsent.len() * packing.most_bytes() < pass_bytes {
                old.pop_bucket(at_home, |term| cargo.mail.unsent.push(at_home.notice_of(world.rank(), term)))?;
            }
            old.free_spare();
            self.scratch.exchange.run(world, &mut cargo, None, pass_bytes)?;
            most_left = [old.len()];
            world.all_reduce(&mut most_left, usize::max)?;
        }
        self.mail.unsent = waiting;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::f64::consts::FRAC_PI_2;

    use hashferry_core::local;

    use super::*;
    use crate::{Algebra, Angle, CircuitWriter, Gate, Phase, Propagator};

    struct Bits;

    impl Algebra for Bits {
        fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
            is_negative.iter_mut().zip(keys.chunks(2)).for_each(|(sign, key)| *sign = key[1] & shift[1] != 0);
            Ok(())
        }

        fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
            worths.iter_mut().zip(keys.chunks(2)).for_each(|(worth, key)| *worth = (mix(key[1]) % 3) as f64);
            Ok(())
        }
    }

    /// What a rank has seen of a build.
    #[derive(Debug)]
    struct Outcome {
        counts: [u64; 2],
        value: f64,
        lodging: Lodging,
        filed_at_home: usize,
        /// The notices that its blocks made, and those of them that were for other ranks.
        notices: [usize; 2],
    }

    /// Each stage flips some bits of all terms, by an ordinary angle or by a quarter turn.
    fn build(stages: &[(std::ops::Range<u32>, u32)], processes: u32) -> Vec<Outcome> {
        let solve = |world: &mut World| {
            let mut circuit = CircuitWriter::new(2, 3);
            circuit.term(&[0], 1.0)?;
            for (bits, index) in stages {
                for (bit, index) in bits.clone().map(|bit| (bit, *index)).chain([(0, 2); STAGE_GATES]).take(STAGE_GATES)
                {
                    circuit.gate(&Gate {
                        shift: vec![80 + bit],
                        test: vec![0],
                        angle: Angle::Parameter { index, scale: 1.0 },
                    })?;
                }
            }
            let mut propagator = Propagator::new(world, circuit.finish(), Bits, &[0.7, FRAC_PI_2, 0.0], Some(1e-4))?;
            propagator.set_slope_floor(0.0)?;
            let (mut lodging, mut filed_at_home, mut notices) = (Lodging::Anywhere, 0, [0; 2]);
            while !propagator.is_built() {
                propagator.step(world)?;
                let Phase::Building(build) = &propagator.state.phase else { continue };
                lodging = build.position.lodging;
                filed_at_home = if lodging == Lodging::AtHome { build.mail.zeros.len() } else { filed_at_home };
                for notice in build.mail.unsent.notices.iter() {
                    let is_leaving = build.packing(world).owner(notice) != world.rank() as usize;
                    notices = [notices[0] + 1, notices[1] + usize::from(is_leaving)];
                }
            }
            propagator.state.progress.build = propagator.digest();
            propagator.set_errors(crate::ErrorMode::Off);
            let (summary, value) = (propagator.summary(world)?, propagator.evaluate(world, &[0.6, 1.1, 0.0])?.value);
            Ok(Outcome { counts: [summary.terms, summary.pairs], value, lodging, filed_at_home, notices })
        };
        let (all, alone) = (local::run(processes, solve).unwrap(), local::run(1, solve).unwrap().remove(0));
        assert!(
            all[0].counts == alone.counts && (all[0].value - alone.value).abs() < 1e-11,
            "{:?} for {alone:?}",
            all[0]
        );
        all
    }

    #[test]
    fn quarter_turns_send_no_notice_away_from_their_home() {
        for rank in build(&[(0..6, 0), (6..11, 0), (20..24, 1), (22..26, 1), (20..25, 1)], 4) {
            assert!(rank.lodging == Lodging::AtHome && rank.notices[0] > 2000 && rank.notices[1] == 0, "{rank:?}");
        }
    }

    /// The last stage makes all shifts those of quarter turns.
    #[test]
    fn zeros_that_crowd_one_home_move_out_and_are_found_again() {
        for processes in [3, 7] {
            let all = build(&[(0..2, 0), (2..5, 1), (2..5, 1), (5..11, 0), (2..5, 1), (0..11, 1)], processes);
            assert!(all[0].lodging == Lodging::MovedOut && all.iter().any(|rank| rank.filed_at_home > 0), "{all:?}");
        }
    }

    #[test]
    fn zeros_that_would_crowd_one_home_from_the_start_get_none() {
        let all = build(&[(0..9, 0), (9..12, 1), (0..12, 1)], 3);
        assert!(all.iter().all(|rank| rank.lodging == Lodging::Anywhere && rank.filed_at_home == 0), "{all:?}");
    }
}
