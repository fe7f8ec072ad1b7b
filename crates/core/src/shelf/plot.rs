//! Writes a stream straight into one of the store's files. By way of the agent each byte is copied three times, and the agent's
//! thread takes the core of some other rank, for which all then wait.
//!
//! Whatever fails is left to the agent, which knows what to do about a disk that is full or broken.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use hashferry_control::{BLOCK_BYTES, Caching, Edit, ToAgent, ToRank, wire};

use super::file::check_size_limit;
use crate::agent::Agent;

pub struct Plot {
    file: File,
    free: Range<u64>,
    caching: Caching,
}

impl Plot {
    pub fn ask(agent: &Agent, expected: Edit, caching: Caching) -> Option<Self> {
        agent.tell(&ToAgent::AskPlot(expected, caching), &[]).ok()?;
        let free = agent.answer(|answer| if let ToRank::Plot(free) = answer { Some(free) } else { None }).ok()?;
        let file = wire::receive_files(agent).ok()?.pop()?;
        check_size_limit(free.end).ok().map(|()| Self { file, free, caching })
    }

    pub fn has_room_for(&self, caching: Caching) -> bool {
        self.caching == caching && !self.free.is_empty()
    }

    /// Deposits as many of the edit's bytes as there is room for, and returns how many those are.
    pub fn write(&mut self, agent: &Agent, mut edit: Edit, bytes: &[u8]) -> Option<u64> {
        let len = edit.append_bytes.min(self.free.end - self.free.start);
        let bytes = &bytes[..len as usize];
        let (checksums, began) = (bytes.chunks(BLOCK_BYTES).map(crc32fast::hash).collect(), Instant::now());
        self.file.write_all_at(bytes, self.free.start).ok()?;
        (edit.append_bytes, self.free.start) = (len, self.free.start + len);
        agent.tell(&ToAgent::Plotted { edit, checksums, time: began.elapsed() }, &[]).ok().map(|()| len)
    }
}
