//! Job files. A [`Job`] that was read from one is valid: defaults are filled in, and it is within [`limits`].

mod blocks;
mod clifford;
mod conversion;
pub mod limits;
pub mod named;
mod order;
mod pauli;
mod quarter_turns;
mod read;
mod readouts;
mod series;
mod string;
mod synthetic;

use serde::{Deserialize, Serialize};

pub(crate) use blocks::rotation_kinds;
pub(crate) use clifford::{Absorbed, scaled};
pub use clifford::{CLIFFORDS, Clifford};
pub use conversion::Conversion;
pub use order::TurnedAxes;
pub(crate) use order::{CHOICE_OF_SIDES, EarlierSteps};
pub use pauli::{
    Additions, Angle, Axis, Cut, ErrorFields, Factor, Fit, Gate, Method, Operator, PauliJob, PauliString, Query,
    Rebuild, Side, Step, Term,
};
pub use read::{JobError, parse_strings};
pub use readouts::Readouts;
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
        let mut bytes = encoded(self);
        if let Self::Pauli(job) = self {
            bytes.extend(job.additions.identity());
        }
        blake3::derive_key("hashferry job", &bytes)
    }

    /// The fields that leave it the same job, but change its answers' errors or the memory that it needs.
    pub fn settings(&self) -> Vec<u8> {
        match self {
            Self::Synthetic(_) => Vec::new(),
            Self::Pauli(job) => encoded(&job.additions.errors),
        }
    }

    /// Those, and the terms of a search for a cut-off. The hosts of one launch must agree on them.
    pub fn launch_settings(&self) -> Vec<u8> {
        let fit = if let Self::Pauli(job) = self { job.additions.fit } else { None };
        [self.settings(), encoded(&fit)].concat()
    }
}

impl Additions {
    /// A field that a job does not use adds nothing, so no job's name changes when the format gains a field.
    fn identity(&self) -> Vec<u8> {
        let named = [
            (!self.preparation.is_empty()).then(|| encoded(&("preparation", &self.preparation))),
            self.takes_gates.then(|| encoded(&"takes_gates")),
            self.fit.map(|_| encoded(&"fit")),
            self.max_terms.map(|most| encoded(&("max_terms", most))),
            self.slope_floor.map(|floor| encoded(&("slope_floor", floor))),
            (!self.term_values.is_empty()).then(|| encoded(&("term_values", &self.term_values))),
            (!self.blocks.is_empty()).then(|| encoded(&("blocks", &self.blocks))),
            (self.readouts != Readouts::default()).then(|| encoded(&("readouts", &self.readouts))),
        ];
        let bytes = named.into_iter().flatten().fold(encoded(self), |all, field| [all, field].concat());
        if bytes == encoded(&Self::default()) { Vec::new() } else { bytes }
    }
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("jobs always serialise")
}
