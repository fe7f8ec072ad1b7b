//! Notices that an open file has been cut short, as by `truncate`, even if later writes have made it as long again.
//!
//! A file that is shorter than it was has been cut. A write past its end would hide that behind a hole. So each such write
//! is followed by a look at the last byte before it that was not 0, the *witness*.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::disk::NamedFile;
use crate::error::proves_damage;

const CUT_SHORT: &str = "it was cut short while in use";

/// A guard lies beyond the data by one part in so many, so that it seldom moves. What it leaves between is a hole.
const GUARD_PARTS: u64 = 32;

#[derive(Default)]
pub struct Shrinkage {
    least_bytes: AtomicU64,
    witness: Mutex<Option<u64>>,
}

impl Shrinkage {
    /// The file has been at least so long.
    pub fn note_write(&self, end: u64) {
        self.least_bytes.fetch_max(end, SeqCst);
    }

    fn witness(&self) -> MutexGuard<'_, Option<u64>> {
        self.witness.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl NamedFile {
    /// Writes at the end of a file that has one writer.
    pub(super) fn append_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.lengthen(bytes, offset, &mut self.shrinkage.witness())
    }

    /// Keeps a *guard* byte at or beyond `end`. Writes before that, from any thread or process, then cannot lengthen the file.
    pub(super) fn guard(&self, end: u64) -> io::Result<()> {
        let mut witness = self.shrinkage.witness();
        if *witness >= Some(end) { Ok(()) } else { self.lengthen(&[1], end + end / GUARD_PARTS, &mut witness) }
    }

    /// Where the witness lies, which no hole may cover. It only moves on, and nothing has been written beyond it.
    pub(super) fn witness_offset(&self) -> Option<u64> {
        *self.shrinkage.witness()
    }

    /// A cut before the write leaves a 0 for the witness. One after it leaves the file too short.
    fn lengthen(&self, bytes: &[u8], offset: u64, witness: &mut Option<u64>) -> io::Result<()> {
        self.write_at(bytes, offset)?;
        let mut byte = [1];
        match witness.map_or(Ok(()), |place| self.read_at(&mut byte, place)) {
            Err(error) if !proves_damage(&error) => return Err(error),
            Ok(()) if byte == [0] => self.lose(CUT_SHORT),
            _ => {}
        }
        *witness = bytes.iter().rposition(|byte| *byte != 0).map(|place| offset + place as u64).or(*witness);
        Ok(())
    }

    /// Finds out whether it is lost.
    pub(super) fn look_for_loss(&self) -> io::Result<()> {
        let least_bytes = self.shrinkage.least_bytes.load(SeqCst);
        match (!self.is_lost()).then(|| self.bytes()) {
            Some(Ok(bytes)) if bytes < least_bytes => self.lose(CUT_SHORT),
            Some(Ok(bytes)) => self.shrinkage.note_write(bytes),
            Some(Err(error)) if !self.is_lost_by(&error) => return Err(error),
            _ => {}
        }
        Ok(())
    }
}
