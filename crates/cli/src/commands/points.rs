//! `hashferry solve --points` and `hashferry ask`: a line of parameters in, a line of value and gradient out, in order.

mod afresh;
mod feed;
mod kept;
mod lines;
mod replies;
mod stand_in;
mod start;

use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::{io, thread};

use hashferry_agent::{Event, RecapSource};
use hashferry_workloads::Answer;
use hashferry_workloads::answer::{self, Outcome};
use hashferry_workloads::job::{Method, PauliJob};
use hashferry_workloads::pauli::{Asker, Dialogue};

use self::kept::KeptAnswers;
use self::lines::{Line, Lines, Source, Ticket};
use self::replies::{OwnedOutcome, Place, Reader, Replies, Reply};
use self::start::Understudy;
use super::solve::decode;
use crate::display::Evaluation;
use crate::error::{Error, Result, budget, failed};
use crate::limits;
pub use kept::kept_bytes;

#[derive(Clone, Default)]
pub struct Server {
    /// With what tells their reader that some have been printed.
    replies: Arc<(Mutex<Replies>, Condvar)>,
    /// Until this host has to stand in for the first.
    understudy: Arc<Mutex<Option<Understudy>>>,
    /// Other clients may change the job's build.
    is_shared: bool,
}

impl Server {
    fn replies(&self) -> MutexGuard<'_, Replies> {
        self.replies.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Counts a line once there is room for its reply, unless no more are taken.
    fn takes_line(&self) -> bool {
        let has_room = self.replies.1.wait_while(self.replies(), |replies| replies.queue.len() >= limits::REPLIES_DUE);
        let mut replies = has_room.unwrap_or_else(PoisonError::into_inner);
        replies.lines += 1;
        replies.broken.is_none() && replies.loss.is_none()
    }

    fn serve(&self, source: Source, job: PauliJob, ranks: &SyncSender<Vec<u8>>, recap: &RecapSource) -> io::Result<()> {
        self.replies().is_file = source.file.metadata()?.is_file();
        if job.additions.method != Method::Afresh {
            return self.read_points(Lines::new(source)?, &job, ranks);
        }
        let input = Lines::survey(&source)?;
        let mut interview = self.interview(ranks);
        let mut ask = |request| Some(interview(request)?.unwrap_or_else(Dialogue::too_large));
        self.converse(Lines::new(source)?.read_ahead()?, (job, input), &mut ask, recap)
    }

