//! Takes a rank's terms through up to 64 gates, either way. A gate is undone by the opposite angle, so both ways are alike.

use std::ops::Range;

use hashferry_circuit::window::{Window, after, before};
use hashferry_circuit::{Algebra, Angle};
use hashferry_core::{Direction, Result};
use hashferry_packed::bits::set_bits;
use multiversion::multiversion;
use wide::{f32x4, f64x2};

use super::Course;
use super::allowance::Allowance;
use super::beam::Beam;
use super::pace::Pace;
use super::table::{Row, TANGENT_WEIGHT, hash, rows_of, squares};

/// The work of a term that asks and of one that is made, besides that of any term which a gate acts on.
const ASKING_WORK: u64 = 6;
const MAKING_WORK: u64 = 16;

/// That of finding the gates of a window that act on a term, besides a unit for each word that they test.
const MARKING_WORK: u64 = 3;

/// A channel scales so many terms in a unit of work.
const SCALINGS_PER_WORK: u64 = 2;

#[derive(Clone, Copy)]
struct Turn {
    /// Within the window.
    gate: usize,
    /// The mask of the gates that come after it.
    later: u64,
    sin: f64,
    cos: f64,
    rates: f32x4,
    /// A channel scales coefficients by `cos`, and adjoints by this.
    damping: Option<f64>,
}

impl Turn {
    /// Those of a window, in the order in which they are passed.
    fn all(course: Course<'_>, window: &Window, way: Direction) -> Vec<Self> {
        let (radians, mut last) = (course.point.radians(), (0.0, (0.0, 1.0)));
        let turn = |step| {
            let gate = if way == Direction::Forward { step } else { window.len() - 1 - step };
            let (later, sign) = if way == Direction::Forward { (after(gate), 1.0) } else { (before(gate), -1.0) };
            let theta = radians(window.angles[gate]);
            let rates = course.directions.map_or(f32x4::ZERO, |directions| directions.rates(window.angles[gate]));
            if window.angles[gate].is_rate() {
                let [cos, damping] = [sign * theta, theta].map(|rate| Angle::turn_of_rate(rate).1);
                return Self { gate, later, sin: 0.0, cos, rates: rates * sign as f32, damping: Some(damping) };
            }
            if theta != last.0 {
                let (sin, cos) = libm::sincos(theta);
                let exact = ((sin * cos).abs() < 1e-12).then(|| Angle::Fixed(theta).quarter_turns());
                last = (theta, exact.flatten().unwrap_or((sin, cos)));
            }
            Self { gate, later, sin: sign * last.1.0, cos: last.1.1, rates: rates * sign as f32, damping: None }
        };
        (0..window.len()).map(turn).collect()
    }

    /// The squared size of what a term sends is about this times its own, and the next times its coefficient's.
    fn by_size(self) -> f32 {
        (self.sin * self.sin) as f32
    }

    fn by_coefficient(self) -> f32 {
        TANGENT_WEIGHT * squares(self.rates.to_array()) * (self.cos * self.cos) as f32
    }
}

/// The terms that ask together, and what is known of their partners.
pub struct Batch {
    askers: Vec<u32>,
    keys: Vec<u64>,
    hashes: Vec<u64>,
    is_kept: Vec<bool>,
    is_negative: Vec<bool>,
    /// The second gains `+sin θ` times the first.
    pairs: Vec<[u32; 2]>,
    shift: Vec<u64>,
}

impl Batch {
    pub fn new(len: usize, words: usize) -> Self {
        Self {
            askers: vec![0; len],
            keys: vec![0; len * words],
            hashes: vec![0; len],
            is_kept: vec![false; len],
            is_negative: vec![false; len],
            pairs: Vec::with_capacity(len),
            shift: vec![0; words],
        }
    }
}

