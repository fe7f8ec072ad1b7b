//! The calls that retain, replay and drop layers.

use crate::engine::drop_layers;
use crate::error::require;
use crate::layer::Notes;
use crate::{Direction, Ends, Entries, Layer, OpenLayer, Replay, Result, Route, Value, World};

impl World {
    /// Keeps a route, with the slots at its two ends. All ranks must call it, but it sends nothing.
    ///
    /// A rank with no part in the route stores nothing.
    pub fn retain(&mut self, route: &Route, sources: Ends<'_>, targets: Ends<'_>) -> Result<Layer> {
        self.layers.retain(&mut self.rounds, route, [sources, targets], Notes::default())
    }

    /// Keeps a layer without entries, for a step that is known to send nothing. All ranks must call it.
    pub fn retain_nothing(&mut self) -> Result<Layer> {
        self.all_or_fail("a `retain`", |world| world.layers.arena.append(&mut |_| Ok(())))
    }

    /// The layers that are retained, oldest first. A solver with steps may ask only where it may run a round.
    pub fn layers(&self) -> impl DoubleEndedIterator<Item = Layer> + use<> {
        self.state.note_listing(self.layers.next());
        self.layers.live()
    }

    /// Frees the layers before `layer`, in memory now and on disk at the next commit. All ranks must call it.
    pub fn drop_layers_before(&mut self, layer: Layer) {
        drop_layers(self, std::iter::once(0..layer.0));
    }

    /// Frees `layer` and all after it. All ranks must call it.
    pub fn drop_layers_from(&mut self, layer: Layer) {
        drop_layers(self, std::iter::once(layer.0..u64::MAX));
    }

    /// Unpacks this rank's part of a layer.
    pub fn open_layer(&self, layer: Layer) -> Result<OpenLayer> {
        let mut open = OpenLayer::new(&self.rounds);
        self.open_layer_into(layer, &mut open)?;
        Ok(open)
    }

    /// Like [`open_layer`](Self::open_layer), reusing the memory of one that was opened before.
    pub fn open_layer_into(&self, layer: Layer, open: &mut OpenLayer) -> Result<()> {
        self.state.note_look();
        self.layers.arena.with_record(layer, |record| open.unpack(layer, record, self.size()))
    }

    /// Starts to replay a layer with one value for each entry. All ranks must call it.
    ///
    /// `gather` fills in the values at the sending end, a run at a time, and has seen all of them when this returns.
    /// Only ranks that share entries exchange anything.
    pub fn begin<V: Value>(
        &mut self,
        layer: Layer,
        direction: Direction,
        gather: impl FnMut(Entries<'_>, &mut [V]),
    ) -> Result<Replay<'_, V>> {
        self.begin_wide(layer, direction, 1, gather)
    }

    /// Like [`begin`](Self::begin), with `width` values for each entry.
    pub fn begin_wide<V: Value>(
        &mut self,
        layer: Layer,
        direction: Direction,
        width: usize,
        gather: impl FnMut(Entries<'_>, &mut [V]),
    ) -> Result<Replay<'_, V>> {
        self.prepare_replay(layer, direction, width)?.begin(gather)
    }

    /// [`begin_wide`](Self::begin_wide) and [`finish`](Replay::finish) in one call, with the same results. All ranks must
    /// replay the layer, in either way.
    ///
    /// The two closures take turns, so `scatter` must change nothing that `gather` reads. A large layer then need not lie in
    /// a buffer whole, which saves memory and time.
    pub fn replay<V: Value>(
        &mut self,
        layer: Layer,
        direction: Direction,
        width: usize,
        gather: impl Fn(Entries<'_>, &mut [V]) + Sync,
        scatter: impl FnMut(Entries<'_>, &[V]),
    ) -> Result<()> {
        self.prepare_replay(layer, direction, width)?.run(gather, scatter)
    }

    pub(crate) fn prepare_replay<V: Value>(
        &mut self,
        layer: Layer,
        direction: Direction,
        width: usize,
    ) -> Result<Replay<'_, V>> {
        require!(width > 0, "a value needs a width of at least 1");
        self.layers.arena.check_has(layer).inspect_err(|_| self.state.note_look())?;
        let record = self.layers.arena.record(layer)?;
        self.layers.replays.prepare(&mut self.rounds, (layer, record, false), direction, width)
    }
}
