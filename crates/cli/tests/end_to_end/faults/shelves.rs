//! A job whose plan is most of its memory gives the same bits wherever that lies, and whatever happens to the disk.

mod layers;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use hashferry::Error;
use hashferry_control::{REHEARSAL_STOP, env};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::solvers::solver;
use super::{processes_on, signal_all};
use crate::support::{Process, Running, Scratch, folder_in_memory, result_bits};

const POINT: &str = "[0.7, 0.5]";

/// All strings of seven qubits, paired again and again.
fn scratch() -> Scratch {
    let letter = |number: usize| ["X", "Y", "Z"][number % 3];
    let string =
        |gate: usize| format!("{}{} {}{}", letter(gate), gate % 7, letter(gate / 5), (gate + 1 + gate / 7 % 6) % 7);
    let gates = Vec::from_iter((0..700).map(|gate| json!({"pauli": string(gate), "parameter": gate % 2})));
    let (scratch, observable) = (Scratch::new(), json!([{"pauli": "Z0", "coefficient": 1}]));
    let job = json!({"kind": "pauli", "qubits": 7, "observable": observable, "gates": gates, "parameters": [0.6, 0.4]});
    scratch.write("job.json", job.to_string());
    scratch
}

fn planned(scratch: &Scratch, options: &str, field: &str) -> u64 {
    scratch.json(&format!("plan job.json --count count {options}"))[field].as_u64().unwrap()
}

/// The same options, with the least budget that they allow.
fn tight(scratch: &Scratch, options: &str) -> String {
    format!("{options} --memory {}", planned(scratch, options, "peak_rss_bytes"))
}

fn ask(run: &mut Running) -> Value {
    run.send_line(POINT);
    run.next_json()
}

/// Returns once the job has answered, with that answer.
fn serve(scratch: &Scratch, options: &str) -> (Running, Value) {
    let mut run = scratch.start(&format!("solve job.json --points - {options}"));
    run.next_json();
    let answer = ask(&mut run);
    assert!(answer["value"].is_f64(), "{answer}");
    (run, answer)
}

/// What two ranks and their agent have read from files.
fn read_bytes(run: &mut Running) -> u64 {
    let of_one = |process: Process| {
        let counts = fs::read_to_string(format!("/proc/{}/io", process.pid)).unwrap();
        counts.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
    };
    run.ranks(0..2).into_iter().chain([run.launcher()]).map(of_one).sum()
}

fn bytes_read_for(run: &mut Running, answer: &Value) -> u64 {
    let bytes_before = read_bytes(run);
    assert_eq!(ask(run), *answer);
    read_bytes(run) - bytes_before
}

/// Whether a job's second answer reads no plan. What is now and then read from `/proc` counts too, and a plan would be
/// read in every job. So it tries several, each with the options for its number.
fn reads_no_plan(scratch: &Scratch, options: impl Fn(u32) -> String) -> bool {
    (0..5).any(|number| {
        let (mut run, answer) = serve(scratch, &options(number));
        bytes_read_for(&mut run, &answer) < 64 << 10
    })
}

fn data_files(folder: PathBuf) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.file_name().unwrap().as_encoded_bytes().starts_with(b"data-")).collect()
}

fn nameless_files(scratch: &Scratch, rank: Process) -> Vec<PathBuf> {
    let is_nameless = |path: PathBuf| path.starts_with(scratch.path("")) && !path.exists();
    let links = fs::read_dir(format!("/proc/{}/fd", rank.pid)).unwrap().map(|entry| entry.unwrap().path());
    links.filter(|link| fs::read_link(link).is_ok_and(is_nameless)).collect()
}

#[test]
fn an_evaluation_reads_the_disk_only_under_the_budget_that_plan_names() {
    let scratch = scratch();
    let [least, ample] = ["peak_rss_bytes", "ample_budget_bytes"].map(|field| planned(&scratch, "-n 2", field));
    let [all, part, none] = [least, least.midpoint(ample), ample].map(|budget_bytes| {
        let (mut run, answer) = serve(&scratch, &format!("-n 2 --json --memory {budget_bytes}"));
        let bytes = bytes_read_for(&mut run, &answer);
        let result: Value = serde_json::from_str(run.finish().expect(0, &[]).stdout.lines().last().unwrap()).unwrap();
        assert!(result["exact_peak_rss_bytes"]["max"].as_u64().unwrap() <= budget_bytes, "{budget_bytes}: {result}");
        (answer, bytes)
    });
    assert!(all.0 == none.0 && part.0 == none.0);
    assert!(none.1 < 64 << 10 || reads_no_plan(&scratch, |_| format!("-n 2 --memory {ample}")));
    assert!(part.1 > 1 << 20 && all.1 > part.1 + (1 << 20), "{:?}", [all.1, part.1, none.1]);
}

