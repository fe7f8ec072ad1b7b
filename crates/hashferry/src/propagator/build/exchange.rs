//! The rounds that bring a stage's terms from their homes to the ranks of their classes.

use super::home::Acted;
use super::messages::ASKS;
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

/// Sends only the tags, and keeps the terms whose classes have one that asks. The others can make no pair.
pub fn keep_asking_classes(world: &mut World, acted: &mut Acted) -> Result<()> {
    let budget = world.budget().clone();
    let (mut tags, mut flags) = (Buffer::<u32>::new(&budget), Buffer::new(&budget));
    let records = Records::fixed(&acted.tags, &acted.tags, 1);
    let route = world.open_round(records, Combine::No, |arrived| tags.extend_from_slice(arrived.elements()))?;

    // A bit for each class that asks, and by chance for one in 32 of the others at most.
    let words = (tags.iter().filter(|&&tag| tag & ASKS != 0).count() / 2).max(512).next_power_of_two();
    let mut asking = Buffer::<u64>::zeroed(&budget, words)?;
    let (asking, place) = (&mut asking[..], |tag: u32| ((tag as usize >> 7) & (words - 1), tag >> 1 & 63));
    tags.iter().for_each(|&tag| asking[place(tag).0] |= u64::from(tag & ASKS) << place(tag).1);
    let replies = Buffer::collect(&budget, tags.iter().map(|&tag| (asking[place(tag).0] >> place(tag).1 & 1) as u8))?;
    drop(tags);
    world.backward(&route, 1, &replies, &mut flags)?;
    acted.keep(&flags);
    Ok(())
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
