//! Layers whose bytes an engine keeps itself, as on a shelf.

use crate::layer::{self, LayerSizes, OpposedLayers};
use crate::{Buffer, Direction, Ends, Entries, Layer, Result, Route, Value, World};

/// Like [`World::retain`], but appends the layer to `bytes`, and leaves it to the caller to save. All ranks must call it.
///
/// A rank that [has no part](has_part_in) in the route appends nothing.
pub fn pack_layer(
    world: &mut World,
    mut route: Route,
    [sources, targets]: [Ends<'_>; 2],
    bytes: &mut Buffer<u8>,
) -> Result<LayerSizes> {
    let start = bytes.len();
    layer::pack(&mut world.rounds, &route, sources, targets, bytes)?;
    LayerSizes::of(&bytes[start..], world.size(), &mut route)
}

/// Whether this rank has anything to do when a route is replayed.
pub fn has_part_in(route: &Route) -> bool {
    route.has_passes()
}

/// Says what all of this rank's [packed](pack_layer) layers hold now.
pub fn show_packed_layers(world: &mut World, sizes: LayerSizes) {
    world.layers.packed_sizes = sizes;
}

/// Replays a layer that was [packed](pack_layer). All ranks must give the same `label`. Calls of `gather` and `scatter` may
/// alternate, so the one must not read what the other writes.
pub fn replay_packed_layer<V: Value>(
    world: &mut World,
    (bytes, label): (&[u8], u64),
    direction: Direction,
    gather: impl FnMut(Entries<'_>, &mut [V]),
    scatter: impl FnMut(Entries<'_>, &[V]),
) -> Result<()> {
    let replay = world.layers.replays.prepare::<V>(&mut world.rounds, (Layer(label), bytes, true), direction, 1)?;
    replay.run(gather, scatter)
}

/// Replays one [packed](pack_layer) layer forward and another backward, in a single round. Either may have no bytes.
///
/// All of their entries must go straight to other ranks, and fit one pass together. `gather` and `scatter` are told which layer
/// the entries are of, and see those of each end in their usual order.
pub fn replay_opposed_layers<V: Value>(
    world: &mut World,
    scratch: &mut OpposedLayers,
    layers_and_label: ([&[u8]; 2], u64),
    gather: &mut dyn FnMut(Direction, Entries<'_>, &mut [V]),
    scatter: &mut dyn FnMut(Direction, Entries<'_>, &[V]),
) -> Result<()> {
    scratch.replay((&mut world.layers.replays, &mut world.rounds), layers_and_label, gather, scatter)
}
