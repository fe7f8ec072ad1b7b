//! The requests that wait for an answer. They are read no faster than they are answered.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};

use hashferry_control::{Requests, random_bytes};
use rustix::process::{Resource, getrlimit};

use crate::bounds::REQUESTS_AT_ONCE;
use crate::{mailbox, read_ahead_bytes};

/// What a request takes while it waits, with its place in the queue and the allocator's share.
fn held_bytes(request: &[u8]) -> usize {
    request.len() + 64
}

pub struct Queue {
    waiting: VecDeque<Vec<u8>>,
    first_id: u64,
    is_complete: bool,
    /// The agents that have asked for requests. One that has woken from a pause may ask for a rank 0 that is no more.
    askers: BTreeSet<usize>,
    /// Tells the thread that reads how many bytes each answer has freed.
    freed: Option<Sender<usize>>,
}

impl Queue {
    pub fn new() -> Self {
        // Far enough from those of every other launch.
        let first_id = u64::from_le_bytes(random_bytes()) >> 1;
        Self { waiting: VecDeque::new(), first_id, is_complete: false, askers: BTreeSet::new(), freed: None }
    }

    /// Starts a thread that offers what is to be [pushed](Self::push), until `offer` says that nobody listens.
    pub fn fill_from(
        &mut self,
        source: Receiver<Vec<u8>>,
        offer: impl Fn(Option<Vec<u8>>) -> bool + Send + 'static,
    ) -> io::Result<()> {
        let (sender, freed) = channel();
        self.freed = Some(sender);
        mailbox::spawn("requests", move || {
            let mut bytes = 0;
            for request in source {
                bytes += held_bytes(&request);
                if !offer(Some(request)) {
                    return;
                }
                while bytes >= read_ahead_bytes() {
                    let Ok(fewer) = freed.recv() else { return };
                    bytes -= fewer;
                }
            }
            offer(None);
        })
    }

    /// `None` says that no more will come.
    pub fn push(&mut self, request: Option<Vec<u8>>) {
        self.is_complete = request.is_none();
        self.waiting.extend(request);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// The agent at this place has a rank 0 that waits.
    pub fn note_asker(&mut self, place: usize) {
        self.askers.insert(place);
    }

    /// Those that have asked, once there is anything to tell them.
    pub fn take_askers(&mut self) -> BTreeSet<usize> {
        if self.is_complete || !self.waiting.is_empty() { std::mem::take(&mut self.askers) } else { BTreeSet::new() }
    }

    /// Those that rank 0 is shown next, if any are waiting.
    pub fn oldest(&self) -> Option<Requests> {
        let mut bytes = self.waiting.front()?.len();
        // They go into a memory file, which `ulimit -f` holds like any other.
        let most_bytes = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX).min(read_ahead_bytes() as u64 / 2);
        let further = self.waiting.iter().take(REQUESTS_AT_ONCE).skip(1).take_while(|request| {
            bytes += request.len();
            bytes as u64 <= most_bytes
        });
        Some((self.first_id, self.waiting.iter().take(1 + further.count()).cloned().collect()))
    }

    /// Returns whether this is the first answer to the oldest request.
    pub fn settle(&mut self, id: u64) -> bool {
        let Some(request) = (id == self.first_id).then(|| self.waiting.pop_front()).flatten() else { return false };
        self.first_id += 1;
        let _ = self.freed.as_ref().map(|freed| freed.send(held_bytes(&request)));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_requests_are_read_and_shown_within_their_bounds_and_in_order() {
        const BYTES: usize = 3 << 20;
        let ((source, requests), (offers, offered), mut queue) = (channel(), channel(), Queue::new());
        (0..20).for_each(|number| source.send(vec![number; BYTES]).unwrap());
        drop(source);
        queue.fill_from(requests, move |request| offers.send(request).is_ok()).unwrap();
        for number in 0..20 {
            while queue.waiting.len() < 3.min(20 - number) {
                queue.push(offered.recv().unwrap());
            }
            offered.try_iter().for_each(|request| queue.push(request));
            assert!(queue.waiting.len() * BYTES < read_ahead_bytes() + BYTES);
            let (id, shown) = queue.oldest().unwrap();
            assert_eq!((shown[0][0], shown.len()), (number as u8, 2.min(20 - number)));
            assert!(!queue.settle(id + 1) && queue.settle(id) && !queue.settle(id));
        }
        offered.iter().for_each(|request| queue.push(request));
        queue.note_asker(0);
        assert!(queue.take_askers().contains(&0) && queue.oldest().is_none());
    }

    #[test]
    fn an_agent_that_asks_late_takes_no_request_from_another() {
        for request in [Some(vec![1]), None] {
            let mut queue = Queue::new();
            [1, 0].into_iter().for_each(|place| queue.note_asker(place));
            assert!(queue.take_askers().is_empty());
            queue.push(request);
            assert!(queue.take_askers().contains(&1) && queue.take_askers().is_empty());
        }
    }
}
