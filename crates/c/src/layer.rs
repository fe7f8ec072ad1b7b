//! Retaining and dropping layers.

use hashferry::{Ends, Layer, Result};

use crate::foreign::{array, array_mut, one, optional_array, out};
use crate::round::hf_route;
use crate::status::hf_status;
use crate::world::{enter, hf_world};

/// A retained round. Handles count up from 1, none is used twice, and they are the same on all ranks and after a resume.
pub type hf_layer = u64;

/// One end of a route's entries, in the order in which its records were sent, or arrived.
#[repr(C)]
pub struct hf_ends {
    /// How many.
    pub count: usize,
    /// The solver's own number for each, which replays hand back. Numbers that lie close together pack best.
    pub slots: *const u32,
    /// A few more bits for each, or NULL for all zero.
    pub tags: *const u32,
}

impl hf_ends {
    unsafe fn read<'a>(&self) -> Result<Ends<'a>> {
        let tags = optional_array(self.tags, self.count, "tags")?.unwrap_or_default();
        Ok(Ends { slots: array(self.slots, self.count, "slots")?, tags })
    }
}

/// Keeps a route, with the slots at its two ends. Collective, but it sends nothing. The route may then be freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_retain(
    world: *mut hf_world,
    route: *const hf_route,
    sources: *const hf_ends,
    targets: *const hf_ends,
    layer: *mut hf_layer,
) -> hf_status {
    enter(world, |state| {
        let (hf_route { route, .. }, layer) = (one(route, "route")?, out(layer, "layer")?);
        let (sources, targets) = (one(sources, "sources")?.read()?, one(targets, "targets")?.read()?);
        layer.write(state.idle()?.retain(route, sources, targets)?.0);
        Ok(())
    })
}

/// Sets `count` to the number of retained layers, and lists as many as `capacity` allows, oldest first.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_list_layers(
    world: *const hf_world,
    layers: *mut hf_layer,
    capacity: usize,
    count: *mut usize,
) -> hf_status {
    enter(world, |state| {
        let (layers, count) = (array_mut(layers, capacity, "layers")?, out(count, "count")?);
        layers.iter_mut().zip(state.world.layers()).for_each(|(place, layer)| *place = layer.0);
        count.write(state.world.layers().count());
        Ok(())
    })
}

/// Frees the layers before `layer`, in memory now and on disk at the next commit. Collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_drop_layers_before(world: *mut hf_world, layer: hf_layer) -> hf_status {
    enter(world, |state| state.idle().map(|world| world.drop_layers_before(Layer(layer))))
}

/// Frees `layer` and all after it. Collective.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_drop_layers_from(world: *mut hf_world, layer: hf_layer) -> hf_status {
    enter(world, |state| state.idle().map(|world| world.drop_layers_from(Layer(layer))))
}
