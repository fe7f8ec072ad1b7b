//! Lists of paths, at a byte for each gate. Neither way takes a branch that is hard to predict.
//!
//! A path starts from the one before it or from nothing, whichever is nearer, and each of its bytes flips a gate. One that needs
//! no flip has two that cancel.

use hashferry_core::{Buffer, Result};
use hashferry_packed::unaligned;

use crate::limits::STAGE_GATES;

/// The flags of a path's first byte and of its last.
const FROM_NOTHING: u8 = STAGE_GATES as u8;
const IS_LAST: u8 = 0x80;

/// Few paths have more flips.
const FLIPS_AT_ONCE: usize = 4;

/// Room is charged, so it is taken for only so many paths at a time.
const PATHS_AT_ONCE: usize = 32;

#[inline(always)]
pub fn append(mut paths: impl ExactSizeIterator<Item = u64>, bytes: &mut Buffer<u8>) -> Result<()> {
    let mut before = 0u64;
    while let count @ 1.. = paths.len().min(PATHS_AT_ONCE) {
        let start = bytes.len();
        let (room, mut end) = (bytes.extend_by(count * STAGE_GATES)?, 0);
        for path in paths.by_ref().take(count) {
            let from_nothing = path.count_ones() <= (path ^ before).count_ones();
            let mut flips = std::hint::select_unpredictable(from_nothing, path, path ^ before);
            let (mut at, mut flag) = (end, u32::from(FROM_NOTHING) * u32::from(from_nothing));
            (end, before) = (end + flips.count_ones() as usize + 2 * usize::from(flips == 0), path);
            while at < end {
                let mut four = 0;
                for byte in 0..FLIPS_AT_ONCE {
                    (four, flips) = (four | flips.trailing_zeros() << (8 * byte), flips & flips.wrapping_sub(1));
                }
                let gates = four & u32::from_le_bytes([FROM_NOTHING - 1; FLIPS_AT_ONCE]);
                unaligned::write(room, at, (gates | flag).to_le_bytes());
                (at, flag) = (at + FLIPS_AT_ONCE, 0);
            }
            room[end - 1] |= IS_LAST;
        }
        bytes.truncate(start + end);
    }
    Ok(())
}

/// Reads lists that lie back to back. Returns whether the bytes hold so many paths.
#[inline(never)]
#[must_use]
pub fn unpack(bytes: &[u8], paths: &mut [u64]) -> bool {
    let (mut path, mut count) = (0, 0);
    for &byte in bytes {
        let Some(place) = paths.get_mut(count) else { break };
        path = path & u64::from(byte & FROM_NOTHING != 0).wrapping_sub(1) ^ 1 << (byte % FROM_NOTHING);
        (*place, count) = (path, count + usize::from(byte / IS_LAST));
    }
    count == paths.len()
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(7),
        ..Default::default()
    })]

    #[test]
    fn lists_read_back_and_short_ones_are_refused(
        steps in proptest::collection::vec((proptest::num::u64::ANY, 0..80u32, 0..3u8), 1..90),
        cut: proptest::sample::Index,
    ) {
        let paths = Vec::from_iter(steps.iter().scan(0, |path, &(bits, shift, base)| {
            *path = [0, *path, !*path][usize::from(base)] ^ bits.checked_shl(shift).unwrap_or(0);
            Some(*path)
        }));
        let (mut bytes, mut read) = (Buffer::new(&hashferry_core::Budget::unlimited()), vec![9; paths.len()]);
        for list in <[_; 2]>::from(paths.split_at(cut.index(paths.len()))) {
            append(list.iter().copied(), &mut bytes).unwrap();
        }
        assert!(!unpack(&bytes[..bytes.len() - 1], &mut read));
        bytes.push(0xFF).unwrap();
        assert!(unpack(&bytes, &mut read));
        assert_eq!(read, paths);
    }
}
