//! Tapes: a solver records its layers, and the library decides how they are replayed.
//!
//! | tape | a layer | replayed in |
//! | --- | --- | --- |
//! | [`AddTape`] | adds a multiple of each sender to its target | waves |
//! | [`PairTape`] | turns pairs of terms into each other | stages |
//!
//! A [`Pairing`] and a [`KernelPairing`] replay pairs in stages too, and leave the steps and the safe points to the solver.

mod add;
mod pairing;
mod reel;
mod wave;

pub use self::add::{AddOptions, AddTape, Additions, Load, Sends, Targets, WaveSchedule};
pub use self::pairing::{
    Asks, Built, Idle, KernelOptions, KernelPairing, PairCounts, PairKernel, PairOptions, PairTape, Pairing, Pairings,
    Pairs, Terms, ValueAndGradient, Worths,
};
#[doc(hidden)]
pub use self::wave::{Carry, Deferral, WaveBuilder};
use hashferry_core::engine::{bounds, cannot_move, read_old_ranks, require};
use hashferry_core::{Buffer, Result, Saved, Table, World};

/// The solver's index: appends the slot of each key, as [`Table::insert`] does.
type Resolve<'a> = &'a mut dyn FnMut(&[u64], &mut Buffer<u32>) -> Result<()>;

/// Calls the solver's index, and checks its answer. Returns the number of slots that would hold those keys.
fn resolve_checked(resolve: Resolve<'_>, keys: &[u64], words: usize, slots: &mut Buffer<u32>) -> Result<u32> {
    let before = slots.len();
    resolve(keys, slots)?;
    require!(slots.len() == before + keys.len() / words, "each key that arrives needs one slot");
    slots_needed(&slots[before..])
}

fn slots_needed(slots: &[u32]) -> Result<u32> {
    let Some(last) = (!slots.is_empty()).then(|| bounds(slots).1) else { return Ok(0) };
    require!(last != Table::ABSENT, "a key on the tape has no slot");
    Ok(last + 1)
}

/// Refuses a resize unless no old rank has more of the tape than a new one would. All ranks must call it.
fn check_was_empty(
    world: &mut World,
    name: &str,
    holds_work: impl FnMut(&mut Saved<'_>) -> Result<bool>,
) -> Result<()> {
    let mut on_any_rank = [u8::from(read_old_ranks(world, holds_work)?.iter().any(|&(_, holds)| holds))];
    world.all_reduce(&mut on_any_rank, u8::max)?;
    if on_any_rank == [0] {
        Ok(())
    } else {
        Err(cannot_move(&format!("{name:?}"), "a tape is scheduled for one number, and so is a pairing"))
    }
}
