//! A solver's kernel for its pairs, as the methods of a Python object. Each gets copies, and returns new values.

use hashferry::{Idle, PairKernel, Pairs, Result};
use numpy::{PyArray1, PyArrayDescr, PyArrayMethods};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyByteArray, PyTuple};
use zerocopy::IntoBytes;

use super::key_rows;
use crate::array::{self, Array};
use crate::borrows::StepBorrows;
use crate::error::{ensure, in_python};
use crate::number::Number;

/// A call into numpy costs as much as some thousand pairs do, so blocks are far larger than the cache would want.
pub const BLOCK_TERMS: u32 = 1 << 16;

pub struct Methods<'a> {
    pub object: &'a Py<PyAny>,
    pub dtype: &'a Py<PyArrayDescr>,
    pub words: usize,
    /// What to take back after each call, if the steps are a tape's. A step of the solver's keeps all until its own end.
    pub borrows: Option<&'a StepBorrows>,
}

/// What a method is told before its values.
#[derive(Clone, Copy)]
enum Subject<'a> {
    Pairs(Pairs<'a>),
    Idle(Idle<'a>),
}

impl Methods<'_> {
    /// A method that goes backward also gets the values from before, and the sums.
    fn call(
        &self,
        name: &str,
        subject: Subject<'_>,
        values: &mut [u8],
        back: Option<(&[u8], &mut [f64])>,
    ) -> Result<()> {
        in_python(|py| {
            let (numpy, numbers) =
                (py.import("numpy")?, |numbers: &[u32]| PyArray1::from_slice(py, numbers).into_any());
            let (mut arguments, shape) = match subject {
                Subject::Pairs(Pairs { layers, tags }) => (vec![numbers(layers), numbers(tags)], vec![layers.len(), 2]),
                Subject::Idle(Idle { keys, from, until }) => {
                    (vec![key_rows(py, keys, self.words)?, numbers(from), numbers(until)], vec![from.len()])
                }
            };
            for bytes in back.iter().map(|(before, _)| *before).chain([&*values]) {
                let flat = numpy.call_method1("frombuffer", (PyByteArray::new(py, bytes), self.dtype))?;
                arguments.push(flat.call_method1("reshape", (&shape,))?);
            }
            let sums = back.map(|(_, sums)| (PyArray1::from_slice(py, sums), sums));
            arguments.extend(sums.iter().map(|(lent, _)| lent.clone().into_any()));
            let result = self.object.call_method1(py, name, PyTuple::new(py, arguments)?)?;
            let result = array::cast("a kernel's result", result.bind(py), self.dtype.bind(py), true)?;
            let result = numpy.call_method1("ascontiguousarray", (result,))?;
            let got: Vec<usize> = result.getattr("shape")?.extract()?;
            ensure!(got == shape, PyValueError, "the result of {name} must have the shape {shape:?}, not {got:?}");
            values.copy_from_slice(Array::new("the result", &result)?.elements());
            if let Some((lent, sums)) = sums {
                ensure!(lent.len()? == sums.len(), PyValueError, "{name} has resized the sums");
                sums.copy_from_slice(lent.readonly().as_slice()?);
            }
            drop(result);
            self.borrows.map_or(Ok(()), |borrows| borrows.take_back(py))
        });
        Ok(())
    }
}

impl<V: Number> PairKernel<V> for Methods<'_> {
    fn turn(&mut self, pairs: Pairs<'_>, values: &mut [[V; 2]]) -> Result<()> {
        self.call("turn", Subject::Pairs(pairs), values.as_mut_bytes(), None)
    }

    fn idle(&mut self, terms: Idle<'_>, values: &mut [V]) -> Result<()> {
        self.call("idle", Subject::Idle(terms), values.as_mut_bytes(), None)
    }

    fn turn_back(&mut self, pairs: Pairs<'_>, before: &[[V; 2]], after: &mut [[V; 2]], sums: &mut [f64]) -> Result<()> {
        self.call("turn_back", Subject::Pairs(pairs), after.as_mut_bytes(), Some((before.as_bytes(), sums)))
    }

    fn idle_back(&mut self, terms: Idle<'_>, before: &[V], after: &mut [V], sums: &mut [f64]) -> Result<()> {
        self.call("idle_back", Subject::Idle(terms), after.as_mut_bytes(), Some((before.as_bytes(), sums)))
    }
}
