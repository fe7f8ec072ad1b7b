//! Leads one attempt through its phases.

use std::sync::Arc;
use std::time::Duration;

use hashferry_store::{Adoption, Commit, Epoch, Point, Record, uneven_safe_points};

use super::Loans;
use super::going_back::{Lack, RecapFrom};
use super::holders::{self, Doubts};
use super::returns::{self, Change, Returns};
use super::saves::Search;
use super::slow::Relief;
use super::stop::{self, Stop};
use super::survey::{self, Judgement};
use super::{late_copies, stake, summary};
use crate::agreement::Agreement;
use crate::blame::{self, Diagnosis, Finding, Scene};
use crate::bounds::{ASSUMED_BYTES_PER_SECOND, REPEATED_SAFE_POINTS, RESTART_PASSES, stop_patience};
use crate::cut_kind::CutKind;
use crate::layout::Layout;
use crate::membership::Membership;
use crate::message::{CrewStage, CrewView, Directive, Ident, Phase, Report, Setback, Stage, Verdict, Work};
use crate::mutation::Mutation;
use crate::pace::{Covering, LossWarnings, Need, Pacer, fullest_bytes};
use crate::recovery::{self, Ruling};
use crate::{Config, Error, ErrorKind, Fault, Pace, strangers};

pub const TOO_LITTLE_MEMORY: &str = "the others have too little memory to take over";

/// What comes next.
pub enum Turn {
    Stay,
    Begin(Box<Attempt>),
    Fail(Setback),
    /// Its members cannot carry the job by themselves, for this reason.
    TooFew(String),
    /// The same, unless it helps to share out the ranks by room.
    Crowded(String),
    /// The same, for lack of some ranks, unless the job builds again.
    LacksRanks(String),
    /// The same, for lack of a save that other machines may hold.
    AwaitHolders(Box<holders::Wait>),
    /// Start another attempt, through nobody's fault.
    Regroup,
    /// The same, with no ranks or copies on this member, for this reason.
    StandAside(u16, String),
    /// As a signal has asked.
    Stop,
    End(Verdict),
}

pub type Works<'a> = [(&'a Report, &'a Work)];

pub(super) fn reports<'a>(works: &Works<'a>) -> Vec<&'a Report> {
    works.iter().map(|(report, _)| *report).collect()
}

/// Whether all that the members have listed of the job's files has been compared.
fn do_lists_agree(works: &Works<'_>) -> bool {
    works.iter().all(|(_, work)| work.crew.offer.is_settled())
}

/// Whether each member has also heard all that the others have listed.
fn have_whole_list(works: &Works<'_>, directive: &Directive) -> bool {
    do_lists_agree(works) && works.iter().all(|(_, work)| work.crew.offer.has_heard(&directive.list))
}

pub struct Attempt {
    pub config: Arc<Config>,
    pub epoch: Epoch,
    pub members: Vec<Ident>,
    pub layout: Arc<Layout>,
    /// The agents that it may ask for ranks which its members lack.
    pub lenders: Vec<Ident>,
    /// Those of them that the members fetch from.
    pub used_lenders: Vec<Ident>,
    /// The members that have no ranks because those kept dying.
    pub sick: Vec<Ident>,
    /// The job has another layout to fall back on.
    pub is_move: bool,
    pub may_stand_aside: bool,
    /// Enough is known of the memory to try an attempt without the members that ask to leave.
    pub may_let_go: bool,
    /// Since when rank 0 has waited for a request, and after which safe point.
    pub idle_since: Option<(Duration, u64)>,
    pub began: Duration,
    fingerprint: [u8; 32],
    /// Where each rank of the adopted commit can be had.
    sources: Arc<Vec<u16>>,
    /// The save beside it, from which the ranks go on.
    pub save: Option<Commit>,
    pub doubts: Doubts,
    pub has_seen_parity: bool,
    /// See [`super::Leader`].
    pub lacks_save_since: Option<Duration>,
    /// The survey has shown that the job need wait for no other machine's bytes.
    pub has_every_rank: bool,
    /// Why the newest commit is given up, if it is.
    pub loss: Option<String>,
    /// What to build again from, if the commit proves to lack ranks.
    pub recap: Option<RecapFrom>,
    /// The ledgers name a commit at this P, beside which local saves can stand.
    pub has_fallback: bool,
    /// The round of a lost local save, if that was all that its attempt had saved. Disks may go on being lost as often, so
    /// until a commit has reached it, each cut is a commit.
    pub lost_round: Option<u64>,
    /// What the survey has found of parity, until the ranks run.
    pub covering: Covering,
    pub parity_sets: Vec<Vec<u16>>,
    resumed_from_round: u64,
    resumed_from_safe_point: u64,
    /// An earlier attempt or launch has been cut short, or at least has run.
    is_restart: bool,
    /// The attempts since the one that made the newest commit, in any launch.
    fruitless: u32,
    /// How long it took to get the ranks running, and what its state would add to that.
    start_time: Option<Duration>,
    restore_time: Duration,
    /// Some of its members' folders have yet to get a vote.
    has_newcomers: bool,
    agreement: Agreement,
    diagnosis: Diagnosis,
    pub pacer: Pacer,
    loss_warnings: LossWarnings,
    pub returns: Returns,
    stop: Stop,
    pub relief: Relief,
    /// It has committed or has waited for a request, so its members have the room.
    pub carries_the_job: bool,
}

