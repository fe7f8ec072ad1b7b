//! The library's example of a solver on the propagator.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::own_solvers::example;
use crate::support::Scratch;

#[test]
fn a_descent_keeps_its_bits_through_a_kill_and_ends_where_the_reference_says() {
    let (scratch, solver) = (Scratch::new(), example("kicked_ring"));
    let undisturbed = scratch.run(&format!("run -n 3 -- {solver}")).expect(0, &[]).stdout;
    let mut run = scratch.start_on_leash(&format!("run -n 3 --commit-every 1 -- {solver}"));
    run.hold_after_commit(300).signal(Signal::KILL);
    assert_eq!(run.finish().expect(0, &["restart 1: rank 1"]).stdout, undisturbed);

    let kicks = (0..16).rev().map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0}));
    let bonds = (0..16).rev().map(|qubit| json!({"pauli": format!("Z{qubit} Z{}", (qubit + 1) % 16), "parameter": 1}));
    let gates: Vec<_> = kicks.chain(bonds).cycle().take(7 * 32).collect();
    let end: Value = serde_json::from_str(&undisturbed).unwrap();
    let job = json!({
        "kind": "pauli", "qubits": 16, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": gates,
        "parameters": [0.6, 0.9], "min_coefficient": 1e-4, "evaluate_at": [end["point"]],
    });
    scratch.write("job.json", job.to_string());
    let right = scratch.json("reference job.json");
    let [first, last] = [0, 1].map(|at| right["evaluations"][at]["value"].as_f64().unwrap());
    assert!(last < first && (last - end["value"].as_f64().unwrap()).abs() < 1e-12, "{end} against {right}");
}

#[test]
fn a_recalled_evaluation_drops_the_terms_that_the_real_one_dropped() {
    let (scratch, command) = (Scratch::new(), format!("run -n 1 --dir state -- {} growing", example("varying")));
    let first = scratch.run(&command).expect(0, &[]).stdout;
    assert_eq!(scratch.run(&command).expect(0, &["resumed"]).stdout, first);
}

#[test]
fn a_recalled_summary_drops_the_terms_that_its_build_dropped() {
    let (scratch, command) = (Scratch::new(), format!("run -n 1 --dir state -- {} summary", example("varying")));
    let first = scratch.run(&command).expect(0, &[]).stdout;
    assert_eq!(scratch.run(&command).expect(0, &["resumed"]).stdout, first);
}
