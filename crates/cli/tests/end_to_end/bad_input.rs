//! Bad jobs and bad usage get exit status 2 and their cause, and change nothing.

use std::fs;

use serde_json::json;

use crate::support::{Scratch, result_bits};

#[test]
fn a_bad_job_is_named_with_its_place_and_cause() {
    let scratch = Scratch::new();
    let good = fs::read_to_string(scratch.path("three-qubits.json")).unwrap();
    scratch.write("bad.json", good.replace("Y1 Y2", "Y1 Y7"));
    for command in ["solve -n 2 --dir state", "plan -n 2", "reference"] {
        let message = "bad.json: line 7, column 22, at gates[3].pauli: qubit 7 is out of range";
        assert_eq!(scratch.run(&format!("{command} bad.json --json")).expect(2, &[message]).stdout, "");
    }
    assert!(!scratch.path("state").exists());
}

#[test]
fn bad_usage_is_explained() {
    let scratch = Scratch::new();
    scratch.write("hosts", "alpha\nbeta:many\n");
    for (arguments, cause) in [
        ("solve absent.json -n 2", "cannot read absent.json"),
        ("solve . -n 2", "cannot read ."),
        ("solve /dev/zero -n 2", "longer than the limit of 128"),
        ("solve shifts.json", "--processes"),
        ("solve shifts.json -n 0", "0 is not in 1..="),
        ("solve shifts.json -n 2 --memory lots", "such as 64MiB"),
        ("solve shifts.json -n 2 --timeout 5", "with its unit"),
        ("solve shifts.json -n 2 --commit-every 3 --no-commit", "cannot be used with"),
        ("solve shifts.json -n 2 --machines 3", "without a process"),
        ("solve shifts.json -n 2 --machine 1", "--machine 1 is out of range"),
        ("solve shifts.json -n 2 --hostfile hosts", "hosts: line 2: \"beta:many\" is not a host name"),
        ("solve shifts.json -n 2 --points -", "--points needs a pauli job"),
        ("solve three-qubits.json -n 2 --points absent", "cannot read absent"),
        ("run -n 2 -- ./absent-solver", "absent-solver"),
        ("status --dir absent", "absent"),
        ("example ising-2m", "ising-1m"),
    ] {
        println!("{arguments}");
        scratch.run(arguments).expect(2, &[cause]);
    }
}

#[test]
fn a_folder_takes_only_its_own_job_however_that_is_formatted() {
    let scratch = Scratch::new();
    let first = scratch.json("solve three-qubits.json -n 3 --dir state");
    let contents = || scratch.tree("state").into_iter().map(|path| (fs::read(&path).ok(), path)).collect::<Vec<_>>();
    let before = contents();
    scratch.vary("three-qubits.json", "other.json", json!({"parameters": [0.785, 1.25]}));
    for wrong in ["other.json -n 3", "shifts.json -n 3", "three-qubits.json -n 4"] {
        scratch.run(&format!("solve {wrong} --dir state")).expect(2, &["another --dir"]);
        assert!(contents() == before, "{wrong} changed the folder");
    }

    let clean = fs::read_to_string(scratch.path("three-qubits.json")).unwrap();
    scratch.write("typed.json", format!("\u{feff}{}", clean.replace('\n', "\r\n").replace("Z0 Z1", " z1  z0")));
    let again = scratch.json("solve typed.json -n 3 --dir state");
    assert_eq!(result_bits(&again), result_bits(&first));
    assert!(again["resumed_from_round"].as_u64().unwrap() > 0);
}
