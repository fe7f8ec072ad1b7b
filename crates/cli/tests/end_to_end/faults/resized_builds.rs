//! A half-done build goes on with more processes.

use std::f64::consts::FRAC_PI_2;
use std::fs;
use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;
use hashferry::{Algebra, Angle, CircuitWriter, Gate, Propagator, Result};
use hashferry_testing::Leash;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::copy_folder;
use super::rebuilds::{POINT, STEP, ask};
use super::solvers::solver;
use crate::support::{Port, Running, Scratch, assert_close, eventually, result_bits};

pub const GOES_ON: &str = "and the build, which goes on after";

/// Starts a launch, and returns once it stands before its next safe point, after so many.
fn hold_after(scratch: &Scratch, launch: &str, safe_points: usize) -> (Running, Leash) {
    let mut command = scratch.command(launch);
    let leash = Leash::put_on(&mut command);
    let mut run = Running::start(&mut command);
    leash.give(safe_points);
    run.wait_for("the safe points", |_| leash.is_taut().then_some(()));
    (run, leash)
}

/// Leaves a commit of one of the first so many safe points, and mostly of the last. Returns the log.
fn crash_after(scratch: &Scratch, launch: &str, safe_points: usize) -> String {
    let ((mut run, _leash), mut last) = (hold_after(scratch, &format!("{launch} --commit-every 1"), safe_points), 0);
    run.wait_for("the commits", |run| {
        sleep(Duration::from_millis(40));
        (std::mem::replace(&mut last, run.committed_round()) == last && last > 0).then_some(())
    });
    run.crash();
    run.stderr()
}

fn stop_after(scratch: &Scratch, launch: &str, safe_points: usize) {
    let (mut run, leash) = hold_after(scratch, launch, safe_points);
    run.launcher().signal(Signal::TERM);
    run.wait_for_log("commits and stops");
    eventually("the stop", || {
        leash.give(usize::from(leash.is_taut()));
        sleep(Duration::from_millis(50));
        run.has_ended().then_some(())
    });
    run.finish().expect(75, &[]);
}

/// Layers of rotations on a ring. There are over 3,000, and so over 45 stages.
fn draw_job(rng: &mut Rng) -> Value {
    let (sites, stride) = (rng.usize(5..=7), rng.choice([1, 1, 20, 90]).unwrap());
    let (has_zeros, has_noise, has_own_angles) = (rng.bool(), rng.u8(..4) == 0, rng.u8(..3) == 0);
    let mut parameters = vec![0.6, if has_zeros { FRAC_PI_2 } else { 0.9 }, rng.choice([0.0, 0.002, 0.4]).unwrap()];
    let (qubit, mut gates) = (|site: usize| site % sites * stride, Vec::new());
    while gates.len() < 3100 {
        for (site, family) in (0..3).flat_map(|family| (0..sites).map(move |site| (site, family))) {
            let (own, next) = (qubit(site), qubit(site + 1));
            let pauli = [format!("X{own}"), format!("Z{own} Z{next}"), format!("Y{own}")][family].clone();
            if has_own_angles && family == 0 {
                parameters.push(0.3 + 0.6 * rng.f64());
            }
            let parameter = if has_own_angles && family == 0 { parameters.len() - 1 } else { family };
            gates.push(json!({"pauli": pauli, "parameter": parameter}));
        }
        gates.extend(has_noise.then(|| json!({"noise": format!("Z{}", qubit(rng.usize(..sites))), "rate": 0.001})));
    }
    if has_own_angles && rng.bool() {
        parameters.resize(9000, 0.1);
    }
    let terms = (0..rng.usize(1..=sites)).map(|site| json!({"pauli": format!("Z{}", qubit(site)), "coefficient": 0.5}));
    let mut job = json!({
        "kind": "pauli",
        "qubits": sites * stride,
        "observable": Vec::from_iter(terms),
        "errors": rng.bool(),
        "min_coefficient": rng.choice([1e-9, 1e-5, 3e-4]),
        "evaluate_at": [Vec::from_iter(parameters.iter().map(|angle| angle + 0.01))],
        "parameters": parameters,
    });
    match rng.u8(..8) {
        0 => job["term_values"] = true.into(),
        1 => job["max_weight"] = (sites - 1).into(),
        2 => {
            (job["gradient"], job["preparation"]) = (false.into(), json!([]));
            job["values_of_last"] = json!([100, 700, 2900]);
        }
        3 => (job["gradient"], job["max_terms"]) = (false.into(), (1 << (2 * sites - 2)).into()),
        4 => (job["gradient"], job["weights"]) = (false.into(), true.into()),
        _ => {}
    }
    job["gates"] = gates.into();
    job
}

