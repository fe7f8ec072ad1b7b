//! What one rank sends another in a stage's exchange.
//!
//! | part | bytes |
//! | --- | --- |
//! | head | the sender's [report](super::pressure); the number of slots with their size, and that of the stage's own requests; if there are any, a byte for their widths |
//! | slots | one for each output that the lane will carry in a replay |
//! | own requests | a visit and a slot each, as one number |
//! | other requests | whole |
//!
//! Numbers take as many bytes as the sender's largest does.

use hashferry_core::engine::{number_bytes, put_number, take_number};
use hashferry_packed::bits::{load, low_bits, width_of};
use zerocopy::FromBytes;

use super::requests::Request;

/// The same in all lanes of a sender's stage.
#[derive(Clone, Copy)]
pub struct Widths {
    pub slot_bytes: usize,
    pub own_bytes: usize,
    visit_bits: u32,
}

/// How many slots and own requests a lane has.
#[derive(Clone, Copy)]
pub struct Counts {
    pub slots: u32,
    pub own: u32,
}

/// The inputs from a slot on, each with the rank and the number of the visit that it asks.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    pub first_slot: u32,
    pub ranks: &'a [u32],
    pub visits: &'a [u32],
}

impl Inputs<'_> {
    /// Takes up to so many off the front.
    pub fn split_off(&mut self, most: usize) -> Self {
        let (Self { first_slot, ranks, visits }, count) = (*self, most.min(self.visits.len()));
        *self = Self {
            first_slot: first_slot.wrapping_add(count as u32),
            ranks: &ranks[count..],
            visits: &visits[count..],
        };
        Self { first_slot, ranks: &ranks[..count], visits: &visits[..count] }
    }
}

impl Widths {
    pub fn of(slots: &[u32], inputs: Inputs<'_>) -> Self {
        let [slot_bits, visit_bits] =
            [slots, inputs.visits].map(|numbers| width_of(numbers.iter().fold(1, |all, number| all | number).into()));
        let last_slot = u64::from(inputs.first_slot) + inputs.visits.len().saturating_sub(1) as u64;
        let [slot_bytes, own_bytes] =
            [slot_bits, visit_bits + width_of(last_slot)].map(|bits| bits.div_ceil(8) as usize);
        Self { slot_bytes, own_bytes, visit_bits }
    }

    fn numbers(self, counts: Counts) -> [usize; 2] {
        [4 * counts.slots as usize + self.slot_bytes - 1, counts.own as usize]
    }

    /// Those of a lane up to its other requests.
    pub fn bytes(self, counts: Counts) -> usize {
        let head = 1 + self.numbers(counts).map(number_bytes).iter().sum::<usize>() + usize::from(counts.own > 0);
        head + counts.slots as usize * self.slot_bytes + counts.own as usize * self.own_bytes
    }
}

/// Writes each part of all lanes in turn.
pub struct LaneWriter<'a> {
    pub widths: Widths,
    pub frame: &'a mut [u8],
    /// For each rank, where its lane goes on.
    pub cursors: &'a mut [u32],
}

impl LaneWriter<'_> {
    pub fn head(&mut self, rank: u32, report: u8, counts: Counts) {
        self.put(rank, &[report]);
        for number in self.widths.numbers(counts) {
            put_number(number, |byte| self.put(rank, &[byte]));
        }
        if counts.own > 0 {
            self.put(rank, &[8 * (self.widths.visit_bits as u8 - 1) + (self.widths.own_bytes as u8 - 1)]);
        }
    }

    pub fn slots(&mut self, ranks: &[u32], slots: &[u32]) {
        self.deal(self.widths.slot_bytes, ranks, slots, [0, 0]);
    }

    pub fn own(&mut self, Inputs { first_slot, ranks, visits }: Inputs<'_>) {
        let Widths { own_bytes, visit_bits, .. } = self.widths;
        self.deal(own_bytes, ranks, visits, [u64::from(first_slot) << visit_bits, 1 << visit_bits]);
    }

    #[inline(always)]
    pub fn put(&mut self, rank: u32, bytes: &[u8]) {
        let at = self.cursors[rank as usize] as usize;
        self.cursors[rank as usize] += bytes.len() as u32;
        self.frame[at..at + bytes.len()].copy_from_slice(bytes);
    }

    /// Gives each rank its number, under high bits that rise by a step each time. A copy of a known size needs no call.
    fn deal(&mut self, bytes: usize, ranks: &[u32], numbers: &[u32], [mut high, step]: [u64; 2]) {
        macro_rules! by_size {
            ($($size:literal)+) => {
                match bytes {
                    $($size => for (&rank, &number) in ranks.iter().zip(numbers) {
                        self.put(rank, &(high | u64::from(number)).to_le_bytes()[..$size]);
                        high = high.wrapping_add(step);
                    })+
                    _ => unreachable!("a number has one to eight bytes"),
                }
            };
        }
        by_size!(1 2 3 4 5 6 7 8);
    }
}

