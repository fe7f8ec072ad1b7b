//! What a build sends, and how often it waits, as ranks are added.

use serde_json::Value;

use crate::support::Scratch;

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

fn traffic(processes: u64) -> Traffic {
    let scratch = Scratch::new();
    let mut job = scratch.run("example ising-1m").json();
    (job["errors"], job["evaluate_at"]) = (false.into(), [job["parameters"].clone()].into());
    scratch.write("job.json", job.to_string());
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
        assert!(own.pruning_posts.waits <= 2 * stages && own.pruning_reductions.waits <= stages / 4, "{own:?}");
    }
    let posted = |own: &Traffic| own.passes.bytes + own.pruning_posts.bytes;
    assert!(4 * posted(many) <= 5 * posted(few), "{all:?}");
    let reduced = |own: &Traffic, processes| (own.tallies.bytes + own.pruning_reductions.bytes) / processes;
    assert!(4 * reduced(many, sizes[1]) <= 5 * reduced(few, sizes[0]), "{all:?}");
    assert!(many.pruning_reductions.bytes < many.pruning_posts.bytes / 4, "{many:?}");
    assert!(many.messages <= 2 * few.messages, "{all:?}");
}
