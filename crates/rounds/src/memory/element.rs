//! What a commit knows of the fields of an array's elements, whose bytes do not show them.

use std::marker::PhantomData;
use std::num::Wrapping;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Plain;

/// A [`Plain`] type that a commit can hold: a number, an array of such types, or a struct that is given to
/// [`element!`](crate::element).
#[diagnostic::on_unimplemented(
    message = "a commit cannot see the fields of `{Self}`, so it could not tell when they are edited",
    note = "list them, as in `hashferry::element!(Walker {{ place, weight }});`"
)]
pub trait Element: Plain {
    /// The name of the number that it consists of, if it does.
    #[doc(hidden)]
    const NUMBER: &'static str = "";

    /// A digest of the lengths of the arrays that it is nested of.
    #[doc(hidden)]
    const SHAPE: u64 = 0;

    /// A digest of its fields, or 0 if they are not compared.
    #[doc(hidden)]
    fn fields() -> u64;
}

/// Makes a struct an [`Element`](crate::Element), by listing all of its fields. A commit then notes their names, places
/// and types, and refuses to be read with others.
///
/// ```
/// # use hashferry_rounds as hashferry;
/// use zerocopy::{FromBytes, Immutable, IntoBytes};
///
/// #[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
/// #[repr(C)]
/// struct Walker {
///     place: [f64; 3],
///     weight: f64,
/// }
/// hashferry::element!(Walker { place, weight });
/// ```
///
/// To rename a field, give its old name, as in `Walker { place, mass as "weight" }`. Those of a tuple struct are `0`, `1`
/// and so on. Leaving one out does not compile.
#[macro_export]
macro_rules! element {
    ($type:ty { $($field:tt $(as $old:literal)?),* $(,)? }) => {
        impl $crate::Element for $type {
            fn fields() -> u64 {
                let _lists_all = |Self { $($field: _),* }: Self| ();
                $crate::memory::join_fields(&mut [$($crate::memory::field(
                    [$($old,)? stringify!($field)][0],
                    ::core::mem::offset_of!(Self, $field),
                    |whole: Self| whole.$field,
                )),*])
            }
        }
    };
}

/// Makes [`Element`](crate::Element)s of an engine's structs, whose fields are not compared. The engine must keep a version
/// of its own.
#[macro_export]
macro_rules! versioned_elements {
    ($($type:ty),+) => {$(
        impl $crate::Element for $type {
            fn fields() -> u64 {
                0
            }
        }
    )+};
}

/// The offset and the digest of one field. `_get` only tells its type.
pub fn field<W, F: Element>(name: &str, offset: usize, _get: fn(W) -> F) -> (usize, u64) {
    let digest = xxh3_64_with_seed(F::NUMBER.as_bytes(), F::fields() ^ F::SHAPE ^ size_of::<F>() as u64);
    (offset, xxh3_64_with_seed(name.as_bytes(), digest))
}

/// The order in which they were listed does not count.
pub fn join_fields(fields: &mut [(usize, u64)]) -> u64 {
    fields.sort_unstable();
    fields.iter().fold(0, |all, (_, digest)| xxh3_64_with_seed(&digest.to_le_bytes(), all)) | 1
}

macro_rules! numbers {
    ($($number:ty: $name:literal),+) => {$(
        impl Element for $number {
            const NUMBER: &'static str = $name;

            fn fields() -> u64 {
                0
            }
        }
    )+};
}

numbers! {
    u8: "u8", u16: "u16", u32: "u32", u64: "u64", u128: "u128", usize: "u64", f32: "f32",
    i8: "i8", i16: "i16", i32: "i32", i64: "i64", i128: "i128", isize: "i64", f64: "f64"
}

impl<T: Element, const N: usize> Element for [T; N] {
    const NUMBER: &'static str = T::NUMBER;
    const SHAPE: u64 = (T::SHAPE ^ N as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);

    fn fields() -> u64 {
        // The size of an array of arrays shows only the product of their lengths.
        if T::SHAPE == 0 { T::fields() } else { xxh3_64_with_seed(&Self::SHAPE.to_le_bytes(), T::fields()) | 1 }
    }
}

// A solver cannot give the standard library's types to `element!`.
impl<T: Element> Element for Wrapping<T> {
    const NUMBER: &'static str = T::NUMBER;

    fn fields() -> u64 {
        T::fields()
    }
}

impl<T: ?Sized + 'static> Element for PhantomData<T> {
    fn fields() -> u64 {
        0
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::{FromBytes, Immutable, IntoBytes};

    use super::*;

    macro_rules! fields_of {
        ({ $($field:ident: $type:ty),+ } $listed:tt) => {{
            #[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
            #[repr(C)]
            struct Walker { $($field: $type),+ }
            element!(Walker $listed);
            Walker::fields()
        }};
    }

    #[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
    #[repr(C)]
    struct Wrapped<T>(T);
    element!(Wrapped<f64> { 0 });
    element!(Wrapped<u64> { 0 });

    #[test]
    fn an_edit_changes_the_digest_exactly_if_it_changes_what_the_bytes_mean() {
        let old = fields_of!({ low: f64, high: f64 } { low, high });
        assert_eq!(old, fields_of!({ low: f64, high: f64 } { high, low }));
        assert_eq!(old, fields_of!({ least: f64, high: f64 } { least as "low", high }));
        let mut edited = [
            old,
            fields_of!({ high: f64, low: f64 } { low, high }),
            fields_of!({ low: u64, high: f64 } { low, high }),
            fields_of!({ low: [f32; 2], high: f64 } { low, high }),
            fields_of!({ mass: f64, high: f64 } { mass, high }),
            fields_of!({ low: Wrapped<f64>, high: f64 } { low, high }),
            fields_of!({ low: Wrapped<u64>, high: f64 } { low, high }),
            fields_of!({ low: [[f64; 2]; 3], high: f64 } { low, high }),
            fields_of!({ low: [[f64; 3]; 2], high: f64 } { low, high }),
            fields_of!({ low: Wrapping<i64>, high: f64, unit: PhantomData<str> } { low, high, unit }),
            <[[f64; 2]; 3]>::fields(),
            <[[f64; 3]; 2]>::fields(),
            fields_of!({ low: [f64; 40], high: [f64; 50] } { low, high }),
            fields_of!({ low: [f64; 50], high: [f64; 40] } { low, high }),
        ];
        edited.sort_unstable();
        assert!(edited.is_sorted_by(|one, next| one < next), "{edited:?}");
    }
}
