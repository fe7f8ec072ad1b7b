//! Steps that resume by themselves.
//!
//! Python does not tell an iterator why its loop was left. So each `for` gets an iterator of its own, which looks at how
//! it is dropped. A step that is not known to have ended well is never committed.

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use hashferry::{Section, World};
use pyo3::exceptions::{PyGeneratorExit, PySystemExit};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyBytes;
use pyo3::{PyTypeInfo, intern};

use crate::error::{UsageError, ensure};
use crate::world::{PyWorld, Session};

const LOOPS: &str = "hashferry._loops";
const RAISED: &str = "an exception left a step half done";
pub const EXITED: &str = "`sys.exit` left a step half done";
const ROUND_AFTER_BREAK: &str = "a round was run after a `break`, between steps, where a resumed job would repeat it; \
                                 make that a step, with `once`";
const ABANDONED: &str = "a loop was left by an exception, or in another way that may leave its step half done; \
                         if the step was complete, end the loop with its `stop()`. With no `for`, a step ends with \
                         the `try` or `with` block in which it was asked for";
const OUTLIVED: &str = "a loop began within a step of another, which may be half done, and was ended with that step \
                        before it had run; end the other loop first, with its `stop()`";

/// A section that has begun.
pub struct OpenSection {
    number: u64,
    left: Option<Left>,
    /// The rounds that had been run when a `break` left it.
    rounds_at_break: u64,
    cut_short: Arc<OnceLock<CutShort>>,
    /// Where the program stood when it asked for the step that is under way.
    request: Option<Py<PyAny>>,
}

impl OpenSection {
    /// Whether the program stands outside the step that is under way.
    fn may_have_been_left(&self, py: Python<'_>) -> PyResult<bool> {
        static HAS_LEFT: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let Some(request) = &self.request else { return Ok(false) };
        HAS_LEFT.import(py, LOOPS, "has_left")?.call1((request,))?.is_truthy()
    }
}

/// How a `for` has left the step that is under way.
#[derive(Clone, Copy, PartialEq)]
enum Left {
    ByBreak,
    Somehow,
}

/// How a loop was ended while the program could still ask it for steps.
#[derive(Clone, Copy)]
enum CutShort {
    /// By what followed its `break`.
    AfterBreak,
    /// With the step in which it had begun.
    BeforeFirstStep,
}

impl Session {
    /// Why no more may be sent or committed, if a step may be half done.
    pub fn half_done_step(&self) -> Option<&'static str> {
        let is_in_doubt = self.open_sections.iter().any(|open| open.left == Some(Left::Somehow));
        self.broken_step.or(is_in_doubt.then_some(ABANDONED))
    }

    /// A new section must not be taken for part of a step that has been left.
    pub fn prepare_for_section(&mut self, py: Python<'_>) -> PyResult<()> {
        self.end_broken_loops(py)?;
        if let Some(open) = self.open_sections.last()
            && open.may_have_been_left(py)?
        {
            self.broken_step.get_or_insert(ABANDONED);
        }
        let is_outermost = self.open_sections.is_empty();
        self.tell_variables(if is_outermost {
            intern!(py, "before_outermost_section")
        } else {
            intern!(py, "before_step")
        })
    }

    /// A loop that has a name outlives its `break`, and another `for` may go on with it until this is called.
    pub fn end_broken_loops(&mut self, py: Python<'_>) -> PyResult<()> {
        while let Some(open) = self.open_sections.last().filter(|open| open.left == Some(Left::ByBreak)) {
            let _ = open.cut_short.set(CutShort::AfterBreak);
            self.end_left_loop(py)?;
        }
        Ok(())
    }

    /// Returns the section's number.
    fn begin_section(&mut self, py: Python<'_>, section: Section) -> PyResult<u64> {
        self.prepare_for_section(py)?;
        self.call(py, |world| section.begin(world))?;
        self.sections_begun += 1;
        self.open_sections.push(OpenSection {
            number: self.sections_begun,
            left: None,
            rounds_at_break: 0,
            cut_short: Arc::default(),
            request: None,
        });
        Ok(self.sections_begun)
    }

    fn open_section(&mut self, number: u64) -> Option<&mut OpenSection> {
        self.open_sections.iter_mut().find(|open| open.number == number)
    }

    fn next_step(&mut self, py: Python<'_>) -> PyResult<Option<u64>> {
        if let Some(open) = self.open_sections.last_mut() {
            open.left = open.left.filter(|&left| left == Left::Somehow);
        }
        self.tell_variables(intern!(py, "before_step"))?;
        self.call(py, Section::next_step)
    }

    /// Ends the loops within a section that were left but are still referred to. Returns whether it is open itself.
    fn return_to(&mut self, py: Python<'_>, number: u64) -> PyResult<bool> {
        let is_open = self.open_section(number).is_some();
        while is_open && self.open_sections.last().is_some_and(|open| open.number != number) {
            self.end_left_loop(py)?;
        }
        Ok(is_open)
    }

    fn end_left_loop(&mut self, py: Python<'_>) -> PyResult<()> {
        let rounds = self.world()?.rounds();
        let mistake = self.open_sections.last().and_then(|open| match open.left {
            Some(Left::ByBreak) => (open.rounds_at_break != rounds).then_some(ROUND_AFTER_BREAK),
            // Its `for` has asked for no step, as when it is zipped with something empty.
            _ => open.request.is_some().then_some(ABANDONED),
        });
        self.broken_step = self.broken_step.or(mistake);
        if let Some(open) = self.open_sections.last().filter(|open| open.request.is_none()) {
            let _ = open.cut_short.set(CutShort::BeforeFirstStep);
        }
        self.end_section(py, Vec::new()).map(drop)
    }

    fn end_section(&mut self, py: Python<'_>, result: Vec<u8>) -> PyResult<Vec<u8>> {
        let is_after_break = self.open_sections.pop().is_some_and(|open| open.left == Some(Left::ByBreak));
        if self.open_sections.is_empty() {
            self.tell_variables(intern!(py, "after_outermost_section"))?;
        }
        self.call(
            py,
            |world| if is_after_break { Section::end_after_break(world) } else { Section::end(world, result) },
        )
    }

    /// A loop that has a name may end only after its function's variables have changed again, or been freed.
    fn note_break(&mut self, number: u64) {
        let steps = self.open_sections.iter().filter(|open| open.number >= number && open.request.is_some()).count();
        if let Some(world) = self.world.as_mut() {
            Section::note_break(world, steps);
        }
    }
}

