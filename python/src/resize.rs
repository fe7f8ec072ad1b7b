//! Carrying a job's layers to another P.

use std::collections::HashMap;

use hashferry::{Buffer, Combine, Home, Layer, RoundKind};
use pyo3::prelude::*;

use crate::array::Array;
use crate::world::PyWorld;

/// The layers in `shifts` were shift rounds, and the others open ones.
pub fn kind_of(combine: bool, shifts: Option<HashMap<u64, u32>>) -> impl Fn(Layer) -> RoundKind {
    let (open, shifts) =
        (RoundKind::Open(if combine { Combine::Equal } else { Combine::No }), shifts.unwrap_or_default());
    move |layer| shifts.get(&layer.0).map_or(open, |&shift| RoundKind::Shift(shift))
}

#[pymethods]
impl PyWorld {
    #[getter]
    fn inherited_size(&self) -> PyResult<Option<u32>> {
        self.look(|world| Ok(world.inherited_size()))
    }

    #[getter]
    fn inherited_ranks(&self) -> PyResult<Vec<u32>> {
        self.look(|world| Ok(world.inherited_ranks()))
    }

    #[pyo3(signature = (hashes, slots, *, combine=false, shifts=None))]
    fn split_inherited_layers(
        &self,
        hashes: &Bound<'_, PyAny>,
        slots: &Bound<'_, PyAny>,
        combine: bool,
        shifts: Option<HashMap<u64, u32>>,
    ) -> PyResult<()> {
        let (py, hashes, slots) = (hashes.py(), Array::hashes(hashes)?, Array::new("slots", slots)?);
        slots.check_rows(hashes.rows, "hash")?;
        let (slots, kind_of) = (slots.indices(py)?, kind_of(combine, shifts));
        self.call(py, |world| {
            let homes = hashes.elements().iter().zip(slots.iter()).map(|(&hash, &slot)| Home { hash, slot });
            world.split_inherited_layers(&Buffer::collect(world.budget(), homes)?, kind_of)
        })
    }
}
