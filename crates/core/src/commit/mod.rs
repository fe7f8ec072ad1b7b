//! This rank's side of a commit: safe points, what is stored at one, and reading it back.
//!
//! An *image* is the solver's regions, the layers, and the world's own counters. A *journal* is the frames that
//! arrived since the last image; recovery runs the solver again from the image, and feeds it those. All ranks make
//! the same choice at every cut, so they all go back to the same image.

mod blocks;
mod by_stream;
mod changes;
mod contents;
mod cut;
mod fields;
mod forecast;
mod image;
mod inherit;
mod journal;
mod kept;
mod lazy;
mod leash;
mod mend;
mod peak;
mod readable;
mod recap;
mod rehearsal;
mod restore;
mod result;
mod safe_point;
mod save;
mod saved;
mod shelves;
mod spare;
mod written;

use std::sync::Arc;
use std::time::Instant;

use hashferry_control::{Exposure, Level, RECAP_STREAM, Resume, Welcome};

use self::by_stream::ByStream;
pub use self::contents::Untyped;
pub(crate) use self::contents::types_within;
pub use self::fields::Fields;
use self::forecast::Forecasts;
use self::image::Stored;
pub use self::lazy::LazyArray;
use self::leash::Leash;
use self::mend::Checks;
use self::peak::Peak;
use self::readable::Reader;
pub use self::rehearsal::REHEARSAL_FILES;
use self::rehearsal::Rehearsal;
use self::result::{KeyedLines, Publication};
pub(crate) use self::safe_point::{Comparison, Occasion, Onward, SafePoint, meet_for_commit};
pub use self::save::Save;
pub use self::saved::Saved;
pub use self::spare::Spare;
pub(crate) use self::spare::all_have_margin;
use crate::agent::Agent;
use crate::memory::Budget;
use crate::shelf::Depot;

const WORLD_STREAM: &str = "world";
/// In formats up to 6. Later images name the stream of their layers.
const LAYERS_STREAM: &str = "layers";
const RESULT_STREAM: &str = "result";
const PEAK_STREAM: &str = "peak";
const REGION_PREFIX: &str = "region ";

/// The region in which an engine that owns the job's safe points says what its work started from.
///
/// A commit with this region is of a program that resumes from its top. The name is part of the commit format.
pub const ORIGIN_REGION: &str = "propagator's circuit";

/// Where this rank stands with its commits.
pub struct Commits {
    rank: u32,
    size: u32,
    budget: Budget,
    agent: Option<Arc<Agent>>,
    pub(crate) enabled: bool,
    pub(crate) folder_is_kept: bool,
    pub(crate) every_rounds: Option<u64>,
    /// The round of the commit that this attempt started from.
    resumed_round: Option<u64>,
    is_resume_of_this_launch: bool,
    may_drop_journal: bool,
    /// The handle after those of that commit's layers.
    pub(crate) end_of_restored_layers: u64,
    /// That commit's spare work, and whether there is room to read it back.
    pub(crate) spare: Option<(Spare, bool)>,
    earlier_peak: Peak,
    /// The old P and this rank's share of the old ranks, until the first cut after a resize.
    inherited: Option<(u32, Vec<(u32, Resume)>)>,
    /// The same beside a provisional cut, until the solver turns out to need them.
    old_ranks_beside: Option<(u32, Vec<(u32, Resume)>)>,
    /// The solver has yet to read some of their state, so a cut must leave their commit in place.
    pub(crate) needs_old_ranks: bool,
    /// The commit of the old P is still there, since all cuts at this one have been provisional.
    pub(crate) has_old_commit: bool,
    has_said_old_commit_stays: bool,
    /// The commit under way was not asked for by the solver.
    pub(crate) is_saving_work: bool,
    /// The regions of old ranks that the solver has read.
    inherited_names: Vec<String>,
    /// Those that it has asked for, even if it has read nothing of them.
    asked_of_old_ranks: Vec<String>,
    /// Those that it has asked of its own rank after a resize, where all are missing.
    asked_in_vain: Vec<String>,
    pub(crate) has_moved_layers: bool,
    has_reported_kept: bool,
    pub(crate) rehearsal: Option<Rehearsal>,
    leash: Leash,
    pub(crate) safe_point: u64,
    last_cut_round: u64,
    /// In this attempt, or 0. Local saves do not count.
    last_commit_safe_point: u64,
    obeyed_order: u64,
    /// What that order allows its cut, until the ranks have weighed it.
    most_cut_bytes: Option<u64>,
    /// That of a cut at this safe point, unless the rank awaits it.
    level: Level,
    exposure: Exposure,
    /// If its cuts have no second copy.
    checks: Option<Checks>,
    /// If commits are on.
    depot: Option<Arc<Depot>>,
    /// The length of the recap, if this rank keeps that.
    recap_bytes: Option<u64>,
    forecasts: Forecasts,
    join_time: Instant,
    /// The length of each stream as of the last cut.
    streams: ByStream<u64>,
    /// The regions of the last image, by stream.
    regions: ByStream<Stored>,
    /// What the names of the regions that are read now start with.
    pub(crate) scope: String,
    /// A value that the solver asked for, and the commit lacks.
    missing_value: Option<String>,
    /// An array of `u8` may be read as one of `i8`.
    pub(crate) has_bytes_without_sign: bool,
    /// The solver has steps or declared state, so the library names its regions.
    pub(crate) has_steps: bool,
    /// How the solver has asked for its values.
    readers: Vec<Reader>,
    /// The engine that owns the job's safe points.
    pub(crate) owner: Option<&'static str>,
    /// An engine has work whose rounds cannot be repeated.
    pub(crate) forgoes_journal: bool,
    /// The parts of the library that have taken their regions.
    restored_kinds: Vec<&'static str>,
    /// Whether this attempt has passed a safe point.
    pub(crate) is_under_way: bool,
    publication: Publication,
    keyed_lines: KeyedLines,
    written: written::Written,
    image_time: Instant,
    /// What the last image cost, in bytes written, for each kind of safe point.
    image_bytes: [u64; 3],
    checked_time: Option<Instant>,
}

