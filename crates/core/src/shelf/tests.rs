use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::direct::DirectReads;
use super::stock::Fetched;
use super::*;
use crate::{Error, World, local};

const MIB: u64 = 1 << 20;

fn world(memory_bytes: u64, folder: Option<&Path>) -> World {
    let options = local::Options { memory_bytes: Some(memory_bytes), ..Default::default() };
    let mut world = local::worlds(1, options).unwrap().remove(0);
    folder.iter().for_each(|folder| local::give_disk(&mut world, folder));
    world
}

fn string(number: usize, bytes: usize) -> Vec<u8> {
    (0..bytes).map(|at| (at % 251 + number) as u8).collect()
}

/// Four MiB, in 400 strings.
fn filled(world: &World, shelving: Shelving) -> Result<Shelf> {
    let mut shelf = Shelf::new(world, "the test's strings", shelving);
    for number in 0..400 {
        shelf.open().extend_from_slice(&string(number, 10_486))?;
        shelf.seal()?;
    }
    shelf.close().map(|()| shelf)
}

fn read_all(shelf: &Shelf) -> Result<()> {
    let mut reader = shelf.reader()?;
    for number in (0..shelf.len()).rev() {
        assert!(reader.get(number..number + 1, number.saturating_sub(1)..number)? == string(number, 10_486));
    }
    Ok(())
}

#[test]
fn a_renewed_shelf_writes_to_its_old_pages_and_gives_up_those_that_are_needed() {
    let folder = tempfile::tempdir().unwrap();
    let world = world(64 * MIB, Some(folder.path()));
    let (mut shelf, budget) = (filled(&world, Shelving::MemoryIfRoom).unwrap(), world.budget());
    let full_bytes = budget.borrowed_bytes();
    shelf.renew(&world, Shelving::MemoryIfRoom);
    assert!(shelf.is_empty() && budget.borrowed_bytes() == full_bytes && full_bytes >= 4 * MIB);
    for number in 0..200 {
        shelf.open().extend_from_slice(&string(number, 10_486)).and_then(|()| shelf.seal()).unwrap();
    }
    shelf.close().unwrap();
    assert!(budget.borrowed_bytes() <= full_bytes);
    read_all(&shelf).unwrap();
    let all = budget.reserve(63 * MIB).unwrap();
    assert_eq!(budget.borrowed_bytes(), 0);
    drop(all);
    read_all(&shelf).unwrap();
}

/// The one file that this process has open in a folder.
fn nameless_file(folder: &Path) -> Option<File> {
    let links = fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    let mut links = links.filter(|link| fs::read_link(link).is_ok_and(|path| path.starts_with(folder)));
    links.next().map(|link| OpenOptions::new().read(true).write(true).open(link).unwrap())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(43), cases: 48, ..Default::default() })]

    /// Each turn seals strings of some lengths, keeps some of all, and may close the shelf and read it.
    #[test]
    fn it_gives_back_what_was_sealed_and_not_cut_off(
        turns in vec((vec(prop_oneof![0..3usize, 0..9000usize, 0..90_000usize], 0..12), 0..30usize, any::<bool>()), 1..6),
        memory_bytes in prop_oneof![Just(None), (MIB / 2..2 * MIB).prop_map(Some)],
        shelving in prop_oneof![Just(Shelving::Disk), Just(Shelving::MemoryIfRoom)],
    ) {
        let folder = tempfile::tempdir().unwrap();
        let world = world(memory_bytes.unwrap_or(u64::MAX), memory_bytes.map(|_| folder.path()));
        let (mut shelf, mut model) = (Shelf::new(&world, "strings", shelving), Vec::new());
        for (turn, (lengths, kept, reads)) in turns.into_iter().enumerate() {
            for length in lengths {
                model.push(string(model.len() + turn, length));
                shelf.open().extend_from_slice(model.last().unwrap()).unwrap();
                shelf.seal().unwrap();
            }
            shelf.open().push(9).unwrap();
            shelf.truncate(kept);
            model.truncate(kept);
            let (mut copy, half) = (Buffer::new(&crate::Budget::unlimited()), model.len() / 2);
            shelf.copy_from(model[..half].concat().len() as u64, &mut |piece| copy.extend_from_slice(piece)).unwrap();
            prop_assert!(copy[..] == model[half..].concat());
            if reads {
                shelf.close().unwrap();
                let mut reader = shelf.reader().unwrap();
                reader.start(0..shelf.len(), 0..0);
                for string in model.iter().filter(|string| !string.is_empty()) {
                    prop_assert!(reader.take(std::mem::take).unwrap() == Some(string));
                }
                prop_assert!(reader.take(std::mem::take).unwrap().is_none());
            }
        }
        drop(shelf);
        prop_assert_eq!((world.budget().shelved_bytes(), world.budget().borrowed_bytes()), (0, 0));
    }

    /// A call is its kind, a length, and a place among the arrays.
    #[test]
    fn a_solvers_shelf_takes_its_calls_in_any_order(
        calls in vec((0..16, prop_oneof![0..3usize, 0..9000usize, 0..200_000usize], any::<prop::sample::Index>()), 1..200),
        memory_bytes in prop_oneof![Just(None), (MIB..2 * MIB).prop_map(Some)],
    ) {
        let folder = tempfile::tempdir().unwrap();
        let world = world(memory_bytes.unwrap_or(u64::MAX), memory_bytes.map(|_| folder.path()));
        let (mut shelf, mut model) = (SolverShelf::new(&world, "u8"), Vec::new());
        for (turn, (kind, length, place)) in calls.into_iter().enumerate() {
            let place = place.index(model.len() + 1);
            let numbers = match kind {
                0 => Vec::from_iter(0..place),
                1 => Vec::from_iter((place..model.len()).rev()),
                2..5 => Vec::from_iter((place..model.len()).take(1)),
                5 => {
                    model.truncate(place.max(model.len().saturating_sub(4)));
                    shelf.truncate(model.len()).unwrap();
                    Vec::new()
                }
                _ => {
                    model.push(string(turn, length));
                    shelf.append(model.last().unwrap()).unwrap();
                    Vec::new()
                }
            };
            for number in numbers {
                let mut array = vec![0; shelf.bytes_of(number).unwrap()];
                shelf.read(number, &mut array).unwrap();
                prop_assert!(array == model[number]);
            }
            prop_assert!(shelf.len() == model.len() && matches!(shelf.bytes_of(model.len()), Err(Error::Usage(_))));
        }
        drop(shelf);
        prop_assert_eq!((world.budget().shelved_bytes(), world.budget().borrowed_bytes()), (0, 0));
    }
}

