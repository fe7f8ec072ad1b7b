//! Turning a solver's steps into waves.

use hashferry_core::engine::{Notes, SharedIncomplete, require};
use hashferry_core::{Budget, Buffer, Ends, Layer, Plain, Records, Result, RoundKind, Save, Saved, World, engine};

use super::Exceptions;
use super::conflicts::{Accesses, Conflicts};
use super::defer::{Deferral, Deferrer};

/// The names of a builder's lists in a cut.
const LISTS: [&str; 6] = ["slots", "steps", "tags", "hashes", "held slots", "held steps"];

/// Builds layers that each replay many of the solver's steps in one exchange, with [`Carry::replay`](crate::Carry::replay).
///
/// Use it when, in every step, each send adds a linear function of its source slot, as it was before the step, to
/// its target slot, and nothing else touches the values between steps. Results then differ from replaying step by
/// step only in the order of additions. It pays when a wave's steps together touch a small share of the slots.
pub struct WaveBuilder {
    words: usize,
    /// The sends of the next wave: those that were blocked, and then the new ones.
    slots: Buffer<u32>,
    steps: Buffer<u32>,
    /// Empty if the steps serve as tags.
    tags: Buffer<u32>,
    hashes: Buffer<u32>,
    keys: Buffer<u64>,
    /// The contributions that are being held, followed during a wave by those that arrive.
    written_slots: Buffer<u32>,
    written_steps: Buffer<u32>,
    conflicts: Conflicts,
    deferrer: Deferrer,
    unsent: SharedIncomplete,
}

impl WaveBuilder {
    /// A builder for keys of `words` words, as [`save`](Self::save) left it. It is empty in a new job, after
    /// the first safe point, and if it is not the first.
    pub fn restore(world: &mut World, words: usize, deferral: Deferral) -> Result<Self> {
        require!(deferral.bucket_bits < u32::BITS, "a bucket has fewer than {} bits", u32::BITS);
        let mut builder = Self::new(world.budget(), words);
        builder.defer(deferral);
        builder.restore_from("wave", &mut engine::saved_for_first(world, "wave builder"))?;
        builder.unsent = engine::incomplete_layers(world).add_builder(builder.has_sends());
        Ok(builder)
    }

