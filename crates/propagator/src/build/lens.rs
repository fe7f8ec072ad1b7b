//! Looks at rows between two stages: what the last one's cosines make of each, and what the next one could do with it.

use hashferry_core::{Budget, Result};
use hashferry_packed::bits::set_bits;
use hashferry_packed::by_byte::Cosines;
use hashferry_packed::folded::Keys;
use hashferry_packed::key::KeyMaps;

use super::classes::{COSET, Classes, LAST_MASK, MASK, mark};
use super::draws::Draws;
use super::first_order::FirstOrder;
use super::leaks::LeakShares;
use super::listed::Batch;
use super::losses::{Losses, loss, sum_by_lanes};
use super::mapper::{Columns, Mapper};
use super::reach::{Extent, Reach};
use super::rotations::{Rotations, Sines};
use super::row::{self, Form};
use super::terms::Terms;
use super::threshold::Threshold;
use crate::Algebra;
use crate::limits::BATCH;

pub struct Lens {
    words: usize,
    maps: KeyMaps,
    mapper: Mapper,
    pub classes: Classes,
    /// Those of the last stage, which the blocks of the next one replace with their own.
    pub cosines: Cosines,
    /// Likewise, if the threshold counts leaks.
    pub leak_shares: LeakShares,
    /// Likewise, if it counts squares and the stage has channels.
    pub square_shares: LeakShares,
    /// If the leaks are sampled too.
    pub draws: Option<Box<Draws>>,
    pub next: Rotations,
    /// The [growth](Rotations::growth) of the last stage and of the next.
    pub growths: [f64; 2],
    pub threshold: Threshold,
    /// The next stage's gates that can make a pair, and the largest of their sines, after its growth.
    pairing: u64,
    pub sines: Sines,
    /// Each gate's own.
    pub own_sines: Vec<Sines>,
    /// The gates that can make a pair, in sets whose sines are about alike, and the largest of each after the growth.
    levels: Vec<(u64, Sines)>,
    /// A bit for each byte of a key that either stage tests.
    tested_bytes: Vec<u64>,
}

/// What the lens shows of a batch of rows.
pub struct Seen {
    images: Columns,
    /// The hash of each row's class, whose lowest bit is 0.
    pub classes: [u32; BATCH],
    /// The product of the cosines that it was due, and room for what it has lost by them.
    factors: [[f64; 1]; BATCH],
    lost: [f64; BATCH],
}

impl Seen {
    pub const EMPTY: Self =
        Self { images: Columns::EMPTY, classes: [0; BATCH], factors: [[0.0]; BATCH], lost: [0.0; BATCH] };

    /// That of a row's [home](super::homes), or 0 if there are none.
    #[inline(always)]
    pub fn mark(&self, entry: usize) -> usize {
        mark(self.images.0[COSET][entry]).into()
    }

    /// For each row, the next stage's gates that act on it and can pair it.
    #[inline(always)]
    pub fn masks(&self) -> &[u64; BATCH] {
        &self.images.0[MASK]
    }
}

/// A term just before the next stage.
#[derive(Clone, Copy)]
pub struct Numbers {
    pub value: f64,
    pub first_order: FirstOrder,
}

impl Numbers {
    #[inline(always)]
    pub fn of(batch: &Batch<'_>, entry: usize) -> Self {
        Self { value: batch.values[entry], first_order: batch.first_orders.get(entry).copied().unwrap_or_default() }
    }

    /// Sets those parts of a row's head that its form has, but for the tag.
    #[inline(always)]
    pub fn write(self, bytes: &mut [u8], place: usize, form: Form, visit: u64) {
        row::set_visit(bytes, place, form, visit);
        row::set_value(bytes, place, self.value);
        if form.has(Form::FIRST_ORDER) {
            row::set_first_order(bytes, place, form, self.first_order);
        }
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
            mapper: Mapper::new(budget, words),
            classes: Classes::new(budget)?,
            cosines: Cosines::new(budget)?,
            leak_shares: LeakShares::new(budget),
            square_shares: LeakShares::new(budget),
            draws: None,
            next: Rotations::default(),
            growths: [1.0; 2],
            threshold: Threshold::new(None),
            pairing: 0,
            sines: Sines::default(),
            own_sines: Vec::new(),
            levels: Vec::new(),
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
        self.mapper.forget();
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
        if threshold.counts_squares {
            self.square_shares.set_squares(last)?;
        }
        self.growths = [last.growth(), next.growth()];
        self.tested_bytes.fill(0);
        [last, &next].iter().for_each(|stage| stage.window.tests.mark_bytes(&mut self.tested_bytes));
        self.pairing = (0..gates).fold(0, |pairing, gate| pairing | u64::from(next.can_pair(gate)) << gate);
        self.own_sines = (0..gates).map(|gate| next.largest_sines(gate..gate + 1)).collect();
        self.sines = next.largest_sines(0..gates).after_growth(self.growths[1]);
        let with_sines = |gates| (gates, next.largest_sines(set_bits(gates)).after_growth(self.growths[1]));
        self.levels = next.by_sines(self.pairing).map(with_sines).collect();
        (self.threshold, self.next) = (threshold, next);
        Ok(())
    }