pub struct Sweep<'a> {
    pub beam: &'a mut Beam,
    pub batch: &'a mut Batch,
    pub algebra: &'a mut dyn Algebra,
    /// What it has done. The unit is a term that a gate acts on and does not pair, which takes about 4 ns.
    pub work: u64,
}

impl Sweep<'_> {
    /// On the way back, `slopes` gains the derivative of the value by each gate's angle, last gate first.
    pub fn run_paced(
        &mut self,
        course: Course<'_>,
        (some, way): (&Range<usize>, Direction),
        (pace, allowance): (&mut Pace, Allowance),
        slopes: &mut Vec<f64>,
    ) -> Result<()> {
        self.beam.tidy();
        let (gates, rows, bar) = (course.circuit.gate_count(), self.beam.table.len(), self.beam.gauge.bar);
        self.beam.gauge.limit = pace.limit(allowance, (some, way), gates);
        self.beam.make_room();
        self.run(course, some.clone(), way, slopes)?;
        if way == Direction::Forward {
            pace.note(some, gates, self.work, [rows, self.beam.table.len()], self.beam.gauge.limit);
        }
        if course.reads_slopes_from_tangents() {
            super::noise::count_rounding(self.beam);
        }
        if self.beam.gauge.bar == bar {
            self.beam.gauge.bar = (bar / 2.0).max(self.beam.gauge.least_bar);
        }
        Ok(())
    }

    fn run(&mut self, course: Course<'_>, gates: Range<usize>, way: Direction, slopes: &mut Vec<f64>) -> Result<()> {
        let window = Window::load(course.circuit, gates)?;
        let turns = Turn::all(course, &window, way);
        let rotations = turns.iter().filter(|turn| turn.damping.is_none());
        let most_sent = rotations.map(|turn| turn.by_size() + turn.by_coefficient()).fold(0.0, f32::max);
        mark_all(self.beam, &window, most_sent);
        self.work += (MARKING_WORK + window.tests.columns().len() as u64) * self.beam.table.len() as u64;
        for turn in turns {
            self.batch.shift.fill(0);
            window.shift(turn.gate).add_to(&mut self.batch.shift);
            let slope = match turn.damping {
                Some(damping) => self.pass_channel(turn, damping),
                None => pass_gate(self, &window, turn)?,
            };
            slopes.extend((way == Direction::Backward).then_some(slope));
        }
        Ok(())
    }

    /// Scales the terms that a channel acts on. Returns the slope by its rate.
    fn pass_channel(&mut self, Turn { gate, cos, rates, .. }: Turn, damping: f64) -> f64 {
        let (Beam { table, marks, .. }, mut flow, mut count) = (&mut *self.beam, 0.0, 0);
        let (blocks, rows) = (table.blocks(), &mut table.rows[..]);
        for (block, marks) in marks[..blocks].iter_mut().enumerate() {
            for number in rows_of(block, std::mem::take(&mut marks[gate])) {
                let Row { coefficient, adjoint, tangents } = rows[number];
                let tangents = ((f32x4::from(tangents) - rates * (2.0 * coefficient) as f32) * cos as f32).to_array();
                rows[number] = Row { coefficient: coefficient * cos, adjoint: adjoint * damping, tangents };
                (flow, count) = (flow + coefficient * adjoint, count + 1);
            }
        }
        self.work += count / SCALINGS_PER_WORK;
        -2.0 * flow
    }

    /// Pairs the first so many askers, and turns the pairs. Returns what they add to the gate's slope.
    #[inline(always)]
    fn pair(&mut self, window: &Window, turn: Turn, count: usize, words: usize) -> Result<f64> {
        self.beam.make_room();
        self.beam.table.ready_index(count)?;
        let Batch { askers, keys, hashes, is_kept, is_negative, pairs, shift } = &mut *self.batch;
        let (Beam { table, marks, large, .. }, keys) = (&mut *self.beam, &mut keys[..count * words]);
        for ((key, hashed), &asker) in keys.chunks_exact_mut(words).zip(hashes.iter_mut()).zip(askers.iter()) {
            for ((word, own), shift) in key.iter_mut().zip(&table.key(asker as usize)[..words]).zip(&shift[..words]) {
                *word = own ^ shift;
            }
            *hashed = hash(key);
            table.prefetch(*hashed);
        }
        self.algebra.keep_in_probe(keys, &mut is_kept[..count])?;
        self.algebra.signs(shift, keys, &mut is_negative[..count])?;
        pairs.clear();
        let len = table.len();
        for (entry, (key, &asker)) in keys.chunks_exact(words).zip(askers.iter()).enumerate() {
            // It may have been paired by its partner, or dropped.
            if marks[asker as usize / 64][turn.gate] >> (asker % 64) & 1 == 0 {
                continue;
            }
            let partner = match table.find(key, hashes[entry]) {
                Ok(row) => row,
                Err(_) if !is_kept[entry] => continue,
                Err(place) => {
                    let row = table.insert(key, hashes[entry], place);
                    mark(&mut marks[row / 64], row, acting(window, key) & turn.later);
                    row
                }
            } as u32;
            [asker, partner].iter().for_each(|&row| marks[row as usize / 64][turn.gate] &= !(1 << (row % 64)));
            large[partner as usize / 64] |= 1 << (partner % 64);
            pairs.push(std::hint::select_unpredictable(is_negative[entry], [asker, partner], [partner, asker]));
        }
        self.work += ASKING_WORK * count as u64 + MAKING_WORK * (table.len() - len) as u64;
        Ok(turn_pairs(&mut table.rows, pairs, turn))
    }
}

