//! A `pauli` job's answer at one point, with its errors.

use std::fmt;

use hashferry_workloads::answer::{
    Accuracy, Capping, Errors, Estimate, Expectation, Fresh, Outcome, Verdict, is_stale,
};
use serde::Serialize;

use super::readings::Readings;

/// What the job was not asked for is left out.
#[derive(Default, Serialize)]
pub struct Pauli {
    value: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    value_error: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    gradient: Option<Vec<f64>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    gradient_error: Option<Vec<f64>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    term_values: Vec<f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    term_values_error: Vec<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fresh_value: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fresh_value_error: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    dropped: Option<f64>,
    #[serde(flatten)]
    pub(super) capping: Option<Capping>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    values: Vec<f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    values_error: Vec<f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    slopes: Vec<f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    slopes_error: Vec<f64>,
    #[serde(flatten)]
    readings: Readings,
    #[serde(flatten)]
    grounds: Option<Grounds>,
    #[serde(flatten)]
    estimated: Option<Estimated>,
    #[serde(skip_serializing_if = "Option::is_none")]
    growth: Option<f64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    earlier_rules: bool,
}

/// What the errors rest on.
#[derive(Serialize)]
struct Grounds {
    kept: Option<f64>,
    accuracy: &'static str,
}

/// The errors are null unless the verdict is exact or estimated.
#[derive(Serialize)]
pub(super) struct Estimated {
    value_estimated_error: Option<f64>,
    /// Left out if the job has no gradient.
    #[serde(skip_serializing_if = "Option::is_none")]
    gradient_estimated_error: Option<Option<Vec<f64>>>,
    verdict: &'static str,
}

impl Estimated {
    pub(super) fn new(Estimate { verdict, error }: Estimate, of_slopes: Option<Vec<f64>>) -> Self {
        let gradient_estimated_error = of_slopes.map(|errors| error.and(Some(errors)));
        Self { value_estimated_error: error, gradient_estimated_error, verdict: verdict.name() }
    }

    pub(super) fn has_not_converged(&self) -> bool {
        self.verdict == Verdict::NotConverged.name()
    }

    /// A value with this estimate. There is nothing unless that is the verdict.
    pub(super) fn of_value(&self, value: f64, bound: Option<f64>) -> Option<String> {
        let error = self.value_estimated_error.filter(|_| self.verdict == Verdict::Estimated.name())?;
        Some(format!("{} (estimated; the bound is {:?})", with_error(value, Some(error)), rounded_up(bound?)))
    }
}

impl From<Outcome> for Pauli {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Replayed(replayed) => Self::replayed(replayed),
            Outcome::Fresh(Fresh { value, dropped, errors, replayed: Some(replayed), earlier_rules, .. }) => Self {
                earlier_rules: earlier_rules || replayed.earlier_rules,
                fresh_value: Some(value),
                fresh_value_error: errors.map(|errors| errors.value),
                dropped: Some(dropped),
                ..Self::replayed(replayed)
            },
            Outcome::Fresh(Fresh {
                value,
                dropped,
                values,
                slopes,
                errors,
                readings,
                capping,
                estimate,
                replayed: None,
                earlier_rules,
            }) => {
                let mut readings = Readings::new(readings, values.len());
                if errors.is_none() {
                    readings.leave_out_errors();
                }
                let own = Self::of_value(value, errors.as_ref());
                let (values_error, slopes_error) = errors.map(|own| (own.values, own.slopes)).unwrap_or_default();
                Self {
                    dropped: Some(dropped),
                    values,
                    values_error,
                    capping,
                    slopes,
                    slopes_error,
                    readings,
                    estimated: estimate.map(|estimate| Estimated::new(estimate, None)),
                    earlier_rules,
                    ..own
                }
            }
        }
    }
}

impl Pauli {
    fn of_value(value: f64, errors: Option<&Errors>) -> Self {
        let grounds = errors.map(|errors| Grounds { kept: errors.kept, accuracy: errors.accuracy.name() });
        Self { value, value_error: errors.map(|errors| errors.value), grounds, ..Self::default() }
    }

    fn replayed(
        Expectation { value, gradient, term_values, growth, estimate, errors, earlier_rules }: Expectation,
    ) -> Self {
        let own = Self::of_value(value, errors.as_ref());
        let (of_terms, gradient_error) = errors.map(|errors| (errors.values, errors.slopes)).unzip();
        let term_values_error = of_terms.unwrap_or_default();
        let estimated = estimate.map(|(estimate, of_slopes)| Estimated::new(estimate, Some(of_slopes)));
        Self {
            gradient: Some(gradient),
            gradient_error,
            term_values,
            term_values_error,
            growth,
            estimated,
            earlier_rules,
            ..own
        }
    }

