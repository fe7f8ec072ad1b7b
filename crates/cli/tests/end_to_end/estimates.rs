//! `plan` for jobs that are too large to count. How well it extrapolates is tested beside `fit/growth.rs`.

use serde_json::json;

use crate::support::Scratch;

#[test]
fn an_estimate_is_labelled_and_gives_no_verdict() {
    let scratch = Scratch::new();
    for (job, cut_off) in [("ising-ring.json", 0.02), ("three-qubits.json", 1e-300)] {
        scratch.vary(job, "job.json", json!({"min_coefficient": cut_off}));
        let (plan, answer) = (scratch.json("plan job.json -n 4 --estimate"), scratch.json("solve job.json -n 2"));
        assert!(plan["basis"] == "extrapolation" && plan["fits"].is_null(), "{plan}");
        assert_eq!([&plan["low"]["terms"], &plan["terms"], &plan["high"]["terms"]], [&answer["terms"]; 3]);
    }
    assert!(scratch.run("plan job.json -n 4 --estimate").expect(0, &[]).stdout.contains("this is an estimate"));
    scratch.run("plan job.json -n 4").expect(0, &["`plan --estimate`"]);
    scratch.vary("job.json", "empty.json", json!({"observable": []}));
    assert_eq!(scratch.json("plan empty.json -n 4 --estimate")["terms"], 0);

    scratch.vary("job.json", "job.json", json!({"gradient": false}));
    let plan = scratch.json("plan job.json -n 4 --estimate");
    assert!(plan["terms"].is_null() && plan["peak_rss_bytes"].is_u64(), "{plan}");
    scratch.vary("job.json", "job.json", json!({"min_coefficient": 0}));
    scratch.run("plan job.json -n 4 --estimate").expect(2, &["min_coefficient above 0"]);
}

#[test]
fn formulas_hold_at_a_trillion_terms() {
    let scratch = Scratch::new();
    scratch.vary("ising-ring.json", "capped.json", json!({"gradient": false}));
    for (job, field, terms) in [("capped.json", "max_terms", 10u64.pow(13)), ("scatter.json", "terms", 10u64.pow(12))] {
        let [tenth, whole] = [terms / 10, terms].map(|terms| {
            scratch.vary(job, "job.json", json!({field: terms}));
            let refused = scratch.run("plan job.json -n 16384 --memory 8MiB --estimate --json").expect(3, &[]);
            let plan: serde_json::Value = refused.stdout.parse().unwrap();
            assert_eq!(plan["basis"], "formula");
            plan["peak_rss_bytes"].as_u64().unwrap()
        });
        assert!((5 * tenth..=12 * tenth).contains(&whole) && whole > 8 * terms / 16_384, "{tenth} and {whole}");
    }
}
