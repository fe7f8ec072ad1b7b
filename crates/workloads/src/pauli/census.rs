//! Counting what a build makes, by running it in threads of this process.

use hashferry::local::{self, Options};
use hashferry::{Buffer, Error, Result, World};

use super::build::build;
use super::circuit::{Circuit, Header};
use super::effort::Effort;
use super::lanes::{Lanes, LinearMap};
use super::limits::{CENSUS_BUCKET_BITS, CENSUS_THREADS, LANES, LONE_CENSUS_BYTES};
use super::pace::Pace;
use super::prune::{Prune, reopen};

/// The things that a job's memory grows with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub terms: f64,
    /// The ends of pairs, over all layers.
    pub ends: f64,
    /// After pruning.
    pub kept_terms: f64,
    pub kept_ends: f64,
}

impl Counts {
    /// Combines two counts, field by field.
    pub fn zip(self, other: Self, combine: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            terms: combine(self.terms, other.terms),
            ends: combine(self.ends, other.ends),
            kept_terms: combine(self.kept_terms, other.kept_terms),
            kept_ends: combine(self.kept_ends, other.kept_ends),
        }
    }
}

/// What a build made.
#[derive(Clone, Debug, Default)]
pub struct Census {
    pub total: Counts,
    /// The same by the leading bits of the owner hash, which gives each rank's share at any P. May be empty.
    pub buckets: Vec<Counts>,
    /// The asks of the largest layer.
    pub most_asks: f64,
    /// The most terms that were listed as able to ask at one time.
    pub most_listed: f64,
    pub effort: Effort,
}

/// What this process may use for counting.
#[derive(Clone, Copy)]
pub struct Spare {
    /// Memory. With none, only a bound can settle the size.
    pub bytes: u64,
    /// At least 1.
    pub cores: usize,
}

/// Builds and prunes a [`payload`](super::payload) under the rules of `header`. `None` if that takes more memory
/// than is spare.
pub fn census(payload: &[u8], header: &Header, by_bucket: bool, spare: Spare) -> Result<Option<Census>> {
    let attempt = |threads: usize, bytes: u64| {
        let options = Options { memory_bytes: Some(bytes / threads as u64), payload, ..Options::default() };
        match local::run_with(threads as u32, options, |world| count(world, header, by_bucket)) {
            Ok(shares) => Ok(shares.into_iter().reduce(merge)),
            Err(Error::Budget(_)) => Ok(None),
            Err(error) => Err(error),
        }
    };
    let threads = 1 << spare.cores.min(CENSUS_THREADS).ilog2();
    // Threads pay for themselves only when layers take longer than messages.
    if threads > 1
        && let Some(counted) = attempt(1, spare.bytes.min(LONE_CENSUS_BYTES))?
    {
        return Ok(Some(counted));
    }
    attempt(threads, spare.bytes)
}

fn merge(mut sum: Census, share: Census) -> Census {
    sum.total = sum.total.zip(share.total, |a, b| a + b);
    sum.buckets.iter_mut().zip(share.buckets).for_each(|(sum, share)| *sum = sum.zip(share, |a, b| a + b));
    Census {
        most_asks: sum.most_asks + share.most_asks,
        most_listed: sum.most_listed + share.most_listed,
        effort: sum.effort.zip(share.effort, |a, b| a + b),
        ..sum
    }
}

fn count(world: &mut World, header: &Header, by_bucket: bool) -> Result<Census> {
    let mut circuit = Circuit::open(world.payload().try_clone()?, 0)?;
    circuit.header = *header;
    let (pace, words) = (Pace::restore(world, header)?, header.words);
    let mut buckets = vec![Counts::default(); usize::from(by_bucket) << CENSUS_BUCKET_BITS];
    let hash = LinearMap::of_hash(&circuit.owner_hash()?);

    let built = build(world, &circuit, &pace)?;
    let (terms, ends) = (built.keys.len() / words, 2 * built.pairs);
    let (most_asks, most_listed, effort) = (built.most_asks as f64, built.most_listed as f64, built.effort);
    if by_bucket {
        let hashes = built.keys.chunks(LANES * words).map(|keys| hash.of_records(keys, words));
        tally(world, hashes, terms, &mut buckets, |counts| [&mut counts.terms, &mut counts.ends])?;
    }

    let network = Prune::start(world, &circuit, built)?.finish(world, &circuit, &pace)?;
    let kept_terms = network.needed[0].slots as usize;
    if by_bucket {
        let hashes = network.keys.chunks(2 * words).map(|keys| hash.of(|half| &keys[half]));
        tally(world, hashes, kept_terms, &mut buckets, |counts| [&mut counts.kept_terms, &mut counts.kept_ends])?;
    }
    let kept_ends = network.summary.ends as f64;
    let total = Counts { terms: terms as f64, ends: ends as f64, kept_terms: kept_terms as f64, kept_ends };
    Ok(Census { total, buckets, most_asks, most_listed, effort })
}

/// Adds the terms, whose hashes come in blocks, and their ends in the retained layers, to two fields of their buckets.
fn tally(
    world: &World,
    hashes: impl Iterator<Item = Lanes<u64>>,
    terms: usize,
    buckets: &mut [Counts],
    fields: impl Fn(&mut Counts) -> [&mut f64; 2],
) -> Result<()> {
    let mut ends = Buffer::<u32>::zeroed(world.budget(), terms)?;
    let mut open = None;
    for layer in world.layers() {
        let open = reopen(world, layer, &mut open)?;
        open.source_slots.iter().chain(open.target_slots.iter()).for_each(|&slot| ends[slot as usize] += 1);
    }
    for (hash, &ends) in hashes.flatten().zip(ends.iter()) {
        let [bucket_terms, bucket_ends] = fields(&mut buckets[hash as usize >> (32 - CENSUS_BUCKET_BITS)]);
        (*bucket_terms, *bucket_ends) = (*bucket_terms + 1.0, *bucket_ends + f64::from(ends));
    }
    Ok(())
}
