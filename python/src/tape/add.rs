//! Tapes of layers that only add.

use std::sync::Arc;

use hashferry::{
    AddOptions, AddTape, Buffer, Column, Declared, Direction, Entries, Error, Result, Sends, Targets, Untyped, World,
};
use pyo3::exceptions::{PyIndexError, PyTypeError, PyValueError};
use pyo3::prelude::*;

use super::given::Given;
use super::{Values, indices, resolver};
use crate::array::Array;
use crate::borrows::StepBorrows;
use crate::error::{abandon, ensure, in_python};
use crate::keys::PyColumn;
use crate::number::{Kind, Number, with_number};
use crate::parts::Lease;
use crate::replay::parse_direction;
use crate::world::PyWorld;

struct Typed<V> {
    tape: AddTape<V>,
    /// In order of recording. A send's tag is then its place here.
    weights: Option<Declared<Buffer<V>>>,
    words: usize,
}

trait AnyTape: Send + Sync {
    fn record(&self, world: &mut World, sends: Sends<'_>, weights: Option<&Array>, resolve: &Py<PyAny>) -> Result<()>;
    fn finish(&self, world: &mut World, resolve: &Py<PyAny>, borrows: &StepBorrows) -> Result<()>;
    fn replay(
        &self,
        world: &mut World,
        direction: Direction,
        values: &Column<Untyped>,
        factors: Option<&Given<'_>>,
    ) -> Result<()>;
    fn clear(&self, world: &mut World) -> Result<()>;
}

impl<V: Number> AnyTape for Typed<V> {
    fn record(&self, world: &mut World, sends: Sends<'_>, weights: Option<&Array>, resolve: &Py<PyAny>) -> Result<()> {
        let resolve = resolver(resolve, self.words);
        let Some((all, new)) = self.weights.as_ref().zip(weights) else {
            return self.tape.record(world, sends, resolve);
        };
        let mut all = all.try_write()?;
        let end = u32::try_from(all.len() + new.rows);
        let end = end.map_err(|_| Error::Usage("a rank has at most 2**32 - 1 weights on a tape".to_owned()))?;
        let tags: Vec<u32> = (all.len() as u32..end).collect();
        all.extend_from_slice(new.elements())?;
        self.tape.record(world, Sends { tags: &tags, ..sends }, resolve)
    }

    fn finish(&self, world: &mut World, resolve: &Py<PyAny>, borrows: &StepBorrows) -> Result<()> {
        let mut resolve = resolver(resolve, self.words);
        self.tape.finish(world, |keys, slots| resolve(keys, slots).map(|()| in_python(|py| borrows.take_back(py))))
    }

    fn replay(
        &self,
        world: &mut World,
        direction: Direction,
        values: &Column<Untyped>,
        factors: Option<&Given<'_>>,
    ) -> Result<()> {
        self.tape.replay_viewed(world, direction, values, |senders, from, to| match (&self.weights, factors) {
            (Some(weights), _) => weigh(senders, &weights.read(), from, to),
            (_, Some(factors)) => weigh(senders, factors.array().elements(), from, to),
            _ => to.copy_from_slice(from),
        })
    }

