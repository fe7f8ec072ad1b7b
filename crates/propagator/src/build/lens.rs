//! Looks at rows between two stages: what the last one's cosines make of each, and what the next one could do with it.

use hashferry_core::{Budget, Result};
use hashferry_packed::bits::set_bits;
use hashferry_packed::key::KeyMaps;
use multiversion::multiversion;

use super::by_byte::{Cosines, Unions};
use super::classes::{COORDINATES, COSET, Classes, LAST_MASK, MASK};
use super::first_order::FirstOrder;
use super::leaks::LeakShares;
use super::planes::Planes;
use super::reach::{Extent, Reach};
use super::rotations::{Rotations, Sines};
use super::row::{self, SETTLED};
use super::seen::Seen;
use super::terms::{Bin, Terms};
use super::threshold::Threshold;
use crate::limits::BATCH;

pub struct Lens {
    words: usize,
    maps: KeyMaps,
    pub classes: Classes,
    /// Those of the last stage, which the blocks of the next one replace with their own.
    pub cosines: Cosines,
    /// Likewise, if the threshold counts leaks.
    pub leak_shares: LeakShares,
    pub next: Rotations,
    pub threshold: Threshold,
    /// The next stage's gates that can make a pair, and the largest of their sines.
    pairing: u64,
    pub sines: Sines,
    /// A bit for each byte of a key that either stage tests.
    pub tested_bytes: Vec<u64>,
}

/// A term just before the next stage.
#[derive(Clone, Copy)]
pub struct Numbers {
    pub value: f64,
    pub first_order: FirstOrder,
}

impl Numbers {
    #[inline(always)]
    pub fn of(row: &[u8], has_first_orders: bool) -> Self {
        let first_order = if has_first_orders { row::first_order(row) } else { FirstOrder::default() };
        Self { value: row::value(row), first_order }
    }

    #[inline(always)]
    pub fn scaled(mut self, factor: f64, threshold: Threshold, has_first_orders: bool) -> Self {
        self.value = threshold.rounded(self.value * factor);
        if has_first_orders {
            self.first_order = threshold.rounded_first_order(self.first_order.times(factor));
        }
        self
    }

    #[inline(always)]
    pub fn is_zero(self, has_first_orders: bool) -> bool {
        (self.value == 0.0) & (!has_first_orders || self.first_order.size() == 0.0)
    }

    #[inline(always)]
    pub fn ask(self, sines: Sines, least: f64, has_first_orders: bool) -> bool {
        sines.let_value_ask(self.value, least)
            | (has_first_orders && sines.let_first_order_ask(self.first_order, least))
    }
}

impl Lens {
    pub fn new(budget: &Budget, words: usize) -> Result<Self> {
        Ok(Self {
            words,
            maps: KeyMaps::new(budget, words)?,
            classes: Classes::new(budget)?,
            cosines: Cosines::new(budget)?,
            leak_shares: LeakShares::new(budget),
            next: Rotations::default(),
            threshold: Threshold::new(None),
            pairing: 0,
            sines: Sines::default(),
            tested_bytes: vec![0; words.div_ceil(8)],
        })
    }

    /// Moves between two stages. The next has as many of some gates as are within reach, and `stage` is its number.
    pub fn move_to(
        &mut self,
        last: &Rotations,
        mut next: Rotations,
        reach: Reach,
        stage: usize,
        threshold: Threshold,
    ) -> Result<()> {
        next.window.tests.set_in(&mut self.maps, MASK)?;
        let gates = reach.length(&next, &self.maps);
        if gates < next.window.len() {
            next.truncate(gates);
            next.window.tests.set_in(&mut self.maps, MASK)?;
        }
        last.window.tests.set_in(&mut self.maps, LAST_MASK)?;
        self.classes.move_to(&next, self.words, stage as u64, &mut self.maps)?;
        self.cosines.set(last.cosines());
        if threshold.counts_leaks {
            self.leak_shares.set(last)?;
        }
        self.tested_bytes.fill(0);
        [last, &next].iter().for_each(|stage| stage.window.tests.mark_bytes(&mut self.tested_bytes));
        self.pairing = (0..gates).fold(0, |pairing, gate| pairing | u64::from(next.can_pair(gate)) << gate);
        (self.sines, self.threshold, self.next) = (next.largest_sines(0..gates), threshold, next);
        Ok(())
    }

    /// Whether the next stage is the one that it would be under a shorter reach.
    pub fn is_within(&self, reach: Reach) -> bool {
        reach.length(&self.next, &self.maps) == self.next.window.len()
    }

    /// Of the next stage.
    pub fn extent(&self) -> Extent {
        Extent { gates: self.next.window.len(), linked: self.classes.largest_set }
    }

    /// Looks at the rows that are listed.
    pub fn look(&self, terms: &Terms, bin: &Bin, seen: &mut Seen) {
        look(self, terms.key_at, bin, seen);
    }

    /// Sets planes to the same maps.
    pub fn show(&self, planes: &mut Planes) -> Result<()> {
        planes.move_to(&self.maps, self.classes.free(), self.pairing)
    }

    /// Like [`look`](Self::look), but by planes that were [shown](Self::show) the maps if that is quicker.
    pub fn glance(&self, planes: Option<&mut Planes>, terms: &Terms, bin: &Bin, seen: &mut Seen) {
        // About the instructions that one key's lookups take, by its bytes that are not 0.
        let cost = 40 + 14 * (bin.row_bytes - terms.key_at - self.words);
        match planes.filter(|planes| planes.cost() * seen.len.next_multiple_of(super::planes::ROWS) < cost * seen.len) {
            Some(planes) => look_at_planes(self, planes, terms.key_at, bin, seen),
            None => self.look(terms, bin, seen),
        }
    }

