//! Real switches and model ranks, joined by streams that move a random few bytes at a time, with very little credit.
//!
//! Every run follows from its seed, which a failure prints.

mod rank;
mod spreads;
mod tests;

use std::sync::Arc;

use fastrand::Rng;

use self::rank::{Exchange, Rank};
use super::spread::Bug;
use super::{Frames, Outgoing, Queue, Switch};
use crate::Placement;
use crate::limits::{Allowance, BUNDLE_BYTES, Credit};
use crate::shared::{Layout, Lender, Owner};
use crate::wire::Kind;

/// Just enough for a sheaf, or for two.
const CREDITS_BYTES: [u32; 2] = [crate::limits::SHEAF_BYTES as u32, 400];

/// A few parts of each kind.
const ALLOWANCE: Allowance = Allowance {
    early_bytes: 2000,
    open_bytes: 1500,
    backlog_bytes: 800,
    inbox_bytes: 600,
    read_bytes: 3 * BUNDLE_BYTES,
};

struct World {
    rng: Rng,
    placement: Arc<Placement>,
    switches: Vec<Switch>,
    /// By router and link.
    sockets: Vec<Vec<Outgoing>>,
    /// Links within a machine are sockets too.
    is_tcp: bool,
    /// Routers write their frames to the sockets of other rails.
    shares_sockets: bool,
    credit_bytes: u32,
    ranks: Vec<Rank>,
    exchanges: Vec<Exchange>,
    /// Flips one bit in so many of the portions that move, after which nothing is checked but that no switch panics.
    damage_one_in: Option<u32>,
    /// The bits that have passed between machines, and which of them is to be flipped.
    crossed_bits: usize,
    flipped_bit: Option<usize>,
    /// A router and its link, which moves nothing for now.
    cut: Option<(usize, usize)>,
    /// The most that one router has held of spreads, and for its links.
    most_held_bytes: usize,
    /// The records of spreads that routers have sent: parts, ends, and words of readiness.
    sent: [usize; 3],
}

