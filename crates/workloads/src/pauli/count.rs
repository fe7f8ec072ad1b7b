//! The exact size of a build, in a form that is the same whatever P it was counted at, and holds for every P.

use hashferry::{Buffer, Result, World, first_hash, owner};
use serde::{Deserialize, Serialize};

use super::build::Built;
use super::circuit::Circuit;
use super::lanes::{Lanes, LinearMap};
use super::limits::{COARSE_CELL_BITS, FINEST_CELL_BITS, LANES, LAYERS_IN_A_REDUCTION, TERMS_IN_A_CELL};
use super::network::Network;
use super::prune::reopen;

/// Terms, and their ends of pairs over all layers.
pub type Load = [u64; 2];

fn sum(a: Load, b: Load) -> Load {
    [a[0].saturating_add(b[0]), a[1].saturating_add(b[1])]
}

fn most(a: Load, b: Load) -> Load {
    [a[0].max(b[0]), a[1].max(b[1])]
}

/// What a `pauli` job's memory grows with. Only rank 0's is complete.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Count {
    pub(super) built: Spread,
    /// After pruning.
    pub(super) kept: Spread,
    /// The asks of the build's largest layer.
    pub(super) most_asks: u64,
    /// The most terms that were listed as able to ask at one time.
    pub(super) most_listed: u64,
    /// The pairs of the largest pruned layer.
    pub(super) most_kept_pairs: u64,
}

/// How a load lies over the owner hash. A *cell* is the hashes that share some leading bits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Spread {
    /// Each cell of [`COARSE_CELL_BITS`].
    coarse: Vec<Load>,
    /// The most in any cell of one more bit, of two more, and so on.
    fullest_finer: Vec<Load>,
}

impl Spread {
    pub fn total(&self) -> Load {
        self.coarse.iter().copied().fold([0; 2], sum)
    }

    /// No rank of so many has more than this. A cell that two ranks share counts for both.
    pub fn fullest(&self, processes: u32) -> Load {
        let of_rank = |rank| {
            let (first, last) = cells_of(rank, processes, COARSE_CELL_BITS);
            self.coarse.iter().take(last + 1).skip(first).copied().fold([0; 2], sum)
        };
        let by_coarse = (0..processes).map(of_rank).fold([0; 2], most);
        (COARSE_CELL_BITS + 1..=FINEST_CELL_BITS).zip(&self.fullest_finer).fold(by_coarse, |bound, (bits, fullest)| {
            let touched = (1u64 << bits).div_ceil(processes.into()) + u64::from(!processes.is_power_of_two());
            [0, 1].map(|field| bound[field].min(fullest[field].saturating_mul(touched)))
        })
    }

    /// Adds up the terms that `is_term` accepts by their slots and ends, and whose hashes come in blocks.
    fn tally(
        world: &mut World,
        hashes: impl Iterator<Item = Lanes<u64>>,
        ends: Buffer<u32>,
        is_term: impl Fn(usize, u32) -> bool,
    ) -> Result<Self> {
        let mut terms = [ends.iter().enumerate().filter(|&(slot, &ends)| is_term(slot, ends)).count() as u64];
        world.all_reduce(&mut terms, u64::saturating_add)?;
        let finest = (terms[0] / TERMS_IN_A_CELL).max(1).ilog2().clamp(COARSE_CELL_BITS, FINEST_CELL_BITS);
        let (mut first, last) = cells_of(world.rank(), world.size(), finest);
        let mut cells = Buffer::<Load>::zeroed(world.budget(), last + 1 - first)?;
        for (slot, (hash, &ends)) in hashes.flatten().zip(ends.iter()).enumerate() {
            let cell = &mut cells[(hash as u32 >> (32 - finest)) as usize - first];
            *cell = sum(*cell, [is_term(slot, ends).into(), ends.into()]);
        }
        drop(ends);

        let mut fullest_finer = Vec::new();
        for bits in (COARSE_CELL_BITS + 1..=finest).rev() {
            let fullest = fullest_shared(world, bits, first, &cells)?;
            fullest_finer.insert(0, cells.iter().copied().fold(fullest, most));
            for at in 0..cells.len() {
                let (load, parent) = (std::mem::take(&mut cells[at]), (first + at) / 2 - first / 2);
                cells[parent] = sum(cells[parent], load);
            }
            cells.truncate((first + cells.len() - 1) / 2 - first / 2 + 1);
            first /= 2;
        }
        world.reduce(&mut fullest_finer, most)?;
        let mut coarse = vec![[0; 2]; 1 << COARSE_CELL_BITS];
        coarse[first..][..cells.len()].copy_from_slice(&cells);
        world.reduce(&mut coarse, sum)?;
        Ok(Self { coarse, fullest_finer })
    }
}

