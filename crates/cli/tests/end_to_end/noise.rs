//! Jobs with noise and with the values of their terms, on real processes.

use serde_json::{Value, json};

use crate::support::{Scratch, assert_close, rehearse, result_bits};

/// Half of the ring as `job.json`, with a channel after each gate. Their rates all differ, some are negative, and every other
/// one has the third parameter.
fn noisy_ring(fields: Value) -> Scratch {
    let scratch = Scratch::new();
    let (ring, mut gates) = (scratch.read_json("ising-ring.json"), Vec::new());
    let (plain, qubits) = (ring["gates"].as_array().unwrap(), ring["qubits"].as_u64().unwrap() as usize);
    for (number, gate) in plain[..plain.len() / 2].iter().enumerate() {
        let string = format!("{}{}", ['X', 'Y', 'Z'][number % 3], 5 * number % qubits);
        let rate = 0.01 + 0.02 * (number as f64).sin();
        let noise = [json!({"noise": string, "rate": rate}), json!({"noise": string, "parameter": 2, "scale": rate})];
        gates.extend([gate.clone(), noise[number % 2].clone()]);
    }
    let observable = Vec::from_iter((0..qubits).map(|qubit| json!({"pauli": format!("Z{qubit}"), "coefficient": 1})));
    let own = json!({
        "observable": observable, "gates": gates, "parameters": [0.3, 0.4, 1], "evaluate_at": [[0.3, 0.4, 2]],
        "max_weight": null, "min_coefficient": 1e-5,
    });
    scratch.vary("ising-ring.json", "job.json", own);
    scratch.vary("job.json", "job.json", fields);
    scratch
}

#[test]
fn a_noisy_job_fits_its_plan_and_keeps_its_bits_wherever_it_is_stopped() {
    for fields in [json!({"term_values": true}), json!({"gradient": false, "preparation": [], "values_of_last": [31]})]
    {
        let scratch = noisy_ring(fields);
        let need = scratch.json("plan job.json -n 3")["peak_rss_bytes"].as_u64().unwrap();
        let whole = scratch.json(&format!("solve job.json -n 3 --memory {need}"));
        assert_close(&scratch.read_json("job.json"), &scratch.json("reference job.json"), &whole);
        assert!(whole["peak_rss_bytes"]["max"].as_u64().unwrap() <= need, "{whole}");
        assert_eq!(whole["evaluations"][1]["accuracy"], "estimated");

        let every = whole["rounds"].as_u64().unwrap() as usize / 12;
        let (stops, resumed) =
            (0..).find_map(|stops| Some((stops, rehearse(&scratch, "-n 3", "state", every.max(2))?))).unwrap();
        assert!(stops > 2, "{stops}");
        assert_eq!(result_bits(&resumed), result_bits(&whole));
        assert_eq!(result_bits(&scratch.json("solve job.json -n 2 --dir state --resize")), result_bits(&whole));
    }
}

#[test]
fn bad_noise_is_named_with_its_place() {
    let scratch = Scratch::new();
    let gates = |entry: Value| json!({"gates": [{"noise": "Z0", "rate": -1}, entry]});
    for (fields, cause) in [
        (gates(json!({"noise": "X7", "rate": 0.1})), "at gates[1].noise: qubit 7 is out of range"),
        (gates(json!({"noise": "X0"})), "at gates[1]: noise needs \"rate\" or \"parameter\""),
        (gates(json!({"noise": "X0", "rate": 1, "parameter": 0})), "at gates[1]: noise takes \"rate\" or"),
        (gates(json!({"noise": "X0", "rate": 1, "scale": 2})), "at gates[1].scale: only a \"parameter\""),
        (gates(json!({"noise": "X0", "parameter": 2})), "at gates[1].parameter: parameter 2 is out of range"),
        (gates(json!({"noise": "X0", "rate": -400})), "at gates[1].rate: exp(-2 rate) overflows"),
        (gates(json!({"noise": "X0", "angle": 1})), "\"angle\""),
        (json!({"preparation": [{"noise": "X0", "rate": 1}]}), "at preparation[0]: a preparation takes only Clifford"),
        (json!({"term_values": true, "gradient": false}), "at term_values: the terms' values come with the gradient"),
        (json!({"term_values": [0]}), "at term_values: "),
    ] {
        scratch.vary("three-qubits.json", "job.json", fields);
        scratch.run("solve job.json -n 2").expect(2, &["job.json: line ", cause]);
    }
}
