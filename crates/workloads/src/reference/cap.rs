//! The rule of `max_terms`.

use crate::answer::Capping;
use crate::job::PauliJob;

pub struct Cap {
    max_terms: u64,
    /// The terms at the last thinning, and those made since.
    count: u64,
    highest_count: u64,
    /// No larger size can be told from rounding.
    dust: f64,
    /// The place of the constant among the terms, unless it is 0.
    constant: Option<usize>,
    own_cut_off: f64,
    cut_off: f64,
}

/// The next number that has five significant bits.
fn step_up(cut_off: f64) -> f64 {
    if cut_off.is_finite() { f64::from_bits((cut_off.to_bits() | ((1 << 48) - 1)) + 1) } else { cut_off }
}

fn exceeds(value: f64, cut_off: f64) -> bool {
    value.abs() > super::pauli::with_margin(cut_off)
}

impl Cap {
    pub fn new(job: &PauliJob) -> Option<Self> {
        let sizes = job.observable.iter().filter(|term| !term.pauli.is_empty()).map(|term| term.coefficient.abs());
        let dust = (sizes.fold(0.0, f64::max) / 2f64.powi(44)).max(f64::MIN_POSITIVE);
        let (max_terms, count) = (job.additions.max_terms?.get(), job.observable.len() as u64);
        let constant = job.observable.iter().position(|term| term.pauli.is_empty() && term.coefficient != 0.0);
        let own_cut_off = job.min_coefficient.unwrap_or(0.0);
        Some(Self {
            max_terms,
            count,
            highest_count: count,
            dust,
            constant,
            own_cut_off,
            cut_off: own_cut_off.max(dust),
        })
    }

    pub fn cut_off(&self) -> f64 {
        self.cut_off
    }

    /// Counts a gate's new terms if there is room for them. It is given the smaller end of each pair, before the gate.
    pub fn admits(&mut self, smaller_ends: impl Iterator<Item = f64>) -> bool {
        let count = self.count + smaller_ends.filter(|&value| !exceeds(value, self.dust)).count() as u64;
        if count <= self.max_terms {
            (self.count, self.highest_count) = (count, self.highest_count.max(count));
        }
        count <= self.max_terms
    }

    /// Raises the cut-off as it must, and hands over the coefficients that it empties.
    pub fn thin_out(&mut self, values: &mut [f64], mut lose: impl FnMut(f64)) {
        let constant = self.constant.map(|place| (place, std::mem::take(&mut values[place])));
        let mut sizes = Vec::from_iter(values.iter().map(|value| value.abs()).filter(|&size| size > 0.0));
        sizes.sort_by(|a, b| b.total_cmp(a));
        let left =
            |cut_off| sizes.partition_point(|&size| exceeds(size, cut_off)) as u64 + u64::from(constant.is_some());
        let (old, mut lower) = (self.cut_off, self.cut_off);
        while 4 * left(self.cut_off) > 3 * self.count {
            (lower, self.cut_off) = (self.cut_off, step_up(self.cut_off));
        }
        if 2 * left(self.cut_off) < self.count && lower > old {
            self.cut_off = lower;
        }
        self.count = left(self.cut_off);
        values.iter_mut().filter(|value| !exceeds(**value, self.cut_off)).for_each(|value| lose(std::mem::take(value)));
        constant.into_iter().for_each(|(place, value)| values[place] = value);
    }

    pub fn outcome(&self) -> Capping {
        let min_coefficient = if self.cut_off > self.dust { self.cut_off } else { self.own_cut_off };
        Capping { most_terms: self.highest_count, min_coefficient }
    }
}
