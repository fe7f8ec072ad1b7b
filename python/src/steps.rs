//! Steps that resume by themselves.

use hashferry::{Section, World};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::world::{PyWorld, Session};

impl Session {
    /// Returns the section's number.
    fn begin_section(&mut self, py: Python<'_>, section: Section) -> PyResult<u64> {
        self.call(py, |world| section.begin(world))?;
        self.sections_begun += 1;
        self.open_sections.push(self.sections_begun);
        Ok(self.sections_begun)
    }

    /// Ends the loops within a section that were left but are still referred to. Returns whether it is open itself.
    fn return_to(&mut self, py: Python<'_>, number: u64) -> PyResult<bool> {
        let is_open = self.open_sections.contains(&number);
        while is_open && self.open_sections.last() != Some(&number) {
            self.end_section(py, Vec::new())?;
        }
        Ok(is_open)
    }

    fn end_section(&mut self, py: Python<'_>, result: Vec<u8>) -> PyResult<Vec<u8>> {
        self.open_sections.pop();
        self.call(py, |world| Section::end(world, result))
    }
}

/// The loop ends when this runs out, or is dropped after a `break`.
#[pyclass(frozen, name = "Steps", module = "hashferry._native")]
pub struct PySteps {
    world: Py<PyWorld>,
    number: u64,
}

#[pymethods]
impl PySteps {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<u64>> {
        let mut session = self.world.get().session()?;
        if !session.return_to(py, self.number)? {
            return Ok(None);
        }
        let step = session.call(py, Section::next_step)?;
        if step.is_none() {
            session.end_section(py, Vec::new())?;
        }
        Ok(step)
    }
}

impl Drop for PySteps {
    fn drop(&mut self) {
        let Ok(mut session) = self.world.get().session() else { return };
        // The session keeps a failure, and raises it at the next call.
        Python::attach(|py| {
            if let Ok(true) = session.return_to(py, self.number) {
                let _ = session.end_section(py, Vec::new());
            }
        });
    }
}

impl PyWorld {
    fn run_once<'py>(&self, section: Section, step: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let (py, mut result) = (step.py(), Vec::new());
        let (pickle, number) = (py.import("pickle")?, self.session()?.begin_section(py, section)?);
        if self.call(py, Section::next_step)?.is_some() {
            match step.call0().and_then(|value| pickle.call_method1("dumps", (value,))?.extract()) {
                Ok(bytes) => result = bytes,
                Err(exception) => return Err(self.session()?.failure.insert(exception).clone_ref(py)),
            }
        }
        let mut session = self.session()?;
        session.return_to(py, number)?;
        let result = session.end_section(py, result)?;
        drop(session);
        pickle.call_method1("loads", (PyBytes::new(py, &result),))
    }
}

#[pymethods]
impl PyWorld {
    #[pyo3(signature = (count=None))]
    fn steps(this: &Bound<'_, Self>, count: Option<u64>) -> PyResult<PySteps> {
        let number = this.get().session()?.begin_section(this.py(), Section::Steps(count.unwrap_or(u64::MAX)))?;
        Ok(PySteps { world: this.clone().unbind(), number })
    }

    fn once<'py>(&self, step: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.run_once(Section::Once, step)
    }

    fn build<'py>(&self, step: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        self.run_once(Section::Build, step)
    }

    fn checkpoint(&self, py: Python<'_>) -> PyResult<()> {
        self.call(py, World::checkpoint)
    }
}
