//! A rank's peak of memory, which its commits carry to the later attempts of the same launch.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{Commits, PEAK_STREAM};
use crate::Result;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Peak {
    pub resident_bytes: u64,
    pub exact_bytes: u64,
    pub private_bytes: u64,
}

impl Commits {
    /// Over this attempt, and over earlier ones of this launch up to their last commit.
    pub(crate) fn peak(&self) -> Result<Peak> {
        let (earlier, now) = (self.earlier_peak, self.budget.resident()?);
        Ok(Peak {
            resident_bytes: earlier.resident_bytes.max(now.peak_bytes).max(now.high_water_bytes),
            exact_bytes: earlier.exact_bytes.max(now.peak_bytes),
            private_bytes: earlier.private_bytes.max(now.private_bytes),
        })
    }

    pub(super) fn restore_peak(&mut self) -> Result<()> {
        let mut peak = Peak::default();
        if self.is_resume_of_this_launch && self.streams.length(PEAK_STREAM) > 0 {
            self.saved().read_stream(PEAK_STREAM, 0, peak.as_mut_bytes())?;
        }
        self.earlier_peak = peak;
        Ok(())
    }
}
