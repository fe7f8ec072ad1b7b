//! Faults in the middle of a replay, while routers hold the rank's frames or wait for them.

use std::time::Duration;

use hashferry::{Combine, Direction, Ends, Records, Result, World, first_hash};
use rustix::process::{Signal, getpid, kill_process};
use serde_json::json;

use super::solvers::solver;
use super::{Log, TIMEOUT, scratch};
use crate::support::result_bits;

/// Replays a layer among all ranks but the last, and checks each value. Once, rank 2 is struck in the middle.
fn replay_and_strike(world: &mut World, entries: u32, signal: Signal) -> Result<()> {
    let (rank, size, mut due) = (world.rank(), world.size(), Vec::<u32>::new());
    let sent: Vec<u32> = (0..if rank + 1 < size { entries } else { 0 }).map(|index| index * size + rank).collect();
    let hashes: Vec<u32> = sent.iter().map(|slot| first_hash(slot / size % (size - 1), size) as u32).collect();
    let route = world.open_round(Records::fixed(&hashes, &sent, 1), Combine::No, |new| {
        due.extend(new.elements::<u32>());
        Ok(())
    })?;
    let layer = world.retain(&route, Ends::new(&sent), Ends::new(&due))?;
    for salt in 0..4 {
        let strike = || {
            if (rank, salt) == (2, 2) && std::fs::File::create_new("struck").is_ok() {
                kill_process(getpid(), signal).unwrap();
            }
        };
        // Small frames would all have left by the middle.
        if entries < 1000 {
            strike();
        }
        let value = |slot: &u32| u64::from(*slot) << 8 | salt;
        let replay = world.begin(layer, Direction::Forward, |from, sent| {
            sent.iter_mut().zip(from.slots).for_each(|(sent, slot)| *sent = value(slot));
        })?;
        strike();
        std::thread::sleep(Duration::from_millis(u64::from(rank % 2) * 3));
        replay.finish(|to, arrived| assert!(to.slots.iter().map(value).eq(arrived.iter().copied())))?;
    }
    Ok(())
}

fn assert_named_and_overcome(test: &str, placement: &str, entries: u32, (signal, fault): (Signal, &str)) {
    let program = solver(&format!("transfers::{test}"), |world| replay_and_strike(world, entries, signal));
    let log = scratch().run(&format!("run {placement} {TIMEOUT} --max-restarts 1 {program}")).expect(0, &[]).stderr;
    Log(&log).assert_blames_only(&format!("rank 2 on machine-0 is {fault}"));
    assert_eq!(Log(&log).restarts().len(), 1, "{log}");
}

/// With `--tcp`, ranks have boxes however few the cores.
const WITH_BOXES: &str = "-n 6 --machines 2 --tcp";

#[test]
fn a_rank_dies_with_its_frames_lent() {
    assert_named_and_overcome("a_rank_dies_with_its_frames_lent", WITH_BOXES, 1 << 20, (Signal::KILL, "dead"));
}

#[test]
fn a_rank_stops_with_its_frames_lent() {
    assert_named_and_overcome("a_rank_stops_with_its_frames_lent", WITH_BOXES, 1 << 20, (Signal::STOP, "stopped"));
}

#[test]
fn a_rank_stops_while_sheaves_wait_for_it() {
    assert_named_and_overcome(
        "a_rank_stops_while_sheaves_wait_for_it",
        "-n 70 --machines 3",
        138,
        (Signal::STOP, "stopped"),
    );
}

/// The machine with the fewest ranks sets the number of rails, and the first rank of each works out small sums.
#[test]
fn bits_are_the_same_on_unequal_machines() {
    let scratch = scratch();
    scratch.vary("scatter.json", "large.json", json!({"terms": 600_000, "layers": 3, "one_in": 1, "values": "f64"}));
    let bits = |placement| result_bits(&scratch.json(&format!("solve large.json -n 5 --no-commit {placement}")));
    let alone = bits("");
    for placement in ["--machines 2", "--machines 3 --tcp", "--machines 4 --tcp"] {
        assert_eq!(bits(placement), alone, "{placement}");
    }
}
