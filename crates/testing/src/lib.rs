//! What the tests of several crates share.

mod leash;

use std::fs::File;
use std::io::{self, Write};
use std::{env, thread};

pub use leash::Leash;

/// Names a file that collects what was left out, for `scripts/test.sh` to show at its end.
const LIST_VARIABLE: &str = "HASHFERRY_LEFT_OUT";

/// Says that a test leaves something out, because this machine lacks what it needs.
///
/// # Panics
/// In CI, where a test that has checked less than it should must not pass.
#[track_caller]
pub fn skip(what: &str) {
    assert!(!env::var("CI").is_ok_and(|value| value == "true"), "CI may not leave out {what}");
    let line = format!("SKIPPED in {}: {what}\n", thread::current().name().unwrap_or("a test"));
    // Unlike `eprintln!`, this is not captured with the output of a test that passes.
    io::stderr().write_all(line.as_bytes()).expect("standard error is open");
    if let Some(path) = env::var_os(LIST_VARIABLE) {
        let list = File::options().create(true).append(true).open(path);
        list.and_then(|mut list| list.write_all(line.as_bytes())).expect("the list of what was left out is writable");
    }
}
