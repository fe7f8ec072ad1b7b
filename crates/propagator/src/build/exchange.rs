//! The passes of a stage, which bring terms to the ranks of their classes and carry the mail about zeros.
//!
//! A lane has the number of its notices, the answers that its sender owes, the notices, and then rows, each after three
//! bytes of its tag.
//!
//! A large rank runs *ahead*: it sweeps its next pass before it reads the last, so that it seldom waits for a rank that was slow
//! for a moment. All ranks then answer the questions of a pass in the pass after next.

use std::ops::Range;

use hashferry_core::engine::{number_bytes, put_number, take_number};
use hashferry_core::{Budget, Buffer, Error, Plain, PostOptions, Result, World, engine, prefetch};
use hashferry_packed::bits::{load, low_bits};
use multiversion::multiversion;

use super::arrivals::Arrivals;
use super::lens::Seen;
use super::mail::Mail;
use super::notice::{Notice, Packing};
use super::row;
use super::sweep::{Departure, Rules, Sweep};
use super::terms::Terms;
use crate::limits::{BATCH, is_lean, pass_row_bytes, prompt_lane_bytes};
use crate::links::Links;

/// All that passes change.
pub struct Cargo<'a> {
    pub terms: &'a mut Terms,
    pub mail: &'a mut Mail,
    pub links: &'a mut Links,
    pub arrivals: &'a mut Arrivals,
    pub packing: Packing,
}

pub struct Exchange {
    pub sweep: Sweep,
    /// For each rank: the bytes of its lane, and then where the next of them go.
    cursors: Buffer<u32>,
    /// For each rank: its notices, and then where its next answer lies among those below.
    counts: Buffer<u32>,
    answers: Buffer<u8>,
}

/// A rank runs ahead if it has so many terms for each byte of a pass. Two more passes are then a fortieth of its memory.
const TERMS_PER_BYTE_AHEAD: usize = 2;

/// What a pass is to carry.
struct Load {
    notices: Range<usize>,
    has_more: bool,
    /// So many of the first [askers](Mail::askers) get their answers, and so many of this rank's questions do.
    askers: usize,
    awaited: usize,
    /// The next pass is swept before this one is read.
    is_left_unread: bool,
    /// Some ranks may do that, and others not.
    may_be_overtaken: bool,
}

/// A pass that has left, and is yet to be read.
#[derive(Clone, Copy)]
struct Sent {
    awaited: usize,
    questions: usize,
    lands_in_notices: bool,
}

/// What all ranks know once they have read a pass.
struct Outcome {
    goes_on: bool,
    /// The most terms of any rank.
    most_terms: usize,
}

/// The answers that a pass brings, rank by rank, and where each rank's end.
struct Awaited<'a> {
    ends: &'a [u32],
    bytes: &'a mut [u8],
    arrived_bytes: usize,
}

impl<'a> Awaited<'a> {
    /// Makes room for an answer from the rank of each question.
    fn new(asked: &[u32], packing: Packing, ends: &'a mut [u32], bytes: &'a mut Buffer<u8>) -> Result<Self> {
        ends.fill(0);
        asked.iter().for_each(|&rank| ends[rank as usize] += packing.visit_bytes as u32);
        (1..ends.len()).for_each(|rank| ends[rank] += ends[rank - 1]);
        bytes.set_len(asked.len() * packing.visit_bytes)?;
        Ok(Self { ends, bytes, arrived_bytes: 0 })
    }
}

impl Exchange {
    pub fn new(world: &World) -> Result<Self> {
        let (budget, size): (&Budget, _) = (world.budget(), world.size() as usize);
        let (cursors, counts) = (Buffer::zeroed(budget, size)?, Buffer::zeroed(budget, size)?);
        Ok(Self { sweep: Sweep::new(budget), cursors, counts, answers: Buffer::new(budget) })
    }

