//! The rounds that bring a stage's terms from their homes to the ranks of their classes.

use super::home::Acted;
use super::messages::ASKS;
use crate::propagator::limits::{LEAST_SLICE_RECORDS, LEAST_SLICE_SHARE};
use crate::{Buffer, Combine, Records, Result, World};

/// Counts that all ranks add up, and others of which they take the largest.
pub fn agree<const N: usize>(world: &mut World, sums: [u64; N], most: [u64; N]) -> Result<([u64; N], [u64; N])> {
    let mut both: [[u64; 2]; N] = std::array::from_fn(|index| [sums[index], most[index]]);
    world.all_reduce(&mut both, |a, b| [a[0] + b[0], a[1].max(b[1])])?;
    Ok((both.map(|pair| pair[0]), both.map(|pair| pair[1])))
}

/// About how many terms the fullest rank would get beyond three times its share. A home's terms are a fair sample of
/// all, so it can tell before anything is sent.
pub fn excess(world: &World, acted: &Acted) -> u64 {
    let mut counts = vec![0u32; world.size() as usize];
    acted.tags.iter().for_each(|&tag| counts[world.owner(tag & !ASKS) as usize] += 1);
    let (fullest, chance) =
        (counts.iter().fold(0, |most, &count| count.max(most)), 3 * acted.tags.len() / counts.len() + 24);
    u64::from(fullest).saturating_sub(chance as u64) * u64::from(world.size())
}

/// A set of classes, which also has one in a few hundred of the others by chance.
struct Asking(Buffer<u64>);

impl Asking {
    /// Has the classes of those tags that ask, with room for so many.
    fn new(world: &World, askers: u64, tags: &[u32]) -> Result<Self> {
        let mut words = Buffer::zeroed(world.budget(), (askers as usize / 2).max(64))?;
        let all = &mut words[..];
        for &tag in tags {
            let (word, bits) = Self::place(tag, all.len());
            all[word] |= bits * u64::from(tag & ASKS);
        }
        Ok(Self(words))
    }

    #[inline(always)]
    fn place(tag: u32, words: usize) -> (usize, u64) {
        let hash = u64::from(tag & !ASKS).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        ((((hash >> 32) * words as u64) >> 32) as usize, 1 << (hash >> 26 & 63) | 1 << (hash >> 20 & 63))
    }

    fn flags(&self, tags: &[u32], flags: &mut [u8]) {
        let all = &self.0[..];
        for (flag, &tag) in flags.iter_mut().zip(tags) {
            let (word, bits) = Self::place(tag, all.len());
            *flag = u8::from(all[word] & bits == bits);
        }
    }
}

/// Keeps the terms whose classes have one that asks. The others can make no pair.
///
/// If few ask, all ranks learn their classes. Otherwise each term's tag goes to its class's rank, in so many slices.
pub fn keep_asking_classes(
    world: &mut World,
    acted: &mut Acted,
    [all_acted, askers]: [u64; 2],
    slices: u64,
) -> Result<()> {
    let budget = world.budget().clone();
    let mut flags = Buffer::zeroed(&budget, acted.tags.len())?;
    if askers * u64::from(world.size()) <= 2 * all_acted {
        let mut asking = Asking::new(world, askers, &acted.tags)?;
        world.all_reduce(&mut asking.0, |a, b| a | b)?;
        asking.flags(&acted.tags, &mut flags);
        acted.keep(&flags);
        return Ok(());
    }
    let [mut sent, mut classes, mut tags] = [(); 3].map(|()| Buffer::<u32>::new(&budget));
    let (mut replies, mut answers) = (Buffer::new(&budget), Buffer::new(&budget));
    for slice in (0..slices).map(|number| Slice { number, count: slices }) {
        sent.clear();
        tags.clear();
        acted.tags.iter().filter(|&&tag| slice.has(tag)).try_for_each(|&tag| sent.push(tag))?;
        // Unless P is a power of two, a hash's lowest bit can decide its owner.
        classes.set_len(sent.len())?;
        classes.iter_mut().zip(sent.iter()).for_each(|(class, tag)| *class = tag & !ASKS);
        let records = Records::fixed(&classes, &sent, 1);
        let route = world.open_round(records, Combine::No, |arrived| tags.extend_from_slice(arrived.elements()))?;
        replies.set_len(tags.len())?;
        let askers = tags.iter().filter(|&&tag| tag & ASKS != 0).count();
        Asking::new(world, askers as u64, &tags)?.flags(&tags, &mut replies);
        world.backward(&route, 1, &replies, &mut answers)?;
        let places = flags.iter_mut().zip(acted.tags.iter()).filter(|&(_, &tag)| slice.has(tag));
        places.zip(answers.iter()).for_each(|((flag, _), &answer)| *flag = answer);
    }
    acted.keep(&flags);
    Ok(())
}

/// The most records in one round, over all ranks, for a build that has so many terms and has come so far, from 0 to 1.
///
/// A build's memory only grows, so its first stages can afford larger rounds.
pub fn slice_records(terms: u64, progress: f64, processes: u32) -> u64 {
    let share = (0.5 - 1.5 * progress).max(LEAST_SLICE_SHARE);
    ((terms as f64 * share) as u64).max(LEAST_SLICE_RECORDS * u64::from(processes.max(8)))
}

/// One of so many equal parts of the classes, which has nothing to do with their ranks.
#[derive(Clone, Copy)]
pub struct Slice {
    pub number: u64,
    pub count: u64,
}

impl Slice {
    #[inline(always)]
    pub fn has(self, tag: u32) -> bool {
        (u64::from((tag & !ASKS).wrapping_mul(0x9E37_79B9)) * self.count) >> 32 == self.number
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{first_hash, local};

    #[test]
    fn a_class_stays_whole_where_its_lowest_bit_parts_two_owners() {
        let asker = first_hash(2, 3) as u32;
        assert_eq!(asker & ASKS, ASKS);
        let tags = [asker, asker & !ASKS, 0x1234_5678];
        let kept = local::run(3, |world| {
            let mut acted = Acted::new(world.budget());
            acted.tags.push(tags[world.rank() as usize])?;
            acted.places.push(0)?;
            // So many askers that each tag goes to its class's rank.
            keep_asking_classes(world, &mut acted, [3, 3], 1)?;
            Ok(acted.tags.len())
        });
        assert_eq!(kept.unwrap(), [1, 1, 0]);
    }
}
