//! Moving the values of logs into their slots, and back.

use hashferry_core::engine::{Blocks, NotedReplay, require};
use hashferry_core::{Entries, Result, Value};

use super::Exceptions;
use super::logs::Logs;

/// Which of a wave's logs to apply. See [`Exceptions`].
#[derive(Clone, Copy)]
pub(super) enum Applied {
    Needed,
    Crowded,
}

/// The buckets and lengths of some logs, and the place of their first slot in the extra list.
fn batch(applied: Applied, notes: &[Vec<u32>]) -> Option<(impl Iterator<Item = [usize; 2]>, usize)> {
    let Exceptions { needed, crowded, .. } = Exceptions::from_notes(notes);
    let needed: &[[u32; 2]] = needed.as_chunks().0;
    let (logs, first) = match applied {
        Applied::Needed => (needed, 0),
        Applied::Crowded => (crowded.as_chunks().0, needed.iter().map(|&[_, len]| len as usize).sum()),
    };
    (!logs.is_empty()).then(|| (logs.iter().map(|log| log.map(|number| number as usize)), first))
}

/// Empties logs into their slots.
#[inline(never)]
pub(super) fn apply<V: Value>(
    replay: &NotedReplay<'_, V>,
    applied: Applied,
    logs: &mut Logs<V>,
    mut scatter: impl FnMut(Entries<'_>, &[V]),
) -> Result<()> {
    let Some((batch, first)) = batch(applied, replay.notes()) else { return Ok(()) };
    let mut blocks = Blocks::default();
    let mut slots = replay.extra_slots(first, &mut blocks)?;
    for [bucket, len] in batch {
        require!(logs.len(bucket) == len, "waves were replayed out of order");
        logs.drain(bucket, |values| {
            slots.take(values.len(), |targets, run| scatter(targets, &values[run]));
        });
    }
    Ok(())
}

/// Fills logs from their slots, with the replies that earlier waves will send.
#[inline(never)]
pub(super) fn unapply<V: Value>(
    replay: &NotedReplay<'_, V>,
    applied: Applied,
    logs: &mut Logs<V>,
    mut gather: impl FnMut(Entries<'_>, &mut [V]),
) -> Result<()> {
    let Some((batch, first)) = batch(applied, replay.notes()) else { return Ok(()) };
    let mut blocks = Blocks::default();
    let mut slots = replay.extra_slots(first, &mut blocks)?;
    for [bucket, len] in batch {
        require!(logs.len(bucket) == 0, "waves were replayed out of order");
        logs.reserve(bucket + 1, len)?;
        logs.refill(bucket, len, |values| {
            slots.take(values.len(), |targets, run| gather(targets, &mut values[run]));
        });
    }
    Ok(())
}
