//! Takes a few whole classes through a stage's gates, in the cache, and finds their pairs.
//!
//! A term that is large enough to ask is *active*, and so is one that a pair has named. Those lie in columns, which vectors
//! [scan](super::scan) at each gate. Any other is a *sleeper*. It costs nothing until a pair names it, and only then gets the
//! cosines that it is due.

use std::hint::select_unpredictable;

use hashferry_core::engine::require;
use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::forest::Pair;
use hashferry_packed::key;

use super::arrivals::Arrival;
use super::cap::new_terms;
use super::draws::Draws;
use super::fingerprint::{Fingerprint, MASK};
use super::first_order::FirstOrder;
use super::gates::Gates;
use super::index::{Index, Search};
use super::losses::{Losses, loss};
use super::mapper::{Columns, Mapper};
use super::row;
use super::scan::{LANES, Scan, Sums};
use super::terms::Terms;
use crate::Algebra;
use crate::limits::BATCH;
use crate::window::{after, before};

pub const NONE: u32 = u32::MAX;

pub struct Block {
    pub words: usize,
    /// The sleepers, and then the terms that were active from the start.
    pub arrivals: Buffer<Arrival>,
    /// For each sleeper: the gates that act on it, and the active term that it has become, if any.
    sleeping_masks: Buffer<u64>,
    pub woken: Buffer<u32>,
    /// The sleepers, and then the active terms.
    pub index: Index,
    /// For each active term. A mask has the gates that act on it, less one that has just paired it.
    pub values: Buffer<f64>,
    masks: Buffer<u64>,
    pub keys: Buffer<u64>,
    pub classes: Buffer<u32>,
    /// One for each too, or none.
    pub first_orders: Buffer<FirstOrder>,
    /// With those: the most that each term would hand on at one gate.
    handed: Buffer<f64>,
    /// The gates that act on any of them.
    acting: u64,
    /// Those of them that did not arrive.
    pub made: Buffer<u32>,
    pub pair_count: usize,
    /// Under a [cap](super::cap), gates and what they have added to its count.
    pub new_terms: Vec<(usize, u64)>,
    pub losses: Losses,
    /// Only if it is recorded: each active term's visit or `NONE`, each visit's term, and the pairs. Visits are numbered as
    /// pairs first name them.
    pub visits: Buffer<u32>,
    pub visited: Buffer<u32>,
    pub pairs: Buffer<Pair>,
    /// The terms that ask at one gate. Of the few that are at work: themselves, their partners, and those that join.
    all_askers: Buffer<u32>,
    askers: Buffer<u32>,
    partners: Buffer<u32>,
    joining: Buffer<[u32; 2]>,
    /// What the algebra is asked about, and what it answers.
    shown_keys: Buffer<u64>,
    verdicts: Vec<bool>,
}

/// What a block is expected to grow to, and the most that it may.
#[derive(Clone, Copy)]
pub struct Room {
    pub expected_terms: usize,
    pub most_terms: usize,
    pub most_pairs: usize,
}

