//! The parameters' values at one point.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use hashferry_core::Result;
use hashferry_core::engine::require;
use hashferry_packed::dealt::DEALT_NUMBERS;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};
use zerocopy::IntoBytes;

use super::Angle;
use super::limits::{STAGE_GATES, WHOLE_PARAMETERS};

/// A number for each parameter: any slice of them, or a place in a file that the ranks of a machine share.
#[derive(Clone, Debug)]
pub struct Point<'a>(Source<'a>);

#[derive(Clone, Debug)]
enum Source<'a> {
    Memory(Cow<'a, [f64]>),
    File { file: Arc<File>, start: u64, len: usize },
}

impl<'a, T: AsRef<[f64]> + ?Sized> From<&'a T> for Point<'a> {
    fn from(numbers: &'a T) -> Self {
        Self(Source::Memory(numbers.as_ref().into()))
    }
}

impl From<Vec<f64>> for Point<'_> {
    fn from(numbers: Vec<f64>) -> Self {
        Self(Source::Memory(numbers.into()))
    }
}

impl<'a> From<&'a Point<'_>> for Point<'a> {
    fn from(point: &'a Point<'_>) -> Self {
        point.in_memory().map_or_else(|| point.clone(), Self::from)
    }
}

impl Point<'_> {
    /// `len` little-endian numbers from the byte `start` on. They are read 64 at a time, so they take no memory.
    ///
    /// The file must stay as it is while the point is in use, as the [payload](hashferry_core::World::payload) does. A read that
    /// fails later is a panic.
    pub fn in_file(file: Arc<File>, start: u64, len: usize) -> Result<Self> {
        if len <= STAGE_GATES {
            let mut numbers = vec![0.0; len];
            file.read_exact_at(numbers.as_mut_bytes(), start)?;
            return Ok(numbers.into());
        }
        let end = start.saturating_add((len as u64).saturating_mul(8));
        require!(end <= file.metadata()?.len(), "a point of {len} numbers ends past the end of its file");
        Ok(Self(Source::File { file, start, len }))
    }

    /// How many numbers it has.
    #[inline]
    #[expect(clippy::len_without_is_empty, reason = "it is no collection")]
    pub fn len(&self) -> usize {
        match &self.0 {
            Source::Memory(numbers) => numbers.len(),
            Source::File { len, .. } => *len,
        }
    }

    /// Its numbers, unless they lie in a file.
    #[inline]
    pub fn in_memory(&self) -> Option<&[f64]> {
        if let Source::Memory(numbers) = &self.0 { Some(numbers) } else { None }
    }

    /// The same point, which borrows nothing.
    pub fn into_owned(self) -> Point<'static> {
        match self.0 {
            Source::Memory(numbers) => numbers.into_owned().into(),
            Source::File { file, start, len } => Point(Source::File { file, start, len }),
        }
    }

    /// The same point, in memory.
    pub fn loaded(&self) -> Point<'_> {
        self.in_memory().map_or_else(|| self.some(0, self.len()).into_owned().into(), Point::from)
    }

    /// What a rank holds for a build at this point. A solver that has it in memory is allowed a few more like it.
    pub fn room_bytes(&self) -> u64 {
        48 * self.in_memory().map_or(0, <[f64]>::len) as u64
    }

    /// What a pass takes for each point like it: the point if it is short, a reduction's scratch, and the gradient for a
    /// solver that has its points in memory.
    pub fn pass_bytes(&self) -> u64 {
        32 * self.in_memory().map_or(self.len().min(WHOLE_PARAMETERS), <[f64]>::len) as u64
    }

    /// Whether all its numbers are.
    pub fn is_finite(&self) -> bool {
        self.pieces().all(|piece| piece.iter().all(|number| number.is_finite()))
    }

    /// A hash of its bytes, wherever they lie.
    pub fn hash(&self, seed: u64) -> u64 {
        if self.len() <= DEALT_NUMBERS {
            return xxh3_64_with_seed(self.some(0, self.len()).as_bytes(), seed);
        }
        let mut hasher = Xxh3::with_seed(seed);
        self.pieces().for_each(|piece| hasher.update(piece.as_bytes()));
        hasher.digest()
    }

    /// Gives the θ or the rate of each of one stage's angles. Their parameters are mostly neighbours, so it keeps what it reads.
    pub fn radians(&self) -> impl Fn(Angle) -> f64 {
        let read = RefCell::new(BTreeMap::new());
        move |angle| match (angle.parameter(), self.in_memory()) {
            (Some((index, scale)), None) => {
                let (place, mut read) = (index % STAGE_GATES as u32, read.borrow_mut());
                let numbers =
                    read.entry(index - place).or_insert_with_key(|&first| self.some(first as usize, STAGE_GATES));
                scale * numbers[place as usize]
            }
            (_, numbers) => angle.at(numbers.unwrap_or_default()),
        }
    }

    fn pieces(&self) -> impl Iterator<Item = Cow<'_, [f64]>> {
        (0..self.len()).step_by(DEALT_NUMBERS).map(|first| self.some(first, DEALT_NUMBERS))
    }

    /// Up to `most` numbers from `first` on.
    fn some(&self, first: usize, most: usize) -> Cow<'_, [f64]> {
        let count = most.min(self.len() - first);
        match &self.0 {
            Source::Memory(numbers) => numbers[first..][..count].into(),
            Source::File { file, start, .. } => {
                let mut numbers = vec![0.0; count];
                file.read_exact_at(numbers.as_mut_bytes(), start + 8 * first as u64)
                    .expect("a point's file can be read");
                numbers.into()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stored evaluations are known by that hash.
    #[test]
    fn a_point_in_a_file_has_the_angles_and_the_hash_of_its_slice() {
        for len in [0, 1, 63, 64, 65, DEALT_NUMBERS, DEALT_NUMBERS + 1, 3 * DEALT_NUMBERS + 7] {
            let numbers: Vec<f64> = (0..len).map(|index| 0.5 + index as f64).collect();
            let file = Arc::new(hashferry_control::memory_file("point", 3).unwrap());
            file.write_all_at(numbers.as_bytes(), 3).unwrap();
            assert!(Point::in_file(file.clone(), 3, len + 1).is_err());
            for point in [Point::in_file(file, 3, len).unwrap(), Point::from(&numbers)] {
                assert_eq!(point.hash(9), xxh3_64_with_seed(numbers.as_bytes(), 9));
                assert_eq!(point.loaded().in_memory(), Some(&numbers[..]));
                let radians = point.radians();
                let scattered = (0..len).map(|step| Angle::Parameter { index: (step * 37 % len) as u32, scale: -2.0 });
                assert!(scattered.chain([Angle::Fixed(0.1)]).all(|angle| radians(angle) == angle.at(&numbers)));
            }
        }
    }
}
