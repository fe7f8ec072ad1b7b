//! Running a round: records cross its hops, and the route is written down as they go.
//!
//! Whether another pass follows spreads with the frames. In an open pass every rank hears from every other by way of
//! relays, so all agree on it with no extra message. In a shift round, each two partners go on until neither has more.

use hashferry_router::{Grid, GridStage};

use super::combine::Combiner;
use super::frames::{Columns, Sequel, write_frames};
use super::route::Lane;
use super::{Arrivals, Combine, Records, RoundKind, Rounds, Route, shift, sort};
use crate::error::require;
use crate::hops::{Hops, Routing};
use crate::limits::{AUTOMATIC_RADIX, GROUP_RANKS, MAX_RADIX, PASS_UNITS, quota_units, shift_radix, units};
use crate::link::{Label, Purpose};
use crate::memory::{Budget, Buffer};
use crate::{Error, Result, owner};

/// Buffers that rounds reuse.
pub(crate) struct BuildScratch {
    pub(super) held: Columns,
    pub(super) combiner: Combiner,
    /// A count for each rank. The one array here that is P long.
    pub(super) by_owner: Buffer<usize>,
}

impl BuildScratch {
    pub fn new(budget: &Budget) -> Self {
        Self { held: Columns::new(budget), combiner: Combiner::new(budget), by_owner: Buffer::named(budget, "a round") }
    }
}

/// One hop, as every rank can work it out beforehand.
struct Step {
    /// The rank that each digit leads to. Digit 0 stays here.
    targets: Vec<u32>,
    sources: Vec<u32>,
    /// How digits follow from owners. Without a stage, the owners are the targets themselves.
    stage: Option<GridStage>,
}

impl Step {
    fn of_grid(stage: GridStage) -> Self {
        let digits = 0..stage.radix;
        Self {
            targets: digits.clone().map(|digit| stage.target(digit)).collect(),
            sources: digits.skip(1).map(|digit| stage.source(digit)).collect(),
            stage: Some(stage),
        }
    }

    fn direct(rank: u32, mut partners: Vec<u32>) -> Self {
        partners.retain(|&partner| partner != rank);
        Self { targets: [rank].into_iter().chain(partners.iter().copied()).collect(), sources: partners, stage: None }
    }
}

/// How a round is cut into passes.
#[derive(Clone, Copy, PartialEq)]
enum Passes {
    /// The steps are the whole grid, so all ranks make the same.
    OfAll,
    BetweenPartners,
    One,
}

/// How a round runs. Only its steps change, as partners finish with each other.
struct Plan {
    label: Label,
    steps: Vec<Step>,
    combine: Combine,
    /// Every record takes digit 1 in every step.
    single_file: bool,
    passes: Passes,
}

impl Plan {
    fn of_grid(label: Label, Hops(stages): Hops, combine: Combine) -> Self {
        Self {
            label,
            steps: stages.into_iter().map(Step::of_grid).collect(),
            combine,
            single_file: false,
            passes: Passes::OfAll,
        }
    }
}

