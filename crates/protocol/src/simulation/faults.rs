//! What can befall a world, and what can be asked of it afterwards.

use std::collections::BTreeSet;
use std::time::Duration;

use super::disk::{Backup, Restore};
use super::world::{Checked, Due, World, folder_of, millis};
use crate::{CrewView, Culprit, Error, ErrorKind, Event, Fault, Verdict};

impl World {
    pub fn all(&self) -> std::ops::Range<u16> {
        0..self.config.machines()
    }

    pub fn boot_all(&mut self) {
        self.all().for_each(|machine| self.boot(machine));
    }

    /// Crashes and cuts must never make the job ask. Nor must a folder that has only been away from a longer list than two.
    fn asks_to_vouch(&self, verdict: &Verdict) -> bool {
        let is_harmed = self.files.lock().unwrap().is_harmed;
        let is_due =
            |message: &str| is_harmed && (self.config.machines() == 2 || !message.contains("away or replaced"));
        verdict.as_ref().is_err_and(|error| error.message.starts_with("only half") && is_due(&error.message))
    }

    /// As a user would, who gives `--take-over` once the job has asked for it because half of the folders are lost.
    pub fn boot_as_told(&mut self, machine: u16) {
        let usual = self.config.take_over;
        self.config.take_over |= self.endings.iter().any(|(_, ending)| self.asks_to_vouch(&ending.verdict));
        self.boot(machine);
        self.config.take_over = usual;
    }

    /// That user leaves the option out again, once all folders are whole.
    pub fn stop_vouching(&mut self) {
        let endings = std::mem::take(&mut self.endings);
        self.endings = endings.into_iter().filter(|(_, ending)| !self.asks_to_vouch(&ending.verdict)).collect();
        self.files.lock().unwrap().is_harmed = false;
    }

    /// The page cache survives, and the others find the port closed.
    pub fn kill(&mut self, machine: u16) {
        let Some(agent) = self.agents[usize::from(machine)].take() else { return };
        for other in 0..self.agents.len() as u16 {
            if !self.cuts.contains(&(machine, other)) {
                self.after(millis(2), other, Due::Gone(agent.ident));
            }
        }
    }

    pub fn lose_power(&mut self, machine: u16) {
        self.agents[usize::from(machine)] = None;
        self.files.lock().unwrap().lose_power(&self.folder(machine), &mut self.rng);
    }

    pub fn black_out(&mut self) {
        self.all().for_each(|machine| self.lose_power(machine));
    }

    pub fn destroy(&mut self, machine: u16) {
        self.lose_power(machine);
        self.files.lock().unwrap().wipe(&self.folder(machine));
        self.joining.stored.remove(&machine);
    }

    pub fn back_up(&self, machine: u16) -> Backup {
        self.files.lock().unwrap().back_up(&folder_of(machine))
    }

    pub fn put_back(&mut self, machine: u16, backup: &Backup, how: Restore) {
        self.kill(machine);
        self.files.lock().unwrap().put_back(&folder_of(machine), backup, how);
        self.oracle.folder_is_put_back(how == Restore::Snapshot);
    }

    /// After so many more changes to its disk, the machine loses power, or else the disk is full.
    pub fn light_fuse(&mut self, machine: u16, changes: u64, cuts_power: bool) {
        if let Some(agent) = self.agent(machine) {
            (*agent.fuse.lock().unwrap(), agent.fuse_cuts_power) = (changes, cuts_power);
        }
    }

    pub fn pause(&mut self, machine: u16, time: Duration) {
        let until = self.now + time;
        self.agent(machine).into_iter().for_each(|agent| agent.paused_until = until);
    }

    pub fn hang_disk(&mut self, machine: u16, time: Duration) {
        let hang = self.now..self.now + time;
        self.agent(machine).into_iter().for_each(|agent| agent.disk_hang = hang.clone());
    }

    /// Cuts these machines off from the rest, both ways.
    pub fn partition(&mut self, side: &[u16]) {
        for other in (0..self.agents.len() as u16).filter(|other| !side.contains(other)) {
            self.cuts.extend(side.iter().flat_map(|&one| [(one, other), (other, one)]));
        }
    }