/// The mask of the gates that act on a key.
#[inline(always)]
fn acting(window: &Window, key: &[u64]) -> u64 {
    let of_word = |mask, (word, columns): &(usize, [u64; 64])| {
        set_bits(key[*word]).fold(mask, |mask: u64, bit| mask ^ columns[bit])
    };
    window.tests.columns().iter().fold(0, of_word)
}

#[inline(always)]
fn mark(marks: &mut [u64; 64], row: usize, gates: u64) {
    set_bits(gates).for_each(|gate| marks[gate] |= 1 << (row % 64));
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn mark_all(beam: &mut Beam, window: &Window, most_sent: f32) {
    let Beam { table, gauge, marks, large } = beam;
    for block in (0..table.blocks()).filter(|&block| table.used(block) != 0) {
        let rows = table.rows[64 * block..][..64].iter().rev();
        large[block] = rows.fold(0, |large, row| large << 1 | u64::from(most_sent * row.size() > gauge.bar));
        let marks = &mut marks[block];
        for (word, columns) in window.tests.columns() {
            let mut planes = [0; 64];
            for (row, plane) in planes.iter_mut().enumerate() {
                *plane = table.key(64 * block + row)[*word];
            }
            let bits = planes.iter().fold(0, |all, word| all | word);
            if bits != 0 {
                transpose(&mut planes);
            }
            set_bits(bits).for_each(|bit| set_bits(columns[bit]).for_each(|gate| marks[gate] ^= planes[bit]));
        }
        marks.iter_mut().for_each(|marked| *marked &= table.used(block));
    }
}

/// Of a square of bits.
#[inline(always)]
fn transpose(words: &mut [u64; 64]) {
    #[inline(always)]
    fn swap_corners<const SIDE: usize>(words: &mut [u64; 64]) {
        for square in words.chunks_exact_mut(2 * SIDE) {
            let (upper, lower) = square.split_at_mut(SIDE);
            for (a, b) in upper.iter_mut().zip(lower) {
                let differing = (*a >> SIDE ^ *b) & (u64::MAX / ((1 << SIDE) + 1));
                (*a, *b) = (*a ^ differing << SIDE, *b ^ differing);
            }
        }
    }
    swap_corners::<32>(words);
    swap_corners::<16>(words);
    swap_corners::<8>(words);
    swap_corners::<4>(words);
    swap_corners::<2>(words);
    swap_corners::<1>(words);
}

/// It leaves no term marked for the gate.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn pass_gate<'a>(sweep: &mut Sweep<'a>, window: &Window, turn: Turn) -> Result<f64> {
    let (mut slope, mut count, blocks) = (0.0, 0, sweep.beam.table.blocks());
    let (by_size, by_coefficient) = (turn.by_size(), turn.by_coefficient());
    for block in 0..blocks {
        let (Beam { table, gauge, marks, large }, askers) = (&*sweep.beam, &mut sweep.batch.askers[..]);
        sweep.work += u64::from(marks[block][turn.gate].count_ones());
        for number in rows_of(block, marks[block][turn.gate] & large[block]) {
            let row = &table.rows[number];
            let sent = by_size * row.size() + by_coefficient * (row.coefficient * row.coefficient) as f32;
            askers[count] = number as u32;
            count += usize::from(sent > gauge.bar);
        }
        if count + 64 > askers.len() || (block + 1 == blocks && count > 0) {
            let count = std::mem::take(&mut count);
            slope += match table.words {
                1 => sweep.pair(window, turn, count, 1)?,
                words => sweep.pair(window, turn, count, words)?,
            };
        }
    }
    scale_unpaired(sweep.beam, turn);
    Ok(slope)
}

