//! What a rank's cuts say of the files that it has used, so that this outlasts its host and follows it to another.

use std::ffi::{OsStr, OsString};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::agreement::Digest;
use super::code::CodeFiles;
use super::content::Content;
use super::usage::Usage;
use crate::store::{Annex, Epoch};

/// The content of a rank's annex.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Carried {
    pub inputs: Vec<CarriedInput>,
    /// Only with the first rank of a machine, whose code is watched.
    pub code: CodeFiles,
    /// As in the [`Digests`](super::Digests) of the machine that wrote it.
    pub may_differ: bool,
    pub superseded: Vec<u64>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct CarriedInput {
    pub name: OsString,
    pub content: Content,
    /// `Opened` if it may have been read unseen.
    pub usage: Usage,
    pub is_of_ranks: bool,
}

impl Carried {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("stored types always serialise")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// A file of this machine that is not the one in an annex, whatever the machine's own record says.
pub struct Mismatch {
    pub title: String,
    /// Digests, as in a list of superseded ones.
    pub own: u64,
    pub carried: u64,
    /// The two have different paths.
    pub is_elsewhere: bool,
    /// Where hosts are meant to differ, the rank may go on with this machine's.
    pub may_be_own: bool,
}

impl Mismatch {
    pub fn new(name: &OsStr, path: &Path, own: Content, carried: Content) -> Self {
        let [own, carried] = [own, carried].map(|content| Digest::of(name, content.fingerprint()));
        Self { title: path.display().to_string(), own, carried, is_elsewhere: false, may_be_own: false }
    }
}

/// The ranks that a machine runs in an attempt.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub epoch: Epoch,
    pub processes: u32,
    /// In order.
    pub ranks: Vec<u32>,
}

impl Roster {
    /// Whether the annex is that of one of them, or of a rank that one inherits from after a resize.
    pub fn includes(&self, annex: &Annex) -> bool {
        annex.rank.checked_rem(self.processes).is_some_and(|heir| self.ranks.binary_search(&heir).is_ok())
    }

    /// Whether that attempt has written the annex or taken it in. The machine's own record is then the newer.
    pub fn has_seen(&self, annex: &Annex) -> bool {
        self.epoch >= annex.commit.epoch && self.includes(annex)
    }
}

#[test]
fn an_annex_is_read_back_and_damage_to_it_causes_no_panic() {
    let content = Content::read(concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml").as_ref(), &mut (1 << 20)).unwrap();
    let input = |name: &str| CarriedInput { name: name.into(), content, usage: Usage::Read, is_of_ranks: true };
    let (carried, mut random) =
        (Carried { inputs: vec![input("a"), input("b")], ..Carried::default() }, fastrand::Rng::with_seed(1));
    let whole = carried.encode();
    assert_eq!(Carried::decode(&whole), Some(carried));
    for _ in 0..5000 {
        let mut bytes = whole.clone();
        (0..random.usize(..8)).for_each(|_| bytes[random.usize(..whole.len())] = random.u8(..));
        bytes.truncate(random.usize(..2 * whole.len()));
        assert!(Carried::decode(&bytes).is_none_or(|read| read.encode().len() <= bytes.len()));
    }
}