    /// Sweeps, if there are rules for that, and sends all notices. A pass takes about so many bytes from each rank.
    pub fn run(
        &mut self,
        world: &mut World,
        cargo: &mut Cargo<'_>,
        mut sweeping: Option<&mut Rules<'_>>,
        pass_bytes: usize,
    ) -> Result<()> {
        let notice_bytes = cargo.packing.most_bytes();
        let most_notices = pass_bytes / notice_bytes + BATCH;
        let (mut seen, mut sent) = (Seen::EMPTY, 0);
        self.cursors.set_len(world.size() as usize)?;
        self.counts.set_len(world.size() as usize)?;
        let (own_terms, mut are_answers_late) = (cargo.terms.len() + cargo.mail.zeros.len(), false);
        // Of the last pass: itself if it is unread, and the questions and askers that must wait for the pass after next.
        let (mut unread, mut late_questions, mut late_askers) = (None::<Sent>, 0, 0);
        loop {
            sent = cargo.mail.unsent.refill(sent, most_notices)?;
            let mut is_swept = true;
            if let Some(rules) = &mut sweeping {
                let unsent = &mut cargo.mail.unsent;
                while !self.sweep.is_done()
                    && self.sweep.leaving_bytes < pass_row_bytes(own_terms, world.size())
                    && self.sweep.leaving_bytes + (unsent.len() - sent) * notice_bytes < pass_bytes
                {
                    self.sweep.advance(cargo.terms, rules, &mut seen, unsent)?;
                }
                is_swept = self.sweep.is_done();
            }
            let end = cargo.mail.unsent.len().min(sent + most_notices);
            let has_more = !is_swept || end < cargo.mail.unsent.len();
            let is_left_unread = are_answers_late && has_more && own_terms >= pass_bytes;
            let askers = cargo.mail.askers.len() - std::mem::take(&mut late_askers);
            let awaited = cargo.mail.asked.len() - late_questions - unread.map_or(0, |unread| unread.awaited);
            let (notices, may_be_overtaken) = (sent..end, are_answers_late);
            let load = Load { notices, has_more, askers, awaited, is_left_unread, may_be_overtaken };
            let pass = self.send(world, cargo, load, own_terms)?;
            sent = if cargo.mail.unsent.is_empty() || is_lean(world.size()) { 0 } else { end };
            late_questions = if are_answers_late { pass.questions } else { 0 };
            if let Some(earlier) = std::mem::replace(&mut unread, is_left_unread.then_some(pass)) {
                self.receive(world, cargo, earlier)?;
            }
            if is_left_unread {
                continue;
            }
            let askers = cargo.mail.askers.len();
            let Outcome { goes_on, most_terms } = self.receive(world, cargo, pass)?;
            if !goes_on {
                break;
            }
            late_askers = if are_answers_late { cargo.mail.askers.len() - askers } else { 0 };
            are_answers_late = world.size() > 1 && most_terms >= TERMS_PER_BYTE_AHEAD * pass_bytes;
        }
        cargo.arrivals.finish(cargo.terms);
        if is_lean(world.size()) {
            [&mut self.cursors, &mut self.counts].into_iter().for_each(Buffer::discard);
            cargo.mail.free_spare();
        }
        cargo.mail.zeros.seal(world)
    }

