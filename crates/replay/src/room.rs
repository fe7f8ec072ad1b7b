//! Each part of a replay's scratch lists its buffers, so that a commit can keep their sizes for the next attempt.

use hashferry_core::{Buffer, Plain, Result};

/// A buffer of scratch, whatever its elements are.
pub trait Room {
    fn room_bytes(&self) -> u64;

    /// Charges for so many bytes, and leaves it empty.
    fn reserve(&mut self, bytes: u64) -> Result<()>;
}

impl<T: Plain> Room for Buffer<T> {
    fn room_bytes(&self) -> u64 {
        self.charged_bytes()
    }

    fn reserve(&mut self, bytes: u64) -> Result<()> {
        self.set_len(bytes as usize / size_of::<T>()).map(|()| self.clear())
    }
}

pub type Rooms<'a> = Vec<&'a mut dyn Room>;
