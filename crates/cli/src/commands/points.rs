//! `hashferry solve --points`: a line of parameters in, a line of value and gradient out, in order.

mod afresh;
mod feed;
mod kept;
mod lines;
mod replies;

use std::io;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;

use hashferry_agent::{Event, Launch, Pace, RecapSource};
use hashferry_workloads::answer::{self, Outcome};
use hashferry_workloads::job::{Method, PauliJob};
use hashferry_workloads::pauli::{Asker, Dialogue};
use hashferry_workloads::{Answer, Job};

use self::kept::KeptAnswers;
use self::lines::{Line, Lines, Source, Ticket};
use self::replies::{Place, Reader, Replies, Reply};
use super::solve::decode;
use crate::args::Solve;
use crate::cluster::Cluster;
use crate::display::{Evaluation, is_unread};
use crate::error::{Error, ErrorKind, Result, failed, usage};
use crate::fit::program_key;
use crate::launch::{self, Launcher};
use crate::{input, limits};
pub use kept::kept_bytes;

/// The replies, and what tells their reader that some have been printed.
#[derive(Clone, Default)]
pub struct Server(Arc<(Mutex<Replies>, Condvar)>);

impl Server {
    /// Starts to read the job's points, if it has any and this is machine 0. The receiver feeds them to rank 0.
    pub fn start(
        arguments: &Solve,
        whole_job: &Job,
        cluster: &Cluster<'_>,
        &Launcher { ref launch, machine, .. }: &Launcher,
    ) -> Result<Option<(Self, Receiver<Vec<u8>>)>> {
        let Some(path) = arguments.points.clone() else { return Ok(None) };
        let Job::Pauli(job) = whole_job else {
            return Err(usage(format!("--points needs a pauli job, which {} is not", arguments.job.display())));
        };
        if path == Path::new("-") && arguments.job == path {
            return Err(usage("the job and the points cannot both come from standard input"));
        }
        let (sender, receiver) = mpsc::sync_channel(0);
        let cannot_start = |error| hashferry_agent::blame("cannot read the points", &error, ErrorKind::Failed);
        if machine > 0 {
            return Ok(Some((Self::default(), receiver)));
        }
        if let Some(why) = cluster.why_no_input().filter(|_| input::is_standard(&path)) {
            return Err(usage(format!("the points come from standard input, but {why}, or give the points as a file")));
        }
        let watch = input::watch(&path, launch.timeout);
        let (file, server, (answer_sender, answers)) = (input::open(&path)?, Self::default(), mpsc::channel());
        let error_seconds = job.additions.errors.are_wanted.then_some(0.0);
        let barrier_key = launch.barred_by.filter(|_| launch.needs_default_folder());
        let mut replies = Replies { is_reading: true, barrier_key, error_seconds, ..Replies::default() };
        match job.additions.method {
            Method::Afresh => replies.dialogue = Some(answer_sender),
            _ => replies.unannounced = Some(job.parameters.clone()),
        }
        let first = file.metadata().map_err(|error| input::unreadable(&path, &error))?;
        drop(watch);
        if launch.pace != Pace::Never && first.is_file() {
            replies.kept = Some(kept_answers(whole_job, launch));
        }
        *server.replies() = replies;
        if path == Path::new("-") {
            spawn("driver", stop_when_driver_dies).map_err(cannot_start)?;
        }
        let (reader, mut job, recap) = (server.clone(), job.clone(), launch.recap.clone());
        if job.additions.method != Method::Afresh {
            // Points are checked against the gates alone.
            job.observable = Vec::new();
        }
        let source = Source { file, path: path.clone(), timeout: launch.timeout, first, intake: launch.intake.clone() };
        let has_commits = launch.pace != Pace::Never;
        let read = move || {
            if let Err(error) = reader.serve(source, job, &sender, &answers, &recap) {
                let what = format!("cannot read {}", path.display());
                reader.replies().broken.get_or_insert(hashferry_agent::blame(&what, &error, ErrorKind::Usage));
            }
            reader.replies().is_reading = false;
            let last_request = reader.replies().last_request.take().filter(|_| !has_commits);
            let _ = last_request.map(|request| sender.send(request));
        };
        spawn("points", read).map_err(cannot_start)?;
        Ok(Some((server, receiver)))
    }

    fn replies(&self) -> MutexGuard<'_, Replies> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Counts a line once there is room for its reply, unless no more are taken.
    fn takes_line(&self) -> bool {
        let has_room = self.0.1.wait_while(self.replies(), |replies| replies.queue.len() >= limits::REPLIES_DUE);
        let mut replies = has_room.unwrap_or_else(PoisonError::into_inner);
        replies.lines += 1;
        replies.broken.is_none() && replies.loss.is_none()
    }

    fn serve(
        &self,
        source: Source,
        job: PauliJob,
        ranks: &SyncSender<Vec<u8>>,
        answers: &Receiver<Vec<u8>>,
        recap: &RecapSource,
    ) -> io::Result<()> {
        self.replies().is_file = source.file.metadata()?.is_file();
        if job.additions.method != Method::Afresh {
            return self.read_points(Lines::new(source)?, &job, ranks);
        }
        let input = Lines::survey(&source)?;
        let mut ask = |request| ranks.send(request).ok().and_then(|()| answers.recv().ok());
        self.converse(Lines::new(source)?.read_ahead()?, (job, input), &mut ask, recap)
    }

