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
        if self.stamp >> (2 * FIELD_BITS) == u64::MAX >> (2 * FIELD_BITS) {
            *self = Self::new();
        }
        self.stamp += 1 << (2 * FIELD_BITS);
        let (stamp, field, visits) = (self.stamp, low_bits(FIELD_BITS), users.len() as u64);
        // The bits that are set in some user's rank, and those that are clear in some.
        let (mut best, mut set, mut clear) = (0, 0, 0);
        for user in users {
            let (rank, counts) = (user.input(context.ids).0, u64::from((1..context.last).contains(&user.stage())));
            let of_rank = &mut self.by_rank[rank as usize % RANK_COUNTERS];
            let [of_zone, best_in_zone] = &mut self.by_zone[(rank / ZONE_RANKS) as usize % ZONE_COUNTERS];
            (*of_rank, *of_zone) = (stamp.max(*of_rank) + counts, stamp.max(*of_zone) + counts);
            let score = field.min(*of_rank - stamp) << FIELD_BITS | (u64::from(rank) ^ luck) & field;
            *best_in_zone = (stamp + counts * score).max(*best_in_zone);
            best = best.max(field.min(*of_zone - stamp) << (2 * FIELD_BITS) | (*best_in_zone - stamp));
            (set, clear) = (set | (counts as u32 * rank), clear | (counts as u32 * !rank));
        }
        let (in_zone, in_rank) = (best >> (2 * FIELD_BITS), best >> FIELD_BITS & field);
        Wish {
            rank: if in_zone == 0 { context.ids.rank } else { ((best ^ luck) & field) as u32 },
            strength: (255 * (in_zone + in_rank)).div_ceil(2 * visits) as u16,
            is_split: (set & clear != 0).into(),
        }
    }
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
    ) {
        let (context, mut wisher) = (Context { stage: 0, last: 4, ids: crate::record::Ids::new(3, 70) }, Wisher::new());
        wisher.stamp = (low_bits(24) - 3) << (2 * FIELD_BITS);
        for users in groups {
            let wish = wisher.wish(users.iter().map(|&(n, stage)| User::on(5 * n, stage, 0, context.ids)), context, luck);
            let ranks = Vec::from_iter(users.iter().filter(|user| (1..4).contains(&user.1)).map(|user| 5 * user.0));
            let count = |rank: u32, span: u32| ranks.iter().filter(|&other| other / span == rank / span).count();
            for &rank in &ranks {
                assert!(count(rank, ZONE_RANKS) <= count(wish.rank, ZONE_RANKS));
                assert!(rank / ZONE_RANKS != wish.rank / ZONE_RANKS || count(rank, 1) <= count(wish.rank, 1));
            }
            assert_eq!((wish.strength == 0, wish.is_split == 1), (ranks.is_empty(), count(wish.rank, 1) < ranks.len()));
        }
    }
}
