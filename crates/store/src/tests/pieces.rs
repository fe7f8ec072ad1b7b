//! Blocks that pass through a smaller buffer.

use super::*;

#[test]
fn a_reader_has_all_of_an_extent_only_if_its_whole_block_is_sound() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let (mut attempt, bytes) = (Attempt::begin(&folder_in(dir.path())), Vec::from_iter((0..200).map(|_| rng.u8(..))));
    attempt.write("stream", &bytes);
    attempt.commit_cuts();
    for _ in 0..2000 {
        let start = rng.usize(..bytes.len());
        let (range, mut buffer) = (start..rng.usize(start + 1..=bytes.len()), vec![0; rng.usize(1..250)]);
        let extents = attempt.store.locate(0, false, "stream", range.start as u64..range.end as u64).unwrap();
        let ([extent], mut got) = (<[_; 1]>::try_from(extents).ok().unwrap(), Vec::new());
        extent.copy_to(&mut got, &mut buffer).unwrap();
        assert_eq!(got, bytes[range.clone()]);

        let place = rng.usize(..bytes.len());
        let put = |byte| extent.data_file.write_at(&[byte], extent.block.offset + place as u64).unwrap();
        put(!bytes[place]);
        got.clear();
        assert!(extent.copy_to(&mut got, &mut buffer).is_err() && got.len() < range.len(), "{range:?}, {place}");
        put(bytes[place]);
    }
}

#[test]
fn a_buffer_takes_a_whole_block_only_for_large_cuts() {
    let mut buffer = Vec::new();
    let kib = [0, 1 << 20, 3 << 20, 1, 1 << 40, 1].map(|bytes| fit_buffer(&mut buffer, bytes).len() >> 10);
    assert_eq!(kib, [32, 32, 64, 64, 128, 128]);
}
