//! Reductions and broadcasts.
//!
//! The arithmetic follows a binomial tree, which fixes its order. Small values cross several levels of that tree in one
//! message, since latency is all that they cost. Large ones that all ranks need do so in [slices](super::slices).

use std::any::type_name;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::panic::Location;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zerocopy::IntoBytes;

use super::Rounds;
use crate::error::require;
use crate::limits::{GROUP_RANKS, MAX_TRADED_BYTES, MAX_TRADING_PROCESSES, REDUCING_RADIX, SMALL_COLLECTIVE_BYTES};
use crate::link::{Label, Purpose};
use crate::memory::Plain;
use crate::{Error, Result};

pub(super) type Combiner<'a, T> = &'a dyn Fn(&mut [T], &[T]);

impl Rounds {
    /// Combines all ranks' values into rank 0's.
    #[track_caller]
    pub fn reduce<T: Plain>(&mut self, values: &mut [T], combine: impl Fn(T, T) -> T) -> Result<()> {
        self.links.trace_collective(self.round);
        self.expect_same_type::<T>();
        self.expect_same_function(&combine);
        self.all_or_fail("a reduction", |rounds| rounds.reduce_within(rounds.size(), values, &each_element(combine)))
    }

    /// Gives every rank the values of `root`.
    pub fn broadcast<T: Plain>(&mut self, root: u32, values: &mut [T]) -> Result<()> {
        require!(root < self.size(), "there is no rank {root} among {}", self.size());
        self.links.trace_collective(self.round);
        self.expect_same_type::<T>();
        let bytes = values.as_mut_bytes();
        self.all_or_fail("a broadcast", |rounds| rounds.broadcast_within(rounds.size(), root, size_of::<T>(), bytes))
    }

    /// Gives every rank rank 0's value, whatever its size.
    pub fn broadcast_value<T: Serialize + DeserializeOwned>(&mut self, value: &T) -> Result<T> {
        let unfit = |error: postcard::Error| Error::Usage(format!("a value cannot be broadcast: {error}"));
        let mut bytes = postcard::to_stdvec(value).map_err(unfit)?;
        let mut length = [bytes.len()];
        self.broadcast(0, &mut length)?;
        bytes.resize(length[0], 0);
        self.broadcast(0, &mut bytes)?;
        postcard::from_bytes(&bytes).map_err(unfit)
    }

    /// Combines all ranks' values, and gives each the same bits.
    #[track_caller]
    pub fn all_reduce<T: Plain>(&mut self, values: &mut [T], combine: impl Fn(T, T) -> T) -> Result<()> {
        self.expect_same_function(&combine);
        self.all_reduce_unchecked(values, combine)
    }

    /// The same for a function that needs a setting, which the ranks compare.
    #[track_caller]
    pub fn all_reduce_with<T: Plain, S: Plain>(
        &mut self,
        values: &mut [T],
        setting: S,
        combine: impl Fn(S, T, T) -> T,
    ) -> Result<()> {
        self.expect_same_function(&combine);
        self.expect_alike(setting.as_bytes());
        self.all_reduce_unchecked(values, |mine, theirs| combine(setting, mine, theirs))
    }

    /// The same for a caller that has itself had the ranks compare all that decides what `combine` returns.
    pub fn all_reduce_unchecked<T: Plain>(&mut self, values: &mut [T], combine: impl Fn(T, T) -> T) -> Result<()> {
        self.expect_same_type::<T>();
        self.all_or_fail("a reduction", |rounds| rounds.reduce_for_all(values, &each_element(combine)))
    }

    /// A function of no size is known by its type. Where builds may differ, only the type's name is the same, and closures
    /// share theirs, so the call's place counts too. No journal holds any of that, so the program may be edited.
    #[track_caller]
    fn expect_same_function<F>(&mut self, _: &F) {
        const {
            assert!(
                size_of::<F>() == 0,
                "the function of a reduction may capture nothing and be no pointer, since ranks could not compare that; \
                 hand it what it needs through `all_reduce_with`"
            );
        }
        let (name, place) = (type_name::<F>(), Location::caller());
        self.expect_alike(name.as_bytes());
        if self.has_one_build {
            self.links.note_choice(BuildHasherDefault::<DefaultHasher>::new().hash_one(typeid::of::<F>()));
        }
        if name.contains('{') {
            self.links.note_choice(u64::from(place.line()) << 32 | u64::from(place.column()));
        }
    }

