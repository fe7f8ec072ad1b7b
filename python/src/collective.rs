//! Reductions and broadcasts.

use hashferry::World;
use numpy::{PyUntypedArray, PyUntypedArrayMethods};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::array::{self, Array};
use crate::error::ensure;
use crate::number::{Number, with_number};
use crate::world::PyWorld;

#[derive(Clone, Copy)]
enum Operation {
    Sum,
    Min,
    Max,
}

impl Operation {
    fn apply<V: Number>(self, mut left: V, right: V) -> V {
        // A NaN wins, as in numpy.minimum, whichever rank has it.
        let is_nan = right.partial_cmp(&right).is_none();
        match self {
            Self::Sum => left.combine(right),
            Self::Min if right < left || is_nan => left = right,
            Self::Max if right > left || is_nan => left = right,
            Self::Min | Self::Max => {}
        }
        left
    }
}

#[pymethods]
impl PyWorld {
    #[pyo3(signature = (values, operation="sum"))]
    fn all_reduce<'py>(&self, values: &Bound<'py, PyAny>, operation: &str) -> PyResult<Bound<'py, PyAny>> {
        let operation = match operation {
            "sum" => Operation::Sum,
            "min" => Operation::Min,
            "max" => Operation::Max,
            _ => {
                return Err(PyValueError::new_err(format!(
                    "operation must be 'sum', 'min' or 'max', not '{operation}'"
                )));
            }
        };
        let py = values.py();
        let copy = py.import("numpy")?.call_method1("asarray", (values,))?.call_method0("copy")?;
        let is_scalar = copy.getattr("ndim")?.extract::<usize>()? == 0;
        let mut flat = Array::writable("values", &copy.call_method0("ravel")?)?;
        let kind = flat.number(py)?;
        let axes = array::long_axes(copy.cast::<PyUntypedArray>()?.shape());
        with_number!(kind, V => self.call_with_dtype(&flat.dtype(py), &axes, |world| {
            world.expect_alike(&[operation as u8]);
            world.all_reduce(flat.elements_mut::<V>(), |left, right| operation.apply(left, right))
        }))?;
        match (is_scalar && !values.is_instance_of::<PyUntypedArray>(), values.hasattr("dtype")?) {
            (false, _) => Ok(copy),
            (true, true) => copy.get_item(()),
            (true, false) => copy.call_method0("item"),
        }
    }

    #[pyo3(signature = (values, root=0))]
    fn broadcast(&self, values: &Bound<'_, PyAny>, root: u32) -> PyResult<()> {
        ensure!(root < self.size, PyValueError, "there is no rank {root} among {}", self.size);
        let (py, mut values) = (values.py(), Array::writable("values", values)?);
        self.call_with_dtype(&values.dtype(py), &values.axes(py, 0), |world| {
            world.broadcast(root, values.elements_mut::<u8>())
        })
    }

    fn barrier(&self, py: Python<'_>) -> PyResult<()> {
        self.call(py, World::barrier)
    }
}
