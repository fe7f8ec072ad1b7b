//! Giving a resized job the layers of its commit, under the same handles, by running its builds again.

use std::ops::Range;

use super::found::Rerun;
use super::moving::cannot_move;
use super::part::Watched;
use crate::layer::Handles;
use crate::{Layer, Result, World};

/// What a solver that catches up after a resize must arrive with.
pub(super) struct Rebuilds {
    handles: Handles,
    radix: u32,
    /// The parts that a build could read when it ran again.
    inputs: Vec<Watched>,
    /// While one does.
    rerun: Rerun,
}

impl Rebuilds {
    /// All ranks must call it.
    pub fn new(world: &mut World) -> Result<Self> {
        let (handles, radix) = world.inherited_handles_and_radix()?;
        Ok(Self { handles, radix, inputs: Vec::new(), rerun: Rerun::default() })
    }
}

impl World {
    /// Puts the world back as a finished build found it, whose first layer was `first`.
    pub(super) fn prepare_rebuild(&mut self, first: Layer) -> Result<()> {
        self.check_no_built_layer_was_dropped()?;
        let rerun = self.put_back_inputs()?;
        let inputs = self.state.parts.watch();
        check_none_is_lost(&inputs)?;
        let rebuilds = self.state.rebuilds.as_mut().expect("the job is being resized");
        rebuilds.inputs.extend(inputs);
        rebuilds.rerun = rerun;
        self.arena.skip_to(first);
        Ok(())
    }

    pub(super) fn end_rebuild(&mut self) -> Result<()> {
        let rerun = self.state.rebuilds.as_mut().map(|rebuilds| std::mem::take(&mut rebuilds.rerun));
        self.end_rerun(rerun.unwrap_or_default())
    }

    /// Leaves the layers, the next handle and the radix of the commit. A build that was cut short starts again at
    /// `restarted_build`.
    pub(super) fn finish_rebuilds(&mut self, restarted_build: Option<Layer>) -> Result<()> {
        if self.state.lacks_layers {
            return Err(cannot_move("the layers", "some were retained outside a `build`"));
        }
        if restarted_build.is_some() {
            self.check_no_built_layer_was_dropped()?;
        }
        let dropped = self.dropped_layers();
        let Some(Rebuilds { handles, radix, inputs, .. }) = self.state.rebuilds.take() else { return Ok(()) };
        check_none_is_lost(&inputs)?;
        self.arena.drop_ranges(dropped);
        let next = restarted_build.unwrap_or(handles.next());
        if handles.without(self.arena.handles()).first().is_some_and(|missing| missing.start < next.0) {
            return Err(cannot_move("the layers", "a `build` that was run again has not left the same ones"));
        }
        self.arena.skip_to(next);
        self.use_radix(radix);
        Ok(())
    }

    /// Those that were built again, and that the commit no longer has.
    fn dropped_layers(&self) -> Vec<Range<u64>> {
        self.state.rebuilds.as_ref().map_or_else(Vec::new, |old| self.arena.handles().without(&old.handles))
    }

    /// The commit does not say when a layer was dropped, so nothing tells whether the next build saw it.
    fn check_no_built_layer_was_dropped(&self) -> Result<()> {
        let Some(Range { start, .. }) = self.dropped_layers().into_iter().next() else { return Ok(()) };
        Err(cannot_move("the layers", &format!("layer {start} of a `build` was dropped, and another `build` follows")))
    }
}

fn check_none_is_lost(inputs: &[Watched]) -> Result<()> {
    let Some(Watched { name, .. }) = inputs.iter().find(|input| input.is_lost()) else { return Ok(()) };
    Err(cannot_move("the layers", &format!("a `build` may have read {name:?}, which the commit no longer has")))
}