    fn reduce_for_all<T: Plain>(&mut self, values: &mut [T], combine: Combiner<'_, T>) -> Result<()> {
        self.links.trace_collective(self.round);
        if size_of_val(values) > SMALL_COLLECTIVE_BYTES {
            return self.all_reduce_in_slices(values, combine);
        }
        if let Some(runs) = self.runs_to_reduce(size_of_val(values)) {
            return self.all_reduce_at_heads(&runs, values, combine);
        }
        if self.size() > MAX_TRADING_PROCESSES && size_of_val(values) > MAX_TRADED_BYTES {
            self.reduce_within(self.size(), values, combine)?;
            return self.broadcast_within(self.size(), 0, size_of::<T>(), values.as_mut_bytes());
        }
        self.reduce_within(GROUP_RANKS, values, combine)?;
        if self.rank().is_multiple_of(GROUP_RANKS) {
            self.reduce_across_groups(Label::new(self.round, Purpose::Reduce, 0, size_of::<T>()), values, combine)?;
        }
        self.broadcast_within(GROUP_RANKS, 0, size_of::<T>(), values.as_mut_bytes())
    }

    /// For the rank of each group that holds these values of its result, at the same place in all groups. They all work out
    /// the rest of the tree, which spares the way back.
    pub(super) fn reduce_across_groups<T: Plain>(
        &mut self,
        label: Label,
        values: &mut [T],
        combine: Combiner<'_, T>,
    ) -> Result<()> {
        let (place, size, mut stride) = (self.rank() % GROUP_RANKS, self.size(), GROUP_RANKS);
        while stride < size {
            let bits = size.div_ceil(stride).next_power_of_two().ilog2();
            let radix = 1 << bits.div_ceil(bits.div_ceil(REDUCING_RADIX.ilog2()));
            let (mut sources, mut targets) = counterparts(self.rank() - place, size, stride, radix);
            sources.iter_mut().chain(&mut targets).for_each(|first| *first += place);
            self.merge(label, values, [&sources, &targets], combine)?;
            stride *= radix;
        }
        Ok(())
    }

    /// Returns once every rank has called it.
    pub fn barrier(&mut self) -> Result<()> {
        self.all_reduce::<u8>(&mut [], |mine, _| mine)
    }

    /// Whether any rank gives `true`.
    pub fn is_so_on_any_rank(&mut self, is_so: bool) -> Result<bool> {
        let mut is_so = [u8::from(is_so)];
        self.all_reduce(&mut is_so, u8::max).map(|()| is_so != [0])
    }

    /// Copies what rank `from` has in `sent` to `into` on rank `to`. Other ranks may call it, and do nothing.
    pub fn hand<T: Plain>(&mut self, from: u32, sent: &[T], to: u32, into: &mut [T]) -> Result<()> {
        let label = Label::new(self.round, Purpose::Broadcast, u64::from(from) << 32 | u64::from(to), size_of::<T>());
        match (self.rank() == from, self.rank() == to) {
            (true, true) => into.copy_from_slice(sent),
            (true, false) => self.pass_on(label, sent.as_bytes(), &[], &[to])?,
            (false, true) => {
                self.pass_on(label, into.as_bytes(), &[from], &[])?;
                into.as_mut_bytes().copy_from_slice(&self.mover.incoming);
            }
            (false, false) => {}
        }
        Ok(())
    }

    /// Reduces into the first of each `span` ranks.
    fn reduce_within<T: Plain>(&mut self, span: u32, values: &mut [T], combine: Combiner<'_, T>) -> Result<()> {
        let (parent, families) = tree(self.rank(), self.size(), span, size_of_val(values));
        let label = Label::new(self.round, Purpose::Reduce, 0, size_of::<T>());
        families.iter().try_for_each(|family| self.merge(label, values, [family, &[]], combine))?;
        self.pass_on(label, values.as_bytes(), &[], parent.as_slice())
    }

    /// Sends `values` to `targets`, and replaces them with the combination of those of `sources`, who include this rank.
    fn merge<T: Plain>(
        &mut self,
        label: Label,
        values: &mut [T],
        [sources, targets]: [&[u32]; 2],
        combine: Combiner<'_, T>,
    ) -> Result<()> {
        self.pass_on(label, values.as_bytes(), sources, targets)?;
        combine_parts(self.mover.incoming.view_mut(), values, combine);
        Ok(())
    }

