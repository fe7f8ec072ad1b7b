//! The file `sources` in a machine's folder: the program and the inputs that its commits come from.

use std::ffi::OsString;
use std::io;

use serde::{Deserialize, Serialize};

use super::content::Content;
use super::usage::Usage;
use crate::store::{Chain, Folder};

const NAME: &str = "sources";
const VERSION: u32 = 1;
/// Far more than the longest command that Linux starts would give.
const MOST_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Input {
    /// `None` is the program.
    pub name: Option<OsString>,
    pub content: Content,
    pub usage: Usage,
}

/// `None` in a new folder, in one of 0.1.0, and if the record is damaged.
pub fn read(folder: &Folder, damage: &mut Vec<String>) -> io::Result<Option<Vec<Input>>> {
    if !folder.list()?.iter().any(|name| name == NAME) {
        return Ok(None);
    }
    let file = folder.open(NAME, false)?;
    let mut bytes = vec![0; file.bytes()?.min(MOST_BYTES) as usize];
    file.read_at(&mut bytes, 0)?;
    let inputs = decode(&bytes);
    if inputs.is_none() {
        damage.push(file.damage("the program and its input cannot be compared with earlier ones").to_string());
    }
    Ok(inputs)
}

/// Replaces the record, durably.
pub fn write(folder: &Folder, inputs: &[Input]) -> io::Result<()> {
    folder.replace(NAME, |file| file.write_at(&encode(inputs), 0)).map(drop)
}

/// Two copies of one frame, so that a flipped bit loses nothing.
fn encode(inputs: &[Input]) -> Vec<u8> {
    let mut copy = Vec::new();
    Chain::default().push(&mut copy, &(VERSION, inputs));
    copy.repeat(2)
}

fn decode(bytes: &[u8]) -> Option<Vec<Input>> {
    let mut copies = [bytes, &bytes[bytes.len() / 2..]].into_iter();
    copies
        .find_map(|mut copy| Chain::default().pop(&mut copy))
        .and_then(|(version, inputs): (u32, _)| (version == VERSION).then_some(inputs))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_outlasts_any_flipped_bit_and_worse_damage_is_never_misread() {
        let content =
            Content::read(concat!(env!("CARGO_MANIFEST_DIR"), "/Cargo.toml").as_ref(), &mut (1 << 20)).unwrap();
        let inputs = [None, Some("input".into())].map(|name| Input { name, content, usage: Usage::Read }).to_vec();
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
