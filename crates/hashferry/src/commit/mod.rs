//! This rank's side of a commit: safe points, what is stored at one, and reading it back.
//!
//! An *image* is the solver's regions, the layers, and the world's own counters. A *journal* is the frames that
//! arrived since the last image; recovery runs the solver again from the image, and feeds it those. All ranks make
//! the same choice at every cut, so they all go back to the same image.

mod by_stream;
mod cut;
mod inherit;
mod journal;
mod region;
mod restore;
mod save;

use std::time::Instant;

use hashferry_control::{Exposure, Resume, Welcome};
use serde::{Deserialize, Serialize};

use self::by_stream::ByStream;
pub(crate) use self::journal::Journal;
use self::region::Remembered;
pub use self::save::Save;
use crate::layer::Handles;
use crate::round::DirectShifts;

const WORLD_STREAM: &str = "world";
const LAYERS_STREAM: &str = "layers";
const JOURNAL_STREAM: &str = "journal";
const REGION_PREFIX: &str = "region ";

/// The version of [`WorldImage`], of layer records and of the journal.
const FORMAT_VERSION: u32 = 2;

/// The world's own part of an image.
#[derive(Serialize, Deserialize)]
struct WorldImage {
    round: u64,
    radix: u32,
    direct_shifts: DirectShifts,
    handles: Handles,
    regions: ByStream<Remembered>,
}

/// Where this rank stands with its commits.
pub(crate) struct Commits {
    enabled: bool,
    folder_is_kept: bool,
    pub every_rounds: Option<u64>,
    /// The round of the commit that this attempt started from.
    resumed_round: Option<u64>,
    /// The old P and this rank's share of the old ranks, until the first cut after a resize.
    inherited: Option<(u32, Vec<(u32, Resume)>)>,
    safe_point: u64,
    last_cut_round: u64,
    obeyed_order: u64,
    exposure: Exposure,
    join_time: Instant,
    /// The length of each stream as of the last cut.
    streams: ByStream<u64>,
    /// The regions of the last image, by stream.
    regions: ByStream<Remembered>,
    /// Whether this attempt has passed a safe point.
    is_under_way: bool,
    image_time: Instant,
    /// What the last image wrote, for each kind of safe point.
    image_bytes: [u64; 3],
    checked_time: Option<Instant>,
}

impl Commits {
    /// Without a welcome there is no agent, and nothing is stored.
    pub fn new(welcome: Option<&Welcome>) -> Self {
        let resume = welcome.and_then(|welcome| welcome.resume.as_ref());
        Self {
            enabled: welcome.is_some_and(|welcome| welcome.commits),
            folder_is_kept: welcome.is_some_and(|welcome| welcome.commits && welcome.folder_is_kept),
            every_rounds: welcome.and_then(|welcome| welcome.commit_every),
            resumed_round: resume.map(|resume| resume.round),
            safe_point: resume.map_or(0, |resume| resume.safe_point),
            last_cut_round: resume.map_or(0, |resume| resume.round),
            inherited: welcome.and_then(|welcome| welcome.inherited.clone()),
            obeyed_order: 0,
            exposure: Exposure::default(),
            join_time: Instant::now(),
            streams: ByStream(resume.map_or_else(Vec::new, |resume| resume.streams.clone())),
            regions: ByStream(Vec::new()),
            is_under_way: false,
            image_time: Instant::now(),
            image_bytes: [0; 3],
            checked_time: None,
        }
    }

    fn length(&self, stream: &str) -> u64 {
        self.streams.get(stream).unwrap_or(0)
    }
}

fn region_stream(name: &str) -> String {
    format!("{REGION_PREFIX}{name}")
}