    /// Whether the next stage is the one that it would be under a shorter reach.
    pub fn is_within(&self, reach: Reach) -> bool {
        reach.length(&self.next, &self.maps) == self.next.window.len()
    }

    /// Of the next stage.
    pub fn extent(&self) -> Extent {
        Extent { gates: self.next.window.len(), linked: self.classes.plain.largest_set }
    }

    /// Those of a packed key's first bits that stand for something which either stage tests.
    pub fn tested(&self, keys: Keys) -> Vec<u64> {
        let fold = |words: &[u8]| words.iter().rfold(0, |bits, &word| bits << 1 | u64::from(word != 0));
        let by_word = Vec::from_iter(self.tested_bytes.iter().flat_map(|bytes| bytes.to_le_bytes()));
        if keys.are_folded() { by_word.chunks(64).map(fold).collect() } else { self.tested_bytes.clone() }
    }

    /// Before it looks at most of the rows.
    pub fn prepare(&mut self, terms: &Terms) -> Result<()> {
        self.mapper.prepare(&self.maps, terms)
    }

    /// Finds the masks and classes of some rows, and the cosines that they are due.
    #[inline(always)]
    pub fn look(&mut self, terms: &Terms, batch: &Batch<'_>, seen: &mut Seen) {
        look(self, terms, batch, seen);
    }

    /// What the rows that were seen lose by those cosines.
    #[inline(always)]
    pub fn losses(&self, batch: &Batch<'_>, seen: &mut Seen) -> Losses {
        let (len, per_unit, mut losses) = (batch.values.len(), self.threshold.per_unit, Losses::default());
        let lost = &mut seen.lost[..len];
        if self.square_shares.is_set() {
            self.square_shares.of_all(&seen.images.0[LAST_MASK][..len], lost);
            lost.iter_mut().zip(&*batch.values).for_each(|(lost, value)| *lost *= (value * per_unit).powi(2));
            losses.squares = sum_by_lanes(lost);
        } else if self.threshold.counts_squares {
            for ((lost, &value), [factor]) in lost.iter_mut().zip(&*batch.values).zip(&seen.factors) {
                *lost = loss(value, value * factor, per_unit);
            }
            losses.squares = sum_by_lanes(lost);
        }
        if self.threshold.counts_leaks {
            self.leak_shares.of_all(&seen.images.0[LAST_MASK][..len], lost);
            lost.iter_mut().zip(&*batch.values).for_each(|(lost, value)| *lost *= value.abs() * per_unit);
            losses.leaks = sum_by_lanes(lost);
        }
        losses
    }

    /// Follows [`losses`](Self::losses).
    #[inline(always)]
    pub fn draw(&self, terms: &Terms, batch: &Batch<'_>, seen: &Seen, algebra: &mut dyn Algebra) -> Result<()> {
        let Some(draws) = &self.draws else { return Ok(()) };
        let due = (&seen.images.0[LAST_MASK][..], &seen.lost[..batch.values.len()]);
        draws.lock().among_rows(terms, (batch.places, batch.values), due, algebra)
    }

    /// Applies the cosines to the batch's numbers. The rows stay as they are.
    #[inline(always)]
    pub fn scale(&self, batch: &mut Batch<'_>, seen: &Seen) {
        let threshold = self.threshold;
        for (value, [factor]) in batch.values.iter_mut().zip(&seen.factors) {
            *value = threshold.rounded(*value * factor);
        }
        for (first_order, &[factor]) in batch.first_orders.iter_mut().zip(&seen.factors) {
            *first_order = threshold.rounded_first_order(first_order.times(factor));
        }
    }