impl Block {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let [woken, classes, made, visits, visited, all_askers, askers, partners] =
            [(); 8].map(|()| Buffer::new(budget));
        let [sleeping_masks, masks, keys, shown_keys] = [(); 4].map(|()| Buffer::new(budget));
        Self {
            words,
            arrivals: Buffer::new(budget),
            sleeping_masks,
            woken,
            index: Index::new(budget),
            values: Buffer::new(budget),
            masks,
            keys,
            classes,
            first_orders: Buffer::new(budget),
            handed: Buffer::new(budget),
            acting: 0,
            made,
            pair_count: 0,
            new_terms: Vec::new(),
            losses: Losses::default(),
            visits,
            visited,
            pairs: Buffer::new(budget),
            all_askers,
            askers,
            partners,
            joining: Buffer::new(budget),
            shown_keys,
            verdicts: Vec::new(),
        }
    }

    /// Runs some terms. Returns false if they or their pairs outgrow the room.
    pub fn run(
        &mut self,
        (terms, arrivals, mapper): (&Terms, &[Arrival], &mut Mapper),
        gates: &Gates<'_>,
        algebra: &mut dyn Algebra,
        room: Room,
    ) -> Result<bool> {
        if arrivals.len() > room.most_terms {
            return Ok(false);
        }
        load(self, terms, arrivals, gates, mapper)?;
        self.index.make_room(room.expected_terms.min(room.most_terms).saturating_sub(arrivals.len()))?;
        let earlier = gates.draws.map(|draws| (draws, draws.lock().sample.clone()));
        let fits = pass_gates(self, terms, gates, algebra, room)?;
        earlier.filter(|_| !fits).into_iter().for_each(|(draws, sample)| draws.lock().sample = sample);
        Ok(fits)
    }

    pub fn terms(&self) -> usize {
        self.arrivals.len() + self.made.len()
    }

    /// About the terms that it has memory for.
    pub fn capacity(&self) -> usize {
        self.arrivals.charged_bytes() as usize / size_of::<Arrival>()
            + self.made.charged_bytes() as usize / size_of::<u32>()
    }

    /// Frees what only the gates need, before its results take their memory.
    pub fn free_search(&mut self) {
        [&mut self.classes, &mut self.all_askers].into_iter().for_each(Buffer::release);
        [&mut self.sleeping_masks, &mut self.masks].into_iter().for_each(Buffer::release);
        self.handed.release();
        self.index.release_slots();
    }

    /// After that, keeps only what the record takes: the pairs, the terms of their visits, and the keys.
    pub fn free_all_but_pairs(&mut self) {
        [&mut self.woken, &mut self.visits].into_iter().for_each(Buffer::release);
        self.index.release();
        self.values.release();
        self.first_orders.release();
    }

    pub fn age(&mut self) {
        let Self { woken, classes, made, visits, visited, all_askers, sleeping_masks, masks, keys, .. } = self;
        [woken, classes, made, visits, visited, all_askers].into_iter().for_each(Buffer::age);
        [sleeping_masks, masks, keys].into_iter().for_each(Buffer::age);
        self.arrivals.age();
        self.index.age();
        self.values.age();
        self.first_orders.age();
        self.handed.age();
        self.pairs.age();
    }

    /// Finishes one gate, and lists the askers of another.
    #[inline(always)]
    fn scan(&mut self, last: Option<usize>, next: Option<usize>, gates: &Gates<'_>) -> Result<()> {
        let (terms, bit) = (self.values.len(), |gate: Option<usize>| gate.map_or(0, |gate| 1u64 << gate));
        let (sin, cos) = last.map_or((0.0, 1.0), |gate| gates.rotations.turns[gate]);
        let (sines, least) = (next.map(|gate| gates.sines[gate]).unwrap_or_default(), gates.threshold.bar());
        let (sine, bar) = sines.for_values(least);
        let sums = match gates.threshold {
            threshold if threshold.counts_leaks => Sums::Both,
            threshold if threshold.counts_squares => Sums::Squares,
            _ => Sums::None,
        };
        let scan =
            Scan { scaling: bit(last), cos, sums, per_unit: gates.threshold.per_unit, asking: bit(next), sine, bar };
        let whole = terms.next_multiple_of(LANES);
        self.values.extend_from_slice(&[0.0; LANES])?;
        self.masks.extend_from_slice(&[0; LANES])?;
        self.all_askers.set_len(whole)?;
        let (values, masks, askers) = (&mut self.values[..whole], &self.masks[..whole], &mut self.all_askers[..]);
        let (mut count, unpaired) = scan.run(values, masks, askers);
        self.losses += Losses { squares: unpaired.squares * (sin * sin), leaks: unpaired.leaks * sin.abs() };
        if gates.has_first_orders {
            self.handed.set_len(whole)?;
            let terms = self.first_orders.iter_mut().zip(values.iter().zip(masks));
            for (handed, (first_order, (value, mask))) in self.handed.iter_mut().zip(terms) {
                *first_order = first_order.times(if mask & scan.scaling == 0 { 1.0 } else { cos });
                *handed = sines.most_handed(*value, *first_order);
            }
            (count, _) = Scan { scaling: 0, sums: Sums::None, sine: 1.0, ..scan }.run(&mut self.handed, masks, askers);
        }
        self.values.truncate(terms);
        self.masks.truncate(terms);
        self.all_askers.truncate(count);
        Ok(())
    }

    /// Sets some askers to work. Any but the first few of a gate may have been paired by then, and are left out.
    #[inline(always)]
    fn take_askers(&mut self, range: std::ops::Range<usize>, gate: usize) -> Result<()> {
        self.askers.clear();
        self.askers.extend_from_slice(&self.all_askers[range.clone()])?;
        if range.start > 0 {
            let masks = &self.masks[..];
            retain(&mut self.askers, |_, asker| masks[asker] >> gate & 1 != 0);
        }
        Ok(())
    }

    /// Where zeros may ask, leaves out those that are not heavy. Their partners can ask for them.
    #[inline(never)]
    fn silence_light_zeros(&mut self, algebra: &mut dyn Algebra) -> Result<()> {
        let (words, is_zero) = (self.words, |asker: usize| self.values[asker] == 0.0);
        self.shown_keys.clear();
        for asker in self.askers.iter().map(|&asker| asker as usize).filter(|&asker| is_zero(asker)) {
            self.shown_keys.extend_from_slice(&self.keys[asker * words..][..words])?;
        }
        let verdicts = &mut self.verdicts[..self.shown_keys.len() / words];
        if !verdicts.is_empty() {
            algebra.may_rest(&self.shown_keys, verdicts)?;
        }
        let mut are_light = verdicts.iter();
        retain(&mut self.askers, |_, asker| !is_zero(asker) || are_light.next() == Some(&false));
        Ok(())
    }

    /// Leaves only the askers whose partners the algebra keeps. It is not shown the bits of a block of gates.
    #[inline(always)]
    fn consult(&mut self, shift: &[u64], unseen: &[(usize, u64)], algebra: &mut dyn Algebra) -> Result<()> {
        self.shown_keys.set_len(self.askers.len() * self.words)?;
        gather::<true>(&self.keys, self.askers.iter().copied(), shift, &mut self.shown_keys);
        let verdicts = &mut self.verdicts[..self.askers.len()];
        for &(word, bits) in unseen {
            self.shown_keys.chunks_exact_mut(self.words).for_each(|key| key[word] &= !bits);
        }
        match unseen {
            [] => algebra.keep(&self.shown_keys, verdicts)?,
            _ => algebra.keep_in_block(&self.shown_keys, verdicts)?,
        }
        retain(&mut self.askers, |place, _| verdicts[place]);
        Ok(())
    }

    /// Finds or makes the partner of each asker, and keeps each pair once.
    #[inline(always)]
    fn find_partners(
        &mut self,
        gate: usize,
        terms: &Terms,
        gates: &Gates<'_>,
        algebra: &mut dyn Algebra,
    ) -> Result<()> {
        self.partners.set_len(self.askers.len())?;
        self.joining.set_len(self.askers.len())?;
        let joined = self.index.find_partners(Search {
            askers: &self.askers,
            shift: Fingerprint::of(gates.images[gate]),
            sleepers: self.woken.len(),
            partners: &mut self.partners,
            joining: &mut self.joining,
        })?;
        self.joining.truncate(joined);
        if joined > 0 {
            self.activate(gate, gates)?;
            self.wake(gate, terms, gates, algebra)?;
        }
        let (masks, askers, mut count) = (&mut self.masks[..], &mut self.askers[..], 0);
        let partners = &mut self.partners[..askers.len()];
        for place in 0..askers.len() {
            let (asker, partner) = (askers[place], partners[place]);
            (askers[count], partners[count]) = (asker, partner);
            count += (masks[asker as usize] >> gate & 1) as usize;
            masks[asker as usize] &= !(1 << gate);
            masks[partner as usize] &= !(1 << gate);
        }
        self.askers.truncate(count);
        self.pair_count += count;
        Ok(())
    }

    /// Gives those that join their places in the columns, as terms that are 0.
    #[inline(always)]
    fn activate(&mut self, gate: usize, gates: &Gates<'_>) -> Result<()> {
        let (old, words, joining) = (self.values.len(), self.words, &self.joining[..]);
        let (new, moved, mut acting) = (old + joining.len(), gates.images[gate][MASK], self.acting);
        self.values.set_len(new)?;
        self.masks.set_len(new)?;
        self.classes.set_len(new)?;
        self.visits.set_len(new)?;
        self.keys.set_len(new * words)?;
        let (values, masks) = (&mut self.values[..new], &mut self.masks[..new]);
        let (classes, visits) = (&mut self.classes[..new], &mut self.visits[..new]);
        for (term, &[asker, _]) in (old..new).zip(joining) {
            (masks[term], classes[term]) = (masks[asker as usize] ^ moved, classes[asker as usize]);
            (values[term], visits[term], acting) = (0.0, NONE, acting | masks[term]);
        }
        self.acting = acting;
        let (old_keys, new_keys) = self.keys.split_at_mut(old * words);
        gather::<true>(old_keys, joining.iter().map(|&[asker, _]| asker), gates.shift(gate), new_keys);
        if gates.has_first_orders { self.first_orders.resize(new, FirstOrder::default()) } else { Ok(()) }
    }

    /// Of those, lists the ones that were made, and gives the sleepers their numbers.
    #[inline(always)]
    fn wake(&mut self, gate: usize, terms: &Terms, gates: &Gates<'_>, algebra: &mut dyn Algebra) -> Result<()> {
        let (values, woken, joining) = (&mut self.values[..], &mut self.woken[..], &mut self.joining[..]);
        let (first, made_before, mut count) = (values.len() - joining.len(), self.made.len(), 0);
        let made = self.made.extend_by(joining.len())?;
        for place in 0..joining.len() {
            let (term, entry) = ((first + place) as u32, joining[place][1]);
            (made[place - count], joining[count]) = (term, [term, entry]);
            count += usize::from((entry as usize) < woken.len());
        }
        self.made.truncate(made_before + joining.len() - count);
        let (bytes, masks, cosines) =
            (&terms.sheets.bytes[..], &self.sleeping_masks[..woken.len()], gates.cosines.lookup());
        let (arrivals, threshold, mut lost) = (&self.arrivals[..woken.len()], gates.threshold, Losses::default());
        let mut drawing = gates.draws.map(Draws::lock);
        for &[term, sleeper] in &joining[..count] {
            let (place, due) = (arrivals[sleeper as usize].place(), masks[sleeper as usize] & before(gate));
            let (value, [factor]) = (row::value(bytes, place), cosines(due));
            (values[term as usize], woken[sleeper as usize]) = (value * factor, term);
            lost.squares += match gates.square_shares.is_set() {
                true => (value * threshold.per_unit).powi(2) * gates.square_shares.of(due),
                false => loss(value, value * factor, threshold.per_unit),
            };
            if threshold.counts_leaks {
                let leak = value.abs() * threshold.per_unit * gates.leak_shares.of(due);
                lost.leaks += leak;
                if let Some(drawing) = &mut drawing {
                    let key = &self.keys[term as usize * self.words..][..self.words];
                    drawing.of_sleeper(gates.rotations, (key, value), (due, leak), algebra)?;
                }
            }
            if gates.has_first_orders {
                self.first_orders[term as usize] = row::first_order(bytes, place, terms.form()).times(factor);
            }
        }
        self.losses += lost;
        Ok(())
    }

    /// Has the algebra find the pairs' signs.
    #[inline(always)]
    fn find_signs(&mut self, shift: &[u64], algebra: &mut dyn Algebra) -> Result<()> {
        let (words, count) = (self.words, self.askers.len());
        self.shown_keys.set_len(count * words)?;
        gather::<false>(&self.keys, self.askers.iter().copied(), shift, &mut self.shown_keys);
        algebra.signs(shift, &self.shown_keys, &mut self.verdicts[..count])?;
        // A rule that is not opposite on a pair would give a wrong value in silence, so each block tries its first.
        if self.pair_count == count {
            let mut partner = [false];
            algebra.signs(shift, &self.keys[self.partners[0] as usize * words..][..words], &mut partner)?;
            require!(
                partner[0] != self.verdicts[0],
                "the sign rule must give opposite answers for key and key ^ shift"
            );
        }
        Ok(())
    }

    #[inline(always)]
    fn rotate(&mut self, gate: usize, gates: &Gates<'_>) {
        let (values, (sin, cos), only_marks) =
            (&mut self.values[..], gates.rotations.turns[gate], gates.threshold.only_marks());
        for ((&asker, &partner), &is_negative) in self.askers.iter().zip(self.partners.iter()).zip(&self.verdicts) {
            let (a, b) = (values[asker as usize], values[partner as usize]);
            let sin = f64::from_bits(sin.to_bits() ^ u64::from(is_negative) << 63);
            [values[asker as usize], values[partner as usize]] = match only_marks {
                true => [(cos * a).max(sin.abs() * b), (cos * b).max(sin.abs() * a)],
                false => [cos * a - sin * b, cos * b + sin * a],
            };
        }
    }

    /// Hands first orders along the pairs, before their values are turned.
    #[inline(never)]
    fn rotate_first_orders(&mut self, gate: usize, gates: &Gates<'_>) {
        let (values, first_orders) = (&self.values[..], &mut self.first_orders[..]);
        let ((sin, cos), raise) = (gates.rotations.turns[gate], gates.rotations.raises[gate]);
        for ((&asker, &partner), &is_negative) in self.askers.iter().zip(self.partners.iter()).zip(&self.verdicts) {
            let ends = [asker as usize, partner as usize];
            let olds = ends.map(|end| first_orders[end]);
            let gains = [0, 1].map(|side| olds[side].times(sin).and(raise.times(values[ends[side]])));
            let sign = if is_negative { -1.0 } else { 1.0 };
            first_orders[ends[0]] = olds[0].times(cos).and(gains[1].times(-sign));
            first_orders[ends[1]] = olds[1].times(cos).and(gains[0].times(sign));
        }
    }

    /// Lists the pairs, and numbers their visits.
    #[inline(always)]
    fn record_pairs(&mut self, gate: usize) -> Result<()> {
        let mut count = self.visited.len();
        self.visited.set_len(self.values.len() + 1)?;
        let (visits, visited) = (&mut self.visits[..], &mut self.visited[..]);
        let found = self.askers.iter().zip(self.partners.iter()).zip(&self.verdicts);
        for (pair, ((&asker, &partner), &is_negative)) in self.pairs.extend_by(self.askers.len())?.iter_mut().zip(found)
        {
            let mut number = |end: u32| {
                let visit = &mut visits[end as usize];
                let is_new = *visit == NONE;
                (visited[count], *visit) = (end, (*visit).min(count as u32));
                count += usize::from(is_new);
                *visit
            };
            let from = select_unpredictable(is_negative, partner, asker);
            *pair = Pair { from: number(from), to: number(from ^ asker ^ partner), gate: gate as u32 };
        }
        self.visited.truncate(count);
        Ok(())
    }
}

