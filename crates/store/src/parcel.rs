//! A cut on its way to another machine. A second copy and a catch-up travel alike: the latter is a cut from nothing.

use hashferry_control::{Cut, Edit};

use super::segment::{self, Extent, Streams};

/// One rank's cut, with its appended bytes on this machine's disk.
#[derive(Clone)]
pub struct Parcel {
    pub rank: u32,
    pub cut: Cut,
    pub appended: Vec<Extent>,
}

impl Parcel {
    pub(super) fn whole(rank: u32, streams: &Streams) -> Self {
        let edit = |(stream, extents): (&String, &Vec<Extent>)| Edit {
            stream: stream.clone(),
            keep: 0..0,
            append_bytes: segment::length(extents),
        };
        let cut = Cut { safe_point: 0, round: 0, edits: streams.iter().map(edit).collect(), awaited: false, obeyed: 0 };
        Self { rank, cut, appended: streams.values().flatten().cloned().collect() }
    }
}
