//! Whether the solver has used a part: by a borrow, or through a pointer while its pages are watched.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::memory::{Buffer, Plain, Tripwire};

#[doc(hidden)]
#[derive(Clone, Default)]
pub struct Uses(Arc<AtomicBool>);

impl Uses {
    pub(super) fn note(&self) {
        // Threads that read together should not fight over the line.
        if !self.0.load(Relaxed) {
            self.0.store(true, Relaxed);
        }
    }

    /// Whether it was used since the last call.
    pub(super) fn take(&self) -> bool {
        self.0.swap(false, Relaxed)
    }

    /// While the result lives, a touch of the buffer's elements is a use.
    pub(crate) fn watch<T: Plain>(&self, buffer: &Buffer<T>) -> Tripwire {
        buffer.tripwire(self.0.clone())
    }
}
