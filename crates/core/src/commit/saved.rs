//! Reading regions back, as what they were saved as.

use serde::de::DeserializeOwned;
use zerocopy::IntoBytes;

use super::by_stream::ByStream;
use super::contents::Contents;
use super::image::Stored;
use super::readable::{Reader, decode_value};
use super::{Commits, Fields, region_name};
use crate::error::require;
use crate::memory::{Buffer, Element};
use crate::{Error, Result};

/// The regions of a commit: [this rank's](crate::World::saved), or [an old rank's](crate::World::inherited) after a resize.
///
/// Read them before the first safe point. Later, only a region that [`Save::keep`](crate::Save::keep) would accept can
/// be read. Reading a region as another type than it was saved with is an error.
pub struct Saved<'w> {
    pub(super) commits: &'w mut Commits,
    pub(super) source: Source,
}

pub(super) enum Source {
    Own,
    OldRank {
        rank: u32,
        streams: ByStream<u64>,
        regions: ByStream<Stored>,
    },
    /// Every region is missing, as in a new job.
    Nothing,
}

impl Saved<'_> {
    /// Whether there is such a region, even an empty one.
    pub fn has(&mut self, name: &str) -> Result<bool> {
        Ok(self.find(name, &Contents::Untyped)?.is_some())
    }

    /// An array. It is empty in a new job, and an error if the commit has no such region.
    pub fn array<T: Element>(&mut self, name: &str) -> Result<Buffer<T>> {
        self.len::<T>(name)?;
        self.array_or_empty(name)
    }

    /// An array that the commit may lack.
    pub fn array_or_empty<T: Element>(&mut self, name: &str) -> Result<Buffer<T>> {
        let bytes = self.find_array::<T>(name)?.unwrap_or(0);
        let mut values = Buffer::zeroed(&self.commits.budget, elements::<T>(name, bytes)? as usize)?;
        self.read_stream(&self.commits.scoped_stream(name), 0, values.as_mut_bytes())?;
        Ok(values)
    }

    /// The elements that [`array`](Self::array) would give.
    pub fn len<T: Element>(&mut self, name: &str) -> Result<u64> {
        match self.find_array::<T>(name)? {
            Some(bytes) => elements::<T>(name, bytes),
            None if matches!(self.source, Source::Own) && !self.commits.is_resumed() => Ok(0),
            None => {
                let names: Vec<_> = self.regions().iter().map(|(stream, _)| region_name(stream)).collect();
                Err(Error::Usage(format!("the region {name:?} was never saved: the commit has {names:?}")))
            }
        }
    }

    /// Fills `into` from an array, starting at its element `first`.
    pub fn read_into<T: Element>(&mut self, name: &str, first: u64, into: &mut [T]) -> Result<()> {
        let (len, element_bytes) = (self.len::<T>(name)?, size_of::<T>() as u64);
        let is_within = first.saturating_add(into.len() as u64) <= len;
        require!(is_within, "the region {name:?} has only {} bytes", len * element_bytes);
        self.read_stream(&self.commits.scoped_stream(name), first * element_bytes, into.as_mut_bytes())
    }

    /// What [`Save::value`](crate::Save::value) stored, if anything.
    ///
    /// To catch a misspelt name, the first safe point fails if one value was missing here and another was left unread.
    pub fn value<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>> {
        let is_new = matches!(self.source, Source::Own) && !self.commits.is_resumed();
        let whole = format!("{}{name}", self.commits.scope);
        if is_new { Reader::of::<T>(&whole) } else { Reader::only_of::<T>(&whole) }.add_to(&mut self.commits.readers);
        let Some(bytes) = self.value_bytes(name, &Contents::value_of::<T>())? else { return Ok(None) };
        let misfit = |_| Error::Usage(format!("the region {name:?} holds another kind of value"));
        let (value, fields) = decode_value(&bytes).map_err(misfit)?;
        self.check_fields(name, fields).map(|()| Some(value))
    }

    /// Refuses a region that was saved with other fields.
    #[doc(hidden)]
    pub fn check_fields(&self, name: &str, fields: Fields) -> Result<()> {
        let own = self.commits.scoped_stream(name);
        let mut stored = self.regions().iter().filter(|(stream, _)| *stream == own);
        stored.try_for_each(|(_, stored)| stored.fields.check_are(fields, &format_args!("{name:?}")))
    }

    /// A value that is often missing, which is no sign of a misspelt name.
    pub fn optional_value<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>> {
        if self.has(name)? { self.value(name) } else { Ok(None) }
    }

    fn find_array<T: Element>(&mut self, name: &str) -> Result<Option<u64>> {
        let bytes = self.find(name, &Contents::array_of::<T>())?;
        self.check_fields(name, Fields::of_element::<T>()).map(|()| bytes)
    }

    fn value_bytes(&mut self, name: &str, wanted: &Contents) -> Result<Option<Buffer<u8>>> {
        let Some(len) = self.find(name, wanted)? else {
            if matches!(self.source, Source::Own) {
                self.commits.missing_value = Some(name.to_owned());
            }
            return Ok(None);
        };
        let mut bytes = Buffer::zeroed(&self.commits.budget, len as usize)?;
        self.read_stream(&self.commits.scoped_stream(name), 0, &mut bytes)?;
        Ok(Some(bytes))
    }

    fn regions(&self) -> &[(String, Stored)] {
        match &self.source {
            Source::Own => &self.commits.regions.0,
            Source::OldRank { regions, .. } => &regions.0,
            Source::Nothing => &[],
        }
    }

    /// The length in bytes of a region, once it is known that it may be read.
    fn find(&mut self, name: &str, wanted: &Contents) -> Result<Option<u64>> {
        let (stream, commits) = (self.commits.scoped_stream(name), &mut *self.commits);
        if commits.inherited.is_some() {
            let asked = match self.source {
                Source::OldRank { .. } => &mut commits.asked_of_old_ranks,
                Source::Own | Source::Nothing => &mut commits.asked_in_vain,
            };
            asked.extend(asked.iter().all(|other| other != name).then(|| name.to_owned()));
        }
        let (stored, streams) = match &mut self.source {
            Source::Own => (commits.regions.get_mut(&stream), &commits.streams),
            Source::OldRank { streams, regions, .. } => (regions.get_mut(&stream), &*streams),
            Source::Nothing => return Ok(None),
        };
        require!(
            !commits.is_under_way || stored.as_ref().is_some_and(|stored| stored.is_settled),
            "the region {name:?} holds what it did wherever the last cut fell; restore it before the first safe point"
        );
        let Some(stored) = stored else { return Ok(None) };
        let gains_sign = || (&stored.contents, wanted) == (&Contents::array_of::<u8>(), &Contents::array_of::<i8>());
        let fits = stored.contents.can_be_read_as(wanted) || (commits.has_bytes_without_sign && gains_sign());
        require!(fits, "the region {name:?} is {}, not {wanted}", stored.contents);
        stored.was_read = true;
        Ok(Some(streams.length(&stream)))
    }

    /// All of one of the library's own streams.
    pub(super) fn whole_stream(&mut self, stream: &str, purpose: &'static str) -> Result<Buffer<u8>> {
        let mut bytes = Buffer::named(&self.commits.budget, purpose);
        bytes.set_len(self.stream_len(stream) as usize)?;
        self.read_stream(stream, 0, &mut bytes)?;
        Ok(bytes)
    }

    pub(super) fn stream_len(&self, stream: &str) -> u64 {
        match &self.source {
            Source::Own => self.commits.streams.length(stream),
            Source::OldRank { streams, .. } => streams.length(stream),
            Source::Nothing => 0,
        }
    }

    pub(crate) fn read_stream(&mut self, stream: &str, from: u64, into: &mut [u8]) -> Result<()> {
        let old_rank = if let Source::OldRank { rank, .. } = self.source { Some(rank) } else { None };
        let (names, name) = (&mut self.commits.inherited_names, region_name(stream));
        if old_rank.is_some() && name != stream && !into.is_empty() && names.iter().all(|read| read != name) {
            names.push(name.to_owned());
        }
        self.commits.agent.as_ref().map_or(Ok(()), |agent| agent.read(old_rank, stream, from, into))
    }
}

fn elements<T>(name: &str, bytes: u64) -> Result<u64> {
    let element_bytes = size_of::<T>() as u64;
    require!(bytes.is_multiple_of(element_bytes), "the {bytes} bytes of the region {name:?} are not whole elements");
    Ok(bytes / element_bytes)
}
