//! A table of keys that is declared as state.

use std::ffi::{c_char, c_void};
use std::ptr;
use std::sync::Arc;

use hashferry::{Buffer, Combine, Keys, Result, Table};

use crate::foreign::{array, array_mut, free, one, one_mut, out, out_handle, text};
use crate::limits::MAX_KEY_WORDS;
use crate::owner::hf_linear_hash;
use crate::resize::{hf_describe, kind_of};
use crate::round::hf_route;
use crate::status::{guard, hf_status, or_exit, require};
use crate::world::{enter, hf_world};

/// What `hf_keys_find` gives for a key that is not there.
pub const HF_ABSENT: u32 = 0xFFFF_FFFFu32;

/// This rank's keys, as declared state. Slots count from 0 in order of insertion. The calls that take no world may be
/// made in a callback.
pub struct hf_keys {
    pub(crate) keys: Keys,
    words: usize,
    /// Those of the last insertion.
    slots: Buffer<u32>,
    /// Those of the last send. They are promised until an insertion, which may come within a call that reads them.
    sent_slots: Option<Arc<Buffer<u32>>>,
}

impl hf_keys {
    unsafe fn read<'a>(&self, data: *const u64, count: usize) -> Result<&'a [u64]> {
        array(data, count.saturating_mul(self.words), "data")
    }
}

/// Declares a table for keys of `words` 64-bit words, which a resumed job gets back filled. Collective. A key belongs
/// to the owner of its `hash`, or of its `hf_mixing_hash` if that is NULL. It is saved until it is freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_declare(
    world: *mut hf_world,
    name: *const c_char,
    words: usize,
    hash: *const hf_linear_hash,
    keys: *mut *mut hf_keys,
) -> hf_status {
    declare(world, (name, words, hash), keys, |keys| keys)
}

/// The same for a table whose keys belong only at their owners. `hf_keys_insert` refuses another rank's key, and a
/// resize from one rank may deal the keys out even after that call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_declare_owned(
    world: *mut hf_world,
    name: *const c_char,
    words: usize,
    hash: *const hf_linear_hash,
    keys: *mut *mut hf_keys,
) -> hf_status {
    declare(world, (name, words, hash), keys, Keys::owned)
}

unsafe fn declare(
    world: *mut hf_world,
    (name, words, hash): (*const c_char, usize, *const hf_linear_hash),
    keys: *mut *mut hf_keys,
    mark: fn(Keys) -> Keys,
) -> hf_status {
    const { assert!(HF_ABSENT == Table::ABSENT) };
    enter(world, |state| {
        let (handle, name) = (out_handle(keys, "keys")?, text(name, "name")?);
        require!((1..=MAX_KEY_WORDS).contains(&words), "a key has from 1 to {MAX_KEY_WORDS} words, not {words}");
        let hash = hash.as_ref().map(|hash| hash.0.clone());
        require!(hash.as_ref().is_none_or(|hash| hash.columns().len() == 64 * words), "`hash` is for other keys");
        let keys = state.exchange(|world| match hash {
            Some(hash) => Keys::declare_with_hash(world, name, words, move |key| hash.hash(key)),
            None => Keys::declare(world, name, words),
        })?;
        *handle = Box::into_raw(Box::new(hf_keys {
            keys: mark(keys),
            words,
            slots: Buffer::new(state.world.budget()),
            sent_slots: None,
        }));
        Ok(())
    })
}

/// Gives all keys in slot order, and their number. It is refused outside a step. The pointer is dead once that step ends
/// or the keys change.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_open(keys: *const hf_keys, data: *mut *const u64, count: *mut usize) -> hf_status {
    guard(|| {
        let (data, count) = (out(data, "data")?, out(count, "count")?);
        let table = one(keys, "keys")?.keys.try_table()?;
        data.write(table.keys().as_ptr());
        count.write(table.len());
        Ok(())
    })
}

/// The keys alone, or NULL if `keys` is. Where `hf_keys_open` is refused, this prints why and exits with 1.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_data(keys: *const hf_keys) -> *const u64 {
    keys.as_ref().map_or(ptr::null(), |keys| or_exit("hf_keys_data", keys.keys.try_table()).keys().as_ptr())
}

/// Likewise their number, or 0 if `keys` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_count(keys: *const hf_keys) -> usize {
    keys.as_ref().map_or(0, |keys| or_exit("hf_keys_count", keys.keys.try_table()).len())
}

/// The owner hash of each of `count` keys that lie back to back.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_hash(
    keys: *const hf_keys,
    data: *const u64,
    count: usize,
    hashes: *mut u32,
) -> hf_status {
    guard(|| {
        let keys = one(keys, "keys")?;
        array_mut(hashes, count, "hashes")?.copy_from_slice(&keys.keys.hashes(keys.read(data, count)?)?);
        Ok(())
    })
}

