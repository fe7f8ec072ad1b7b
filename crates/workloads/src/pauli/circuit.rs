//! The job as ranks see it: records in the payload file, read one at a time, so that no rank holds the circuit.
//!
//! The payload is a table of little-endian `u64` offsets, from each record's start to the next, and then the records
//! in postcard: the [`Header`], the owner hash's columns, each point, each block of the observable, each window.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use hashferry::LinearHash;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::limits::{
    BUILD_WORK, BYTES_PER_PARAMETER, FIXED_TABLE_BYTES, OBSERVABLE_BLOCK, PRUNE_WORK, TABLE_BYTES_PER_WORD,
    WINDOW_GATES, most_wide_tables,
};
use super::strings::{WORD_QUBITS, conjugate, key_with, x_bit};
use super::window::{Gates, Window};
use crate::Mode;
use crate::job::{Angle, Factor, PauliJob};

/// The job's sizes and rules.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    /// Words in a key.
    pub words: usize,
    /// Gates inside the light cone, each of which is a layer.
    pub layers: usize,
    /// Different generators among them.
    pub distinct_gates: usize,
    /// The most that the strings of one record take when decoded.
    pub record_bytes: usize,
    /// The length of a point.
    pub parameters: usize,
    /// Points in the job file.
    pub points: usize,
    /// Records that the observable takes.
    pub observable_blocks: usize,
    /// The size of the observable's largest coefficient.
    pub largest_coefficient: f64,
    /// The sum of `sin² θ` over the layers, at the point of the build.
    pub squared_sines: f64,
    /// As in the job.
    pub max_weight: Option<u32>,
    /// As in the job.
    pub min_coefficient: Option<f64>,
    pub mode: Mode,
}

impl Header {
    /// Windows of gates. The last may be short.
    pub fn windows(&self) -> usize {
        self.layers.div_ceil(WINDOW_GATES)
    }

    /// The numbers in the result of one point: seconds, value and gradient.
    pub fn result_row(&self) -> usize {
        2 + self.parameters
    }

    /// The work up to the end of so many layers of the build.
    pub fn work_built(&self, layers: usize) -> u64 {
        BUILD_WORK * layers as u64
    }

    /// The work up to where so many layers are left to prune.
    pub fn work_pruned(&self, layers_left: usize) -> u64 {
        self.work_before(0) - self.work_built(layers_left) * PRUNE_WORK / BUILD_WORK
    }

    /// The work up to a point's evaluation, in units of one layer replayed one way.
    pub fn work_before(&self, point: usize) -> u64 {
        let evaluations = if self.mode.only_counts { 0 } else { point as u64 };
        self.layers as u64 * (BUILD_WORK + PRUNE_WORK + 2 * evaluations)
    }

    /// The work of the whole job.
    pub fn work(&self) -> u64 {
        self.work_before(self.points)
    }

    /// What a rank holds whatever its terms are. Two records are decoded at a time, beside the bytes of one.
    pub fn table_bytes(&self, processes: u32) -> u64 {
        let records = 3 * self.record_bytes;
        let wide_tables = 2 * most_wide_tables(processes) * size_of::<[f64; 256]>();
        FIXED_TABLE_BYTES
            + TABLE_BYTES_PER_WORD * self.words as u64
            + BYTES_PER_PARAMETER * self.parameters as u64
            + (records + wide_tables) as u64
    }
}

/// A gate inside the light cone.
struct Gate {
    /// The bits of its generator's key. There is at least one.
    bits: Vec<u32>,
    angle: Angle,
}

/// An entry of the observable: the bits of its key, and its coefficient.
type Entry = (Vec<u32>, f64);

const FIRST_POINT: usize = 2;

/// What every rank of the job is given.
pub fn payload(job: &PauliJob, mode: Mode) -> Vec<u8> {
    pack(job, mode).1
}

