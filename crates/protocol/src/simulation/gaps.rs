//! How long answers stop when one machine flaps, stutters, has a hung disk or a half-broken link, at the default timeout.
//!
//! An answer takes [`EVALUATION`] in which all members run and reach each other. A new attempt begins it again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use hashferry_store::Epoch;

use super::ranks::LAST_SAFE_POINT;
use super::schedules::assert_pass;
use super::slowness::seconds;
use super::world::{Checked, World, millis};
use crate::mutation::{Mutation, plant};
use crate::{Event, Pace};

const TICK: Duration = Duration::from_millis(100);
const EVALUATION: Duration = Duration::from_secs(2);

/// The most that a machine which is out of reach may add to an evaluation.
const LONGEST_GAP: Duration = Duration::from_secs(10);

/// By then a machine that stutters, or whose disk hangs, must be out.
const LONGEST_STAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ailment {
    /// It is cut from the machines with these bits. If packets are lost one way, TCP stops both ways.
    Cut(u32),
    /// Its routers get nothing from those, though heartbeats pass and the other ends see nothing wrong.
    HalfCut(u32),
    Paused,
    HungDisk,
}

/// It is ill for `off`, then well for `on`, and so on.
#[derive(Clone, Copy, Debug)]
struct Illness {
    machine: u16,
    ailment: Ailment,
    off: Duration,
    on: Duration,
}

struct Service {
    world: World,
    /// Since when each link between routers has brought nothing. It needs both ways, and both ends awake.
    stalled: BTreeMap<(u16, u16), Duration>,
    half_cuts: BTreeSet<(u16, u16)>,
    /// The attempt that works on the next answer, and for how long it has.
    work: (Option<Epoch>, Duration),
    last_answer: Duration,
    longest_gap: Duration,
}

impl Service {
    fn new(seed: u64, machines: u16, lasting: Duration) -> Self {
        let mut world = World::new(seed, machines, machines.into(), Pace::EveryRounds(1));
        (world.config.timeout, world.config.max_restarts) = (seconds(30), 10);
        for machine in world.all() {
            world.boot(machine);
            let pause = millis(world.rng.u64(..400) / u64::from(machines));
            world.wait(pause).unwrap();
        }
        world.commit_more(1);
        world.work_time = lasting / (LAST_SAFE_POINT as u32 - 4);
        let phase = millis(world.rng.u64(1000..1400));
        world.wait(phase).unwrap();
        let last_answer = world.now;
        Self {
            world,
            stalled: BTreeMap::new(),
            half_cuts: BTreeSet::new(),
            work: (None, Duration::ZERO),
            last_answer,
            longest_gap: Duration::ZERO,
        }
    }

    /// The newest attempt whose ranks run, and its members.
    fn running(&self) -> Option<(Epoch, Vec<u16>)> {
        let agents = self.world.agents.iter().flatten().filter(|agent| agent.node.directive().is_running());
        let crew = agents.filter_map(|agent| agent.crew.as_ref()).max_by_key(|crew| crew.epoch)?;
        let is_in = |machine: &u16| {
            let agent = self.world.agents[usize::from(*machine)].as_ref();
            agent.and_then(|agent| agent.crew.as_ref()).is_some_and(|own| own.epoch == crew.epoch)
        };
        crew.layout.members.iter().all(is_in).then(|| (crew.epoch, crew.layout.members.clone()))
    }

    fn is_awake(&self, machine: u16) -> bool {
        self.world.agents[usize::from(machine)].as_ref().is_some_and(|agent| agent.paused_until <= self.world.now)
    }

