//! The store on its own: long lives of large cuts, and files or shipments of any content.

mod holes;
mod parity;
mod pieces;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use fastrand::Rng;
use hashferry_control::{Caching, Cut, Edit};

use super::format::{Chain, Label};
use super::*;
use crate::bounds::{BLOCK_BYTES, TIDY_SLACK_BYTES};
use crate::simulation::{Content, Shelves, edit, restore};

const RANKS: u32 = 3;

fn folder_in(dir: &Path) -> Folder {
    RealDisk::make_folder(&Folder::path_of(dir, 0)).unwrap();
    Folder::new(Arc::new(RealDisk), dir, 0, [7; 32])
}

/// One attempt on one machine, led by hand.
struct Attempt {
    runner: JobRunner,
    store: Arc<Store>,
    record: Record,
    safe_point: u64,
}

impl Attempt {
    fn begin(folder: &Folder) -> Self {
        let (mut runner, _) = JobRunner::open(folder.clone(), 0, 1, Arc::default()).unwrap();
        let standing = runner.standing();
        let (epoch, commit) =
            (Epoch { counter: standing.promised + 1, id: 9 }, standing.record.and_then(|record| record.commit));
        let record = Record { epoch, commit, machines: 1, fingerprint: [0; 32] };
        let (lineage, newcomers) = Default::default();
        let adoption = Adoption {
            record,
            lineage,
            run: epoch,
            branch: None,
            parent_branch: None,
            fence: 0,
            rebuilt: 0,
            stake: Default::default(),
            recap: None,
            moves_fence: false,
            members: 1,
            whole_fence: 0,
            provisional: None,
            newcomers,
        };
        let survey = commit.map(|commit| Job::Survey {
            commit,
            save: None,
            absent: Vec::new(),
            looks_back: false,
            wants_recap: false,
        });
        for job in [Some(Job::Promise { founding: true, newest: None }), survey, Some(Job::Adopt(Arc::new(adoption)))]
            .into_iter()
            .flatten()
        {
            runner.execute(epoch, job).unwrap();
        }
        let Done::Opened(store) = runner.execute(epoch, Job::Open { processes: RANKS, save: None }).unwrap() else {
            unreachable!()
        };
        runner.execute(epoch, Job::Seal { ranks: (0..RANKS).collect() }).unwrap();
        Self { runner, store, record, safe_point: commit.map_or(0, |commit| commit.safe_point) }
    }

    fn commit(&mut self, contents: &mut [Content], cuts: u64, most_bytes: usize, rng: &mut Rng) -> Commit {
        let epoch = self.record.epoch;
        for _ in 0..cuts {
            self.safe_point += 1;
            for (rank, content) in (0..).zip(&mut *contents) {
                let (edits, bytes) = edit(content, rng, most_bytes);
                let cut = Cut { safe_point: self.safe_point, round: 0, edits, awaited: false, obeyed: 0 };
                let mut writer = CutWriter::new(self.store.clone(), rank, cut);
                bytes.chunks(rng.usize(most_bytes / 4..most_bytes)).for_each(|piece| writer.write(piece).unwrap());
                self.store.add_cut(epoch, writer.finish()).unwrap();
            }
        }
        self.commit_cuts()
    }

    /// Has every rank cut, adding one stream.
    fn write(&mut self, stream: &str, bytes: &[u8]) {
        self.write_all(&[(stream, bytes)]);
    }

    fn write_all(&mut self, streams: &[(&str, &[u8])]) {
        self.safe_point += 1;
        for rank in 0..RANKS {
            let edit = |(stream, bytes): &(&str, &[u8])| Edit {
                stream: (*stream).into(),
                keep: 0..0,
                append_bytes: bytes.len() as u64,
            };
            let edits = streams.iter().map(edit).collect();
            let cut = Cut { safe_point: self.safe_point, round: 0, edits, awaited: false, obeyed: 0 };
            let mut writer = CutWriter::new(self.store.clone(), rank, cut);
            streams.iter().for_each(|(_, bytes)| writer.write(bytes).unwrap());
            self.store.add_cut(self.record.epoch, writer.finish()).unwrap();
        }
    }

    fn settle_local_save(&mut self) {
        let save = Commit { epoch: self.record.epoch, safe_point: self.safe_point, round: 0, processes: RANKS };
        for job in [Job::Sync, Job::RecordSave(save, Default::default()), Job::SettleSave(save)] {
            self.runner.execute(save.epoch, job).unwrap();
        }
        self.runner.look_after().unwrap();
    }

    fn commit_cuts(&mut self) -> Commit {
        let epoch = self.record.epoch;
        let commit = Commit { epoch, safe_point: self.safe_point, round: 0, processes: RANKS };
        for job in [
            Job::Sync,
            Job::Record(Record { commit: Some(commit), ..self.record }, Default::default()),
            Job::Settle(commit),
        ] {
            self.runner.execute(epoch, job).unwrap();
        }
        self.runner.look_after().unwrap();
        commit
    }
}

