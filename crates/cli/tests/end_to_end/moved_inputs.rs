//! What a rank has read is checked wherever it goes, though its old host's folder is lost or out of sight.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;

use crate::faults::namespace::Namespace;
use crate::own_solvers::example;
use crate::support::{Port, Running, Scratch};

const RESUMED: &str = "resumed from round";
const EVERYONE: &[u8] = &[0, 1, 2];
const PARTS: &str = "exec SOLVER part-$HASHFERRY_RANK";

/// Three hosts, each with its own folder and its own copies of the inputs.
struct Cluster {
    scratch: Scratch,
    port: Port,
}

impl Cluster {
    fn new(wrapper: &str, solver: &str) -> Self {
        let scratch = Scratch::new();
        scratch.write("solver.sh", wrapper.replace("SOLVER", &example(solver)));
        EVERYONE.iter().for_each(|host| fs::create_dir(scratch.path(&format!("host-{host}"))).unwrap());
        let cluster = Self { scratch, port: Port::claim() };
        ["rate", "part-0", "part-1", "part-2"].iter().for_each(|name| cluster.write(name, "1\n"));
        cluster
    }

    fn write(&self, name: &str, text: &str) {
        EVERYONE.iter().for_each(|host| self.scratch.write(&format!("host-{host}/{name}"), text));
    }

    fn start(&self, hosts: &[u8], options: &str) -> Vec<Running> {
        self.start_with(hosts, options, |shell, command| {
            Running::start(&mut self.scratch.command_after(shell, command))
        })
    }

    fn start_with(&self, hosts: &[u8], options: &str, run: impl Fn(&str, &str) -> Running) -> Vec<Running> {
        let start = |host| {
            let place = format!("--hosts 127.0.4.[1-3] --port {} --machine {host} --dir state", self.port);
            let command = format!("run -n 3 --commit-every 5 --timeout 3s {place} {options} -- sh ../solver.sh rate");
            let shell = format!("export HASHFERRY_SECRET='a secret of the tests'; cd host-{host}");
            run(&shell, &command)
        };
        hosts.iter().map(start).collect()
    }

    fn expect(&self, hosts: &[u8], options: &str, status: i32, text: &str) {
        self.start(hosts, options).into_iter().for_each(|host| drop(host.finish().expect(status, &[text])));
    }

    fn lose_folder(&self, host: u8) {
        fs::remove_dir_all(self.scratch.path(&format!("host-{host}/state"))).unwrap();
    }
}

#[test]
fn a_spare_refuses_the_edited_input_of_its_rank() {
    let cluster = Cluster::new(&format!("read part < part-$HASHFERRY_RANK; {PARTS}"), "collatz");
    cluster.expect(EVERYONE, "", 0, "started");
    cluster.write("part-2", "2\n");
    cluster.lose_folder(2);
    (0..2).for_each(|_| cluster.expect(EVERYONE, "", 2, "on 127.0.4.3, part-2 has changed"));
    cluster.write("part-2", "1\n");
    cluster.expect(EVERYONE, "", 0, RESUMED);

    // The job is over, so its cuts keep the old digest.
    cluster.write("part-2", "2\n");
    cluster.lose_folder(2);
    ["--accept-changes", ""].iter().for_each(|options| cluster.expect(EVERYONE, options, 0, RESUMED));
}

#[test]
fn a_host_that_takes_over_a_rank_refuses_its_edited_input() {
    let cluster = Cluster::new(&format!("read part < part-$HASHFERRY_RANK; {PARTS}"), "collatz");
    cluster.expect(EVERYONE, "", 0, "started");
    cluster.write("part-2", "2\n");
    cluster.expect(&[0, 1], "--take-over", 2, "part-2 has changed");
    cluster.write("part-2", "1\n");
    cluster.expect(&[0, 1], "--take-over", 0, RESUMED);
}

