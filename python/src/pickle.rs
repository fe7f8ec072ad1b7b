//! Copying values through pickles, and knowing when no copy is needed.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};

use numpy::{PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyDict, PyList, PyString, PyTuple, PyType};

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
    static CONSTANTS: PyOnceLock<Vec<Py<PyType>>> = PyOnceLock::new();
    let py = value.py();
    let constants = CONSTANTS.get_or_try_init(py, || py.import(VALUES)?.getattr("CONSTANTS")?.extract())?;
    Search { constants, depth: DEEPEST }.is_private(value, 1)
}

#[derive(Clone, Copy)]
struct Search<'a> {
    /// The types whose instances cannot change.
    constants: &'a [Py<PyType>],
    depth: u32,
}

impl Search<'_> {
    fn deeper(self) -> Option<Self> {
        self.depth.checked_sub(1).map(|depth| Self { depth, ..self })
    }

    /// `references` is how many the caller accounts for.
    fn is_private(self, value: &Bound<'_, PyAny>, references: isize) -> PyResult<bool> {
        static MEMBERS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        if self.is_constant(value) {
            return Ok(true);
        }
        // SAFETY: the object is alive.
        let count = unsafe { ffi::Py_REFCNT(value.as_ptr()) };
        let Some(within) = self.deeper().filter(|_| count == references) else { return Ok(false) };
        if let Ok(array) = value.cast_exact::<PyUntypedArray>() {
            return Ok(owns_its_elements(array) && array.is_contiguous() && !array.dtype().has_object());
        }
        if let Ok(list) = value.cast_exact::<PyList>() {
            return Ok(within.finds_only_constants(list) || within.are_private(list.iter().map(Ok))?);
        }
        if let Ok(tuple) = value.cast_exact::<PyTuple>() {
            return within.are_private(tuple.iter().map(Ok));
        }
        if let Ok(dict) = value.cast_exact::<PyDict>() {
            let members = dict.iter().flat_map(|(key, item)| [Ok(key), Ok(item)]);
            return Ok(within.finds_only_constants(dict) || within.are_private(members)?);
        }
        match MEMBERS.import(value.py(), VALUES, "members")?.call1((value.get_type(),))?.cast::<PyTuple>() {
            Ok(names) => within.are_private(names.iter().map(|name| value.getattr(name.cast::<PyString>()?))),
            Err(_) => Ok(false),
        }
    }

    fn are_private<'py>(self, members: impl Iterator<Item = PyResult<Bound<'py, PyAny>>>) -> PyResult<bool> {
        for member in members {
            // One reference is its owner's, and one is this.
            if !self.is_private(&member?, 2)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    #[inline]
    fn is_constant(self, value: &Bound<'_, PyAny>) -> bool {
        self.constants.iter().any(|kind| kind.as_ptr() == value.get_type_ptr().cast())
            || value.is_exact_instance_of::<PyTuple>()
                && self.deeper().is_some_and(|within| within.finds_only_constants(value))
    }

    /// Goes through a list, a tuple or a dict as the collector does. An iterator would make four calls for each element.
    fn finds_only_constants(mut self, container: &Bound<'_, PyAny>) -> bool {
        unsafe extern "C" fn stop_unless_constant(member: *mut ffi::PyObject, search: *mut c_void) -> c_int {
            // SAFETY: the call below holds the GIL, and passes a live member and its own search.
            unsafe {
                let member = Borrowed::from_ptr(Python::assume_attached(), member);
                c_int::from(!(*search.cast::<Search<'_>>()).is_constant(&member))
            }
        }
        // SAFETY: the slot has that type. No Python code runs meanwhile, so the container stays as it is.
        unsafe {
            let slot = ffi::PyType_GetSlot(container.get_type_ptr(), ffi::Py_tp_traverse);
            std::mem::transmute::<*mut c_void, Option<ffi::traverseproc>>(slot)
                .is_some_and(|visit| visit(container.as_ptr(), stop_unless_constant, (&raw mut self).cast()) == 0)
        }
    }
}
