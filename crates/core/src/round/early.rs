//! Sending the frames of several passes at once.
//!
//! A pass keeps a replay's buffers in the cache, but is small for a network: each would wait for the last, and cost a
//! packet for every partner. So frames that go through routers leave early, and wait at their receiver's. A batch is
//! smaller than a rank's credit, so only frames of earlier passes can hold it up, and it cannot deadlock.

use std::ops::Range;

use super::mover::each_remote;
use super::route::Pass;
use super::{Direction, Route};
use crate::limits::EARLY_FRAME_BYTES;
use crate::link::{Label, Links};

/// Describes an exchange of the routed frames of the first few `passes`, if that is worth it, and returns how many
/// passes those are.
///
/// Its outgoing buffer has the values of all `passes` in their lanes, each of `width` bytes.
pub(super) fn begin(
    links: &mut Links,
    (label, direction): (Label, Direction),
    (route, passes): (&Route, &[Pass]),
    width: usize,
) -> usize {
    let (rank, mut room_bytes) = (links.rank, links.early_bytes());
    let (mut frames, mut start, mut count) = (Vec::<(u32, Range<usize>)>::new(), 0, 0);
    for pass in passes.iter().take_while(|pass| pass.hops.len() == 1) {
        let hop = route.hop(pass.hops.start);
        let (lanes, skipped, entries) = match direction {
            Direction::Forward if hop.merges.is_empty() => (hop.outbound, 0, pass.sent),
            Direction::Backward => (hop.inbound, hop.staying(rank), pass.arrived),
            _ => break,
        };
        let bytes = Links::frame_bytes(lanes.len(), (entries - skipped) * width);
        if hop.way.spreads() > 0 || bytes >= room_bytes || bytes > lanes.len() * EARLY_FRAME_BYTES {
            break;
        }
        each_remote(lanes, rank, width, start + skipped * width, |to, piece| {
            frames.extend(links.is_routed(to.rank).then_some((to.rank, piece)));
        });
        (room_bytes, start, count) = (room_bytes - bytes, start + entries * width, count + 1);
    }
    if count < 2 || frames.is_empty() {
        return 0;
    }
    // A partner's frames then share their packets. Each rank starts with another partner.
    frames.sort_by_key(|(partner, _)| partner.wrapping_sub(rank));
    links.begin_early(label, frames);
    count
}
