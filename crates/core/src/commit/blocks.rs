//! Finding what has changed in a region, by the checksums of its blocks.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

/// The unit in which changes are found and written. Its checksum takes one part in 8,192. Commits store the
/// checksums, so this is part of their format.
pub(super) const BLOCK_BYTES: usize = 64 << 10;

/// They take about 40 µs, and find a region's changed share to about an eighth.
const SAMPLED_BLOCKS: usize = 8;

/// A stretch of a region's new contents: a range of the old bytes, followed by new ones.
pub(super) type Piece<'a> = (Range<u64>, &'a [u8]);

/// Compares `bytes` with what was stored. Returns their checksums, and at least one piece that together make them up.
///
/// A block without an old checksum counts as changed.
pub(super) fn compare<'a>(old_checksums: &[u64], old_len: usize, bytes: &'a [u8]) -> (Vec<u64>, Vec<Piece<'a>>) {
    compare_within(old_checksums, old_len, bytes, 0..bytes.len())
}

/// The same, where no byte outside `touched` has changed. Blocks that have none of those are not read.
pub(super) fn compare_within<'a>(
    old_checksums: &[u64],
    old_len: usize,
    bytes: &'a [u8],
    touched: Range<usize>,
) -> (Vec<u64>, Vec<Piece<'a>>) {
    let touched = touched.start / BLOCK_BYTES..touched.end.div_ceil(BLOCK_BYTES);
    let known = |block: usize| old_checksums.get(block).filter(|_| old_len == bytes.len() && !touched.contains(&block));
    let checksum = |(block, bytes)| known(block).copied().unwrap_or_else(|| xxh3_64(bytes));
    let checksums: Vec<u64> = bytes.chunks(BLOCK_BYTES).enumerate().map(checksum).collect();
    let mut unchanged: Vec<Range<usize>> = Vec::new();
    for (block, (&old, &new)) in old_checksums.iter().zip(&checksums).enumerate() {
        let start = block * BLOCK_BYTES;
        let [old_end, end] = [old_len, bytes.len()].map(|len| len.clamp(start, start + BLOCK_BYTES));
        // The last block may have grown, and then its old part can stay.
        if (old_end == end && old == new) || (old_end < end && old == xxh3_64(&bytes[start..old_end])) {
            match unchanged.last_mut() {
                Some(run) if run.end == start => run.end = old_end,
                _ => unchanged.push(start..old_end),
            }
        }
    }
    // The store takes bytes that follow kept ones in one piece to be long-lived, which suits a region that only grew.
    if unchanged.first() == Some(&(0..old_len)) {
        return (checksums, vec![(0..old_len as u64, &bytes[old_len..])]);
    }
    let (mut pieces, mut done) = (Vec::new(), 0);
    for run in unchanged {
        pieces.extend((done < run.start).then(|| (0..0, &bytes[done..run.start])));
        pieces.push((run.start as u64..run.end as u64, &[][..]));
        done = run.end;
    }
    pieces.extend((done < bytes.len() || done == 0).then(|| (0..0, &bytes[done..])));
    (checksums, pieces)
}

/// About what [`compare`] would write, going by a few evenly spaced blocks.
pub(super) fn guess_changed_bytes(old_checksums: &[u64], old_len: usize, bytes: &[u8]) -> usize {
    let whole_blocks = (old_len.min(bytes.len()) / BLOCK_BYTES).min(old_checksums.len());
    let samples = whole_blocks.min(SAMPLED_BLOCKS);
    let is_same = |sample: &usize| {
        let block = (2 * sample + 1) * whole_blocks / (2 * samples);
        old_checksums[block] == xxh3_64(&bytes[block * BLOCK_BYTES..][..BLOCK_BYTES])
    };
    bytes.len() - whole_blocks * BLOCK_BYTES * (0..samples).filter(is_same).count() / samples.max(1)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn lengths() -> impl Strategy<Value = usize> {
        (0..6usize, prop_oneof![Just(0), 0..BLOCK_BYTES]).prop_map(|(blocks, rest)| blocks * BLOCK_BYTES + rest)
    }

    #[test]
    fn a_guess_counts_growth_and_the_share_that_has_changed() {
        let mut bytes = vec![1; 64 * BLOCK_BYTES];
        let (checksums, old_len) = (compare(&[], 0, &bytes).0, bytes.len());
        assert_eq!(guess_changed_bytes(&[], 0, &bytes), old_len);
        assert_eq!(guess_changed_bytes(&checksums, old_len, &bytes[..40 * BLOCK_BYTES]), 0);
        bytes[..old_len / 4].fill(2);
        bytes.extend([3; 1000]);
        assert_eq!(guess_changed_bytes(&checksums, old_len, &bytes), old_len / 4 + 1000);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(4), ..Default::default() })]

        #[test]
        fn pieces_hold_every_change_and_no_unchanged_block(
            old_len in lengths(),
            len in prop::option::of(lengths()),
            flips in prop::collection::vec(any::<prop::sample::Index>(), 0..4),
        ) {
            let contents = |len: usize| (0..len).map(|at| (at % 251) as u8).collect::<Vec<_>>();
            let (old, mut new) = (contents(old_len), contents(len.unwrap_or(old_len)));
            let len = new.len();
            flips.iter().filter(|_| len > 0).for_each(|flip| new[flip.index(len)] ^= 1);

            let (_, pieces) = compare(&compare(&[], 0, &old).0, old_len, &new);
            let parts = pieces.iter().flat_map(|(keep, bytes)| [&old[keep.start as usize..keep.end as usize], bytes]);
            prop_assert!(!pieces.is_empty() && parts.collect::<Vec<_>>().concat() == new);
            let written: usize = pieces.iter().map(|(_, bytes)| bytes.len()).sum();
            let blocks = flips.len() + usize::from(len < old_len);
            prop_assert!(written <= blocks * BLOCK_BYTES + len.saturating_sub(old_len));
        }

        #[test]
        fn only_the_touched_blocks_are_read(len in lengths(), ends in any::<[prop::sample::Index; 2]>()) {
            let (old, [one, other]) = (vec![1; len], ends.map(|end| end.index(len + 1)));
            let (touched, old_checksums, mut new) = (one.min(other)..one.max(other), compare(&[], 0, &old).0, old);
            new[touched.clone()].fill(2);
            let whole = compare(&old_checksums, len, &new);
            prop_assert!(compare_within(&old_checksums, len, &new, touched.clone()) == whole);

            let mut unread = new.clone();
            unread[..touched.start / BLOCK_BYTES * BLOCK_BYTES].fill(3);
            unread[touched.end.next_multiple_of(BLOCK_BYTES).min(len)..].fill(3);
            prop_assert_eq!(compare_within(&old_checksums, len, &unread, touched).0, whole.0);
        }
    }
}
