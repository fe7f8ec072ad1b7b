//! A model of a rank, which draws for each frame whether it goes through the ring, in a sheaf, or stays in a box.

use std::collections::VecDeque;

use fastrand::Rng;
use zerocopy::{FromBytes, IntoBytes};

use crate::Runs;
use crate::limits::{BOX_BYTES, SHEAF_BYTES};
use crate::shared::Lender;
use crate::wire::{
    EVERYONE, FRAME_HEADER_BYTES, HEAD_BYTES, Head, Kind, Landed, Lent, LentPost, Place, Riders, SegmentWriter,
    SheafLane, Span, TERMS_BYTES, frame_header, marks,
};

const OUTBOX: usize = 0;
const INBOX: usize = 1;
/// For frames of unknown size.
const ROOM: u64 = 2 * BOX_BYTES;

const RIDERS: Riders = Riders { sums: 2, maxima: 1 };

/// One exchange of all ranks: each message's sender, receiver and bytes, in that order.
pub struct Exchange {
    pub is_spread: bool,
    pub messages: Vec<(u32, u32, Vec<u8>)>,
}

impl Exchange {
    pub fn random(rng: &mut Rng, ranks: u32, is_spread: bool) -> Self {
        let (one_in, longest) = (rng.u32(1..2 * ranks + 1), [30, 30, 400, 400, 900][rng.usize(..5)]);
        let longest = rng.usize(2..longest);
        let passes = if is_spread { 1 } else { rng.u32(1..3) };
        let mut messages = Vec::new();
        for (from, to) in (0..passes * ranks).flat_map(|from| (0..ranks).map(move |to| (from % ranks, to))) {
            if rng.u32(0..one_in) == 0 && from != to {
                messages.push((from, to, (0..rng.usize(1..longest)).map(|_| rng.u8(..)).collect()));
            }
        }
        Self { is_spread, messages }
    }
}

/// How a rank treats its frames.
#[derive(Clone, Copy, PartialEq)]
pub enum Habit {
    Copies,
    Lends,
    /// It gives all its frames before it asks for any.
    Gives,
    Draws,
}

/// A frame that a rank waits for.
struct Due {
    /// What it still lacks.
    bytes: Vec<u8>,
    place: Option<Place>,
    /// It is no sheaf and no spread.
    is_plain: bool,
}

pub struct Rank {
    number: u32,
    /// Those of the job, while it is in a spread.
    spread_ranks: Option<u32>,
    pub boxes: Lender,
    pub habit: Habit,
    /// The exchanges that it has begun.
    pub begun: usize,
    /// The exchange that it is late for, and does not begin.
    pub late_for: Option<usize>,
    pub unwritten: VecDeque<u8>,
    /// What it has written, and its router has not read.
    pub ring: Vec<u8>,
    /// What its router has written, and it has not read.
    pub unread: Vec<u8>,
    /// It reads nothing until its router wakes it.
    pub is_asleep: bool,
    ended_frames: u32,
    heard: Vec<u8>,
    due: Vec<Due>,
    /// Of the outbox and the inbox.
    used_bytes: [u64; 2],
    pub lent: u32,
    /// The wishes of a rank that gives, until it is back from its local work.
    pub later: Vec<u8>,
    pub is_at_work: bool,
    pub is_paused: bool,
    pub has_left: bool,
    pub mourns: Option<u32>,
}

impl Rank {
    pub fn new(number: u32, boxes: Lender) -> Self {
        let (unwritten, ring, heard, due, later, mourns) = Default::default();
        let (begun, used_bytes, lent, is_at_work, is_paused, has_left) = Default::default();
        let habit = Habit::Draws;
        Self {
            number,
            spread_ranks: None,
            boxes,
            habit,
            begun,
            late_for: None,
            unwritten,
            ring,
            unread: Vec::new(),
            is_asleep: false,
            ended_frames: 0,
            heard,
            due,
            used_bytes,
            lent,
            later,
            is_at_work,
            is_paused,
            has_left,
            mourns,
        }
    }

    pub fn is_between_exchanges(&self) -> bool {
        let has_all = self.due.iter().all(|due| due.bytes.is_empty());
        self.unwritten.is_empty() && has_all && self.boxes.tally().returned() == self.lent
    }

