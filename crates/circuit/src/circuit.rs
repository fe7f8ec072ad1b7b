//! An observable and its gates, as records that are read a few at a time, so that ranks can share one file.
//!
//! The bytes are a table of little-endian `u64` offsets, from each record's start to the next, and then the records
//! in postcard: the header, the terms in blocks, and the gates in blocks.

use std::collections::HashMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use hashferry_core::engine::require;
use hashferry_core::{Error, Result};
use hashferry_packed::key::flip;
use hashferry_packed::rounding::unit_of;
use postcard::de_flavors::Slice;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed, xxh3_128};
use zerocopy::IntoBytes;

use super::limits::{CIRCUIT_READ_BYTES, GATES_PER_RECORD, MOST_GATES, STAGE_GATES, TERMS_PER_RECORD};
use super::{Angle, Norms};

/// A rotation. It acts on the terms whose keys have an odd number of the bits in `test`: each is scaled by the
/// cosine, and may be paired with the term whose key differs by the bits in `shift`.
///
/// One whose `angle` is a [rate](Angle::Rate) is noise, and its `shift` is ignored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gate {
    /// The bits that differ between partners.
    pub shift: Vec<u32>,
    /// The bits that decide whether it acts. An even number of them are in `shift`, so it acts on both partners.
    pub test: Vec<u32>,
    /// θ.
    pub angle: Angle,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Header {
    words: usize,
    parameters: usize,
    terms: usize,
    gates: usize,
    largest_coefficient: f64,
    /// Of the other records.
    digest: u64,
}

/// No key has this bit. In place of a shift, it says that the bits of a block come before the gate.
const BLOCK_MARK: &[u32] = &[u32::MAX];

/// What a circuit has beyond its observable and its rotations.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Extras {
    has_noise: bool,
    /// So many of the last terms are [asked about](CircuitWriter::term_value). Each has its sign in place of a coefficient.
    term_values: usize,
}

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
        self.push(&Gate { shift: super::words::bits(shift), test: Vec::new(), angle: Angle::Fixed(0.0) }, &[])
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

type Decoder<'a> = postcard::Deserializer<'a, Slice<'a>>;

/// Like decoding a `Vec`, but into the room that one has.
#[inline(always)]
fn decode_bits(decoder: &mut Decoder<'_>, bits: &mut Vec<u32>) -> postcard::Result<()> {
    bits.clear();
    (0..usize::deserialize(&mut *decoder)?).try_for_each(|_| u32::deserialize(&mut *decoder).map(|bit| bits.push(bit)))
}

/// What follows a [`BLOCK_MARK`].
#[inline(never)]
fn decode_block(decoder: &mut Decoder<'_>, block: &mut Vec<u32>, shift: &mut Vec<u32>) -> postcard::Result<()> {
    [block, shift].into_iter().try_for_each(|bits| decode_bits(decoder, bits))
}

/// Some records, of which it holds little more than the next item. A record of long strings can take megabytes.
struct Items<'a> {
    circuit: &'a Circuit,
    unread: Range<u64>,
    bytes: Vec<u8>,
    taken: usize,
}

impl Items<'_> {
    /// `decode` may be called again, with more of the item's bytes.
    #[inline]
    fn next<T>(&mut self, mut decode: impl FnMut(&mut Decoder<'_>) -> postcard::Result<T>) -> Result<T> {
        loop {
            let mut decoder = Decoder::from_bytes(&self.bytes[self.taken..]);
            match decode(&mut decoder).and_then(|item| Ok((item, decoder.finalize()?.len()))) {
                Ok((item, left)) => {
                    self.taken = self.bytes.len() - left;
                    return Ok(item);
                }
                Err(postcard::Error::DeserializeUnexpectedEnd) if !self.unread.is_empty() => self.read_more()?,
                Err(error) => return Err(Error::Malformed(format!("the circuit does not decode: {error}"))),
            }
        }
    }

    /// It at least doubles what is left, so a long item is decoded only a few times.
    fn read_more(&mut self) -> Result<()> {
        self.bytes.drain(..std::mem::take(&mut self.taken));
        let (start, left) = (self.unread.start, self.bytes.len());
        let more = (self.unread.end - start).min(left.max(CIRCUIT_READ_BYTES) as u64);
        self.unread.start += more;
        self.bytes.resize(left + more as usize, 0);
        self.circuit.read_at(start, &mut self.bytes[left..])
    }
}

enum Source {
    Memory(Vec<u8>),
    File { file: File, start: u64, bytes: u64 },
}

/// An observable and its gates. Every rank has the same.
pub struct Circuit {
    header: Header,
    /// These follow the header, but not in bytes that an earlier release has written.
    largest_sum: Option<f64>,
    norms: Option<Norms>,
    extras: Extras,
    source: Source,
}

impl Circuit {
    /// A circuit whose [bytes](CircuitWriter::into_bytes) start at `start`. It takes no memory, whatever its size.
    pub fn in_file(file: File, start: u64) -> Result<Self> {
        Self::open(Source::File { bytes: file.metadata()?.len().saturating_sub(start), file, start })
    }

