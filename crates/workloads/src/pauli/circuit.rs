//! The job as ranks see it. They read the payload a little at a time, so that none holds the circuit or the points.
//!
//! The payload is the [`Header`] in a fixed room, then the points as little-endian `f64`s, then the library's circuit.

use std::fs::File;
use std::os::unix::fs::FileExt;

use hashferry::{Circuit, CircuitWriter, Error, Gate, Result};
use serde::{Deserialize, Serialize};

use super::strings::{WORD_QUBITS, conjugate};
use crate::Mode;
use crate::job::{Factor, PauliJob};

const HEADER_BYTES: usize = 128;

/// The job's rules.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    /// The length of a point.
    pub parameters: usize,
    /// Points in the job file.
    pub points: usize,
    pub max_weight: Option<u32>,
    pub min_coefficient: Option<f64>,
    pub mode: Mode,
}

/// What every rank of the job is given.
pub fn payload(job: &PauliJob, mode: Mode) -> Vec<u8> {
    let PauliJob { max_weight, min_coefficient, .. } = *job;
    let header =
        Header { parameters: job.parameters.len(), points: job.points().count(), max_weight, min_coefficient, mode };
    let mut bytes = vec![0; HEADER_BYTES];
    postcard::to_slice(&header, &mut bytes).expect("a few numbers fit");
    bytes.extend(job.points().flatten().flat_map(|number| number.to_le_bytes()));
    bytes.extend(write(job).into_bytes());
    bytes
}

/// The observable and the gates, last first. Keys leave out the qubits that no term can reach.
pub fn write(job: &PauliJob) -> CircuitWriter {
    let (reached, gates) = light_cone(job);
    let places: Vec<u32> =
        reached.iter().scan(0, |next, &is| Some(std::mem::replace(next, *next + u32::from(is)))).collect();
    let bits = |string: &[Factor]| -> Vec<u32> {
        let of_factor = |factor: &Factor| {
            let ((x, z), bit) = (factor.axis.bits(), 2 * places[factor.qubit as usize]);
            x.then_some(bit).into_iter().chain(z.then_some(conjugate(bit)))
        };
        string.iter().flat_map(of_factor).collect()
    };
    let qubits = reached.iter().filter(|&&is_reached| is_reached).count();
    let mut writer = CircuitWriter::new(qubits.div_ceil(WORD_QUBITS as usize), job.parameters.len());
    for term in &job.observable {
        writer.term(&bits(&term.pauli), term.coefficient).expect("a job's terms were checked");
    }
    for gate in gates {
        let shift = bits(&gate.pauli);
        let gate = Gate { test: shift.iter().copied().map(conjugate).collect(), shift, angle: gate.angle };
        writer.gate(&gate).expect("a job's gates were checked");
    }
    writer
}

/// Whether some term may have a factor on each qubit, and the gates that touch one of those, in the order of the build.
fn light_cone(job: &PauliJob) -> (Vec<bool>, Vec<&crate::job::Gate>) {
    let mut reached = vec![false; job.qubits as usize];
    job.observable.iter().flat_map(|term| &term.pauli).for_each(|factor| reached[factor.qubit as usize] = true);
    let mut inside = Vec::new();
    for gate in job.gates.iter().rev() {
        if gate.pauli.iter().any(|factor| reached[factor.qubit as usize]) {
            gate.pauli.iter().for_each(|factor| reached[factor.qubit as usize] = true);
            inside.push(gate);
        }
    }
    (reached, inside)
}

/// Reads a [`payload`].
pub struct Payload {
    file: File,
    start: u64,
    pub header: Header,
}

impl Payload {
    /// The payload starts `start` bytes into the file.
    pub fn open(file: File, start: u64) -> Result<Self> {
        let mut bytes = [0; HEADER_BYTES];
        file.read_exact_at(&mut bytes, start)?;
        let header = postcard::from_bytes(&bytes)
            .map_err(|error| Error::Malformed(format!("the job does not decode: {error}")))?;
        Ok(Self { file, start, header })
    }

    fn point_start(&self, number: usize) -> u64 {
        self.start + (HEADER_BYTES + 8 * number * self.header.parameters) as u64
    }

    /// One of the job's points. The build is made at the first.
    pub fn point(&self, number: usize) -> Result<Vec<f64>> {
        let mut bytes = vec![[0; 8]; self.header.parameters];
        self.file.read_exact_at(bytes.as_flattened_mut(), self.point_start(number))?;
        Ok(bytes.into_iter().map(f64::from_le_bytes).collect())
    }

    pub fn circuit(&self) -> Result<Circuit> {
        Circuit::in_file(self.file.try_clone()?, self.point_start(self.header.points))
    }
}
