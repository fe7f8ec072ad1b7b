//! The launcher's reader of job files, for those who take a job apart before they launch it.

use hashferry_workloads::job::{Job, JobError, parse_strings};
use pyo3::prelude::*;

use crate::error::InputError;

fn refusal(error: JobError) -> PyErr {
    InputError::new_err(error.to_string())
}

#[pyfunction]
#[pyo3(signature = (text, *, only_conflicts = false))]
pub fn check_job(py: Python<'_>, text: &[u8], only_conflicts: bool) -> PyResult<()> {
    let error = py.detach(|| if only_conflicts { Job::conflict_in(text) } else { Job::parse(text).err() });
    error.map(refusal).map_or(Ok(()), Err)
}

#[pyfunction]
pub fn pauli_strings(terms: &[u8], qubits: u32) -> PyResult<Vec<String>> {
    let strings = parse_strings(terms, qubits).map_err(refusal)?;
    let words = strings.iter().map(|string| string.iter().map(|factor| format!("{:?}{}", factor.axis, factor.qubit)));
    Ok(words.map(|words| words.collect::<Vec<_>>().join(" ")).collect())
}
