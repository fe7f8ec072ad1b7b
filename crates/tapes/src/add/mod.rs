//! Tapes of layers that only add.

mod record;
mod replay;
mod schedule;

use std::ops::{Deref, DerefMut};

use hashferry_core::{
    Budget, Buffer, Declared, Direction, Entries, Error, Part, Plain, Result, Save, Saved, Value, World, engine,
};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

pub use self::schedule::{Load, Targets, WaveSchedule};
use hashferry_core::engine::require;

use super::check_was_empty;
use super::reel::Reel;
use crate::wave::{Carry, WaveBuilder};

/// What all layers of an [`AddTape`] have in common. It must be the same on all ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddOptions {
    /// The words of a key.
    pub words: usize,
    /// Where sends go.
    pub targets: Targets,
    /// Each send has a tag. Otherwise its tag is the number of its layer.
    pub has_tags: bool,
    /// No layer depends on keys that an earlier one has added to the index. Keys are then looked up a wave at a time,
    /// which saves two exchanges a layer while recording.
    pub has_fixed_index: bool,
    /// A schedule that is known beforehand, so that memory can be predicted. Without it, the tape follows the load that
    /// it measures.
    pub schedule: Option<WaveSchedule>,
}

impl Default for AddOptions {
    fn default() -> Self {
        Self { words: 1, targets: Targets::Spread, has_tags: false, has_fixed_index: false, schedule: None }
    }
}

/// One rank's part of a layer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sends<'a> {
    /// The slot of each sender.
    pub slots: &'a [u32],
    /// The key of each target, back to back.
    pub keys: &'a [u64],
    /// The owner hash of each target.
    pub hashes: &'a [u32],
    /// A number for each send, if the tape [has tags](AddOptions::has_tags).
    pub tags: &'a [u32],
    /// For [`Targets::Shifted`], the hash of the layer's generator.
    pub shift: u32,
}

/// Layers in which each send adds a linear function of its slot, as that was before the layer, to its target.
///
/// Many sparse layers share one exchange. Results differ from a replay layer by layer only in the order of additions.
#[derive(Clone)]
pub struct AddTape<V>(Declared<Additions<V>>);

impl<V> Deref for AddTape<V> {
    type Target = Declared<Additions<V>>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// What an [`AddTape`] holds. A solver with safe points of its own uses it directly, and saves it as a [`Part`].
pub struct Additions<V> {
    budget: Budget,
    head: Head,
    builder: Option<WaveBuilder>,
    carry: Carry<V>,
    /// The slots of the keys that arrive in a round.
    arrived: Buffer<u32>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Head {
    options: AddOptions,
    schedule: WaveSchedule,
    layers: u32,
    exchanges: Reel,
    /// So many exchanges at the start have one layer each, and do not store its number.
    lone: u64,
    /// The layers in the wave that is being filled.
    pending: u64,
    has_builder: bool,
    /// The layers and this rank's sends since the load was last measured.
    unmeasured: [u64; 2],
    /// The slots that this rank's values must have.
    slots: u32,
    /// The pass under way: whether it goes forward, and the exchanges that it has made.
    pass: Option<(bool, u64)>,
}

impl<V: Value> Additions<V> {
    /// An empty tape.
    pub fn new(budget: &Budget, options: AddOptions) -> Result<Self> {
        let schedule = options.schedule.unwrap_or_default();
        require!(options.words > 0, "a key needs at least one word");
        require!(schedule.layers_per_wave > 0, "a wave needs at least one layer");
        Ok(Self {
            budget: budget.clone(),
            head: Head { options, schedule, ..Head::default() },
            builder: None,
            carry: Carry::new(budget),
            arrived: Buffer::new(budget),
        })
    }

    /// The layers that were recorded.
    pub fn layers(&self) -> u32 {
        self.head.layers
    }

    /// The exchanges that the pass under way has made, and those that a pass takes.
    pub fn progress(&self) -> (u64, u64) {
        (self.head.pass.map_or(0, |(_, done)| done), self.head.exchanges.len())
    }

    /// Forgets all layers. All ranks must call it.
    pub fn clear(&mut self, world: &mut World) -> Result<()> {
        self.head.exchanges.truncate(world, 0);
        Self::new(&self.budget, self.head.options).map(|empty| *self = empty)
    }
}

impl<V: Value + Send + Sync> Part for Additions<V> {
    fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        self.carry.save_as(name, save.value(name, &self.head));
        self.builder.iter().for_each(|builder| builder.save_as(name, save));
    }

