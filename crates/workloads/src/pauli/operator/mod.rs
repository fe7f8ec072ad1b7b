//! One rank's share of the operator during the build, and its three steps in a layer: ask, answer, complete.
//!
//! Between pairs a coefficient only shrinks, so a term below the threshold cannot ask until it has been asked. Only
//! the few terms above it are *listed*, and a layer looks at no other.

mod sweep;

use std::hint::select_unpredictable;

use hashferry::{Budget, Buffer, Result, Table, prefetch};
use multiversion::multiversion;

use super::blocks::{bits_where, blocks, fetch_all, has_bit, push_set_bits, set_bit};
use super::lanes::lanes;
use super::limits::{ANSWER_WORDS, COMPACT_EVERY_GATES, LANES, SWEEP_TERMS, WINDOW_GATES};
use super::strings::{Generator, is_diagonal, signed, weight};
use super::window::{ALL, Cell, Rotations, Window, after, before};

/// The term is listed, or has no gate left in this window.
const LISTED: u64 = 1 << WINDOW_GATES;
/// The term has asked in this layer, and has not been rotated yet.
const ASKING: u64 = 2 << WINDOW_GATES;

/// Calls a function with the words in a key as its last argument. For common widths that is a constant, so that the
/// loops over a key unroll.
macro_rules! with_width {
    ($words:expr, $function:ident($($argument:expr),*)) => {
        match $words {
            1 => $function($($argument,)* 1),
            2 => $function($($argument,)* 2),
            3 => $function($($argument,)* 3),
            4 => $function($($argument,)* 4),
            words => $function($($argument,)* words),
        }
    };
}

/// When a term asks for a pair.
#[derive(Clone, Copy)]
pub struct Rules {
    /// Negative if every term asks.
    pub min_coefficient: f64,
    pub max_weight: Option<u32>,
}

/// One side of a layer's entries.
pub struct Side {
    pub slots: Buffer<u32>,
    /// See [`Generator::sign_tag`].
    pub tags: Buffer<u32>,
    /// 0 for one of the two entries of a pair that both of its terms asked for.
    pub kept: Buffer<u8>,
    /// The coefficients of the terms that were asked, from before the layer.
    pub replies: Buffer<f64>,
}

impl Side {
    pub fn new(budget: &Budget) -> Self {
        Self {
            slots: Buffer::new(budget),
            tags: Buffer::new(budget),
            kept: Buffer::new(budget),
            replies: Buffer::new(budget),
        }
    }

    fn resize(&mut self, entries: usize) -> Result<()> {
        self.slots.set_len(entries)?;
        self.tags.set_len(entries)?;
        self.kept.set_len(entries)?;
        self.replies.set_len(entries)
    }
}

/// The terms that one rank owns.
pub struct Operator {
    pub table: Table,
    /// A term that is 0 may have an empty mask.
    pub cells: Buffer<Cell>,
    /// One bit for each term, clear only if its cell is all zeros. Sweeps skip those terms.
    pub awake: Buffer<u64>,
    /// The listed terms. Their order is the order of asking, so it is part of the saved state.
    pub listed_slots: Buffer<u32>,
    /// The gates at which each listed term may still ask.
    pub listed_masks: Buffer<u64>,
    pub asked: Side,
    pub answered: Side,
    /// Each asker's place in the list.
    askers: Buffer<u32>,
    arrived_keys: Buffer<u64>,
    rules: Rules,
    window: Window,
    rotations: Rotations,
    largest_sine: f64,
}

impl Operator {
    pub fn new(budget: &Budget, words: usize, rules: Rules) -> Self {
        Self {
            table: Table::new(budget, words),
            cells: Buffer::new(budget),
            awake: Buffer::new(budget),
            listed_slots: Buffer::new(budget),
            listed_masks: Buffer::new(budget),
            asked: Side::new(budget),
            answered: Side::new(budget),
            askers: Buffer::new(budget),
            arrived_keys: Buffer::new(budget),
            rules,
            window: Window::default(),
            rotations: Rotations::new(&Window::default(), &[]),
            largest_sine: 0.0,
        }
    }

    /// Adds an entry of the observable.
    pub fn seed(&mut self, key: &[u64], coefficient: f64) -> Result<()> {
        self.answered.slots.clear();
        self.table.insert(key, &mut self.answered.slots)?;
        self.awake.resize(self.table.len() / 64 + 1, 0)?;
        set_bit(&mut self.awake, self.answered.slots[0]);
        // With no threshold the pairs do not depend on the values, and zeros never turn into slow denormals.
        self.cells.push(Cell { value: if self.rules.min_coefficient < 0.0 { 0.0 } else { coefficient }, mask: 0 })
    }

