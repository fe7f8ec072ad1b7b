//! A rank whose copy reaches this machine only after the attempt has started, because two others have it already.
//!
//! The index never claims it at the starting commit. It shows the rank's first cut as one that wrote everything.

use std::io;

use crate::data_file::{self, Streams};
use crate::live::{Part, State, Store, misuse};
use crate::shipment::Shipment;

/// How far such a rank has come. That ends with its first commit.
pub enum LateCopy {
    Awaited,
    Arrived(Streams),
    Cut,
    /// None will come. The rank goes on from a save, so its first commit is a difference from nothing.
    Lost,
}

impl State {
    pub fn add_late_copy(&mut self, shipment: Shipment) -> io::Result<()> {
        let (bytes, part) = (shipment.bytes(), self.part(shipment.rank)?);
        if !matches!(part.late_copy, Some(LateCopy::Awaited)) {
            // The sender cannot know that an earlier attempt has left the rank here.
            self.note_dead(bytes);
            return Ok(());
        }
        let streams = shipment.into_streams();
        (part.lengths, part.late_copy) = (data_file::lengths(&streams), Some(LateCopy::Arrived(streams)));
        self.live_bytes += bytes;
        Ok(())
    }
}

impl Part {
    /// Makes the first cut after a late copy one from nothing.
    pub fn fold_late_copy(&mut self, shipment: &mut Shipment) -> io::Result<()> {
        match self.late_copy.as_mut().map(|copy| std::mem::replace(copy, LateCopy::Cut)) {
            Some(LateCopy::Awaited) => {
                return Err(misuse(format!("a cut of rank {} came before its copy", shipment.rank)));
            }
            Some(LateCopy::Arrived(mut streams)) => {
                data_file::apply(&mut streams, shipment.cut.clone(), std::mem::take(&mut shipment.appended));
                let whole = Shipment::whole(shipment.rank, &streams);
                (shipment.cut.edits, shipment.appended) = (whole.cut.edits, whole.appended);
            }
            Some(LateCopy::Cut | LateCopy::Lost) | None => {}
        }
        Ok(())
    }
}

impl Store {
    /// A rank at the commit that the attempt started from. It must be sent before any of the rank's cuts.
    pub fn late_copy(&self, rank: u32) -> Shipment {
        Shipment::whole(rank, self.state().parts[&rank].committed())
    }
}