    /// Sends the rows that the sweep has listed, some of the notices, and the answers that are due.
    fn send(&mut self, world: &mut World, cargo: &mut Cargo<'_>, load: Load, own_terms: usize) -> Result<Sent> {
        let Load { notices, has_more, askers, awaited, is_left_unread, may_be_overtaken } = load;
        measure(self, cargo, &cargo.mail.unsent.notices[notices.clone()], askers);
        let (nearby, is_lean) = (cargo.packing.ranks_of_a_home(), is_lean(world.size()));
        // Late lanes can be fetched only if all ranks have begun the next post, or none has.
        let prompt_bytes = if may_be_overtaken { usize::MAX } else { prompt_lane_bytes(world.size()) };
        let options = PostOptions { has_more, nearby, prompt_bytes, sums: &[], maxima: &[own_terms as u64] };
        let mut post = engine::post_with(world, &mut self.cursors, options)?;
        let asked = cargo.mail.asked.len();
        write_mail(self, cargo.mail, cargo.packing, (notices.clone(), askers), post.frame())?;
        write_rows(self, cargo.terms, post.frame());
        if is_lean {
            self.sweep.departures.discard();
            cargo.mail.owed.trim();
            post.free_when_sent();
        }
        let unsent = &mut cargo.mail.unsent;
        if notices.end == unsent.len() {
            unsent.clear();
        } else if is_lean {
            free_first(&mut unsent.notices, notices.end);
            free_first(&mut unsent.tails, notices.end);
        }
        // The notices' memory is idle until the next sweep or the blocks, and about as large as what arrives.
        let lands_in_notices = unsent.is_empty() && !is_left_unread;
        if lands_in_notices {
            post.land_in(&mut unsent.notices);
        }
        post.begin().map(|()| Sent { awaited, questions: cargo.mail.asked.len() - asked, lands_in_notices })
    }

    /// Reads the oldest pass that is unread.
    fn receive(&mut self, world: &mut World, cargo: &mut Cargo<'_>, pass: Sent) -> Result<Outcome> {
        let mut answers =
            Awaited::new(&cargo.mail.asked[..pass.awaited], cargo.packing, &mut self.counts, &mut self.answers)?;
        let mut delivery = engine::finish_post(world)?;
        delivery.read(|source, lane| read_lane(cargo, &mut answers, source, lane))?;
        let outcome = Outcome { goes_on: delivery.has_more(), most_terms: delivery.maxima()[0] as usize };
        if pass.lands_in_notices {
            delivery.return_room(&mut cargo.mail.unsent.notices);
        }
        if answers.arrived_bytes != answers.bytes.len() {
            return Err(malformed());
        }
        cargo.mail.flush(cargo.packing)?;
        record_answers(self, cargo, pass.awaited)?;
        if is_lean(world.size()) {
            engine::trim_posts(world);
            self.answers.discard();
        }
        Ok(outcome)
    }

    pub fn age(&mut self) {
        self.sweep.departures.age();
        self.answers.age();
    }
}

fn remove_first<T: Plain>(items: &mut Buffer<T>, count: usize) {
    items.copy_within(count.., 0);
    items.truncate(items.len() - count);
}

/// Makes room for what is about to arrive.
fn free_first<T: Plain>(items: &mut Buffer<T>, count: usize) {
    remove_first(items, count.min(items.len()));
    items.trim();
}

#[cold]
pub fn malformed() -> Error {
    Error::Malformed("what arrived for a stage is not what its sender could have sent".into())
}

