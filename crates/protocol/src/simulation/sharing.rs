//! What a leader keeps of the reports hardly grows with the machines.

use std::cell::Cell;
use std::collections::BTreeSet;

use super::rules::running;
use super::world::{World, millis};
use crate::bounds::MAX_POOLED;
use crate::message::{CrewState, Report};
use crate::mutation::{Mutation, plant};

const MACHINES: u16 = 48;

/// The most copies of one part that any leader has now.
fn copies(world: &World) -> usize {
    let parts: [fn(&Report) -> Option<*const ()>; 2] = [
        |report| Some((&raw const *report.state).cast()),
        |report| Some(std::ptr::from_ref::<CrewState>(&report.work.as_ref()?.crew).cast()),
    ];
    let nodes = world.agents.iter().flatten().map(|agent| &agent.node);
    let counts = nodes.flat_map(|node| parts.map(|part| BTreeSet::from_iter(node.reports().filter_map(part)).len()));
    counts.max().unwrap_or(0)
}

/// Through commits, the loss of the leader, and the next one's start.
fn most_copies() -> usize {
    let (mut world, most) = (running(MACHINES, |_| {}), Cell::new(0));
    for loses_leader in [false, true] {
        if loses_leader {
            world.kill(0);
        }
        let goal = world.reported_safe_point() + 4;
        let is_there = |world: &World| {
            most.set(most.get().max(copies(world)));
            world.reported_safe_point() >= goal
        };
        assert!(world.run_until(millis(60_000), is_there).unwrap());
    }
    most.get()
}

#[test]
fn a_leader_keeps_few_copies_of_what_machines_say_alike() {
    let shared = most_copies();
    plant(Some(Mutation::ShareNothing));
    let apart = most_copies();
    assert!(shared <= MAX_POOLED && apart == MACHINES.into(), "{shared} and {apart}");
}

/// Each is kept for every machine. A field that is mostly the same on all belongs in a `state`.
#[test]
fn the_rest_of_a_report_is_under_a_kibibyte() {
    assert!(size_of::<Report>() < 1024, "{}", size_of::<Report>());
}
