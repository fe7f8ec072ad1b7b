//! Operator propagation, with an algebra that callbacks supply.

use std::ffi::{c_int, c_void};

use hashferry::{Algebra, BLOCK_TERMS, Evaluation, Propagator, Result, Summary};

use crate::circuit::hf_circuit;
use crate::foreign::{array, array_mut, free, one, one_mut, optional_array, out, out_handle, present};
use crate::status::{hf_status, require, returned};
use crate::world::{State, enter, hf_world};

/// Sets whether the partner `key ^ shift` gains `-sin θ` times the key's coefficient, and not `+sin θ` times it. The
/// gate acts on every key that is given.
pub type hf_signs = Option<
    unsafe extern "C" fn(
        context: *mut c_void,
        shift: *const u64,
        keys: *const u64,
        count: usize,
        is_negative: *mut bool,
    ) -> c_int,
>;

/// Sets whether a term may ask for a partner with each key.
pub type hf_keep =
    Option<unsafe extern "C" fn(context: *mut c_void, keys: *const u64, count: usize, is_kept: *mut bool) -> c_int>;

/// Sets what a coefficient of 1 on each key adds to the value.
pub type hf_worth =
    Option<unsafe extern "C" fn(context: *mut c_void, keys: *const u64, count: usize, worths: *mut f64) -> c_int>;

/// The rules of a solver's terms. Each callback gets `count` keys that lie back to back, and its answer for a key
/// depends on nothing but that key and the shift.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct hf_algebra {
    /// The sign of a pair.
    pub signs: hf_signs,
    /// The truncation, or NULL for none.
    pub keep: hf_keep,
    /// The state.
    pub worth: hf_worth,
    /// Passed to each. It must last as long as the propagator.
    pub context: *mut c_void,
    /// The terms to take through a stage together, or 0 for as many as fit the cache. More make for larger calls.
    pub block_terms: usize,
    /// The key 0 is worth 1, and any other term with a coefficient of 1 has a value from -1 to 1 after any gates, as a
    /// Pauli string has. Otherwise an unknown error is `DBL_MAX`.
    pub is_bounded: bool,
    /// `keep` only truncates, and the other rules hold for any key. Errors are then estimated without it, and are smaller.
    pub keep_only_truncates: bool,
}

impl Algebra for hf_algebra {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        let (signs, count) = (present(self.signs, "signs")?, is_negative.len());
        // SAFETY: the crate's contract, here and below.
        returned(
            unsafe { signs(self.context, shift.as_ptr(), keys.as_ptr(), count, is_negative.as_mut_ptr()) },
            "signs",
        )
    }

    fn keep(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        let Some(keep) = self.keep else {
            is_kept.fill(true);
            return Ok(());
        };
        // SAFETY: as above.
        returned(unsafe { keep(self.context, keys.as_ptr(), is_kept.len(), is_kept.as_mut_ptr()) }, "keep")
    }

    fn keep_in_probe(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        Self { keep: self.keep.filter(|_| !self.keep_only_truncates), ..*self }.keep(keys, is_kept)
    }

    fn is_bounded(&self) -> bool {
        self.is_bounded
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        let worth = present(self.worth, "worth")?;
        // SAFETY: as above.
        returned(unsafe { worth(self.context, keys.as_ptr(), worths.len(), worths.as_mut_ptr()) }, "worth")
    }

    fn block_terms(&self) -> usize {
        if self.block_terms == 0 { BLOCK_TERMS } else { self.block_terms }
    }
}

/// Propagates an observable through a circuit. It owns the job's state and its safe points, so a job has one, and no
/// steps. A resumed program runs from its top, and gets the evaluations that were finished at once.
pub struct hf_propagator {
    /// `None` once it has finished.
    inner: Option<Propagator<hf_algebra>>,
    world: *const hf_world,
    parameters: usize,
    /// Those of the last points that were evaluated, without their gradients.
    pub(crate) latest: Vec<Evaluation>,
}

unsafe fn of_world<'a>(world: *mut hf_world, propagator: *mut hf_propagator) -> Result<&'a mut hf_propagator> {
    let propagator = one_mut(propagator, "propagator")?;
    require!(std::ptr::eq(propagator.world, world), "the propagator belongs to another world");
    Ok(propagator)
}

/// The whole of a call on a propagator. The body gets the length of a point.
pub(crate) unsafe fn enter_propagator(
    world: *mut hf_world,
    propagator: *mut hf_propagator,
    body: impl FnOnce(&mut State, &mut Option<Propagator<hf_algebra>>, usize) -> Result<()>,
) -> hf_status {
    enter(world, |state| {
        let propagator = of_world(world, propagator)?;
        body(state, &mut propagator.inner, propagator.parameters)
    })
}

pub(crate) fn unfinished<T>(propagator: Option<T>) -> Result<T> {
    propagator.ok_or_else(|| hashferry::Error::Usage("the propagator has finished".into()))
}

