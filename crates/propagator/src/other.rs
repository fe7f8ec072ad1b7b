//! Another observable and circuit than the propagator's own, on the same ranks.

use hashferry_core::engine::require;
use hashferry_core::{Result, World};

use crate::{Algebra, Circuit, Point, Propagation, Propagator, limits};

impl<A: Algebra> Propagator<A> {
    /// Like [`propagate`](Self::propagate), for any circuit whose keys have the same words. It keeps no terms, so the
    /// result does not depend on earlier calls.
    pub fn propagate_other(&mut self, world: &mut World, circuit: Circuit, point: &Point<'_>) -> Result<Propagation> {
        require!(circuit.words() == self.circuit.words(), "the other circuit's keys must have the same words");
        let _held = world.budget().reserve(circuit.memory_bytes() + limits::table_bytes(&circuit, world.size()))?;
        self.state.afresh.drop_finished_terms();
        let own = (std::mem::replace(&mut self.circuit, circuit), self.state.afresh.readout.take());
        let found = self.propagate(world, point.clone(), &[], |_, _| Ok(Vec::new()));
        (self.circuit, self.state.afresh.readout) = own;
        self.state.afresh.drop_finished_terms();
        found
    }
}