#[test]
fn streams_read_back_and_garbage_stays_in_proportion() {
    for (seed, cuts, most_bytes) in [(1, 1, 3 * BLOCK_BYTES), (2, 10, 20_000), (3, 200, 200)] {
        let (dir, mut rng, mut contents) =
            (tempfile::tempdir().unwrap(), Rng::with_seed(seed), vec![Content::new(); RANKS as usize]);
        let folder = folder_in(dir.path());
        let mut most_live_bytes = 0;
        for _ in 0..3 {
            let mut attempt = Attempt::begin(&folder);
            assert!((0..RANKS).all(|rank| restore(&attempt.store, rank).unwrap() == contents[rank as usize]));
            for _ in 0..20 {
                attempt.commit(&mut contents, cuts, most_bytes, &mut rng);
                most_live_bytes =
                    most_live_bytes.max(contents.iter().flat_map(Content::values).map(Vec::len).sum::<usize>() as u64);
                let names = folder.list().unwrap();
                let bytes: u64 = names.iter().map(|name| folder.open(name, false).unwrap().bytes().unwrap()).sum();
                assert!(bytes < 3 * most_live_bytes + 12 * TIDY_SLACK_BYTES, "{bytes} bytes for {most_live_bytes}");
                assert!(names.len() < 100);
            }
        }
    }
}

#[test]
fn a_lasting_stream_is_neither_copied_nor_kept_among_garbage() {
    let (plan, pass) = (vec![1; 1 << 20], vec![2; 5 << 18]);
    for is_in_first_cut in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        let folder = folder_in(dir.path());
        let mut attempt = Attempt::begin(&folder);
        attempt.write_all(&[("plan", &plan[..]), ("pass", &pass[..])][..1 + usize::from(is_in_first_cut)]);
        attempt.commit_cuts();
        let plan_file = |attempt: &Attempt| attempt.store.locate(0, false, "plan", 0..1).unwrap()[0].data_file.id;
        let first_file = plan_file(&attempt);
        for cut in 0..6 {
            if cut % 2 == 1 {
                drop(attempt);
                attempt = Attempt::begin(&folder);
            }
            attempt.write("pass", &pass);
            attempt.commit_cuts();
            let names = folder.list().unwrap();
            let bytes: u64 = names.iter().map(|name| folder.open(name, false).unwrap().bytes().unwrap()).sum();
            assert!(bytes < attempt.store.live_bytes() + TIDY_SLACK_BYTES, "{bytes} bytes after cut {cut}");
            assert_eq!(plan_file(&attempt), first_file);
        }
    }
}

/// One attempt at `RANKS` goes on beside a commit at another P, whose ranks it has fetched into the files of its own cuts.
#[test]
fn a_file_that_the_old_commit_shares_with_a_provisional_one_outlives_that() {
    let (dir, other_dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (folder, other_folder) = (folder_in(dir.path()), folder_in(other_dir.path()));
    let mut other = Attempt::begin(&other_folder);
    other.write("old", b"the old commit");
    let fetched = Inventory::survey(&other_folder, other.commit_cuts());
    let old = Commit { epoch: Epoch::default(), safe_point: 1, round: 0, processes: 1 };
    let mut provisional = None;
    for counter in 1..=3 {
        let (epoch, (mut runner, _)) =
            (Epoch { counter, id: 9 }, JobRunner::open(folder.clone(), 0, 1, Arc::default()).unwrap());
        let record = Record { epoch, commit: Some(old), machines: 1, fingerprint: [0; 32] };
        let (lineage, newcomers) = Default::default();
        let adoption = Adoption {
            record,
            lineage,
            run: epoch,
            branch: None,
            parent_branch: None,
            fence: 0,
            rebuilt: 0,
            stake: Default::default(),
            recap: None,
            moves_fence: false,
            members: 1,
            whole_fence: 0,
            provisional: None,
            newcomers,
        };
        runner.execute(epoch, Job::Promise { founding: true, newest: None }).unwrap();
        let survey =
            Job::Survey { commit: old, save: provisional, absent: Vec::new(), looks_back: false, wants_recap: false };
        let Done::Surveyed(found) = runner.execute(epoch, survey).unwrap() else { unreachable!() };
        assert!(counter == 1 || found.parts.contains_key(&0), "{:?}", found.findings);
        drop(found);
        runner.execute(epoch, Job::Adopt(Arc::new(adoption))).unwrap();
        let Done::Opened(store) = runner
            .execute(
                epoch,
                Job::Open {
                    processes: RANKS,
                    save: provisional.map(|at| Resumed {
                        at,
                        ranks: (0..RANKS).collect(),
                        uncommitted: Vec::new(),
                        note: Default::default(),
                        whole_cover: None,
                        must_make_way: false,
                    }),
                },
            )
            .unwrap()
        else {
            unreachable!()
        };
        if counter == 1 {
            let (request, mut bytes) = (store.request(1, vec![0]), Vec::new());
            fetched.send(0, &request, &mut bytes).unwrap();
            store.fetch(1, &request, &mut &bytes[..]).unwrap();
        }
        runner.execute(epoch, Job::Seal { ranks: (0..RANKS).collect() }).unwrap();
        let mut attempt = Attempt { runner, store, record, safe_point: counter };
        attempt.write("new", b"a provisional one");
        let new = Commit { epoch, safe_point: attempt.safe_point, round: 0, processes: RANKS };
        for job in [Job::Sync, Job::RecordSave(new, Default::default()), Job::SettleSave(new)] {
            attempt.runner.execute(epoch, job).unwrap();
        }
        attempt.runner.tidy().unwrap();
        provisional = Some(new);
    }
}

fn data_bytes(folder: &Folder) -> u64 {
    let names = folder.list().unwrap().into_iter().filter(|name| name.starts_with("data-"));
    names.map(|name| folder.open(&name, false).unwrap().bytes().unwrap()).sum()
}

fn ship(shipment: Shipment, to: &Arc<Store>) {
    let mut bytes = Vec::new();
    shipment.send(&mut bytes, &mut Vec::new()).unwrap();
    to.add_cut(to.epoch, Shipment::receive(&mut &bytes[..], to, &mut Vec::new()).unwrap()).unwrap();
}

#[test]
fn deposits_and_local_saves_read_back_at_any_time_and_reach_both_copies_of_a_commit() {
    for (seed, most_bytes) in [(1, 2 * BLOCK_BYTES), (2, 5000), (3, 50)] {
        let (dirs, mut rng) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), Rng::with_seed(seed));
        let mut contents = vec![Content::new(); RANKS as usize];
        for _ in 0..4 {
            let mut attempts = dirs.each_ref().map(|dir| Attempt::begin(&folder_in(dir.path())));
            let stores = attempts.each_ref().map(|attempt| attempt.store.clone());
            for attempt in &mut attempts {
                assert!((0..RANKS).all(|rank| restore(&attempt.store, rank).unwrap() == contents[rank as usize]));
                attempt.write_all(&[]);
                attempt.commit_cuts();
            }
            let ([store, buddy], mut backlog) = (&stores, VecDeque::new());
            let mut shelves = vec![Shelves::default(); RANKS as usize];
            // The last deposits are never cut.
            for step in 1..=75 {
                let kind = if (1..=12).contains(&(step % 24)) { Kind::LocalSave } else { Kind::Cut };
                let safe_point = attempts[0].safe_point + 1;
                for ((rank, content), shelves) in (0..).zip(&mut contents).zip(&mut shelves) {
                    let shipment = if step % 4 > 0 {
                        shelves.deposit((store, rank), content, &mut rng, most_bytes).unwrap()
                    } else {
                        let (edits, bytes) = shelves.cut(content, &mut rng, most_bytes);
                        let cut = Cut { safe_point, round: 0, edits, awaited: false, obeyed: 0 };
                        let mut writer = CutWriter::of_kind(kind, store.clone(), rank, cut);
                        writer.write(&bytes).map(|()| writer.finish()).unwrap()
                    };
                    store.add_cut(store.epoch, shipment).unwrap();
                    backlog.extend((step % 4 == 0).then(|| store.second_copy(rank)));
                    shelves.check(store, rank, &mut rng).unwrap();
                    (rng.u8(..3) == 0).then(|| backlog.pop_front().map(|shipment| ship(shipment, buddy)));
                }
                attempts.iter_mut().for_each(|attempt| attempt.safe_point = safe_point);
                if step % 4 == 0 && kind == Kind::LocalSave && rng.bool() {
                    backlog.drain(..).for_each(|shipment| ship(shipment, buddy));
                    attempts.iter_mut().for_each(Attempt::settle_local_save);
                } else if step % 24 == 0 {
                    backlog.drain(..).for_each(|shipment| ship(shipment, buddy));
                    attempts.iter_mut().for_each(|attempt| _ = attempt.commit_cuts());
                }
            }
        }
    }
}

