//! The fields `overlaps`, `otocs`, `states` and `weights`.

use super::JobError;
use super::node::{Node, Object};
use super::pauli::{Strings, observable, string};
use crate::job::{Method, PauliJob, Readouts, limits};

/// A Bloch vector may be so much longer than 1, as one is that was worked out in 32-bit floats.
const LENGTH_MARGIN: f64 = 1e-6;

/// For a job that has its method and its cuts.
pub fn read(object: &Object<'_>, strings: &mut Strings, job: &PauliJob) -> Result<Readouts, JobError> {
    let nodes @ [overlaps, otocs, states, weights] = Readouts::NAMES.map(|name| object.optional(name));
    let readouts = Readouts {
        overlaps: each(overlaps, |node| observable(node, strings))?,
        otocs: each(otocs, |node| string(node, job.qubits))?,
        states: each(states, |node| state(node, job.qubits))?,
        weights: weights.map_or(Ok(false), |node| node.flag())?,
    };
    let room = limits::READINGS.min(limits::GRADIENT_ENTRIES / 2 / job.points().count() as u64);
    let own_strings = [readouts.overlaps.iter().map(Vec::len).sum(), readouts.otocs.len(), 0, 0];
    let mut numbers = 0;
    for ((node, count), strings) in nodes.into_iter().zip(readouts.counts(job.qubits)).zip(own_strings) {
        let Some(node) = node.filter(|_| count > 0) else { continue };
        numbers += count as u64 * (job.additions.cuts.len() as u64 + 1);
        let trouble = if job.additions.method != Method::Afresh {
            "only a job with \"gradient\": false takes this field".into()
        } else if !job.additions.preparation.is_empty() {
            "this is read from the operator of the \"gates\" alone, so the job takes no \"preparation\" but []".into()
        } else if numbers > room {
            format!("over all circuits, a point would get {numbers} such numbers, and the limit is {room}")
        } else if strings as u64 * u64::from(job.qubits.max(32)) > limits::POOL_QUBITS {
            format!("these strings times the job's qubits come to more than {}", limits::POOL_QUBITS)
        } else {
            continue;
        };
        return Err(node.error(trouble));
    }
    Ok(readouts)
}

fn each<T>(list: Option<Node<'_>>, read: impl FnMut(Node<'_>) -> Result<T, JobError>) -> Result<Vec<T>, JobError> {
    list.map_or(Ok(Vec::new()), |list| list.list(limits::READINGS, read))
}

fn state(list: Node<'_>, qubits: u32) -> Result<Vec<[f64; 3]>, JobError> {
    let vectors = list.list(limits::QUBITS, bloch_vector)?;
    if vectors.len() != qubits as usize {
        return Err(
            list.error(format!("the state has {} Bloch vectors, but the job has {qubits} qubits", vectors.len()))
        );
    }
    Ok(vectors)
}

fn bloch_vector(list: Node<'_>) -> Result<[f64; 3], JobError> {
    let Ok(vector) = <[f64; 3]>::try_from(list.list(limits::QUBITS, |node| node.number())?) else {
        return Err(list.error("a Bloch vector is three numbers: [x, y, z]"));
    };
    let length = libm::hypot(libm::hypot(vector[0], vector[1]), vector[2]);
    if length > 1.0 + LENGTH_MARGIN {
        return Err(list.error(format!("a Bloch vector is at most 1 long, and this one is {length:?} long")));
    }
    Ok(vector)
}