/// The loop ends when this runs out or is stopped, or is dropped after a `break`.
#[pyclass(frozen, name = "Steps", module = "hashferry")]
pub struct PySteps {
    world: Py<PyWorld>,
    number: u64,
    cut_short: Arc<OnceLock<CutShort>>,
}

#[pymethods]
impl PySteps {
    fn __iter__(this: Py<Self>) -> StepsInLoop {
        StepsInLoop { steps: this, caller: OnceLock::new(), request: Mutex::default() }
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<u64>> {
        self.next(py, None)
    }

    fn stop(&self, py: Python<'_>) -> PyResult<()> {
        let mut session = self.world.get().session()?;
        session.open_section(self.number).into_iter().for_each(|open| open.left = None);
        if session.return_to(py, self.number)? {
            session.end_section(py, Vec::new())?;
        }
        Ok(())
    }
}

impl PySteps {
    /// `iterator` is the one that was asked, unless the loop itself was.
    fn next(&self, py: Python<'_>, iterator: Option<&Bound<'_, StepsInLoop>>) -> PyResult<Option<u64>> {
        let cut_short = self.cut_short.get();
        ensure!(
            !matches!(cut_short, Some(CutShort::AfterBreak)),
            UsageError,
            "this loop cannot go on, since a section or a declaration has followed its `break`; begin another"
        );
        let mut session = self.world.get().session()?;
        if let Some(CutShort::BeforeFirstStep) = cut_short {
            session.broken_step.get_or_insert(OUTLIVED);
            return Err(UsageError::new_err(OUTLIVED));
        }
        if !session.return_to(py, self.number)? {
            return Ok(None);
        }
        let step = session.next_step(py)?;
        if step.is_none() {
            session.end_section(py, Vec::new())?;
        } else if let Some(open) = session.open_section(self.number) {
            static REQUEST: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
            let request = REQUEST.import(py, LOOPS, "request")?.call1((&open.request, iterator))?;
            if let Some(iterator) = iterator {
                *iterator.get().request.lock().unwrap_or_else(PoisonError::into_inner) = Some(request.clone().unbind());
            }
            open.request = Some(request.unbind());
        }
        Ok(step)
    }
}

impl Drop for PySteps {
    fn drop(&mut self) {
        let Ok(mut session) = self.world.get().session() else { return };
        // The session keeps a failure, and raises it at the next call.
        Python::attach(|py| {
            if !PyErr::occurred(py) {
                let _ = session.return_to(py, self.number).map(|is_open| is_open.then(|| session.end_left_loop(py)));
            } else if session.open_section(self.number).is_some() {
                session.broken_step.get_or_insert(cause_in_flight(py));
            }
        });
    }
}

/// What one `for` holds. A `break` drops it at once, in the function that has the loop, with no exception in flight.
#[pyclass(frozen, module = "hashferry._native")]
pub struct StepsInLoop {
    steps: Py<PySteps>,
    /// The code that asks for the steps.
    caller: OnceLock<Py<PyAny>>,
    /// Where the program stood when it last got a step from this iterator. A loop can have several.
    request: Mutex<Option<Py<PyAny>>>,
}

#[pymethods]
impl StepsInLoop {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(this: &Bound<'_, Self>) -> PyResult<Option<u64>> {
        let (py, Self { steps, caller, .. }) = (this.py(), this.get());
        if caller.get().is_none() {
            let _ = caller.set(running_code(py)?.unbind());
        }
        steps.get().next(py, Some(this))
    }
}

impl Drop for StepsInLoop {
    fn drop(&mut self) {
        let (PySteps { world, number, .. }, Some(caller)) = (self.steps.get(), self.caller.get()) else { return };
        let request = self.request.get_mut().unwrap_or_else(PoisonError::into_inner).take();
        Python::attach(|py| {
            let has_raised = PyErr::occurred(py);
            let may_be_break = !has_raised
                && running_code(py).is_ok_and(|code| code.is(caller))
                && request.is_some_and(|request| drop_may_be_break(request.bind(py)).unwrap_or(false));
            let Ok(mut session) = world.get().session() else { return };
            let rounds = session.world.as_ref().map_or(0, World::rounds);
            let Some(open) = session.open_section(*number) else { return };
            // A wrapper that has a name can be dropped in that function too, after an exception has been handled.
            let is_break = may_be_break && open.may_have_been_left(py).is_ok_and(|is_left| !is_left);
            open.rounds_at_break = rounds;
            open.left = Some(if is_break { Left::ByBreak } else { Left::Somehow });
            if is_break {
                session.note_break(*number);
            }
            if has_raised && !is_in_flight::<PyGeneratorExit>(py) {
                session.broken_step.get_or_insert(cause_in_flight(py));
            }
        });
    }
}

fn running_code(py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
    static RUNNING_CODE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    RUNNING_CODE.import(py, LOOPS, "running_code")?.call0()
}

fn drop_may_be_break(request: &Bound<'_, PyAny>) -> PyResult<bool> {
    static DROP_MAY_BE_BREAK: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    DROP_MAY_BE_BREAK.import(request.py(), LOOPS, "drop_may_be_break")?.call1((request,))?.is_truthy()
}

fn is_in_flight<E: PyTypeInfo>(py: Python<'_>) -> bool {
    let Some(exception) = PyErr::take(py) else { return false };
    let is_such = exception.is_instance_of::<E>(py);
    exception.restore(py);
    is_such
}

fn cause_in_flight(py: Python<'_>) -> &'static str {
    if is_in_flight::<PySystemExit>(py) { EXITED } else { RAISED }
}

impl PyWorld {
    fn run_once<'py>(&self, section: Section, step: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let (py, mut result) = (step.py(), Vec::new());
        let (pickle, mut session) = (py.import("pickle")?, self.session()?);
        session.announce(py, Some(step))?;
        let number = session.begin_section(py, section)?;
        session.announce(py, None)?;
        drop(session);
        if self.session()?.next_step(py)?.is_some() {
            // No bytes stand for `None`, so that the library sees that the step has no result.
            let save = |value: Bound<'py, PyAny>| match value.is_none() {
                true => Ok(Vec::new()),
                false => pickle.call_method1("dumps", (value,))?.extract(),
            };
            match step.call0().and_then(save) {
                Ok(bytes) => result = bytes,
                Err(exception) => return Err(self.session()?.failure.insert(exception).clone_ref(py)),
            }
        }
        let mut session = self.session()?;
        session.return_to(py, number)?;
        let result = session.end_section(py, result)?;
        drop(session);
        if result.is_empty() {
            return Ok(py.None().into_bound(py));
        }
        pickle.call_method1("loads", (PyBytes::new(py, &result),))
    }
}

#[pymethods]
impl PyWorld {
    #[pyo3(signature = (count=None))]
    fn steps(this: &Bound<'_, Self>, count: Option<u64>) -> PyResult<PySteps> {
        let mut session = this.get().session()?;
        let number = session.begin_section(this.py(), Section::Steps(count.unwrap_or(u64::MAX)))?;
        let cut_short = session.open_section(number).expect("it has just begun").cut_short.clone();
        Ok(PySteps { world: this.clone().unbind(), number, cut_short })
    }

    fn once<'py>(&self, step: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.run_once(Section::Once, step)
    }

    fn build<'py>(&self, step: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.run_once(Section::Build, step)
    }

    fn checkpoint(&self, py: Python<'_>) -> PyResult<()> {
        self.session()?.prepare_for_section(py)?;
        self.call(py, World::checkpoint)
    }
}