#[test]
fn an_edit_while_the_job_runs_is_refused_though_the_only_host_that_read_the_file_is_lost() {
    let cluster = Cluster::new("if [ $HASHFERRY_RANK = 2 ]; then read rate < rate; fi; exec SOLVER", "plodding");
    let mut hosts = cluster.start(EVERYONE, "");
    hosts[0].wait_for_log("committed round");
    cluster.write("rate", "22\n");
    hosts.pop().unwrap().kill_all();
    hosts.into_iter().for_each(|host| drop(host.finish().expect(2, &["rate has changed, from 2 to 3 bytes"])));
}

#[test]
fn outputs_stop_no_take_over() {
    let writes = "read count < part-$HASHFERRY_RANK; echo $((count + 1)) > part-$HASHFERRY_RANK; echo $$ >> rate";
    let cluster = Cluster::new(&format!("{writes}; {PARTS}"), "plodding");
    let mut hosts = cluster.start(EVERYONE, "");
    hosts[0].wait_for_log("committed round");
    hosts.pop().unwrap().kill_all();
    hosts[0].wait_for("a commit", |run| run.stderr().split_once("take over")?.1.contains("committed").then_some(()));
    hosts[0].launcher().signal(Signal::TERM);
    hosts.into_iter().for_each(|host| drop(host.finish().expect(75, &[])));
    cluster.lose_folder(2);
    cluster.start(EVERYONE, "")[0].wait_for_log("committed round");
}

#[test]
fn no_option_covers_changes_that_a_host_has_missed() {
    let (cluster, accepting) = (Cluster::new("read rate < rate; exec SOLVER", "collatz"), "--accept-changes");
    cluster.expect(EVERYONE, "", 0, "started");
    for rate in ["2\n", "3\n"] {
        ["host-0/rate", "host-1/rate"].iter().for_each(|name| cluster.scratch.write(name, rate));
        cluster.expect(&[0, 1], &format!("{accepting} --take-over"), 0, RESUMED);
    }
    let late = "127.0.4.3 has it as it was before a change";
    cluster.expect(EVERYONE, accepting, 2, late);
    cluster.lose_folder(2);
    cluster.expect(EVERYONE, accepting, 2, late);
    cluster.write("rate", "3\n");
    cluster.expect(EVERYONE, accepting, 0, RESUMED);
}

#[test]
fn hosts_with_shards_may_go_back_to_earlier_ones() {
    let cluster = Cluster::new("read rate < rate; exec SOLVER", "collatz");
    for version in ["a", "b", "a"] {
        EVERYONE
            .iter()
            .for_each(|host| cluster.scratch.write(&format!("host-{host}/rate"), format!("{version}{host}")));
        cluster.expect(EVERYONE, "--accept-changes", 0, "finished");
    }
}

/// Launches until the first commit.
fn make_commit(cluster: &Cluster, hosts: &[u8], options: &str) {
    let mut hosts = cluster.start(hosts, options);
    hosts[0].wait_for_log("committed round");
    hosts.into_iter().for_each(Running::kill_all);
}

/// A host is put back from a backup, with its folder and a file that only its rank uses, which has since been changed.
fn restore_from_before_a_change(cluster: &Cluster, host: u8, name: &str) {
    let home = cluster.scratch.path(&format!("host-{host}"));
    let (backup, file) = (cluster.scratch.path("backup"), home.join(name));
    make_commit(cluster, EVERYONE, "");
    assert!(std::process::Command::new("cp").arg("-a").args([&home, &backup]).status().unwrap().success());
    let changed = [fs::read(&file).unwrap(), vec![b'9']].concat();
    fs::write(&file, &changed).unwrap();
    make_commit(cluster, EVERYONE, "--accept-changes");
    fs::remove_dir_all(&home).unwrap();
    fs::rename(&backup, &home).unwrap();
    for options in ["", "--accept-changes"] {
        cluster.expect(EVERYONE, options, 2, &format!("{name} differs: 127.0.4.{} has it as it was before", host + 1));
    }
    fs::write(&file, &changed).unwrap();
    make_commit(cluster, EVERYONE, "--accept-changes");
}