#[test]
fn deposits_are_written_once_and_give_their_disk_back_when_no_commit_needs_them() {
    const BYTES: u64 = 1 << 20;
    let dir = tempfile::tempdir().unwrap();
    let folder = folder_in(dir.path());
    let mut attempt = Attempt::begin(&folder);
    let store = attempt.store.clone();
    let mut edit = |safe_point, kept_bytes, append_bytes| {
        for rank in 0..RANKS {
            let edits = vec![Edit { stream: "shelf".into(), keep: 0..kept_bytes, append_bytes }];
            let kind = if safe_point == 0 { Kind::Deposit(Caching::WriteThrough) } else { Kind::Cut };
            let cut = Cut { safe_point, round: 0, edits, awaited: false, obeyed: 0 };
            let mut writer = CutWriter::of_kind(kind, store.clone(), rank, cut);
            let shipment = writer.write(&vec![1; append_bytes as usize]).map(|()| writer.finish()).unwrap();
            store.add_cut(store.epoch, shipment).unwrap();
        }
        if safe_point > 0 {
            attempt.safe_point = safe_point;
            attempt.commit_cuts();
        }
        attempt.runner.look_after().unwrap();
        [data_bytes(&folder), store.uncopied_bytes()].map(|bytes| bytes / BYTES / u64::from(RANKS))
    };
    assert_eq!([edit(0, 0, BYTES), edit(0, 0, 0)], [[1, 1], [0, 0]]);
    assert_eq!([edit(0, 0, BYTES), edit(1, BYTES, 0), edit(0, 0, 0), edit(2, 0, 0)], [[1, 1], [1, 0], [1, 0], [0, 0]]);
    // The last bytes to go are too few to count as garbage.
    assert_eq!([edit(0, 0, BYTES), edit(3, 10, 0), edit(4, 0, 0)], [[1, 1], [1, 0], [0, 0]]);
}

