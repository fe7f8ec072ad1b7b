//! What a world charges for itself, and its verdict on a solver's need.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use hashferry_control::{Budgets, MAX_PROCESSES, Sizing, ToAgent, Welcome};
use hashferry_router::shared_bytes;

use crate::agent::Agent;
use crate::bounds::{BUDGET_PER_NEAR_PEAK, PROCESS_SPREAD_BYTES};
use crate::memory::{Budget, Charges, Prediction, Reservation, Sizes, address_bytes, library_bytes, process_bytes};
use crate::round::Rounds;
use crate::shelf::Disk;
use crate::{Error, Result};

/// One that is being deleted, the last commit, one that is being synced and one that is being written.
const CUTS_ON_DISK: u64 = 4;

/// A share of a machine's free memory differs from launch to launch, by up to about one part in so many.
const ROUGH_SHARE_PARTS: u64 = 32;

/// No request's number has this bit.
const OPTIONAL_WORK: u64 = 1 << 63;

/// See [`Admission::name_optional_part`].
#[must_use]
pub struct OptionalPart {
    agent: Option<Arc<Agent>>,
    request: Option<u64>,
}

impl OptionalPart {
    /// Says that it has fitted.
    pub fn end(self) {
        self.agent.iter().for_each(|agent| agent.set_refusable(self.request));
    }
}

/// The room that this rank has in memory and on disk, and whether the job is known to fit it.
pub struct Admission {
    size: u32,
    budget: Budget,
    agent: Option<Arc<Agent>>,
    commits_by_rounds: bool,
    floor: Reservation,
    /// The solver has spoken of its size, or the user has been told that it has not.
    is_addressed: Arc<AtomicBool>,
    /// Its first rounds only take over the old ranks' work, so it has had no chance to.
    is_taking_over: Arc<AtomicBool>,
    /// It has been accepted on a need that covers the whole job.
    is_known_to_fit: AtomicBool,
    /// The solver is finding out.
    is_on_trial: bool,
    /// Once work of unknown size has begun: whether any has come to its end.
    has_fitted: Option<bool>,
    /// The launcher knows the budgets of this attempt.
    has_told_budgets: bool,
    /// An engine has built in this attempt.
    has_built: bool,
    /// What the last safe point of the trial has named, with the layers, and the most that any has since the build.
    last_image_bytes: u64,
    largest_image_bytes: u64,
    /// What it was accepted on.
    need_bytes: AtomicU64,
    /// The largest need that the agent has been told.
    told_need_bytes: AtomicU64,
    /// When the ranks took the requests that they are working on, and the peak beyond which those show a need.
    requests_began: Option<(Instant, u64)>,
    longest_request: Duration,
    /// What the machine has for each of its ranks, if an agent has said.
    share_bytes: Option<u64>,
    given_bytes: Option<u64>,
    /// What the disk has for this rank's cuts, if they are stored.
    disk_bytes: Option<u64>,
    pub(crate) shelf_disk: Option<Disk>,
    /// The need at which a trial ended in an earlier attempt.
    earlier_need_bytes: Option<u64>,
    /// What the last attempt had too little memory for.
    refused: Option<u64>,
    /// The largest state that the disk has room for.
    state_disk_bytes: u64,
    /// What the need allows for a journal.
    declared_journal_bytes: AtomicU64,
}

