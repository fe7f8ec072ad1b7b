//! Stage 0, which has a visit for each of the observable's terms.

use hashferry_core::{Buffer, Result, World, mixing_hash};
use hashferry_packed::forest::Forest;
use hashferry_packed::key;

use super::Setting;
use super::terms::Terms;
use crate::Algebra;
use crate::limits::{BATCH, fewer_if_wide};
use crate::record::{Ids, Record};

/// Gives this rank its share of the observable. Terms with one key add up, in the order in which they were written.
pub fn sow(world: &World, setting: Setting<'_>, terms: &mut Terms, record: &mut Record) -> Result<()> {
    let (budget, words, ids) = (world.budget(), terms.words, Ids::of(world));
    let (mut all, mut own) = (Buffer::new(budget), Buffer::<[u64; 2]>::new(budget));
    // Where the terms' values are wanted, a replay must know which term each seed is. So it is given the number of the first
    // with its key, counted from 1, in place of the coefficient.
    let (are_numbered, mut numbers, mut count) =
        (setting.circuit.term_values() > 0, Buffer::<[u64; 2]>::new(budget), 0);
    setting.circuit.each_term(|key, coefficient| {
        let start = all.len();
        count += 1;
        key::append(key, &mut all)?;
        if world.owner(mixing_hash(&all[start..])) == world.rank() {
            if are_numbered {
                numbers.push([start as u64, count])?;
            }
            return own.push([start as u64, coefficient.to_bits()]);
        }
        all.truncate(start);
        Ok(())
    })?;
    let packed = |&[start, _]: &[u64; 2]| &all[start as usize..][..key::length(&all[start as usize..], words)];
    own.sort_unstable_by(|a, b| (packed(a), a[0]).cmp(&(packed(b), b[0])));

    let (mut distinct, mut forest) = (own.chunk_by(|a, b| packed(a) == packed(b)), Forest::new(budget));
    let mut keys = Buffer::zeroed(budget, fewer_if_wide(BATCH, words).min(own.len()) * words)?;
    let (mut seeds, mut visits) = (Vec::new(), 0);
    loop {
        seeds.clear();
        for (key, alike) in keys.chunks_exact_mut(words).zip(&mut distinct) {
            key::unpack(packed(&alike[0]), key);
            let seed: f64 = alike.iter().map(|&[_, coefficient]| f64::from_bits(coefficient)).sum();
            let value = setting.threshold.seed(seed);
            if !setting.threshold.leaves_out(seed) {
                terms.push(key, value, ids.own(visits))?;
            }
            let place = numbers.binary_search_by_key(&alike[0][0], |&[start, _]| start);
            seeds.push(place.map_or(seed, |place| numbers[place][1] as f64));
            visits += 1;
        }
        if seeds.is_empty() {
            return record.end_stage(0..0, [visits, setting.circuit.term_count() as u64]);
        }
        record.push_block(seeds.len(), &[], &mut forest, |visit| &keys[visit * words..][..words])?;
        record.push_seeds(&seeds)?;
    }
}

/// Whether *keep* refuses a term of the observable, and that matters. Every rank finds the same.
pub fn has_heavy_term(setting: Setting<'_>, algebra: &mut dyn Algebra) -> Result<bool> {
    if !setting.threshold.depends_on_heavy_terms() {
        return Ok(false);
    }
    let (words, mut keys, mut has_heavy_term) = (setting.circuit.words(), Vec::new(), false);
    let (mut is_kept, mut left) = ([true; BATCH], setting.circuit.term_count());
    setting.circuit.each_term(|key, _| {
        keys.extend_from_slice(key);
        left -= 1;
        let count = keys.len() / words;
        if left == 0 || count == fewer_if_wide(BATCH, words) {
            algebra.may_rest(&keys, &mut is_kept[..count])?;
            has_heavy_term |= is_kept.contains(&false);
            keys.clear();
        }
        Ok(())
    })?;
    Ok(has_heavy_term)
}
