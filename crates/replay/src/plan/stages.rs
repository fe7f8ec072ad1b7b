//! The plan's table of stages. A rank has a row only for those in which it has blocks, or a part in the round.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Direction, Result, Save, World};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::Outputs;
use super::outline::Outline;

#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct PlannedStage {
    pub first_gate: u32,
    pub end_gate: u32,
    pub first_input: u64,
    pub first_worth: u32,
    pub outputs: Outputs,
    /// Of its blocks.
    pub(super) first_string: u32,
    pub(super) end_string: u32,
    /// The number of its row plus 1, or 0.
    rows_through: u32,
    /// 1 if some of its outputs may leave their ranks, and else 0.
    rounds: u32,
}
hashferry_core::engine::versioned_elements!(PlannedStage);

impl PlannedStage {
    pub fn gates(&self) -> Range<usize> {
        self.first_gate as usize..self.end_gate as usize
    }

    pub fn has_round(&self) -> bool {
        self.rounds > 0
    }

    pub fn has_blocks(&self) -> bool {
        self.first_string < self.end_string
    }

    pub fn has_row(&self) -> bool {
        self.row().is_some()
    }

    pub(super) fn strings(&self) -> Range<usize> {
        self.first_string as usize..self.end_string as usize
    }

    pub(super) fn row(&self) -> Option<usize> {
        (self.rows_through as usize).checked_sub(1)
    }
}

/// What this rank has to do with a stage's round.
#[derive(Clone, Copy, PartialEq)]
pub enum Round {
    None,
    AmongOthers,
    Own,
}

/// The last stage comes first, as they are pruned. A stage's *place* counts from there.
pub struct Stages {
    all_gates: u32,
    /// A stage is flagged if it has a round.
    outline: Outline,
    rows: Buffer<PlannedStage>,
}

impl Stages {
    pub fn new(budget: &Budget) -> Self {
        Self { all_gates: 0, outline: Outline::new(budget), rows: Buffer::new(budget) }
    }

    pub fn restore(world: &mut World) -> Result<Self> {
        let (budget, all_gates) = (world.budget().clone(), world.restore_value("planned gates")?.unwrap_or(0));
        let outline = Outline::from_bytes(&budget, world.restore("planned stages")?)?;
        Ok(Self { all_gates, outline, rows: world.restore("own planned stages")? })
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("planned gates", &self.all_gates)
            .append("planned stages", self.outline.bytes())
            .append("own planned stages", &self.rows);
    }

    /// All that it holds.
    pub fn bytes(&self) -> [&[u8]; 2] {
        [self.outline.bytes(), self.rows.as_bytes()]
    }

    pub(super) fn rows(&self) -> &[PlannedStage] {
        &self.rows
    }

    /// Of all stages.
    pub fn len(&self) -> usize {
        self.outline.len()
    }

    /// Adds the stage before all others. Returns whether it has a row.
    pub fn push(&mut self, stage: PlannedStage, round: Round) -> Result<bool> {
        self.all_gates = self.all_gates.max(stage.end_gate);
        self.outline.push(stage.end_gate - stage.first_gate, round != Round::None)?;
        // The row of stage 0 says how many inputs there are.
        let has_row = stage.has_blocks() || round == Round::Own || stage.end_gate == 0;
        if has_row {
            let (rows_through, rounds) = (self.rows.len() as u32 + 1, (round != Round::None).into());
            self.rows.push(PlannedStage { rows_through, rounds, ..stage })?;
        }
        Ok(has_row)
    }

    pub fn get(&self, place: usize) -> PlannedStage {
        let outlined = self.outlined(place);
        self.rows.binary_search_by(|row| outlined.end_gate.cmp(&row.end_gate)).map_or(outlined, |row| self.rows[row])
    }

    /// The nearest earlier stage that has a row.
    pub fn row_before(&self, stage: PlannedStage) -> Option<&PlannedStage> {
        self.rows.get(self.rows.partition_point(|row| row.end_gate >= stage.end_gate))
    }

    /// The row that a replay comes to after that of a stage. At either end, it turns round.
    pub fn next_row(&self, stage: PlannedStage, direction: Direction) -> PlannedStage {
        let step = if direction == Direction::Forward { -1 } else { 1 };
        *stage.row().and_then(|row| self.rows.get(row.checked_add_signed(step)?)).unwrap_or(&stage)
    }

    /// A stage as it is if it has no row.
    fn outlined(&self, place: usize) -> PlannedStage {
        let entry = self.outline.get(place);
        let (end_gate, rounds) = (self.all_gates - entry.gates_before, entry.is_flagged.into());
        PlannedStage { first_gate: end_gate - entry.gates, end_gate, rounds, ..PlannedStage::default() }
    }
}

#[test]
fn only_stages_with_own_blocks_or_routes_have_rows() {
    let pushed = [
        (70..75, 0, Round::None),
        (69..70, 9, Round::None),
        (5..69, 0, Round::AmongOthers),
        (4..5, 9, Round::AmongOthers),
        (0..4, 0, Round::Own),
        (0..0, 0, Round::None),
    ];
    let mut stages = Stages::new(&Budget::unlimited());
    for (Range { start: first_gate, end: end_gate }, end_string, round) in pushed.clone() {
        stages.push(PlannedStage { first_gate, end_gate, end_string, ..Default::default() }, round).unwrap();
    }
    for (place, (gates, strings, round)) in pushed.into_iter().enumerate() {
        let stage = stages.get(place);
        assert_eq!((stage.first_gate..stage.end_gate, stage.end_string), (gates, strings));
        assert_eq!(stage.has_round(), round != Round::None);
    }
    assert_eq!(Vec::from_iter(stages.rows.iter().map(|row| row.end_gate)), [70, 5, 4, 0]);
}