impl Admission {
    pub(crate) fn new(size: u32, budget: &Budget, agent: Option<Arc<Agent>>, welcome: Option<&Welcome>) -> Self {
        welcome.iter().for_each(|welcome| budget.note_share(welcome.share_bytes));
        let disk_bytes = welcome.filter(|welcome| welcome.commits).map(|welcome| welcome.disk_bytes);
        let spares_disk = welcome.is_some_and(|welcome| welcome.spares_disk);
        let shelf_disk = welcome.and_then(|welcome| welcome.shelf_folder.as_ref()).map(|folder| Disk {
            folder: Path::new(OsStr::from_bytes(folder)).into(),
            ample_bytes: if spares_disk { 0 } else { disk_bytes.unwrap_or(u64::MAX) / CUTS_ON_DISK },
        });
        // A disk holds a commit and its successor, or else only the shelves.
        let for_shelves = welcome.filter(|_| shelf_disk.is_some()).map_or(u64::MAX, |welcome| welcome.disk_bytes);
        Self {
            size,
            state_disk_bytes: disk_bytes.map_or(for_shelves, |bytes| bytes / 2),
            budget: budget.clone(),
            floor: budget.empty("the process itself"),
            agent,
            commits_by_rounds: welcome.is_some_and(|welcome| welcome.commit_every.is_some()),
            is_addressed: Arc::default(),
            is_taking_over: Arc::default(),
            is_known_to_fit: false.into(),
            is_on_trial: false,
            has_fitted: None,
            has_told_budgets: false,
            has_built: false,
            last_image_bytes: 0,
            largest_image_bytes: 0,
            need_bytes: 0.into(),
            told_need_bytes: 0.into(),
            requests_began: None,
            longest_request: Duration::ZERO,
            share_bytes: welcome.map(|welcome| welcome.share_bytes),
            given_bytes: welcome.and_then(|welcome| welcome.given_bytes),
            disk_bytes,
            shelf_disk,
            earlier_need_bytes: welcome.and_then(|welcome| welcome.admitted_bytes),
            refused: welcome.and_then(|welcome| welcome.refused),
            declared_journal_bytes: 0.into(),
        }
    }

    /// A floor over the budget is refused at the next charge, so that `declare` can first say what the job needs.
    pub(crate) fn charge_floor(&mut self) -> Result<()> {
        let process_bytes = process_bytes().max(self.budget.size_at_joining()?);
        self.floor.insist_on(process_bytes + self.link_bytes());
        Ok(())
    }

    /// What the budget is charged for the process itself: what it held when it joined, and what its links will take.
    pub fn floor_bytes(&self) -> u64 {
        self.floor.bytes()
    }

    fn link_bytes(&self) -> u64 {
        address_bytes(self.size) + shared_bytes(self.size) as u64
    }

    /// An interpreter or an MPI library makes a process larger than a bare one.
    fn extra_floor_bytes(&self) -> u64 {
        self.floor.bytes().saturating_sub(process_bytes() + self.link_bytes())
    }

    fn with_measured_floor(&self, need_bytes: u64) -> u64 {
        match self.extra_floor_bytes() {
            0 => need_bytes,
            extra_bytes => need_bytes.saturating_add(extra_bytes.saturating_sub(library_bytes())),
        }
    }

    /// The part of this process's measured size that [`admit`](crate::World::admit) takes to be in a need already.
    pub fn loaded_library_bytes(&self) -> u64 {
        self.extra_floor_bytes() - self.with_measured_floor(0)
    }

    /// What this process may have: its budget, or its share of the machine's free memory if that is less.
    pub fn room_bytes(&self) -> u64 {
        self.budget.room_bytes()
    }

    /// The user's `--memory`, which may be more than this process has room for.
    pub fn given_bytes(&self) -> Option<u64> {
        self.given_bytes
    }

    /// Whether this rank's [shelves](crate::engine::Shelf) have a disk.
    pub fn has_shelf_disk(&self) -> bool {
        self.shelf_disk.is_some()
    }

    /// What is charged now.
    pub fn charges(&self) -> Charges {
        self.budget.charges()
    }

    /// The most that was ever charged.
    pub fn peak_charges(&self) -> Charges {
        self.budget.peak_charges()
    }

    /// The most that its shelves could ever have had on a disk.
    pub fn most_shelved_bytes(&self) -> u64 {
        self.budget.most_shelved_bytes()
    }