    fn clear(&self, world: &mut World) -> Result<()> {
        self.weights.iter().try_for_each(|weights| weights.try_write().map(|mut weights| weights.release()))?;
        self.tape.try_write()?.clear(world)
    }
}

#[inline]
fn weigh<V: Number>(senders: Entries<'_>, factors: &[V], from: &[V], to: &mut [V]) {
    for ((to, from), &tag) in to.iter_mut().zip(from).zip(senders.tags) {
        let Some(&factor) = factors.get(tag as usize) else {
            abandon(PyIndexError::new_err(format!("a send has tag {tag}, but factors has only {} rows", factors.len())))
        };
        *to = from.times(factor);
    }
}

#[pyclass(frozen, name = "AddTape", module = "hashferry")]
pub struct PyAddTape {
    world: Py<PyWorld>,
    tape: Arc<dyn AnyTape>,
    _lease: Lease,
    values: Values,
    words: usize,
    has_tags: bool,
    has_weights: bool,
}

#[pymethods]
impl PyAddTape {
    #[new]
    #[pyo3(signature = (
        world, name, dtype=None, *, words=1, targets="spread", has_tags=false, has_weights=false, has_fixed_index=false
    ))]
    #[expect(clippy::too_many_arguments, reason = "most are keywords")]
    fn new(
        world: Bound<'_, PyWorld>,
        name: &str,
        dtype: Option<Py<PyAny>>,
        words: u16,
        targets: &str,
        has_tags: bool,
        has_weights: bool,
        has_fixed_index: bool,
    ) -> PyResult<Self> {
        let (py, words, values) = (world.py(), usize::from(words), Values::new(world.py(), dtype)?);
        let targets = match targets {
            "spread" => Targets::Spread,
            "hot" => Targets::Hot,
            "shifted" => Targets::Shifted,
            _ => {
                return Err(PyValueError::new_err(format!(
                    "targets must be 'spread', 'hot' or 'shifted', not '{targets}'"
                )));
            }
        };
        ensure!(words > 0, PyValueError, "a key has at least one word");
        ensure!(!(has_tags && has_weights), PyValueError, "a tape has tags or weights, not both");
        let options = AddOptions { words, targets, has_tags: has_tags || has_weights, has_fixed_index, schedule: None };
        let name = values.name(py, name);
        let (tape, _lease) = with_number!(values.kind, V => world.get().declare_part(py, &name, |world| {
            let (tape, weights) = (AddTape::<V>::declare(world, &name, options)?, Buffer::new(world.budget()));
            let weights = has_weights.then(|| Declared::new(world, &format!("{name} weights"), weights)).transpose()?;
            Ok(Arc::new(Typed { tape, weights, words }) as Arc<dyn AnyTape>)
        }))?;
        Ok(Self { world: world.unbind(), tape, _lease, values, words, has_tags, has_weights })
    }

    #[pyo3(signature = (slots, keys, hashes, resolve, *, tags=None, weights=None, shift=0))]
    #[expect(clippy::too_many_arguments, reason = "some are keywords")]
    fn record(
        &self,
        slots: &Bound<'_, PyAny>,
        keys: &Bound<'_, PyAny>,
        hashes: &Bound<'_, PyAny>,
        resolve: Py<PyAny>,
        tags: Option<&Bound<'_, PyAny>>,
        weights: Option<&Bound<'_, PyAny>>,
        shift: u32,
    ) -> PyResult<()> {
        let (py, slots, tags) = (slots.py(), indices("slots", Some(slots))?, indices("tags", tags)?);
        let (keys, hashes) = (Array::keys(keys, self.words)?, Array::hashes(hashes)?);
        let weights = weights.map(|weights| self.values.check("weights", weights)).transpose()?;
        ensure!(weights.is_some() == self.has_weights, PyValueError, "weights are for a tape that has_weights");
        ensure!(tags.is_empty() || !self.has_weights, PyValueError, "a tape has tags or weights, not both");
        [&keys, &hashes].into_iter().chain(&weights).try_for_each(|array| array.check_rows(slots.len(), "slot"))?;
        let needed = if self.has_tags { slots.len() } else { 0 };
        ensure!(tags.len() == needed, PyValueError, "this tape needs {needed} tags here, not {}", tags.len());
        let sends = Sends { slots: &slots, keys: keys.elements(), hashes: hashes.elements(), tags: &tags, shift };
        self.world.get().call(py, |world| self.tape.record(world, sends, weights.as_ref(), &resolve))
    }

    fn finish(&self, py: Python<'_>, resolve: Py<PyAny>) -> PyResult<()> {
        self.world.get().call(py, |world| self.tape.finish(world, &resolve, &self.world.get().borrows))
    }

    #[pyo3(signature = (values, *, direction="forward", factors=None))]
    fn replay(&self, values: &Bound<'_, PyAny>, direction: &str, factors: Option<&Bound<'_, PyAny>>) -> PyResult<()> {
        let (py, direction) = (values.py(), parse_direction(direction)?);
        let Ok(PyColumn { column, dtype, row_shape, .. }) = values.cast::<PyColumn>().map(Bound::get) else {
            return Err(PyTypeError::new_err(
                "a replay takes the column itself, as in `tape.replay(heat)`, and not its `.values`",
            ));
        };
        let (dtype, needed) = (dtype.bind(py), &self.values.dtype);
        ensure!(Kind::of(dtype) == Some(self.values.kind), PyTypeError, "values must be {needed}, not {dtype}");
        ensure!(row_shape.is_empty(), PyValueError, "values must have one axis, not {}", row_shape.len() + 1);
        ensure!(!self.has_weights || factors.is_none(), PyValueError, "a tape that has weights takes no factors");
        let (world, check) = (self.world.get(), |factors: &Bound<'_, PyAny>| self.values.check("factors", factors));
        let factors = factors.map(|factors| Given::new(world, factors, &check)).transpose()?;
        super::refusable(world, py, |world| self.tape.replay(world, direction, column, factors.as_ref()))
    }

    fn clear(&self, py: Python<'_>) -> PyResult<()> {
        self.world.get().call(py, |world| self.tape.clear(world))
    }
}
