//! An observable and its gates, for a propagator or a pairing.

use hashferry::{Angle, CircuitWriter};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyInt;

use crate::array::Array;
use crate::error::{UsageError, ensure, raise};
use crate::number::Real;

#[pyclass(name = "Circuit", module = "hashferry")]
pub struct PyCircuit {
    /// `None` once a propagator or a pairing has taken it.
    writer: Option<CircuitWriter>,
    #[pyo3(get)]
    pub words: usize,
    #[pyo3(get)]
    pub parameters: u32,
}

fn unused<T>(writer: Option<T>) -> PyResult<T> {
    writer.ok_or_else(|| UsageError::new_err("a propagator or a pairing has taken this circuit"))
}

impl PyCircuit {
    pub fn take(&mut self) -> PyResult<CircuitWriter> {
        unused(self.writer.take())
    }

    /// From an integer of any length, or from an array of words.
    fn key(&self, key: &Bound<'_, PyAny>) -> PyResult<Vec<u64>> {
        let (py, words) = (key.py(), self.words);
        if key.cast::<numpy::PyUntypedArray>().is_ok() {
            let row = key.call_method1("reshape", (1, -1))?.call_method0("copy")?;
            return Ok(Array::keys(&row, words)?.elements().to_vec());
        }
        let number = py.import("operator")?.call_method1("index", (key,))?.cast_into::<PyInt>()?;
        let fits = number.ge(0)? && number.call_method0("bit_length")?.le(64 * words)?;
        ensure!(fits, PyValueError, "a key must be from 0 to 2**{} - 1", 64 * words);
        let bytes: Vec<u8> = number.call_method1("to_bytes", (8 * words, "little"))?.extract()?;
        Ok(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }
}

#[pymethods]
impl PyCircuit {
    #[new]
    fn new(words: u16, parameters: u32) -> PyResult<Self> {
        ensure!(words > 0, PyValueError, "a key has at least one word");
        let words = usize::from(words);
        Ok(Self { writer: Some(CircuitWriter::new(words, parameters as usize)), words, parameters })
    }

    fn term(&mut self, key: &Bound<'_, PyAny>, coefficient: Real) -> PyResult<()> {
        let key = self.key(key)?;
        unused(self.writer.as_mut())?.term_of_words(&key, coefficient.0).map_err(raise)
    }

    #[pyo3(signature = (shift, test, *, angle=None, parameter=None, scale=None))]
    fn gate(
        &mut self,
        shift: &Bound<'_, PyAny>,
        test: &Bound<'_, PyAny>,
        angle: Option<Real>,
        parameter: Option<u32>,
        scale: Option<Real>,
    ) -> PyResult<()> {
        let angle = match (angle, parameter, scale) {
            (Some(Real(angle)), None, None) => Angle::Fixed(angle),
            (None, Some(index), scale) => Angle::Parameter { index, scale: scale.map_or(1.0, |scale| scale.0) },
            _ => return Err(PyValueError::new_err("a gate has either an angle, or a parameter and perhaps a scale")),
        };
        let (shift, test) = (self.key(shift)?, self.key(test)?);
        unused(self.writer.as_mut())?.gate_of_words(&shift, &test, angle).map_err(raise)
    }

    #[pyo3(signature = (test, *, rate=None, parameter=None, scale=None))]
    fn noise(
        &mut self,
        test: &Bound<'_, PyAny>,
        rate: Option<Real>,
        parameter: Option<u32>,
        scale: Option<Real>,
    ) -> PyResult<()> {
        let rate = match (rate, parameter, scale) {
            (Some(Real(rate)), None, None) => Angle::Rate(rate),
            (None, Some(index), scale) => Angle::RateParameter { index, scale: scale.map_or(1.0, |scale| scale.0) },
            _ => return Err(PyValueError::new_err("noise has either a rate, or a parameter and perhaps a scale")),
        };
        let test = self.key(test)?;
        unused(self.writer.as_mut())?.gate_of_words(&[], &test, rate).map_err(raise)
    }
}
