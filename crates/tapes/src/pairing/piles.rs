//! The visits that have come to the rank of their classes. It finds their pairs, and records them a pile of classes at a time.

use hashferry_circuit::limits::STAGE_GATES;
use hashferry_circuit::window::Window;
use hashferry_core::{Budget, Buffer, Error, Result, Table};
use hashferry_packed::batch::BATCH;
use hashferry_packed::bits::set_bits;
use hashferry_packed::forest::{Forest, Pair};
use zerocopy::IntoBytes;

use super::blocks::Blocks;
use super::latest::{ID_BITS, ID_MASK};
use super::limits::PILE_VISITS;
use super::mistake::Mistake;

pub struct Piles {
    budget: Budget,
    words: usize,
    /// By visit.
    keys: Buffer<u64>,
    /// The id of the one before, and above that a hash of its class.
    heads: Buffer<u64>,
    firsts: Buffer<u64>,
    /// In the order of the visits that gave them.
    tags: Buffer<u16>,
    /// In order of piles, and then of gates. A pair's tag is added to its gate, times [`STAGE_GATES`].
    pairs: Buffer<Pair>,
    /// The gates that pair each visit.
    paired: Buffer<u64>,
}

impl Piles {
    pub fn new(budget: &Budget, words: usize) -> Self {
        let [keys, heads, firsts, paired] = [(); 4].map(|()| Buffer::new(budget));
        let (tags, pairs) = (Buffer::new(budget), Buffer::new(budget));
        Self { budget: budget.clone(), words, keys, heads, firsts, tags, pairs, paired }
    }

    pub fn clear(&mut self) {
        [&mut self.keys, &mut self.heads, &mut self.firsts].into_iter().for_each(Buffer::clear);
        self.tags.clear();
    }

