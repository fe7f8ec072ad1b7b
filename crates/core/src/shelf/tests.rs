use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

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
        let Ok((Fetched::InPlace(volume), _)) = shelf.stock.lock().fetch(0, &mut []) else { panic!("it is resident") };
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
