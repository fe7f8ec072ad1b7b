//! The arithmetic of a replay: what happens to a term when it is paired, and when a window ends.

use hashferry::{Entries, Plain};
use multiversion::multiversion;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::blocks::{blocks, fetch, fetch_all};
use super::lanes::{Lanes, Masks, lanes};
use super::limits::{BLOCKS_AHEAD, LANES, NEGLIGIBLE_IN_REPLAY};
use super::slopes::Slopes;
use super::strings::signed;
use super::window::{ALL, Cell, Rotations, Window, after, before};

/// A term in the backward pass. The gates in its mask have not counted its flow yet.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Adjoint {
    pub cell: Cell,
    pub flow: f64,
}

/// Keeps denormals, and their cost, out of the arithmetic.
#[inline(always)]
fn flushed(value: f64) -> f64 {
    if value.abs() < NEGLIGIBLE_IN_REPLAY { 0.0 } else { value }
}

/// The blocks of terms that a window sweeps: those of a prefix in which some term is born by the window's end.
pub struct Alive<'a> {
    /// For each block, the first half word of every key, then the second, and so on.
    pub keys: &'a [Lanes<u32>],
    pub halves: usize,
    /// The first window in which each block of the prefix has a term.
    pub births: &'a [u32],
    pub window: u32,
}

impl Alive<'_> {
    #[inline(always)]
    fn visit<T: Plain>(&self, cells: &mut [T], window: &Window, mut visit: impl FnMut(&mut Lanes<T>, Lanes<u64>)) {
        let cells = cells.as_chunks_mut().0;
        let mut ahead = (0..self.births.len()).filter(|&block| self.births[block] <= self.window);
        let blocks = ahead.clone();
        ahead.nth(BLOCKS_AHEAD);
        for block in blocks {
            // The processor does not foresee a walk that skips some blocks, and some parts of every key.
            if let Some(ahead) = ahead.next() {
                fetch(&cells[ahead]);
                window.masks.halves().for_each(|half| fetch(&self.keys[ahead * self.halves + half]));
            }
            visit(&mut cells[block], window.masks.of(|half| &self.keys[block * self.halves + half]));
        }
    }
}

/// Applies what is left of the old window's cosines, and sets the masks for the new window.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl+avx512vpopcntdq+bmi1+bmi2", "x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn sweep_values(alive: &Alive, cells: &mut [Cell], old: &Rotations, new: &Window) {
    alive.visit(
        cells,
        new,
        #[inline(always)]
        |cells, masks| {
            let values = old.settle(ALL, cells.iter().copied());
            (0..LANES).for_each(|lane| cells[lane] = Cell { value: flushed(values[lane]), mask: masks[lane] });
        },
    );
}

/// Like [`sweep_values`], and counts the flows toward the old window's gates.
#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl+avx512vpopcntdq+bmi1+bmi2", "x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn sweep_adjoints(alive: &Alive, terms: &mut [Adjoint], old: &Rotations, new: &Window, slopes: &mut Slopes) {
    alive.visit(
        terms,
        new,
        #[inline(always)]
        |terms, masks| {
            let (mut values, due) =
                (lanes(terms.iter().map(|term| term.cell.value)), lanes(terms.iter().map(|term| term.cell.mask)));
            let due = Masks::new(&due, LANES);
            old.scale(&due, &mut values);
            slopes.add(&due, &lanes(terms.iter().map(|term| term.flow)));
            (0..LANES).for_each(|lane| terms[lane].cell = Cell { value: flushed(values[lane]), mask: masks[lane] });
        },
    );
}

/// One gate of the current window.
#[derive(Clone, Copy)]
pub struct Turn<'a> {
    pub rotations: &'a Rotations,
    pub gate: usize,
}

impl Turn<'_> {
    /// Brings paired terms up to just before the gate, and gives their values, which it leaves to the caller to keep.
    pub fn gather_values(self, cells: &mut [Cell], slots: &[u32], out: &mut [f64]) {
        gather_values(self.rotations, self.gate, cells, slots, out);
    }

    /// Rotates paired terms, given their values from before.
    pub fn rotate_values(self, cells: &mut [Cell], entries: Entries<'_>, partners: &[f64], saved: &[f64]) {
        let (sin, cos) = self.rotations.sin_cos(self.gate);
        fetch_all(cells, entries.slots, 1);
        for (((&slot, &tag), &partner), saved) in entries.slots.iter().zip(entries.tags).zip(partners).zip(saved) {
            cells[slot as usize].value = cos * saved + sin * signed(partner, tag);
        }
    }

    /// Takes paired terms back to just after the gate, and gives their adjoints.
    pub fn gather_adjoints(self, terms: &mut [Adjoint], slots: &[u32], slopes: &mut Slopes, out: &mut [f64]) {
        gather_adjoints(self.rotations, self.gate, terms, slots, slopes, out);
    }

    /// Rotates the adjoints of paired terms back, and returns their part of the derivative by the gate's angle.
    pub fn rotate_adjoints(self, terms: &mut [Adjoint], entries: Entries<'_>, partners: &[f64], saved: &[f64]) -> f64 {
        let (sin, cos) = self.rotations.sin_cos(self.gate);
        let mut slope = 0.0;
        fetch_all(terms, entries.slots, 1);
        for (((&slot, &tag), &partner), &saved) in entries.slots.iter().zip(entries.tags).zip(partners).zip(saved) {
            let (term, partner) = (&mut terms[slot as usize], signed(partner, tag));
            slope -= saved * (sin * term.cell.value + cos * partner);
            term.cell.value = cos * term.cell.value - sin * partner;
            term.flow = saved * term.cell.value;
        }
        slope
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl+avx512vpopcntdq+bmi1+bmi2", "x86_64+avx2+bmi1+bmi2+popcnt"))]
fn gather_adjoints(
    rotations: &Rotations,
    gate: usize,
    terms: &mut [Adjoint],
    slots: &[u32],
    slopes: &mut Slopes,
    out: &mut [f64],
) {
    for (block, out) in blocks(slots).zip(out.chunks_mut(LANES)) {
        let (mut values, mut masks, mut flows) = ([0.0; LANES], [0; LANES], [0.0; LANES]);
        block.visit(terms, |lane, Adjoint { cell, flow }| {
            (values[lane], masks[lane], flows[lane]) = (cell.value, cell.mask & after(gate), *flow);
            cell.mask &= before(gate);
        });
        let masks = Masks::new(&masks, out.len());
        rotations.scale(&masks, &mut values);
        slopes.add(&masks, &flows);
        out.copy_from_slice(&values.map(flushed)[..out.len()]);
        block.slots.iter().zip(&*out).for_each(|(&slot, &value)| terms[slot as usize].cell.value = value);
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl+avx512vpopcntdq+bmi1+bmi2", "x86_64+avx2+bmi1+bmi2+popcnt"))]
fn gather_values(rotations: &Rotations, gate: usize, cells: &mut [Cell], slots: &[u32], out: &mut [f64]) {
    for (block, out) in blocks(slots).zip(out.chunks_mut(LANES)) {
        let (mut values, mut masks) = ([0.0; LANES], [0; LANES]);
        block.visit(cells, |lane, cell| {
            (values[lane], masks[lane]) = (cell.value, cell.mask & before(gate));
            cell.mask &= after(gate);
        });
        rotations.scale(&Masks::new(&masks, out.len()), &mut values);
        out.copy_from_slice(&values.map(flushed)[..out.len()]);
    }
}
