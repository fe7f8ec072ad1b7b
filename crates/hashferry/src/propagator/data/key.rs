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
    #[cfg(target_arch = "x86_64")]
    if let Some(length) = super::ssse3::pack(key, packed) {
        return length;
    }
    pack_portably(key, packed)
}

fn pack_portably(key: &[u64], packed: &mut [u8]) -> usize {
    let mut at = key.len();
    for (index, word) in key.iter().enumerate() {
        packed[index] = 0;
        for (place, byte) in word.to_le_bytes().into_iter().enumerate() {
            packed[index] |= u8::from(byte != 0) << place;
            packed[at] = byte;
            at += usize::from(byte != 0);
        }
    }
    at
}

#[inline(always)]
pub fn append(key: &[u64], buffer: &mut Buffer<u8>) -> Result<()> {
    let start = buffer.len();
    let length = pack(key, buffer.extend_by(most_bytes(key.len()))?);
    buffer.truncate(start + length);
    Ok(())
}

/// Visits the place and value of each word, and returns the packed length.
#[inline(always)]
pub fn each_word(packed: &[u8], words: usize, mut visit: impl FnMut(usize, u64)) -> usize {
    #[cfg(target_arch = "x86_64")]
    if let Some(length) = super::ssse3::each_word(packed, words, &mut visit) {
        return length;
    }
    each_word_portably(packed, words, &mut visit)
}

#[inline(always)]
fn each_word_portably(packed: &[u8], words: usize, visit: &mut impl FnMut(usize, u64)) -> usize {
    let mut bytes = packed[words..].iter();
    for (index, &present) in packed[..words].iter().enumerate() {
        visit(
            index,
            set_bits(present.into())
                .zip(&mut bytes)
                .fold(0, |word, (place, &byte)| word | u64::from(byte) << (8 * place)),
        );
    }
    packed.len() - bytes.len()
}

/// Returns the packed length.
#[inline(always)]
pub fn unpack(packed: &[u8], key: &mut [u64]) -> usize {
    each_word(packed, key.len(), |index, word| key[index] = word)
}

/// Flips some bits of a key.
#[inline(always)]
pub fn flip(key: &mut [u64], bits: &[u32]) {
    bits.iter().for_each(|&bit| key[bit as usize / 64] ^= 1 << (bit % 64));
}

#[inline(always)]
fn xor<const N: usize>(mut a: [u64; N], b: [u64; N]) -> [u64; N] {
    for index in 0..N {
        a[index] ^= b[index];
    }
    a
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
            prop_assert_eq!(&unpacked, &key);
            let (mut again, mut words_again) = (vec![9; most_bytes(words)], Vec::new());
            prop_assert_eq!(pack_portably(&key, &mut again), packed_length);
            prop_assert_eq!(each_word_portably(&packed, words, &mut |_, word| words_again.push(word)), packed_length);
            prop_assert_eq!((&again[..packed_length], words_again), (&packed[..packed_length], key));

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
