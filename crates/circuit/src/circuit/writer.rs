//! Writing a circuit's records.

use std::collections::HashMap;
use std::ops::Range;

use hashferry_core::Result;
use hashferry_core::engine::require;
use hashferry_packed::key::flip;
use serde::Serialize;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use super::{BLOCK_MARK, Circuit, Extras, Gate, Header, Source};
use crate::limits::{GATES_PER_RECORD, MOST_GATES, TERMS_PER_RECORD};
use crate::{Angle, Norms};

/// Makes a [`Circuit`]: first the observable's terms, and then the gates in the order in which they act on those.
pub struct CircuitWriter {
    header: Header,
    extras: Extras,
    records: Vec<u8>,
    starts: Vec<u64>,
    /// The bits that some term may have by now.
    reached: Vec<u64>,
    has_gates: bool,
    /// How many rotations it was given, and the runs of those that it has left out.
    rotations: u64,
    left_out: Vec<Range<u64>>,
    /// The coefficient of each key, by a hash in which bits add up as they do in the key. That of the constant is 0.
    sums: HashMap<u128, f64>,
}

impl CircuitWriter {
    /// For keys of so many 64-bit words, and points of so many numbers. Bit `b` is bit `b % 64` of word `b / 64`.
    pub fn new(words: usize, parameters: usize) -> Self {
        let header = Header { words: words.max(1), parameters, ..Header::default() };
        let (reached, sums) = (vec![0; header.words], HashMap::new());
        Self {
            header,
            extras: Extras::default(),
            records: Vec::new(),
            starts: Vec::new(),
            reached,
            has_gates: false,
            rotations: 0,
            left_out: Vec::new(),
            sums,
        }
    }

    /// Adds a term of the observable, whose key has these bits. Terms with one key add up.
    pub fn term(&mut self, bits: &[u32], coefficient: f64) -> Result<()> {
        require!(self.extras.term_values == 0, "a circuit's terms come before those whose values it asks for");
        require!(coefficient.is_finite(), "a term has the coefficient {coefficient}");
        self.push_term(bits, coefficient)?;
        *self.sums.entry(bits.iter().fold(0, |hash, bit| hash ^ xxh3_128(&bit.to_le_bytes()))).or_default() +=
            coefficient;
        self.header.largest_coefficient = self.header.largest_coefficient.max(coefficient.abs());
        Ok(())
    }

    /// Gives every evaluation one more of its `term_values`: the derivative of the value by this key's coefficient, times a
    /// `sign` of 1 or -1. The observable need not have the key. These come after all terms, and before the gates.
    pub fn term_value(&mut self, bits: &[u32], sign: f64) -> Result<()> {
        require!(sign.abs() == 1.0, "a term's value has the sign 1 or -1, not {sign}");
        self.push_term(bits, sign).map(|()| self.extras.term_values += 1)
    }

    fn push_term(&mut self, bits: &[u32], number: f64) -> Result<()> {
        require!(!self.has_gates, "a circuit's terms come before its gates");
        self.check(bits)?;
        self.reach(bits);
        self.write(self.header.terms.is_multiple_of(TERMS_PER_RECORD), &(bits, number));
        self.header.terms += 1;
        Ok(())
    }

    /// Adds a gate. One that can act on no term is left out.
    pub fn gate(&mut self, gate: &Gate) -> Result<()> {
        self.gate_of_block(gate, &[])
    }

    /// Adds one of several rotations that shift only the bits of a `block`. Partners are [judged](crate::Algebra::keep_in_block)
    /// without those bits, so a term passes all of these gates whole, or pairs at none.
    pub fn gate_of_block(&mut self, gate: &Gate, block: &[u32]) -> Result<()> {
        self.check(block)?;
        self.has_gates = true;
        self.check(&gate.shift)?;
        self.check(&gate.test)?;
        let (number, parameters) = match gate.angle.parameter() {
            None => (gate.angle.at(&[]), 0),
            Some((index, scale)) => (scale, index as usize + 1),
        };
        require!(number.is_finite(), "a gate has the angle {:?}", gate.angle);
        require!(parameters <= self.header.parameters, "a gate has a parameter past the {}", self.header.parameters);
        let has = |key: &[u64], bit: u32| key[bit as usize / 64] >> (bit % 64) & 1 != 0;
        if !gate.test.iter().any(|&bit| has(&self.reached, bit)) {
            if !gate.angle.is_rate() {
                let first =
                    self.left_out.pop_if(|run| run.end == self.rotations).map_or(self.rotations, |run| run.start);
                self.rotations += 1;
                self.left_out.push(first..self.rotations);
            }
            return Ok(());
        }
        if gate.angle.is_rate() {
            self.extras.has_noise = true;
            return self.push(&Gate { shift: Vec::new(), test: gate.test.clone(), angle: gate.angle }, &[]);
        }
        let mut shift = vec![0; self.header.words];
        flip(&mut shift, &gate.shift);
        require!(shift.iter().any(|&word| word != 0), "a gate that acts needs a shift");
        let is_even = gate.test.iter().filter(|&&bit| has(&shift, bit)).count() % 2 == 0;
        require!(is_even, "a gate's test has an odd number of its shift's bits, so it acts on one end of a pair");
        self.push(gate, block).map(|()| self.rotations += 1)
    }

