//! Tapes and pairings over numpy arrays.

mod add;
mod given;
mod kernel;
mod kernel_pairing;
mod pairing;
mod pairs;
mod results;

use hashferry::{Buffer, Result, World};
use numpy::{PyArray1, PyArrayDescr, PyArrayMethods};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;

pub use self::add::PyAddTape;
pub use self::kernel_pairing::PyKernelPairing;
pub use self::pairing::PyPairing;
pub use self::pairs::PyPairTape;
use crate::array::Array;
use crate::error::{ensure, in_python};
use crate::number::Kind;
use crate::world::PyWorld;

/// The type of a tape's values.
struct Values {
    dtype: Py<PyArrayDescr>,
    kind: Kind,
}

impl Values {
    fn new(py: Python<'_>, dtype: Option<Py<PyAny>>) -> PyResult<Self> {
        let dtype = py.import("numpy")?.call_method1("dtype", (dtype,))?.cast_into::<PyArrayDescr>()?;
        let kind = Kind::of(&dtype).ok_or_else(|| PyTypeError::new_err(format!("a tape cannot hold {dtype}")))?;
        Ok(Self { dtype: dtype.unbind(), kind })
    }

    /// With its dtype in its name, a tape cannot come back as another.
    fn name(&self, py: Python<'_>, name: &str) -> String {
        format!("{name}: {}", self.dtype.bind(py))
    }

    fn check(&self, name: &'static str, values: &Bound<'_, PyAny>) -> PyResult<Array> {
        let (py, array, dtype) = (values.py(), Array::new(name, values)?, self.dtype.bind(values.py()));
        ensure!(array.kind(py) == Some(self.kind), PyTypeError, "{name} must be {dtype}, not {}", array.dtype(py));
        array.check_flat(py).map(|()| array)
    }
}

/// A copy of some keys, with the shape that a table gives them.
fn key_rows<'py>(py: Python<'py>, keys: &[u64], words: usize) -> PyResult<Bound<'py, PyAny>> {
    let flat = PyArray1::from_slice(py, keys);
    Ok(if words == 1 { flat.into_any() } else { flat.reshape([keys.len() / words, words])?.into_any() })
}

/// The solver's index, as the library calls it.
fn resolver(resolve: &Py<PyAny>, words: usize) -> impl FnMut(&[u64], &mut Buffer<u32>) -> Result<()> {
    move |keys, slots| {
        let ask = |py: Python<'_>| {
            let found = Array::new("the result of resolve", &resolve.bind(py).call1((key_rows(py, keys, words)?,))?)?;
            found.check_rows(keys.len() / words, "key")?;
            Ok(slots.extend_from_slice(&found.indices(py)?))
        };
        in_python(ask)
    }
}

/// Slots or tags that the caller may leave out.
fn indices(name: &'static str, numbers: Option<&Bound<'_, PyAny>>) -> PyResult<Vec<u32>> {
    numbers.map_or(Ok(Vec::new()), |numbers| Ok(Array::new(name, numbers)?.indices(numbers.py())?.into_owned()))
}

/// One word, or a sequence of them.
fn shift_words(shift: &Bound<'_, PyAny>, words: usize) -> PyResult<Vec<u64>> {
    let shift: Vec<u64> = shift.extract().map(|word| vec![word]).or_else(|_| shift.extract())?;
    ensure!(shift.len() == words, PyValueError, "shift must have {words} words, not {}", shift.len());
    Ok(shift)
}

/// For a call whose arguments only the library can check. A refusal of those leaves the world usable.
fn refusable<T: Send>(
    world: &PyWorld,
    py: Python<'_>,
    call: impl FnOnce(&mut World) -> Result<T> + Send,
) -> PyResult<T> {
    world.call(py, |world| world.set_refusal_apart(call))?.map_err(PyValueError::new_err)
}
