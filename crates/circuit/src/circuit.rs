//! An observable and its gates, as records that are read a few at a time, so that ranks can share one file.
//!
//! The bytes are a table of little-endian `u64` offsets, from each record's start to the next, and then the records
//! in postcard: the header, the terms in blocks, and the gates in blocks.

mod writer;

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use hashferry_core::engine::require;
use hashferry_core::{Error, Result};
use hashferry_packed::key::flip;
use hashferry_packed::rounding::unit_of;
use postcard::de_flavors::Slice;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};
use zerocopy::IntoBytes;

pub use self::writer::CircuitWriter;
use super::limits::{CIRCUIT_READ_BYTES, GATES_PER_RECORD, STAGE_GATES, TERMS_PER_RECORD};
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
