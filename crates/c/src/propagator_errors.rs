//! How far a propagator's answers may be from those of the untruncated circuit.

use hashferry::{Accuracy, Error, ErrorMode, Evaluation, Result};

use crate::foreign::{one, optional_array, out};
use crate::propagator::{enter_propagator, hf_propagator, unfinished};
use crate::status::{guard, hf_status, require};
use crate::world::hf_world;

/// Where an evaluation's errors come from.
pub type hf_accuracy = u32;
/// They are switched off.
pub const HF_ACCURACY_OFF: hf_accuracy = 0;
/// Nothing was truncated, and they bound the rounding.
pub const HF_ACCURACY_EXACT: hf_accuracy = 1;
/// They are cautious estimates.
pub const HF_ACCURACY_ESTIMATED: hf_accuracy = 2;
/// The point has left what the build can answer, by its growth or by its errors. A build at this point may do better.
pub const HF_ACCURACY_STRAYED: hf_accuracy = 3;
/// Some are at or near the limits, which hold for any answer. The value may still have a narrow bound.
pub const HF_ACCURACY_UNKNOWN: hf_accuracy = 4;

/// How far an evaluation may be from that of the untruncated circuit.
#[repr(C)]
pub struct hf_errors {
    /// With `HF_ACCURACY_OFF`, the next three are NaN, NULL and NaN.
    pub accuracy: hf_accuracy,
    /// The value's error.
    pub value_error: f64,
    /// Each slope's. They lie there until the next evaluation.
    pub gradient_error: *const f64,
    /// The share of the observable's squared norm, without its constant, that the build has kept. It is NaN if an earlier
    /// release made the build, or if `keep` alone truncated it.
    pub kept: f64,
    /// The time that they took.
    pub seconds: f64,
    /// An earlier release has stored the evaluation, under other rules of truncation than today's.
    pub earlier_rules: bool,
}

impl hf_errors {
    fn new(evaluation: &Evaluation) -> Self {
        let errors = evaluation.errors.as_ref();
        Self {
            earlier_rules: evaluation.earlier_rules,
            accuracy: match errors.map(|errors| errors.accuracy) {
                None => HF_ACCURACY_OFF,
                Some(Accuracy::Exact) => HF_ACCURACY_EXACT,
                Some(Accuracy::Estimated) => HF_ACCURACY_ESTIMATED,
                Some(Accuracy::Strayed) => HF_ACCURACY_STRAYED,
                Some(Accuracy::Unknown) => HF_ACCURACY_UNKNOWN,
            },
            value_error: errors.map_or(f64::NAN, |errors| errors.value),
            gradient_error: errors.map_or(std::ptr::null(), |errors| errors.gradient.as_ptr()),
            kept: errors.and_then(|errors| errors.kept).unwrap_or(f64::NAN),
            seconds: errors.map_or(0.0, |errors| errors.seconds),
        }
    }
}

/// Reads the errors at one of the points of the last `hf_propagator_evaluate`, which count from 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_errors(
    propagator: *const hf_propagator,
    point: usize,
    errors: *mut hf_errors,
) -> hf_status {
    guard(|| {
        let found = hf_errors::new(latest(one(propagator, "propagator")?, point)?);
        out(errors, "errors")?.write(found);
        Ok(())
    })
}

/// Reads how many times more the build's pairs lose at one of those points than at their own. Over 3, the point has strayed.
/// It is NaN with `HF_ERRORS_OFF`, if the evaluation was stored without one, or if a build at any point would have the same
/// pairs.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_growth(
    propagator: *const hf_propagator,
    point: usize,
    growth: *mut f64,
) -> hf_status {
    guard(|| {
        let found = latest(one(propagator, "propagator")?, point)?.growth;
        out(growth, "growth")?.write(found.unwrap_or(f64::NAN));
        Ok(())
    })
}

fn latest(propagator: &hf_propagator, point: usize) -> Result<&Evaluation> {
    let all = &propagator.latest;
    require!(point < all.len(), "there is no point {point} among the last {} that were evaluated", all.len());
    Ok(&all[point])
}

/// Whether evaluations come with their errors.
pub type hf_error_mode = u32;
/// They do, which is the default.
pub const HF_ERRORS_ON: hf_error_mode = 1;
/// The next ones have only their growth, but the job's memory need allows for later ones that do.
pub const HF_ERRORS_PAUSED: hf_error_mode = 2;
/// None does.
pub const HF_ERRORS_OFF: hf_error_mode = 0;

/// Says whether later evaluations come with their errors. All ranks must do the same.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_set_errors(
    world: *mut hf_world,
    propagator: *mut hf_propagator,
    mode: hf_error_mode,
) -> hf_status {
    enter_propagator(world, propagator, |_, inner, _| {
        let mode = match mode {
            HF_ERRORS_ON => ErrorMode::On,
            HF_ERRORS_PAUSED => ErrorMode::Paused,
            HF_ERRORS_OFF => ErrorMode::Off,
            other => return Err(Error::Usage(format!("{other} is not an hf_error_mode"))),
        };
        unfinished(inner.as_mut()).map(|inner| inner.set_errors(mode))
    })
}

/// Lets the probe that estimates errors hold `*terms` terms, whatever time and memory that takes. NULL goes back to the
/// default. All ranks must do the same, before the first build.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_set_error_terms(
    world: *mut hf_world,
    propagator: *mut hf_propagator,
    terms: *const u64,
) -> hf_status {
    enter_propagator(world, propagator, |_, inner, _| {
        let terms = optional_array(terms, 1, "terms")?.map(|terms| terms[0]);
        unfinished(inner.as_mut()).map(|inner| inner.set_error_terms(terms))
    })
}