pub(super) type Receiver<'a> = &'a mut dyn FnMut(Arrivals<'_>) -> Result<()>;

impl Rounds {
    /// Sends records to their owners, whoever those are.
    pub fn open_round(
        &mut self,
        records: Records<'_>,
        combine: Combine,
        mut receive: impl FnMut(Arrivals<'_>) -> Result<()>,
    ) -> Result<Route> {
        self.run_open_round(records, combine, &mut receive)
    }

    fn run_open_round(&mut self, records: Records<'_>, combine: Combine, receive: Receiver<'_>) -> Result<Route> {
        let label = self.round_label(Purpose::OpenRound, combine as u64, &records)?;
        let (rank, size) = (self.rank(), self.size());
        let grid = |radix| Hops(Grid::new(rank, size, radix).stages().collect());
        let mut stages = match self.radix {
            AUTOMATIC_RADIX => Hops::automatic(rank, size, combine == Combine::Equal, records.width.unwrap_or(0)),
            radix => Some(grid(radix)),
        };
        if self.links.journal.routing() == Routing::Format3 && self.radix == AUTOMATIC_RADIX && size <= MAX_RADIX {
            stages = stages.map(|_| grid(GROUP_RANKS));
        }
        match stages {
            Some(stages) => self.run_round(Plan::of_grid(label, stages, combine), records, receive),
            None => self.spread_round(label, records, receive),
        }
    }

    /// Sends records whose hashes are this rank's XOR `shift`.
    pub fn shift_round(
        &mut self,
        shift: u32,
        records: Records<'_>,
        mut receive: impl FnMut(Arrivals<'_>) -> Result<()>,
    ) -> Result<Route> {
        let plan = self.shift_plan(shift, &records)?;
        self.run_round(plan, records, &mut receive)
    }

    /// Runs a round of either kind.
    pub fn round(
        &mut self,
        kind: RoundKind,
        records: Records<'_>,
        receive: impl FnMut(Arrivals<'_>) -> Result<()>,
    ) -> Result<Route> {
        match kind {
            RoundKind::Open(combine) => self.open_round(records, combine, receive),
            RoundKind::Shift(shift) => self.shift_round(shift, records, receive),
        }
    }

    fn shift_plan(&mut self, shift: u32, records: &Records<'_>) -> Result<Plan> {
        let (rank, size) = (self.rank(), self.size());
        let partners = shift::partners(rank, size, shift);
        let reachable = |&hash: &u32| partners.contains(&owner(hash, size));
        let all_reachable = match partners[..] {
            [only] => records.hashes.iter().fold(true, |all, &hash| all & (owner(hash, size) == only)),
            _ => records.hashes.iter().all(reachable),
        };
        require!(all_reachable, "rank {rank} sends a record whose hash is not one of its own XOR the shift {shift:#x}");

        let label = self.round_label(Purpose::ShiftRound, shift.into(), records)?;
        let direct = self.radix == AUTOMATIC_RADIX || self.direct_shifts.admit(shift, size);
        let grid = Grid::new(rank, size, shift_radix(size));
        if !direct && !size.is_power_of_two() {
            return Ok(Plan::of_grid(label, Hops(grid.stages().collect()), Combine::No));
        }
        let steps = if direct {
            vec![Step::direct(rank, partners)]
        } else {
            // Every rank's records have the same distance to go, so each stage has one partner, or none.
            let relays = grid.stages().map(|stage| stage.target(stage.digit(partners[0])));
            relays.map(|relay| Step::direct(rank, vec![relay])).filter(|step| !step.sources.is_empty()).collect()
        };
        let passes =
            if self.links.journal.routing() <= Routing::Format5 { Passes::One } else { Passes::BetweenPartners };
        Ok(Plan { label, steps, combine: Combine::No, single_file: size.is_power_of_two(), passes })
    }

    fn round_label(&mut self, purpose: Purpose, setting: u64, records: &Records<'_>) -> Result<Label> {
        records.check()?;
        self.expect_alike(records.element.as_bytes());
        let form = u64::from(records.marks.is_some()) | u64::from(records.width.is_none()) << 1;
        Ok(Label::new(self.next_round()?, purpose, setting | form << 32, records.width.unwrap_or(0)))
    }

    pub(super) fn open_route(&self, label: Label) -> Route {
        let mut route = Route::new(self.rank(), &self.budget);
        route.origin = label.round;
        route
    }

    fn run_round(&mut self, mut plan: Plan, mut rest: Records<'_>, receive: Receiver<'_>) -> Result<Route> {
        let mut route = self.open_route(plan.label);
        // Only replays need this buffer, so the round borrows it.
        self.build.held.trade(&mut self.mover.ahead);
        // A lone process has no hop, but still combines, and hands over records that are aligned.
        if plan.steps.is_empty() {
            plan.steps.push(Step::direct(self.rank(), Vec::new()));
        }
        let steps = plan.steps.len();
        let (mut pass, mut is_crowded) = (0, false);
        loop {
            let (count, mut sequel) = self.next_pass(&plan, &rest, is_crowded.then_some(pass))?;
            let (own, later) = rest.split_at(count);
            for index in 0..steps {
                let (step, first, is_last) =
                    (&plan.steps[index], Some(&own).filter(|_| index == 0), index + 1 == steps);
                let partners;
                (sequel, partners) = self.cross(&plan, step, first, &own, is_last, sequel, &mut route)?;
                if plan.passes == Passes::BetweenPartners && !(is_last && sequel == Sequel::None) {
                    plan.steps[index] = Step::direct(self.rank(), partners);
                }
            }
            route.end_pass(count, steps == 1)?;
            self.build.held.hand_to(receive, &own)?;
            if sequel == Sequel::None {
                self.build.held.trade(&mut self.mover.ahead);
                self.links.leave_round();
                return Ok(route);
            }
            (rest, pass, is_crowded) = (later, pass + 1, is_crowded || sequel == Sequel::CrowdedPass);
        }
    }

    /// How many records go into the next pass, and what this rank needs after it. A crowded round gives its number.
    fn next_pass(&mut self, plan: &Plan, rest: &Records<'_>, crowded_pass: Option<u64>) -> Result<(usize, Sequel)> {
        let mut count = match plan.passes {
            Passes::OfAll => self.pass_length(rest, plan.combine)?,
            Passes::BetweenPartners => length_between_partners(rest),
            Passes::One => rest.len(),
        };
        let (records, _) = rest.split_at(count);
        if plan.combine == Combine::Equal {
            self.build.combiner.find_twins(&records)?;
        }
        if let Some(pass) = crowded_pass {
            let stages: Vec<GridStage> = plan.steps.iter().filter_map(|step| step.stage).collect();
            count = self.admitted(&records, plan.combine, &stages, pass)?;
        } else if plan.passes == Passes::OfAll && !self.is_within_quota(&records, plan.combine)? {
            return Ok((0, Sequel::CrowdedPass));
        }
        Ok((count, if count < rest.len() { Sequel::Pass } else { Sequel::None }))
    }

    /// The most records that the next pass can take.
    ///
    /// A relay holds the records of P pairs of sender and owner, so a quota for each pair bounds what any rank holds,
    /// however the traffic is skewed. A round that combines, or has records wider than that, is [bounded](super::crowding) too.
    fn pass_length(&mut self, records: &Records<'_>, combine: Combine) -> Result<usize> {
        let size = self.size();
        let quota = quota_units(size);
        let each = records.width.map(units);
        if let Some(each) = each {
            let most = records.len().min((PASS_UNITS / each).max(1));
            if combine == Combine::Equal || most * each <= quota || is_even(&records.hashes[..most], size, quota / each)
            {
                return Ok(most);
            }
        }
        self.build.by_owner.clear();
        self.build.by_owner.resize(size as usize, 0)?;
        let (quota_used, lengths) = (&mut self.build.by_owner[..], records.marks.unwrap_or_default());
        let mut total = 0;
        for (index, &hash) in records.hashes.iter().enumerate() {
            let used = &mut quota_used[owner(hash, size) as usize];
            if total >= PASS_UNITS || (*used >= quota && combine == Combine::No) {
                return Ok(index);
            }
            let cost = each.unwrap_or_else(|| units(lengths[index] as usize));
            *used += cost;
            total += cost;
        }
        Ok(records.len())
    }

    /// Moves `own`, or else the records that are held, across one hop. Returns what follows the pass, and the sources
    /// with which this rank has yet to finish.
    #[expect(clippy::too_many_arguments, reason = "one call site, and no two of them belong together")]
    fn cross(
        &mut self,
        plan: &Plan,
        step: &Step,
        own: Option<&Records<'_>>,
        form: &Records<'_>,
        is_last: bool,
        mut sequel: Sequel,
        route: &mut Route,
    ) -> Result<(Sequel, Vec<u32>)> {
        let Self { links, build: BuildScratch { held, combiner, .. }, mover, .. } = self;
        let records = own.copied().unwrap_or_else(|| held.as_records(form));
        let lanes = step.targets.len();
        let digits_from = route.digits.len();
        route.digits.reserve_exact(records.len());
        assign_digits(step, plan.single_file, links.size, records.hashes, &mut route.digits);
        if plan.combine == Combine::Equal {
            if own.is_none() {
                combiner.find_twins(&records)?;
            }
            combiner.combine(&records, &mut route.digits[digits_from..], lanes, &mut route.merges)?;
        }
        let counts = route.count_digits(lanes + 1);
        let (outgoing, incoming) = (&mut mover.outgoing, &mut mover.incoming);
        let ends = write_frames(&records, &route.digits[digits_from..], &counts[..=lanes], !is_last, sequel, outgoing)?;

        links.begin(plan.label);
        (1..lanes).for_each(|lane| links.send(step.targets[lane], ends[lane - 1]..ends[lane]));
        step.sources.iter().for_each(|&source| links.receive_unsized(source));
        incoming.clear();
        links.complete(outgoing, incoming)?;

        held.clear();
        held.take(&outgoing[..ends[0]], form, !is_last)?;
        let (mut inbound, has_more, mut going_on) =
            (Vec::with_capacity(step.sources.len()), sequel != Sequel::None, Vec::new());
        for (source, frame) in links.received() {
            let head = held.take(&incoming[frame], form, !is_last)?;
            let head = head.ok_or_else(|| Error::Malformed(format!("rank {source} sent a malformed frame")))?;
            inbound.push(Lane::new(source, head.count as usize));
            sequel = sequel.max(head.sequel());
            going_on.extend((has_more || head.sequel() != Sequel::None).then_some(source));
        }
        let outbound: Vec<Lane> =
            step.targets.iter().zip(counts).map(|(&rank, count)| Lane::new(rank, count)).collect();
        route.push_hop(&outbound, &inbound);
        Ok((sequel, going_on))
    }
}

impl<'a> Records<'a> {
    /// Whether a shift round reads them all before it hands over any that arrive.
    #[doc(hidden)]
    pub fn fit_one_pass(&self) -> bool {
        length_between_partners(self) == self.len()
    }
}

/// The records that the next pass of a shift round takes. A rank has few partners, so they need no quota.
fn length_between_partners(records: &Records<'_>) -> usize {
    if let Some(width) = records.width {
        return records.len().min((PASS_UNITS / units(width)).max(1));
    }
    let mut total = 0;
    let fills_it = |&length: &u32| {
        total += units(length as usize);
        total >= PASS_UNITS
    };
    records.marks.unwrap_or_default().iter().position(fills_it).map_or(records.len(), |last| last + 1)
}

#[multiversion::multiversion(targets("x86_64+avx2"))]
fn assign_digits(step: &Step, single_file: bool, size: u32, hashes: &[u32], digits: &mut Vec<u8>) {
    let owners = hashes.iter().map(|&hash| owner(hash, size));
    match step.stage {
        _ if single_file => digits.resize(digits.len() + hashes.len(), step.sources.len() as u8),
        Some(stage) => digits.extend(owners.map(|owner| stage.digit(owner) as u8)),
        None => {
            digits.extend(owners.map(|owner| step.targets.iter().position(|&rank| rank == owner).unwrap_or(0) as u8))
        }
    }
}

/// Whether no rank is due more than `most` of the records. It counts with vectors, so it knows only for a few ranks.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn is_even(hashes: &[u32], size: u32, most: usize) -> bool {
    if size > MAX_RADIX {
        return false;
    }
    let (mut owners, mut totals) = ([0; 2048], [0; MAX_RADIX as usize]);
    for hashes in hashes.chunks(owners.len()) {
        owners.iter_mut().zip(hashes).for_each(|(to, &hash)| *to = owner(hash, size) as u8);
        let counts = sort::count(&owners[..hashes.len()], size as usize);
        totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
    }
    totals.iter().all(|&total| total <= most)
}
