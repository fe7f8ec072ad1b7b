//! Tapes: the solver records its layers, and the library schedules and replays them.

use std::ffi::{c_int, c_void};

use hashferry::{Buffer, Result};

use crate::foreign::present;
use crate::status::returned;

/// The solver's index. It fills in the slot of each of `count` keys that lie back to back, as `hf_keys_insert` does.
pub type hf_resolve =
    Option<unsafe extern "C" fn(context: *mut c_void, count: usize, keys: *const u64, slots: *mut u32) -> c_int>;

type Resolve<'a> = &'a mut dyn FnMut(&[u64], &mut Buffer<u32>) -> Result<()>;

unsafe fn resolver(
    resolve: hf_resolve,
    context: *mut c_void,
    words: usize,
) -> Result<impl FnMut(&[u64], &mut Buffer<u32>) -> Result<()>> {
    let resolve = present(resolve, "resolve")?;
    Ok(move |keys: &[u64], slots: &mut Buffer<u32>| {
        let slots = slots.extend_by(keys.len() / words)?;
        returned(resolve(context, slots.len(), keys.as_ptr(), slots.as_mut_ptr()), "resolve")
    })
}

/// Evaluates `$body` with `$V` standing for a whole value. Signed integers wrap as unsigned ones do.
macro_rules! with_value {
    ($type:expr, $width:expr, $V:ident => $body:expr) => {
        with_value!($type, $width, $V => $body; HF_F64 1 f64, HF_F64 2 [f64; 2], HF_F64 4 [f64; 4], HF_F64 8 [f64; 8],
                    HF_F32 1 f32, HF_F32 2 [f32; 2], HF_U64|HF_I64 1 u64, HF_U32|HF_I32 1 u32)
    };
    ($type:expr, $width:expr, $V:ident => $body:expr; $($($code:ident)|+ $elements:literal $value:ty),+) => {
        match ($type, $width) {
            $(($($crate::value::$code)|+, $elements) => {
                type $V = $value;
                $body
            })+
            (code, width) => Err(hashferry::Error::Usage(format!("a tape has no values of type {code} and width {width}"))),
        }
    };
}

// The header lists functions in this order.
mod add;
mod pairs;

pub(crate) mod kernel_pairing;
