//! What `6feeafd2` and earlier releases stored of each rank, and what of that still binds.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;
use std::time::Duration;

use hashferry_protocol::CodeKind;
use serde::{Deserialize, Serialize};

use super::check::by_path;
use super::hashing::shorten;
use super::inputs::Inputs;
use super::notes::{Deck, Fact, Handed, Need, Note};
use super::opens::is_code;
use super::place::Place;
use super::stored::Item;
use super::{ABSENT, Digest, Entry, Name, notes, words};

/// What a rank had started from. Only its shape matters now.
pub type Outset = (Duration, u16, [u32; 3], (u32, Vec<([u32; 2], u32)>), Vec<u32>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Given {
    processes: u32,
    _words_and_files: [usize; 2],
    pub listed: Listed,
    /// The files that its wrapper had made. One that was not read has its size for a digest.
    decks: Vec<(OsString, Digest, Reading)>,
    /// The paths that its Python had written.
    pub made: Vec<u32>,
    /// Those that it had run since.
    scripts: Vec<(OsString, Digest)>,
}

/// How many inputs a wrapper had passed, and the hash of their digests in order.
pub type Listed = (usize, Digest);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Reading {
    Unread,
    Unknown,
    Read,
}

impl Given {
    pub fn handed(&self) -> Handed {
        let deck = |(path, digest, reading): &(OsString, Digest, Reading)| {
            let need = if *reading == Reading::Unread { Need::Size } else { Need::Bytes };
            Deck {
                path: path.clone(),
                digest: *digest,
                bytes: u128::from_le_bytes(*digest) as u64,
                need,
                is_named: true,
            }
        };
        Handed { processes: self.processes, decks: self.decks.iter().map(deck).collect(), ..Handed::default() }
    }

    pub fn notes(&self, machine: u16) -> impl Iterator<Item = (&OsString, Note)> {
        let note = move |digest| Note { time: Duration::ZERO, fact: Fact::Held { digest, machine } };
        self.scripts.iter().map(move |(path, digest)| (path, note(*digest)))
    }
}

/// A file that a wrapper had passed, or that stood within an argument, is now one that the job has read.
pub fn renew(item: Item, inputs: &Inputs, is_written: impl Fn(&OsString) -> bool) -> Option<Item> {
    let (path, digest) = match item {
        Item::Outset(..) | Item::Entry(Entry { name: Name::PassedToFirst(_), .. }, _) => return None,
        Item::Entry(Entry { name: Name::Passed(path), digest }, _) => (path, digest),
        Item::Entry(Entry { name: Name::Input(path), digest }, _) if digest != ABSENT && inputs.is_part(&path) => {
            (path, digest)
        }
        item => return Some(item),
    };
    let entry = Entry { name: by_path(CodeKind::File, path.as_ref()), digest };
    (!is_written(&path)).then_some(Item::Entry(entry, Some(Place { path, is_in_container: false, searched: None })))
}

/// Whether a rank gets the inputs that it got then. Code counted only if it was not loaded at the start.
pub fn compare_inputs(old: &Listed, now: &Handed, arguments: &[OsString]) -> bool {
    [true, false].into_iter().any(|has_code| {
        let counts = |deck: &&Deck| deck.need == Need::Input && (has_code || !is_code(deck.path.as_ref()));
        let decks = now.decks.iter().filter(counts).filter(|deck| !words::mention(arguments, &deck.path));
        let digests: Vec<_> = decks.map(|deck| deck.digest).collect();
        *old == (digests.len(), shorten(blake3::hash(digests.as_flattened())))
    })
}

pub fn mark(path: &Path) -> u32 {
    notes::mark(path) as u32
}

/// That of a script, which Python had to work out with no imports.
pub fn digest_of(path: &Path) -> io::Result<Digest> {
    const PRIME: u128 = (1 << 120) - 119;
    let mut bytes = BufReader::new(File::open(path)?).bytes();
    let rest = bytes.try_fold(1, |rest: u128, byte| byte.map(|byte| (rest << 8 | u128::from(byte)) % PRIME))?;
    Ok(rest.to_le_bytes())
}
