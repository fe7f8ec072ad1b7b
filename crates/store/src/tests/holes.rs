//! Dead blocks give their room back while their files are in use.

use std::os::unix::fs::{FileExt, MetadataExt};

use super::*;
use crate::simulation::{ACTIVE, Mutation};

const MIB: u64 = 1 << 20;

fn occupied_bytes(folder: &Folder) -> u64 {
    std::fs::read_dir(&folder.path).unwrap().map(|file| 512 * file.unwrap().metadata().unwrap().blocks()).sum()
}

impl Attempt {
    fn deposit(&self, stream: &str, kept_bytes: u64, append_bytes: u64) {
        for rank in 0..RANKS {
            let edit = Edit { stream: stream.into(), keep: 0..kept_bytes, append_bytes };
            let mut writer = CutWriter::of_deposit(self.store.clone(), rank, edit, Caching::WriteThrough);
            writer.write(&vec![rank as u8 + 1; append_bytes as usize]).unwrap();
            self.store.add_cut(self.record.epoch, writer.finish()).unwrap();
        }
    }

    /// Takes in the deposits of these streams, which then have these lengths.
    fn save(&mut self, lengths: &[(&str, u64)]) {
        self.safe_point += 1;
        for rank in 0..RANKS {
            let edit =
                |(stream, bytes): &(&str, u64)| Edit { stream: (*stream).into(), keep: 0..*bytes, append_bytes: 0 };
            let edits = lengths.iter().map(edit).collect();
            let cut = Cut { safe_point: self.safe_point, round: 0, edits, awaited: false, obeyed: 0 };
            let writer = CutWriter::of_kind(Kind::LocalSave, self.store.clone(), rank, cut);
            self.store.add_cut(self.record.epoch, writer.finish()).unwrap();
        }
        self.settle_local_save();
    }
}

fn committed_attempt(folder: &Folder) -> Attempt {
    let mut attempt = Attempt::begin(folder);
    attempt.write("first", b"a commit");
    attempt.commit_cuts();
    attempt
}

/// A record grows and is then pruned from its end, while other deposits are rewritten for each save.
#[test]
fn a_folder_stays_within_a_sixteenth_of_its_streams_after_each_save() {
    let dir = tempfile::tempdir().unwrap();
    let folder = folder_in(dir.path());
    let (mut attempt, mut record) = (committed_attempt(&folder), 0);
    for next in [4, 8, 12, 16, 14, 12, 10, 8, 6].map(|length| length * MIB) {
        attempt.deposit("record", record.min(next), next.saturating_sub(record));
        attempt.deposit("filings", 0, MIB);
        attempt.save(&[("record", next), ("filings", MIB)]);
        record = next;
        let (live, occupied) = (attempt.store.live_bytes(), occupied_bytes(&folder));
        assert!(occupied < live + live / 16, "{occupied} bytes for {live}");
        for rank in 0..RANKS {
            let stored = data_file::read_all(&attempt.store.locate(rank, false, "record", 0..record).unwrap());
            assert!(stored.unwrap().iter().all(|byte| *byte == rank as u8 + 1));
        }
    }
}

/// Returns whether the bytes of a deposit and of a plot that were under way meanwhile can be read.
fn tidy_beside_writers() -> bool {
    let dir = tempfile::tempdir().unwrap();
    let mut attempt = committed_attempt(&folder_in(dir.path()));
    let (store, bytes) = (attempt.store.clone(), vec![7; BLOCK_BYTES]);
    let edit = |stream: &str| Edit { stream: stream.into(), keep: 0..0, append_bytes: bytes.len() as u64 };
    let mut writer = CutWriter::of_deposit(store.clone(), 0, edit("sent"), Caching::WriteThrough);
    writer.write(&bytes).unwrap();
    let mut plot = store.plot(0, &edit("plotted"), Caching::WriteThrough).unwrap();
    let file = std::fs::File::from(plot.file().unwrap().try_clone_to_owned().unwrap());
    file.write_all_at(&bytes, plot.free.start).unwrap();
    attempt.runner.tidy().unwrap();
    store.add_cut(store.epoch, writer.finish()).unwrap();
    plot.take(&store, 0, edit("plotted"), &[crc32fast::hash(&bytes)]).unwrap();
    let read = |stream| data_file::read_all(&store.locate_deposited(0, stream, 0..bytes.len() as u64).unwrap());
    ["sent", "plotted"].into_iter().all(|stream| read(stream).is_ok())
}

#[test]
fn bytes_that_are_still_arriving_are_not_freed() {
    assert!(tidy_beside_writers());
    ACTIVE.set(Some(Mutation::FreeBusyFiles));
    assert!(!tidy_beside_writers());
}

#[test]
fn a_rank_can_read_moved_bytes_from_a_file_that_it_has_open() {
    let dir = tempfile::tempdir().unwrap();
    let mut attempt = committed_attempt(&folder_in(dir.path()));
    attempt.deposit("record", 0, 8 * MIB);
    attempt.save(&[("record", 8 * MIB)]);
    let store = attempt.store.clone();
    let locate = || data_file::places(&store.locate_deposited(0, "record", 0..MIB).unwrap());
    let old = locate();
    let open = |path: &Vec<u8>| std::fs::File::open(str::from_utf8(path).unwrap()).unwrap();
    let files = Vec::from_iter(old.paths.iter().map(open));
    attempt.save(&[("record", MIB)]);
    // A deposit is not moved, so it keeps the file. And nothing moves out of a file that is still being filled.
    attempt.deposit("record", MIB, MIB);
    store.state().tiers.clear();
    attempt.runner.tidy().unwrap();
    assert_ne!(locate().paths, old.paths);
    for piece in old.pieces {
        let mut bytes = vec![0; piece.bytes as usize];
        files[piece.file as usize].read_exact_at(&mut bytes, piece.offset).unwrap();
        assert!(bytes.iter().all(|byte| *byte == 1));
    }
}

#[test]
fn a_backup_by_hard_links_keeps_its_bytes() {
    let (dir, backup) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (folder, copy) = (folder_in(dir.path()), folder_in(backup.path()));
    let mut attempt = committed_attempt(&folder);
    attempt.deposit("record", 0, 2 * MIB);
    attempt.save(&[("record", 2 * MIB)]);
    let save = Commit { epoch: attempt.record.epoch, safe_point: attempt.safe_point, round: 0, processes: RANKS };
    for name in folder.list().unwrap() {
        std::fs::hard_link(folder.path.join(&name), copy.path.join(&name)).unwrap();
    }
    attempt.save(&[("record", MIB)]);
    assert_eq!(Inventory::survey(&copy, save).parts.len(), RANKS as usize);
}

#[test]
fn a_block_that_was_begun_and_never_filled_does_not_take_the_guard_with_it() {
    let dir = tempfile::tempdir().unwrap();
    let mut attempt = committed_attempt(&folder_in(dir.path()));
    attempt.deposit("record", 0, 8 * MIB);
    attempt.save(&[("record", 8 * MIB)]);
    let data_file = attempt.store.locate(0, false, "record", 0..1).unwrap()[0].data_file.clone();
    data_file.reserve(4 * MIB as u32, 1);
    let file = Arc::downgrade(&data_file);
    drop(data_file);
    attempt.store.free(attempt.store.dead_ranges());
    let data_file = file.upgrade().unwrap();
    data_file.write_at(&[7], data_file.reserve(1, 1)).unwrap();
    assert!(!data_file.file.is_lost());
}