#[test]
fn a_folder_in_memory_keeps_all_in_memory_and_plan_says_so() {
    let (scratch, Some(folder)) = (scratch(), folder_in_memory()) else { return };
    let options = format!("-n 2 --dir {}", folder.path().join("state").display());
    let plan = scratch.run(&format!("plan job.json {options}")).expect(0, &[]).stdout;
    assert!(plan.contains("in memory, since the folder is on no disk"), "{plan}");
    let with_disk_bytes = planned(&scratch, "-n 2", "peak_rss_bytes");
    scratch.run(&format!("solve job.json --count count {options} --memory {with_disk_bytes}")).expect(3, &["not fit"]);
    assert!(reads_no_plan(&scratch, |number| tight(&scratch, &format!("{options}-{number}"))));
}

#[test]
fn kills_in_every_phase_change_no_bit() {
    let (scratch, in_memory) = (scratch(), folder_in_memory());
    let whole = scratch.json("solve job.json -n 2");
    let rounds = whole["rounds"].as_u64().unwrap();
    let options = |folder: PathBuf| format!("-n 2 --commit-every 3 --dir {}", folder.display());
    let [ample, shelved, mixed] = ["ample", "shelved", "mixed"].map(|name| options(scratch.path(name)));
    let (shelved, in_turn) = (tight(&scratch, &shelved), vec![tight(&scratch, &mixed), mixed]);
    let resident = in_memory.iter().map(|folder| vec![tight(&scratch, &options(folder.path().join("state")))]);
    for launches in [vec![ample], vec![shelved], in_turn].into_iter().chain(resident) {
        let mut commands = launches.iter().map(|options| format!("solve job.json --count count {options}")).cycle();
        // The build, the pruning and each way of the replay take over an eighth of the rounds.
        for (eighth, command) in (1..8).zip(&mut commands) {
            let mut run = scratch.start(&format!("{command} --points -"));
            run.send_line(POINT);
            run.hold_within(&(eighth * rounds / 8..(eighth + 1) * rounds / 8));
            run.kill_all();
        }
        let resumed = scratch.json(&commands.next().unwrap());
        assert!(resumed["resumed_from_round"].as_u64() >= Some(7 * rounds / 8));
        assert_eq!(result_bits(&resumed), result_bits(&whole));
    }
}

#[test]
fn a_shelved_plan_outlives_a_machine_with_shared_storage_and_without() {
    let scratch = scratch();
    for storage in ["--dir own", "--dir shared --shared-storage"] {
        let (mut run, answer) = serve(&scratch, &tight(&scratch, &format!("-n 3 --machines 3 {storage}")));
        signal_all(&processes_on(&run, 2), Signal::KILL);
        assert_eq!(ask(&mut run), answer);
        run.finish().expect(0, &["restart 1"]);
    }
}

#[test]
fn a_file_that_is_damaged_or_cut_short_is_named_and_changes_no_bit() {
    let scratch = scratch();
    let (mut run, answer) = serve(&scratch, &tight(&scratch, "-n 2 --no-commit"));
    let flip = |file: &fs::File, bytes| (0..bytes).step_by(4096).for_each(|at| file.write_all_at(b"xy", at).unwrap());
    for damage in [flip, |file: &fs::File, _| file.set_len(0).unwrap()] {
        for path in nameless_files(&scratch, run.rank(1)) {
            let file = fs::File::options().write(true).open(path).unwrap();
            damage(&file, file.metadata().unwrap().len());
        }
        assert_eq!(ask(&mut run), answer);
    }
    run.finish().expect(0, &["rank 1", "gave back damaged bytes of the plan's", "cannot read the plan's"]);
}

#[test]
fn a_store_that_is_damaged_under_a_shelved_plan_gives_way_to_the_second_copy() {
    let scratch = scratch();
    let (mut run, answer) = serve(&scratch, &tight(&scratch, "-n 3 --machines 3 --dir state"));
    for path in data_files(scratch.path("state/machine-1")) {
        let Ok(file) = fs::File::options().write(true).open(path) else { continue };
        (4096..file.metadata().unwrap().len()).step_by(4096).for_each(|at| file.write_all_at(b"xy", at).unwrap());
    }
    assert_eq!(ask(&mut run), answer);
    run.finish().expect(0, &["machine-1/data-", "fails its checksum", "every rank has a whole copy elsewhere"]);
}

#[test]
fn commits_share_the_shelves_and_the_record_leaves_the_disk() {
    let scratch = scratch();
    let (mut run, _) = serve(&scratch, &tight(&scratch, "-n 2 --dir state"));
    assert!(run.ranks(0..2).into_iter().all(|rank| nameless_files(&scratch, rank).is_empty()));
    let (resident, _) = serve(&scratch, "-n 2 --dir resident --commit-interval 1h");
    for run in [run, resident] {
        run.finish().expect(0, &[]);
    }
    let [shelved_bytes, plan_bytes] = ["state/machine-0", "resident/machine-0"]
        .map(|folder| data_files(scratch.path(folder)).iter().map(|path| path.metadata().unwrap().len()).sum::<u64>());
    assert!(plan_bytes > 4 << 20 && 4 * shelved_bytes < 5 * plan_bytes, "{shelved_bytes} and {plan_bytes}");
}

