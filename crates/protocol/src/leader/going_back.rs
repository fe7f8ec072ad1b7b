//! How an attempt leaves a commit behind, and what it takes along if it starts anew.

use std::sync::Arc;
use std::time::Duration;

use hashferry_store::{Adoption, Commit, Recap, Results};

use super::attempt::Works;
use super::{Attempt, Turn, stake, survey};
use crate::membership::Membership;
use crate::message::{Directive, Phase};
use crate::{Error, ErrorKind, Rebuild, recovery};

/// What allows an attempt to give up a commit that lacks ranks.
pub enum Leave {
    /// The user does, and this commit is the next to try.
    AcceptedLoss(Option<Commit>),
    /// The job's state follows from its job file and a recap.
    Rebuild,
}

/// Where a new build gets its recap.
pub enum RecapFrom {
    Launcher(Recap),
    /// The ranks that are left of the commit which is given up.
    Commit,
}

impl Attempt {
    /// Withdraws the leader's leave to build again if a machine has come back since that was given.
    pub(super) fn review_rebuild(&mut self, membership: &Membership, now: Duration) {
        let mut able = membership.fresh(now, self.config.lull()).filter(|it| !membership.cannot_run_ranks(it, now));
        let has_returned = able.any(|report| self.members.binary_search(&report.from).is_err());
        self.recap.take_if(|_| has_returned);
    }

    /// The only way from a commit that the members have agreed on to anything earlier. `why` says what it lacks.
    pub(super) fn leave_commit(
        &mut self,
        (commit, why): (Commit, String),
        leave: Leave,
        works: &Works<'_>,
        directive: &mut Directive,
    ) -> Result<Phase, Turn> {
        if let Leave::AcceptedLoss(older) = leave {
            self.loss.get_or_insert(why);
            if older.is_none() {
                self.tell_loss(None, directive);
            }
            return self.resume_from(older, works, directive);
        }
        let recap = self.recap.take().and_then(|from| match from {
            RecapFrom::Launcher(recap) => Some(recap),
            RecapFrom::Commit => works.iter().find_map(|(_, work)| work.findings.recap.clone()),
        });
        let Some(recap) = recap else { return Err(Turn::LacksRanks(why)) };
        let outcome = match directive.stake.results {
            Results::Unique => "its grown steps stay the same, but the job file's finished points are lost",
            Results::Resized => "its grown steps stay the same, but later answers may have other last bits",
            _ => "its answers stay the same",
        };
        directive.notices.push(format!("warning: {why}; the job builds again from round 0, and {outcome}"));
        directive.stake = stake::resume(&self.config, None, directive.stake, directive.stake);
        let (rebuilt, recap, stake) = (self.epoch.counter, Some(recap), directive.stake);
        // The machines away keep their votes, as in any take-over, and their commits stay on the line.
        let Adoption { moves_fence, lineage, .. } = self.adoption(Some(commit), works);
        Ok(Phase::Adopt(Arc::new(Adoption {
            rebuilt,
            recap,
            stake,
            moves_fence,
            lineage,
            ..self.adoption(None, works)
        })))
    }

    pub(super) fn tell_loss(&self, kept: Option<Commit>, directive: &mut Directive) {
        let round = kept.map_or(0, |commit| commit.round);
        let steps = if self.config.rebuild == Rebuild::WithRecap { ", without any steps grown since" } else { "" };
        let notices = self.loss.iter().map(|what| format!("warning: {what}; going back to round {round}{steps}"));
        directive.notices.extend(notices);
    }

    /// The recap with which to go on with the build that attempt `rebuilt` began again. It is guarded as a commit is.
    pub(super) fn stored_recap(
        &self,
        rebuilt: u64,
        works: &Works<'_>,
        notices: &mut Vec<String>,
    ) -> Result<Recap, Turn> {
        const WHAT: &str = "the file `recap`, with any steps that the job has grown by";
        let config = &*self.config;
        let found = || {
            let all = works.iter().flat_map(|(report, work)| work.recaps.iter().map(|it| (report.from.machine, it)));
            all.filter(|(_, (attempt, _))| *attempt == rebuilt).map(|(machine, (_, recap))| (machine, recap))
        };
        if let Some(recap) = found().find_map(|(_, recap)| recap.clone().ok()?) {
            let message =
                format!("{} holds steps that no commit has yet; launch it with --points first", config.folder);
            let is_usable = recap.is_empty() || config.rebuild == Rebuild::WithRecap;
            return if is_usable { Ok(recap) } else { Err(Turn::End(Err(Error::new(ErrorKind::Usage, message)))) };
        }
        let unread = found().find_map(|(machine, recap)| Some(survey::on_host(config, machine, recap.as_ref().err()?)));
        let what = format!("no machine has a whole copy of {WHAT}");
        match unread {
            // A job with a gradient has no steps.
            _ if config.rebuild == Rebuild::Always => {}
            _ if self.is_takeover() => return Err(Turn::TooFew(survey::why_wait(WHAT, unread))),
            Some(unread) => {
                let error = survey::unreadable(&format!("{WHAT},"), unread, "remove it if it is beyond repair");
                return Err(Turn::End(Err(error)));
            }
            None if !config.accept_loss => return Err(Turn::End(Err(recovery::loss(&what)))),
            // A commit has replaced it, and the user has been told of that one's loss.
            None if self.loss.is_some() => {}
            None => notices.push(format!("warning: {what}; going on without them")),
        }
        Ok(Recap::default())
    }
}
