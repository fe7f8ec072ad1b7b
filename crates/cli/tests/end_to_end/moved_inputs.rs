//! Hosts must agree on a job's list, which follows its ranks though a host's folder is lost or out of sight.

use std::fs;

use crate::own_solvers::example;
use crate::support::{Port, Running, Scratch};

pub const RESUMED: &str = "resumed from round";
pub const EVERYONE: &[u8] = &[0, 1, 2];

/// Three hosts, each with its own folder and its own copies of the inputs.
pub struct Cluster {
    pub scratch: Scratch,
    port: Port,
    /// The hosts as `--hosts` lists them.
    pub order: [u8; 3],
    pub processes: u32,
}

impl Cluster {
    pub fn new(wrapper: &str, solver: &str) -> Self {
        let scratch = Scratch::new();
        scratch.write("solver.sh", wrapper.replace("SOLVER", &example(solver)));
        EVERYONE.iter().for_each(|host| fs::create_dir(scratch.path(&format!("host-{host}"))).unwrap());
        let cluster = Self { scratch, port: Port::claim(), order: [0, 1, 2], processes: 3 };
        cluster.write("rate", "1\n");
        cluster
    }

    pub fn write(&self, name: &str, text: &str) {
        EVERYONE.iter().for_each(|host| self.scratch.write(&format!("host-{host}/{name}"), text));
    }

    pub fn edit_wrapper(&self, old: &str, new: &str) {
        self.scratch.write("solver.sh", fs::read_to_string(self.scratch.path("solver.sh")).unwrap().replace(old, new));
    }

    pub fn start(&self, hosts: &[u8], options: &str) -> Vec<Running> {
        let start = |host| {
            let list = self.order.map(|host| format!("127.0.4.{}", host + 1)).join(",");
            let machine = self.order.iter().position(|other| other == host).unwrap();
            let place = format!("--hosts {list} --port {} --machine {machine} --dir state", self.port);
            let pace = if options.contains("-commit") { "" } else { "--commit-every 5" };
            let command =
                format!("run -n {} {pace} --timeout 3s {place} {options} -- sh ../solver.sh rate", self.processes);
            // As under `mpirun`, only a host that has the file `stdin` gets any.
            let shell = format!(
                "export HASHFERRY_SECRET='a secret of the tests'; cd host-{host}; [ -e stdin ] && exec < stdin"
            );
            Running::start(&mut self.scratch.command_after(&shell, &command))
        };
        hosts.iter().map(start).collect()
    }

    pub fn expect(&self, hosts: &[u8], options: &str, status: i32, text: &str) {
        self.start(hosts, options).into_iter().for_each(|host| drop(host.finish().expect(status, &[text])));
    }

    pub fn crash_after_commit(&self, hosts: &[u8], options: &str) {
        let mut hosts = self.start(hosts, options);
        hosts[0].wait_for_log("committed round");
        // Otherwise the last two may take over, or end, while the first is being killed.
        hosts.iter().for_each(|host| host.launcher().signal(rustix::process::Signal::STOP));
        hosts.into_iter().for_each(Running::kill_all);
    }

    pub fn lose_folder(&self, host: u8) {
        fs::remove_dir_all(self.scratch.path(&format!("host-{host}/state"))).unwrap();
    }
}

#[test]
fn hosts_must_agree_on_their_input_whatever_is_accepted() {
    let cluster = Cluster::new("exec SOLVER", "storing");
    let differs = "rate differs between 127.0.4.";
    cluster.scratch.write("host-1/rate", "2\n");
    ["", "--no-commit"].iter().for_each(|options| cluster.expect(EVERYONE, options, 2, differs));
    for missing in ["host-1/rate", "host-0/rate"] {
        fs::remove_file(cluster.scratch.path(missing)).unwrap();
        cluster.expect(EVERYONE, "", 2, differs);
        cluster.write("rate", "1\n");
    }
    cluster.expect(EVERYONE, "", 0, "started");
    cluster.scratch.write("host-2/rate", "2\n");
    cluster.expect(EVERYONE, "", 2, "on 127.0.4.3, rate has changed");
    cluster.expect(EVERYONE, "--accept-changes", 2, differs);
    cluster.write("rate", "1\n");
    cluster.expect(EVERYONE, "", 0, RESUMED);
}

