//! Real switches and model ranks, joined by streams that move a random few bytes at a time, with very little credit.
//!
//! Every run follows from its seed, which a failure prints.

use std::collections::VecDeque;
use std::sync::Arc;

use fastrand::Rng;
use hashferry_control::seal::Damaged;
use zerocopy::IntoBytes;

use super::{Outgoing, Switch};
use crate::Placement;
use crate::wire::{EVERYONE, HEAD_BYTES, Head, Kind, RecordReader, SegmentWriter, TERMS_BYTES};

const CREDIT_BYTES: u32 = 96;

/// One exchange of all ranks: each message's sender, receiver and bytes, in that order.
struct Exchange {
    is_spread: bool,
    messages: Vec<(u32, u32, Vec<u8>)>,
}

impl Exchange {
    fn random(rng: &mut Rng, ranks: u32, is_spread: bool) -> Self {
        let (one_in, longest) = (rng.u32(1..2 * ranks + 1), rng.usize(2..400));
        let mut messages = Vec::new();
        for (from, to) in (0..ranks).flat_map(|from| (0..ranks).map(move |to| (from, to))) {
            if rng.u32(0..one_in) == 0 && from != to {
                messages.push((from, to, (0..rng.usize(1..longest)).map(|_| rng.u8(..)).collect()));
            }
        }
        Self { is_spread, messages }
    }

    /// What a rank writes, and the frames that it must get, by the numbers of its wishes.
    fn script(&self, rank: u32, ranks: u32) -> (Vec<u8>, Vec<Vec<u8>>) {
        let sent = self.messages.iter().filter(|message| message.0 == rank).map(|(_, to, bytes)| (*to, bytes));
        let due = self.messages.iter().filter(|message| message.1 == rank).map(|(from, _, bytes)| (*from, bytes));
        let frame =
            |to: u32, bytes: &[u8]| [Head::new(Kind::Frame, rank, to, 0, bytes.len()).as_bytes(), bytes].concat();
        if self.is_spread {
            return (frame(EVERYONE, &spread_frame(rank, sent)), vec![spread_frame(ranks - 1, due)]);
        }
        let wishes =
            due.clone().zip(0..).map(|((from, _), number)| Head::new(Kind::Want, from, rank, number, 0).record());
        (
            wishes.chain(sent.map(|(to, bytes)| frame(to, bytes))).flatten().collect(),
            due.map(|(_, bytes)| bytes.clone()).collect(),
        )
    }
}

fn spread_frame<'a>(maximum: u32, segments: impl Iterator<Item = (u32, &'a Vec<u8>)>) -> Vec<u8> {
    let (mut body, mut writer) = ([0, maximum, 0, 0].as_bytes().to_vec(), SegmentWriter::default());
    for (rank, bytes) in segments {
        writer.start(rank, bytes.len(), |byte| body.push(byte));
        body.extend(bytes);
    }
    [&[7; TERMS_BYTES], (body.len() as u64).as_bytes(), &body].concat()
}

#[derive(Default)]
struct Rank {
    /// The exchanges that it has begun.
    begun: usize,
    unwritten: VecDeque<u8>,
    /// What it has written, and its router has not read.
    ring: Vec<u8>,
    reader: RecordReader,
    /// What each of the exchange's frames still lacks.
    due: Vec<Vec<u8>>,
    is_paused: bool,
    has_left: bool,
    mourns: Option<u32>,
}

impl Rank {
    fn is_between_exchanges(&self) -> bool {
        self.unwritten.is_empty() && self.due.iter().all(Vec::is_empty)
    }

    fn hear(&mut self, mut bytes: &[u8]) {
        while let Some(record) = self.reader.take(&mut bytes) {
            let (head, payload) = (Head::of(&record), &record[HEAD_BYTES..]);
            if head.kind() == Some(Kind::Gone) {
                self.mourns = Some(head.from);
            } else {
                let due: Vec<u8> = self.due[head.number as usize].drain(..payload.len()).collect();
                assert_eq!(due, payload);
            }
        }
    }
}

struct World {
    rng: Rng,
    placement: Arc<Placement>,
    switches: Vec<Switch>,
    ranks: Vec<Rank>,
    exchanges: Vec<Exchange>,
    /// Flips one bit in so many of the portions that move, after which nothing is checked but that no switch panics.
    damage_one_in: Option<u32>,
    /// The bits that have passed between machines, and which of them is to be flipped.
    crossed_bits: usize,
    flipped_bit: Option<usize>,
    /// The most that one router has had waiting for its links.
    most_queued_bytes: usize,
}

