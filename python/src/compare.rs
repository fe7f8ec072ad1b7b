//! Comparing values between ranks.
//!
//! The pickles of equal values can differ: in the order of a set or a dict, in which pieces are one object, in the layout
//! of an array, and in the type of a number. So the digest is of the values themselves.

use std::collections::HashMap;

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyDict, PyFloat, PyFrozenSet, PyInt, PyList, PySet, PyString, PyTuple};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::pickle::VALUES;

/// Nothing deeper is compared. So a cycle ends, and in a way that does not depend on where it was entered.
const DEEPEST: u32 = 64;

enum Form {
    None,
    Number,
    LongInteger,
    Text,
    Bytes,
    Sequence,
    Set,
    Mapping,
}

pub fn digest(value: &Bound<'_, PyAny>) -> PyResult<u64> {
    Digests::default().of(value, DEEPEST)
}

fn join(first: u64, second: u64) -> u64 {
    xxh3_64_with_seed(&second.to_le_bytes(), first)
}

fn of_constant(value: &Bound<'_, PyAny>) -> PyResult<Option<u64>> {
    let hash = |form: Form, bytes: &[u8]| Ok(Some(xxh3_64_with_seed(bytes, form as u64)));
    if let Ok(number) = value.cast::<PyFloat>().map(|number| number.value()) {
        // The sum takes the sign from a zero.
        return hash(Form::Number, &if number.is_nan() { f64::NAN } else { number + 0.0 }.to_le_bytes());
    }
    if value.is_instance_of::<PyInt>() {
        return match value.extract::<f64>() {
            Ok(number) if value.eq(number)? => hash(Form::Number, &number.to_le_bytes()),
            _ => hash(Form::LongInteger, value.call_method1("__format__", ("x",))?.to_string().as_bytes()),
        };
    }
    match (value.cast::<PyString>(), value.cast::<PyBytes>()) {
        (Ok(text), _) => hash(Form::Text, text.to_string_lossy().as_bytes()),
        (_, Ok(bytes)) => hash(Form::Bytes, bytes.as_bytes()),
        _ if value.is_none() => hash(Form::None, &[]),
        _ => Ok(None),
    }
}

/// By address and depth. Each is kept with its object, so that no other takes that address.
#[derive(Default)]
struct Digests<'py>(HashMap<(usize, u32), (u64, Bound<'py, PyAny>)>);

impl<'py> Digests<'py> {
    fn of(&mut self, value: &Bound<'py, PyAny>, depth: u32) -> PyResult<u64> {
        let key = (value.as_ptr().addr(), depth);
        if let Some(digest) = of_constant(value)?.or_else(|| self.0.get(&key).map(|known| known.0)) {
            return Ok(digest);
        }
        let digest = if depth == 0 { 0 } else { self.of_members(value, depth - 1)? };
        self.0.insert(key, (digest, value.clone()));
        Ok(digest)
    }

    fn of_members(&mut self, value: &Bound<'py, PyAny>, depth: u32) -> PyResult<u64> {
        static COMPARED_AS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let mut of = |member: Bound<'py, PyAny>| self.of(&member, depth);
        if value.is_exact_instance_of::<PyList>() || value.is_exact_instance_of::<PyTuple>() {
            value.try_iter()?.try_fold(Form::Sequence as u64, |all, one| Ok(join(all, of(one?)?)))
        } else if value.is_instance_of::<PySet>() || value.is_instance_of::<PyFrozenSet>() {
            value.try_iter()?.try_fold(Form::Set as u64, |all, one| Ok(all.wrapping_add(join(0, of(one?)?))))
        } else if let Ok(dict) = value.cast_exact::<PyDict>() {
            let add = |all: u64, (key, item)| Ok(all.wrapping_add(join(of(key)?, of(item)?)));
            dict.iter().try_fold(Form::Mapping as u64, add)
        } else {
            of(COMPARED_AS.import(value.py(), VALUES, "compared_as")?.call1((value,))?)
        }
    }
}