/// All but the errors and the growth, which go by P, differ only by rounding.
fn assert_alike(one: &Value, other: &Value) {
    match (one, other) {
        (Value::Object(fields), Value::Object(others)) => {
            assert!(fields.keys().eq(others.keys()), "{one} should have the fields of {other}");
            let compared = fields
                .iter()
                .filter(|(name, _)| !name.ends_with("_error") && !["accuracy", "growth"].contains(&name.as_str()));
            compared.for_each(|(name, field)| assert_alike(field, &others[name]));
        }
        (Value::Array(items), Value::Array(others)) if items.len() == others.len() => {
            items.iter().zip(others).for_each(|(item, other)| assert_alike(item, other))
        }
        (Value::Number(_), Value::Number(_)) => {
            assert!((one.as_f64().unwrap() - other.as_f64().unwrap()).abs() < 1e-9, "{one} should be {other}")
        }
        _ => assert_eq!(one, other),
    }
}

pub fn assert_like_a_new_job(resized: &Value, new: &Value) {
    ["terms", "pairs", "evaluations"].into_iter().for_each(|field| assert_alike(&resized[field], &new[field]));
}

fn check_drawn_resizes(seed: u64) {
    let (mut rng, scratch) = (Rng::with_seed(seed), Scratch::new());
    let job = draw_job(&mut rng);
    scratch.write("job.json", job.to_string());
    let (mut processes, mut machines, mut resize) = (rng.u32(1..=3), 1, "");
    let mut launch = |rng: &mut Rng, folder: &str| {
        machines = rng.u32(machines..=processes.min(3));
        let launch = format!("solve job.json -n {processes} --machines {machines} --dir {folder} --json {resize}");
        let size = processes;
        (processes, resize) = (processes + rng.u32(1..=processes.min(4) + 1), "--resize");
        (size, launch)
    };
    for number in 0..rng.usize(1..=3) {
        let log = crash_after(&scratch, &launch(&mut rng, "state").1, rng.usize(3..=14));
        assert!(number == 0 || log.contains(GOES_ON), "seed {seed}:\n{log}");
    }
    let (processes, launch) = launch(&mut rng, "state");
    eprintln!("seed {seed}: {launch}");
    copy_folder(&scratch, "state", "calm");
    let calm = scratch.run(&launch.replace("--dir state", "--dir calm")).expect(0, &[GOES_ON]).json();
    assert_close(&job, &scratch.json("reference job.json"), &calm);
    assert_like_a_new_job(&calm, &scratch.json(&format!("solve job.json -n {processes}")));

    let plan = scratch.json(&format!("plan job.json -n {processes} --commit-every 7"));
    let launch = format!("{launch} --commit-every 7 --memory {}", plan["peak_rss_bytes"].as_u64().unwrap() * 115 / 100);
    for _ in 0..2 {
        let mut run = scratch.start_on_leash(&launch);
        run.wait_for_log("s] started");
        sleep(Duration::from_millis(rng.u64(..30)));
        run.crash();
    }
    let (mut run, leash) = hold_after(&scratch, &launch, rng.usize(1..30));
    run.rank(rng.u32(..processes)).signal(Signal::KILL);
    drop(leash);
    assert_eq!(result_bits(&run.finish().expect(0, &["restart 1"]).json()), result_bits(&calm), "seed {seed}");
}

