//! A solver's retained layers give the same bits from the disk, through drops, faults and resizes.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use hashferry::{Column, Combine, Direction, Ends, Keys, Layer, Result, RoundKind, World, engine};
use rustix::process::Signal;
use serde_json::json;

use super::super::solvers::solver;
use super::super::{processes_on, signal_all};
use super::data_files;
use crate::support::{Running, Scratch, folder_in_memory, result_bits};

const KEYS: u64 = 60_000;
const CYCLES: u64 = 180;

fn draw(seed: u64, number: u64, choices: u64) -> u64 {
    u64::from(hashferry::mixing_hash([seed, number].map(u64::to_le_bytes).as_flattened())) % choices
}

/// Each cycle retains about half a megabyte. Now and then it drops some layers anywhere, and sweeps the others one way.
fn hoard(world: &mut World) -> Result<()> {
    let keys = Keys::declare(world, "keys", 1)?;
    let values = keys.column(world, "values", 1u64)?;
    keys.carry_layers(world, |_| RoundKind::Open(Combine::No))?;
    world.once(|world| keys.insert_own(world, 0..KEYS))?;
    world.steps(CYCLES, |world, step| cycle(world, &keys, &values, step))?;
    let sum = world.once(|world| {
        let (table, values) = (keys.table(), values.read());
        let mut sum = [values.iter().zip(table.keys()).fold(0, |sum: u64, (value, key)| sum.wrapping_add(value ^ key))];
        world.all_reduce(&mut sum, u64::wrapping_add).map(|()| sum[0])
    })?;
    if world.rank() == 0 { world.publish(format!("the sum is {sum}").as_bytes()) } else { Ok(()) }
}