#[test]
fn what_it_charges_depends_on_neither_the_budget_nor_the_disk() {
    let folder = tempfile::tempdir().unwrap();
    let peaks = [(MIB, true), (3 * MIB, true), (99 * MIB, true), (99 * MIB, false)].map(|(memory_bytes, has_disk)| {
        let world = world(memory_bytes, has_disk.then_some(folder.path()));
        read_all(&filled(&world, Shelving::MemoryIfRoom).unwrap()).unwrap();
        let peak = world.budget().peak_charges();
        assert_eq!(world.budget().peak_bytes(), if has_disk { peak.with_disk_bytes } else { peak.without_disk_bytes });
        peak
    });
    assert_eq!(peaks, [peaks[0]; 4]);
    assert!(peaks[0].with_disk_bytes < MIB / 4 && peaks[0].without_disk_bytes > 4 * MIB, "{peaks:?}");
}

#[test]
fn it_leaves_memory_only_for_a_charge_and_comes_back_after_it() {
    let folder = tempfile::tempdir().unwrap();
    let world = world(8 * MIB, Some(folder.path()));
    let shelf = filled(&world, Shelving::MemoryIfRoom).unwrap();
    assert!(shelf.is_resident() && nameless_file(folder.path()).is_none());

    let mut reader = shelf.reader().unwrap();
    let held = reader.get(7..8, 0..0).unwrap();
    let charge = world.budget().reserve(5 * MIB).unwrap();
    assert!((MIB..2 * MIB).contains(&world.budget().borrowed_bytes()));
    assert!(held == string(7, 10_486));
    read_all(&shelf).unwrap();
    assert!(!shelf.is_resident());

    drop(charge);
    read_all(&shelf).unwrap();
    assert!(shelf.is_resident());
}

#[test]
fn damage_on_the_disk_is_found_by_a_reader_and_by_a_cut() {
    let flip = |file: &File| file.write_all_at(&[0xFF; 2], 2 * MIB + 5).unwrap();
    let cut_short = |file: &File| file.set_len(MIB).unwrap();
    for (damage, words) in [(&flip as &dyn Fn(&File), "gave back damaged bytes"), (&cut_short, "cannot read")] {
        let folder = tempfile::tempdir().unwrap();
        let shelf = filled(&world(u64::MAX, Some(folder.path())), Shelving::Disk).unwrap();
        damage(&nameless_file(folder.path()).unwrap());
        for outcome in [read_all(&shelf), shelf.copy_from(0, &mut |_| Ok(()))] {
            let Err(Error::Damaged(message)) = outcome else { panic!("{outcome:?}") };
            assert!(message.contains(words) && message.contains(folder.path().to_str().unwrap()), "{message}");
        }
    }
}

#[test]
fn a_bit_that_flips_in_memory_between_two_uses_is_found() {
    let memory = OpenOptions::new().write(true).open("/proc/self/mem").unwrap();
    let flip = |byte: &u8| memory.write_all_at(&[byte ^ 4], std::ptr::from_ref(byte).addr() as u64).unwrap();
    for is_in_index in [false, true] {
        let shelf = filled(&world(u64::MAX, None), Shelving::MemoryIfRoom).unwrap();
        let mut reader = shelf.reader().unwrap();
        reader.get(0..1, 0..0).unwrap();
        let Ok((Fetched::InPlace(volume), _)) =
            shelf.stock.lock().fetch(0, &mut Buffer::new(&Budget::unlimited()), None)
        else {
            panic!("it is resident")
        };
        flip(if is_in_index { &shelf.index.as_bytes()[5] } else { &volume[77] });
        assert!(matches!(reader.get(0..1, 0..0), Err(Error::Damaged(message)) if message.ends_with("in memory")));
    }
}

