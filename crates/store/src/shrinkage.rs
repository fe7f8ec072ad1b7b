//! Notices that an open file has been cut short, as by `truncate`, even if later writes have made it as long again.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, PoisonError};

use crate::disk::NamedFile;

/// So many of a file's last bytes are searched for one that is not 0.
const TAIL_BYTES: u64 = 4096;

/// For a file whose bytes never change once they are written.
#[derive(Default)]
pub struct Shrinkage {
    written_end: AtomicU64,
    last_look: Mutex<Look>,
}

#[derive(Default)]
struct Look {
    bytes: u64,
    /// The offset of the last byte that was seen not to be 0. A hole would make it so.
    witness: Option<u64>,
}

impl Shrinkage {
    pub fn note_write(&self, end: u64) {
        self.written_end.fetch_max(end, SeqCst);
    }

    /// The file's first byte has been written, and is not 0.
    pub fn note_start(&self) {
        self.last_look.lock().unwrap_or_else(PoisonError::into_inner).witness.get_or_insert(0);
    }

    pub fn check(&self, file: &NamedFile) -> io::Result<()> {
        let (written_end, bytes) = (self.written_end.load(SeqCst), file.bytes()?);
        let mut last = self.last_look.lock().unwrap_or_else(PoisonError::into_inner);
        let mut witness = [1];
        last.witness.filter(|_| bytes != last.bytes).map(|offset| file.read_at(&mut witness, offset)).transpose()?;
        if bytes < written_end.max(last.bytes) || witness == [0] {
            return Err(file.damage("it was cut short while in use"));
        }
        if bytes > last.bytes {
            let start = bytes.saturating_sub(TAIL_BYTES);
            let mut tail = vec![0; (bytes - start) as usize];
            file.read_at(&mut tail, start)?;
            let witness = tail.iter().rposition(|byte| *byte != 0).map(|place| start + place as u64);
            // A label begins with its length.
            *last = Look { bytes, witness: witness.or(last.witness).or(Some(0)) };
        }
        Ok(())
    }
}
