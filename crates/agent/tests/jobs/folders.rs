//! What becomes of state folders, and of the agent that fills them.

use std::fs;
use std::path::Path;

use hashferry_agent::{ErrorKind, Event, Pace, State};

use crate::job::{Job, files};
use crate::puppet::{Trick, log_entry};

crate::tests![
    a_finished_folder_gives_its_result_again,
    another_job_fingerprint_or_p_leaves_the_files_untouched,
    a_wiped_machine_catches_up_from_its_buddy,
    a_folder_that_vanishes_in_mid_run_is_refilled_or_else_missed,
    a_flipped_bit_is_repaired_or_else_named,
    the_number_of_machines_may_change,
    a_new_p_inherits_the_old_ranks,
    disk_and_memory_stay_bounded_over_many_cuts,
    a_large_state_streams_through_a_small_agent,
    a_folder_of_format_version_1_resumes,
];

const AGENT_CEILING_BYTES: u64 = 16 << 20;

/// A job that has run its 20 rounds, and now has 10 more to do.
fn extended(processes: u32, machines: u16) -> Job {
    let mut job = Job::new(processes, machines);
    job.run().unwrap();
    job.script.rounds = 30;
    job
}

fn a_finished_folder_gives_its_result_again() {
    let mut job = Job::new(3, 0);
    let first = job.run().unwrap();
    assert_eq!(hashferry_agent::status(&job.dir()).unwrap().state, State::Finished);
    let again = job.run().unwrap();
    assert_eq!((again.result, again.resumed_from_round), (first.result, 20));
}

fn another_job_fingerprint_or_p_leaves_the_files_untouched() {
    for machines in [0, 2] {
        let mut job = extended(4, machines);
        let (launch, before) = (job.launch.clone(), files(&job.dir()));
        for change in 0..3 {
            job.launch = launch.clone();
            match change {
                0 => job.launch.identity = [8; 32],
                1 => job.launch.command[2] = "2".into(),
                _ => job.launch.processes = 5,
            }
            job.fails(ErrorKind::Usage, &["state", "give another --dir"]);
            assert!(before == files(&job.dir()), "change {change}");
        }
    }
}

fn a_wiped_machine_catches_up_from_its_buddy() {
    let mut job = extended(4, 2);
    for (machine, round) in [(0, 20), (1, 30)] {
        fs::remove_dir_all(job.dir().join(format!("machine-{machine}"))).unwrap();
        assert_eq!(job.run_on_half().resumed_from_round, round);
    }
}

fn a_folder_that_vanishes_in_mid_run_is_refilled_or_else_missed() {
    for rank in [0, 3] {
        let outcome = extended(4, 3).once(rank, 25, Trick::LoseFolder).run().unwrap();
        assert!(outcome.restarts == 1 && outcome.resumed_from_round >= 20, "{outcome:?}");
        assert!(extended(4, 2).once(rank, 25, Trick::LoseFolder).run_on_half().resumed_from_round >= 20);
    }
    extended(2, 0).once(0, 25, Trick::LoseFolder).fails(ErrorKind::Failed, &["machine-0 has lost the commits"]);
}

/// Harms the end of each data file, where the last commit lies.
fn flip_bits(folder: &Path) {
    for (name, mut bytes) in files(folder).into_iter().filter(|(name, _)| name.to_string_lossy().starts_with("data")) {
        let last_cut = bytes.len().saturating_sub(1000);
        bytes[last_cut..].iter_mut().for_each(|byte| *byte ^= 4);
        fs::write(folder.join(name), bytes).unwrap();
    }
}

fn a_flipped_bit_is_repaired_or_else_named() {
    let mut job = extended(2, 2);
    flip_bits(&job.dir().join("machine-1"));
    assert_eq!(job.run().unwrap().resumed_from_round, 20);
    assert!(job.events.iter().any(|event| matches!(event, Event::Notice(notice) if notice.contains("machine-1/data"))));

    let mut job = extended(2, 0);
    flip_bits(&job.dir().join("machine-0"));
    job.fails(ErrorKind::Failed, &["machine-0/data", "checksum", "--accept-loss"]);
    // Which cuts lie in those bytes depends on timing. The ranks check the state that they get.
    job.launch.accept_loss = true;
    let round = job.run().unwrap().resumed_from_round;
    assert!(round < 20 && says_that_it_went_back(&job, round));

    // A rank's log grows with each cut, so the cuts before the flipped bit are whole, and no later one is.
    for (rank, cut, whole) in [(0, 20, 18), (1, 14, 12), (1, 2, 0)] {
        let mut job = extended(2, 0);
        flip_a_bit_in(&job.dir().join("machine-0"), &[log_entry(rank, cut - 1), log_entry(rank, cut)].concat());
        job.fails(ErrorKind::Failed, &["machine-0/data", "checksum", "--accept-loss"]);
        job.launch.accept_loss = true;
        assert_eq!(job.run().unwrap().resumed_from_round, whole);
        assert!(says_that_it_went_back(&job, whole));
    }
}

