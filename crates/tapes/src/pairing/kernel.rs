//! The arithmetic that a solver gives for its pairs.

use hashferry_core::Result;

/// Some pairs, no two of which share a term. On a tape, a pair's first term is one that asked for the other.
#[derive(Clone, Copy, Debug)]
pub struct Pairs<'a> {
    /// The layer of each.
    pub layers: &'a [u32],
    /// The tag that its first term gave it.
    pub tags: &'a [u32],
}

/// Some terms, each with a run of layers that do not pair it.
#[derive(Clone, Copy, Debug)]
pub struct Idle<'a> {
    /// Their keys, back to back.
    pub keys: &'a [u64],
    /// The first layer of each run.
    pub from: &'a [u32],
    /// The layer after its last.
    pub until: &'a [u32],
}

/// What layers do to values. Calls come on any rank and in any order that the pairs allow, and may be repeated, so
/// each result must follow from its own arguments alone.
pub trait PairKernel<V> {
    /// Replaces the two values of each pair with those after its layer.
    fn turn(&mut self, pairs: Pairs<'_>, values: &mut [[V; 2]]) -> Result<()>;

    /// Takes each term's value through its run of layers. A value of 0 must stay 0.
    fn idle(&mut self, terms: Idle<'_>, values: &mut [V]) -> Result<()>;

    /// Replaces the adjoints after [`turn`](Self::turn) with those before it, and adds to any of the sums.
    fn turn_back(
        &mut self,
        pairs: Pairs<'_>,
        before: &[[V; 2]],
        adjoints: &mut [[V; 2]],
        sums: &mut [f64],
    ) -> Result<()>;

    /// The same for [`idle`](Self::idle).
    fn idle_back(&mut self, terms: Idle<'_>, before: &[V], adjoints: &mut [V], sums: &mut [f64]) -> Result<()>;
}
