//! Takes a block's results out: new values into the rows, pairs and links into the record, and notices about zeros.

use std::hint::select_unpredictable;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::forest::Forest;

use super::block::{Block, NONE};
use super::fingerprint::tail;
use super::gates::Gates;
use super::lens::Numbers;
use super::losses::Losses;
use super::mail::Unsent;
use super::notice::{Filing, Notice};
use super::row;
use super::terms::{NewTerm, Terms};
use super::undo::UndoLog;
use crate::Algebra;
use crate::record::{Ids, Record};

/// What is done about the terms that a block makes, and about their visits.
#[derive(Clone, Copy, PartialEq)]
pub enum Keeping {
    /// Nothing is recorded, and a term that is 0 is dropped.
    Values,
    /// Every term has a row, so one that a block makes is new.
    Rows,
    /// Terms that are 0 are filed, so one that a block makes is asked about.
    Files,
}

/// What becomes of the memory that a block no longer needs, before its pairs are packed, which takes as much again.
#[derive(Clone, Copy, PartialEq)]
pub enum Leftover {
    Kept,
    Freed,
}

/// Where a stage's blocks go.
pub struct Sink<'a> {
    pub terms: &'a mut Terms,
    pub undo_log: &'a mut UndoLog,
    pub record: &'a mut Record,
    pub notices: &'a mut Unsent,
    pub ids: Ids,
    pub keeping: Keeping,
    /// In this stage so far.
    pub visits: u64,
    pub pairs: u64,
    pub losses: Losses,
}

pub struct Reporter {
    /// For each of a block's visits.
    earlier: Buffer<u64>,
    /// Some of a block's active terms, each with its number among the arrivals if it has one.
    listed: Buffer<[u32; 2]>,
    worths: Buffer<f64>,
    forest: Forest,
}

impl Reporter {
    pub fn new(budget: &Budget) -> Self {
        let (earlier, listed) = (Buffer::new(budget), Buffer::new(budget));
        Self { earlier, listed, worths: Buffer::new(budget), forest: Forest::new(budget) }
    }

    pub fn report(
        &mut self,
        block: &mut Block,
        gates: &Gates<'_>,
        algebra: &mut dyn Algebra,
        sink: &mut Sink<'_>,
        leftover: Leftover,
    ) -> Result<()> {
        if block.pair_count == 0 { Ok(()) } else { report(self, block, gates, algebra, sink, leftover) }
    }

    pub fn age(&mut self) {
        self.earlier.age();
        self.listed.age();
        self.worths.age();
    }

    #[inline(always)]
    fn list(&mut self, all: impl ExactSizeIterator<Item = [u32; 2]>, is_wanted: impl Fn(u32) -> bool) -> Result<()> {
        let (start, mut count) = (self.listed.len(), 0);
        let listed = self.listed.extend_by(all.len())?;
        for one in all {
            listed[count] = one;
            count += usize::from(is_wanted(one[0]));
        }
        self.listed.truncate(start + count);
        Ok(())
    }
}

/// Gives a block's active terms their numbers, and the ids of their visits.
#[inline(always)]
fn results<'a>(
    block: &'a Block,
    sink: &Sink<'_>,
) -> (impl Fn(u32) -> Numbers + use<'a>, impl Fn(u32) -> u64 + use<'a>) {
    let (values, first_orders) = (&block.values[..], &block.first_orders[..]);
    let (visits, first, ids) = (&block.visits[..values.len()], sink.record.visits() + sink.visits, sink.ids);
    (
        #[inline(always)]
        |term| Numbers {
            value: values[term as usize],
            first_order: first_orders.get(term as usize).copied().unwrap_or_default(),
        },
        #[inline(always)]
        move |term| ids.own(first + u64::from(visits[term as usize])),
    )
}

vectorized! {
    /// Writes the active terms that arrived back to their rows, and notes the visits that those had.
    fn settle<'a>(reporter: &mut Reporter, block: &Block, sink: &mut Sink<'a>) -> Result<()> {
        let ((numbers, id), arrivals, sleepers) = (results(block, sink), &block.arrivals[..], block.woken.len() as u32);
        reporter.listed.clear();
        reporter.list(block.woken.iter().zip(0..sleepers).map(|(&term, sleeper)| [term, sleeper]), |term| term != NONE)?;
        reporter.list((sleepers..arrivals.len() as u32).map(|arrival| [arrival - sleepers, arrival]), |_| true)?;
        let rows = || reporter.listed.iter().map(|&[term, arrival]| (term, arrivals[arrival as usize].place()));
        sink.undo_log.note(sink.terms, rows().map(|(_, place)| place))?;
        let (form, bytes) = (sink.terms.form(), &mut sink.terms.sheets.bytes[..]);
        if form.head_bytes() == row::VALUE_BYTES {
            rows().for_each(|(term, place)| row::set_value(bytes, place, numbers(term).value));
            return Ok(());
        }
        // The last one takes the writes for the terms that no pair has named.
        reporter.earlier.clear();
        reporter.earlier.resize(block.visited.len() + 1, 0)?;
        let (earlier, visits) = (&mut reporter.earlier[..], &block.visits[..block.values.len()]);
        for (term, place) in rows() {
            let (visit, latest) = (visits[term as usize], row::visit(bytes, place, form));
            earlier[(visit as usize).min(earlier.len() - 1)] = latest;
            numbers(term).write(bytes, place, form, select_unpredictable(visit == NONE, latest, id(term)));
        }
        reporter.earlier.truncate(block.visited.len());
        Ok(())
    }
}

