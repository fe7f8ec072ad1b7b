//! The operator's files: whose they are, and when they are durable.

use std::collections::BTreeMap;
use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::faults::namespace::Namespace;
use crate::support::{BINARY, Port, Process, Running, Scratch, eventually};

const OTHER_POINT: &str = "[0.1, 0.2]";

type Files = BTreeMap<String, Vec<u8>>;

/// A job that writes to `out`, and lines that grow it.
fn writing() -> (Scratch, Vec<String>) {
    let scratch = Scratch::new();
    let fields = json!({"gradient": false, "preparation": [], "evaluate_at": [], "operator": {"folder": "out"}});
    scratch.vary("ising-ring.json", "job.json", fields);
    let gates = scratch.read_json("job.json")["gates"].as_array().unwrap().clone();
    (scratch, gates.rchunks(7).map(|step| json!({"grow": step, "at": "start"}).to_string()).collect())
}

/// All that is in a folder, which must have nothing but files.
fn files(scratch: &Scratch, folder: &str) -> Files {
    let paths = scratch.tree(folder).into_iter().skip(1);
    paths.map(|path| (path.file_name().unwrap().to_str().unwrap().into(), fs::read(path).unwrap())).collect()
}

/// The name in the header's last words.
fn name_in(file: &[u8]) -> Value {
    let header = String::from_utf8_lossy(&file[10..10 + usize::from(file[8])]);
    header.split_once("# operator ").expect("the file has no stamp").1.trim_end().into()
}

#[track_caller]
fn assert_whole(files: &Files, processes: usize, answer: &Value) {
    assert_eq!(files.len(), processes, "{:?}", files.keys());
    files.values().for_each(|file| assert_eq!(name_in(file), answer["operator"]));
}

fn ask(run: &mut Running, line: &str) -> Value {
    run.send_line(line);
    run.next_json()
}

#[test]
fn a_folder_that_is_run_again_writes_its_own_operator_over_another_jobs() {
    let (scratch, steps) = writing();
    scratch.vary("job.json", "other.json", json!({"parameters": [0.1, 0.2]}));
    scratch.write("none", "");
    scratch.write("steps", steps[..2].join("\n"));
    for (number, options) in ["", "--points none", "--points steps"].into_iter().enumerate() {
        let command = format!("solve job.json -n 3 --dir state-{number} {options}");
        scratch.run(&command).expect(0, &[]);
        let own = files(&scratch, "out");
        for processes in [3, 2] {
            scratch.run(&format!("solve other.json -n {processes}")).expect(0, &[]);
            let others = files(&scratch, "out");
            assert!(others.len() == processes && others.values().all(|file| !own.values().any(|own| own == file)));
            scratch.run(&command).expect(0, &[]);
            assert!(files(&scratch, "out") == own, "{options}");
        }
    }
}

#[test]
fn each_answer_has_its_own_operator_also_when_it_is_repeated() {
    let (scratch, steps) = writing();
    let seen = [(); 2].map(|()| {
        let mut run = scratch.start("solve job.json -n 3 --dir state --points -");
        let ready = run.next_json();
        assert_whole(&files(&scratch, "out"), 3, &ready);
        ask(&mut run, "{\"steps\": 0}");
        let seen = [&steps[0], OTHER_POINT, &steps[1], &steps[2]].map(|line| {
            let (answer, files) = (ask(&mut run, line), files(&scratch, "out"));
            assert_whole(&files, 3, &answer);
            (answer, files)
        });
        run.kill_all();
        seen
    });
    assert!(seen[0] == seen[1] && seen[0].is_sorted_by(|a, b| a.0["operator"] != b.0["operator"]));
}

#[test]
fn a_host_that_gets_its_ranks_back_leaves_no_stale_file_on_another() {
    let ((scratch, steps), port) = (writing(), Port::claim());
    let [mut reader, second, third] = [0, 1, 2].map(|machine| {
        let shell = format!("export HASHFERRY_SECRET='a secret of the tests'; mkdir {machine}; cd {machine}");
        let place = format!("--hosts 127.0.0.[31-33] --port {port} --machine {machine} --dir state");
        let arguments = format!("solve ../job.json -n 6 --points - --timeout 2s {place}");
        Running::start(&mut scratch.command_after(&shell, &arguments))
    });
    reader.next_json();
    ask(&mut reader, &steps[0]);
    let frozen = third.family();
    frozen.iter().for_each(|process| process.signal(Signal::STOP));
    let earlier = ask(&mut reader, &steps[1]);
    let on_hosts =
        |hosts: &[u32]| -> Vec<_> { hosts.iter().flat_map(|host| files(&scratch, &format!("{host}/out"))).collect() };
    let (on_others, left_behind) = (on_hosts(&[0, 1]), on_hosts(&[2]));

    frozen.iter().for_each(|process| process.signal(Signal::CONT));
    let has_new_rank = || third.family().iter().any(|process| process.rank.is_some() && !frozen.contains(process));
    eventually("the host to get its ranks back", || has_new_rank().then_some(()));
    let answer = ask(&mut reader, &steps[2]);
    assert_eq!(on_hosts(&[0, 1, 2]).len(), 6);
    assert_whole(&on_hosts(&[0, 1, 2]).into_iter().collect(), 6, &answer);
    assert_whole(&on_others.into_iter().collect(), 6, &earlier);
    assert!(left_behind.len() == 2 && left_behind.iter().all(|(_, file)| name_in(file) != earlier["operator"]));
    [reader, second, third].into_iter().for_each(|host| drop(host.finish().expect(0, &[])));
}

