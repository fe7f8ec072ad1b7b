//! The pairs of a solver that keeps its own index, with the built-in rotation.

use hashferry::{Built, Pairing, Result, World, Worths};
use numpy::PyArray1;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use super::{indices, refusable};
use crate::array::{self, Array};
use crate::circuit::PyCircuit;
use crate::error::{ensure, raise};
use crate::kept::Kept;
use crate::number::{Real, reals};
use crate::world::PyWorld;

#[pyclass(frozen, name = "Pairing", module = "hashferry")]
pub struct PyPairing {
    world: Py<PyWorld>,
    pub kept: Kept<Pairing>,
    words: usize,
}

fn floats(name: &'static str, numbers: &Bound<'_, PyAny>) -> PyResult<Array> {
    let py = numbers.py();
    let floats = array::cast(name, numbers, &numpy::dtype::<f64>(py), false)?;
    let array = Array::new(name, &py.import("numpy")?.call_method1("ascontiguousarray", (floats,))?)?;
    array.check_flat(py).map(|()| array)
}

impl PyPairing {
    fn call<T: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut Pairing, &mut World) -> Result<T> + Send,
    ) -> PyResult<T> {
        refusable(self.world.get(), py, |world| self.kept.change(|pairing| call(pairing, world)))
    }
}

#[pymethods]
impl PyPairing {
    #[new]
    #[pyo3(signature = (world, circuit, name=None))]
    fn new(world: Bound<'_, PyWorld>, circuit: &mut PyCircuit, name: Option<&str>) -> PyResult<Self> {
        let (words, writer) = (circuit.words, circuit.take()?);
        Ok(Self { kept: Kept::new(&world, name, |world| Pairing::new(world, writer))?, world: world.unbind(), words })
    }

    #[getter]
    fn layers(&self) -> PyResult<u64> {
        self.kept.look(|pairing| Ok(pairing.layers())).map_err(raise)
    }

    #[getter]
    fn is_finished(&self) -> PyResult<bool> {
        self.kept.look(|pairing| Ok(pairing.is_finished())).map_err(raise)
    }

    fn add(&self, layer: u64, keys: &Bound<'_, PyAny>) -> PyResult<()> {
        let (py, keys) = (keys.py(), Array::keys(keys, self.words)?);
        self.call(py, |pairing, world| pairing.add(world, hashferry::Layer(layer), keys.elements()))
    }

    #[pyo3(signature = (keys, slots, worths, *, point=None, values=None))]
    fn finish(
        &self,
        keys: &Bound<'_, PyAny>,
        slots: &Bound<'_, PyAny>,
        worths: &Bound<'_, PyAny>,
        point: Option<Vec<Real>>,
        values: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<()> {
        ensure!(point.is_some() == values.is_some(), PyValueError, "the point of the build and its values go together");
        let (py, keys, slots) = (keys.py(), Array::keys(keys, self.words)?, indices("slots", Some(slots))?);
        let (worths, point) = (floats("worths", worths)?, point.map(reals));
        let values = values.map(|values| floats("values", values)).transpose()?;
        let built =
            point.as_ref().zip(values.as_ref()).map(|(point, values)| Built { point, values: values.elements() });
        self.call(py, |pairing, world| {
            pairing.finish(world, keys.elements(), Worths { slots: &slots, worths: worths.elements() }, built)
        })
    }

    fn evaluate_some(&self, py: Python<'_>, point: Vec<Real>) -> PyResult<Option<(f64, Py<PyArray1<f64>>)>> {
        let point = reals(point);
        let answer = self.call(py, |pairing, world| pairing.evaluate_some(world, &point))?;
        Ok(answer.map(|answer| (answer.value, PyArray1::from_vec(py, answer.gradient).unbind())))
    }
}
