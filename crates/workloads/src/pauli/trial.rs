//! A job of unknown size is built with no commit, counted, and then judged as `plan` would judge that count.

use hashferry::{Error, Result, World};

use super::circuit::{Circuit, Header};
use super::count::Count;
use super::need::Share;

/// Tells the launcher the count, unless this attempt resumed and so has seen only the rest of the job.
pub fn report(world: &mut World, count: &Count) -> Result<()> {
    if world.rank() != 0 || world.is_resumed() {
        return Ok(());
    }
    world.report_count(postcard::to_stdvec(count).expect("plain numbers serialise"))
}

/// Ends the trial, or the job. Returns what evaluations will take beyond what a rank holds before the first.
pub fn judge(world: &mut World, header: &Header, count: &Count) -> Result<u64> {
    let mut bytes = [0; 2];
    if world.rank() == 0 {
        let share = Share::of_count(count, world.size());
        let need = world.as_launched(share.need(header, world.size())).with_libraries();
        if header.mode.disk_room_bytes.is_some_and(|room_bytes| need.disk_bytes > room_bytes) {
            return Err(Error::Budget("too little disk for the job's commits".into()));
        }
        bytes = [need.peak_bytes(), share.later_bytes(header, world.size())];
        // Rank 0 refuses first, so that its count reaches the launcher before any failure does.
        world.admit(bytes[0])?;
    }
    world.broadcast(0, &mut bytes)?;
    world.admit(bytes[0]).map(|()| bytes[1])
}

/// Says how far a trial had come when it ran out of memory.
pub fn explain(world: &World, circuit: &Circuit, error: Error) -> Error {
    let (Error::Budget(_), true) = (&error, world.is_on_trial()) else { return error };
    let layers = circuit.header.layers;
    Error::Budget(format!(
        "a trial ran out with {} of {layers} layers built, and committed nothing",
        world.layers().count().min(layers)
    ))
}
