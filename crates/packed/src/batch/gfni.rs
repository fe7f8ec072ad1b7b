//! Linear maps of packed keys by Galois-field instructions, and their packing by AVX-512's moves of bytes.
//!
//! One instruction multiplies a byte of eight keys by eight matrices of 8 x 8 bits, which gives all that the byte adds to
//! their images under one map.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use zerocopy::{IntoBytes, transmute};

use super::{ByteMatrices, Columns};
use crate::bits::set_bits;
use crate::folded::{Keys, Parts};
use crate::key::{self, Images, MAPS};
use crate::unaligned::{read, write};

/// The keys that are mapped together, in so many vectors. A matrix is then loaded once for all.
const VECTORS: usize = 8;
const KEYS: usize = 8 * VECTORS;

/// Proof that the processor has AVX-512 with its Galois-field instructions.
#[derive(Clone, Copy)]
pub struct Gfni(());

impl Gfni {
    /// If the processor has them.
    #[inline]
    pub fn detect() -> Option<Self> {
        macro_rules! has {
            ($($feature:tt),+) => { $(is_x86_feature_detected!($feature))&&+ };
        }
        has!("avx512bw", "avx512vl", "avx512vbmi", "avx512vbmi2", "gfni", "bmi1", "bmi2", "popcnt").then_some(Self(()))
    }

    /// From the images of a byte's bits under one map.
    pub fn matrices(self, images: [u64; 8]) -> [u64; 8] {
        // SAFETY: the processor has the features.
        unsafe { matrices(images) }
    }

    /// Sets the images of the keys at some places. For each eight words, `inputs` has the bytes that each map depends on.
    #[inline(always)]
    pub fn map(
        self,
        keys: Keys,
        maps: (&[ByteMatrices], &[Images]),
        bytes: &[u8],
        places: &[usize],
        images: &mut Columns,
    ) {
        // SAFETY: the processor has the features.
        unsafe {
            match if keys.are_folded() { 8 } else { keys.words } {
                1 => map::<1>(keys, maps, bytes, places, images),
                2 => map::<2>(keys, maps, bytes, places, images),
                3 | 4 => map::<4>(keys, maps, bytes, places, images),
                _ => map::<8>(keys, maps, bytes, places, images),
            }
        }
    }

    /// Like [`Keys::pack`].
    #[inline(always)]
    pub fn pack(self, keys: Keys, key: &[u64], packed: &mut [u8]) -> usize {
        // SAFETY: the processor has the features.
        unsafe { pack(keys, key, packed) }
    }

    /// Like [`Keys::unpack`].
    #[inline(always)]
    pub fn unpack(self, keys: Keys, packed: &[u8], key: &mut [u64]) {
        // SAFETY: the processor has the features.
        unsafe { unpack(keys, packed, key) }
    }
}

/// Byte `j` of word `i` becomes byte `i` of word `j`.
#[inline]
#[target_feature(enable = "avx512vbmi")]
fn transposed(words: __m512i) -> __m512i {
    const SOURCES: [u8; 64] = {
        let (mut sources, mut byte) = ([0; 64], 0);
        while byte < 64 {
            sources[byte] = (byte % 8 * 8 + byte / 8) as u8;
            byte += 1;
        }
        sources
    };
    _mm512_permutexvar_epi8(transmute!(SOURCES), words)
}

#[target_feature(enable = "avx512vbmi,gfni")]
fn matrices(mut images: [u64; 8]) -> [u64; 8] {
    // The instruction takes a matrix's rows from the last byte down. Applied to single bits, it transposes the matrix.
    images.reverse();
    let single_bits = _mm512_set1_epi64(0x0102_0408_1020_4080);
    transmute!(_mm512_gf2p8affine_epi64_epi8::<0>(single_bits, transposed(transmute!(images))))
}

