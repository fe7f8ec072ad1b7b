//! The list on disk. Each rank's annex holds a part, and the commit's list is all of them together.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;

use hashferry_store::{Chain, Commit, Folder};
use serde::{Deserialize, Serialize};

use super::former::{Given, Outset};
use super::notes::{Handed, Mark, Note, Start, Write};
use super::place::Place;
use super::stdin::Taken;
use super::{Entry, Name};

/// Begins each annex. Those of earlier releases hold other things.
pub const HEADING: &[u8] = b"hashferry list 1";

/// The file with a list that was accepted for a finished job, which makes no new commit to hold it.
const ACCEPTED: &str = "accepted";

/// A file without it lacks other hosts' entries or their places, and is passed over.
const ACCEPTED_HEADING: &[u8] = b"hashferry accepted 3";

/// The file that tells when this host's ranks have last written each of the job's own files, and what they left.
const WRITTEN: &str = "written";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    /// Code has its place, so that it can be checked though a resumed rank does not load it.
    Entry(Entry, Option<Place>),
    /// Replaces any earlier one.
    Stdin(Taken),
    /// Only earlier releases store these two, each for the rank with this number.
    Outset(u32, Box<Outset>),
    Given(u32, Box<Given>),
    /// Replaces any earlier one of that rank.
    Handed(u32, Handed),
    Note(OsString, Note),
    /// Replaces any earlier one of that rank.
    Start(u32, Start),
}

impl Item {
    /// That of its place.
    pub fn path(&self) -> Option<&OsString> {
        let Self::Entry(_, Some(place)) = self else { return None };
        Some(&place.path)
    }
}

pub fn push(annex: &mut Vec<u8>, item: &Item) {
    Chain::default().push(annex, item);
}

/// `None` unless it is a list.
pub fn decode(annex: &[u8]) -> Option<Vec<Item>> {
    let mut rest = annex.strip_prefix(HEADING)?;
    std::iter::from_fn(|| (!rest.is_empty()).then(|| Chain::default().pop(&mut rest))).collect()
}

/// The list of all hosts, since it stands in for the annexes of whatever ranks this host runs later.
#[derive(Default, Serialize, Deserialize)]
pub struct Accepted {
    /// Those that this host ran. The places of others' code are entries of their own.
    pub ranks: Vec<u32>,
    pub items: Vec<Item>,
}

impl Accepted {
    /// Earlier releases wrote such a one. It then adds to the commit's list, and replaces nothing.
    pub fn has_only_outputs(&self) -> bool {
        self.items.iter().all(|item| matches!(item, Item::Entry(Entry { name: Name::Written(_), .. }, _)))
    }
}

pub fn write_accepted(folder: &Folder, commit: Commit, accepted: &Accepted, epoch: u64) -> io::Result<()> {
    let mut bytes = ACCEPTED_HEADING.to_vec();
    let mut chain = Chain::default();
    chain.push(&mut bytes, &(commit, accepted));
    chain.push(&mut bytes, &epoch);
    folder.replace(ACCEPTED, |file| file.write_at(&bytes, 0)).map(drop)
}

/// If it cannot be read, the commit's own list holds, and the change must be accepted again.
pub fn read_accepted(folder: &Folder, commit: Commit) -> Option<Accepted> {
    read(folder).filter(|(accepted_for, ..)| *accepted_for == commit).map(|(_, accepted, _)| accepted)
}

/// A backup that is unpacked over a folder takes its ledger back, and leaves a later list in place. That must go before
/// new attempts reach its epoch again.
pub fn forget_accepted_after(folder: &Folder, promised: u64) -> io::Result<()> {
    match read(folder) {
        Some((.., epoch)) if epoch > promised => folder.remove(ACCEPTED).and_then(|()| folder.sync()),
        _ => Ok(()),
    }
}

/// With the counter of the attempt that wrote it. Earlier releases left that out.
fn read(folder: &Folder) -> Option<(Commit, Accepted, u64)> {
    let bytes = read_whole(folder, ACCEPTED)?;
    let (mut chain, mut rest) = (Chain::default(), bytes.strip_prefix(ACCEPTED_HEADING)?);
    let (commit, accepted) = chain.pop(&mut rest)?;
    Some((commit, accepted, if rest.is_empty() { 0 } else { chain.pop(&mut rest)? }))
}

pub fn write_writes(folder: &Folder, writes: &HashMap<Mark, Write>) -> io::Result<()> {
    folder.jot(WRITTEN, &encode_writes(writes))
}

/// These replace any earlier ones of their marks.
pub fn add_writes(folder: &Folder, writes: &HashMap<Mark, Write>) -> io::Result<()> {
    let file = folder.open(WRITTEN, true)?;
    file.write_at(&encode_writes(writes), file.bytes()?)
}

fn encode_writes(writes: &HashMap<Mark, Write>) -> Vec<u8> {
    let mut bytes = Vec::new();
    Chain::default().push(&mut bytes, writes);
    bytes
}

/// As far as the file is there, and whole.
pub fn read_writes(folder: &Folder) -> HashMap<Mark, Write> {
    let bytes = read_whole(folder, WRITTEN).unwrap_or_default();
    let mut rest = &bytes[..];
    std::iter::from_fn(|| Chain::default().pop::<HashMap<Mark, Write>>(&mut rest)).flatten().collect()
}

fn read_whole(folder: &Folder, name: &str) -> Option<Vec<u8>> {
    let file = folder.open(name, false).ok()?;
    let mut bytes = vec![0; file.bytes().ok()?.min(hashferry_control::wire::MAX_MESSAGE_BYTES as u64) as usize];
    file.read_at(&mut bytes, 0).ok().map(|_| bytes)
}

#[test]
fn a_damaged_list_never_decodes() {
    let entry = |name: &str| Entry { name: Name::Input(name.into()), digest: [7; 16] };
    let place = Place { path: "lib/model.py".into(), is_in_container: false, searched: Some("model.py".into()) };
    let items = [Item::Entry(entry("deck"), None), Item::Entry(entry("model"), Some(place))];
    let mut annex = HEADING.to_vec();
    items.iter().for_each(|item| push(&mut annex, item));
    assert_eq!(decode(&annex).unwrap(), items);
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..10_000 {
        let mut damaged = annex.clone();
        (0..random.usize(1..8)).for_each(|_| damaged[random.usize(..annex.len())] = random.u8(..));
        assert!(damaged == annex || decode(&damaged).is_none());
    }
    // A list grows by whole items, so only a cut between two of them leaves one.
    let shorter: Vec<_> = (0..annex.len()).filter_map(|end| decode(&annex[..end])).collect();
    assert_eq!(shorter, [&items[..0], &items[..1]]);
}
