//! Stands in for an agent's loop and threads, and for nothing else.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use hashferry_store::simulation::restore;
use hashferry_store::{Done, Epoch, Inventory, Kind, Shipment};

use super::absences::LAST_OF_A_BUILD;
use super::ranks::{Crew, LAST_OF_A_TRIAL, LAST_SAFE_POINT, Rank};
use super::world::{Checked, Due, World, millis};
use crate::{
    Action, CrewOrder, CrewStage, CrewView, Error, ErrorKind, Event, HeldBack, Pace, Price, Rebuild, neighbours,
};

impl World {
    pub fn crew(&mut self, machine: u16, epoch: Epoch) -> Option<(&mut Crew, &mut CrewView)> {
        let agent = self.agent(machine)?;
        agent.crew.as_mut().filter(|crew| crew.epoch == epoch).zip(agent.node.crew(epoch))
    }

    pub fn are_joined(&self, one: u16, other: u16) -> bool {
        !self.cuts.contains(&(one, other)) && !self.cuts.contains(&(other, one))
    }

    pub fn handle(&mut self, machine: u16, due: Due) -> io::Result<()> {
        let (now, recap) = (self.now, self.recap.clone().filter(|_| self.launcher_has_recap && machine == 0));
        let room_bytes = self.present_rooms.get(&machine).copied().unwrap_or(u64::MAX);
        let agent = self.agent(machine).expect("it was looked up just now");
        if agent.node.wants_room() && agent.node.directive().is_running() {
            agent.node.give_room(room_bytes);
        }
        match due {
            Due::Beat => {
                let is_silent = agent.disk_hang.contains(&now) && !agent.jobs.is_empty();
                agent.node.note_disk_silence(if is_silent { now - agent.disk_hang.start } else { Duration::ZERO });
                if let Some(recap) = recap.filter(|_| agent.node.wants_recap()) {
                    agent.node.give_recap(recap);
                }
                self.link_to_the_needed(machine);
                self.after(self.config.beat(), machine, Due::Beat);
            }
            Due::Gossip(from, gossip) => self.hear(machine, from, gossip),
            Due::Gone(other) => agent.node.mourn(other, now),
            Due::Disk if agent.disk_hang.contains(&now) => {
                let rest = agent.disk_hang.end - now;
                self.after(rest, machine, Due::Disk);
            }
            Due::Disk => self.work_disk(machine)?,
            Due::Crew(epoch, stage) => {
                let is_disk_roomy = self.copying.is_disk_roomy;
                if let Some((_, view)) = self.crew(machine, epoch) {
                    view.is_disk_roomy = is_disk_roomy;
                    (view.stage, view.fingerprint) = (view.stage.max(stage), Some([1; 32]));
                }
            }
            Due::Rank(epoch, local_rank) => self.step_rank(machine, epoch, local_rank)?,
            Due::Fetch(epoch, from, ranks) => self.fetch(machine, epoch, from, ranks)?,
            Due::Fetched(epoch, from) => agent.node.fetched(epoch, from),
            Due::Rebuild(epoch, rebuild) => self.rebuild(machine, epoch, rebuild)?,
            Due::Exchange(epoch, number) => self.go_on_with_exchange(machine, epoch, number)?,
            Due::Check(epoch) => self.end_check(machine, epoch, None),
            Due::Pass(number) => self.go_on_with_pass(machine, number)?,
            Due::Lend(epoch, commits) => {
                let inventory = Inventory::to_lend(&agent.folder, commits);
                if agent.node.lent(epoch, commits, &inventory) {
                    agent.loan = Some((epoch, Arc::new(inventory)));
                }
            }
            Due::Shipment(from, epoch) => self.take_shipment(machine, from, epoch)?,
        }
        Ok(())
    }

    /// Beyond a full mesh, a buddy need not be a neighbour.
    fn link_to_the_needed(&mut self, machine: u16) {
        let needed: Vec<_> = self.agent(machine).expect("it lives").node.needed().collect();
        let (near, now) = (neighbours(machine, self.config.machines()), self.now);
        for other in needed.into_iter().filter(|other| !near.contains(other)) {
            for (one, far) in [(machine, other), (other, machine)] {
                self.agent(one).into_iter().for_each(|agent| agent.node.link_up(far, now));
            }
        }
    }

