//! Which router serves each rank, and which routers are linked.
//!
//! Routers are *rails*. Every machine has the same number, and rail j of one machine talks only to rail j of the
//! others. So the first hop stays within the machine, and leads to the rail of the receiver.

use crate::limits::{MAX_ROUTERS, MAX_UNRELAYED_MACHINES, NARROW_ROUTER_RADIX, ROUTER_RADIX};
use crate::{Grid, GridStage};

/// The routers of one attempt, numbered in order of machine.
#[derive(Debug)]
pub struct Placement {
    pub(crate) router_of: Vec<u32>,
    pub(crate) routers: Vec<Seat>,
    /// The routers of each machine.
    pub(crate) rails: u32,
    radices: [u32; 2],
}

/// Where a router runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Seat {
    pub machine: u16,
    /// Its number among the machine's routers.
    pub rail: u16,
    /// The rank that stands for it.
    pub first_rank: u32,
}

/// The rail that serves one of a machine's `places`.
pub(crate) fn rail_of(place: usize, places: usize, rails: usize) -> usize {
    place * rails / places
}

impl Placement {
    /// From each rank's machine, and its [place](crate::Routers::place_of) there. The places of a machine count up
    /// from 0, and the machine with the fewest sets the number of rails.
    pub fn new(ranks: impl Iterator<Item = (u16, u16)> + Clone) -> Self {
        let mut places = Vec::new();
        for (machine, place) in ranks.clone().map(|(machine, place)| (usize::from(machine), usize::from(place))) {
            places.resize(places.len().max(machine + 1), 0);
            places[machine] = places[machine].max(place + 1);
        }
        let rails = places.iter().copied().filter(|&places| places > 0).min().unwrap_or(1);
        let ranks =
            ranks.map(|(machine, place)| (machine, rail_of(place.into(), places[usize::from(machine)], rails) as u16));
        let seat = |((machine, rail), first_rank)| Seat { machine, rail, first_rank };
        let mut routers: Vec<_> = ranks.clone().zip(0..).map(seat).collect();
        routers.sort_unstable();
        routers.dedup_by_key(|seat| (seat.machine, seat.rail));
        routers.shrink_to_fit();
        let number = |at| routers.partition_point(|seat| (seat.machine, seat.rail) < at) as u32;
        let is_unrelayed = routers.len() / rails <= MAX_UNRELAYED_MACHINES as usize;
        let radices = [if is_unrelayed { MAX_UNRELAYED_MACHINES } else { ROUTER_RADIX }, NARROW_ROUTER_RADIX];
        Self { router_of: ranks.map(number).collect(), routers, rails: rails as u32, radices }
    }

    /// With other limits on the ways out of a hop, so that a few machines can relay as many do.
    #[cfg(test)]
    pub(crate) fn with_radices(self, radices: [u32; 2]) -> Self {
        Self { radices, ..self }
    }

    pub(crate) fn ranks(&self) -> u32 {
        self.router_of.len() as u32
    }

    /// See [`Port::machine_starts`](crate::Port::machine_starts).
    pub(crate) fn machine_starts(&self) -> u64 {
        let machine = |rank: u32| self.router_of[rank as usize] / self.rails;
        let ranks = if self.ranks() <= u64::BITS { 1..self.ranks() } else { 0..0 };
        ranks.map(|rank| u64::from(machine(rank) != machine(rank - 1)) << rank).sum()
    }

    /// A router's hops on the grid with the fewest, and on a narrower one. The longest strides come first, so that each way
    /// out of the first hop between machines leads to consecutive ranks.
    pub(crate) fn grids(&self, router: u32) -> [Vec<RouterStage>; 2] {
        let stages = |unit: u32, count: u32, radix| {
            let own = router / unit % count;
            let stages = Vec::from_iter(Grid::new(own, count, radix).stages()).into_iter().rev().enumerate();
            let first = router - own * unit;
            stages.map(move |(index, stage)| RouterStage { stage, first, unit, count, is_first: index == 0 })
        };
        let machines = self.routers.len() as u32 / self.rails;
        self.radices
            .map(|radix| stages(1, self.rails, MAX_ROUTERS as u32).chain(stages(self.rails, machines, radix)).collect())
    }

    /// The routers that one is linked to, ascending.
    pub(crate) fn neighbours(&self, router: u32) -> Vec<u32> {
        let stages = self.grids(router).concat();
        let ways = stages.into_iter().flat_map(|stage| (1..stage.radix()).map(move |digit| (stage, digit)));
        let mut all: Vec<_> = ways.flat_map(|(stage, digit)| [stage.target(digit), stage.source(digit)]).collect();
        all.sort_unstable();
        all.dedup();
        all
    }
}

/// A stage of a grid of `count` routers, whose numbers start at `first` and are `unit` apart.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RouterStage {
    stage: GridStage,
    first: u32,
    unit: u32,
    count: u32,
    /// Among the stages of those routers.
    pub is_first: bool,
}

impl RouterStage {
    pub fn radix(&self) -> u32 {
        self.stage.radix
    }

    #[inline]
    pub fn digit(&self, goal: u32) -> u32 {
        self.stage.digit(goal / self.unit % self.count)
    }

    /// This stage's digit of the greatest distance between two routers.
    pub fn greatest_digit(&self) -> u32 {
        (self.count - 1) / self.stage.stride % self.radix()
    }

    pub fn target(&self, digit: u32) -> u32 {
        self.first + self.stage.target(digit) * self.unit
    }

    pub fn source(&self, digit: u32) -> u32 {
        self.first + self.stage.source(digit) * self.unit
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::MAX_ROUTER_LINKS;

    #[test]
    fn links_grow_no_faster_than_the_square_root_of_the_machines() {
        let most_links = |machines| Placement::new((0..machines).map(|machine| (machine, 0))).neighbours(0).len();
        assert_eq!([1, 2, 32, 64, 256, 1024].map(most_links), [0, 1, 31, 63, 33, 65]);
        for machines in MAX_UNRELAYED_MACHINES + 1..3000 {
            // Both grids together. The narrow one adds a few links that the other lacks.
            let most = (4 * machines.isqrt() + 22).min(MAX_ROUTER_LINKS);
            assert!(most_links(machines as u16) <= most as usize, "{machines} machines");
        }
    }

    #[test]
    fn a_byte_crosses_the_network_once_among_unequal_machines() {
        let places = |machine| (0..[32, 7, 20][usize::from(machine % 3)]).map(move |place| (machine, place));
        let placement = Placement::new((0..40u16).flat_map(places));
        assert_eq!((placement.rails, placement.routers.len()), (7, 280));
        for (start, goal) in [0, 100, 279].into_iter().flat_map(|start| (0..280).map(move |goal| (start, goal))) {
            let (mut at, mut crossings) = (start, 0);
            for hop in 0..placement.grids(start)[0].len() {
                let stage = placement.grids(at)[0][hop];
                let next = stage.target(stage.digit(goal));
                crossings +=
                    u32::from(placement.routers[at as usize].machine != placement.routers[next as usize].machine);
                at = next;
            }
            assert!(at == goal && crossings <= 1, "from {start} to {goal}");
        }
    }
}
