//! `solve --fit`: a budget in place of a cut-off.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Running, Scratch, assert_close, result_bits};

/// A quench on a ring, at generic angles.
pub fn quench(qubits: usize, steps: usize, more: Value) -> Scratch {
    let step = (0..qubits).flat_map(|qubit| {
        let coupling = format!("Z{qubit} Z{}", (qubit + 1) % qubits);
        [
            json!({"pauli": coupling, "angle": 0.7 + 0.01 * qubit as f64}),
            json!({"pauli": format!("X{qubit}"), "parameter": 0}),
            json!({"pauli": format!("Z{qubit}"), "parameter": 1}),
        ]
    });
    let gates: Vec<_> = step.cycle().take(3 * qubits * steps).collect();
    let observable = json!([{"pauli": "Z1", "coefficient": 2.5}]);
    let job =
        json!({"kind": "pauli", "qubits": qubits, "observable": observable, "gates": gates, "parameters": [0.6, 0.4]});
    let scratch = Scratch::new();
    scratch.write("job.json", job.to_string());
    scratch.vary("job.json", "job.json", more);
    scratch
}

fn cut_offs(result: &Value) -> Vec<f64> {
    result["ladder"].as_array().unwrap().iter().map(|rung| rung["min_coefficient"].as_f64().unwrap()).collect()
}

fn solve_at(scratch: &Scratch, cut_off: &Value) -> Value {
    scratch.vary("job.json", "plain.json", json!({"min_coefficient": cut_off}));
    scratch.json("solve plain.json -n 3")
}

#[track_caller]
fn assert_is_that_of_its_cut_off(scratch: &Scratch, fitted: &Value) {
    assert_eq!(result_bits(fitted), result_bits(&solve_at(scratch, &fitted["min_coefficient"])));
    let [.., before, last] = &fitted["ladder"].as_array().unwrap()[..] else { panic!("{fitted}") };
    assert!(cut_offs(fitted).is_sorted_by(|a, b| a > b) && last["min_coefficient"] == fitted["min_coefficient"]);
    let plain = solve_at(scratch, &before["min_coefficient"]);
    assert_eq!((&before["terms"], &before["value"]), (&plain["terms"], &plain["evaluations"][0]["value"]));
}

#[test]
fn the_last_rung_fills_the_budget_and_has_the_bits_of_a_job_with_its_cut_off() {
    for more in [
        json!({"evaluate_at": [[0.61, 0.4]]}),
        json!({"gradient": false, "values_of_last": [48], "preparation": [], "evaluate_at": [[0.61, 0.4]]}),
        json!({"gradient": false, "operator": {"folder": "out", "above": 0.01}}),
        json!({"check": true}),
    ] {
        let scratch = quench(16, 9, more);
        let fitted = scratch.json("solve job.json -n 3 --fit --memory 12MiB");
        assert_eq!(fitted["limited_by"], "memory");
        assert_is_that_of_its_cut_off(&scratch, &fitted);
        scratch.vary("job.json", "plain.json", json!({"min_coefficient": fitted["min_coefficient"]}));
        let need = scratch.json("plan plain.json -n 3")["peak_rss_bytes"].as_u64().unwrap();
        assert!(
            need > 7 * (12 << 20) / 10 && fitted["exact_peak_rss_bytes"]["max"].as_u64().unwrap() <= 12 << 20,
            "{fitted}"
        );
    }
}

#[test]
fn a_job_that_fits_ends_at_its_own_cut_off_or_is_exact() {
    let scratch = quench(5, 3, json!({}));
    let fitted = scratch.json("solve job.json -n 3 --fit");
    assert_eq!((&fitted["min_coefficient"], &fitted["limited_by"]), (&json!(0.0), &json!("cut_off")));
    let right = scratch.json("reference job.json");
    assert_close(&scratch.read_json("job.json"), &right, &fitted);
    for rung in fitted["ladder"].as_array().unwrap() {
        let miss = rung["value"].as_f64().unwrap() - right["evaluations"][0]["value"].as_f64().unwrap();
        assert!(miss.abs() <= rung["value_error"].as_f64().unwrap(), "{rung}");
    }
    scratch.vary("job.json", "job.json", json!({"min_coefficient": 0.0012345}));
    let fitted = scratch.json("solve job.json -n 3 --fit");
    assert_eq!(fitted["min_coefficient"], 0.0012345);
    assert_is_that_of_its_cut_off(&scratch, &fitted);
}

