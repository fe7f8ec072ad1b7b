//! Several hosts, played by loopback addresses.

use std::process::Command;

use crate::support::{Finished, Port, Running, Scratch, result_bits};

const SECRET: &str = "a secret of the tests";
const SOLVE: &str = "solve shifts.json -n 5 --json";

fn together(commands: impl Iterator<Item = Command>) -> Vec<Finished> {
    let runs: Vec<_> = commands.map(|mut command| Running::start(&mut command)).collect();
    runs.into_iter().map(Running::finish).collect()
}

#[test]
fn the_same_command_on_each_host_forms_a_cluster() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let bits = result_bits(&scratch.run(SOLVE).json());
    scratch.write("hosts", "\u{feff}# three hosts\r\n127.0.0.1 slots=4\r\n\r\n127.0.0.[2-3]\r\n");
    scratch.write("secret", format!("{SECRET}\r\n"));
    let host = |machine| {
        let place = format!("--hostfile hosts --port {port} --machine {machine} --dir disk-{machine}");
        let mut command = scratch.command(&format!("{SOLVE} {place}"));
        match machine {
            0 => command.env("HASHFERRY_SECRET", SECRET),
            _ => command.args(["--secret-file", "secret"]),
        };
        command
    };
    for finished in together((0..3).map(host)) {
        assert_eq!(result_bits(&finished.json()), bits);
    }
}

#[test]
fn a_host_with_no_slots_is_not_waited_for_and_runs_nothing() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("hosts", "127.0.0.1 slots=0\n127.0.0.2 slots=4\n127.0.0.3 slots=4\n");
    let host = |number| {
        let mpirun = format!("export OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_RANK={number} HASHFERRY_SECRET='{SECRET}'");
        scratch.command_after(&mpirun, &format!("{SOLVE} --hostfile hosts --port {port} --dir disk-{number}"))
    };
    assert_eq!(together((0..2).map(host)).remove(0).json()["machines"], 2);

    let own_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
    scratch.write("hosts", format!("{own_name} slots=0\nanother-host\n"));
    scratch.run(&format!("{SOLVE} --hostfile hosts")).expect(2, &["leaves this host"]);
    scratch.run("plan shifts.json -n 2 --hostfile hosts").expect(0, &[]);
}

/// `tee` is like `srun` in that it stops for all when one does not read.
#[test]
fn under_srun_the_hosts_that_need_no_points_hold_none_up() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write(
        "job.json",
        r#"{"kind": "pauli", "qubits": 1, "observable": [{"pauli": "Z0", "coefficient": 1}],
        "parameters": [0.5], "gates": [{"pauli": "X0", "parameter": 0}]}"#,
    );
    scratch.write("points", format!("[0.25{}]\n", " ".repeat(1 << 16)).repeat(64));
    assert!(scratch.program("mkfifo").args(["input-0", "input-1"]).status().unwrap().success());
    let mut tee = scratch.program("sh").args(["-c", "exec tee input-1 < points > input-0"]).spawn().unwrap();
    let task = |number| {
        let srun = "export SLURM_STEP_NODELIST='127.0.0.[4-5]' SLURM_STEP_NUM_TASKS=2 SLURM_PROCID=$K SLURM_NODEID=$K";
        let shell = format!("K={number}; {srun} HASHFERRY_SECRET='{SECRET}'; exec < input-$K");
        scratch.command_after(&shell, &format!("solve job.json -n 2 --port {port} --points - --dir disk-{number}"))
    };
    let first = together((0..2).map(task)).remove(0).expect(0, &[]);
    assert_eq!(first.stdout.matches("\"value\"").count(), 64);
    assert!(tee.wait().unwrap().success());
}

