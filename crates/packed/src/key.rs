//! Packed keys, and linear maps of them.
//!
//! A packed key has a byte for each of its words, which says which of the word's bytes are not 0, and then just those.
//! Every function takes the bytes from a key's start on, and finds its end by itself.

use crate::ways::Fork;
use hashferry_core::{Budget, Buffer, Result};

use super::bits::{load, set_bits};
use super::folded::{Keys, Parts};
use super::wide::{Draw, WideMaps};

/// The most that a packed key takes.
#[inline]
pub const fn most_bytes(words: usize) -> usize {
    9 * words
}

/// Which of the 64 bytes from word `first` on are not 0.
#[inline(always)]
pub fn present(packed: &[u8], first: usize, words: usize) -> u64 {
    load(packed, first) & u64::MAX >> (64 - 8 * (words - first).min(8))
}

/// The bytes that a packed key takes.
#[inline(always)]
pub fn length(packed: &[u8], words: usize) -> usize {
    let (mut length, mut first) = (words + present(packed, 0, words).count_ones() as usize, 8);
    while first < words {
        length += present(packed, first, words).count_ones() as usize;
        first += 8;
    }
    length
}

/// The top bit of each byte that is not 0.
#[inline(always)]
pub(crate) fn nonzero_bytes(word: u64) -> u64 {
    const LOW_SEVENS: u64 = u64::from_le_bytes([0x7F; 8]);
    (((word & LOW_SEVENS) + LOW_SEVENS) | word) & !LOW_SEVENS
}

/// The [`length`] that a key would have if it were packed.
#[inline(always)]
pub fn packed_length(key: &[u64]) -> usize {
    key.len() + key.iter().map(|&word| nonzero_bytes(word).count_ones() as usize).sum::<usize>()
}

/// Whether a packed key has any of some bytes. `places` has a bit for each, 64 to a word.
#[inline(always)]
pub fn has_any_byte(packed: &[u8], places: &[u64]) -> bool {
    places.iter().enumerate().fold(0, |found, (at, places)| found | load(packed, 8 * at) & places) != 0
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

/// Packs a key onto the end of a buffer.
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
        visit(index, take_word(present, &mut bytes));
    }
    packed.len() - bytes.len()
}

