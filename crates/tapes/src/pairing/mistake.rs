//! What the filing can find wrong with a solver's pairs.

use hashferry_core::Error;

/// A gate counts from the stage's first.
pub enum Mistake {
    NotActedOn { slot: u32, gate: usize },
    KeyInTwoSlots,
    NoPartner { gate: usize },
    PairedTwice { gate: usize },
    SecondWithoutFirst,
}

const OTHER_KEYS: &str =
    "the keys are not those that were recorded, the layer is another gate's, or a term has left its slot";

impl Mistake {
    /// `layer_of` says which of the solver's layers each of the stage's gates is.
    pub fn explain(self, layer_of: &dyn Fn(usize) -> u64, gates: usize) -> Error {
        Error::Usage(match self {
            Self::NotActedOn { slot, gate } => format!(
                "layer {} pairs the term in slot {slot}, but its gate's test says that it does not act on that: the test is \
                 wrong, {OTHER_KEYS}",
                layer_of(gate)
            ),
            Self::KeyInTwoSlots => "one key is in two slots, on one rank or on two".to_owned(),
            Self::NoPartner { gate } => {
                format!(
                    "layer {} has a pair whose keys do not differ by its gate's shift: {OTHER_KEYS}",
                    layer_of(gate)
                )
            }
            Self::PairedTwice { gate } => {
                format!(
                    "layer {} has a term in two pairs; if both terms of a pair ask, keep only one request",
                    layer_of(gate)
                )
            }
            Self::SecondWithoutFirst => format!(
                "one of the layers {} to {} has a term that is nobody's partner: {OTHER_KEYS}",
                layer_of(0),
                layer_of(gates - 1)
            ),
        })
    }
}
