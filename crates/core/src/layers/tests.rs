use std::collections::BTreeMap;
use std::io::{Read, Write};

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::layer::StoredLayers;
use crate::shelf::Shelf;
use crate::{Budget, Error, World, local};

const KIB: u64 = 1 << 10;

fn world(memory_bytes: u64, folder: Option<&std::path::Path>) -> World {
    let options = local::Options { memory_bytes: Some(memory_bytes), ..Default::default() };
    let mut world = local::worlds(1, options).unwrap().remove(0);
    folder.iter().for_each(|folder| local::give_disk(&mut world, folder));
    world
}

fn arena_of(world: &World) -> Arena {
    Arena::new(Shelf::for_layers(world.budget(), world.admission.shelf_disk.clone(), None))
}

fn record(Layer(handle): Layer, bytes: usize) -> Vec<u8> {
    (0..bytes).map(|at| (at % 251) as u8 ^ handle as u8).collect()
}

fn append(arena: &mut Arena, bytes: usize) -> Result<Layer> {
    let record = record(arena.handles().next(), bytes);
    arena.append(&mut |open| open.extend_from_slice(&record))
}

/// What a resume would make of a cut.
fn restored(arena: &Arena) -> Arena {
    let (shelf, budget, mut stream) = (arena.shelf().unwrap(), Budget::unlimited(), Vec::new());
    shelf.copy_from(0, &mut |piece| Ok(stream.write_all(piece)?)).unwrap();
    assert_eq!(stream.len() as u64, shelf.saved_bytes());
    let (handles, Whereabouts { start, .. }) = arena.describe(false);
    let mut read = |from: u64, into: &mut [u8]| Ok((&stream[from as usize..]).read_exact(into)?);
    let mut stored = StoredLayers::new(&budget, handles.clone(), start..stream.len() as u64, &mut read);
    for layer in handles.clone().into_live() {
        assert!(arena.with_record(layer, |record| Ok(stored.record(layer)? == record)).unwrap());
    }
    let stored = StoredLayers::new(&budget, handles, start..stream.len() as u64, &mut read);
    Arena::restore(Shelf::for_layers(&budget, None, None), start, stored).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(7), cases: 150, ..Default::default() })]

    /// Each turn appends records of some lengths, drops between some bounds, reads at random, and may resume.
    #[test]
    fn drops_anywhere_leave_the_other_records_in_memory_on_disk_and_in_the_next_image(
        turns in vec(
            (
                vec(prop_oneof![30 => 0usize..2, 30 => 120usize..140, 8 => 3000usize..40_000, 1 => Just(150_000)], 0..200),
                prop_oneof![btree_set(0u64..600, 0..7), (0u64..500).prop_map(|end| [0, end].into())],
                vec(0u64..600, 0..20),
                any::<bool>(),
            ),
            1..7,
        ),
        room_kib in prop::option::of(0u64..2000),
    ) {
        let folder = tempfile::tempdir().unwrap();
        let world = world(1 << 30, room_kib.map(|_| folder.path()));
        let rest = world.budget().limit_bytes() - world.budget().used_bytes();
        let _others = room_kib.map(|kib| world.budget().reserve(rest - (800 + kib) * KIB).unwrap());
        let (mut arena, mut model) = (arena_of(&world), BTreeMap::new());
        for (lengths, bounds, looks, resumes) in turns {
            for length in lengths {
                let layer = append(&mut arena, length).unwrap();
                prop_assert!(arena.record(layer).unwrap() == record(layer, length));
                model.insert(layer, length);
            }
            let holes: Vec<_> = Vec::from_iter(bounds).chunks_exact(2).map(|ends| ends[0]..ends[1]).collect();
            model.retain(|layer, _| holes.iter().all(|hole| !hole.contains(&layer.0)));
            arena.drop_ranges(holes);
            let live_bytes = model.values().map(|length| length + 4).sum::<usize>() as u64;
            prop_assert!(arena.shelf().unwrap().saved_bytes() <= 2 * live_bytes);
            let mut copy = restored(&arena);
            for arena in [&mut arena, &mut copy] {
                prop_assert!(arena.handles().clone().into_live().eq(model.keys().copied()));
                for layer in looks.iter().map(|&handle| Layer(handle)).chain(model.keys().rev().copied()) {
                    let wanted = model.get(&layer).map(|&length| record(layer, length));
                    prop_assert!(arena.record(layer).ok() == wanted.as_deref());
                }
                let mut lengths = crate::Buffer::new(&Budget::unlimited());
                arena.each_record(Layer(0), |record| lengths.push(record.len() as u64)).unwrap();
                prop_assert!(lengths.iter().copied().eq(model.values().map(|&length| length as u64).filter(|&length| length > 0)));
            }
            if resumes && room_kib.is_none() {
                arena = copy;
            }
        }
    }

    #[test]
    fn any_stream_is_refused_or_restored(stream in vec(prop_oneof![8 => 0u8..5, 1 => any::<u8>()], 0..60)) {
        let (budget, mut handles) = (Budget::unlimited(), crate::layer::Handles::default());
        (0..20).for_each(|_| _ = handles.add());
        let mut read = |from: u64, into: &mut [u8]| Ok((&stream[from as usize..]).read_exact(into)?);
        let stored = StoredLayers::new(&budget, handles, 0..stream.len() as u64, &mut read);
        match Arena::restore(Shelf::for_layers(&budget, None, None), 0, stored) {
            Ok(mut arena) => prop_assert!((1..=20).all(|handle| arena.record(Layer(handle)).is_ok())),
            Err(error) => prop_assert!(matches!(error, Error::Malformed(_))),
        }
    }
}

#[test]
fn layers_of_four_times_the_budget_need_a_disk() {
    let folder = tempfile::tempdir().unwrap();
    let fill = |world: &World| {
        let mut arena = arena_of(world);
        (0..3200).try_for_each(|_| append(&mut arena, 10_000).map(drop)).map(|()| arena)
    };
    assert!(matches!(fill(&world(8 << 20, None)), Err(Error::Budget(_))));
    let world = world(8 << 20, Some(folder.path()));
    let mut arena = fill(&world).unwrap();
    for layer in (1..=3200).chain((1..=3200).rev()).map(Layer) {
        assert!(arena.record(layer).unwrap() == record(layer, 10_000));
        assert!(world.budget().used_bytes() + world.budget().borrowed_bytes() <= 8 << 20);
    }
}

#[test]
fn with_no_disk_they_take_little_more_than_their_bytes() {
    for (layers, bytes, window) in [(3, 4 << 20, 3), (4000, 3000, 4000), (20_000, 3000, 4000)] {
        let world = world(1 << 30, None);
        let (floor_bytes, mut arena) = (world.budget().used_bytes(), arena_of(&world));
        for _ in 0..layers {
            let Layer(handle) = append(&mut arena, bytes).unwrap();
            arena.drop_ranges(std::iter::once(0..(handle + 1).saturating_sub(window)));
            arena.record(Layer((handle + 1).saturating_sub(window).max(1))).unwrap();
        }
        let (peak_bytes, live_bytes) = (world.budget().peak_bytes() - floor_bytes, window * bytes as u64);
        assert!(peak_bytes < live_bytes + live_bytes / 6, "{layers} layers of {bytes} bytes took {peak_bytes}");
    }
}
