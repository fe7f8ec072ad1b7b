//! The places at which the propagator changes its way with the size of a job.
//!
//! Each thread notes the sides that it has taken, so that a test can tell that its jobs have been on both.

use std::cell::Cell;

macro_rules! forks {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// A choice between two ways that must give the same answer.
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Fork {
            $($(#[$doc])* $name,)*
        }

        impl Fork {
            /// Every one.
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

forks! {
    /// Rows leave out their empty words: keys of over 8 words.
    FoldedRows,
    /// Terms may have homes: keys of up to 16 words.
    Homes,
    /// Keys may be mapped by matrices: up to 32 words.
    Matrices,
    /// All words of a key have tables: up to 64.
    TabledKeys,
    /// A rank has rows enough to map them together: 512 by matrices, or 8,192 by planes.
    ManyRows,
    /// Terms that are 0 are filed: one row in 8.
    FiledZeros,
    /// Terms travel unfiltered, as when most of them ask or there are under 64 a rank.
    Unfiltered,
    /// Classes are held to half of a rank's share: up to 65,536 terms after 64 stages.
    DeepAndNarrow,
    /// All of those terms may be one class instead: on one rank.
    OneClass,
    /// A hash gives classes their ranks: under 16,384 terms, or even ones.
    HashedClasses,
    /// Scratch is freed at each step: over 64 ranks.
    Lean,
    /// A stage is gathered: up to 16,384 pairs and visits.
    SmallStage,
    /// Groups are too light to move: under 16 visits and pairs a rank.
    LightGroups,
    /// Groups are placed by a table of demand, and not by pressures: up to 64 ranks, or after an uneven stage.
    TabledDemand,
    /// The heaviest groups are dealt out one by one: in a deep and narrow build.
    HeavyGroups,
    /// Blocks may be larger, as outputs wait far: through over 16 stages, in a plan with keys.
    FarWaits,
    /// Groups are not packed: on one rank.
    UnpackedGroups,
    /// A block's arrays are freed early: over 2,048 visits.
    LargeBlock,
    /// The passes meet in the middle: over 16 ranks.
    Meeting,
    /// Cosines are counted: up to 8 distinct angles, whose counts fit a word.
    Counts,
    /// A block is unpacked in stretches: over 16,384 pairs.
    Stretches,
    /// Of a noisy plan with keys, the rates' sums are stored: up to 4 kinds.
    StoredRates,
    /// Such a plan has legs: over 2 stages for each.
    Legs,
    /// The slopes of a plan with counts are dealt out: over 8,192 parameters.
    LongCounted,
    /// The same for a plan with keys.
    LongKeyed,
    /// The results of a short gradient are dealt out: over 8,192 parameters and `term_values`.
    ManyTermValues,
    /// Those take several reductions: over 512.
    SeveralReductions,
    /// An output waits past the end of its band of 4,096 gates, on a rank with no panels.
    WaitPastBand,
    /// It waits through over 64 stages.
    LongWait,
    /// A block has room to keep a stage's masks: 6,144 at least.
    RoomForMasks,
    /// Its outputs wait by panels of distinct tests, and not by stages: if that takes fewer masks and tables.
    Panels,
    /// It has room to keep a panel's masks.
    RoomForPanelMasks,
    /// The flows of waiting by stages are summed by gate until the band ends: if there are panels, and no legs.
    FlowsByGate,
    /// The cache has room for a stage's gates: 256 KiB at least.
    RoomForWindow,
    /// A block's losses are the difference of two norms: with no noise, and losses far over rounding.
    LossesByNorms,
    /// The bar for setting a scaling aside has risen: over half of their room is used, which is 1 KiB at least.
    CrowdedLosses,
    /// Several points share a pass.
    SharedPass,
    /// Those are 8, and not 4.
    FullPass,
    /// A solver's own layers are filed in a stage of fewer than are there: if a class would have over 5,120 visits.
    ShortenedFiling,
    /// Its visits travel in several rounds: over 256 KiB a rank.
    FilingInPasses,
}

thread_local! {
    static TAKEN: Cell<Taken> = const { Cell::new(Taken(0)) };
}

impl Fork {
    /// Those that only a solver's own pairs come to.
    pub const OF_FILING: &[Self] = &[Self::ShortenedFiling, Self::FilingInPasses];

    /// Notes which side is taken, and returns that.
    #[inline(always)]
    pub fn take(self, side: bool) -> bool {
        TAKEN.set(TAKEN.get().and(self.side(side)));
        side
    }

    #[inline(always)]
    fn side(self, side: bool) -> Taken {
        const { assert!(Self::ALL.len() <= 64) };
        Taken(1 << (2 * self as u32 + u32::from(side)))
    }
}

/// Some sides of forks.
#[derive(Clone, Copy, Default)]
pub struct Taken(u128);

impl Taken {
    /// Those that this thread has been on.
    pub fn by_this_thread() -> Self {
        TAKEN.get()
    }

    /// These and the others.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Those of the propagator's that are not among them.
    pub fn missing(self) -> Vec<(Fork, bool)> {
        self.missing_of(Fork::ALL.iter().filter(|fork| !Fork::OF_FILING.contains(fork)))
    }

    /// The same for some forks.
    pub fn missing_of<'a>(self, forks: impl IntoIterator<Item = &'a Fork>) -> Vec<(Fork, bool)> {
        let all = forks.into_iter().flat_map(|&fork| [(fork, false), (fork, true)]);
        all.filter(|&(fork, side)| self.0 & fork.side(side).0 == 0).collect()
    }
}
