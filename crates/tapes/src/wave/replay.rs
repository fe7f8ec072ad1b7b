//! Replaying a wave. Backward is the exact transpose of forward, exceptions included.

use hashferry_core::engine::{BLOCK, require};
use hashferry_core::{Budget, Buffer, Direction, Entries, Layer, Result, Save, Saved, Value, World, engine};

use super::Exceptions;
use super::apply::{Applied, apply, unapply};
use super::logs::Logs;

/// The values that one wave leaves for a later one. It is empty before a pass over all waves, and after.
pub struct Carry<V> {
    held: Buffer<V>,
    logs: Logs<V>,
    /// The wave that it last went through in this attempt.
    last: Option<(Layer, Direction)>,
}

impl<V: Value> Carry<V> {
    /// The carry as [`save`](Self::save) left it. It is empty in a new job, after the first safe point, and if it is
    /// not the first.
    pub fn restore(world: &mut World) -> Result<Self> {
        Self::restore_from("wave", &mut engine::saved_for_first(world, "wave carry"))
    }

    /// Adds it to a cut, as regions whose names start with `wave`.
    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.save_as("wave", save);
    }

    /// An empty one.
    pub(crate) fn new(budget: &Budget) -> Self {
        Self { held: Buffer::new(budget), logs: Logs::new(budget), last: None }
    }

    /// Reads back what [`save_as`](Self::save_as) stored.
    pub(crate) fn restore_from(name: &str, saved: &mut Saved<'_>) -> Result<Self> {
        let held = saved.array_or_empty(&format!("{name} carry"))?;
        Ok(Self { held, logs: Logs::restore(saved, &format!("{name} carry logs"))?, last: None })
    }

    /// Adds it to a cut, as regions whose names start with `name`.
    pub(crate) fn save_as<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        self.logs.save(&format!("{name} carry logs"), save.rewrite(&format!("{name} carry"), &self.held));
    }

    /// Whether it holds no value.
    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.logs.is_empty()
    }

    /// Values that it holds belong to one pass, which must go on in its direction.
    fn go_to(&mut self, layer: Layer, direction: Direction) -> Result<()> {
        let follows =
            |(last, way)| way == direction && if way == Direction::Forward { last < layer } else { layer < last };
        require!(
            self.last.replace((layer, direction)).is_none_or(follows) || self.is_empty(),
            "waves were replayed out of order"
        );
        Ok(())
    }

    /// Replays a layer that a [`WaveBuilder`](crate::WaveBuilder) made, or any other. All ranks must call it.
    ///
    /// Replay a builder's waves in order going forward, and in reverse going backward. The carry must be saved at
    /// safe points between them, and `state` is complete only after the last.
    /// `gather` reads `state` and `scatter` adds to it. A target's position means nothing here.
    pub fn replay<S: ?Sized>(
        &mut self,
        world: &mut World,
        layer: Layer,
        direction: Direction,
        state: &mut S,
        gather: impl FnMut(&S, Entries<'_>, &mut [V]),
        scatter: impl FnMut(&mut S, Entries<'_>, &[V]),
    ) -> Result<()> {
        require!(direction != Direction::Both, "a wave replays in one direction at a time");
        require!(
            !engine::incomplete_layers(world).contains(layer),
            "layer {} is a wave whose builder still holds sends; retain further waves until it is drained",
            layer.0
        );
        self.go_to(layer, direction)?;
        engine::all_or_fail(world, "a replay", |world| match direction {
            Direction::Forward => self.forward(world, layer, state, gather, scatter),
            _ => self.backward(world, layer, state, gather, scatter),
        })
    }

    fn forward<S: ?Sized>(
        &mut self,
        world: &mut World,
        layer: Layer,
        state: &mut S,
        mut gather: impl FnMut(&S, Entries<'_>, &mut [V]),
        mut scatter: impl FnMut(&mut S, Entries<'_>, &[V]),
    ) -> Result<()> {
        let Self { held: carry, logs, .. } = self;
        let replay = engine::prepare_replay(world, layer, Direction::Forward, 1)?;
        apply(&replay, Applied::Needed, logs, |targets, values| scatter(state, targets, values))?;
        let mut replay = replay.gather(&mut |sources, values, notes| {
            gather(state, sources, values);
            each_exception(Exceptions::from_notes(notes).blocked, sources, |at, _| values[at].zero());
        })?;

        apply(&replay, Applied::Crowded, logs, |targets, values| scatter(state, targets, values))?;

        let Exceptions { held, released, released_slots, logs: log_count, .. } = Exceptions::from_notes(replay.notes());
        let defers = !log_count.is_empty();
        if defers {
            logs.reserve(log_count[0] as usize, replay.targets())?;
        }
        require!(released.last().is_none_or(|&last| (last as usize) < carry.len()), "waves were replayed out of order");
        for (positions, slots) in released.chunks(BLOCK).zip(released_slots.chunks(BLOCK)) {
            let values = &mut [V::new_zeroed(); BLOCK][..slots.len()];
            values.iter_mut().zip(positions).for_each(|(value, &position)| *value = carry[position as usize]);
            scatter(state, Entries::untagged(slots), values);
        }
        let (mut leaving, mut staying) = (released.iter().peekable(), 0);
        for position in (0..carry.len()).filter(|&position| leaving.next_if_eq(&&(position as u32)).is_none()) {
            carry[staying] = carry[position];
            staying += 1;
        }
        carry.set_len(staying + held.len())?;

        let newly_held = &mut carry[staying..];
        replay.scatter(&mut |targets, values, notes| {
            each_exception(Exceptions::from_notes(notes).held, targets, |at, number| {
                newly_held[number] = std::mem::replace(&mut values[at], V::new_zeroed());
            });
            if defers { logs.push(targets.slots, values) } else { scatter(state, targets, values) }
        })
    }

    fn backward<S: ?Sized>(
        &mut self,
        world: &mut World,
        layer: Layer,
        state: &mut S,
        mut gather: impl FnMut(&S, Entries<'_>, &mut [V]),
        mut scatter: impl FnMut(&mut S, Entries<'_>, &[V]),
    ) -> Result<()> {
        let Self { held: carry, logs, .. } = self;
        let replay = engine::prepare_replay(world, layer, Direction::Backward, 1)?;
        let newly_held = Exceptions::from_notes(replay.notes()).held.len();
        require!(newly_held <= carry.len(), "waves were replayed out of order");
        let mut staying = carry.len() - newly_held;
        let defers = !Exceptions::from_notes(replay.notes()).logs.is_empty();
        require!(!defers || !logs.is_empty(), "waves were replayed out of order");
        let mut replay = replay.gather_in_order(defers, &mut |targets, values, notes| {
            if defers {
                logs.pop(targets.slots, values)
            } else {
                gather(state, targets, values)
            }
            each_exception(Exceptions::from_notes(notes).held, targets, |at, number| {
                values[at] = carry[staying + number];
            });
        })?;

        unapply(&replay, Applied::Crowded, logs, |targets, values| gather(state, targets, values))?;

        let Exceptions { released, released_slots, .. } = Exceptions::from_notes(replay.notes());
        carry.set_len(staying + released.len())?;
        require!(released.last().is_none_or(|&last| (last as usize) < carry.len()), "waves were replayed out of order");
        let mut returning = released.iter().rev().peekable();
        for position in (0..carry.len()).rev().filter(|&position| returning.next_if_eq(&&(position as u32)).is_none()) {
            staying -= 1;
            carry[position] = carry[staying];
        }
        for (positions, slots) in released.chunks(BLOCK).zip(released_slots.chunks(BLOCK)) {
            let values = &mut [V::new_zeroed(); BLOCK][..slots.len()];
            gather(state, Entries::untagged(slots), values);
            values.iter().zip(positions).for_each(|(value, &position)| carry[position as usize] = *value);
        }

        replay.scatter(&mut |sources, values, notes| {
            each_exception(Exceptions::from_notes(notes).blocked, sources, |at, _| values[at].zero());
            scatter(state, sources, values);
        })?;
        unapply(&replay, Applied::Needed, logs, |targets, values| gather(state, targets, values))?;
        Ok(())
    }
}

/// Visits the exceptions within a run: each one's place in the run, and its number.
#[inline]
fn each_exception(positions: &[u32], run: Entries<'_>, mut visit: impl FnMut(usize, usize)) {
    let before = positions.partition_point(|&position| (position as usize) < run.first);
    let places = positions[before..].iter().map(|&position| position as usize - run.first);
    places.take_while(|&at| at < run.slots.len()).zip(before..).for_each(|(at, number)| visit(at, number));
}
