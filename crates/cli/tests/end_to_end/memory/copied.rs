//! What a rank takes does not depend on how its executable reached the page cache.

use std::fs;
use std::process::Command;

use super::exact_peak_bytes;
use crate::support::{BINARY, Running, Scratch};

/// Such a copy lies in huge pages, on a file system that has them.
#[test]
fn an_executable_that_was_copied_in_large_blocks_keeps_plans_budget() {
    let (scratch, folder) = (Scratch::new(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let copy = format!("{}/hashferry", folder.path().display());
    let arguments = [&format!("if={BINARY}"), &format!("of={copy}"), "bs=4M", "status=none"];
    assert!(Command::new("dd").args(arguments).status().unwrap().success());
    fs::set_permissions(&copy, fs::metadata(BINARY).unwrap().permissions()).unwrap();
    for name in ["xor-100k", "ising-200k"] {
        scratch.write("job.json", scratch.run(&format!("example {name}")).stdout);
        let budget = scratch.json("plan job.json -n 2")["peak_rss_bytes"].as_u64().unwrap();
        let line = format!("solve job.json -n 2 --json --memory {budget} --dir {name}");
        let result = Running::start(scratch.program(&copy).args(line.split(' '))).finish().json();
        assert!(exact_peak_bytes(&result) <= budget, "{name} passed {budget}: {result}");
    }
}
