//! Drawn layers, in which one rank only receives. While it computes, the others use up their credit with it.

use std::time::Duration;

use fastrand::Rng;
use hashferry::{Combine, Direction, Ends, Layer, Records, Result, World, first_hash};

use super::TIMEOUT;
use super::namespace::Namespace;
use super::solvers::solver;
use crate::support::Scratch;

/// More values than any credit covers.
const FLOOD: usize = 600_000;

/// Each but the sink sends to the next such rank, or to a hub, and some to the sink first.
fn draw_layer(world: &mut World, rng: &mut Rng, sink: u32, each: usize) -> Result<Layer> {
    let (rank, size) = (world.rank(), world.size());
    let after = |rank: u32| (rank + 1..).map(|next| next % size).find(|next| *next != sink).unwrap();
    let (hub, has_hub) = (0, size > 64);
    let floods: Vec<_> = (0..size).map(|rank| rank == hub || (!has_hub && rng.u8(..4) > 0)).collect();
    let mut receivers = vec![sink; each * usize::from(floods[rank as usize])];
    receivers.extend(if has_hub { vec![hub] } else { vec![after(rank); each] });
    receivers.retain(|_| rank != sink);
    layer_to(world, &receivers)
}

fn layer_to(world: &mut World, receivers: &[u32]) -> Result<Layer> {
    let hashes: Vec<_> = receivers.iter().map(|to| first_hash(*to, world.size()) as u32).collect();
    let mut arrived = 0;
    let route = world.open_round(Records::fixed(&hashes, &hashes, 1), Combine::No, |new| {
        arrived += new.elements::<u32>().len();
        Ok(())
    })?;
    let [sources, targets] = [hashes.len(), arrived].map(|count| Vec::from_iter(0..count as u32));
    world.retain(&route, Ends::new(&sources), Ends::new(&targets))
}

/// The sink is first late for the replays, and then leaves them out.
fn dawdle_then_desert(world: &mut World) -> Result<()> {
    let mut rng = Rng::with_seed(std::fs::read_to_string("seed")?.parse().unwrap());
    // Frames leave in order of rank, so those for this sink hold up most others.
    let sink = 1;
    let each = if world.size() > 64 { 200 } else { FLOOD / rng.choice([1, 3, 100]).unwrap() };
    let layer = draw_layer(world, &mut rng, sink, each)?;
    let replay = |world: &mut World| {
        (0..FLOOD / each)
            .try_for_each(|_| world.replay(layer, Direction::Forward, 1, |_, sent| sent.fill(1.0), |_, _| {}))
    };
    if world.rank() == sink {
        std::thread::sleep(Duration::from_secs(7));
    }
    replay(world)?;
    println!("replayed");
    world.barrier()?;
    if world.rank() == sink { Ok(()) } else { replay(world) }
}

#[test]
fn ranks_that_lack_credit_are_deadlocked_only_once_their_receiver_has_finished() {
    let name = "deadlocks::ranks_that_lack_credit_are_deadlocked_only_once_their_receiver_has_finished";
    let program = solver(name, dawdle_then_desert);
    let shapes = [(3, "--machines 3"), (4, "--machines 2"), (5, "--tcp"), (4, ""), (6, "--machines 3"), (66, "")];
    let start = |(seed, (processes, options)): (usize, _)| {
        let scratch = Scratch::new();
        scratch.write("seed", seed.to_string());
        let run = scratch.start(&format!("run -n {processes} {options} {TIMEOUT} --max-restarts 0 {program}"));
        (run, processes, scratch)
    };
    for (run, processes, _scratch) in shapes.into_iter().enumerate().map(start).collect::<Vec<(_, usize, _)>>() {
        let finished = run.finish().expect(1, &["is deadlocked"]);
        assert_eq!(finished.stdout.matches("replayed").count(), processes, "{}", finished.stderr);
        assert!(!finished.stderr.contains(": it waits for it"), "{}", finished.stderr);
    }
}