    /// It overwrites its outbox at once, so a loan that came back too early shows as a wrong byte.
    pub fn begin(&mut self, exchange: &Exchange, ranks: u32, rng: &mut Rng) {
        let (rank, terms) = (self.number, [self.begun as u8; TERMS_BYTES]);
        let sent = exchange.messages.iter().filter(|message| message.0 == rank).map(|(_, to, bytes)| (*to, bytes));
        let due = exchange.messages.iter().filter(|message| message.1 == rank).map(|(from, _, bytes)| (*from, bytes));
        let frame = |(partner, payload): (u32, &Vec<u8>)| {
            (partner, [&terms, (payload.len() as u64).as_bytes(), payload].concat())
        };
        let (sent, due): (Vec<_>, Vec<_>) = match exchange.is_spread {
            true => {
                let [sent, due] = [segments(front(rank..rank + 1), sent), segments(front(0..ranks), due)];
                (vec![frame((EVERYONE, &sent))], vec![frame((EVERYONE, &due))])
            }
            false => (sent.map(frame).collect(), due.map(frame).collect()),
        };
        self.write(Span { start: 0, bytes: self.used_bytes[OUTBOX] }, &vec![0xEE; self.used_bytes[OUTBOX] as usize]);
        self.spread_ranks = exchange.is_spread.then_some(ranks);
        (self.begun, self.used_bytes, self.due) = (self.begun + 1, [0, 0], Vec::new());
        self.boxes.tally().clear_room();

        let gives =
            !exchange.is_spread && (self.habit == Habit::Gives || self.habit == Habit::Draws && rng.u8(..4) == 0);
        let room = Span { start: ROOM, bytes: if exchange.is_spread { BOX_BYTES } else { rng.u64(..1500) } };
        let (mut wishes, mut sends) = (Vec::new(), Vec::new());
        let may_bind = self.habit == Habit::Draws && !exchange.is_spread && !gives;
        let (mut due, mut sent) = (&due[..], &sent[..]);
        let may_bind_wishes = may_bind && due.is_sorted_by(|one, next| one.0 < next.0);
        while let Some((from, frame)) = due.first() {
            if let Some((sheaf, lanes)) = self.sheaf(Kind::WantSheaf, due).filter(|_| may_bind_wishes && rng.bool()) {
                let payloads = due.split_off(..lanes).unwrap().iter().map(|(_, frame)| &frame[FRAME_HEADER_BYTES..]);
                let payloads = payloads.collect::<Vec<_>>().concat();
                self.due.push(Due {
                    bytes: [&frame_header(&terms, payloads.len()), &payloads[..]].concat(),
                    place: None,
                    is_plain: false,
                });
                wishes.extend(sheaf);
            } else {
                wishes.extend(self.wish(*from, frame.clone(), room, rng));
                due = &due[1..];
            }
        }
        while let Some((to, frame)) = sent.first() {
            let sheaf = self.sheaf(Kind::Sheaf, sent).filter(|_| may_bind && rng.bool());
            let (bytes, frames) = sheaf.unwrap_or_else(|| (self.send(*to, frame, gives, rng), 1));
            sends.extend(bytes);
            sent = &sent[frames..];
        }
        if gives {
            self.later = std::mem::take(&mut wishes);
        }
        self.unwritten = [wishes, sends].concat().into();
    }

    /// A record for as many of these frames as fit one sheaf, and their number.
    fn sheaf(&self, kind: Kind, frames: &[(u32, Vec<u8>)]) -> Option<(Vec<u8>, usize)> {
        let fits = |count: &usize| frames[..*count].iter().map(|(_, frame)| frame.len()).sum::<usize>() <= SHEAF_BYTES;
        let frames = &frames[..(1..=frames.len()).take_while(fits).last()?];
        let mut body = [&frames[0].1[..TERMS_BYTES], (frames.len() as u16).as_bytes()].concat();
        for (rank, frame) in frames {
            body.extend(SheafLane { rank: *rank, bytes: (frame.len() - FRAME_HEADER_BYTES) as u16 }.as_bytes());
        }
        frames.iter().filter(|_| kind == Kind::Sheaf).for_each(|(_, frame)| body.extend(&frame[FRAME_HEADER_BYTES..]));
        let head = Head::new(kind, self.number, self.number, self.due.len() as u32, body.len());
        Some(([head.as_bytes(), &body].concat(), frames.len()))
    }

    fn uses_box(&self, rng: &mut Rng) -> bool {
        if self.habit == Habit::Draws { rng.u8(..3) > 0 } else { self.habit != Habit::Copies }
    }

    fn wish(&mut self, from: u32, frame: Vec<u8>, room: Span, rng: &mut Rng) -> Vec<u8> {
        let is_offered = self.uses_box(rng);
        let is_sized = is_offered && from != EVERYONE && rng.bool();
        let place = is_sized.then(|| self.take_place(INBOX, frame.len() - FRAME_HEADER_BYTES, rng));
        let (rank, number) = (self.number, self.due.len() as u32);
        self.due.push(Due { bytes: frame, place, is_plain: from != EVERYONE });
        let record = |kind, body: &[u8]| [Head::new(kind, from, rank, number, body.len()).as_bytes(), body].concat();
        match place {
            Some(place) => record(Kind::WantAt, place.as_bytes()),
            None if is_offered => record(Kind::WantWithin, room.as_bytes()),
            None if from == EVERYONE => Vec::new(),
            None => record(Kind::Want, &[]),
        }
    }

