//! Readouts, blocks and time series, from the command line.

use serde_json::{Value, json};

use crate::support::Scratch;

fn lines_of_series(log: &str) -> Vec<&str> {
    log.lines().filter(|line| line.contains(" gates: value ")).collect()
}

#[test]
fn a_series_that_runs_out_of_memory_gives_the_points_that_it_has_passed() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    let steps = Vec::from_iter((1..=20).map(|step| 271 * step));
    let fields = json!({"gradient": false, "evaluate_at": [], "preparation": [], "values_of_last": steps});
    scratch.vary("job.json", "job.json", fields);
    scratch.vary("job.json", "job.json", json!({"min_coefficient": 1e-7, "max_weight": null, "otocs": ["Z62", "X63"]}));
    let refused = scratch.run("solve job.json -n 2 --memory 10MiB --json").expect(3, &["does not fit"]);
    let printed: Value = refused.stdout.parse().unwrap();
    let (passed, logged) = (&printed["evaluations"][0], lines_of_series(&refused.stderr));
    assert!((3..20).contains(&logged.len()) && printed["out_of_memory"] == true, "{printed}");
    assert!(logged[0].contains(&format!("last 271 gates: value {} ± ", passed["values"][0])), "{}", logged[0]);

    let gates = scratch.read_json("job.json")["gates"].as_array().unwrap().clone();
    let (gates, steps) = (&gates[gates.len() - 271 * logged.len()..], &steps[..logged.len()]);
    scratch.vary("job.json", "short.json", json!({"gates": gates, "values_of_last": steps}));
    let whole = &scratch.json("solve short.json -n 2")["evaluations"][0];
    assert_eq!((&whole["values"], &whole["otocs_of_last"]), (&passed["values"], &passed["otocs_of_last"]));

    let as_text = scratch.run("solve job.json -n 2 --memory 10MiB").expect(3, &[]);
    assert_eq!(lines_of_series(&as_text.stdout).len(), logged.len());
    scratch.write("lines", "");
    scratch.run("solve job.json -n 2 --memory 10MiB --points lines").expect(3, &["it had passed {\"values\":["]);
}

#[test]
fn bad_readouts_and_blocks_are_refused_with_their_place() {
    let scratch = Scratch::new();
    scratch.vary("three-qubits.json", "afresh.json", json!({"gradient": false}));
    let (up, turn) = ([0, 0, 1], |pauli| json!({"pauli": pauli, "angle": 1}));
    for (fields, place, cause) in [
        (json!({"gradient": true, "weights": true}), "weights", "\"gradient\": false"),
        (json!({"otocs": ["Z0"], "preparation": [{"gate": "h", "qubits": [0]}]}), "otocs", "no \"preparation\""),
        (json!({"otocs": ["Z0", "Z3"]}), "otocs[1]", "out of range"),
        (json!({"overlaps": [{"pauli": "Z0", "coefficient": 1}]}), "overlaps[0]", "expected a list"),
        (json!({"states": [[up, up]]}), "states[0]", "has 2 Bloch vectors"),
        (json!({"states": [[up, [1, 0], up]]}), "states[0][1]", "three numbers"),
        (json!({"states": [[up, up, [1, 0, 1]]]}), "states[0][2]", "at most 1 long"),
        (json!({"gates": [{"block": [turn("X1"), turn("Z0"), turn("X0")]}]}), "gates[0].block[2]", "with gate 1"),
        (json!({"gates": [{"block": [{"gate": "h", "qubits": [0]}]}]}), "gates[0].block[0]", "only rotations"),
    ] {
        scratch.vary("afresh.json", "job.json", fields);
        scratch.run("solve job.json -n 1").expect(2, &[&format!("at {place}: "), cause]);
    }
}