#[test]
fn a_spare_and_an_heir_are_held_against_the_commit() {
    let cluster = Cluster::new("exec SOLVER", "storing");
    cluster.expect(EVERYONE, "", 0, "started");
    cluster.write("rate", "2\n");
    cluster.expect(&[1, 2], "--take-over", 2, "rate has changed");
    cluster.write("rate", "1\n");
    cluster.scratch.write("host-2/rate", "2\n");
    cluster.lose_folder(2);
    (0..2).for_each(|_| cluster.expect(EVERYONE, "", 2, "on 127.0.4.3, rate has changed"));
    cluster.write("rate", "2\n");
    ["--accept-changes", ""].iter().for_each(|options| cluster.expect(EVERYONE, options, 0, RESUMED));
}

#[test]
fn an_edit_on_one_host_stops_them_all() {
    let cluster = Cluster::new("exec SOLVER", "plodding");
    let mut hosts = cluster.start(EVERYONE, "");
    hosts[0].wait_for_log("committed round");
    cluster.scratch.write("host-2/rate", "2\n");
    hosts.into_iter().for_each(|host| drop(host.finish().expect(2, &["on 127.0.4.3, rate has changed while"])));
}

#[test]
fn a_host_input_may_differ_and_keeps_its_ranks() {
    let (cluster, own) = (Cluster::new("exec SOLVER", "storing"), "--host-input rate");
    let give = |rates: [&str; 2]| {
        (1..).zip(rates).for_each(|(host, rate)| cluster.scratch.write(&format!("host-{host}/rate"), rate))
    };
    give(["1\n", "2\n"]);
    cluster.expect(EVERYONE, own, 0, "started");
    // The two that are left have equal files.
    cluster.expect(&[0, 1], &format!("{own} --take-over --max-restarts 1"), 75, "keeps each rank on its host");
    cluster.expect(EVERYONE, own, 0, RESUMED);
    // This is what another order of the hosts comes to.
    give(["2\n", "1\n"]);
    cluster.expect(EVERYONE, own, 2, " of 3) has changed");
    give(["1\n", "1\n"]);
    cluster.expect(EVERYONE, "", 2, "is no longer named");
}

#[test]
fn rank_0_reads_its_input_on_no_other_host() {
    for (first_line, status, text) in
        [("", 0, RESUMED), ("read deck", 75, "only rank 0's own host has its standard input")]
    {
        let cluster = Cluster::new(&format!("{first_line}\nexec SOLVER"), "storing");
        cluster.scratch.write("host-0/stdin", "3\n");
        cluster.expect(EVERYONE, "", 0, "started");
        cluster.expect(&[1, 2], "--take-over --max-restarts 1", status, text);
    }
}

#[test]
fn a_host_that_comes_once_the_launch_has_committed_accepts_no_other_standard_input() {
    let cluster = Cluster::new("read deck\nexec SOLVER 1000000", "plodding");
    let options = "--accept-changes --max-restarts 1000";
    cluster.scratch.write("host-0/stdin", "3\n");
    let mut hosts = cluster.start(EVERYONE, options);
    hosts.iter_mut().for_each(|host| host.wait_for_log("committed round"));
    hosts.remove(0).kill_all();
    cluster.scratch.write("host-0/stdin", "4\n");
    let mut again = cluster.start(&[0], options).remove(0);
    let log = again.wait_for("a verdict", |run| {
        Some(run.stderr()).filter(|log| log.contains("standard input has changed") || log.contains("committed round"))
    });
    assert!(!log.contains("committed round") && !log.contains("carrying on"), "{log}");
    hosts.iter_mut().chain([&mut again]).for_each(Running::crash);
}

/// Only rank 0 loads `own.so`. Each host's is a system library with its mark at the end.
pub fn cluster_with_library(marks: [u8; 3]) -> Option<Cluster> {
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    let Some(library) = maps.split_whitespace().find(|word| word.contains("/libgcc_s.so")) else {
        hashferry_testing::skip("a host's own library, which needs dynamic linking");
        return None;
    };
    let cluster = Cluster::new("[ $HASHFERRY_RANK = 0 ] && export LD_PRELOAD=$PWD/own.so; exec SOLVER", "storing");
    for (host, mark) in marks.into_iter().enumerate() {
        cluster.scratch.write(&format!("host-{host}/own.so"), [fs::read(library).unwrap(), vec![mark]].concat());
    }
    Some(cluster)
}

pub fn mend_library(cluster: &Cluster, host: u8) {
    let name = format!("host-{host}/own.so");
    cluster.scratch.write(&name, [fs::read(cluster.scratch.path(&name)).unwrap(), vec![9]].concat());
}

