//! Reads the terms of a propagation afresh as release 752b25e stored them. Unfinished builds of releases are made again.

use hashferry_core::{Error, Result, World};
use hashferry_packed::bits::{Five, from_five, low_bits};
use hashferry_packed::key;
use serde::Deserialize;

use super::first_order::FirstOrder;
use super::terms::Terms;
use super::{Position, row};

const POSITION: &str = "stage build";

/// Above the offset of a live term's entry, which has five bytes and then the key.
const SETTLED_BIT: u32 = 39;

#[derive(Deserialize)]
struct Stored {
    _reach: [usize; 2],
    owes_cosines: bool,
    _own_terms: usize,
    pairs: u64,
    _largest_id: u64,
}

/// Whether the last commit was cut in that release's build or in its pruning, or in a build of 94b79f1, which filed terms
/// under other fingerprints.
pub fn is_unfinished(world: &mut World) -> Result<bool> {
    let mut saved = world.saved();
    Ok(saved.has("recorded blocks")? || (saved.has("travelling build")? && !saved.has("heavy term")?))
}

pub fn restore(world: &mut World, words: usize) -> Result<Option<(Position, Terms)>> {
    let Some(Stored { owes_cosines, pairs, .. }) = world.saved().optional_value(POSITION)? else { return Ok(None) };
    let (entries, live) = (world.restore::<u8>("directory")?, world.restore::<Five>("live terms")?);
    let (mut terms, mut key) = (Terms::new(world.budget(), words, false), vec![0; words]);
    for ((&term, &value), number) in live.iter().zip(world.restore::<f64>("live values")?.iter()).zip(1..) {
        let packed = entries.get((from_five(term) & low_bits(SETTLED_BIT)) as usize + size_of::<Five>()..);
        key::unpack(packed.ok_or_else(|| Error::Malformed("a stored term has no key".into()))?, &mut key);
        let place = terms.push(&key, value, FirstOrder::default(), number)?;
        if from_five(term) >> SETTLED_BIT == 0 {
            row::unsettle(terms.row_mut(place), value);
        }
    }
    Ok(Some((Position { owes_cosines, pairs, ..Position::START }, terms)))
}

/// The rows of a propagation afresh. Those that the release stored come in its order, so that a finished propagation sums
/// to the bits that it has reported. They have their numbers in place of visits. A row that a block has written has 0.
pub fn in_stored_order(terms: &Terms) -> impl Iterator<Item = &[u8]> {
    let (mut taken, mut bin) = (vec![0; terms.bins.len()], 0);
    std::iter::from_fn(move || {
        let next =
            |bin: usize| terms.bins.get(bin).filter(|own| taken[bin] < own.rows).map(|own| own.from(taken[bin] as u32));
        if next(bin).is_none_or(|row| row::visit(row) != 0) {
            (_, bin) = (0..taken.len()).filter_map(|bin| Some((row::visit(next(bin)?), bin))).min()?;
        }
        let row = next(bin);
        taken[bin] += 1;
        row
    })
}