    /// Leaves only the cells that are awake, in place, for a commit. After Clifford gates that is a small share.
    pub fn pack_cells(&mut self) {
        let (cells, mut count) = (&mut self.cells[..], 0);
        for slot in 0..cells.len() {
            cells[count] = cells[slot];
            count += usize::from(has_bit(&self.awake, slot as u32));
        }
        self.cells.truncate(count);
    }

    /// Undoes [`pack_cells`](Self::pack_cells), if that changed anything.
    pub fn unpack_cells(&mut self) -> Result<()> {
        let (mut count, mut slot) = (self.cells.len(), self.table.len());
        self.cells.set_len(slot)?;
        let cells = &mut self.cells[..];
        while count < slot {
            slot -= 1;
            let is_awake = has_bit(&self.awake, slot as u32);
            count -= usize::from(is_awake);
            cells[slot] = if is_awake { cells[count] } else { Cell::default() };
        }
        Ok(())
    }

    /// Moves to a window with the cells and the list as they are, and returns the last window's rotations.
    pub fn move_to(&mut self, window: Window, point: &[f64]) -> Rotations {
        let old = std::mem::replace(&mut self.rotations, Rotations::by(&window, |angle| angle.built_at(point)));
        (self.window, self.largest_sine) = (window, self.rotations.largest_sine());
        old
    }

    /// Applies the cosines left over from the last window, and lists the terms that may ask in the next.
    pub fn enter(&mut self, window: Window, point: &[f64]) -> Result<()> {
        let old = self.move_to(window, point);
        self.listed_slots.clear();
        self.listed_masks.clear();
        sweep::sweep(self, &old)
    }

    /// See [`Rotations::widen`].
    pub fn widen(&mut self, most_tables: usize) {
        self.rotations.widen(most_tables);
    }

    /// The gates of the current window at which some listed term may ask.
    pub fn listed_gates(&self) -> u64 {
        self.listed_masks.iter().fold(0, |gates, mask| gates | mask)
    }

    pub fn window(&self) -> &Window {
        &self.window
    }

    /// Fills `asked` with the terms that ask for a pair at this gate, and gives a record for each: the partner's key,
    /// and then the bits of the asker's coefficient.
    pub fn ask(&mut self, gate: usize, generator: &Generator, records: &mut Buffer<u64>) -> Result<()> {
        if gate.is_multiple_of(COMPACT_EVERY_GATES) && gate > 0 {
            self.compact_list(gate);
        }
        self.answered.resize(0)?;
        self.asked.resize(0)?;
        records.clear();
        self.askers.clear();
        ask(self, gate, generator, records)
    }

    /// Rotates the terms that some records ask for, creating those that are missing, and extends `answered`.
    pub fn answer(&mut self, gate: usize, generator: &Generator, records: &[u64]) -> Result<()> {
        let (words, stride) = (self.table.words(), self.table.words() + 1);
        for records in records.chunks(ANSWER_WORDS.div_ceil(stride) * stride) {
            let first = self.answered.slots.len();
            self.arrived_keys.set_len(records.len() / stride * words)?;
            with_width!(words, copy_keys(records, &mut self.arrived_keys));
            self.table.insert(&self.arrived_keys, &mut self.answered.slots)?;
            self.answered.resize(self.answered.slots.len())?;
            self.cells.resize(self.table.len(), Cell::default())?;
            self.awake.resize(self.table.len() / 64 + 1, 0)?;
            answer(self, gate, generator, records, first)?;
        }
        Ok(())
    }

    /// Rotates the askers, once `asked.replies` is filled, and sets `asked.kept`.
    pub fn complete(&mut self, gate: usize) {
        let (sin, cos) = self.rotations.sin_cos(gate);
        let (cells, listed_masks) = (&mut self.cells[..], &mut self.listed_masks[..]);
        let Side { slots, tags, kept, replies } = &mut self.asked;
        let (tags, kept, replies) = (&tags[..], &mut kept[..], &replies[..]);
        for (block, places) in blocks(slots).zip(blocks(&self.askers)) {
            for (lane, (&slot, &place)) in block.slots.iter().zip(places.slots).enumerate() {
                block.fetch_ahead(lane, cells, 1);
                places.fetch_ahead(lane, listed_masks, 1);
                let entry = block.first + lane;
                let cell = &mut cells[slot as usize];
                let is_alone = cell.mask & ASKING != 0;
                let rotated = cos * cell.value + signed(sin, tags[entry]) * replies[entry];
                cell.value = select_unpredictable(is_alone, rotated, cell.value);
                kept[entry] |= u8::from(is_alone);
                let stays_listed = cell.value.abs() * self.largest_sine > self.rules.min_coefficient;
                cell.mask &= after(gate) | only_if(stays_listed, LISTED);
                listed_masks[place as usize] &= only_if(stays_listed, ALL);
            }
        }
    }

