//! A stream that the agent adds to a rank's own, which the rank does not see. It is copied and moves as they do.

use std::io;

use hashferry_control::{Cut, Edit};

use super::live::Store;
use super::provisional::number_beside;
use super::record::Commit;
use super::segment::Extent;

/// No stream of the library begins with a zero byte.
pub(super) const ANNEX: &str = "\0annex";

/// Makes a cut replace its rank's annex. These bytes then come before the rank's.
pub fn replace_annex(cut: &mut Cut, bytes: &[u8]) {
    cut.edits.insert(0, Edit { stream: ANNEX.into(), keep: 0..0, append_bytes: bytes.len() as u64 });
}

/// That of one rank, at the commit that an attempt goes on from.
pub struct Annex {
    pub rank: u32,
    pub commit: Commit,
    extents: Vec<Extent>,
}

impl Annex {
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let (mut bytes, mut buffer) = (Vec::new(), Vec::new());
        for extent in &self.extents {
            bytes.extend(extent.read(&mut buffer)?);
        }
        Ok(bytes)
    }
}

impl Store {
    /// Those of the ranks that are kept here. Call after the fetches, and before the store is sealed.
    pub(super) fn annexes(&self) -> Vec<Annex> {
        let Some(old) = self.started_from else { return Vec::new() };
        let (commit, first) = self.provisional.map_or((old, 0), |new| (new, number_beside(old, 0)));
        let state = self.state();
        let ranks = state.origin.range(first..first + commit.processes);
        ranks
            .filter_map(|(number, streams)| {
                Some(Annex { rank: number - first, commit, extents: streams.get(ANNEX)?.clone() })
            })
            .collect()
    }
}
