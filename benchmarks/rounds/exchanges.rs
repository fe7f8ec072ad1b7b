//! `time-exchanges MACHINES MEASURE...` prints the microseconds of each measure. `exchanges_mpi.cpp` is its twin.

use std::hint::black_box;
use std::time::Instant;
use std::{fs, iter};

use hashferry::{Combine, Direction, Ends, Entries, Records, Result, World};

const BATCHES: usize = 7;

/// Entries take their owners in turn, in cycles that fit a pass.
const CYCLE_ENTRIES: usize = 49152;

/// The seconds of one `step` in the median batch.
fn time(world: &mut World, repeats: usize, mut step: impl FnMut(&mut World) -> Result<()>) -> Result<f64> {
    step(world)?;
    let (mut batches, before) = ([0.0; BATCHES], (world.rank() == 0).then(counts));
    for seconds in &mut batches {
        world.barrier()?;
        let start = Instant::now();
        (0..repeats).try_for_each(|_| step(world))?;
        world.barrier()?;
        *seconds = start.elapsed().as_secs_f64() / repeats as f64;
    }
    if let Some(before) = before {
        let each = |((name, after), (_, before)): ((_, f64), (_, f64))| {
            format!("{:.1} {name}", (after - before) / (BATCHES * repeats) as f64)
        };
        eprintln!("{}", counts().into_iter().zip(before).map(each).collect::<Vec<_>>().join(", "));
    }
    batches.sort_by(f64::total_cmp);
    Ok(batches[BATCHES / 2])
}

/// What each rank sends.
struct Traffic {
    /// The entries for each owner in a cycle.
    runs: Vec<usize>,
    hashes: Vec<u32>,
    values: Vec<u64>,
    repeats: usize,
}

impl Traffic {
    /// `uneven` gives owner k a share in proportion to 1 / (k + 1). `idle` leaves the last rank out.
    fn new(world: &World, shape: &str, kib: usize) -> Self {
        let (size, cycle) = (world.size() as usize, CYCLE_ENTRIES.min(kib * 128));
        let is_idle = |rank: usize| shape == "idle" && rank + 1 == size;
        let weight = |owner: usize| if shape == "uneven" { 1_000_000 / (owner + 1) } else { 1 };
        let total: usize = (0..size).map(weight).sum();
        let runs: Vec<_> = (0..size).map(|to| if is_idle(to) { 0 } else { cycle * weight(to) / total }).collect();
        let run = |(owner, &run): (u64, _)| iter::repeat_n((owner << 32).div_ceil(size as u64) as u32, run);
        let cycles = if is_idle(world.rank() as usize) { 0 } else { kib * 128 / cycle };
        let hashes = (0..).zip(&runs).flat_map(run).collect::<Vec<_>>().repeat(cycles);
        let values = vec![u64::from(world.rank()) + 1; hashes.len()];
        Self { runs, hashes, values, repeats: (30000 * 16 / size.max(16) / kib.max(16)).max(4) }
    }

    fn send(&self, world: &mut World) -> Result<hashferry::Route> {
        world.open_round(Records::fixed(&self.hashes, &self.values, 1), Combine::No, |_| Ok(()))
    }

    /// The seconds of a replay in one call or with `work` in its middle, and the CPU seconds of this machine's routers in one.
    fn replay(&self, world: &mut World, work: Option<u64>) -> Result<(f64, f64)> {
        let mut due = Vec::<u64>::new();
        let route = world.open_round(Records::fixed(&self.hashes, &self.values, 1), Combine::No, |arrivals| {
            due.extend(arrivals.elements::<u64>());
            Ok(())
        })?;
        let [sources, targets] = [route.sent(), route.arrived()].map(|count| (0..count as u32).collect::<Vec<_>>());
        let layer = world.retain(&route, Ends::new(&sources), Ends::new(&targets))?;
        let (mut sums, mut replays, before) = (vec![0u64; targets.len()], 0, router_seconds());
        let seconds = time(world, self.repeats, |world| {
            let gather = |from: Entries<'_>, sent: &mut [u64]| from.read(1, &self.values, sent);
            let scatter = |to: Entries<'_>, arrived: &[u64]| to.add(1, arrived, &mut sums);
            replays += 1;
            let Some(work) = work else { return world.replay(layer, Direction::Forward, 1, gather, scatter) };
            let replay = world.begin(layer, Direction::Forward, gather)?;
            compute(work);
            replay.finish(scatter)
        })?;
        let routers = (router_seconds() - before) / replays as f64;
        assert!(sums.iter().zip(due).all(|(&sum, value)| sum == value * replays), "a sum is wrong");
        Ok((seconds, routers))
    }
}

