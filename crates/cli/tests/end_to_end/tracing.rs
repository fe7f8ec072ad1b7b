//! `--trace`.

use std::collections::BTreeSet;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Scratch, result_bits};

fn slices(trace: &Value, process: u64) -> impl Iterator<Item = &Value> {
    trace["traceEvents"].as_array().unwrap().iter().filter(move |event| event["ph"] == "X" && event["pid"] == process)
}

#[test]
fn a_trace_shows_every_round_on_every_machine_and_changes_no_bit() {
    let (scratch, command) = (Scratch::new(), "solve scatter.json -n 66 --machines 3 --no-commit");
    let traced = scratch.json(&format!("{command} --trace trace.json"));
    assert_eq!(result_bits(&traced), result_bits(&scratch.json(command)));

    let trace = scratch.read_json("trace.json");
    let number = |event: &Value, field: &str| event["args"][field].as_u64().unwrap();
    let rounds: BTreeSet<u64> = slices(&trace, 0).map(|event| number(event, "round")).collect();
    assert!((1..=traced["rounds"].as_u64().unwrap()).all(|round| rounds.contains(&round)), "{rounds:?}");
    for event in slices(&trace, 0).filter(|event| event["name"] == "open round") {
        assert_eq!((number(event, "ranks"), number(event, "last_machine")), (66, number(event, "last_rank") / 22));
    }
    for process in 1..=3 {
        let names: BTreeSet<&str> = slices(&trace, process).map(|event| event["name"].as_str().unwrap()).collect();
        assert!(["computing", "posting", "waiting", "hop 1", "sorting"].iter().all(|name| names.contains(name)));
    }
}

#[test]
fn a_trace_names_the_propagators_tasks_in_their_order() {
    let scratch = Scratch::new();
    scratch.json("solve ising-ring.json -n 4 --machines 2 --no-commit --trace trace.json");
    let trace = scratch.read_json("trace.json");
    let mut tasks: Vec<&str> = slices(&trace, 0).filter_map(|event| event["args"]["task"].as_str()).collect();
    tasks.dedup();
    assert_eq!(tasks[..3], ["build", "pruning", "evaluation"]);
}

#[test]
fn a_full_timeline_is_carried_within_the_planned_budget() {
    let (scratch, options) = (Scratch::new(), "job.json -n 2");
    let job =
        json!({"kind": "synthetic", "pattern": "uniform", "terms": 300, "layers": 300, "one_in": 2, "evaluations": 40});
    scratch.write("job.json", job.to_string());
    let budget_bytes = scratch.json(&format!("plan {options}"))["peak_rss_bytes"].as_u64().unwrap();
    let result = scratch.json(&format!("solve {options} --memory {budget_bytes} --trace trace.json"));
    assert!(slices(&scratch.read_json("trace.json"), 0).count() >= 16_384);
    assert!(result["peak_rss_bytes"]["max"].as_u64().unwrap() <= budget_bytes, "{result} is over {budget_bytes}");
}

#[test]
fn a_trace_that_cannot_be_written_is_refused_before_the_job_starts() {
    let finished = Scratch::new().run("solve scatter.json -n 2 --trace absent/trace.json");
    finished.expect(2, &["cannot write the trace to absent/trace.json"]);
}

#[test]
fn a_job_that_is_stopped_leaves_the_trace_of_every_machine() {
    for (machines, signal) in [(1, Signal::TERM), (3, Signal::TERM), (3, Signal::INT)] {
        let scratch = Scratch::new();
        let mut run =
            scratch.start(&format!("solve ising-ring.json -n 3 --machines {machines} --points - --trace trace.json"));
        (0..10).for_each(|_| run.send_line("[0.1, 0.2]"));
        (0..11).for_each(|_| drop(run.next_json()));
        run.launcher().signal(signal);
        run.wait_for_log("error: ");
        assert!(!run.finish().expect(75, &[]).stderr.contains("trace"));
        let trace = scratch.read_json("trace.json");
        assert!(slices(&trace, 0).any(|event| event["args"]["task"] == "evaluation" && event["args"]["ranks"] == 3));
        assert!((1..=machines).all(|machine| slices(&trace, machine).count() > 0));
    }
}
