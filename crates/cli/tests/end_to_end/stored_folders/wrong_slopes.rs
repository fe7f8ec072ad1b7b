//! Folders in which release 396046d6 stored wrong slopes.

use super::*;

const WARNING: &str = "could get this circuit's slopes wrong";

fn lines(text: &str) -> Vec<Value> {
    serde_json::Deserializer::from_str(text).into_iter().map(Result::unwrap).collect()
}

#[test]
fn stored_slopes_that_may_be_wrong_are_made_again_and_only_once() {
    for (name, finished, resize) in [
        ("banded-finished", 2, None),
        ("banded-finished", 2, Some("-n 3 --resize")),
        ("banded-evaluating", 0, None),
        ("banded-estimating", 0, None),
    ] {
        let scratch = copy_of(WITH_ERRORS);
        let stored = &scratch.read_json("bundled-folders.json")[name];
        let right = reference(&scratch, stored);
        assert!(!is_near(&stored["answer"]["evaluations"][0]["gradient"], &right["evaluations"][0]["gradient"]));
        let command = solve(name, stored).replace("-n 2", resize.unwrap_or("-n 2")) + " --json";
        let first =
            scratch.run(&command).expect(0, &[WARNING, &format!("{finished} finished evaluations are made again")]);
        let first = lines(&first.stdout).remove(0);
        assert_close(&scratch.read_json("banded.json"), &right, &first);

        let again = scratch.run(&command).expect(0, &[]);
        assert!(!again.stderr.contains(WARNING), "{}", again.stderr);
        let again = lines(&again.stdout).remove(0);
        assert_eq!(again["evaluations"], first["evaluations"]);
        assert_eq!(again["seconds"]["evaluations"], first["seconds"]["evaluations"]);
    }
}

#[test]
fn a_served_point_does_not_go_on_from_sums_that_may_be_wrong() {
    let scratch = copy_of(WITH_ERRORS);
    scratch.write("points", scratch.read_json("banded.json")["parameters"].to_string());
    for name in ["banded-evaluating", "banded-estimating"] {
        let stored = &scratch.read_json("bundled-folders.json")[name];
        let served = scratch.run(&format!("{} --points points", solve(name, stored))).expect(0, &[WARNING]);
        let right = reference(&scratch, stored);
        assert!(is_near(&lines(&served.stdout)[1]["gradient"], &right["evaluations"][0]["gradient"]), "{name}");
    }
}

#[test]
fn long_gradients_of_one_band_keep_their_bits() {
    resume_each(WITH_ERRORS, 2, is_of(&["shallow", "counted"]), matches_the_reference_and_the_release);
}
