//! Overlaps, OTOCs, product states and weights, each by its definition.

use std::collections::HashMap;

use super::CarefulSum;
use super::pauli::anticommute;
use crate::answer::Reading;
use crate::job::{PauliJob, PauliString, Readouts, Term};

/// `None` if the job has no readouts.
pub fn read(job: &PauliJob, terms: &[(PauliString, f64)]) -> Option<Reading> {
    let wanted = Some(&job.additions.readouts).filter(|&wanted| *wanted != Readouts::default())?;
    let coefficients: HashMap<_, _> = terms.iter().map(|(string, coefficient)| (string, *coefficient)).collect();
    let overlap = |other: &Vec<Term>| {
        CarefulSum::of(other.iter().map(|term| term.coefficient * coefficients.get(&term.pauli).unwrap_or(&0.0)))
    };
    let otoc = |other: &PauliString| {
        4.0 * CarefulSum::of(terms.iter().filter(|term| anticommute(other, &term.0)).map(|term| term.1 * term.1))
    };
    let expectation = |state: &Vec<[f64; 3]>| {
        let worth =
            |own: &PauliString| own.iter().map(|it| state[it.qubit as usize][it.axis as usize]).product::<f64>();
        CarefulSum::of(terms.iter().map(|term| term.1 * worth(&term.0)))
    };
    let mut weights = vec![CarefulSum::default(); job.qubits as usize + 1];
    terms.iter().for_each(|term| weights[term.0.len()].add(term.1 * term.1));
    let numbers = [
        wanted.overlaps.iter().map(overlap).collect(),
        wanted.otocs.iter().map(otoc).collect(),
        wanted.states.iter().map(expectation).collect(),
        weights.into_iter().filter(|_| wanted.weights).map(CarefulSum::total).collect(),
    ];
    Some(Reading { numbers, errors: Default::default() })
}