#[test]
fn an_old_record_of_an_input_does_not_outweigh_the_commit() {
    let cluster = Cluster::new(&format!("read part < part-$HASHFERRY_RANK; {PARTS}"), "plodding");
    restore_from_before_a_change(&cluster, 2, "part-2");
}

#[test]
fn nor_does_one_of_a_library() {
    let Some(cluster) = cluster_with_library([0; 3]) else { return };
    let wrapper = fs::read_to_string(cluster.scratch.path("solver.sh")).unwrap();
    cluster.scratch.write("solver.sh", wrapper.replace("collatz", "plodding"));
    restore_from_before_a_change(&cluster, 0, "own.so");
}

#[test]
fn ranks_of_different_programs_may_come_together_on_one_machine() {
    let scratch = Scratch::new();
    for rank in 0..2 {
        let name = format!("program-{rank}");
        fs::copy(example("collatz"), scratch.path(&name)).unwrap();
        scratch.write(&name, [fs::read(scratch.path(&name)).unwrap(), vec![rank]].concat());
    }
    // A copy that the shell makes cannot be open in a child of another test.
    let copies = "cp -n program-0 own-0; cp -n program-1 own-1; sleep 0.05";
    scratch.write("solver.sh", "exec ./own-$HASHFERRY_RANK");
    for (machines, text) in [(2, "started"), (1, RESUMED)] {
        let command = format!("run -n 2 --machines {machines} --commit-every 5 --dir state -- sh solver.sh");
        let shell = if machines == 2 { copies } else { "true" };
        Running::start(&mut scratch.command_after(shell, &command)).finish().expect(0, &[text]);
    }
}

#[test]
fn a_change_that_was_undone_bars_no_spare() {
    let cluster = Cluster::new("read rate < rate; exec SOLVER", "plodding");
    let wrapper = fs::read_to_string(cluster.scratch.path("solver.sh")).unwrap();
    for comment in ["", " # changed", ""] {
        cluster.scratch.write("solver.sh", format!("{wrapper}{comment}"));
        make_commit(&cluster, EVERYONE, "--accept-changes");
    }
    cluster.lose_folder(2);
    make_commit(&cluster, EVERYONE, "");
}

#[test]
fn a_change_can_be_undone_in_a_take_over() {
    let cluster = Cluster::new("read rate < rate; exec SOLVER", "plodding");
    make_commit(&cluster, EVERYONE, "");
    cluster.write("rate", "2\n");
    make_commit(&cluster, EVERYONE, "--accept-changes");
    cluster.write("rate", "1\n");
    cluster.expect(&[0, 1], "--take-over", 2, "rate has changed");
    make_commit(&cluster, &[0, 1], "--take-over --accept-changes");
}

/// Each host has its own old `part-2`, which a user has looked at.
fn take_over_beside_old_copies(first_line: &str, status: i32, text: &str) {
    let cluster = Cluster::new(&format!("{first_line}\n{PARTS}"), "collatz");
    for host in EVERYONE {
        let name = format!("host-{host}/part-2");
        cluster.scratch.write(&name, format!("{host}\n"));
        let later = fs::FileTimes::new().set_accessed(SystemTime::now() + Duration::from_secs(1));
        fs::File::open(cluster.scratch.path(&name)).unwrap().set_times(later).unwrap();
    }
    cluster.expect(EVERYONE, "", 0, "started");
    cluster.scratch.write("resumed", "");
    cluster.expect(&[0, 1], "--take-over", status, text);
}

#[test]
fn an_heirs_own_old_copy_is_refused_though_its_rank_reads_it_only_once() {
    let once = "[ -e cache-$HASHFERRY_RANK ] || cat part-$HASHFERRY_RANK > cache-$HASHFERRY_RANK";
    take_over_beside_old_copies(once, 2, "part-2 has changed");
}

