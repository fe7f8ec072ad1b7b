//! Who owns a key.

use std::ffi::c_void;

use hashferry::LinearHash;

use crate::foreign::{array, array_mut, free, one, out_handle};
use crate::limits::MAX_KEY_WORDS;
use crate::status::{guard, hf_status, require};

/// The rank that owns the keys with this hash.
#[unsafe(no_mangle)]
pub extern "C" fn hf_owner(hash: u32, processes: u32) -> u32 {
    hashferry::owner(hash, processes)
}

/// A hash that `rank` owns, for a solver that has its own owner function. 0 unless `rank < processes`.
#[unsafe(no_mangle)]
pub extern "C" fn hf_hash_for_rank(rank: u32, processes: u32) -> u32 {
    if rank < processes { hashferry::first_hash(rank, processes) as u32 } else { 0 }
}

/// A hash for keys with no structure. 0 if `key` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_mixing_hash(key: *const c_void, bytes: usize) -> u32 {
    array(key.cast(), bytes, "key").ok().filter(|_| !key.is_null()).map_or(0, hashferry::mixing_hash)
}

/// A hash with `hash(k ^ g) == hash(k) ^ hash(g)`. A round that moves every key by `g` is then a shift round.
pub struct hf_linear_hash(pub(crate) LinearHash);

/// Makes a linear hash of keys of `words` words, which spreads the span of `count` generators evenly over the ranks.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_linear_hash_new(
    words: usize,
    seed: u64,
    generators: *const u64,
    count: usize,
    hash: *mut *mut hf_linear_hash,
) -> hf_status {
    guard(|| {
        let hash = out_handle(hash, "hash")?;
        require!((1..=MAX_KEY_WORDS).contains(&words), "a key has from 1 to {MAX_KEY_WORDS} words, not {words}");
        let generators = array(generators, count.saturating_mul(words), "generators")?;
        let spreading = LinearHash::spreading(64 * words, seed, || generators.chunks_exact(words));
        *hash = Box::into_raw(Box::new(hf_linear_hash(spreading)));
        Ok(())
    })
}

/// Hashes `count` keys that lie back to back.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_linear_hash_keys(
    hash: *const hf_linear_hash,
    keys: *const u64,
    count: usize,
    hashes: *mut u32,
) -> hf_status {
    guard(|| {
        let hf_linear_hash(hash) = one(hash, "hash")?;
        let words = hash.columns().len() / 64;
        let keys = array(keys, count.saturating_mul(words), "keys")?.chunks_exact(words);
        array_mut(hashes, count, "hashes")?.iter_mut().zip(keys).for_each(|(result, key)| *result = hash.hash(key));
        Ok(())
    })
}

/// Frees a linear hash, or NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_linear_hash_free(hash: *mut hf_linear_hash) {
    free(hash);
}
