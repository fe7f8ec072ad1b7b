//! The world's own part of an image, and its formats.

use serde::{Deserialize, Serialize};

use super::by_stream::ByStream;
use super::contents::Contents;
use super::result::KeyedLines;
use super::{Fields, LAYERS_STREAM};
use crate::hops::Routing;
use crate::layer::{Handles, Incomplete};
use crate::layers::Whereabouts;
use crate::memory::Seal;
use crate::round::DirectShifts;
use crate::{Error, Result};

/// The version of an image, of layer records and of the journal.
const FORMAT_VERSION: u32 = 7;

/// From this one on, formats differ only in the [`Routing`] of their journals, and in what ends an image.
const TYPED_VERSION: u32 = 3;

/// It has regions without types or checksums, and nothing after them.
const UNTYPED_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
pub(super) struct Counters {
    pub round: u64,
    pub radix: u32,
    pub direct_shifts: DirectShifts,
    pub handles: Handles,
}

/// What a rank knows of a region that it has stored.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Stored {
    pub contents: Contents,
    pub checksums: Vec<u64>,
    /// A call of `commit` wrote it and every safe point since has kept it, so it is the same wherever cuts fell.
    pub is_settled: bool,
    #[serde(skip)]
    pub was_read: bool,
    #[serde(skip)]
    pub seal: Option<Seal>,
    /// An image holds these in its [`Tail`].
    #[serde(skip)]
    pub fields: Fields,
}

impl Stored {
    /// Whether it holds the array with this seal.
    pub fn holds(&self, seal: Option<Seal>) -> bool {
        seal.is_some() && seal == self.seal
    }
}

pub(super) struct WorldImage {
    pub counters: Counters,
    pub regions: ByStream<Stored>,
    pub incomplete_layers: Vec<Incomplete>,
    pub routing: Routing,
    pub keyed_lines: KeyedLines,
    pub layers: Whereabouts,
    /// It comes last, and images of 0.3.0 and earlier lack it.
    pub written: Vec<hashferry_control::WrittenFile>,
}

/// The end of an image, but for its [`KeyedLines`] and the place of its layers. Those of `29a4b4a2` and earlier lack all
/// three, and those of `6feeafd2` the last two.
#[derive(Default, Serialize, Deserialize)]
struct Tail {
    /// `6feeafd2` kept a guess here of which lines of the result a solver might repeat.
    _unused: Option<u64>,
    /// For each region.
    fields: Vec<Fields>,
}

impl WorldImage {
    pub fn encode(&self) -> Vec<u8> {
        let fields = self.regions.0.iter().map(|(_, stored)| stored.fields).collect();
        let tail = Tail { _unused: None, fields };
        let parts = (
            FORMAT_VERSION,
            &self.counters,
            &self.regions,
            &self.incomplete_layers,
            tail,
            &self.keyed_lines,
            &self.layers,
            &self.written,
        );
        postcard::to_stdvec(&parts).expect("plain numbers serialise")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let malformed = |error: postcard::Error| Error::Malformed(format!("the commit does not decode: {error}"));
        let (version, rest) = postcard::take_from_bytes(bytes).map_err(malformed)?;
        let ((counters, mut regions, incomplete_layers), tail) = match version {
            TYPED_VERSION..=FORMAT_VERSION => postcard::take_from_bytes(rest).map_err(malformed)?,
            UNTYPED_VERSION => {
                let (counters, regions): (_, Vec<_>) = postcard::from_bytes(rest).map_err(malformed)?;
                ((counters, ByStream(regions.into_iter().map(untyped).collect()), Vec::new()), &[][..])
            }
            _ => {
                let formats = format!("formats {UNTYPED_VERSION} to {FORMAT_VERSION}");
                return Err(Error::Input(format!("the commit has format {version}; this build reads {formats}")));
            }
        };
        let routing = match version {
            ..=3 => Routing::Format3,
            4 => Routing::Format4,
            5 => Routing::Format5,
            _ => Routing::Current,
        };
        let (Tail { fields, .. }, rest) = take_if_there(tail).map_err(malformed)?;
        let (keyed_lines, rest) = take_if_there(rest).map_err(malformed)?;
        let (layers, rest) = match version {
            ..=6 => (Whereabouts { stream: LAYERS_STREAM.into(), start: 0 }, &[][..]),
            _ => postcard::take_from_bytes(rest).map_err(malformed)?,
        };
        let (written, _) = take_if_there(rest).map_err(malformed)?;
        regions.0.iter_mut().zip(fields).for_each(|((_, stored), fields)| stored.fields = fields);
        Ok(Self { counters, regions, incomplete_layers, routing, keyed_lines, layers, written })
    }
}

fn take_if_there<'b, T: Default + Deserialize<'b>>(bytes: &'b [u8]) -> postcard::Result<(T, &'b [u8])> {
    if bytes.is_empty() { Ok((T::default(), bytes)) } else { postcard::take_from_bytes(bytes) }
}

/// Without checksums, the region is written whole at the next cut.
fn untyped((stream, _sample, depends_on_timing): (String, u64, bool)) -> (String, Stored) {
    let (contents, is_settled, fields) = (Contents::Untyped, !depends_on_timing, Fields::UNKNOWN);
    (stream, Stored { contents, checksums: Vec::new(), is_settled, was_read: false, seal: None, fields })
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(5),
        cases: 4000,
        ..Default::default()
    })]

    #[test]
    fn any_bytes_are_refused_or_decode_to_an_image_that_survives_encoding(
        version in 1u8..8,
        rest in proptest::collection::vec(proptest::prop_oneof![8 => 0u8..3, 1 => 0u8..=255], 0..60),
    ) {
        if let Ok(image) = WorldImage::decode(&[&[version], &rest[..]].concat()) {
            assert_eq!(WorldImage::decode(&image.encode()).unwrap().encode(), image.encode());
        }
    }
}
