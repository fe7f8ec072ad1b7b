//! Jobs whose attempts end sooner than the leader can look at them.

use std::fs;

use hashferry::engine::{self, LazyArray};
use hashferry::{Algebra, Angle, CircuitWriter, Gate, Propagator, Result, World};
use hashferry_control::{REHEARSAL_STOP, env};
use rustix::process::{Signal, getpid, kill_process};
use serde_json::json;

use super::rebuilds::ask;
use super::solvers::solver;
use super::{Log, scratch, wait_for_attempt};
use crate::support::rehearse;

#[test]
fn a_job_whose_attempts_live_for_forty_quick_steps_keeps_most_of_them() {
    let ranks = solver("short_lives::a_job_whose_attempts_live_for_forty_quick_steps_keeps_most_of_them", |world| {
        let (first, mut sum) = world.restore_value("state")?.unwrap_or((0, 0u64));
        for step in first..300u64 {
            if step == first + 40 && world.rank() == 1 {
                kill_process(getpid(), Signal::KILL).unwrap();
            }
            let mut part = [step];
            world.all_reduce(&mut part, u64::wrapping_add)?;
            sum += part[0];
            world.safe_point(|save| _ = save.value("state", &(step + 1, sum)))?;
        }
        println!("the sum is {sum}");
        Ok(())
    });
    let finished = scratch().run(&format!("run -n 2 --machines 2 --dir state {ranks}")).expect(0, &[]);
    assert!(finished.stdout.contains(&format!("the sum is {}", 299 * 300)), "{finished:?}");
    assert!(Log(&finished.stderr).restarts().len() <= 25, "{}", finished.stderr);
}

/// A cut in a restored pass reads only the inputs that its stages could write. These fill dozens of blocks.
#[test]
fn a_pass_that_is_cut_every_few_stages_keeps_its_bits() {
    let gates = (0..200_usize).map(|gate| {
        let [first, second] = [gate / 2, gate / 5].map(|axis| ["X", "Y", "Z"][axis % 3]);
        json!({"pauli": format!("{first}{} {second}{}", gate % 8, (gate + 1 + gate % 7) % 8), "parameter": gate % 3})
    });
    let job = json!({
        "kind": "pauli", "qubits": 8, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": Vec::from_iter(gates),
        "parameters": [0.3, 0.4, 0.5],
    });
    let scratch = scratch();
    scratch.write("job.json", job.to_string());
    for (processes, every) in [(1, 3), (3, 4)] {
        let options = format!("-n {processes}");
        let mut launches = std::iter::repeat_with(|| rehearse(&scratch, &options, &format!("state-{every}"), every));
        let result = launches.find_map(|result| result).unwrap();
        assert_eq!(result["evaluations"], scratch.json(&format!("solve job.json {options}"))["evaluations"]);
    }
}

/// Stops the job at each safe point from its first evaluation on, and returns rank 0's trace of those.
fn assert_keeps_its_bits_at_every_safe_point(processes: u32, points: u32, noise: Option<f64>) -> String {
    let gates = (0..130_usize).map(|gate| {
        let [first, second] = [gate / 2, gate / 5].map(|axis| ["X", "Y", "Z"][axis % 3]);
        let pauli = format!("{first}{} {second}{}", gate % 8, (gate + 1 + gate % 7) % 8);
        match noise.filter(|_| gate % 10 == 9) {
            Some(rate) => json!({"noise": pauli, "rate": rate}),
            None => json!({"pauli": pauli, "parameter": gate % 3}),
        }
    });
    let job = json!({
        "kind": "pauli", "qubits": 8, "gates": Vec::from_iter(gates), "parameters": [0.3, 0.4, 0.5],
        "observable": [{"pauli": "Z0", "coefficient": 1}, {"pauli": "X3 Z4", "coefficient": 0.5}],
        "evaluate_at": Vec::from_iter((1..points).map(|point| [0.3, 0.4, 0.1 * f64::from(point)])),
        "term_values": true, "min_coefficient": 2e-3,
    });
    let (scratch, options) = (scratch(), format!("-n {processes}"));
    scratch.write("job.json", job.to_string());
    let whole = rehearse(&scratch, &options, "whole", 0).unwrap();
    let trace = fs::read_to_string(scratch.path("whole-traces/0")).unwrap();
    let before = trace.lines().position(|line| line.contains("replay inputs")).unwrap();
    let mut stops = [before].into_iter().chain(std::iter::repeat(1));
    let result = stops.find_map(|every| rehearse(&scratch, &options, "state", every)).unwrap();
    assert_eq!(result["evaluations"], whole["evaluations"]);
    trace
}

