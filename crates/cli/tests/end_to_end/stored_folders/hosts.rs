//! The folders of 0.3.0 that have parity, or a list of hosts that has changed.

use std::fs;

use super::{WITH_PARITY, is_near, job_file, solve, unedited_copy_of};
use crate::support::Port;

#[test]
fn a_save_with_parity_resumes_whichever_disk_is_lost() {
    for lost in [None, Some(0), Some(1), Some(2), Some(3)] {
        let (scratch, name) = (unedited_copy_of(WITH_PARITY), "shelved-covered");
        let stored = &scratch.read_json("covered-folders.json")[name];
        lost.inspect(|machine| fs::remove_dir_all(scratch.path(&format!("{name}/machine-{machine}"))).unwrap());
        let ended = scratch.run(&format!("{} --json", solve(name, stored)));
        assert_eq!(ended.stderr.contains("from parity"), lost.is_some(), "{}", ended.stderr);
        let result = ended.json();
        assert_eq!(result["resumed_from_round"], stored["round"]);
        assert!(is_near(&result["evaluations"], &stored["evaluations"]), "{result} should be {stored}");
    }
}

/// The job began on hosts 1 to 3. Then 4 joined, and 5 took the place of 2.
#[test]
fn hosts_that_have_joined_resume_by_their_last_commands_and_the_replaced_one_is_turned_away() {
    let (scratch, port) = (unedited_copy_of(WITH_PARITY), Port::claim());
    let stored = &scratch.read_json("joined-folders.json")["joined"];
    scratch.write("secret", "a secret of the tests");
    let call = format!("{} --hosts 127.0.1.[1-3] --port {port} --secret-file secret", job_file(stored));
    let start = |host: usize| {
        let place = if host <= 3 { format!("--machine {}", host - 1) } else { format!("--join=127.0.1.{host}") };
        scratch.start(&format!("solve {call} -n 4 --serve {place} --dir joined/host-{host}"))
    };
    let mut hosts = [1, 3, 4, 5].map(start);
    hosts[0].wait_for_log("the job goes on with its present 4");
    let mut client = scratch.start(&format!("ask {call} --timeout 3min"));
    assert_eq!(client.next_json()["grown_steps"], 2);
    client.send_line(&stored["point"].to_string());
    let reply = client.next_json();
    assert!(is_near(&reply, &stored["reply"]), "{reply} should be {stored}");
    start(2).finish().expect(2, &["127.0.1.5 has taken the place of 127.0.1.2"]);
}