/// Keeps the terms of a list that are wanted, by their places there and by themselves.
#[inline(always)]
fn retain(list: &mut Buffer<u32>, mut is_wanted: impl FnMut(usize, usize) -> bool) {
    let (terms, mut count) = (&mut list[..], 0);
    for place in 0..terms.len() {
        let term = terms[place];
        terms[count] = term;
        count += usize::from(is_wanted(place, term as usize));
    }
    list.truncate(count);
}

/// Copies the keys of some terms back to back, and perhaps moves them by a shift.
#[inline(always)]
fn gather<const MOVES: bool>(keys: &[u64], terms: impl Iterator<Item = u32>, shift: &[u64], gathered: &mut [u64]) {
    #[inline(always)]
    fn short<const WORDS: usize>(keys: &[u64], terms: impl Iterator<Item = u32>, shift: &[u64], gathered: &mut [u64]) {
        let (keys, shift) = (keys.as_chunks::<WORDS>().0, *shift.first_chunk::<WORDS>().expect("it is as long"));
        for (own, term) in gathered.as_chunks_mut::<WORDS>().0.iter_mut().zip(terms) {
            let key = keys[term as usize];
            (0..WORDS).for_each(|word| own[word] = key[word] ^ shift[word]);
        }
    }
    let (words, short_shift) = (shift.len(), if MOVES { shift } else { &[0; 4] });
    match words {
        ..=1 => short::<1>(keys, terms, short_shift, gathered),
        2 => short::<2>(keys, terms, short_shift, gathered),
        3 => short::<3>(keys, terms, short_shift, gathered),
        4 => short::<4>(keys, terms, short_shift, gathered),
        _ => {
            let moved = |four: [u64; 4], shift: [u64; 4]| if MOVES { key::xor(four, shift) } else { four };
            let (last, mut rest) = (|words: &[u64]| *words.last_chunk::<4>().expect("there are more"), gathered);
            for key in terms.map(|term| &keys[term as usize * words..][..words]) {
                let own = rest.split_off_mut(..words).expect("there is room for each");
                for ((own, &four), &shift) in
                    own.as_chunks_mut().0.iter_mut().zip(key.as_chunks().0).zip(shift.as_chunks().0)
                {
                    *own = moved(four, shift);
                }
                own[words - 4..].copy_from_slice(&moved(last(key), last(shift)));
            }
        }
    }
}

