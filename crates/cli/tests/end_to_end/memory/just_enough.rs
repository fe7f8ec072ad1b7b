//! Drawn jobs finish in just the memory and the disk that `plan` asks for, through ten restarts, and are refused in less.
//!
//! `HASHFERRY_SEEDS=0..200 cargo test --test end_to_end just_enough -- --nocapture` runs those seeds.

use std::fs;
use std::ops::Range;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::jobs::{Random, synthetic};
use crate::faults::namespace::Namespace;
use crate::support::{Finished, Scratch, eventually, result_bits};

const RESTARTS: u32 = 10;

/// What the names of the job's folders may take.
const FOLDER_BYTES: u64 = 64 << 10;

/// The folder `state`. Shelves need a real file system, which only root can mount.
struct Disk<'a> {
    mounts: Namespace<'a>,
    is_real: bool,
}

impl<'a> Disk<'a> {
    fn new(scratch: &'a Scratch, wants_real: bool) -> Option<Self> {
        fs::create_dir(scratch.path("state")).unwrap();
        let ext4 =
            "truncate -s 1G image && mkfs.ext4 -q -m0 -b4096 -N2000 -O ^has_journal image && mount -o loop image state";
        if let Some(mounts) = wants_real.then(|| Namespace::as_root(scratch, ext4)).flatten() {
            return Some(Self { mounts, is_real: true });
        }
        let mounts = Namespace::new(scratch)?;
        mounts.run("mount -t tmpfs -o size=1g small state");
        Some(Self { mounts, is_real: false })
    }

    /// Empties it, and leaves so much free.
    fn leave(&self, bytes: u64) {
        self.mounts.run("rm -rf state/job state/filler");
        self.mounts.run(&match self.is_real {
            true => format!("fallocate -l $(($(stat -f -c '%a * %S' state) - {bytes})) state/filler"),
            false => format!("mount -t tmpfs -o remount,size={bytes} small state"),
        });
    }
}

/// A job, and whether its points are served.
fn draw(kind: u8, random: &mut Random) -> (Value, bool) {
    let (qubits, steps) = (random.between(11, 14), random.between(11, 14) as usize);
    let kick = (0..qubits).map(|site| json!({"pauli": format!("X{site}"), "parameter": 0}));
    let bond = |site| json!({"pauli": format!("Z{site} Z{}", (site + 1) % qubits), "parameter": 1});
    let step = Vec::from_iter(kick.chain((0..qubits).map(bond)));
    let has_gradient = kind.is_multiple_of(2);
    let points = (0..if has_gradient { random.between(3, 20) } else { 2 }).map(|at| [0.6, 0.6 + at as f64 / 1000.0]);
    let points = Vec::from_iter(points);
    let mut job = json!({
        "kind": "pauli", "qubits": qubits, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": vec![step; steps].concat(),
        "parameters": [0.6, 0.6], "evaluate_at": points, "gradient": has_gradient, "errors": random.pick(&[false, true]),
        "min_coefficient": random.between(10, 40) as f64 * if has_gradient { 8e-6 } else { 3e-6 },
    });
    if kind == 4 {
        job = synthetic(random.pick(&["uniform", "xor"]), random.between(200_000, 600_000), random.between(20, 60), 8);
        job["evaluations"] = json!(10);
    }
    (job, is_served(kind))
}

/// No count says what the lines of such a job will take.
fn is_served(kind: u8) -> bool {
    matches!(kind, 2 | 3)
}

fn last_answer(finished: Finished) -> Option<String> {
    let line: Value = serde_json::from_str(finished.expect(0, &[]).stdout.lines().last()?).unwrap();
    let of_point = || format!("{} {}", line["value"], line["gradient"]);
    line.get("evaluations").map(|_| result_bits(&line)).or_else(|| line.get("value").map(|_| of_point()))
}

