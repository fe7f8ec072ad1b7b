//! Packed keys, and linear maps of them.
//!
//! A packed key has a byte for each of its words, which says which of the word's bytes are not 0, and then just those.
//! Every function takes the bytes from a key's start on, and finds its end by itself.

use super::bits::{load, set_bits};
use crate::{Budget, Buffer, Result};

/// The most that a packed key takes.
pub const fn most_bytes(words: usize) -> usize {
    9 * words
}

/// Which of the 64 bytes from word `first` on are not 0.
#[inline(always)]
fn present(packed: &[u8], first: usize, words: usize) -> u64 {
    load(packed, first) & u64::MAX >> (64 - 8 * (words - first).min(8))
}

#[inline(always)]
pub fn length(packed: &[u8], words: usize) -> usize {
    let (mut length, mut first) = (words, 0);
    while first < words {
        length += present(packed, first, words).count_ones() as usize;
        first += 8;
    }
    length
}

/// Visits the place and value of each byte that is not 0, and returns the packed length.
#[inline(always)]
fn each_byte(packed: &[u8], words: usize, mut visit: impl FnMut(usize, u8)) -> usize {
    let (mut at, mut first) = (words, 0);
    while first < words {
        for place in set_bits(present(packed, first, words)) {
            visit(8 * first + place, packed[at]);
            at += 1;
        }
        first += 8;
    }
    at
}

/// Returns the packed length. There must be room for [`most_bytes`].
#[inline(always)]
pub fn pack(key: &[u64], packed: &mut [u8]) -> usize {
    const LOW: u64 = u64::from_le_bytes([0x7F; 8]);
    let mut at = key.len();
    for (number, words) in key.chunks(8).enumerate() {
        let mut present = 0;
        for (index, &word) in words.iter().enumerate() {
            let top_bits = (((word & LOW) + LOW) | word) & !LOW;
            let byte = top_bits.wrapping_mul(0x0002_0408_1020_4081) >> 56;
            packed[8 * number + index] = byte as u8;
            present |= byte << (8 * index);
        }
        for place in set_bits(present) {
            packed[at] = (words[place / 8] >> (place % 8 * 8)) as u8;
            at += 1;
        }
    }
    at
}

pub fn append(key: &[u64], buffer: &mut Buffer<u8>) -> Result<()> {
    let start = buffer.len();
    let length = pack(key, buffer.extend_by(most_bytes(key.len()))?);
    buffer.truncate(start + length);
    Ok(())
}

/// Returns the packed length.
#[inline(always)]
pub fn unpack(packed: &[u8], key: &mut [u64]) -> usize {
    key.fill(0);
    each_byte(packed, key.len(), |place, byte| key[place / 8] |= u64::from(byte) << (place % 8 * 8))
}

/// Flips some bits of a key.
#[inline(always)]
pub fn flip(key: &mut [u64], bits: &[u32]) {
    bits.iter().for_each(|&bit| key[bit as usize / 64] ^= 1 << (bit % 64));
}

#[inline(always)]
fn xor<const N: usize>(a: [u64; N], b: [u64; N]) -> [u64; N] {
    std::array::from_fn(|index| a[index] ^ b[index])
}

/// `N` maps from keys to words, linear over GF(2), that are looked up together.
pub struct KeyMap<const N: usize> {
    words: usize,
    /// For each byte of a key, the images of its low nibble and of its high one.
    tables: Buffer<[[[u64; N]; 16]; 2]>,
    /// The bytes whose tables are not all 0.
    used: Vec<u32>,
}

impl<const N: usize> KeyMap<N> {
    /// Maps every key to 0.
    pub fn new(budget: &Budget, words: usize) -> Result<Self> {
        Ok(Self { words, tables: Buffer::zeroed(budget, 8 * words)?, used: Vec::new() })
    }

    pub fn clear(&mut self) {
        let tables = &mut self.tables[..];
        self.used.drain(..).for_each(|byte| tables[byte as usize] = [[[0; N]; 16]; 2]);
    }

    /// Adds to one map the images of some bits, which are best in order.
    pub fn add(&mut self, map: usize, columns: impl IntoIterator<Item = (u32, u64)>) {
        let tables = &mut self.tables[..];
        for (bit, image) in columns {
            if self.used.last() != Some(&(bit / 8)) {
                self.used.push(bit / 8);
            }
            for (nibble, entry) in tables[bit as usize / 8][bit as usize / 4 % 2].iter_mut().enumerate() {
                entry[map] ^= image & (nibble as u64 >> (bit % 4) & 1).wrapping_neg();
            }
        }
    }

    /// The images of a packed key, and its length.
    #[inline(always)]
    pub fn of_packed(&self, packed: &[u8]) -> ([u64; N], usize) {
        let (tables, mut images) = (&self.tables[..], [0; N]);
        let length = each_byte(packed, self.words, |place, byte| {
            let [low, high] = &tables[place];
            images = xor(images, xor(low[usize::from(byte % 16)], high[usize::from(byte / 16)]));
        });
        (images, length)
    }

    /// The images of the key with these bits.
    #[inline(always)]
    pub fn of_bits(&self, bits: &[u32]) -> [u64; N] {
        let tables = self.tables.as_flattened();
        bits.iter().fold([0; N], |images, &bit| xor(images, tables[bit as usize / 4][1 << (bit % 4)]))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_packed_key_unpacks_and_maps_as_its_bits_do(
            words in 1..20usize,
            bits in prop::collection::vec(any::<u32>(), 0..300),
            after in prop::collection::vec(any::<u8>(), 0..9),
        ) {
            let bits: Vec<u32> = bits.iter().map(|bit| bit % (64 * words as u32)).collect();
            let (mut key, mut unpacked) = (vec![0; words], vec![7; words]);
            flip(&mut key, &bits);
            let mut packed = Buffer::new(&Budget::unlimited());
            append(&key, &mut packed).unwrap();
            let packed_length = packed.len();
            packed.extend_from_slice(&after).unwrap();
            prop_assert_eq!((length(&packed, words), unpack(&packed, &mut unpacked)), (packed_length, packed_length));
            prop_assert_eq!(unpacked, key);

            let image = |bit: u32| u64::from(bit + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            let mut map = KeyMap::<2>::new(&Budget::unlimited(), words).unwrap();
            map.add(0, bits.iter().map(|&bit| (bit, 5)));
            map.clear();
            map.add(1, (0..64 * words as u32).map(|bit| (bit, image(bit))));
            let expected = [0, bits.iter().fold(0, |sum, &bit| sum ^ image(bit))];
            prop_assert_eq!((map.of_packed(&packed), map.of_bits(&bits)), ((expected, packed_length), expected));
        }
    }
}