impl Attempt {
    pub fn new(
        config: Arc<Config>,
        epoch: Epoch,
        members: Vec<Ident>,
        layout: Layout,
        recap: Option<RecapFrom>,
        now: Duration,
    ) -> Self {
        Self {
            covering: Covering::default(),
            parity_sets: if config.pace == Pace::Timed { layout.parity_sets() } else { Vec::new() },
            layout: Arc::new(layout),
            pacer: Pacer::new(config.pace, now),
            loss_warnings: LossWarnings::default(),
            agreement: Agreement::default(),
            diagnosis: Diagnosis::new(now),
            lenders: Vec::new(),
            used_lenders: Vec::new(),
            sick: Vec::new(),
            is_move: false,
            may_stand_aside: false,
            may_let_go: false,
            idle_since: None,
            began: now,
            fingerprint: [0; 32],
            sources: Arc::default(),
            save: None,
            doubts: Doubts::default(),
            has_seen_parity: false,
            lacks_save_since: None,
            has_every_rank: false,
            loss: None,
            recap,
            has_fallback: false,
            lost_round: None,
            resumed_from_round: 0,
            resumed_from_safe_point: 0,
            is_restart: false,
            fruitless: 0,
            start_time: None,
            restore_time: Duration::ZERO,
            has_newcomers: false,
            returns: Returns::default(),
            stop: Stop::default(),
            relief: Relief::default(),
            carries_the_job: false,
            config,
            epoch,
            members,
        }
    }

    pub fn away(&self) -> Vec<u16> {
        self.layout.away(self.config.machines())
    }

    /// What it would take to start another attempt, once this one runs.
    pub fn restart_cost(&self) -> Option<Duration> {
        self.start_time.map(|time| time.max(self.restore_time))
    }

    /// What ending it now would lose.
    pub fn at_risk(&self, now: Duration) -> Duration {
        self.pacer.at_risk(now)
    }

    /// Whether a cut lies beyond all that a solver may do over again each time that it resumes.
    pub fn is_surely_new(&self, point: Point) -> bool {
        point.safe_point > self.resumed_from_safe_point + REPEATED_SAFE_POINTS
    }

    pub fn makes_saves(&self) -> bool {
        self.pacer.are_copies_dear() || self.pacer.uses_parity()
    }

    pub fn is_takeover(&self) -> bool {
        self.members.len() < self.config.hosts.len()
    }

    pub fn step(
        &mut self,
        membership: &Membership,
        directive: &mut Directive,
        wants_stop: bool,
        now: Duration,
        is_beat: bool,
    ) -> Turn {
        let members = self.members.clone();
        let works: Vec<_> = membership.works(&members, self.epoch).collect();
        if is_beat {
            summary::update_progress(directive, &works);
        }
        if self.is_saving_last_cut(&works, directive, now) {
            return Turn::Stay;
        }
        let trouble = self.look_for_trouble(membership, &works, directive, now, is_beat);
        if let Some(turn) = trouble.or_else(|| self.watch_lenders(membership, &works, directive, now)) {
            return turn;
        }
        let is_before_survey =
            matches!(directive.phase, Phase::Muster(..) | Phase::Promise { .. } | Phase::Survey { .. });
        let has_work = matches!(directive.phase, Phase::Start(_) | Phase::Run | Phase::Finish)
            || (is_before_survey && stop::doubts_only_copy(&self.config, directive.setback.as_ref()))
            || membership.entries.values().any(|entry| stop::has_uncopied_work(&self.config, &entry.report));
        if wants_stop && (!has_work || self.config.pace == Pace::Never || self.is_stop_overdue(&works, directive, now))
        {
            return Turn::Stop;
        }
        if works.len() < members.len() {
            return Turn::Stay;
        }
        self.drop_spent_word(&works, &directive.phase);
        let offers = works.iter().map(|(report, work)| (report.from.machine, &work.crew.offer));
        if let Err(error) = self.agreement.merge(&self.config, offers, &mut directive.list) {
            return Turn::End(Err(error));
        }
        let next = match directive.phase {
            Phase::Run => self.run(membership, &works, directive, wants_stop, now, is_beat),
            _ => self.advance(membership, &works, directive, now),
        };
        // A stop waits only to commit a local save, so it must never drop one.
        let newest_save = |old: Option<Commit>| survey::named_beside(&self.config, old?, &works).max();
        if wants_stop
            && let Ok(Phase::Adopt(adoption)) = &next
            && (self.save.is_none() || self.save < newest_save(adoption.record.commit))
        {
            directive.notices.clear();
            return Turn::Stop;
        }
        next.map_or_else(
            |turn| turn,
            |phase| {
                directive.phase = phase;
                Turn::Stay
            },
        )
    }

    /// A rank may never reach a safe point or its exit, and a disk may hang. A commit that moves is waited for.
    fn is_stop_overdue(&mut self, works: &Works<'_>, directive: &Directive, now: Duration) -> bool {
        let crews: Vec<_> = works.iter().map(|(_, work)| &work.crew).collect();
        let proposed = directive.commits.proposed.map_or(0, |point| point.safe_point);
        self.stop.standstill(&crews, proposed, now) >= stop_patience(self.config.timeout)
    }

