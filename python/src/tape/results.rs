//! What the passes of a solver's kernel have given, as copies.

use std::collections::BTreeMap;

use hashferry::{Budget, Buffer, PairCounts, Result};
use pyo3::prelude::*;
use zerocopy::IntoBytes;

use super::Values;
use crate::array;
use crate::number::Number;

#[derive(Clone, Copy)]
pub enum Which {
    Outputs,
    InputAdjoints,
    Sums,
}

impl Which {
    pub fn copy<V: Number>(
        self,
        budget: &Budget,
        [outputs, input_adjoints]: [&[V]; 2],
        sums: &[f64],
    ) -> Result<Buffer<u8>> {
        let mut copy = Buffer::new(budget);
        copy.extend_from_slice([outputs.as_bytes(), input_adjoints.as_bytes(), sums.as_bytes()][self as usize])?;
        Ok(copy)
    }

    pub fn wrap<'py>(self, py: Python<'py>, bytes: Buffer<u8>, values: &Values) -> PyResult<Bound<'py, PyAny>> {
        let dtype = if let Self::Sums = self { numpy::dtype::<f64>(py) } else { values.dtype.bind(py).clone() };
        let rows = bytes.len() / array::size_bytes(&dtype, &[]);
        array::wrap(bytes, dtype, &[rows])
    }
}

pub fn named_counts(PairCounts { pairs, kept_pairs, stages }: PairCounts) -> BTreeMap<&'static str, u64> {
    BTreeMap::from([("pairs", pairs), ("kept_pairs", kept_pairs), ("stages", stages)])
}