/// Makes a propagator whose pairs are those that terms ask for at `point`. Collective. A term asks if its coefficient
/// times the sine is larger in size than `*min_coefficient`, or always if that is NULL. It empties the circuit, which
/// must still be freed. Nothing is built until it is needed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_new(
    world: *mut hf_world,
    circuit: *mut hf_circuit,
    algebra: *const hf_algebra,
    point: *const f64,
    min_coefficient: *const f64,
    propagator: *mut *mut hf_propagator,
) -> hf_status {
    enter(world, |state| {
        let (handle, circuit) = (out_handle(propagator, "propagator")?, one_mut(circuit, "circuit")?);
        let (algebra, parameters) = (*one(algebra, "algebra")?, circuit.parameters);
        present(algebra.signs, "signs").and(present(algebra.worth, "worth"))?;
        let point = array(point, parameters, "point")?;
        let least = optional_array(min_coefficient, 1, "min_coefficient")?.map(|least| least[0]);
        require!(least.is_none_or(|least| least >= 0.0), "min_coefficient must not be negative");
        require!(point.iter().all(|number| number.is_finite()), "a point has a number that is not finite");
        circuit.writer()?;
        let inner = state.exchange(|world| {
            Propagator::new(world, present(circuit.writer.take(), "circuit")?.finish(), algebra, point, least)
        })?;
        *handle = Box::into_raw(Box::new(hf_propagator { inner: Some(inner), world, parameters, latest: Vec::new() }));
        Ok(())
    })
}

/// Gives a gate with a parameter, if its sine is smaller in size than `floor`, the pairs that its slope needs. The
/// default is from 0.001 to 0.1, by `min_coefficient`, and 0 adds none. All ranks must do the same.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_set_slope_floor(
    world: *mut hf_world,
    propagator: *mut hf_propagator,
    floor: f64,
) -> hf_status {
    enter_propagator(world, propagator, |_, inner, _| unfinished(inner.as_mut())?.set_slope_floor(floor))
}

/// Says how many evaluations are to come, for the progress display.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_expect(
    world: *mut hf_world,
    propagator: *mut hf_propagator,
    evaluations: u64,
) -> hf_status {
    enter_propagator(world, propagator, |_, inner, _| unfinished(inner.as_mut()).map(|inner| inner.expect(evaluations)))
}

/// Evaluates `count` points that lie back to back. Collective. Every rank gets a value, a gradient and a time for each,
/// where the array is not NULL. Up to eight points share a pass, which changes no bit.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_evaluate(
    world: *mut hf_world,
    propagator: *mut hf_propagator,
    points: *const f64,
    count: usize,
    values: *mut f64,
    gradients: *mut f64,
    seconds: *mut f64,
) -> hf_status {
    enter(world, |state| {
        let &mut hf_propagator { ref mut inner, ref mut latest, parameters, .. } = of_world(world, propagator)?;
        let (inner, numbers) = (unfinished(inner.as_mut())?, count.saturating_mul(parameters));
        require!(count <= u32::MAX as usize, "a call takes at most {} points", u32::MAX);
        let results = [(values, count, "values"), (gradients, numbers, "gradients"), (seconds, count, "seconds")];
        results.iter().try_for_each(|&(into, count, name)| optional_array(into, count, name).map(drop))?;
        let points = array(points, numbers, "points")?;
        let points: Vec<&[f64]> = (0..count).map(|at| &points[at * parameters..][..parameters]).collect();
        points.iter().try_for_each(|point| inner.check(point))?;
        latest.clear();
        let evaluations = state.exchange(|world| inner.evaluate_all(world, &points))?;
        // Writing only now lets the results overlap the points.
        for (at, evaluation) in evaluations.iter().enumerate() {
            let rows: [&[f64]; 3] = [&[evaluation.value], &evaluation.gradient, &[evaluation.seconds]];
            for (&(into, _, name), row) in results.iter().zip(rows).filter(|(result, _)| !result.0.is_null()) {
                array_mut(into.add(at * row.len()), row.len(), name)?.copy_from_slice(row);
            }
        }
        latest.extend(evaluations.into_iter().map(|evaluation| Evaluation { gradient: Vec::new(), ..evaluation }));
        Ok(())
    })
}

/// The sizes of a build, over all ranks.
#[repr(C)]
pub struct hf_summary {
    /// The terms that it made, the observable's included.
    pub terms: u64,
    /// The pairs, over all gates and before pruning.
    pub pairs: u64,
    /// The time that it took.
    pub seconds: f64,
}

/// The sizes of the build, which is made unless they are known. Collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_summary(
    world: *mut hf_world,
    propagator: *mut hf_propagator,
    summary: *mut hf_summary,
) -> hf_status {
    enter_propagator(world, propagator, |state, inner, _| {
        let (inner, summary) = (unfinished(inner.as_mut())?, out(summary, "summary")?);
        let Summary { terms, pairs, seconds } = state.exchange(|world| inner.summary(world))?;
        summary.write(hf_summary { terms, pairs, seconds });
        Ok(())
    })
}

/// Makes later evaluations use the pairs of another point, which takes a new build. All ranks must do the same.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_move_to(
    world: *mut hf_world,
    propagator: *mut hf_propagator,
    point: *const f64,
) -> hf_status {
    enter_propagator(world, propagator, |_, inner, parameters| {
        unfinished(inner.as_mut())?.move_to(array(point, parameters, "point")?)
    })
}

/// Returns once the build and the evaluations so far are durable everywhere. Collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_commit(world: *mut hf_world, propagator: *mut hf_propagator) -> hf_status {
    enter_propagator(world, propagator, |state, inner, _| {
        let inner = unfinished(inner.as_mut())?;
        state.exchange(|world| inner.commit(world))
    })
}

/// A last commit, which leaves the build out unless the job's folder is kept. Collective, and before `hf_publish`.
/// The propagator can then only be freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_finish(world: *mut hf_world, propagator: *mut hf_propagator) -> hf_status {
    enter_propagator(world, propagator, |state, inner, _| {
        unfinished(inner.as_ref())?;
        state.exchange(|world| unfinished(inner.take())?.finish(world))
    })
}

/// Frees a propagator, or NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_propagator_free(propagator: *mut hf_propagator) {
    free(propagator);
}
