//! The errors of `pauli` answers, as the command line prints them and as state folders keep them.

use serde_json::{Value, json};

use crate::support::{Scratch, without_errors};

/// The ring as `job.json`, truncated a little.
fn ring(fields: &Value) -> Scratch {
    let scratch = Scratch::new();
    let gates = scratch.read_json("ising-ring.json")["gates"].clone();
    let gates = &gates.as_array().unwrap()[..gates.as_array().unwrap().len() / 2];
    scratch.vary("ising-ring.json", "job.json", json!({"gates": gates, "max_weight": null, "min_coefficient": 1e-3}));
    scratch.vary("job.json", "job.json", fields.clone());
    scratch
}

fn kinds() -> [Value; 3] {
    let pool = json!([[{"pauli": "Y0", "coefficient": 3}]]);
    [
        json!({}),
        json!({"check": true}),
        json!({"gradient": false, "preparation": [], "values_of_last": [9], "pool": pool}),
    ]
}

fn replies(scratch: &Scratch, command: &str, lines: &[Value]) -> Vec<Value> {
    scratch.write("lines", lines.iter().map(|line| format!("{line}\n")).collect::<String>());
    let finished = scratch.run(&format!("{command} --points lines")).expect(0, &[]);
    finished.stdout.lines().skip(1).map(|line| line.parse().unwrap()).collect()
}

#[track_caller]
fn assert_has_the_limits(scratch: &Scratch, answer: &Value) {
    let size = |number: &Value| number.as_f64().unwrap().abs();
    let observable = scratch.read_json("job.json")["observable"].clone();
    let norm: f64 = observable.as_array().unwrap().iter().map(|term| size(&term["coefficient"])).sum();
    assert!((size(&answer["value_error"]) - size(&answer["value"]) - norm).abs() < 1e-9, "{answer}");
    assert!(answer["slopes"].is_null() || size(&answer["slopes_error"][0]) >= 3.0 * norm, "{answer}");
    assert_eq!(answer["accuracy"], "unknown");
}

#[test]
fn a_stale_point_is_named_and_keeps_its_growth_through_a_resize() {
    let scratch = ring(&json!({"error_terms": 1}));
    let built = scratch.read_json("job.json")["parameters"].clone();
    let far = json!(Vec::from_iter(built.as_array().unwrap().iter().map(|angle| angle.as_f64().unwrap() + 0.7)));
    scratch.vary("job.json", "job.json", json!({"evaluate_at": [far]}));
    let text = scratch.run("solve job.json -n 2 --dir state").expect(0, &["since its growth is over 3"]).stdout;
    assert_eq!(text.matches("(strayed, growth ").count(), 1, "{text}");
    let found = scratch.json("solve job.json -n 3 --dir state --resize")["evaluations"].clone();
    assert_eq!((&found[0]["growth"], &found[1]["accuracy"]), (&json!(1.0), &json!("strayed")));
    let served = replies(&scratch, "solve job.json -n 2", &[json!({"evaluate": far, "errors": false}), far]);
    assert!(served.iter().all(|reply| reply["growth"] == found[1]["growth"]), "{served:?}");
}

#[test]
fn the_text_gives_each_error_or_says_once_that_the_accuracy_is_unknown() {
    for fields in kinds() {
        let scratch = ring(&fields);
        let known = scratch.run("solve job.json -n 2").expect(0, &[]);
        let first = known.stdout.lines().find(|line| line.contains("evaluation 0")).unwrap();
        assert!(first.matches(" ± ").count() >= 3 && known.stdout.contains(", errors "), "{}", known.stdout);

        scratch.vary("job.json", "job.json", json!({"min_coefficient": 0.5}));
        let unknown = scratch.run("solve job.json -n 2").expect(0, &[]);
        assert_eq!(unknown.stdout.matches("(accuracy unknown)").count(), 2, "{}", unknown.stdout);
        assert_eq!(unknown.stderr.matches("the accuracy is unknown").count(), 1);
    }
}

#[test]
fn a_folder_keeps_errors_through_a_resize_and_gives_the_limits_where_it_has_none() {
    for fields in kinds() {
        let scratch = ring(&fields);
        scratch.vary("job.json", "bare.json", json!({"errors": false}));
        let first = scratch.json("solve job.json -n 2 --dir state");
        assert!(first["evaluations"][0]["accuracy"] == "estimated" && first["seconds"]["errors"].is_f64(), "{first}");
        let bare = scratch.json("solve bare.json -n 2 --dir state");
        assert_eq!(
            (&bare["evaluations"], &bare["seconds"]["errors"]),
            (&without_errors(&first["evaluations"]), &Value::Null)
        );
        assert_eq!(scratch.json("solve job.json -n 3 --dir state --resize")["evaluations"], first["evaluations"]);

        assert_eq!(scratch.json("solve bare.json -n 2 --dir bare")["evaluations"], bare["evaluations"]);
        let late = scratch.json("solve job.json -n 2 --dir bare");
        assert_eq!(without_errors(&late["evaluations"]), bare["evaluations"]);
        assert_has_the_limits(&scratch, &late["evaluations"][0]);
    }
}