    fn read_points(&self, lines: Lines, job: &PauliJob, ranks: &SyncSender<Vec<u8>>) -> io::Result<()> {
        let mut asker = Asker::default();
        for line in lines.take_while(|_| self.takes_line()) {
            let Line { text, ticket } = line?;
            let asked = job.parse_rebuild(&text).and_then(|rebuild| match rebuild {
                Some(rebuild) => {
                    let mut moved = Asker::default();
                    Ok((moved.rebuild(rebuild), built as Reader, Some(moved)))
                }
                None => Ok((asker.point(&job.parse_query(&text)?), evaluated as Reader, None)),
            });
            match asked {
                // Later requests name their build, so they wait to hear whether this one fits.
                Ok((request, reader, moved)) => match self.ask(ranks, request, (reader, ticket), moved.is_some()) {
                    Some(fits) => asker = moved.filter(|_| fits).unwrap_or(asker),
                    None => break,
                },
                Err(error) => self.replies().refuse(ticket, error),
            }
        }
        Ok(())
    }

    /// Gives a line the answer that it had in an earlier launch, or else passes its request on. Returns `None` if the job
    /// has ended, and false if the request was awaited and did not fit in memory.
    fn ask(
        &self,
        ranks: &SyncSender<Vec<u8>>,
        request: Vec<u8>,
        (reader, mut ticket): (Reader, Ticket),
        is_awaited: bool,
    ) -> Option<bool> {
        let awaits_budgets = |replies: &mut Replies| replies.kept.as_ref().is_some_and(KeptAnswers::awaits_budgets);
        let mut replies = self.0.1.wait_while(self.replies(), awaits_budgets).unwrap_or_else(PoisonError::into_inner);
        let recalled = replies.kept.as_mut().and_then(|kept| {
            let (number, hash) = (ticket.number, *ticket.request.insert(blake3::hash(&request)));
            kept.recall(hash, |outcome| (Reply::read(reader, number, outcome), outcome.is_ok()))
        });
        if let Some((reply, fits)) = recalled {
            replies.settle(reply, ticket);
            return Some(fits);
        }
        // The ranks take points for one build until an order comes between them, so from here on they must see every line.
        replies.kept.iter_mut().for_each(KeptAnswers::end_recall);
        replies.queue.push_back((Place::Open(reader), ticket));
        drop(replies);
        ranks.send(request).ok()?;
        let replies = self.0.1.wait_while(self.replies(), |replies| is_awaited && replies.awaits_ranks());
        Some(!is_awaited || !replies.unwrap_or_else(PoisonError::into_inner).was_too_large)
    }

    /// Fails once a reply has been lost.
    pub fn observe(&self, event: &Event) -> Result<()> {
        let mut replies = self.replies();
        match event {
            Event::Published(bytes) => match (decode(bytes), replies.unannounced.take()) {
                (Ok(Answer { terms, results: answer::Results::Pauli { pairs, .. }, .. }), Some(parameters)) => {
                    let ready = Reply::ready([terms, pairs], parameters, None);
                    replies.queue.push_front((Place::Settled(ready), Ticket::default()));
                }
                (_, Some(_)) => replies.broken = Some(failed("rank 0 gave no readable account of the build")),
                (_, None) => {}
            },
            Event::Answer(bytes) => match &replies.dialogue {
                Some(dialogue) => drop(dialogue.send(bytes.clone())),
                None => replies.settle_oldest(Ok(bytes)),
            },
            Event::TooLarge { cause, .. } => match &replies.dialogue {
                Some(dialogue) => drop(dialogue.send(Dialogue::too_large(cause.clone()))),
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
        self.0.1.notify_one();
        replies.loss.clone().map_or(Ok(()), Err)
    }

    /// For a job that has failed.
    pub fn explain(&self, error: Error) -> Error {
        self.replies().explain(error)
    }

    /// Call when the job has ended. Returns the seconds that its answers' errors took, if it gives any.
    pub fn finish(self) -> Result<Option<f64>> {
        let mut replies = self.replies();
        replies.verdict()?;
        replies.kept.take().into_iter().for_each(KeptAnswers::remove);
        Ok(replies.error_seconds)
    }
}

fn kept_answers(job: &Job, launch: &Launch) -> KeptAnswers {
    let key = blake3::keyed_hash(&program_key("hashferry answers 2", job), &launch.processes.to_le_bytes());
    KeptAnswers::open(launch.dir.as_deref(), key.into(), launch.timeout)
}

fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(name.into()).spawn(work).map(drop)
}

/// The end of the input alone would let a build run on for nobody.
fn stop_when_driver_dies() {
    loop {
        thread::sleep(limits::DRIVER_CHECK);
        if is_unread() {
            launch::interrupt();
        }
    }
}

fn evaluated(answer: &[u8]) -> postcard::Result<Reply> {
    let (outcome, error_seconds) = postcard::from_bytes::<(Outcome, f64)>(answer)?;
    let evaluation = Evaluation::from(outcome);
    Ok(if evaluation.is_finite() { Reply::Answer { evaluation, error_seconds } } else { Reply::overflow() })
}

fn built(answer: &[u8]) -> postcard::Result<Reply> {
    postcard::from_bytes(answer).map(|(terms, pairs)| Reply::Built { built: true, terms, pairs })
}
