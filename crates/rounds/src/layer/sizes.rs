//! How much layers hold, and of what kind.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use super::record;
use crate::Result;
use crate::round::Route;

/// What some layers hold on one rank, for its statistics.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LayerSizes {
    pub(crate) crossing_entries: u64,
    pub(crate) bytes: u64,
    /// The part of those that is for entries which stay in the rank.
    pub(crate) local_bytes: f64,
}

impl LayerSizes {
    /// Of the layers as they are packed.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The bytes that cross in a replay of values of this size, those for routing, and those of local lists. All that holds
    /// the layers beside their records takes `more_bytes`, which are shared out in proportion.
    #[doc(hidden)]
    pub fn traffic_routing_and_local(&self, value_bytes: usize, more_bytes: u64) -> (u64, u64, u64) {
        let all_bytes = self.bytes + more_bytes;
        let local_bytes = (all_bytes as f64 * (self.local_bytes / self.bytes.max(1) as f64).min(1.0)) as u64;
        (self.crossing_entries * value_bytes as u64, all_bytes - local_bytes, local_bytes)
    }

    /// `route` is scratch, and is left as the layer's.
    #[doc(hidden)]
    pub fn of(bytes: &[u8], size: u32, route: &mut Route) -> Result<Self> {
        let lists = record::read(bytes, size, route, &mut Vec::new())?;
        let (crossing, local) = route.crossing_and_local();
        let local_bytes = match crossing {
            // Earlier releases kept spreads in which a rank had no part.
            0 if route.spreads().is_empty() => bytes.len() as f64,
            _ => record::local_bits(bytes, route, lists, local) / 8.0,
        };
        Ok(Self { crossing_entries: crossing as u64, bytes: bytes.len() as u64, local_bytes })
    }
}

impl AddAssign for LayerSizes {
    fn add_assign(&mut self, more: Self) {
        self.crossing_entries += more.crossing_entries;
        self.bytes += more.bytes;
        self.local_bytes += more.local_bytes;
    }
}
