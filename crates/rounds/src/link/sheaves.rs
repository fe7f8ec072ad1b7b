//! Binding the small frames of an exchange with many partners into *sheaves*.
//!
//! Neighbours in the buffer share one record to or from the router, and routers pass them on together. Each still counts as
//! a frame of its own, so a partner need not bind its frames too, and a rank with no frames takes no part.

use std::ops::Range;

use hashferry_router::wire::SheafLane;
use hashferry_router::{LENT_BYTES, Port, SHEAF_BYTES};

use super::Links;
use super::frame::Transfer;

impl Links {
    /// Binds this exchange's small frames, unless a journal needs them one by one. Partners must ascend, each way.
    pub fn bind_small_frames(&mut self) {
        self.sheaf_lanes = (!self.is_journaled()).then(Vec::new);
    }
}

/// Adds a frame, to the last sheaf if it fits there.
#[inline]
pub(super) fn bind(
    transfers: &mut Vec<Transfer>,
    lanes: &mut Vec<SheafLane>,
    port: &Port,
    partner: u32,
    payload: Range<usize>,
) {
    if payload.len() >= LENT_BYTES || port.ring_to(partner) != port.router_ring() {
        return transfers.push(Transfer::new(port, partner, Some(payload)));
    }
    let (lane, end) = (lanes.len() as u32, payload.end);
    lanes.push(SheafLane { rank: partner, bytes: payload.len() as u16 });
    match transfers.last_mut() {
        Some(Transfer { lanes, pieces: [first, second], .. })
            if lanes.start < lanes.end
                && (lanes.end, first.end) == (lane, payload.start)
                && Links::frame_bytes(lanes.len() + 1, end - first.start) <= SHEAF_BYTES =>
        {
            (lanes.end, first.end, *second) = (lane + 1, end, end..end);
        }
        _ => transfers.push(Transfer { lanes: lane..lane + 1, ..Transfer::new(port, partner, Some(payload)) }),
    }
}
