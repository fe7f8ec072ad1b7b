//! Places the cuts of a job that is hit again and again, by counting safe points.
//!
//! Such an attempt may end before the leader looks twice, so its cuts are ordered in advance. The first lies as far
//! ahead as the last attempt got, and each later one doubles what this attempt has gained. The ranks wait for each
//! commit, since what they did meanwhile would probably be lost, and would take the cores that the commit needs.

pub struct Strides {
    first: u64,
}

impl Strides {
    /// A recent attempt has committed `gain` safe points, and `fruitless` have failed since, that one included.
    pub fn new(gain: u64, fruitless: u32) -> Self {
        let first = match fruitless {
            0 | 1 => gain,
            2 => gain / 4,
            _ => 0,
        };
        Self { first }
    }

    /// How far from its start the next cut lies, in an attempt that has committed `gain`.
    pub fn goal(&self, gain: u64) -> u64 {
        if gain == 0 { self.first } else { 2 * gain }
    }
}