#[test]
fn an_heirs_own_build_of_a_library_is_refused() {
    let Some(cluster) = cluster_with_library([0, 1, 1]) else { return };
    cluster.expect(EVERYONE, "", 0, "started");
    cluster.expect(&[1, 2], "--take-over", 2, "own.so has changed");
}

#[test]
fn so_is_its_old_checkout_after_an_accepted_change() {
    let Some(cluster) = cluster_with_library([0; 3]) else { return };
    let wrapper = fs::read_to_string(cluster.scratch.path("solver.sh")).unwrap();
    cluster.scratch.write("solver.sh", wrapper.replace(&example("storing"), &example("plodding")));
    for options in ["", "--accept-changes"] {
        if !options.is_empty() {
            mend_library(&cluster, 0);
        }
        cluster.crash_after_commit(EVERYONE, options);
    }
    cluster.expect(&[1, 2], "--take-over", 2, "own.so has changed");
}

#[test]
fn a_host_that_lacks_a_ranks_library_does_not_take_it_over() {
    for way in ["LD_PRELOAD", "LOAD"] {
        let Some(cluster) = cluster_with_library([0; 3]) else { return };
        cluster.edit_wrapper("LD_PRELOAD", way);
        cluster.expect(EVERYONE, "", 0, "started");
        (1..3).for_each(|host| fs::remove_file(cluster.scratch.path(&format!("host-{host}/own.so"))).unwrap());
        cluster.expect(&[1, 2], "--take-over --max-restarts 1", 75, "a host lacks own.so");
        cluster.expect(EVERYONE, "", 0, RESUMED);
    }
}

#[test]
#[cfg(not(target_feature = "crt-static"))]
#[should_panic = "a host lacks own.so"]
fn known_issue_an_heir_may_keep_a_skipped_steps_library_elsewhere() {
    let cluster = cluster_with_library([0; 3]).unwrap();
    cluster.edit_wrapper("LD_PRELOAD", "LOAD");
    for folder in [1, 2].map(|host| cluster.scratch.path(&format!("host-{host}"))) {
        fs::create_dir(folder.join("lib")).unwrap();
        fs::rename(folder.join("own.so"), folder.join("lib/own.so")).unwrap();
    }
    cluster.expect(EVERYONE, "", 0, "started");
    cluster.expect(&[1, 2], "--take-over --max-restarts 1", 0, RESUMED);
}

#[test]
fn hosts_are_compared_on_libraries_that_they_load_in_different_launches() {
    let Some(cluster) = cluster_with_library([0, 1, 0]) else { return };
    cluster.edit_wrapper("= 0 ]", "= $(wc -c < ../turn) ]");
    for (turn, status, text) in [("22", 0, "started"), ("1", 2, "on 127.0.4.2, own.so has changed")] {
        cluster.scratch.write("turn", turn);
        cluster.expect(EVERYONE, "--output ../turn", status, text);
    }
}

#[test]
fn a_spare_is_compared_at_the_launch() {
    let cluster = Cluster::new("exec SOLVER", "storing");
    cluster.scratch.write("host-2/rate", "2\n");
    cluster.expect(EVERYONE, "--spares 1", 2, "rate differs between");
    cluster.write("rate", "1\n");
    cluster.expect(EVERYONE, "--spares 1", 0, "started");
    cluster.scratch.write("host-2/rate", "2\n");
    cluster.expect(EVERYONE, "--spares 1", 2, "on 127.0.4.3, rate has changed");
}

#[test]
fn its_code_is_held_against_that_of_a_worker_that_is_lost_before_the_first_commit() {
    let Some(cluster) = cluster_with_library([0, 1, 1]) else { return };
    cluster.edit_wrapper(&example("storing"), &example("plodding"));
    let mut hosts = cluster.start(EVERYONE, "--spares 2 --commit-every 5000");
    hosts.iter_mut().for_each(|host| host.wait_for_log("started"));
    hosts.remove(0).kill_all();
    hosts.into_iter().for_each(|host| drop(host.finish().expect(2, &["own.so is not what this launch began with"])));
}

#[test]
fn a_launch_waits_for_the_standard_input_that_a_finished_step_has_read() {
    let cluster = Cluster::new("[ -e ../skip ] || read deck\nexec SOLVER", "storing");
    cluster.scratch.write("host-0/stdin", "3\n");
    cluster.expect(EVERYONE, "", 0, "started");
    cluster.scratch.write("skip", "");
    cluster.expect(&[1, 2], "--take-over --max-restarts 1", 75, "only rank 0's own host has its standard input");
}

