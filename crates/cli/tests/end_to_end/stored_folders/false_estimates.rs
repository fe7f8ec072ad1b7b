//! Folders in which release 0.3.0 stored estimates that are far too small, or a sample that would give one.

use super::*;

#[test]
fn no_estimate_rests_on_what_that_release_has_stored() {
    for resize in ["-n 2", "-n 3 --resize"] {
        let scratch = unedited_copy_of(WITH_PARITY);
        let right = scratch.json("reference frozen-fitted.json")["evaluations"][0]["value"].as_f64().unwrap();
        let is_covered = |answer: &Value| {
            let off = (answer["value"].as_f64().unwrap() - right).abs();
            answer["value_estimated_error"].as_f64().map(|error| off <= error)
        };
        for (name, stored) in scratch.read_json("frozen-folders.json").as_object().unwrap() {
            let old = &stored["answer"]["evaluations"][0];
            assert_eq!(is_covered(old), Some(false));
            let run = scratch.run(&(solve(name, stored).replace("-n 2", resize) + " --json")).expect(0, &[]);
            let (has_warned, result) = (run.stderr.contains("has not converged"), run.json());
            let found = &result["evaluations"][0];
            assert!(is_covered(found).unwrap_or(has_warned), "{name}: {found}");
            // A ladder that had ended on such an estimate goes on.
            match name.contains("fitted") {
                true => assert!(found["value_estimated_error"].as_f64().unwrap() <= 0.03, "{found}"),
                false => assert!(is_near(found, old), "{found} should be {old}"),
            }
        }
    }
}