fn z_factors(bits: u32) -> String {
    (0..32).filter(|qubit| bits >> qubit & 1 == 1).map(|qubit| format!("Z{qubit} ")).collect()
}

/// Its 2,000 terms become four million at a cut-off of 0.001.
fn cliff() -> Scratch {
    let gate = |bits: u32| json!({"pauli": format!("X0 {}", z_factors(bits << 1)), "angle": 0.001});
    let term = |bits: u32| json!({"pauli": z_factors(bits << 12 | 1), "coefficient": 1});
    let (gates, observable): (Vec<_>, Vec<_>) = (0..2000).map(|bits| (gate(bits), term(bits))).unzip();
    quench(23, 0, json!({"gates": gates, "observable": observable}))
}

#[test]
fn a_rung_that_runs_out_of_memory_gives_way_to_a_coarser_one() {
    let scratch = cliff();
    for options in ["", "--machines 3", "--no-commit", "--commit-every 1"] {
        let finished =
            scratch.run(&format!("solve job.json -n 3 --fit --memory 9MiB --max-restarts 0 --json {options}"));
        assert!(finished.stderr.contains("does not fit"), "{}", finished.stderr);
        assert_is_that_of_its_cut_off(&scratch, &finished.json());
    }
}

#[test]
fn a_crash_repeats_one_rung_at_most_and_a_finished_ladder_stays() {
    let scratch = quench(16, 9, json!({}));
    let solve = "solve job.json -n 3 --fit --dir state --json";
    let mut run = scratch.start_on_leash(&format!("{solve} --memory 16MiB"));
    let rungs_in = |log: &str| log.matches("% of the memory").count();
    run.wait_for("two rungs", |run| (rungs_in(&run.stderr()) >= 2).then_some(()));
    run.rank(1).signal(Signal::KILL);
    run.wait_for("four rungs", |run| (rungs_in(&run.stderr()) >= 4).then_some(()));
    run.crash();
    let (before, resumed) = (rungs_in(&run.stderr()), scratch.run(&format!("{solve} --memory 16MiB")));
    let (after, fitted) = (rungs_in(&resumed.stderr), resumed.json());
    assert!(before + after <= cut_offs(&fitted).len() + 2, "{before} and {after} for {fitted}");
    assert_is_that_of_its_cut_off(&scratch, &fitted);
    let again = scratch.run(solve).json();
    assert_eq!((result_bits(&again), &again["ladder"]), (result_bits(&fitted), &fitted["ladder"]));
    scratch.run("solve job.json -n 3 --dir state").expect(2, &["a different job"]);
}

/// Stops each of so many launches once it has committed `rounds` more. Returns the result, and that of an undisturbed run.
fn stopped_ladder(more: Value, stops: usize, rounds: impl Fn(u64) -> u64) -> [Value; 2] {
    let scratch = quench(16, 9, more);
    let solve = "solve job.json -n 3 --fit --memory 9MiB --json --commit-interval 1ms --dir";
    let (straight, mut reached) = (scratch.run(&format!("{solve} clean")).json(), 0);
    for _ in 0..stops {
        let mut run = scratch.start_on_leash(&format!("{solve} state"));
        let goal = reached + rounds(straight["rounds"].as_u64().unwrap());
        reached = run.wait_for("a commit", |run| Some(run.committed_round()).filter(|&round| round >= goal));
        run.launcher().signal(Signal::TERM);
        if run.finish().status == Some(0) {
            break;
        }
    }
    [scratch.run(&format!("{solve} state")).json(), straight]
}

