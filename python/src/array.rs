//! Numpy arrays as slices, and the library's buffers as numpy arrays. Neither way copies.
//!
//! As with numpy's own functions, the caller must not resize or write to an array while another thread's call uses it.
#![allow(unsafe_code)]

use std::any::Any;
use std::borrow::Cow;
use std::ffi::c_int;
use std::{ptr, slice};

use hashferry::{Buffer, Plain};
use numpy::npyffi::{
    self, NPY_ARRAY_OWNDATA, NPY_ARRAY_WRITEABLE, NpyTypes, PY_ARRAY_API, PyArrayObject_fields, npy_intp,
};
use numpy::{Element, PyArrayDescr, PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use zerocopy::{FromBytes, IntoBytes};

use crate::error::ensure;
use crate::number::{Kind, Number, with_number};

pub const CASTS: &str = "hashferry._casts";

/// An argument that has been checked, and can be used without the GIL. Its first axis counts rows.
pub struct Array {
    /// The argument's name, for messages.
    pub name: &'static str,
    pub rows: usize,
    /// The elements of one row.
    pub width: usize,
    object: Py<PyUntypedArray>,
    address: usize,
    element_bytes: usize,
    is_writable: bool,
}

impl Array {
    pub fn new(name: &'static str, object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let Ok(array) = object.cast::<PyUntypedArray>() else {
            return Err(PyTypeError::new_err(format!(
                "{name} must be a numpy array, not {}",
                object.get_type().name()?
            )));
        };
        check_has_no_mask(name, object)?;
        let dtype = array.dtype();
        ensure!(!dtype.has_object(), PyTypeError, "{name} has dtype {dtype}, whose elements are not plain data");
        let Some((&rows, row_shape)) = array.shape().split_first() else {
            return Err(PyValueError::new_err(format!("{name} must have at least one axis")));
        };
        let (width, element_bytes) = (row_shape.iter().product(), dtype.itemsize());
        ensure!(width * element_bytes > 0, PyValueError, "the rows of {name} hold no bytes");
        ensure!(
            array.is_c_contiguous() && array.is_aligned(),
            PyValueError,
            "{name} must be C-contiguous and aligned, as its .copy() is"
        );
        // SAFETY: the object is a live array.
        let PyArrayObject_fields { data, flags, .. } =
            unsafe { &*npyffi::_PyArray_GET_ITEM_DATA(array.as_array_ptr()) };
        let (address, is_writable) = (data.expose_provenance(), flags & NPY_ARRAY_WRITEABLE != 0);
        Ok(Self { name, rows, width, object: array.clone().unbind(), address, element_bytes, is_writable })
    }

    /// For rows that are hashed or compared as bytes. A dtype with bytes that hold no data is copied, with zeros there.
    pub fn without_gaps(name: &'static str, object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let (array, py) = (Self::new(name, object)?, object.py());
        if array.kind(py).is_some() {
            return Ok(array);
        }
        Self::new(name, &py.import("hashferry._gaps")?.call_method1("zero_gaps", (object,))?)
    }

    pub fn writable(name: &'static str, object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let array = Self::new(name, object)?;
        ensure!(array.is_writable, PyValueError, "{name} is read-only");
        Ok(array)
    }

    /// One `uint32` hash a row.
    pub fn hashes(object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let (array, py) = (Self::new("hashes", object)?, object.py());
        ensure!(array.kind(py) == Some(Kind::U32), PyTypeError, "hashes must be uint32, not {}", array.dtype(py));
        array.check_flat(py)?;
        Ok(array)
    }

    /// One `bool` a row.
    pub fn flags(name: &'static str, object: &Bound<'_, PyAny>) -> PyResult<Self> {
        let (array, py) = (Self::new(name, object)?, object.py());
        let dtype = array.dtype(py);
        ensure!(dtype.eq(numpy::dtype::<bool>(py))?, PyTypeError, "{name} must be bool, not {dtype}");
        array.check_flat(py)?;
        Ok(array)
    }

    /// One key of 64-bit words a row.
    pub fn keys(object: &Bound<'_, PyAny>, words: usize) -> PyResult<Self> {
        let (array, py) = (Self::new("keys", object)?, object.py());
        let is_words = matches!(array.kind(py), Some(Kind::U64 | Kind::I64));
        ensure!(is_words, PyTypeError, "keys must be uint64 or int64, not {}", array.dtype(py));
        ensure!(array.width == words, PyValueError, "each key must have {words} words, not {}", array.width);
        Ok(array)
    }

    pub fn dtype<'py>(&self, py: Python<'py>) -> Bound<'py, PyArrayDescr> {
        self.object.bind(py).dtype()
    }

    pub fn kind(&self, py: Python<'_>) -> Option<Kind> {
        Kind::of(&self.dtype(py))
    }

    /// The kind of number, for values that may have to be added.
    pub fn number(&self, py: Python<'_>) -> PyResult<Kind> {
        self.kind(py).ok_or_else(|| {
            let needed = "integers, float32, float64, complex64 or complex128, in native byte order";
            PyTypeError::new_err(format!("{} must hold {needed}, not {}", self.name, self.dtype(py)))
        })
    }

    /// The [`long_axes`] from `first` on.
    pub fn axes(&self, py: Python<'_>, first: usize) -> Vec<usize> {
        long_axes(&self.object.bind(py).shape()[first..])
    }

    pub fn row_bytes(&self) -> usize {
        self.width * self.element_bytes
    }

    pub fn check_flat(&self, py: Python<'_>) -> PyResult<()> {
        let axes = self.object.bind(py).ndim();
        ensure!(axes == 1, PyValueError, "{} must have one axis, not {axes}", self.name);
        Ok(())
    }

    pub fn check_rows(&self, rows: usize, each: &str) -> PyResult<()> {
        let Self { name, rows: given, .. } = self;
        ensure!(*given == rows, PyValueError, "{name} has {given} rows, but needs {rows}: one for each {each}");
        Ok(())
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        let end = |array: &Self| array.address + array.rows * array.row_bytes();
        self.address.max(other.address) < end(self).min(end(other))
    }

    /// The contents, as bytes or as the array's own kind of number.
    pub fn elements<T: Plain>(&self) -> &[T] {
        if self.rows == 0 {
            return &[];
        }
        let start = ptr::with_exposed_provenance::<u8>(self.address);
        // SAFETY: `object` keeps these contiguous bytes alive.
        let bytes = unsafe { slice::from_raw_parts(start, self.rows * self.row_bytes()) };
        <[T]>::ref_from_bytes(bytes).expect("the dtype was checked")
    }

    /// Two arguments may be one array, so callers hold no slice of another argument that [`overlaps`](Self::overlaps).
    pub fn elements_mut<T: Plain>(&mut self) -> &mut [T] {
        assert!(self.is_writable);
        if self.rows == 0 {
            return &mut [];
        }
        let start = ptr::with_exposed_provenance_mut::<u8>(self.address);
        // SAFETY: as in `elements`, and numpy allows writes.
        let bytes = unsafe { slice::from_raw_parts_mut(start, self.rows * self.row_bytes()) };
        <[T]>::mut_from_bytes(bytes).expect("the dtype was checked")
    }

    /// Slots or tags. Other integers than `uint32` are converted, since numpy's own indices are `int64`.
    pub fn indices(&self, py: Python<'_>) -> PyResult<Cow<'_, [u32]>> {
        self.check_flat(py)?;
        let kind = self.kind(py).filter(|_| matches!(self.dtype(py).kind(), b'i' | b'u'));
        let Some(kind) = kind else {
            return Err(PyTypeError::new_err(format!("{} must hold integers, not {}", self.name, self.dtype(py))));
        };
        if kind == Kind::U32 {
            return Ok(self.elements().into());
        }
        let indices: Option<Vec<u32>> =
            with_number!(kind, V => self.elements::<V>().iter().map(|&index| Number::index(index)).collect());
        indices
            .map(Cow::Owned)
            .ok_or_else(|| PyValueError::new_err(format!("{} must be from 0 to 2**32 - 1", self.name)))
    }

    /// A buffer as an array with rows like this one's.
    pub fn like<'py, T: Plain + Send + Sync>(&self, py: Python<'py>, buffer: Buffer<T>) -> PyResult<Bound<'py, PyAny>> {
        let mut shape = self.object.bind(py).shape().to_vec();
        shape[0] = buffer.as_bytes().len() / self.row_bytes();
        wrap(buffer, self.dtype(py), &shape)
    }
}

