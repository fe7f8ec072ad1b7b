//! How the solver has reached a part, as far as the library can see.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

#[derive(Default)]
pub(super) struct Uses {
    was_borrowed: AtomicBool,
    /// The solver has asked for a pointer, perhaps only to write.
    was_pointed_to: AtomicBool,
    pub loans: Arc<()>,
}

fn raise(flag: &AtomicBool) {
    // Threads that read together should not fight over the line.
    if !flag.load(Relaxed) {
        flag.store(true, Relaxed);
    }
}

impl Uses {
    pub fn note(&self) {
        raise(&self.was_borrowed);
    }

    pub fn note_pointer(&self) {
        raise(&self.was_pointed_to);
    }

    /// Whether it was borrowed, or a pointer was asked for, since the last call.
    pub fn take(&self) -> bool {
        self.was_borrowed.swap(false, Relaxed) | self.take_pointer()
    }

    pub fn take_pointer(&self) -> bool {
        self.was_pointed_to.swap(false, Relaxed)
    }

    /// Whether another language holds a pointer to it.
    pub fn is_lent(&self) -> bool {
        Arc::strong_count(&self.loans) > 1
    }
}
