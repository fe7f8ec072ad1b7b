//! Standard streams that an earlier program has left so that they do not block.

use std::io::{self, PipeWriter, Write};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use rustix::io::ioctl_fionbio;

use crate::support::{Port, Running, Scratch};

const SECRET: &str = "export HASHFERRY_SECRET='a secret of the tests'";

/// Time for a program to find its pipe empty, or full. A slower one passes too.
const DELAY: Duration = Duration::from_millis(500);

/// A host that outlived a failed test would join the next job on its port.
struct Host(Child);

impl Drop for Host {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn start_on_empty_pipe(mut command: Command) -> (Child, PipeWriter) {
    let (reader, writer) = io::pipe().unwrap();
    ioctl_fionbio(&reader, true).unwrap();
    (command.stdin(reader).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap(), writer)
}

#[test]
fn every_reader_waits_for_its_input() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let job = scratch.read_json("three-qubits.json").to_string();
    let on_hosts = format!("solve three-qubits.json -n 2 --hostfile - --machine 0 --port {port} --dir state --json");
    let cases = [
        ("solve - -n 2 --json", &job[..], "gradient"),
        ("reference - --json", &job, "gradient"),
        ("plan - -n 2 --json", &job, "processes"),
        ("solve three-qubits.json -n 2 --points -", "[0.1, 0.2]\n", "gradient"),
        (&on_hosts, "127.0.0.21\n", "gradient"),
    ];
    let mut runs = cases.map(|(arguments, ..)| start_on_empty_pipe(scratch.command_after(SECRET, arguments)));
    for half in 0..2 {
        sleep(DELAY);
        for ((_, pipe), (_, input, _)) in runs.iter_mut().zip(cases) {
            // One that has ended says why below.
            let _ = pipe.write_all([&input[..5], &input[5..]][half].as_bytes());
        }
    }
    for ((run, pipe), (arguments, _, word)) in runs.into_iter().zip(cases) {
        drop(pipe);
        let output = run.wait_with_output().unwrap();
        let has_answered = String::from_utf8_lossy(&output.stdout).contains(word);
        assert!(output.status.success() && has_answered, "{arguments}: {output:?}");
    }
}

#[test]
fn a_host_with_no_use_for_its_copy_of_the_points_reads_it_all() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let [mut first, second] = [0, 1].map(|task| {
        let shell = format!("{SECRET} SLURM_STEP_NUM_TASKS=2 SLURM_PROCID={task}");
        let place = format!("--hosts 127.0.0.[21-22] --port {port} --machine {task} --dir disk-{task}");
        scratch.command_after(&shell, &format!("solve three-qubits.json -n 2 --points - {place}"))
    });
    let (mut first, (second, mut copy)) = (Running::start(&mut first), start_on_empty_pipe(second));
    let mut second = Host(second);
    assert_eq!(first.next_json()["ready"], true);
    let copying = std::thread::spawn(move || copy.write_all(&vec![b'\n'; 1 << 20]));
    first.wait_for("the copy to be read", |_| copying.is_finished().then_some(()));
    copying.join().unwrap().unwrap();
    first.send_line(&"\n".repeat((1 << 20) - 1));
    first.finish().expect(0, &[]);
    assert!(second.0.wait().unwrap().success());
}

#[test]
fn every_writer_waits_for_room() {
    let scratch = Scratch::new();
    let cases = [
        ("--help", 0, "Usage:"),
        ("--version", 0, "hashferry"),
        ("solve --no-such-option", 2, "unexpected argument"),
        ("solve no-such-file -n 2", 2, "cannot read"),
        ("solve three-qubits.json -n 2", 0, "gradient"),
        ("reference three-qubits.json", 0, "gradient"),
        ("plan three-qubits.json -n 2 --json", 0, "processes"),
        ("example ising-200k", 0, "qubits"),
    ];
    let runs = cases.map(|(arguments, ..)| {
        let (reader, mut writer) = io::pipe().unwrap();
        ioctl_fionbio(&writer, true).unwrap();
        while writer.write(&[b'\n'; 4096]).is_ok() {}
        (scratch.command(arguments).stdout(writer.try_clone().unwrap()).stderr(writer).spawn().unwrap(), reader)
    });
    sleep(DELAY);
    for ((mut run, pipe), (arguments, status, word)) in runs.into_iter().zip(cases) {
        let text = io::read_to_string(pipe).unwrap();
        assert!(run.wait().unwrap().code() == Some(status) && text.contains(word), "{arguments}: {}", text.trim());
    }
}
