//! Packed keys that leave out their empty words.
//!
//! A [packed key](crate::key) spends a byte on each word, which is most of a wide and sparse one. A *folded* key has a bit for
//! each word instead, and then the packed key of the words that are not 0.

use super::bits::{load, set_bits};
use super::key;

/// How the keys of one set are packed.
#[derive(Clone, Copy)]
pub struct Keys {
    /// Those of each.
    pub words: usize,
    /// The bytes that say which words it has, or 0 if it is not folded.
    fold_bytes: usize,
}

/// Masks of so many bytes.
static FIRST_BYTES: [u128; 17] = {
    let (mut masks, mut bytes) = ([0; 17], 1);
    while bytes <= 16 {
        masks[bytes] = u128::MAX >> (128 - 8 * bytes);
        bytes += 1;
    }
    masks
};

/// The [length](Keys::length) of a folded key of 9 to 16 words, from its first bytes. It takes no loop.
#[inline(always)]
pub fn length_of_two_parts([low, high, masks @ ..]: [u8; 18]) -> usize {
    let words = u16::from_le_bytes([low, high]).count_ones() as usize;
    2 + words + (u128::from_le_bytes(masks) & FIRST_BYTES[words]).count_ones() as usize
}

/// The set bits of so many bytes.
#[inline(always)]
fn ones(bytes: &[u8], start: usize, count: usize) -> usize {
    let (mut sum, mut done) = (0, 0);
    while count - done > 8 {
        (sum, done) = (sum + load(bytes, start + done).count_ones(), done + 8);
    }
    (sum + (load(bytes, start + done) & FIRST_BYTES[count - done] as u64).count_ones()) as usize
}

/// Moves the first bytes of a word to the places that are present.
#[inline(always)]
fn spread(word: u64, present: u8) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(spread) = super::ssse3::try_to_spread(word, present) {
        return spread;
    }
    key::take_word(present, &mut word.to_le_bytes().iter())
}

impl Keys {
    /// Keys that are packed as [`key`] does it.
    pub fn plain(words: usize) -> Self {
        Self { words, fold_bytes: 0 }
    }

    /// Keys that are folded.
    pub fn folded(words: usize) -> Self {
        Self { words, fold_bytes: words.div_ceil(8) }
    }

    /// Whether the first bits of a key stand for its words, and not for its bytes.
    #[inline(always)]
    pub fn are_folded(self) -> bool {
        self.fold_bytes > 0
    }

    /// What the key 0 takes.
    pub fn least_bytes(self) -> usize {
        if self.are_folded() { self.fold_bytes } else { self.words }
    }

    /// The most that a key takes.
    #[inline(always)]
    pub fn most_bytes(self) -> usize {
        self.fold_bytes + key::most_bytes(self.words)
    }

    /// The bytes that a packed key takes.
    #[inline(always)]
    pub fn length(self, packed: &[u8]) -> usize {
        if !self.are_folded() {
            return key::length(packed, self.words);
        }
        if let (2, Some(&start)) = (self.fold_bytes, packed.first_chunk()) {
            return length_of_two_parts(start);
        }
        let Parts { masks, bytes } = self.parts(packed);
        bytes + ones(packed, masks, bytes - masks)
    }

    /// The [`length`](Self::length) that a key would have if it were packed.
    pub fn packed_length(self, key: &[u64]) -> usize {
        let left_out = key.iter().filter(|&&word| word == 0 && self.are_folded()).count();
        self.fold_bytes + key::packed_length(key) - left_out
    }

    /// Returns the packed length. There must be room for [`most_bytes`](Self::most_bytes).
    #[inline(always)]
    pub fn pack(self, key: &[u64], packed: &mut [u8]) -> usize {
        if !self.are_folded() {
            return key::pack(key, packed);
        }
        for (fold, words) in packed.iter_mut().zip(key.chunks(8)) {
            *fold = words.iter().rfold(0, |fold, &word| fold << 1 | u8::from(word != 0));
        }
        let Parts { mut masks, mut bytes } = self.parts(packed);
        for part in 0..self.fold_bytes {
            for word in set_bits(packed[part].into()) {
                let mut own = [0; key::most_bytes(1)];
                let length = key::pack(&[key[8 * part + word]], &mut own);
                packed[masks] = own[0];
                packed[bytes..][..8].copy_from_slice(&own[1..]);
                (masks, bytes) = (masks + 1, bytes + length - 1);
            }
        }
        bytes
    }

