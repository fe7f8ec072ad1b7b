//! What a propagator is at, for the progress display and the pace of saves. No answer may depend on it.

use serde::{Deserialize, Serialize};

/// The kinds of a propagator's work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Task {
    /// Finding the pairs.
    #[default]
    Build,
    /// Dropping those that cannot reach the value, from the last gate back.
    Pruning,
    /// A replay, forward and backward.
    Evaluation,
    /// Finding how far an evaluation may be off.
    Errors,
    /// One point afresh.
    Propagation,
}

/// Where a rank is in a propagator's work, or a group of ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// What is under way.
    pub task: Task,
    /// The rung of a ladder of cut-offs, from 1, or 0 outside of one.
    pub rung: u16,
    /// The gates that the task has passed. An evaluation counts stages, and its errors count points.
    pub done: u32,
    /// All of those.
    pub total: u32,
    /// The evaluations or propagations that came before those under way.
    pub points_done: u32,
    /// How many are under way.
    pub points_at_once: u8,
    /// How many there are in all, or 0 if the solver has not said.
    pub points: u32,
    /// The pairs that all ranks have found so far in a build or a propagation.
    pub pairs: u64,
    /// These ranks' part of the share of the observable's squared norm that truncation has taken.
    pub lost: Option<f32>,
    /// The latest value that was found, at a stop or at a point.
    pub value: Option<f64>,
    /// The time that the build under way has taken, in all attempts, and what it is expected to take yet with its pruning.
    #[serde(default)]
    pub build_seconds: Option<[f32; 2]>,
}

impl Step {
    /// What it takes on the board.
    pub(crate) const WORDS: usize = 6;

    /// That of two groups of ranks together: where the rearmost is, and what both have lost.
    pub fn merge(self, other: Self) -> Self {
        let place = |step: &Self| (step.rung, step.points_done, step.task, step.done);
        let lost = self.lost.zip(other.lost).map(|(one, other)| one + other);
        Self { lost, value: self.value.or(other.value), ..std::cmp::min_by_key(self, other, place) }
    }

    /// The task and its count share a word, so that they are read together. That word is never 0.
    pub(crate) fn encode(self) -> [u64; Self::WORDS] {
        let join = |low: u32, high: u32| u64::from(low) | u64::from(high) << 32;
        let head = (self.task as u32 + 1) | u32::from(self.points_at_once) << 8 | u32::from(self.rung) << 16;
        let [spent, left] = self.build_seconds.unwrap_or([f32::NAN; 2]).map(f32::to_bits);
        [
            join(head, self.done),
            join(self.total, self.lost.unwrap_or(f32::NAN).to_bits()),
            join(self.points_done, self.points),
            self.pairs,
            self.value.unwrap_or(f64::NAN).to_bits(),
            join(spent, left),
        ]
    }

    pub(crate) fn decode([head, sizes, points, pairs, value, seconds]: [u64; Self::WORDS]) -> Option<Self> {
        let tasks = [Task::Build, Task::Pruning, Task::Evaluation, Task::Errors, Task::Propagation];
        let high = |word: u64| (word >> 32) as u32;
        Some(Self {
            task: tasks.into_iter().find(|&task| task as u8 + 1 == head as u8)?,
            rung: (head >> 16) as u16,
            done: high(head),
            total: sizes as u32,
            points_done: points as u32,
            points_at_once: (head >> 8) as u8,
            points: high(points),
            pairs,
            lost: Some(f32::from_bits(high(sizes))).filter(|lost| lost.is_finite()),
            value: Some(f64::from_bits(value)).filter(|value| value.is_finite()),
            build_seconds: Some([seconds as u32, high(seconds)].map(f32::from_bits))
                .filter(|both| both.iter().all(|seconds| (0.0..f32::INFINITY).contains(seconds))),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_words_are_no_step_or_one_that_the_board_keeps() {
        let (mut state, mut steps) = (1u64, 0);
        for _ in 0..100_000 {
            let words = std::array::from_fn(|_| {
                state = state.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29).wrapping_add(1);
                state
            });
            if let Some(step) = Step::decode(words) {
                assert_eq!(Step::decode(step.encode()), Some(step));
                steps += 1;
            }
        }
        assert!(steps > 1000);
        assert_eq!(Step::decode([0; Step::WORDS]), None);
        assert_eq!(Step::decode(Step::default().encode()), Some(Step::default()));
    }

    #[test]
    fn ranks_together_are_where_the_rearmost_is_and_add_their_losses() {
        let behind = Step { done: 90, lost: Some(0.25), ..Step::default() };
        let ahead = Step { task: Task::Pruning, lost: Some(0.125), value: Some(0.5), ..Step::default() };
        let both = Step { lost: Some(0.375), value: Some(0.5), ..behind };
        assert_eq!([behind.merge(ahead), ahead.merge(behind)], [both; 2]);
    }
}
