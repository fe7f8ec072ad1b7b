//! Replays that read and add by slot, in the solver's own arrays.

use hashferry::{Direction, Entries, Layer, Replay, Result, World};
use pyo3::exceptions::{PyIndexError, PyTypeError, PyValueError};
use pyo3::prelude::*;

use crate::array::Array;
use crate::error::{UsageError, abandon, ensure};
use crate::number::{Kind, Number, with_number};
use crate::world::PyWorld;

/// An array by slot, and perhaps a factor for each tag.
struct End {
    values: Array,
    factors: Option<Array>,
    kind: Kind,
}

impl End {
    fn source(values: &Bound<'_, PyAny>, factors: Option<Bound<'_, PyAny>>) -> PyResult<Self> {
        Self::new(values.py(), Array::new("source", values)?, "send_factors", factors)
    }

    fn target(values: &Bound<'_, PyAny>, factors: Option<Bound<'_, PyAny>>) -> PyResult<Self> {
        let end = Self::new(values.py(), Array::writable("target", values)?, "receive_factors", factors)?;
        let overlaps = end.factors.as_ref().is_some_and(|factors| factors.overlaps(&end.values));
        ensure!(!overlaps, PyValueError, "receive_factors must not share memory with target");
        Ok(end)
    }

    fn new(py: Python<'_>, values: Array, name: &'static str, factors: Option<Bound<'_, PyAny>>) -> PyResult<Self> {
        let (kind, factors) = (values.number(py)?, factors.map(|factors| Array::new(name, &factors)).transpose()?);
        if let Some(factors) = &factors {
            ensure!(
                factors.kind(py) == Some(kind),
                PyTypeError,
                "{name} must be {}, not {}",
                values.dtype(py),
                factors.dtype(py)
            );
            factors.check_flat(py)?;
        }
        Ok(Self { values, factors, kind })
    }

    fn check_matches(&self, py: Python<'_>, source: &Self) -> PyResult<()> {
        let (source_kind, source, target) = (source.kind, &source.values, &self.values);
        ensure!(
            self.kind == source_kind,
            PyTypeError,
            "target must be {} as source is, not {}",
            source.dtype(py),
            target.dtype(py)
        );
        ensure!(
            target.width == source.width,
            PyValueError,
            "source has {} values a slot, but target has {}",
            source.width,
            target.width
        );
        Ok(())
    }

    fn begin<'w, V: Number>(&self, world: &'w mut World, layer: Layer, direction: Direction) -> Result<Replay<'w, V>> {
        let (width, values) = (self.values.width, self.values.elements());
        world.begin_wide(layer, direction, width, |entries, sent| {
            check_range(layer, "slot", entries.slots, self.values.rows, self.values.name);
            entries.read(width, values, sent);
            if let Some(factors) = &self.factors {
                scale(layer, entries, factors, width, sent);
            }
        })
    }

    fn finish<V: Number>(&mut self, layer: Layer, replay: Replay<'_, V>) -> Result<()> {
        let Array { name, rows, width, .. } = self.values;
        let (values, mut scaled) = (self.values.elements_mut(), Vec::new());
        replay.finish(|entries, arrived| {
            check_range(layer, "slot", entries.slots, rows, name);
            let Some(factors) = &self.factors else { return entries.add(width, arrived, values) };
            arrived.clone_into(&mut scaled);
            scale(layer, entries, factors, width, &mut scaled);
            entries.add(width, &scaled, values);
        })
    }
}

fn scale<V: Number>(layer: Layer, entries: Entries<'_>, factors: &Array, width: usize, values: &mut [V]) {
    check_range(layer, "tag", entries.tags, factors.rows, factors.name);
    let factors = factors.elements::<V>();
    let factors = entries.tags.iter().map(|&tag| factors[tag as usize]);
    if width == 1 {
        values.iter_mut().zip(factors).for_each(|(value, factor)| *value = value.times(factor));
    } else {
        for (row, factor) in values.chunks_exact_mut(width).zip(factors) {
            row.iter_mut().for_each(|value| *value = value.times(factor));
        }
    }
}

