//! A rung's peak of memory, by which the next cut-off is chosen.
//!
//! A resumed rank starts without the scratch that it had, and so charges a little less than an undisturbed one. Only a rung
//! that has run in one piece has a peak that follows from the job and P.

use hashferry_core::{Budget, Result, Save, World, engine};
use serde::{Deserialize, Serialize};

use crate::size;
use crate::state::common_value;

const REGION: &str = "measure of the rung";

/// A rung is begun anew so many times at most, and then the job stops, since perhaps no attempt lasts as long as a rung.
const MOST_REPEATS: u8 = 5;

/// This rank's part of a ladder. All ranks have the same, but for the bytes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Measure {
    /// The most that earlier attempts have charged beyond the floor in this rung, with a disk and without.
    peak_bytes: Option<[u64; 2]>,
    repeats: u8,
    /// What the job charges beyond the floor before any work, and without what it has restored.
    base_bytes: Option<u64>,
    /// What this rung began with beyond that. Such remains of earlier work differ after a restart, and are not counted.
    leftover_bytes: u64,
    /// The propagations that finished rungs have remembered.
    pub kept_results: Option<u64>,
    /// It was the disk that the coarsest failed rung has outgrown.
    pub has_outgrown_disk: bool,
    /// Once the account is counting.
    #[serde(skip)]
    floor_bytes: Option<u64>,
    /// Whether an earlier attempt has begun the rung.
    #[serde(skip)]
    pub is_cut: bool,
}

impl Measure {
    /// That of the rung after one which has left so many propagations.
    pub fn after(self, kept_results: Option<u64>) -> Self {
        Self { kept_results, base_bytes: self.base_bytes, has_outgrown_disk: self.has_outgrown_disk, ..Self::default() }
    }

    /// Whether the last commit has one, at any P. All ranks must call it.
    pub fn is_saved(world: &mut World) -> Result<bool> {
        Ok(common_value::<Self>(world, REGION)?.is_some())
    }

    pub fn restore(world: &mut World) -> Result<Self> {
        // An earlier release's commit may have a part of the rung, and one of another P has none.
        let unmeasured = Self { peak_bytes: world.inherited_size().is_none().then_some([0; 2]), ..Self::default() };
        Ok(Self { is_cut: true, ..world.saved().optional_value(REGION)?.unwrap_or(unmeasured) })
    }

    pub fn save(self, save: &mut Save<'_>, budget: &Budget) {
        let counted = self.floor_bytes.map(|floor_bytes| {
            let peak = budget.peak_charges().map(|bytes| bytes.saturating_sub(floor_bytes));
            [peak.with_disk_bytes, peak.without_disk_bytes]
        });
        save.value(REGION, &Self { peak_bytes: counted.or(self.peak_bytes), ..self });
    }

    /// Only a ladder's first launch sets it.
    pub fn note_base(&mut self, bytes: u64) {
        self.base_bytes.get_or_insert(bytes);
    }

    /// For the start of a rung, when a rank holds nothing of earlier ones but results of so many bytes.
    pub fn note_leftover(&mut self, world: &mut World, results_bytes: u64) {
        let held_bytes = size::held_bytes(world).saturating_sub(results_bytes);
        self.leftover_bytes = held_bytes.saturating_sub(self.base_bytes.unwrap_or(held_bytes));
    }

    /// Those of this rank's memory and disk that the rung has used.
    pub fn shares(self, world: &World) -> [f64; 2] {
        // No commit holds the base, most of which is a margin that grows with the budget.
        let beyond = |bytes: u64| engine::admission(world).shares_used(self.leftover_bytes + bytes);
        [beyond(0)[0], beyond(self.base_bytes.unwrap_or(0))[1]]
    }

    /// Has the account go on from the saved peak, or else from what it holds.
    pub fn start(&mut self, world: &World) {
        let floor_bytes = *self.floor_bytes.insert(engine::admission(world).floor_bytes());
        let [with_disk_bytes, without_disk_bytes] = self.peak_bytes.unwrap_or_default();
        let saved = engine::Charges { with_disk_bytes, without_disk_bytes };
        world.budget().restart_peak_charges(saved.map(|bytes| bytes + floor_bytes));
    }

    /// Whether a cut rung was saved at its start, or is known to be wanted in one piece.
    pub fn has_nothing_to_keep(self) -> bool {
        self.peak_bytes.is_none() || self.repeats > 0
    }

    /// Returns whether the rung may begin anew, and counts that.
    pub fn repeat(&mut self) -> bool {
        let may = self.repeats < MOST_REPEATS;
        if may {
            *self = Self { repeats: self.repeats + 1, ..self.after(self.kept_results) };
        }
        may
    }
}
