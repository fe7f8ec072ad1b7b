//! Finds how the solver's regions differ from those of the last cut.

use super::blocks::{self, Piece};
use super::by_stream::ByStream;
use super::contents::Contents;
use super::image::Stored;
use super::safe_point::Occasion;
use super::save::Region;
use super::{Commits, Fields, Save, region_name};
use crate::error::require;
use crate::{Error, Result};

/// A stream, and the pieces that it now consists of.
pub(super) type Change<'a> = (&'a str, Vec<Piece<'a>>);

impl Commits {
    /// Checks what a safe point names. A region that it does not keep depends from now on on where cuts fall.
    pub(super) fn note_kept(&mut self, save: &Save<'_>) -> Result<()> {
        if let Some(error) = &save.error {
            return Err(Error::Usage(format!("a value cannot be saved: {error}")));
        }
        for (index, (stream, region)) in save.regions.iter().enumerate() {
            let name = region_name(stream);
            let is_stored = self.regions.get(stream).is_some();
            require!(
                is_stored || !matches!(region, Region::Unchanged),
                "the last cut did not have the region {name:?}"
            );
            require!(save.regions[..index].iter().all(|one| one.0 != *stream), "the region {name:?} is saved twice");
            require!(
                !matches!(region, Region::Kept) || self.regions.get(stream).is_some_and(|stored| stored.is_settled),
                "the region {name:?} can be kept only if a commit wrote it and every safe point since has kept it; \
                 a safe point stores nothing unless a cut falls there"
            );
        }
        for (stream, stored) in &mut self.regions.0 {
            stored.is_settled &= save.regions.iter().any(|one| one.0 == *stream && matches!(one.1, Region::Kept));
        }
        Ok(())
    }

    /// Returns the regions as they will be stored, and how each differs from the last cut's.
    pub(super) fn compare<'s>(&self, save: &'s Save<'_>, occasion: Occasion) -> (ByStream<Stored>, Vec<Change<'s>>) {
        let (mut regions, mut changes) = (ByStream(Vec::new()), Vec::new());
        for (stream, region) in &save.regions {
            let (before, old_len) = (self.regions.get(stream), self.streams.length(stream));
            let (stored, pieces) = match region {
                Region::Streamed(..) => {
                    let contents = Contents::array_of::<u8>();
                    (
                        Some(Stored {
                            contents,
                            checksums: Vec::new(),
                            is_settled: false,
                            was_read: false,
                            seal: None,
                            fields: Fields::UNKNOWN,
                        }),
                        Vec::new(),
                    )
                }
                Region::Kept | Region::Unchanged => (before.cloned(), vec![(0..old_len, &[][..])]),
                Region::Given(contents, bytes) => {
                    let old_checksums = before.map_or(&[][..], |stored| &stored.checksums);
                    let (seal, touched) = save.seal_of(stream);
                    let (checksums, pieces) = match before.is_some_and(|stored| stored.holds(seal)) {
                        true => blocks::compare_within(old_checksums, old_len as usize, bytes, touched),
                        false => blocks::compare(old_checksums, old_len as usize, bytes),
                    };
                    let is_settled = occasion == Occasion::Awaited;
                    let (contents, fields) = (contents.clone(), save.fields_of(stream));
                    (Some(Stored { contents, checksums, is_settled, was_read: false, seal, fields }), pieces)
                }
            };
            regions.set(stream, stored);
            changes.push((stream.as_str(), pieces));
        }
        (regions, changes)
    }
}

#[test]
fn a_sealed_array_is_not_read_again() {
    use crate::memory::Seal;
    let (mut commits, first, second) =
        (Commits::new((0, 1), &crate::memory::Budget::unlimited(), None, None), Some(Seal::new()), Some(Seal::new()));
    // Each cut has other bytes, so it writes them if it reads them.
    let mut cut = |value: u8, seal| {
        let bytes = [value; 100];
        let save = Save::of(|save| _ = save.sealed("plan", &bytes, seal, 0..0));
        let (regions, changes) = commits.compare(&save, Occasion::Ordinary);
        commits.streams.set(changes[0].0, Some(100));
        commits.regions = regions;
        changes[0].1.iter().map(|(_, bytes)| bytes.len()).sum::<usize>()
    };
    let written = [cut(1, None), cut(2, first), cut(3, first), cut(4, second), cut(5, None), cut(6, None)];
    assert_eq!(written, [100, 100, 0, 100, 100, 100]);
}
