//! Agents and launchers count too: the largest process of all falls with P.

use std::time::Duration;

use serde_json::Value;

use super::jobs::synthetic;
use super::peak_bytes;
use crate::support::Scratch;

/// The largest process of a job on so many machines of 16 ranks, in KiB, and the launcher's heap.
fn largest_kib(scratch: &Scratch, machines: u32) -> (u64, u64) {
    let mut run = scratch.start(&format!("solve job.json --json -n {} --machines {machines}", 16 * machines));
    let mut launcher_kib = 0;
    while !run.has_ended() {
        launcher_kib = launcher_kib.max(run.launcher().heap_kib().unwrap_or(0));
        std::thread::sleep(Duration::from_millis(20));
    }
    let result: Value = run.finish().json();
    (peak_bytes(&result).max(result["agent_peak_rss_bytes"].as_u64().unwrap()) >> 10, launcher_kib)
}

/// Its ranks have about as many terms as those of `ising-91m` from P = 1,024 to 4,096.
#[test]
fn the_largest_process_falls_at_each_doubling() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-10m").stdout);
    let sizes = [8, 16, 32].map(|machines| largest_kib(&scratch, machines).0);
    // Agents are at their floor here, which the next test holds them to.
    assert!(sizes[0] > sizes[2] && sizes[0] <= 13 << 10, "in KiB: {sizes:?}");
}

/// A pass is 16 MiB on a machine of 16 ranks, and 2 MiB with one rank a machine, where relays pass it on.
#[test]
fn an_agent_holds_no_pass() {
    let scratch = Scratch::new();
    for (processes, machines, terms) in [(80, 5, 5_000_000), (67, 67, 4_000_000)] {
        let [idle_kib, busy_kib] = [1000, terms].map(|terms| {
            scratch.write("job.json", synthetic("uniform", terms, 2, 1).to_string());
            let result =
                scratch.run(&format!("solve job.json --json -n {processes} --machines {machines} --no-commit")).json();
            result["agent_peak_rss_bytes"].as_u64().unwrap() >> 10
        });
        assert!(
            busy_kib <= idle_kib + 2560,
            "on {machines} machines, {busy_kib} KiB beside {idle_kib} with no traffic"
        );
    }
}

#[test]
fn agents_and_their_launcher_hardly_grow_with_the_machines() {
    let scratch = Scratch::new();
    scratch.write("job.json", synthetic("uniform", 100_000, 4, 5).to_string());
    let [few, many] = [64, 128].map(|machines| largest_kib(&scratch, machines));
    assert!(many.0 < few.0 + 1536 && many.1 < few.1 + 1536, "in KiB: {few:?}, then {many:?}");
}