/// Whether `strace` can follow the binary here.
pub fn can_trace(scratch: &Scratch) -> bool {
    let traced = scratch.program("strace").args(["-o", "/dev/null", BINARY, "--version"]).output();
    let can = traced.is_ok_and(|output| output.status.success());
    if !can {
        hashferry_testing::skip("what needs strace");
    }
    can
}

#[test]
fn a_rank_that_was_taken_over_before_it_made_its_file_changes_none() {
    assert_late_call_changes_no_file("mkdir|open");
}

#[test]
fn a_rank_that_was_taken_over_before_its_rename_changes_no_file() {
    assert_late_call_changes_no_file("rename");
}

/// Holds a rank at the start of such a call, until the tracer is dropped.
pub fn hold_at(scratch: &Scratch, rank: Process, calls: &str) -> Option<Running> {
    let mut tracer = scratch.program("strace");
    tracer.args([format!("-etrace=/^({calls})"), format!("-einject=/^({calls}):delay_enter=900s")]);
    tracer.args(["-o", "trace", "-p"]);
    let mut tracer = Running::start(tracer.arg(rank.pid.to_string()));
    let has_ended = eventually("the tracer", || {
        (tracer.stderr().contains("attached") || tracer.has_ended()).then(|| tracer.has_ended())
    });
    if has_ended {
        hashferry_testing::skip("what needs strace to attach to a process");
    }
    (!has_ended).then_some(tracer)
}

/// Or has ended.
pub fn is_asleep(process: Process) -> bool {
    let stat = fs::read_to_string(format!("/proc/{}/stat", process.pid));
    stat.ok().is_none_or(|stat| stat.contains(") S ") || stat.contains(") Z "))
}

/// A machine freezes while one of its ranks enters a system call, which is made two answers later.
fn assert_late_call_changes_no_file(calls: &str) {
    let (scratch, steps) = writing();
    if !can_trace(&scratch) {
        return;
    }
    let mut run =
        scratch.start("solve job.json -n 6 --machines 3 --shared-storage --dir state --timeout 2s --points -");
    run.next_json();
    let (rank, log) = (run.rank(5), scratch.path("trace"));
    let is_victim = |process: &Process| process.machine() == Some(2) && *process != rank;
    let others: Vec<_> = run.family().into_iter().filter(is_victim).collect();
    let Some(tracer) = hold_at(&scratch, rank, calls) else { return };
    // With no gate to pass, it touches no other file first.
    run.send_line("{\"grow\": []}");
    eventually("the call", || fs::read_to_string(&log).unwrap().contains("out").then_some(()));
    others.iter().for_each(|process| process.signal(Signal::STOP));
    run.next_json();
    let answer = ask(&mut run, &steps[1]);
    let last = files(&scratch, "out");

    drop(tracer);
    eventually("the rank to have tried", || is_asleep(rank).then_some(()));
    others.iter().for_each(|process| process.signal(Signal::CONT));
    run.finish().expect(0, &["take over"]);
    let is_unchanged = |(name, file): (&String, &Vec<u8>)| fs::read(scratch.path("out").join(name)).unwrap() == *file;
    assert!(last.iter().all(is_unchanged), "a file changed after the last answer");
    assert_whole(&last, 6, &answer);
}

/// The others' parts of a barrier came before the freeze, so its root can pass that one alone.
#[test]
fn a_first_rank_that_wakes_before_it_has_made_its_drafts_leaves_later_ones_alone() {
    let (scratch, _) = writing();
    if !can_trace(&scratch) {
        return;
    }
    let mut run = scratch.start("solve job.json -n 3 --machines 3 --dir state --timeout 2s --points -");
    run.next_json();
    let rank = run.rank(0);
    let Some(tracer) = hold_at(&scratch, rank, "mkdir") else { return };
    run.send_line(OTHER_POINT);
    let drafts = || scratch.tree("out").into_iter().filter(|path| path.is_dir()).skip(1).collect::<Vec<_>>();
    eventually("the others' drafts", || (!drafts().is_empty()).then_some(()));
    // Their parts of the barrier arrive meanwhile.
    std::thread::sleep(std::time::Duration::from_millis(300));
    let agents: Vec<_> = run.family().into_iter().filter(|one| one.machine() == Some(0) && *one != rank).collect();
    agents.iter().for_each(|process| process.signal(Signal::STOP));
    run.next_json();

    // It stands for the drafts of the next answer.
    let live = scratch.path("out/terms-0123456789abcdef.unfinished");
    fs::create_dir(&live).unwrap();
    drop(tracer);
    eventually("the rank to have tried", || (drafts() != [live.clone()] && is_asleep(rank)).then_some(()));
    agents.iter().for_each(|process| process.signal(Signal::CONT));
    eventually("the rank's end", || (!run.processes().contains(&rank)).then_some(()));
    assert!(live.exists());
    run.finish().expect(0, &["take over"]);
}

