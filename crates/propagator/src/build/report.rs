//! Takes a block's results out: new values into the rows, pairs and links into the record, and notices about zeros.

use std::hint::select_unpredictable;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::forest::Forest;
use multiversion::multiversion;

use super::arrivals::Arrival;
use super::block::{Block, NONE};
use super::fingerprint::tail_of_key;
use super::gates::Gates;
use super::lens::Numbers;
use super::losses::Losses;
use super::mail::Unsent;
use super::notice::{Filing, Notice};
use super::row::{self, SETTLED};
use super::terms::Terms;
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

/// Where a stage's blocks go.
pub struct Sink<'a> {
    pub terms: &'a mut Terms,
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
    /// Some of a block's terms.
    listed: Buffer<u32>,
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
        (block, arrivals): (&mut Block, &[Arrival]),
        gates: &Gates<'_>,
        algebra: &mut dyn Algebra,
        sink: &mut Sink<'_>,
    ) -> Result<()> {
        if block.pairs.is_empty() { Ok(()) } else { report(self, block, arrivals, gates, algebra, sink) }
    }

    pub fn age(&mut self) {
        self.earlier.age();
        self.listed.age();
        self.worths.age();
    }

    /// Lists some of a block's terms.
    #[inline(always)]
    fn list(&mut self, terms: std::ops::Range<usize>, is_wanted: impl Fn(usize) -> bool) -> Result<()> {
        self.listed.set_len(terms.len())?;
        let (listed, mut count) = (&mut self.listed[..], 0);
        for term in terms {
            listed[count] = term as u32;
            count += usize::from(is_wanted(term));
        }
        self.listed.truncate(count);
        Ok(())
    }
}

/// Gives each term that was paired the cosines that it is still due.
#[inline(always)]
fn settle(block: &mut Block, gates: &Gates<'_>) {
    let (cells, cosines) = (&mut block.cells[..], gates.cosines.lookup());
    for term in block.visits.iter().map(|&term| term as usize) {
        let [factor] = cosines(cells[term].mask);
        cells[term].value = gates.threshold.rounded(cells[term].value * factor);
        if gates.has_first_orders {
            block.first_orders[term] = gates.threshold.rounded_first_order(block.first_orders[term].times(factor));
        }
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn report<'a, 'b>(
    reporter: &mut Reporter,
    block: &mut Block,
    arrivals: &[Arrival],
    gates: &Gates<'a>,
    algebra: &mut dyn Algebra,
    sink: &mut Sink<'b>,
) -> Result<()> {
    settle(block, gates);
    let (cells, keys, first_orders, words) = (&block.cells[..], &block.keys[..], &block.first_orders[..], block.words);
    let (first, has_first_orders) = (sink.record.visits() + sink.visits, gates.has_first_orders);
    let ids = sink.ids;
    let id = |term: usize| u64::from(sink.keeping != Keeping::Values) * ids.own(first + u64::from(cells[term].visit));
    let numbers = |term: usize| Numbers {
        value: cells[term].value,
        first_order: first_orders.get(term).copied().unwrap_or_default(),
    };

    reporter.earlier.clear();
    reporter.earlier.resize(block.visits.len(), 0)?;
    reporter.list(0..arrivals.len(), |term| cells[term].visit != NONE)?;
    let earlier = &mut reporter.earlier[..];
    for term in reporter.listed.iter().map(|&term| term as usize) {
        let row = sink.terms.row_mut(arrivals[term].place());
        earlier[cells[term].visit as usize] = row::visit(row);
        row::set(row, cells[term].value, id(term) | SETTLED);
        if has_first_orders {
            row::set_first_order(row, first_orders[term]);
        }
    }

    let made = arrivals.len()..cells.len();
    reporter.list(made.clone(), |term| (sink.keeping == Keeping::Rows) | !numbers(term).is_zero(has_first_orders))?;
    for term in reporter.listed.iter().map(|&term| term as usize) {
        sink.terms.push(&keys[term * words..][..words], cells[term].value, numbers(term).first_order, id(term))?;
    }
    if sink.keeping == Keeping::Files {
        reporter.worths.set_len(made.len())?;
        if reporter.listed.len() < made.len() {
            algebra.worth(&keys[made.start * words..], &mut reporter.worths)?;
        }
        let (notices, tails) = sink.notices.extend_by(made.len())?;
        // A cell has no room for its tail.
        for (tail, key) in tails.iter_mut().zip(keys[made.start * words..].chunks_exact(words)) {
            *tail = tail_of_key(gates.maps, key);
        }
        for ((notice, term), &worth) in notices.iter_mut().zip(made.clone()).zip(reporter.worths.iter()) {
            let filing =
                select_unpredictable(numbers(term).is_zero(has_first_orders), Filing::new(id(term), worth != 0.0).0, 0);
            *notice = Notice::new(cells[term].print(), true, Filing(filing));
        }
    }

    let visits = &block.visits[..];
    if sink.keeping == Keeping::Values || gates.threshold.counts_leaks {
        sink.losses += block.losses.total(cells, visits, gates);
    }
    if sink.keeping == Keeping::Values {
        sink.record.largest_block = sink.record.largest_block.max(visits.len() + block.pairs.len());
    } else {
        let key_of = |visit: usize| &keys[visits[visit] as usize * words..][..words];
        sink.record.push_block(visits.len(), &block.pairs, &mut reporter.forest, key_of)?;
        sink.record.links.push_block(&reporter.earlier, if sink.keeping == Keeping::Files { made.len() } else { 0 })?;
    }
    (sink.visits, sink.pairs) = (sink.visits + visits.len() as u64, sink.pairs + block.pairs.len() as u64);
    Ok(())
}