#[test]
fn local_saves_free_each_other_and_the_next_commit_copies_only_what_is_left_of_them() {
    const BYTES: u64 = 1 << 20;
    let dir = tempfile::tempdir().unwrap();
    let folder = folder_in(dir.path());
    let (mut attempt, bytes) = (Attempt::begin(&folder), vec![1; 5 * BYTES as usize]);
    attempt.write_all(&[("kept", &bytes[..BYTES as usize]), ("rewritten", &bytes)]);
    attempt.commit_cuts();
    let store = attempt.store.clone();
    for (number, kind) in (0..).zip([Kind::LocalSave; 8].into_iter().chain([Kind::Cut])) {
        assert_eq!(store.uncopied_bytes(), number * BYTES * u64::from(RANKS));
        attempt.safe_point += 1;
        for rank in 0..RANKS {
            let edits = vec![
                Edit { stream: "appended".into(), keep: 0..number * BYTES, append_bytes: BYTES },
                Edit { stream: "rewritten".into(), keep: 0..0, append_bytes: 4 * BYTES },
            ];
            let cut = Cut { safe_point: attempt.safe_point, round: 0, edits, awaited: false, obeyed: 0 };
            let mut writer = CutWriter::of_kind(kind, store.clone(), rank, cut);
            store.add_cut(store.epoch, writer.write(&bytes).map(|()| writer.finish()).unwrap()).unwrap();
        }
        assert_eq!(store.second_copy(0).bytes(), if kind == Kind::Cut { 13 * BYTES } else { 0 });
        (kind == Kind::LocalSave).then(|| attempt.settle_local_save());
    }
    // The commit has 6, the last save 12, and the cut 5. All cuts together had 51.
    assert!(data_bytes(&folder) <= 28 * BYTES * u64::from(RANKS));
}

#[test]
fn what_a_rank_has_written_to_its_plot_is_synced_only_once_a_cut_needs_it() {
    let dir = tempfile::tempdir().unwrap();
    let (folder, bytes) = (folder_in(dir.path()), Vec::from_iter((0..300_000_u32).map(|at| (at % 251) as u8)));
    let mut attempt = Attempt::begin(&folder);
    let (store, len) = (attempt.store.clone(), bytes.len() as u64);
    let edit = |kept, append_bytes| Edit { stream: "shelf".into(), keep: 0..kept, append_bytes };
    let checksums = Vec::from_iter(bytes.chunks(BLOCK_BYTES).map(crc32fast::hash));
    for rank in 0..RANKS {
        let mut plot = store.plot(rank, &edit(0, 2 * len - 1), Caching::WriteBack).unwrap();
        assert_eq!(rustix::io::pwrite(plot.file().unwrap(), &bytes, plot.free.start), Ok(bytes.len()));
        assert!(plot.take(&store, rank, edit(0, len), &checksums[1..]).is_err());
        plot.take(&store, rank, edit(0, len), &checksums).unwrap();
        assert!(plot.take(&store, rank, edit(len, len), &checksums).is_err());
    }
    let needs_sync = || store.locate_deposited(0, "shelf", 0..1).unwrap()[0].data_file.needs_sync();
    assert!(!needs_sync());
    for rank in 0..RANKS {
        let cut = Cut { safe_point: 1, round: 0, edits: vec![edit(len, 0)], awaited: false, obeyed: 0 };
        store.add_cut(store.epoch, CutWriter::new(store.clone(), rank, cut).finish()).unwrap();
    }
    assert!(needs_sync());
    attempt.safe_point = 1;
    attempt.commit_cuts();
    assert!(!needs_sync());
    let store = Attempt::begin(&folder).store;
    assert!((0..RANKS).all(|rank| restore(&store, rank).unwrap()["shelf"] == bytes));
}

#[test]
fn deposits_and_cuts_of_any_shape_are_refused_or_leave_streams_of_their_length() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(6));
    let (folder, mut taken) = (Folder::new(Arc::new(NoDisk), dir.path(), 0, [7; 32]), 0);
    for _ in 0..3000 {
        let store = Attempt::begin(&folder).store;
        for safe_point in 1..20 {
            let edit = |_| Edit {
                stream: rng.u8(..2).to_string(),
                keep: rng.u64(..9) / 8..rng.u64(..9).saturating_sub(4),
                append_bytes: rng.u64(..9),
            };
            let edits: Vec<_> = (0..1 + safe_point % 3 / 2).map(edit).collect();
            let cut = Cut { safe_point, round: 0, edits: edits.clone(), awaited: false, obeyed: 0 };
            let bytes = [
                hashferry_control::wire::encode(&(0u32, cut, [0u8, 1, 1, 1, 9][rng.usize(..5)], Caching::WriteThrough)),
                vec![1; 16],
            ]
            .concat();
            let shipment = Shipment::receive(&mut &bytes[..], &store, &mut Vec::new());
            if shipment.and_then(|shipment| store.add_cut(store.epoch, shipment)).is_err() {
                break;
            }
            for edits in edits.chunk_by(|a, b| a.stream == b.stream) {
                let bytes = edits.iter().map(|edit| edit.keep.end - edit.keep.start + edit.append_bytes).sum();
                let has = |bytes| store.locate_deposited(0, &edits[0].stream, 0..bytes).is_some();
                assert!(has(bytes) && !has(bytes + 1), "{edits:?}");
            }
            taken += 1;
        }
    }
    assert!(taken > 1000, "{taken}");
}

