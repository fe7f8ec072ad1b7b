//! An evaluation's overlaps, OTOCs, product states and weights.

use std::fmt;

use hashferry_workloads::answer::Reading;
use hashferry_workloads::job::Readouts;
use serde::ser::{Serialize, SerializeMap, Serializer};

use super::pauli::with_errors;

#[derive(Default)]
pub struct Readings {
    /// One for each of `values_of_last`.
    of_last: Vec<Reading>,
    /// That of the whole circuit, unless the job has stopped short of it.
    whole: Option<Reading>,
}

impl Readings {
    /// From those of so many cuts, and then that of the whole circuit.
    pub fn new(mut all: Vec<Reading>, cuts: usize) -> Self {
        Self { whole: all.split_off(cuts.min(all.len())).pop(), of_last: all }
    }

    pub fn leave_out_errors(&mut self) {
        self.of_last.iter_mut().chain(&mut self.whole).for_each(|reading| reading.errors = Default::default());
    }

    pub fn is_finite(&self) -> bool {
        self.of_last.iter().chain(&self.whole).all(Reading::is_finite)
    }
}

impl Serialize for Readings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        type Lists = fn(&Reading) -> &[Vec<f64>; 4];
        let parts: [(_, Lists); 2] = [("", |own| &own.numbers), ("_error", |own| &own.errors)];
        let mut fields = serializer.serialize_map(None)?;
        for (kind, name) in Readouts::NAMES.into_iter().enumerate() {
            for (ending, lists) in parts {
                let wanted = |reading| Some(&lists(reading)[kind]).filter(|list| !list.is_empty());
                if let Some(list) = self.whole.as_ref().and_then(wanted) {
                    fields.serialize_entry(&format!("{name}{ending}"), list)?;
                }
                let series = Vec::from_iter(self.of_last.iter().filter_map(wanted));
                if !series.is_empty() {
                    fields.serialize_entry(&format!("{name}_of_last{ending}"), &series)?;
                }
            }
        }
        fields.end()
    }
}

/// Those of the whole circuit, each after a comma. The log has had the others.
impl fmt::Display for Readings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(Reading { numbers, errors }) = &self.whole else { return Ok(()) };
        let mut lists = Readouts::NAMES.iter().zip(numbers).zip(errors).filter(|((_, own), _)| !own.is_empty());
        lists.try_for_each(|((name, numbers), errors)| write!(f, ", {name} [{}]", with_errors(numbers, errors)))
    }
}
