//! The library's errors as exceptions, and exceptions as the library's errors.

use hashferry::Error as Native;
use pyo3::create_exception;
use pyo3::exceptions::{PyException, PySystemExit};
use pyo3::prelude::*;
use pyo3::types::PyString;

create_exception!(hashferry, Error, PyException, "The base of hashferry's exceptions.");
create_exception!(hashferry, BudgetError, Error, "The memory budget cannot be met. The job exits with 3.");
create_exception!(hashferry, InputError, Error, "The job or its options are bad. The job exits with 2.");
create_exception!(hashferry, UsageError, Error, "The solver broke a rule of the library.");
create_exception!(hashferry, PartnerLostError, Error, "A link broke in a job that has no launcher.");

pub fn raise(error: Native) -> PyErr {
    match error {
        // The launcher has told the user why. This passes `except Exception`, and prints nothing.
        Native::Aborted(_) => PySystemExit::new_err(1),
        Native::Budget(message) => BudgetError::new_err(message),
        Native::Input(message) => InputError::new_err(message),
        Native::Usage(message) => UsageError::new_err(message),
        Native::PartnerLost { .. } => PartnerLostError::new_err(error.to_string()),
        Native::Io(error) => error.into(),
        _ => Error::new_err(error.to_string()),
    }
}

/// What the launcher is to show for an exception that ended the solver.
pub fn report(exception: &Bound<'_, PyAny>) -> Native {
    if exception.is_instance_of::<BudgetError>() {
        return Native::Budget(exception.to_string());
    }
    if exception.is_instance_of::<InputError>() {
        return Native::Input(exception.to_string());
    }
    Native::Solver(traceback(exception).unwrap_or_else(|_| format!("{exception:?}")))
}

/// The name of a file may put lone surrogates in it, which UTF-8 cannot hold.
fn traceback(exception: &Bound<'_, PyAny>) -> PyResult<String> {
    let module = exception.py().import("traceback")?;
    let lines: Vec<Bound<'_, PyString>> = module.call_method1("format_exception", (exception,))?.extract()?;
    Ok(lines.iter().map(|line| line.to_string_lossy()).collect::<String>().trim_end().to_owned())
}

/// Leaves a callback that cannot return an error, so that the library sends or stores nothing half made.
///
/// [`Session::call`](crate::world::Session::call) catches this, and raises the exception.
#[cold]
pub fn abandon(exception: PyErr) -> ! {
    std::panic::resume_unwind(Box::new(exception))
}

/// Runs a callback that cannot return an error.
pub fn in_python<T>(work: impl FnOnce(Python<'_>) -> PyResult<T>) -> T {
    Python::attach(work).unwrap_or_else(|exception| abandon(exception))
}

/// Raises an exception of the given class unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $class:ty, $($message:tt)+) => {
        if !$condition {
            return Err(<$class>::new_err(format!($($message)+)));
        }
    };
}
pub(crate) use ensure;