    fn send(&mut self, to: u32, frame: &[u8], gives: bool, rng: &mut Rng) -> Vec<u8> {
        let rank = self.number;
        let number = self.spread_ranks.map_or(0, |_| RIDERS.number());
        let record = |kind, body: &[u8]| [Head::new(kind, rank, to, number, body.len()).as_bytes(), body].concat();
        if !gives && !self.uses_box(rng) {
            return record(if to == EVERYONE { Kind::Post } else { Kind::Frame }, frame);
        }
        let (&header, payload) = frame.split_first_chunk().unwrap();
        let mut place = self.take_place(OUTBOX, payload.len(), rng);
        if let Some(ranks) = self.spread_ranks {
            place[0].bytes = payload.len() as u64;
            self.write(place[0], payload);
            let post = LentPost { header, payload: place[0], marks: marks(&payload[RIDERS.front_bytes()..], ranks) };
            return record(Kind::LendPost, post.as_bytes());
        }
        let (first, second) = payload.split_at(place[0].bytes as usize);
        self.write(place[0], first);
        self.write(place[1], second);
        self.lent += 1;
        record(if gives { Kind::Give } else { Kind::Lend }, Lent { header, place }.as_bytes())
    }

    /// Two spans with a gap between them.
    fn take_place(&mut self, index: usize, bytes: usize, rng: &mut Rng) -> Place {
        let (start, bytes) = (index as u64 * BOX_BYTES + self.used_bytes[index], bytes as u64);
        let first = if rng.bool() { bytes } else { rng.u64(..=bytes) };
        self.used_bytes[index] += bytes + 3;
        [Span { start, bytes: first }, Span { start: start + first + 3, bytes: bytes - first }]
    }

    fn write(&self, span: Span, bytes: &[u8]) {
        self.boxes.stretch(span).unwrap().write(0, bytes).unwrap();
    }

    pub fn fall_asleep_if(&mut self, is_tired: bool) {
        let lacking = self.due.iter().filter(|due| !due.bytes.is_empty());
        self.is_asleep = is_tired && self.unwritten.is_empty() && self.later.is_empty() && lacking.clone().count() > 0;
        self.boxes.tally().want_frames(self.ended_frames + lacking.filter(|due| due.is_plain).count() as u32);
    }

    /// Compares each byte that it is given, or is told of, with what was sent.
    pub fn hear(&mut self) {
        self.heard.append(&mut self.unread);
        while let Some((head, _)) =
            Head::read_from_prefix(&self.heard).ok().filter(|(head, rest)| head.bytes <= rest.len() as u64)
        {
            let mut got: Vec<u8> = self.heard.drain(..HEAD_BYTES + head.bytes as usize).skip(HEAD_BYTES).collect();
            self.ended_frames += u32::from(head.ends_frame());
            if head.kind() == Some(Kind::Gone) {
                self.mourns = Some(head.from);
                continue;
            }
            if head.kind() == Some(Kind::Landed) {
                let Landed { header, offset, bytes } = Landed::read_from_bytes(&got).unwrap();
                let spans =
                    self.due[head.number as usize].place.map_or(vec![Span { start: ROOM + offset, bytes }], Vec::from);
                got = header.to_vec();
                spans.into_iter().for_each(|span| self.boxes.stretch(span).unwrap().append_to(&mut got).unwrap());
            }
            if let Some(ranks) = self.spread_ranks {
                got = in_order(&got, ranks);
                assert_eq!(got.len(), self.due[0].bytes.len());
            }
            let due: Vec<u8> = self.due[head.number as usize].bytes.drain(..got.len()).collect();
            assert_eq!(due, got);
        }
    }

    /// After damage, anything will do for all that it waits for.
    pub fn stop_waiting(&mut self) {
        self.due.clear();
    }
}

/// What comes before the segments, once these ranks have added theirs. Each rank has a bit of its own in one sum.
fn front(ranks: std::ops::Range<u32>) -> Vec<u8> {
    let bits = ranks.clone().map(|rank| 1u64 << (rank % 64)).fold(0, u64::wrapping_add);
    [[0, ranks.end, 0, 0].as_bytes(), [ranks.len() as u64, bits, u64::from(ranks.end) << 32].as_bytes()].concat()
}

fn segments(mut body: Vec<u8>, segments: impl Iterator<Item = (u32, impl AsRef<[u8]>)>) -> Vec<u8> {
    let mut writer = SegmentWriter::default();
    for (rank, bytes) in segments {
        writer.start(rank, bytes.as_ref().len(), |byte| body.push(byte));
        body.extend(bytes.as_ref());
    }
    body
}

/// The result of a spread, as if it had come in one run.
fn in_order(result: &[u8], ranks: u32) -> Vec<u8> {
    let (header, payload) = result.split_at(FRAME_HEADER_BYTES);
    let (terms, (front, rest)) = (header.first_chunk().unwrap(), payload.split_at(RIDERS.front_bytes()));
    assert_eq!(header, frame_header(terms, payload.len()));
    let payload = segments(front.to_vec(), Runs::find(rest, ranks).unwrap().merge(rest, ranks));
    [&frame_header(terms, payload.len()), &payload[..]].concat()
}
