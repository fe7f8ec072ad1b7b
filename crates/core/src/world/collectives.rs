//! The calls that reduce and broadcast.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Plain, Result, World};

impl World {
    /// Combines all ranks' values, element by element, into rank 0's. All ranks must call it.
    ///
    /// The other ranks' values are left as partial results. `combine` is as in [`all_reduce`](Self::all_reduce).
    #[track_caller]
    pub fn reduce<T: Plain>(&mut self, values: &mut [T], combine: impl Fn(T, T) -> T) -> Result<()> {
        self.rounds.reduce(values, combine)
    }

    /// Gives every rank the values of rank `root`. All ranks must call it, with as many values.
    pub fn broadcast<T: Plain>(&mut self, root: u32, values: &mut [T]) -> Result<()> {
        self.rounds.broadcast(root, values)
    }

    /// Gives every rank rank 0's value, whatever its size. All ranks must call it.
    pub fn broadcast_value<T: Serialize + DeserializeOwned>(&mut self, value: &T) -> Result<T> {
        self.rounds.broadcast_value(value)
    }

    /// Like [`reduce`](Self::reduce), and every rank gets the same bits. `combine` must be the same on all, so a
    /// closure must be given at one place in the program. It must not read a static that differs between them.
    ///
    /// Ranks could not compare what a closure captures, or where a pointer leads. So neither compiles:
    ///
    /// ```compile_fail,E0080
    /// # hashferry_core::local::run(2, |world| {
    /// let weight = u64::from(world.rank());
    /// world.all_reduce(&mut [1u64], |a, b| a + weight * b)
    /// # }).unwrap();
    /// ```
    ///
    /// ```compile_fail,E0080
    /// # hashferry_core::local::run(2, |world| {
    /// let combine: fn(u64, u64) -> u64 = if world.rank() == 0 { u64::min } else { u64::max };
    /// world.all_reduce(&mut [1u64], combine)
    /// # }).unwrap();
    /// ```
    #[track_caller]
    pub fn all_reduce<T: Plain>(&mut self, values: &mut [T], combine: impl Fn(T, T) -> T) -> Result<()> {
        self.rounds.all_reduce(values, combine)
    }

    /// Like [`all_reduce`](Self::all_reduce), for a function that needs a setting. Ranks that differ in it are refused.
    ///
    /// ```
    /// # hashferry_core::local::run(3, |world| {
    /// let (modulus, mut sum) = (7u64, [5u64]);
    /// world.all_reduce_with(&mut sum, modulus, |modulus, a, b| (a + b) % modulus)?;
    /// assert_eq!(sum, [1]);
    /// # Ok(()) }).unwrap();
    /// ```
    #[track_caller]
    pub fn all_reduce_with<T: Plain, S: Plain>(
        &mut self,
        values: &mut [T],
        setting: S,
        combine: impl Fn(S, T, T) -> T,
    ) -> Result<()> {
        self.rounds.all_reduce_with(values, setting, combine)
    }

    /// For a binding, which has given its operation to [`expect_alike`](Self::expect_alike).
    #[doc(hidden)]
    pub fn all_reduce_unchecked<T: Plain>(&mut self, values: &mut [T], combine: impl Fn(T, T) -> T) -> Result<()> {
        self.rounds.all_reduce_unchecked(values, combine)
    }

    /// Returns once every rank has called it.
    pub fn barrier(&mut self) -> Result<()> {
        self.rounds.barrier()
    }
}