#[test]
fn a_damaged_file_never_yields_wrong_bytes() {
    let (dir, mut rng, mut contents) =
        (tempfile::tempdir().unwrap(), Rng::with_seed(4), vec![Content::new(); RANKS as usize]);
    let folder = folder_in(dir.path());
    let commit = Attempt::begin(&folder).commit(&mut contents, 5, 100, &mut rng);
    let (mut names, ledger) = (folder.list().unwrap(), Ledger::read(&folder, &mut Vec::new()).unwrap());
    names.retain(|name| folder.path.join(name).metadata().unwrap().len() > 0);
    names.sort();
    for _ in 0..3000 {
        let path = folder.path.join(rng.choice(&names).unwrap());
        let good = std::fs::read(&path).unwrap();
        let (mut bad, place, is_flip) = (good.clone(), rng.usize(..good.len()), rng.bool());
        match (is_flip, rng.bool()) {
            (true, _) => bad[place] ^= 1 << rng.u8(..8),
            (false, true) => bad.truncate(place),
            (false, false) => rng.fill(&mut bad[place..]),
        }
        std::fs::write(&path, bad).unwrap();
        let read = Ledger::read(&folder, &mut Vec::new()).unwrap();
        assert!(read == ledger || !is_flip, "one flipped bit must not take the ledger back");
        for (rank, streams) in Inventory::survey(&folder, commit).parts {
            let bytes = |extents: Vec<Extent>| {
                extents.iter().flat_map(|extent| extent.read(&mut Vec::new()).unwrap().to_vec()).collect()
            };
            assert!(
                streams
                    .into_iter()
                    .map(|(name, extents)| (name.to_string(), bytes(extents.into())))
                    .collect::<Content>()
                    == contents[rank as usize]
            );
        }
        std::fs::write(&path, good).unwrap();
    }
}

#[test]
fn a_shipment_that_is_cut_short_is_refused() {
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(5));
    let folder = folder_in(dir.path());
    let mut attempt = Attempt::begin(&folder);
    let commit = attempt.commit(&mut vec![Content::new(); RANKS as usize], 3, 40, &mut rng);
    let mut good = Vec::new();
    Shipment::whole(1, &Inventory::survey(&folder, commit).parts[&1]).send(&mut good, &mut Vec::new()).unwrap();
    let is_taken = |bytes: &[u8]| Shipment::receive(&mut &*bytes, &attempt.store, &mut Vec::new()).is_ok();
    assert!(is_taken(&good));
    assert!((0..good.len()).all(|bytes| !is_taken(&good[..bytes])));
}

#[test]
fn a_ledger_refuses_older_epochs_after_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let folder = folder_in(dir.path());
    let old = Attempt::begin(&folder).record;
    let new = Attempt::begin(&folder).record;
    let (mut runner, _) = JobRunner::open(folder, 0, 1, Arc::default()).unwrap();
    let rival = Epoch { id: 10, ..new.epoch };
    for (epoch, job) in [
        (old.epoch, Job::Promise { founding: false, newest: None }),
        (rival, Job::Promise { founding: false, newest: None }),
        (old.epoch, Job::Record(old, Default::default())),
    ] {
        assert!(matches!(runner.execute(epoch, job), Ok(Done::Refused)));
    }
}

#[test]
fn a_later_format_is_refused_by_its_number() {
    let dir = tempfile::tempdir().unwrap();
    let (folder, mut bytes) = (folder_in(dir.path()), Vec::new());
    Chain::default().push(&mut bytes, &Label { version: 99, ..Label::new([7; 32], Epoch::default()) });
    std::fs::write(folder.path.join("ledger"), bytes).unwrap();
    assert!(Ledger::read(&folder, &mut Vec::new()).unwrap_err().to_string().contains("format version 99"));
}

fn data_files(folder: &Folder) -> Vec<u64> {
    let names = folder.list().unwrap().into_iter().filter(|name| name.starts_with("data-"));
    names.map(|name| folder.path.join(name).metadata().unwrap().len()).collect()
}

#[test]
fn many_short_attempts_leave_few_files() {
    let (dir, mut streams) = (tempfile::tempdir().unwrap(), Content::new());
    let folder = folder_in(dir.path());
    for launch in 0..150 {
        let mut attempt = Attempt::begin(&folder);
        assert!(restore(&attempt.store, 0).unwrap() == streams);
        let (stream, bytes) = (format!("layer {launch}"), vec![launch; 100]);
        attempt.write(&stream, &bytes);
        attempt.commit_cuts();
        streams.insert(stream, bytes);
        assert!(data_files(&folder).len() < 80);
    }
}

#[test]
fn many_files_of_deposits_make_no_tidy_up_copy_a_commit() {
    let dir = tempfile::tempdir().unwrap();
    let mut attempt = Attempt::begin(&folder_in(dir.path()));
    attempt.write("table", &[1; 100 << 10]);
    attempt.commit_cuts();
    let mut attempt = Attempt::begin(&folder_in(dir.path()));
    let store = attempt.store.clone();
    for stream in 0..60 {
        let edit = Edit { stream: stream.to_string(), keep: 0..0, append_bytes: 300 << 10 };
        let mut writer = CutWriter::of_deposit(store.clone(), 0, edit, Caching::WriteBack);
        store.add_cut(store.epoch, writer.write(&[2; 300 << 10]).map(|()| writer.finish()).unwrap()).unwrap();
    }
    let file = || store.locate(0, false, "table", 0..1).unwrap()[0].data_file.id;
    let before = file();
    attempt.runner.tidy().unwrap();
    assert_eq!(file(), before);
}