    /// Flags the rows that were seen and scaled if they [ask](Self::asks), and a few more.
    #[inline(always)]
    pub fn flag_askers(&self, batch: &Batch<'_>, seen: &Seen, flags: &mut [bool; BATCH]) {
        let (least, masks) = (self.threshold.bar(), seen.masks());
        for &(gates, sines) in &self.levels {
            for ((flag, &value), mask) in flags.iter_mut().zip(&*batch.values).zip(masks) {
                *flag |= (mask & gates != 0) & sines.let_value_ask(value, least);
            }
            for ((flag, &first_order), mask) in flags.iter_mut().zip(&*batch.first_orders).zip(masks) {
                *flag |= (mask & gates != 0) & sines.let_first_order_ask(first_order, least);
            }
        }
    }

    /// Whether a term is large enough to ask at one of some gates.
    #[inline(always)]
    pub fn asks(&self, numbers: Numbers, mask: u64, has_first_orders: bool) -> bool {
        let asks = |sines| numbers.ask(sines, self.threshold.bar(), has_first_orders);
        asks(self.sines) && set_bits(mask).any(|gate| asks(self.own_sines[gate].after_growth(self.growths[1])))
    }
}

vectorized! {
    fn look<'a>(lens: &mut Lens, terms: &Terms, batch: &Batch<'a>, seen: &mut Seen) {
        let len = batch.places.len();
        lens.mapper.map(&lens.maps, terms, batch.places, &mut seen.images);
        seen.images.0[MASK][..len].iter_mut().for_each(|mask| *mask &= lens.pairing);
        let due = &mut seen.images.0[LAST_MASK][..len];
        due.iter_mut().zip(batch.tags).for_each(|(due, &tag)| *due &= u64::from(tag & u32::from(row::SETTLED_TAG)).wrapping_sub(1));
        lens.cosines.of_all(due, &mut seen.factors[..len]);
        lens.classes.hash(&seen.images, &mut seen.classes[..len]);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use hashferry_core::{first_hash, local};

    use super::super::classes::COSET;
    use super::*;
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
        let (threshold, mut seen) = (Threshold::new(Some(0.01)), Seen::EMPTY);
        let next = Rotations::new(Window::load(&circuit(&[(2, 1.0)])?, 0..1)?, &Vec::new().into(), threshold);
        lens.move_to(&Rotations::default(), next, Reach::FULL, 1, threshold)?;
        let find = |first: u64| {
            let key = |entry: usize| (first + entry as u64) << 2 | 2;
            (0..BATCH).for_each(|entry| seen.images.0[COSET][entry] = lens.maps.of_words(&[(0, key(entry))])[COSET]);
            lens.classes.hash(&seen.images, &mut seen.classes);
            (0..BATCH).find_map(|entry| Some((key(entry), *edges.get(&seen.classes[entry])?)))
        };
        Ok((0..).step_by(BATCH).find_map(find).expect("keys have no end"))
    }

    /// Each of six qubits is turned about X and about Z. Those take any factor but I to the other two.
    #[test]
    fn strings_are_of_one_class_only_if_they_have_the_same_qubits() {
        let (mut circuit, threshold) = (CircuitWriter::new(1, 0), Threshold::new(Some(0.01)));
        circuit.term_of_words(&[0xFFF], 1.0).unwrap();
        (0..12).for_each(|bit| circuit.gate_of_words(&[1 << bit], &[1 << (bit ^ 1)], Angle::Fixed(0.5)).unwrap());
        let next = Rotations::new(Window::load(&circuit.finish(), 0..12).unwrap(), &Vec::new().into(), threshold);
        let (mut lens, mut seen) = (Lens::new(&Budget::unlimited(), 1).unwrap(), Seen::EMPTY);
        lens.move_to(&Rotations::default(), next, Reach::FULL, 1, threshold).unwrap();
        let mut qubits_by_class = BTreeMap::new();
        for key in 0..1 << 12 {
            let images = lens.maps.of_words(&[(0, key)]);
            seen.images.0.iter_mut().zip(images).for_each(|(column, image)| column[0] = image);
            lens.classes.hash(&seen.images, &mut seen.classes[..1]);
            let qubits = (key | key >> 1) & 0x555;
            assert_eq!(*qubits_by_class.entry(seen.classes[0]).or_insert(qubits), qubits);
        }
        assert_eq!(qubits_by_class.len(), 1 << 6);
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