impl World {
    fn new(seed: u64, spread_one_in: u32) -> Self {
        println!("seed {seed}");
        let mut rng = Rng::with_seed(seed);
        let (ranks, machines, is_dealt) = (rng.u32(2..20), rng.u16(1..13), rng.bool());
        let mut seats: Vec<_> = (0..ranks).map(|_| (rng.u16(0..machines), rng.u16(0..2))).collect();
        if !is_dealt {
            seats.sort_unstable();
        }
        let placement = Arc::new(Placement::new(seats.into_iter()).with_radices([rng.u32(2..20), rng.u32(2..7)]));
        let exchange = |_| {
            let is_spread = rng.u32(0..spread_one_in) == 0;
            Exchange::random(&mut rng, ranks, is_spread)
        };
        let exchanges = (0..10).map(exchange).collect();
        Self::with(rng, placement, exchanges)
    }

    fn with(rng: Rng, placement: Arc<Placement>, exchanges: Vec<Exchange>) -> Self {
        let switch = |router| Switch::new(placement.clone(), router, CREDIT_BYTES);
        Self {
            exchanges,
            switches: (0..placement.routers.len() as u32).map(switch).collect(),
            ranks: super::defaults(placement.ranks() as usize),
            damage_one_in: None,
            crossed_bits: 0,
            flipped_bit: None,
            most_queued_bytes: 0,
            placement,
            rng,
        }
    }

    /// Runs until nothing can move. In each sweep, a random share of the steps is put off.
    fn run(&mut self) -> std::io::Result<()> {
        let mut is_still = false;
        loop {
            let (mut has_moved, taken) = (false, if is_still { 1.0 } else { self.rng.f32() });
            for rank in 0..self.ranks.len() {
                has_moved |= self.rng.f32() < taken && self.step_rank(rank)?;
            }
            for router in 0..self.switches.len() {
                for link in 0..self.switches[router].outlets.neighbours.len() {
                    has_moved |= self.rng.f32() < taken && self.step_link(router, link)?;
                }
            }
            if is_still && !has_moved {
                return Ok(());
            }
            is_still = !has_moved;
        }
    }

    fn damage(&mut self, bytes: &mut [u8]) {
        if self.damage_one_in.is_some_and(|one_in| self.rng.u32(0..one_in) == 0) && !bytes.is_empty() {
            bytes[self.rng.usize(..bytes.len())] ^= 1 << self.rng.u8(0..8);
        }
    }

    fn step_link(&mut self, router: usize, link: usize) -> std::io::Result<bool> {
        let outlets = &mut self.switches[router].outlets;
        self.most_queued_bytes = self.most_queued_bytes.max(outlets.to_links.iter().map(Outgoing::bytes).sum());
        let (queue, other) = (outlets.to_links[link].ready(), outlets.neighbours[link] as usize);
        let mut bytes: Vec<u8> = queue.slices().flatten().take(self.rng.usize(1..600)).copied().collect();
        queue.advance(bytes.len());
        if outlets.machine_over(link).is_some() {
            let bit = self.flipped_bit.and_then(|bit| bit.checked_sub(self.crossed_bits));
            bit.filter(|bit| bit / 8 < bytes.len()).inspect(|bit| bytes[*bit / 8] ^= 1 << (*bit % 8));
            self.crossed_bits += 8 * bytes.len();
        }
        self.damage(&mut bytes);
        let back = self.switches[other].outlets.link_to(router as u32);
        self.switches[other].read_link(back, &bytes).map(|_| !bytes.is_empty())
    }

    fn step_rank(&mut self, number: usize) -> std::io::Result<bool> {
        let (rank, mut has_moved) = (&mut self.ranks[number], false);
        let is_active = !rank.is_paused && !rank.has_left && rank.mourns.is_none();
        if let Some(exchange) = self.exchanges.get(rank.begun).filter(|_| is_active && rank.is_between_exchanges()) {
            let (bytes, due) = exchange.script(number as u32, self.placement.ranks());
            (rank.unwritten, rank.due, rank.begun, has_moved) = (bytes.into(), due, rank.begun + 1, true);
        }
        let count = if is_active { rank.unwritten.len().min(200 - rank.ring.len()) } else { 0 };
        let mut written: Vec<u8> = rank.unwritten.drain(..count).collect();
        self.damage(&mut written);

        let (rank, switch) = (&mut self.ranks[number], &mut self.switches[self.placement.router_of[number] as usize]);
        let port = switch.outlets.port_of(number as u32).unwrap();
        rank.ring.extend(written);
        let read = switch.read_rank(port, &rank.ring[..rank.ring.len().min(self.rng.usize(1..250))])?;
        rank.ring.drain(..read);
        has_moved |= rank.has_left && switch.note_departure(port, rank.ring.is_empty())?;
        let mut room = if is_active { self.rng.usize(1..300) } else { 0 };
        has_moved |= switch.write_rank(port, |bytes| {
            let bytes = &bytes[..bytes.len().min(room)];
            room -= bytes.len();
            match self.damage_one_in {
                None => rank.hear(bytes),
                Some(_) if !bytes.is_empty() => rank.due.clear(),
                Some(_) => {}
            }
            bytes.len()
        })?;
        Ok(has_moved || count > 0 || read > 0)
    }