vectorized! {
    fn load<'a>(block: &mut Block, terms: &Terms, arrivals: &[Arrival], gates: &Gates<'a>, mapper: &mut Mapper) -> Result<()> {
        block.arrivals.set_len(arrivals.len())?;
        let (sorted, mut sleepers, mut last) = (&mut block.arrivals[..], 0, arrivals.len().wrapping_sub(1));
        for &arrival in arrivals {
            (sorted[sleepers], sorted[last]) = (arrival, arrival);
            (sleepers, last) = (sleepers + usize::from(!arrival.asks()), last.wrapping_sub(arrival.asks().into()));
        }
        let (bytes, active) = (&terms.sheets.bytes[..], &sorted[sleepers..]);
        [&mut block.woken, &mut block.visits, &mut block.visited, &mut block.made].into_iter().for_each(Buffer::clear);
        [&mut block.sleeping_masks, &mut block.masks].into_iter().for_each(Buffer::clear);
        block.pairs.clear();
        block.new_terms.clear();
        block.index.clear();
        block.woken.resize(sleepers, NONE)?;
        block.visits.resize(active.len(), NONE)?;

        let (mut places, mut columns) = ([0; BATCH], Columns::EMPTY);
        for arrivals in sorted.chunks(BATCH) {
            let len = arrivals.len().min(BATCH);
            places.iter_mut().zip(arrivals).for_each(|(place, arrival)| *place = arrival.place());
            mapper.map(gates.maps, terms, &places[..len], &mut columns);
            block.index.extend((0..len).map(|entry| Fingerprint::of(columns.of(entry))))?;
            let (sleeping, active) = columns.0[MASK][..len].split_at(len.min(sleepers - block.sleeping_masks.len()));
            block.sleeping_masks.extend_from_slice(sleeping)?;
            block.masks.extend_from_slice(active)?;
        }

        block.values.set_len(active.len())?;
        block.classes.set_len(active.len())?;
        block.keys.set_len(active.len() * block.words)?;
        block.first_orders.set_len(active.len() * usize::from(gates.has_first_orders))?;
        let places = || active.iter().map(|arrival| arrival.place());
        block.values.iter_mut().zip(places()).for_each(|(value, place)| *value = row::value(bytes, place));
        block.classes.iter_mut().zip(active).for_each(|(class, arrival)| *class = arrival.class());
        terms.unpack(places(), &mut block.keys);
        for (first_order, place) in block.first_orders.iter_mut().zip(places()) {
            *first_order = row::first_order(bytes, place, terms.form());
        }
        block.acting = block.masks.iter().fold(0, |acting, mask| acting | mask);
        (block.pair_count, block.losses) = (0, Losses::default());
        Ok(())
    }
}