#[test]
fn srun_and_mpirun_number_the_hosts_and_one_of_them_speaks() {
    let scratch = Scratch::new();
    let bits = result_bits(&scratch.run(SOLVE).json());
    let srun = "export SLURM_STEP_NODELIST='127.0.0.[4-6]' SLURM_STEP_NUM_TASKS=3 SLURM_PROCID=$K SLURM_NODEID=$K";
    let mpirun = "export OMPI_COMM_WORLD_SIZE=3 OMPI_COMM_WORLD_RANK=$K";
    // All three tasks come from one daemon, which `srun` has started.
    let mpich = "export SLURM_STEP_NUM_TASKS=1 SLURM_PROCID=0 PMI_SIZE=3 PMI_RANK=$K MPI_LOCALRANKID=$K";
    let (cray, hosts) = ("export PALS_RANKID=$K PALS_APID=launch", "--hosts 127.0.0.[4-6]");
    let srun_on_cray = &*format!("{srun} PMI_SIZE=3 PMI_RANK=$K PALS_RANKID=$K");
    for (variables, options) in
        [(srun, "--shared-storage"), (mpirun, hosts), (mpich, hosts), (cray, hosts), (srun_on_cray, "")]
    {
        let port = Port::claim();
        let (scratch, arguments) = (Scratch::new(), format!("{SOLVE} --port {port} --dir state {options}"));
        let task = |number| {
            let shell = format!("K={number}; {variables} HASHFERRY_SECRET='{SECRET}'");
            scratch.command_after(&shell, &arguments)
        };
        let mut tasks = together((0..3).map(task)).into_iter();
        assert_eq!(result_bits(&tasks.next().unwrap().json()), bits);
        for quiet in tasks {
            assert_eq!((quiet.status, quiet.stdout + &quiet.stderr), (Some(0), String::new()));
        }
    }
}

#[test]
fn two_launches_in_one_slurm_job_do_not_share_a_port() {
    let scratch = Scratch::new();
    let srun =
        "SLURM_STEP_NODELIST='127.0.0.[13-14]' SLURM_STEP_NUM_TASKS=2 SLURM_PROCID=$K SLURM_NODEID=$K SLURM_STEP_ID=$L";
    let mpirun = "OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_RANK=$K PMIX_NAMESPACE=launch-$L SLURM_STEP_ID=$K";
    for (variables, options) in [(srun, ""), (mpirun, "--hosts 127.0.0.[13-14]")] {
        let task = |launch, number| {
            let job = format!("SLURM_JOB_ID={} HASHFERRY_SECRET='{SECRET}'", std::process::id());
            let shell = format!("L={launch} K={number}; export {variables} {job}");
            Running::start(&mut scratch.command_after(&shell, &format!("{SOLVE} --no-commit {options}")))
        };
        let mut first_tasks = [0, 1].map(|launch| task(launch, 0));
        first_tasks.iter_mut().for_each(|task| task.wait_for_log("waiting: "));
        let second_tasks = [0, 1].map(|launch| task(launch, 1));
        first_tasks.into_iter().chain(second_tasks).for_each(|task| _ = task.finish().expect(0, &[]));
    }
}

#[test]
fn a_cluster_that_cannot_form_is_refused() {
    let scratch = Scratch::new();
    let (hosts, secret) = ("--hosts 127.0.0.1,127.0.0.2", format!("export HASHFERRY_SECRET='{SECRET}'"));
    for (shell, options, cause) in [
        (":", hosts, "needs a secret"),
        ("export HASHFERRY_SECRET=short", hosts, "shorter than 16 bytes"),
        (&secret, hosts, "say so with --machine"),
        ("export OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_RANK=0", "", "name the hosts with --hosts"),
        ("export PALS_RANKID=2", hosts, "mpiexec started at least 3 tasks for a job on 2 host(s)"),
        ("export SLURM_STEP_NODELIST=n1 SLURM_STEP_NUM_TASKS=4 SLURM_PROCID=0 SLURM_NODEID=0", "", "one task a host"),
    ] {
        Running::start(&mut scratch.command_after(shell, &format!("{SOLVE} {options}"))).finish().expect(2, &[cause]);
    }
}

#[test]
fn hosts_with_different_secrets_never_start() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let host = |machine| {
        let place = format!("--hosts 127.0.0.7,127.0.0.8 --port {port} --machine {machine} --dir disk-{machine}");
        let mut command = scratch.command(&format!("{SOLVE} {place} --timeout 1s --max-restarts 0"));
        command.env("HASHFERRY_SECRET", format!("{SECRET} {machine}"));
        command
    };
    for (finished, other) in together((0..2).map(host)).into_iter().zip(["127.0.0.8", "127.0.0.7"]) {
        assert!(!finished.expect(75, &[other]).stderr.contains("started"));
    }
}

/// Runs [`SOLVE`] on four hosts, each with a folder of its own.
fn on_four_hosts(options: impl Fn(u16) -> &'static str) -> Vec<Finished> {
    on_four_hosts_in(&Scratch::new(), &Port::claim(), options)
}

fn on_four_hosts_in(scratch: &Scratch, port: &Port, options: impl Fn(u16) -> &'static str) -> Vec<Finished> {
    together((0..4).map(|machine| {
        let place = format!("--hosts 127.0.0.[9-12] --port {port} --machine {machine} --dir disk-{machine}");
        let mut command = scratch.command(&format!("{SOLVE} {place} {}", options(machine)));
        command.env("HASHFERRY_SECRET", SECRET);
        command
    }))
}

