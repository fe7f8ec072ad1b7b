//! Tapes of layers that only add.

use hashferry::{AddOptions, AddTape, Buffer, Declared, Direction, Entries, Error, Result, Sends, Targets, World};
use pyo3::exceptions::{PyIndexError, PyValueError};
use pyo3::prelude::*;

use super::{Values, indices, resolver};
use crate::array::Array;
use crate::error::{abandon, ensure};
use crate::number::{Number, with_number};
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
    fn finish(&self, world: &mut World, resolve: &Py<PyAny>) -> Result<()>;
    fn replay(
        &self,
        world: &mut World,
        direction: Direction,
        values: &mut Array,
        factors: Option<&Array>,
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

    fn finish(&self, world: &mut World, resolve: &Py<PyAny>) -> Result<()> {
        self.tape.finish(world, resolver(resolve, self.words))
    }

    fn replay(
        &self,
        world: &mut World,
        direction: Direction,
        values: &mut Array,
        factors: Option<&Array>,
    ) -> Result<()> {
        world.steps_while(|world, _| {
            let weights = self.weights.as_ref().map(Declared::try_read).transpose()?;
            let factors = weights.as_deref().map(|weights| &weights[..]).or(factors.map(Array::elements));
            self.tape.try_write()?.replay_some(world, direction, values.elements_mut(), |senders, from, to| {
                match factors {
                    Some(factors) => weigh(senders, factors, from, to),
                    None => to.copy_from_slice(from),
                }
            })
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
    tape: Box<dyn AnyTape>,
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
        let tape = with_number!(values.kind, V => world.get().call(py, |world| {
            let (tape, weights) = (AddTape::<V>::declare(world, &name, options)?, Buffer::new(world.budget()));
            let weights = has_weights.then(|| Declared::new(world, &format!("{name} weights"), weights)).transpose()?;
            Ok(Box::new(Typed { tape, weights, words }) as Box<dyn AnyTape>)
        }))?;
        Ok(Self { world: world.unbind(), tape, values, words, has_tags, has_weights })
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
        let weights = weights.map(|weights| self.values.check(py, Array::new("weights", weights)?)).transpose()?;
        ensure!(weights.is_some() == self.has_weights, PyValueError, "weights are for a tape that has_weights");
        ensure!(tags.is_empty() || !self.has_weights, PyValueError, "a tape has tags or weights, not both");
        [&keys, &hashes].into_iter().chain(&weights).try_for_each(|array| array.check_rows(slots.len(), "slot"))?;
        let needed = if self.has_tags { slots.len() } else { 0 };
        ensure!(tags.len() == needed, PyValueError, "this tape needs {needed} tags here, not {}", tags.len());
        let sends = Sends { slots: &slots, keys: keys.elements(), hashes: hashes.elements(), tags: &tags, shift };
        self.world.get().call(py, |world| self.tape.record(world, sends, weights.as_ref(), &resolve))
    }

    fn finish(&self, py: Python<'_>, resolve: Py<PyAny>) -> PyResult<()> {
        self.world.get().call(py, |world| self.tape.finish(world, &resolve))
    }

    #[pyo3(signature = (values, *, direction="forward", factors=None))]
    fn replay(
        &self,
        values: &Bound<'_, crate::keys::PyColumn>,
        direction: &str,
        factors: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<()> {
        let (py, direction) = (values.py(), parse_direction(direction)?);
        let mut values = self.values.check(py, Array::writable("values", &values.getattr("values")?)?)?;
        let factors = factors.map(|factors| self.values.check(py, Array::new("factors", factors)?)).transpose()?;
        if let Some(factors) = &factors {
            ensure!(!self.has_weights, PyValueError, "a tape that has weights takes no factors");
            ensure!(!factors.overlaps(&values), PyValueError, "factors must not share memory with values");
        }
        super::run_pass(self.world.get(), py, |world| self.tape.replay(world, direction, &mut values, factors.as_ref()))
    }

    fn clear(&self, py: Python<'_>) -> PyResult<()> {
        self.world.get().call(py, |world| self.tape.clear(world))
    }
}