/// Whether it is no view, and may be written.
pub fn owns_its_elements(array: &Bound<'_, PyUntypedArray>) -> bool {
    // SAFETY: the object is a live array.
    let flags = unsafe { (*npyffi::_PyArray_GET_ITEM_DATA(array.as_array_ptr())).flags };
    flags & NPY_ARRAY_OWNDATA != 0 && flags & NPY_ARRAY_WRITEABLE != 0
}

/// What ranks must agree on in a shape. An axis of length 1 changes no element's place.
pub fn long_axes(shape: &[usize]) -> Vec<usize> {
    if shape.contains(&0) { Vec::new() } else { shape.iter().copied().filter(|&length| length > 1).collect() }
}

/// Keeps an array's memory, and its charge to the budget, for as long as the array lives.
#[pyclass(frozen, module = "hashferry._native")]
struct Memory {
    _buffer: Box<dyn Any + Send + Sync>,
}

pub fn flat<T: Plain + Element>(py: Python<'_>, buffer: Buffer<T>) -> PyResult<Bound<'_, PyAny>> {
    let shape = [buffer.len()];
    wrap(buffer, numpy::dtype::<T>(py), &shape)
}

pub fn wrap<'py, T: Plain + Send + Sync>(
    mut buffer: Buffer<T>,
    dtype: Bound<'py, PyArrayDescr>,
    shape: &[usize],
) -> PyResult<Bound<'py, PyAny>> {
    lend(buffer.as_mut_bytes(), Box::new(buffer), dtype, shape)
}

