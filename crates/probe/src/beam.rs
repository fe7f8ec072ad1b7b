//! The largest terms that a rank has room for. It drops the smallest when it is full, and so finds its own threshold.

use hashferry_circuit::Algebra;
use hashferry_circuit::limits::STAGE_GATES;
use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::rounding::CompensatedSum;
use serde::{Deserialize, Serialize};

use super::Halfway;
use super::losses::Losses;
use super::table::{Table, rows_of};

/// Squared sizes are counted by their exponents and two more bits.
const GRADE_SHIFT: u32 = 21;
const GRADES: usize = 1 << (31 - GRADE_SHIFT);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Gauge {
    /// The terms that it may have for now.
    pub limit: usize,
    /// A term asks for its partner if what it would send has a larger squared size than the bar.
    pub bar: f32,
    pub least_bar: f32,
    pub losses: Losses,
}

pub struct Beam {
    pub table: Table,
    pub gauge: Gauge,
    /// For each block of the table, sets of its terms that have something still to come: a gate, or a journey.
    pub marks: Buffer<[u64; STAGE_GATES]>,
    /// For each block, the terms that may be large enough to ask in this window. Under small angles few are.
    pub large: Buffer<u64>,
}

impl Beam {
    pub fn new(budget: &Budget, words: usize, rows: usize) -> Result<Self> {
        let (table, marks) = (Table::new(budget, words, rows)?, Buffer::zeroed(budget, rows.div_ceil(64))?);
        Ok(Self { table, gauge: Gauge::default(), marks, large: Buffer::zeroed(budget, rows.div_ceil(64))? })
    }

    /// If it is over the limit, it goes back to three quarters of that, unless its negligible terms give room enough.
    #[inline(always)]
    pub fn make_room(&mut self) {
        let (len, limit) = (self.table.len(), self.gauge.limit);
        if len > limit {
            let count = self.count_negligible();
            self.thin(if len - count <= limit - limit / 16 { count } else { len - (limit - limit / 4) });
        }
    }

    /// Drops the terms that are far too small to ask, if they are enough to cost time. Quarter turns leave many.
    pub fn tidy(&mut self) {
        let count = self.count_negligible();
        if count > 16 + self.table.len() / 8 {
            self.thin(count);
        }
    }

    /// Takes the value, and makes each term's worth its adjoint.
    pub fn take_value(&mut self, algebra: &mut dyn Algebra) -> Result<Halfway> {
        let (table, mut value, mut largest_worth) = (&mut self.table, CompensatedSum::default(), 0.0f64);
        let (mut keys, mut worths) = (Vec::new(), [0.0; 64]);
        for block in (0..table.blocks()).rev() {
            let used = table.used(block);
            keys.clear();
            rows_of(block, used).for_each(|row| keys.extend_from_slice(table.key(row)));
            if used != 0 {
                algebra.worth(&keys, &mut worths[..used.count_ones() as usize])?;
            }
            for (row, worth) in rows_of(block, used).zip(worths) {
                (table.rows[row].adjoint, largest_worth) = (worth, largest_worth.max(worth.abs()));
                value.add(worth * table.rows[row].coefficient);
            }
        }
        Ok(Halfway { value: value.total(), left_out: self.gauge.losses.coefficients, largest_worth })
    }

    fn count_negligible(&self) -> usize {
        let least = self.gauge.least_bar / 256.0;
        self.table.numbers().filter(|&row| self.table.rows[row].size() < least).count()
    }

    fn thin(&mut self, mut count: usize) {
        let (Self { table, gauge, marks, .. }, mut counts) = (self, [0u32; GRADES]);
        let grade = |table: &Table, row: usize| (table.rows[row].size().to_bits() >> GRADE_SHIFT) as usize % GRADES;
        table.numbers().for_each(|row| counts[grade(table, row)] += 1);
        let mut edge = 0;
        while (counts[edge] as usize) < count {
            (count, edge) = (count - counts[edge] as usize, edge + 1);
        }
        for block in 0..table.blocks() {
            let mut dropped = 0;
            for row in rows_of(block, table.used(block)) {
                let grade = grade(table, row);
                let is_at_edge = (grade == edge) & (count > 0);
                count -= usize::from(is_at_edge);
                dropped |= u64::from((grade < edge) | is_at_edge) << (row % 64);
            }
            rows_of(block, dropped).for_each(|row| gauge.losses.add_row(&table.rows[row]));
            table.remove(block, dropped);
            marks[block].iter_mut().for_each(|marked| *marked &= !dropped);
        }
        // A new term may start at half the size of those that were dropped, since it often gains from several gates.
        gauge.bar = gauge.bar.max(f32::from_bits((edge as u32) << GRADE_SHIFT) / 4.0);
    }
}