#[test]
fn passes_that_meet_resume_at_every_safe_point() {
    assert!(assert_keeps_its_bits_at_every_safe_point(17, 1, None).contains("straddling"));
}

#[test]
fn a_noisy_pass_of_several_points_resumes_at_every_safe_point() {
    assert_keeps_its_bits_at_every_safe_point(4, 9, Some(0.01));
}

#[test]
fn cuts_keep_the_unread_part_of_an_array_or_else_none_of_it() {
    const BLOCK: usize = 8192;
    let program = solver("short_lives::cuts_keep_the_unread_part_of_an_array_or_else_none_of_it", |world| {
        let mut numbers = Vec::from_iter(1..9 * BLOCK as u64);
        let launch = world.restore_value("launch")?.unwrap_or(0);
        if launch == 0 {
            return world.commit(|save| _ = save.value("launch", &1).rewrite("numbers", &numbers));
        }
        if launch == 3 {
            assert!(!world.saved().has("numbers")?);
            println!("it has gone");
            return Ok(());
        }
        let mut array = LazyArray::<u64>::zeroed(world.budget(), "numbers", 0)?;
        array.restore(engine::commits_mut(world))?;
        numbers[4 * BLOCK] = 0;
        if launch == 1 {
            array.get_mut(engine::commits_mut(world), 4 * BLOCK - 1..4 * BLOCK + 1)?[1] = 0;
            world.commit(|save| array.save(save.value("launch", &2)))?;
            assert!(array.get_mut(engine::commits_mut(world), 0..numbers.len())? == numbers);
            return Ok(());
        }
        assert!(world.restore::<u64>("numbers")?[..] == numbers);
        world.commit(|save| _ = save.value("launch", &2))?;
        assert!(array.get_mut(engine::commits_mut(world), 0..1).is_err());
        world.commit(|save| array.save(save.value("launch", &3)))
    });
    let scratch = scratch();
    let [.., last] = [(); 4].map(|()| scratch.run(&format!("run -n 2 --dir state {program}")).expect(0, &[]));
    assert!(last.stdout.contains("it has gone"), "{last:?}");
}

struct Bits;

impl Algebra for Bits {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        let lowest_bit = shift[0] & shift[0].wrapping_neg();
        is_negative.iter_mut().zip(keys).for_each(|(sign, key)| *sign = key & lowest_bit != 0);
        Ok(())
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        worths.iter_mut().zip(keys).for_each(|(worth, key)| *worth = (key % 5) as f64);
        Ok(())
    }
}

/// It has all 48,620 keys with 9 of 18 bits.
fn propagator(world: &mut World) -> Result<Propagator<Bits>> {
    let mut circuit = CircuitWriter::new(1, 1);
    circuit.term(&Vec::from_iter(0..9), 1.0)?;
    for gate in 0..500 {
        let mut bits = vec![gate % 18, (gate + 1 + gate % 17) % 18];
        bits.sort_unstable();
        circuit.gate(&Gate { shift: bits.clone(), test: bits, angle: Angle::Parameter { index: 0, scale: 1.0 } })?;
    }
    Propagator::new(world, circuit.finish(), Bits, &[0.9], None)
}

fn private_bytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