pub struct RequestLane<'a> {
    pub report: u8,
    widths: Widths,
    counts: Counts,
    /// From the slots on.
    bytes: &'a [u8],
    pub others: &'a [Request],
}

impl<'a> RequestLane<'a> {
    pub fn read(mut bytes: &'a [u8]) -> Option<Self> {
        let report = *bytes.split_off_first()?;
        let (slots, own) = (take_number(&mut bytes)?, take_number(&mut bytes)?);
        let counts = Counts { slots: (slots / 4).try_into().ok()?, own: own.try_into().ok()? };
        let both = if own > 0 { *bytes.split_off_first()? } else { 0 };
        let widths = Widths {
            slot_bytes: slots % 4 + 1,
            own_bytes: usize::from(both % 8 + 1),
            visit_bits: (both / 8 + 1).into(),
        };
        let others = bytes.get(slots / 4 * widths.slot_bytes + own * widths.own_bytes..)?;
        Some(Self { report, widths, counts, bytes, others: <[Request]>::ref_from_bytes(others).ok()? })
    }

    #[inline(always)]
    pub fn slots(&self) -> impl ExactSizeIterator<Item = u32> {
        numbers(self.bytes, self.counts.slots, self.widths.slot_bytes).map(|slot| slot as u32)
    }

    /// The visit and the slot of each of the stage's own requests.
    #[inline(always)]
    pub fn own(&self) -> impl ExactSizeIterator<Item = (u32, u32)> {
        let Widths { slot_bytes, own_bytes, visit_bits } = self.widths;
        numbers(&self.bytes[self.counts.slots as usize * slot_bytes..], self.counts.own, own_bytes)
            .map(move |both| ((both & low_bits(visit_bits)) as u32, (both >> visit_bits) as u32))
    }
}

#[inline(always)]
fn numbers(bytes: &[u8], count: u32, size: usize) -> impl ExactSizeIterator<Item = u64> {
    (0..count as usize).map(move |place| load(bytes, place * size) & u64::MAX >> (64 - 8 * size))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use zerocopy::IntoBytes;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(4), cases: 4000, ..Default::default() })]

        #[test]
        fn a_lane_reads_back_at_any_widths(
            mut slots in vec(any::<u32>(), 0..40),
            mut visits in vec(any::<u32>(), 0..9),
            shifts in [0..32u32, 0..32u32, 0..32u32],
            others in vec(any::<[u8; size_of::<Request>()]>(), 0..3),
        ) {
            slots.iter_mut().for_each(|slot| *slot >>= shifts[0]);
            visits.iter_mut().for_each(|visit| *visit >>= shifts[1]);
            let inputs = Inputs { first_slot: (u32::MAX - 7) >> shifts[2], ranks: &[0; 8], visits: &visits };
            let (widths, counts) = (Widths::of(&slots, inputs), Counts { slots: slots.len() as u32, own: visits.len() as u32 });
            let mut frame = vec![0; widths.bytes(counts) + others.as_bytes().len()];
            let mut writer = LaneWriter { widths, frame: &mut frame, cursors: &mut [0] };
            writer.head(0, 77, counts);
            writer.slots(&[0; 40], &slots);
            let mut later = inputs;
            writer.own(later.split_off(3));
            writer.own(later);
            writer.put(0, others.as_bytes());

            let lane = RequestLane::read(&frame).unwrap();
            prop_assert_eq!(lane.report, 77);
            prop_assert!(lane.slots().eq(slots));
            prop_assert!(lane.own().eq(visits.iter().copied().zip(inputs.first_slot..=u32::MAX)));
            prop_assert_eq!(lane.others.as_bytes(), others.as_bytes());
        }

        #[test]
        fn any_bytes_are_refused_or_hold_all_that_is_read(head in [0..255u8, 0..40u8, 0..5u8], rest in vec(any::<u8>(), 0..80)) {
            for bytes in [[&head, &rest[..]].concat(), rest] {
                if let Some(lane) = RequestLane::read(&bytes) {
                    let counts = Counts { slots: Vec::from_iter(lane.slots()).len() as u32, own: lane.own().count() as u32 };
                    prop_assert!(lane.widths.bytes(counts) + size_of_val(lane.others) <= bytes.len());
                }
            }
        }
    }
}
