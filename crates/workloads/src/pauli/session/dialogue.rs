//! The launcher's side of a job with no gradient that serves: a reply for each line of its input.

use std::cell::OnceCell;

use hashferry::{Norms, PropagationErrors};

use super::orders::{Found, NOTES_AT_ONCE, NotesName, Order, Part, Report};
use super::parts::{Grown, digest};
use super::place::{Input, Maker, Place, is_object};
use super::steps::{Notes, Question, Record};
use crate::answer::Errors;
use crate::job::{ErrorFields, JobError, PauliJob, Step};
use crate::pauli::layout::Layout;
use crate::pauli::operator::OperatorName;
use crate::pauli::requests::Request;

const LOST_STEPS: &str = "an earlier version of hashferry grew this job and did not store the new gates, so it has \
                          only its own. Send {\"steps\": 0}, and then all `grow` lines again if you want them";

const NO_OPERATOR: &str = "the operator of the grown circuit is not in its folder, and making it again does not fit in \
                           memory. That takes a larger --memory";

const GROWN_PAST: &str = "this folder has grown on without it, so it needs another --dir as well";

/// Why a dialogue cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Broken {
    /// The ranks answer no more.
    #[error("the job has ended")]
    Ended,
    /// The notes or a report do not decode.
    #[error("rank 0 gave no readable answer")]
    Unreadable,
    /// An order has outgrown the budget. Within a line, that costs only the line.
    #[error("{0}")]
    TooLarge(String),
    /// So has the order to take a refused line's notes back.
    #[error("memory ran out at a line's commit, which may or may not hold the line: {0}")]
    Unsettled(String),
    /// Neither the ranks' notes nor the launcher's continue the others.
    #[error(
        "the job no longer has the answers and steps that this client knows, and has gone on with others, as after a \
         restore of its folders. This client has changed nothing there. Connect again to go on from the job's steps"
    )]
    OtherHistory,
}

/// The job as its folder has it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Standing {
    /// How often it has grown.
    pub steps: usize,
    /// Its answer at `parameters`.
    pub found: Found,
    /// What to tell the user, if it had grown and its folder lacks the gates, so that nothing is found, or the operator.
    pub warning: Option<&'static str>,
}

/// The reply to a line.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// To a point or a step: the steps that the circuit had, and what it gave.
    Found(usize, Found),
    /// To a line with an observable and a circuit of its own.
    Other(Found),
    /// To a line that says how many steps the input goes on from.
    Place(usize),
    /// To a step whose answer does not fit in a float. It is not added.
    Overflow,
    /// To a point or a step that has outgrown the budget, with what ran out. Such a step is not added.
    TooLarge(String),
    /// To a bad line.
    Refusal(JobError),
}

/// Why a line has no answer.
enum Stop {
    Refused(JobError),
    Broken(Broken),
}

impl From<Broken> for Stop {
    fn from(broken: Broken) -> Self {
        Self::Broken(broken)
    }
}

impl From<JobError> for Stop {
    fn from(error: JobError) -> Self {
        Self::Refused(error)
    }
}

impl From<String> for Stop {
    fn from(cause: String) -> Self {
        Self::Refused(JobError { line: 1, column: 1, path: String::new(), cause })
    }
}

/// Sends rank 0 a request, and waits for its answer. `None` if the job has ended.
type Ask<'a> = &'a mut dyn FnMut(Vec<u8>) -> Option<Vec<u8>>;

/// Takes more of the requests that would give new ranks the notes, each time that all answers have been taken in.
type Recap<'a> = &'a dyn Fn(Vec<Vec<u8>>);

/// Answers lines one at a time. Every answer for the job's own circuit is committed before it is given.
pub struct Dialogue<'a> {
    ask: Ask<'a>,
    recap: Recap<'a>,
    /// How much of the notes that has had.
    recapped_bytes: usize,
    grown: Grown,
    notes: Notes,
    /// Whether the job had grown, and its folder lacks the gates.
    has_lost_steps: bool,
    /// See [`take_news_of_repair`](Self::take_news_of_repair).
    has_repaired: bool,
    /// As the ranks have them.
    errors: ErrorFields,
    place: Place,
    input: Input,
    /// For each step of the notes, that of the input which made it.
    marks: Vec<u64>,
    /// The latest `grow` line.
    maker: Maker,
    operator: Operator,
    /// The observable's, once an answer has needed its limits.
    norms: OnceCell<Norms>,
}