    fn restore(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        let head: Option<Head> = saved.value(name)?;
        let Some(head) = head else { return Self::new(&self.budget, self.head.options).map(|empty| *self = empty) };
        // The schedule that the commit was made with stays, even if this version would choose another.
        let options = AddOptions { schedule: head.options.schedule, ..self.head.options };
        require!(head.options == options, "{name:?} was saved with other options: {:?}", head.options);
        (self.head, self.carry, self.builder) = (head, Carry::restore_from(name, saved)?, None);
        if self.head.has_builder { self.builder().restore_from(name, saved) } else { Ok(()) }
    }

    fn inherit(&mut self, name: &str, world: &mut World) -> Result<()> {
        check_was_empty(world, name, |old| Ok(old.value(name)?.is_some_and(|head: Head| head.layers > 0)))?;
        Self::new(&self.budget, self.head.options).map(|empty| *self = empty)
    }

    fn own_layers(&self) -> Option<Vec<std::ops::Range<u64>>> {
        Some(self.head.exchanges.handles())
    }

    fn form(&self) -> u64 {
        let AddOptions { words, targets, has_tags, has_fixed_index, schedule: _ } = self.head.options;
        (words as u64) << 8 | (targets as u64) << 2 | u64::from(has_tags) << 1 | u64::from(has_fixed_index)
    }
}

impl<V: Value + Send + Sync> AddTape<V> {
    /// Declares an empty tape. All ranks must call it.
    pub fn declare(world: &mut World, name: &str, options: AddOptions) -> Result<Self> {
        let tape = Additions::new(world.budget(), options)?;
        Declared::new(world, name, tape).map(Self)
    }

    /// Records the next layer. All ranks must call it, within a step.
    ///
    /// `resolve` appends the slot of each key that arrives here, as [`Keys::insert`](hashferry_core::Keys::insert) does.
    pub fn record(
        &self,
        world: &mut World,
        sends: Sends<'_>,
        resolve: impl FnMut(&[u64], &mut Buffer<u32>) -> Result<()>,
    ) -> Result<()> {
        self.try_write()?.record(world, sends, resolve)
    }

    /// Ends the recording, in steps of its own. All ranks must call it. More layers may be recorded later.
    pub fn finish(
        &self,
        world: &mut World,
        mut resolve: impl FnMut(&[u64], &mut Buffer<u32>) -> Result<()>,
    ) -> Result<()> {
        world.steps_while(|world, _| self.try_write()?.finish_some(world, &mut resolve))
    }

    /// Takes `values`, by slot, through all layers, in steps of its own. All ranks must call it.
    ///
    /// `weigh(senders, from, to)` sets each of `to` to a linear function of its `from`, for a run of sends. Going
    /// backward, `from` is the value of the target, and `to` is added to the sender.
    pub fn replay<P: DerefMut<Target = [V]>>(
        &self,
        world: &mut World,
        direction: Direction,
        values: &Declared<P>,
        weigh: impl FnMut(Entries<'_>, &[V], &mut [V]),
    ) -> Result<()> {
        self.replay_viewed(world, direction, values, weigh)
    }

    /// Like [`replay`](Self::replay), for values that are declared as other elements, such as two reals for each complex
    /// number.
    pub fn replay_viewed<E: Plain, P: DerefMut<Target = [E]>>(
        &self,
        world: &mut World,
        direction: Direction,
        values: &Declared<P>,
        mut weigh: impl FnMut(Entries<'_>, &[V], &mut [V]),
    ) -> Result<()> {
        require!(
            values.is_saved(),
            "the values must be declared state, such as a column with a name, to outlast a restart"
        );
        let check = || self.try_read()?.check_slots(view::<E, V>(&mut values.try_write()?)?.len());
        engine::steps_after_check(world, check, |world, _| {
            self.try_write()?.replay_some(world, direction, view(&mut values.try_write()?)?, &mut weigh)
        })
    }
}

fn view<E: Plain, V: Value>(elements: &mut [E]) -> Result<&mut [V]> {
    // An empty array lies nowhere, and need not be aligned.
    if elements.is_empty() {
        return Ok(&mut []);
    }
    let misfit = |_| Error::Usage("the elements of the array are not whole values of the tape".to_owned());
    <[V]>::mut_from_bytes(elements.as_mut_bytes()).map_err(misfit)
}
