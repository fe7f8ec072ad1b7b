//! Who owns a key.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The rank that owns the keys with this hash, for any number of processes.
#[inline]
pub fn owner(hash: u32, processes: u32) -> u32 {
    ((u64::from(hash) * u64::from(processes)) >> 32) as u32
}

/// The least hash that `rank` owns, which addresses a record to that rank. It is 2^32 for `rank == processes`.
#[inline]
pub fn first_hash(rank: u32, processes: u32) -> u64 {
    (u64::from(rank) << 32).div_ceil(u64::from(processes))
}

/// A hash for keys with no structure.
#[inline]
pub fn mixing_hash(key: &[u8]) -> u32 {
    (xxh3_64(key) >> 32) as u32
}

/// A hash that is linear over GF(2): `hash(k ^ g) == hash(k) ^ hash(g)`.
///
/// A round that moves every key by `g` then has one partner for each rank when P is a power of two, and a handful
/// otherwise. Bit `b` of a key is bit `b % 64` of its word `b / 64`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinearHash {
    columns: Vec<u32>,
}

impl LinearHash {
    /// The hash that gives `columns[b]` for the key with only bit `b` set.
    pub fn from_columns(columns: Vec<u32>) -> Self {
        Self { columns }
    }

    /// A pseudo-random hash of keys with `bits` bits.
    pub fn random(bits: usize, seed: u64) -> Self {
        Self::from_columns((0..bits as u64).map(|bit| xxh3_64_with_seed(&bit.to_le_bytes(), seed) as u32).collect())
    }

    /// A pseudo-random hash that spreads the span of `generators` as evenly as any linear hash can.
    ///
    /// A merely random one has a fair chance of leaving half of the ranks empty when the span is small.
    /// `generators` is called several times, and yields the same keys each time.
    pub fn spreading<G, K>(bits: usize, seed: u64, generators: impl Fn() -> G) -> Self
    where
        G: IntoIterator<Item = K>,
        K: AsRef<[u64]>,
    {
        // About three random square matrices in ten are invertible, and leading blocks fail less often still.
        let candidates = (0..256).map(|attempt| Self::random(bits, seed.wrapping_add(attempt)));
        let mut best = (0, Self::random(bits, seed));
        for candidate in candidates {
            let (even_bits, rank) = candidate.evenness(generators());
            if even_bits > best.0 {
                best = (even_bits, candidate);
            }
            // No job has enough ranks to need more than 24 even bits.
            if even_bits >= rank.min(24) {
                break;
            }
        }
        best.1
    }

    /// How many leading bits of the hash take all values equally often on the span, and the hash's rank there.
    pub fn evenness<K: AsRef<[u64]>>(&self, generators: impl IntoIterator<Item = K>) -> (u32, u32) {
        let mut basis = [0u32; 32];
        for generator in generators {
            if !basis.contains(&0) {
                break;
            }
            let mut hash = self.hash(generator.as_ref());
            while hash != 0 {
                let pivot = &mut basis[hash.leading_zeros() as usize];
                if *pivot == 0 {
                    *pivot = hash;
                }
                hash ^= *pivot;
            }
        }
        let even_bits = basis.iter().take_while(|&&row| row != 0).count();
        (even_bits as u32, basis.iter().filter(|&&row| row != 0).count() as u32)
    }

    /// The hash of a key, in time proportional to its set bits.
    ///
    /// # Panics
    /// If the key has a bit beyond the hash's.
    #[inline]
    pub fn hash(&self, key: &[u64]) -> u32 {
        let mut hash = 0;
        for (index, &word) in key.iter().enumerate() {
            let mut rest = word;
            while rest != 0 {
                hash ^= self.columns[64 * index + rest.trailing_zeros() as usize];
                rest &= rest - 1;
            }
        }
        hash
    }

    /// The hash of each one-bit key.
    #[inline]
    pub fn columns(&self) -> &[u32] {
        &self.columns
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_rank_owns_the_hashes_from_its_first() {
        for processes in [1, 2, 3, 97, 3000, 4096] {
            for rank in 0..processes {
                assert_eq!(owner(first_hash(rank, processes) as u32, processes), rank);
                assert_eq!(owner((first_hash(rank + 1, processes) - 1) as u32, processes), rank);
            }
        }
    }

    #[test]
    fn a_spreading_hash_fills_every_rank_from_a_span_that_is_just_large_enough() {
        for seed in 0..50 {
            let generators = || (0..6).map(|bit| [0, 5 << (7 * bit)]);
            let hash = LinearHash::spreading(128, seed * 1000, generators);
            let key =
                |mask: usize| generators().enumerate().fold(0, |key, (i, g)| key ^ (g[1] * (mask as u64 >> i & 1)));
            let mut owners: Vec<u32> = (0..64).map(|mask| owner(hash.hash(&[0, key(mask)]), 64)).collect();
            owners.sort_unstable();
            assert!(owners.into_iter().eq(0..64));
        }
    }
}