    pub fn kill_rank(&mut self, machine: u16) {
        self.end_rank(machine, false);
    }

    pub fn end_rank(&mut self, machine: u16, is_crash: bool) {
        let culprit = self.config.culprit(0, machine, 0, Fault::Dead, "it was killed");
        self.view(machine).map(|view| view.dead.insert((culprit, is_crash)));
    }

    /// What a machine sees of its ranks, while it is in an attempt.
    pub fn view(&mut self, machine: u16) -> Option<&mut CrewView> {
        let agent = self.agent(machine)?;
        agent.node.crew(agent.crew.as_ref()?.epoch)
    }

    pub fn wait(&mut self, time: Duration) -> Checked {
        self.run_until(time, |_| false).map(drop)
    }

    pub fn reported_safe_point(&self) -> u64 {
        self.oracle.reported.map_or(0, |(_, safe_point)| safe_point)
    }

    /// The verdict of the launch, once every agent has ended.
    pub fn verdict(&mut self) -> Checked<Verdict> {
        self.run_until(Duration::from_secs(200), |world| world.agents.iter().all(Option::is_none))?;
        let ending = std::mem::take(&mut self.endings)
            .into_iter()
            .map(|(_, ending)| ending)
            .max_by_key(|ending| ending.has_quorum);
        ending.map(|ending| ending.verdict).ok_or_else(|| "the job hangs".into())
    }

    /// Runs the job to its end, as a user would who starts it again wherever it has stopped, but on `lost`.
    pub fn finish(&mut self, lost: Option<u16>) -> Checked<Verdict> {
        self.finish_with(lost, |_| Ok(()))
    }

    /// The same in the same time, with a user who may also `step_in` at each look.
    pub fn finish_with(&mut self, lost: Option<u16>, step_in: impl Fn(&mut Self) -> Checked) -> Checked<Verdict> {
        for _ in 0..100 {
            let is_final = |verdict: &Verdict| {
                let may_go_on = |error: &Error| matches!(error.kind, ErrorKind::Resumable | ErrorKind::Drained);
                !verdict.as_ref().is_err_and(may_go_on) && !self.asks_to_vouch(verdict)
            };
            if let Some(verdict) =
                self.endings.iter().map(|(_, ending)| &ending.verdict).find(|verdict| is_final(verdict))
            {
                return Ok(verdict.clone());
            }
            step_in(self)?;
            self.all().filter(|machine| Some(*machine) != lost).for_each(|machine| self.boot_as_told(machine));
            let endings = self.endings.len();
            self.run_until(Duration::from_secs(2), |world| world.endings.len() > endings)?;
            self.wait(millis(20))?;
        }
        Err("the job hangs".into())
    }

    /// The failures that one machine's user has been told of, with their times.
    pub fn restarts_told(&self, listener: u16) -> Vec<(Duration, &Culprit)> {
        let told = self.events.iter().filter(|(_, machine, _)| *machine == listener);
        told.filter_map(
            |(time, _, event)| {
                if let Event::Restarting { culprit, .. } = event { Some((*time, culprit)) } else { None }
            },
        )
        .collect()
    }

    /// The machines that one machine's user has been told that the job waits for.
    pub fn awaited_machines(&self, listener: u16) -> BTreeSet<u16> {
        let told = self.events.iter().filter(|(_, machine, _)| *machine == listener);
        told.filter_map(|(.., event)| if let Event::Waiting(culprit) = event { Some(culprit.machine) } else { None })
            .collect()
    }

    /// What one machine's user has been told, for the message of a test that fails.
    pub fn log(&self, listener: u16) -> String {
        let told =
            self.events.iter().filter(|(_, machine, it)| *machine == listener && !matches!(it, Event::Progress(_)));
        told.map(|(time, _, event)| format!("{time:.2?} {event:?}\n")).collect()
    }

    pub fn was_told(&self, words: &str) -> bool {
        self.events.iter().any(|(_, _, event)| matches!(event, Event::Notice(notice) if notice.contains(words)))
    }
}