    /// Whether [`admit`](crate::World::admit) would accept this need on this rank.
    pub fn has_room_for(&self, need_bytes: u64) -> bool {
        self.with_measured_floor(need_bytes) <= self.room_bytes()
    }

    /// What this process was accepted on, or 0.
    pub fn need_bytes(&self) -> u64 {
        self.need_bytes.load(Relaxed)
    }

    /// Whether the job has been accepted on a need that covers all of it.
    pub fn is_known_to_fit(&self) -> bool {
        self.is_known_to_fit.load(Relaxed)
    }

    /// Whether the solver has spoken of its size, or the user has been told that it has not.
    pub fn has_addressed_size(&self) -> bool {
        self.is_addressed.load(Relaxed)
    }

    /// What the budget has beyond the job's need, and beyond all that it has charged so far.
    pub(crate) fn spare_bytes(&self) -> u64 {
        self.room_bytes().saturating_sub(self.need_bytes.load(Relaxed).max(self.budget.peak_bytes()))
    }

    /// The most that a journal may take, so that it leaves the job's need alone. Past that, cuts are images.
    pub(crate) fn most_journal_bytes(&self) -> u64 {
        let spare_bytes = self.room_bytes().saturating_sub(self.need_bytes.load(Relaxed));
        self.declared_journal_bytes.load(Relaxed).saturating_add(spare_bytes / 5)
    }

    /// Whether the disk could take this rank's cuts if it held so much more.
    pub fn has_disk_for(&self, more_bytes: u64) -> bool {
        let state_bytes = self.charges().without_disk_bytes - self.floor.bytes() + more_bytes;
        self.disk_bytes.is_none_or(|disk_bytes| state_bytes <= disk_bytes / CUTS_ON_DISK)
    }

    /// On a disk that holds no more cuts than it must, a journal may take half of one.
    pub(crate) fn has_disk_for_journal(&self, bytes: u64) -> bool {
        self.disk_bytes.is_none_or(|disk_bytes| bytes <= disk_bytes / CUTS_ON_DISK / 2)
    }

    /// Says that work has begun whose need shows only at its end. A resize keeps the old commit until then.
    pub fn begin_unsized_work(&mut self) {
        self.has_fitted.get_or_insert(false);
    }

    /// Says that such work has come to its end.
    pub fn end_unsized_work(&mut self) {
        self.has_fitted = Some(true);
    }

    /// Whether any has in this attempt.
    pub fn has_fitted(&self) -> bool {
        self.has_fitted == Some(true)
    }

    /// Gives 63 bits of a name to work that the job can do without. If memory runs out before `None` follows, the job goes
    /// back to its last commit in place of stopping.
    pub fn name_optional_work(&self, name: Option<u64>) {
        self.agent.iter().for_each(|agent| agent.set_refusable(name.map(|name| name | OPTIONAL_WORK)));
    }

    /// The same within a request, which is then not refused, but comes again.
    pub fn name_optional_part(&self, name: u64) -> OptionalPart {
        let request = self.agent.as_ref().and_then(|agent| agent.refusable());
        self.name_optional_work(Some(name));
        OptionalPart { agent: self.agent.clone(), request }
    }

    /// The name of such work, if it has ended the last attempt.
    pub fn outgrown_work(&self) -> Option<u64> {
        self.refused.and_then(|id| id.checked_sub(OPTIONAL_WORK))
    }

    /// The most that this rank has needed of the memory and of its disk, as shares of those. Its floor does not count,
    /// and nor do `spare_bytes`.
    pub fn shares_used(&self, spare_bytes: u64) -> [f64; 2] {
        let peak = self.peak_charges().map(|bytes| bytes.saturating_sub(self.floor_bytes() + spare_bytes));
        let need_bytes = if self.has_shelf_disk() { peak.with_disk_bytes } else { peak.without_disk_bytes };
        let disk_share = peak.without_disk_bytes as f64 / self.state_disk_bytes.max(1) as f64;
        [need_bytes as f64 / self.room_bytes().saturating_sub(self.floor_bytes()).max(1) as f64, disk_share]
    }

