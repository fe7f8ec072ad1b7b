//! The file `sources` in a machine's folder: the program and the inputs that its commits come from.

use std::ffi::OsString;
use std::io;

use serde::{Deserialize, Serialize};

use super::carried::Roster;
use super::code::CodeFiles;
use super::content::Content;
use super::usage::Usage;
use crate::store::{Chain, Folder};

pub const NAME: &str = "sources";
const VERSION: u32 = 2;
/// Far more than the longest command that Linux starts would give.
const MOST_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Input {
    /// `None` is the program.
    pub name: Option<OsString>,
    pub content: Content,
    pub usage: Usage,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The files of the launch's command. Version 1 has only these.
    pub inputs: Vec<Input>,
    /// Those that only the ranks' own arguments name.
    pub rank_inputs: Vec<Input>,
    pub code: CodeFiles,
    /// A launch was told to accept changes, so the files may be meant to differ between hosts.
    pub may_differ: bool,
    /// The digests that files had before accepted changes.
    pub superseded: Vec<u64>,
    /// The ranks that it speaks for.
    pub roster: Roster,
}

/// `None` in a new folder, in one of 0.1.0, and if the record is damaged.
pub fn read(folder: &Folder, damage: &mut Vec<String>) -> io::Result<Option<Record>> {
    if !folder.list()?.iter().any(|name| name == NAME) {
        return Ok(None);
    }
    let file = folder.open(NAME, false)?;
    let mut bytes = vec![0; file.bytes()?.min(MOST_BYTES) as usize];
    let half_bytes = bytes.len().div_ceil(2).max(1);
    let unread = file.read_parts(&mut bytes, half_bytes)?;
    match (decode(&bytes), unread) {
        (None, Some(error)) => Err(error),
        (None, None) => {
            damage.push(file.damage("the program and its input cannot be compared with earlier ones").to_string());
            Ok(None)
        }
        (record, _) => Ok(record),
    }
}

/// Replaces the record, durably.
pub fn write(folder: &Folder, record: &Record) -> io::Result<()> {
    folder.replace(NAME, |file| file.write_at(&encode(record), 0)).map(drop)
}

/// Two copies of one frame, so that a flipped bit loses nothing.
fn encode(record: &Record) -> Vec<u8> {
    let mut copy = Vec::new();
    Chain::default().push(&mut copy, &(VERSION, record));
    copy.repeat(2)
}

fn decode(bytes: &[u8]) -> Option<Record> {
    [bytes, &bytes[bytes.len() / 2..]].into_iter().find_map(|copy| match Chain::default().pop(&mut &*copy)? {
        VERSION => Chain::default().pop(&mut &*copy).map(|(_, record): (u32, _)| record),
        1 => Chain::default().pop(&mut &*copy).map(|(_, inputs): (u32, _)| Record { inputs, ..Record::default() }),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_outlasts_any_flipped_bit_and_worse_damage_is_never_misread() {
        let content =
            Content::read(concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml").as_ref(), &mut (1 << 20)).unwrap();
        let inputs = [None, Some("input".into())].map(|name| Input { name, content, usage: Usage::Read }).to_vec();
        let code = [(
            "a.py".into(),
            super::super::code::CodeFile { path: "/a.py".into(), content, maker: super::super::code::Maker::Job },
        )]
        .into();
        let mut first_version = Vec::new();
        Chain::default().push(&mut first_version, &(1u32, &inputs));
        assert_eq!(decode(&first_version.repeat(2)).unwrap().inputs, inputs);
        let inputs = Record { rank_inputs: inputs.clone(), inputs, code, may_differ: true, ..Record::default() };
        let whole = encode(&inputs);
        for bit in 0..8 * whole.len() {
            let mut bytes = whole.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&bytes).as_ref(), Some(&inputs), "bit {bit}");
        }
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let mut bytes = whole.clone();
            (0..random.usize(..8)).for_each(|_| bytes[random.usize(..whole.len())] = random.u8(..));
            bytes.truncate(random.usize(..2 * whole.len()));
            assert!(decode(&bytes).is_none_or(|read| read == inputs));
        }
    }
}