    /// When a rank has run out of memory, a cut that all ranks made before that is still worth its commit.
    fn is_saving_last_cut(&mut self, works: &Works<'_>, directive: &mut Directive, now: Duration) -> bool {
        let failures = || works.iter().filter_map(|(_, work)| work.crew.failure.as_ref());
        let is_refused = failures().next().is_some() && failures().all(|error| error.kind == ErrorKind::Budget);
        let is_whole = works.len() == self.members.len();
        if !is_refused || !is_whole || directive.phase != Phase::Run || self.count_votes(works, directive, now).is_err()
        {
            return false;
        }
        // The others may have gone on to a cut that a failed rank will never make.
        let crews = || works.iter().map(|(_, work)| &work.crew);
        let last_cut = crews().filter_map(|crew| crew.failed_after).min().or(crews().map(|crew| crew.last_cut).max());
        let is_open = last_cut.unwrap_or(0) > directive.commits.committed.map_or(0, |point| point.safe_point);
        is_open && !self.is_stop_overdue(works, directive, now)
    }

    fn look_for_trouble(
        &mut self,
        membership: &Membership,
        works: &Works<'_>,
        directive: &mut Directive,
        now: Duration,
        is_beat: bool,
    ) -> Option<Turn> {
        let config = &*self.config;
        if let Some(error) = works.iter().find_map(|(_, work)| work.crew.failure.clone()) {
            let refused_request = works.iter().find_map(|(_, work)| work.crew.refused_request.clone());
            // A failure that no rank has reported is the kernel's doing.
            let is_for_crowding = |(report, Work { crew, .. }): &(&Report, &Work)| {
                crew.failure.is_some() && (self.is_crowded(report) || crew.failed_after.is_none())
            };
            return Some(match error.kind {
                ErrorKind::Budget if self.is_takeover() && works.iter().any(is_for_crowding) => {
                    Turn::Crowded(TOO_LITTLE_MEMORY.into())
                }
                ErrorKind::Limit
                    if self.is_takeover() || !self.sick.is_empty() || !self.relief.lightened.is_empty() =>
                {
                    Turn::Crowded(format!("the others cannot take over: {error}"))
                }
                ErrorKind::Limit if self.is_move && !self.carries_the_job => Turn::Crowded(error.message),
                ErrorKind::Budget if refused_request.is_some() => {
                    directive.refused_request = refused_request;
                    Turn::Regroup
                }
                _ => Turn::End(Err(error)),
            });
        }
        let count = directive.setback.as_ref().map_or(0, |setback| setback.count) + 1;
        let round = directive.progress.round;
        let patience = directive.patience(config);
        let scene = Scene {
            config,
            membership,
            members: &self.members,
            works,
            layout: &self.layout,
            round,
            patience,
            reserves: directive.reserves,
            now,
        };
        directive.waiting = match self.diagnosis.look(&scene, is_beat) {
            Some(Finding::Guilty(culprit, is_crash)) => return Some(Turn::Fail(Setback { count, culprit, is_crash })),
            // The same suspect keeps its first description, or every beat would bring news.
            Some(Finding::Suspect(new)) => {
                directive.waiting.take().filter(|old| (old.rank, old.fault) == (new.rank, new.fault)).or(Some(new))
            }
            None => None,
        };
        let mut reports =
            self.members.iter().filter_map(|member| membership.entries.get(&member.machine)).map(|entry| &entry.report);
        let leaver = reports.find(|report| {
            report.heard.1 >= directive.first_serial && report.work.as_ref().is_none_or(|work| work.epoch != self.epoch)
        })?;
        let Some(mut setback) = leaver.setback.clone().filter(|setback| setback.count >= count) else {
            return Some(Turn::Regroup);
        };
        // If one machine alone missed this leader, it was that machine that was cut off. News of a death spreads to all.
        if setback.culprit.machine == config.machine
            && setback.culprit.fault != Fault::Dead
            && directive.waiting.is_none()
            && membership.woke < Some(self.began)
        {
            setback.culprit = config.lost_machine(&self.layout, leaver.from.machine, round, Fault::CutOff);
        }
        Some(Turn::Fail(setback))
    }

    /// Whether the ranks that a worker has taken over leave each of its own less memory.
    fn is_crowded(&self, Report { from, means, .. }: &Report) -> bool {
        let [own, all] = [&Layout::home(&self.config), &self.layout].map(|it| it.ranks_of(from.machine).len() as u32);
        own > 0 && means.budget_bytes(all) < means.budget_bytes(own)
    }

