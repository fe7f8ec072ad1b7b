//! What a solver with its own safe points publishes is printed once, wherever the job is resumed.

use hashferry::{Combine, Records, Result, World};

use super::scratch;
use super::solvers::solver;
use crate::support::Scratch;

/// The result, without what the ranks have printed.
fn result_of(scratch: &Scratch, options: &str, program: &str) -> Vec<String> {
    let printed = scratch.run(&format!("run {options} --dir state {program}")).expect(0, &[]).stdout;
    printed.lines().filter(|line| !line.starts_with("[rank")).map(String::from).collect()
}

fn publish_as(world: &mut World, key: &str, line: &str) -> Result<()> {
    if world.rank() == 0 { world.publish_as(key, line.as_bytes()) } else { Ok(()) }
}

/// Three steps with equal verdicts. Each attempt has another title, and crashes after one step.
fn give_verdicts(world: &mut World, has_rounds: bool) -> Result<()> {
    let first = world.restore_value("step")?.unwrap_or(0u64);
    publish_as(world, "title", &format!("started at {}", "I".repeat(first as usize)))?;
    if first < 3 {
        if has_rounds {
            world.open_round(Records::fixed(&[0], &[first], 1), Combine::No, |_| Ok(()))?;
        }
        publish_as(world, &format!("step {first}"), "converged")?;
        world.commit(|save| _ = save.value("step", &(first + 1)))?;
        std::process::exit(9);
    }
    world.publish(b"the end")
}

const VERDICTS: [&str; 5] = ["started at III", "converged", "converged", "converged", "the end"];

#[test]
fn a_changed_title_is_printed_once_and_equal_lines_are_all_kept() {
    let name = "keyed_lines::a_changed_title_is_printed_once_and_equal_lines_are_all_kept";
    let (program, scratch) = (solver(name, |world| give_verdicts(world, false)), scratch());
    (0..2).for_each(|_| assert_eq!(result_of(&scratch, "-n 1", &program), VERDICTS));
}

#[test]
fn so_they_are_if_the_steps_have_rounds() {
    let program = solver("keyed_lines::so_they_are_if_the_steps_have_rounds", |world| give_verdicts(world, true));
    assert_eq!(result_of(&scratch(), "-n 1 --commit-every 1", &program), VERDICTS);
}

#[test]
fn a_result_between_two_commits_is_printed_once_at_any_size() {
    let program = solver("keyed_lines::a_result_between_two_commits_is_printed_once_at_any_size", |world| {
        let is_new = !world.is_resumed() && world.inherited_size().is_none();
        for rank in world.inherited_ranks() {
            world.inherited(rank)?.value::<u64>("step")?;
        }
        world.commit(|save| _ = save.value("step", &10u64))?;
        publish_as(world, "result", &format!("found by {} ranks", world.size()))?;
        if is_new {
            publish_as(world, "mesh", "3 cells")?;
        }
        world.commit(|save| _ = save.value("step", &10u64))
    });
    let scratch = scratch();
    for size in [1, 1, 10, 10, 2] {
        let right = [format!("found by {size} ranks"), "3 cells".into()];
        assert_eq!(result_of(&scratch, &format!("-n {size} --resize"), &program), right);
    }
}

#[test]
fn a_safe_point_may_not_follow_a_line_without_a_key() {
    let program = solver("keyed_lines::a_safe_point_may_not_follow_a_line_without_a_key", |world| {
        if world.rank() == 0 {
            world.publish(b"title")?;
        }
        // Not even a solver that ignores the refusal may go on.
        let _ = world.safe_point(|_| {});
        Ok(())
    });
    for options in ["--dir state", "--no-commit"] {
        scratch().run(&format!("run -n 2 {options} {program}")).expect(1, &["without a key", "`publish_as`"]);
    }
}

#[test]
fn a_solver_with_steps_has_no_keys() {
    let program = solver("keyed_lines::a_solver_with_steps_has_no_keys", |world| {
        world.once(|world| world.publish_as("title", b"title"))
    });
    scratch().run(&format!("run -n 1 {program}")).expect(1, &["publishes without keys"]);
}

/// Its first line in an attempt replaces all earlier ones, those with keys too.
#[test]
fn nor_has_one_with_an_engine_even_before_that_starts() {
    let program = solver("keyed_lines::nor_has_one_with_an_engine_even_before_that_starts", |world| {
        publish_as(world, "title", "title")?;
        hashferry::engine::own_safe_points(world, "a propagator");
        hashferry::engine::safe_point(world, |_| {})
    });
    scratch().run(&format!("run -n 2 {program}")).expect(1, &["publishes without keys"]);
}

#[test]
fn a_line_that_only_a_new_job_publishes_outlives_a_crash() {
    let program = solver("keyed_lines::a_line_that_only_a_new_job_publishes_outlives_a_crash", |world| {
        if world.restore_value::<u64>("cells")?.is_some() {
            return world.publish(b"mesh 2 has 6 cells");
        }
        world.commit(|save| _ = save.value("cells", &3u64))?;
        publish_as(world, "mesh", "mesh 1 has 3 cells")?;
        world.commit(|save| _ = save.value("cells", &3u64)).map(|()| std::process::exit(9))
    });
    assert_eq!(result_of(&scratch(), "-n 1", &program), ["mesh 1 has 3 cells", "mesh 2 has 6 cells"]);
}

#[test]
fn a_line_that_no_commit_holds_goes_with_its_attempt() {
    let program = solver("keyed_lines::a_line_that_no_commit_holds_goes_with_its_attempt", |world| {
        world.commit(|_| {})?;
        if world.is_resumed() {
            Ok(())
        } else {
            publish_as(world, "warning", "unstable").map(|()| std::process::exit(9))
        }
    });
    assert_eq!(result_of(&scratch(), "-n 1", &program), [""; 0]);
}

#[test]
fn a_solver_that_gives_its_old_state_up_gives_its_old_lines_up() {
    let program = solver("keyed_lines::a_solver_that_gives_its_old_state_up_gives_its_old_lines_up", |world| {
        for step in (0..4 - u64::from(world.size())).rev() {
            publish_as(world, &format!("step {step}"), &format!("step {step} on {}", world.size()))?;
            world.commit(|save| _ = save.value("step", &step))?;
        }
        Ok(())
    });
    let scratch = scratch();
    assert_eq!(result_of(&scratch, "-n 1", &program), ["step 2 on 1", "step 1 on 1", "step 0 on 1"]);
    for options in ["-n 2 --resize --accept-loss", "-n 2"] {
        assert_eq!(result_of(&scratch, options, &program), ["step 1 on 2", "step 0 on 2"]);
    }
}