#[test]
fn so_does_one_that_has_grown() {
    let scratch = ring(&kinds()[2]);
    scratch.vary("job.json", "bare.json", json!({"errors": false}));
    let lines = [json!({"grow": [{"pauli": "X0", "angle": 0.2}]})];
    let reply = |command: &str| replies(&scratch, command, &lines).remove(0);
    let first = reply("solve job.json -n 2 --dir state");
    assert_eq!(first["accuracy"], "estimated");
    assert_eq!(reply("solve bare.json -n 2 --dir state"), without_errors(&first));
    assert_eq!(reply("solve job.json -n 3 --dir state --resize"), first);

    assert_eq!(reply("solve bare.json -n 2 --dir bare"), without_errors(&first));
    assert_has_the_limits(&scratch, &reply("solve job.json -n 2 --dir bare"));
}

#[test]
fn a_line_may_leave_out_the_errors_of_its_point() {
    let (scratch, point) = (ring(&json!({})), json!([0.61, 0.9]));
    let bare = json!({"evaluate": point, "errors": false});
    let lines =
        [bare.clone(), point.clone(), json!({"evaluate": point}), bare, json!({"evaluate": point, "error": false})];
    let found = replies(&scratch, "solve job.json -n 2", &lines);
    assert!(found[1]["gradient_error"][1].is_f64() && found[1] == found[2], "{found:?}");
    let mut growth_alone = without_errors(&found[1]);
    growth_alone["growth"] = json!(found[1]["growth"].as_f64().unwrap());
    assert!(found[0] == growth_alone && found[0] == found[3] && found[4]["error"].is_string(), "{found:?}");
}

#[test]
fn error_terms_find_an_accuracy_that_was_unknown_and_leave_it_the_same_job() {
    let (scratch, lines) = (ring(&json!({"min_coefficient": 0.5})), [json!([0.6, 0.9])]);
    assert_has_the_limits(&scratch, &replies(&scratch, "solve job.json -n 2 --dir state", &lines)[0]);
    scratch.vary("job.json", "job.json", json!({"error_terms": 1e5}));
    let found = &replies(&scratch, "solve job.json -n 2 --dir state", &lines)[0];
    scratch.vary("job.json", "exact.json", json!({"min_coefficient": null}));
    let exact = &replies(&scratch, "solve exact.json -n 1", &lines)[0];
    let distance = (found["value"].as_f64().unwrap() - exact["value"].as_f64().unwrap()).abs();
    assert!((distance..1.1 * distance).contains(&found["value_error"].as_f64().unwrap()), "{found} and {exact}");

    scratch.vary("job.json", "job.json", json!({"gradient": false}));
    scratch.run("solve job.json -n 1").expect(2, &["at error_terms", "makes no probe"]);
}