fn says_that_it_went_back(job: &Job, round: u64) -> bool {
    let went_back = format!("going back to round {round}");
    job.events.iter().any(|event| matches!(event, Event::Notice(notice) if notice.ends_with(&went_back)))
}

/// The data files must hold these bytes just once.
fn flip_a_bit_in(folder: &Path, wanted: &[u8]) {
    let mut flips = 0;
    for (name, mut bytes) in files(folder).into_iter().filter(|(name, _)| name.to_string_lossy().starts_with("data")) {
        while let Some(place) = bytes.windows(wanted.len()).position(|window| window == wanted) {
            (bytes[place], flips) = (bytes[place] ^ 4, flips + 1);
            fs::write(folder.join(&name), &bytes).unwrap();
        }
    }
    assert_eq!(flips, 1);
}

fn the_number_of_machines_may_change() {
    let mut job = extended(7, 4);
    for machines in [2, 0, 5] {
        job = job.on(machines);
        assert_eq!(job.run().unwrap().resumed_from_round, job.script.rounds - 10);
        job.script.rounds += 10;
    }
}

fn a_new_p_inherits_the_old_ranks() {
    // The first attempt at the new P dies before it commits, so the old ranks are inherited twice.
    let mut job = extended(5, 2).on(3).once(0, 1, Trick::Raise(libc::SIGKILL));
    (job.launch.processes, job.launch.resize) = (3, true);
    job.run().unwrap();
    let mut heirs = job.output();
    heirs.dedup();
    assert_eq!(
        heirs,
        [(0, 0), (0, 3), (1, 1), (1, 4), (2, 2)].map(|(heir, old)| (heir, format!("inherited rank {old}")))
    );
    job.launch.resize = false;
    assert_eq!(job.run().unwrap().resumed_from_round, 30);
}

fn disk_and_memory_stay_bounded_over_many_cuts() {
    let mut job = Job::new(8, 2);
    (job.launch.pace, job.script.rounds) = (Pace::EveryRounds(1), 10_000);
    let outcome = job.run().unwrap();
    let cut_bytes = 2 * 8 * job.script.rounds * job.script.value_bytes;
    let kept_bytes = hashferry_agent::status(&job.dir()).unwrap().disk_bytes;
    assert!(
        outcome.disk_bytes < cut_bytes * 3 / 2 && kept_bytes < cut_bytes / 10,
        "{outcome:?}, {kept_bytes} bytes kept"
    );
    assert!(outcome.agent_peak_rss_bytes < AGENT_CEILING_BYTES, "{outcome:?}");
    assert_eq!(job.run().unwrap().resumed_from_round, 10_000);
}

fn a_large_state_streams_through_a_small_agent() {
    let mut job = Job::new(16, 2);
    (job.script.rounds, job.script.value_bytes) = (2, 12 << 20);
    job.run().unwrap();
    fs::remove_dir_all(job.dir().join("machine-1")).unwrap();
    let outcome = job.run_on_half();
    assert!(outcome.resumed_from_round == 2 && outcome.agent_peak_rss_bytes < AGENT_CEILING_BYTES, "{outcome:?}");
}

fn a_folder_of_format_version_1_resumes() {
    let mut job = Job::new(3, 2);
    (job.script.rounds, job.script.value_bytes) = (6, 16);
    for (name, bytes) in files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/folders/version-1")) {
        fs::create_dir_all(job.dir().join(&name).parent().unwrap()).unwrap();
        fs::write(job.dir().join(name), bytes).unwrap();
    }
    job.script.rounds = 8;
    assert_eq!(job.run().unwrap().resumed_from_round, 6);
}