    /// Takes one visit. `gates` is the mask of the stage's.
    #[inline(always)]
    pub fn take(&mut self, visit: &[u8], gates: u64, has_tags: bool) -> Result<()> {
        let malformed = || Error::Malformed("a visit that was sent to be recorded here does not decode".into());
        let (words, tags) = visit.split_at_checked(8 * (self.words + 2)).ok_or_else(malformed)?;
        let mut words = words.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word));
        self.keys.extend_by(self.words)?.iter_mut().zip(&mut words).for_each(|(own, word)| *own = word);
        let (head, firsts) = words.next().zip(words.next()).ok_or_else(malformed)?;
        let count = if has_tags { firsts.count_ones() as usize } else { 0 };
        if firsts & !gates != 0 || tags.len() != 2 * count {
            return Err(malformed());
        }
        if has_tags {
            self.tags.extend_by(count)?.as_mut_bytes().copy_from_slice(tags);
        }
        self.heads.push(head).and_then(|()| self.firsts.push(firsts))
    }

    /// Records all pairs, and sets `ids` to each visit's id.
    pub fn record(
        &mut self,
        window: &Window,
        (blocks, forest): (&mut Blocks<'_>, &mut Forest),
        ids: &mut Buffer<u64>,
    ) -> Result<Result<(), Mistake>> {
        let table =
            Table::from_keys(&self.budget, self.words, std::mem::replace(&mut self.keys, Buffer::new(&self.budget)));
        let found = self.find_pairs(window, &table);
        self.keys = table.into_keys();
        let pile_ends = match found? {
            Ok(ends) => ends,
            Err(mistake) => return Ok(Err(mistake)),
        };
        self.heads.iter_mut().for_each(|head| *head &= ID_MASK);
        ids.clear();
        ids.extend_from_slice(&self.heads)?;
        let mut start = 0;
        for end in pile_ends {
            blocks.push(&mut self.pairs[start..end], ids, (&self.keys, self.words), forest)?;
            start = end;
        }
        Ok(Ok(()))
    }

    /// Returns where the pairs of each pile end.
    fn find_pairs(&mut self, window: &Window, table: &Table) -> Result<Result<Vec<usize>, Mistake>> {
        let (words, piles) = (self.words, self.heads.len().div_ceil(PILE_VISITS).min(1 << (64 - ID_BITS)));
        let first_run = |head: u64| (((head >> ID_BITS) as usize * piles) >> (64 - ID_BITS)) * STAGE_GATES;
        let mut nexts = Buffer::<u32>::zeroed(&self.budget, piles * STAGE_GATES)?;
        for (&head, &firsts) in self.heads.iter().zip(self.firsts.iter()) {
            set_bits(firsts).for_each(|gate| nexts[first_run(head) + gate] += 1);
        }
        let mut end = 0;
        nexts.iter_mut().for_each(|next| end += std::mem::replace(next, end));
        self.pairs.set_len(end as usize)?;
        self.paired.clear();
        self.paired.extend_from_slice(&self.firsts)?;

        let mut asking =
            (0..).zip(self.firsts.iter()).flat_map(|(visit, &mask)| set_bits(mask).map(move |gate| (visit, gate)));
        let (mut batch, mut partners, mut found, mut tags) = (Vec::new(), Vec::new(), [0; BATCH], self.tags.iter());
        loop {
            batch.clear();
            batch.extend(asking.by_ref().take(BATCH.div_ceil(words.div_ceil(8))));
            if batch.is_empty() {
                break;
            }
            partners.resize(batch.len() * words, 0);
            for (partner, &(visit, gate)) in partners.chunks_exact_mut(words).zip(&batch) {
                partner.iter_mut().zip(table.key(visit)).for_each(|(word, &own)| *word = own);
                window.shift(gate).add_to(partner);
            }
            match table.find_into(&partners, &mut found[..batch.len()]) {
                Err(Error::Usage(_)) => return Ok(Err(Mistake::KeyInTwoSlots)),
                other => other?,
            }
            for (&(from, gate), &to) in batch.iter().zip(&found) {
                let Some(paired) = self.paired.get_mut(to as usize) else {
                    return Ok(Err(Mistake::NoPartner { gate }));
                };
                if std::mem::replace(paired, *paired | 1 << gate) >> gate & 1 != 0 {
                    return Ok(Err(Mistake::PairedTwice { gate }));
                }
                let (next, tag) =
                    (&mut nexts[first_run(self.heads[from as usize]) + gate], tags.next().map_or(0, |&tag| tag));
                self.pairs[*next as usize] = Pair { from, to, gate: (gate + STAGE_GATES * usize::from(tag)) as u32 };
                *next += 1;
            }
        }
        if self.paired.contains(&0) {
            return Ok(Err(Mistake::SecondWithoutFirst));
        }
        Ok(Ok(nexts.chunks(STAGE_GATES).map(|runs| runs[STAGE_GATES - 1] as usize).collect()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use hashferry_circuit::CircuitWriter;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;

    use super::super::cut::first_gates;
    use super::*;

    /// The keys of a pair's first and second term, its gate and its tag.
    type KeyedPair = (Vec<u64>, Vec<u64>, usize, u16);

    #[derive(Debug)]
    struct Stage {
        words: usize,
        has_tags: bool,
        shifts: Vec<Vec<u64>>,
        pairs: BTreeSet<KeyedPair>,
    }

    /// Keys have few bits, so that pairs share terms.
    fn stages() -> impl Strategy<Value = Stage> {
        let pairs = vec((any::<Index>(), any::<u16>(), any::<u16>()), 1..40);
        (1..=3usize, any::<bool>(), vec(1..64u16, 1..=STAGE_GATES), pairs).prop_map(
            |(words, has_tags, shifts, drawn)| {
                let key =
                    |bits: u16| Vec::from_iter((0..words).map(|word| (u64::from(bits % 64) >> word) << (29 * word)));
                let (mut pairs, mut ends) = (BTreeSet::new(), BTreeSet::new());
                for (gate, first, tag) in
                    drawn.into_iter().map(|(gate, bits, tag)| (gate.index(shifts.len()), bits, tag))
                {
                    let (from, to) = (key(first), key(first ^ shifts[gate]));
                    if ends.insert((from.clone().min(to.clone()), gate)) {
                        pairs.insert((from, to, gate, if has_tags { tag } else { 0 }));
                    }
                }
                Stage { words, has_tags, shifts: shifts.into_iter().map(key).collect(), pairs }
            },
        )
    }

    impl Stage {
        fn visits(&self) -> Vec<Vec<u8>> {
            let keys = BTreeSet::from_iter(self.pairs.iter().flat_map(|(from, to, ..)| [from, to]));
            let visit = |key: &Vec<u64>| {
                let mut own = Vec::from_iter(self.pairs.iter().filter(|pair| pair.0 == *key));
                own.sort_by_key(|pair| pair.2);
                let firsts = own.iter().fold(0u64, |mask, pair| mask | 1 << pair.2);
                let tags = Vec::from_iter(own.iter().filter(|_| self.has_tags).map(|pair| pair.3));
                [key.as_bytes(), [1, firsts].as_bytes(), tags.as_bytes()].concat()
            };
            keys.into_iter().map(visit).collect()
        }

        /// `None` if the visits decode, but are not those of whole pairs.
        fn pairs_in(&self, visits: &[Vec<u8>]) -> Result<Option<BTreeSet<KeyedPair>>> {
            let (budget, gates, mut writer) =
                (Budget::unlimited(), self.shifts.len(), CircuitWriter::new(self.words, 0));
            self.shifts.iter().for_each(|shift| writer.bare_gate(shift).unwrap());
            let (window, mut piles) = (Window::load(&writer.finish(), 0..gates)?, Piles::new(&budget, self.words));
            visits.iter().try_for_each(|visit| piles.take(visit, first_gates(gates), self.has_tags))?;
            let table = Table::from_keys(&budget, self.words, Buffer::collect(&budget, piles.keys.iter().copied())?);
            let keyed = |&Pair { from, to, gate }: &Pair| {
                let (tag, gate) = (gate as usize / STAGE_GATES, gate as usize % STAGE_GATES);
                (table.key(from).to_vec(), table.key(to).to_vec(), gate, tag as u16)
            };
            Ok(piles.find_pairs(&window, &table)?.ok().map(|_| piles.pairs.iter().map(keyed).collect()))
        }

        fn check_any(&self, visits: &[Vec<u8>]) {
            match self.pairs_in(visits) {
                Err(error) => assert!(matches!(error, Error::Malformed(_)), "{error}"),
                Ok(pairs) => {
                    for (from, to, gate, _) in pairs.into_iter().flatten() {
                        assert_eq!(Vec::from_iter(from.iter().zip(to).map(|(a, b)| a ^ b)), self.shifts[gate]);
                    }
                }
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 1024, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn visits_give_their_pairs_and_no_other_length_decodes(stage in stages(), which: Index, length in 0..80usize) {
            let mut visits = stage.visits();
            prop_assert_eq!(stage.pairs_in(&visits).unwrap(), Some(stage.pairs.clone()));
            let visit = which.get_mut(&mut visits);
            visit.resize(length + usize::from(length == visit.len()), 0);
            prop_assert!(matches!(stage.pairs_in(&visits), Err(Error::Malformed(_))));
        }

        #[test]
        fn damaged_visits_give_true_pairs_or_are_refused(stage in stages(), flips in vec(any::<[Index; 2]>(), 1..4)) {
            let mut visits = stage.visits();
            for [which, bit] in flips {
                let visit = which.get_mut(&mut visits);
                let bit = bit.index(8 * visit.len());
                visit[bit / 8] ^= 1 << (bit % 8);
            }
            stage.check_any(&visits);
        }

        #[test]
        fn so_does_noise(stage in stages(), which: Index, noise in vec(any::<u8>(), 170), extra in 0..70usize) {
            let mut visits = stage.visits();
            let visit = which.get_mut(&mut visits);
            *visit = noise[..if stage.has_tags { 8 * (stage.words + 2) + (2 * extra).min(128) } else { visit.len() }].to_vec();
            stage.check_any(&visits);
        }
    }
}