    /// Says that this attempt builds layers. A resize then keeps the old commit until the trial's verdict.
    pub fn note_build(&mut self) {
        self.has_built = true;
    }

    /// Notes what a safe point of a trial has named, with the layers.
    pub(crate) fn note_image(&mut self, bytes: u64) {
        (self.last_image_bytes, self.largest_image_bytes) = (bytes, self.largest_image_bytes.max(bytes));
    }

    /// What the last safe point of the trial has named, with the layers.
    pub fn last_image_bytes(&self) -> u64 {
        self.last_image_bytes
    }

    /// The most that any has.
    pub fn largest_image_bytes(&self) -> u64 {
        self.largest_image_bytes
    }

    /// Returns that, and starts to measure again.
    pub fn take_largest_image_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.largest_image_bytes)
    }

    pub(crate) fn as_launched(&self, need: Prediction) -> Prediction {
        if self.commits_by_rounds { need.with_journal() } else { need }
    }

    pub(crate) fn declare(&self, sizes: &Sizes) -> Result<Prediction> {
        self.is_addressed.store(true, Relaxed);
        let sizes = Sizes { fixed_bytes: sizes.fixed_bytes.saturating_add(self.extra_floor_bytes()), ..sizes.clone() };
        // Layers count in full if they fit.
        let shelves =
            self.has_shelf_disk() && self.as_launched(sizes.predict(self.size)).peak_bytes() > self.room_bytes();
        let predict = |processes| self.as_launched(sizes.predict_with_disk(processes, shelves));
        let (prediction, limit_bytes) = (predict(self.size), self.budget.limit_bytes());
        if prediction.peak_bytes() > limit_bytes {
            let enough_bytes = |processes| predict(processes).peak_bytes().saturating_add(PROCESS_SPREAD_BYTES);
            let enough = (self.size..=MAX_PROCESSES).find(|&processes| enough_bytes(processes) <= limit_bytes);
            let remedy = match enough {
                Some(processes) => format!("or {processes} processes"),
                None => "since no number of processes would do".to_owned(),
            };
            return Err(Error::Budget(format!(
                "each process needs {prediction}, and the budget is {}; use --memory {}, {remedy}",
                ByteSize(limit_bytes),
                enough_bytes(self.size)
            )));
        }
        let typical = self.as_launched(sizes.without_skew().predict_with_disk(self.size, shelves));
        if let Some(share_bytes) = self.share_bytes.filter(|&bytes| typical.peak_bytes() > bytes) {
            return Err(Error::Budget(format!(
                "each process needs {typical}, and its machine has free memory for {} each, whatever --memory says; \
                 use more machines, or larger ones",
                ByteSize(share_bytes)
            )));
        }
        self.is_known_to_fit.store(true, Relaxed);
        self.need_bytes.store(prediction.peak_bytes(), Relaxed);
        self.declared_journal_bytes.store(sizes.predict(self.size).journal_bytes.unwrap_or(0), Relaxed);
        self.tell_need(prediction.peak_bytes()).map(|()| prediction)
    }

    pub(crate) fn admit(&mut self, need_bytes: u64, safe_point: u64) -> Result<()> {
        if self.has_room_for(need_bytes) {
            self.is_addressed.store(true, Relaxed);
            self.is_known_to_fit = true.into();
            self.need_bytes = self.with_measured_floor(need_bytes).into();
            let trial_bytes = if self.is_on_trial { self.budget.peak_bytes() } else { 0 };
            self.tell_need(self.with_measured_floor(need_bytes).max(trial_bytes))?;
            let admitted = Sizing::Admitted { need_bytes, safe_point };
            return if std::mem::take(&mut self.is_on_trial) { self.tell_sizing(admitted) } else { Ok(()) };
        }
        let (need, room) = (ByteSize(self.with_measured_floor(need_bytes)), ByteSize(self.room_bytes()));
        Err(Error::Budget(format!("the job does not fit in memory: a process needs {need}, and may have {room}")))
    }

    pub(crate) fn admit_for_now(&mut self, need_bytes: u64, safe_point: u64) -> Result<()> {
        // Work that was admitted earlier may have to be done again, so a journal must still leave room for it.
        let earlier_bytes = *self.need_bytes.get_mut();
        self.admit(need_bytes, safe_point)?;
        self.need_bytes.fetch_max(earlier_bytes, Relaxed);
        self.is_known_to_fit = false.into();
        Ok(())
    }

    /// Whether the job may yet turn out too large for this P. All ranks have the same answer.
    pub(crate) fn may_not_fit(&self) -> bool {
        match self.has_fitted {
            None => self.is_on_trial(),
            Some(false) => !self.is_known_to_fit(),
            // Without a build, the old commit has nothing that the new one lacks.
            Some(true) => self.is_on_trial() && self.has_built,
        }
    }

    /// Whether one of the next steps may well stop the job for memory. A request that is refused only goes back to the
    /// last commit, and the older that is the better.
    pub(crate) fn is_near_budget(&self) -> bool {
        let is_refusable = self.agent.as_ref().is_some_and(|agent| agent.refusable().is_some());
        !self.is_known_to_fit() && !is_refusable && self.budget.peak_bytes() > self.room_bytes() / BUDGET_PER_NEAR_PEAK
    }

    pub(crate) fn is_on_trial(&self) -> bool {
        self.is_on_trial
    }

    pub(crate) fn begin_trial(&mut self) -> Result<()> {
        self.is_addressed.store(true, Relaxed);
        self.is_on_trial = true;
        self.tell_sizing(Sizing::OnTrial)
    }

    /// The job's need, if any rank knows it and every rank has room for it. All ranks must call it.
    pub(crate) fn agreed_need(&self, rounds: &mut Rounds, need_bytes: Option<u64>) -> Result<Option<u64>> {
        let mut need_bytes = [need_bytes.max(self.earlier_need_bytes).unwrap_or(0)];
        rounds.all_reduce(&mut need_bytes, u64::max)?;
        let mut is_known = [u8::from(need_bytes[0] > 0 && self.has_room_for(need_bytes[0]))];
        rounds.all_reduce(&mut is_known, u8::min)?;
        Ok((is_known == [1]).then_some(need_bytes[0]))
    }

    /// Says that the first rounds take over the old ranks' work, before the solver can speak of its size.
    pub fn begin_taking_over(&self) {
        self.is_taking_over.store(true, Relaxed);
    }

    /// For the first round: warns the user if the solver has not said a word about its size by then.
    pub(crate) fn reminder(&self) -> impl FnOnce() + Send + Sync + use<> {
        let (is_addressed, agent) = (self.is_addressed.clone(), self.agent.clone());
        let is_taking_over = self.is_taking_over.clone();
        move || {
            if !is_taking_over.load(Relaxed)
                && let (false, Some(agent)) = (is_addressed.swap(true, Relaxed), agent)
            {
                // If the agent has gone, the round finds that out.
                let _ = agent.tell_if_first(&ToAgent::Sizing(Sizing::Undeclared));
            }
        }
    }

    #[cold]
    pub(crate) fn tell_sizing(&self, news: Sizing) -> Result<()> {
        self.agent.as_ref().map_or(Ok(()), |agent| agent.tell_if_first(&ToAgent::Sizing(news)))
    }

    /// The job gives up a commit only for a new build that is known to fit, so the agent learns each larger need.
    fn tell_need(&self, bytes: u64) -> Result<()> {
        if self.told_need_bytes.fetch_max(bytes, Relaxed) < bytes {
            self.tell_sizing(Sizing::Need(bytes))
        } else {
            Ok(())
        }
    }

    /// Several at once take whatever memory is spare, which is no need.
    pub(crate) fn begin_requests(&mut self, count: usize) {
        self.requests_began = Some((Instant::now(), if count == 1 { self.budget.peak_bytes() } else { u64::MAX }));
    }

    /// This rank's peak, if the work since the last requests began has needed that.
    pub(crate) fn new_peak_bytes(&self) -> u64 {
        let peak_bytes = self.budget.peak_bytes();
        // Ranks that start after a refusal have read back what the refused request had built.
        let is_needed = self.requests_began.map_or(self.refused.is_none(), |(_, bytes)| peak_bytes > bytes);
        if is_needed { peak_bytes } else { 0 }
    }

    /// Notes that the last requests are done, and the highest new peak of any rank.
    pub(crate) fn end_requests(&mut self, peak_bytes: u64) -> Result<()> {
        let time = self.requests_began.map_or(Duration::ZERO, |(began, _)| began.elapsed());
        if time > self.longest_request {
            self.longest_request = time;
            self.tell_sizing(Sizing::LongestRequest(time))?;
        }
        self.tell_need(peak_bytes)
    }

    /// Says that the commit holds no finished points of the job file, which building again would lose.
    #[doc(hidden)]
    pub fn report_no_results(&self) -> Result<()> {
        self.tell_sizing(Sizing::NoResults)
    }

    /// Says that the state has work which went on after a resize. Building again would give it other last bits.
    #[doc(hidden)]
    pub fn report_resized_work(&self) -> Result<()> {
        self.tell_sizing(Sizing::ResizedWork)
    }

    /// Tells the launcher, once in an attempt, what memory its requests have. All ranks must call it.
    pub(crate) fn tell_budgets(&mut self, rounds: &mut Rounds, has_journal: bool) -> Result<()> {
        if std::mem::replace(&mut self.has_told_budgets, true) {
            return Ok(());
        }
        let (own_bytes, share_bytes) = (self.budget.limit_bytes(), self.share_bytes.unwrap_or(u64::MAX));
        let own_sure_bytes = own_bytes.min(share_bytes - share_bytes / ROUGH_SHARE_PARTS);
        let mut all = [[own_bytes; 2], [own_sure_bytes; 2]];
        rounds.all_reduce(&mut all, |a, b| [a[0].min(b[0]), a[1].saturating_add(b[1])])?;
        let [bytes, sure_bytes] = all;
        self.tell_sizing(Sizing::Serving(Budgets { bytes, sure_bytes, has_journal }))
    }
}

