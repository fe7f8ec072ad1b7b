//! The values at a list of places. All places are checked at once, by vectors, which halves the time of looking them up.
#![allow(unsafe_code)]

pub mod avx;

use std::cell::Cell;
use std::ops::Range;

/// A value for each of some places.
pub struct Picked<'a, T> {
    /// Each is less than the number of values.
    places: &'a [u32],
    values: &'a [T],
}

impl<'a, T> Picked<'a, Cell<T>> {
    /// Like [`new`](Self::new), for values that are to be written.
    #[inline(always)]
    pub fn cells(places: &'a [u32], values: &'a mut [T]) -> Self {
        Self::new(places, Cell::from_mut(values).as_slice_of_cells())
    }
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

    /// Some of the values, `N` at a time. Any that are left over are left out.
    #[inline(always)]
    pub fn chunks<const N: usize>(
        &self,
        some: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = [&'a T; N]> + ExactSizeIterator + use<'a, T, N> {
        let values = self.values;
        self.places[some].as_chunks::<N>().0.iter().map(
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
