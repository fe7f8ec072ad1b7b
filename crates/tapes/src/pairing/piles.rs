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