    /// The circuit with these [bytes](CircuitWriter::into_bytes).
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self> {
        Self::open(Source::Memory(bytes))
    }

    fn open(source: Source) -> Result<Self> {
        let mut circuit =
            Self { header: Header::default(), largest_sum: None, norms: None, extras: Extras::default(), source };
        let read = |decoder: &mut Decoder<'_>| {
            let header = Header::deserialize(&mut *decoder)?;
            let (largest_sum, norms) = (f64::deserialize(&mut *decoder).ok(), Norms::deserialize(&mut *decoder).ok());
            Ok((header, largest_sum, norms, Extras::deserialize(decoder).unwrap_or_default()))
        };
        (circuit.header, circuit.largest_sum, circuit.norms, circuit.extras) = circuit.items(0..1)?.next(read)?;
        Ok(circuit)
    }

    /// The words in a key.
    #[inline]
    pub fn words(&self) -> usize {
        self.header.words
    }

    /// The numbers in a point.
    #[inline]
    pub fn parameters(&self) -> usize {
        self.header.parameters
    }

    /// The observable's, as they were written.
    pub fn term_count(&self) -> usize {
        self.header.terms
    }

    /// How many terms' [values](CircuitWriter::term_value) it asks for.
    pub fn term_values(&self) -> usize {
        self.extras.term_values
    }

    /// The derivatives that an evaluation has: by each parameter, and then by each of those terms' coefficients.
    pub fn derivatives(&self) -> usize {
        self.parameters() + self.term_values()
    }

    /// The gates that might act on a term.
    #[inline]
    pub fn gate_count(&self) -> usize {
        self.header.gates
    }

    /// Whether any of them is a channel.
    pub fn has_noise(&self) -> bool {
        self.extras.has_noise
    }

    /// Some of those gates.
    pub fn gates(&self, range: Range<usize>) -> Result<Vec<Gate>> {
        let mut gates = Vec::new();
        self.each_gate(range, |gate| gates.push(gate.clone()))?;
        Ok(gates)
    }

    /// Only their angles, which take little room however long their strings are.
    pub fn angles(&self, range: Range<usize>) -> Result<Vec<Angle>> {
        let mut angles = Vec::with_capacity(range.len());
        self.each_gate(range, |gate| angles.push(gate.angle))?;
        Ok(angles)
    }

    /// Visits some of those gates. Every rank does that for every stage, so it allocates nothing for each.
    pub fn each_gate(&self, range: Range<usize>, mut visit: impl FnMut(&Gate)) -> Result<()> {
        self.each_gate_and_block(range, |gate, _| visit(gate))
    }

    /// The same, with the bits of each gate's block, if it is in one.
    pub(crate) fn each_gate_and_block(&self, range: Range<usize>, mut visit: impl FnMut(&Gate, &[u32])) -> Result<()> {
        require!(range.end <= self.header.gates, "the circuit has only {} gates", self.header.gates);
        let first = 1 + self.header.terms.div_ceil(TERMS_PER_RECORD);
        let records = first + range.start / GATES_PER_RECORD..first + range.end.div_ceil(GATES_PER_RECORD);
        let mut items = self.items(records)?;
        let mut gate = Gate { shift: Vec::new(), test: Vec::new(), angle: Angle::Fixed(0.0) };
        let mut block = Vec::new();
        for number in range.start / GATES_PER_RECORD * GATES_PER_RECORD..range.end {
            gate.angle = items.next(|decoder| {
                decode_bits(decoder, &mut gate.shift)?;
                block.clear();
                if gate.shift == BLOCK_MARK {
                    decode_block(decoder, &mut block, &mut gate.shift)?;
                }
                decode_bits(decoder, &mut gate.test)?;
                Angle::deserialize(decoder)
            })?;
            if number >= range.start {
                visit(&gate, &block);
            }
        }
        Ok(())
    }

    /// Visits the key and the coefficient of each term of the observable. One that is only asked about has 0.
    pub fn each_term(&self, mut visit: impl FnMut(&[u64], f64) -> Result<()>) -> Result<()> {
        self.each_written_term(|key, number, is_asked| visit(key, if is_asked { 0.0 } else { number }))
    }

    /// Visits the key and the sign of each term whose value it asks for.
    pub fn each_term_value(&self, visit: &mut dyn FnMut(&[u64], f64) -> Result<()>) -> Result<()> {
        self.each_written_term(|key, sign, is_asked| if is_asked { visit(key, sign) } else { Ok(()) })
    }

    fn each_written_term(&self, mut visit: impl FnMut(&[u64], f64, bool) -> Result<()>) -> Result<()> {
        let mut items = self.items(1..1 + self.header.terms.div_ceil(TERMS_PER_RECORD))?;
        let (mut key, mut bits) = (vec![0; self.words()], Vec::new());
        for left in (0..self.header.terms).rev() {
            let coefficient =
                items.next(|decoder| decode_bits(decoder, &mut bits).and_then(|()| f64::deserialize(decoder)))?;
            key.fill(0);
            flip(&mut key, &bits);
            visit(&key, coefficient, left < self.extras.term_values)?;
        }
        Ok(())
    }

    /// Tells this circuit from any other. Commits hold it.
    pub fn digest(&self) -> u64 {
        self.header.digest
    }

    /// A digest of the terms and of the first gates, which a longer circuit that starts with them has too.
    pub fn digest_up_to(&self, gates: usize) -> Result<u64> {
        let mut digest = 0;
        self.each_term(|key, coefficient| {
            digest = xxh3_64_with_seed(key.as_bytes(), xxh3_64_with_seed(coefficient.as_bytes(), digest));
            Ok(())
        })?;
        for first in (0..gates).step_by(STAGE_GATES) {
            // That of these gates as a list in postcard, which starts with their number.
            let (some, mut hasher) = (first..gates.min(first + STAGE_GATES), Xxh3::with_seed(digest));
            hasher.update(&[some.len() as u8]);
            self.each_gate_and_block(some, |gate, block| {
                hasher.update(&postcard::to_stdvec(gate).expect("plain data serialises"));
                hasher.update(block.as_bytes());
            })?;
            digest = hasher.digest();
        }
        Ok(digest)
    }

    /// A power of two near the observable's largest coefficient.
    pub fn unit(&self) -> f64 {
        unit_of(self.header.largest_coefficient)
    }

    /// The size of the observable's largest coefficient but for its constant, once terms with one key are added up.
    pub fn largest_sum(&self) -> Option<f64> {
        self.largest_sum
    }

    pub(super) fn stored_norms(&self) -> Option<Norms> {
        self.norms
    }

    /// What the circuit holds in this process.
    pub fn memory_bytes(&self) -> u64 {
        if let Source::Memory(bytes) = &self.source { bytes.len() as u64 } else { 0 }
    }

    fn items(&self, records: Range<usize>) -> Result<Items<'_>> {
        let offset = |record: usize| {
            let mut bytes = [0; 8];
            self.read_at(8 * record as u64, &mut bytes).map(|()| u64::from_le_bytes(bytes))
        };
        Ok(Items { circuit: self, unread: offset(records.start)?..offset(records.end)?, bytes: Vec::new(), taken: 0 })
    }

    fn read_at(&self, at: u64, into: &mut [u8]) -> Result<()> {
        let end = at.saturating_add(into.len() as u64);
        match &self.source {
            Source::Memory(bytes) if end <= bytes.len() as u64 => {
                into.copy_from_slice(&bytes[at as usize..end as usize])
            }
            Source::File { file, start, bytes } if end <= *bytes => file.read_exact_at(into, start + at)?,
            _ => return Err(Error::Malformed("a record lies outside the circuit".into())),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Some of these are longer than a read, and the digest is the one that folders hold.
    #[test]
    fn long_strings_read_back_and_a_circuit_that_is_cut_short_is_refused() {
        let strings = Vec::from_iter((0..300u32).map(|number| Vec::from_iter(0..2 + (number % 50).pow(4) / 600 * 2)));
        let gate = |bits: &Vec<u32>| Gate { shift: bits.clone(), test: bits.clone(), angle: Angle::Fixed(0.5) };
        let (gates, mut writer) = (Vec::from_iter(strings[..70].iter().map(gate)), CircuitWriter::new(320, 0));
        strings.iter().for_each(|bits| writer.term(bits, bits.len() as f64).unwrap());
        gates.iter().for_each(|gate| writer.gate(gate).unwrap());
        let bytes = writer.into_bytes();
        let (circuit, mut found) = (Circuit::from_bytes(bytes.clone()).unwrap(), Vec::new());
        let note = |key: &[u64], coefficient| {
            found.push((key.iter().map(|word| word.count_ones() as usize).sum(), coefficient));
            Ok(())
        };
        circuit.each_term(note).unwrap();
        assert_eq!(found, Vec::from_iter(strings.iter().map(|bits| (bits.len(), bits.len() as f64))));
        assert!(circuit.gates(3..69).unwrap() == gates[3..69]);

        let with = |digest, gates: &[Gate]| xxh3_64_with_seed(&postcard::to_stdvec(gates).unwrap(), digest);
        let digest = gates.chunks(STAGE_GATES).fold(circuit.digest_up_to(0).unwrap(), with);
        assert_eq!(circuit.digest_up_to(gates.len()).unwrap(), digest);
        for length in (0..bytes.len()).step_by(bytes.len() / 40).chain([9, bytes.len() - 1]) {
            let all = Circuit::from_bytes(bytes[..length].to_vec()).and_then(|circuit| circuit.gates(0..gates.len()));
            assert!(matches!(all, Err(Error::Malformed(_))), "{length}");
        }
    }
}
