//! Replaying a tape's exchanges with the solver's weights.

use hashferry_core::engine::{BLOCK, require};
use hashferry_core::{Direction, Entries, Result, Value, World};

use super::Additions;

impl<V: Value> Additions<V> {
    /// Refuses values that have too few slots for a replay.
    pub fn check_slots(&self, slots: usize) -> Result<()> {
        require!(slots >= self.head.slots as usize, "the tape has {} slots, and the values {slots}", self.head.slots);
        Ok(())
    }

    /// Makes the next exchange of a [pass](crate::AddTape::replay), and returns whether it must be called again.
    /// `values` means nothing until the pass has ended.
    pub fn replay_some(
        &mut self,
        world: &mut World,
        direction: Direction,
        values: &mut [V],
        mut weigh: impl FnMut(Entries<'_>, &[V], &mut [V]),
    ) -> Result<bool> {
        self.check_slots(values.len())?;
        let (head, is_forward) = (&mut self.head, direction == Direction::Forward);
        let ((was_forward, done), count) = (head.pass.unwrap_or((is_forward, 0)), head.exchanges.len());
        require!(direction != Direction::Both, "a tape replays in one direction at a time");
        require!(!head.has_builder, "a tape must be finished before it is replayed");
        require!(was_forward == is_forward, "a pass over a tape must end before one in the other direction begins");
        if count == 0 {
            return Ok(false);
        }
        let index = if is_forward { done } else { count - 1 - done };
        let (layer, carry) = (head.exchanges.get(index), &mut self.carry);
        let own_number = (index < head.lone && !head.options.has_tags).then_some([index as u32; BLOCK]);
        let mut weigh = |senders: Entries<'_>, from: &[V], to: &mut [V]| match &own_number {
            Some(tags) => weigh(senders.with_tags(&tags[..from.len()]), from, to),
            None => weigh(senders, from, to),
        };
        let room = &mut [V::new_zeroed(); BLOCK];
        if is_forward {
            let send = |values: &[V], senders: Entries<'_>, sent: &mut [V]| match senders.consecutive() {
                Some(run) => {
                    senders.prefetch(1, values);
                    weigh(senders, &values[run], sent);
                }
                None => {
                    senders.read(1, values, &mut room[..sent.len()]);
                    weigh(senders, &room[..sent.len()], sent);
                }
            };
            carry.replay(world, layer, direction, values, send, |values, to, arrived| to.add(1, arrived, values))?;
        } else {
            let take_back = |values: &mut [V], senders: Entries<'_>, arrived: &[V]| {
                let weighed = &mut room[..arrived.len()];
                senders.prefetch(1, values);
                weigh(senders, arrived, weighed);
                add_back(senders, weighed, values);
            };
            carry.replay(world, layer, direction, values, |values, to, sent| to.read(1, values, sent), take_back)?;
        }
        head.pass = (done + 1 < count).then_some((is_forward, done + 1));
        Ok(head.pass.is_some())
    }
}

#[inline]
fn add_back<V: Value>(senders: Entries<'_>, weighed: &[V], values: &mut [V]) {
    match senders.consecutive() {
        Some(run) => values[run].iter_mut().zip(weighed).for_each(|(value, &more)| value.combine(more)),
        None => senders.slots.iter().zip(weighed).for_each(|(&slot, &more)| values[slot as usize].combine(more)),
    }
}