/// It takes `WORDS` words of each key at a time.
#[target_feature(enable = "avx512bw,avx512vl,avx512vbmi,avx512vbmi2,gfni,bmi1,bmi2,popcnt")]
fn map<const WORDS: usize>(
    packing: Keys,
    (matrices, inputs): (&[ByteMatrices], &[Images]),
    bytes: &[u8],
    places: &[usize],
    images: &mut Columns,
) {
    let (words, zero) = (matrices.len() / 8, _mm512_setzero_si512());
    let (mut keys, mut taken) = ([[zero; WORDS]; VECTORS], [Parts::default(); KEYS]);
    for (part, places) in places.chunks(KEYS).enumerate() {
        for ((matrices, inputs), first) in matrices.chunks(64).zip(inputs).zip((0..).step_by(8)) {
            let used = match WORDS {
                8 if packing.are_folded() && words.div_ceil(8) == 2 => {
                    unpack_one_of_two_parts(first / 8, (bytes, places), keys.as_mut_bytes())
                }
                8 => unpack_part(packing, first / 8, (bytes, places), &mut taken, keys.as_mut_bytes()),
                _ => unpack_short::<WORDS>(words, (bytes, places), keys.as_mut_bytes()),
            };
            if first > 0 && used == 0 {
                continue;
            }
            for eight in keys.iter_mut().filter(|_| used != 0) {
                *eight = by_bytes(*eight);
            }
            for map in 0..MAPS {
                let mut sums = [zero; VECTORS];
                for byte in set_bits(used & inputs[map]).map(|byte| byte % (8 * WORDS)) {
                    let matrices = transmute!(matrices[byte][map]);
                    for (sum, eight) in sums.iter_mut().zip(&keys) {
                        let own = _mm512_set1_epi64(i64::from_le_bytes(read(eight.as_bytes(), 8 * byte)));
                        *sum = _mm512_xor_si512(*sum, _mm512_gf2p8affine_epi64_epi8::<0>(own, matrices));
                    }
                }
                for (images, sum) in images.0[map][KEYS * part..][..KEYS].as_chunks_mut::<8>().0.iter_mut().zip(sums) {
                    let earlier = if WORDS == 8 && first > 0 { transmute!(*images) } else { zero };
                    *images = transmute!(_mm512_xor_si512(earlier, transposed(sum)));
                }
            }
        }
    }
}

/// Sets keys of up to four words, and returns the bytes that any of them has. A sheet has room for it to read past a key.
#[inline(never)]
#[target_feature(enable = "avx512bw,avx512vl,avx512vbmi2,bmi1,bmi2")]
fn unpack_short<const WORDS: usize>(words: usize, (bytes, places): (&[u8], &[usize]), keys: &mut [u8]) -> u64 {
    let (own_bytes, mut used, after_masks) = (key::present(&[!0; 8], 0, words) as u32, 0, &bytes[words..]);
    // With equal lengths, one comparison serves both reads.
    let bytes = &bytes[..after_masks.len()];
    for (key, &place) in keys.chunks_exact_mut(8 * WORDS).zip(places) {
        let packed = transmute!(read::<32>(after_masks, place));
        let present = u32::from_le_bytes(read(&read::<32>(bytes, place), 0)) & own_bytes;
        key.copy_from_slice(&_mm256_maskz_expand_epi8(present, packed).as_bytes()[..8 * WORDS]);
        used |= present;
    }
    used.into()
}

/// The same for the next eight words of longer keys.
#[inline(never)]
#[target_feature(enable = "avx512bw,avx512vl,avx512vbmi2,bmi1,bmi2,popcnt")]
fn unpack_part(
    packing: Keys,
    part: usize,
    (bytes, places): (&[u8], &[usize]),
    taken: &mut [Parts],
    keys: &mut [u8],
) -> u64 {
    if part == 0 {
        taken.iter_mut().zip(places).for_each(|(taken, &place)| *taken = packing.parts(&bytes[place..]));
    }
    if packing.are_folded() && places.iter().all(|&place| bytes[place + part] == 0) {
        return 0;
    }
    let mut used = 0;
    for ((key, &place), taken) in keys.chunks_exact_mut(64).zip(places).zip(taken) {
        let (present, start) = taken.take_by(|word, present| spread(word, present), packing, &bytes[place..], part);
        key.copy_from_slice(expanded(&bytes[place + start..], present).as_bytes());
        used |= present;
    }
    used
}

/// The same for folded keys of two parts. All of their masks fit one vector, so nothing is carried from part to part.
#[inline(never)]
#[target_feature(enable = "avx512bw,avx512vl,avx512vbmi2,bmi1,bmi2,popcnt")]
fn unpack_one_of_two_parts(part: usize, (bytes, places): (&[u8], &[usize]), keys: &mut [u8]) -> u64 {
    if places.iter().all(|&place| bytes[place + part] == 0) {
        return 0;
    }
    // Finding a key's bytes takes a long chain of steps. In a loop of their own, those of many keys overlap.
    let (mut found, mut used) = ([(0, 0); KEYS], 0);
    for (found, &place) in found.iter_mut().zip(places) {
        let head = read::<18>(bytes, place);
        let folds = u16::from_le_bytes(read(&head, 0));
        let [low, high]: [u64; 2] = transmute!(_mm_maskz_expand_epi8(folds, transmute!(read::<16>(&head, 2))));
        let start = place + 2 + folds.count_ones() as usize;
        *found = if part == 0 { (low, start) } else { (high, start + low.count_ones() as usize) };
        used |= found.0;
    }
    for (key, &(present, start)) in keys.chunks_exact_mut(64).zip(&found).take(places.len()) {
        key.copy_from_slice(expanded(&bytes[start..], present).as_bytes());
    }
    used
}

