//! Tapes: a solver records its layers, and the library decides how they are replayed.
//!
//! | tape | a layer | replayed in |
//! | --- | --- | --- |
//! | [`AddTape`] | adds a multiple of each sender to its target | waves |

mod add;
mod reel;

pub use self::add::{AddOptions, AddTape, Additions, Load, Sends, Targets, WaveSchedule};
use crate::error::require;
use crate::state::cannot_move;
use crate::vector::bounds;
use crate::{Buffer, Error, Result, Table};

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

fn belongs_to_one_size(name: &str) -> Error {
    cannot_move(&format!("{name:?}"), "a tape is scheduled for one number")
}
