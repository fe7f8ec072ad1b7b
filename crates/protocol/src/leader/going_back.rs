//! How an attempt leaves a commit behind, and what it takes along if it starts anew.

use std::sync::Arc;
use std::time::Duration;

use hashferry_store::{Adoption, Commit, Recap, Results};

use super::attempt::{Works, reports};
use super::{Attempt, Turn, stake, survey};
use crate::membership::Membership;
use crate::message::{Directive, Phase};
use crate::recovery::{self, word};
use crate::{Error, ErrorKind, Rebuild};

/// Why the members lack some ranks of a commit.
pub enum Lack {
    /// A machine that is away may hold them.
    Away,
    /// No machine of the list holds them.
    Gone,
    /// The same, and the user allows the job to go back. This commit is the next to try.
    Accepted(Option<Commit>),
}

/// Where a new build gets its recap.
pub enum RecapFrom {
    Launcher(Recap),
    /// The ranks that are left of the commit which is given up.
    Commit,
}

impl Attempt {
    /// Call it whenever all members have been heard. A token that a script has kept gives this attempt no leave of any kind.
    pub(super) fn drop_spent_word(&mut self, works: &Works<'_>, phase: &Phase) {
        if self.config.token.is_some()
            && matches!(phase, Phase::Muster(..) | Phase::Promise { .. } | Phase::Survey { .. })
            && let Some(plain) = word::without_spent_word(&self.config, &reports(works))
        {
            self.config = Arc::new(plain);
        }
    }

    /// Withdraws the leader's leave to build again if a machine has come back since that was given.
    pub(super) fn review_rebuild(&mut self, membership: &Membership, now: Duration) {
        let mut able = membership.fresh(now, self.config.lull()).filter(|it| !membership.cannot_run_ranks(it, now));
        let has_returned = able.any(|report| self.members.binary_search(&report.from).is_err());
        self.recap.take_if(|_| has_returned);
    }

    /// The only way from a commit that the members have agreed on to anything earlier. `why` says what it lacks.
    pub(super) fn do_without(
        &mut self,
        commit: Commit,
        (why, lack): (String, Lack),
        works: &Works<'_>,
        directive: &mut Directive,
    ) -> Result<Phase, Turn> {
        let (config, reports) = (&*self.config, reports(works));
        let unlisted = recovery::refuse_short_list(config, &reports, &why);
        // An only copy may be out of sight, on storage that a host has not mounted.
        let is_proven = !matches!(lack, Lack::Away) && reports.iter().all(|report| report.standing.record.is_some());
        // The user may still go back to the P of the commit.
        let can_rebuild = commit.processes == config.processes
            && config.can_rebuild(directive)
            && unlisted.is_none()
            && (config.has_second_copies() || is_proven);
        // A new build keeps the recap, which an older commit may lack.
        let keeps_more = directive.has_stored_recap && config.rebuild.serves();
        match lack {
            Lack::Away | Lack::Gone if can_rebuild => self.build_again(commit, why, works, directive),
            Lack::Accepted(_) if can_rebuild && (keeps_more || directive.stake.results == Results::Resized) => {
                self.build_again(commit, why, works, directive)
            }
            Lack::Away => Err(Turn::TooFew(why)),
            Lack::Gone => {
                let note = config.note_on_rebuilding(commit.processes, directive);
                Err(Turn::End(Err(
                    unlisted.unwrap_or_else(|| recovery::loss_of(config, &reports, &format!("{why}{note}")))
                )))
            }
            Lack::Accepted(older) => {
                self.loss.get_or_insert(why);
                if older.is_none() {
                    self.tell_loss(None, directive);
                }
                self.resume_from(older, works, directive)
            }
        }
    }

    /// Gives up a commit whose state follows from the job file and a recap.
    fn build_again(
        &mut self,
        commit: Commit,
        why: String,
        works: &Works<'_>,
        directive: &mut Directive,
    ) -> Result<Phase, Turn> {
        let recap = self.recap.take().and_then(|from| match from {
            RecapFrom::Launcher(recap) => Some(recap),
            RecapFrom::Commit => works.iter().find_map(|(_, work)| work.findings.recap.clone()),
        });
        let Some(recap) = recap else { return Err(Turn::LacksRanks(why)) };
        let outcome = match directive.stake.results {
            Results::Unique => "its grown steps stay the same, but the job file's finished points are lost",
            Results::Resized => "its grown steps stay the same, but later answers may have other last bits",
            _ if self.config.rebuild == Rebuild::Always && !directive.has_stored_recap => {
                "its answers stay the same. If a client of --serve has ever ordered a build here, it must do so again"
            }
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
        const WHAT: &str = "the file `recap`, with the grown steps or the build that clients have ordered";
        let config = &*self.config;
        let found = || {
            let all = works.iter().flat_map(|(report, work)| work.recaps.iter().map(|it| (report.from.machine, it)));
            all.filter(|(_, (attempt, _))| *attempt == rebuilt).map(|(machine, (_, recap))| (machine, recap))
        };
        if let Some(recap) = found().find_map(|(_, recap)| recap.clone().ok()?) {
            let message = format!(
                "{} holds steps or a build that no commit has yet; launch it with --points first",
                config.folder
            );
            let is_usable = recap.is_empty() || config.rebuild.serves();
            return if is_usable { Ok(recap) } else { Err(Turn::End(Err(Error::new(ErrorKind::Usage, message)))) };
        }
        let unread = found().find_map(|(machine, recap)| Some(survey::on_host(config, machine, recap.as_ref().err()?)));
        let what = format!("no machine has a whole copy of {WHAT}");
        match unread {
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
