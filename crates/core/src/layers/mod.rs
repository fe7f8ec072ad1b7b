//! A rank's retained layers. `hashferry-rounds` makes and replays their records, and the [`Arena`] keeps those on a shelf.

mod arena;
#[cfg(test)]
mod tests;

pub(crate) use self::arena::{Arena, Whereabouts};
use crate::layer::{self, Ends, IncompleteLayers, Layer, LayerSizes, Notes, OpenLayer, Replays};
use crate::round::Rounds;
use crate::{Result, Route};

pub(crate) struct Layers {
    pub arena: Arena,
    /// Those that still lack sends.
    pub incomplete: IncompleteLayers,
    pub replays: Replays,
    /// Those of the layers that engines keep themselves.
    pub packed_sizes: LayerSizes,
}

impl Layers {
    pub fn new(rounds: &Rounds, arena: Arena) -> Self {
        let replays = Replays::new(rounds.rank(), &rounds.budget);
        Self { arena, incomplete: IncompleteLayers::default(), replays, packed_sizes: LayerSizes::default() }
    }

    /// The handle that the next one will get.
    pub fn next(&self) -> Layer {
        self.arena.handles().next()
    }

    /// Those that are retained, oldest first.
    pub fn live(&self) -> impl DoubleEndedIterator<Item = Layer> + use<> {
        self.arena.handles().clone().into_live()
    }

    /// Keeps a route with the slots at its two ends, and with lists for whoever replays it.
    pub fn retain(
        &mut self,
        rounds: &mut Rounds,
        route: &Route,
        ends: [Ends<'_>; 2],
        notes: Notes<'_>,
    ) -> Result<Layer> {
        layer::retain(rounds, route, ends, notes, &mut |write| self.arena.append(write))
    }

    /// The entries that all ranks send in the layers from `first` on, which is the same at any P.
    pub fn count_sources(&self, rounds: &mut Rounds, first: Layer) -> Result<u64> {
        let mut sources = [0];
        self.each_size(rounds, first, |_, route| sources[0] += route.sent() as u64)?;
        rounds.all_reduce(&mut sources, u64::wrapping_add).map(|()| sources[0])
    }

    /// Adds up what the retained layers hold: the bytes that cross in a replay, those for routing, and those of local lists.
    pub fn measure(&self, rounds: &Rounds) -> Result<(u64, u64, u64)> {
        let mut sizes = self.packed_sizes;
        self.each_size(rounds, Layer(0), |more, _| sizes += more)?;
        let more_bytes = self.arena.held_bytes() - (sizes.bytes() - self.packed_sizes.bytes());
        Ok(sizes.traffic_routing_and_local(self.replays.value_bytes(), more_bytes))
    }

    fn each_size(&self, rounds: &Rounds, first: Layer, mut visit: impl FnMut(LayerSizes, &Route)) -> Result<()> {
        let mut route = OpenLayer::new(rounds).route;
        self.arena.each_record(first, |record| {
            LayerSizes::of(record, rounds.size(), &mut route).map(|sizes| visit(sizes, &route))
        })
    }
}
