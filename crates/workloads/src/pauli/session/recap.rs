//! Keeps the recap equal to the notes, which are all that a job has answered that does not follow from its job file: its
//! grown steps, or the build that its clients have ordered. A job that builds again gets its notes back from the recap.

use hashferry::{Error, Propagator, Result, World, engine};

use super::orders::{NOTES_AT_ONCE, Order};
use crate::job::Method;
use crate::pauli::circuit::Header;
use crate::pauli::strings::Strings;

/// Has every commit of this attempt hold the recap. All ranks must call it, before their first safe point.
pub fn begin(world: &mut World, header: &Header, propagator: &mut Propagator<Strings>) -> Result<()> {
    if propagator.has_lost_gates() {
        return Ok(());
    }
    let (rank, size) = (world.rank(), world.size());
    let lacks_requests = engine::commits_mut(world).take_up_recap(rank, size)?;
    if propagator.notes_bytes() > 0 {
        return copy_notes(world, propagator, lacks_requests);
    }
    let is_new = !world.is_resumed() && world.inherited_size().is_none();
    if header.mode.serve && is_new { restore_notes(world, header, propagator) } else { Ok(()) }
}

/// Replaces the notes from `start` on, and the recap with them.
pub fn write_notes(world: &mut World, propagator: &mut Propagator<Strings>, start: u64, bytes: Vec<u8>) -> Result<()> {
    propagator.write_notes(world, start, &bytes)?;
    add_notes(world, propagator, start, bytes)
}

/// The ranks that keep the recap lack it after a resize or an upgrade, and in a job that had only one copy.
fn copy_notes(world: &mut World, propagator: &Propagator<Strings>, lacks_requests: bool) -> Result<()> {
    let mut does_any = [u8::from(lacks_requests)];
    world.all_reduce(&mut does_any, u8::max)?;
    for start in (0..propagator.notes_bytes()).step_by(NOTES_AT_ONCE).take_while(|_| does_any == [1]) {
        let bytes = propagator.read_notes(world, start, NOTES_AT_ONCE)?;
        if lacks_requests {
            add_notes(world, propagator, start, bytes)?;
        }
    }
    Ok(())
}

fn restore_notes(world: &mut World, header: &Header, propagator: &mut Propagator<Strings>) -> Result<()> {
    while let Some(request) = world.next_of_recap()? {
        // Such a request has no point.
        match request.strip_prefix(&0_u64.to_le_bytes()).and_then(|order| postcard::from_bytes(order).ok()) {
            Some(Order::Restore { start, bytes }) => write_notes(world, propagator, start, bytes)?,
            // Only the notes of a job with no gradient hold answers.
            Some(Order::RestoreEarlierRules) if header.method != Method::Afresh => {}
            Some(order @ Order::RestoreEarlierRules) => {
                propagator.inherit_earlier_rules();
                add(world, &order)?;
            }
            _ => return Err(Error::Malformed("a request of the recap does not decode".into())),
        }
    }
    Ok(())
}

fn add_notes(world: &mut World, propagator: &Propagator<Strings>, start: u64, bytes: Vec<u8>) -> Result<()> {
    if start == 0 {
        engine::commits_mut(world).clear_recap()?;
    }
    let mark = (start == 0 && propagator.has_earlier_rules()).then_some(Order::RestoreEarlierRules);
    [Order::Restore { start, bytes }].into_iter().chain(mark).try_for_each(|order| add(world, &order))
}

fn add(world: &mut World, order: &Order) -> Result<()> {
    engine::commits_mut(world).extend_recap(&super::dialogue::request(&[], order))
}