fn cycle(world: &mut World, keys: &Keys, values: &Column<u64>, step: u64) -> Result<()> {
    if world.rank() == 0 && fs::exists(format!("stops/{step}"))? {
        eprintln!("stopped at {step}");
        while fs::exists(format!("stops/{step}"))? {
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    }
    let wish = |(slot, &key): (u32, &u64)| (slot, draw(key, step, KEYS));
    let (sources, wanted): (Vec<u32>, Vec<u64>) = (0..).zip(keys.table().keys()).map(wish).unzip();
    let (route, targets) = keys.send(world, &wanted, Combine::No)?;
    let tags = Vec::from_iter(wanted.iter().map(|key| (key * 2_654_435_761) as u32));
    let Layer(newest) = world.retain(&route, Ends { slots: &sources, tags: &tags }, Ends::new(&targets))?;
    match (step, draw(KEYS, step, 30)) {
        // Over half of the bytes, so the rest moves to a new shelf.
        (50, _) => world.drop_layers_before(Layer(32)),
        (_, 0) => world.drop_layers_before(world.layers().nth(2).unwrap_or_default()),
        (_, 1) => world.drop_layers_from(Layer(newest.saturating_sub(2))),
        (_, 2) => engine::drop_layers(world, std::iter::once(newest / 2..newest / 2 + 3)),
        _ => {}
    }
    let mut layers = Vec::from_iter(world.layers().filter(|layer| step % 25 == 24 || layer.0 == newest));
    let direction = if step.is_multiple_of(2) { Direction::Forward } else { Direction::Backward };
    layers.sort_by_key(|layer| if direction == Direction::Forward { layer.0 } else { !layer.0 });
    let mut values = values.write();
    layers.into_iter().try_for_each(|layer| {
        let replay = world.begin(layer, direction, |from, sent| from.read(1, &values, sent))?;
        replay.finish(|to, arrived| to.add(1, arrived, &mut values))
    })
}

/// A rank takes most of this by itself, and its layers come to as much again.
const TIGHT: &str = "--memory 13MiB";

/// Has the solver wait at a step, for as long as this file is there.
fn stop_at(scratch: &Scratch, step: u64) -> PathBuf {
    fs::create_dir_all(scratch.path("stops")).unwrap();
    scratch.write(&format!("stops/{step}"), "");
    scratch.path(&format!("stops/{step}"))
}

fn await_stop(run: &mut Running, step: u64) {
    run.wait_for_log(&format!("stopped at {step}"));
    run.wait_for_log("committed round");
}

fn sum(stdout: &str) -> &str {
    stdout.lines().find(|line| line.contains("the sum is")).unwrap()
}

#[test]
fn kills_drops_and_resizes_change_no_sum() {
    let (program, scratch) = (solver("shelves::layers::kills_drops_and_resizes_change_no_sum", hoard), Scratch::new());
    let whole = scratch.run(&format!("run -n 2 --no-commit {program}")).expect(0, &[]).stdout;
    if let Some(folder) = folder_in_memory() {
        let options = format!("-n 3 {TIGHT} --dir {}", folder.path().join("state").display());
        scratch.run(&format!("run {options} {program}")).expect(3, &["out of budget"]);
    }
    let unsaved = scratch.run(&format!("run -n 2 {TIGHT} --no-commit {program}")).expect(0, &[]);
    assert_eq!(sum(&unsaved.stdout), sum(&whole));
    for (seed, pace) in [(1, "--commit-every 2"), (2, "--commit-every 9"), (3, "--commit-every 40")] {
        let command = |launch: u64| {
            let processes = if launch < 3 { 2 } else { 3 };
            let budget = if draw(seed, launch, 4) == 0 { "" } else { TIGHT };
            format!("run -n {processes} --resize --output stops --dir state-{seed} {pace} {budget} {program}")
        };
        for launch in 0..5 {
            let step = 30 * (launch + 1) + draw(launch, seed, 8);
            let (stop, mut run) = (stop_at(&scratch, step), scratch.start(&command(launch)));
            await_stop(&mut run, step);
            run.kill_all();
            fs::remove_file(stop).unwrap();
        }
        assert_eq!(sum(&scratch.run(&command(5)).expect(0, &["resum"]).stdout), sum(&whole), "{pace}");
    }
}

#[test]
fn a_lost_machine_and_a_damaged_disk_change_no_sum() {
    let program = solver("shelves::layers::a_lost_machine_and_a_damaged_disk_change_no_sum", hoard);
    let scratch = Scratch::new();
    let whole = scratch.run(&format!("run -n 2 --no-commit {program}")).expect(0, &[]).stdout;
    let (stops, options) = ([70, 140].map(|step| stop_at(&scratch, step)), "--output stops --commit-every 20");
    let mut run = scratch.start(&format!("run -n 3 --machines 3 --dir state {options} {TIGHT} {program}"));
    await_stop(&mut run, 70);
    signal_all(&processes_on(&run, 1), Signal::KILL);
    fs::remove_file(&stops[0]).unwrap();
    await_stop(&mut run, 140);
    for path in data_files(scratch.path("state/machine-2")) {
        let Ok(file) = fs::File::options().write(true).open(path) else { continue };
        (4096..file.metadata().unwrap().len()).step_by(4096).for_each(|at| file.write_all_at(b"xy", at).unwrap());
    }
    fs::remove_file(&stops[1]).unwrap();
    assert_eq!(sum(&run.finish().expect(0, &["machine-2/data-", "fails its checksum"]).stdout), sum(&whole));
}

#[test]
fn layers_of_four_times_the_budget_that_plan_names_give_the_same_bits() {
    let scratch = Scratch::new();
    let job = json!({"kind": "synthetic", "pattern": "uniform", "terms": 40_000, "layers": 3200, "one_in": 4, "evaluations": 2});
    scratch.write("job.json", job.to_string());
    let (plan, whole) = (scratch.json("plan job.json -n 2"), scratch.json("solve job.json -n 2"));
    let [least, ample] = ["peak_rss_bytes", "ample_budget_bytes"].map(|field| plan[field].as_u64().unwrap());
    let layer_bytes: u64 =
        ["routing_bytes", "local_bytes"].map(|field| whole[field]["max"].as_u64().unwrap()).iter().sum();
    assert!(layer_bytes > 4 * least && whole["exact_peak_rss_bytes"]["max"].as_u64() <= Some(ample), "{plan} {whole}");
    for options in ["--no-commit", "--dir state"] {
        let tight = scratch.json(&format!("solve job.json -n 2 --memory {least} {options}"));
        assert_eq!(result_bits(&tight), result_bits(&whole));
        assert!(tight["exact_peak_rss_bytes"]["max"].as_u64() <= Some(least), "{tight}");
    }
}
