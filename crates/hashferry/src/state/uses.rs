//! How the solver has reached a part, as far as the library can see.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Default)]
pub(super) struct Uses {
    was_borrowed: AtomicBool,
    pub loans: Arc<()>,
}

impl Uses {
    pub fn note_borrow(&self) {
        // Threads that read together should not fight over the line.
        if !self.was_borrowed.load(Relaxed) {
            self.was_borrowed.store(true, Relaxed);
        }
    }

    /// Whether it was borrowed since the last call.
    pub fn take_borrowed(&self) -> bool {
        self.was_borrowed.swap(false, Relaxed)
    }

    /// Whether another language holds a pointer to it.
    pub fn is_lent(&self) -> bool {
        Arc::strong_count(&self.loans) > 1
    }
}