    /// Returns a way to ask the ranks and wait for their answer, once no line waits for one. Until `dialogue` is cleared,
    /// no answer is for a line.
    fn interview<'a>(&self, ranks: &'a SyncSender<Vec<u8>>) -> impl FnMut(Vec<u8>) -> Option<OwnedOutcome> + 'a {
        let (sender, answers) = mpsc::channel();
        let replies = self.replies.1.wait_while(self.replies(), |replies| replies.awaits_ranks());
        replies.unwrap_or_else(PoisonError::into_inner).dialogue = Some(sender);
        move |request| ranks.send(request).ok().and_then(|()| answers.recv().ok())
    }

    /// The build of a shared job, with its terms and pairs.
    fn latest_build(&self, ranks: &SyncSender<Vec<u8>>) -> io::Result<(Asker, [u64; 2])> {
        let answer = self.interview(ranks)(Asker::which_is_latest());
        self.replies().dialogue = None;
        if let Some(Err(cause)) = &answer {
            self.replies().broken.get_or_insert(budget(format!("the job lacks the memory to name its build: {cause}")));
        }
        let latest = answer.and_then(|answer| Asker::sharing(&answer.ok()?));
        latest.ok_or_else(|| io::Error::other("the job has not named its build"))
    }

    fn read_points(&self, lines: Lines, job: &PauliJob, ranks: &SyncSender<Vec<u8>>) -> io::Result<()> {
        let mut asker = Asker::default();
        if self.is_shared {
            let counts;
            (asker, counts) = self.latest_build(ranks)?;
            let ready = Reply::ready(counts, asker.parameters().unwrap_or_else(|| job.parameters.clone()), None);
            self.replies().settle(ready, Ticket::default());
        }
        for line in lines.take_while(|_| self.takes_line()) {
            let Line { text, ticket } = line?;
            let asked = match job.parse_rebuild(&text) {
                Ok(Some(rebuild)) => {
                    let latest = self.is_shared.then(|| self.latest_build(ranks)).transpose()?;
                    let moved = latest.as_ref().map_or(&asker, |(latest, _)| latest).rebuild(job, rebuild);
                    moved.map(|(moved, request)| (request, built as Reader, Some(moved)))
                }
                Ok(None) => {
                    let query = asker.with_gates().unwrap_or(job).parse_query(&text);
                    query.map(|query| (asker.point(&query), evaluated as Reader, None))
                }
                Err(error) => Err(error),
            };
            match asked {
                // Later requests name their build, so they wait to hear whether this one is made.
                Ok((request, reader, moved)) => match self.ask(ranks, request, (reader, ticket), moved.is_some()) {
                    Some(is_made) => {
                        if let Some(moved) = moved.filter(|_| is_made) {
                            let latest = self.is_shared.then(|| self.latest_build(ranks)).transpose()?;
                            asker =
                                latest.map(|(latest, _)| latest).filter(|it| it.has_point_of(&moved)).unwrap_or(moved);
                        }
                    }
                    None => break,
                },
                Err(error) => self.replies().refuse(ticket, error),
            }
        }
        Ok(())
    }

    /// Gives a line the answer that it had in an earlier launch, or else passes its request on. Returns `None` if the job
    /// has ended, and false if the request was for a build that is not made.
    fn ask(
        &self,
        ranks: &SyncSender<Vec<u8>>,
        request: Vec<u8>,
        (reader, mut ticket): (Reader, Ticket),
        is_awaited: bool,
    ) -> Option<bool> {
        let awaits_budgets = |replies: &mut Replies| replies.kept.as_ref().is_some_and(KeptAnswers::awaits_budgets);
        let mut replies =
            self.replies.1.wait_while(self.replies(), awaits_budgets).unwrap_or_else(PoisonError::into_inner);
        let recalled = replies.kept.as_mut().and_then(|kept| {
            let (number, hash) = (ticket.number, *ticket.request.insert(blake3::hash(&request)));
            kept.recall(hash, |outcome| (Reply::read(reader, number, outcome), outcome.is_ok()))
        });
        if let Some((reply, fits)) = recalled {
            replies.settle(reply, ticket);
            return Some(fits);
        }
        // The kept answers go on from the last that was recalled.
        replies.kept.iter_mut().for_each(KeptAnswers::end_recall);
        replies.queue.push_back((Place::Open(reader), ticket));
        drop(replies);
        ranks.send(request).ok()?;
        let replies = self.replies.1.wait_while(self.replies(), |replies| is_awaited && replies.awaits_ranks());
        Some(!is_awaited || replies.unwrap_or_else(PoisonError::into_inner).has_built)
    }

    /// Fails once a reply has been lost.
    pub fn observe(&self, event: &Event) -> Result<()> {
        if *event == Event::Reading(true) {
            self.stand_in()?;
        }
        let mut replies = self.replies();
        match event {
            Event::Reading(is_own) => replies.is_relieved = !is_own,
            Event::Published(bytes) => match (decode(bytes), replies.unannounced.take()) {
                (Ok(Answer { terms, results: answer::Results::Pauli { pairs, .. }, .. }), Some(parameters)) => {
                    let ready = Reply::ready([terms, pairs], parameters, None);
                    replies.queue.push_front((Place::Settled(ready), Ticket::default()));
                }
                (_, Some(_)) => replies.broken = Some(failed("rank 0 gave no readable account of the build")),
                (_, None) => {}
            },
            Event::Answer(bytes) => match &replies.dialogue {
                Some(dialogue) => drop(dialogue.send(Ok(bytes.clone()))),
                None => replies.settle_oldest(Ok(bytes)),
            },
            Event::TooLarge { cause, .. } => match &replies.dialogue {
                Some(dialogue) => drop(dialogue.send(Err(cause.clone()))),
                None => replies.settle_oldest(Err(cause)),
            },
            Event::Committed { is_count: false, .. } => replies.has_committed = true,
            Event::Serving(budgets) => replies.kept.iter_mut().for_each(|kept| kept.use_budgets(*budgets)),
            Event::Folder(dir) => {
                replies.kept.iter_mut().for_each(|kept| kept.use_folder(dir));
                replies.dir = Some(dir.clone());
            }
            _ => {}
        }
        replies.print_settled();
        self.replies.1.notify_one();
        replies.loss.clone().map_or(Ok(()), Err)
    }

    /// For a job that has failed.
    pub fn explain(&self, error: Error) -> Error {
        self.replies().explain(error)
    }

    /// Those that were read, but for blank ones.
    pub fn lines(&self) -> u64 {
        self.replies().lines
    }

    /// Call when the job has ended. Returns the seconds that its answers' errors took, if it gives any.
    pub fn finish(self) -> Result<Option<f64>> {
        let mut replies = self.replies();
        match replies.spool.take() {
            // The first host has come back, or another has read on.
            Some(_) if replies.is_relieved => replies.error_seconds = None,
            spool => {
                spool.map_or(Ok(()), stand_in::Spool::print)?;
                replies.verdict()?
            }
        }
        replies.kept.take().into_iter().for_each(KeptAnswers::remove);
        Ok(replies.error_seconds)
    }
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(name.into()).spawn(work).map(drop)
}

fn evaluated(answer: &[u8]) -> postcard::Result<Reply> {
    let (outcome, error_seconds) = postcard::from_bytes::<(Outcome, f64)>(answer)?;
    let evaluation = Evaluation::from(outcome);
    Ok(if evaluation.is_finite() { Reply::Answer { evaluation, error_seconds } } else { Reply::overflow() })
}

fn built(answer: &[u8]) -> postcard::Result<Reply> {
    postcard::from_bytes(answer).map(|(terms, pairs)| Reply::Built { built: true, terms, pairs })
}
