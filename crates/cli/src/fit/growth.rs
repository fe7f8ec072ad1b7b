//! How a job goes on growing as its cut-off falls. See `journal/room-for-a-trillion-terms.md`.
//!
//! A *power* is how often its size doubles as the cut-off halves.

/// The squares of the coefficients have a fixed sum, so no higher power can last.
const STEEPEST: f64 = 2.0;

/// Even a job that shows no sign of levelling off is taken to fall short of that by so much.
const LEAST_SHORTFALL: f64 = 0.03;

/// While the shortfall is small, it grows by about this share for each halving. Ten circuits gave 0 to 0.5.
const USUAL_BEND: f64 = 0.3;
const SHARPEST_BEND: f64 = 0.5;

/// Small angles make terms in spurts. The high size allows for one more like the steepest of so many steps.
const RECENT_STEPS: usize = 5;

/// By how much the powers of neighbouring steps differ in a job that grows evenly.
const POWER_MARGIN: f64 = 0.05;

/// A smaller job says little about how it grows.
const TELLING_SIZE: f64 = 1000.0;

#[derive(Clone, Copy)]
pub struct Sample {
    pub cut_off: f64,
    pub size: f64,
}

impl Sample {
    fn power_up_to(self, finer: Self) -> f64 {
        (finer.size / self.size).log2() / (self.cut_off / finer.cut_off).log2()
    }
}

/// The place of the last sample with at most a quarter of the last one's size.
pub fn baseline(samples: &[Sample]) -> Option<usize> {
    let last = samples.last().filter(|last| last.size >= TELLING_SIZE)?;
    samples.iter().rposition(|sample| 4.0 * sample.size <= last.size)
}

/// A low, a likely and a high size at a finer cut-off. The samples come coarsest first.
pub fn sizes_at(cut_off: f64, samples: &[Sample]) -> Option<[f64; 3]> {
    let last = *samples.last()?;
    // The longer span evens out the steps that equal coefficients make, and the shorter shows a fall sooner.
    let far = samples.iter().rfind(|sample| 64.0 * sample.size <= last.size);
    let spans = [samples[baseline(samples)?]].into_iter().chain(far.copied());
    let power = spans.map(|sample| sample.power_up_to(last)).fold(STEEPEST - LEAST_SHORTFALL, f64::min);
    let recent = |steps| samples.windows(2).rev().take(steps).map(|step| step[0].power_up_to(step[1]));
    let flattest = (recent(1).fold(power, f64::min) - POWER_MARGIN).max(0.0);
    let steepest = recent(RECENT_STEPS).fold(power, f64::max) + POWER_MARGIN;
    let halvings = last.cut_off.log2() - cut_off.log2();
    let all = [
        doublings(flattest, SHARPEST_BEND, halvings),
        doublings(power, USUAL_BEND, halvings),
        steepest * halvings.min(1.0) + steepest.min(STEEPEST) * (halvings - 1.0).max(0.0),
    ];
    Some(all.map(|doublings| last.size * doublings.exp2()))
}

/// The integral of a power that falls to 0 along a logistic curve.
fn doublings(power: f64, bend: f64, halvings: f64) -> f64 {
    -STEEPEST / bend * (power / STEEPEST * (-bend * halvings).exp_m1()).ln_1p()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Real counts of terms, at cut-offs that halve, and then one at a far finer cut-off.
    #[test]
    fn the_range_holds_the_real_counts_of_unlike_circuits() {
        let circuits: [(_, f64, &[u32], _, f64); 6] = [
            ("Ising, weight 14", 8e-4, &[817_115, 2_850_912, 9_776_156], [5e-5, 91.27e6], 1.5),
            ("Ising, weight 16", 8e-4, &[935_900, 3_494_959, 13_137_608], [3.9e-6, 9_780_646_853.0], 1.5),
            ("lattice", 6.4e-3, &[3798, 13_927, 52_643], [1e-4, 11_482_429.0], 1.5),
            ("hub", 3.2e-3, &[8581, 32_562, 125_515], [5e-5, 22_863_842.0], 1.5),
            ("chain", 1e-4, &[58_724, 183_368, 506_074, 1_215_762], [3.125e-6, 5_115_715.0], 1.5),
            ("chemistry", 1e-4, &[7476, 224_636, 2_278_902, 2_911_404], [1.5625e-6, 12_381_986.0], 10.0),
        ];
        for (name, first, counts, [cut_off, real], factor) in circuits {
            let sample = |(&count, step): (&u32, i32)| Sample { cut_off: first / 2f64.powi(step), size: count.into() };
            let [low, likely, high] = sizes_at(cut_off, &Vec::from_iter(counts.iter().zip(0..).map(sample))).unwrap();
            assert!(low < likely.min(real) && likely.max(real) < high, "{name}: {low} to {high}");
            assert!((real / factor..real * factor).contains(&likely), "{name}: {likely}");
        }
    }

    #[test]
    fn a_job_that_has_hardly_grown_gets_no_figure() {
        for sizes in [[12.0, 900.0], [5000.0, 6000.0]] {
            let samples = [0, 1].map(|step| Sample { cut_off: [0.2, 0.1][step], size: sizes[step] });
            assert_eq!(sizes_at(1e-9, &samples), None);
        }
    }
}