#[test]
fn what_no_index_names_is_freed_before_an_attempt_writes() {
    let dir = tempfile::tempdir().unwrap();
    let folder = folder_in(dir.path());
    let mut attempt = Attempt::begin(&folder);
    attempt.write("kept", &[1; 100]);
    attempt.commit_cuts();
    // One cut lies at the end of the commit's own file, and one in a file apart.
    attempt.write("lost", &[2; 300 << 10]);
    attempt.write("lost too", &[3; 600 << 10]);
    drop(attempt);
    let linked = dir.path().join("backup");
    std::fs::hard_link(folder.path.join("data-1-1"), &linked).unwrap();
    let linked_bytes = linked.metadata().unwrap().len();
    Attempt::begin(&folder);
    assert_eq!(data_files(&folder), [linked_bytes]);
    std::fs::remove_file(linked).unwrap();
    assert_eq!(restore(&Attempt::begin(&folder).store, 0).unwrap()["kept"], [1; 100]);
    assert!(data_files(&folder)[0] < 1000);
}

/// Makes files as the operating system does, but only once the test lets it.
struct SlowToCreate(std::sync::Barrier);

impl Disk for SlowToCreate {
    fn create_new(&self, path: &Path) -> std::io::Result<Box<dyn DiskFile>> {
        self.0.wait();
        self.0.wait();
        RealDisk.create_new(path)
    }

    fn list(&self, folder: &Path) -> std::io::Result<Vec<String>> {
        RealDisk.list(folder)
    }

    fn create(&self, path: &Path) -> std::io::Result<Box<dyn DiskFile>> {
        RealDisk.create(path)
    }

    fn open(&self, path: &Path, writable: bool) -> std::io::Result<Box<dyn DiskFile>> {
        RealDisk.open(path, writable)
    }

    fn rename(&self, from: &Path, to: &Path) -> std::io::Result<()> {
        RealDisk.rename(from, to)
    }

    fn remove(&self, path: &Path) -> std::io::Result<()> {
        RealDisk.remove(path)
    }

    fn sync_folder(&self, _: &Path) -> std::io::Result<()> {
        Ok(())
    }

    fn sync_parents(&self, _: &Path) -> std::io::Result<()> {
        Ok(())
    }
}

#[test]
fn the_store_answers_while_a_new_file_hangs() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Arc::new(SlowToCreate(std::sync::Barrier::new(2))));
    folder_in(dir.path());
    let store = Attempt::begin(&Folder::new(disk.clone(), dir.path(), 0, [7; 32])).store;
    let (answer, answered) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        scope.spawn(|| store.reserve(super::tiers::Tier::Moved, 1, 1).unwrap());
        disk.0.wait();
        scope.spawn(|| answer.send(store.live_bytes()));
        let has_answered = answered.recv_timeout(std::time::Duration::from_secs(60)).is_ok();
        disk.0.wait();
        assert!(has_answered);
    });
}

#[test]
fn a_sweep_keeps_what_an_index_that_is_away_or_garbled_may_name() {
    let dir = tempfile::tempdir().unwrap();
    let folder = folder_in(dir.path());
    let (mut attempt, index) = (Attempt::begin(&folder), folder.path.join("index"));
    attempt.write("kept", &[1; 1 << 19]);
    let commit = attempt.commit_cuts();
    attempt.write("unsynced", &[2; 1 << 19]);
    drop(attempt);
    let whole = std::fs::read(&index).unwrap();
    let data_bytes = || -> u64 {
        let names = folder.list().unwrap().into_iter().filter(|name| name.starts_with("data-"));
        names.map(|name| folder.open(&name, false).unwrap().bytes().unwrap()).sum()
    };
    let (before, mut garbled) = (data_bytes(), whole.clone());
    *garbled.last_mut().unwrap() ^= 1;
    std::fs::write(&index, garbled).and_then(|()| sweep(&folder)).unwrap();
    std::fs::remove_file(&index).and_then(|()| sweep(&folder)).unwrap();
    assert_eq!(data_bytes(), before);

    // As a full disk leaves it.
    std::fs::write(&index, [&whole[..], &[99, 0, 0, 0], &[5; 20]].concat()).and_then(|()| sweep(&folder)).unwrap();
    assert!(data_bytes() < before && Inventory::survey(&folder, commit).parts.len() == RANKS as usize);
}

#[test]
fn only_the_oldest_uncommitted_cut_brings_a_commit_nearer() {
    let dir = tempfile::tempdir().unwrap();
    let mut attempt = Attempt::begin(&folder_in(dir.path()));
    let edit = Edit { stream: "record".into(), keep: 0..0, append_bytes: 3 };
    CutWriter::of_deposit(attempt.store.clone(), 0, edit, Caching::WriteBack).write(b"abc").unwrap();
    assert_eq!(attempt.store.commit_progress(), 0);
    attempt.write("first", b"1");
    let progress = attempt.store.commit_progress();
    attempt.write("second", b"2");
    assert!(progress > 0 && attempt.store.commit_progress() == progress);
}

/// Whether the first look at a file notices that it was cut to this length between two writes.
fn is_early_cut_noticed(bytes: u64) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let mut attempt = Attempt::begin(&folder_in(dir.path()));
    attempt.write("first", &[1; 1000]);
    for data_file in attempt.store.data_files() {
        data_file.file.shorten(bytes).unwrap();
        data_file.write_at(b"more", data_file.reserve(4, 1)).unwrap();
    }
    attempt.runner.check_files().is_err_and(|error| error.to_string().contains("cut short"))
}

#[test]
fn a_cut_within_the_bytes_since_the_last_look_is_noticed() {
    let unseen: Vec<_> = (0..1000).step_by(37).filter(|bytes| !is_early_cut_noticed(*bytes)).collect();
    assert_eq!(unseen, [0u64; 0], "these holes go unseen");
}

