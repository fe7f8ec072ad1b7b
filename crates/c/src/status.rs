//! Errors as codes with a message, and the guard that every call runs under.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_char, c_int};
use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe};

use hashferry::{Error, Result};

/// What became of a call: `HF_OK`, or one of `HF_ERROR_*`.
pub type hf_status = i32;

/// It succeeded.
pub const HF_OK: hf_status = 0;
/// An argument is null or out of range, or a rule of the library was broken.
pub const HF_ERROR_USAGE: hf_status = 1;
/// The job itself is bad.
pub const HF_ERROR_INPUT: hf_status = 2;
/// The memory budget cannot be met.
pub const HF_ERROR_BUDGET: hf_status = 3;
/// The attempt is over. The message names the cause, such as a rank that died, and the agents have shown it.
pub const HF_ERROR_STOPPED: hf_status = 4;
/// The solver's own error, such as a callback that did not return 0.
pub const HF_ERROR_SOLVER: hf_status = 5;
/// A system call failed, or bytes from a partner or a commit do not decode.
pub const HF_ERROR_SYSTEM: hf_status = 6;
/// A bug in hashferry.
pub const HF_ERROR_INTERNAL: hf_status = 7;

thread_local! {
    static MESSAGE: RefCell<CString> = RefCell::default();
    /// The status that goes with the message, unless a step has begun since.
    static STATUS: Cell<hf_status> = const { Cell::new(HF_OK) };
}

/// Why this thread's last failed call failed, or "". The text lasts until its next failure.
#[unsafe(no_mangle)]
pub extern "C" fn hf_error_message() -> *const c_char {
    MESSAGE.try_with(|message| message.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

/// An error as C sees it.
#[derive(Clone)]
pub(crate) struct Failure {
    pub status: hf_status,
    pub message: String,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::Usage(_) => HF_ERROR_USAGE,
            Error::Input(_) => HF_ERROR_INPUT,
            Error::Budget(_) => HF_ERROR_BUDGET,
            Error::Aborted(_) | Error::PartnerLost { .. } => HF_ERROR_STOPPED,
            Error::Solver(_) => HF_ERROR_SOLVER,
            _ => HF_ERROR_SYSTEM,
        };
        Self { status, message: error.to_string() }
    }
}

impl From<Failure> for Error {
    fn from(Failure { status, message }: Failure) -> Self {
        match status {
            HF_ERROR_USAGE => Self::Usage(message),
            HF_ERROR_INPUT => Self::Input(message),
            HF_ERROR_BUDGET => Self::Budget(message),
            HF_ERROR_STOPPED => Self::Aborted(message),
            HF_ERROR_SYSTEM => Self::Io(io::Error::other(message)),
            _ => Self::Solver(message),
        }
    }
}

impl Failure {
    #[cold]
    fn from_unwinding(cause: Box<dyn Any + Send>) -> Self {
        cause.downcast::<Error>().map_or_else(
            |cause| {
                let text = cause.downcast_ref::<String>().map(String::as_str).or(cause.downcast_ref().copied());
                Self {
                    status: HF_ERROR_INTERNAL,
                    message: format!("a bug in hashferry: {}", text.unwrap_or("a panic")),
                }
            },
            |error| Self::from(*error),
        )
    }

    /// Leaves the message for `hf_error_message`.
    #[cold]
    pub fn report(self) -> hf_status {
        let text = CString::new(self.message.replace('\0', "\\0")).unwrap_or_default();
        // A call from a thread's exit handler has no place left for it.
        let _ = MESSAGE.try_with(|message| message.replace(text));
        STATUS.set(self.status);
        self.status
    }
}

/// Runs a call's body, and stops any unwinding.
#[inline]
pub(crate) fn catch(body: impl FnOnce() -> Result<()>) -> Result<(), Failure> {
    Ok(panic::catch_unwind(AssertUnwindSafe(body)).map_err(Failure::from_unwinding)??)
}

/// The whole of a call that needs no world.
#[inline]
pub(crate) fn guard(body: impl FnOnce() -> Result<()>) -> hf_status {
    catch(body).map_or_else(Failure::report, |()| HF_OK)
}

/// The whole of a call that has no status to return. A made-up NULL or 0 could pass for an empty array.
#[inline]
pub(crate) fn or_exit<T>(call: &str, result: Result<T>) -> T {
    result.unwrap_or_else(|error| {
        let _ = io::stderr().write_all(format!("error: {call}: {error}\n").as_bytes());
        std::process::exit(1)
    })
}

/// Leaves a closure that cannot return an error, for the nearest [`catch`]. It prints nothing.
///
/// Carrying on would send values that were never gathered, or commit regions that were never named.
#[inline]
pub(crate) fn escape_on_error<T>(result: Result<T>) -> T {
    result.unwrap_or_else(|error| panic::resume_unwind(Box::new(error)))
}

/// What a callback's return value stands for.
#[inline]
pub(crate) fn returned(code: c_int, callback: &str) -> Result<()> {
    if code == 0 { Ok(()) } else { Err(Error::Solver(format!("the callback `{callback}` returned {code}"))) }
}

/// Calls a step. One that hands on the status of its last failed call hands on that call's message too.
#[inline]
pub(crate) fn outcome_of(step: impl FnOnce() -> hf_status) -> Result<()> {
    STATUS.set(HF_OK);
    let status = step();
    let message = match status {
        HF_OK => return Ok(()),
        _ if status == STATUS.get() => MESSAGE.with_borrow(|message| message.to_string_lossy().into_owned()),
        _ => format!("a failure with the status {status} left a step half done"),
    };
    Err(Failure { status, message }.into())
}

/// Refuses the call unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(hashferry::Error::Usage(format!($($message)+)));
        }
    };
}
pub(crate) use require;