/// The rank's own host has not yet read it. The name is spelt out in one wrapper, and computed in the other.
const LATE_READINGS: [&str; 2] = [
    "[ -e ../resumed ] && [ $HASHFERRY_RANK = 2 ] && read part < part-2",
    "[ -e ../resumed ] && read part < part-$HASHFERRY_RANK",
];

#[test]
fn an_heirs_own_old_copy_is_refused_though_its_rank_reads_it_only_later() {
    take_over_beside_old_copies(LATE_READINGS[1], 2, "part-2 has changed");
}

#[test]
fn so_it_is_if_the_first_host_is_known_not_to_have_read_its_own() {
    take_over_beside_old_copies(LATE_READINGS[0], 2, "part-2 is not the file that its rank had");
}

#[test]
fn so_it_is_if_hosts_from_one_image_number_their_files_alike() {
    take_over_on_hosts_from_one_image("${PWD##*/}", 2, "part-2 is not the file that its rank had");
}

/// It should be refused too. A test that may be left out cannot be marked to panic, so this fails once it is.
#[test]
fn known_issue_it_passes_if_they_have_one_name_too() {
    take_over_on_hosts_from_one_image("image", 0, RESUMED);
}

fn take_over_on_hosts_from_one_image(name: &str, status: i32, text: &str) {
    let cluster = Cluster::new(&format!("{}\n{PARTS}", LATE_READINGS[0]).replace("part-", "disk/part-"), "collatz");
    let Some(namespace) = Namespace::new(&cluster.scratch) else { return };
    namespace.run("for disk in host-0/disk host-1/disk host-2/disk; do mkdir $disk; mount -t tmpfs none $disk; done");
    namespace.run("for disk in host-?/disk; do echo 1 > $disk/part-2; done");
    let inode = |host| namespace.path(&format!("host-{host}/disk/part-2")).metadata().unwrap().ino();
    if (0..2).any(|heir| inode(heir) != inode(2)) {
        return hashferry_testing::skip("disks with the same numbers of inodes, which need Linux 5.9");
    }
    let expect = |hosts: &[u8], options, status, text| {
        let rename = format!("set -- unshare --uts sh -c 'hostname {name} && exec \"$@\"' sh \"$@\"");
        let hosts = cluster
            .start_with(hosts, options, |shell, command| namespace.start_after(&format!("{shell}; {rename}"), command));
        hosts.into_iter().for_each(|host| drop(host.finish().expect(status, &[text])));
    };
    expect(EVERYONE, "", 0, "started");
    namespace.run("touch resumed; for host in 0 1; do echo 2 > host-$host/disk/part-2; done");
    expect(&[0, 1], "--take-over", status, text);
    if status != 0 {
        namespace.run("for host in 0 1; do echo 1 > host-$host/disk/part-2; done");
        expect(&[0, 1], "--take-over", 0, RESUMED);
    }
}

#[test]
#[should_panic = "part-2 has changed"]
fn known_issue_an_heirs_old_output_stops_no_take_over() {
    take_over_beside_old_copies("", 0, RESUMED);
}

/// Only rank 0 loads `own.so`. Each host's is a system library with its mark at the end.
fn cluster_with_library(marks: [u8; 3]) -> Option<Cluster> {
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    let Some(library) = maps.split_whitespace().find(|word| word.contains("/libgcc_s.so")) else {
        hashferry_testing::skip("a host's own library, which needs dynamic linking");
        return None;
    };
    let cluster = Cluster::new("[ $HASHFERRY_RANK = 0 ] && export LD_PRELOAD=$PWD/own.so; exec SOLVER", "collatz");
    for (host, mark) in marks.into_iter().enumerate() {
        cluster.scratch.write(&format!("host-{host}/own.so"), [fs::read(library).unwrap(), vec![mark]].concat());
    }
    Some(cluster)
}

