//! A grid of ranks or of routers, which is crossed one digit of the distance at a time.
//!
//! When their number is a power of two, distance is XOR, so each sends to the very ones that it hears from. Otherwise
//! it is the difference modulo that number, as in Bruck's algorithm.

/// One member's view of the grid.
#[derive(Clone, Copy, Debug)]
pub struct Grid {
    rank: u32,
    size: u32,
    max_radix: u32,
}

/// One digit's worth of the way.
#[derive(Clone, Copy, Debug)]
pub struct GridStage {
    rank: u32,
    size: u32,
    pub(crate) stride: u32,
    /// The digits run from 0, which stays here, up to this.
    pub radix: u32,
}

impl Grid {
    /// The grid of `size` members, as the one numbered `rank` sees it.
    pub fn new(rank: u32, size: u32, max_radix: u32) -> Self {
        let max_radix = if size.is_power_of_two() { 1 << max_radix.ilog2() } else { max_radix };
        Self { rank, size, max_radix }
    }

    /// The fewest stages that the radix allows, with radices as even as they can be.
    pub fn stages(self) -> impl Iterator<Item = GridStage> + Clone {
        self.stages_from(1)
    }

    /// A first stage of this radix, which is a power of two below the size, and then the fewest that the rest needs.
    pub fn stages_after(self, radix: u32) -> impl Iterator<Item = GridStage> + Clone {
        [GridStage { rank: self.rank, size: self.size, stride: 1, radix }].into_iter().chain(self.stages_from(radix))
    }

    fn stages_from(self, stride: u32) -> impl Iterator<Item = GridStage> + Clone {
        let Self { rank, size, max_radix } = self;
        let covers = |radix: u32, stages: u32, span: u32| u64::from(radix).pow(stages) >= u64::from(span);
        let count =
            (0..).find(|&stages| covers(max_radix, stages, size.div_ceil(stride))).expect("the radix is at least 2");
        (0..count).scan(stride, move |next_stride: &mut u32, done| {
            let stride = *next_stride;
            let span = size.div_ceil(stride);
            let radix = (1..).find(|&radix| covers(radix, count - done, span)).expect("the largest radix does");
            let radix = if size.is_power_of_two() { radix.next_power_of_two() } else { radix };
            *next_stride *= radix;
            Some(GridStage { rank, size, stride, radix })
        })
    }
}

impl GridStage {
    /// The digit that takes a record towards `owner`.
    #[inline]
    pub fn digit(&self, owner: u32) -> u32 {
        if self.size.is_power_of_two() {
            (owner ^ self.rank) >> self.stride.trailing_zeros() & (self.radix - 1)
        } else {
            let distance = if owner >= self.rank { owner - self.rank } else { owner + self.size - self.rank };
            distance / self.stride % self.radix
        }
    }

    /// Who holds a record after this stage, if it set out from this rank for `owner` in the first.
    pub fn holder(&self, owner: u32) -> u32 {
        let span = self.stride * self.radix;
        if self.size.is_power_of_two() {
            self.rank ^ ((owner ^ self.rank) % span)
        } else {
            (self.rank + (owner + self.size - self.rank) % self.size % span) % self.size
        }
    }

    /// The rank that a digit leads to.
    pub fn target(&self, digit: u32) -> u32 {
        let step = digit * self.stride;
        if self.size.is_power_of_two() { self.rank ^ step } else { (self.rank + step) % self.size }
    }

    /// The rank from which a digit leads here.
    pub fn source(&self, digit: u32) -> u32 {
        let step = digit * self.stride;
        if self.size.is_power_of_two() { self.rank ^ step } else { (self.rank + self.size - step) % self.size }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_record_reaches_its_owner_over_links_that_both_ends_expect() {
        for (size, max_radix) in
            (1..=130).chain([1000, 3000, 4096]).flat_map(|size| [2, 5, 16].map(|radix| (size, radix)))
        {
            let stage = |rank, index| Grid::new(rank, size, max_radix).stages().nth(index).unwrap();
            let stages = Grid::new(0, size, max_radix).stages().count();
            for (origin, owner) in
                [0, size / 3, size - 1].into_iter().flat_map(|from| (0..size).map(move |to| (from, to)))
            {
                let end = (0..stages).fold(origin, |at, index| {
                    let digit = stage(at, index).digit(owner);
                    let next = stage(at, index).target(digit);
                    assert!(digit < stage(at, index).radix && stage(at, index).radix <= max_radix);
                    assert_eq!(stage(next, index).source(digit), at);
                    assert_eq!(stage(origin, index).holder(owner), next);
                    next
                });
                assert_eq!(end, owner, "P = {size}, radix {max_radix}");
            }
        }
    }
}
