//! Hosts that die, lose their disks, come back or stay away. Each has its own launcher and its own folder.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;

use super::{
    LOAD, Log, TIMEOUT, assert_resumed, assert_unharmed, copy_folder, damage, flip_bits, kill_everything, processes_on,
    scratch, signal_all, start_load, wait_for_attempt, wait_for_commit,
};
use crate::support::{Finished, Port, Running, Scratch};

pub struct Cluster {
    pub runs: Vec<Option<Running>>,
    pub scratch: Scratch,
    pub command: String,
    /// The folder of all machines, if they have not one each.
    shared: Option<&'static str>,
    _port: Port,
}

impl Cluster {
    /// Returns after the first commit.
    pub fn start(machines: usize, options: &str) -> Self {
        Self::start_in(None, machines, options)
    }

    pub fn start_in(shared: Option<&'static str>, machines: usize, options: &str) -> Self {
        let mut cluster = Self::new(shared, machines, options);
        cluster.launch();
        cluster
    }

    pub fn new(shared: Option<&'static str>, machines: usize, options: &str) -> Self {
        let port = Port::claim();
        let command = format!("{LOAD} --hosts 127.0.1.[1-{machines}] --port {port} --secret-file secret {options}");
        let runs = (0..machines).map(|_| None).collect();
        let cluster = Self { runs, scratch: scratch(), command, shared, _port: port };
        cluster.scratch.write("secret", format!("the secret of {}", cluster.scratch.path("").display()));
        cluster
    }

    pub fn launch(&mut self) {
        (0..self.runs.len()).for_each(|machine| self.boot(machine, ""));
        wait_for_commit(self.witness());
    }

    /// The last machine, which no test harms.
    pub fn witness(&mut self) -> &mut Running {
        self.runs.last_mut().unwrap().as_mut().unwrap()
    }

    fn command_of(&self, machine: usize, options: &str) -> String {
        let dir = self.shared.map_or(format!("disk-{machine}"), String::from);
        format!("{} --machine {machine} --dir {dir} {options}", self.command)
    }

    pub fn boot(&mut self, machine: usize, options: &str) {
        self.runs[machine] = Some(self.scratch.start(&self.command_of(machine, options)));
    }

    /// Like [`launch`](Self::launch), but the job moves on only while the test waits on its first machine.
    pub fn launch_on_leash(&mut self) {
        (1..self.runs.len()).for_each(|machine| self.boot(machine, ""));
        let first = self.scratch.start_on_leash(&self.command_of(0, ""));
        wait_for_commit(self.runs[0].insert(first));
    }

    pub fn kill(&mut self, machine: usize) {
        kill_everything(self.runs[machine].take().unwrap());
    }

    /// The others are held meanwhile, or they would take over whenever this took some seconds.
    fn reboot(&mut self, machine: usize, while_down: impl FnOnce(&Scratch)) {
        let victim = self.runs[machine].take().unwrap();
        let others: Vec<_> = self.runs.iter().flatten().map(Running::launcher).collect();
        signal_all(&others, Signal::STOP);
        kill_everything(victim);
        while_down(&self.scratch);
        self.boot(machine, "");
        signal_all(&others, Signal::CONT);
    }

    pub fn destroy(&mut self, machine: usize) {
        self.kill(machine);
        fs::remove_dir_all(self.scratch.path(&format!("disk-{machine}"))).unwrap();
    }

    pub fn finish(&mut self) -> Vec<Finished> {
        self.runs.iter_mut().filter_map(Option::take).map(Running::finish).collect()
    }

    /// Returns the witness's log.
    pub fn assert_unharmed(&mut self) -> String {
        let finished = self.finish();
        let log = finished.last().unwrap().stderr.clone();
        finished.into_iter().for_each(|finished| assert_resumed(finished, 1));
        log
    }
}