#[inline(always)]
fn turn_pairs(rows: &mut [Row], pairs: &[[u32; 2]], Turn { sin, cos, rates, .. }: Turn) -> f64 {
    let mut slope = 0.0;
    for &[first, second] in pairs {
        let [a, b] = [rows[first as usize], rows[second as usize]];
        slope += a.coefficient * b.adjoint - b.coefficient * a.adjoint;
        let (x, y) = (f64x2::from([a.coefficient, a.adjoint]), f64x2::from([b.coefficient, b.adjoint]));
        let (x, y) = ((x * cos - y * sin).to_array(), (y * cos + x * sin).to_array());
        let (s, t) = (f32x4::from(a.tangents), f32x4::from(b.tangents));
        let tangents = (s * cos as f32 - t * sin as f32 - rates * y[0] as f32).to_array();
        rows[first as usize] = Row { coefficient: x[0], adjoint: x[1], tangents };
        let tangents = (t * cos as f32 + s * sin as f32 + rates * x[0] as f32).to_array();
        rows[second as usize] = Row { coefficient: y[0], adjoint: y[1], tangents };
    }
    slope
}

#[inline(always)]
fn scale_unpaired(Beam { table, gauge, marks, .. }: &mut Beam, Turn { gate, sin, cos, rates, .. }: Turn) {
    let (blocks, rows) = (table.blocks(), &mut table.rows[..]);
    // Sums with few digits must be short.
    for (first, marks) in (0..).step_by(64).zip(marks[..blocks].chunks_mut(64)) {
        let (mut sizes, mut tangent_sizes, mut largest) = (0.0, f32x4::ZERO, f32x4::ZERO);
        for (block, marks) in (first..).zip(marks) {
            for number in rows_of(block, std::mem::take(&mut marks[gate])) {
                let Row { coefficient, adjoint, tangents } = rows[number];
                let (tangents, rated) = (f32x4::from(tangents), rates * coefficient as f32);
                let sent = (tangents * sin as f32 + rated * cos as f32).abs();
                (sizes, tangent_sizes, largest) =
                    (sizes + coefficient.abs(), tangent_sizes + sent, largest.fast_max(sent));
                let tangents = (tangents * cos as f32 - rated * sin as f32).to_array();
                rows[number] = Row { coefficient: coefficient * cos, adjoint: adjoint * cos, tangents };
            }
        }
        gauge.losses.add(sin.abs() * sizes, tangent_sizes, largest);
    }
}
