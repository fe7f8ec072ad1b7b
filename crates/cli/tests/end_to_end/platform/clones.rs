//! Snapshots that go on by themselves, and then meet the job.

use rustix::process::Signal;

use super::leftovers::{Job, commit, own_disk};

const HOSTS: [u8; 3] = [1, 2, 3];

/// More than a ledger has room for.
const ATTEMPTS: usize = 36;

/// As a snapshot does, this keeps the births and the times by which a copy is known.
const GO_BACK: &str = "for k in 2 3; do (
    cd disk-$k/machine-* && old=$(echo ../../snapshot-$k/machine-*) && rm data-* && cp $old/data-* $old/index $old/ledger . &&
    mv ledger-writes-* $(basename $old/ledger-writes-*)
) || exit; done";

#[test]
fn a_clone_on_most_hosts_is_refused_however_long_it_has_run() {
    let job = Job::new();
    commit(job.start_hosts(&HOSTS, own_disk));
    job.shell("for k in 2 3; do cp -a disk-$k snapshot-$k; done");
    commit(job.start_hosts(&HOSTS, own_disk));
    job.shell(GO_BACK);

    let start = |machine: usize| job.start_host(&HOSTS, machine, &(own_disk(HOSTS[machine]) + " --take-over"));
    let mut clone = [1, 2].map(start);
    for attempt in 1..=ATTEMPTS {
        clone[0].wait_for("a commit", |run| {
            run.stderr().split("resumed from").nth(attempt)?.contains("committed round").then_some(())
        });
        clone[0].family().into_iter().find(|process| process.rank.is_some()).unwrap().signal(Signal::KILL);
    }
    assert!(!clone[0].stderr().contains("copied"));
    clone.iter_mut().for_each(|run| run.crash());

    job.shell("cp disk-1/machine-0/ledger ledger");
    job.start_hosts(&HOSTS, own_disk).into_iter().for_each(|run| _ = run.finish().expect(2, &["two histories"]));
    job.shell("cmp disk-1/machine-0/ledger ledger");
}