    /// The phase that follows, if every member has finished this one.
    #[inline(never)]
    fn advance(
        &mut self,
        membership: &Membership,
        works: &Works<'_>,
        directive: &mut Directive,
        now: Duration,
    ) -> Result<Phase, Turn> {
        let have = |stage| works.iter().all(|(_, work)| work.stage >= stage);
        let crews_are = |stage| works.iter().all(|(_, work)| work.crew.stage >= stage);
        let restarts = directive.setback.as_ref().map_or(0, |setback| setback.count);
        // Hosts compare their files with the whole of the commit's list, and no rank starts before they agree.
        if !have_whole_list(works, directive) {
            return Err(Turn::Stay);
        }
        Ok(match directive.phase {
            Phase::Muster(..)
                if works.iter().map(|(_, work)| work.crew.bystanders).sum::<u32>() == self.config.processes =>
            {
                return Err(Turn::End(Err(blame::nobody_joined())));
            }
            Phase::Muster(..) if crews_are(CrewStage::Joined) => {
                self.fingerprint = summary::fingerprint(&self.config, works).map_err(|error| Turn::End(Err(error)))?;
                let record = self.newest_record(works)?;
                let (founding, newest) = (record.is_none(), record.and_then(|record| record.commit));
                let newest =
                    newest.filter(|commit| survey::named_beside(&self.config, *commit, works).next().is_none());
                directive.speakers = summary::sharers_of_log(works).take(2).collect();
                self.is_restart = !founding || restarts > 0;
                Phase::Promise { founding, newest }
            }
            Phase::Promise { .. } if have(Stage::Promised) => {
                let commit = self.newest_record(works)?.and_then(|record| record.commit);
                directive.authority = self.epoch.counter;
                directive
                    .notices
                    .extend(recovery::doubt(&self.config, &reports(works)).map(|doubt| format!("warning: {doubt}")));
                if self.is_takeover() {
                    let away = self.config.name_hosts(&self.away());
                    directive.notices.push(format!("the other machines take over the ranks of {away}"));
                }
                self.resume_from(commit, works, directive)?
            }
            Phase::Survey { commit, save, ref absent, ref lenders, wants_recap }
                if works
                    .iter()
                    .all(|(_, work)| work.found.as_ref().is_some_and(|found| *found.0 == (commit, save))) =>
            {
                if self.must_ask_lenders(((commit, save), lenders), (membership, works), directive, now) {
                    return Ok(Phase::Survey {
                        wants_recap,
                        commit,
                        save,
                        absent: absent.clone(),
                        lenders: self.lenders.clone(),
                    });
                }
                let loans = self.loans(lenders, (commit, save), membership).ok_or(Turn::Stay)?;
                self.review_rebuild(membership, now);
                self.check_layout(commit, works, &loans, membership, now)?;
                self.judge_survey((commit, save), (membership, works, &loans), directive, now)?
            }
            Phase::Adopt(ref adoption) if have(Stage::Adopted) => {
                self.has_newcomers = !adoption.newcomers.is_empty();
                directive.commits.is_owed =
                    adoption.record.machines < self.config.machines() && !Mutation::SkipCommitOfList.is_active();
                self.start_from(adoption.record.commit, directive);
                Phase::Prepare(self.sources.clone())
            }
            Phase::Prepare(_) if works.iter().any(|(_, work)| work.has_bad_rebuild) => {
                directive.spoilt_save = self.save;
                return Err(Turn::Regroup);
            }
            Phase::Prepare(_) if !have(Stage::Prepared) => {
                return Err(if self.is_held_up_by_joiners(works, directive, now) { Turn::Regroup } else { Turn::Stay });
            }
            Phase::Prepare(_)
                if works.iter().any(|(_, it)| it.is_unchecked) && !Mutation::ResumeUnchecked.is_active() =>
            {
                return Err(Turn::Stay);
            }
            Phase::Prepare(_) if self.has_newcomers => Phase::Enrol,
            Phase::Prepare(_) | Phase::Enrol
                if have(if self.has_newcomers { Stage::Enrolled } else { Stage::Prepared }) =>
            {
                (directive.rebuilds, directive.late_ranks) = Default::default();
                Phase::Welcome { has_committed: directive.experience.has_committed }
            }
            Phase::Welcome { .. } if have(Stage::Welcomed) && crews_are(CrewStage::Ready) => {
                Phase::Start(summary::router_places(&self.layout, works))
            }
            Phase::Start(_) if have(Stage::Started) => {
                (self.pacer, self.start_time) = (Pacer::new(self.config.pace, now), Some(now - self.began));
                self.pacer.covering = std::mem::take(&mut self.covering);
                self.pacer.covering.has_been_used = directive.experience.has_saved_build;
                self.pacer.prices = directive.experience.prices;
                directive.refused_request.take().inspect(|(id, _)| directive.experience.refused = Some(*id));
                self.pacer.saved_work = directive.commits.work;
                self.pacer.awaits_restore = self.has_local_save(directive);
                if self.is_restart {
                    let fruitless = directive.fruitless_failures().max(self.fruitless);
                    self.pacer.hurry(fruitless, directive.experience.respite);
                    if directive.fruitless_failures() <= 1
                        && directive.experience.has_committed
                        && self.lost_round.is_none()
                    {
                        self.pacer.mind_the_cost();
                    }
                    self.pacer.brace(&directive.experience, [restarts, fruitless], self.resumed_from_safe_point);
                }
                if self.config.pace == Pace::Timed {
                    // The attempt may end before the first beat.
                    directive.experience.respite = self.pacer.respite(now);
                }
                Phase::Run
            }
            Phase::Finish => {
                let crews: Vec<_> = works.iter().map(|(_, work)| &work.crew).collect();
                let (mending, have_exited) = (&mut directive.commits.mending, crews_are(CrewStage::Exited));
                mending.step(&crews, have_exited);
                // The result does not wait for a machine or a disk that has been named.
                let has_looked = mending.have_looked(&crews) || directive.waiting.is_some();
                if !have_exited || !(has_looked || self.config.pace == Pace::Never) {
                    return Err(Turn::Stay);
                }
                let mut outcome = summary::outcome(&self.config, works, restarts, self.resumed_from_round);
                let present = Vec::from_iter(membership.fresh(now, self.config.lull()));
                outcome.damage = outcome.damage.or_else(|| summary::name_lost_files(works, &present));
                return Err(Turn::End(Ok(outcome)));
            }
            _ => return Err(Turn::Stay),
        })
    }

