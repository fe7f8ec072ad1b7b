//! The plan's table of stages. A rank has a row only for those in which it has a part.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Layer, Result, Save, World};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::outline::Outline;

#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct PlannedStage {
    pub first_gate: u32,
    pub end_gate: u32,
    /// Its bytes, which are none if this rank has no part in it.
    pub start: u64,
    pub end: u64,
    pub first_input: u64,
    pub first_worth: u64,
    /// A layer's handle, or [`NO_EXIT`].
    pub exit: u64,
}

/// This rank has nothing to send, to receive or to relay.
pub const NO_EXIT: u64 = 0;

impl PlannedStage {
    pub fn gates(&self) -> Range<usize> {
        self.first_gate as usize..self.end_gate as usize
    }

    pub fn layer(&self) -> Option<Layer> {
        (self.exit != NO_EXIT).then_some(Layer(self.exit))
    }
}

/// What the outline counts from.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Origin {
    all_gates: u32,
    first_layer: u64,
}

/// The last stage comes first, as they are pruned. A stage's *place* counts from there.
pub struct Stages {
    origin: Origin,
    /// A stage is flagged if it has a layer.
    outline: Outline,
    rows: Buffer<PlannedStage>,
}

impl Stages {
    pub fn new(budget: &Budget) -> Self {
        Self { origin: Origin::default(), outline: Outline::new(budget), rows: Buffer::new(budget) }
    }

    pub fn restore(world: &mut World) -> Result<Self> {
        let budget = world.budget().clone();
        let origin = world.restore_value("origin of planned stages")?.unwrap_or_default();
        let outline = Outline::from_bytes(&budget, world.restore("planned stages")?)?;
        Ok(Self { origin, outline, rows: world.restore("own planned stages")? })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("origin of planned stages", &self.origin)
            .append("planned stages", self.outline.bytes())
            .append("own planned stages", &self.rows);
    }

    /// Of all stages.
    pub fn len(&self) -> usize {
        self.outline.len()
    }

    /// Adds the stage before all others.
    pub fn push(&mut self, stage: PlannedStage) -> Result<()> {
        self.origin.all_gates = self.origin.all_gates.max(stage.end_gate);
        if let (0, Some(layer)) = (self.origin.first_layer, stage.layer()) {
            self.origin.first_layer = layer.0;
        }
        self.outline.push(stage.end_gate - stage.first_gate, stage.layer().is_some())?;
        // The row of stage 0 says how many inputs there are.
        let has_part = stage.start < stage.end || stage.end_gate == 0;
        if has_part || self.outlined(self.len() - 1).layer() != stage.layer() { self.rows.push(stage) } else { Ok(()) }
    }

    pub fn get(&self, place: usize) -> PlannedStage {
        let outlined = self.outlined(place);
        self.rows.binary_search_by(|row| outlined.end_gate.cmp(&row.end_gate)).map_or(outlined, |row| self.rows[row])
    }

    /// The handles of their layers, in ascending runs.
    pub fn layers(&self) -> Vec<Range<u64>> {
        let mut runs: Vec<Range<u64>> = Vec::new();
        for Layer(handle) in (0..self.len()).filter_map(|place| self.get(place).layer()) {
            match runs.last_mut() {
                Some(run) if run.end == handle => run.end += 1,
                _ => runs.push(handle..handle + 1),
            }
        }
        runs
    }

    /// The nearest earlier stage that has a row.
    pub fn row_before(&self, stage: PlannedStage) -> Option<&PlannedStage> {
        self.rows.get(self.rows.partition_point(|row| row.end_gate >= stage.end_gate))
    }

    /// A stage as it is if it has no row.
    fn outlined(&self, place: usize) -> PlannedStage {
        let entry = self.outline.get(place);
        let end_gate = self.origin.all_gates - entry.gates_before;
        let exit = if entry.is_flagged { self.origin.first_layer + u64::from(entry.flags_before) } else { NO_EXIT };
        PlannedStage { first_gate: end_gate - entry.gates, end_gate, exit, ..PlannedStage::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_own_stages_and_unexpected_layers_have_rows() {
        let stage =
            |first_gate, end_gate, end, exit| PlannedStage { first_gate, end_gate, end, exit, ..Default::default() };
        let pushed = [
            stage(70, 75, 0, NO_EXIT),
            stage(69, 70, 9, NO_EXIT),
            stage(5, 69, 0, 7),
            stage(4, 5, 9, 8),
            stage(2, 4, 0, 9),
            stage(0, 2, 0, 12),
            stage(0, 0, 0, NO_EXIT),
        ];
        let mut stages = Stages::new(&Budget::unlimited());
        pushed.iter().for_each(|&stage| stages.push(stage).unwrap());
        assert_eq!(Vec::from_iter((0..stages.len()).map(|place| stages.get(place))), pushed);
        assert_eq!(Vec::from_iter(stages.rows.iter().map(|row| row.end_gate)), [70, 5, 2, 0]);
        assert_eq!(stages.layers(), [7..10, 12..13]);
    }
}
