//! Stands in for the threads and links with which machines make parity, and rebuild ranks from it.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hashferry_store::{Announcement, Changes, Epoch, Exchange, Inventory, Rebuild, is_disk_error};

use super::world::{Due, TIMEOUT, World, millis};

/// An attempt, and the number of its order.
type Order = (Epoch, u64);

#[derive(Default)]
pub struct Exchanges {
    /// With this the job is a build, and it says when parity would have very much to send.
    pub is_dear: Option<fn(Duration) -> bool>,
    /// The disks lack the room for second copies.
    pub is_disk_tight: bool,
    /// By the time, whether the build is being pruned, and whether it has ended.
    pub is_pruning: Option<fn(Duration) -> bool>,
    pub is_built: Option<fn(Duration) -> bool>,
    /// The ranks keep in step, so each order is soon obeyed.
    pub has_even_steps: bool,
    /// What each step of an exchange takes, besides a moment.
    pub step_time: Duration,
    /// No link for parity can be opened.
    pub is_refused: bool,
    /// How long the ranks take to reach their first safe point, besides a moment.
    pub restore_time: Duration,
    pub sent_bytes: u64,
    parts: BTreeMap<(Order, u16), Part>,
}

/// One machine's part. For each position it takes four steps: it announces, hears, deals and keeps.
struct Part {
    machines: Vec<u16>,
    exchange: Arc<Exchange>,
    steps: usize,
    last_step: Duration,
    announcement: Announcement,
    changes: Option<Changes>,
    /// What it has written to each place, and that has yet to read.
    sent: Vec<VecDeque<u8>>,
}

impl World {
    pub fn begin_exchange(&mut self, machine: u16, order: Order, machines: Vec<u16>, exchange: Arc<Exchange>) {
        let machines = Vec::from_iter(machines.into_iter().map(|place| self.host_at(machine, place)));
        let (sent, announcement) = (vec![VecDeque::new(); machines.len()], Announcement::default());
        let part = Part { machines, exchange, steps: 0, last_step: self.now, announcement, changes: None, sent };
        self.parity.parts.insert((order, machine), part);
        self.soon(machine, Due::Exchange(order.0, order.1));
    }

    pub fn go_on_with_exchange(&mut self, machine: u16, epoch: Epoch, number: u64) -> io::Result<()> {
        let (order, now) = ((epoch, number), self.now);
        let mut own = self.parity.parts.remove(&(order, machine)).expect("a part stays once it has begun");
        let has_written = |other: &u16| {
            let part = self.parity.parts.get(&(order, *other)).filter(|_| self.are_joined(machine, *other));
            *other == machine || (part.is_some_and(|part| part.steps >= own.steps) && !self.parity.is_refused)
        };
        let is_ready = own.steps.is_multiple_of(2) || own.machines.iter().all(has_written);
        let result = match is_ready {
            true => self.take_step(order, &mut own),
            false if now - own.last_step > TIMEOUT => Err(io::ErrorKind::TimedOut.into()),
            false => Ok(()),
        };
        let is_done = own.steps == 4 * own.exchange.name.set.positions();
        self.parity.parts.insert((order, machine), own);
        match result {
            Ok(()) if !is_done && is_ready && self.parity.step_time.is_zero() => {
                self.soon(machine, Due::Exchange(epoch, number))
            }
            Ok(()) if !is_done && is_ready => self.after(self.parity.step_time, machine, Due::Exchange(epoch, number)),
            Ok(()) if !is_done => self.after(millis(5), machine, Due::Exchange(epoch, number)),
            Err(error) if is_disk_error(&error) && self.crew(machine, epoch).is_some() => {
                self.agent(machine).expect("it lives").node.exchanged(epoch, number, false);
                return self.suffer_in_attempt(machine, &error).map_err(io::Error::other);
            }
            result => self.agent(machine).expect("it lives").node.exchanged(epoch, number, result.is_ok()),
        }
        Ok(())
    }

    fn take_step(&mut self, order: Order, own: &mut Part) -> io::Result<()> {
        let (exchange, position, place) = (own.exchange.clone(), own.steps / 4, own.exchange.name.place);
        let mut links: Vec<_> = own.machines.iter().map(|_| VecDeque::new()).collect();
        let swap_links = |parts: &mut BTreeMap<_, Part>, links: &mut [VecDeque<u8>]| {
            for (other, link) in own.machines.iter().zip(links) {
                parts.get_mut(&(order, *other)).into_iter().for_each(|it| std::mem::swap(&mut it.sent[place], link));
            }
        };
        swap_links(&mut self.parity.parts, &mut links);
        let changes = own.changes.as_ref();
        let result = match own.steps % 4 {
            0 => exchange.announce(position, &mut own.sent).map(|it| own.announcement = it),
            1 => exchange.hear(position, &mut links, || Ok(own.announcement.clone())).map(|it| own.changes = Some(it)),
            2 => exchange
                .deal(changes.expect("it has heard"), &mut own.sent)
                .map(|bytes| self.parity.sent_bytes += bytes),
            _ => exchange.keep(changes.expect("it has heard"), &mut links),
        };
        swap_links(&mut self.parity.parts, &mut links);
        result.map(|()| (own.steps, own.last_step) = (own.steps + 1, self.now))
    }

    /// What a member or a lender offers to an attempt.
    pub fn inventory_of(&mut self, machine: u16, epoch: Epoch) -> Option<Arc<Inventory>> {
        let loan = self.agent(machine).and_then(|agent| agent.loan.clone()).filter(|loan| loan.0 == epoch);
        self.crew(machine, epoch).map(|(crew, _)| crew.inventory.clone()).or(loan.map(|loan| loan.1))
    }

    pub fn rebuild(&mut self, machine: u16, epoch: Epoch, rebuild: Rebuild) -> io::Result<()> {
        let Some(store) = self.crew(machine, epoch).and_then(|(crew, _)| crew.store.clone()) else { return Ok(()) };
        let chain =
            Vec::from_iter([machine].into_iter().chain(rebuild.helpers.iter().map(|it| self.host_at(machine, *it))));
        let mut bytes: Option<Vec<u8>> = None;
        for pair in chain.windows(2).rev() {
            let (helper, can_reach) = (pair[1], self.are_joined(pair[0], pair[1]));
            let Some(inventory) = self.inventory_of(helper, epoch).filter(|_| can_reach) else {
                self.after(millis(100), machine, Due::Rebuild(epoch, rebuild));
                return Ok(());
            };
            let mut passed_on = Vec::new();
            if let Err(error) = inventory.help(&rebuild, bytes.as_deref(), &mut passed_on) {
                return self.suffer_in_attempt(helper, &error).map_err(io::Error::other);
            }
            bytes = Some(passed_on);
        }
        let is_whole = store.rebuild(&rebuild, &mut &bytes.unwrap_or_default()[..])?;
        self.agent(machine).expect("it lives").node.rebuilt(epoch, is_whole);
        Ok(())
    }
}
