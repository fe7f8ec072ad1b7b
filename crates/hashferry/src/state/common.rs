//! Finding what all old ranks hold alike.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Result, World};

/// Gives every rank what all old ranks hold in the same `form`, if they do. `values` are those of its own old ranks.
pub(super) fn common<T: Serialize + DeserializeOwned>(
    world: &mut World,
    values: impl Iterator<Item = T>,
    form: impl Fn(&T) -> Vec<u8>,
) -> Result<Option<T>> {
    let mut seen = Seen::new();
    values.for_each(|value| seen.add(value, &form));
    seen.common(world)
}

/// The first of some values, and the least and the greatest digest of their forms.
pub(super) struct Seen<T> {
    first: Option<T>,
    digests: [u64; 2],
}

impl<T: Serialize + DeserializeOwned> Seen<T> {
    pub fn new() -> Self {
        Self { first: None, digests: [u64::MAX, 0] }
    }

    pub fn add(&mut self, value: T, form: impl Fn(&T) -> Vec<u8>) {
        self.digests = widen(self.digests, [xxh3_64(&form(&value)); 2]);
        self.first.get_or_insert(value);
    }

    /// Rank 0 reads old rank 0.
    pub fn common(self, world: &mut World) -> Result<Option<T>> {
        let mut digests = [self.digests];
        world.all_reduce(&mut digests, widen)?;
        if digests[0][0] == digests[0][1] { world.broadcast_value(&self.first) } else { Ok(None) }
    }
}

fn widen([least, most]: [u64; 2], other: [u64; 2]) -> [u64; 2] {
    [least.min(other[0]), most.max(other[1])]
}
