//! Both copies are read at a restart, and now and then while the job runs.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;

use rustix::process::Signal;
use serde_json::json;

use super::machines::Cluster;
use super::rebuilds::{POINT, ask};
use super::{LOAD, Log, TIMEOUT, flip_bits};

/// The files keep their lengths, so nothing notices until their bytes are read.
fn rot(cluster: &Cluster, machine: usize) {
    let mut files = cluster.scratch.tree(&format!("disk-{machine}"));
    files.retain(|path| path.file_name().unwrap().to_str().unwrap().starts_with("data-"));
    assert!(!files.is_empty());
    for path in files {
        // The job may just be freeing it.
        let (Ok(mut bytes), Ok(file)) = (std::fs::read(&path), OpenOptions::new().write(true).open(&path)) else {
            continue;
        };
        flip_bits(&mut bytes);
        file.write_all_at(&bytes, 0).unwrap();
    }
}

/// The two hosts keep each other's copies. Each is damaged in turn, just before a rank is killed, so the job would lose its
/// build if it answered before it had mended the one before.
fn mends_each_copy(machines: usize, options: &str, [one, other]: [usize; 2]) {
    let mut cluster = Cluster::new(None, machines, &format!("{TIMEOUT} {options}"));
    cluster.scratch.vary("ising-ring.json", "job.json", json!({}));
    let job = "solve job.json -n 7 --points -";
    cluster.command = cluster.command.replace(LOAD, job);
    (0..machines).for_each(|machine| cluster.boot(machine, ""));
    let mut undisturbed = cluster.scratch.start(&format!("{job} --no-commit"));
    assert_eq!(cluster.reader().next_json(), undisturbed.next_json());
    cluster.assert_answers_like(&mut undisturbed, &[POINT]);
    for (kills, machine) in (1..).zip([one, other, one]) {
        let told = cluster.runs[machine].as_ref().unwrap().stderr().len();
        rot(&cluster, machine);
        cluster.reader().rank(0).signal(Signal::KILL);
        let point = json!([0.3, kills]).to_string();
        assert_eq!(ask(cluster.reader(), &point), ask(&mut undisturbed, &point));
        let says = ["starting again, to look for whole copies", "every rank has a whole copy elsewhere"];
        let host = cluster.runs[machine].as_mut().unwrap();
        host.wait_for("word of the damage", |host| {
            says.iter().all(|it| host.stderr()[told..].contains(it)).then_some(())
        });
        let log = cluster.reader().stderr();
        assert!(Log(&log).restarts().len() == kills && !log.contains("builds again"), "{log}");
    }
    cluster.finish().into_iter().for_each(|finished| drop(finished.expect(0, &[])));
}

#[test]
fn damage_just_before_a_kill_is_mended_before_the_next_answer() {
    mends_each_copy(5, "", [1, 3]);
}

#[test]
fn so_it_is_in_a_copy_that_no_rank_reads() {
    mends_each_copy(2, "--spares 1", [1, 0]);
}

#[test]
fn damage_in_a_calm_job_is_found_and_mended() {
    let mut cluster = Cluster::new(None, 2, &format!("{TIMEOUT} --spares 1"));
    cluster.scratch.vary("ising-ring.json", "job.json", json!({}));
    let job = "solve job.json -n 3 --points -";
    cluster.command = cluster.command.replace(LOAD, job);
    (0..2).for_each(|machine| cluster.boot(machine, ""));
    let mut undisturbed = cluster.scratch.start(&format!("{job} --no-commit"));
    assert_eq!(cluster.reader().next_json(), undisturbed.next_json());
    cluster.assert_answers_like(&mut undisturbed, &[POINT]);
    rot(&cluster, 1);
    cluster.runs[1].as_mut().unwrap().wait_for_log("every rank has a whole copy elsewhere");
    cluster.assert_answers_like(&mut undisturbed, &[POINT]);
    cluster.finish().into_iter().for_each(|finished| drop(finished.expect(0, &[])));
}
