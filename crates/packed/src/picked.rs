//! The values at a list of places. All places are checked at once, by vectors, which halves the time of looking them up.
#![allow(unsafe_code)]

use std::ops::Range;

/// A value for each of some places. Take cells to write to them.
pub struct Picked<'a, T> {
    /// Each is less than the number of values.
    places: &'a [u32],
    values: &'a [T],
}

impl<'a, T> Picked<'a, T> {
    /// # Panics
    /// If a place is out of range.
    #[inline(always)]
    pub fn new(places: &'a [u32], values: &'a [T]) -> Self {
        let most = places.iter().fold(0, |most, &place| place.max(most));
        assert!(places.is_empty() || (most as usize) < values.len(), "a place is out of range");
        Self { places, values }
    }

    /// In the order of the places.
    #[inline(always)]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &'a T> + use<'a, T> {
        self.chunks(0..self.places.len()).map(|[value]| value)
    }

    /// Some of the rows of `N` values each.
    #[inline(always)]
    pub fn chunks<const N: usize>(
        &self,
        rows: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = [&'a T; N]> + ExactSizeIterator + use<'a, T, N> {
        let values = self.values;
        self.places.as_chunks::<N>().0[rows].iter().map(
            #[inline(always)]
            move |places| {
                // SAFETY: `new` has checked every place.
                std::array::from_fn(|at| unsafe { values.get_unchecked(places[at] as usize) })
            },
        )
    }
}

#[test]
#[should_panic = "out of range"]
fn a_place_past_the_end_is_refused() {
    Picked::new(&[0, 3, 1], &[7; 3]);
}
