//! Waves: many sparse layers in one exchange, scheduled by true dependence.
//!
//! Most contributions do not depend on the layer just before theirs. A wave therefore carries the contributions of
//! several consecutive *steps* (the solver's layers) at once, and mends the few exceptions:
//!
//! - A send whose slot still awaits a contribution from an earlier step is *blocked*. It travels as zero, and is
//!   sent again in the next wave. That repeat is also how its owner learns that it is still to come.
//! - A contribution to a slot that a blocked send of the same or an earlier step has yet to read is *held* by the
//!   owner, and *released* once that send has gone.
//!
//! Each rank decides both from what it sends and receives, so a wave is one round. The earliest step that is pending
//! is never blocked, so the sends never take more waves than steps.
//!
//! Adding to a random slot of a large array moves a whole cache line in and out. But a contribution is needed only
//! when its slot is next read, so a rank with many slots *defers* it: it joins a log for its bucket of slots, and the
//! log is *applied* when a wave is about to read that bucket. The wave that brings a contribution stores its bucket,
//! and the wave that applies it stores its slot, so the logs of a replay hold values alone.

mod apply;
mod builder;
mod conflicts;
mod defer;
mod limits;
mod logs;
mod replay;

pub use builder::WaveBuilder;
pub use defer::Deferral;
pub use replay::Carry;

/// A wave's exceptions, which its layer keeps as notes. Positions ascend.
#[derive(Clone, Copy)]
struct Exceptions<'a> {
    /// Positions among the sources.
    blocked: &'a [u32],
    /// Positions among the targets.
    held: &'a [u32],
    /// Positions among the contributions that were being held before this wave.
    released: &'a [u32],
    released_slots: &'a [u32],
    /// The logs to apply before the sources are read, each as its bucket and then its length.
    needed: &'a [u32],
    /// Those that are applied only to make room, while the wave is on its way. The slots of the needed logs, and then of
    /// these, are the layer's extra list.
    crowded: &'a [u32],
    /// The number of logs, if the targets' slots stand for buckets. Otherwise empty.
    logs: &'a [u32],
}

impl<'a> Exceptions<'a> {
    fn to_notes(self) -> [&'a [u32]; 7] {
        [self.blocked, self.held, self.released, self.released_slots, self.needed, self.crowded, self.logs]
    }

    #[inline]
    fn from_notes(notes: &'a [Vec<u32>]) -> Self {
        let [blocked, held, released, released_slots, needed, crowded, logs] =
            std::array::from_fn(|index| notes.get(index).map_or(&[][..], Vec::as_slice));
        Self { blocked, held, released, released_slots, needed, crowded, logs }
    }
}
