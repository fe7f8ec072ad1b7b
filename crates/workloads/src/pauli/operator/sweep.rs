//! The build's visit to every term that is awake, between two windows.

use hashferry::Result;
use multiversion::multiversion;

use super::{Joining, LISTED, Operator};
use crate::pauli::blocks::{bits_where, blocks, fetch, push_set_bits, set_bits};
use crate::pauli::lanes::{half, lanes};
use crate::pauli::limits::{BLOCKS_AHEAD, LANES, NEGLIGIBLE_IN_BUILD, SWEEP_TERMS};
use crate::pauli::window::{ALL, Cell, Rotations};

/// Applies what is left of the old window's cosines, sets the masks for the new one, and lists the large terms.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
pub fn sweep(operator: &mut Operator, old: &Rotations) -> Result<()> {
    let (keys, words, cells) = (operator.table.keys(), operator.table.words(), &mut operator.cells[..]);
    let (least, largest_sine) = (operator.rules.min_coefficient, operator.largest_sine);
    let (awake, mut joining) = (&mut operator.awake[..], Joining::new());
    let (mut slots, mut word) = ([0; SWEEP_TERMS], 0);
    while word < awake.len() {
        let mut count = 0;
        while word < awake.len() && count + 64 <= SWEEP_TERMS {
            count = push_set_bits(&mut slots, count, 64 * word, awake[word]);
            word += 1;
        }
        for block in blocks(&slots[..count]) {
            let first = block.slots[0] as usize;
            let (values, masks);
            // Without Clifford gates nearly all terms are awake.
            if block.slots.get(LANES - 1) == Some(&((first + LANES - 1) as u32)) {
                let ahead = first + BLOCKS_AHEAD * LANES;
                fetch(cells.get(ahead..ahead + LANES).unwrap_or_default());
                values = old.settle(ALL, cells[first..][..LANES].iter().copied());
                // One burst for both would be more than the processor can have in flight.
                fetch(keys.get(ahead * words..(ahead + LANES) * words).unwrap_or_default());
                masks = operator.window.masks.of_records(&keys[first * words..][..LANES * words], words);
                let cells = &mut cells[first..][..LANES];
                (0..LANES).for_each(|lane| cells[lane] = Cell { value: values[lane], mask: masks[lane] });
            } else {
                block.fetch_if_first(cells, 1);
                block.fetch_if_first(keys, words);
                let cell = |(lane, cell)| {
                    block.fetch_ahead(lane, cells, 1);
                    block.fetch_ahead(lane, keys, words);
                    cell
                };
                values = old.settle(ALL, block.of(cells).enumerate().map(cell));
                let halves = |at| lanes(block.slots.iter().map(|&slot| half(keys, 2 * words * slot as usize + at)));
                masks = operator.window.masks.of(halves);
                for ((&slot, &value), &mask) in block.slots.iter().zip(&values).zip(&masks) {
                    cells[slot as usize] = Cell { value, mask };
                }
            }
            let used = u64::MAX >> (LANES - block.slots.len());
            let joins = bits_where(&values, |value| value.abs() * largest_sine > least) & used;
            let sleeps = bits_where(&values, |value| value.abs() <= least * NEGLIGIBLE_IN_BUILD) & used;
            for lane in set_bits(sleeps) {
                let slot = block.slots[lane] as usize;
                awake[slot / 64] &= !(1 << (slot % 64));
                cells[slot] = Cell::default();
            }
            for lane in set_bits(joins) {
                joining.add_if(true, block.slots[lane], masks[lane]);
                cells[block.slots[lane] as usize].mask |= LISTED;
            }
            joining.move_to(&mut operator.listed_slots, &mut operator.listed_masks)?;
        }
    }
    Ok(())
}
