//! Between two passes the inputs are idle, so a probe can have their room.

use super::Replay;

/// A smaller probe than one part in so many of the inputs is not worth the page faults of taking those again.
const INPUTS_PER_PROBE: u64 = 16;

impl Replay {
    /// What a probe of this size takes beyond the room that it is [lent](Self::lend_inputs).
    pub fn unlent_bytes(&self, probe_bytes: u64) -> u64 {
        if probe_bytes > self.input_bytes / INPUTS_PER_PROBE {
            probe_bytes.saturating_sub(self.input_bytes)
        } else {
            probe_bytes
        }
    }

    /// Frees the inputs until the next pass starts, if that pays for a probe of this size.
    pub fn lend_inputs(&mut self, probe_bytes: u64) {
        if self.unlent_bytes(probe_bytes) < probe_bytes {
            self.lent_bytes += self.inputs.array.release();
        }
    }
}