    fn tick(&mut self) -> Checked {
        let (now, running) = (self.world.now, self.running());
        let members = running.as_ref().map_or(&[][..], |(_, members)| members);
        let pairs = members.iter().flat_map(|&one| members.iter().map(move |&other| (one, other)));
        let is_stalled = |&(one, other): &(u16, u16)| {
            !self.world.are_joined(one, other) || !self.is_awake(other) || self.half_cuts.contains(&(one, other))
        };
        // A silence outlives its attempt until a call gets through.
        let stalled = pairs.chain(self.stalled.keys().copied()).filter(is_stalled);
        self.stalled = stalled.map(|pair| (pair, self.stalled.get(&pair).copied().unwrap_or(now))).collect();
        for machine in self.world.all() {
            let own = self.stalled.iter().filter(|((one, _), _)| *one == machine && self.is_awake(machine));
            let stalls = own.map(|((_, other), since)| (*other, now - *since)).collect();
            self.world.agent(machine).into_iter().for_each(|agent| agent.node.note_stalls(BTreeMap::clone(&stalls)));
        }
        let is_hung =
            |machine: &u16| self.world.agents[usize::from(*machine)].iter().any(|it| it.disk_hang.contains(&now));
        let is_held_up = self.stalled.keys().any(|(one, other)| members.contains(one) && members.contains(other))
            || members.iter().any(is_hung);
        if let Some((epoch, _)) = running.filter(|_| !is_held_up) {
            self.work = (Some(epoch), TICK + if self.work.0 == Some(epoch) { self.work.1 } else { Duration::ZERO });
        }
        self.world.wait(TICK)?;
        self.longest_gap = self.longest_gap.max(self.world.now - self.last_answer);
        if self.work.1 >= EVALUATION {
            (self.work.1, self.last_answer) = (Duration::ZERO, self.world.now);
        }
        Ok(())
    }

    fn run(&mut self, time: Duration) -> Checked {
        (0..time.as_millis() / TICK.as_millis()).try_for_each(|_| self.tick())
    }

    fn inflict(&mut self, Illness { machine, ailment, off, .. }: Illness) {
        let all = self.world.all();
        let others = |bits: u32| all.filter(move |other| bits >> other & 1 == 1 && *other != machine);
        match ailment {
            Ailment::Cut(bits) => self.world.cuts.extend(others(bits).flat_map(|it| [(machine, it), (it, machine)])),
            Ailment::HalfCut(bits) => self.half_cuts.extend(others(bits).map(|other| (machine, other))),
            Ailment::Paused => self.world.pause(machine, off),
            Ailment::HungDisk => self.world.hang_disk(machine, off),
        }
    }

    /// Returns the longest time in which no attempt ran without that machine. `meanwhile` comes before each tick.
    fn suffer(
        &mut self,
        illness: Illness,
        time: Duration,
        mut meanwhile: impl FnMut(&mut World, Duration),
    ) -> Checked<Duration> {
        let (since, period) = (self.world.now, (illness.off + illness.on).as_millis());
        let (mut last_without, mut stay) = (since, Duration::ZERO);
        while self.world.now - since < time {
            let age = self.world.now - since;
            match age.as_millis() % period {
                0 => self.inflict(illness),
                phase if phase == illness.off.as_millis() => (self.world.cuts, self.half_cuts) = Default::default(),
                _ => {}
            }
            meanwhile(&mut self.world, age);
            self.tick()?;
            if self.running().is_some_and(|(_, members)| !members.contains(&illness.machine)) {
                last_without = self.world.now;
            }
            stay = stay.max(self.world.now - last_without);
        }
        Ok(stay)
    }

    fn log(&self, listener: u16) -> String {
        let told = self.world.events.iter().filter(|(_, machine, _)| *machine == listener);
        let told = told.filter(|(.., event)| !matches!(event, Event::Progress(_) | Event::Resuming));
        told.map(|(time, _, event)| format!("\n{time:.1?} {event:?}")).collect()
    }
}

const FOR_GOOD: Duration = Duration::from_secs(1000);

fn draw_size(rng: &mut Rng) -> (u16, u16) {
    let machines = [3, 4, 5, 5, 8, 20][rng.usize(..6)];
    (machines, if rng.u8(..3) == 0 { 0 } else { rng.u16(..machines) })
}

/// A machine is cut from all others or from some, wholly or by half, for good or in spells. Later a rank dies.
fn run_cut(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let (machines, machine) = draw_size(&mut rng);
    let (all, other) = ((1 << machines) - 1, (machine + rng.u16(1..machines)) % machines);
    let bits = [1 << other, 1 << other | rng.u32(..all), all][rng.usize(..3)];
    let ailment = [Ailment::Cut(all), Ailment::Cut(bits), Ailment::HalfCut(bits)][rng.usize(..3)];
    let off = if rng.u8(..4) == 0 { FOR_GOOD } else { TICK * rng.u32(18..80) };
    let illness = Illness { machine, ailment, off, on: TICK * rng.u32(5..30) };
    let mut service = Service::new(seed, machines, seconds(120));
    service.suffer(illness, seconds(90), |world, age| {
        if age == seconds(45) {
            world.kill_rank(other);
        }
    })?;
    // An evaluation that a restart cuts short is made twice.
    match service.longest_gap {
        gap if gap > LONGEST_GAP + 2 * EVALUATION => {
            Err(format!("a gap of {gap:?}: {illness:?}{}", service.log(other)))
        }
        _ => Ok(()),
    }
}