fn play(seed: u8, is_on_least_disk: bool) {
    let (scratch, mut random) = (Scratch::new(), Random::new(seed));
    let (mut job, is_served) = draw(seed % 5, &mut random);
    let Some(disk) = Disk::new(&scratch, random.pick(&[true, true, false])) else { return };
    let processes = random.between(2, 6);
    let layout = random.pick(&["", "", "--machines 2", "--machines 2 --shared-storage", "--commit-every 50"]);
    scratch.write("job.json", job.to_string());
    let mut options = format!("job.json -n {processes} {layout} --count count --dir state/job --json");
    let plan = disk.mounts.start(&format!("plan {options}")).finish().json();
    let [memory_bytes, disk_bytes] = ["peak_rss_bytes", "disk_bytes"].map(|field| plan[field].as_u64().unwrap());
    eprintln!("seed {seed}: {options}, in {memory_bytes} bytes and on {disk_bytes}, which are real: {}", disk.is_real);
    let start = |options: &str, memory_bytes| {
        disk.mounts.start(&format!("solve {options} --max-restarts 20 --memory {memory_bytes}"))
    };

    let refusal = |memory_bytes, disk_bytes| {
        disk.leave(disk_bytes);
        let log = start(&options, memory_bytes).finish().expect(3, &[]).stderr;
        assert!(!log.contains("started"), "{log}");
        log
    };
    refusal(memory_bytes - 1, disk_bytes + FOLDER_BYTES);
    disk.leave(disk_bytes + FOLDER_BYTES);
    let tight_plan = disk.mounts.start(&format!("plan {options} --memory {memory_bytes}")).finish().json();
    let least_bytes = tight_plan["least_disk_bytes"].as_u64().unwrap();
    let advice = refusal(memory_bytes, least_bytes - FOLDER_BYTES);
    let named_mib: u64 = advice.split_once("commits need ").unwrap().1.split_once(" MiB").unwrap().0.parse().unwrap();
    assert!(named_mib << 20 >= disk_bytes, "{advice}");
    if is_served {
        let points = std::mem::replace(&mut job["evaluate_at"], json!([]));
        scratch.write("points", String::from_iter(points.as_array().unwrap().iter().map(|point| format!("{point}\n"))));
        scratch.write("job.json", job.to_string());
        options += " --points points";
    }
    let disk_bytes = if is_on_least_disk { least_bytes } else { disk_bytes };
    let start = || start(&options, memory_bytes);
    disk.leave(disk_bytes + FOLDER_BYTES);
    let began = Instant::now();
    let (right, mut duration) = (last_answer(start().finish()).unwrap(), began.elapsed());
    disk.leave(disk_bytes + FOLDER_BYTES);
    let (mut run, mut restarts) = (start(), 0);
    while restarts < RESTARTS {
        std::thread::sleep(Duration::from_millis(20) + duration * random.pick(&[1, 5, 10, 15, 20, 30]) / 100);
        let rank = eventually("a rank, or the end", || {
            let rank = run.processes().into_iter().find(|process| process.rank.is_some());
            (rank.is_some() || run.has_ended()).then_some(rank)
        });
        restarts += u32::from(rank.is_some());
        match (rank, random.pick(&[0, 1, 2, 2])) {
            (Some(rank), 0) => {
                rank.signal(Signal::KILL);
                continue;
            }
            (Some(_), 1) => run.crash(),
            (Some(_), _) => run.launcher().signal(Signal::TERM),
            (None, _) => {}
        }
        let finished = run.finish();
        let is_sound = matches!(finished.status, None | Some(0 | 75)) && !finished.stderr.contains("No space left");
        assert!(is_sound, "seed {seed}: {}", finished.stderr);
        if finished.status == Some(0) {
            disk.leave(disk_bytes + FOLDER_BYTES);
            duration /= 2;
        }
        run = start();
    }
    // An earlier launch may have answered the last point.
    let answer = last_answer(run.finish());
    assert!(answer == Some(right) || (is_served && answer.is_none()), "seed {seed}");
}

fn seeds(usual: Range<u8>) -> Range<u8> {
    let Ok(text) = std::env::var("HASHFERRY_SEEDS") else { return usual };
    text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?)).expect("such as 0..200")
}

fn play_all(seeds: impl Iterator<Item = u8>, is_on_least_disk: bool) {
    let failed =
        Vec::from_iter(seeds.filter(|&seed| std::panic::catch_unwind(|| play(seed, is_on_least_disk)).is_err()));
    assert!(failed.is_empty(), "the seeds {failed:?} have failed");
}

#[test]
fn drawn_jobs_finish_through_ten_restarts() {
    play_all(seeds(0..10), false);
}

#[test]
fn so_they_do_on_the_least_disk_that_is_accepted() {
    play_all(seeds(0..10).filter(|&seed| !is_served(seed % 5)), true);
}
