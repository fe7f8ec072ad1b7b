//! Reads a pipe ahead of the answers, whatever holds those up, so that a driver may write before it reads.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use hashferry_agent::{Blocking, read_ahead_bytes};

const BLOCK_BYTES: usize = 64 << 10;

#[derive(Default)]
struct State {
    blocks: VecDeque<VecDeque<u8>>,
    /// Read, and not yet given back by a [`Share`].
    held_bytes: usize,
    /// The rest of a line is awaited, which no bound may keep away.
    is_awaited: bool,
    end: Option<io::Result<()>>,
}

#[derive(Clone, Default)]
pub struct Feed(Arc<(Mutex<State>, Condvar)>);

/// A line's part of what may be read ahead. Drop it with the line's reply.
pub struct Share(Feed, usize);

impl Feed {
    pub fn start(pipe: File) -> io::Result<Self> {
        let feed = Self::default();
        let filled = feed.clone();
        super::spawn("feed", move || {
            let end = filled.fill(&pipe);
            filled.change(|state| state.end = Some(end));
        })?;
        Ok(feed)
    }

    /// For so many of the bytes that have been taken.
    pub fn share(&self, bytes: usize) -> Share {
        Share(self.clone(), bytes)
    }

    fn fill(&self, pipe: &File) -> io::Result<()> {
        let mut buffer = vec![0; BLOCK_BYTES];
        loop {
            drop(self.wait_until(|state| state.held_bytes < read_ahead_bytes() || state.is_awaited));
            let bytes = match Blocking(pipe).read(&mut buffer)? {
                0 => return Ok(()),
                count => &buffer[..count],
            };
            self.change(|state| {
                (state.held_bytes, state.is_awaited) = (state.held_bytes + bytes.len(), false);
                match state.blocks.back_mut().filter(|block| block.len() + bytes.len() <= BLOCK_BYTES) {
                    Some(block) => block.extend(bytes),
                    None => state.blocks.push_back(bytes.to_vec().into()),
                }
            });
        }
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.wait_until(|_| true));
        self.0.1.notify_all();
    }

    fn wait_until(&self, is_ready: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        let (state, changed) = &*self.0;
        let state = state.lock().unwrap_or_else(PoisonError::into_inner);
        changed.wait_while(state, |state| !is_ready(state)).unwrap_or_else(PoisonError::into_inner)
    }
}

impl Read for Feed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.change(|state| state.is_awaited = state.blocks.is_empty());
        let mut state = self.wait_until(|state| !state.blocks.is_empty() || state.end.is_some());
        let Some(mut block) = state.blocks.pop_front() else {
            return state.end.replace(Ok(())).unwrap_or(Ok(())).map(|()| 0);
        };
        let count = block.read(buffer);
        if !block.is_empty() {
            state.blocks.push_front(block);
        }
        count
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.change(|state| state.held_bytes -= self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::OwnedFd;

    use super::*;

    #[test]
    fn more_than_the_bound_arrives_whole_though_no_share_is_given_back() {
        let (reader, mut writer) = io::pipe().unwrap();
        rustix::io::ioctl_fionbio(&reader, true).unwrap();
        let mut feed = Feed::start(OwnedFd::from(reader).into()).unwrap();
        let sent: Vec<u8> = (0..read_ahead_bytes() + (1 << 20)).map(|place| (place % 251) as u8).collect();
        let (ahead, rest) = sent.split_at(read_ahead_bytes());
        ahead.chunks(10_007).for_each(|piece| writer.write_all(piece).unwrap());
        let mut got = Vec::new();
        std::thread::scope(|scope| {
            scope.spawn(move || writer.write_all(rest).unwrap());
            feed.read_to_end(&mut got).unwrap();
        });
        assert!(got == sent);
    }
}
