//! Job files. A [`Job`] that was read from one is valid: defaults are filled in, and it is within [`limits`].

mod clifford;
pub mod limits;
pub mod named;
mod pauli;
mod read;
mod string;
mod synthetic;

use serde::{Deserialize, Serialize};

pub(crate) use clifford::{Absorbed, scaled};
pub use clifford::{CLIFFORDS, Clifford};
pub use pauli::{Additions, Angle, Axis, Cut, Factor, Gate, Method, Operator, PauliJob, PauliString, Term};
pub use read::JobError;
pub(crate) use string::majoranas;
pub use synthetic::{Pattern, SyntheticJob, Values};

/// What one job file asks for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a launch has one")]
pub enum Job {
    /// Hash-owned terms with a chosen traffic pattern.
    Synthetic(SyntheticJob),
    /// Operator propagation.
    Pauli(PauliJob),
}

impl Job {
    /// Names the job by its meaning, so that files which differ only in formatting share a state folder.
    pub fn fingerprint(&self) -> [u8; 32] {
        let bytes = match self {
            Self::Pauli(job) if job.additions.slope_floor.is_some() => {
                postcard::to_stdvec(&(self, &job.additions, job.additions.slope_floor))
            }
            Self::Pauli(job) if job.additions != Additions::default() => postcard::to_stdvec(&(self, &job.additions)),
            _ => postcard::to_stdvec(self),
        };
        blake3::derive_key("hashferry job", &bytes.expect("jobs always serialise"))
    }
}