/// A [`payload`], and its header.
pub fn pack(job: &PauliJob, mode: Mode) -> (Header, Vec<u8>) {
    let (words, observable, gates) = light_cone(job);
    let mut masks = vec![0; 64 * words];
    let windows: Vec<Gates> = gates.chunks(WINDOW_GATES).map(|gates| transposed(gates, &mut masks)).collect();
    let header = Header {
        words,
        layers: gates.len(),
        distinct_gates: gates.iter().map(|gate| &gate.bits).collect::<HashSet<_>>().len(),
        record_bytes: (windows.iter().map(|gates| size_of_val(&gates.columns[..])))
            .chain(
                observable.chunks(OBSERVABLE_BLOCK).map(|entries| entries.iter().map(|entry| 4 * entry.0.len()).sum()),
            )
            .fold(0, usize::max),
        parameters: job.parameters.len(),
        points: job.points().count(),
        observable_blocks: observable.len().div_ceil(OBSERVABLE_BLOCK),
        largest_coefficient: observable.iter().fold(0.0, |largest, entry| entry.1.abs().max(largest)),
        squared_sines: gates.iter().map(|gate| libm::sin(gate.angle.built_at(&job.parameters)).powi(2)).sum(),
        max_weight: job.max_weight,
        min_coefficient: job.min_coefficient,
        mode,
    };
    let mut records = vec![encode(&header), encode(owner_hash(words, &observable, &gates).columns())];
    records.extend(job.points().map(encode));
    records.extend(observable.chunks(OBSERVABLE_BLOCK).map(encode));
    records.extend(windows.iter().map(encode));

    let mut offset = 8 * (records.len() as u64 + 1);
    let mut bytes = offset.to_le_bytes().to_vec();
    for record in &records {
        offset += record.len() as u64;
        bytes.extend(offset.to_le_bytes());
    }
    records.iter().for_each(|record| bytes.extend(record));
    (header, bytes)
}

/// A window's gates by the bits of a key. `masks` has a zero for each bit, before and after.
fn transposed(gates: &[Gate], masks: &mut [u64]) -> Gates {
    let mut touched = Vec::new();
    for (number, gate) in gates.iter().enumerate() {
        for bit in gate.bits.iter().copied().map(conjugate) {
            if masks[bit as usize] == 0 {
                touched.push(bit);
            }
            masks[bit as usize] |= 1 << number;
        }
    }
    touched.sort_unstable();
    Gates {
        angles: gates.iter().map(|gate| gate.angle).collect(),
        columns: touched.into_iter().map(|bit| (bit, std::mem::take(&mut masks[bit as usize]))).collect(),
    }
}

fn encode(record: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(record).expect("plain data always serialises")
}

/// A linear hash with full rank on the keys, which lie in the span of the generators, moved by an entry of the
/// observable. Without full rank, half of the ranks would own nothing.
fn owner_hash(words: usize, observable: &[Entry], gates: &[Gate]) -> LinearHash {
    let origin = observable.first().map_or(&[][..], |entry| &entry.0);
    LinearHash::spreading(64 * words, 0, || {
        let moves = observable.iter().map(|entry| key_with(&[&entry.0, origin].concat(), words));
        gates.iter().map(|gate| key_with(&gate.bits, words)).chain(moves)
    })
}