    fn start_from(&mut self, recorded: Option<Commit>, directive: &mut Directive) {
        let commit = self.save.or(recorded);
        let fallback = recorded.filter(|recorded| recorded.processes == self.config.processes);
        self.has_fallback = fallback.is_some();
        if let Some((Commit { round, .. }, save)) = fallback.zip(self.save) {
            directive
                .notices
                .push(format!("round {} is a local save; the last commit is of round {round}", save.round));
        }
        let continued = commit.filter(|commit| commit.processes == self.config.processes);
        self.resumed_from_safe_point = continued.map_or(0, |commit| commit.safe_point);
        self.resumed_from_round = commit.map_or(0, |commit| commit.round);
        directive.line_teller = None;
        directive.experience.has_seen_start |= commit.is_none();
        let fruitful = commit.map_or(0, |commit| commit.epoch.counter);
        self.fruitless = self.epoch.counter.saturating_sub(fruitful + 1).try_into().unwrap_or(u32::MAX);
        let mut round = self.resumed_from_round;
        // Rounds count from 0 at a new P, and only the solver knows how much of its work it keeps.
        if let Some(old) = commit.filter(|commit| commit.processes != self.config.processes) {
            directive.notices.push(format!("resizing from round {round} of {} processes", old.processes));
            round = 0;
        }
        (directive.progress.round, directive.commits.resumed_round) = (round, round);
        directive.commits.is_resumed = continued.is_some();
        directive.progress.committed_round = fallback.map_or(round, |commit| commit.round);
    }

    /// Only what the members say once they have promised is final, so this is asked again then.
    fn newest_record(&self, works: &Works<'_>) -> Result<Option<Record>, Turn> {
        let reports = reports(works);
        strangers::check(&self.config, &reports).map_err(|_| Turn::Regroup)?;
        match recovery::rule(&self.config, &reports) {
            Ruling::Found => Ok(None),
            Ruling::Resume(record) => match recovery::check_same_job(&self.config, &reports, Some(self.fingerprint)) {
                Ok(()) => Ok(Some(record)),
                Err(error) => Err(Turn::End(Err(error))),
            },
            Ruling::Wait | Ruling::Lost(_) => Err(Turn::Regroup),
        }
    }

    pub fn resume_from(
        &self,
        commit: Option<Commit>,
        works: &Works<'_>,
        directive: &mut Directive,
    ) -> Result<Phase, Turn> {
        let adoption = self.adoption(commit, works);
        directive.origin = commit.map_or(adoption.rebuilt, |commit| commit.epoch.counter);
        directive.stake = stake::resume(&self.config, commit, stake::stored(&adoption), directive.stake);
        if let Some(commit) = commit {
            return Ok(self.survey(commit, survey::named_beside(&self.config, commit, works).max()));
        }
        let recap = (adoption.rebuilt > 0).then(|| self.stored_recap(adoption.rebuilt, works, &mut directive.notices));
        Ok(Phase::Adopt(Arc::new(Adoption { recap: recap.transpose()?, stake: directive.stake, ..adoption })))
    }

    fn survey(&self, commit: Commit, save: Option<Commit>) -> Phase {
        let absent = if self.config.shared_storage { self.away() } else { Vec::new() };
        let wants_recap = matches!(self.recap, Some(RecapFrom::Commit));
        Phase::Survey { commit, save, absent, lenders: Vec::new(), wants_recap }
    }

    pub fn adoption(&self, commit: Option<Commit>, works: &Works<'_>) -> Adoption {
        recovery::adoption(&self.config, &reports(works), self.epoch, commit, self.fingerprint)
    }

    /// Ends the attempt, before it has changed any folder, if the survey shows that another layout would do better.
    fn check_layout(
        &self,
        commit: Commit,
        works: &Works<'_>,
        loans: &Loans,
        membership: &Membership,
        now: Duration,
    ) -> Result<(), Turn> {
        let Ok(sources) = recovery::sources(commit, works, loans) else { return Ok(()) };
        self.find_cut_borrower(&sources, membership, now).filter(|_| self.may_stand_aside).map_or(Ok(()), Err)
    }