/// The first and the last cell of so many bits in which a rank owns a hash.
fn cells_of(rank: u32, processes: u32, bits: u32) -> (usize, usize) {
    let cell = |hash: u64| (hash >> (32 - bits)) as usize;
    (cell(first_hash(rank, processes)), cell(first_hash(rank + 1, processes) - 1))
}

/// On rank 0, the most in any cell of so many bits that ranks share. This rank's parts of cells start at `first`.
fn fullest_shared(world: &mut World, bits: u32, first: usize, cells: &[Load]) -> Result<Load> {
    let (size, count) = (world.size(), 1u32 << bits);
    if count.is_multiple_of(size) {
        return Ok([0; 2]);
    }
    let mut shared = Buffer::<Load>::zeroed(world.budget(), size.min(count) as usize)?;
    for at in [0, cells.len() - 1] {
        let cell = (first + at) as u32;
        let [starts_on, ends_on] = [0, u32::MAX >> bits].map(|low| owner(cell << (32 - bits) | low, size));
        if starts_on != ends_on {
            // No two shared cells start on the same rank.
            shared[if count <= size { cell } else { starts_on } as usize] = cells[at];
        }
    }
    world.reduce(&mut shared, sum)?;
    Ok(shared.iter().copied().fold([0; 2], most))
}

/// The largest sums over the ranks, of two numbers that each rank has for each layer.
#[derive(Default)]
pub struct LargestLayer {
    unsummed: Vec<[u64; 2]>,
    largest: [u64; 2],
}

impl LargestLayer {
    /// All ranks must call it.
    pub fn add(&mut self, world: &mut World, numbers: [usize; 2]) -> Result<()> {
        self.unsummed.push(numbers.map(|number| number as u64));
        if self.unsummed.len() == LAYERS_IN_A_REDUCTION { self.sums(world).map(drop) } else { Ok(()) }
    }

    fn sums(&mut self, world: &mut World) -> Result<[u64; 2]> {
        world.reduce(&mut self.unsummed, sum)?;
        self.largest = self.unsummed.drain(..).fold(self.largest, most);
        Ok(self.largest)
    }
}

impl Count {
    /// All ranks must call it, between the build and the pruning.
    pub(super) fn add_build(&mut self, world: &mut World, circuit: &Circuit, built: &mut Built) -> Result<()> {
        let (hash, words) = (LinearMap::of_hash(&circuit.owner_hash()?), circuit.header.words);
        [self.most_asks, self.most_listed] = built.asks_and_listed.sums(world)?;
        let (ends, _) = ends_by_slot(world, built.keys.len() / words)?;
        let hashes = built.keys.chunks(LANES * words).map(|keys| hash.of_records(keys, words));
        self.built = Spread::tally(world, hashes, ends, |_, _| true)?;
        world.release_scratch();
        Ok(())
    }

    /// All ranks must call it, after the pruning.
    pub(super) fn add_pruned(&mut self, world: &mut World, circuit: &Circuit, network: &Network) -> Result<()> {
        let hash = LinearMap::of_hash(&circuit.owner_hash()?);
        let (ends, most_pairs) = ends_by_slot(world, network.slots())?;
        let hashes = network.keys.chunks(2 * circuit.header.words).map(|keys| hash.of(|half| &keys[half]));
        // The other slots only pad their blocks.
        let is_term = |slot, ends| ends > 0 || slot < network.diagonal_terms();
        (self.kept, self.most_kept_pairs) = (Spread::tally(world, hashes, ends, is_term)?, most_pairs);
        world.release_scratch();
        Ok(())
    }
}

/// The ends that each slot has in the retained layers, and on rank 0 the pairs of the largest.
fn ends_by_slot(world: &mut World, slots: usize) -> Result<(Buffer<u32>, u64)> {
    let (mut ends, mut largest, mut open) = (Buffer::zeroed(world.budget(), slots)?, LargestLayer::default(), None);
    for layer in world.layers() {
        let open = reopen(world, layer, &mut open)?;
        open.source_slots.iter().chain(open.target_slots.iter()).for_each(|&slot| ends[slot as usize] += 1);
        largest.add(world, [open.source_slots.len(), 0])?;
    }
    Ok((ends, largest.sums(world)?[0]))
}
