//! What a propagator is at, in words.

use hashferry_control::{Step, Task};

use super::Count;

/// Such as `propagation 2 of 3, 1,200 of 5,420 gates, last value 0.514000, 98.2% of the squared norm kept`.
pub fn step_text(step: Step) -> String {
    let passed = format!("{} of {}", Count(step.done.into()), Count(step.total.into()));
    let task = match step.task {
        Task::Build => format!("build, {passed} gates"),
        Task::Pruning => format!("pruning, {passed} gates"),
        Task::Evaluation => format!("evaluation {}, {passed} stages", points(step)),
        Task::Errors => format!("errors of evaluation {}", points(step)),
        Task::Propagation if step.points > 1 => format!("propagation {}, {passed} gates", points(step)),
        Task::Propagation => format!("propagation, {passed} gates"),
    };
    let rung = (step.rung > 0).then(|| format!("rung {}", step.rung));
    let value = step.value.map(|value| match value.abs() {
        0.0 | 1e-3..1e6 => format!("last value {value:.6}"),
        _ => format!("last value {value:.4e}"),
    });
    let kept = step.lost.map(|lost| format!("{:.1}% of the squared norm kept", 100.0 * (1.0 - lost).max(0.0)));
    [rung, Some(task), value, kept].into_iter().flatten().collect::<Vec<_>>().join(", ")
}

/// The last pass may have more lanes than points.
pub fn points_under_way(step: Step) -> u32 {
    let lanes = step.points_at_once.into();
    if step.points == 0 { lanes } else { step.points.saturating_sub(step.points_done).min(lanes) }
}

/// Such as `7`, or `9-16 of 40`.
fn points(step: Step) -> String {
    let nth = |number: u32| Count(u64::from(step.points_done) + u64::from(number));
    let under_way = match points_under_way(step) {
        0 | 1 => nth(1).to_string(),
        count => format!("{}-{}", nth(1), nth(count)),
    };
    if step.points == 0 { under_way } else { format!("{under_way} of {}", Count(step.points.into())) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_says_only_what_is_known() {
        let build = Step { done: 1200, total: 5420, rung: 3, ..Step::default() };
        assert_eq!(step_text(build), "rung 3, build, 1,200 of 5,420 gates");
        let last_pass =
            Step { task: Task::Evaluation, rung: 0, points_done: 8, points_at_once: 8, points: 13, ..build };
        assert_eq!(
            step_text(Step { value: Some(-0.25), lost: Some(0.018), ..last_pass }),
            "evaluation 9-13 of 13, 1,200 of 5,420 stages, last value -0.250000, 98.2% of the squared norm kept"
        );
        let served = Step { task: Task::Errors, points: 0, points_at_once: 1, value: Some(2e-7), ..last_pass };
        assert_eq!(step_text(served), "errors of evaluation 9, last value 2.0000e-7");
    }
}