    /// A term that was seen, and whether it is large enough to ask at one of the gates that act on it.
    #[inline(always)]
    pub fn weigh(&self, terms: &Terms, bin: &Bin, seen: &Seen, entry: usize) -> (Numbers, bool) {
        let has_first_orders = terms.has_first_orders();
        let row = bin.from(seen.rows[entry]);
        let factor = if row::has(row, SETTLED) { 1.0 } else { seen.factors[entry] };
        let numbers = Numbers::of(row, has_first_orders).scaled(factor, self.threshold, has_first_orders);
        let asks = |sines| numbers.ask(sines, self.threshold.bar(), has_first_orders);
        (
            numbers,
            asks(self.sines) && set_bits(seen.masks[entry]).any(|gate| asks(self.next.largest_sines(gate..gate + 1))),
        )
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn look(lens: &Lens, key_at: usize, bin: &Bin, seen: &mut Seen) {
    let (images_of, cosines, free) =
        (lens.maps.of_packed(), lens.cosines.lookup(), lens.classes.free().map(Unions::lookup));
    let (bytes, row_bytes) = (&bin.bytes[..], bin.row_bytes);
    for entry in 0..seen.len.min(BATCH) {
        let images = images_of(&bytes[seen.rows[entry] as usize * row_bytes + key_at..]);
        let mask = images[MASK] & lens.pairing;
        let fixed = free.map_or(0, |free| images[COORDINATES] & !free(mask));
        ([seen.factors[entry]], seen.masks[entry]) = (cosines(images[LAST_MASK]), mask);
        if lens.threshold.counts_leaks {
            seen.leak_shares[entry] = lens.leak_shares.of(images[LAST_MASK]);
        }
        let [cosets, lows, highs] = &mut seen.hashed;
        (cosets[entry], lows[entry], highs[entry]) = (images[COSET] as u32, fixed as u32, (fixed >> 32) as u32);
    }
    lens.classes.hash(seen);
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn look_at_planes(lens: &Lens, planes: &mut Planes, key_at: usize, bin: &Bin, seen: &mut Seen) {
    planes.look(bin, key_at, lens, seen);
    lens.classes.hash(seen);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use hashferry_core::{first_hash, local};

    use super::*;
    use crate::limits::BATCH;
    use crate::window::Window;
    use crate::{Algebra, Angle, Circuit, CircuitWriter, Propagator};

    /// One gate turns about X on the qubit whose X is bit 0, and whose Z is bit 1. Only Z has a worth.
    struct Qubit;

    impl Algebra for Qubit {
        fn signs(&mut self, _: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
            is_negative.iter_mut().zip(keys).for_each(|(is_negative, key)| *is_negative = key & 1 == 1);
            Ok(())
        }

        fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
            worths.iter_mut().zip(keys).for_each(|(worth, key)| *worth = f64::from(key & 1 == 0));
            Ok(())
        }
    }

    fn circuit(terms: &[(u64, f64)]) -> Result<Circuit> {
        let mut circuit = CircuitWriter::new(1, 0);
        terms.iter().try_for_each(|&(key, coefficient)| circuit.term_of_words(&[key], coefficient))?;
        circuit.gate_of_words(&[1], &[2], Angle::Fixed(0.5))?;
        Ok(circuit.finish())
    }

    /// A key with Z, and a P at which its class in the first stage is the last hash of a rank.
    fn key_at_an_edge() -> Result<(u64, u32)> {
        let edges = (3..34).flat_map(|ranks| (1..ranks).map(move |rank| (first_hash(rank, ranks) as u32 - 1, ranks)));
        let (edges, mut lens) = (BTreeMap::from_iter(edges), Lens::new(&Budget::unlimited(), 1)?);
        let (threshold, mut seen) = (Threshold::new(Some(0.01)), Seen { len: BATCH, ..Seen::EMPTY });
        let next = Rotations::new(Window::load(&circuit(&[(2, 1.0)])?, 0..1)?, &Vec::new().into(), threshold);
        lens.move_to(&Rotations::default(), next, Reach::FULL, 1, threshold)?;
        let find = |first: u64| {
            let key = |entry: usize| (first + entry as u64) << 2 | 2;
            (0..BATCH).for_each(|entry| seen.hashed[0][entry] = lens.maps.of_words(&[(0, key(entry))])[COSET] as u32);
            lens.classes.hash(&mut seen);
            (0..BATCH).find_map(|entry| Some((key(entry), *edges.get(&seen.classes[entry])?)))
        };
        Ok((0..).step_by(BATCH).find_map(find).expect("keys have no end"))
    }

    /// Only one of the two terms asks, so their tags differ in the bit that would give them different ranks.
    #[test]
    fn a_build_pairs_the_terms_of_a_class_at_the_edge_of_a_rank() {
        let (key, ranks) = key_at_an_edge().unwrap();
        let found = local::run(ranks, |world| {
            let mut propagator =
                Propagator::new(world, circuit(&[(key, 1.0), (key ^ 1, 0.001)])?, Qubit, &[], Some(0.01))?;
            Ok((propagator.summary(world)?, propagator.evaluate(world, &[])?.value))
        });
        let (summary, value) = found.unwrap()[0];
        assert!((value - (0.5f64.cos() - 0.001 * 0.5f64.sin())).abs() < 1e-15, "{value} at P = {ranks}");
        assert_eq!((summary.terms, summary.pairs), (2, 1));
    }
}
