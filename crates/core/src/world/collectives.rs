//! The calls that reduce and broadcast.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Plain, Result, World};

impl World {
    /// Combines all ranks' values, element by element, into rank 0's. All ranks must call it.
    ///
    /// The other ranks' values are left as partial results.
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
    /// closure must be given at one place in the program. What it captures is not compared.
    #[track_caller]
    pub fn all_reduce<T: Plain>(&mut self, values: &mut [T], combine: impl Fn(T, T) -> T) -> Result<()> {
        self.rounds.all_reduce(values, combine)
    }

    /// Returns once every rank has called it.
    pub fn barrier(&mut self) -> Result<()> {
        self.rounds.barrier()
    }
}
