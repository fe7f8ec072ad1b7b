//! Getting each term to its owner, and putting a rank's terms in order of phase.

use hashferry::{Budget, Buffer, Combine, Records, Result, World};

use super::rules::{CACHED_KEYS, Draw, Rules, Tag};

/// The keys in a bucket of the first sorting pass, at most on average. The second pass then stays in the cache.
pub(super) const BUCKET_KEYS: usize = 1 << 14;

/// The terms that a rank sends in one round. Their buffers take several times as much as the keys, so a rank that sent
/// its whole share at once would have its peak here.
pub(super) fn chunk_terms(share: u64) -> u64 {
    share.div_ceil(4).clamp(1 << 12, 1 << 16)
}

/// Each rank reads a share of the terms, as it would from a file, and sends them to their owners.
pub(super) fn own_keys(world: &mut World, rules: &Rules) -> Result<Buffer<u64>> {
    let budget = world.budget().clone();
    let (terms, size) = (rules.job.terms, u64::from(world.size()));
    let share = terms.div_ceil(size);
    let (mut read, mut hashes, mut keys) = (Buffer::new(&budget), Buffer::new(&budget), Buffer::new(&budget));
    let (first, chunk_terms) = (share * u64::from(world.rank()), chunk_terms(share));
    for done in (0..share).step_by(chunk_terms as usize) {
        let chunk = terms.min(first + done)..terms.min(first + share.min(done + chunk_terms));
        read.set_len((chunk.end - chunk.start) as usize)?;
        read.iter_mut().zip(chunk).for_each(|(slot, key)| *slot = key);
        rules.hash_all(&read, &mut hashes)?;
        world
            .open_round(Records::fixed(&hashes, &read, 1), Combine::No, |new| keys.extend_from_slice(new.elements()))?;
    }
    drop((read, hashes));
    world.release_scratch();
    sort_by_phase(keys, rules.draw(Tag::Phase), &budget)
}

/// Phases are spread evenly, so two counting passes leave only near neighbours out of order.
pub(super) fn sort_by_phase(keys: Buffer<u64>, draw: Draw, budget: &Budget) -> Result<Buffer<u64>> {
    let bucket_bits = (keys.len() / BUCKET_KEYS + 1).next_power_of_two().ilog2();
    let mut sorted = Buffer::zeroed(budget, keys.len())?;
    let mut ends = Buffer::new(budget);
    count_and_deal(&keys, draw, 0, bucket_bits, &mut ends, |place, key, _| sorted[place] = key)?;
    drop(keys);

    let (mut fine_ends, mut bucket_keys, mut bucket_phases) =
        (Buffer::new(budget), Buffer::new(budget), Buffer::new(budget));
    let mut start = 0;
    for &end in ends.iter() {
        let bucket = &mut sorted[start..end as usize];
        bucket_keys.clear();
        bucket_keys.extend_from_slice(bucket)?;
        bucket_phases.set_len(bucket.len())?;
        let (phases, fine_bits) = (&mut bucket_phases[..], (2 * bucket.len() + 1).ilog2().min(32 - bucket_bits));
        count_and_deal(&bucket_keys, draw, bucket_bits, fine_bits, &mut fine_ends, |place, key, phase| {
            (bucket[place], phases[place]) = (key, phase);
        })?;
        for next in 1..bucket.len() {
            for at in (1..=next).rev() {
                if phases[at - 1] <= phases[at] {
                    break;
                }
                phases.swap(at - 1, at);
                bucket.swap(at - 1, at);
            }
        }
        start = end as usize;
    }
    Ok(sorted)
}

/// Sorts by `bits` bits of the phase after the first `skipped`, keeping ties in order. Leaves each group's end.
fn count_and_deal(
    keys: &[u64],
    draw: Draw,
    skipped: u32,
    bits: u32,
    ends: &mut Buffer<u32>,
    mut put: impl FnMut(usize, u64, u32),
) -> Result<()> {
    ends.clear();
    ends.resize(1 << bits, 0)?;
    let (cursors, group) = (&mut ends[..], |phase: u32| ((u64::from(phase << skipped) << bits) >> 32) as usize);
    each_phase(keys, draw, |_, phase| cursors[group(phase)] += 1);
    cursors.iter_mut().fold(0, |start, cursor| start + std::mem::replace(cursor, start));
    each_phase(keys, draw, |key, phase| {
        let cursor = &mut cursors[group(phase)];
        put(*cursor as usize, key, phase);
        *cursor += 1;
    });
    Ok(())
}

#[inline]
fn each_phase(keys: &[u64], draw: Draw, mut visit: impl FnMut(u64, u32)) {
    let mut draws = [0; CACHED_KEYS];
    for block in keys.chunks(CACHED_KEYS) {
        draw.at_each(block, 0, &mut draws);
        block.iter().zip(&draws).for_each(|(&key, &phase)| visit(key, phase as u32));
    }
}