    /// Adds what is pending to a cut, as regions whose names start with `wave`.
    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.save_as("wave", save);
    }

    /// The world does not know of it, so its maker must drain it before any replay.
    pub(crate) fn new(budget: &Budget, words: usize) -> Self {
        let list = || Buffer::new(budget);
        Self {
            words,
            slots: list(),
            steps: list(),
            tags: list(),
            hashes: list(),
            keys: Buffer::new(budget),
            written_slots: list(),
            written_steps: list(),
            conflicts: Conflicts::new(budget),
            deferrer: Deferrer::new(budget),
            unsent: SharedIncomplete::default(),
        }
    }

    /// Starts to put off contributions, as `deferral` allows.
    pub(crate) fn defer(&mut self, deferral: Deferral) {
        self.deferrer.start(deferral);
    }

    /// Reads back what [`save_as`](Self::save_as) stored.
    pub(crate) fn restore_from(&mut self, name: &str, saved: &mut Saved<'_>) -> Result<()> {
        let Self { slots, steps, tags, hashes, written_slots, written_steps, .. } = self;
        for (list, part) in [slots, steps, tags, hashes, written_slots, written_steps].into_iter().zip(LISTS) {
            *list = saved.array_or_empty(&format!("{name} {part}"))?;
        }
        self.keys = saved.array_or_empty(&format!("{name} keys"))?;
        self.deferrer.restore(name, saved)
    }

    /// Adds it to a cut, as regions whose names start with `name`.
    pub(crate) fn save_as<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        let Self { slots, steps, tags, hashes, written_slots, written_steps, .. } = self;
        for (list, part) in [slots, steps, tags, hashes, written_slots, written_steps].into_iter().zip(LISTS) {
            save.rewrite(&format!("{name} {part}"), list);
        }
        self.deferrer.save(name, save.rewrite(&format!("{name} keys"), &self.keys));
    }

    /// Gives the sends that were last added tags in place of their step. Either all sends get them, or none.
    pub(crate) fn tag(&mut self, tags: &[u32]) -> Result<()> {
        self.tags.extend_from_slice(tags)
    }

    /// Adds sends from `slots` to `keys` to the next wave. Replays hand `step` back as the sources' tag.
    ///
    /// All ranks must put a step into the same wave, and no earlier step into a later one.
    pub fn add(&mut self, step: u32, slots: &[u32], hashes: &[u32], keys: &[u64]) -> Result<()> {
        require!(step < u32::MAX, "steps must be below {}", u32::MAX);
        let count = slots.len();
        require!(
            (hashes.len(), keys.len()) == (count, count * self.words),
            "{count} slots need as many hashes and keys"
        );
        self.unsent.get().has_sends |= count > 0;
        self.steps.extend_by(count)?.fill(step);
        self.slots.extend_from_slice(slots)?;
        self.hashes.extend_from_slice(hashes)?;
        self.keys.extend_from_slice(keys)
    }

    /// Runs the wave as a round, and retains it. All ranks must call it. A shift round suits waves of one step,
    /// which block nothing and are built for their [`Deferral`] alone.
    ///
    /// `find_slots` appends the slot of each key that arrives, as [`Table::insert`](hashferry_core::Table::insert) does.
    pub fn retain(
        &mut self,
        world: &mut World,
        kind: RoundKind,
        mut find_slots: impl FnMut(&[u64], &mut Buffer<u32>) -> Result<()>,
    ) -> Result<Layer> {
        let were_held = self.written_slots.len();
        let records = Records::tagged(&self.hashes, &self.keys, self.words, &self.steps);
        let route = world.round(kind, records, |arrivals| {
            self.written_steps.extend_from_slice(arrivals.tags())?;
            find_slots(arrivals.elements(), &mut self.written_slots)
        })?;
        require!(self.written_slots.len() == self.written_steps.len(), "each key that arrives needs one slot");
        let reads = Accesses { slots: &self.slots, steps: &self.steps };
        self.conflicts.find(reads, Accesses { slots: &self.written_slots, steps: &self.written_steps })?;

        let logs = self.deferrer.plan(&self.slots, &self.written_slots[were_held..])?;

        let Deferrer { needed, crowded, applied_slots, buckets, .. } = &self.deferrer;
        let Conflicts { blocked, held, .. } = &self.conflicts;
        let (still_held, newly_held) = held.split_at(held.partition_point(|&write| (write as usize) < were_held));
        let (mut staying, leaving) = (still_held.iter().peekable(), were_held - still_held.len());
        // A hot key's writes can make these lists far longer than the wave.
        let mut charge = world.budget().empty("a wave's held writes");
        charge.resize((size_of::<u32>() * (newly_held.len() + 2 * leaving)) as u64)?;
        let mut released = Vec::with_capacity(leaving);
        released.extend((0..were_held as u32).filter(|write| staying.next_if_eq(&write).is_none()));
        let exceptions = Exceptions {
            blocked,
            held: &newly_held.iter().map(|write| write - were_held as u32).collect::<Vec<_>>(),
            released: &released,
            released_slots: &released.iter().map(|&write| self.written_slots[write as usize]).collect::<Vec<_>>(),
            needed,
            crowded,
            logs: logs.as_slice(),
        };
        let sources = Ends { slots: &self.slots, tags: if self.tags.is_empty() { &self.steps } else { &self.tags } };
        let targets = Ends::new(if logs.is_some() { buckets } else { &self.written_slots[were_held..] });
        let layer = engine::retain_with_notes(
            world,
            &route,
            sources,
            targets,
            Notes { lists: &exceptions.to_notes(), extra_slots: applied_slots },
        )?;

        [&mut self.slots, &mut self.steps, &mut self.hashes].into_iter().for_each(|column| keep(column, 1, blocked));
        keep(&mut self.keys, self.words, blocked);
        if !self.tags.is_empty() {
            keep(&mut self.tags, 1, blocked);
        }
        [&mut self.written_slots, &mut self.written_steps].into_iter().for_each(|column| keep(column, 1, held));
        let mut unsent = self.unsent.get();
        unsent.layers = Some((unsent.layers.map_or(layer, |(first, _)| first), layer));
        unsent.has_sends = self.has_sends();
        Ok(layer)
    }

    /// Whether every send has reached its slot. Until then, [`retain`](Self::retain) further waves, since the
    /// earlier ones refuse to be replayed. All ranks must call it.
    pub fn is_drained(&mut self, world: &mut World) -> Result<bool> {
        let mut pending = [u8::from(self.has_sends())];
        world.all_reduce(&mut pending, u8::max)?;
        self.deferrer.is_draining = pending != [0];
        self.unsent.get().layers.take_if(|_| pending == [0]);
        Ok(pending == [0])
    }

    /// The sends that wait for another wave, and the earliest step among them.
    pub(crate) fn backlog(&self) -> (u64, Option<u32>) {
        (self.steps.len() as u64, self.steps.first().copied())
    }

    fn has_sends(&self) -> bool {
        // A contribution is held only for a send that is blocked.
        !self.slots.is_empty() || !self.deferrer.is_empty()
    }
}

/// Keeps the rows at these ascending positions.
fn keep<T: Plain>(column: &mut Buffer<T>, width: usize, positions: &[u32]) {
    let rows = &mut column[..];
    for (to, &from) in positions.iter().enumerate() {
        (0..width).for_each(|part| rows[to * width + part] = rows[from as usize * width + part]);
    }
    column.truncate(positions.len() * width);
}