#[test]
fn random_cuts_and_flaps_leave_short_gaps() {
    // A rank died on the sound end of a flapping link, and that end was left out.
    assert_eq!([291, 835].map(run_cut), [Ok(()), Ok(())]);
    assert_pass(0..150, run_cut);
}

#[test]
fn forgetting_a_cut_whenever_it_heals_is_caught() {
    plant(Some(Mutation::ForgetHealedCuts));
    let caught = (0..150).find(|seed| run_cut(*seed).is_err_and(|why| why.starts_with("a gap of")));
    plant(None);
    assert_eq!(run_cut(caught.expect("no schedule has noticed the bug")), Ok(()));
}

/// A machine runs for at most a third of the time, or its disk hangs. A rank may die meanwhile.
fn run_stutter(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let (machines, machine) = draw_size(&mut rng);
    let (other, ticks) = ((machine + rng.u16(1..machines)) % machines, rng.u32(20..70));
    let stutter = Illness { machine, ailment: Ailment::Paused, off: TICK * ticks, on: TICK * rng.u32(2..=ticks / 2) };
    let illness = if rng.bool() { stutter } else { Illness { ailment: Ailment::HungDisk, off: FOR_GOOD, ..stutter } };
    let (mut service, death) = (Service::new(seed, machines, seconds(100)), TICK * rng.u32(..300));
    let stay = service.suffer(illness, seconds(70), |world, age| {
        if age == death {
            world.kill_rank(other);
        }
        // A real agent always has some call under way.
        if let Some(agent) = world.agent(machine).filter(|_| illness.ailment == Ailment::HungDisk) {
            agent.crew.iter().for_each(|crew| agent.node.cuts_are_ready(crew.epoch));
        }
    })?;
    if stay > LONGEST_STAY { Err(format!("out after {stay:?}: {illness:?}{}", service.log(other))) } else { Ok(()) }
}

#[test]
fn random_stutters_and_hung_disks_are_out_in_half_a_minute() {
    assert_pass(0..150, run_stutter);
}

#[test]
fn a_disk_that_still_hangs_after_its_probation_is_not_tried_again() {
    let mut service = Service::new(1, 5, seconds(450));
    service.world.hang_disk(2, FOR_GOOD);
    service.world.kill_rank(3);
    service.run(seconds(420)).unwrap();
    assert_eq!((service.world.began.len(), service.running().unwrap().1), (3, vec![0, 1, 3, 4]));
}

#[test]
fn a_disk_that_hangs_only_under_a_rank_is_left_too() {
    let mut service = Service::new(1, 5, seconds(100));
    let since = service.world.now;
    while service.running().is_none_or(|(_, members)| members.contains(&2)) {
        let wait = service.world.now - since;
        assert!(wait <= LONGEST_STAY);
        service.world.view(2).into_iter().for_each(|view| view.disk_wait = Some(wait));
        service.tick().unwrap();
    }
}

#[test]
fn a_long_sync_of_much_data_is_no_hung_disk() {
    for (written_bytes, members) in [(2 << 30, 5), (2 << 20, 4)] {
        let mut service = Service::new(1, 5, seconds(100));
        service.world.view(2).unwrap().disk_bytes = written_bytes;
        service.world.hang_disk(2, seconds(60));
        service.run(seconds(65)).unwrap();
        assert_eq!(service.running().unwrap().1.len(), members);
    }
}

#[test]
fn a_flapping_machine_does_not_lengthen_the_wait_for_a_dead_one() {
    let mut service = Service::new(1, 6, seconds(100));
    let illness = Illness { machine: 2, ailment: Ailment::Cut(u32::MAX), off: seconds(7), on: seconds(1) };
    let destroy = |world: &mut World, age| {
        if age == seconds(50) {
            world.destroy(4);
        }
    };
    service.suffer(illness, seconds(70), destroy).unwrap();
    assert!(service.longest_gap <= LONGEST_GAP + EVALUATION, "{:?}", service.longest_gap);
    assert_eq!(service.running().unwrap().1, [0, 1, 3, 5]);
}