#[test]
fn a_deadlock_is_named_though_another_rank_waits_only_for_its_cuts_to_be_committed() {
    let name = "deadlocks::a_deadlock_is_named_though_another_rank_waits_only_for_its_cuts_to_be_committed";
    let program = solver(name, |world| {
        let layer = layer_to(world, if world.rank() == 0 { &[1] } else { &[] })?;
        // Rank 1 waits for rank 0 in vain. The others make a cut that is so large that their agent reads no further.
        if world.rank() == 1 {
            world.replay(layer, Direction::Forward, 1, |_, sent| sent.fill(1.0), |_, _| {})?;
        }
        let state = vec![1_u8; 3 << 20];
        (0..200).try_for_each(|_| {
            std::thread::sleep(Duration::from_millis(10));
            world.safe_point(|save| _ = save.rewrite("state", &state))
        })
    });
    let scratch = Scratch::new();
    let Some(namespace) = Namespace::new(&scratch) else { return };
    namespace.run("mkdir disk && mount -t tmpfs -o size=32m,mode=700 none disk");
    let command = format!("run -n 3 --dir disk/state --commit-interval 200ms {TIMEOUT} --max-restarts 0 {program}");
    namespace.start(&command).finish().expect(1, &["is deadlocked"]);
}

#[test]
fn the_frames_for_a_late_rank_fit_its_agents_allowance() {
    send_to_a_late_rank("deadlocks::the_frames_for_a_late_rank_fit_its_agents_allowance", 400 << 10, 50);
}

#[test]
#[should_panic = "the agent holds"]
fn known_issue_the_frames_for_a_late_rank_fit_it_on_a_large_host() {
    send_to_a_late_rank("deadlocks::known_issue_the_frames_for_a_late_rank_fit_it_on_a_large_host", 64 << 20, 600);
}

/// A host's memory, and what its agent may hold: 8 MiB of its own, and 8 MiB and 1/64 for frames.
const SMALL_HOST_KIB: [u64; 2] = [500 << 10, (16 << 10) + (500 << 10) / 64];

/// With 32 KiB from each sender in each router, the agent would hold over 40 MiB.
#[test]
fn the_frames_for_late_ranks_fit_a_host_that_has_no_32_kib_for_each_sender() {
    let name = "deadlocks::the_frames_for_late_ranks_fit_a_host_that_has_no_32_kib_for_each_sender";
    send_to_late_ranks(name, (96, 8, 200), SMALL_HOST_KIB, 50);
}

/// Credit counts a frame's bytes, and not the 130 or so that a record of its own would add.
#[test]
fn tiny_frames_for_late_ranks_fit_it_too() {
    // On few cores the agent has few routers, and so would just keep to the host's limit in any case.
    let tighter = [SMALL_HOST_KIB[0], 22 << 10];
    send_to_late_ranks("deadlocks::tiny_frames_for_late_ranks_fit_it_too", (96, 4, 16), tighter, 600);
}

fn send_to_a_late_rank(test: &str, host_kib: u64, looks: u32) {
    send_to_late_ranks(test, (32, 32, 200), [host_kib, 16 << 10], looks);
}

/// One in so many ranks is late, and each rank has so many values for each of those.
fn send_to_late_ranks(
    test: &str,
    (processes, one_in, values): (u32, usize, usize),
    [host_kib, most_kib]: [u64; 2],
    looks: u32,
) {
    let program = solver(test, move |world| {
        let late: Vec<_> = (0..processes).step_by(one_in).flat_map(|rank| vec![rank; values]).collect();
        let layer = layer_to(world, &late)?;
        std::fs::write(format!("began-{}", world.rank()), "")?;
        while late.contains(&world.rank()) && !std::fs::exists("go")? {
            std::thread::sleep(Duration::from_millis(20));
        }
        (0..1000).try_for_each(|_| world.replay(layer, Direction::Forward, 1, |_, sent| sent.fill(1.0), |_, _| {}))
    });
    let scratch = Scratch::new();
    let Some(namespace) = Namespace::new(&scratch) else { return };
    namespace.run(&format!("echo 'MemAvailable: {host_kib} kB' > meminfo && mount --bind meminfo /proc/meminfo"));
    let mut run = namespace.start(&format!("run -n {processes} --tcp {program}"));
    run.wait_for("the ranks", |_| {
        (0..processes).all(|rank| scratch.path(&format!("began-{rank}")).exists()).then_some(())
    });
    // The senders have 50 MB or more, and get rid of that in well under a second if they may.
    for _ in 0..looks {
        let kib = run.launcher().heap_kib().unwrap();
        assert!(kib <= most_kib, "the agent holds {kib} KiB");
        std::thread::sleep(Duration::from_millis(100));
    }
    scratch.write("go", "");
    run.finish().expect(0, &[]);
}
