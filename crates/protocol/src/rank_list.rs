//! A list about a machine's ranks, whose size follows how much they differ and not how many they are.

use std::iter::successors;

use hashferry_control::MAX_PROCESSES;
use serde::{Deserialize, Serialize};

/// Something that is said of one rank.
pub trait OfRank: Copy + PartialEq {
    /// The same, said of the next rank.
    fn of_next(self) -> Self;
}

impl OfRank for u32 {
    fn of_next(self) -> Self {
        self.wrapping_add(1)
    }
}

/// Each item stands for so many ranks in a row. Ranks keep in step, so one item is often all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankList<T>(Box<[(T, u32)]>);

impl<T> Default for RankList<T> {
    fn default() -> Self {
        Self(Box::default())
    }
}

impl<T: OfRank> RankList<T> {
    pub fn iter(&self) -> impl Iterator<Item = T> {
        let run =
            |&(first, count): &(T, u32)| successors(Some(first), |item| Some(item.of_next())).take(count as usize);
        self.0.iter().flat_map(run).take(MAX_PROCESSES as usize)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<T: OfRank> FromIterator<T> for RankList<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let items = Vec::from_iter(items);
        Self(items.chunk_by(|item, next| item.of_next() == *next).map(|run| (run[0], run.len() as u32)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_comes_back_whole_and_has_an_item_for_each_gap() {
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let gaps = Vec::from_iter((0..rng.u8(..4)).map(|_| rng.u32(..100)));
            let ranks = Vec::from_iter((0..100).filter(|rank| !gaps.contains(rank)));
            let list = RankList::from_iter(ranks.iter().copied());
            assert!(list.iter().eq(ranks) && list.0.len() <= gaps.len() + 1);
        }
    }
}