fn is_replaced_by_a_spare(machine: usize, machines: usize) {
    let mut cluster = Cluster::start(machines, "");
    cluster.destroy(machine);
    cluster.witness().wait_for_log("restart 1");
    cluster.boot(machine, "");
    let culprit = format!("rank {} on 127.0.1.{} is dead", machine * 8 / machines, machine + 1);
    // One folder of two is half of them.
    let mut log = String::new();
    if machines == 2 {
        let refusals = cluster.finish().into_iter().map(|host| host.expect(1, &["only half", "--take-over="]));
        let refused = Vec::from_iter(refusals).pop().unwrap();
        log.clone_from(&refused.stderr);
        let word = refused.asked_option();
        (0..2).for_each(|machine| cluster.boot(machine, &word));
    }
    log += &cluster.assert_unharmed();
    Log(&log).assert_no_commit_is_lost();
    Log(&log).assert_blames_only(&culprit);
}

#[test]
fn a_machine_is_lost_with_its_disk() {
    is_replaced_by_a_spare(2, 4);
}

#[test]
fn machine_0_is_lost_with_its_disk() {
    is_replaced_by_a_spare(0, 4);
}

#[test]
fn one_of_two_machines_is_lost_with_its_disk() {
    is_replaced_by_a_spare(0, 2);
}

/// Machine 2 dies twice, and the second time `spoil` changes its folder. Then the only other copy of its ranks is lost,
/// so the job ends well only if machine 2 has really caught up.
fn catches_up_after(spoil: impl FnOnce(&Scratch)) -> String {
    let mut cluster = Cluster::start(4, "");
    cluster.reboot(2, |scratch| copy_folder(scratch, "disk-2", "old-disk"));
    wait_for_attempt(cluster.witness(), 2);
    cluster.reboot(2, spoil);
    cluster.witness().wait_for("the return", |run| (Log(&run.stderr()).starts().count() == 3).then_some(()));
    cluster.destroy(0);
    cluster.boot(0, "");
    cluster.assert_unharmed()
}

#[test]
fn a_machine_comes_back_with_an_old_folder() {
    catches_up_after(|scratch| copy_folder(scratch, "old-disk", "disk-2"));
}

#[test]
fn a_machine_comes_back_with_an_empty_folder() {
    catches_up_after(|scratch| fs::remove_dir_all(scratch.path("disk-2/machine-2")).unwrap());
}

#[test]
fn a_machine_comes_back_with_flipped_bits() {
    let log = catches_up_after(|scratch| damage(scratch, "disk-2", "data-", |bytes| flip_bits(bytes)));
    assert!(log.contains("on 127.0.1.3, disk-2/machine-2/data-") && log.contains("is damaged"), "{log}");
}

#[test]
fn the_others_take_over_and_then_survive_the_loss_of_the_second_copy() {
    let mut cluster = Cluster::start(5, TIMEOUT);
    // These two kept each other's copies.
    for (attempts, machine) in [(2, 2), (3, 0)] {
        cluster.destroy(machine);
        wait_for_attempt(cluster.witness(), attempts);
    }
    let log = cluster.assert_unharmed();
    assert!(log.contains("take over the ranks of 127.0.1.3\n"), "{log}");
    assert_eq!(Log(&log).restarts().len(), 2, "{log}");
}

#[test]
fn a_machine_that_is_away_is_not_taken_for_lost() {
    let mut cluster = Cluster::start(5, &format!("{TIMEOUT} --max-restarts 2"));
    // A job whose launch has seen all of its work would build again.
    (0..5).for_each(|machine| cluster.kill(machine));
    cluster.launch();
    // The rest are a majority, but have no copy of these two's ranks.
    cluster.witness().launcher().signal(Signal::STOP);
    cluster.kill(1);
    cluster.kill(3);
    cluster.witness().launcher().signal(Signal::CONT);
    for finished in cluster.finish() {
        let log = finished.expect(75, &["127.0.1.2", "127.0.1.4"]).stderr;
        assert_eq!(Log(&log).starts().count(), 1, "{log}");
    }
    (0..5).for_each(|machine| cluster.boot(machine, ""));
    cluster.assert_unharmed();
}

/// A new folder, every file overwritten, and only the ledger overwritten with its times kept.
const WAYS_TO_PUT_BACK: [&str; 3] = [
    "rm -r disk-$0; cp -a backup-$0 disk-$0",
    "cp -r backup-$0/. disk-$0",
    "cp -p backup-$0/machine-$0/ledger disk-$0/machine-$0",
];

