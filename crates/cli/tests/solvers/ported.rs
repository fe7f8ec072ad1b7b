//! Ports of the solvers of release 30f970d's `stepping` that reached their state between steps.
//!
//! `PORT` in the environment names the liberties that the port has taken.

use std::ops::ControlFlow::{Break, Continue};

use hashferry::{Result, Variable, World};

/// The release's solvers added up even a shared answer over their ranks.
const STORED_RANKS: u64 = 2;

fn has_liberty(name: &str) -> bool {
    std::env::var("PORT").is_ok_and(|liberty| liberty.split(' ').any(|word| word == name))
}

/// A step that the release did not have.
fn added(world: &mut World, step: impl FnOnce(&mut World) -> Result<()>) -> Result<()> {
    write_if_asked(world)?;
    if has_liberty("unmarked") { world.once(step) } else { world.new_once(step) }
}

fn write_if_asked(world: &mut World) -> Result<()> {
    if has_liberty("write") { world.write("file", |_, draft| Ok(std::fs::write(draft, "new")?)) } else { Ok(()) }
}

fn last_checkpoint(world: &mut World) -> Result<()> {
    if has_liberty("no-checkpoint") { Ok(()) } else { world.checkpoint() }
}

fn sum(world: &mut World, own: u64) -> Result<u64> {
    let mut sum = [own];
    world.all_reduce(&mut sum, u64::wrapping_add).map(|()| sum[0])
}

fn keep_a_partial_sum(world: &mut World) -> Result<u64> {
    let declare = if has_liberty("shared") { Variable::shared } else { Variable::sum };
    let own_sum = declare(world, "own sum", 0)?;
    write_if_asked(world)?;
    world.once(|world| {
        own_sum.set((u64::from(world.rank())..100).step_by(world.size() as usize).sum());
        Ok(())
    })?;
    let add_up = |world: &mut World| sum(world, own_sum.get());
    let total = if has_liberty("unmarked") { world.once(add_up) } else { world.new_once(add_up) }?;
    last_checkpoint(world).map(|()| total)
}

fn look_halfway(world: &mut World) -> Result<u64> {
    let total = Variable::shared(world, "total", 0)?;
    let count = |world: &mut World| world.steps(2, |_, _| total.try_write().map(|mut total| *total += 1));
    count(world)?;
    let halfway = world.new_once(|_| Ok(total.get()))?;
    count(world)?;
    Ok(STORED_RANKS * halfway)
}

fn look_after_a_change(world: &mut World) -> Result<u64> {
    let scale = Variable::shared(world, "scale", 1)?;
    if has_liberty("moved") {
        world.checkpoint()?;
    }
    added(world, |_| scale.try_write().map(|mut scale| *scale *= 2))?;
    let seen = world.new_once(|_| Ok(scale.get()))?;
    if has_liberty("late-write") {
        world.write("file", |_, _| Ok(()))?;
    }
    last_checkpoint(world)?;
    Ok(STORED_RANKS * seen)
}

fn stop_with_powers(world: &mut World) -> Result<u64> {
    let mut sum = 0;
    for (name, base) in [("power", 2), ("other", 3), ("power", 5)] {
        let power = Variable::shared(world, name, 0u64)?;
        added(world, |_| power.try_write().map(|mut power| *power = 1))?;
        let end = world.steps(2, |_, step| {
            power.update(|power| *power *= base);
            Ok(if step == 1 { Break(power.get() + 1) } else { Continue(()) })
        })?;
        sum += end.break_value().unwrap_or(0);
    }
    last_checkpoint(world).map(|()| sum)
}

fn main() -> std::process::ExitCode {
    let solve = match std::env::args().nth(1).expect("a mode").as_str() {
        "partial-sum" => keep_a_partial_sum,
        "looking" => look_halfway,
        "changing-and-looking" => look_after_a_change,
        _ => stop_with_powers,
    };
    hashferry::run("stepping", |world| {
        let answer = solve(world)?.to_string();
        if world.rank() == 0 { world.publish(answer.as_bytes()) } else { Ok(()) }
    })
}