/// `HASHFERRY_RESIZE_SEEDS=0..300` tries others.
#[test]
fn drawn_jobs_match_the_reference_and_keep_their_bits_through_faults() {
    let seeds = std::env::var("HASHFERRY_RESIZE_SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(check_drawn_resizes);
}

/// Its table of zeros is large enough to be saved as a log, and to be read in slices.
#[test]
fn a_large_build_goes_on_in_the_memory_of_a_new_job() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    crash_after(&scratch, "solve job.json -n 1 --dir state", 30);
    let need_bytes = &scratch.json("plan job.json -n 8")["peak_rss_bytes"];
    let resize = format!("solve job.json -n 8 --dir state --json --resize --memory {need_bytes}");
    let (resized, new) = (scratch.run(&resize).expect(0, &[GOES_ON]), scratch.json("solve job.json -n 8"));
    assert!(!resized.stderr.contains("has not declared"), "{}", resized.stderr);
    let resized = resized.json();
    assert_like_a_new_job(&resized, &new);
    for figure in ["peak_rss_bytes", "traffic_bytes"] {
        let [own, usual] = [&resized, &new].map(|result| result[figure]["max"].as_f64().unwrap());
        assert!(own < 1.15 * usual, "{figure} is {own}, and {usual} in a new job");
    }
}

#[test]
fn a_build_that_has_outgrown_its_budget_goes_on_with_more_processes_as_the_refusal_says() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    let plan = scratch.run("plan job.json -n 6").expect(0, &[]).stdout;
    assert!(plan.contains("keeps the work of a half-done build"), "{plan}");
    let need_bytes = &scratch.json("plan job.json -n 6 --commit-every 4")["peak_rss_bytes"];
    let launch = format!("solve job.json --dir state --json --commit-every 4 --memory {need_bytes}");
    scratch.run(&format!("{launch} -n 2")).expect(3, &["a larger P keeps the work", "--resize"]);
    let resized = scratch.run(&format!("{launch} -n 6 --resize")).expect(0, &[GOES_ON]);
    assert_like_a_new_job(&resized.json(), &scratch.json("solve job.json -n 6"));
}

/// On so many, no rank has the directories of all.
#[test]
fn a_stopped_build_goes_on_with_over_64_processes() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    stop_after(&scratch, "solve job.json -n 3 --dir state", 12);
    let resized = scratch.run("solve job.json -n 67 --machines 2 --dir state --json --resize").expect(0, &[GOES_ON]);
    assert_like_a_new_job(&resized.json(), &scratch.json("solve job.json -n 3"));
}

/// The rows of a sheet go to few ranks, so the first stage has uneven lanes. Its ranks are large enough to run a pass ahead.
#[test]
fn ranks_that_run_ahead_stay_in_step_after_a_resize() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-10m").stdout);
    stop_after(&scratch, "solve job.json -n 8 --dir state", 19);
    let resized = scratch.run("solve job.json -n 16 --dir state --json --resize").expect(0, &[GOES_ON]);
    assert_like_a_new_job(&resized.json(), &scratch.json("solve job.json -n 4 --no-commit"));
}

#[test]
fn fewer_processes_build_again_and_say_so() {
    let scratch = Scratch::new();
    scratch.write("job.json", draw_job(&mut Rng::with_seed(1)).to_string());
    crash_after(&scratch, "solve job.json -n 3 --dir state", 9);
    let resized = scratch.run("solve job.json -n 2 --dir state --json --resize").expect(0, &["only more processes"]);
    assert_eq!(result_bits(&resized.json()), result_bits(&scratch.json("solve job.json -n 2")));
}

/// Returns a served job on five machines whose build has gone on after a resize, and the command that launches it again.
fn served_after_a_resize(changes: Value) -> (Scratch, Running, &'static str) {
    let (scratch, launch) = (Scratch::new(), "solve job.json -n 7 --machines 5 --points - --dir state");
    scratch.vary("ising-ring.json", "job.json", changes);
    crash_after(&scratch, &launch.replace("-n 7", "-n 5"), 3);
    let mut run = scratch.start(&format!("{launch} --resize"));
    run.next_json();
    assert!(run.stderr().contains(GOES_ON), "{}", run.stderr());
    (scratch, run, launch)
}