/// The words in a key, the observable, and the gates that some term might anticommute with, in the order of the
/// build. Keys leave out the qubits that none of these touch.
fn light_cone(job: &PauliJob) -> (usize, Vec<Entry>, Vec<Gate>) {
    // For each qubit, whether some term may have its X bit, and its Z bit.
    let mut reached = vec![(false, false); job.qubits as usize];
    let reach = |reached: &mut [(bool, bool)], string: &[Factor]| {
        for factor in string {
            let ((x, z), bits) = (factor.axis.bits(), &mut reached[factor.qubit as usize]);
            *bits = (bits.0 | x, bits.1 | z);
        }
    };
    job.observable.iter().for_each(|term| reach(&mut reached, &term.pauli));
    let mut inside = Vec::new();
    for gate in job.gates.iter().rev() {
        let may_anticommute = |factor: &Factor| {
            let ((x, z), bits) = (factor.axis.bits(), reached[factor.qubit as usize]);
            x & bits.1 | z & bits.0
        };
        if gate.pauli.iter().any(may_anticommute) {
            reach(&mut reached, &gate.pauli);
            inside.push(gate);
        }
    }

    let mut touched = 0;
    let place = |&(x, z): &(bool, bool)| {
        touched += u32::from(x | z);
        x_bit(touched.saturating_sub(1))
    };
    let x_bits: Vec<u32> = reached.iter().map(place).collect();
    let bits = |string: &[Factor]| {
        let mut bits = Vec::with_capacity(2 * string.len());
        for factor in string {
            let ((x, z), bit) = (factor.axis.bits(), x_bits[factor.qubit as usize]);
            bits.extend(x.then_some(bit));
            bits.extend(z.then_some(conjugate(bit)));
        }
        bits
    };
    (
        touched.div_ceil(WORD_QUBITS).max(1) as usize,
        job.observable.iter().map(|term| (bits(&term.pauli), term.coefficient)).collect(),
        inside.iter().map(|gate| Gate { bits: bits(&gate.pauli), angle: gate.angle }).collect(),
    )
}

/// Reads a [`payload`].
pub struct Circuit {
    records: Records,
    /// The job's sizes and rules.
    pub header: Header,
}

impl Circuit {
    /// The payload starts `start` bytes into the file.
    pub fn open(file: File, start: u64) -> io::Result<Self> {
        let records = Records { bytes: file.metadata()?.len().saturating_sub(start), file, start };
        Ok(Self { header: records.read(0)?, records })
    }

    /// The hash that gives each key its owner.
    pub fn owner_hash(&self) -> io::Result<LinearHash> {
        self.records.read(1).map(LinearHash::from_columns)
    }

    /// One of the job's points. The layers are built at the first.
    pub fn point(&self, number: usize) -> io::Result<Vec<f64>> {
        self.records.read(FIRST_POINT + number)
    }

    /// Visits the key and coefficient of each entry of the observable whose hash `is_own`, in order.
    pub fn own_entries(
        &self,
        is_own: impl Fn(u32) -> bool,
        mut visit: impl FnMut(&[u64], f64) -> hashferry::Result<()>,
    ) -> hashferry::Result<()> {
        let hash = self.owner_hash()?;
        for block in 0..self.header.observable_blocks {
            for (bits, coefficient) in self.records.read::<Vec<Entry>>(FIRST_POINT + self.header.points + block)? {
                let key = key_with(&bits, self.header.words);
                if is_own(hash.hash(&key)) {
                    visit(&key, coefficient)?;
                }
            }
        }
        Ok(())
    }

    /// One window of gates. Past the last, they are empty.
    pub fn window(&self, number: usize) -> io::Result<Window> {
        if number >= self.header.windows() {
            return Ok(Window::default());
        }
        self.records.read(FIRST_POINT + self.header.points + self.header.observable_blocks + number).map(Window::new)
    }
}

struct Records {
    file: File,
    start: u64,
    bytes: u64,
}

impl Records {
    fn read<T: DeserializeOwned>(&self, number: usize) -> io::Result<T> {
        let mut bounds = [[0; 8]; 2];
        self.file.read_exact_at(bounds.as_flattened_mut(), self.start + 8 * number as u64)?;
        let [from, to] = bounds.map(u64::from_le_bytes);
        if from > to || to > self.bytes {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a record lies outside the job's payload"));
        }
        let mut record = vec![0; (to - from) as usize];
        self.file.read_exact_at(&mut record, self.start + from)?;
        postcard::from_bytes(&record).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
