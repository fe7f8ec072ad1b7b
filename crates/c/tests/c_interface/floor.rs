//! The least that a rank of a user's own takes.

use crate::support::*;

#[test]
fn a_rank_holds_little_code_however_it_is_linked() {
    let project = tempfile::tempdir().unwrap();
    let program = |kind| {
        format!(
            "add_executable({kind} \"{CRATE}/tests/programs/idle.c\")\ntarget_link_libraries({kind} hashferry::{kind})\n"
        )
    };
    let kinds = ["shared", "static", "standalone"];
    let head = "cmake_minimum_required(VERSION 3.16)\nproject(idle C)\nfind_package(hashferry REQUIRED)\n";
    std::fs::write(project.path().join("CMakeLists.txt"), [head.into(), kinds.map(program).concat()].concat()).unwrap();
    succeed(command("cmake").arg(".").current_dir(&project).env("CMAKE_PREFIX_PATH", &*PREFIX));
    succeed(command("cmake").args(["--build", ".", "--parallel"]).current_dir(&project));
    // The plan allows for more code on a kernel that maps it in blocks, as those before Linux 6.7 do.
    let job = format!("{CRATE}/../../examples/jobs/three-qubits.json");
    let plan = json(&succeed(command("hashferry").args(["plan", &job, "-n", "1", "--json"])));
    let most_code_kib = if plan["peak_rss_bytes"].as_u64().unwrap() < 4 << 20 {
        1024
    } else {
        hashferry_testing::skip("the tightest limit on a rank's code, since this kernel maps it in blocks");
        2048
    };
    for kind in kinds {
        let report = json(&succeed(
            command("hashferry").args(["run", "-n", "2", "--json", "--"]).arg(project.path().join(kind)),
        ));
        let code_kib: u64 = report["result"].as_str().unwrap().parse().unwrap();
        let peak_kib = report["peak_rss_bytes"]["max"].as_u64().unwrap() >> 10;
        eprintln!("{kind}: {code_kib} KiB of code after joining, and a peak of {peak_kib}");
        assert!(code_kib < most_code_kib && (kind != "standalone" || peak_kib < 2560));
    }
}
