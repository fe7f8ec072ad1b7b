//! The job as ranks see it. They read the payload a little at a time, so that none holds the circuit or the points.
//!
//! The payload is the [`Header`] in a fixed room, the points as little-endian `f64`s, the algebra, the readout,
//! the rows of its sums, the pool's rows, and the library's circuit.

use std::fs::File;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use hashferry::{Circuit, Error, ErrorMode, Point, Propagator, Result, World};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::afresh::Readout;
use super::layout::Layout;
use super::pool::Pool;
use super::strings::Strings;
use crate::Mode;
use crate::job::{ErrorFields, Fit, Method, PauliJob};

const HEADER_BYTES: usize = 128;

/// The job's rules.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    /// The length of a point.
    pub parameters: usize,
    pub term_values: usize,
    /// Points in the job file.
    pub points: usize,
    algebra_bytes: u32,
    readout_bytes: u32,
    sums_bytes: u64,
    pool_bytes: u64,
    pub min_coefficient: Option<f64>,
    pub slope_floor: Option<f64>,
    max_terms: Option<NonZero<u64>>,
    pub method: Method,
    pub errors: ErrorFields,
    pub fit: Option<Fit>,
    pub mode: Mode,
}

impl Header {
    /// For a request that does or does not ask for errors.
    pub fn error_mode(&self, wants_errors: bool) -> ErrorMode {
        match (self.errors.are_wanted, wants_errors) {
            (false, _) => ErrorMode::Off,
            (true, false) => ErrorMode::Paused,
            (true, true) => ErrorMode::On,
        }
    }
}

/// What every rank of the job is given.
pub fn payload(job: &PauliJob, mode: Mode) -> Vec<u8> {
    let layout = Layout::new(job);
    let (circuit, stops) = layout.circuit();
    let algebra = postcard::to_stdvec(&layout.algebra()).expect("plain data serialises");
    let (readout, sums) = layout.readout(stops);
    let readout = postcard::to_stdvec(&readout).expect("plain data serialises");
    let pool = layout.pool_rows();
    let header = Header {
        parameters: job.parameters.len(),
        term_values: job.additions.term_values.len(),
        points: job.points().count(),
        algebra_bytes: algebra.len() as u32,
        readout_bytes: readout.len() as u32,
        sums_bytes: sums.as_bytes().len() as u64,
        pool_bytes: pool.as_bytes().len() as u64,
        min_coefficient: job.min_coefficient,
        slope_floor: job.additions.slope_floor,
        max_terms: job.additions.max_terms,
        method: job.additions.method,
        errors: job.additions.errors,
        fit: job.additions.fit,
        mode,
    };
    let mut bytes = vec![0; HEADER_BYTES];
    postcard::to_slice(&header, &mut bytes).expect("a few numbers fit");
    bytes.extend(job.points().flatten().flat_map(|number| number.to_le_bytes()));
    [&algebra, &readout, sums.as_bytes(), pool.as_bytes(), &circuit.into_bytes()]
        .iter()
        .for_each(|part| bytes.extend_from_slice(part));
    bytes
}

/// Changes the mode of a [`payload`].
pub fn set_mode(payload: &mut [u8], mode: Mode) {
    let room = &mut payload[..HEADER_BYTES];
    let header = Header { mode, ..postcard::from_bytes(room).expect("a payload starts with its header") };
    room.fill(0);
    postcard::to_slice(&header, room).expect("a few numbers fit");
}

fn decode<T: DeserializeOwned>(file: &File, start: u64, length: usize) -> Result<T> {
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, start)?;
    postcard::from_bytes(&bytes).map_err(|error| Error::Malformed(format!("the job does not decode: {error}")))
}

/// Reads a [`payload`].
pub struct Payload {
    file: Arc<File>,
    start: u64,
    pub header: Header,
}

impl Payload {
    /// The payload starts `start` bytes into the file.
    pub fn open(file: File, start: u64) -> Result<Self> {
        Ok(Self { header: decode(&file, start, HEADER_BYTES)?, file: Arc::new(file), start })
    }

    fn point_start(&self, number: usize) -> u64 {
        self.start + (HEADER_BYTES + 8 * number * self.header.parameters) as u64
    }

    /// One of the job's points. The build is made at the first.
    pub fn point(&self, number: usize) -> Result<Point<'static>> {
        Point::in_file(self.file.clone(), self.point_start(number), self.header.parameters)
    }

    pub fn algebra(&self) -> Result<Strings> {
        decode(&self.file, self.point_start(self.header.points), self.header.algebra_bytes as usize)
    }

    fn readout_start(&self) -> u64 {
        self.point_start(self.header.points) + u64::from(self.header.algebra_bytes)
    }

    pub fn readout(&self) -> Result<Readout> {
        decode(&self.file, self.readout_start(), self.header.readout_bytes as usize)
    }

    /// Where the rows of the readout's sums lie.
    pub fn sums(&self) -> (Arc<File>, u64) {
        (self.file.clone(), self.readout_start() + u64::from(self.header.readout_bytes))
    }

    fn pool_start(&self) -> u64 {
        self.sums().1 + self.header.sums_bytes
    }

    pub fn pool(&self, world: &World, candidates: usize) -> Pool {
        let (file, budget) = (self.file.clone(), world.budget().clone());
        Pool { candidates, file, start: self.pool_start(), bytes: self.header.pool_bytes, budget }
    }

    /// It takes up what the last commit holds.
    pub fn propagator(&self, world: &mut World) -> Result<Propagator<Strings>> {
        let Header { min_coefficient, slope_floor, .. } = self.header;
        let mut propagator =
            Propagator::new(world, self.circuit()?, self.algebra()?, &self.point(0)?, min_coefficient)?;
        propagator.never_retrace();
        propagator.set_errors(self.header.error_mode(true));
        propagator.set_error_terms(self.header.errors.terms);
        let Header { errors, method, fit, .. } = self.header;
        propagator.estimate_propagations(errors.are_estimated && method == Method::Afresh);
        propagator.estimate_builds(errors.are_estimated && method != Method::Afresh);
        propagator.set_tolerance(fit.and_then(|fit| fit.tolerance));
        propagator.set_max_terms(self.header.max_terms);
        slope_floor.map_or(Ok(()), |floor| propagator.set_slope_floor(floor))?;
        Ok(propagator)
    }

    pub fn circuit(&self) -> Result<Circuit> {
        Circuit::in_file(self.file.try_clone()?, self.pool_start() + self.header.pool_bytes)
    }
}
