//! Which cut-off to try next. See `journal/a-ladder-of-cut-offs.md`.

use serde::{Deserialize, Serialize};

use super::{LadderBound, Rung};

/// The first cut-off, as a share of the observable's largest coefficient.
const FIRST: f64 = 0.02;

/// Under this share, a cut-off drops no more than rounding does.
const FINEST: f64 = 1e-16;

/// The last rung aims at the first share of the room, and any from the second on ends the ladder.
const AIM: f64 = 0.88;
const ENOUGH: f64 = 0.7;

/// A rung has about so many times the terms of the one before. The last has fewer, so that it hits its aim.
const GROWTH: f64 = 4.0;
const LAST_GROWTH: f64 = 3.0;

/// A rung that adds less is not worth its time.
const LEAST_GROWTH_IN_TIME: f64 = 1.3;

/// Bounds on the ratio of two cut-offs in a row.
const STEPS: [f64; 2] = [1.02, 16.0];

/// Fewer terms than these say little about how they grow, and cost next to nothing.
const TELLING_TERMS: u64 = 1000;

/// Terms that grow as a lower power of the cut-off are nearly all there.
const FLAT_POWER: f64 = 0.05;

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Finished {
    pub rung: Rung,
    /// The shares of their memory and of their disk that the fullest ranks have used.
    pub shares: [f64; 2],
}

/// The rest of a rung has a region of its own, since earlier releases lacked it.
type Stored = (f64, u64, f64, Option<f64>, f64, [f64; 2]);

impl From<Finished> for Stored {
    fn from(Finished { rung, shares }: Finished) -> Self {
        (rung.min_coefficient, rung.terms, rung.value, rung.value_error, rung.seconds, shares)
    }
}

impl From<Stored> for Finished {
    fn from((min_coefficient, terms, value, value_error, seconds, shares): Stored) -> Self {
        Self { rung: Rung { min_coefficient, terms, value, value_error, seconds, ..Rung::default() }, shares }
    }
}

/// What is known so far. Each finished rung is finer than those before.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Climb {
    pub finished: Vec<Finished>,
    /// The coarsest cut-off that did not fit.
    pub too_fine: Option<f64>,
    /// The cut-off of the rung that is under way.
    pub trying: Option<f64>,
    /// What the job's other points would take at the last rung.
    #[serde(skip)]
    pub finish_seconds: f64,
    /// The cut-off from which a build makes no pair, if a gate's scale puts that above the largest coefficient.
    #[serde(skip)]
    pub coarsest: f64,
    #[serde(skip)]
    pub tolerance: Option<f64>,
}

#[derive(Serialize, Deserialize)]
pub enum Next {
    Try(f64),
    /// No cut-off is coarser, so the job is refused if this one does not fit.
    Need(f64),
    End(LadderBound),
}

impl Climb {
    pub fn push(&mut self, mut finished: Finished) {
        // A finer rung can take less, where its stages happen to be shorter.
        let before = self.finished.last().map_or([0.0; 2], |last| last.shares);
        finished.shares = [0, 1].map(|kind| finished.shares[kind].max(before[kind]));
        self.finished.push(finished);
        self.trying = None;
    }