    fn work_disk(&mut self, machine: u16) -> io::Result<()> {
        let is_tidy = self.rng.u8(..self.jobs_per_tidy) == 0;
        let agent = self.agent(machine).expect("it lives");
        let Some((epoch, job)) = agent.jobs.pop_front().filter(|_| !agent.has_failed) else { return Ok(()) };
        let done = agent.runner.execute(epoch, job)?;
        agent.node.disk_done(epoch, &done, agent.runner.standing());
        match (done, agent.crew.as_mut().filter(|crew| crew.epoch == epoch)) {
            (Done::Surveyed(inventory), Some(crew)) => crew.inventory = inventory,
            (Done::Opened(store), Some(crew)) => crew.store = Some(store),
            _ => {}
        }
        if is_tidy { agent.runner.tidy() } else { Ok(()) }
    }

    fn step_rank(&mut self, machine: u16, epoch: Epoch, local_rank: usize) -> io::Result<()> {
        let (every, most_millis) =
            if let Pace::EveryRounds(every) = self.config.pace { (Some(every), 200) } else { (None, 1500) };
        let most_millis = if self.parity.has_even_steps { 50 } else { most_millis };
        let (now, are_copies_dear, is_parity_dear) = (self.now, self.are_copies_dear, self.parity.is_dear);
        let (is_disk_tight, place) = (self.parity.is_disk_tight, self.place_of(machine));
        let [is_pruning, is_built] =
            [self.parity.is_pruning, self.parity.is_built].map(|it| it.is_some_and(|it| it(now)));
        let Some((crew, view)) = self.crew(machine, epoch) else { return Ok(()) };
        let (store, buddy, rank) =
            (crew.store.clone().expect("it is open"), crew.layout.buddy(place), &mut crew.ranks[local_rank]);
        if rank.passed == LAST_SAFE_POINT {
            return Ok(());
        }
        let order = (!crew.is_held).then_some(crew.order);
        let order = if every.is_some() { order } else { rank.look(order, crew.committed, crew.is_waived, now) };
        let held = HeldBack { rank: rank.rank, safe_point: rank.passed + 1, age: Duration::ZERO };
        let others = view.held_back.iter().filter(|other| other.rank != held.rank);
        view.held_back = others.chain(rank.is_held_back.then_some(held)).collect();
        let (deposit, cut) = (rank.work(&store)?, rank.step(&store, order, every)?);
        if let Some(are_copies_dear) = are_copies_dear.filter(|_| buddy.is_some()) {
            show_prices(view, cut.as_ref(), are_copies_dear(now));
        }
        view.is_restoring = false;
        if let Some(is_parity_dear) = is_parity_dear {
            (view.is_building, view.uncovered_bytes) = (!is_built, u64::from(is_parity_dear(now)) << 40);
            (view.is_pruning, view.is_save_stale) = (is_pruning && !is_built, is_pruning && !is_built);
            let is_tight = is_disk_tight;
            (view.is_disk_tight, view.lacks_disk, view.is_disk_small) = (is_tight, is_tight, is_tight);
        }
        deposit.map(|deposit| store.add_cut(epoch, deposit)).transpose()?;
        if let Some(shipment) = cut {
            let (number, mut copy) = (rank.rank, std::mem::take(&mut rank.unsent));
            view.last_cut = view.last_cut.max(rank.passed);
            if number == 0 && store.old_processes().is_some() && rank.passed <= LAST_OF_A_TRIAL {
                view.provisional_until = rank.passed;
            }
            let (place, content) = (Some((epoch, rank.passed)), rank.content.clone());
            self.oracle.rank_cuts(place, number, content);
            if store.add_cut(epoch, shipment)? {
                self.agent(machine).expect("it lives").node.cuts_are_ready(epoch);
            }
            if let Some(buddy) = buddy {
                store.second_copy(number).send(&mut copy, &mut Vec::new())?;
                self.shipments.entry((machine, epoch)).or_default().push_back(copy);
                self.soon(self.host_at(machine, buddy), Due::Shipment(machine, epoch));
            }
        }
        let delay = self.work_time + millis(self.rng.u64(..most_millis));
        self.after(delay, machine, Due::Rank(epoch, local_rank));
        Ok(())
    }