#[test]
fn so_is_one_that_a_ranks_own_write_hides() {
    for is_cut_before_the_plot in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        let mut attempt = Attempt::begin(&folder_in(dir.path()));
        let edit = |start| Edit { stream: "record".into(), keep: 0..start, append_bytes: 1000 };
        CutWriter::of_deposit(attempt.store.clone(), 0, edit(0), Caching::WriteBack).write(&[1; 1000]).unwrap();
        let cut = || attempt.store.data_files().iter().for_each(|data_file| data_file.file.shorten(500).unwrap());
        is_cut_before_the_plot.then(cut);
        let plot = attempt.store.plot(0, &edit(1000), Caching::WriteBack).unwrap();
        (!is_cut_before_the_plot).then(cut);
        // A temporary folder on a network disk gives no plots.
        let Some(file) = plot.file() else { return };
        rustix::io::pwrite(file, &[2; 1000], plot.free.start).unwrap();
        assert!(attempt.runner.check_files().unwrap_err().to_string().contains("cut short"));
    }
}

#[test]
fn so_is_one_between_two_writes_to_an_index() {
    let dir = tempfile::tempdir().unwrap();
    let entry = || std::iter::once(crate::index::Entry::whole(0, None, true, &Default::default()));
    let mut index = crate::index::IndexWriter::replace(&folder_in(dir.path()), Epoch::default(), entry()).unwrap();
    index.file.look_for_loss().unwrap();
    let looked_at_bytes = index.file.bytes().unwrap();
    index.append(entry()).and_then(|()| index.file.shorten(looked_at_bytes)).unwrap();
    index.append(entry()).and_then(|()| index.file.look_for_loss()).unwrap();
    assert!(index.file.is_lost());
}

#[test]
fn a_file_that_was_cut_short_is_noticed_though_it_has_grown_again() {
    let dir = tempfile::tempdir().unwrap();
    let mut attempt = Attempt::begin(&folder_in(dir.path()));
    attempt.write("first", &[1; 1000]);
    attempt.commit_cuts();
    let data_file = attempt.store.locate(0, false, "first", 0..1).unwrap()[0].data_file.clone();
    data_file.file.shorten(500).unwrap();
    data_file.write_at(b"more", data_file.reserve(4, 1)).unwrap();
    assert!(attempt.runner.check_files().unwrap_err().to_string().contains("cut short"));
}

/// An only copy that has committed one stream, and has voted for a cut that replaces it from another file.
struct Voted {
    attempt: Attempt,
    old: Arc<data_file::DataFile>,
    new: Arc<data_file::DataFile>,
}

impl Voted {
    fn new(dir: &Path, awaited: bool) -> Self {
        let mut attempt = Attempt::begin(&folder_in(dir));
        attempt.store.mend_losses();
        attempt.write("table", &[1; 1000]);
        attempt.commit_cuts();
        attempt.store.leave_tiers();
        for rank in 0..RANKS {
            let cut = Cut { safe_point: 2, round: 0, edits: Self::edits(), awaited, obeyed: 0 };
            Self::add(&attempt, CutWriter::new(attempt.store.clone(), rank, cut));
        }
        attempt.runner.execute(attempt.record.epoch, Job::Sync).unwrap();
        let [old, new] = [0, 1].map(|cuts| attempt.store.state().parts[&0].after(cuts)["table"][0].data_file.clone());
        assert_ne!(old.id, new.id);
        Self { attempt, old, new }
    }

    fn edits() -> Vec<Edit> {
        vec![Edit { stream: "table".into(), keep: 0..0, append_bytes: 1000 }]
    }

    fn add(attempt: &Attempt, mut writer: CutWriter) {
        writer.write(&[2; 1000]).unwrap();
        attempt.store.add_cut(attempt.record.epoch, writer.finish()).unwrap();
    }

    fn record(&mut self) -> std::io::Result<Done> {
        let Attempt { runner, record, .. } = &mut self.attempt;
        let commit = Some(Commit { epoch: record.epoch, safe_point: 2, round: 0, processes: RANKS });
        runner.execute(record.epoch, Job::Record(Record { commit, ..*record }, Default::default()))
    }
}

/// What a new launch finds in the last rank.
fn resumed_table(dir: &Path) -> Vec<u8> {
    let extents = Attempt::begin(&folder_in(dir)).store.locate(RANKS - 1, false, "table", 0..1000).unwrap();
    data_file::read_all(&extents).unwrap()
}

#[test]
fn a_record_waits_for_ranks_to_mend_what_was_lost_since_the_vote() {
    let dir = tempfile::tempdir().unwrap();
    let mut voted = Voted::new(dir.path(), true);
    voted.new.file.shorten(10).unwrap();
    for rank in 0..RANKS {
        let held_votes = voted.attempt.store.held_votes();
        assert!(matches!(voted.record(), Ok(Done::Withheld)));
        assert!(voted.attempt.store.held_votes() > held_votes, "the ranks are not asked");
        Voted::add(&voted.attempt, CutWriter::of_mend(voted.attempt.store.clone(), rank, Voted::edits()));
    }
    assert!(matches!(voted.record(), Ok(Done::Recorded(2))));
    assert_eq!(resumed_table(dir.path()), [2; 1000]);
}

#[test]
fn if_they_have_gone_on_it_replaces_no_whole_commit() {
    let dir = tempfile::tempdir().unwrap();
    let mut voted = Voted::new(dir.path(), false);
    voted.new.file.shorten(10).unwrap();
    assert!(voted.record().is_err_and(|error| error.to_string().contains("cut short")));
    assert_eq!(resumed_table(dir.path()), [1; 1000]);
}