/// Sets the cursors to the lanes' sizes, and the counts to their notices.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn measure<'a>(exchange: &mut Exchange, cargo: &Cargo<'a>, notices: &[Notice], askers: usize) {
    let (sizes, counts, packing) = (&mut exchange.cursors[..], &mut exchange.counts[..], cargo.packing);
    sizes.fill(0);
    counts.fill(0);
    for departure in exchange.sweep.departures.iter() {
        sizes[departure.goal as usize] += departure.bytes;
    }
    for notice in notices {
        let rank = packing.owner(notice);
        (counts[rank], sizes[rank]) = (counts[rank] + 1, sizes[rank] + packing.bytes(notice) as u32);
    }
    cargo.mail.askers[..askers]
        .iter()
        .for_each(|&[rank, count]| sizes[rank as usize] += count * packing.visit_bytes as u32);
    for (size, count) in sizes.iter_mut().zip(counts) {
        *size += u32::from(*size > 0) * number_bytes(*count as usize) as u32;
        // One more than its notices marks a lane that is not empty.
        *count += u32::from(*size > 0);
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn write_mail(
    exchange: &mut Exchange,
    mail: &mut Mail,
    packing: Packing,
    (notices, askers): (Range<usize>, usize),
    frame: &mut [u8],
) -> Result<()> {
    let cursors = &mut exchange.cursors[..];
    for (cursor, count) in cursors.iter_mut().zip(exchange.counts.iter()).filter(|(_, count)| **count > 0) {
        put_number(*count as usize - 1, |byte| (frame[*cursor as usize], *cursor) = (byte, *cursor + 1));
    }
    let mut owed = &mail.owed[..];
    for &[rank, count] in &mail.askers[..askers] {
        let (cursor, owed) = (&mut cursors[rank as usize], owed.split_off(..count as usize).expect("they add up"));
        let lane = &mut frame[*cursor as usize..][..owed.len() * packing.visit_bytes];
        match packing.visit_bytes {
            3 => lane.as_chunks_mut().0.iter_mut().zip(owed).for_each(|(to, &[a, b, c, ..])| *to = [a, b, c]),
            4 => lane.as_chunks_mut().0.iter_mut().zip(owed).for_each(|(to, &[a, b, c, d, ..])| *to = [a, b, c, d]),
            bytes => lane.chunks_exact_mut(bytes).zip(owed).for_each(|(to, from)| to.copy_from_slice(&from[..bytes])),
        }
        *cursor += lane.len() as u32;
    }
    let answers = mail.owed.len() - owed.len();
    remove_first(&mut mail.owed, answers);
    remove_first(&mut mail.askers, askers);

    let (start, mut count) = (mail.asked.len(), 0);
    let asked = mail.asked.extend_by(notices.len())?;
    let tails = mail.unsent.tails.get(notices.clone()).unwrap_or_default();
    let mut starts = [0; BATCH];
    for (notices, first) in mail.unsent.notices[notices].chunks(BATCH).zip((0..).step_by(BATCH)) {
        for (start, notice) in starts.iter_mut().zip(notices) {
            let rank = packing.owner(notice);
            (*start, asked[count]) = (cursors[rank], rank as u32);
            cursors[rank] = *start + packing.bytes(notice) as u32;
            count += usize::from(notice.asks());
        }
        for ((&start, notice), number) in starts.iter().zip(notices).zip(first..) {
            let tail = tails.get::<usize>(number).copied().unwrap_or(0);
            packing.write(notice, tail, &mut frame[start as usize..][..packing.bytes(notice)]);
        }
    }
    mail.asked.truncate(start + count);
    Ok(())
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn write_rows(exchange: &mut Exchange, terms: &mut Terms, frame: &mut [u8]) {
    let cursors = &mut exchange.cursors[..];
    // A cursor that may just have moved is read only once all earlier stores have their addresses. In a loop that also copied the
    // rows, each would thus wait for the one before.
    for Departure { goal, bytes } in exchange.sweep.departures.iter_mut() {
        let cursor = &mut cursors[*goal as usize];
        *goal = std::mem::replace(cursor, *cursor + *bytes);
    }
    exchange.sweep.see_off(
        terms,
        #[inline(always)]
        |start, row| {
            prefetch(frame, start as usize + 128);
            row::copy(row, &mut frame[start as usize..][..row.len()]);
        },
    );
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn read_lane<'a, 'b>(cargo: &mut Cargo<'a>, answers: &mut Awaited<'b>, source: u32, mut lane: &[u8]) -> Result<()> {
    let notices = take_number(&mut lane).ok_or_else(malformed)?;
    let start = source.checked_sub(1).map_or(0, |earlier| answers.ends[earlier as usize]);
    let own = &mut answers.bytes[start as usize..answers.ends[source as usize] as usize];
    own.copy_from_slice(lane.split_off(..own.len()).ok_or_else(malformed)?);
    answers.arrived_bytes += own.len();
    cargo.mail.receive(source, cargo.packing, notices, &mut lane)?;
    cargo.arrivals.receive(cargo.terms, lane)
}

/// Gives the links the answers to the first questions, in the order in which those were asked.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn record_answers<'a>(exchange: &mut Exchange, cargo: &mut Cargo<'a>, count: usize) -> Result<()> {
    let (starts, bytes, visit_bytes) = (&mut exchange.counts[..], &exchange.answers[..], cargo.packing.visit_bytes);
    starts.rotate_right(1);
    starts[0] = 0;
    let answers = cargo.mail.asked[..count].iter().map(
        #[inline(always)]
        |&rank| {
            let start = starts[rank as usize];
            starts[rank as usize] = start + visit_bytes as u32;
            load(bytes, start as usize) & low_bits(8 * visit_bytes as u32)
        },
    );
    cargo.links.push_answers(answers, cargo.packing.visit_bits)?;
    remove_first(&mut cargo.mail.asked, count);
    Ok(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::super::arrivals::Piling;
    use super::super::fingerprint::Width;
    use super::super::row::{Form, TAG_BYTES};
    use super::*;

    /// The rows that a lane brings, if it is accepted.
    fn read(lane: &[u8], words: usize, answer_bytes: usize) -> Result<usize> {
        let (budget, world) = (Budget::unlimited(), hashferry_core::local::worlds(1, Default::default())?.remove(0));
        let (terms, arrivals) = (&mut Terms::new(&budget, words, Form::VISIT), &mut Arrivals::new(&budget));
        let (mail, links, packing) =
            (&mut Mail::new(&world, Width::Wide)?, &mut Links::new(&world), Packing::new(3, 1 << 20, Width::Wide));
        arrivals.start(terms, Piling::new(10_000 << (2 * words), words < 4))?;
        let mut answers = Awaited { ends: &[answer_bytes as u32], bytes: &mut vec![0; answer_bytes], arrived_bytes: 0 };
        read_lane(&mut Cargo { terms, mail, links, arrivals, packing }, &mut answers, 0, lane)?;
        mail.flush(packing)?;
        arrivals.finish(terms);
        terms.each_batch(5, |_| true, |_, _| Ok(())).map(|()| terms.len())
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2000, ..Default::default() })]

        #[test]
        fn a_lane_is_read_whole_or_refused(
            words in prop_oneof![1..5usize, Just(12)],
            (answers, notices) in (0..3usize, 0..4u8),
            keys in vec((any::<u64>(), 0..64u32), 0..6),
            damage in vec(any::<(usize, u8)>(), 1..4),
        ) {
            let packing = Packing::new(3, 1 << 20, Width::Wide);
            let (answer_bytes, mut lane) = (answers * packing.visit_bytes, vec![notices]);
            lane.extend((0..answer_bytes + usize::from(notices) * packing.most_bytes()).map(|byte| (37 * byte) as u8 | 1));
            let key_packing = Terms::new(&Budget::unlimited(), words, Form::VISIT).keys;
            for &(bits, shift) in &keys {
                let mut packed = vec![0; key_packing.most_bytes()];
                let length = key_packing.pack(&vec![bits >> shift; words], &mut packed);
                lane.extend(&bits.to_le_bytes()[..TAG_BYTES]);
                lane.extend(std::iter::repeat_n(&1, Form::VISIT.head_bytes()).chain(&packed[..length]));
            }
            prop_assert_eq!(read(&lane, words, answer_bytes).unwrap(), keys.len());
            prop_assert!(matches!(read(&lane[..lane.len() - 1], words, answer_bytes), Err(Error::Malformed(_))));
            let length = lane.len();
            damage.iter().for_each(|&(at, byte)| lane[at % length] = byte);
            prop_assert!(matches!(read(&lane, words, answer_bytes), Ok(_) | Err(Error::Malformed(_))));
        }
    }
}
