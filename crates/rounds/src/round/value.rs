//! The values that follow a route.

use zerocopy::FromBytes;

use crate::memory::Plain;

/// A plain type whose values can be added when their entries were combined.
pub trait Value: Plain {
    /// Adds `other` to this. It is called only in rounds that were built with [`Combine::Equal`](crate::Combine).
    fn combine(&mut self, other: Self);
}

macro_rules! values {
    ($add:expr => $($number:ty),+) => {$(
        impl Value for $number {
            #[inline]
            fn combine(&mut self, other: Self) {
                *self = $add(*self, other);
            }
        }
    )+};
}

values!(Self::wrapping_add => u8, u16, u32, u64, u128, i8, i16, i32, i64, i128);
values!(std::ops::Add::add => f32, f64);

impl<V: Value, const N: usize> Value for [V; N] {
    #[inline]
    fn combine(&mut self, other: Self) {
        self.iter_mut().zip(other).for_each(|(mine, theirs)| mine.combine(theirs));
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
}

impl<V: Value> Summand for V {
    fn add_share(&mut self, other: &Self) {
        self.combine(*other);
    }

    fn clear_share(&mut self) {
        self.zero();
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
}