fn act_as_told(world: &mut World) -> Result<()> {
    let bytes_before = private_bytes();
    let mut propagator = propagator(world)?;
    let (read_bytes, plan_bytes) = (private_bytes().saturating_sub(bytes_before), world.budget().shelved_bytes());
    eprintln!("took {read_bytes} bytes for a plan of {plan_bytes}");
    assert!(!world.is_resumed() || read_bytes < plan_bytes / 3);
    for act in std::env::var("ACTS").unwrap().split(", ") {
        match act {
            "build" => _ = propagator.build(world)?,
            "commit" => propagator.commit(world)?,
            "commit nothing" => hashferry::engine::commit(world, |_| {})?,
            _ => {
                let found = propagator.evaluate(world, &[0.4])?;
                println!("found {:?}", (found.value, found.gradient));
            }
        }
    }
    Ok(())
}

#[test]
fn a_propagator_resumes_without_reading_its_plan_and_keeps_its_bits() {
    let program = solver("short_lives::a_propagator_resumes_without_reading_its_plan_and_keeps_its_bits", act_as_told);
    let scratch = scratch();
    // Gives what it has found, unless it is stopped after so many safe points.
    let launch = |folder: &str, acts: &str, safe_points: u32| {
        // All these jobs add to one trace of rank 0's rehearsal.
        let mut command = scratch.command(&format!("run -n 1 --dir {folder} --output 0 {program}"));
        command.env("ACTS", acts).env(env::REHEARSAL, format!("{safe_points} {}", scratch.path("").display()));
        let (output, is_stopped) = (command.output().unwrap(), fs::remove_file(scratch.path(REHEARSAL_STOP)).is_ok());
        println!("{acts}: {}", String::from_utf8_lossy(&output.stderr));
        assert!(if safe_points > 0 { is_stopped } else { output.status.success() });
        String::from_utf8(output.stdout).unwrap().lines().find_map(|line| Some(line.split_once("found ")?.1.to_owned()))
    };
    let calm = launch("calm", "evaluate", 0).unwrap();
    // A commit of the solver's own drops the values that the evaluation has yet to read.
    for (folder, launches) in
        [("one", &["commit nothing, evaluate"][..]), ("two", &["commit nothing, commit", "evaluate"])]
    {
        launch(folder, "build, commit", 0);
        assert_eq!([(); 2].map(|()| launch(folder, "evaluate", 12)), [None, None]);
        assert_eq!(launches.iter().find_map(|acts| launch(folder, acts, 0)).unwrap(), calm);
    }
}

/// With one copy, a job that waits reads its whole plan, so that it could save that again.
#[test]
fn a_served_job_that_has_a_point_to_answer_resumes_without_reading_its_plan() {
    let gates = (0..600_usize).map(|gate| {
        let [first, second] = [gate / 2, gate / 5].map(|axis| ["X", "Y", "Z"][axis % 3]);
        json!({"pauli": format!("{first}{} {second}{}", gate % 8, (gate + 1 + gate % 7) % 8), "parameter": 0})
    });
    let observable = json!([{"pauli": "Z0", "coefficient": 1}]);
    let job = json!({
        "kind": "pauli", "qubits": 8, "observable": observable, "gates": Vec::from_iter(gates), "parameters": [0.3],
        "errors": false,
    });
    let (scratch, serve) = (scratch(), "solve job.json -n 2 --dir state --points -");
    scratch.write("job.json", job.to_string());
    let mut run = scratch.start(serve);
    run.next_json();
    let answer = ask(&mut run, "[0.4]");
    // The last answer is kept, and would not be worked out again.
    ask(&mut run, "[0.5]");
    run.crash();

    run = scratch.start_on_leash(&format!("{serve} --commit-every 2"));
    run.next_json();
    let (rank, round) = (run.rank(0), run.committed_round());
    let waiting_kib = rank.heap_kib().unwrap();
    run.send_line("[0.4]");
    run.wait_for("a step", |run| (run.committed_round() > round).then_some(()));
    rank.signal(Signal::KILL);
    wait_for_attempt(&mut run, 2);
    // The ranks wait for this commit, so they have had no time to come to the rest of the plan.
    run.wait_for("the first commit", |run| run.stderr().rsplit("resumed").next()?.contains("committed").then_some(()));
    let working_kib = run.rank(0).heap_kib().unwrap();
    assert!(working_kib < waiting_kib * 2 / 3, "{working_kib} KiB, and {waiting_kib} with the whole plan");
    run.let_go();
    assert_eq!(run.next_json(), answer);
}