/// The ranks' notes, which are of one history with the launcher's.
struct Recalled {
    /// What they have beyond the launcher's.
    more: Vec<u8>,
    whole: NotesName,
    has_lost_steps: bool,
}

/// That of the last answer.
enum Operator {
    InPlace,
    /// It was not written, since the next line was to replace it. It is of so many steps, at this point.
    Skipped(usize, Vec<f64>, OperatorName),
    /// Nor could it be afterwards.
    Lacking,
}

impl<'a> Dialogue<'a> {
    /// What stands for rank 0's answer to a request that has outgrown the budget.
    pub fn too_large(cause: String) -> Vec<u8> {
        postcard::to_stdvec(&Report::TooLarge(cause)).expect("plain data serialises")
    }

    /// Whether a request asks for the notes, which the ranks report with no commit.
    pub fn is_read(request: &[u8]) -> bool {
        // Only its offset follows.
        let start = self::request(&[], &Order::Recall { start: 0 });
        request.starts_with(&start[..start.len() - 1])
    }

    /// Takes up the steps that the job's commit holds.
    pub fn begin(job: PauliJob, input: Input, ask: Ask<'a>, recap: Recap<'a>) -> Result<Self, Broken> {
        let mut dialogue = Self {
            ask,
            recap,
            recapped_bytes: 0,
            grown: Grown::new(job),
            notes: Notes::default(),
            has_lost_steps: false,
            has_repaired: false,
            errors: ErrorFields::default(),
            place: Place::After(0),
            input,
            marks: Vec::new(),
            maker: Maker::default(),
            operator: Operator::InPlace,
            norms: OnceCell::new(),
        };
        let Recalled { more, has_lost_steps, .. } = dialogue.recall()?;
        dialogue.take_in(&more)?;
        dialogue.place = Place::at_start(dialogue.input, &dialogue.marks);
        dialogue.has_lost_steps = has_lost_steps && dialogue.marks.is_empty();
        if dialogue.has_lost_steps {
            dialogue.place = Place::Unknown(LOST_STEPS.into());
        } else {
            dialogue.update_recap();
        }
        Ok(dialogue)
    }

    /// It must come before any reply. The operator is then that of the grown circuit at `parameters`, unless the first
    /// answer is an earlier launch's, by whose operator it `is_replaced`.
    pub fn standing(&mut self, is_replaced: bool) -> Result<Standing, Broken> {
        if self.has_lost_steps {
            return Ok(Standing { warning: Some(LOST_STEPS), ..Standing::default() });
        }
        let (steps, point) = (self.grown.count(), self.grown.job().parameters.clone());
        let known = self.recorded(steps, &point);
        match self.answer(steps, &point, is_replaced) {
            Ok(found) => Ok(Standing { steps, found, warning: None }),
            // Each step has fitted by itself, and the job must stay within reach.
            Err(Stop::Broken(Broken::TooLarge(cause))) if steps > 0 => {
                let found = Found { operator: None, ..known.ok_or(Broken::TooLarge(cause))? };
                Ok(Standing { steps, found, warning: Some(NO_OPERATOR) })
            }
            Err(Stop::Broken(broken)) => Err(broken),
            Err(Stop::Refused(_)) => Err(Broken::Unreadable),
        }
    }

    fn recall(&mut self) -> Result<Recalled, Broken> {
        let mut more = Vec::new();
        loop {
            let order = Order::Recall { start: (self.notes.bytes.len() + more.len()) as u64 };
            let Report::Notes { bytes, whole, errors, has_lost_steps, earlier_rules } = self.order(&[], &order)? else {
                return Err(Broken::Unreadable);
            };
            more.extend_from_slice(&bytes);
            (self.notes.earlier_rules, self.errors) = (earlier_rules, errors);
            if bytes.len() < NOTES_AT_ONCE {
                self.check_history(whole, &more)?;
                // A restart may have taken the ranks back since an earlier piece.
                more.truncate((whole.bytes as usize).saturating_sub(self.notes.bytes.len()));
                return Ok(Recalled { more, whole, has_lost_steps });
            }
        }
    }

    fn check_history(&self, theirs: NotesName, more: &[u8]) -> Result<(), Broken> {
        if self.notes.continue_from(theirs, more) { Ok(()) } else { Err(Broken::OtherHistory) }
    }

