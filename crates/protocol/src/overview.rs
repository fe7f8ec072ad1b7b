//! What those who watch a job are shown beside its [`Status`](crate::Status). No verdict depends on any of it.
//!
//! Machines measure their [`Vitals`] only while the leader says that the job is watched, so an unwatched job pays nothing.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::bounds::{ANSWER_SECONDS, LEAST_SLOW_RANK_SHARE, SLOW_RANK_RATIO};
use crate::message::Phase;
use crate::{Config, Layout};

/// The whole job, as one host sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    pub activity: Activity,
    pub outlook: Option<Outlook>,
    /// Since the last commit, or since this host's launch if there has been none.
    pub commit_age: Duration,
    /// The same for commits and local saves alike.
    pub save_age: Duration,
    /// The ranks of the last commit that fewer than two present hosts hold, if that is known.
    pub ranks_with_one_copy: Option<u32>,
    /// By machine.
    pub hosts: Vec<HostView>,
}

/// What the ranks are doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Activity {
    /// The job waits for enough hosts.
    Gathering,
    Starting,
    Running,
    /// They wait for a request.
    Idle,
    Finishing,
}

impl Activity {
    pub(crate) fn of(phase: &Phase, is_idle: bool) -> Self {
        match phase {
            Phase::Gather => Self::Gathering,
            Phase::Run if is_idle => Self::Idle,
            Phase::Run => Self::Running,
            Phase::Finish | Phase::End(_) => Self::Finishing,
            _ => Self::Starting,
        }
    }
}

/// What a launcher shows its user of the work that is left.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outlook {
    pub share_done: f64,
    /// The least and the most, if the job's course says anything about that.
    pub time_left: Option<[Duration; 2]>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostView {
    pub name: String,
    pub ranks: u32,
    /// Only the leader has these, and only of hosts that it hears.
    pub vitals: Option<Vitals>,
}

/// What one machine has measured of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    /// Of its ranks and its agent.
    pub memory: Fill,
    /// Of its state folder.
    pub disk: Fill,
    /// `None` if it runs no ranks.
    pub busyness: Option<Busyness>,
    /// Those that its rank 0 has given in this agent's life.
    pub answers: Option<Box<Answers>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fill {
    pub bytes: u64,
    /// How much more the job could take, if that is known.
    pub free_bytes: Option<u64>,
}

/// For what share of the last few seconds some ranks were at their own work. The rest they spent waiting.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Busyness {
    pub busiest_rank: u32,
    pub busiest: f32,
    /// The median. Of two, the lower.
    pub typical: f32,
}

impl Busyness {
    pub fn of_rank(rank: u32, share: f32) -> Self {
        Self { busiest_rank: rank, busiest: share, typical: share }
    }

    /// That of several groups together.
    pub fn of_all(groups: impl IntoIterator<Item = Self>) -> Option<Self> {
        let mut groups = Vec::from_iter(groups);
        let busiest = *groups.iter().max_by(|one, other| one.busiest.total_cmp(&other.busiest))?;
        let middle = (groups.len() - 1) / 2;
        let (_, median, _) = groups.select_nth_unstable_by(middle, |one, other| one.typical.total_cmp(&other.typical));
        Some(Self { typical: median.typical, ..busiest })
    }

    /// Whether the busiest rank keeps the others waiting for most of their time.
    pub fn stands_out(&self) -> bool {
        self.busiest >= LEAST_SLOW_RANK_SHARE.max(SLOW_RANK_RATIO * self.typical)
    }
}

/// How long requests have taken, from their arrival at the desk to their answers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Answers {
    /// How many were within each of [`Self::BOUNDS`].
    pub within: [u64; ANSWER_SECONDS.len()],
    pub count: u64,
    pub time: Duration,
}

impl Answers {
    /// In seconds.
    pub const BOUNDS: &[f64] = &ANSWER_SECONDS;

    pub fn note(&mut self, time: Duration) {
        let bounds = self.within.iter_mut().zip(ANSWER_SECONDS);
        bounds.for_each(|(count, bound)| *count += u64::from(time.as_secs_f64() <= bound));
        (self.count, self.time) = (self.count + 1, self.time + time);
    }
}

impl Layout {
    /// How many ranks of a commit in this layout have fewer than two copies on machines that are not away.
    pub fn ranks_with_one_copy(&self, config: &Config, is_away: impl Fn(u16) -> bool) -> u32 {
        let has_two = |runner: u16| !is_away(runner) && self.buddy(runner).is_some_and(|buddy| !is_away(buddy));
        let loads = self.loads().into_iter().filter(|(runner, _)| !config.shared_storage && !has_two(*runner));
        loads.map(|(_, ranks)| ranks).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_rank_that_the_others_mostly_wait_for_stands_out() {
        let judge = |shares: &[f32]| {
            let ranks = (0..).zip(shares).map(|(rank, share)| Busyness::of_rank(rank, *share));
            Busyness::of_all(ranks).filter(Busyness::stands_out).map(|all| all.busiest_rank)
        };
        assert_eq!([judge(&[0.1, 0.1, 0.95, 0.2]), judge(&[1.0, 0.1])], [Some(2), Some(0)]);
        assert_eq!([judge(&[0.9, 1.0, 0.8]), judge(&[0.0, 0.3, 0.0]), judge(&[1.0]), judge(&[])], [None; 4]);
    }

    #[test]
    fn an_answer_counts_within_each_bound_that_it_keeps() {
        let mut answers = Answers::default();
        [10, 11, 2_000_000].map(Duration::from_millis).into_iter().for_each(|time| answers.note(time));
        assert_eq!((&answers.within[..2], answers.within.last(), answers.count), (&[1, 2][..], Some(&2), 3));
    }
}
