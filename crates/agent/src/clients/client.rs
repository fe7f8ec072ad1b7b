//! A client's requests, from their source to their replies. They are read no faster than they are answered.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use hashferry_control::random_bytes;
use hashferry_protocol::{Ask, Backlog, Bytes, Session, ToClient};

use crate::{Event, mailbox, read_ahead_bytes};

/// What a request takes while it waits, with its place in the queue and the allocator's share.
fn held_bytes(request: &[u8]) -> usize {
    request.len() + 96
}

/// The way to a desk.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    /// The launcher's own agent at this place.
    Agent(usize),
    Caller,
}

pub struct Client {
    pub backlog: Backlog,
    sessions: BTreeMap<Route, Session>,
    /// Tells the thread that reads how many bytes each reply has freed.
    freed: Option<Sender<usize>>,
    waits_for_turn: bool,
    pub told_of_requests: Option<bool>,
}

impl Client {
    pub fn new() -> Self {
        Self {
            backlog: Backlog::new(u64::from_le_bytes(random_bytes())),
            sessions: BTreeMap::new(),
            freed: None,
            waits_for_turn: false,
            told_of_requests: Some(false),
        }
    }

    /// Starts a thread that offers what is to be put in the backlog, and then `None`, unless `offer` says that nobody listens.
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
                bytes -= freed.try_iter().sum::<usize>();
                while bytes >= read_ahead_bytes() {
                    let Ok(fewer) = freed.recv() else { return };
                    bytes -= fewer;
                }
            }
            offer(None);
        })
    }

    /// Returns what is news in a desk's word. Each request gets one [`Event::Answer`] or [`Event::TooLarge`].
    pub fn hear(&mut self, route: Route, word: ToClient) -> Vec<Event> {
        match word {
            ToClient::Open(opening) => {
                self.sessions.insert(route, Session::new(&opening));
                let published = opening.published.map(|bytes| Event::Published(Arc::unwrap_or_clone(bytes)));
                return published.into_iter().chain(opening.budgets.map(Event::Serving)).collect();
            }
            ToClient::Closed => _ = self.sessions.remove(&route),
            ToClient::Turn { holder, is_own } => {
                self.backlog.holder = Some(holder);
                if !std::mem::replace(&mut self.waits_for_turn, !is_own) && !is_own {
                    return vec![Event::Notice(
                        "the job takes one client at a time, and another has it; waiting".into(),
                    )];
                }
            }
            ToClient::Grant(ids) => self.sessions.get_mut(&route).into_iter().for_each(|it| it.note_grant(ids.clone())),
            ToClient::Reply(id, reply) => return Vec::from_iter(self.settle(id, reply)),
            ToClient::Told(event) => return vec![event],
            ToClient::Run(_)
            | ToClient::Full
            | ToClient::Waits
            | ToClient::Refused(_)
            | ToClient::End(_)
            | ToClient::Hosts(_)
            | ToClient::DeskIs(_)
            | ToClient::Account(_) => {}
        }
        Vec::new()
    }

    /// `None` for a repeat.
    pub fn settle(&mut self, id: u64, reply: Result<Bytes, String>) -> Option<Event> {
        let request = self.backlog.settle(id, reply.as_ref().map_or(0, |answer| answer.len()))?;
        let _ = self.freed.as_ref().map(|freed| freed.send(held_bytes(&request)));
        Some(
            reply.map_or_else(
                |cause| Event::TooLarge { id, cause },
                |answer| Event::Answer(Arc::unwrap_or_clone(answer)),
            ),
        )
    }

    /// Whether it has requests, if no desk is open and that is news.
    pub fn news_for_closed_desks(&mut self) -> Option<bool> {
        let has_any = self.sessions.is_empty().then(|| self.backlog.oldest().is_some());
        (std::mem::replace(&mut self.told_of_requests, has_any) != has_any).then_some(has_any)?
    }

    /// Tells each desk what it has yet to hear, in one piece: a rank 0 that waits would begin a pass with the first alone.
    pub fn speak(&mut self, mut send: impl FnMut(Route, Vec<Ask>)) {
        for (route, session) in &mut self.sessions {
            let asks = Vec::from_iter(std::iter::from_fn(|| self.backlog.next_ask(session)));
            if !asks.is_empty() {
                send(*route, asks);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hashferry_protocol::{Allowance, Opening, Wish};

    use super::*;

    fn open(client: &mut Client, place: usize, allowance: Allowance) {
        client.hear(Route::Agent(place), ToClient::Open(Box::new(Opening { allowance, ..Opening::default() })));
    }

    #[test]
    fn long_requests_are_read_and_sent_within_their_bounds_and_in_order() {
        const BYTES: usize = 3 << 20;
        let ((source, requests), (offers, offered), mut client) = (channel(), channel(), Client::new());
        (0..20).for_each(|number| source.send(vec![number; BYTES]).unwrap());
        drop(source);
        client.fill_from(requests, move |request| offers.send(request).is_ok()).unwrap();
        open(&mut client, 0, Allowance { shared_bytes: 8 << 20, standing_bytes: u64::MAX });
        let (mut read, mut sent) = (0, Vec::new());
        for number in 0..20 {
            let needed = offered.iter().take((number + 3_usize).min(20).saturating_sub(read));
            for request in needed.chain(offered.try_iter()).flatten() {
                client.backlog.push(request);
                read += 1;
            }
            assert!((read - number) * BYTES < read_ahead_bytes() + BYTES);
            let mark = |ask: Ask| if let Wish::Request(id, it) = ask.wish { Some((id, it[0])) } else { None };
            client.speak(|_, asks| sent.extend(asks.into_iter().filter_map(mark)));
            assert_eq!((sent[number].1, sent.len()), (number as u8, 20.min(number + 2)));
            let mut is_news = |id| client.settle(id, Ok(Bytes::default())).is_some();
            assert!(!is_news(sent[number].0 + 1) && is_news(sent[number].0) && !is_news(sent[number].0));
        }
    }

    #[test]
    fn requests_that_wait_reach_a_desk_in_one_piece() {
        let (mut client, mut pieces) = (Client::new(), Vec::new());
        (0..15).for_each(|number| client.backlog.push(vec![number]));
        open(&mut client, 0, Allowance { shared_bytes: 99, standing_bytes: 99 });
        (0..2).for_each(|_| client.speak(|_, asks| pieces.push(asks.len())));
        assert_eq!(pieces, [15]);
    }

    #[test]
    fn an_agent_that_opens_late_takes_no_request_from_another() {
        let (mut client, mut places) = (Client::new(), Vec::new());
        [1, 0].into_iter().for_each(|place| open(&mut client, place, Allowance { shared_bytes: 9, standing_bytes: 9 }));
        client.backlog.push(vec![1]);
        client.speak(|route, asks| places.push((route == Route::Agent(1), matches!(asks[0].wish, Wish::Request(..)))));
        assert_eq!(places, [(false, true), (true, true)]);
    }
}