    /// Adds notes that were recalled.
    fn take_in(&mut self, notes: &[u8]) -> Result<(), Broken> {
        for (step, mark) in self.notes.extend(notes).ok_or(Broken::Unreadable)? {
            self.grown.push(step).map_err(|_| Broken::Unreadable)?;
            self.marks.push(mark);
        }
        Ok(())
    }

    /// Takes in what another launcher has committed, which stood in while this host was cut off. A step that is being added
    /// is refused if that one has put another in its place.
    fn catch_up(&mut self, notes: &[u8]) -> Result<(), Stop> {
        let (number, unkept) = (self.grown.count(), self.drop_unkept_step());
        self.take_in(notes)?;
        self.update_recap();
        match unkept {
            Some(step) if self.grown.count() < number => self.grown.push(step)?,
            Some(step) => _ = self.place.of_step(&self.grown, &step)?,
            None => {}
        }
        Ok(())
    }

    fn drop_unkept_step(&mut self) -> Option<Step> {
        let count = self.grown.count();
        (count > self.notes.steps).then(|| self.grown.step(count).clone()).inspect(|_| self.grown.pop())
    }

    /// `next` is the line after this one, if that has come already.
    pub fn reply(&mut self, line: &[u8], next: Option<&[u8]>) -> Result<Reply, Broken> {
        let reply = match is_object(line) {
            true if PauliJob::asks_for_other(line) => self.evaluate_other(line),
            true => self.change_place(line, next),
            false => self.evaluate(line, next),
        };
        self.conclude(reply)
    }

    fn conclude(&mut self, reply: Result<Reply, Stop>) -> Result<Reply, Broken> {
        let reply = match reply {
            Ok(reply) => reply,
            Err(Stop::Refused(error)) => Reply::Refusal(error),
            Err(Stop::Broken(Broken::TooLarge(cause))) => Reply::TooLarge(cause),
            Err(Stop::Broken(broken)) => return Err(broken),
        };
        if !matches!(reply, Reply::Found(..)) {
            self.write_skipped_operator()?;
        }
        Ok(reply)
    }

    /// Takes a line that repeats the folder's next step, if that has an operator, and leaves the operator as it is.
    /// The reply may be given only after [`skip_operator`](Self::skip_operator), or else by [`repeat`](Self::repeat).
    pub fn pass_step(&mut self, line: &[u8]) -> Option<Reply> {
        let Place::After(steps) = self.place else { return None };
        let known = self.recorded(steps + 1, &self.grown.job().parameters)?;
        let step = self.grown.job().parse_step(line).ok().filter(|_| known.operator.is_some())?;
        let is_repeat = steps < self.grown.count() && step.repeats(self.grown.step(steps + 1));
        (is_repeat && self.dropped_before(&step) == Ok(None)).then(|| {
            (self.maker.line, self.place) = (self.maker.line + 1, Place::After(steps + 1));
            Reply::Found(steps + 1, known)
        })
    }

    /// Takes a sound `steps` line, or a step that the folder has grown on without, and leaves the operator as it is.
    pub fn pass_idle_line(&mut self, line: &[u8]) -> Option<Reply> {
        if let Ok(step) = self.grown.job().parse_step(line) {
            let reply = self.dropped_before(&step).ok()?.filter(|reply| *reply != Reply::Overflow);
            return reply.inspect(|_| self.maker.line += 1);
        }
        let steps = PauliJob::parse_step_count(line).ok()??;
        (steps <= self.steps_within_reach() as u64).then(|| self.go_to(steps).ok())?
    }

    /// Notes that a line has been given an earlier launch's answer, whose operator the next answer is to replace.
    pub fn skip_operator(&mut self, line: &[u8], steps: usize, name: OperatorName) {
        self.operator = Operator::Skipped(steps, self.point_of(line), name);
    }

    /// Answers such a line after all, which puts its operator in place. `has_moved` says that a `steps` line has
    /// been passed since, and `next` is the first line that has not been.
    pub fn repeat(&mut self, line: &[u8], steps: usize, has_moved: bool, next: Option<&[u8]>) -> Result<Reply, Broken> {
        let is_replaced = self.place.of_point().is_ok_and(|steps| self.is_replaced_by(steps, next));
        let reply = self.answer(steps, &self.point_of(line), is_replaced);
        if is_object(line) && matches!(reply, Err(Stop::Broken(Broken::TooLarge(_)))) {
            self.maker.follows_lack = true;
            if !has_moved {
                self.note_lack(steps - 1);
            }
        }
        self.conclude(reply.map(|found| Reply::Found(steps, found)))
    }