impl Commits {
    /// Without a welcome there is no agent, and nothing is stored.
    pub(crate) fn new(
        (rank, size): (u32, u32),
        budget: &Budget,
        agent: Option<Arc<Agent>>,
        welcome: Option<&Welcome>,
    ) -> Self {
        let resume = welcome.and_then(|welcome| welcome.resume.as_ref());
        let old_ranks = welcome.and_then(|welcome| welcome.inherited.as_ref());
        let depot = agent.clone().filter(|_| welcome.is_some_and(|welcome| welcome.commits));
        let folder_is_kept = welcome.is_some_and(|welcome| welcome.commits && welcome.folder_is_kept);
        let resumed_from = resume.map_or(0, |resume| resume.safe_point);
        Self {
            depot: depot.map(|agent| Arc::new(Depot::new(agent, resumed_from, folder_is_kept))),
            rank,
            size,
            budget: budget.clone(),
            agent,
            enabled: welcome.is_some_and(|welcome| welcome.commits),
            folder_is_kept,
            every_rounds: welcome.and_then(|welcome| welcome.commit_every),
            resumed_round: resume.map(|resume| resume.round),
            may_drop_journal: welcome.is_some_and(|welcome| welcome.may_drop_journal),
            is_resume_of_this_launch: welcome.is_some_and(|welcome| welcome.is_resume_of_this_launch),
            end_of_restored_layers: u64::MAX,
            spare: None,
            earlier_peak: Peak::default(),
            safe_point: resume.map_or(0, |resume| resume.safe_point),
            last_cut_round: resume.map_or(0, |resume| resume.round),
            last_commit_safe_point: 0,
            inherited: old_ranks.filter(|_| resume.is_none()).cloned(),
            old_ranks_beside: old_ranks.filter(|_| resume.is_some()).cloned(),
            needs_old_ranks: false,
            has_old_commit: welcome.is_some_and(|welcome| welcome.inherited.is_some())
                || resume.is_some_and(|resume| resume.is_provisional),
            has_said_old_commit_stays: false,
            is_saving_work: false,
            inherited_names: Vec::new(),
            asked_of_old_ranks: Vec::new(),
            asked_in_vain: Vec::new(),
            has_moved_layers: false,
            has_reported_kept: false,
            rehearsal: None,
            leash: Leash::of_rank(rank),
            obeyed_order: 0,
            most_cut_bytes: None,
            level: Level::Commit,
            exposure: Exposure::default(),
            checks: welcome.is_some_and(|welcome| welcome.is_only_copy).then(Checks::default),
            recap_bytes: resume
                .filter(|_| welcome.is_some_and(|welcome| !welcome.is_only_copy))
                .and_then(|it| it.streams.iter().find(|one| one.0 == RECAP_STREAM))
                .map(|one| one.1),
            forecasts: Forecasts::new(),
            join_time: Instant::now(),
            streams: ByStream(resume.map_or_else(Vec::new, |resume| resume.streams.clone())),
            regions: ByStream(Vec::new()),
            scope: String::new(),
            missing_value: None,
            has_bytes_without_sign: false,
            has_steps: false,
            readers: Vec::new(),
            owner: None,
            forgoes_journal: false,
            restored_kinds: Vec::new(),
            is_under_way: false,
            publication: Publication::Earlier,
            keyed_lines: KeyedLines::new(),
            written: welcome.map(written::Written::new).unwrap_or_default(),
            image_time: Instant::now(),
            image_bytes: [0; 3],
            checked_time: None,
        }
    }

    /// The number of the last safe point.
    pub fn safe_point(&self) -> u64 {
        self.safe_point
    }

    /// Whether this attempt has passed a safe point.
    pub fn is_under_way(&self) -> bool {
        self.is_under_way
    }

    /// Whether the job runs under `--commit-every`.
    pub fn go_by_rounds(&self) -> bool {
        self.every_rounds.is_some()
    }

    /// At the default pace, commits are seconds apart, and an image is the cheaper way.
    pub(crate) fn keep_journal(&self) -> bool {
        self.go_by_rounds() && self.owner.is_none() && !self.forgoes_journal
    }

    fn scoped_stream(&self, name: &str) -> String {
        format!("{REGION_PREFIX}{}{name}", self.scope)
    }

    /// The spare work of the commit that this attempt started from, and whether there is room to read it back.
    pub fn spare_work(&self) -> Option<(Spare, bool)> {
        self.spare
    }
}

#[test]
fn agents_know_the_region_of_an_engine() {
    assert_eq!(region_stream(ORIGIN_REGION), hashferry_control::ENGINE_STREAM);
}

fn region_stream(name: &str) -> String {
    format!("{REGION_PREFIX}{name}")
}

fn region_name(stream: &str) -> &str {
    stream.strip_prefix(REGION_PREFIX).unwrap_or(stream)
}
