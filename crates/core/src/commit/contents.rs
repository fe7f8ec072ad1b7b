//! The type of a region, in a form that outlives the build that saved it.

use std::any::{TypeId, type_name};
use std::fmt;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::memory::Plain;

/// A byte of a region whose type only the caller knows. Saving or restoring these skips the check of types.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct Untyped(pub u8);
hashferry_rounds::versioned_elements!(Untyped);

const SCALARS: [&str; 15] =
    ["u8", "u16", "u32", "u64", "u128", "i8", "i16", "i32", "i64", "i128", "f32", "f64", "bool", "char", "str"];

/// Types that serialise as the slice or the value that they hold.
const WRAPPERS: [&str; 7] = ["Vec", "VecDeque", "Box", "Cow", "Rc", "Arc", "mut"];

/// What a region holds. Types are named without their modules, which a rebuild may change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Contents {
    Untyped,
    /// An array of `[f64; 2]` is one of `f64`. Elements that are not numbers have their size in the name.
    Array(String),
    /// See [`types_within`].
    Value(String),
}

impl Contents {
    pub fn array_of<T: Plain>() -> Self {
        if TypeId::of::<T>() == TypeId::of::<Untyped>() {
            Self::Untyped
        } else {
            Self::array(type_name::<T>(), size_of::<T>())
        }
    }

    pub fn value_of<T: ?Sized>() -> Self {
        Self::Value(types_within::<T>())
    }

    fn array(name: &str, element_bytes: usize) -> Self {
        match &words(name)[..] {
            [number] if SCALARS.contains(number) => Self::Array((*number).to_owned()),
            words => Self::Array(format!("{} ({element_bytes} bytes)", words.join(" "))),
        }
    }

    pub fn can_be_read_as(&self, wanted: &Self) -> bool {
        self == wanted || *self == Self::Untyped || *wanted == Self::Untyped
    }
}

/// The types that make up a serialised value, with `_` for each that is not a scalar.
pub(crate) fn types_within<T: ?Sized>() -> String {
    let mut words = words(type_name::<T>());
    words.retain(|word| !WRAPPERS.contains(word));
    words.iter_mut().filter(|word| !SCALARS.contains(word)).for_each(|word| *word = "_");
    words.join(", ")
}

/// The last segment of each path in a type's name.
fn words(name: &str) -> Vec<&str> {
    let paths = name.split(|letter: char| !(letter.is_alphanumeric() || matches!(letter, '_' | ':' | '\'')));
    let words = paths.filter_map(|path| path.rsplit(':').next()).filter(|word| word.starts_with(char::is_alphabetic));
    let plainly = |word| match word {
        "usize" => "u64",
        "isize" => "i64",
        "String" => "str",
        other => other,
    };
    words.map(plainly).collect()
}

impl fmt::Display for Contents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Untyped => write!(f, "bytes"),
            Self::Array(element) => write!(f, "an array of {element}"),
            Self::Value(parts) => write!(f, "a value of ({parts})"),
        }
    }
}

#[test]
fn types_agree_exactly_when_their_bytes_mean_the_same() {
    use crate::{Home, Layer};
    assert_eq!(Contents::array_of::<[[f64; 2]; 3]>(), Contents::array_of::<f64>());
    assert_ne!(Contents::array_of::<u64>(), Contents::array_of::<f64>());
    assert_ne!(Contents::array_of::<Home>(), Contents::array_of::<Layer>());
    assert_eq!(Contents::array_of::<Home>().to_string(), "an array of Home (8 bytes)");
    assert_eq!(Contents::value_of::<(&str, &[usize])>(), Contents::value_of::<(String, Vec<u64>)>());
    assert_ne!(Contents::value_of::<(Layer, i32)>(), Contents::value_of::<(Layer, u32)>());
    assert_ne!(Contents::value_of::<u64>(), Contents::array_of::<u64>());
}
