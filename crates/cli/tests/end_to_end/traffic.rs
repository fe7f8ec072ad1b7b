//! What a build sends, and how often it waits, as ranks are added.

use serde_json::Value;

use crate::support::{Scratch, result_bits};

/// The exchanges of one kind in one task.
#[derive(Debug)]
struct Exchanges {
    waits: u64,
    bytes: u64,
}

#[derive(Debug)]
struct Traffic {
    passes: Exchanges,
    tallies: Exchanges,
    pruning_posts: Exchanges,
    pruning_reductions: Exchanges,
    /// The most of any rank.
    messages: u64,
}

fn with_job(cut_off_share: f64) -> Scratch {
    let scratch = Scratch::new();
    let mut job = scratch.run("example ising-1m").json();
    job["min_coefficient"] = (job["min_coefficient"].as_f64().unwrap() * cut_off_share).into();
    (job["errors"], job["evaluate_at"]) = (false.into(), [job["parameters"].clone()].into());
    scratch.write("job.json", job.to_string());
    scratch
}

fn traffic(processes: u64) -> Traffic {
    let scratch = with_job(1.0);
    let result = scratch.json(&format!("solve job.json -n {processes} --no-commit --trace trace.json"));
    let trace = scratch.read_json("trace.json");
    let of = |task: &str, name: &str| {
        let is_wanted = |event: &&Value| event["pid"] == 0 && event["args"]["task"] == task && event["name"] == name;
        let events = trace["traceEvents"].as_array().unwrap().iter().filter(is_wanted);
        let bytes = events.clone().map(|event| event["args"]["bytes"].as_u64().unwrap()).sum();
        Exchanges { waits: events.count() as u64, bytes }
    };
    Traffic {
        passes: of("build", "post"),
        tallies: of("build", "reduction"),
        pruning_posts: of("pruning", "post"),
        pruning_reductions: of("pruning", "reduction"),
        messages: result["messages"]["max"].as_u64().unwrap(),
    }
}

/// A table with an entry for each rank would make a rank's bytes grow with P, and a message for each its messages.
#[test]
fn on_many_ranks_a_stage_takes_four_waits_and_nothing_grows_as_p_squared() {
    let sizes = [80, 320];
    let all @ [few, many] = &sizes.map(traffic);
    for own in all {
        let stages = own.tallies.waits;
        assert!(stages > 50 && own.passes.waits <= stages + 3, "{own:?}");
        assert!(own.pruning_posts.waits <= 2 * stages && own.pruning_reductions.waits <= stages / 3, "{own:?}");
    }
    let posted = |own: &Traffic| own.passes.bytes + own.pruning_posts.bytes;
    assert!(4 * posted(many) <= 5 * posted(few), "{all:?}");
    let reduced = |own: &Traffic, processes| (own.tallies.bytes + own.pruning_reductions.bytes) / processes;
    assert!(4 * reduced(many, sizes[1]) <= 5 * reduced(few, sizes[0]), "{all:?}");
    assert!(many.pruning_reductions.bytes < many.pruning_posts.bytes / 4, "{many:?}");
    assert!(many.messages <= 2 * few.messages, "{all:?}");
}

/// Two ranks run a pass ahead, and 66 place their groups by what they have heard in earlier stages.
#[test]
fn what_spares_the_waits_leaves_the_same_bits_through_crashes_and_on_any_machines() {
    let [two, many] = [2, 66].map(|processes| {
        let (scratch, job) = (with_job(0.8), format!("solve job.json -n {processes}"));
        let whole = scratch.json(&format!("{job} --no-commit"));
        let rounds = whole["rounds"].as_u64().unwrap();
        let command = format!("{job} --machines 2 --dir state --commit-every {} --json", rounds / 20);
        for tenths in [2, 4, 5, 6] {
            let mut run = scratch.start_on_leash(&command);
            run.hold_after_commit(rounds * tenths / 10);
            run.kill_all();
        }
        assert_eq!(result_bits(&scratch.run(&command).json()), result_bits(&whole));
        whole
    });
    assert_eq!((&two["terms"], &two["pairs"]), (&many["terms"], &many["pairs"]));
    assert!(two["terms"].as_u64() > Some(1_200_000), "a rank with fewer would not run ahead");
    let numbers = |result: &Value| {
        let at_point = &result["evaluations"][0];
        [&at_point["value"], &at_point["gradient"][0], &at_point["gradient"][1]].map(|number| number.as_f64().unwrap())
    };
    assert!(numbers(&two).iter().zip(numbers(&many)).all(|(a, b)| (a - b).abs() < 1e-12), "{two} and {many}");
}