    fn broadcast_within(&mut self, span: u32, root: u32, width: usize, bytes: &mut [u8]) -> Result<()> {
        let (label, rank) = (Label::new(self.round, Purpose::Broadcast, root.into(), width), self.rank());
        // Passing through rank 0 costs a message, and gives every root the same tree.
        if root != 0 && rank == root {
            self.pass_on(label, bytes, &[], &[0])?;
        }
        let (parent, families) = tree(rank, self.size(), span, bytes.len());
        if let Some(source) = parent.or(Some(root).filter(|&root| root != 0)) {
            self.pass_on(label, bytes, &[source], &[])?;
            bytes.copy_from_slice(&self.mover.incoming);
        }
        let children: Vec<u32> = families.iter().rev().flat_map(|family| &family[1..]).copied().collect();
        self.pass_on(label, bytes, &[], &children)
    }

    /// Sends `bytes` to `targets`, and leaves as many from each of `sources` in the incoming buffer.
    pub(super) fn pass_on(&mut self, label: Label, bytes: &[u8], sources: &[u32], targets: &[u32]) -> Result<()> {
        self.links.check_no_round_is_unfinished()?;
        self.links.begin(label);
        targets.iter().for_each(|&rank| self.links.send(rank, 0..bytes.len()));
        self.mover.incoming.set_len(sources.len() * bytes.len())?;
        for (index, &rank) in sources.iter().enumerate() {
            let place = index * bytes.len()..(index + 1) * bytes.len();
            if rank == self.links.rank {
                self.mover.incoming[place].copy_from_slice(bytes);
            } else {
                self.links.receive(rank, place);
            }
        }
        self.links.complete(bytes, &mut self.mover.incoming)
    }
}

/// Combines `parts`, each as long as `result`, in the order of the tree.
pub(super) fn combine_parts<T: Plain>(parts: &mut [T], result: &mut [T], combine: Combiner<'_, T>) {
    let len = result.len();
    let count = parts.len().checked_div(len).unwrap_or(0);
    for step in (0..count.next_power_of_two().ilog2()).map(|level| 1 << level) {
        for right in (step..count).step_by(2 * step) {
            let (lower, upper) = parts.split_at_mut(right * len);
            combine(&mut lower[(right - step) * len..][..len], &upper[..len]);
        }
    }
    result.copy_from_slice(&parts[..len]);
}

fn each_element<T: Plain>(combine: impl Fn(T, T) -> T) -> impl Fn(&mut [T], &[T]) {
    move |mine, theirs| mine.iter_mut().zip(theirs).for_each(|(mine, theirs)| *mine = combine(*mine, *theirs))
}

/// In a tree over each `span` ranks: a rank's parent, and itself and its children at each level from the nearest on.
fn tree(rank: u32, size: u32, span: u32, bytes: usize) -> (Option<u32>, Vec<Vec<u32>>) {
    let radix = if bytes <= SMALL_COLLECTIVE_BYTES { GROUP_RANKS } else { 2 };
    let (mut stride, mut families) = (1, Vec::new());
    while stride < span {
        let first = rank - rank % (stride * radix);
        if first != rank {
            return (Some(first), families);
        }
        if rank + stride < size {
            families.push((rank..size).step_by(stride as usize).take(radix as usize).collect());
        }
        stride *= radix;
    }
    (None, families)
}

/// Each group's first rank holds the result of its block of `stride` ranks, and needs those of `radix` such blocks.
/// Returns whom it gets each from, and whom it sends to. The last block may be short, and then serves several each.
fn counterparts(rank: u32, size: u32, stride: u32, radix: u32) -> (Vec<u32>, Vec<u32>) {
    let blocks = (rank - rank % (stride * radix)..size).step_by(stride as usize).take(radix as usize);
    let length = |block: u32| stride.min(size - block).next_multiple_of(GROUP_RANKS);
    let (offset, own) = (rank % stride, rank - rank % stride);
    let served = |block: u32| (block + offset..size.min(block + stride)).step_by(length(own) as usize);
    let sources = blocks.clone().map(|block| block + offset % length(block));
    (sources.collect(), blocks.filter(|&block| block != own).flat_map(served).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counterparts_expect_each_other() {
        for (size, stride, radix) in (17..700).flat_map(|size| [(size, 16, 8), (size, 64, 4), (size, 128, 16)]) {
            let (mut sent, mut expected) = (Vec::new(), Vec::new());
            for rank in (0..size).step_by(GROUP_RANKS as usize) {
                let (sources, targets) = counterparts(rank, size, stride, radix);
                sent.extend(targets.into_iter().map(|target| (rank, target)));
                expected.extend(sources.into_iter().filter(|&source| source != rank).map(|source| (source, rank)));
            }
            expected.sort_unstable();
            assert_eq!(sent, expected, "P = {size}, stride {stride}");
        }
    }
}