fn mend_library(cluster: &Cluster, host: u8) {
    let name = format!("host-{host}/own.so");
    cluster.scratch.write(&name, [fs::read(cluster.scratch.path(&name)).unwrap(), vec![9]].concat());
}

#[test]
fn an_heir_may_have_its_own_build_of_a_library_if_hosts_may_differ() {
    let Some(cluster) = cluster_with_library([0, 1, 2]) else { return };
    cluster.expect(EVERYONE, "--accept-changes", 0, "started");
    cluster.expect(&[1, 2], "--take-over", 0, RESUMED);
    cluster.expect(EVERYONE, "", 0, RESUMED);
}

#[test]
fn an_heirs_library_from_before_an_accepted_change_is_refused() {
    let Some(cluster) = cluster_with_library([0; 3]) else { return };
    cluster.scratch.write(
        "solver.sh",
        fs::read_to_string(cluster.scratch.path("solver.sh")).unwrap().replace("collatz", "plodding"),
    );
    for launch in 0..3 {
        let mut hosts = cluster.start(EVERYONE, if launch == 0 { "" } else { "--accept-changes" });
        hosts[0].wait_for_log("committed round");
        hosts.into_iter().for_each(Running::kill_all);
        if launch == 0 {
            mend_library(&cluster, 0);
        }
    }
    cluster.expect(&[1, 2], "--take-over", 2, "own.so has changed");
    cluster.expect(&[1, 2], "--take-over --accept-changes", 2, "127.0.4.2 has it as it was before a change");
}

#[test]
fn hosts_are_compared_on_libraries_that_they_load_in_different_launches() {
    let Some(cluster) = cluster_with_library([0, 1, 0]) else { return };
    let wrapper = fs::read_to_string(cluster.scratch.path("solver.sh")).unwrap();
    cluster.scratch.write("solver.sh", wrapper.replace("= 0 ]", "= $(wc -c < ../turn) ]"));
    for (turn, status, text) in [("", 0, "started"), ("1", 2, "own.so differs between")] {
        cluster.scratch.write("turn", turn);
        cluster.expect(EVERYONE, "", status, text);
    }
}

#[test]
fn an_accepted_move_to_another_folder_is_not_held_against_an_heirs_record() {
    let Some(cluster) = cluster_with_library([0; 3]) else { return };
    cluster.expect(EVERYONE, "", 0, "started");
    cluster.expect(&[1, 2], "--take-over", 0, RESUMED);
    let library = [fs::read(cluster.scratch.path("host-0/own.so")).unwrap(), vec![9]].concat();
    EVERYONE.iter().for_each(|host| fs::create_dir(cluster.scratch.path(&format!("host-{host}/new"))).unwrap());
    EVERYONE.iter().for_each(|host| cluster.scratch.write(&format!("host-{host}/new/own.so"), &library));
    let wrapper = fs::read_to_string(cluster.scratch.path("solver.sh")).unwrap();
    cluster.scratch.write("solver.sh", wrapper.replace("own.so", "new/own.so"));
    ["--accept-changes", ""].iter().for_each(|options| cluster.expect(EVERYONE, options, 0, RESUMED));
}

#[test]
fn a_host_that_returns_with_an_old_library_is_refused_though_no_other_loads_it() {
    let Some(cluster) = cluster_with_library([0; 3]) else { return };
    cluster.expect(EVERYONE, "", 0, "started");
    [1, 2].into_iter().for_each(|host| mend_library(&cluster, host));
    cluster.expect(&[1, 2], "--take-over --accept-changes", 0, RESUMED);
    cluster.expect(EVERYONE, "", 2, "127.0.4.1 has it as it was before a change");
    mend_library(&cluster, 0);
    cluster.expect(EVERYONE, "--accept-changes", 0, RESUMED);
}