#[inline]
fn check_range(Layer(layer): Layer, what: &str, indices: &[u32], rows: usize, name: &str) {
    let Ok(limit) = u32::try_from(rows) else { return };
    // No early exit, so that the loop vectorises.
    if indices.iter().fold(false, |any, &index| any | (index >= limit)) {
        let index = indices.iter().max().unwrap_or(&limit);
        abandon(PyIndexError::new_err(format!("layer {layer} has {what} {index}, but {name} has only {rows} rows")));
    }
}

pub fn parse_direction(name: &str) -> PyResult<Direction> {
    match name {
        "forward" => Ok(Direction::Forward),
        "backward" => Ok(Direction::Backward),
        "both" => Ok(Direction::Both),
        _ => Err(PyValueError::new_err(format!("direction must be 'forward', 'backward' or 'both', not '{name}'"))),
    }
}

fn parse_layers(layers: &Bound<'_, PyAny>) -> PyResult<Vec<Layer>> {
    match layers.extract() {
        Ok(layer) => Ok(vec![Layer(layer)]),
        Err(_) => layers.try_iter()?.map(|layer| layer?.extract().map(Layer)).collect(),
    }
}

type Finish = Box<dyn FnOnce(&mut World, &mut End) -> Result<()> + Send + Sync>;

#[pyclass(name = "Replay", module = "hashferry")]
pub struct PyReplay {
    world: Py<PyWorld>,
    source: End,
    finish: Option<Finish>,
}

#[pymethods]
impl PyReplay {
    #[pyo3(signature = (target, *, receive_factors=None))]
    fn finish(&mut self, target: &Bound<'_, PyAny>, receive_factors: Option<Bound<'_, PyAny>>) -> PyResult<()> {
        let (py, mut target) = (target.py(), End::target(target, receive_factors)?);
        target.check_matches(py, &self.source)?;
        let mut session = self.world.get().session()?;
        let finish = self.finish.take().ok_or_else(|| UsageError::new_err("this replay is finished already"))?;
        session.is_replaying = false;
        session.call(py, |world| finish(world, &mut target))
    }
}

#[pymethods]
impl PyWorld {
    #[pyo3(signature = (layers, source, target=None, *, direction="forward", send_factors=None, receive_factors=None))]
    fn replay(
        &self,
        layers: &Bound<'_, PyAny>,
        source: &Bound<'_, PyAny>,
        target: Option<Bound<'_, PyAny>>,
        direction: &str,
        send_factors: Option<Bound<'_, PyAny>>,
        receive_factors: Option<Bound<'_, PyAny>>,
    ) -> PyResult<()> {
        let (py, layers, direction) = (source.py(), parse_layers(layers)?, parse_direction(direction)?);
        let (source, mut target) =
            (End::source(source, send_factors)?, End::target(target.as_ref().unwrap_or(source), receive_factors)?);
        target.check_matches(py, &source)?;
        with_number!(source.kind, V => self.call(py, |world| {
            layers.iter().try_for_each(|&layer| target.finish(layer, source.begin::<V>(world, layer, direction)?))
        }))
    }

    #[pyo3(signature = (layer, source, *, direction="forward", send_factors=None))]
    fn begin(
        this: &Bound<'_, Self>,
        layer: u64,
        source: &Bound<'_, PyAny>,
        direction: &str,
        send_factors: Option<Bound<'_, PyAny>>,
    ) -> PyResult<PyReplay> {
        let (layer, direction, source) =
            (Layer(layer), parse_direction(direction)?, End::source(source, send_factors)?);
        let mut session = this.get().session()?;
        let finish: Finish = with_number!(source.kind, V => {
            let suspended = session.call(this.py(), |world| Ok(source.begin::<V>(world, layer, direction)?.suspend()))?;
            Box::new(move |world, target| target.finish(layer, suspended.resume(world)?))
        });
        session.is_replaying = true;
        Ok(PyReplay { world: this.clone().unbind(), source, finish: Some(finish) })
    }
}