/// Machine 0 and the `restored` ones commit without the others. Then only machine 0 knows of that, and it comes last.
fn waits_for_the_only_host_that_knows(machines: usize, restored: &[usize], words: &str) {
    let play = |put_back: &str| {
        let mut cluster = Cluster::start(machines, TIMEOUT);
        (0..machines).for_each(|machine| cluster.kill(machine));
        restored.iter().for_each(|k| copy_folder(&cluster.scratch, &format!("disk-{k}"), &format!("backup-{k}")));
        [0].iter().chain(restored).for_each(|machine| cluster.boot(*machine, "--take-over"));
        wait_for_commit(cluster.runs[0].as_mut().unwrap());
        let reported = Log(&kill_everything(cluster.runs[0].take().unwrap())).committed_round();
        restored.iter().for_each(|machine| cluster.kill(*machine));
        for machine in restored {
            let status = cluster.scratch.program("sh").args(["-c", put_back, &machine.to_string()]).status();
            assert!(status.unwrap().success());
        }

        (1..machines).for_each(|machine| cluster.boot(machine, ""));
        cluster.witness().wait_for_log(words);
        // Hosts that could take over would do so after the timeout.
        std::thread::sleep(Duration::from_secs(4));
        assert_eq!(Log(&cluster.witness().stderr()).starts().count(), 0);
        cluster.boot(0, "");
        cluster.finish().into_iter().for_each(|finished| assert_resumed(finished, reported));
    };
    WAYS_TO_PUT_BACK.into_iter().for_each(play);
}

/// Four sound folders of five would take over.
#[test]
fn a_folder_that_was_put_back_does_not_count_toward_a_majority() {
    let words = "disk-1/machine-1 on 127.0.1.2, disk-2/machine-2 on 127.0.1.3 were copied or put back from a backup";
    waits_for_the_only_host_that_knows(5, &[1, 2], words);
}

#[test]
fn two_of_three_hosts_wait_and_name_the_folder_that_was_put_back() {
    let words = "disk-1/machine-1 on 127.0.1.2 was copied or put back from a backup";
    waits_for_the_only_host_that_knows(3, &[1], words);
}

#[test]
fn a_launch_into_the_shared_folder_of_a_live_job_is_refused() {
    let mut cluster = Cluster::start_in(Some("shared"), 3, &format!("{TIMEOUT} --shared-storage"));
    cluster.kill(0);
    wait_for_attempt(cluster.witness(), 2);
    let live: Vec<_> = cluster.runs.iter().flatten().flat_map(Running::processes).collect();
    signal_all(&live, Signal::STOP);
    let first_part = || cluster.scratch.tree("shared/machine-0").into_iter().map(|path| fs::read(path).ok());
    let before: Vec<_> = first_part().collect();
    let port = Port::claim();
    for hosts in [String::new(), format!("--hosts 127.0.1.[1-2] --machine 0 --port {port} --secret-file secret")] {
        let second = cluster.scratch.run(&format!("{LOAD} --dir shared --shared-storage {hosts}"));
        second.expect(2, &["is in use by another launch"]);
    }
    assert!(first_part().eq(before) && !cluster.scratch.path("shared/lock").exists());
    signal_all(&live, Signal::CONT);
    cluster.assert_unharmed();
}

#[test]
fn the_others_take_over_long_before_the_timeout() {
    for (victim, signal, culprit) in
        [(0, Signal::STOP, "rank 0 on 127.0.1.1 is cut off"), (1, Signal::KILL, "rank 3 on 127.0.1.2 is dead")]
    {
        let mut cluster = Cluster::start(3, "--timeout 1000s");
        let run = cluster.runs[victim].take().unwrap();
        signal_all(&run.processes(), signal);
        wait_for_attempt(cluster.witness(), 2);
        Log(&cluster.assert_unharmed()).assert_blames_only(culprit);
        kill_everything(run);
    }
}

