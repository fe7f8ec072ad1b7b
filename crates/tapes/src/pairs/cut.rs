//! Where a stage begins: as early as leaves its pairs spread evenly over the ranks.

use hashferry_core::{Buffer, LinearHash, Result, World, mixing_hash};
use hashferry_packed::span::{make_blind, reduced_basis};

use super::draft::Draft;
use super::limits::{FEW_PAIRS, LENGTH_PRECISION, STAGE_LAYERS, STAGE_SHARE};

/// A run of layers, and the owners under which its pairs are local.
pub(super) struct Cut {
    pub first_layer: u32,
    /// Its layers that have pairs.
    pub length: usize,
    blind: LinearHash,
    /// A linear hash is 0 on the coset of the key 0, whatever its columns, and that coset may hold all terms.
    salt: u32,
}

impl Cut {
    /// `layers` descend. The hash differs from stage to stage, so that no rank is the fullest in all of them.
    fn new(draft: &Draft, words: usize, layers: &[u32], is_salted: bool) -> Self {
        let shift = |&layer: &u32| (draft.shifts[layer as usize * words..][..words].to_vec(), 0);
        let random = LinearHash::random(64 * words, layers[0].into());
        let mut columns: Vec<u64> = random.columns().iter().map(|&column| column.into()).collect();
        make_blind(&mut columns, &reduced_basis(layers.iter().map(shift)));
        let blind = LinearHash::from_columns(columns.into_iter().map(|column| column as u32).collect());
        let salt = if is_salted { layers[0] } else { 0 };
        Self { first_layer: layers[layers.len() - 1], length: layers.len(), blind, salt }
    }

    pub fn hash(&self, key: &[u64]) -> u32 {
        mixing_hash(&(self.blind.hash(key) ^ self.salt).to_le_bytes())
    }

    /// The place of its first end in the draft.
    pub fn first_end(&self, draft: &Draft) -> usize {
        draft.ends.partition_point(|end| end.layer < self.first_layer)
    }

    /// Whether the fullest rank would have at most half as much again as the mean, or just a few pairs more.
    fn is_even(&self, world: &mut World, draft: &Draft, keys: &[u64], words: usize) -> Result<bool> {
        let mut loads = Buffer::<u32>::zeroed(world.budget(), world.size() as usize)?;
        for end in draft.ends[self.first_end(draft)..].iter().filter(|end| end.is_first()) {
            loads[world.owner(self.hash(&keys[end.slot as usize * words..][..words])) as usize] += 1;
        }
        world.all_reduce(&mut loads, u32::saturating_add)?;
        let mean = loads.iter().map(|&load| u64::from(load)).sum::<u64>() / u64::from(world.size());
        Ok(loads.iter().all(|&load| u64::from(load) <= mean + mean / 2 + FEW_PAIRS))
    }
}

/// The last stage of the layers before `end`, unless none of them has a pair. The search starts from `guess`.
pub(super) fn last_stage(
    world: &mut World,
    draft: &Draft,
    keys: &[u64],
    words: usize,
    end: u32,
    guess: usize,
    is_salted: bool,
) -> Result<Option<Cut>> {
    let mut layers = (0..end).rev().filter(|&layer| draft.pairs[layer as usize] > 0);
    let Some(last) = layers.next() else { return Ok(None) };
    let most_pairs = (draft.pairs.iter().sum::<u64>() / STAGE_SHARE).max(FEW_PAIRS * u64::from(world.size()));
    let mut pairs = draft.pairs[last as usize];
    let has_room = |&layer: &u32| {
        pairs += draft.pairs[layer as usize];
        pairs <= most_pairs && last - layer < STAGE_LAYERS
    };
    let layers: Vec<u32> = std::iter::once(last).chain(layers.take_while(has_room)).collect();

    // One layer is always a stage: its pairs share no term.
    let (mut best, mut too_long, mut length) =
        (Cut::new(draft, words, &layers[..1], is_salted), layers.len() + 1, guess);
    while too_long - best.length > 1
        && (too_long > layers.len() || too_long - best.length > best.length / LENGTH_PRECISION)
    {
        let cut = Cut::new(draft, words, &layers[..length.clamp(best.length + 1, too_long - 1)], is_salted);
        if cut.is_even(world, draft, keys, words)? {
            best = cut;
        } else {
            too_long = cut.length;
        }
        length = if too_long > layers.len() { 2 * best.length } else { best.length.midpoint(too_long) };
    }
    Ok(Some(best))
}
