//! Where a group would best be replayed: in the *zone* that most of its outputs go to, on the rank that gets most of those.

use hashferry_packed::bits::low_bits;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::parcel::Context;
use super::requests::User;
use crate::limits::ZONE_RANKS;

/// Ranks and zones share so many counters, so that the tables do not grow with P. Two that share one only mislead a wish.
const RANK_COUNTERS: usize = 512;
const ZONE_COUNTERS: usize = 128;

/// A score is a zone's outputs, a rank's outputs and that rank, in fields of so many bits. Counts stop at the top.
const FIELD_BITS: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Wish {
    pub rank: u32,
    /// The mean of the shares of its visits whose outputs would stay in the rank and in the zone, from 1 to 255. It is 0 if
    /// no stage uses any output, so that any rank will do.
    pub strength: u16,
    /// 1 if the outputs go to several ranks, or else 0.
    pub is_split: u16,
}

/// The rank to wish for, and the outputs that go to it and to its zone.
struct Best {
    rank: u32,
    in_rank: u64,
    in_zone: u64,
    is_split: bool,
}

/// Counts a group's outputs by rank and by zone.
///
/// A counter has the group's number in its high bits, so that none need be cleared.
pub struct Wisher {
    stamp: u64,
    by_rank: [u64; RANK_COUNTERS],
    /// With the best score of a rank in the zone.
    by_zone: [[u64; 2]; ZONE_COUNTERS],
}

impl Wisher {
    pub fn new() -> Self {
        Self { stamp: 0, by_rank: [0; RANK_COUNTERS], by_zone: [[0; 2]; ZONE_COUNTERS] }
    }

    /// There is a user for each visit. `luck` breaks ties.
    #[inline(always)]
    pub fn wish(&mut self, users: impl ExactSizeIterator<Item = User>, context: Context, luck: u64) -> Wish {
        let visits = users.len() as u64;
        let outputs =
            users.map(|user| (user.input(context.ids).0, (1..context.last).contains(&user.stage(context.ids))));
        let Best { rank, in_rank, in_zone, is_split } =
            if context.ids.size <= ZONE_RANKS { best_of_one_zone(outputs, luck) } else { self.best(outputs, luck) };
        Wish {
            rank: if in_zone == 0 { context.ids.rank } else { rank },
            strength: (255 * (in_zone + in_rank)).div_ceil(2 * visits) as u16,
            is_split: is_split.into(),
        }
    }

    /// Each visit comes with its user's rank, and with whether a stage uses it.
    #[inline(always)]
    fn best(&mut self, visits: impl Iterator<Item = (u32, bool)>, luck: u64) -> Best {
        if self.stamp >> (2 * FIELD_BITS) == u64::MAX >> (2 * FIELD_BITS) {
            *self = Self::new();
        }
        self.stamp += 1 << (2 * FIELD_BITS);
        let (stamp, field) = (self.stamp, low_bits(FIELD_BITS));
        // The bits that are set in some user's rank, and those that are clear in some.
        let (mut best, mut set, mut clear) = (0, 0, 0);
        for (rank, is_used) in visits {
            let counts = u64::from(is_used);
            let of_rank = &mut self.by_rank[rank as usize % RANK_COUNTERS];
            let [of_zone, best_in_zone] = &mut self.by_zone[(rank / ZONE_RANKS) as usize % ZONE_COUNTERS];
            (*of_rank, *of_zone) = (stamp.max(*of_rank) + counts, stamp.max(*of_zone) + counts);
            let score = field.min(*of_rank - stamp) << FIELD_BITS | (u64::from(rank) ^ luck) & field;
            *best_in_zone = (stamp + counts * score).max(*best_in_zone);
            best = best.max(field.min(*of_zone - stamp) << (2 * FIELD_BITS) | (*best_in_zone - stamp));
            (set, clear) = (set | (counts as u32 * rank), clear | (counts as u32 * !rank));
        }
        let (in_zone, in_rank) = (best >> (2 * FIELD_BITS), best >> FIELD_BITS & field);
        Best { rank: ((best ^ luck) & field) as u32, in_rank, in_zone, is_split: set & clear != 0 }
    }
}

/// The same where all ranks are one zone. Its counters fit in vector registers, so no visit waits for the store of the last.
#[inline(always)]
fn best_of_one_zone(visits: impl Iterator<Item = (u32, bool)>, luck: u64) -> Best {
    let (mut counters, mut in_zone, luck) = ([0u32; ZONE_RANKS as usize], 0, luck as u32 % ZONE_RANKS);
    for (rank, is_used) in visits {
        let rank = rank | (u32::from(!is_used) * ZONE_RANKS);
        counters.iter_mut().zip(0..).for_each(|(counter, own)| *counter += u32::from(own == rank));
        in_zone += u64::from(is_used);
    }
    let best =
        counters.iter().zip(0..).fold(0, |best, (counter, rank)| best.max((counter * ZONE_RANKS) | (rank ^ luck)));
    let in_rank = u64::from(best / ZONE_RANKS);
    Best { rank: (best % ZONE_RANKS) ^ luck, in_rank, in_zone, is_split: in_rank < in_zone }
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(8),
        ..Default::default()
    })]

    /// Stage 0 is no user, and stage 4 the value.
    #[test]
    fn a_group_wishes_for_the_best_rank_of_the_best_zone(
        groups in proptest::collection::vec(proptest::collection::vec((0..14u32, 0..5usize), 1..20), 1..9),
        luck: u64,
        stride in 1..6u32,
    ) {
        let (context, mut wisher) = (Context { stage: 0, last: 4, ids: crate::record::Ids::new(3, 14 * stride), is_called: false }, Wisher::new());
        wisher.stamp = (low_bits(24) - 3) << (2 * FIELD_BITS);
        for users in groups {
            let wish = wisher.wish(users.iter().map(|&(n, stage)| User::on(stride * n, stage, 0, context.ids)), context, luck);
            let ranks = Vec::from_iter(users.iter().filter(|user| (1..4).contains(&user.1)).map(|user| stride * user.0));
            let count = |rank: u32, span: u32| ranks.iter().filter(|&other| other / span == rank / span).count();
            for &rank in &ranks {
                assert!(count(rank, ZONE_RANKS) <= count(wish.rank, ZONE_RANKS));
                assert!(rank / ZONE_RANKS != wish.rank / ZONE_RANKS || count(rank, 1) <= count(wish.rank, 1));
            }
            assert_eq!((wish.strength == 0, wish.is_split == 1), (ranks.is_empty(), count(wish.rank, 1) < ranks.len()));
        }
    }
}
