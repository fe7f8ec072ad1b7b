//! What a rank knows of its [resident code](hashferry_control::code), which counts against its budget.
#![allow(unsafe_code)]

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use hashferry_control::code::Trimmed;
pub(super) use hashferry_control::code::{is_mapped_by_page, shed};

static TRIMMED: OnceLock<Trimmed> = OnceLock::new();

/// What a rank maps less if its linker has put together the functions of each phase.
const SAVED_BY_ORDER_BYTES: u64 = 640 << 10;

static IS_ORDERED: AtomicBool = AtomicBool::new(false);

pub(super) fn note_order() {
    IS_ORDERED.store(true, Relaxed);
}

pub(super) fn saved_by_order_bytes() -> u64 {
    if IS_ORDERED.load(Relaxed) { SAVED_BY_ORDER_BYTES } else { 0 }
}

/// By the time that a rank joins, its language's start-up has set a peak that a small rank never reaches again.
#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = {
    extern "C" fn trim_if_a_rank() {
        if std::env::var_os(hashferry_control::env::AGENT).is_some() {
            trim();
        }
    }
    trim_if_a_rank
};

/// Sheds the code that has run so far, the first time that it is called. Returns how many bytes that was.
pub(super) fn trim() -> u64 {
    TRIMMED.get_or_init(Trimmed::now).shed_bytes
}

/// Whether this is a rank.
pub(super) fn is_trimmed() -> bool {
    TRIMMED.get().is_some()
}

/// Whether this is a rank whose unused code builds up, so that it should [`shed`] it now and then.
pub(super) fn builds_up() -> bool {
    TRIMMED.get().is_some_and(Trimmed::builds_up)
}
