//! Which of a folder's steps the next line follows.
//!
//! An input that resumes a job may be the earlier one again, or may go on where that stopped. It can say which. If it
//! does not, its first step tells, or else is refused.

use super::parts::Grown;
use crate::job::Step;

#[derive(Clone)]
pub enum Place {
    /// After all steps, unless the first `grow` line shows otherwise. `has_seen_all` is set once a point has been
    /// answered for all of them.
    Open { has_seen_all: bool },
    /// After step `steps`. It is a guess if no `steps` line has said so, and the gates only matched those stored.
    After { steps: usize, is_guess: bool },
    /// Every line is refused, and this is why.
    Unknown(String),
}

fn remedy(steps: usize) -> String {
    format!(
        "first send {{\"steps\": N}}, or call `continue_from(N)` in Python, to go on from N steps: 0 to repeat all, and \
         {steps} to add more. Another circuit needs another --dir"
    )
}

fn refusal(steps: usize, why: &str) -> String {
    format!("the job has grown by {steps} steps already, and {why}; {}", remedy(steps))
}

fn differs_only_in_angles(one: &Step, other: &Step) -> bool {
    one.cliffords == other.cliffords
        && one.gates.iter().map(|gate| &gate.pauli).eq(other.gates.iter().map(|gate| &gate.pauli))
}

impl Place {
    pub fn new(grown: &Grown) -> Self {
        if grown.count() == 0 { Self::said(0) } else { Self::Open { has_seen_all: false } }
    }

    pub fn said(steps: usize) -> Self {
        Self::After { steps, is_guess: false }
    }

    /// A bad line may have been meant to say where the input goes on from, so later lines must not be left to a guess.
    pub fn note_bad_line(&mut self, grown: &Grown) {
        if matches!(self, Self::Open { .. }) {
            *self = Self::Unknown(refusal(grown.count(), "a bad line may have said where to go on from"));
        }
    }

    /// The steps that a point follows.
    pub fn of_point(&mut self, grown: &Grown) -> Result<usize, String> {
        match self {
            Self::Open { has_seen_all } => {
                *has_seen_all = true;
                Ok(grown.count())
            }
            Self::After { steps, .. } => Ok(*steps),
            Self::Unknown(why) => Err(why.clone()),
        }
    }

    /// Which step this is, counted from 1, and the place after it.
    pub fn of_step(&self, grown: &Grown, step: &Step) -> Result<(usize, Self), String> {
        let count = grown.count();
        let refuse = |why: &str| Err(refusal(count, why));
        let (number, is_guess) = match *self {
            Self::Unknown(ref why) => return Err(why.clone()),
            Self::After { steps, .. } if steps < count && grown.step(steps + 1) != step => {
                return refuse(&format!("these are not the gates of step {}", steps + 1));
            }
            Self::After { steps, is_guess } => (steps + 1, is_guess),
            Self::Open { has_seen_all: false } if grown.step(1) == step => (1, true),
            Self::Open { .. } => match grown.steps().position(|own| own == step) {
                Some(place) => return refuse(&format!("this may be step {} again or a new one", place + 1)),
                None if differs_only_in_angles(grown.step(1), step) => {
                    return refuse("this may be step 1 with other angles or a new one");
                }
                None => (count + 1, false),
            },
        };
        Ok((number, Self::After { steps: number, is_guess }))
    }

    /// Why the answers are in doubt, if the input ends here. If the folder's steps repeat the first, an input that stops
    /// short of the last may have meant its lines as further steps.
    pub fn doubt(&self, grown: &Grown) -> Option<String> {
        let count = grown.count();
        match *self {
            Self::Unknown(ref why) => Some(why.clone()),
            Self::After { steps, is_guess: true } if steps < count => {
                grown.steps().skip(1).any(|step| step == grown.step(1)).then(|| {
                    format!(
                        "the job has grown by {count} steps already, and the answers were those of its first {steps}, \
                         which had the same gates. They may have been meant as new ones, so {}",
                        remedy(count)
                    )
                })
            }
            _ => None,
        }
    }
}