/// An array over bytes that stay where they are for as long as `keeper` lives.
pub fn lend<'py>(
    bytes: *mut [u8],
    keeper: Box<dyn Any + Send + Sync>,
    dtype: Bound<'py, PyArrayDescr>,
    shape: &[usize],
) -> PyResult<Bound<'py, PyAny>> {
    let py = dtype.py();
    ensure!(!dtype.has_object(), PyTypeError, "the elements of dtype {dtype} are not plain data");
    ensure!(
        dtype.itemsize() > 0 && size_bytes(&dtype, shape) == bytes.len(),
        PyValueError,
        "{} bytes are no array of dtype {dtype} and shape {shape:?}",
        bytes.len()
    );
    let memory = Bound::new(py, Memory { _buffer: keeper })?;
    let mut axes: Vec<npy_intp> = shape.iter().map(|&length| length as npy_intp).collect();
    // SAFETY: the pages match the shape, hold no objects, and stay where they are until the array's base is dropped.
    // Both calls take over the reference that they are given.
    unsafe {
        let array = PY_ARRAY_API.PyArray_NewFromDescr(
            py,
            npyffi::get_type_object(py, NpyTypes::PyArray_Type),
            dtype.into_dtype_ptr(),
            axes.len() as c_int,
            axes.as_mut_ptr(),
            ptr::null_mut(),
            bytes.cast(),
            NPY_ARRAY_WRITEABLE,
            ptr::null_mut(),
        );
        let array = Bound::from_owned_ptr_or_err(py, array)?;
        match PY_ARRAY_API.PyArray_SetBaseObject(py, array.as_ptr().cast(), memory.into_ptr()) {
            0 => Ok(array),
            _ => Err(PyErr::fetch(py)),
        }
    }
}

pub fn size_bytes(dtype: &Bound<'_, PyArrayDescr>, shape: &[usize]) -> usize {
    shape.iter().fold(dtype.itemsize(), |bytes, &length| bytes.saturating_mul(length))
}

/// An array of that dtype, unless more than rounding would be lost. With `wraps`, integers may wrap.
pub fn cast<'py>(
    name: &str,
    values: &Bound<'py, PyAny>,
    dtype: &Bound<'py, PyArrayDescr>,
    wraps: bool,
) -> PyResult<Bound<'py, PyAny>> {
    static CAST: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    if values.cast_exact::<PyUntypedArray>().is_ok_and(|array| array.dtype().is_equiv_to(dtype)) {
        return Ok(values.clone());
    }
    CAST.import(values.py(), CASTS, "cast")?.call1((name, values, dtype, wraps))
}

pub fn check_has_no_mask(name: &str, values: &Bound<'_, PyAny>) -> PyResult<()> {
    if values.get_type().is(values.py().get_type::<PyUntypedArray>()) || !values.is_instance_of::<PyUntypedArray>() {
        return Ok(());
    }
    values.py().import(CASTS)?.call_method1("check_has_no_mask", (name, values)).map(drop)
}
