//! Which router serves each rank, and which routers are linked.

use crate::limits::{NARROW_ROUTER_RADIX, ROUTER_RADIX};
use crate::{Grid, GridStage};

/// The routers of one attempt, numbered in order of machine.
#[derive(Debug)]
pub struct Placement {
    pub(crate) router_of: Vec<u32>,
    pub(crate) routers: Vec<Seat>,
    radices: [u32; 2],
}

/// Where a router runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Seat {
    pub machine: u16,
    /// Its number among the machine's routers.
    pub place: u16,
    /// The rank that stands for it.
    pub first_rank: u32,
}

impl Placement {
    /// From each rank's machine, and the place of its router there.
    pub fn new(ranks: impl Iterator<Item = (u16, u16)> + Clone) -> Self {
        let seat = |((machine, place), first_rank)| Seat { machine, place, first_rank };
        let mut routers: Vec<_> = ranks.clone().zip(0..).map(seat).collect();
        routers.sort_unstable();
        routers.dedup_by_key(|seat| (seat.machine, seat.place));
        routers.shrink_to_fit();
        let number = |at| routers.partition_point(|seat| (seat.machine, seat.place) < at) as u32;
        Self { router_of: ranks.map(number).collect(), routers, radices: [ROUTER_RADIX, NARROW_ROUTER_RADIX] }
    }

    /// With other limits on the ways out of a hop, so that a few routers can relay as many do.
    #[cfg(test)]
    pub(crate) fn with_radices(self, radices: [u32; 2]) -> Self {
        Self { radices, ..self }
    }

    pub(crate) fn ranks(&self) -> u32 {
        self.router_of.len() as u32
    }

    /// A router's hops on the grid with the fewest, and on a narrower one.
    pub(crate) fn grids(&self, router: u32) -> [Vec<GridStage>; 2] {
        self.radices.map(|radix| Grid::new(router, self.routers.len() as u32, radix).stages().collect())
    }

    /// The routers that one is linked to, ascending.
    pub(crate) fn neighbours(&self, router: u32) -> Vec<u32> {
        neighbours(self.grids(router).concat())
    }
}

fn neighbours(stages: Vec<GridStage>) -> Vec<u32> {
    let ways = stages.into_iter().flat_map(|stage| (1..stage.radix).map(move |digit| (stage, digit)));
    let mut all: Vec<_> = ways.flat_map(|(stage, digit)| [stage.target(digit), stage.source(digit)]).collect();
    all.sort_unstable();
    all.dedup();
    all
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::MAX_ROUTER_LINKS;

    #[test]
    fn links_grow_no_faster_than_the_square_root_of_the_routers() {
        let most_links = |routers| Placement::new((0..routers).map(|machine| (machine, 0))).neighbours(0).len();
        assert_eq!([1, 2, 32, 64, 256, 1024].map(most_links), [0, 1, 31, 14, 33, 65]);
        for routers in 33..3000 {
            let links = |radix| neighbours(Grid::new(0, routers, radix).stages().collect()).len();
            assert!(links(ROUTER_RADIX).max(links(NARROW_ROUTER_RADIX)) <= 4 * routers.isqrt() as usize);
            // Both grids together. The narrow one adds a few links that the other lacks.
            let most = (4 * routers.isqrt() + 22).min(MAX_ROUTER_LINKS);
            assert!(most_links(routers as u16) <= most as usize, "{routers} routers");
        }
    }
}