#[test]
fn the_clients_of_a_resized_build_are_told_once_it_is_gone_even_if_its_point_comes_back() {
    // Each of the others doubles the terms, unless its angle is 0.
    let own =
        ["Y0", "Z0 Z1", "X1", "Y1 Y2", "Z2 X3"].repeat(40).into_iter().map(|it| json!({"pauli": it, "parameter": 0}));
    let others = (4..22).map(|site| json!({"pauli": format!("X0 X{site}"), "parameter": 1}));
    let gates = Vec::from_iter(own.chain(others));
    let changes = json!({
        "qubits": 22, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": gates, "parameters": [0.3, 0],
        "min_coefficient": 1e-9, "slope_floor": 0, "max_weight": 22, "evaluate_at": [],
    });
    for other_build in [r#"{"build": [0.1, 0]}"#, r#"{"build": [0.7, 0.7]}"#] {
        let (scratch, port) = (Scratch::new(), Port::claim());
        scratch.vary("ising-ring.json", "job.json", changes.clone());
        scratch.write("secret", "a secret of the tests");
        let place = format!("job.json --port {port} --secret-file secret");
        crash_after(&scratch, &format!("solve {place} -n 2 --serve --dir state"), 3);
        // A build that is refused has then been committed in part, in place of the resized one.
        let options = "--resize --memory 12MiB --commit-every 1";
        let job = scratch.start(&format!("solve {place} -n 3 --serve --dir state {options}"));
        let [mut one, mut other] = [(); 2].map(|()| scratch.start(&format!("ask {place}")));
        assert_eq!(one.next_json(), other.next_json());
        assert!(ask(&mut one, POINT).get("value").is_some() && job.stderr().contains(GOES_ON), "{}", job.stderr());
        other.send_line(other_build);
        let reply = other.next_json();
        assert_eq!(reply["out_of_memory"] == true, other_build.contains("0.7"), "{reply}");
        assert_eq!(ask(&mut other, r#"{"build": [0.3, 0]}"#)["built"], true);
        assert!(ask(&mut other, POINT).get("value").is_some());
        one.send_line(POINT);
        assert_eq!(one.next_json()["replaced"], true);
    }
}

fn lose_a_pair(scratch: &Scratch) {
    [1, 3]
        .into_iter()
        .for_each(|machine| fs::remove_dir_all(scratch.path(&format!("state/machine-{machine}"))).unwrap());
}

#[test]
fn a_job_that_has_lost_both_copies_builds_again_only_once_it_has_left_the_resized_build() {
    let (scratch, mut run, launch) = served_after_a_resize(json!({}));
    ask(&mut run, POINT);
    run.finish().expect(0, &[]);
    copy_folder(&scratch, "state", "whole");
    lose_a_pair(&scratch);
    scratch.start(launch).finish().expect(1, &["cannot be recovered", "a new one would give other last bits"]);

    copy_folder(&scratch, "whole", "state");
    let answers = [false, true].map(|has_lost_a_pair| {
        let mut run = scratch.start(launch);
        run.next_json();
        let answers = [r#"{"build": [0.3, 0.4]}"#, POINT].map(|line| ask(&mut run, line));
        run.finish().expect(0, if has_lost_a_pair { &["the job builds again"] } else { &[] });
        lose_a_pair(&scratch);
        answers
    });
    assert_eq!(answers[0], answers[1]);
}

#[test]
fn a_grown_job_that_has_lost_both_copies_keeps_its_steps_once_the_user_accepts_other_bits() {
    let (scratch, mut run, launch) = served_after_a_resize(json!({"gradient": false}));
    let step = ask(&mut run, STEP);
    run.finish().expect(0, &[]);
    lose_a_pair(&scratch);
    scratch.start(launch).finish().expect(1, &["other last bits", "and --accept-loss builds it again with them"]);
    let mut run = scratch.start(&format!("{launch} --accept-loss"));
    assert_eq!(run.next_json()["grown_steps"], 1);
    ask(&mut run, r#"{"steps": 0}"#);
    assert_eq!(ask(&mut run, STEP), step);
    run.finish().expect(0, &["later answers may have other last bits"]);
}

#[test]
fn the_build_of_a_line_goes_on_when_that_line_comes_again() {
    const LINE: &str = r#"{"build": [0.3, 0.4]}"#;
    let (scratch, launch) = (Scratch::new(), "solve ising-ring.json --points - --dir state");
    let mut run = scratch.start(&format!("{launch} -n 2"));
    run.next_json();
    ask(&mut run, r#"{"build": [0.5, 0.4]}"#);
    run.finish().expect(0, &[]);
    let mut command = scratch.command(&format!("{launch} -n 2 --commit-every 1"));
    let leash = Leash::put_on(&mut command);
    let mut run = Running::start(&mut command);
    leash.give(3);
    run.next_json();
    let round = run.committed_round();
    run.send_line(LINE);
    run.wait_for("a commit in the build", |run| (leash.is_taut() && run.committed_round() > round).then_some(()));
    run.crash();

    let answers = [format!("{launch} -n 3 --resize"), "solve ising-ring.json --points - -n 3".into()].map(|launch| {
        let mut run = scratch.start(&launch);
        run.next_json();
        let answers = json!([ask(&mut run, LINE), ask(&mut run, POINT)]);
        (answers, run.finish().expect(0, &[]).stderr)
    });
    assert_alike(&answers[0].0, &answers[1].0);
    assert!(answers[0].1.contains(GOES_ON), "{}", answers[0].1);
    scratch.run(&format!("{launch} -n 3")).expect(0, &[]);
}

struct Flips;

impl Algebra for Flips {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        is_negative.iter_mut().zip(keys).for_each(|(sign, key)| *sign = key & shift[0] != 0);
        Ok(())
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        worths.iter_mut().zip(keys).for_each(|(worth, key)| *worth = (key % 5) as f64);
        Ok(())
    }
}

#[test]
fn a_solver_of_its_own_goes_on_though_its_visits_had_outgrown_four_bytes() {
    let program =
        solver("resized_builds::a_solver_of_its_own_goes_on_though_its_visits_had_outgrown_four_bytes", |world| {
            let mut circuit = CircuitWriter::new(1, 2);
            circuit.term(&[20], 1.0)?;
            for gate in 0..2000 {
                let angle = Angle::Parameter { index: u32::from(gate % 7 > 1), scale: 1.0 };
                circuit.gate(&Gate { shift: vec![gate % 11], test: vec![20, (gate + 3) % 11], angle })?;
            }
            let mut propagator = Propagator::new(world, circuit.finish(), Flips, &[0.7, FRAC_PI_2], Some(1e-4))?;
            propagator.number_visits_from(3 << 30);
            let (summary, found) = (propagator.build(world)?, propagator.evaluate(world, &[0.6, 1.5])?);
            propagator.finish(world)?;
            let found = json!([summary.terms, summary.pairs, found.value, found.gradient]);
            if world.rank() == 0 { world.publish(found.to_string().as_bytes()) } else { Ok(()) }
        });
    let scratch = Scratch::new();
    let (mut run, leash) = hold_after(&scratch, &format!("run -n 2 --dir state --commit-every 1 {program}"), 12);
    run.wait_for("a commit", |run| (run.committed_round() > 10).then_some(()));
    run.crash();
    drop(leash);
    let resized = scratch.run(&format!("run -n 5 --dir state --json --resize {program}")).expect(0, &[GOES_ON]).json();
    let new = scratch.run(&format!("run -n 5 --json {program}")).json();
    let [resized, new] = [resized, new].map(|all| serde_json::from_str(all["result"].as_str().unwrap()).unwrap());
    assert_alike(&resized, &new);
}