#[test]
fn and_is_not_reported_if_it_replaces_a_damaged_one() {
    let dir = tempfile::tempdir().unwrap();
    let mut voted = Voted::new(dir.path(), false);
    [&voted.old, &voted.new].into_iter().for_each(|data_file| data_file.file.shorten(10).unwrap());
    assert!(matches!(voted.record(), Ok(Done::RecordedDamaged(2))));
}

#[test]
fn a_look_judges_the_commit_in_the_ledger_even_before_that_is_settled() {
    for is_new_lost in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        let mut voted = Voted::new(dir.path(), false);
        assert!(matches!(voted.record(), Ok(Done::Recorded(2))));
        if is_new_lost { &voted.new } else { &voted.old }.file.shorten(10).unwrap();
        assert_eq!(voted.attempt.store.is_commit_whole().unwrap(), !is_new_lost);
    }
}

/// Brings a stock up to date with all ranks, over a connection that breaks after so many bytes.
fn stock_up(stock: &Arc<Stock>, (source, life): (&Attempt, u64), most_bytes: usize) -> std::io::Result<u64> {
    let (pass, mut bytes) = (stock.begin_pass(source.record.epoch), Vec::new());
    pass.make_room(|_| true)?;
    source.store.offer(life, &pass.request(1, (0..RANKS).collect())?, &mut bytes)?;
    pass.receive(1, &mut &bytes[..most_bytes.min(bytes.len())], u64::MAX)
}

fn bytes_in(folder: &Folder) -> u64 {
    folder.list().unwrap().iter().map(|name| folder.open(name, false).unwrap().bytes().unwrap()).sum()
}

#[test]
fn a_stock_follows_a_running_store_in_bounded_room_and_spares_the_fetch_its_bytes() {
    for (seed, life_at_the_fetch) in [(1, 5), (2, 5), (3, 6)] {
        let (dir, other_dir, mut rng) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), Rng::with_seed(seed));
        let (folder, other_folder) = (folder_in(dir.path()), folder_in(other_dir.path()));
        let (mut source, mut contents) = (Attempt::begin(&other_folder), vec![Content::new(); RANKS as usize]);
        folder.create("stock-1").unwrap().write_at(b"of a process that was killed", 0).unwrap();
        let (mut runner, _) = JobRunner::open(folder.clone(), 0, 1, Arc::default()).unwrap();
        for _ in 0..40 {
            source.commit(&mut contents, 1, 2 * BLOCK_BYTES, &mut rng);
            source.runner.look_after().unwrap();
            let _ = stock_up(&runner.stock, (&source, 5), rng.usize(..8 * BLOCK_BYTES));
            stock_up(&runner.stock, (&source, 5), usize::MAX).unwrap();
            assert!(bytes_in(&folder) < 3 * source.store.live_bytes() + (4 << 20), "{}", bytes_in(&folder));
        }
        let commit = source.commit(&mut contents, 1, 100, &mut rng);
        let open = Job::Open { processes: RANKS, save: None };
        let Done::Opened(store) = runner.execute(Epoch { counter: 2, id: 9 }, open).unwrap() else { unreachable!() };
        let (request, mut bytes) = (store.request(1, (0..RANKS).collect()), Vec::new());
        Inventory::survey(&other_folder, commit).send(life_at_the_fetch, &request, &mut bytes).unwrap();
        store.fetch(1, &request, &mut &bytes[..]).unwrap();
        // Another agent may have other bytes in the same places.
        assert_eq!(bytes.len() < BLOCK_BYTES, life_at_the_fetch == 5, "{} bytes", bytes.len());
        for (rank, content) in (0..).zip(&contents) {
            let streams = store.state().origin[&rank].clone();
            assert!(
                streams
                    .into_iter()
                    .map(|(name, it)| (name.to_string(), data_file::read_all(&it).unwrap()))
                    .eq(content.clone())
            );
        }
        assert!(folder.list().unwrap().iter().all(|name| !name.starts_with("stock-")));
    }
}

#[test]
fn a_stock_takes_no_block_that_has_changed_on_its_way_and_no_more_than_its_room() {
    let (dir, other_dir, mut rng) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let (folder, mut source) = (folder_in(dir.path()), Attempt::begin(&folder_in(other_dir.path())));
    source.commit(&mut vec![Content::new(); RANKS as usize], 2, 30, &mut rng);
    let (stock, mut good) = (Stock::new(folder.clone(), Arc::default()), Vec::new());
    let pass = stock.begin_pass(source.record.epoch);
    source.store.offer(5, &pass.request(1, vec![0]).unwrap(), &mut good).unwrap();
    assert!(is_full(&pass.receive(1, &mut &good[..], 1).unwrap_err()) && bytes_in(&folder) == 0);
    for place in 0..good.len() {
        let mut bad = good.clone();
        bad[place] ^= 1 << rng.u8(..8);
        let _ = pass.receive(1, &mut &bad[..], u64::MAX);
    }
    let (_, held) = stock.hand_over(Epoch::default());
    assert!(!held[&1].blocks.is_empty() && held[&1].blocks.values().all(|it| it.read(&mut Vec::new()).is_ok()));
    assert!(pass.receive(1, &mut &good[..], u64::MAX).is_err(), "a pass must end at the hand-over");
}
