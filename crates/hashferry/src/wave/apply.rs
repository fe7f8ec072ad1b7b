//! Moving the values of logs into their slots, and back.

use super::Exceptions;
use super::logs::Logs;
use crate::error::require;
use crate::layer::Blocks;
use crate::limits::STREAM_FROM_ONE_IN;
use crate::{Entries, Replay, Result, Value};

/// Which of a wave's logs to apply. See [`Exceptions`].
#[derive(Clone, Copy)]
pub(super) enum Applied {
    Needed,
    Crowded,
}

/// Some logs, each as its bucket and length.
struct Batch<'a> {
    logs: &'a [[u32; 2]],
    /// The place of their first slot in the extra list.
    first: usize,
    /// The slots of a bucket. It only guides fetching, and 0 turns that off.
    bucket_slots: usize,
}

impl<'a> Batch<'a> {
    fn of(applied: Applied, notes: &'a [Vec<u32>]) -> Option<Self> {
        let Exceptions { needed, crowded, bucket_bits, .. } = Exceptions::from_notes(notes);
        let needed = needed.as_chunks().0;
        let (logs, first) = match applied {
            Applied::Needed => (needed, 0),
            Applied::Crowded => (crowded.as_chunks().0, needed.iter().map(|&[_, len]| len as usize).sum()),
        };
        let bucket_slots = bucket_bits.first().and_then(|&bits| 1u32.checked_shl(bits)).unwrap_or(0) as usize;
        (!logs.is_empty()).then_some(Self { logs, first, bucket_slots })
    }

    /// Each log's bucket and length, and what to fetch while it is applied.
    fn each(&self) -> impl Iterator<Item = (usize, usize, Lookahead)> {
        let slots = self.bucket_slots;
        let is_streamed = move |log: &&[u32; 2]| (1..=log[1] as usize * STREAM_FROM_ONE_IN).contains(&slots);
        self.logs.iter().enumerate().map(move |(index, log @ &[bucket, len])| {
            let next = self.logs.get(index + 1).filter(is_streamed);
            let start = next.map_or(0, |&[bucket, _]| bucket as usize * slots);
            let lookahead = Lookahead {
                is_on: index > 0 && is_streamed(&log),
                slots: start..start + next.map_or(0, |_| slots),
                per_entry: slots as f32 / len as f32,
            };
            (bucket as usize, len as usize, lookahead)
        })
    }
}

/// A full log touches most cache lines of its bucket. Fetching the next bucket in order, a share with each run of
/// this one, is faster than fetching each entry's line, and overlaps with the additions.
struct Lookahead {
    is_on: bool,
    slots: std::ops::Range<usize>,
    per_entry: f32,
}

impl Lookahead {
    #[inline]
    fn attach<'a>(&mut self, run: Entries<'a>) -> Entries<'a> {
        let count = self.slots.len().min((run.slots.len() as f32 * self.per_entry) as usize + 1);
        self.slots.start += count;
        let run = if self.is_on { Entries { next: &[], was_announced: true, ..run } } else { run };
        Entries { upcoming: (self.slots.start - count, count), ..run }
    }
}

/// Empties logs into their slots.
#[inline(never)]
pub(super) fn apply<V: Value>(
    replay: &Replay<'_, V>,
    applied: Applied,
    logs: &mut Logs<V>,
    mut scatter: impl FnMut(Entries<'_>, &[V]),
) -> Result<()> {
    let Some(batch) = Batch::of(applied, replay.notes()) else { return Ok(()) };
    let mut blocks = Blocks::new();
    let mut slots = replay.extra_slots(batch.first, &mut blocks)?;
    for (bucket, len, mut lookahead) in batch.each() {
        require!(logs.len(bucket) == len, "waves were replayed out of order");
        logs.drain(bucket, |values| {
            slots.take(values.len(), |targets, run| scatter(lookahead.attach(targets), &values[run]));
        });
    }
    Ok(())
}

/// Fills logs from their slots, with the replies that earlier waves will send.
#[inline(never)]
pub(super) fn unapply<V: Value>(
    replay: &Replay<'_, V>,
    applied: Applied,
    logs: &mut Logs<V>,
    mut gather: impl FnMut(Entries<'_>, &mut [V]),
) -> Result<()> {
    let Some(batch) = Batch::of(applied, replay.notes()) else { return Ok(()) };
    let mut blocks = Blocks::new();
    let mut slots = replay.extra_slots(batch.first, &mut blocks)?;
    for (bucket, len, mut lookahead) in batch.each() {
        require!(logs.len(bucket) == 0, "waves were replayed out of order");
        logs.reserve(bucket + 1, len)?;
        logs.refill(bucket, len, |values| {
            slots.take(values.len(), |targets, run| gather(lookahead.attach(targets), &mut values[run]));
        });
    }
    Ok(())
}
