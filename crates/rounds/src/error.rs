//! What can go wrong, and who is to blame.

use std::io;

use hashferry_control::Failure;

/// The result of a call into the library.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. After an error within a step or a collective call, the world cannot go on.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A link broke, and no agent is there to find out why.
    #[error("rank {rank} lost its link to rank {partner} in round {round}: {detail}")]
    PartnerLost {
        /// This rank.
        rank: u32,
        /// The rank at the other end.
        partner: u32,
        /// The round under way.
        round: u64,
        /// What the system said.
        detail: String,
    },
    /// The agents ended this attempt, and have told the user why.
    #[error("{0}")]
    Aborted(String),
    /// The memory budget cannot be met.
    #[error("{0}")]
    Budget(String),
    /// The job itself is bad.
    #[error("{0}")]
    Input(String),
    /// The solver broke a rule of the library.
    #[error("{0}")]
    Usage(String),
    /// Bytes from a partner or from a commit do not decode.
    #[error("{0}")]
    Malformed(String),
    /// The solver's own error.
    #[error("{0}")]
    Solver(String),
    /// A file of the solver's own cannot be written, as on a full disk. The job stops, and can be resumed.
    #[error("{0}")]
    Storage(String),
    /// This launch gets no further. The job stops, and can be resumed.
    #[error("{0}")]
    Resumable(String),
    /// Bytes that this rank had put aside came back damaged, or not at all. The job goes back to its last commit.
    #[error("{0}")]
    Damaged(String),
    /// A system call failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// One that ends the job in the same way, for a failure that is reported more than once.
    #[doc(hidden)]
    pub fn again(&self) -> Self {
        let kind = match self {
            Self::Aborted(_) => Self::Aborted,
            Self::Budget(_) => Self::Budget,
            Self::Storage(_) => Self::Storage,
            Self::Damaged(_) => Self::Damaged,
            _ => Self::Malformed,
        };
        kind(self.to_string())
    }
}

impl From<rustix::io::Errno> for Error {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::Io(errno.into())
    }
}

impl From<&Error> for Failure {
    fn from(error: &Error) -> Self {
        match error {
            Error::PartnerLost { partner, detail, .. } => Self::LinkLost { partner: *partner, detail: detail.clone() },
            Error::Budget(message) => Self::Budget(message.clone()),
            Error::Input(message) => Self::Input(message.clone()),
            Error::Storage(message) | Error::Resumable(message) => Self::Resumable(message.clone()),
            Error::Damaged(message) => Self::Damaged(message.clone()),
            other => Self::Fatal(other.to_string()),
        }
    }
}

/// Returns a usage error unless the condition holds.
#[doc(hidden)]
#[macro_export]
macro_rules! __require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Error::Usage(format!($($message)+)));
        }
    };
}
pub use __require as require;