fn compute(steps: u64) {
    (0..steps).fold(1u64, |state, step| black_box(state.wrapping_mul(0x9E37_79B9_7F4A_7C15) ^ step));
}

/// A file of each router thread of this rank's agent.
fn router_files(name: &str) -> impl Iterator<Item = String> {
    let threads = fs::read_dir(format!("/proc/{}/task", std::os::unix::process::parent_id())).expect("an agent");
    threads.flatten().filter_map(move |thread| {
        let read = |name| fs::read_to_string(thread.path().join(name)).ok();
        read("comm").filter(|name| name == "router\n").and_then(|_| read(name))
    })
}

/// The time that they have spent on a core, polling included.
fn router_seconds() -> f64 {
    router_files("schedstat").map(|text| field(&text, 0)).sum::<f64>() / 1e9
}

fn field(line: &str, index: usize) -> f64 {
    line.split_whitespace().nth(index).and_then(|word| word.parse().ok()).unwrap_or(0.0)
}

/// What this machine has done so far.
fn counts() -> [(&'static str, f64); 5] {
    let [network, own] = ["/proc/net/snmp", "/proc/self/schedstat"].map(|path| fs::read_to_string(path).expect(path));
    [
        ("segments sent", network.lines().rfind(|line| line.starts_with("Tcp:")).map_or(0.0, |line| field(line, 11))),
        ("turns of routers", router_files("schedstat").map(|text| field(&text, 2)).sum()),
        ("µs of routers", router_seconds() * 1e6),
        ("turns of rank 0", field(&own, 2)),
        ("µs of rank 0", field(&own, 0) / 1e3),
    ]
}

fn measure(world: &mut World, machines: usize, name: &str) -> Result<()> {
    let (rank, size) = (world.rank(), world.size() as usize);
    let show = |suffix: &str, figure: f64| (rank == 0).then(|| println!("{name}{suffix} {figure:.2}"));
    let traffic = |world: &World, shape, kib: &str| Traffic::new(world, shape, kib.parse().expect("a number of KiB"));
    let few = if size > 64 { 20 } else { 32000 / size.max(16) };
    let seconds = match name.split(':').collect::<Vec<_>>()[..] {
        ["sum"] => time(world, few, |world| world.all_reduce(&mut [1u64], u64::wrapping_add))?,
        ["sum", kib] => {
            let mut values = vec![1u64; 128 * kib.parse::<usize>().expect("a number of KiB")];
            time(world, few, |world| world.all_reduce(&mut values, u64::wrapping_add))?
        }
        ["empty"] => time(world, few, |world| {
            world.open_round(Records::fixed::<u64>(&[], &[], 1), Combine::No, |_| Ok(())).map(drop)
        })?,
        ["paced", kib, thousands] => {
            let (traffic, work) = (traffic(world, "even", kib), thousands.parse::<u64>().expect("thousands of steps"));
            time(world, 10, |world| {
                compute(1000 * work * if (rank as usize) < size / machines { 2 } else { 1 });
                traffic.send(world).map(drop)
            })?
        }
        ["round", shape, kib] => {
            let traffic = traffic(world, shape, kib);
            time(world, traffic.repeats, |world| traffic.send(world).map(drop))?
        }
        [way @ ("replay" | "halves"), shape, kib] => {
            let traffic = traffic(world, shape, kib);
            let (seconds, routers) = traffic.replay(world, (way == "halves").then_some(0))?;
            let [leaving, all] = [size / machines, 0].map(|first| traffic.runs[first..].iter().sum::<usize>() as f64);
            if shape == "even" && machines > 1 {
                show(
                    ":router-seconds-a-GB",
                    routers * 1e9 * all / leaving / (8 * traffic.values.len() * (size / machines)) as f64,
                );
            }
            seconds
        }
        ["work", millions] => time(world, 4, |_| {
            compute(millions.parse::<u64>().expect("millions of steps") * 1_000_000);
            Ok(())
        })?,
        ["overlap", shape, kib, millions] => {
            traffic(world, shape, kib)
                .replay(world, Some(millions.parse::<u64>().expect("millions of steps") * 1_000_000))?
                .0
        }
        _ => panic!("{name} is no measure; see benchmarks/rounds/README.md"),
    };
    show("", seconds * 1e6);
    Ok(())
}

fn main() -> std::process::ExitCode {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let machines = words.first().and_then(|word| word.parse().ok()).expect("usage: time-exchanges MACHINES MEASURE...");
    hashferry::run("time-exchanges", |world| words[1..].iter().try_for_each(|name| measure(world, machines, name)))
}
