//! Lanes that are too large to be sent unasked.
//!
//! The sender of a *late* lane only announces it. Its owner answers with the *window* in which it has room for it, and
//! each window is one more exchange. So what a rank or its router holds is bounded, however skewed the traffic.

use super::route::Lane;
use super::segments::{Carrier, FrameWriter, News, malformed};
use crate::Result;
use crate::link::{Label, Links};
use crate::memory::Buffer;

/// Fills an owner's windows with late lanes, in order of source.
pub(super) struct Windows {
    pub count: u32,
    capacity: usize,
    load: usize,
}

impl Windows {
    pub fn new(capacity: usize) -> Self {
        Self { count: 0, capacity, load: 0 }
    }

    /// The window for the next lane. A lane beyond the capacity gets one to itself.
    pub fn admit(&mut self, load: usize) -> u32 {
        self.load = self.load.saturating_add(load);
        if self.count == 0 || self.load > self.capacity {
            (self.count, self.load) = (self.count + 1, load);
        }
        self.count - 1
    }
}

/// Tells the senders of the `inbound` late lanes their windows, and sets those of the `outbound` ones, which ascend by
/// rank. `news` has this rank's number of windows, and the result is the largest of any rank.
pub(super) fn grant(
    links: &mut Links,
    (label, carrier): (Label, Carrier),
    news: News,
    (inbound, outbound): (&[Lane], &mut [Lane]),
    [outgoing, incoming]: [&mut Buffer<u8>; 2],
) -> Result<u32> {
    outgoing.clear();
    let mut grants = FrameWriter::new(outgoing, news, inbound.len(), 4 * inbound.len())?;
    inbound.iter().for_each(|lane| grants.add(lane.rank, &lane.window.to_le_bytes()));
    grants.finish();
    let (news, mut grants) = carrier.exchange(links, label, outgoing, incoming)?;
    for (owner, window) in &mut grants {
        let at = outbound.binary_search_by_key(&owner, |lane| lane.rank).map_err(|_| malformed())?;
        outbound[at].window = u32::from_le_bytes(window.try_into().map_err(|_| malformed())?);
    }
    grants.expect_end().map(|()| news.windows)
}
