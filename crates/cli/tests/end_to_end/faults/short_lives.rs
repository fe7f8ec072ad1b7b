//! Jobs whose attempts end sooner than the leader can look at them.

use rustix::process::{Signal, getpid, kill_process};
use serde_json::json;

use super::solvers::solver;
use super::{Log, scratch};
use crate::support::rehearse;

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

/// A cut in a restored pass reads only the inputs that its stages could write. These fill dozens of blocks.
#[test]
fn a_pass_that_is_cut_every_few_stages_keeps_its_bits() {
    let gates = (0..200_usize).map(|gate| {
        let [first, second] = [gate / 2, gate / 5].map(|axis| ["X", "Y", "Z"][axis % 3]);
        json!({"pauli": format!("{first}{} {second}{}", gate % 8, (gate + 1 + gate % 7) % 8), "parameter": gate % 3})
    });
    let job = json!({
        "kind": "pauli", "qubits": 8, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": Vec::from_iter(gates),
        "parameters": [0.3, 0.4, 0.5],
    });
    let scratch = scratch();
    scratch.write("job.json", job.to_string());
    for (processes, every) in [(1, 3), (3, 4)] {
        let options = format!("-n {processes}");
        let mut launches = std::iter::repeat_with(|| rehearse(&scratch, &options, &format!("state-{every}"), every));
        let result = launches.find_map(|result| result).unwrap();
        assert_eq!(result["evaluations"], scratch.json(&format!("solve job.json {options}"))["evaluations"]);
    }
}
