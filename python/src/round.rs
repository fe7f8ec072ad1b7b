//! Rounds, and the values that follow their routes.

use hashferry::{Arrivals, Buffer, Combine, Records, Result, Route, World};
use numpy::PyArrayDescr;
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyBytes, PyList};
use zerocopy::IntoBytes;

use crate::array::Array;
use crate::error::{UsageError, ensure, raise};
use crate::number::{Kind, with_number};
use crate::world::PyWorld;

#[pyclass(name = "Route", module = "hashferry")]
pub struct PyRoute {
    route: Route,
    /// The rank and size of the world that made it.
    place: (u32, u32),
}

impl PyRoute {
    pub fn new(world: &PyWorld, route: Route) -> Self {
        Self { route, place: (world.rank, world.size) }
    }

    pub fn of(&self, world: &PyWorld) -> PyResult<&Route> {
        ensure!(self.place == (world.rank, world.size), UsageError, "the route belongs to another world");
        Ok(&self.route)
    }
}

#[pymethods]
impl PyRoute {
    #[getter]
    fn sent(&self) -> usize {
        self.route.sent()
    }

    #[getter]
    fn arrived(&self) -> usize {
        self.route.arrived()
    }

    fn append(&mut self, other: &Self) -> PyResult<()> {
        ensure!(self.place == other.place, UsageError, "the routes belong to different worlds");
        self.route.append(&other.route).map_err(raise)
    }
}

pub fn byte_strings(name: &str, list: &Bound<'_, PyList>) -> PyResult<Vec<PyBackedBytes>> {
    let refusal = |_| PyTypeError::new_err(format!("{name} must be a numpy array, or a list of bytes"));
    list.extract().map_err(refusal)
}

#[derive(Clone, Copy)]
enum Round {
    Open(Combine),
    Shift(u32),
}

impl Round {
    fn run(
        self,
        world: &mut World,
        records: Records<'_>,
        receive: &mut dyn FnMut(Arrivals<'_>) -> Result<()>,
    ) -> Result<Route> {
        match self {
            Self::Open(combine) => world.open_round(records, combine, receive),
            Self::Shift(shift) => world.shift_round(shift, records, receive),
        }
    }
}

/// A round's route, and the records that arrived.
type Outcome<'py> = PyResult<(PyRoute, Bound<'py, PyAny>)>;

impl PyWorld {
    /// For a call that hands the library mere bytes. The ranks must still agree on what those mean.
    pub fn call_with_dtype<T: Send>(
        &self,
        dtype: &Bound<'_, PyArrayDescr>,
        axes: &[usize],
        call: impl FnOnce(&mut World) -> Result<T> + Send,
    ) -> PyResult<T> {
        let name = match Kind::of(dtype) {
            Some(kind) => vec![kind as u8],
            None => dtype.py().import("hashferry._gaps")?.call_method1("describe", (dtype,))?.extract()?,
        };
        self.call(dtype.py(), |world| {
            world.expect_alike(&name);
            world.expect_alike(axes.as_bytes());
            call(world)
        })
    }

    fn round<'py>(&self, round: Round, hashes: &Bound<'py, PyAny>, records: &Bound<'py, PyAny>) -> Outcome<'py> {
        let (py, hashes) = (hashes.py(), Array::hashes(hashes)?);
        if let Ok(records) = records.cast::<PyList>() {
            return self.ragged_round(py, round, &hashes, &byte_strings("records", records)?);
        }
        let (records, mut arrived) = (Array::without_gaps("records", records)?, Buffer::<u8>::new(&self.budget));
        records.check_rows(hashes.rows, "hash")?;
        let sent = Records::fixed::<u8>(hashes.elements(), records.elements(), records.row_bytes());
        let route = self.call_with_dtype(&records.dtype(py), &records.axes(py, 1), |world| {
            round.run(world, sent, &mut |some| arrived.extend_from_slice(some.elements()))
        })?;
        Ok((PyRoute::new(self, route), records.like(py, arrived)?))
    }

    fn ragged_round<'py>(
        &self,
        py: Python<'py>,
        round: Round,
        hashes: &Array,
        records: &[PyBackedBytes],
    ) -> Outcome<'py> {
        ensure!(records.len() == hashes.rows, PyValueError, "{} hashes need as many records", hashes.rows);
        let lengths = records.iter().map(|record| u32::try_from(record.len())).collect::<Result<Vec<_>, _>>()?;
        let (mut arrived, mut arrived_lengths) = (Buffer::<u8>::new(&self.budget), Buffer::new(&self.budget));
        let route = self.call(py, |world| {
            let mut bytes = Buffer::new(world.budget());
            records.iter().try_for_each(|record| bytes.extend_from_slice(record))?;
            round.run(world, Records::ragged(hashes.elements(), &bytes, &lengths), &mut |some| {
                arrived_lengths.extend_from_slice(some.tags())?;
                arrived.extend_from_slice(some.elements())
            })
        })?;
        let mut rest = &arrived[..];
        let next = |&length: &u32| PyBytes::new(py, rest.split_off(..length as usize).expect("the lengths add up"));
        Ok((PyRoute::new(self, route), PyList::new(py, arrived_lengths.iter().map(next))?.into_any()))
    }
}

#[pymethods]
impl PyWorld {
    #[pyo3(signature = (hashes, records, *, combine=false))]
    fn open_round<'py>(&self, hashes: &Bound<'py, PyAny>, records: &Bound<'py, PyAny>, combine: bool) -> Outcome<'py> {
        self.round(Round::Open(if combine { Combine::Equal } else { Combine::No }), hashes, records)
    }

    fn shift_round<'py>(&self, shift: u32, hashes: &Bound<'py, PyAny>, records: &Bound<'py, PyAny>) -> Outcome<'py> {
        self.round(Round::Shift(shift), hashes, records)
    }

    fn forward<'py>(&self, route: &PyRoute, values: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let (py, route, values) = (values.py(), route.of(self)?, Array::new("values", values)?);
        values.check_rows(route.sent(), "record that was sent")?;
        with_number!(values.number(py)?, V => {
            let mut arrived = Buffer::<V>::new(&self.budget);
            self.call_with_dtype(&values.dtype(py), &values.axes(py, 1), |world| {
                world.forward(route, values.width, values.elements(), &mut arrived)
            })?;
            values.like(py, arrived)
        })
    }

    /// Replies are copied and never added, so they need not be numbers.
    fn backward<'py>(&self, route: &PyRoute, replies: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let (py, route, replies) = (replies.py(), route.of(self)?, Array::without_gaps("replies", replies)?);
        replies.check_rows(route.arrived(), "record that arrived")?;
        let mut answers = Buffer::<u8>::new(&self.budget);
        self.call_with_dtype(&replies.dtype(py), &replies.axes(py, 1), |world| {
            world.backward(route, replies.row_bytes(), replies.elements(), &mut answers)
        })?;
        replies.like(py, answers)
    }

    fn keep(&self, route: &PyRoute, sent: &Bound<'_, PyAny>, arrived: &Bound<'_, PyAny>) -> PyResult<PyRoute> {
        let (py, route) = (sent.py(), route.of(self)?);
        let flags = |name, object, rows| {
            let flags = Array::flags(name, object)?;
            flags.check_rows(rows, "record at that end").map(|()| flags)
        };
        let (sent, arrived) = (flags("sent", sent, route.sent())?, flags("arrived", arrived, route.arrived())?);
        let kept = self.call(py, |world| world.keep(route, sent.elements(), arrived.elements()))?;
        Ok(PyRoute::new(self, kept))
    }
}
