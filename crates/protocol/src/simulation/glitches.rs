//! One call to a disk fails or gives a false answer, once. A launch on sound disks must then have the last reported commit.

use super::rules::running;
use super::world::{World, millis};

/// What goes wrong with that call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Glitch {
    /// It fails and has no effect. A sync drops the writes that it was for, and the next one succeeds.
    Fails,
    /// A name, a listing, a length or some bytes are not seen. A change is made, and said to have failed.
    Denies,
    /// A listing lacks a name, a length is short, or a bit is wrong.
    Garbles,
}

/// Returns the call that has gone wrong, if the launch has made so many. It is killed `at_once`, or loses power two commits later.
fn launch_with(
    glitch: Glitch,
    calls_before: u64,
    (machines, is_shared): (u16, bool),
    at_once: bool,
) -> Option<&'static str> {
    let mut world = running(machines, |world| {
        // With one seed for all of its calls, each has its turn.
        world.rng.seed(glitch as u64);
        (world.config.shared_storage, world.config.max_restarts) = (is_shared, 1);
    });
    world.black_out();
    world.files.lock().unwrap().glitch = Some((glitch, calls_before));
    let goal = world.reported_safe_point() + 2;
    world.boot_all();
    let is_over = |world: &World| {
        (at_once && world.files.lock().unwrap().glitched_call.is_some())
            || world.reported_safe_point() >= goal
            || world.agents.iter().any(Option::is_none)
    };
    let faulty = world.run_until(millis(20_000), is_over);
    let call = world.files.lock().unwrap().glitched_call?;
    let what = format!("call {calls_before}, a {call}, {glitch:?} on {machines} machines; shared: {is_shared}");
    faulty.expect(&what);

    if at_once {
        world.all().for_each(|machine| world.kill(machine))
    } else {
        world.black_out()
    }
    world.endings.clear();
    let reported = world.reported_safe_point();
    assert!(world.finish(None).expect(&what).expect(&what).resumed_from_round >= reported, "{what}");
    Some(call)
}

fn try_each_call(disks: (u16, bool), step: usize) {
    for (first, glitch) in (0..).zip([Glitch::Fails, Glitch::Denies, Glitch::Garbles]) {
        let numbers = (first % step as u64..).step_by(step);
        let try_both = |calls_before| {
            // A call that fails ends its attempt anyway.
            if glitch != Glitch::Fails {
                launch_with(glitch, calls_before, disks, true);
            }
            launch_with(glitch, calls_before, disks, false)
        };
        let calls = Vec::from_iter(numbers.map_while(try_both));
        assert!(["list", "open", "read", "write", "sync"].iter().all(|kind| calls.contains(kind)), "{calls:?}");
    }
}

#[test]
fn no_single_glitch_undoes_a_commit_on_one_machine() {
    try_each_call((1, false), 1);
}

#[test]
fn nor_on_shared_storage() {
    try_each_call((2, true), 2);
}

#[test]
fn nor_with_second_copies() {
    try_each_call((3, false), 7);
}
