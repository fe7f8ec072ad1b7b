//! Grants the groups' wishes as far as the ranks stay even, by a table. Many ranks mostly do [without](super::pressure).
//!
//! One reduction adds up the *demand* for each rank, by the strength of the wishes. A rank takes a little more than the mean,
//! the strongest first. Each of the others goes to the nearest ranks that have room, in a binary tree over the ranks, so it
//! stays on the machine where it can, whatever the machines' size. Every rank draws for its own groups, from the same table.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::bits::mix;

use super::heavy;
use super::wish::Wish;
use crate::limits::{RANK_CAPACITY, strengths};

pub struct Placement {
    ranks: usize,
    strengths: usize,
    /// For each rank, the weight that wishes for it, the strongest first. Then the weight that has no wish.
    pub demand: Buffer<f32>,
    /// What a rank takes.
    capacity: f32,
    /// The demand for each inner node's ranks less their capacity, at the first rank of its upper half.
    excesses: Buffer<f32>,
    /// What the heavy groups take of each rank's capacity, if any are listed.
    taken: Vec<f32>,
}

impl Placement {
    pub fn new(budget: &Budget, processes: u32) -> Result<Self> {
        let (ranks, strengths) = (processes as usize, strengths(processes));
        let demand = Buffer::zeroed(budget, ranks * strengths + 1)?;
        Ok(Self { ranks, strengths, demand, capacity: 0.0, excesses: Buffer::new(budget), taken: Vec::new() })
    }

    fn entry(&self, wish: Wish) -> usize {
        match wish.strength {
            0 => self.ranks * self.strengths,
            strength => wish.rank as usize * self.strengths + usize::from(255 - strength) * self.strengths / 256,
        }
    }

    pub fn add(&mut self, wish: Wish, weight: u32) {
        let entry = self.entry(wish);
        self.demand[entry] += weight as f32;
    }

    /// Call it once the demand is that of all ranks. Returns the mean weight of a rank, and the ranks of the `heavy` groups,
    /// which are in no demand.
    pub fn settle(&mut self, heavy: &[heavy::Entry]) -> Result<(f32, Vec<u32>)> {
        let weights = self.demand.iter().chain(heavy.iter().map(|[weight, _]| weight));
        let (mean, mut ranks) =
            ((weights.map(|&weight| f64::from(weight)).sum::<f64>() / self.ranks as f64) as f32, Vec::new());
        self.capacity = RANK_CAPACITY * mean;
        if !heavy.is_empty() {
            self.taken = vec![0.0; self.ranks];
            ranks = heavy::deal(heavy, self.capacity, &mut self.taken);
        }
        for (taken, of_rank) in self.taken.iter_mut().zip(self.demand.chunks_mut(self.strengths)) {
            *taken = taken.min(self.capacity);
            of_rank[0] += *taken;
        }
        for of_rank in self.demand.chunks_mut(self.strengths) {
            (1..of_rank.len()).for_each(|weaker| of_rank[weaker] += of_rank[weaker - 1]);
        }
        self.excesses.set_len(self.ranks.next_power_of_two())?;
        for half in (0..self.excesses.len().ilog2()).map(|level| 1 << level) {
            for first in (0..self.ranks).step_by(2 * half) {
                self.excesses[first + half] = self.excess(first, half) + self.excess(first + half, half);
            }
        }
        Ok((mean, ranks))
    }

    /// Of the node with so many ranks from `first` on.
    fn excess(&self, first: usize, ranks: usize) -> f32 {
        match ranks {
            _ if first >= self.ranks => 0.0,
            1 => self.demand[(first + 1) * self.strengths - 1] - self.capacity,
            _ => self.excesses[first + ranks / 2],
        }
    }

    fn room(&self, first: usize, ranks: usize) -> f32 {
        (-self.excess(first, ranks)).max(0.0)
    }

    /// The rank that a group goes to. `luck` is a number of its own.
    pub fn place(&self, wish: Wish, mut luck: u64) -> u32 {
        let mut draw = || {
            luck = mix(luck.wrapping_add(1));
            (luck >> 40) as f32 / (1 << 24) as f32
        };
        let (mut first, mut ranks) = (0, self.excesses.len());
        if wish.strength > 0 {
            let (rank, entry) = (wish.rank as usize, self.entry(wish));
            let taken = self.taken.get(rank).copied().unwrap_or(0.0);
            let (start, end) =
                (if entry > rank * self.strengths { self.demand[entry - 1] } else { taken }, self.demand[entry]);
            if end <= self.capacity || start + draw() * (end - start) < self.capacity {
                return wish.rank;
            }
            // A node's excess fills the room of its sibling, and the rest is the excess of their parent.
            let mut nodes = (0..ranks.ilog2()).map(|level| (rank >> level << level, 1 << level));
            let found = nodes.find(|&(own, ranks)| draw() * self.excess(own, ranks) < self.room(own ^ ranks, ranks));
            (first, ranks) = found.map_or((first, ranks), |(own, ranks)| (own ^ ranks, ranks));
        }
        while ranks > 1 {
            ranks /= 2;
            let [lower, upper] = [first, first + ranks].map(|first| self.room(first, ranks));
            first += ranks * usize::from(draw() * (lower + upper) < upper);
        }
        first as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place_all(processes: u32, wishes: &[Wish]) -> Vec<u32> {
        let mut placement = Placement::new(&Budget::unlimited(), processes).unwrap();
        wishes.iter().for_each(|&wish| placement.add(wish, 1));
        placement.settle(&[]).unwrap();
        wishes.iter().zip(0..).map(|(&wish, number)| placement.place(wish, mix(number))).collect()
    }

    #[test]
    fn ranks_stay_even_whatever_the_wishes() {
        for (processes, wished) in [(2, 1), (3, 3), (17, 1), (27, 5), (70, 40), (129, 2)] {
            let wish = |luck: u64| {
                let rank = processes - 1 - (luck as u32 % wished).min((luck >> 32) as u32 % wished);
                Wish { rank, strength: (luck >> 56) as u16 & 0xC0, is_split: 0 }
            };
            let mut loads = vec![0; processes as usize];
            let wishes = Vec::from_iter((0..4000 * u64::from(processes)).map(|number| wish(mix(!number))));
            place_all(processes, &wishes).iter().for_each(|&rank| loads[rank as usize] += 1);
            assert!(loads.iter().all(|&load| load < 4400), "P = {processes}: {loads:?}");
        }
    }

    #[test]
    fn the_weakest_wishes_give_way_to_the_nearest_room() {
        // Rank 21 is wished for twice over, and ranks 18 and 40 not at all. Rank 47's excess fills the second.
        let wish = |rank, strength| [Wish { rank, strength, is_split: 0 }; 1000];
        let strong = Vec::from_iter((0..48).filter(|rank| ![18, 40].contains(rank)).flat_map(|rank| wish(rank, 255)));
        let ranks = place_all(48, &[&wish(21, 9), &wish(47, 9), &strong[..]].concat());
        assert!(ranks[..1000].iter().all(|rank| (16..24).contains(rank)));
        assert!(ranks[2000..].iter().eq(strong.iter().map(|wish| &wish.rank)));
    }
}