/// Fills in the slot of each key. Missing keys are added, with a row in each column.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_insert(
    keys: *mut hf_keys,
    data: *const u64,
    count: usize,
    slots: *mut u32,
) -> hf_status {
    guard(|| {
        let keys = one_mut(keys, "keys")?;
        let (data, mut address) = (keys.read(data, count)?, slots.expose_provenance());
        array_mut(slots, count, "slots")?;
        keys.slots.clear();
        keys.keys.insert_and_follow(data, &mut keys.slots, &mut address)?;
        array_mut(ptr::with_exposed_provenance_mut(address), count, "slots")?.copy_from_slice(&keys.slots);
        Ok(())
    })
}

/// Fills in the slot of each key, or `HF_ABSENT`. Any number of threads may do so at once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_find(
    keys: *mut hf_keys,
    data: *const u64,
    count: usize,
    slots: *mut u32,
) -> hf_status {
    guard(|| {
        let keys = one(keys, "keys")?;
        keys.keys.try_table()?.find_into(keys.read(data, count)?, array_mut(slots, count, "slots")?)
    })
}

/// Adds those of the keys that this rank owns.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_insert_own(
    world: *mut hf_world,
    keys: *mut hf_keys,
    data: *const u64,
    count: usize,
) -> hf_status {
    enter(world, |state| {
        let keys = one(keys, "keys")?;
        let data = keys.read(data, count)?;
        let _readable = state.world.keep_readable(&[data.as_ptr().addr()]);
        state.exchange(|world| keys.keys.insert_own(world, data.iter().copied()))
    })
}

/// Sends keys to their owners in an open round, where they are inserted. Collective. `slots` is set to those of the
/// `hf_route_arrived` keys that came here, and lasts as long as the route, and at least until the next insertion.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_send(
    world: *mut hf_world,
    keys: *mut hf_keys,
    data: *const u64,
    count: usize,
    combine: bool,
    route: *mut *mut hf_route,
    slots: *mut *const u32,
) -> hf_status {
    enter(world, |state| {
        let (handle, slots, keys) = (out_handle(route, "route")?, out(slots, "slots")?, one_mut(keys, "keys")?);
        let (data, combine) = (keys.read(data, count)?, if combine { Combine::Equal } else { Combine::No });
        keys.keys.try_table()?;
        let _readable = state.world.keep_readable(&[data.as_ptr().addr()]);
        let (route, arrived) = state.exchange(|world| keys.keys.send(world, data, combine))?;
        slots.write(arrived.as_ptr());
        keys.slots.release();
        keys.sent_slots = Some(Arc::new(arrived));
        *handle = Box::into_raw(Box::new(hf_route { route, _slots: keys.sent_slots.clone() }));
        Ok(())
    })
}

/// Erases the keys whose flags are false, with their rows in all columns. There is a flag for each slot. The others keep
/// their order and are numbered anew, so layers with the old slots no longer fit.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_retain(keys: *mut hf_keys, is_kept: *const bool, count: usize) -> hf_status {
    guard(|| {
        let (keys, flags) = (&one(keys, "keys")?.keys, array(is_kept, count, "is_kept")?);
        // Flags that lie in a column would lose rows while they are being read.
        let _readable = keys.keep_readable(&[is_kept.addr()]);
        keys.retain(flags)
    })
}

/// Removes all keys, and empties the columns.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_clear(keys: *mut hf_keys) -> hf_status {
    guard(|| one(keys, "keys")?.keys.clear())
}

/// Frees the index. The next search builds it again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_drop_index(keys: *mut hf_keys) -> hf_status {
    guard(|| {
        let hf_keys { keys, slots, sent_slots, .. } = one_mut(keys, "keys")?;
        keys.drop_index()?;
        sent_slots.take_if(|_| !slots.is_empty());
        slots.release();
        Ok(())
    })
}

/// Says that the slots of all layers are this table's, so that they are split after a resize to more processes. It is
/// for layers that no build could make again. Collective, and before any step. `describe` may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_carry_layers(
    world: *mut hf_world,
    keys: *mut hf_keys,
    describe: hf_describe,
    context: *mut c_void,
) -> hf_status {
    enter(world, |state| {
        let keys = &one(keys, "keys")?.keys;
        state.exchange(|world| keys.carry_layers(world, kind_of(describe, context)))
    })
}

/// Frees a table, or NULL. Its columns can then only be freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_keys_free(keys: *mut hf_keys) {
    free(keys);
}