    /// For a line that has had an answer. A step is answered at the job's own point.
    fn point_of(&self, line: &[u8]) -> Vec<f64> {
        self.grown.job().parse_point(line).unwrap_or_else(|_| self.grown.job().parameters.clone())
    }

    /// Whether the ranks had lost committed notes since the last call, and have been given them again.
    pub fn take_news_of_repair(&mut self) -> bool {
        std::mem::take(&mut self.has_repaired)
    }

    /// Whether the last answer names an operator that is not in its folder.
    pub fn lacks_operator(&self) -> bool {
        !matches!(self.operator, Operator::InPlace)
    }

    fn write_skipped_operator(&mut self) -> Result<(), Broken> {
        let Operator::Skipped(steps, point, name) = &self.operator else { return Ok(()) };
        let (steps, point, name) = (*steps, point.clone(), *name);
        self.operator = match self.write_operator(steps, &point, name) {
            Ok(written) if written == Some(name) => Operator::InPlace,
            Ok(_) | Err(Stop::Refused(_) | Stop::Broken(Broken::TooLarge(_))) => Operator::Lacking,
            Err(Stop::Broken(broken)) => return Err(broken),
        };
        Ok(())
    }

    /// For a line that is a point: the steps that it follows, and what names its answer.
    ///
    /// The commits record only a few points after each step, so the launcher may keep their answers itself.
    pub fn name_point(&self, line: &[u8]) -> Option<(usize, blake3::Hash)> {
        let point = self.grown.job().parse_point(line).ok()?;
        let steps = self.place.of_point().ok()?;
        Some((steps, blake3::hash(&Request::encode(&point, &self.grown.digest_after(steps).to_le_bytes()))))
    }

    /// For a line with a circuit of its own: what names its answer, which no commit holds.
    pub fn name_other(line: &[u8]) -> Option<blake3::Hash> {
        (is_object(line) && PauliJob::asks_for_other(line))
            .then(|| blake3::derive_key("hashferry circuit", line).into())
    }

    /// For a line that may be a step: what names its refusal, and whether it would add to the folder's steps.
    pub fn name_step(&self, line: &[u8]) -> Option<(blake3::Hash, bool)> {
        let (&Place::After(steps), true) = (&self.place, is_object(line) && !PauliJob::asks_for_other(line)) else {
            return None;
        };
        let mut name = blake3::Hasher::new_derive_key("hashferry step");
        name.update(&self.grown.digest_after(steps).to_le_bytes()).update(line);
        Some((name.finalize(), steps == self.grown.count()))
    }

    /// Goes on as if the next line were a new step that does not fit in memory.
    pub fn skip_step(&mut self) {
        self.maker.line += 1;
        self.note_lack(self.grown.count());
    }

    fn note_lack(&mut self, steps: usize) {
        (self.place, self.maker.follows_lack) = (Place::Before(steps), true);
    }

    /// Whether a step did not fit in memory, and the input has not said to go on without it.
    pub fn lacks_step(&self) -> bool {
        matches!(self.place, Place::Before(_))
    }

    /// The request that ends a job without commits, whose ranks lose the notes at each restart.
    pub fn last_request(&self) -> Vec<u8> {
        request(&[], &Order::Finish(self.notes.counts))
    }

    /// Why the input has not been carried out, if it ends here.
    pub fn doubt(&self) -> Option<String> {
        self.place.doubt()
    }

    /// Takes a line of `grow` or of `steps`.
    fn change_place(&mut self, line: &[u8], next: Option<&[u8]>) -> Result<Reply, Stop> {
        let reply = match (self.grown.job().parse_step(line), PauliJob::parse_step_count(line)) {
            (Ok(step), _) => self.grow(step, next),
            (_, Ok(Some(steps))) => self.go_to(steps),
            (Err(error), count) => Err(count.err().unwrap_or(error).into()),
        };
        if matches!(reply, Ok(Reply::Overflow) | Err(Stop::Refused(_))) {
            self.place.note_bad_line();
        }
        reply
    }

