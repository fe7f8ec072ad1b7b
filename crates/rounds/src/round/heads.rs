//! A small `all_reduce` of a few ranks on a few machines, which crosses the network once.
//!
//! The first rank of each machine, its *head*, gets all values and works out the whole tree. No values are combined on the
//! way, so the placement changes no bit. A write costs as much as the rest of the way, so a machine's first few ranks all
//! collect its values, and share out the other heads.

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
        let machine = runs.partition_point(|run| run.end <= rank);
        let own = &runs[machine];
        let [up, down] =
            [Purpose::Reduce, Purpose::Broadcast].map(|purpose| Label::new(self.round, purpose, 0, size_of::<T>()));
        let members: Vec<u32> = own.clone().collect();
        let senders = &members[..members.len().min(runs.len() - 1)];
        let other_senders: Vec<u32> = senders.iter().copied().filter(|&sender| sender != rank).collect();
        self.pass_on(up, values.as_bytes(), if senders.contains(&rank) { &members } else { &[] }, &other_senders)?;
        let heads: Vec<u32> = (0..runs.len())
            .filter(|&to| to != machine && sender(runs, machine, to) == rank)
            .map(|to| runs[to].start)
            .collect();
        let collected = self.mover.incoming.to_vec();
        if rank != own.start {
            self.pass_on(up, &collected, &[], &heads)?;
            self.pass_on(down, values.as_bytes(), &[own.start], &[])?;
            values.as_mut_bytes().copy_from_slice(&self.mover.incoming);
            return Ok(());
        }
        let (links, all) = (&mut self.links, &mut self.mover.incoming);
        all.set_len(links.size as usize * bytes)?;
        links.begin(up);
        heads.iter().for_each(|&head| links.send(head, 0..collected.len()));
        for (from, run) in runs.iter().enumerate() {
            let place = run.start as usize * bytes..run.end as usize * bytes;
            if run == own {
                all[place].copy_from_slice(&collected);
            } else {
                links.receive(sender(runs, from, machine), place);
            }
        }
        links.complete(&collected, all)?;
        combine_parts(all.view_mut(), values, combine);
        self.pass_on(down, values.as_bytes(), &[], &members[1..])
    }
}

/// The rank of one machine that sends its values to the head of another.
fn sender(runs: &[Range<u32>], from: usize, to: usize) -> u32 {
    runs[from].start + ((to + runs.len() - from - 1) % runs.len() % runs[from].len()) as u32
}