#[test]
fn what_a_refused_request_has_left_is_no_need() {
    let budget = Budget::unlimited();
    let (mut admission, _restored) = (Admission::new(1, &budget, None, None), budget.reserve(1000).unwrap());
    assert_eq!(admission.new_peak_bytes(), 1000);
    admission.refused = Some(7);
    assert_eq!(admission.new_peak_bytes(), 0);
    admission.begin_requests(1);
    let _more = budget.reserve(1).unwrap();
    assert_eq!(admission.new_peak_bytes(), 1001);
}

/// The ranks of one C++ solver have differed by 716 KiB.
#[test]
fn a_larger_rank_accepts_the_budget_that_a_smaller_one_recommends() {
    let declare = |limit_bytes, floor_bytes| {
        let mut admission = Admission::new(4, &Budget::new(limit_bytes), None, None);
        admission.floor.insist_on(floor_bytes);
        admission.declare(&Sizes { keys: 1 << 20, bytes_per_key: 100, ..Sizes::default() })
    };
    let refusal = declare(16 << 20, 8 << 20).unwrap_err().to_string();
    let advice = refusal.split_once("use --memory ").unwrap().1.split(',').next().unwrap();
    declare(advice.parse().unwrap(), (8 << 20) + (716 << 10)).unwrap();
}
