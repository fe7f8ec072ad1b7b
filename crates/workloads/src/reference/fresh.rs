//! A `pauli` job that is propagated at a point with that point's own pairs.

use super::frame::without_cliffords;
use super::pauli::{Circuit, anticommute, product, worth};
use super::{CarefulSum, TooLarge};
use crate::answer::Fresh;
use crate::job::{Angle, Cut, PauliJob, PauliString, Term};

/// The terms after the gates that a cut leaves, and the pairs that those made.
fn operator(
    job: &PauliJob,
    point: &[f64],
    cut: Cut,
    fits: impl Fn(u64) -> Result<(), TooLarge>,
) -> Result<(Vec<(PauliString, f64)>, u64), TooLarge> {
    let mut job = PauliJob { min_coefficient: job.min_coefficient.or(Some(0.0)), ..job.clone() };
    job.gates.drain(..cut.rotations);
    job.additions.cliffords.drain(..cut.cliffords);
    job.additions.cliffords.iter_mut().for_each(|gate| gate.after -= cut.rotations);
    job.gates.iter_mut().for_each(|gate| gate.angle = Angle::Fixed(gate.angle.at(point)));
    let job = without_cliffords(&job);
    let exact_turn = |angle: Angle| angle.quarter_turns().filter(|_| job.min_coefficient > Some(0.0));
    let circuit = Circuit::build_with(&job, |angle| exact_turn(angle).unwrap_or(angle.at(point).sin_cos()), fits)?;
    Ok((circuit.built_terms().collect(), circuit.pairs()))
}

/// With the counts of terms and pairs.
pub fn propagate(
    job: &PauliJob,
    point: &[f64],
    fits: impl Fn(u64) -> Result<(), TooLarge> + Copy,
) -> Result<(Fresh, [u64; 2]), TooLarge> {
    let value = |terms: &[(PauliString, f64)]| CarefulSum::of(terms.iter().map(|term| term.1 * worth(job, &term.0)));
    let values = job.additions.cuts.iter().map(|&cut| Ok(value(&operator(job, point, cut, fits)?.0)));
    let values = values.collect::<Result<_, _>>()?;
    let (terms, pairs) = operator(job, point, Cut { rotations: 0, cliffords: 0 }, fits)?;

    let unit = job.observable.iter().fold(f64::MIN_POSITIVE, |most, term| term.coefficient.abs().max(most));
    let before = job.observable.iter().map(|term| (term.coefficient / unit).powi(2));
    let lost = CarefulSum::of(before.chain(terms.iter().map(|term| -(term.1 / unit).powi(2))));
    let slope = |generator: &Term| {
        let gains = terms.iter().filter(|term| anticommute(&generator.pauli, &term.0)).map(|(string, coefficient)| {
            let (partner, sign) = product(&generator.pauli, string);
            sign * coefficient * worth(job, &partner)
        });
        generator.coefficient * CarefulSum::of(gains)
    };
    let pool = without_cliffords(job).additions.pool;
    let slopes = pool.iter().map(|candidate| CarefulSum::of(candidate.iter().map(slope))).collect();
    let count = terms.iter().filter(|term| term.1.abs() > job.min_coefficient.unwrap_or(0.0)).count();
    let fresh = Fresh { value: value(&terms), dropped: lost.max(0.0).sqrt() * unit, values, slopes, replayed: None };
    Ok((fresh, [count as u64, pairs]))
}