    /// Steps that later lines of this file have made were not there when this line was first read.
    fn steps_within_reach(&self) -> usize {
        let is_later = |&mark: &u64| self.input.maker(mark).is_some_and(|maker| maker.line > self.maker.line);
        self.marks.iter().position(is_later).unwrap_or(self.grown.count())
    }

    fn go_to(&mut self, steps: u64) -> Result<Reply, Stop> {
        // A stand-in may have added steps. If it has read the same file, those are of later lines.
        if steps > self.grown.count() as u64 && !self.input.is_file() {
            let more = self.recall()?.more;
            self.catch_up(&more)?;
        }
        let count = self.steps_within_reach();
        if steps > count as u64 {
            let why = format!("the job cannot go on from {steps} steps, since it has grown by {count}");
            self.place = Place::Unknown(why.clone());
            return Err(why.into());
        }
        self.place = Place::After(steps as usize);
        Ok(Reply::Place(steps as usize))
    }

    fn evaluate(&mut self, line: &[u8], next: Option<&[u8]>) -> Result<Reply, Stop> {
        let point = self.grown.job().parse_point(line)?;
        let steps = self.place.of_point()?;
        let overflows = |step: &Step| step.gates.iter().any(|gate| !gate.angle.at(&point).is_finite());
        if point != self.grown.job().parameters && self.grown.steps().take(steps).any(overflows) {
            return Err("a parameter times its gate's scale overflows a 64-bit float".to_owned().into());
        }
        Ok(Reply::Found(steps, self.answer(steps, &point, self.is_replaced_by(steps, next))?))
    }

    /// The answer follows from the job and the line alone, and changes nothing, so no commit holds it.
    fn evaluate_other(&mut self, line: &[u8]) -> Result<Reply, Stop> {
        let other = self.grown.job().parse_other(line)?;
        let ((circuit, _), all_zeros_ask) = (Layout::new(&other).circuit(), other.has_loose_rotations_and_blocks());
        match self.order(&other.parameters, &Order::Other { circuit: circuit.into_bytes(), all_zeros_ask })? {
            Report::Read { found, .. } => Ok(Reply::Other(found)),
            _ => Err(Broken::Unreadable.into()),
        }
    }

    fn grow(&mut self, step: Step, next: Option<&[u8]>) -> Result<Reply, Stop> {
        let dropped = self.dropped_before(&step);
        self.maker.line += 1;
        if let Some(reply) = dropped? {
            return Ok(reply);
        }
        let number = self.place.of_step(&self.grown, &step).inspect_err(|why| {
            if !matches!(self.place, Place::Before(_)) {
                self.place = Place::Unknown(why.clone());
            }
        })?;
        let reply = self.take_step(number, step, next);
        if matches!(reply, Err(Stop::Broken(Broken::TooLarge(_)))) {
            self.note_lack(number - 1);
        }
        reply
    }

    /// The reply to the next `grow` line, if a later line of this very file has made the step in its place. It refuses
    /// a line that leaves its order in doubt.
    fn dropped_before(&self, step: &Step) -> Result<Option<Reply>, String> {
        let Place::After(steps) = self.place else { return Ok(None) };
        if steps == self.grown.count() || self.grown.step(steps + 1).is_placed_form_of(step) {
            self.grown.check_order(steps, step)?;
        }
        let is_later = |maker: &Maker| match maker.line {
            0 => !step.repeats(self.grown.step(steps + 1)),
            line => line > self.maker.line + 1,
        };
        let maker = self.marks.get(steps).and_then(|&mark| self.input.maker(mark));
        let Some(maker) = maker.filter(is_later) else { return Ok(None) };
        self.grown.check_order(steps, step)?;
        self.grown.sizes_with(steps, step)?;
        Ok(Some(if maker.follows_lack { Reply::TooLarge(GROWN_PAST.into()) } else { Reply::Overflow }))
    }

    fn take_step(&mut self, number: usize, step: Step, next: Option<&[u8]>) -> Result<Reply, Stop> {
        let point = self.grown.job().parameters.clone();
        let found = if number > self.grown.count() {
            self.grown.push(step)?;
            let found = self.find(number, &point);
            self.drop_unkept_step();
            let found = found?;
            if !found.is_finite() {
                return Ok(Reply::Overflow);
            }
            self.maker.follows_lack = false;
            found
        } else {
            self.answer(number, &point, self.is_replaced_by(number, next))?
        };
        self.place = Place::After(number);
        Ok(Reply::Found(number, found))
    }

