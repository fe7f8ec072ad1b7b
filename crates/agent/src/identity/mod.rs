//! A job's identity: one list of names and digests, which its commits hold.
//!
//! A launch finds the `inputs` that it names, and a tracer logs what each rank `opens`. In each attempt a host's `check`
//! lists both, and adds them to the ranks' cuts in their `stored` form. The leader holds the hosts' lists against each
//! other, and lets nothing start, commit or finish without their agreement. Rank 0's `stdin` is a stream, and has rules
//! of its own.

mod check;
mod events;
mod facts;
mod former;
mod hashing;
mod imports;
mod inputs;
mod names;
mod notes;
mod opens;
mod place;
mod refusals;
mod repeated;
mod source;
mod spool;
mod stdin;
mod stored;
mod way;
mod words;

use std::sync::{Mutex, MutexGuard};

pub use check::{Check, Memory};
use hashferry_protocol::{Digest, Entry, Name};
pub use inputs::{HASH_SEED, Inputs, hash_seed};
pub use opens::{CANNOT_START, TRACER_ROLE, WATCH_ROLE, are_inputs_named, serve_tracer, watch};
pub use repeated::repeated_stdin;
pub use source::{adopt_stdin, keep_stdin, note_stop, stdin_files};
pub use stored::forget_accepted_after;

/// Stands for no file, or for a variable that is not set.
const ABSENT: Digest = [0; 16];
/// Stands for code of the user's, whatever its bytes.
const PRESENT: Digest = [1; 16];
/// Stands for a file that the job has gone on without, or without checking. No file that comes back equals it.
const GONE: Digest = [2; 16];

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nobody panics with it locked")
}