vectorized! {
    /// Gives rows to the terms that were made.
    fn add_made<'a, 'b>(reporter: &mut Reporter, block: &Block, gates: &Gates<'a>, sink: &mut Sink<'b>) -> Result<()> {
        let ((numbers, id), keys, words) = (results(block, sink), &block.keys[..], block.words);
        // Where zeros may ask, the next sweep tells which of them must stay.
        let keeps_zeros = sink.keeping == Keeping::Rows || gates.threshold.lets_zeros_ask();
        let has_first_orders = sink.terms.has_first_orders();
        reporter.listed.clear();
        reporter.list(block.made.iter().map(|&term| [term, NONE]), |term| keeps_zeros | !numbers(term).is_zero(has_first_orders))?;
        sink.terms.extend(reporter.listed.iter().map(#[inline(always)] |&[term, _]| {
            NewTerm { key: &keys[term as usize * words..][..words], numbers: numbers(term), visit: id(term) }
        }))
    }
}

vectorized! {
    /// Asks about each of them, and files those that are 0.
    fn give_notice<'a, 'b>(
        worths: &mut Buffer<f64>,
        block: &Block,
        gates: &Gates<'a>,
        algebra: &mut dyn Algebra,
        sink: &mut Sink<'b>,
    ) -> Result<()> {
        let ((numbers, id), keys, words) = (results(block, sink), &block.keys[..], block.words);
        let (made, print) = (&block.made[..], block.index.prints(block.woken.len()));
        let (first, is_zero) = (block.arrivals.len() - block.woken.len(), |term| numbers(term).is_zero(gates.has_first_orders));
        worths.set_len(block.values.len() - first)?;
        if made.iter().any(|&term| is_zero(term)) {
            algebra.worth(&keys[first * words..], worths)?;
        }
        let ((notices, tails), worths) = (sink.notices.extend_by(made.len())?, &worths[..]);
        for (own, &term) in tails.iter_mut().zip(made) {
            *own = tail(&keys[term as usize * words..][..words]);
        }
        for (notice, &term) in notices.iter_mut().zip(made) {
            let filing = Filing::new(id(term), worths[term as usize - first] != 0.0);
            *notice = Notice::new(print(term as usize), true, Filing(select_unpredictable(is_zero(term), filing.0, 0)));
        }
        sink.notices.shelve_excess()
    }
}

vectorized! {
    fn report<'a, 'b>(
        reporter: &mut Reporter,
        block: &mut Block,
        gates: &Gates<'a>,
        algebra: &mut dyn Algebra,
        sink: &mut Sink<'b>,
        leftover: Leftover,
    ) -> Result<()> {
        if leftover == Leftover::Freed {
            block.free_search();
        }
        let threshold = gates.threshold;
        block.values.iter_mut().for_each(|value| *value = threshold.rounded(*value));
        block.first_orders.iter_mut().for_each(|first_order| *first_order = threshold.rounded_first_order(*first_order));
        settle(reporter, block, sink)?;
        add_made(reporter, block, gates, sink)?;
        if leftover == Leftover::Freed {
            reporter.listed.release();
        }
        sink.losses += block.losses;
        sink.pairs += block.pair_count as u64;
        if sink.keeping == Keeping::Values {
            sink.record.largest_block = sink.record.largest_block.max(block.terms());
            sink.visits += block.values.len() as u64;
            return Ok(());
        }
        if sink.keeping == Keeping::Files {
            give_notice(&mut reporter.worths, block, gates, algebra, sink)?;
        }
        if leftover == Leftover::Freed {
            block.free_all_but_pairs();
            reporter.worths.release();
        }
        let (visits, keys, words) = (&block.visited[..], &block.keys[..], block.words);
        let key_of = |visit: usize| &keys[visits[visit] as usize * words..][..words];
        sink.record.push_block(visits.len(), &block.pairs, &mut reporter.forest, key_of)?;
        sink.record.push_links(&reporter.earlier, if sink.keeping == Keeping::Files { block.made.len() } else { 0 })?;
        sink.visits += visits.len() as u64;
        Ok(())
    }
}