#[test]
fn a_disk_that_takes_nothing_is_named_only_if_memory_runs_out() {
    let folder = Path::new("/no/such/folder");
    read_all(&filled(&world(6 * MIB, Some(folder)), Shelving::Disk).unwrap()).unwrap();
    let outcome = filled(&world(3 * MIB, Some(folder)), Shelving::Disk).map(drop);
    assert!(matches!(&outcome, Err(Error::Storage(message)) if message.contains("/no/such/folder")), "{outcome:?}");
}

#[test]
fn a_string_that_is_damaged_before_its_volume_is_full_never_reaches_the_disk() {
    let folder = tempfile::tempdir().unwrap();
    let mut shelf = Shelf::new(&world(u64::MAX, Some(folder.path())), "strings", Shelving::Disk);
    shelf.open().extend_from_slice(&string(0, 100)).and_then(|()| shelf.seal()).unwrap();
    shelf.open()[7] ^= 4;
    let outcome = shelf.open().extend_from_slice(&string(1, 100_000)).and_then(|()| shelf.seal());
    assert!(matches!(outcome, Err(Error::Damaged(_))) && nameless_file(folder.path()).is_none());
}

/// What this thread has read by way of the page cache.
fn cached_read_bytes() -> u64 {
    fs::read_to_string("/proc/thread-self/io").unwrap().split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// A file of so many bytes, if the folder allows direct reads.
fn direct_file(folder: &Path, bytes: usize) -> Option<File> {
    let file = tempfile::tempfile_in(folder).unwrap();
    file.write_all_at(&string(0, bytes), 0).unwrap();
    let is_allowed = DirectReads::new().is_some_and(|mut reads| {
        reads.begin(0, Buffer::zeroed(&Budget::unlimited(), MIB as usize).unwrap());
        reads.add(&file, 0..1)
    });
    if !is_allowed {
        hashferry_testing::skip("what needs a disk with direct reads");
    }
    is_allowed.then_some(file)
}

#[test]
fn direct_reads_join_pieces_that_lie_anywhere_and_fail_past_the_file_or_the_buffer() {
    let (folder, all) = (tempfile::tempdir().unwrap(), string(0, 300_001));
    let Some(file) = direct_file(folder.path(), all.len()) else { return };
    let many = Vec::from_iter((0..900).map(|piece| 301 * piece..301 * piece + 77));
    let volumes = [
        (vec![5..8192, 65_536..70_000], MIB, true),
        (vec![200_000..300_001, 3..4, 4095..4097], MIB, true),
        (many.clone(), 128 * MIB, true),
        (many, MIB, false),
        (vec![0..9, 299_000..300_002], MIB, false),
    ];
    let mut reads = DirectReads::new().unwrap();
    for (volume, (pieces, room_bytes, _)) in volumes.iter().enumerate() {
        reads.begin(volume, Buffer::zeroed(&Budget::unlimited(), *room_bytes as usize).unwrap());
        assert!(pieces.iter().all(|piece| reads.add(&file, piece.start as u64..piece.end as u64)));
    }
    for (volume, (pieces, _, is_whole)) in volumes.into_iter().enumerate().rev() {
        let (buffer, bytes) = reads.finish(volume).unwrap();
        assert!(buffer[bytes].iter().eq(pieces.into_iter().filter(|_| is_whole).flat_map(|piece| &all[piece])));
    }
}

#[test]
fn a_window_takes_its_room_from_volumes_gives_it_up_for_a_charge_and_hides_no_damage() {
    let folder = tempfile::tempdir().unwrap();
    if direct_file(folder.path(), 1).is_none() {
        return;
    }
    let world = world(32 * MIB, Some(folder.path()));
    let (shelf, budget) = (filled(&world, Shelving::Lasting).unwrap(), world.budget());
    let (_charge, mut reader) = (budget.reserve(28 * MIB).unwrap(), shelf.reader().unwrap());
    let mut read = |count| -> Result<u64> {
        let bytes_before = cached_read_bytes();
        reader.start(0..400, 0..0);
        for number in 0..count {
            assert!(reader.take(std::mem::take)? == Some(&string(number, 10_486)));
        }
        Ok(cached_read_bytes() - bytes_before)
    };
    assert!(!shelf.is_resident() && read(400).unwrap() < 4096 && budget.can_lend(0));

    // This leaves some reads under way.
    read(3).unwrap();
    let rest = budget.reserve(3 * MIB).unwrap();
    assert!(budget.borrowed_bytes() == 0 && read(400).unwrap() > 3 * MIB);
    drop(rest);
    assert!(read(400).unwrap() < 4096);

    let file = nameless_file(folder.path()).unwrap();
    file.write_all_at(&[0xFF; 400_000], 2 * MIB).unwrap();
    assert!(matches!(read(400), Err(Error::Damaged(message)) if message.contains("gave back damaged bytes")));
    file.set_len(MIB).unwrap();
    assert!(matches!(read(400), Err(Error::Damaged(message)) if message.contains("cannot read")));
}