    fn judge_survey(
        &mut self,
        (commit, save): (Commit, Option<Commit>),
        (membership, works, loans): (&Membership, &Works<'_>, &Loans),
        directive: &mut Directive,
        now: Duration,
    ) -> Result<Phase, Turn> {
        directive.has_stored_recap = works.iter().any(|(_, work)| work.findings.has_recap);
        let judgement = survey::judge(&self.config, &self.layout, commit, works, loans);
        if let Some((mut sources, notices)) =
            survey::beneath_a_save(&self.config, (commit, save), &judgement, works, loans)
        {
            returns::prefer_stocked_sources(&mut sources, works, directive);
            match self.search_saves((commit, save), (membership, works, loans), directive, now)? {
                Search::Found(more) => sources.extend(more),
                Search::Next(next) => return Ok(self.survey(commit, Some(next))),
                Search::Over => {}
            }
            if self.save.is_some() || matches!(judgement, Judgement::Whole { .. }) {
                self.accept_save(commit, (membership, works), directive, now)?;
                directive.notices.extend(notices);
                return Ok(self.adopt(commit, sources, works, directive));
            }
            if self.config.can_rebuild(directive) {
                self.leave_newer_saves(commit, (membership, works), now)?;
            }
        }
        match judgement {
            Judgement::Whole { .. } => unreachable!("a commit that is whole has been adopted"),
            Judgement::End(error) => Err(Turn::End(Err(error))),
            Judgement::Wait(why) => self.do_without(commit, (why, Lack::Away), works, directive),
            Judgement::Lost(what) => self.do_without(commit, (what, Lack::Gone), works, directive),
            Judgement::GoBack { what, older } => {
                self.do_without(commit, (what, Lack::Accepted(older)), works, directive)
            }
        }
    }

    fn adopt(&mut self, commit: Commit, sources: Vec<u16>, works: &Works<'_>, directive: &mut Directive) -> Phase {
        self.take_up_loans(&sources, directive);
        self.sources = Arc::new(sources);
        directive.late_ranks = Arc::new(late_copies::choose(&self.config, &self.layout, commit, works));
        self.relief.note_survey(&self.layout, works);
        self.tell_loss(Some(commit), directive);
        let resize = self.save.filter(|new| new.processes != commit.processes);
        Phase::Adopt(Arc::new(Adoption { provisional: resize, ..self.adoption(Some(commit), works) }))
    }

    fn run(
        &mut self,
        membership: &Membership,
        works: &Works<'_>,
        directive: &mut Directive,
        wants_stop: bool,
        now: Duration,
        is_beat: bool,
    ) -> Result<Phase, Turn> {
        let committed_before = directive.commits.committed;
        self.count_votes(works, directive, now).map_err(|error| Turn::End(Err(error)))?;
        let crews: Vec<_> = works.iter().map(|(_, work)| &work.crew).collect();
        directive.commits.roll_call = crate::RollCall::of_all(crews.iter().map(|crew| crew.roll_call));
        let committed = directive.commits.committed.filter(|point| Some(*point) != committed_before);
        let is_answer = committed.is_some_and(|point| point.is_awaited);
        let new_members = self.why_change_members((membership, works), directive, is_answer, now);
        let change = new_members.or_else(|| self.why_regroup(membership, now)).filter(|_| !wants_stop);
        let is_urgent = wants_stop || change.is_some();
        // The next attempt can fetch a save, but not from a machine that has gone.
        let may_save = !wants_stop && directive.catch_up.as_ref().is_none_or(|order| order.leavers.is_empty());
        let lacks_room_for_copies = self.pacer.uses_parity() && crews.iter().any(|crew| crew.lacks_disk);
        let verb = if (may_save && self.makes_saves()) || lacks_room_for_copies { "saving" } else { "committing" };
        let notice = change.map(|Change { cause, aim }| format!("{cause}{verb}, to {aim}"));
        if let Some(notice) = notice.filter(|notice| !directive.notices.contains(notice)) {
            directive.notices.push(notice);
        }
        self.carries_the_job |= directive.commits.committed.is_some() || crews.iter().any(|crew| crew.is_idle);
        (self.pacer.covering.has_sets, self.pacer.covering.has_commit) =
            (!self.parity_sets.is_empty(), self.has_fallback);
        let covered_round = directive.commits.parity.covered.map_or(0, |save| save.round);
        let safe_round = directive.progress.committed_round.max(covered_round);
        let has_room = self.pacer.covering.has_been_used || !crews.iter().any(|crew| crew.is_disk_tight);
        self.pacer.may_save_locally =
            self.pacer.uses_parity() || (self.has_fallback && self.lost_round <= Some(safe_round) && has_room);
        self.pacer.note_fault(directive.waiting.is_some(), now);
        // A machine that asks to leave may go only once a cut without it outlasts another loss.
        let lull = self.config.lull();
        let leavers = || membership.fresh(now, lull).filter(|it| it.wants_to_leave);
        let rests_on_leaver = !self.needs_no_others(directive) && leavers().any(|it| !self.members.contains(&it.from));
        let is_awaited =
            now - self.began > lull && (rests_on_leaver || (!self.carries_the_job && leavers().count() > 0));
        // No cut can pay what is owed while a resize is on trial, and the commit that ends the trial does.
        let is_on_trial = self.newest_kind(directive) == CutKind::Provisional;
        let is_awaited = is_awaited || (directive.commits.is_owed && !lacks_room_for_copies && !is_on_trial);
        // A local save that was never meant for parity has its room already, and must still get its second copies.
        let is_barred = match lacks_room_for_copies {
            true => self.pacer.lacks_disk(&crews),
            false if self.has_local_save(directive) => self.pacer.covering.is_large() && self.pacer.lacks_disk(&crews),
            false => crews.iter().any(|crew| crew.bars_cuts),
        };
        let need = match may_save && !is_awaited {
            true => Need::Cut,
            false if lacks_room_for_copies => Need::Parity,
            false => Need::Commit,
        };
        let need = ((is_urgent || is_awaited) && !is_barred).then_some(need);
        self.pacer.is_ending = is_urgent;
        self.pacer.step(&mut directive.commits, &crews, need, now);
        self.cover(works, &crews, directive);
        directive.experience.gain = self.pacer.gain();
        directive.experience.has_saved_build = self.pacer.covering.has_been_used;
        if is_beat {
            directive.commits.idle_time = self.pacer.idle_time();
            (directive.experience.respite, directive.experience.prices) = (self.pacer.respite(now), self.pacer.prices);
            let bytes = RESTART_PASSES * fullest_bytes(&crews) as f64;
            self.restore_time = Duration::from_secs_f64(bytes / ASSUMED_BYTES_PER_SECOND);
        }
        self.warn_of_loss(works, directive, is_urgent && is_barred, now);
        if crews.iter().all(|crew| crew.stage >= CrewStage::Done) && have_whole_list(works, directive) {
            return Ok(Phase::Finish);
        }
        let is_at_rest = self.is_at_rest(&crews, directive, now);
        directive.commits.mending.step(&crews, is_urgent && is_at_rest);
        let is_safe = (is_at_rest && directive.commits.mending.is_whole(&crews))
            || (self.pacer.has_caught_up() && !self.pacer.awaits_cover(&directive.commits))
            || (self.returns.ends_at_answer && !wants_stop)
            || (is_barred && !self.pacer.is_cutting());
        let is_in_vain = is_barred || (self.pacer.has_caught_up() && !self.pacer.is_covering(&directive.commits));
        if rests_on_leaver
            && is_in_vain
            && !wants_stop
            && !self.needs_no_others(directive)
            && leavers().any(|it| !membership.cannot_run_ranks(it, now))
        {
            return Err(Turn::Crowded("the others have too little disk to protect the build".into()));
        }
        // Ranks that crash as they start may ask for a request first, so that alone is no progress.
        if self.idle_since.is_some_and(|(since, _)| now - since >= self.config.timeout) && directive.waiting.is_none() {
            directive.forgive();
        }
        let is_overdue = !wants_stop && self.relief.is_overdue(directive.waiting.as_ref(), now);
        Err(match is_urgent && (is_safe || is_overdue) {
            true if wants_stop => Turn::Stop,
            // A new attempt forgets this one's commits, so the last of them is announced first.
            true if directive.commits.committed == committed_before => Turn::Regroup,
            _ => Turn::Stay,
        })
    }

    fn cover(&mut self, works: &Works<'_>, crews: &[&CrewView], directive: &mut Directive) {
        const FULL: &str = "warning: there is too little disk for parity";
        let Directive { commits, notices, .. } = directive;
        let number = commits.parity.order.map(|order| order.number);
        let outcome = |work: &Work| work.cover.filter(|(own, _)| Some(*own) == number).map(|(_, is_stored)| is_stored);
        let holders = |save| works.iter().filter(|(report, _)| report.standing.covered_saves.contains(&save)).count();
        let is_held = |save| holders(save) >= self.parity_sets.iter().map(Vec::len).sum();
        self.pacer.cover(commits, crews, &Vec::from_iter(works.iter().map(|(_, work)| outcome(work))), is_held);
        if let Some((report, _)) = works.iter().find(|(_, work)| work.crew.lacks_room_for_parity)
            && self.pacer.uses_parity()
            && !notices.iter().any(|notice| notice.starts_with(FULL))
        {
            let folder = self.config.name_folder(report);
            notices.push(format!("{FULL} in {folder}; a lost machine can cost what was built since the last commit"));
        }
    }

    fn has_local_save(&self, directive: &Directive) -> bool {
        !self.newest_kind(directive).has_two_copies()
    }

    /// Whether the ranks wait for a request, and no commit would save more. They also wait between the orders of one line,
    /// so if they have passed a safe point since their commit, the next order gets a moment to come.
    fn is_at_rest(&mut self, crews: &[&CrewView], directive: &Directive, now: Duration) -> bool {
        let safe_point = crews.iter().find(|crew| crew.is_idle).map(|crew| crew.asked_after);
        self.idle_since =
            safe_point.map(|at| self.idle_since.filter(|(_, earlier)| *earlier == at).unwrap_or((now, at)));
        let committed = directive.commits.committed.filter(|it| directive.commits.kind_of(*it).has_two_copies());
        let saved = committed.map_or(self.resumed_from_safe_point, |point| point.safe_point);
        !self.pacer.is_cutting()
            && self.idle_since.is_some_and(|(since, at)| at <= saved || now - since > self.config.lull())
    }

    /// `is_put_off` if a commit that is wanted now has no room.
    fn warn_of_loss(&mut self, works: &Works<'_>, directive: &mut Directive, is_put_off: bool, now: Duration) {
        const FULL: &str = "there is too little disk to save the build as it goes";
        let (is_waived, notices) = (directive.commits.is_waived || is_put_off, &mut directive.notices);
        match works.iter().find(|(_, work)| self.pacer.lacks_disk(&[&work.crew])) {
            Some((report, _)) if is_waived && !notices.iter().any(|notice| notice.starts_with(FULL)) => {
                let folder = self.config.name_folder(report);
                notices.push(format!(
                    "{FULL} in {folder}; a crash or a stop can lose what was built since the last commit"
                ));
            }
            None if self.config.pace == Pace::Timed => {
                notices.extend(self.loss_warnings.next(&self.pacer, is_waived, now));
            }
            _ => {}
        }
    }

    /// Takes note of a commit or a local save, as often as it is shown one.
    fn note_commit(&mut self, point: Point, works: &Works<'_>, directive: &mut Directive) {
        const LOCAL: &str = "second copies would cost over a tenth of the run, so between commits each machine saves \
                             only to its own disk; if one is lost, the job goes back to its last commit";
        const PARITY: &str = "second copies of the build would be dear, so each machine saves only to its own disk; parity \
                              covers some of those saves, and if a machine is lost, the job goes back to the last of them";
        // A solver with safe points of its own may commit the state that it has resumed from.
        let has_steps = works.iter().any(|(_, work)| work.crew.has_steps);
        if has_steps || point.round > self.resumed_from_round || self.is_surely_new(point) {
            directive.forgive();
        }
        let Directive { commits, progress, experience, notices, .. } = directive;
        progress.round = progress.round.max(point.round);
        let kind = commits.kind_of(point);
        if kind.has_two_copies() {
            let is_in_trial = |crew: &CrewView| point.safe_point <= crew.trial_until.max(crew.provisional_until);
            commits.is_count = works.iter().any(|(_, work)| is_in_trial(&work.crew));
            (experience.has_committed, experience.refused, progress.committed_round) = (true, None, point.round);
            self.has_fallback |= kind.has_record();
            commits.is_owed &= !kind.has_record();
        } else if !std::mem::replace(&mut experience.has_saved_locally, true) {
            let is_build = works.iter().any(|(_, work)| work.crew.is_building);
            notices.push(if is_build && !self.parity_sets.is_empty() { PARITY } else { LOCAL }.into());
        }
        let Point { safe_point, round, .. } = point;
        let save = Commit { epoch: self.epoch, safe_point, round, processes: self.config.processes };
        self.pacer.covering.newest = (!kind.has_two_copies()).then_some(save);
    }

    /// A cut is proposed once it is durable on every member, and committed once its record is.
    fn count_votes(&mut self, works: &Works<'_>, directive: &mut Directive, now: Duration) -> Result<(), Error> {
        let commits = &mut directive.commits;
        let proposed = commits.proposed.map_or(0, |point| point.safe_point);
        if works.iter().any(|(_, work)| work.recorded < proposed) {
            return Ok(());
        }
        commits.committed = commits.proposed;
        commits.is_damaged = works.iter().any(|(_, work)| work.is_record_damaged);
        commits.committed.filter(|_| !commits.is_damaged).inspect(|point| self.note_commit(*point, works, directive));
        let commits = &mut directive.commits;
        let votes = || works.iter().filter_map(|(_, work)| work.vote.as_ref());
        let common = votes().map(|vote| vote.last()).min_by_key(|point| point.map(|point| point.safe_point)).flatten();
        if let Some(&point) = common.filter(|point| point.safe_point > proposed && do_lists_agree(works)) {
            if !votes()
                .all(|vote| vote.iter().any(|own| (own.safe_point, own.level) == (point.safe_point, point.level)))
            {
                let message = format!("some ranks cut at safe point {}, and others did not", point.safe_point);
                return Err(Error::new(ErrorKind::Failed, message));
            }
            let is_uneven = |own: &&Point| own.safe_point == point.safe_point && own.round != point.round;
            if let Some(other) = votes().flatten().find(is_uneven) {
                let message = format!("one rank {}", uneven_safe_points(point.safe_point, point.round, other.round));
                return Err(Error::new(ErrorKind::Failed, message));
            }
            if !crate::alike::CutDigests::agree(works.iter().map(|(_, work)| &work.crew.cut_digests), point.safe_point)
            {
                let message = format!(
                    "at safe point {}, the ranks differ in a shared variable, the result of a step or a call that they \
                     have made; a variable that may differ is a `sum` or a rank's `own`",
                    point.safe_point
                );
                return Err(Error::new(ErrorKind::Failed, message));
            }
            commits.provisional_until = works.iter().map(|(_, work)| work.crew.provisional_until).max().unwrap_or(0);
            (commits.proposed, commits.work) = (Some(point), self.pacer.work_so_far(now));
        }
        Ok(())
    }

    /// Why else the ranks should be laid out anew from the next cut on.
    fn why_regroup(&self, membership: &Membership, now: Duration) -> Option<Change> {
        let is_mended = membership.fresh(now, self.config.lull()).any(|report| report.wants_fresh_start);
        (is_mended || self.has_sick_member_recovered(membership, now))
            .then(Change::of_return)
            .or_else(|| self.relief.why_regroup(&self.config, membership, now))
    }
}