vectorized! {
    fn pass_gates<'a>(block: &mut Block, terms: &Terms, gates: &Gates<'a>, algebra: &mut dyn Algebra, room: Room) -> Result<bool> {
        let (keeps_all, mut last) = (algebra.keeps_all(), None);
        loop {
            let later = block.acting & last.map_or(!0, after);
            let next = (later != 0).then(|| later.trailing_zeros() as usize);
            if let (Some(draws), Some(gate)) = (gates.draws, last) {
                draws.lock().among_active((gates.rotations, gate), (&block.keys, &block.values, &block.masks), algebra)?;
            }
            block.scan(std::mem::replace(&mut last, next), next, gates)?;
            let Some(gate) = next else { return Ok(true) };
            let askers = block.all_askers.len();
            block.verdicts.resize(askers.min(gates.shown_terms).max(block.verdicts.len()), false);
            let mut first = 0;
            while first < askers {
                block.take_askers(first..askers.min(first + gates.shown_terms), gate)?;
                first += gates.shown_terms;
                if gates.threshold.lets_zeros_ask() {
                    block.silence_light_zeros(algebra)?;
                }
                if !keeps_all && !block.askers.is_empty() {
                    block.consult(gates.shift(gate), gates.rotations.window.block(gate), algebra)?;
                }
                block.find_partners(gate, terms, gates, algebra)?;
                if block.terms() > room.most_terms || block.pair_count > room.most_pairs {
                    return Ok(false);
                }
                if block.askers.is_empty() {
                    continue;
                }
                block.find_signs(gates.shift(gate), algebra)?;
                if gates.has_first_orders {
                    block.rotate_first_orders(gate, gates);
                }
                // A quarter turn only moves terms.
                if let Some(dust) = gates.threshold.dust().filter(|_| gates.rotations.turns[gate].1 != 0.0) {
                    block.new_terms.push((gate, new_terms(&block.values, &block.partners[..block.askers.len()], dust)));
                }
                block.rotate(gate, gates);
                if !gates.threshold.is_afresh {
                    block.record_pairs(gate)?;
                }
            }
        }
    }
}