#[test]
fn every_host_hears_that_one_has_another_setting() {
    for finished in on_four_hosts(|machine| if machine == 2 { "--commit-every 5" } else { "" }) {
        finished.expect(2, &["give every host the same command"]);
    }
}

#[test]
fn hosts_that_differ_in_their_settings_of_errors_or_of_a_fit_commit_nothing() {
    let (port, scratch) = (Port::claim(), Scratch::new());
    let job = std::fs::read_to_string(scratch.path("ising-ring.json")).unwrap();
    scratch.write("probed.json", job.replacen('{', r#"{"error_terms": 50,"#, 1));
    for (number, both) in [
        ["ising-ring.json", "ising-ring.json --estimate"],
        ["ising-ring.json", "probed.json"],
        ["ising-ring.json --fit --within 1h", "ising-ring.json --fit --within 2h"],
    ]
    .into_iter()
    .enumerate()
    {
        let hosts = both.into_iter().enumerate().map(|(machine, own)| {
            let place =
                format!("--hosts 127.0.0.[9-10] --port {port} --machine {machine} --dir disk-{number}-{machine}");
            let mut command = scratch.command(&format!("solve {own} -n 2 --commit-every 1 {place}"));
            command.env("HASHFERRY_SECRET", SECRET);
            command
        });
        for finished in together(hosts) {
            assert!(!finished.expect(2, &["give every host the same command"]).stderr.contains("committed"));
        }
    }
}

#[test]
fn every_host_hears_that_the_job_does_not_fit_on_one() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let start = |machine: u16, memory: &str| {
        let place = format!("--hosts 127.0.0.[9-12] --port {port} --machine {machine} --dir disk-{machine}");
        Running::start(
            scratch.command(&format!("{SOLVE} {place} --timeout 3s {memory}")).env("HASHFERRY_SECRET", SECRET),
        )
    };
    let mut others = [1, 2, 3].map(|machine| start(machine, ""));
    others[0].wait_for_log("waiting: ");
    start(0, "--memory 100KiB").finish().expect(3, &["does not fit"]);
    for host in others {
        host.finish().expect(3, &["on 127.0.0.9, the job does not fit in memory", "its budget: 100"]);
    }
}

/// As in `solve ... || solve ...`, when one host is behind.
#[test]
fn the_refusal_of_an_earlier_command_does_not_end_the_next() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let start = |machine: u16, options: &str| {
        let place = format!("--hosts 127.0.0.[9-10] --port {port} --machine {machine} --dir disk-{machine}");
        Running::start(scratch.command(&format!("{SOLVE} {place} {options}")).env("HASHFERRY_SECRET", SECRET))
    };
    let mut first = start(0, "");
    first.wait_for_log("waiting: ");
    for options in ["--memory 100KiB --commit-every 5", "--memory 100KiB"] {
        start(1, options).finish().expect(3, &["does not fit"]);
        std::thread::sleep(std::time::Duration::from_millis(1500));
    }
    [start(1, ""), first].into_iter().for_each(|host| _ = host.finish().expect(0, &[]));
}

#[test]
fn lost_folders_are_named_by_their_own_hosts_paths() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    on_four_hosts_in(&scratch, &port, |_| "").into_iter().for_each(|host| _ = host.expect(0, &[]));
    ["disk-1", "disk-3"].into_iter().for_each(|disk| std::fs::remove_dir_all(scratch.path(disk)).unwrap());
    for host in on_four_hosts_in(&scratch, &port, |_| "") {
        host.expect(1, &["disk-1/machine-1 on 127.0.0.10", "disk-3/machine-3 on 127.0.0.12"]);
    }
}

#[test]
fn shared_storage_that_is_not_shared_gets_no_commit() {
    for finished in on_four_hosts(|_| "--shared-storage --timeout 3s --max-restarts 0") {
        let log = finished.expect(75, &["does not show the folder of", "leave out --shared-storage"]).stderr;
        assert!(!log.contains("started"), "{log}");
    }
}

#[test]
fn ranks_do_not_inherit_the_secret() {
    let scratch = Scratch::new();
    let run = Running::start(scratch.command("run -n 1 -- env").env("HASHFERRY_SECRET", SECRET));
    let stdout = run.finish().expect(2, &["no rank had joined"]).stdout;
    assert!(stdout.contains("HASHFERRY_RANK=0") && !stdout.contains(SECRET), "{stdout}");
}
