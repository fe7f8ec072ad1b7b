//! What a type takes the bytes of a value for. The encoding names no field, so an edited struct may read them as others.

use std::fmt::Display;

use postcard::de_flavors::Slice;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Element;
use crate::error::require;

/// A digest of the fields, variants, lengths and kinds of number that a type has asked for, as it read one value. The same
/// type and bytes always give the same. The names of types do not count, nor do variants that the value lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fields(u64);

/// In an even digest, these stand for the lengths of the arrays, tuples and structs. `6feeafd2` left those out, and its
/// digests are odd.
const LENGTH_BITS: u64 = u32::MAX as u64;

impl Fields {
    pub(crate) const UNKNOWN: Self = Self(0);

    /// Those that [`element!`](crate::element) has listed.
    pub(crate) fn of_element<T: Element>() -> Self {
        Self(T::fields())
    }

    /// For a binding, which has a digest of the definition of a type.
    pub fn of_definition(digest: u64) -> Self {
        Self(digest)
    }

    /// Reads a value that takes all the bytes.
    pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> postcard::Result<(T, Self)> {
        let mut tracer = Tracer { bytes: postcard::Deserializer::from_bytes(bytes), digest: 0, lengths: 0 };
        let value = T::deserialize(&mut tracer)?;
        match tracer.bytes.finalize()? {
            [] if tracer.lengths == 0 => Ok((value, Self(tracer.digest | 1))),
            [] => Ok((value, Self((tracer.digest & !LENGTH_BITS) | (tracer.lengths & LENGTH_BITS & !1)))),
            _ => Err(postcard::Error::DeserializeBadEncoding),
        }
    }

    /// Bytes that do not fit the type get a digest that no others have.
    pub(crate) fn of<T: DeserializeOwned>(bytes: &[u8]) -> Self {
        Self::decode::<T>(bytes).map_or(Self(2), |(_, fields)| fields)
    }

    pub(crate) fn check_are(self, wanted: Self, what: &dyn Display) -> crate::Result<()> {
        let lacks_only_lengths = self.0 & 1 == 1 && wanted.0 & 1 == 0 && (self.0 ^ wanted.0) & !LENGTH_BITS == 0;
        require!(
            self == wanted || lacks_only_lengths || self == Self::UNKNOWN || wanted == Self::UNKNOWN,
            "{what} was saved with other fields or variants than its type has now; give it the old ones again. To \
             rename one, see \"Editing a saved struct\" in docs/state.md"
        );
        Ok(())
    }
}

/// Postcard reads the numbers and strings. What holds them is read here, or it would pass the tracer by.
struct Tracer<'de> {
    bytes: postcard::Deserializer<'de, Slice<'de>>,
    digest: u64,
    lengths: u64,
}

impl<'de> Tracer<'de> {
    fn note(&mut self, word: &str) -> &mut Self {
        self.digest = xxh3_64_with_seed(word.as_bytes(), self.digest);
        self
    }

    fn counted_items(&mut self) -> postcard::Result<Items<'_, 'de>> {
        Ok(Items { left: usize::deserialize(&mut self.bytes)?, tracer: self })
    }
}

macro_rules! leaves {
    ($($method:ident: $kind:literal),+) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> postcard::Result<V::Value> {
            self.note($kind).bytes.$method(visitor)
        }
    )+};
}

type Names = &'static [&'static str];

