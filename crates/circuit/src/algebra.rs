//! What a solver of bit strings supplies.

use hashferry_core::Result;

use super::limits::BLOCK_TERMS;

/// The rules of a solver's terms, for a block of keys at a time.
///
/// `keys` holds the keys back to back, each with the circuit's number of words. A method sets one element for each
/// key, and its answer for a key depends on nothing but its arguments.
pub trait Algebra {
    /// Whether the partner `key ^ shift` gains `-sin θ` times the key's coefficient, and not `+sin θ` times it.
    ///
    /// The key gains from its partner with the opposite sign. The gate acts on every key that is given.
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()>;

    /// Whether a term may ask for a partner with this key. By default it may ask for any.
    fn keep(&mut self, _keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        is_kept.fill(true);
        Ok(())
    }

    /// In place of [`keep`](Self::keep), at a [gate of a block](crate::CircuitWriter::gate_of_block). The keys lack the
    /// block's bits.
    fn keep_in_block(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        self.keep(keys, is_kept)
    }

    /// Whether a term with this key need not ask while it is exactly 0. By default those are the ones that are kept, since
    /// their partners can ask for them.
    fn may_rest(&mut self, keys: &[u64], may_rest: &mut [bool]) -> Result<()> {
        self.keep(keys, may_rest)
    }

    /// Whether [`keep`](Self::keep) is sure to keep every key, so that a build need not ask it.
    fn keeps_all(&self) -> bool {
        false
    }

    /// Like [`keep`](Self::keep), for the probe that estimates errors. If that only truncates, and the
    /// other rules hold for any key, keeping all here gives smaller errors.
    fn keep_in_probe(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        self.keep(keys, is_kept)
    }

    /// Whether the key with no bits is worth 1, and any other term with a coefficient of 1 has a value between -1 and 1
    /// after any gates, as a Pauli string has. If not, an unknown error is the largest float.
    fn is_bounded(&self) -> bool {
        false
    }

    /// Whether each two bits of a key, from bit 0 on, are a *site*, and a key's worth is the product of its sites' worths,
    /// as with Pauli strings in a product state. Estimates of the error need that, in a [bounded](Self::is_bounded) algebra.
    fn has_sites(&self) -> bool {
        false
    }

    /// Makes [`keep`](Self::keep) stricter by so many steps, for an estimate's coarser runs. With 0 it is as before.
    fn coarsen(&mut self, _steps: u32) {}

    /// What a coefficient of 1 adds to the value. Terms that are worth 0 let replays skip whatever only feeds them.
    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()>;

    /// The terms to take through a stage together. The default fits the cache; more make for fewer, larger calls.
    fn block_terms(&self) -> usize {
        BLOCK_TERMS
    }
}