#[test]
fn a_library_may_not_be_the_users_on_one_host_or_launch_and_the_systems_on_another() {
    let Some(cluster) = cluster_with_library([0; 3]) else { return };
    cluster.edit_wrapper("[ $HASHFERRY_RANK = 0 ] && export LD_PRELOAD=$PWD/own.so", "export LD_LIBRARY_PATH=$PWD");
    let rename = |hosts: &[u8], names: [&str; 2]| {
        for [old, new] in
            hosts.iter().map(|host| names.map(|name| cluster.scratch.path(&format!("host-{host}/{name}"))))
        {
            fs::rename(old, new).unwrap();
        }
    };
    let origin = "the origin of the library libgcc_s.so";
    rename(&[0], ["own.so", "libgcc_s.so.1"]);
    cluster.expect(EVERYONE, "", 2, origin);
    rename(&[1, 2], ["own.so", "libgcc_s.so.1"]);
    cluster.expect(EVERYONE, "", 0, "started");
    rename(EVERYONE, ["libgcc_s.so.1", "own.so"]);
    cluster.expect(EVERYONE, "", 2, origin);
    ["--accept-changes", ""].iter().for_each(|options| cluster.expect(EVERYONE, options, 0, RESUMED));
}

#[test]
fn nor_may_rank_0_start_without_one_that_it_had() {
    let Some(cluster) = cluster_with_library([0; 3]) else { return };
    cluster.edit_wrapper("export", "! [ -e skip ] && export");
    cluster.expect(EVERYONE, "", 0, "started");
    cluster.write("skip", "");
    cluster.expect(EVERYONE, "", 2, "own.so is no longer loaded at the start");
}

#[test]
fn the_host_of_a_deck_on_standard_input_is_not_drained() {
    let cluster = Cluster::new("exec SOLVER", "plodding");
    cluster.scratch.write("host-0/stdin", "3\n");
    let mut hosts = cluster.start(EVERYONE, "");
    hosts[0].wait_for_log("committed round");
    cluster.scratch.run("drain --dir host-0/state").expect(1, &["it has rank 0's standard input"]);
    hosts[0].launcher().signal(rustix::process::Signal::TERM);
    hosts.into_iter().for_each(|host| drop(host.finish().expect(75, &[])));
}

#[test]
#[cfg(not(target_feature = "crt-static"))]
#[should_panic = "the exit status is Some(0), not 2"]
fn known_issue_a_spares_library_is_compared_at_the_launch() {
    cluster_with_library([0, 0, 1]).unwrap().expect(EVERYONE, "--spares 1", 2, "own.so");
}

#[test]
#[cfg(not(target_feature = "crt-static"))]
#[should_panic = "the ledger was written"]
fn known_issue_a_launch_that_one_host_refuses_writes_no_ledger() {
    let cluster = cluster_with_library([0; 3]).unwrap();
    cluster.expect(EVERYONE, "", 0, "started");
    mend_library(&cluster, 0);
    let ledger = || fs::read(cluster.scratch.path("host-1/state/machine-1/ledger")).unwrap();
    let before = ledger();
    cluster.expect(EVERYONE, "", 2, "own.so has changed");
    assert!(ledger() == before, "the ledger was written");
}

fn cluster_with_a_file_for_each_host() -> Cluster {
    let cluster = Cluster::new("exec SOLVER --file=../nodes/$HASHFERRY_MACHINE", "storing");
    fs::create_dir(cluster.scratch.path("nodes")).unwrap();
    EVERYONE.iter().for_each(|host| cluster.scratch.write(&format!("nodes/{host}"), [*host]));
    cluster
}

#[test]
fn the_others_wait_for_a_host_whose_wrapper_passes_its_own_file() {
    for others in [[0, 1], [1, 2]] {
        let cluster = cluster_with_a_file_for_each_host();
        cluster.expect(EVERYONE, "", 0, "started");
        cluster.expect(&others, "--take-over --max-restarts 1", 75, "gets other files on another host");
        cluster.expect(EVERYONE, "", 0, RESUMED);
        cluster.expect(&others, "--take-over --output ../nodes", 0, RESUMED);
    }
}

#[test]
#[should_panic = "the exit status is Some(75), not 0"]
fn known_issue_a_file_for_each_host_that_nobody_reads_bars_no_take_over() {
    let cluster = cluster_with_a_file_for_each_host();
    cluster.expect(EVERYONE, "", 0, "started");
    cluster.expect(&[0, 1], "--take-over --max-restarts 1", 0, RESUMED);
}