    fn compact_list(&mut self, gate: usize) {
        let (slots, masks) = (&mut self.listed_slots[..], &mut self.listed_masks[..]);
        let mut left = 0;
        for entry in 0..slots.len() {
            (slots[left], masks[left]) = (slots[entry], masks[entry]);
            left += usize::from(masks[entry] & !before(gate) != 0);
        }
        self.listed_slots.truncate(left);
        self.listed_masks.truncate(left);
    }
}

#[inline(always)]
fn copy_keys(records: &[u64], keys: &mut [u64], words: usize) {
    let records = records.chunks_exact(words + 1);
    keys.chunks_exact_mut(words).zip(records).for_each(|(key, record)| key.copy_from_slice(&record[..words]));
}

/// The bits, or none, without a branch.
#[inline(always)]
fn only_if(condition: bool, bits: u64) -> u64 {
    select_unpredictable(condition, bits, 0)
}

/// The terms of a block that join the list, gathered without a branch.
struct Joining {
    slots: [u32; LANES],
    masks: [u64; LANES],
    count: usize,
}

impl Joining {
    fn new() -> Self {
        Self { slots: [0; LANES], masks: [0; LANES], count: 0 }
    }

    #[inline(always)]
    fn add_if(&mut self, joins: bool, slot: u32, mask: u64) {
        (self.slots[self.count], self.masks[self.count]) = (slot, mask);
        self.count += usize::from(joins & (mask != 0));
    }

