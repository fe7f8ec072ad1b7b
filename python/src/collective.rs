//! Reductions and broadcasts.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hashferry::{Error, Result, Value, World};
use numpy::{PyUntypedArray, PyUntypedArrayMethods};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyList, PyTuple};

use crate::array::{self, Array};
use crate::error::ensure;
use crate::number::{Kind, with_number};
use crate::world::PyWorld;

#[derive(Clone, Copy)]
enum Operation {
    Sum,
    Min,
    Max,
}

impl Operation {
    /// `has_wrapped` is raised if a sum of integers does.
    fn reduce<V: Value + PartialOrd>(
        self,
        world: &mut World,
        values: &mut [V],
        has_wrapped: Option<&AtomicBool>,
    ) -> Result<()> {
        world.expect_alike(&[self as u8]);
        world.all_reduce_unchecked(values, |left, right| {
            let result = self.apply(left, right);
            if let (Some(has_wrapped), Self::Sum) = (has_wrapped, self)
                && (result < left) != (right < V::new_zeroed())
            {
                has_wrapped.store(true, Relaxed);
            }
            result
        })
    }

    fn apply<V: Value + PartialOrd>(self, mut left: V, right: V) -> V {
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
        array::check_has_no_mask("values", values)?;
        let copy = match values.is_instance_of::<PyList>() || values.is_instance_of::<PyTuple>() {
            true => py.import(array::CASTS)?.call_method1("array_of", (values,))?,
            false => py.import("numpy")?.call_method1("asarray", (values,))?,
        }
        .call_method0("copy")?;
        let is_scalar = copy.getattr("ndim")?.extract::<usize>()? == 0;
        let mut flat = Array::writable("values", &copy.call_method0("ravel")?)?;
        let kind = flat.number(py)?;
        let axes = array::long_axes(copy.cast::<PyUntypedArray>()?.shape());
        // numpy's integers wrap, and Python's must not.
        let (has_dtype, has_wrapped) = (values.hasattr("dtype")?, AtomicBool::new(false));
        if kind == Kind::I64 && flat.rows == 1 {
            let mut wide = [i128::from(flat.elements::<i64>()[0])];
            self.call_with_dtype(&flat.dtype(py), &axes, |world| operation.reduce(world, &mut wide, None))?;
            if is_scalar && !has_dtype {
                return Ok(wide[0].into_pyobject(py)?.into_any());
            }
            flat.elements_mut::<i64>()[0] = wide[0] as i64;
            has_wrapped.store(i64::try_from(wide[0]).is_err(), Relaxed);
        } else if kind == Kind::F64 && flat.rows == 1 {
            // It travels as wide as an integer, so that ranks which mix the two are told of their types.
            let mut wide = [[flat.elements::<f64>()[0], 0.0]];
            self.call_with_dtype(&flat.dtype(py), &axes, |world| operation.reduce(world, &mut wide, None))?;
            flat.elements_mut::<f64>()[0] = wide[0][0];
        } else {
            let watch = (!has_dtype && matches!(kind, Kind::I64 | Kind::U64)).then_some(&has_wrapped);
            with_number!(kind, V => self.call_with_dtype(&flat.dtype(py), &axes, |world| {
                operation.reduce(world, flat.elements_mut::<V>(), watch)
            }))?;
        }
        if has_wrapped.into_inner() && !has_dtype {
            // Only the ranks that added know of it, so it must end the job.
            let refusal = "a sum of Python's integers does not fit in 64 bits; reduce them as floats, or in parts";
            self.call(py, |_| Err::<(), _>(Error::Usage(refusal.to_owned())))?;
        }
        match (is_scalar && !values.is_instance_of::<PyUntypedArray>(), has_dtype) {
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