#[test]
fn the_errors_of_served_points_are_timed() {
    let scratch = ring(&kinds()[0]);
    let seconds = |line: &str| {
        scratch.write("lines", line);
        let output = scratch.run("solve job.json -n 2 --json --points lines").expect(0, &[]).stdout;
        output.lines().last().unwrap().parse::<Value>().unwrap()["seconds"]["errors"].as_f64()
    };
    assert!(seconds("[0.6, 0.9]") > Some(0.0));
    assert_eq!(seconds(r#"{"evaluate": [0.6, 0.9], "errors": false}"#), Some(0.0));
}

#[test]
fn an_estimate_changes_no_other_number_and_is_the_same_served_or_resized() {
    for fields in kinds() {
        let scratch = ring(&fields);
        let plain = scratch.json("solve job.json -n 2")["evaluations"].clone();
        let all = scratch.json("solve job.json -n 2 --estimate --dir state")["evaluations"].clone();
        let mut first = all[0].as_object().unwrap().clone();
        let [error, of_slopes, verdict] =
            ["value_estimated_error", "gradient_estimated_error", "verdict"].map(|name| first.remove(name));
        assert_eq!((&Value::from(first), verdict), (&plain[0], Some("estimated".into())));
        assert!(error.unwrap().as_f64() <= plain[0]["value_error"].as_f64(), "{all}");
        assert_eq!(of_slopes.is_some_and(|errors| errors[1].is_f64()), plain[0]["gradient"].is_array());

        assert_eq!(scratch.json("solve job.json -n 3 --estimate --dir state --resize")["evaluations"], all);
        assert_eq!(scratch.json("solve job.json -n 3 --dir state")["evaluations"], plain);
        let point = scratch.read_json("job.json")["parameters"].clone();
        assert_eq!(replies(&scratch, "solve job.json -n 2 --estimate", &[point])[0], all[0]);
        let text = scratch.run("solve job.json -n 2 --estimate").expect(0, &[]).stdout;
        assert!(text.contains("(estimated; the bound is "), "{text}");
    }
}

#[test]
fn a_far_point_has_no_estimate_until_it_is_built_and_a_coarse_job_has_none_at_all() {
    for limits in [json!({}), json!({"min_coefficient": null, "max_weight": 5, "error_terms": 1})] {
        let (scratch, far) = (ring(&limits), json!([0.45, 0.3]));
        scratch.vary("job.json", "job.json", json!({"parameters": [0.05, 0.05], "estimate": true}));
        let found = replies(&scratch, "solve job.json -n 2", &[far.clone(), json!({"build": far}), far]);
        // With no cut-off, both builds have the same pairs.
        let [before, after] = [0, 2].map(|line| json!([found[line]["verdict"], found[line]["value_estimated_error"]]));
        assert_eq!(before, if limits == json!({}) { json!(["strayed", null]) } else { after });
        assert!(found[2]["verdict"] == "estimated" && found[2]["value_estimated_error"].is_f64(), "{found:?}");
    }
    for fields in kinds() {
        let scratch = ring(&fields);
        scratch.vary("job.json", "job.json", json!({"min_coefficient": 0.5, "evaluate_at": []}));
        let run = scratch.run("solve job.json -n 2 --estimate").expect(0, &["has not converged"]);
        assert!(run.stdout.contains("(not converged)") && run.stderr.contains("unknown"), "{}", run.stdout);
    }
    ring(&json!({"errors": false})).run("solve job.json -n 1 --estimate").expect(2, &["needs the errors"]);
}

#[test]
fn asking_for_an_estimate_removes_no_warning_and_each_answer_without_one_is_warned_of() {
    let far =
        json!({"parameters": [0.05, 0.05], "evaluate_at": [[0.45, 0.3]], "min_coefficient": null, "max_weight": 3});
    let unbounded = json!({"parameters": [0.45, 0.3], "evaluate_at": [], "error_terms": 1});
    for (fields, doubt) in [(far, "what the build can answer"), (unbounded, "accuracy is unknown")] {
        let scratch = ring(&fields);
        let plain = scratch.run("solve job.json -n 2").expect(0, &["warning"]).stderr;
        let is_told = |text: &&str| plain.contains(text);
        let told = Vec::from_iter(["accuracy is unknown", "what the build can answer"].into_iter().filter(is_told));
        // The second launch finds the answers in its folder.
        for _ in 0..2 {
            scratch.run("solve job.json -n 2 --estimate --dir state").expect(0, &[&told[..], &[doubt]].concat());
        }
    }
}

/// The stops fall in the propagations at the job's point, beside it and at another, and in both builds and their passes.
#[test]
fn estimates_of_slopes_and_of_other_points_keep_their_bits_wherever_the_job_is_killed() {
    let scratch =
        ring(&json!({"estimate": true, "parameters": [0.3, 0.2], "evaluate_at": [[0.32, 0.21]], "error_terms": 1}));
    let whole = scratch.json("solve job.json -n 2");
    let [own, other] = [0, 1].map(|point| &whole["evaluations"][point]);
    assert!(own["gradient_estimated_error"][0].as_f64() < own["gradient_error"][0].as_f64(), "{own}");
    assert!(other["value_estimated_error"].as_f64().is_some_and(|error| Some(error) < other["value_error"].as_f64()));
    for part in 1..16 {
        let command = format!("solve job.json -n 2 --commit-every 1 --dir state{part}");
        let mut run = scratch.start_on_leash(&command);
        run.hold_after_commit(whole["rounds"].as_u64().unwrap() * part / 16);
        run.kill_all();
        assert_eq!(scratch.json(&command)["evaluations"], whole["evaluations"], "after {part} sixteenths");
    }
    let lines = [json!([0.32, 0.21]), json!({"build": [0.4, 0.2]}), json!({"build": [0.3, 0.2]}), json!([0.3, 0.2])];
    let served = replies(&scratch, "solve job.json -n 2", &lines);
    assert_eq!([&served[3], &served[0]], [own, other]);
}

#[test]
fn a_ladder_ends_at_its_tolerance_and_its_folder_keeps_each_rungs_estimate() {
    for fields in kinds() {
        let scratch = ring(&fields);
        scratch.vary("job.json", "job.json", json!({"min_coefficient": 1e-9}));
        let found = scratch.json("solve job.json -n 2 --fit --tolerance 1e-3 --dir state");
        let (last, earlier) = found["ladder"].as_array().unwrap().split_last().unwrap();
        let is_within = |rung: &Value| rung["value_estimated_error"].as_f64().is_some_and(|error| error <= 1e-3);
        assert!(found["limited_by"] == "tolerance" && is_within(last) && !earlier.iter().any(is_within), "{found}");
        assert!(earlier[0]["kept"].is_f64() && is_within(&found["evaluations"][0]), "{found}");
        let again = scratch.json("solve job.json -n 2 --fit --tolerance 1e-3 --dir state");
        assert_eq!((&again["ladder"], &again["evaluations"]), (&found["ladder"], &found["evaluations"]));
        let met = scratch.run("solve job.json -n 2 --fit --tolerance 1e-3 --dir state").expect(0, &[]);
        assert!(!met.stderr.contains("not reached"), "{}", met.stderr);
        scratch.vary("job.json", "job.json", json!({"min_coefficient": 1e-3}));
        scratch.run("solve job.json -n 2 --fit --tolerance 1e-9").expect(0, &["tolerance of 1e-9 was not reached"]);
    }
}

/// The stops fall in the coarser runs, in the propagation that has the draws, and in the build.
#[test]
fn an_estimate_goes_on_through_a_resize() {
    for gradient in [false, true] {
        let scratch = ring(
            &json!({"estimate": true, "gradient": gradient, "evaluate_at": [], "error_terms": gradient.then_some(1)}),
        );
        let whole = scratch.json("solve job.json -n 2");
        let error = |result: &Value| result["evaluations"][0]["value_estimated_error"].as_f64().unwrap();
        for eighths in 1..7 {
            let mut run = scratch.start_on_leash(&format!("solve job.json -n 2 --commit-every 1 --dir state{eighths}"));
            run.hold_after_commit(whole["rounds"].as_u64().unwrap() * eighths / 8);
            run.kill_all();
            let resized = scratch.json(&format!("solve job.json -n 3 --resize --dir state{eighths}"));
            let bound = resized["evaluations"][0]["value_error"].as_f64().unwrap();
            assert!(error(&resized) < bound && (0.3..3.0).contains(&(error(&resized) / error(&whole))), "{resized}");
        }
    }
}

#[test]
fn a_point_whose_estimate_does_not_fit_is_still_answered() {
    let scratch = Scratch::new();
    let bonds = (0..32).map(|bond| format!("Z{} Z{}", bond % 16, (bond + 1 + bond / 16 * 3) % 16));
    let step = (0..16).map(|qubit| (format!("X{qubit}"), 0)).chain(bonds.map(|bond| (bond, 1)));
    let step = Vec::from_iter(step.map(|(pauli, parameter)| json!({"pauli": pauli, "parameter": parameter})));
    let job = json!({
        "kind": "pauli", "qubits": 16, "observable": [{"pauli": "Z2", "coefficient": 1}], "gates": vec![step; 5].concat(),
        "parameters": [0.3, 0.35], "min_coefficient": 1e-5, "estimate": true,
    });
    scratch.write("job.json", job.to_string());
    let need_bytes = scratch.json("plan job.json -n 2")["peak_rss_bytes"].as_u64().unwrap();
    let lines = [json!([0.34, 0.39]), json!([0.5, 0.6]), json!([0.3, 0.35])];
    let [ample, tight] = ["", &format!("--memory {need_bytes}")]
        .map(|budget| replies(&scratch, &format!("solve job.json -n 2 {budget}"), &lines));
    assert!((0..3).all(|line| tight[line]["gradient"] == ample[line]["gradient"]), "{tight:?}");
    assert!(
        ample[0]["verdict"] == "estimated" && tight[0]["verdict"] == "strayed" && tight[2] == ample[2],
        "{tight:?}"
    );
}

#[test]
fn an_estimated_job_fits_the_budget_of_its_plan() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    for gradient in [false, true] {
        scratch.vary("job.json", "job.json", json!({"estimate": true, "gradient": gradient}));
        let need_bytes = scratch.json("plan job.json -n 4")["peak_rss_bytes"].as_u64().unwrap();
        let found = scratch.json(&format!("solve job.json -n 4 --memory {need_bytes}"));
        // Without a margin, one run in a few was refused.
        assert!(found["exact_peak_rss_bytes"]["max"].as_u64().unwrap() + (64 << 10) < need_bytes, "{found}");
    }
}
