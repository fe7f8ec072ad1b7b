//! A cut on its way to another machine. A second copy and a catch-up travel alike: the latter is a cut from nothing.

use hashferry_control::{Caching, Cut, Edit};
use serde::{Deserialize, Serialize};

use super::data_file::{self, Extent, Streams};

/// What a shipment's edits are to the store that takes them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Cut,
    /// One edit, made ahead of the cut that will hold it.
    Deposit(Caching),
    /// All of a rank's state at the commit that the attempt started from.
    Whole,
    /// A cut that gets no second copy.
    LocalSave,
    /// Stands for such a cut at the buddy, and has no edits.
    Mark,
    /// Whole streams of the rank's last cut, in place of those that a file has lost.
    Mend,
}

/// One rank's cut, with its appended bytes on this machine's disk.
#[derive(Clone)]
pub struct Shipment {
    pub kind: Kind,
    pub rank: u32,
    pub cut: Cut,
    pub appended: Vec<Extent>,
}

impl Shipment {
    pub(super) fn whole(rank: u32, streams: &Streams) -> Self {
        let edit = |stream: &str, extents: &[Extent]| Edit {
            stream: stream.into(),
            keep: 0..0,
            append_bytes: data_file::length(extents),
        };
        let cut = without_point(streams.iter().map(|(stream, extents)| edit(stream, extents)).collect());
        Self { kind: Kind::Whole, rank, cut, appended: streams.values().flatten().cloned().collect() }
    }

    /// Those of a cut from nothing.
    pub(crate) fn into_streams(self) -> Streams {
        let mut streams = Streams::new();
        data_file::apply(&mut streams, self.cut, self.appended);
        streams
    }

    pub fn bytes(&self) -> u64 {
        data_file::length(&self.appended)
    }
}

/// For a shipment that was made at no safe point.
pub fn without_point(edits: Vec<Edit>) -> Cut {
    Cut { safe_point: 0, round: 0, edits, awaited: false, obeyed: 0 }
}
