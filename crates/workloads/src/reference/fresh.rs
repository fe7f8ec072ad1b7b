//! A `pauli` job that is propagated at a point with that point's own pairs.

use super::cap::Cap;
use super::frame::without_cliffords;
use super::pauli::{Circuit, anticommute, product, worth};
use super::{CarefulSum, TooLarge, readouts};
use crate::answer::{Capping, Fresh};
use crate::job::{Angle, Cut, PauliJob, PauliString, Term};

struct Operator {
    terms: Vec<(PauliString, f64)>,
    pairs: u64,
    dropped: f64,
    bar: f64,
    capping: Option<Capping>,
}

/// After the gates that a cut leaves.
fn operator(
    job: &PauliJob,
    point: &[f64],
    cut: Cut,
    fits: impl Fn(u64) -> Result<(), TooLarge>,
) -> Result<Operator, TooLarge> {
    let mut job = job.clone();
    job.gates.drain(..cut.rotations);
    job.additions.blocks.retain(|block| block.start >= cut.rotations);
    job.additions.blocks.iter_mut().for_each(|block| *block = block.start - cut.rotations..block.end - cut.rotations);
    job.additions.cliffords.drain(..cut.cliffords);
    job.additions.cliffords.iter_mut().for_each(|gate| gate.after -= cut.rotations);
    for gate in &mut job.gates {
        let fixed = if gate.angle.is_rate() { Angle::Rate } else { Angle::Fixed };
        gate.angle = fixed(gate.angle.at(point));
    }
    let job = without_cliffords(&job);
    let circuit = Circuit::build(&job, false, fits)?;
    Ok(Operator {
        terms: circuit.built_terms().collect(),
        pairs: circuit.pairs(),
        dropped: circuit.dropped,
        bar: circuit.bar(),
        capping: circuit.cap.as_ref().map(Cap::outcome),
    })
}

/// With the counts of terms and pairs.
pub fn propagate(
    job: &PauliJob,
    point: &[f64],
    fits: impl Fn(u64) -> Result<(), TooLarge> + Copy,
) -> Result<(Fresh, [u64; 2]), TooLarge> {
    let value = |terms: &[(PauliString, f64)]| CarefulSum::of(terms.iter().map(|term| term.1 * worth(job, &term.0)));
    let (mut values, mut readings) = (Vec::new(), Vec::new());
    for &cut in &job.additions.cuts {
        let terms = operator(job, point, cut, fits)?.terms;
        values.push(value(&terms));
        readings.extend(readouts::read(job, &terms));
    }
    let Operator { terms, pairs, dropped, bar, capping } =
        operator(job, point, Cut { rotations: 0, cliffords: 0 }, fits)?;
    readings.extend(readouts::read(job, &terms));

    let slope = |generator: &Term| {
        let gains = terms.iter().filter(|term| anticommute(&generator.pauli, &term.0)).map(|(string, coefficient)| {
            let (partner, sign) = product(&generator.pauli, string);
            sign * coefficient * worth(job, &partner)
        });
        generator.coefficient * CarefulSum::of(gains)
    };
    let pool = without_cliffords(job).additions.pool;
    let slopes = pool.iter().map(|candidate| CarefulSum::of(candidate.iter().map(slope))).collect();
    let count = terms.iter().filter(|term| term.1.abs() > bar).count();
    let fresh = Fresh {
        estimate: None,
        value: value(&terms),
        dropped,
        values,
        slopes,
        readings,
        errors: None,
        capping,
        replayed: None,
        earlier_rules: false,
    };
    Ok((fresh, [count as u64, pairs]))
}
