//! Writes the propagated operator. Each rank streams its own terms to a `.npy` file of its own.
//!
//! Each header ends with a stamp that names the whole operator, so a reader can tell whether files belong together.

use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hashferry::{Drafts, Error, OwnTerms, Result, World};
use serde::{Deserialize, Serialize};

use super::strings::{Basis, Strings};
use crate::job::Operator;

/// The format wants a multiple of 64.
const HEADER_BYTES: usize = 192;

/// The stamp has 27 bytes, and the header's line feed follows it.
const STAMP_START: u64 = HEADER_BYTES as u64 - 28;

/// All that is written in the operator's folder has a name that starts so.
const PREFIX: &str = "terms-";

/// The same on every rank: the sum of the digests of the files.
pub type OperatorName = u64;

#[derive(Serialize, Deserialize)]
pub struct OperatorFiles {
    pub wanted: Operator,
    /// The job's qubits, and the one that each pair of a key's bits stands for.
    pub qubits: u32,
    pub places: Vec<u32>,
}

/// A rank's file, until it is put in place. Dropping it removes it.
pub struct Draft {
    drafts: Drafts,
    path: PathBuf,
    file: File,
    digest: u64,
}

fn file_name(world: &World) -> String {
    format!("{PREFIX}{}-of-{}.npy", world.rank(), world.size())
}

/// Whether a name is `terms-RANK-of-P.npy`.
fn is_operator_file(name: &str) -> bool {
    let numbers = name.strip_prefix(PREFIX).and_then(|rest| rest.strip_suffix(".npy")?.split_once("-of-"));
    numbers.is_some_and(|(rank, size)| rank.parse::<u32>().is_ok() && size.parse::<u32>().is_ok())
}

/// A comment after the header's dictionary, which may have no other keys.
fn stamp(name: OperatorName) -> String {
    format!("# operator {name:016x}")
}

/// A digest starts from the file's name, so that files cannot stand in for each other. Then come a header of zeros, the
/// rows, and the header without its stamp.
fn hasher_for(path: &Path) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new();
    hasher.update(path.file_name().unwrap_or_default().as_encoded_bytes());
    hasher
}

fn digest(hasher: &blake3::Hasher) -> u64 {
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// The digest of a file's present bytes, if it is stamped with that name.
fn stamped_digest(path: &Path, name: OperatorName) -> io::Result<Option<u64>> {
    let (mut file, mut header, mut hasher) = (File::open(path)?, [0; HEADER_BYTES], hasher_for(path));
    hasher.update(&header);
    file.read_exact(&mut header)?;
    let found = &mut header[STAMP_START as usize..HEADER_BYTES - 1];
    if *found != *stamp(name).as_bytes() {
        return Ok(None);
    }
    found.fill(b' ');
    io::copy(&mut file, &mut hasher)?;
    Ok(Some(digest(hasher.update(&header))))
}

impl Draft {
    /// Stamps the filled file, and syncs it. All ranks must call it.
    pub fn seal(&self, world: &mut World) -> Result<OperatorName> {
        let mut name = [self.digest];
        world.all_reduce(&mut name, u64::wrapping_add)?;
        let sealed = self.file.write_all_at(stamp(name[0]).as_bytes(), STAMP_START).and_then(|()| self.file.sync_all());
        sealed.map(|()| name[0]).map_err(|error| Drafts::unwritable(&self.path, &error))
    }

    /// Replaces the folder's operator, durably. All ranks must call it, after a commit that follows [`seal`](Self::seal).
    pub fn install(self, world: &mut World) -> Result<()> {
        self.drafts.install(world, &file_name(world), is_operator_file)
    }
}

/// The drafts' folder stays, since a rank that missed it would blame that, and not what made this one give up.
impl Drop for Draft {
    fn drop(&mut self) {
        let _ = std::fs::remove_file(self.drafts.path().join(self.path.file_name().unwrap_or_default()));
    }
}

impl OperatorFiles {
    fn folder(&self) -> &Path {
        Path::new(&self.wanted.folder)
    }

    /// Fails before the work does, if it can.
    pub fn make_folder(&self) -> Result<()> {
        Drafts::make_folder(self.folder())
    }

    /// Whether every rank has its file of that operator in place, whole and there to stay. All ranks must call it.
    pub fn are_of(&self, world: &mut World, name: OperatorName) -> Result<bool> {
        let own_name = file_name(world);
        Drafts::end_earlier(world, self.folder(), PREFIX)?;
        // The attempt that put it there may have ended before it synced the folder.
        let own = Drafts::sync_folder(self.folder()).and_then(|()| stamped_digest(&self.folder().join(own_name), name));
        let mut sums = own.ok().flatten().map_or([1, 0], |digest| [0, digest]);
        world.all_reduce(&mut sums, u64::wrapping_add)?;
        Ok(sums == [0, name])
    }

    /// An empty one. All ranks must call it.
    pub fn draft(&self, world: &mut World) -> Result<Draft> {
        let name = file_name(world);
        let drafts = Drafts::open(world, self.folder(), PREFIX)?;
        let (file, path) = (File::create(drafts.path().join(&name)), self.folder().join(name));
        Ok(Draft { file: file.map_err(|error| Drafts::unwritable(&path, &error))?, drafts, path, digest: 0 })
    }

    pub fn fill(&self, draft: &mut Draft, algebra: &Strings, terms: OwnTerms<'_>, bar: f64) -> Result<()> {
        let mut hasher = hasher_for(&draft.path);
        match self.write(&draft.file, &mut hasher, algebra, terms, bar) {
            Err(Error::Io(error)) => return Err(Drafts::unwritable(&draft.path, &error)),
            written => written?,
        }
        draft.digest = digest(&hasher);
        Ok(())
    }

    fn write(
        &self,
        file: &File,
        hasher: &mut blake3::Hasher,
        algebra: &Strings,
        terms: OwnTerms<'_>,
        bar: f64,
    ) -> Result<()> {
        let (mut writer, mut count) = (BufWriter::with_capacity(32 << 10, Hashed(file, hasher)), 0u64);
        let mut string = vec![0u8; self.qubits.div_ceil(4) as usize];
        writer.write_all(&[0; HEADER_BYTES])?;
        terms.each_batch(|keys, coefficients| {
            let all = keys.chunks_exact(algebra.negative.len()).zip(coefficients);
            for (key, coefficient) in all.filter(|(_, coefficient)| coefficient.abs() > bar) {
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
        let header = [b"\x93NUMPY\x01\x00", &(text.len() as u16).to_le_bytes()[..], text.as_bytes()].concat();
        writer.get_mut().1.update(&header);
        Ok(file.write_all_at(&header, 0)?)
    }
}

/// Hashes what it writes.
struct Hashed<'a>(&'a File, &'a mut blake3::Hasher);

impl Write for Hashed<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|&count| _ = self.1.update(&bytes[..count]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
