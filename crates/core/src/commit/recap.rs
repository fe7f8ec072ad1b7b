//! The requests that would give a new build what does not follow from its job. A few ranks keep them whole in their commits, where
//! an agent can read them though other ranks are lost. They take no memory.

use hashferry_control::{Caching, Edit, RECAP_STREAM, ToAgent};

use super::Commits;
use crate::Result;

/// An odd number, so that their second copies, which lie halfway round the hosts, fall between them.
const KEEPERS: u64 = 5;

impl Commits {
    /// Has every later cut hold the recap, which must then get each such request. Returns whether this rank still needs the earlier ones.
    pub fn take_up_recap(&mut self, rank: u32, size: u32) -> Result<bool> {
        let is_keeper = (0..KEEPERS).any(|keeper| keeper * u64::from(size) / KEEPERS == u64::from(rank));
        let may_build_again = self.depot.is_some() && !self.has_one_copy();
        self.recap_bytes = (is_keeper && may_build_again).then(|| self.streams.length(RECAP_STREAM));
        let is_new = self.recap_bytes == Some(0);
        if is_new { self.extend_recap(&[]).map(|()| true) } else { Ok(false) }
    }

    /// Drops all requests, since the next ones replace what those have done.
    pub fn clear_recap(&mut self) -> Result<()> {
        self.recap_bytes = self.recap_bytes.map(|_| 0);
        // The next cut must edit the stream, even if that has its old length again.
        self.recap_bytes.inspect(|_| self.streams.set(RECAP_STREAM, None));
        self.extend_recap(&[])
    }

    /// Adds a request, if this rank keeps them.
    pub fn extend_recap(&mut self, request: &[u8]) -> Result<()> {
        let Some(old_bytes) = self.recap_bytes else { return Ok(()) };
        let bytes = postcard::to_stdvec(request).expect("bytes serialise");
        let edit = Edit { stream: RECAP_STREAM.into(), keep: 0..old_bytes, append_bytes: bytes.len() as u64 };
        self.recap_bytes = Some(old_bytes + edit.append_bytes);
        self.agent().tell(&ToAgent::Deposit(edit, Caching::WriteThrough), &[&bytes])
    }
}
