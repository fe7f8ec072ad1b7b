//! Bringing a set back in the order that it had.
//!
//! That order follows from the size of its table and from the holes that removals have left, which no call of Python
//! shows or restores. So this reads and writes the table itself, once it has seen that a set is laid out as expected.
#![allow(unsafe_code)]

use pyo3::exceptions::{PyMemoryError, PyValueError};
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyFrozenSet, PySet};
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use crate::error::ensure;

/// CPython's `PySetObject`.
#[repr(C)]
struct RawSet {
    _head: ffi::PyObject,
    fill: usize,
    used: usize,
    mask: usize,
    table: *mut Entry,
    _hash: isize,
    /// Where `pop` looks next.
    finger: usize,
    small_table: [Entry; SMALL_SLOTS],
    _weak_references: usize,
}

#[repr(C)]
#[derive(Clone, Copy)]
struct Entry {
    key: *mut ffi::PyObject,
    hash: isize,
}

const SMALL_SLOTS: usize = 8;
const HASH_OF_HOLE: isize = -1;

// What a slot has.
const NOTHING: u8 = 0;
const MEMBER: u8 = 1;
const HOLE: u8 = 2;

impl Entry {
    fn kind(&self) -> u8 {
        match self.hash {
            _ if self.key.is_null() => NOTHING,
            HASH_OF_HOLE => HOLE,
            _ => MEMBER,
        }
    }
}

/// A set's slots, where `pop` looks next, and a digest of its members' hashes.
type Layout = (Vec<u8>, usize, u64);

/// The address of the key that marks a hole, if sets are as [`RawSet`] says.
fn key_of_holes(py: Python<'_>) -> PyResult<Option<usize>> {
    static KEY: PyOnceLock<Option<usize>> = PyOnceLock::new();
    let find = || {
        let set = PySet::new(py, [2, 5])?;
        set.pop();
        if set.get_type().getattr("__basicsize__")?.extract::<usize>()? != size_of::<RawSet>() {
            return Ok(None);
        }
        // SAFETY: the object has so many bytes, and no pointer among them is followed.
        let RawSet { fill, used, mask, table, finger, small_table: slots, .. } = unsafe { &*set.as_ptr().cast() };
        let is_as_expected = [*fill, *used, *mask, *finger] == [2, 1, SMALL_SLOTS - 1, 3]
            && table.cast_const() == slots.as_ptr()
            && (slots[2].kind(), slots[5].hash) == (HOLE, 5);
        PyResult::Ok(is_as_expected.then(|| slots[2].key.expose_provenance()))
    };
    KEY.get_or_try_init(py, find).copied()
}

fn raw(set: &Bound<'_, PyAny>) -> PyResult<Option<(*mut RawSet, usize)>> {
    ensure!(set.is_instance_of::<PySet>() || set.is_instance_of::<PyFrozenSet>(), PyValueError, "it is no set");
    Ok(key_of_holes(set.py())?.map(|key| (set.as_ptr().cast(), key)))
}

#[pyfunction]
pub fn layout_of_set(set: &Bound<'_, PyAny>) -> PyResult<Option<Layout>> {
    let Some((set, _)) = raw(set)? else { return Ok(None) };
    // SAFETY: it is a live set, and no Python code runs meanwhile.
    let (entries, finger) = unsafe { (std::slice::from_raw_parts((*set).table, (*set).mask + 1), (*set).finger) };
    let hashes = Vec::from_iter(entries.iter().filter(|entry| entry.kind() == MEMBER).map(|entry| entry.hash));
    Ok(Some((entries.iter().map(Entry::kind).collect(), finger, xxh3_64(hashes.as_bytes()))))
}

/// `members` are the set's own, in their old order. If they now have other hashes, it stays as it is.
#[pyfunction]
pub fn lay_out_set(set: &Bound<'_, PyAny>, members: Vec<Bound<'_, PyAny>>, layout: Layout) -> PyResult<()> {
    let ((slots, finger, digest), used) = (layout, members.len());
    let count = |kind| slots.iter().filter(|&&slot| slot == kind).count();
    let is_table = slots.len().is_power_of_two() && slots.len() >= SMALL_SLOTS && count(NOTHING) > 0;
    ensure!(is_table && count(MEMBER) == used, PyValueError, "the layout is not that of these members");
    let hashes = members.iter().map(|member| member.hash()).collect::<PyResult<Vec<_>>>()?;
    let Some((set, key_of_holes)) = raw(set)?.filter(|_| xxh3_64(hashes.as_bytes()) == digest) else { return Ok(()) };
    let hole = Entry { key: std::ptr::with_exposed_provenance_mut(key_of_holes), hash: HASH_OF_HOLE };
    let mut members = members.into_iter().zip(hashes).map(|(key, hash)| Entry { key: key.into_ptr(), hash });
    // SAFETY: the new table is from the allocator that a set frees it with, owns a reference to each member, and has an
    // empty slot. The old members are released only once the set is whole, since that may run any code.
    unsafe {
        let table = ffi::PyMem_Calloc(slots.len(), size_of::<Entry>()).cast::<Entry>();
        ensure!(!table.is_null(), PyMemoryError, "there is no room for a set");
        for (at, &slot) in slots.iter().enumerate().filter(|(_, slot)| **slot != NOTHING) {
            table.add(at).write(if slot == MEMBER { members.next().expect("they have been counted") } else { hole });
        }
        let old_entries = std::slice::from_raw_parts((*set).table, (*set).mask + 1).iter();
        let old_keys = Vec::from_iter(old_entries.filter(|entry| entry.kind() == MEMBER).map(|entry| entry.key));
        if (*set).table != (&raw mut (*set).small_table).cast() {
            ffi::PyMem_Free((*set).table.cast());
        }
        ((*set).table, (*set).mask, (*set).finger) = (table, slots.len() - 1, finger);
        ((*set).used, (*set).fill) = (used, slots.len() - count(NOTHING));
        old_keys.into_iter().for_each(|key| ffi::Py_DecRef(key));
    }
    Ok(())
}