    /// `unit` is near the observable's largest coefficient, and `finest` is the job's own cut-off, or 0.
    pub fn next(&self, unit: f64, finest: f64, seconds: Option<f64>) -> Next {
        let Some(last) = self.finished.last() else {
            let first = (FIRST * unit).max(STEPS[1] * self.too_fine.unwrap_or(0.0));
            return if first > unit.max(self.coarsest) {
                Next::Need(finest.max(rounded(first)))
            } else {
                Next::Try(finest.max(rounded(first)))
            };
        };
        let error = last.rung.estimate.and_then(|estimate| estimate.error);
        if error.zip(self.tolerance).is_some_and(|(error, tolerance)| error <= tolerance) {
            return Next::End(LadderBound::Tolerance);
        }
        if let Some(cut_off) = self.trying.filter(|&cut_off| Some(cut_off) > self.too_fine) {
            return Next::Try(cut_off);
        }
        let from = last.rung.min_coefficient;
        if from <= finest {
            return Next::End(LadderBound::CutOff);
        }
        if let Some(full) = (0..2).find(|&kind| self.grown_share(last, kind) >= ENOUGH) {
            return Next::End([LadderBound::Memory, LadderBound::Disk][full]);
        }
        let in_time = seconds.map_or(f64::INFINITY, |seconds| self.growth_in(seconds));
        if in_time < LEAST_GROWTH_IN_TIME {
            return Next::End(LadderBound::Time);
        }
        let left = self.growth_to_aim(0).min(self.growth_to_aim(1)).min(in_time);
        let growth = if left <= GROWTH { left } else { (left / LAST_GROWTH).clamp(2.0, GROWTH) };
        let wanted = match self.power() {
            Some(power) if power < FLAT_POWER => 0.0,
            power => from / growth.powf(power.unwrap_or(2.0).recip()).clamp(STEPS[0], STEPS[1]),
        };
        let wanted = if wanted < FINEST * unit { finest } else { finest.max(rounded(wanted)) };
        match self.too_fine {
            Some(failed) if from < failed * STEPS[0].powi(2) => Next::End(LadderBound::Memory),
            Some(failed) if wanted <= failed * STEPS[0] => match (from * failed).sqrt().max(from / STEPS[1]) {
                between if between < FINEST * unit => Next::End(LadderBound::CutOff),
                between => Next::Try(rounded(between)),
            },
            _ => Next::Try(wanted),
        }
    }

    pub fn has_filled_memory(&self) -> bool {
        self.finished.last().is_some_and(|last| self.grown_share(last, 0) >= ENOUGH)
    }

    /// A rung's share of the disk, or of the memory that the first rung has left. A probe or the results may fill most of
    /// the memory at any cut-off.
    fn grown_share(&self, finished: &Finished, kind: usize) -> f64 {
        let fixed = Some(self.finished[0].shares[kind]).filter(|&share| kind == 0 && share < 1.0).unwrap_or(0.0);
        (finished.shares[kind] - fixed) / (1.0 - fixed)
    }

    fn last_two(&self) -> Option<&[Finished; 2]> {
        self.finished.last_chunk()
    }

    /// The terms go as the cut-off to minus this.
    fn power(&self) -> Option<f64> {
        let [before, last] = self.last_two()?.map(|finished| finished.rung);
        let growth = last.terms.max(1) as f64 / before.terms.max(1) as f64;
        let power = growth.ln() / (before.min_coefficient / last.min_coefficient).ln();
        Some(if last.terms < TELLING_TERMS { power.max(1.0) } else { power })
    }

    /// How many times the terms would bring one of the shares to the aim.
    fn growth_to_aim(&self, kind: usize) -> f64 {
        let share = self.finished.last().map_or(0.0, |last| self.grown_share(last, kind));
        let in_proportion = AIM / share;
        // Some of the room goes to buffers that do not grow with the terms.
        let along_line = self.last_two().map(|[before, last]| {
            let added_terms = 1.0 - before.rung.terms as f64 / last.rung.terms as f64;
            1.0 + added_terms * (AIM - share) / (share - self.grown_share(before, kind))
        });
        along_line.filter(|&growth| growth > 1.0).map_or(in_proportion, |growth| growth.min(1.5 * in_proportion))
    }

    /// How many times the terms the rest of the time allows, with the rungs on the way there.
    fn growth_in(&self, seconds: f64) -> f64 {
        let spent: f64 = self.finished.iter().map(|finished| finished.rung.seconds).sum();
        // With few terms, the points' time is that of their rounds, which no cut-off saves.
        let price = |Finished { rung, .. }: &Finished| {
            rung.seconds + f64::from(rung.terms >= TELLING_TERMS) * self.finish_seconds
        };
        let growth = AIM * (seconds - spent) / self.finished.last().map_or(0.0, price);
        if growth <= GROWTH { growth } else { GROWTH.max(growth / 1.5) }
    }
}