    fn question(&self, steps: usize, point: &[f64]) -> Question {
        Question { steps, point: (point != self.grown.job().parameters).then(|| digest(&point)) }
    }

    /// It has errors if the job's launch wants them. One that was stored without any gets the limits.
    fn recorded(&self, steps: usize, point: &[f64]) -> Option<Found> {
        let (job, found) = (self.grown.job(), self.notes.answer(self.question(steps, point))?.clone());
        let limits = || {
            let norms = || Layout::new(job).observable().finish().norms().expect("a circuit in memory can be read");
            let norms = self.norms.get_or_init(norms).with_gain(self.grown.gain(steps, point));
            let own = PropagationErrors::limits(norms, found.value, &found.values);
            let pool = job.additions.pool.iter().map(|terms| terms.iter().map(|term| term.coefficient.abs()).sum());
            Errors::afresh(&own, &found.slopes, pool)
        };
        let errors = self.errors.are_wanted.then(|| found.errors.clone().unwrap_or_else(limits));
        let estimate = found.estimate.filter(|_| self.errors.are_estimated);
        Some(Found { errors, estimate, ..found })
    }

    /// An answer that was recorded is given again, whatever P is now. Only its operator may have to be made anew.
    fn answer(&mut self, steps: usize, point: &[f64], is_replaced: bool) -> Result<Found, Stop> {
        let Some(known) = self.recorded(steps, point) else {
            return self.find(steps, point);
        };
        let Some(name) = known.operator else { return Ok(known) };
        if is_replaced {
            self.operator = Operator::Skipped(steps, point.to_vec(), name);
            return Ok(known);
        }
        Ok(Found { operator: self.write_operator(steps, point, name)?, ..known })
    }

    /// Makes an answer's operator again, unless it is in place. Its name may then be another, as at another P.
    fn write_operator(
        &mut self,
        steps: usize,
        point: &[f64],
        name: OperatorName,
    ) -> Result<Option<OperatorName>, Stop> {
        if !matches!(self.order(&[], &Order::FindOperator(name))?, Report::Done) {
            return Ok(self.find(steps, point)?.operator);
        }
        self.operator = Operator::InPlace;
        Ok(Some(name))
    }

    /// Whether the next answer would replace an operator before anyone had read it.
    fn is_replaced_by(&self, steps: usize, next: Option<&[u8]>) -> bool {
        next.is_some_and(|next| self.is_known(steps, next))
    }

    /// Whether `line` has a recorded answer, if it comes after step `steps`.
    fn is_known(&self, steps: usize, line: &[u8]) -> bool {
        let job = self.grown.job();
        if is_object(line) {
            return steps < self.grown.count()
                && job.parse_step(line).is_ok_and(|step| step.repeats(self.grown.step(steps + 1)));
        }
        job.parse_point(line).is_ok_and(|point| self.notes.answer(self.question(steps, &point)).is_some())
    }

    /// Has the ranks find an answer, and commit with its record.
    fn find(&mut self, steps: usize, point: &[f64]) -> Result<Found, Stop> {
        let question = self.question(steps, point);
        loop {
            let is_new_step = steps > 0 && question.point.is_none() && self.notes.answer(question).is_none();
            let (found, mut theirs) = self.read(steps, point)?;
            // Its reply is an error, and such a line adds no step.
            if is_new_step && !found.is_finite() {
                return Ok(found);
            }
            let step = is_new_step.then(|| (self.grown.step(steps).clone(), self.input.mark(self.maker)));
            let record = Record { question, step, found };
            let bytes = self.notes.encode(&record);
            if theirs.bytes > self.notes.bytes.len() as u64 {
                let Recalled { more, whole, .. } = self.recall()?;
                // A restart may have hidden the commit of this very record.
                if !bytes.starts_with(&more) {
                    self.catch_up(&more)?;
                    continue;
                }
                theirs = whole;
            } else {
                self.check_history(theirs, &[])?;
            }
            if self.keep(theirs, &bytes).map_err(|broken| self.take_back(broken, &bytes))? {
                self.has_repaired |= theirs.bytes < self.notes.bytes.len() as u64;
                let steps = self.notes.extend(&bytes).expect("a record decodes");
                self.marks.extend(steps.into_iter().map(|(_, mark)| mark));
                self.update_recap();
                self.operator = Operator::InPlace;
                return Ok(record.found);
            }
        }
    }