#[test]
fn hosts_keep_their_folders_in_another_order() {
    let mut cluster = Cluster::start(3, "");
    let reported = Log(&kill_everything(cluster.runs[0].take().unwrap())).committed_round();
    (1..3).for_each(|machine| cluster.kill(machine));
    // The list grows too, and no host keeps its number.
    let order = [2, 3, 0, 1];
    let hosts = order.map(|host| format!("127.0.1.{}", host + 1)).join(",");
    let command = cluster.command.replace("127.0.1.[1-3]", &hosts);
    let start = |(machine, host)| cluster.scratch.start(&format!("{command} --machine {machine} --dir disk-{host}"));
    let runs: Vec<_> = order.into_iter().enumerate().map(start).collect();
    runs.into_iter().for_each(|run| assert_resumed(run.finish(), reported));
}

#[test]
fn a_host_with_the_list_in_another_order_is_refused_and_nobody_is_called_dead() {
    let mut cluster = Cluster::start(3, "");
    (0..3).for_each(|machine| cluster.kill(machine));
    [0, 2].into_iter().for_each(|machine| cluster.boot(machine, ""));
    let swapped = cluster.command.replace("127.0.1.[1-3]", "127.0.1.2,127.0.1.1,127.0.1.3");
    cluster.runs[1] = Some(cluster.scratch.start(&format!("{swapped} --machine 0 --dir disk-1")));
    for finished in cluster.finish() {
        let log = finished.expect(2, &["give every host the same command"]).stderr;
        assert!(!log.contains("dead"), "{log}");
    }
    (0..3).for_each(|machine| cluster.boot(machine, ""));
    cluster.assert_unharmed();
}

#[test]
fn the_loss_of_both_copies_is_told_and_going_back_takes_a_flag() {
    let (scratch, options) = (scratch(), "--machines 4 --dir state");
    kill_everything(start_load(&scratch, options));
    for machine in [1, 3] {
        fs::remove_dir_all(scratch.path(&format!("state/machine-{machine}"))).unwrap();
    }
    let places = "state/machine-1 on machine-1 and state/machine-3 on machine-3";
    let word = scratch.vouch_for_half(&format!("{LOAD} {options}"));
    // A refusal must not make the next launch forget.
    let [_, word] = [(); 2].map(|()| {
        let told = ["cannot be recovered", "rank 2 and 3 more", places, "--accept-loss"];
        let refused = scratch.run(&format!("{LOAD} {options} {word}")).expect(1, &told);
        assert_eq!(refused.stdout, "");
        refused.asked_option()
    });
    let finished = scratch.run(&format!("{LOAD} {options} {word}")).expect(0, &["going back to round 0"]);
    assert_unharmed(finished);
}

#[test]
fn the_only_disk_is_not_lost_in_silence() {
    let scratch = scratch();
    let run = start_load(&scratch, "--machines 1 --dir state");
    let machine = processes_on(&run, 0);
    signal_all(&machine, Signal::STOP);
    fs::rename(scratch.path("state/machine-0"), scratch.path("gone")).unwrap();
    signal_all(&machine, Signal::KILL);
    run.finish().expect(1, &["cannot be recovered", "state/machine-0"]);
}

#[test]
fn shared_storage_resumes_on_any_number_of_machines() {
    let (scratch, mut log) = (scratch(), String::new());
    let options = |machines| format!("--machines {machines} --dir state --shared-storage");
    for machines in [4, 2, 5, 1] {
        log += &kill_everything(start_load(&scratch, &options(machines)));
    }
    Log(&log).assert_no_commit_is_lost();
    assert_resumed(scratch.run(&format!("{LOAD} {}", options(3))), Log(&log).committed_round());
}

#[test]
fn restarts_stay_forgiven_when_every_agent_is_killed() {
    let scratch = scratch();
    // The two deaths may be noticed one after the other, and count as two failures.
    let mut run = start_load(&scratch, "--machines 2 --dir state --max-restarts 3");
    for _ in 0..4 {
        let starts = Log(&run.stderr()).starts().count();
        let all = [0, 1].map(|machine| processes_on(&run, machine)).concat();
        signal_all(&all, Signal::STOP);
        signal_all(&all, Signal::KILL);
        wait_for_attempt(&mut run, starts + 1);
    }
    assert_unharmed(run.finish());
}