/// From eight keys back to back, to a word for each of their bytes.
#[inline]
#[target_feature(enable = "avx512vbmi")]
fn by_bytes<const WORDS: usize>(mut vectors: [__m512i; WORDS]) -> [__m512i; WORDS] {
    let (evens, odds) = (_mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14), _mm512_setr_epi64(1, 3, 5, 7, 9, 11, 13, 15));
    for _ in 0..WORDS.ilog2() {
        let old = vectors;
        for pair in 0..WORDS / 2 {
            vectors[pair] = _mm512_permutex2var_epi64(old[2 * pair], evens, old[2 * pair + 1]);
            vectors[WORDS / 2 + pair] = _mm512_permutex2var_epi64(old[2 * pair], odds, old[2 * pair + 1]);
        }
    }
    for vector in &mut vectors {
        *vector = transposed(*vector);
    }
    vectors
}

/// Up to 64 bytes, and then zeros.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn load(bytes: &[u8]) -> __m512i {
    // SAFETY: only bytes within the slice are read.
    unsafe { _mm512_maskz_loadu_epi8(_bzhi_u64(!0, bytes.len().min(64) as u32), bytes.as_ptr().cast()) }
}

/// Sets up to 64 bytes.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn store(bytes: &mut [u8], vector: __m512i) {
    // SAFETY: only bytes within the slice are written.
    unsafe { _mm512_mask_storeu_epi8(bytes.as_mut_ptr().cast(), _bzhi_u64(!0, bytes.len().min(64) as u32), vector) }
}

/// Moves the first bytes to the places that are present.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi2,bmi2")]
fn expanded(bytes: &[u8], present: u64) -> __m512i {
    let whole = if let Some(&whole) = bytes.first_chunk::<64>() { transmute!(whole) } else { load(bytes) };
    _mm512_maskz_expand_epi8(present, whole)
}

/// The same within a word.
#[inline]
#[target_feature(enable = "avx512vl,avx512vbmi2")]
fn spread(word: u64, present: u8) -> u64 {
    _mm_cvtsi128_si64(_mm_maskz_expand_epi8(present.into(), _mm_cvtsi64_si128(word as i64))) as u64
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vl,avx512vbmi2,bmi2,popcnt")]
fn pack(keys: Keys, key: &[u64], packed: &mut [u8]) -> usize {
    if let (false, words @ ..=4, Some(packed)) = (keys.are_folded(), key.len(), packed.get_mut(..key.len() + 32)) {
        let whole = _mm512_castsi512_si256(load(key.as_bytes()));
        let present = _mm256_test_epi8_mask(whole, whole);
        write(packed, 0, present.to_le_bytes());
        write::<32>(packed, words, transmute!(_mm256_maskz_compress_epi8(present, whole)));
        return words + present.count_ones() as usize;
    }
    pack_wide(keys, key, packed)
}

#[inline(never)]
#[target_feature(enable = "avx512bw,avx512vl,avx512vbmi2,bmi2,popcnt")]
fn pack_wide(keys: Keys, key: &[u64], packed: &mut [u8]) -> usize {
    if keys.are_folded() {
        for (fold, words) in packed.iter_mut().zip(key.chunks(8)) {
            *fold = _mm512_test_epi64_mask(load(words.as_bytes()), _mm512_set1_epi64(-1));
        }
    }
    let Parts { mut masks, mut bytes } = keys.parts(packed);
    for words in key.chunks(8) {
        let whole = load(words.as_bytes());
        let present = _mm512_test_epi8_mask(whole, whole);
        let kept = if keys.are_folded() { _mm512_test_epi64_mask(whole, whole) } else { u8::MAX >> (8 - words.len()) };
        let own_masks = _mm512_maskz_compress_epi8(kept.into(), _mm512_set1_epi64(present as i64));
        store(&mut packed[masks..][..kept.count_ones() as usize], own_masks);
        store(&mut packed[bytes..][..present.count_ones() as usize], _mm512_maskz_compress_epi8(present, whole));
        (masks, bytes) = (masks + kept.count_ones() as usize, bytes + present.count_ones() as usize);
    }
    bytes
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vl,avx512vbmi2,bmi2,popcnt")]
fn unpack(keys: Keys, packed: &[u8], key: &mut [u64]) {
    if keys.are_folded() || key.len() > 8 {
        return unpack_wide(keys, packed, key);
    }
    let whole = expanded(&packed[key.len()..], key::present(packed, 0, key.len()));
    store(key.as_mut_bytes(), whole);
}

#[inline(never)]
#[target_feature(enable = "avx512bw,avx512vl,avx512vbmi2,bmi2,popcnt")]
fn unpack_wide(keys: Keys, packed: &[u8], key: &mut [u64]) {
    let mut parts = keys.parts(packed);
    for (part, own) in key.chunks_mut(8).enumerate() {
        let (present, start) = parts.take_by(|word, present| spread(word, present), keys, packed, part);
        store(own.as_mut_bytes(), expanded(&packed[start..], present));
    }
}
