//! Comparing results.

use serde_json::Value;

/// The fields that must not differ between runs at one P. The text of a float stands for its bits.
pub fn result_bits(result: &Value) -> String {
    assert!(result["evaluations"].is_array(), "not a result: {result}");
    ["terms", "pairs", "contributions", "evaluations"].map(|field| result[field].to_string()).join(" ")
}

/// Checks a result against the right answer to a job, within the tolerances of `docs/jobs.md`.
#[track_caller]
pub fn assert_close(job: &Value, right: &Value, result: &Value) {
    for count in ["terms", "pairs", "contributions"] {
        assert_eq!(result[count], right[count], "{count} in {result}");
    }
    let list = |value: &Value| value.as_array().cloned().unwrap_or_default();
    let norm: f64 = list(&job["observable"]).iter().map(|term| term["coefficient"].as_f64().unwrap().abs()).sum();
    assert_eq!(list(&result["evaluations"]).len(), list(&right["evaluations"]).len());
    for (right, got) in list(&right["evaluations"]).iter().zip(list(&result["evaluations"])) {
        let scale = right["scale"].as_f64().unwrap_or(norm);
        let agree = |right: &Value, got: &Value, tolerance: f64| match (right.as_f64(), got.as_f64()) {
            (Some(right), Some(got)) => (right - got).abs() <= tolerance * scale,
            _ => right == got,
        };
        let (right_slopes, slopes) = (list(&right["gradient"]), list(&got["gradient"]));
        let close = ["value", "adjoint"].iter().all(|sum| agree(&right[sum], &got[sum], 1e-12))
            && right_slopes.len() == slopes.len()
            && right_slopes.iter().zip(&slopes).all(|(right, got)| agree(right, got, 1e-10));
        assert!(close, "{got} should be {right}, in {result}");
    }
}

/// An answer, or a list of them, as a job with `"errors": false` gives it, and as earlier releases did.
pub fn without_errors(answer: &Value) -> Value {
    if let Some(all) = answer.as_array() {
        return all.iter().map(without_errors).collect();
    }
    let mut fields = answer.as_object().unwrap().clone();
    fields.retain(|name, _| {
        !(name.ends_with("_error") || ["kept", "accuracy", "growth", "verdict"].contains(&name.as_str()))
    });
    fields.into()
}