    #[inline(always)]
    fn move_to(&mut self, slots: &mut Buffer<u32>, masks: &mut Buffer<u64>) -> Result<()> {
        let count = std::mem::take(&mut self.count);
        slots.extend_from_slice(&self.slots[..count])?;
        masks.extend_from_slice(&self.masks[..count])
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn ask(operator: &mut Operator, gate: usize, generator: &Generator, records: &mut Buffer<u64>) -> Result<()> {
    let (mut places, mut place) = ([0; SWEEP_TERMS], 0);
    while place < operator.listed_masks.len() {
        let mut count = 0;
        for masks in operator.listed_masks[place..].chunks(64) {
            if count + 64 > SWEEP_TERMS {
                break;
            }
            count = push_set_bits(&mut places, count, place, bits_where(masks, |mask| mask >> gate & 1 != 0));
            place += masks.len();
        }
        let first = operator.askers.len();
        add_large(operator, &places[..count], gate)?;
        with_width!(operator.table.words(), keep_light(operator, first, generator, records))?;
    }
    Ok(())
}

/// Adds to the askers those of the terms at these places of the list that are large enough. Many are not, and their
/// keys are never read. `asked.replies` holds the askers' own values for now.
#[inline(always)]
fn add_large(operator: &mut Operator, places: &[u32], gate: usize) -> Result<()> {
    let Operator { cells, listed_slots, listed_masks, asked, askers, rotations, rules, largest_sine, .. } = operator;
    let (cells, listed_masks, listed_slots) = (&mut cells[..], &mut listed_masks[..], &listed_slots[..]);
    let (sine, largest_sine, least) = (rotations.sin_cos(gate).0.abs(), *largest_sine, rules.min_coefficient);
    let mut count = askers.len();
    askers.set_len(count + places.len())?;
    asked.resize(count + places.len())?;
    let (asker_places, asker_slots, asker_values) = (&mut askers[..], &mut asked.slots[..], &mut asked.replies[..]);
    let slots_at = |places: &[u32]| lanes(places.iter().map(|&place| listed_slots[place as usize]));
    let mut ahead = slots_at(&places[..places.len().min(LANES)]);
    fetch_all(cells, &ahead[..places.len().min(LANES)], 1);
    for block in blocks(places) {
        let slots = &std::mem::replace(&mut ahead, slots_at(block.ahead))[..block.slots.len()];
        let values = rotations.settle(before(gate), slots.iter().map(|&slot| cells[slot as usize]));
        for (((&slot, &place), &value), &ahead) in slots.iter().zip(block.slots).zip(&values).zip(&ahead) {
            prefetch(cells, ahead as usize);
            let (asks, stays_listed) = (value.abs() * sine > least, value.abs() * largest_sine > least);
            let cell = &mut cells[slot as usize];
            let flags = only_if(asks, ASKING) | only_if(stays_listed, LISTED);
            *cell = Cell { value, mask: cell.mask & ALL & !before(gate) | flags };
            listed_masks[place as usize] &= only_if(stays_listed, ALL);
            (asker_slots[count], asker_places[count], asker_values[count]) = (slot, place, value);
            count += usize::from(asks);
        }
    }
    askers.truncate(count);
    asked.resize(count)
}

/// Keeps those of the askers from `first` on whose partners are light enough, and gives their records.
#[inline(always)]
fn keep_light(
    operator: &mut Operator,
    first: usize,
    generator: &Generator,
    records: &mut Buffer<u64>,
    words: usize,
) -> Result<()> {
    let Operator { table, cells, asked, askers, rules, .. } = operator;
    let (keys, stride, string, total) = (table.keys(), words + 1, &generator.key()[..words], askers.len());
    records.set_len(total * stride)?;
    let (places, records_left, slots) = (&mut askers[..], &mut records[..], &mut asked.slots[..total]);
    let (tags, kept, values) = (&mut asked.tags[..total], &mut asked.kept[..total], &asked.replies[..total]);
    fetch_all(keys, &slots[first..total.min(first + LANES)], words);
    let mut count = first;
    for entry in first..total {
        fetch_all(keys, &[slots[(entry + LANES).min(total - 1)]], words);
        let key = &keys[slots[entry] as usize * words..][..words];
        let record = &mut records_left[count * stride..][..stride];
        (0..words).for_each(|word| record[word] = key[word] ^ string[word]);
        record[words] = values[entry].to_bits();
        (tags[count], kept[count]) = (generator.sign_tag(key), u8::from(!generator.is_first_of_pair(key)));
        let (slot, partner) = (slots[entry], || key.iter().zip(string).map(|(key, string)| key ^ string));
        (slots[count], places[count]) = (slot, places[entry]);
        let is_light = match rules.max_weight {
            None => true,
            Some(most) => {
                let is_light = (weight(partner()) <= most) | is_diagonal(partner());
                cells[slot as usize].mask &= !only_if(!is_light, ASKING);
                is_light
            }
        };
        count += usize::from(is_light);
    }
    askers.truncate(count);
    records.truncate(count * stride);
    asked.resize(count)
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn answer(operator: &mut Operator, gate: usize, generator: &Generator, records: &[u64], first: usize) -> Result<()> {
    let Operator { table, cells, awake, answered, window, rotations, rules, largest_sine, .. } = operator;
    let (cells, awake, words, (sin, cos)) = (&mut cells[..], &mut awake[..], table.words(), rotations.sin_cos(gate));
    let mut joining = Joining::new();
    for (block, records) in blocks(&answered.slots[first..]).zip(records.chunks(LANES * (words + 1))) {
        block.fetch_if_first(cells, 1);
        block.slots.iter().for_each(|&slot| prefetch(awake, slot as usize / 64));
        let masks = window.masks.of_records(records, words + 1);
        let olds = rotations.settle(before(gate), block.of(cells));
        for (lane, (&slot, record)) in block.slots.iter().zip(records.chunks_exact(words + 1)).enumerate() {
            block.fetch_ahead(lane, cells, 1);
            let (entry, cell) = (first + block.first + lane, &mut cells[slot as usize]);
            let (old, tag, mask) = (olds[lane], generator.sign_tag(record), masks[lane] & after(gate));
            let value = cos * old + signed(sin, tag) * f64::from_bits(record[words]);
            let joins = (cell.mask & LISTED == 0) & (value.abs() * *largest_sine > rules.min_coefficient);
            joining.add_if(joins, slot, mask);
            answered.kept[entry] = u8::from((cell.mask & ASKING == 0) | generator.is_first_of_pair(record));
            (answered.replies[entry], answered.tags[entry]) = (old, tag);
            *cell = Cell { value, mask: mask | cell.mask & LISTED | only_if(joins, LISTED) };
            set_bit(awake, slot);
        }
        joining.move_to(&mut operator.listed_slots, &mut operator.listed_masks)?;
    }
    Ok(())
}
