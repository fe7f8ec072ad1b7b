//! The types that values can have.

use hashferry::Result;

use crate::limits::MAX_WIDTH_BYTES;
use crate::status::require;

/// The type of a value's elements. Integers wrap when they are added. A value is `width` elements, so a complex
/// number is `HF_F64` at width 2.
pub type hf_type = u32;

/// `double`.
pub const HF_F64: hf_type = 1;
/// `float`.
pub const HF_F32: hf_type = 2;
/// `uint64_t`.
pub const HF_U64: hf_type = 3;
/// `int64_t`.
pub const HF_I64: hf_type = 4;
/// `uint32_t`.
pub const HF_U32: hf_type = 5;
/// `int32_t`.
pub const HF_I32: hf_type = 6;
/// `uint8_t`, which also carries any struct that is never added. To save one, name it with `hf_name_type`.
pub const HF_U8: hf_type = 7;
/// `int8_t`.
pub const HF_I8: hf_type = 8;

/// Evaluates `$body` with `$V` standing for the element type.
macro_rules! with_type {
    ($type:expr, $V:ident => $body:expr) => {
        with_type!($type, $V => $body; HF_F64 f64, HF_F32 f32, HF_U64 u64, HF_I64 i64, HF_U32 u32, HF_I32 i32,
                   HF_U8 u8, HF_I8 i8)
    };
    ($type:expr, $V:ident => $body:expr; $($code:ident $number:ty),+) => {
        match $type {
            $($crate::value::$code => {
                type $V = $number;
                $body
            })+
            other => Err(hashferry::Error::Usage(format!("{other} is not an hf_type"))),
        }
    };
}
pub(crate) use with_type;

/// The elements of `count` values. It saturates, at a count that no array can have.
#[inline]
pub(crate) fn elements<V>(count: usize, width: usize) -> Result<usize> {
    let most = MAX_WIDTH_BYTES / size_of::<V>();
    require!((1..=most).contains(&width), "the width is {width}, but must be from 1 to {most}");
    Ok(count.saturating_mul(width))
}
