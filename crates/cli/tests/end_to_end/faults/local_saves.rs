//! A network so slow that second copies would cost over a tenth of the run.

use std::fs;
use std::time::Duration;

use hashferry::{Result, World};
use rustix::process::Signal;

use super::namespace::Namespace;
use super::solvers::solver;
use super::{Log, copy_folder, wait_for_news};
use crate::support::{Running, Scratch};

/// Each step rewrites most of the state. It ends once the file `enough` is there.
fn rewrite_until_told(world: &mut World) -> Result<()> {
    let rank = u64::from(world.rank());
    let state_at =
        |step: u64| Vec::from_iter((0..400_000).map(|at| at << 32 | rank << 16 | if at < 100_000 { 0 } else { step }));
    let first = world.restore_value("step")?.unwrap_or(0);
    assert!(first == 0 || world.restore::<u64>("state")?[..] == state_at(first));
    for step in first + 1.. {
        std::thread::sleep(Duration::from_millis(100));
        world.skip_to_round(step);
        let (state, is_enough) = (state_at(step), world.broadcast_value(&fs::exists("enough")?)?);
        if is_enough {
            return world.commit(|save| _ = save.value("step", &step).rewrite("state", &state));
        }
        world.safe_point(|save| _ = save.value("step", &step).rewrite("state", &state))?;
    }
    Ok(())
}

fn locally_saved_round(run: &Running) -> u64 {
    run.stderr().lines().rev().find_map(|line| line.split_once("local save of round ")?.1.parse().ok()).unwrap()
}

#[test]
fn a_crash_goes_back_to_the_local_save_and_a_lost_disk_to_the_commit() {
    let program =
        solver("local_saves::a_crash_goes_back_to_the_local_save_and_a_lost_disk_to_the_commit", rewrite_until_told);
    let scratch = Scratch::new();
    let Some(network) = Namespace::new(&scratch) else { return };
    network.run(
        "ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate 24mbit burst 32k latency 50ms && \
         echo 4096 16384 65536 > /proc/sys/net/ipv4/tcp_wmem || touch none",
    );
    if scratch.path("none").exists() {
        return hashferry_testing::skip("what needs a limit on a link's rate");
    }
    let launch = |folder: &str| format!("run -n 3 --machines 3 --dir {folder} {program}");
    let core = rustix::thread::sched_getcpu();
    let mut run = network.start_after(&format!("taskset -pc {core} $$ > /dev/null"), &launch("state"));
    run.wait_for_log("local save of round");
    let saved = locally_saved_round(&run);
    run.rank(1).signal(Signal::KILL);
    wait_for_news(&mut run, "resumed from round");
    run.crash();
    let (log, last_saved) = (run.stderr(), locally_saved_round(&run));
    let committed = Log(&log).committed_round();
    assert!(0 < committed && committed < saved && Log(&log).starts().last() >= Some(saved), "{log}");

    scratch.write("enough", "");
    let resume =
        |folder, words: &[&str]| Log(&scratch.run(&launch(folder)).expect(0, words).stderr).starts().next().unwrap();
    copy_folder(&scratch, "state", "maimed");
    fs::remove_dir_all(scratch.path("maimed/machine-1")).unwrap();
    assert_eq!(resume("maimed", &["some ranks lack their local save"]), committed);

    let resumed = resume("state", &["is a local save"]);
    // That launch has ended with a commit, whose second copies were made from the difference.
    fs::remove_dir_all(scratch.path("state/machine-2")).unwrap();
    assert!(last_saved <= resumed && resumed < resume("state", &[]));
}