#[test]
fn a_stopped_ladder_has_the_bits_of_an_undisturbed_one() {
    for more in [json!({}), json!({"gradient": false}), json!({"check": true})] {
        let [stopped, straight] = stopped_ladder(more, 4, |all| all / 7);
        assert_eq!((cut_offs(&stopped), result_bits(&stopped)), (cut_offs(&straight), result_bits(&straight)));
    }
}

/// The probes of its terms' values fill half of the memory, so a few bytes of the first rung's share move the third cut-off.
#[test]
fn a_stop_in_the_first_rung_changes_no_cut_off() {
    let step = (0..40).map(|qubit| format!("X{qubit}")).chain((1..40).map(|qubit| format!("Z{} Z{qubit}", qubit - 1)));
    let gates = step.cycle().zip(0..2370).map(|(pauli, parameter)| json!({"pauli": pauli, "parameter": parameter}));
    let profile = json!({
        "gates": Vec::from_iter(gates), "parameters": Vec::from_iter((0..2370).map(|gate| 0.04 + f64::from(gate * 37 % 60) / 1e3)),
        "observable": Vec::from_iter((0..40).map(|qubit| json!({"pauli": format!("Z{qubit}"), "coefficient": 1}))),
        "term_values": true, "min_coefficient": 1e-4,
    });
    let (scratch, solve) = (quench(40, 1, profile), "solve job.json -n 4 --fit --memory 6MiB --dir");
    let mut run = scratch.start_on_leash(&format!("{solve} state --commit-every 1"));
    run.hold_after_commit(3);
    run.kill_all();
    let [calm, stopped] = ["calm", "state"].map(|folder| scratch.json(&format!("{solve} {folder}")));
    assert_eq!((cut_offs(&stopped), result_bits(&stopped)), (cut_offs(&calm), result_bits(&calm)));
}

#[test]
fn a_small_gate_of_a_huge_scale_leaves_a_rung_that_fits() {
    let scratch = quench(16, 9, json!({"parameters": [0.6, 0.4, 0]}));
    let mut gates = scratch.read_json("job.json")["gates"].take();
    gates.as_array_mut().unwrap().push(json!({"pauli": "Y1", "parameter": 2, "scale": 1e9}));
    scratch.vary("job.json", "job.json", json!({"gates": gates}));
    assert!(scratch.json("solve job.json -n 2 --fit --memory 9MiB")["terms"].as_u64() > Some(10_000));
}

#[test]
fn the_pace_of_commits_changes_no_cut_off() {
    let scratch = quench(16, 9, json!({"errors": false}));
    let ladder = |pace| cut_offs(&scratch.json(&format!("solve job.json -n 3 --fit --memory 12MiB {pace}")));
    assert_eq!(ladder("--commit-every 3"), ladder("--commit-interval 1h"));
}

#[test]
fn a_ladder_leaves_room_for_the_results_of_all_points() {
    let point = |number: u32| [vec![0.6 + 1e-3 * f64::from(number)], vec![0.4; 6000]].concat();
    let scratch = quench(16, 9, json!({"parameters": point(0), "evaluate_at": Vec::from_iter((1..64).map(point))}));
    let finished = scratch.run("solve job.json -n 1 --fit --memory 10MiB --json");
    assert_eq!(finished.json()["evaluations"].as_array().unwrap().len(), 64);
}

#[test]
fn a_finished_rung_is_given_up_if_a_smaller_budget_has_no_room_for_its_other_points() {
    let scratch = quench(16, 9, json!({"evaluate_at": [[0.61, 0.4]]}));
    let solve = "solve job.json -n 1 --fit --dir state --json";
    let mut run = scratch.start(&format!("{solve} --memory 200MiB"));
    // The rung before the last is then committed.
    run.wait_for("seven rungs", |run| (run.stderr().matches("% of the memory").count() >= 7).then_some(()));
    run.crash();
    let fitted = scratch.run(&format!("{solve} --memory 7MiB")).json();
    scratch.vary("job.json", "plain.json", json!({"min_coefficient": fitted["min_coefficient"]}));
    assert_eq!(result_bits(&fitted), result_bits(&scratch.json("solve plain.json -n 1")));
}

