//! The job as ranks see it. They read the payload a little at a time, so that none holds the circuit or the points.
//!
//! The payload is the [`Header`] in a fixed room, the points as little-endian `f64`s, the algebra, and the library's
//! circuit.

use std::fs::File;
use std::os::unix::fs::FileExt;

use hashferry::{Circuit, Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::layout::Layout;
use super::strings::Strings;
use crate::Mode;
use crate::job::PauliJob;

const HEADER_BYTES: usize = 128;

/// The job's rules.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    /// The length of a point.
    pub parameters: usize,
    /// Points in the job file.
    pub points: usize,
    rules_bytes: usize,
    pub min_coefficient: Option<f64>,
    pub mode: Mode,
}

/// What every rank of the job is given.
pub fn payload(job: &PauliJob, mode: Mode) -> Vec<u8> {
    let layout = Layout::new(job);
    let rules = postcard::to_stdvec(&layout.algebra()).expect("plain data serialises");
    let (parameters, points) = (job.parameters.len(), job.points().count());
    let header = Header { parameters, points, rules_bytes: rules.len(), min_coefficient: job.min_coefficient, mode };
    let mut bytes = vec![0; HEADER_BYTES];
    postcard::to_slice(&header, &mut bytes).expect("a few numbers fit");
    bytes.extend(job.points().flatten().flat_map(|number| number.to_le_bytes()));
    bytes.extend(rules);
    bytes.extend(layout.circuit().into_bytes());
    bytes
}

fn decode<T: DeserializeOwned>(file: &File, start: u64, length: usize) -> Result<T> {
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, start)?;
    postcard::from_bytes(&bytes).map_err(|error| Error::Malformed(format!("the job does not decode: {error}")))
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
        Ok(Self { header: decode(&file, start, HEADER_BYTES)?, file, start })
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

    pub fn algebra(&self) -> Result<Strings> {
        decode(&self.file, self.point_start(self.header.points), self.header.rules_bytes)
    }

    pub fn circuit(&self) -> Result<Circuit> {
        Circuit::in_file(self.file.try_clone()?, self.point_start(self.header.points) + self.header.rules_bytes as u64)
    }
}
