//! Sorts a block's visits into output runs, by the stages that use them.

use hashferry_core::{Budget, Buffer, Result};

use super::requests::User;
use crate::record::Ids;

/// The visits whose outputs are for one stage.
#[derive(Clone, Copy)]
pub struct OutputRun {
    pub stage: u32,
    /// In the table.
    pub place: usize,
}

const VACANT: u32 = u32::MAX;

/// With their counts, they fit a page.
const LEAST_PLACES: usize = 128;

/// A hash table from stages to their output runs. A circuit may have far more stages than one of them feeds.
pub struct OutputRunMap {
    /// Four counts for each place, and then each place's stage.
    numbers: Buffer<u32>,
}

impl OutputRunMap {
    pub fn new(budget: &Budget) -> Self {
        Self { numbers: Buffer::new(budget) }
    }

    /// Moves on to a block, whose visits are of four `kinds`. Adds four times its output run's place to each of those. Returns
    /// the output runs, the last first, and the number of visits that have each such sum.
    #[inline(always)]
    pub fn find(&mut self, users: &[User], kinds: &mut [u32], ids: Ids) -> Result<(Vec<OutputRun>, &mut [u32])> {
        let mut places = LEAST_PLACES.max(self.numbers.len() / 5).min((2 * users.len()).next_power_of_two());
        loop {
            if let Some(mut output_runs) = self.count(users, kinds, ids, places)? {
                output_runs.sort_unstable_by_key(|output_run| std::cmp::Reverse(output_run.stage));
                return Ok((output_runs, &mut self.numbers[..4 * places]));
            }
            places *= 2;
        }
    }

    /// There are none if they fill over half of so many places.
    fn count(&mut self, users: &[User], kinds: &mut [u32], ids: Ids, places: usize) -> Result<Option<Vec<OutputRun>>> {
        self.numbers.clear();
        self.numbers.resize(4 * places, 0)?;
        self.numbers.resize(5 * places, VACANT)?;
        let ((counts, stages), mut output_runs) = (self.numbers.split_at_mut(4 * places), Vec::new());
        for (stage, kind) in users.iter().map(|user| user.stage(ids) as u32).zip(kinds) {
            // Stages in a row never collide.
            let mut place = stage as usize & (places - 1);
            while stages[place] != stage {
                if stages[place] != VACANT {
                    place = (place + 1) & (places - 1);
                } else if 2 * output_runs.len() < places {
                    stages[place] = stage;
                    output_runs.push(OutputRun { stage, place });
                } else {
                    return Ok(None);
                }
            }
            *kind = 4 * place as u32 + *kind % 4;
            counts[*kind as usize] += 1;
        }
        Ok(Some(output_runs))
    }
}
