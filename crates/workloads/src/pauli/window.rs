//! Cosines applied late, a window of gates at a time.
//!
//! A term anticommutes with some forty gates for each one that pairs it, and those only scale it. So each term
//! carries a *mask* with one bit for each gate of the current window that it anticommutes with and has not yet been
//! scaled by. Tables indexed by the mask's bytes give the product of those cosines when the term is next paired, or
//! when the window ends. Nothing is ever divided by a cosine, so this is as accurate at Clifford angles as elsewhere.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::lanes::{Lanes, LinearMap, Masks, Product, Span, Tables};
use super::limits::{LANES, WINDOW_GATES};
use super::strings::{Generator, conjugate};
use crate::job::Angle;

/// Every gate of a window.
pub const ALL: u64 = before(WINDOW_GATES);

/// The gates of a window that come before this one.
pub const fn before(gate: usize) -> u64 {
    (1 << gate) - 1
}

/// The gates of a window that come after this one.
pub const fn after(gate: usize) -> u64 {
    ALL & !before(gate + 1)
}

/// A number that is still to be multiplied by the cosines in its mask.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Cell {
    pub value: f64,
    pub mask: u64,
}

/// The gates of one window, in the order of the build, in the form that is quickest to make tables from.
#[derive(Default, Serialize, Deserialize)]
pub struct Gates {
    pub angles: Vec<Angle>,
    /// Each bit of a key that some gate anticommutes with, ascending, and the mask of those gates.
    pub columns: Vec<(u32, u64)>,
}

/// One window, with the tables that do not depend on the point.
#[derive(Default)]
pub struct Window {
    pub gates: Gates,
    /// From a key to the gates that anticommute with it.
    pub masks: LinearMap,
}

impl Window {
    pub fn new(gates: Gates) -> Self {
        Self { masks: LinearMap::new(&gates.columns), gates }
    }

    /// One gate's string.
    pub fn generator(&self, gate: usize, words: usize) -> Generator {
        let mut key = vec![0; words];
        for &(bit, mask) in &self.gates.columns {
            key[bit as usize / 64] |= (mask >> gate & 1) << (conjugate(bit) % 64);
        }
        Generator::new(key)
    }
}

/// A window's angles at one point.
pub struct Rotations {
    sin_cos: [(f64, f64); 64],
    products: Tables<Product>,
    span: Span,
}

impl Rotations {
    pub fn new(window: &Window, point: &[f64]) -> Self {
        Self::by(window, |angle| angle.at(point))
    }

    pub fn by(window: &Window, radians: impl Fn(Angle) -> f64) -> Self {
        let (mut sin_cos, mut last) = ([(0.0, 1.0); 64], (0.0, (0.0, 1.0)));
        for (sin_cos, angle) in sin_cos.iter_mut().zip(&window.gates.angles) {
            let angle = radians(*angle);
            if angle.abs() != last.0 {
                // The C library picks its code by the processor, and the last bit may differ from one to another.
                last = (angle.abs(), libm::sincos(angle.abs()));
            }
            *sin_cos = (angle.signum() * last.1.0, last.1.1);
        }
        let mut products = Tables::default();
        let span = products.add(ALL, |gate| sin_cos[gate].1);
        Self { sin_cos, products, span }
    }

    /// See [`Tables::widen`].
    pub fn widen(&mut self, most_tables: usize) {
        self.products.widen(most_tables);
    }

    /// One gate's sine and cosine.
    pub fn sin_cos(&self, gate: usize) -> (f64, f64) {
        self.sin_cos[gate]
    }

    /// The size of the largest sine.
    pub fn largest_sine(&self) -> f64 {
        self.sin_cos.iter().fold(0.0, |largest, (sin, _)| sin.abs().max(largest))
    }

    /// A block of values, each multiplied by the cosines that it is due from a run of `gates`.
    #[inline(always)]
    pub fn settle(&self, gates: u64, cells: impl ExactSizeIterator<Item = Cell>) -> Lanes<f64> {
        let (mut values, mut masks, count) = ([0.0; LANES], [0; LANES], cells.len());
        for ((value, mask), cell) in values.iter_mut().zip(&mut masks).zip(cells) {
            (*value, *mask) = (cell.value, cell.mask & gates);
        }
        self.scale(&Masks::new(&masks, count), &mut values);
        values
    }

    /// Multiplies each value by the cosines in its mask.
    #[inline(always)]
    pub fn scale(&self, masks: &Masks, values: &mut Lanes<f64>) {
        self.products.join(self.span, masks, values);
    }
}
