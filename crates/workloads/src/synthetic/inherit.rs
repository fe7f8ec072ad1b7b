//! Carrying on at another P.
//!
//! Keys move to their new owners, and finished evaluations are kept. Lone layers are split, and the values move
//! too, so the job goes on from the very layer at which it stopped. Waves, and the layers of a job that shrinks,
//! cannot be split: they are built again, and an evaluation that was under way starts over.

use hashferry::{Buffer, Combine, Home, Records, Result, Table, World};

use super::number::Number;
use super::rules::Tag;
use super::{Progress, Solver, Stage, load};

impl<N: Number> Solver<N> {
    pub(super) fn inherit(&mut self, world: &mut World, old_size: u32) -> Result<()> {
        let budget = world.budget().clone();
        let (mut old, mut keys, mut values) = (self.progress, Buffer::<u64>::new(&budget), Buffer::<N>::new(&budget));
        let mut contributions = 0;
        for rank in world.inherited_ranks().into_iter().rev() {
            old = world.restore_inherited_value(rank, "progress")?.unwrap_or(old);
            contributions += old.contributions;
            keys.extend_from_slice(&world.inherited(rank)?.array_or_empty("keys")?)?;
            values.extend_from_slice(&world.inherited(rank)?.array_or_empty("values")?)?;
            self.results.extend_from_slice(&world.restore_inherited(rank, "results")?)?;
        }
        let old: Progress = world.broadcast_value(&old)?;
        let is_built = !matches!(old.stage, Stage::Loading | Stage::Building { .. });
        if is_built && old.evaluations == self.rules.job.evaluations {
            self.progress = old;
            return Ok(());
        }

        let (mut hashes, mut arrived) = (Buffer::new(&budget), Buffer::new(&budget));
        self.rules.hash_all(&keys, &mut hashes)?;
        let records = Records::fixed(&hashes, &keys, 1);
        let route = world.open_round(records, Combine::No, |new| arrived.extend_from_slice(new.elements()))?;
        drop(keys);
        let unsorted = Buffer::collect(&budget, arrived.iter().copied())?;
        self.table = Table::from_keys(&budget, 1, load::sort_by_phase(unsorted, self.rules.draw(Tag::Phase), &budget)?);
        if old.schedule.has_waves() || old_size > world.size() {
            (self.progress.stage, self.progress.evaluations) = (Stage::Building { next_layer: 0 }, old.evaluations);
            return Ok(());
        }

        self.progress = Progress { contributions: if is_built { old.contributions } else { contributions }, ..old };
        let (mut slots, mut new_slots) = (Buffer::new(&budget), Buffer::new(&budget));
        self.table.find_present(&arrived, &mut slots)?;
        self.table.drop_index();
        drop(arrived);
        if matches!(old.stage, Stage::Forward { .. } | Stage::Backward { .. }) {
            let mut moved = Buffer::new(&budget);
            world.forward(&route, 1, &values, &mut moved)?;
            self.values.set_len(moved.len())?;
            slots.iter().zip(moved.iter()).for_each(|(&slot, &value)| self.values[slot as usize] = value);
        }
        world.backward(&route, 1, &slots, &mut new_slots)?;
        let homes =
            Buffer::collect(&budget, hashes.iter().zip(new_slots.iter()).map(|(&hash, &slot)| Home { hash, slot }))?;
        drop((route, values, hashes, slots, new_slots));
        world.split_inherited_layers(&homes, |layer| self.rules.round_kind(layer.0 - 1))
    }
}