    /// Adds a gate of which only the shift is known, for pairs whose arithmetic is a solver's own. It is never left out.
    #[doc(hidden)]
    pub fn bare_gate(&mut self, shift: &[u64]) -> Result<()> {
        self.push(&Gate { shift: crate::words::bits(shift), test: Vec::new(), angle: Angle::Fixed(0.0) }, &[])
    }

    /// How many rotations it was given, and the runs of those that it has left out.
    #[doc(hidden)]
    pub fn rotations(&self) -> (u64, &[Range<u64>]) {
        (self.rotations, &self.left_out)
    }

    fn push(&mut self, gate: &Gate, block: &[u32]) -> Result<()> {
        require!(self.header.gates < MOST_GATES, "a circuit has at most {MOST_GATES} gates");
        self.reach(&gate.shift);
        let starts_record = self.header.gates.is_multiple_of(GATES_PER_RECORD);
        match block {
            [] => self.write(starts_record, gate),
            _ => self.write(starts_record, &(BLOCK_MARK, block, gate)),
        }
        self.header.gates += 1;
        Ok(())
    }

    /// An empty writer for the gates that follow these, which leaves out those that this one would.
    pub fn sequel(&self) -> Self {
        Self { reached: self.reached.clone(), has_gates: true, ..Self::new(self.header.words, self.header.parameters) }
    }

    /// The same for terms that are renamed, and so may have any bit.
    pub fn renamed_sequel(&self) -> Self {
        Self { reached: vec![u64::MAX; self.header.words], ..self.sequel() }
    }

    /// The gates that were added and not left out.
    #[inline]
    pub fn gate_count(&self) -> usize {
        self.header.gates
    }

    /// The circuit, in memory.
    pub fn finish(self) -> Circuit {
        let norms = self.norms();
        Circuit {
            header: self.header(),
            largest_sum: Some(norms.largest),
            norms: Some(norms),
            extras: self.extras,
            source: Source::Memory(self.into_bytes()),
        }
    }

    /// The circuit's bytes, for [`Circuit::in_file`].
    pub fn into_bytes(self) -> Vec<u8> {
        let norms = self.norms();
        let header =
            postcard::to_stdvec(&(self.header(), norms.largest, norms, self.extras)).expect("plain data serialises");
        let first = 8 * (self.starts.len() as u64 + 2);
        let starts = self.starts.into_iter().chain([self.records.len() as u64]);
        let offsets = [first].into_iter().chain(starts.map(|start| first + header.len() as u64 + start));
        let mut front: Vec<u8> = offsets.flat_map(u64::to_le_bytes).collect();
        front.extend(header);
        // A copy of the records would double what every rank holds of a long circuit.
        let mut bytes = self.records;
        bytes.reserve_exact(front.len());
        bytes.splice(..0, front);
        bytes
    }

    fn header(&self) -> Header {
        Header { digest: xxh3_64_with_seed(&self.records, self.extras.term_values as u64), ..self.header }
    }

    fn norms(&self) -> Norms {
        let sizes = self.sums.iter().filter(|&(&hash, _)| hash != 0).map(|(_, sum)| sum.abs());
        Norms::new(sizes.collect(), self.sums.get(&0).copied().unwrap_or(0.0))
    }

    fn check(&self, bits: &[u32]) -> Result<()> {
        let most = 64 * self.header.words;
        require!(bits.iter().all(|&bit| (bit as usize) < most), "keys have {most} bits, so not all of {bits:?}");
        Ok(())
    }

    fn reach(&mut self, bits: &[u32]) {
        bits.iter().for_each(|&bit| self.reached[bit as usize / 64] |= 1 << (bit % 64));
    }

    fn write(&mut self, starts_record: bool, item: &impl Serialize) {
        self.starts.extend(starts_record.then_some(self.records.len() as u64));
        postcard::to_io(item, &mut self.records).expect("plain data serialises");
    }
}