/// When the build is saved, its probe has had the room of its inputs. A rank that reads it back needs that again.
#[test]
fn a_finished_ladder_answers_under_a_budget_that_is_too_small_for_its_build() {
    let scratch = quench(16, 9, json!({"min_coefficient": 2e-4, "error_terms": 50_000}));
    let solve = "solve job.json -n 1 --fit --dir state --commit-interval 10min";
    let first = result_bits(&scratch.json(&format!("{solve} --memory 200MiB")));
    assert_eq!(result_bits(&scratch.json(&format!("{solve} --memory 9MiB"))), first);
}

#[test]
fn a_finished_ladder_whose_operator_does_not_fit_is_refused_and_keeps_its_terms() {
    let scratch = quench(16, 9, json!({"gradient": false, "operator": {"folder": "out", "above": 0.01}}));
    let solve = "solve job.json -n 2 --fit --dir state --commit-every 2 --memory";
    let first = scratch.json(&format!("{solve} 24MiB"));
    let log = scratch.run(&format!("{solve} 8MiB")).expect(3, &["--memory"]).stderr;
    assert!(!log.contains("committed round"), "{log}");
    let again = scratch.json(&format!("{solve} 24MiB"));
    assert_eq!(result_bits(&again), result_bits(&first));
    assert!(again["rounds"].as_u64().unwrap() <= first["rounds"].as_u64().unwrap() + 2, "{again}");
}

#[test]
fn a_fault_uses_one_of_a_rungs_repeats() {
    let scratch = quench(16, 9, json!({}));
    let mut run = scratch.start_on_leash("solve job.json -n 3 --fit --memory 16MiB --commit-every 1");
    run.wait_for_log("% of the memory");
    let within_rung = run.committed_round() + 8;
    run.hold_after_commit(within_rung).signal(Signal::KILL);
    let log = run.finish().expect(0, &[]).stderr;
    assert!(log.matches("runs again in one piece").count() <= 1, "{log}");
}

#[test]
fn an_unfinished_ladder_goes_on_with_less_memory() {
    let scratch = quench(16, 9, json!({}));
    let solve = "solve job.json -n 3 --fit --dir state --memory";
    let mut run = scratch.start_on_leash(&format!("{solve} 200MiB"));
    run.wait_for_log("committed round");
    run.crash();
    assert_is_that_of_its_cut_off(&scratch, &scratch.json(&format!("{solve} 16MiB")));
}

#[test]
fn the_log_rounds_no_rungs_error_down() {
    let finished =
        quench(6, 3, json!({"min_coefficient": 1e-3})).run("solve job.json -n 2 --fit --memory 32MiB --json");
    let log = finished.stderr.clone();
    let error = finished.json()["ladder"][0]["value_error"].as_f64().unwrap();
    assert!(log.contains(&format!(" ± {error:?}, ")), "{error} in {log}");
}

#[test]
fn a_probe_that_fills_most_of_the_budget_does_not_end_the_ladder() {
    let scratch = quench(16, 4, json!({"min_coefficient": 2e-3, "error_terms": 1e6}));
    let need = scratch.json("plan job.json -n 2")["peak_rss_bytes"].as_u64().unwrap();
    let fitted = scratch.json(&format!("solve job.json -n 2 --fit --memory {}", need * 11 / 10));
    assert_eq!(fitted["min_coefficient"], 2e-3);
}

#[test]
fn a_ladder_that_ends_at_the_size_of_rounding_does_not_blame_memory() {
    let gates = Vec::from_iter((0..24).map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0})));
    let observable = json!([{"pauli": z_factors((1 << 24) - 1), "coefficient": 1}]);
    let scratch =
        quench(24, 0, json!({"gates": gates, "observable": observable, "parameters": [std::f64::consts::PI]}));
    assert_eq!(scratch.json("solve job.json -n 1 --fit --memory 16MiB")["limited_by"], "cut_off");
}

