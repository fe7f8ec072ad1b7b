//! Writes the propagated operator. Each rank streams its own terms to a `.npy` file of its own.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use hashferry::{Error, OwnTerms, Result};
use serde::{Deserialize, Serialize};

use super::strings::{Basis, Strings};
use crate::job::Operator;

/// The format wants a multiple of 64.
const HEADER_BYTES: usize = 192;

#[derive(Serialize, Deserialize)]
pub struct OperatorFiles {
    pub wanted: Operator,
    /// The job's qubits, and the one that each pair of a key's bits stands for.
    pub qubits: u32,
    pub places: Vec<u32>,
}

impl OperatorFiles {
    /// Fails before the work does, if it can.
    pub fn make_folder(&self) -> Result<()> {
        fs::create_dir_all(&self.wanted.folder).map_err(|error| self.unwritable(&error))
    }

    /// The file appears whole or not at all.
    pub fn write(&self, (rank, size): (u32, u32), algebra: &Strings, terms: OwnTerms<'_>) -> Result<()> {
        let path = Path::new(&self.wanted.folder).join(format!("terms-{rank}-of-{size}.npy"));
        let unfinished = path.with_extension("unfinished");
        let write = || -> Result<()> {
            self.fill(&File::create(&unfinished)?, algebra, terms)?;
            Ok(fs::rename(&unfinished, &path)?)
        };
        write().map_err(|error| self.unwritable(&error))
    }

    fn unwritable(&self, error: &dyn std::error::Error) -> Error {
        Error::Input(format!("cannot write the operator to {}: {error}", self.wanted.folder))
    }

    fn fill(&self, file: &File, algebra: &Strings, terms: OwnTerms<'_>) -> Result<()> {
        let (mut writer, mut count) = (BufWriter::with_capacity(32 << 10, file), 0u64);
        let mut string = vec![0u8; self.qubits.div_ceil(4) as usize];
        writer.write_all(&[0; HEADER_BYTES])?;
        terms.each_batch(|keys, coefficients| {
            let all = keys.chunks_exact(algebra.negative.len()).zip(coefficients);
            for (key, coefficient) in all.filter(|(_, coefficient)| coefficient.abs() > self.wanted.above) {
                string.fill(0);
                for (first, mut word) in (0..).step_by(64).zip(key.iter().copied()) {
                    while word != 0 {
                        let bit = first + word.trailing_zeros() as usize;
                        let bit = 2 * self.places[bit / 2] as usize + bit % 2;
                        string[bit / 8] |= 1 << (bit % 8);
                        word &= word - 1;
                    }
                }
                writer.write_all(&coefficient.to_le_bytes())?;
                writer.write_all(&string)?;
                count += 1;
            }
            Ok(())
        })?;
        writer.flush()?;
        let name = if matches!(algebra.basis, Basis::Paulis { .. }) { "pauli" } else { "majorana" };
        let fields = format!("[('coefficient', '<f8'), ('{name}', '|u1', ({},))]", string.len());
        let text = format!("{{'descr': {fields}, 'fortran_order': False, 'shape': ({count},)}}");
        let text = format!("{text:width$}\n", width = HEADER_BYTES - 11);
        file.write_all_at(
            &[b"\x93NUMPY\x01\x00", &(text.len() as u16).to_le_bytes()[..], text.as_bytes()].concat(),
            0,
        )?;
        Ok(file.sync_all()?)
    }
}