/// To three digits, which a user can copy into a job file.
pub fn rounded(cut_off: f64) -> f64 {
    format!("{cut_off:.2e}").parse().expect("a number that was printed parses")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Climbs for a job whose time goes as its terms. Returns also the time in all, that of failures included.
    fn climb(terms: impl Fn(f64) -> f64, room: f64, finest: f64, seconds: Option<f64>) -> (Finished, LadderBound, f64) {
        let (mut climb, mut spent) = (Climb::default(), 0.0);
        for _ in 0..60 {
            let min_coefficient = match climb.next(1.0, finest, seconds) {
                Next::Try(cut_off) | Next::Need(cut_off) => cut_off,
                Next::End(bound) => return (climb.finished[climb.finished.len() - 1], bound, spent),
            };
            let terms = terms(min_coefficient).max(1.0);
            spent += terms.min(room);
            let rung = Rung { min_coefficient, terms: terms as u64, seconds: terms, ..Rung::default() };
            match 0.05 + 0.95 * terms / room {
                share @ ..=1.0 => climb.finished.push(Finished { rung, shares: [share, 0.0] }),
                _ => climb.too_fine = Some(min_coefficient),
            }
        }
        panic!("the ladder has no end");
    }

    #[test]
    fn smooth_growth_fills_the_room_in_little_more_than_the_last_rung() {
        for (power, room) in
            [0.7, 1.3, 2.0, 3.5].into_iter().flat_map(|power| [1e6, 2.3e7, 7e9].map(|room| (power, room)))
        {
            let (last, bound, spent) = climb(|cut_off| (0.1 / cut_off).powf(power), room, 0.0, None);
            assert!(bound == LadderBound::Memory && last.shares[0] >= 0.7, "{power} {room}");
            assert!(spent < 2.0 * last.rung.seconds, "{power} {room}: {}", spent / last.rung.seconds);
        }
    }

    #[test]
    fn a_jump_in_the_terms_ends_the_ladder_just_above_it() {
        let (last, bound, _) = climb(|cut_off| if cut_off < 3e-5 { 1e9 } else { 5e3 }, 1e6, 0.0, None);
        assert!(bound == LadderBound::Memory && (3e-5..3.2e-5).contains(&last.rung.min_coefficient));
    }

    #[test]
    fn a_job_that_fits_ends_at_its_own_cut_off_or_at_none() {
        for (most, finest) in [(7.0, 0.0), (1e5, 0.0), (1e5, 1.2345e-4), (1e5, 0.5)] {
            let (last, bound, _) = climb(|cut_off| cut_off.powi(-2).min(most), 1e6, finest, None);
            assert_eq!((last.rung.min_coefficient, bound), (finest, LadderBound::CutOff));
        }
    }

    #[test]
    fn the_other_points_count_toward_a_limit_in_time() {
        let mut climb = Climb::default();
        climb.push(Finished {
            rung: Rung { min_coefficient: 0.02, terms: 5000, seconds: 0.1, ..Rung::default() },
            shares: [0.0; 2],
        });
        assert!(matches!(climb.next(1.0, 0.0, Some(2.0)), Next::Try(_)));
        climb.finish_seconds = 1.5;
        assert!(matches!(climb.next(1.0, 0.0, Some(2.0)), Next::End(LadderBound::Time)));
    }

    #[test]
    fn a_limit_in_time_is_kept_and_mostly_used() {
        for seconds in [1e5, 3e5, 1e6, 4e7] {
            let (_, bound, spent) = climb(|cut_off| (0.1 / cut_off).powi(2), 1e12, 0.0, Some(seconds));
            assert!(bound == LadderBound::Time && (0.5..=1.0).contains(&(spent / seconds)), "{spent} of {seconds}");
        }
    }
}
