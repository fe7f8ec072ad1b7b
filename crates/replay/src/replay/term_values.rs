//! The values of the observable's terms. The backward pass ends with them, as the adjoints in the slots of stage 0.

use hashferry_core::{Budget, Buffer, Result, World};
use hashferry_packed::tables::PerPoint;
use hashferry_packed::ways::Fork;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Circuit;
use crate::plan::Plan;

/// The values that one reduction adds up, for each point.
const TOGETHER: usize = 512;

/// A term that is asked about, and whose seed is on this rank. One that cannot reach the value has a seed on none.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Seeded {
    number: u64,
    slot: u64,
    sign: f64,
}

/// It is empty unless the circuit asks for some. The plan's seeds are then the numbers of terms, counted from 1.
pub struct TermValues {
    /// Those of the seeds.
    coefficients: Buffer<f64>,
    /// In the order of their numbers.
    seeded: Buffer<Seeded>,
    sums: Buffer<f64>,
}

impl TermValues {
    pub fn new(budget: &Budget, circuit: &Circuit, plan: &Plan) -> Result<Self> {
        let (words, mut seeded, mut number) = (circuit.words(), Buffer::new(budget), 0);
        let mut coefficients = Buffer::zeroed(budget, if circuit.term_values() > 0 { plan.seeds.len() } else { 0 })?;
        if !coefficients.is_empty() {
            let mut seeds = Buffer::collect(budget, 0..plan.seeds.len() as u32)?;
            let keys = keys_of_seeds(budget, circuit, plan, &mut seeds)?;
            let key_of = |&seed: &u32| &keys[seed as usize * words..][..words];
            seeds.sort_unstable_by_key(key_of);
            let find = |key: &[u64]| seeds.binary_search_by(|seed| key_of(seed).cmp(key)).map(|place| seeds[place]);
            circuit.each_term(|key, coefficient| {
                find(key).into_iter().for_each(|seed| coefficients[seed as usize] += coefficient);
                Ok(())
            })?;
            let first_slot = plan.stage(0).first_input;
            circuit.each_term_value(&mut |key, sign| {
                if let Ok(seed) = find(key) {
                    seeded.push(Seeded { number, slot: first_slot + u64::from(seed), sign })?;
                }
                number += 1;
                Ok(())
            })?;
        }
        Ok(Self { coefficients, seeded, sums: Buffer::zeroed(budget, circuit.term_values().min(TOGETHER))? })
    }

    /// The inputs of stage 0.
    pub fn seeds<'a>(&'a self, plan: &'a Plan) -> &'a [f64] {
        if self.coefficients.is_empty() { &plan.seeds } else { &self.coefficients }
    }

    /// What one point takes, with the reduction.
    pub fn lane_bytes(&self) -> u64 {
        4 * self.sums.charged_bytes()
    }

    /// Shows `add` each term's number and its value, in the unit of the slopes. All ranks must call it.
    #[inline(never)]
    pub fn add_up<const L: usize>(
        &mut self,
        world: &mut World,
        circuit: &Circuit,
        (first_slot, adjoints): (usize, &mut [PerPoint<L>]),
        add: &mut dyn FnMut(u64, &PerPoint<L>),
    ) -> Result<()> {
        let (mut seeded, count, unit) = (self.seeded.iter().peekable(), circuit.term_values(), circuit.unit());
        Fork::SeveralReductions.take(count > TOGETHER);
        for first in (0..count).step_by(TOGETHER) {
            self.sums.clear();
            self.sums.resize(L * TOGETHER.min(count - first), 0.0)?;
            while let Some(term) = seeded.next_if(|term| (term.number as usize) < first + TOGETHER) {
                self.sums.as_chunks_mut().0[term.number as usize - first] =
                    adjoints[term.slot as usize - first_slot].map(|adjoint| term.sign * adjoint / unit);
            }
            world.all_reduce(&mut self.sums, |a, b| a + b)?;
            self.sums.as_chunks().0.iter().zip(first as u64..).for_each(|(sums, number)| add(number, sums));
        }
        Ok(())
    }
}

/// `seeds` has the place of each, in any order.
fn keys_of_seeds(budget: &Budget, circuit: &Circuit, plan: &Plan, seeds: &mut [u32]) -> Result<Buffer<u64>> {
    seeds.sort_unstable_by_key(|&seed| plan.seeds[seed as usize] as u64);
    let (mut keys, mut number) = (Buffer::zeroed(budget, seeds.len() * circuit.words())?, 0.0);
    let mut seeds = seeds.iter().map(|&seed| seed as usize).peekable();
    circuit.each_term(|key, _| {
        number += 1.0;
        if let Some(seed) = seeds.next_if(|&seed| plan.seeds[seed] == number) {
            keys[seed * key.len()..][..key.len()].copy_from_slice(key);
        }
        Ok(())
    })?;
    Ok(keys)
}
