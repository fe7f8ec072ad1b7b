//! Shows a rank that its attempt is still the job's, where no commit does.
//!
//! A later attempt needs some member of this one, which then answers no more. So if all members answer a call, none had begun
//! when the call was asked for.

use serde::{Deserialize, Serialize};

/// The calls of one attempt, as a member or the leader counts them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RollCall {
    /// How many rank 0 has asked for.
    pub asked: u64,
    /// How many this member has answered. For the leader, how many all have.
    pub answered: u64,
}

impl RollCall {
    pub(crate) fn of_all(members: impl Iterator<Item = Self>) -> Self {
        let merge = |one: Self, other: Self| Self {
            asked: one.asked.max(other.asked),
            answered: one.answered.min(other.answered),
        };
        members.reduce(merge).unwrap_or_default()
    }
}
