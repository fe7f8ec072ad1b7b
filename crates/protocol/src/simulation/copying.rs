//! Stands in for the threads with which a machine catches up and checks its copies, and for links that take time.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use hashferry_store::{Epoch, Pass, is_disk_error};

use super::world::{Checked, Due, World};
use crate::{Brought, PassEnd, Wants};

#[derive(Default)]
pub struct Copying {
    /// Each rank stores so many bytes once, besides those that it keeps changing.
    pub plan_bytes: usize,
    /// They have the stream that an engine's ranks have.
    pub is_of_engine: bool,
    /// What each byte takes that one of these machines fetches or stocks.
    pub byte_times: BTreeMap<u16, Duration>,
    /// What a pass waits for each source's answer to begin.
    pub call_time: Duration,
    /// All that has been sent while the job stood still.
    pub fetched_bytes: usize,
    /// What a check of a store takes, besides a moment, and how many have begun.
    pub check_time: Duration,
    pub checks: usize,
    /// What a pass may add to any stock.
    pub stock_room_bytes: Option<u64>,
    pub is_disk_roomy: bool,
    pub passes: BTreeMap<u16, PassUnderWay>,
}

pub struct PassUnderWay {
    number: u64,
    pass: Pass,
    epoch: Epoch,
    /// From the sources that it has yet to ask.
    wants: Wants,
    /// What the last has sent.
    arriving: Option<(u16, Vec<u8>)>,
    brought: Brought,
}

impl Copying {
    pub fn time_for(&self, machine: u16, bytes: usize) -> Duration {
        self.byte_times.get(&machine).map_or(Duration::ZERO, |time| *time * bytes as u32)
    }
}

impl World {
    pub fn begin_check(&mut self, machine: u16, epoch: Epoch) {
        self.copying.checks += 1;
        match self.copying.check_time {
            Duration::ZERO => self.soon(machine, Due::Check(epoch)),
            time => self.after(time, machine, Due::Check(epoch)),
        }
    }

    /// With no error, it is the check itself that ends.
    pub fn end_check(&mut self, machine: u16, epoch: Epoch, error: Option<&io::Error>) {
        let agent = self.agent(machine).expect("it lives");
        let store = agent.crew.as_ref().filter(|crew| crew.epoch == epoch).and_then(|crew| crew.store.as_ref());
        let is_whole = error.is_none() && store.is_some_and(|store| store.check().is_ok());
        store.filter(|_| !is_whole).inspect(|store| store.distrust());
        agent.node.checked(epoch, is_whole);
    }

    /// Makes one pass, and returns whether that has found damage.
    pub fn scrub(&mut self, machine: u16) -> bool {
        let runner = &mut self.agent(machine).expect("it lives").runner;
        let last = std::iter::from_fn(|| runner.scrub()).find(|(_, outcome)| !matches!(outcome, Ok(false)));
        let Some((epoch, Err(error))) = last else { return false };
        self.end_check(machine, epoch, Some(&error));
        true
    }

    /// An attempt of all machines has mended any earlier damage once it has resumed.
    pub fn note_if_whole(&mut self, machine: u16, epoch: Epoch) {
        let crew = self.agent(machine).and_then(|agent| agent.crew.as_ref());
        if crew.is_some_and(|crew| crew.layout.is_whole()) {
            self.whole_since = self.whole_since.max(Some(self.began[&epoch]));
        }
    }

    /// As the agent's loop treats the errors of ranks' reads and of copies.
    pub fn suffer_in_attempt(&mut self, machine: u16, error: &io::Error) -> Checked {
        let is_damage = is_disk_error(error) && error.kind() == io::ErrorKind::InvalidData;
        match self.agent(machine).and_then(|agent| agent.node.unchecked_attempt()).filter(|_| is_damage) {
            Some(epoch) => self.end_check(machine, epoch, Some(error)),
            None => self.suffer(machine, error)?,
        }
        Ok(())
    }

    pub fn begin_pass(&mut self, machine: u16, number: u64, epoch: Epoch, wants: Wants) {
        let pass = self.agent(machine).expect("it lives").runner.stock.begin_pass(epoch);
        self.copying
            .passes
            .insert(machine, PassUnderWay { number, pass, epoch, wants, arriving: None, brought: Brought::default() });
        self.soon(machine, Due::Pass(number));
    }

    pub fn go_on_with_pass(&mut self, machine: u16, number: u64) -> io::Result<()> {
        let hang = self.agent(machine).expect("it lives").disk_hang.clone();
        if hang.contains(&self.now) {
            self.after(hang.end - self.now, machine, Due::Pass(number));
            return Ok(());
        }
        let Some(mut own) = self.copying.passes.remove(&machine) else { return Ok(()) };
        let result = if own.number == number { self.step_pass(machine, &mut own) } else { Ok(false) };
        let end = match &result {
            Ok(false) => {
                self.copying.passes.insert(machine, own);
                return Ok(());
            }
            Ok(true) => PassEnd::Whole(own.brought),
            // A fuse that has blown is no lack of room.
            Err(error) if is_disk_error(error) && self.copying.stock_room_bytes.is_none() => PassEnd::Unstored,
            Err(error) => PassEnd::by(error, self.agent(machine).expect("it lives").node.standing()),
        };
        let (now, agent) = (self.now, self.agent(machine).expect("it lives"));
        agent.node.passed(number, end, now);
        let is_fatal = agent.crew.is_none() || (agent.fuse_cuts_power && *agent.fuse.lock().unwrap() == 0);
        if end == PassEnd::Unstored && is_fatal { result.map(drop) } else { Ok(()) }
    }

    /// Stores what has arrived, and asks the next source. Returns whether there is none.
    fn step_pass(&mut self, machine: u16, own: &mut PassUnderWay) -> io::Result<bool> {
        match own.arriving.take() {
            Some((source, bytes)) => {
                let arrived = if self.are_joined(machine, self.host_at(machine, source)) {
                    bytes.len()
                } else {
                    self.rng.usize(..bytes.len())
                };
                own.brought.bytes += own.pass.receive(
                    source,
                    &mut &bytes[..arrived],
                    self.copying.stock_room_bytes.unwrap_or(u64::MAX),
                )?;
            }
            None => own.pass.make_room(|source| own.wants.contains_key(&source))?,
        }
        let Some((source, ranks)) = own.wants.pop_first() else { return Ok(true) };
        let (request, mut bytes) = (own.pass.request(source, ranks)?, Vec::new());
        let agent = self.agent(self.host_at(machine, source)).ok_or(io::ErrorKind::ConnectionRefused)?;
        let store = agent.crew.as_ref().filter(|crew| crew.epoch == own.epoch).and_then(|crew| crew.store.as_ref());
        store.ok_or(io::ErrorKind::UnexpectedEof)?.offer(agent.ident.life, &request, &mut bytes)?;
        own.brought.calling += self.copying.call_time;
        match self.copying.call_time + self.copying.time_for(machine, bytes.len()) {
            Duration::ZERO => self.soon(machine, Due::Pass(own.number)),
            time => self.after(time, machine, Due::Pass(own.number)),
        }
        own.arriving = Some((source, bytes));
        Ok(false)
    }
}