    fn has_finished(&self, rank: usize) -> bool {
        self.ranks[rank].begun == self.exchanges.len() && self.ranks[rank].is_between_exchanges()
    }
}

#[test]
fn every_frame_and_segment_arrives_once_and_in_order_wherever_ranks_run() {
    for seed in 0..400 {
        let mut world = World::new(seed, 3);
        let paused = world.rng.usize(..world.ranks.len());
        for is_paused in [true, false] {
            world.ranks[paused].is_paused = is_paused;
            world.run().unwrap();
        }
        assert!((0..world.ranks.len()).all(|rank| world.has_finished(rank)));
    }
}

#[test]
fn a_paused_rank_holds_up_only_those_who_need_it_and_little_waits_for_it() {
    for seed in 0..200 {
        let mut world = World::new(seed, u32::MAX);
        // Rank 1 sends to rank 0 without end, and nobody else needs either.
        for exchange in &mut world.exchanges {
            exchange.messages.retain(|&(from, to, _)| from > 1 && to > 1);
            exchange.messages.push((1, 0, vec![9; 1000]));
        }
        world.ranks[0].is_paused = true;
        world.run().unwrap();
        assert!((2..world.ranks.len()).all(|rank| world.has_finished(rank)));
        let sender = &world.ranks[1];
        assert_eq!((sender.begun, sender.unwritten.len() + sender.ring.len()), (1, 1000 - CREDIT_BYTES as usize));
    }
}

#[test]
fn the_waits_of_a_spread_lead_to_the_rank_that_has_not_posted() {
    for seed in 0..200 {
        let mut world = World::new(seed, 1);
        let culprit = world.rng.u32(..world.placement.ranks());
        world.ranks[culprit as usize].is_paused = true;
        world.run().unwrap();
        let awaited = |rank: &u32| Some(world.switches[world.placement.router_of[*rank as usize] as usize].awaited());
        for rank in 0..world.placement.ranks() {
            assert!(std::iter::successors(Some(rank), awaited).take(8).any(|rank| rank == culprit));
        }
    }
}

#[test]
fn nobody_waits_for_ever_for_a_rank_that_has_left() {
    for seed in 0..200 {
        let mut world = World::new(seed, 4);
        let first = world.rng.usize(..world.ranks.len());
        world.ranks[first].has_left = true;
        for _ in 0..world.ranks.len() {
            world.run().unwrap();
            world.ranks.iter_mut().for_each(|rank| rank.has_left |= rank.mourns.is_some());
        }
        assert!((0..world.ranks.len()).all(|rank| world.has_finished(rank) || world.ranks[rank].has_left));
    }
}

/// The most that a router queues, in units of what each rank sends and gets. The routers' grid is 16 by 16.
fn passes_at_the_fullest_router(owner: fn(u32) -> u32) -> usize {
    const PASS_BYTES: usize = 4000;
    let placement = Placement::new((0..256).map(|machine| (machine, 0))).with_radices([16, 16]);
    let pairs = (0..256).map(|from| (from, owner(from))).filter(|(from, to)| from != to);
    let messages = pairs.map(|(from, to)| (from, to, vec![9; PASS_BYTES])).collect();
    let mut world = World::with(Rng::with_seed(1), Arc::new(placement), vec![Exchange { is_spread: true, messages }]);
    world.run().unwrap();
    assert!((0..256).all(|rank| world.has_finished(rank)));
    world.most_queued_bytes / PASS_BYTES
}

/// See `journal/bugs/B3-what-is-whole-on-every-rank.md`.
#[test]
#[should_panic = "a relay holds its row's traffic"]
fn known_issue_a_relay_holds_little_when_its_row_sends_to_one_column() {
    let shifted = passes_at_the_fullest_router(|from| from ^ 17);
    assert!(shifted < 8, "{shifted} passes, though no two meet");
    let transposed = passes_at_the_fullest_router(|from| from % 16 * 16 + from / 16);
    assert!(transposed < 8, "a relay holds its row's traffic: {transposed} passes");
}

/// The ranks compare each byte that they get with what was sent.
#[test]
fn a_bit_that_flips_between_machines_is_found_and_reaches_no_rank() {
    for seed in 0..150 {
        let mut sound = World::new(seed, 2);
        sound.run().unwrap();
        for _ in 0..sound.crossed_bits.min(8) {
            let mut world = World::new(seed, 2);
            world.flipped_bit = Some(sound.rng.usize(..sound.crossed_bits));
            assert!(world.run().is_err_and(|error| Damaged::caused(&error)), "bit {:?}", world.flipped_bit);
        }
    }
}

#[test]
fn damaged_streams_are_refused_without_a_panic() {
    let is_refused = |&seed: &u64| {
        let mut world = World::new(seed, 2);
        world.damage_one_in = Some(20);
        world.run().is_err()
    };
    assert!((0..3000).filter(is_refused).count() > 1000);
}