/// The word whose `present` bytes come next.
#[inline(always)]
pub(crate) fn take_word(present: u8, bytes: &mut std::slice::Iter<'_, u8>) -> u64 {
    set_bits(present.into()).zip(bytes).fold(0, |word, (place, &byte)| word | u64::from(byte) << (8 * place))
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

/// The images of the sum of two keys.
#[inline(always)]
pub fn xor(a: Images, b: Images) -> Images {
    [a[0] ^ b[0], a[1] ^ b[1], a[2] ^ b[2], a[3] ^ b[3]]
}

/// The maps that are looked up together, which fill a vector.
pub const MAPS: usize = 4;

/// What each of the maps gives for a key.
pub type Images = [u64; MAPS];

/// For a byte of a key, the images of its low nibble and of its high one.
type ByteImages = [[Images; 16]; 2];

/// Those tables take 8 KiB a word on every rank. So a key of over this many words has them only for its first eight.
const MOST_TABLED_WORDS: usize = 64;
const TABLED_OF_WIDE: usize = 8;

/// Maps from keys to words, linear over GF(2).
pub struct KeyMaps {
    tables: Buffer<ByteImages>,
    /// For the words past those.
    later: WideMaps,
}

impl KeyMaps {
    /// Maps every key to 0.
    pub fn new(budget: &Budget, words: usize) -> Result<Self> {
        let (tabled, wide) =
            if Fork::TabledKeys.take(words <= MOST_TABLED_WORDS) { (words, 0) } else { (TABLED_OF_WIDE, words) };
        Ok(Self { tables: Buffer::zeroed(budget, 8 * tabled)?, later: WideMaps::new(budget, wide)? })
    }

    /// Makes one map give 0 for every key.
    pub fn clear(&mut self, map: usize) {
        self.tables.as_flattened_mut().as_flattened_mut().iter_mut().for_each(|images| images[map] = 0);
        self.later.reset(map, None);
    }

    /// Makes one map give random images for the bits from `first` on, which is under 512, and 0 for the others.
    pub fn draw(&mut self, map: usize, draw: Draw, first: u32) -> Result<()> {
        self.clear(map);
        self.later.reset(map, Some(draw));
        self.add(map, (first..8 * self.tables.len() as u32).map(|bit| (bit, draw.of_bits([bit as usize].into_iter()))))
    }

    /// Adds to one map the images of some bits.
    pub fn add(&mut self, map: usize, columns: impl IntoIterator<Item = (u32, u64)>) -> Result<()> {
        let nibbles = self.tables.as_flattened_mut();
        for (bit, image) in columns {
            let Some(table) = nibbles.get_mut(bit as usize / 4) else {
                self.later.add(map, bit as usize, image)?;
                continue;
            };
            for (nibble, images) in table.iter_mut().enumerate() {
                images[map] ^= image & (nibble as u64 >> (bit % 4) & 1).wrapping_neg();
            }
        }
        Ok(())
    }

    /// Gives the images of packed keys.
    #[inline(always)]
    pub fn of_packed(&self, keys: Keys) -> impl Fn(&[u8]) -> Images + Copy {
        let (tables, tabled_parts) = (&self.tables[..], present(&[u8::MAX; 8], 0, self.tables.len().div_ceil(64)));
        #[inline(always)]
        move |packed| {
            let (mut images, mut parts) = ([0; MAPS], keys.parts(packed));
            for part in set_bits(keys.first_parts(packed) & tabled_parts).map(|bit| bit / 8) {
                let tables = &tables[64 * part..];
                let (mut present, start) = parts.take(keys, packed, part);
                for &byte in &packed[start..parts.bytes] {
                    let [low, high] = &tables[present.trailing_zeros() as usize];
                    images = xor(images, xor(low[usize::from(byte % 16)], high[usize::from(byte / 16)]));
                    present &= present.wrapping_sub(1);
                }
            }
            if tables.len() < 8 * keys.words { xor(images, self.of_later_parts(keys, packed, parts)) } else { images }
        }
    }

    /// The images of what a packed key has past the tables.
    #[inline(never)]
    fn of_later_parts(&self, keys: Keys, packed: &[u8], mut parts: Parts) -> Images {
        let mut images = [0; MAPS];
        for part in TABLED_OF_WIDE / 8..keys.words.div_ceil(8) {
            let (present @ 1.., start) = parts.take(keys, packed, part) else { continue };
            let mut bytes = packed[start..].iter();
            for (own, word) in present.to_le_bytes().into_iter().zip(8 * part..).filter(|&(own, _)| own != 0) {
                images = xor(images, self.later.of_word(word, take_word(own, &mut bytes)));
            }
        }
        images
    }

    /// The images of the key that has only one nibble, at a place within the tables.
    #[inline]
    pub fn of_nibble(&self, place: usize, nibble: usize) -> Images {
        self.tables.as_flattened()[place][nibble]
    }

    /// The images of the key that has these words at these places.
    #[inline(always)]
    pub fn of_words(&self, words: &[(usize, u64)]) -> Images {
        const LOWEST_BITS: u64 = 0x1111_1111_1111_1111;
        words.iter().fold([0; MAPS], |images, &(word, bits)| {
            if word >= self.tables.len() / 8 {
                return xor(images, self.later.of_word(word, bits));
            }
            let nibbles = &self.tables.as_flattened()[16 * word..][..16];
            let starts = set_bits((bits | bits >> 1 | bits >> 2 | bits >> 3) & LOWEST_BITS);
            starts.fold(images, |images, start| xor(images, nibbles[start / 4 % 16][(bits >> start) as usize % 16]))
        })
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
            words in prop_oneof![1..20usize, 60..90usize],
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
            prop_assert_eq!((&unpacked, super::packed_length(&key)), (&key, packed_length));
            let (mut again, mut words_again) = (vec![9; most_bytes(words)], Vec::new());
            prop_assert_eq!(pack_portably(&key, &mut again), packed_length);
            prop_assert_eq!(each_word_portably(&packed, words, &mut |_, word| words_again.push(word)), packed_length);
            prop_assert_eq!((&again[..packed_length], words_again), (&packed[..packed_length], key));

            let image = |bit: u32| u64::from(bit + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            let mut map = KeyMaps::new(&Budget::unlimited(), words).unwrap();
            map.add(0, bits.iter().map(|&bit| (bit, 5))).unwrap();
            map.clear(0);
            map.add(1, (0..64 * words as u32).map(|bit| (bit, image(bit)))).unwrap();
            let draw = Draw { seed: 7, origin: 1, shift: 3, width: 40 };
            map.draw(2, draw, 88).and_then(|()| map.add(2, bits.first().map(|&bit| (bit, 0)))).unwrap();
            let drawn = draw.of_bits(bits.iter().filter(|&&bit| bit >= 88).map(|&bit| bit as usize));
            let expected = [0, bits.iter().fold(0, |sum, &bit| sum ^ image(bit)), drawn, 0];
            let mut folded = vec![0; Keys::folded(words).most_bytes()];
            Keys::folded(words).pack(&unpacked, &mut folded);
            prop_assert_eq!(map.of_packed(Keys::folded(words))(&folded), expected);
            prop_assert_eq!((map.of_packed(Keys::plain(words))(&packed), map.of_words(&Vec::from_iter((0..).zip(unpacked)))), (expected, expected));
        }
    }
}