    /// Shipments arrive in order, but perhaps long after their attempt has ended.
    fn take_shipment(&mut self, machine: u16, from: u16, epoch: Epoch) -> io::Result<()> {
        if !self.are_joined(machine, from) {
            self.after(millis(400), machine, Due::Shipment(from, epoch));
            return Ok(());
        }
        let bytes = self.shipments.entry((from, epoch)).or_default().pop_front().expect("each shipment is due once");
        let agent = self.agent(machine).expect("it lives");
        // A connection ends with the first shipment that cannot be stored.
        let store = agent.crew.as_ref().and_then(|crew| crew.store.as_ref()).filter(|_| !agent.has_failed);
        let mut rest = &bytes[..];
        while let Some(store) = store.filter(|_| !rest.is_empty()) {
            if store.add_cut(epoch, Shipment::receive(&mut rest, store, &mut Vec::new())?)? {
                agent.node.cuts_are_ready(store.epoch);
            }
        }
        Ok(())
    }

    fn fetch(&mut self, machine: u16, epoch: Epoch, from: u16, ranks: Vec<u32>) -> io::Result<()> {
        let Some(store) = self.crew(machine, epoch).and_then(|(crew, _)| crew.store.clone()) else { return Ok(()) };
        let source = self.host_at(machine, from);
        let can_reach = self.are_joined(machine, source);
        let Some(inventory) = self.inventory_of(source, epoch).filter(|_| can_reach) else {
            self.after(millis(100), machine, Due::Fetch(epoch, from, ranks));
            return Ok(());
        };
        let (life, request, mut bytes) =
            (self.agent(source).expect("it lives").ident.life, store.request(from, ranks), Vec::new());
        if let Err(error) = inventory.send(life, &request, &mut bytes) {
            return self.suffer_in_attempt(source, &error).map_err(io::Error::other);
        }
        store.fetch(from, &request, &mut &bytes[..])?;
        self.copying.fetched_bytes += bytes.len();
        match self.copying.time_for(machine, bytes.len()) {
            Duration::ZERO => self.agent(machine).expect("it lives").node.fetched(epoch, from),
            time => self.after(time, machine, Due::Fetched(epoch, from)),
        }
        Ok(())
    }

    pub fn act(&mut self, machine: u16, action: Action) -> Checked {
        let agent = self.agent(machine).expect("it lives");
        match action {
            Action::Send(to, gossip) => {
                let luck = self.rng.u8(..100);
                let copies = if luck < self.loss_percent { 0 } else { 1 + u8::from(luck < 2 * self.loss_percent) };
                let to = self.host_at(machine, to);
                if !self.cuts.contains(&(machine, to)) {
                    (0..copies).for_each(|_| self.deliver(to, Due::Gossip(machine, gossip.clone())));
                }
            }
            Action::Disk(epoch, job) => {
                agent.jobs.push_back((epoch, job));
                self.soon(machine, Due::Disk);
            }
            Action::Fetch { epoch, from, ranks } => self.soon(machine, Due::Fetch(epoch, from, ranks)),
            Action::Rebuild(epoch, rebuild) => self.soon(machine, Due::Rebuild(epoch, rebuild)),
            Action::Exchange { epoch, number, machines, exchange } => {
                self.begin_exchange(machine, (epoch, number), machines, exchange)
            }
            Action::EndExchange(_) => {}
            Action::Lend(epoch, commits) => self.soon(machine, Due::Lend(epoch, commits)),
            Action::EndLoan => agent.loan = None,
            Action::Check(epoch) => self.begin_check(machine, epoch),
            Action::BeginPass { number, epoch, wants } => self.begin_pass(machine, number, epoch, wants),
            Action::EndPass => _ = self.copying.passes.remove(&machine),
            Action::DropStock => agent.runner.stock.clear(),
            Action::LookUp(machines) => agent.looked_up = machines,
            Action::Hosts(list) => self.link_to(machine, &list),
            Action::Configure(_) => {}
            Action::StoreHosts(list) => self.store_hosts(machine, list),
            Action::Renumber(list, place) => self.renumber(machine, list, place),
            Action::Crew(order) => self.order(machine, order)?,
            Action::Tell(event) => {
                let (told, own) = (agent.node.told_epoch(), agent.crew.as_ref().map(|crew| crew.epoch));
                // A machine that is the whole list can report a commit and begin the next attempt in one step.
                let is_ahead =
                    matches!(event, Event::Committed { .. }) && told.is_some_and(|it| !self.began.contains_key(&it));
                let epoch = if is_ahead { own.or(told) } else { told.or(own) };
                // Only the trial of a resize may be given up, whatever else is called a count.
                let is_resizing = epoch.is_some_and(|epoch| self.oracle.is_resizing(epoch));
                match (&event, epoch) {
                    (Event::Committed { round: ..=LAST_OF_A_TRIAL, is_count: true }, _) if is_resizing => {}
                    (Event::Committed { round, .. }, Some(epoch)) => {
                        self.note_commit(machine, epoch, *round);
                        self.oracle.report(Some((epoch, *round)))?;
                    }
                    (Event::Notice(notice), _) if notice.contains("is undone") => self.oracle.warn(notice, epoch)?,
                    (Event::Notice(notice), Some(epoch)) if notice.contains("builds again") => {
                        self.check_rebuild(machine, epoch)?;
                        self.oracle.hear_of_rebuild(epoch)
                    }
                    _ => {}
                }
                self.events.push((self.now, machine, event));
            }
            Action::Farewell(farewell) => self.farewells.push((machine, farewell)),
            Action::End(ending) => {
                // A real agent waits for the jobs in hand too.
                for (epoch, job) in std::mem::take(&mut agent.jobs) {
                    agent.has_failed = agent.has_failed || agent.runner.execute(epoch, job).is_err();
                }
                let directive = agent.node.directive().clone();
                match &ending.verdict {
                    Ok(_) => self.oracle.attempt_succeeds(directive.epoch)?,
                    Err(error) => self.oracle.hear_of_loss(&error.message),
                }
                self.last_directive = Some(directive);
                self.endings.push((machine, ending));
                self.agents[usize::from(machine)] = None;
            }
        }
        Ok(())
    }

