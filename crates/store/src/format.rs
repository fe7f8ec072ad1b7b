//! What every file is made of: frames, of which the first is a label.
//!
//! A frame is a little-endian `u32` length, a `u32` CRC-32, then that many bytes of postcard. Each checksum
//! continues from the one before it, so a frame is valid only behind its own parent.

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Epoch;
use super::disk::Folder;

/// Changes whenever a folder of an earlier release could be misread.
pub const FORMAT_VERSION: u32 = 1;

pub const FRAME_HEADER_BYTES: usize = 8;

/// More than any label takes.
pub const LABEL_BYTES: u64 = 128;

/// The first frame of every file. Its own layout never changes, so any release can tell the version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub version: u32,
    pub identity: [u8; 32],
    pub epoch: Epoch,
}

impl Label {
    pub fn new(identity: [u8; 32], epoch: Epoch) -> Self {
        Self { version: FORMAT_VERSION, identity, epoch }
    }
}

/// The checksum of the last frame written or read.
#[derive(Clone, Copy, Default)]
pub struct Chain(u32);

impl Folder {
    /// Reads a file of one frame. `None` if that is damaged.
    pub(crate) fn read_frame<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        let file = self.open(name, false)?;
        let mut bytes = vec![0; file.bytes()? as usize];
        file.read_at(&mut bytes, 0)?;
        Ok(Chain::default().pop(&mut &bytes[..]))
    }

    pub(crate) fn write_frame(&self, name: &str, content: &impl Serialize) -> io::Result<()> {
        let mut bytes = Vec::new();
        Chain::default().push(&mut bytes, content);
        self.replace(name, |file| file.write_at(&bytes, 0)).map(drop)
    }
}

impl Chain {
    pub fn push(&mut self, onto: &mut Vec<u8>, value: &impl Serialize) {
        let body = postcard::to_stdvec(value).expect("stored types always serialise");
        let length = u32::try_from(body.len()).expect("one rank's index is under 4 GiB").to_le_bytes();
        self.0 = self.next(length, &body);
        onto.extend([&length[..], &self.0.to_le_bytes(), &body].into_iter().flatten());
    }

    /// Takes a frame from the front, unless it is torn or damaged.
    pub fn pop<T: DeserializeOwned>(&mut self, from: &mut &[u8]) -> Option<T> {
        let (length, rest) = from.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let checksum = u32::from_le_bytes(*checksum);
        if body.is_empty() || checksum != self.next(*length, body) {
            return None;
        }
        (self.0, *from) = (checksum, rest);
        postcard::from_bytes(body).ok()
    }

    fn next(self, length: [u8; 4], body: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0);
        hasher.update(&length);
        hasher.update(body);
        hasher.finalize()
    }
}
