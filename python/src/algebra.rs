//! A solver's rules, as Python functions over arrays of keys.

use hashferry::{Algebra, Result};
use numpy::ndarray::{Array2, ShapeBuilder};
use numpy::{Element, PyArray1, PyArray2, PyArrayDescrMethods, PyArrayMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::array;
use crate::error::{ensure, in_python};

/// A call into numpy costs as much as some thousand keys do, so blocks are far larger than the cache would want.
pub const BLOCK_TERMS: usize = 32_768;

pub struct Callbacks {
    pub signs: Py<PyAny>,
    pub keep: Option<Py<PyAny>>,
    pub worth: Py<PyAny>,
    pub words: usize,
    pub block_terms: usize,
    pub is_bounded: bool,
}

impl Callbacks {
    /// Calls a rule with copies, which it may keep or change.
    fn ask<T: Element + Copy>(&self, rule: (&str, &Py<PyAny>), shift: Option<&[u64]>, keys: &[u64], results: &mut [T]) {
        let ((name, function), count) = (rule, results.len());
        if count == 0 {
            return;
        }
        // numpy sums over a row's few words several times as fast when each column is contiguous.
        let keys = Array2::from_shape_fn((count, self.words).f(), |(row, word)| keys[row * self.words + word]);
        in_python(|py| {
            let keys = PyArray2::from_owned_array(py, keys);
            let answer = match shift {
                Some(shift) => function.call1(py, (PyArray1::from_slice(py, shift), keys)),
                None => function.call1(py, (keys,)),
            }?;
            // A flag counts by its truth.
            let (mut answer, dtype) = (answer.into_bound(py), numpy::dtype::<T>(py));
            match dtype.kind() {
                b'b' => array::check_has_no_mask(name, &answer)?,
                _ => answer = array::cast(name, &answer, &dtype, false)?,
            }
            let answer = py.import("numpy")?.call_method1("asarray", (answer,))?.cast_into::<PyUntypedArray>()?;
            let shape = answer.shape();
            ensure!(shape == [count], PyValueError, "{name} got {count} keys, but its result has the shape {shape:?}");
            let answer = answer.call_method1("astype", (dtype,))?.cast_into::<PyArray1<T>>()?;
            results.copy_from_slice(answer.readonly().as_slice()?);
            Ok(())
        });
    }
}

impl Algebra for Callbacks {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        self.ask(("is_negative", &self.signs), Some(shift), keys, is_negative);
        Ok(())
    }

    fn keep(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        match &self.keep {
            Some(keep) => self.ask(("keep", keep), None, keys, is_kept),
            None => is_kept.fill(true),
        }
        Ok(())
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        self.ask(("worth", &self.worth), None, keys, worths);
        Ok(())
    }

    fn is_bounded(&self) -> bool {
        self.is_bounded
    }

    fn block_terms(&self) -> usize {
        self.block_terms
    }
}
