//! What a job keeps when it builds again: the little that does not follow from its job file.
//!
//! Every folder whose record starts the job anew has it in a file, until a commit holds it. There a few ranks keep it whole.

use std::io;
use std::sync::Arc;

use hashferry_control::RECAP_STREAM;

use super::disk::Folder;
use super::error::proves_damage;
use super::inventory::{Inventory, Unread};

pub const RECAP: &str = "recap";

/// Requests that rank 0 gets before any other. The ranks carry them out without passing a safe point.
pub type Recap = Arc<Vec<Vec<u8>>>;

/// What a folder that builds again has: its recap, or `None` if that is missing or damaged, or why it could not be read.
pub type FoundRecap = Result<Option<Recap>, Box<Unread>>;

pub fn read(folder: &Folder) -> FoundRecap {
    let read = folder.read_frame(RECAP);
    read.or_else(|error| if proves_damage(&error) { Ok(None) } else { Err(Box::new(Unread::from(&error))) })
}

pub fn write(folder: &Folder, recap: &Recap) -> io::Result<()> {
    folder.write_frame(RECAP, recap)
}

impl Inventory {
    /// Finds whether a whole rank keeps the commit's recap. It may be long, so it is read only if it `is_wanted`.
    pub(super) fn look_for_recap(&mut self, is_wanted: bool) {
        let mut copies = self.parts.values().filter_map(|streams| streams.get(RECAP_STREAM));
        let read = |extents: &[_]| decode(&crate::data_file::read_all(extents).ok()?);
        self.findings.recap = copies.clone().filter(|_| is_wanted).find_map(|extents| read(extents));
        self.findings.has_recap = if is_wanted { self.findings.recap.is_some() } else { copies.next().is_some() };
    }
}

fn decode(mut bytes: &[u8]) -> Option<Recap> {
    let mut requests = Vec::new();
    while !bytes.is_empty() {
        let request: &[u8];
        (request, bytes) = postcard::take_from_bytes(bytes).ok()?;
        requests.extend((!request.is_empty()).then(|| request.to_vec()));
    }
    Some(requests.into())
}

#[test]
fn requests_decode_whole_or_not_at_all() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let requests = Vec::from_iter((0..rng.usize(1..5)).map(|_| vec![rng.u8(..); rng.usize(1..300)]));
        let mut bytes = requests.iter().fold(vec![0], |bytes, request| postcard::to_extend(request, bytes).unwrap());
        assert_eq!(decode(&bytes), Some(requests.into()));
        assert_eq!(decode(&bytes[..bytes.len() - 1]), None);
        rng.fill(&mut bytes);
        assert!(decode(&bytes).is_none_or(|found| found.concat().len() < bytes.len()));
    }
}