#[test]
fn a_rerun_vouches_only_for_whole_files_that_no_earlier_writing_can_change() {
    let (scratch, _) = writing();
    scratch.write("none", "");
    let serve = || scratch.run("solve job.json -n 2 --dir state --points none").expect(0, &[]);
    serve();
    let written = files(&scratch, "out");
    let (name, whole) = written.iter().max_by_key(|(_, file)| file.len()).unwrap();
    let flipped = |at: usize| [&whole[..at], &[whole[at] ^ 1], &whole[at + 1..]].concat();
    for damaged in [whole[..whole.len() / 2].to_vec(), flipped(40), flipped(199), [&whole[..], &[0]].concat()] {
        scratch.write(&format!("out/{name}"), damaged);
        serve();
        assert!(files(&scratch, "out") == written);
    }

    // A frozen machine could still rename files into its drafts, or out of them.
    let drafts = scratch.path("out/terms-0123456789abcdef.unfinished");
    let changed = || fs::metadata(scratch.path("out").join(name)).unwrap().modified().unwrap();
    let before = changed();
    fs::create_dir(&drafts).unwrap();
    serve();
    assert!(!drafts.exists() && files(&scratch, "out") == written && changed() == before);
}

#[test]
fn a_folder_that_cannot_be_synced_takes_an_operator_and_a_read_only_one_is_the_jobs_mistake() {
    let (scratch, _) = writing();
    if !can_trace(&scratch) {
        return;
    }
    fs::create_dir(scratch.path("out")).unwrap();
    let solve = |tampering: &[&str]| {
        let mut command = scratch.program("strace");
        command.args(["-f", "-o", "trace"]).args(tampering).arg(BINARY);
        Running::start(command.args("solve job.json -n 2 --json --no-commit".split(' '))).finish()
    };
    let answer = solve(&["-P", "out", "-e", "trace=fsync", "-e", "inject=fsync:error=EINVAL"]).json();
    assert!(fs::read_to_string(scratch.path("trace")).unwrap().contains("INJECTED"));
    assert_whole(&files(&scratch, "out"), 2, &answer);

    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("mount -t tmpfs -o ro none out");
    mounts.start("solve job.json -n 2").finish().expect(2, &["Read-only file system"]);
}

#[test]
fn the_files_and_their_folders_are_synced_before_the_answer_is_printed() {
    let (scratch, _) = writing();
    if !can_trace(&scratch) {
        return;
    }
    scratch.vary("job.json", "job.json", json!({"operator": {"folder": "new/out"}}));
    let mut command = scratch.program("strace");
    command.args(["-f", "-y", "-o", "trace", "-e", "trace=fsync,write,/^rename", BINARY]);
    Running::start(command.args("solve job.json -n 2 --json".split(' '))).finish().expect(0, &[]);
    let trace = fs::read_to_string(scratch.path("trace")).unwrap();
    let lines: Vec<_> = trace.lines().collect();
    let last = |call: &str, text: &str| {
        let found = lines.iter().rposition(|line| line.contains(call) && line.contains(text));
        found.unwrap_or_else(|| panic!("no {call} of {text}"))
    };
    let (folder_synced, printed) = (last("fsync(", "/new/out>"), last("write(1<", "terms"));
    for name in ["/terms-0-of-2.", "/terms-1-of-2."] {
        assert!(last("fsync(", name) < last("rename", name) && last("rename", name) < folder_synced);
    }
    assert!(folder_synced.max(last("fsync(", "/new>")) < printed);
}

#[test]
fn a_full_disk_is_named_and_the_job_resumes_once_there_is_room() {
    let (scratch, _) = writing();
    let Some(mounts) = Namespace::new(&scratch) else { return };
    let command = "solve job.json -n 3 --json --dir state";
    let whole = scratch.json("solve job.json -n 3");
    let right = files(&scratch, "out");
    assert_whole(&right, 3, &whole);
    mounts.run("mount -t tmpfs -o size=4k small out");
    // Which rank finds it full first is a race.
    for _ in 0..8 {
        mounts.start(command).finish().expect(75, &["out/terms-", "No space left on device", "to resume"]);
    }
    mounts.run("! ls out/*.npy && mount --options-mode=ignore -o remount,size=64m out");
    assert_eq!(mounts.start(command).finish().json()["evaluations"], whole["evaluations"]);
    assert!(files(&scratch, mounts.path("out").to_str().unwrap()) == right);

    scratch.vary("job.json", "job.json", json!({"operator": {"folder": "job.json/out"}}));
    scratch.run("solve job.json -n 3").expect(2, &["job.json/out"]);
}