    /// Takes the terms from wherever they are to the end of step `steps`. Also names the ranks' notes.
    fn read(&mut self, steps: usize, point: &[f64]) -> Result<(Found, NotesName), Stop> {
        let mut parts: Vec<Option<Part>> = match (steps > 0).then(|| self.grown.last_parts(steps, point)) {
            None => vec![None],
            Some(parts) => {
                parts.map_or_else(|| self.grown.all_parts(steps, point), Ok)?.into_iter().map(Some).collect()
            }
        };
        // The last part is tried first, since the first would start terms again that are further on.
        let mut next = parts.len() - 1;
        loop {
            let (part, is_last) = (parts[next].clone(), next + 1 == parts.len());
            next = match self.order(point, &Order::Pass { part, is_last })? {
                Report::Read { found, notes } if is_last => return Ok((found, notes)),
                Report::Done if !is_last => next + 1,
                Report::Elsewhere(name) => match parts.iter().flatten().position(|part| Some(part.name) == name) {
                    Some(place) => place,
                    None if next > 0 => 0,
                    None => {
                        parts = self.grown.all_parts(steps, point)?.into_iter().map(Some).collect();
                        parts.len() - 1
                    }
                },
                _ => return Err(Broken::Unreadable.into()),
            };
        }
    }

    /// Sends the notes that the ranks lack, and more. Returns whether they were committed, which a restart may prevent.
    fn keep(&mut self, judged: NotesName, more: &[u8]) -> Result<bool, Broken> {
        let mut start = (judged.bytes as usize).min(self.notes.bytes.len());
        let all = [&self.notes.bytes[start..], more].concat();
        let mut rest = &all[..];
        loop {
            let bytes = rest.split_off(..rest.len().min(NOTES_AT_ONCE)).expect("it is no longer").to_vec();
            match self.order(&[], &Order::Keep { judged, start: start as u64, bytes, is_last: rest.is_empty() })? {
                Report::Done if !rest.is_empty() => start += NOTES_AT_ONCE,
                report => return Ok(matches!(report, Report::Done)),
            }
        }
    }

    /// Memory may have run out just after the commit. The folder must not hold a step whose line is refused.
    fn take_back(&mut self, broken: Broken, record: &[u8]) -> Broken {
        if !matches!(broken, Broken::TooLarge(_)) {
            return broken;
        }
        let (start, tail) =
            (self.notes.bytes.len() as u64, record[record.len().saturating_sub(NOTES_AT_ONCE)..].to_vec());
        match self.order(&[], &Order::Forget { start, end: start + record.len() as u64, tail }) {
            Ok(_) => broken,
            Err(Broken::TooLarge(cause)) => Broken::Unsettled(cause),
            Err(other) => other,
        }
    }

    fn order(&mut self, point: &[f64], order: &Order) -> Result<Report, Broken> {
        let report = (self.ask)(request(point, order)).ok_or(Broken::Ended)?;
        let report = postcard::from_bytes(&report).map_err(|_| Broken::Unreadable)?;
        // Only these two add to the notes.
        if !matches!((order, &report), (Order::Recall { .. }, _) | (Order::Keep { is_last: true, .. }, Report::Done)) {
            self.update_recap();
        }
        match report {
            Report::TooLarge(cause) => Err(Broken::TooLarge(cause)),
            report => Ok(report),
        }
    }

    fn update_recap(&mut self) {
        let start = std::mem::replace(&mut self.recapped_bytes, self.notes.bytes.len());
        let parts = (start as u64..).step_by(NOTES_AT_ONCE).zip(self.notes.bytes[start..].chunks(NOTES_AT_ONCE));
        let mark =
            (start == 0 && self.recapped_bytes > 0 && self.notes.earlier_rules).then_some(Order::RestoreEarlierRules);
        let orders = parts.map(|(start, bytes)| Order::Restore { start, bytes: bytes.to_vec() }).chain(mark);
        (self.recap)(orders.map(|order| request(&[], &order)).collect());
    }
}

pub(super) fn request(point: &[f64], order: &Order) -> Vec<u8> {
    Request::encode(point, &postcard::to_stdvec(order).expect("plain data serialises"))
}