#[test]
fn a_machine_that_waits_to_be_taken_in_again_lets_the_job_do_without_another() {
    let ailments = [(Ailment::Cut(u32::MAX), LONGEST_GAP + EVALUATION), (Ailment::HungDisk, LONGEST_STAY)];
    for ((ailment, most), machine) in ailments.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut service = Service::new(1, 3, seconds(100));
        service.world.partition(&[2]);
        service.run(seconds(20)).unwrap();
        service.world.cuts.clear();
        service.run(seconds(2)).unwrap();
        let stay =
            service.suffer(Illness { machine, ailment, off: FOR_GOOD, on: TICK }, seconds(40), |_, _| {}).unwrap();
        assert!(stay <= most, "{ailment:?} on {machine}: {stay:?}{}", service.log(2));
    }
}

/// Just enough machines for a majority carry the job. The others are back, and wait for their turn or are on probation. Then
/// a member falls ill.
fn run_second_illness(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let machines = rng.u16(3..8);
    let (members, mut service) = (machines / 2 + 1, Service::new(seed, machines, seconds(200)));
    let ailment = [Ailment::Cut(u32::MAX), Ailment::Paused, Ailment::HungDisk][seed as usize % 3];
    let flaps = ailment != Ailment::HungDisk && rng.bool();
    for machine in members..machines {
        let (off, on) = if flaps { (seconds(3), seconds(1)) } else { (FOR_GOOD, TICK) };
        service.world.partition(&Vec::from_iter(members..machine));
        service.suffer(Illness { machine, ailment: Ailment::Cut(u32::MAX), off, on }, seconds(16), |_, _| {})?;
    }
    service.world.cuts.clear();
    // On an even list, any majority is a quorum, also with launchers that have been restarted.
    for machine in (members..machines).filter(|_| machines.is_multiple_of(2) && !flaps) {
        service.world.kill(machine);
        service.world.boot(machine);
    }
    service.run(TICK * rng.u32(20..100))?;
    if service.running().map(|(_, all)| all.len()) != Some(members.into()) {
        return Err(format!("the others are members already{}", service.log(0)));
    }
    service.longest_gap = Duration::ZERO;
    let illness = Illness { machine: rng.u16(..members), ailment, off: FOR_GOOD, on: TICK };
    service.suffer(illness, seconds(40), |world, _| {
        if let Some(agent) = world.agent(illness.machine).filter(|_| ailment == Ailment::HungDisk) {
            agent.crew.iter().for_each(|crew| agent.node.cuts_are_ready(crew.epoch));
        }
    })?;
    let most = if ailment == Ailment::HungDisk { LONGEST_STAY } else { LONGEST_GAP + 2 * EVALUATION };
    match service.longest_gap {
        gap if gap > most => Err(format!("a gap of {gap:?}: {illness:?}{}", service.log(members))),
        _ => Ok(()),
    }
}

#[test]
fn machines_that_are_back_make_up_the_majority_without_a_sick_member() {
    assert_pass(0..60, run_second_illness);
}

#[test]
fn overlooking_those_on_probation_is_caught() {
    plant(Some(Mutation::OverlookProbationers));
    let caught = (0..60).any(|seed| run_second_illness(seed).is_err_and(|why| why.starts_with("a gap of")));
    plant(None);
    assert!(caught, "no schedule has noticed the bug");
}

/// Every machine is paused for up to 3 s now and then, or again and again.
fn run_busy(seed: u64) -> Checked {
    let mut rng = Rng::with_seed(seed);
    let (machines, mean_ticks) = (rng.u16(3..9), [30, 100, 300][rng.usize(..3)]);
    let mut service = Service::new(seed, machines, seconds(320));
    while service.world.now < seconds(300) {
        for machine in service.world.all() {
            if rng.u32(..mean_ticks) == 0 && service.is_awake(machine) {
                service.world.pause(machine, millis(rng.u64(..3000)));
            }
        }
        service.tick()?;
    }
    let is_left_out = service.world.was_told("take over");
    if is_left_out { Err(format!("a machine is left out{}", service.log(0))) } else { Ok(()) }
}

#[test]
fn random_pauses_of_all_machines_leave_none_out() {
    assert_pass(0..30, run_busy);
}

#[test]
fn nor_do_pauses_or_outages_of_all_at_once() {
    for is_outage in [false, true] {
        let mut service = Service::new(1, 5, seconds(100));
        for _ in 0..20 {
            for machine in service.world.all() {
                if is_outage { service.world.partition(&[machine]) } else { service.world.pause(machine, seconds(3)) }
            }
            service.run(seconds(3)).unwrap();
            service.world.cuts.clear();
            service.run(seconds(1)).unwrap();
        }
        assert!(service.world.began.len() == 1 && !service.world.was_told("is slow"), "{}", service.log(0));
    }
}
