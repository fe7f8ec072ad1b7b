//! Jobs whose attempts end sooner than the leader can look at them.

use rustix::process::{Signal, getpid, kill_process};

use super::solvers::solver;
use super::{Log, scratch};

#[test]
fn a_job_whose_attempts_live_for_forty_quick_steps_keeps_most_of_them() {
    let ranks = solver("short_lives::a_job_whose_attempts_live_for_forty_quick_steps_keeps_most_of_them", |world| {
        let (first, mut sum) = world.restore_value("state")?.unwrap_or((0, 0u64));
        for step in first..300u64 {
            if step == first + 40 && world.rank() == 1 {
                kill_process(getpid(), Signal::KILL).unwrap();
            }
            let mut part = [step];
            world.all_reduce(&mut part, u64::wrapping_add)?;
            sum += part[0];
            world.safe_point(|save| _ = save.value("state", &(step + 1, sum)))?;
        }
        println!("the sum is {sum}");
        Ok(())
    });
    let finished = scratch().run(&format!("run -n 2 --machines 2 --dir state {ranks}")).expect(0, &[]);
    assert!(finished.stdout.contains(&format!("the sum is {}", 299 * 300)), "{finished:?}");
    assert!(Log(&finished.stderr).restarts().len() <= 25, "{}", finished.stderr);
}
