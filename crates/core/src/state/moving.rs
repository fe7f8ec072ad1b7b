//! Moving declared state to the ranks of another P, a bounded share at a time.

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::bounds::{MOVED_BYTES, MOVED_ONE_IN};
use crate::error::require;
use crate::memory::Buffer;
use crate::{Combine, Error, Records, Result, Route, Saved, World, owner};

pub(super) type Hasher = Arc<dyn Fn(&[u64]) -> u32 + Send + Sync>;

/// The refusal of a resize, for a part that cannot go to another number of processes.
pub fn cannot_move(what: &str, reason: &str) -> Error {
    Error::Input(format!(
        "{what} cannot move to another number of processes, since {reason}; \
         the folder is unchanged, and carries on at the old number"
    ))
}

/// Reads something of each of this rank's old ranks. All ranks must call it, and all fail if it does not fit on one.
pub fn read_old_ranks<T>(
    world: &mut World,
    mut read: impl FnMut(&mut Saved<'_>) -> Result<T>,
) -> Result<Vec<(u32, T)>> {
    let old_ranks = world.inherited_ranks().into_iter();
    let values = old_ranks.map(|old_rank| Ok((old_rank, read(&mut world.inherited(old_rank)?)?))).collect();
    let mut misfit = match &values {
        Ok(_) => Vec::new(),
        Err(Error::Usage(message)) => message.clone().into_bytes(),
        Err(_) => return values,
    };
    let mut first = [[if misfit.is_empty() { u32::MAX } else { world.rank() }, misfit.len() as u32]];
    world.all_reduce(&mut first, Ord::min)?;
    let [[rank, length]] = first;
    if rank == u32::MAX {
        return values;
    }
    misfit.resize(length as usize, 0);
    world.broadcast(rank, &mut misfit)?;
    Err(Error::Usage(String::from_utf8_lossy(&misfit).into_owned()))
}

pub(super) fn serialised<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap_or_default()
}

/// Gives every rank what all old ranks hold in the same `form`.
pub(super) fn agreed<T: Serialize + DeserializeOwned>(
    world: &mut World,
    what: &str,
    mut read: impl FnMut(&mut Saved<'_>) -> Result<T>,
    form: impl Fn(&T) -> Vec<u8>,
) -> Result<T> {
    let widen = |[least, most]: [u64; 2], other: [u64; 2]| [least.min(other[0]), most.max(other[1])];
    let (mut first, mut digests) = (None, [[u64::MAX, 0]]);
    read_old_ranks(world, |old| {
        let value = read(old)?;
        digests[0] = widen(digests[0], [xxh3_64(&form(&value)); 2]);
        first.get_or_insert(value);
        Ok(())
    })?;
    world.all_reduce(&mut digests, widen)?;
    // Rank 0 reads old rank 0.
    let value = if digests[0][0] == digests[0][1] { world.broadcast_value(&first)? } else { None };
    value.ok_or_else(|| cannot_move(what, "it differs between the ranks"))
}

/// What a table is, apart from its keys.
#[derive(Clone)]
pub(super) struct Shape {
    pub name: String,
    pub words: usize,
    pub hash: Hasher,
}

/// Some keys of an old rank, which have been sent to their new owners.
pub(super) struct Share<'a> {
    /// The old rank and the slot there of the first, unless this rank has sent all of its own.
    pub from: Option<(u32, u64)>,
    pub hashes: &'a [u32],
    pub route: &'a Route,
    /// Those that came to this rank. They get the next slots.
    pub arrived: &'a [u64],
    /// The keys of the mean new rank.
    pub mean_keys: u64,
}

impl Shape {
    pub fn saved_keys(&self, saved: &mut Saved<'_>) -> Result<u64> {
        let (Self { name, words, .. }, len) = (self, saved.len::<u64>(&self.name)?);
        require!(len.is_multiple_of(*words as u64), "the saved keys of {name:?} do not have {words} words each");
        Ok(len / *words as u64)
    }

    /// Sends every old key to its new owner, and hands each share to `take`, in the same order every time.
    ///
    /// First it refuses a budget that cannot hold even the mean share of keys, at `bytes_per_key` more than now.
    pub fn each_share(
        &self,
        world: &mut World,
        bytes_per_key: usize,
        take: &mut dyn FnMut(&mut World, Share<'_>) -> Result<()>,
    ) -> Result<()> {
        let (budget, old_size) = (world.budget().clone(), world.inherited_size().expect("the job is being resized"));
        let counts = read_old_ranks(world, |old| self.saved_keys(old))?;
        let mut total = [counts.iter().map(|&(_, count)| count).sum::<u64>()];
        world.all_reduce(&mut total, u64::saturating_add)?;
        let mean = total[0] / u64::from(world.size());
        budget.empty("the keys and columns of the old ranks").resize(mean.saturating_mul(bytes_per_key as u64))?;

        let key_bytes = 8 * self.words as u64;
        let most =
            (mean * key_bytes / MOVED_ONE_IN).clamp(*MOVED_BYTES.start(), *MOVED_BYTES.end()).div_ceil(key_bytes);
        let mut rounds = [counts.iter().map(|(_, count)| count.div_ceil(most)).sum::<u64>()];
        world.all_reduce(&mut rounds, u64::max)?;
        let mut shares = counts.iter().flat_map(|&(old_rank, count)| {
            (0..count).step_by(most as usize).map(move |first| ((old_rank, first), most.min(count - first) as usize))
        });
        let (mut keys, mut hashes, mut arrived) = (Buffer::new(&budget), Buffer::new(&budget), Buffer::new(&budget));
        for _ in 0..rounds[0] {
            let (from, count) = shares.next().map_or((None, 0), |(from, count)| (Some(from), count));
            keys.set_len(count * self.words)?;
            hashes.set_len(count)?;
            if let Some((old_rank, first)) = from {
                world.inherited(old_rank)?.read_into(&self.name, first * self.words as u64, &mut keys)?;
                hashes.iter_mut().zip(keys.chunks(self.words)).for_each(|(hash, key)| *hash = (self.hash)(key));
                if hashes.iter().any(|&hash| owner(hash, old_size) != old_rank) {
                    return Err(cannot_move(
                        &format!("{:?}", self.name),
                        "its keys were not placed by the hash that it was declared with",
                    ));
                }
            }
            arrived.clear();
            let records = Records::fixed(&hashes, &keys, self.words);
            let route = world.open_round(records, Combine::No, |new| arrived.extend_from_slice(new.elements()))?;
            take(world, Share { from, hashes: &hashes, route: &route, arrived: &arrived, mean_keys: mean })?;
        }
        world.release_scratch();
        Ok(())
    }
}
