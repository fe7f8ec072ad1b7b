//! How much of what a propagation drops has gone to the same keys. See `journal/estimates-from-their-own-evidence.md`.
//!
//! N steps of θ lose only Nθ² of the squared norm, but the term that they lack has the size Nθ. The difference is the sum of
//! the products of any two contributions to one key. A sketch finds that: each draw goes to its key's cell, with its key's sign.

use hashferry_core::{Result, World};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

/// Keys that share a cell put the sum off by 3% of the draws' squares.
const CELLS: usize = 2048;

/// One rank's part of the sketch.
#[derive(Clone, Serialize, Deserialize)]
pub struct Repeats {
    /// After the cells comes the sum of the draws' squares.
    sums: Vec<f64>,
}

impl Default for Repeats {
    fn default() -> Self {
        Self { sums: vec![0.0; CELLS + 1] }
    }
}

impl Repeats {
    pub const BYTES: usize = size_of::<[f64; CELLS + 1]>();

    /// A draw that stands for contributions of this size.
    pub fn add(&mut self, key: &[u64], size: f64) {
        let hash = xxh3_64(key.as_bytes());
        self.sums[hash as usize % CELLS] += if hash >> 63 == 0 { size } else { -size };
        self.sums[CELLS] += size * size;
    }

    /// The root of the sum of those products, over all ranks. All ranks must call it.
    pub fn norm(mut self, world: &mut World) -> Result<f64> {
        world.all_reduce(&mut self.sums, |a, b| a + b)?;
        let squares: f64 = self.sums[..CELLS].iter().map(|cell| cell * cell).sum();
        Ok((squares - self.sums[CELLS]).max(0.0).sqrt())
    }
}

#[test]
fn only_draws_with_one_key_add_up() {
    let norm = |keys: u64| {
        let mut repeats = Repeats::default();
        (0..1000).for_each(|draw| repeats.add(&[draw % keys], 1e-3));
        hashferry_core::local::run(1, |world| repeats.clone().norm(world)).unwrap()[0]
    };
    assert!((norm(1) - 1.0).abs() < 1e-3 && (norm(4) - 0.5).abs() < 1e-2 && norm(1000) < 1e-2);
}