    /// Errors always are.
    pub fn is_finite(&self) -> bool {
        let lists = self.gradient.iter().flatten().chain(&self.term_values).chain(&self.values).chain(&self.slopes);
        lists.chain([&self.value]).chain(&self.fresh_value).chain(&self.dropped).all(|number| number.is_finite())
            && self.readings.is_finite()
    }
}

/// The number has all of its digits. The error has two, and is rounded up.
pub(super) fn with_error(number: f64, error: Option<f64>) -> String {
    error.map_or_else(|| format!("{number:?}"), |error| format!("{number:?} ± {:?}", rounded_up(error)))
}

fn rounded_up(error: f64) -> f64 {
    let shown = |error: f64| format!("{error:.1e}").parse::<f64>().expect("a float reads back");
    // Steps of under a hundredth pass over no number of two digits.
    let raised = (0..12).map(|steps| shown(error * 1.009f64.powi(steps))).find(|&raised| raised >= error);
    raised.filter(|raised| raised.is_finite()).unwrap_or(error)
}

pub(super) fn with_errors(numbers: &[f64], errors: &[f64]) -> String {
    let texts = numbers.iter().enumerate().map(|(place, &number)| with_error(number, errors.get(place).copied()));
    texts.collect::<Vec<_>>().join(", ")
}

impl fmt::Display for Pauli {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_unknown = self.grounds.as_ref().is_some_and(|grounds| grounds.accuracy == Accuracy::Unknown.name());
        let slopes = |slopes, errors| with_errors(slopes, if is_unknown { &[] } else { errors });
        // A value may have a useful bound where its slopes have none.
        let error = self.value_error.filter(|&error| !is_unknown || error < self.value.abs());
        let estimated = self.estimated.as_ref();
        let doubt = match estimated.map(|estimated| estimated.verdict) {
            _ if estimated.is_some_and(Estimated::has_not_converged) => " (not converged)",
            Some(verdict) if verdict == Verdict::Strayed.name() && !is_stale(self.growth) => " (strayed)",
            _ if is_unknown => " (accuracy unknown)",
            _ => "",
        };
        match estimated.and_then(|estimated| estimated.of_value(self.value, self.value_error)) {
            Some(text) => write!(f, "value {text}")?,
            None => write!(f, "value {}{doubt}", with_error(self.value, error))?,
        }
        match self.growth {
            Some(f64::MAX) => write!(f, " (strayed)")?,
            Some(growth) if is_stale(self.growth) => write!(f, " (strayed, growth {growth:.1})")?,
            _ => {}
        }
        if self.earlier_rules {
            write!(f, " (earlier rules)")?;
        }
        if let Some(dropped) = self.dropped {
            let fresh = self.fresh_value.map(|value| format!("fresh {}, ", with_error(value, self.fresh_value_error)));
            write!(f, " ({}dropped {dropped:.2e})", fresh.unwrap_or_default())?;
        }
        if let Some(Capping { most_terms, min_coefficient }) = self.capping {
            write!(f, " (at most {} terms, last cut-off {min_coefficient:.2e})", super::Count(most_terms))?;
        }
        if let Some(gradient) = &self.gradient {
            match estimated.and_then(|estimated| estimated.gradient_estimated_error.as_ref()?.as_ref()) {
                Some(errors) => write!(f, ", gradient [{}]", with_errors(gradient, errors))?,
                None => {
                    write!(f, ", gradient [{}]", slopes(gradient, self.gradient_error.as_deref().unwrap_or_default()))?
                }
            }
        }
        if !self.term_values.is_empty() {
            write!(f, ", term values [{}]", with_errors(&self.term_values, &self.term_values_error))?;
        }
        if !self.values.is_empty() {
            write!(f, ", values [{}]", with_errors(&self.values, &self.values_error))?;
        }
        if !self.slopes.is_empty() {
            write!(f, ", slopes [{}]", slopes(&self.slopes, &self.slopes_error))?;
        }
        self.readings.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_is_rounded_up_to_two_digits() {
        for (error, text) in [(0.002, "0.002"), (0.00101, "0.0011"), (9.91e-16, "1e-15"), (1.234, "1.3"), (0.0, "0.0")]
        {
            assert_eq!(with_error(0.7312, Some(error)), format!("0.7312 ± {text}"));
        }
        assert_eq!(with_error(1.0, Some(f64::MAX)), format!("1.0 ± {:?}", f64::MAX));
    }
}