#[test]
fn a_disk_that_takes_no_more_stops_the_job_only_if_memory_is_short_too() {
    let scratch = scratch();
    let run = |options: &str| {
        Running::start(&mut scratch.command_after("ulimit -f 2000", &format!("solve job.json --json {options}")))
            .finish()
    };
    assert_eq!(result_bits(&run("-n 2 --no-commit").json()), result_bits(&scratch.json("solve job.json -n 2")));
    run(&tight(&scratch, "-n 2 --no-commit")).expect(75, &["cannot write the", "ulimit -f", "no room for it either"]);
}

/// Each launch stops at its twelfth safe point. All but the first of its cuts have only filings, and a log of new zeros.
#[test]
fn a_build_goes_on_from_cuts_that_lack_the_fingerprints_of_older_zeros() {
    const REGION: &[u8] = b"filings of zeros";
    let (scratch, mut stops_with_a_log) = (Scratch::new(), 0);
    scratch.write("named.json", scratch.run("example ising-1m").stdout);
    scratch.vary("named.json", "job.json", json!({"errors": false}));
    let result: Value = loop {
        let mut command = scratch.command("solve job.json -n 3 --dir state --commit-every 1 --json");
        let every = if stops_with_a_log < 2 { 12 } else { 0 };
        command.env(env::REHEARSAL, format!("{every} {}", scratch.path("").display()));
        let ended = Running::start(&mut command).finish();
        if fs::remove_file(scratch.path(REHEARSAL_STOP)).is_err() {
            break ended.expect(0, &[]).stdout.parse().unwrap();
        }
        let index = fs::read(scratch.path("state/machine-0/index")).unwrap();
        stops_with_a_log += usize::from(index.windows(REGION.len()).any(|name| name == REGION));
    };
    assert_eq!(
        (stops_with_a_log, result_bits(&result)),
        (2, result_bits(&scratch.json("solve job.json -n 3 --no-commit")))
    );
}

/// Only a build that is cut keeps a log of its zeros.
#[test]
fn the_count_of_a_build_is_the_same_whether_it_is_cut_or_not() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    let options = "-n 1 --commit-every 10";
    let uncut = scratch.json(&format!("plan job.json {options}"));
    scratch.json(&format!("solve job.json --count count {options}"));
    assert_eq!(uncut["peak_rss_bytes"], planned(&scratch, options, "peak_rss_bytes"));
}

#[test]
fn a_resumed_build_takes_no_more_memory_than_one_that_ran_through() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    let solve = format!("solve job.json {}", tight(&scratch, "-n 2"));
    let peak_bytes = |result: Value| result["exact_peak_rss_bytes"]["max"].as_u64().unwrap();
    let resume = |folder| {
        let solve = format!("{solve} --dir state-{folder}");
        Running::start(scratch.command(&solve).env(env::REHEARSAL, format!("3 {}", scratch.path("").display())))
            .finish();
        let result = scratch.json(&solve);
        assert_ne!(result["resumed_from_round"], 0);
        peak_bytes(result)
    };
    // One run's peak may be 300 KiB above another's.
    let (whole, resumed) = (peak_bytes(scratch.json(&solve)), (0..3).map(resume).min().unwrap());
    assert!(resumed < whole + (384 << 10), "{resumed} against {whole}");
}

#[test]
#[cfg(target_env = "gnu")]
fn the_holes_in_a_heap_stop_no_job() {
    let program = solver("shelves::the_holes_in_a_heap_stop_no_job", |world| {
        let mut pieces = Vec::from_iter((0..1024).map(|_| std::hint::black_box(vec![1_u8; 64 << 10])));
        pieces.drain(..1023);
        world.commit(|save| _ = save.rewrite("the last", &pieces[0]))
    });
    Scratch::new().run(&format!("run -n 1 --memory 32MiB {program}")).expect(0, &[]);
}

#[test]
fn a_probe_takes_the_room_of_the_inputs() {
    let scratch = scratch();
    let vary = |changes| scratch.vary("job.json", "job.json", changes);
    vary(json!({"min_coefficient": 1e-9, "evaluate_at": [[0.7, 0.5], [0.5, 0.3]], "errors": false}));
    let bare_bytes = planned(&scratch, "-n 1", "peak_rss_bytes");
    vary(json!({"errors": true, "error_terms": 20_000}));
    assert!(planned(&scratch, "-n 1", "peak_rss_bytes") < bare_bytes + (256 << 10));
    let [least, ample] =
        [tight(&scratch, "-n 1"), "-n 1".into()].map(|options| scratch.json(&format!("solve job.json {options}")));
    assert_eq!(result_bits(&least), result_bits(&ample));
}

/// Bindings hand back an error as text.
#[test]
fn damage_restarts_a_solver_that_reports_it_as_its_own_error() {
    let program = solver("shelves::damage_restarts_a_solver_that_reports_it_as_its_own_error", |world| {
        if world.is_resumed() {
            return Ok(());
        }
        world.commit(|_| {})?;
        hashferry::engine::all_or_fail(world, "a read", |_| Err(Error::Damaged("a bit has flipped".into())))
            .map_err(|error| Error::Solver(error.to_string()))
    });
    Scratch::new().run(&format!("run -n 1 {program}")).expect(0, &["restart 1", "a bit has flipped"]);
}