impl<'de> Deserializer<'de> for &mut Tracer<'de> {
    type Error = postcard::Error;

    leaves! {
        deserialize_u8: "u8", deserialize_u16: "u16", deserialize_u32: "u32", deserialize_u64: "u64",
        deserialize_i8: "i8", deserialize_i16: "i16", deserialize_i32: "i32", deserialize_i64: "i64",
        deserialize_u128: "u128", deserialize_i128: "i128", deserialize_f32: "f32", deserialize_f64: "f64",
        deserialize_bool: "bool", deserialize_char: "char", deserialize_str: "str", deserialize_string: "str",
        deserialize_bytes: "bytes", deserialize_byte_buf: "bytes", deserialize_unit: "unit",
        deserialize_any: "", deserialize_identifier: "", deserialize_ignored_any: ""
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> postcard::Result<V::Value> {
        if bool::deserialize(&mut self.note("option").bytes)? { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> postcard::Result<V::Value> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &'static str, visitor: V) -> postcard::Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> postcard::Result<V::Value> {
        visitor.visit_seq(self.note("list").counted_items()?)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> postcard::Result<V::Value> {
        visitor.visit_map(self.note("map").counted_items()?)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, left: usize, visitor: V) -> postcard::Result<V::Value> {
        self.lengths = xxh3_64_with_seed(&(left as u64).to_le_bytes(), self.lengths ^ self.digest);
        visitor.visit_seq(Items { tracer: self, left })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        len: usize,
        visitor: V,
    ) -> postcard::Result<V::Value> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: Names,
        visitor: V,
    ) -> postcard::Result<V::Value> {
        fields.iter().fold(self, |tracer, field| tracer.note(field)).deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        names: Names,
        visitor: V,
    ) -> postcard::Result<V::Value> {
        visitor.visit_enum(Variants { tracer: self, names })
    }
}

struct Items<'a, 'de> {
    tracer: &'a mut Tracer<'de>,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = postcard::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> postcard::Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.tracer).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = postcard::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> postcard::Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> postcard::Result<S::Value> {
        seed.deserialize(&mut *self.tracer)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

struct Variants<'a, 'de> {
    tracer: &'a mut Tracer<'de>,
    names: Names,
}

impl<'a, 'de> de::EnumAccess<'de> for Variants<'a, 'de> {
    type Error = postcard::Error;
    type Variant = &'a mut Tracer<'de>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> postcard::Result<(S::Value, Self::Variant)> {
        let index = u32::deserialize(&mut self.tracer.bytes)?;
        let name = self.names.get(index as usize).unwrap_or(&"");
        Ok((seed.deserialize(index.into_deserializer())?, self.tracer.note(name)))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Tracer<'de> {
    type Error = postcard::Error;

    fn unit_variant(self) -> postcard::Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> postcard::Result<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> postcard::Result<V::Value> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> postcard::Result<V::Value> {
        self.deserialize_struct("", fields, visitor)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    macro_rules! types {
        ($($item:item)+) => {$(#[derive(Debug, PartialEq, Serialize, Deserialize)] $item)+};
    }

    types! {
        struct Unsigned(u64);
        struct Signed(i64);
        struct Bounds { low: f64, high: f64 }
        struct Renamed { #[serde(rename = "low")] least: f64, high: f64 }
        struct Tosses<Heads, Tails> { heads: Heads, tails: Tails }
        struct Swapped { high: f64, low: f64 }
        enum Phase { Warm, Cold }
        enum Longer { Warm, Cold, Pair(u8, i16), Named { of: Option<String> }, More(BTreeMap<u8, Vec<Longer>>) }
        enum Shifted { Hot, Warm, Cold }
    }

    fn comes_back_as<New: DeserializeOwned, Old: Serialize + DeserializeOwned>(value: Old) -> bool {
        let bytes = postcard::to_stdvec(&value).unwrap();
        Fields::of::<Old>(&bytes).check_are(Fields::of::<New>(&bytes), &"it").is_ok()
    }

    #[test]
    fn a_value_comes_back_only_with_the_fields_that_it_had() {
        assert!(!comes_back_as::<Signed, _>(Unsigned(7)));
        assert!(!comes_back_as::<Vec<Swapped>, _>(vec![Bounds { low: 0.0, high: 1.0 }]));
        assert!(!comes_back_as::<Option<Shifted>, _>(Some(Phase::Warm)));
        assert!(!comes_back_as::<f64, _>(Bounds { low: 0.0, high: 1.0 }));
        assert!(comes_back_as::<Renamed, _>(Bounds { low: 0.0, high: 1.0 }));
        assert!(comes_back_as::<Longer, _>(Phase::Cold));
    }

    #[test]
    fn nor_with_other_lengths() {
        assert!(!comes_back_as::<Tosses<[f64; 2], [f64; 1]>, _>(Tosses { heads: [0.0], tails: [1.0, 2.0] }));
        assert!(!comes_back_as::<[[f64; 2]; 3], _>([[0.0; 3]; 2]));
    }

    #[test]
    fn a_digest_without_lengths_still_holds() {
        let words = ["low", "high", "f64", "f64"];
        let released = Fields(words.iter().fold(0, |digest, word| xxh3_64_with_seed(word.as_bytes(), digest)) | 1);
        assert!(released.check_are(Fields::of::<Bounds>(&[0; 16]), &"it").is_ok());
        assert!(released.check_are(Fields::of::<Swapped>(&[0; 16]), &"it").is_err());
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(7), cases: 20_000, ..Default::default() })]

        #[test]
        fn any_bytes_are_read_as_postcard_reads_them(bytes in prop::collection::vec(prop_oneof![9 => 0u8..5, 1 => 0u8..=255], 0..30)) {
            type Value = (Vec<Longer>, Signed);
            match postcard::take_from_bytes::<Value>(&bytes) {
                Ok((value, rest)) => assert_eq!(Fields::decode::<Value>(&bytes[..bytes.len() - rest.len()]).unwrap().0, value),
                Err(_) => assert!(Fields::decode::<Value>(&bytes).is_err()),
            }
        }
    }
}