#[test]
fn an_ended_ladder_says_if_more_memory_in_all_would_take_it_further() {
    let scratch = quench(16, 9, json!({}));
    for (options, has_more) in [
        ("2 --memory 9MiB", false),
        ("2 --memory 9MiB", false),
        ("2 --memory 90MiB", true),
        ("8 --memory 9MiB --resize", true),
    ] {
        let log = scratch.run(&format!("solve job.json --fit --dir state -n {options}")).expect(0, &[]).stderr;
        assert_eq!(log.contains("ended under a smaller budget"), has_more, "{options}: {log}");
    }
}

#[test]
fn a_ladder_of_which_no_rung_fits_is_refused_before_any_commit() {
    let scratch = quench(16, 4, json!({"min_coefficient": 1e-2, "error_terms": 1e7}));
    let log = scratch.run("solve job.json -n 2 --fit --memory 16MiB").expect(3, &[]).stderr;
    assert!(!log.contains("committed round"), "{log}");
}

#[test]
fn a_ladder_ends_when_its_time_is_up() {
    let fitted = quench(16, 9, json!({})).json("solve job.json -n 3 --fit --within 1us");
    assert_eq!((cut_offs(&fitted), &fitted["limited_by"]), (vec![0.05], &json!("time")));
}

#[test]
fn a_job_that_no_cut_off_makes_fit_is_refused() {
    let observable: Vec<_> = (1..200_000).map(|bits| json!({"pauli": z_factors(bits), "coefficient": 1})).collect();
    let scratch = quench(19, 1, json!({"observable": observable}));
    scratch.run("solve job.json -n 1 --fit --memory 7MiB").expect(3, &["does not fit"]);
    scratch.run("solve scatter.json -n 1 --fit").expect(2, &["--fit needs a pauli job"]);
}

#[test]
fn a_refusal_estimates_a_budget_a_p_and_a_cut_off() {
    let scratch = quench(16, 9, json!({"min_coefficient": 2e-4}));
    let need = scratch.json("plan job.json -n 2")["peak_rss_bytes"].as_f64().unwrap() / f64::from(1 << 20);
    let refusal =
        scratch.run(&format!("solve job.json -n 2 --memory {}MiB", need as u64 / 2)).expect(3, &["--fit"]).stderr;
    let number = |before: &str| -> f64 {
        refusal.split_once(before).unwrap().1.split(['M', ';', '\n']).next().unwrap().parse().unwrap()
    };
    assert!((need / 2.0..need * 3.0).contains(&number("about --memory ")), "{need}: {refusal}");
    assert!(number("P that would do: about ") > 2.0 && number("min_coefficient that would do: about ") > 2e-4);
}

#[test]
fn a_rung_that_is_interrupted_again_and_again_stops_the_job_and_keeps_the_bits() {
    let scratch = quench(16, 90, json!({"errors": false}));
    let solve = "solve job.json -n 3 --fit --memory 9MiB --json --max-restarts 100 --dir";
    let mut run = scratch.start_on_leash(&format!("{solve} state --commit-every 1"));
    let count = |run: &Running, text: &str| run.stderr().matches(text).count();
    run.wait_for("two rungs", |run| (count(run, "% of the memory") >= 2).then_some(()));
    let has_given_up = |run: &Running| count(run, "no attempt has lasted") > 0;
    while !has_given_up(&run) {
        let (repeats, round) = (count(&run, "runs again in one piece"), run.committed_round());
        run.hold_after_commit(round + 4).signal(Signal::KILL);
        run.wait_for("a repeat", |run| {
            (count(run, "runs again in one piece") > repeats || has_given_up(run)).then_some(())
        });
    }
    assert_eq!(count(&run, "runs again in one piece"), 5);
    let log = run.finish().expect(75, &["whole rung at min_coefficient", "without --fit"]).stderr;
    assert!(!log.split_once("runs again in one piece").unwrap().1.contains("% of the memory"), "{log}");
    let [resumed, straight] = ["state", "clean"].map(|dir| scratch.run(&format!("{solve} {dir}")).json());
    assert!(resumed["resumed_from_round"].as_u64() > Some(0));
    assert_eq!((cut_offs(&resumed), result_bits(&resumed)), (cut_offs(&straight), result_bits(&straight)));
}