impl World {
    fn new(seed: u64, spread_one_in: u32) -> Self {
        println!("seed {seed}");
        let mut rng = Rng::with_seed(seed);
        let (ranks, machines, is_dealt) = (rng.u32(2..20), [rng.u16(1..4), rng.u16(1..13)][rng.usize(..2)], rng.bool());
        let mut seats: Vec<_> = (0..ranks).map(|_| (rng.u16(0..machines), rng.u16(0..4))).collect();
        let drawn = seats.clone();
        for (machine, place) in &mut seats {
            *place = (0..*place).filter(|&lower| drawn.contains(&(*machine, lower))).count() as u16;
        }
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

    fn with(mut rng: Rng, placement: Arc<Placement>, exchanges: Vec<Exchange>) -> Self {
        let (ranks, routers) = (0..placement.ranks(), 0..placement.routers.len() as u32);
        let (lender, credit_bytes) = (lenders(placement.ranks()), CREDITS_BYTES[rng.usize(..2)]);
        let switch = |router| {
            let served = ranks.clone().filter(|&rank| placement.router_of[rank as usize] == router);
            let mut switch =
                Switch::new(placement.clone(), router, (Credit::even(credit_bytes), 0), served.map(&lender).collect());
            switch.spread.allowance = ALLOWANCE;
            switch
        };
        Self {
            exchanges,
            switches: routers.clone().map(switch).collect(),
            sockets: routers.map(|router| super::defaults(placement.neighbours(router).len())).collect(),
            is_tcp: rng.u8(..4) == 0,
            shares_sockets: rng.bool(),
            credit_bytes,
            ranks: ranks.clone().map(|rank| Rank::new(rank, lender(rank))).collect(),
            damage_one_in: None,
            crossed_bits: 0,
            flipped_bit: None,
            cut: None,
            most_held_bytes: 0,
            sent: [0; 3],
            placement,
            rng,
        }
    }

    /// As on a small host: only so much of the credit is sure, and so many senders get the rest for good.
    fn with_scarce_credit(mut self, sure_bytes: u32, trusted_senders: usize) -> Self {
        let credit = Credit { sure_bytes, full_bytes: self.credit_bytes, trusted_senders };
        self.switches.iter_mut().for_each(|switch| switch.frames = Frames::new(&switch.outlets, credit));
        self
    }

    fn with_bug(mut self, bug: Option<Bug>) -> Self {
        self.switches.iter_mut().for_each(|switch| switch.outlets.bug = bug);
        self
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
                self.note_backlogs(router);
                has_moved |= self.rng.f32() < taken && self.switches[router].advance_spread(&mut Vec::new())?;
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

    fn note_backlogs(&mut self, router: usize) {
        let Switch { outlets, spread, .. } = &mut self.switches[router];
        outlets.backlog_bytes = self.sockets[router].iter().map(Outgoing::bytes).collect();
        let queued = outlets.to_links.iter().map(Queue::bytes).chain(outlets.backlog_bytes.iter().copied());
        self.most_held_bytes = self.most_held_bytes.max(queued.sum::<usize>() + spread.held_bytes());
    }

    fn step_link(&mut self, router: usize, link: usize) -> std::io::Result<bool> {
        let other = self.switches[router].outlets.neighbours[link] as usize;
        let back = self.switches[other].outlets.link_to(router as u32);
        self.note_backlogs(other);
        let is_open = self.cut != Some((router, link)) && self.switches[other].may_read(back);
        let (outlets, sockets) = (&mut self.switches[router].outlets, &mut self.sockets[router]);
        if !self.is_tcp && outlets.machine_over(link).is_none() {
            let Some(record) = is_open.then(|| outlets.to_links[link].pop()).flatten() else { return Ok(false) };
            if let Some(parallel) = outlets.parallel_link(record.head()).filter(|_| self.shares_sockets) {
                let next = outlets.neighbours[parallel] + other as u32 - router as u32;
                self.sockets[other][self.switches[other].outlets.link_to(next)].unsealed.push(record);
                return Ok(true);
            }
            return self.switches[other].take_record(back, record).map(|()| true);
        }
        while let Some(record) = outlets.to_links[link].pop() {
            let kinds = [Kind::PartOfHopMessage, Kind::EndOfHopMessage, Kind::Ready].map(Some);
            self.sent
                .iter_mut()
                .zip(kinds)
                .for_each(|(count, kind)| *count += usize::from(record.head().kind() == kind));
            sockets[link].unsealed.push(record);
        }
        if !is_open {
            return Ok(false);
        }
        let (queue, _) = sockets[link].ready()?;
        let mut bytes: Vec<u8> = queue.slices().flatten().take(self.rng.usize(1..600)).copied().collect();
        queue.advance(bytes.len());
        if outlets.machine_over(link).is_some() {
            let bit = self.flipped_bit.and_then(|bit| bit.checked_sub(self.crossed_bits));
            bit.filter(|bit| bit / 8 < bytes.len()).inspect(|bit| bytes[*bit / 8] ^= 1 << (*bit % 8));
            self.crossed_bits += 8 * bytes.len();
        }
        self.damage(&mut bytes);
        self.switches[other].read_link(back, &bytes).map(|_| !bytes.is_empty())
    }

    fn step_rank(&mut self, number: usize) -> std::io::Result<bool> {
        let (rank, mut has_moved) = (&mut self.ranks[number], false);
        let is_active = !rank.is_paused && !rank.has_left && rank.mourns.is_none();
        let may_begin = is_active && rank.late_for != Some(rank.begun);
        if let Some(exchange) = self.exchanges.get(rank.begun).filter(|_| may_begin && rank.is_between_exchanges()) {
            rank.begin(exchange, self.placement.ranks(), &mut self.rng);
            has_moved = true;
        }
        if is_active && !rank.is_at_work && !rank.later.is_empty() {
            rank.unwritten.extend(if self.rng.u8(..30) == 0 { std::mem::take(&mut rank.later) } else { Vec::new() });
            has_moved = true;
        }
        let count = if is_active { rank.unwritten.len().min(200 - rank.ring.len()) } else { 0 };
        let mut written: Vec<u8> = rank.unwritten.drain(..count).collect();
        self.damage(&mut written);

        let (rank, switch) = (&mut self.ranks[number], &mut self.switches[self.placement.router_of[number] as usize]);
        let port = switch.outlets.port_of(number as u32).unwrap();
        rank.ring.extend(written);
        has_moved |= switch.resume(port)?;
        let read = switch.read_rank(port, &rank.ring[..rank.ring.len().min(self.rng.usize(1..250))])?;
        rank.ring.drain(..read);
        has_moved |= rank.has_left && switch.note_departure(port, rank.ring.is_empty())?;
        let mut room = if is_active { self.rng.usize(1..300).min(600 - rank.unread.len()) } else { 0 };
        has_moved |= switch.write_rank(port, |bytes| {
            let bytes = &bytes[..bytes.len().min(room)];
            room -= bytes.len();
            match self.damage_one_in {
                None => rank.unread.extend(bytes),
                Some(_) if !bytes.is_empty() => rank.stop_waiting(),
                Some(_) => {}
            }
            bytes.len()
        })?;
        rank.is_asleep &= !switch.is_worth_waking(port);
        if !rank.is_asleep {
            has_moved |= !rank.unread.is_empty();
            rank.hear();
            rank.fall_asleep_if(self.rng.bool());
        }
        Ok(has_moved || count > 0 || read > 0)
    }

    fn has_finished(&self, rank: usize) -> bool {
        self.ranks[rank].begun == self.exchanges.len() && self.ranks[rank].is_between_exchanges()
    }
}

/// Gives a view of any rank's boxes. One file serves all machines here.
fn lenders(ranks: u32) -> impl Fn(u32) -> Lender {
    let mut layout = Layout::new(ranks, &Vec::from_iter(0..ranks), false).unwrap();
    layout.add_boxes(ranks);
    let file = Arc::new(layout.create_boxes().unwrap().unwrap());
    let bells = Arc::new(layout.bells(&layout.create().unwrap(), 0..ranks as usize).unwrap());
    move |rank| {
        // No bell is ever armed, so any file will do as a doorbell.
        let owner = Owner { bells: bells.clone(), post: rank as usize, place: 0, doorbell: file.clone() };
        Lender::new(owner, layout.boxes_offset(rank as usize).map(|offset| (file.clone(), offset)))
    }
}