    fn order(&mut self, machine: u16, order: CrewOrder) -> Checked {
        let (is_of_engine, takes_time_to_restore) = (self.copying.is_of_engine, !self.parity.restore_time.is_zero());
        let (plan_bytes, agent) = (self.copying.plan_bytes, self.agent(machine).expect("it lives"));
        let epoch = match order {
            CrewOrder::Spawn(epoch, layout) => {
                let ranks = layout
                    .ranks_of(agent.ident.machine)
                    .into_iter()
                    .map(|rank| Rank { rank, plan_bytes, is_of_engine, ..Rank::default() })
                    .collect();
                agent.crew = Some(Crew {
                    epoch,
                    layout,
                    ranks,
                    inventory: Arc::default(),
                    store: None,
                    order: Default::default(),
                    is_held: false,
                    committed: 0,
                    is_waived: false,
                    recap: None,
                    refused: None,
                });
                self.oracle.attempt_begins(epoch, self.config.processes);
                self.began.entry(epoch).or_insert(self.now);
                if self.lacks_files(machine, epoch) {
                    return Ok(());
                }
                match self.joining_time {
                    Duration::ZERO => self.soon(machine, Due::Crew(epoch, CrewStage::Joined)),
                    time => self.after(time, machine, Due::Crew(epoch, CrewStage::Joined)),
                }
                return Ok(());
            }
            CrewOrder::Dismiss(_) => agent.crew.take().map(|_| Epoch::default()),
            _ => agent.crew.as_ref().map(|crew| crew.epoch),
        };
        let serves = matches!(self.config.rebuild, Rebuild::Always | Rebuild::WithRecap);
        let (now, room_bytes) = (self.now, self.config_of(machine).means.room_bytes);
        let Some((crew, view)) = epoch.and_then(|epoch| self.crew(machine, epoch)) else { return Ok(()) };
        let (epoch, local_ranks) = (crew.epoch, crew.ranks.len());
        if matches!(order, CrewOrder::Committed(LAST_OF_A_BUILD..)) && serves {
            view.longest_request = Some(Duration::ZERO);
        }
        match order {
            CrewOrder::Recap(recap) => crew.recap = Some(recap),
            CrewOrder::EndFetches => crew.inventory = Arc::default(),
            CrewOrder::Welcome { late_copies, refused, .. } => {
                crew.refused = refused;
                self.welcome(machine, epoch, &late_copies)?
            }
            // A rank needs one byte.
            CrewOrder::Start(_) if local_ranks as u64 > room_bytes => {
                view.failure = Some(Error::new(ErrorKind::Budget, "it does not fit"));
                view.failed_after = Some(0);
            }
            CrewOrder::Start(_) => {
                (view.need_bytes, view.is_restoring) = (1, takes_time_to_restore && local_ranks > 0);
                crew.ranks.iter_mut().for_each(|rank| rank.exposure.rest_until(now));
                (0..local_ranks).for_each(|local_rank| match self.parity.restore_time {
                    Duration::ZERO => self.soon(machine, Due::Rank(epoch, local_rank)),
                    time => self.after(time, machine, Due::Rank(epoch, local_rank)),
                });
            }
            CrewOrder::Hold(turn) => {
                (crew.is_held, view.held) = (true, (turn, crew.ranks.iter().map(|rank| rank.shown).max().unwrap_or(0)))
            }
            CrewOrder::Release(order) => (crew.is_held, crew.order) = (false, order),
            CrewOrder::Committed(LAST_SAFE_POINT) => view.stage = CrewStage::Done,
            CrewOrder::Committed(safe_point) => (crew.committed, view.held_back) = (safe_point, Default::default()),
            CrewOrder::Waive(is_given) => crew.is_waived = is_given,
            CrewOrder::Finish => self.soon(machine, Due::Crew(epoch, CrewStage::Exited)),
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the ranks that were just ordered pass their machine's limit, and reports that as an agent does.
    fn lacks_files(&mut self, machine: u16, epoch: Epoch) -> bool {
        let most = self.most_ranks.get(&machine).copied().unwrap_or(usize::MAX);
        let agent = self.agent(machine).expect("it lives");
        if agent.crew.iter().all(|crew| crew.ranks.len() <= most) {
            return false;
        }
        let error = Error::new(ErrorKind::Limit, "too few open files");
        match agent.node.crew(epoch) {
            Some(view) => view.failure = Some(error),
            None => agent.node.fail(error),
        }
        true
    }

    fn welcome(&mut self, machine: u16, epoch: Epoch, late_copies: &[u32]) -> Checked {
        let processes = self.config.processes;
        let (crew, _) = self.crew(machine, epoch).expect("it was looked up just now");
        let store = crew.store.clone().expect("it is open");
        let (from, own) = (store.started_from, crew.ranks.iter().map(|rank| rank.rank).collect::<Vec<_>>());
        let place = from.map(|commit| (commit.epoch, commit.safe_point));
        let recap = crew.recap.clone();
        if place.is_none() && self.oracle.has_reported && self.recap.is_some() && recap != self.recap {
            return Err(format!("{epoch:?} starts anew without the steps"));
        }
        self.oracle.machine_resumes(epoch, place)?;
        self.note_resume(machine, epoch, place.is_none());
        let from = store.resumed_from().or(store.inherited_save()).or(from);
        let place = from.map(|commit| (commit.epoch, commit.safe_point));
        self.oracle.ranks_go_on(epoch, place)?;
        self.note_if_whole(machine, epoch);
        for (local_rank, rank) in own.into_iter().enumerate() {
            let recap = self.recap.as_ref().filter(|_| self.ranks_keep_recap && rank % 3 == 0);
            // As postcard writes one short request.
            let recap = recap.map(|requests| [&[requests[0].len() as u8], &requests[0][..]].concat());
            let own = &mut self.crew(machine, epoch).expect("it still lives").0.ranks[local_rank];
            own.recap = recap;
            let unsent = &mut own.unsent;
            if late_copies.contains(&rank)
                && let Err(error) = store.late_copy(rank).send(unsent, &mut Vec::new())
            {
                return self.suffer_in_attempt(machine, &error);
            }
            for old in (rank..from.map_or(0, |commit| commit.processes)).step_by(processes as usize) {
                let content = match restore(&store, old) {
                    Ok(content) => content,
                    Err(error) => return self.suffer_in_attempt(machine, &error),
                };
                self.oracle.rank_reads(place, old, &content)?;
                let rank = &mut self.crew(machine, epoch).expect("it still lives").0.ranks[local_rank];
                if store.inherited_processes().is_none() {
                    (rank.content, rank.passed) = (content, place.map_or(0, |(_, safe_point)| safe_point));
                }
            }
        }
        let is_finished =
            store.inherited_processes().is_none() && place.is_some_and(|(_, safe_point)| safe_point == LAST_SAFE_POINT);
        self.soon(machine, Due::Crew(epoch, if is_finished { CrewStage::Done } else { CrewStage::Ready }));
        Ok(())
    }
}

/// Cuts cost next to nothing, so one comes each second. Each commit shows what a copied byte costs.
fn show_prices(view: &mut CrewView, cut: Option<&Shipment>, are_copies_dear: bool) {
    (view.forecast.any_cut_bytes, view.uncopied_bytes) = (Some(0), u64::from(are_copies_dear) << 40);
    if cut.is_some_and(|cut| cut.kind == Kind::Cut) {
        let price = Price { cost: millis(1), latency: millis(1) };
        (view.copies, view.stall) = ((view.copies.0 + (16 << 20), view.copies.1.plus(price)), view.stall + price.cost);
    }
}