    /// Sets all words of a key.
    #[inline(always)]
    pub fn unpack(self, packed: &[u8], key: &mut [u64]) {
        if !self.are_folded() {
            key::unpack(packed, key);
            return;
        }
        key.fill(0);
        let Parts { mut masks, mut bytes } = self.parts(packed);
        for (&fold, words) in packed.iter().zip(key.chunks_mut(8)) {
            for word in set_bits(fold.into()) {
                words[word] = spread(load(packed, bytes), packed[masks]);
                (masks, bytes) = (masks + 1, bytes + packed[masks].count_ones() as usize);
            }
        }
    }

    /// A byte for each of a key's first eight parts, whose top bit is set unless the part can be passed over.
    #[inline(always)]
    pub(crate) fn first_parts(self, packed: &[u8]) -> u64 {
        key::nonzero_bytes(if self.are_folded() { load(packed, 0) } else { u64::MAX })
    }

    /// Starts to read a key, eight words at a time.
    #[inline(always)]
    pub(crate) fn parts(self, packed: &[u8]) -> Parts {
        let words = if self.are_folded() { ones(packed, 0, self.fold_bytes) } else { self.words };
        Parts { masks: self.fold_bytes, bytes: self.fold_bytes + words }
    }
}

/// Where a key's next eight words have the bytes that say which of their own are not 0, and where they have those.
#[derive(Clone, Copy, Default)]
pub(crate) struct Parts {
    pub masks: usize,
    pub bytes: usize,
}

impl Parts {
    /// Which of the 64 bytes of the next part are not 0, and where those start. `part` is its number.
    #[inline(always)]
    pub fn take(&mut self, keys: Keys, packed: &[u8], part: usize) -> (u64, usize) {
        self.take_by(spread, keys, packed, part)
    }

    /// The same, with a quicker way to [`spread`].
    #[inline(always)]
    pub fn take_by(&mut self, spread: impl Fn(u64, u8) -> u64, keys: Keys, packed: &[u8], part: usize) -> (u64, usize) {
        let (present, words) = match keys.are_folded() {
            true => (spread(load(packed, self.masks), packed[part]), packed[part].count_ones() as usize),
            false => (key::present(packed, 8 * part, keys.words), 8),
        };
        let start = self.bytes;
        *self = Self { masks: self.masks + words, bytes: start + present.count_ones() as usize };
        (present, start)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::batch::Gfni;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_key_comes_back_from_the_same_bytes_on_every_processor(
            words in prop_oneof![1..20usize, 60..90usize],
            bits in prop_oneof![vec(any::<u32>(), 0..9), vec(any::<u32>(), 0..900)],
            (is_folded, filler) in any::<(bool, u8)>(),
        ) {
            let (keys, mut key) = (if is_folded { Keys::folded(words) } else { Keys::plain(words) }, vec![0; words]);
            key::flip(&mut key, &Vec::from_iter(bits.iter().map(|bit| bit % (64 * words as u32))));
            let (mut packed, mut unpacked) = (vec![filler; keys.most_bytes()], vec![7; words]);
            let length = keys.pack(&key, &mut packed);
            prop_assert_eq!([keys.length(&packed), keys.packed_length(&key)], [length; 2]);
            prop_assert!(!is_folded || length <= keys.least_bytes() + 2 * bits.len());
            keys.unpack(&packed[..length], &mut unpacked);
            prop_assert_eq!(&unpacked, &key);
            if let Some(gfni) = Gfni::detect() {
                let (mut again, mut unpacked) = (vec![filler; keys.most_bytes()], vec![7; words]);
                prop_assert_eq!(gfni.pack(keys, &key, &mut again), length);
                gfni.unpack(keys, &again[..length], &mut unpacked);
                prop_assert_eq!((&again[..length], unpacked), (&packed[..length], key));
            }
        }
    }
}
