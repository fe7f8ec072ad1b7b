//! A small `all_reduce` of a few ranks on a few machines, which crosses the network once.
//!
//! The first rank of each machine, its *head*, collects that machine's values and sends them to the other heads. Each then
//! works out the whole tree. No values are combined on the way, so the placement changes no bit.

use std::ops::Range;

use zerocopy::IntoBytes;

use super::Rounds;
use super::collective::{Combiner, combine_parts};
use crate::Result;
use crate::limits::{REDUCING_RADIX, SMALL_COLLECTIVE_BYTES};
use crate::link::{Label, Purpose};
use crate::memory::Plain;

impl Rounds {
    /// The runs of ranks that share a machine, if values of this size are best reduced at their heads.
    pub(super) fn runs_to_reduce(&self, bytes: usize) -> Option<Vec<Range<u32>>> {
        let (starts, size) = (self.links.machine_starts(), self.size());
        let is_best =
            (1..REDUCING_RADIX).contains(&starts.count_ones()) && size as usize * bytes <= SMALL_COLLECTIVE_BYTES;
        let ends = (1..size).filter(|rank| starts >> rank & 1 == 1).chain([size]);
        is_best.then(|| ends.scan(0, |start, end| Some(std::mem::replace(start, end)..end)).collect())
    }

    pub(super) fn all_reduce_at_heads<T: Plain>(
        &mut self,
        runs: &[Range<u32>],
        values: &mut [T],
        combine: Combiner<'_, T>,
    ) -> Result<()> {
        let (rank, bytes) = (self.rank(), size_of_val(values));
        let own = runs.iter().find(|run| run.contains(&rank)).expect("the runs cover all ranks");
        let [up, down] =
            [Purpose::Reduce, Purpose::Broadcast].map(|purpose| Label::new(self.round, purpose, 0, size_of::<T>()));
        if rank != own.start {
            self.pass_on(up, values.as_bytes(), &[], &[own.start])?;
            self.pass_on(down, values.as_bytes(), &[own.start], &[])?;
            values.as_mut_bytes().copy_from_slice(&self.mover.incoming);
            return Ok(());
        }
        let members: Vec<u32> = own.clone().collect();
        self.pass_on(up, values.as_bytes(), &members, &[])?;
        let (links, all) = (&mut self.links, &mut self.mover.incoming);
        let collected = all.to_vec();
        all.set_len(links.size as usize * bytes)?;
        links.begin(up);
        for run in runs {
            let place = run.start as usize * bytes..run.end as usize * bytes;
            if run == own {
                all[place].copy_from_slice(&collected);
            } else {
                links.send(run.start, 0..collected.len());
                links.receive(run.start, place);
            }
        }
        links.complete(&collected, all)?;
        combine_parts(all.view_mut(), values, combine);
        self.pass_on(down, values.as_bytes(), &[], &members[1..])
    }
}
