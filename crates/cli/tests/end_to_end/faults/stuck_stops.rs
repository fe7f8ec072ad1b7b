//! SIGTERM ends a job whatever it waits for.

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::Signal;

use super::{LOAD, scratch};
use crate::own_solvers::example;
use crate::support::Running;

fn assert_stops(run: Running, text: &str) {
    run.launcher().signal(Signal::TERM);
    run.finish().expect(75, &["stopped on a signal", text]);
}

#[test]
fn a_cut_that_one_rank_never_makes_does_not_hold_up_a_stop() {
    let scratch = scratch();
    let mut run = scratch.start(&format!("run -n 2 --timeout 2s -- {} busy", example("lingering")));
    run.wait_for_log("started");
    assert_stops(run, "to resume");
}

#[test]
fn ranks_that_never_exit_do_not_hold_up_a_stop() {
    let scratch = scratch();
    let mut run = scratch.start(&format!("run -n 2 --timeout 2s -- {}", example("lingering")));
    run.wait_for_log("the job is over");
    assert_stops(run, "to resume");
}

#[test]
fn output_that_nobody_reads_does_not_hold_up_a_stop() {
    let scratch = scratch();
    assert!(scratch.program("mkfifo").arg("unread").status().unwrap().success());
    let pipe = std::fs::File::options().read(true).write(true).open(scratch.path("unread")).unwrap();
    let mut run = Running::start(&mut scratch.command_after("exec > unread", "run -n 1 --timeout 2s -- yes"));
    run.wait_for("a full pipe", |_| {
        let room = rustix::event::poll(&mut [PollFd::new(&pipe, PollFlags::OUT)], Some(&Timespec::default()));
        (room == Ok(0)).then_some(())
    });
    assert_stops(run, "waiting for this host's output");
}

#[test]
fn a_disk_that_hangs_is_named_and_does_not_hold_up_a_stop() {
    assert_hang_is_named("-e trace=fdatasync -e inject=fdatasync:delay_enter=600s:when=20+");
}

#[test]
fn so_is_one_that_hangs_in_a_write_and_answers_every_look() {
    assert_hang_is_named("-P $(pwd -P)/state/machine-0/data-1-1 -e trace=pwrite64 -e inject=pwrite64:delay_enter=600s");
}

fn assert_hang_is_named(injection: &str) {
    let (scratch, trace) = (scratch(), format!("strace -D -f --seccomp-bpf -o /dev/null {injection}"));
    if !scratch.program("sh").args(["-c", &format!("{trace} true")]).output().unwrap().status.success() {
        return hashferry_testing::skip("a disk that hangs, which needs strace");
    }
    let shell = format!("set -- {trace} \"$@\"");
    let mut run = Running::start(&mut scratch.command_after(&shell, &format!("{LOAD} --timeout 2s --dir state")));
    run.wait_for_log("is stalled");
    run.launcher().signal(Signal::TERM);
    // The process lingers for as long as the call does, so only its last words can be awaited.
    run.wait_for_log("stopped on a signal");
    let log = run.stderr();
    assert!(log.split_once("stopped on a signal").unwrap().1.contains("disk has not answered"), "{log}");
}

/// Its only cuts are ordered, and take a third longer than a stop waits for a sign of life.
fn cut_slowly(world: &mut hashferry::World) -> hashferry::Result<()> {
    let (block, pause) = (vec![1; hashferry_control::BLOCK_BYTES], std::time::Duration::from_millis(300));
    while !world.is_resumed() {
        std::fs::write("running", "")?;
        world.safe_point(|save| {
            save.streamed("slow", 40 * block.len(), |write| {
                (0..40).try_for_each(|_| write(&block).map(|()| std::thread::sleep(pause)))
            });
        })?;
        std::thread::sleep(pause);
    }
    Ok(())
}

#[test]
fn a_cut_whose_bytes_are_still_being_stored_is_waited_for() {
    let program =
        super::solvers::solver("stuck_stops::a_cut_whose_bytes_are_still_being_stored_is_waited_for", cut_slowly);
    let scratch = scratch();
    let mut run = scratch.start(&format!("run -n 1 --timeout 2s --commit-interval 1h --dir state {program}"));
    run.wait_for("the solver", |_| scratch.path("running").exists().then_some(()));
    assert_stops(run, "to resume");
    assert!(scratch.json("status --dir state")["saved"].as_u64() > Some(0));
}
