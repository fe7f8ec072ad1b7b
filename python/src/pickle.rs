//! Copying values through pickles, and knowing when no copy is needed.

use numpy::{PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBool, PyBytes, PyComplex, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};

use crate::array::owns_its_elements;

pub const VALUES: &str = "hashferry._values";

/// What lies deeper is simply copied, which bounds the stack.
const DEEPEST: u32 = 16;

pub fn dumps<'py>(value: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyBytes>> {
    static DUMPS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    Ok(DUMPS.import(value.py(), VALUES, "dumps")?.call1((value,))?.cast_into()?)
}

pub fn loads<'py>(pickle: &Bound<'py, PyBytes>) -> PyResult<Bound<'py, PyAny>> {
    static LOADS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    LOADS.import(pickle.py(), "pickle", "loads")?.call1((pickle,))
}

/// Whether no program could tell the value from a copy of it: the caller has the only reference to all of it that can
/// change, and a pickle would bring it back as it is. A set, for one, may come back in another order.
pub fn is_as_good_as_a_copy(value: &Bound<'_, PyAny>) -> PyResult<bool> {
    is_private(value, 1, DEEPEST)
}

/// `references` is how many the caller accounts for.
fn is_private(value: &Bound<'_, PyAny>, references: isize, depth: u32) -> PyResult<bool> {
    static MEMBERS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    if is_constant(value, depth) {
        return Ok(true);
    }
    #[allow(unsafe_code)]
    // SAFETY: the object is alive.
    let count = unsafe { pyo3::ffi::Py_REFCNT(value.as_ptr()) };
    if count != references || depth == 0 {
        return is_numpy_number(value);
    }
    if let Ok(array) = value.cast_exact::<PyUntypedArray>() {
        return Ok(owns_its_elements(array) && array.is_contiguous() && !array.dtype().has_object());
    }
    if let Ok(list) = value.cast_exact::<PyList>() {
        return are_private(list.iter().map(Ok), depth);
    }
    if let Ok(tuple) = value.cast_exact::<PyTuple>() {
        return are_private(tuple.iter().map(Ok), depth);
    }
    if let Ok(dict) = value.cast_exact::<PyDict>() {
        return are_private(dict.iter().flat_map(|(key, item)| [Ok(key), Ok(item)]), depth);
    }
    match MEMBERS.import(value.py(), VALUES, "members")?.call1((value.get_type(),))?.cast::<PyTuple>() {
        Ok(names) => are_private(names.iter().map(|name| value.getattr(name.cast::<PyString>()?)), depth),
        Err(_) => is_numpy_number(value),
    }
}

fn are_private<'py>(members: impl Iterator<Item = PyResult<Bound<'py, PyAny>>>, depth: u32) -> PyResult<bool> {
    for member in members {
        // One reference is its owner's, and one is this.
        if !is_private(&member?, 2, depth - 1)? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn is_constant(value: &Bound<'_, PyAny>, depth: u32) -> bool {
    value.is_exact_instance_of::<PyFloat>()
        || value.is_exact_instance_of::<PyInt>()
        || value.is_exact_instance_of::<PyString>()
        || value.is_exact_instance_of::<PyBool>()
        || value.is_exact_instance_of::<PyComplex>()
        || value.is_exact_instance_of::<PyBytes>()
        || value.is_none()
        || value
            .cast_exact::<PyTuple>()
            .is_ok_and(|all| depth > 0 && all.iter().all(|one| is_constant(&one, depth - 1)))
}

fn is_numpy_number(value: &Bound<'_, PyAny>) -> PyResult<bool> {
    static NUMBER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    value.is_instance(NUMBER.import(value.py(), "numpy", "number")?)
}
