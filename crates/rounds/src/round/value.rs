//! The values that follow a route.

use zerocopy::FromBytes;

use crate::memory::Element;

/// A plain type whose values can be added when their entries were combined.
pub trait Value: Element {
    /// Adds `other` to this. It is called only in rounds that were built with [`Combine::Equal`](crate::Combine).
    fn combine(&mut self, other: Self);

    /// Whether a wider type would give another sum. Integers of 64 bits and more are taken to wrap on purpose.
    fn overflows_with(&self, _other: &Self) -> bool {
        false
    }
}

macro_rules! values {
    ($add:expr, $overflows:expr => $($number:ty),+) => {$(
        impl Value for $number {
            #[inline]
            fn combine(&mut self, other: Self) {
                *self = $add(*self, other);
            }

            fn overflows_with(&self, other: &Self) -> bool {
                let overflows: fn(Self, Self) -> bool = $overflows;
                overflows(*self, *other)
            }
        }
    )+};
}

values!(Self::wrapping_add, |a, b| a.checked_add(b).is_none() => u8, u16, u32, i8, i16, i32);
values!(Self::wrapping_add, |_, _| false => u64, u128, i64, i128);
values!(std::ops::Add::add, |a, b| a.is_finite() && b.is_finite() && !(a + b).is_finite() => f32, f64);

impl<V: Value, const N: usize> Value for [V; N] {
    #[inline]
    fn combine(&mut self, other: Self) {
        self.iter_mut().zip(other).for_each(|(mine, theirs)| mine.combine(theirs));
    }

    fn overflows_with(&self, other: &Self) -> bool {
        self.iter().zip(other).any(|(mine, theirs)| mine.overflows_with(theirs))
    }
}

/// What moving a value takes, without its type, so that the routing code exists once in the binary.
#[derive(Clone, Copy)]
pub(crate) struct ValueKind {
    pub bytes: usize,
    /// Adds the last `places.len()` values of a buffer to the values at those places.
    pub merge: fn(values: &mut [u8], places: &[u32], bytes: usize),
}

impl ValueKind {
    /// Values of `width` elements each.
    pub fn of<V: Value>(width: usize) -> Self {
        Self { bytes: width * size_of::<V>(), merge: merge::<V> }
    }
}

fn merge<V: Value>(values: &mut [u8], places: &[u32], bytes: usize) {
    let width = bytes / size_of::<V>();
    let values = <[V]>::mut_from_bytes(values).expect("buffers start on a page");
    let (kept, merged) = values.split_at_mut(values.len() - places.len() * width);
    if width == 1 {
        places.iter().zip(merged).for_each(|(&place, value)| kept[place as usize].combine(*value));
    } else {
        for (&place, value) in places.iter().zip(merged.chunks_exact(width)) {
            kept[place as usize * width..].iter_mut().zip(value).for_each(|(sum, part)| sum.combine(*part));
        }
    }
}

/// What a `Variable::sum` can hold.
pub trait Summand {
    /// Adds `other` to this.
    fn add_share(&mut self, other: &Self);

    /// Makes it a zero of the same shape.
    fn clear_share(&mut self);

    /// Whether adding `other` keeps the total. If not, a resize that would add them is refused.
    fn has_room_for(&self, _other: &Self) -> bool {
        true
    }
}

impl<V: Value> Summand for V {
    fn add_share(&mut self, other: &Self) {
        self.combine(*other);
    }

    fn clear_share(&mut self) {
        self.zero();
    }

    fn has_room_for(&self, other: &Self) -> bool {
        !self.overflows_with(other)
    }
}

/// Element by element. A shorter vector counts as filled up with zeros.
impl<S: Summand + Clone> Summand for Vec<S> {
    fn add_share(&mut self, other: &Self) {
        self.iter_mut().zip(other).for_each(|(mine, theirs)| mine.add_share(theirs));
        self.extend_from_slice(other.get(self.len()..).unwrap_or_default());
    }

    fn clear_share(&mut self) {
        self.iter_mut().for_each(S::clear_share);
    }

    fn has_room_for(&self, other: &Self) -> bool {
        self.iter().zip(other).all(|(mine, theirs)| mine.has_room_for(theirs))
    }
}

#[test]
fn narrow_shares_have_no_room_for_a_sum_that_wraps() {
    assert!(vec![[1, i32::MAX - 1]].has_room_for(&vec![[1, 1], [2, 2]]) && u64::MAX.has_room_for(&1));
    assert!(!vec![[1, i32::MAX]].has_room_for(&vec![[1, 1]]) && !f32::MAX.has_room_for(&f32::MAX));
}
