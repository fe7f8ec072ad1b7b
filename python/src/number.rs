//! The dtypes that native code can do arithmetic on.

use hashferry::Value;
use numpy::{PyArrayDescr, PyArrayDescrMethods};
use pyo3::prelude::*;
use pyo3::types::{PyFloat, PyInt};

/// A float that was no complex number. numpy's would drop their imaginary parts.
#[derive(Clone, Copy)]
pub struct Real(pub f64);

impl FromPyObject<'_, '_> for Real {
    type Error = PyErr;

    fn extract(number: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        if number.is_instance_of::<PyFloat>() || number.is_instance_of::<PyInt>() {
            return number.extract().map(Self);
        }
        number.py().import(crate::array::CASTS)?.call_method1("real", (number,))?.extract().map(Self)
    }
}

pub fn reals(numbers: Vec<Real>) -> Vec<f64> {
    numbers.into_iter().map(|Real(number)| number).collect()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    U8,
    U16,
    U32,
    U64,
    I8,
    I16,
    I32,
    I64,
    F32,
    F64,
    C64,
    C128,
}

impl Kind {
    pub fn of(dtype: &Bound<'_, PyArrayDescr>) -> Option<Self> {
        Some(match (dtype.kind(), dtype.itemsize()) {
            _ if dtype.is_native_byteorder() == Some(false) => return None,
            (b'u', 1) => Self::U8,
            (b'u', 2) => Self::U16,
            (b'u', 4) => Self::U32,
            (b'u', 8) => Self::U64,
            (b'i', 1) => Self::I8,
            (b'i', 2) => Self::I16,
            (b'i', 4) => Self::I32,
            (b'i', 8) => Self::I64,
            (b'f', 4) => Self::F32,
            (b'f', 8) => Self::F64,
            (b'c', 8) => Self::C64,
            (b'c', 16) => Self::C128,
            _ => return None,
        })
    }
}

/// Evaluates an expression with a name bound to the Rust type of a [`Kind`].
macro_rules! with_number {
    ($kind:expr, $name:ident => $body:expr) => {
        with_number!($kind, $name => $body; U8 u8, U16 u16, U32 u32, U64 u64, I8 i8, I16 i16, I32 i32, I64 i64,
                     F32 f32, F64 f64, C64 [f32; 2], C128 [f64; 2])
    };
    ($kind:expr, $name:ident => $body:expr; $($variant:ident $number:ty),+) => {
        match $kind {$(
            $crate::number::Kind::$variant => {
                type $name = $number;
                $body
            }
        )+}
    };
}
pub(crate) use with_number;

/// Integers wrap, as numpy's do. A complex number is its two parts, and compares by the real one first.
pub trait Number: Value + PartialOrd + Send + Sync {
    fn times(self, factor: Self) -> Self;

    fn index(self) -> Option<u32> {
        None
    }
}

macro_rules! integers {
    ($($number:ty),+) => {$(
        impl Number for $number {
            fn times(self, factor: Self) -> Self {
                self.wrapping_mul(factor)
            }

            fn index(self) -> Option<u32> {
                i128::from(self).try_into().ok()
            }
        }
    )+};
}

macro_rules! floats {
    ($($number:ty),+) => {$(
        impl Number for $number {
            fn times(self, factor: Self) -> Self {
                self * factor
            }
        }

        impl Number for [$number; 2] {
            fn times(self, [real, imaginary]: Self) -> Self {
                [self[0] * real - self[1] * imaginary, self[0] * imaginary + self[1] * real]
            }
        }
    )+};
}

integers!(u8, u16, u32, u64, i8, i16, i32, i64);
floats!(f32, f64);
