//! What a solver hands over at a cut.

use std::borrow::Cow;
use std::ops::Range;

use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use super::contents::Contents;
use super::readable::Reader;
use super::{Commits, Fields};
use crate::Result;
use crate::agent::Writer;
use crate::memory::{Element, Seal};
use crate::shelf::Shelf;

/// The solver's state, as named regions. A region that a cut does not name is dropped.
#[derive(Default)]
pub struct Save<'a> {
    pub(super) regions: Vec<(String, Region<'a>)>,
    /// By stream, each with the bytes that may have changed under it.
    pub(super) seals: Vec<(String, Seal, Range<usize>)>,
    /// Those of them that may be only partly read.
    pub(super) lazy: Vec<(String, Seal)>,
    pub(super) shelves: Vec<&'a Shelf>,
    /// The name of each value's type, by stream.
    pub(super) value_types: Vec<(String, &'static str)>,
    pub(super) readers: Vec<Reader>,
    /// What those have found, and those of the elements of arrays, by stream.
    pub(super) fields: Vec<(String, Fields)>,
    pub(super) omits_layers: bool,
    pub(super) error: Option<postcard::Error>,
}

pub(super) enum Region<'a> {
    Given(Contents, Cow<'a, [u8]>),
    Kept,
    Unchanged,
    /// Its length, and what writes it.
    Streamed(usize, Producer<'a>),
}

pub(super) type Producer<'a> = Box<dyn Fn(Writer<'_>) -> Result<()> + Send + Sync + 'a>;

impl<'a> Save<'a> {
    /// An array, with the type of its elements. It may have changed anywhere, grown or shrunk: a cut compares the
    /// checksums of its blocks of 64 KiB with those of the last cut, and writes only the blocks that differ.
    pub fn rewrite<T: Element>(&mut self, name: &str, values: &'a [T]) -> &mut Self {
        self.note_fields(name, Fields::of_element::<T>());
        self.add(name, Region::Given(Contents::array_of::<T>(), values.as_bytes().into()))
    }

    /// For a binding, whose structs are saved as bytes. See [`Saved::check_fields`](crate::Saved::check_fields).
    #[doc(hidden)]
    pub fn note_fields(&mut self, name: &str, fields: Fields) {
        self.fields.extend((fields != Fields::UNKNOWN).then(|| (super::region_stream(name), fields)));
    }

    /// The same as [`rewrite`](Self::rewrite), which writes only the new part of an array that has only grown.
    pub fn append<T: Element>(&mut self, name: &str, values: &'a [T]) -> &mut Self {
        self.rewrite(name, values)
    }

    /// A small value, such as how far the solver has come.
    pub fn value<T: Serialize>(&mut self, name: &str, value: &T) -> &mut Self {
        // The leading byte keeps a value of no size from looking like a missing one.
        let bytes = postcard::to_extend(value, vec![0]).map_err(|error| self.error = Some(error)).unwrap_or_default();
        self.value_types.push((super::region_stream(name), std::any::type_name::<T>()));
        self.add(name, Region::Given(Contents::value_of::<T>(), bytes.into()))
    }

    /// A region that need not be in memory, since a [`commit`](crate::World::commit) wrote it and every safe point
    /// since has kept it. Any other would hold what it did wherever the last cut fell, and is refused.
    pub fn keep(&mut self, name: &str) -> &mut Self {
        self.add(name, Region::Kept)
    }

    /// So many bytes that need not lie in memory. `produce` hands them on in pieces, and is called only if a cut falls here.
    pub fn streamed(
        &mut self,
        name: &str,
        len: usize,
        produce: impl Fn(Writer<'_>) -> Result<()> + Send + Sync + 'a,
    ) -> &mut Self {
        self.add(name, Region::Streamed(len, Box::new(produce)))
    }

    /// Like [`keep`](Self::keep), for an engine that has learnt from a [`streamed`](Self::streamed) region where the cut fell.
    pub fn unchanged(&mut self, name: &str) -> &mut Self {
        self.add(name, Region::Unchanged)
    }

    /// Leaves the layers out of this commit, though they stay in memory. A job that resumes from it has none.
    ///
    /// It suits a last commit, which need only hold the results.
    pub fn omit_layers(&mut self) -> &mut Self {
        self.omits_layers = true;
        self
    }

    /// Like [`rewrite`](Self::rewrite). If the last cut stored the array under the same seal, only `touched` is read again.
    /// That must cover all elements that have changed since the seal was made.
    pub fn sealed<T: Element>(
        &mut self,
        name: &str,
        values: &'a [T],
        seal: Option<Seal>,
        touched: Range<usize>,
    ) -> &mut Self {
        let touched = touched.start * size_of::<T>()..touched.end * size_of::<T>();
        self.seals.extend(seal.map(|seal| (super::region_stream(name), seal, touched)));
        self.rewrite(name, values)
    }

    /// Puts `scope` before the names of all that `save` adds. Read those back [within](crate::engine::within) the same.
    pub fn within(&mut self, scope: &str, save: impl FnOnce(&mut Self)) -> &mut Self {
        let starts = [self.regions.len(), self.seals.len(), self.lazy.len(), self.value_types.len(), self.fields.len()];
        save(self);
        let streams = (self.regions[starts[0]..].iter_mut().map(|region| &mut region.0))
            .chain(self.seals[starts[1]..].iter_mut().map(|seal| &mut seal.0))
            .chain(self.lazy[starts[2]..].iter_mut().map(|lazy| &mut lazy.0))
            .chain(self.value_types[starts[3]..].iter_mut().map(|value| &mut value.0))
            .chain(self.fields[starts[4]..].iter_mut().map(|fields| &mut fields.0));
        streams.for_each(|stream| stream.insert_str(super::REGION_PREFIX.len(), scope));
        self
    }

    pub(super) fn seal_of(&self, stream: &str) -> (Option<Seal>, Range<usize>) {
        let found = self.seals.iter().find(|(sealed, ..)| sealed == stream);
        found.map_or((None, 0..0), |(_, seal, touched)| (Some(*seal), touched.clone()))
    }

    pub(crate) fn of(save: impl FnOnce(&mut Self)) -> Self {
        let mut regions = Self::default();
        save(&mut regions);
        regions
    }

    pub(crate) fn names(&self) -> Vec<String> {
        self.regions.iter().map(|(stream, _)| super::region_name(stream).to_owned()).collect()
    }

    /// The stream of each region that is given, and a hash of its bytes.
    pub(crate) fn digests(&self) -> impl Iterator<Item = (&str, u64)> {
        self.regions.iter().filter_map(|(stream, region)| match region {
            Region::Given(..) if stream.contains(super::shelves::STREAM_OF) => None,
            Region::Given(_, bytes) => Some((stream.as_str(), xxh3_64(bytes))),
            _ => None,
        })
    }

    pub(super) fn given_bytes(&self) -> usize {
        let len = |(_, region): &(_, Region<'_>)| match region {
            Region::Given(_, bytes) => bytes.len(),
            Region::Streamed(len, _) => *len,
            Region::Kept | Region::Unchanged => 0,
        };
        self.regions.iter().map(len).sum()
    }

    fn add(&mut self, name: &str, region: Region<'a>) -> &mut Self {
        self.regions.push((super::region_stream(name), region));
        self
    }
}

impl Commits {
    /// Says that the array with this seal is the region that was just restored, whole.
    pub fn seal_restored(&mut self, name: &str, seal: Seal) {
        let stream = self.scoped_stream(name);
        if let Some(stored) = self.regions.get_mut(&stream) {
            stored.seal = Some(seal);
        }
    }
}
