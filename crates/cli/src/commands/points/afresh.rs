//! The points and steps of a job with no gradient, which are answered one at a time.

use std::io;

use hashferry_agent::{Barrier, DefaultFolder, RecapSource, has_room_for};
use hashferry_workloads::answer::{Fresh, Outcome};
use hashferry_workloads::job::PauliJob;
use hashferry_workloads::pauli::{self, Broken, Dialogue, Found, Input, Standing};
use serde::Serialize;

use super::lines::{Ahead, Line, Ticket};
use super::{Place, Server, evaluated};
use crate::display::{Evaluation, operator_name, say};
use crate::error::{Error, ErrorKind, budget, failed, usage};
use crate::limits::BYTES_PER_BYTE_OF_STEP;

const REPAIRED: &str = "warning: the job's folders have gone back, as to a snapshot, and lacked answers or steps that this \
                        client had been given. It has stored them again";

#[derive(Serialize)]
#[serde(untagged)]
pub enum Reply {
    Answer {
        #[serde(flatten)]
        evaluation: Evaluation,
        #[serde(flatten)]
        grown: Option<Grown>,
        #[serde(skip_serializing_if = "Option::is_none")]
        operator: Option<String>,
    },
    Place {
        steps: usize,
    },
}

/// What the first line adds for a job that can grow.
#[derive(Serialize)]
pub struct Growth {
    grown_steps: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    operator: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<&'static str>,
}

/// What an answer says of a circuit that has grown.
#[derive(Serialize)]
pub struct Grown {
    steps: usize,
    terms: u64,
    pairs: u64,
}

fn answer(steps: usize, found: Found) -> super::Reply {
    let (
        operator,
        Found {
            value, dropped, values, slopes, terms, pairs, errors, readings, earlier_rules, capping, estimate, ..
        },
    ) = (found.operator.map(operator_name), found);
    let evaluation = Evaluation::from(Outcome::Fresh(Fresh {
        value,
        dropped,
        values,
        slopes,
        errors,
        readings,
        capping,
        estimate,
        replayed: None,
        earlier_rules,
    }));
    if !evaluation.is_finite() {
        return super::Reply::overflow();
    }
    let grown = (steps > 0).then_some(Grown { steps, terms, pairs });
    super::Reply::Afresh(Reply::Answer { evaluation, grown, operator })
}

impl Server {
    /// `ask` takes a request to rank 0, and brings its answer.
    pub(super) fn converse(
        &self,
        mut lines: Ahead,
        (job, input): (PauliJob, Input),
        ask: &mut dyn FnMut(Vec<u8>) -> Option<Vec<u8>>,
        recap: &RecapSource,
    ) -> io::Result<()> {
        let mut unannounced = Some(job.parameters.clone());
        let has_operator = job.additions.operator.is_some();
        let add_to_recap = |more| recap.complete(more);
        let mut dialogue = match Dialogue::begin(job, input, ask, &add_to_recap) {
            Ok(dialogue) => dialogue,
            Err(broken) => return self.give_up(&broken),
        };
        // Writing the job's own operator would drop the terms of the point under way, so the first lines of a file decide.
        if (self.replies().kept.is_none() || !has_operator)
            && let Err(broken) = self.announce(&mut dialogue, &mut unannounced, false)
        {
            return self.give_up(&broken);
        }
        // A recalled answer that names an operator, and the replies after it that took no work and are no answers. Unless a
        // later recalled answer replaces that operator, the line is asked again to put it in place, and gets the new reply.
        let mut held: Vec<(Line, pauli::Reply)> = Vec::new();
        let mut unread = None;
        loop {
            // A line that cannot be read ends the input, after the held replies.
            let line = lines.next().filter(|_| self.takes_line());
            let line = line.and_then(|line| line.map_err(|error| unread = Some(error)).ok());
            let (is_kept, next) = (self.replies().kept.is_some(), line.as_ref().map(|line| &line.text[..]));
            let is_held = !held.is_empty() || unannounced.is_some();
            let recalled = next.filter(|_| is_kept).and_then(|line| self.recall_line(&mut dialogue, line, is_held));
            let has_moved = recalled.is_none() && held.iter().any(|(_, reply)| matches!(reply, pauli::Reply::Place(_)));
            if let Some((line, reply)) = held.first_mut()
                && let pauli::Reply::Found(steps, Found { operator: Some(name), .. }) = *reply
            {
                match recalled {
                    Some(pauli::Reply::Found(..)) => dialogue.skip_operator(&line.text, steps, name),
                    Some(_) => {}
                    None => match dialogue.repeat(&line.text, steps, has_moved, next) {
                        Ok(new) => *reply = new,
                        Err(broken) => return self.give_up(&broken),
                    },
                }
            }
            if matches!(recalled, None | Some(pauli::Reply::Found(..))) {
                if let Err(broken) = self.announce(&mut dialogue, &mut unannounced, recalled.is_some()) {
                    return self.give_up(&broken);
                }
                held.drain(..).for_each(|(line, reply)| self.deliver(reply, line.ticket));
            }
            let Some(line) = line else { break };
            self.bar_new_start_if_step(&line.text)?;
            match recalled {
                Some(reply @ pauli::Reply::Found(_, Found { operator: Some(_), .. })) => held.push((line, reply)),
                Some(reply) if !held.is_empty() || unannounced.is_some() => {
                    held.push((Line { text: Vec::new(), ..line }, reply))
                }
                Some(reply) => self.deliver(reply, line.ticket),
                None => match self.reply(&mut dialogue, &line.text, lines.peek().map(|next| &next.text[..])) {
                    Ok(reply) => {
                        recap.note_reply();
                        // A job that serves always has commits, so its ranks have no good reason to forget.
                        if dialogue.take_news_of_repair() && self.is_shared {
                            say(REPAIRED);
                        }
                        self.deliver(reply, line.ticket);
                    }
                    Err(broken) => return self.give_up(&broken),
                },
            }
        }
        unread.map_or(Ok(()), Err)?;
        self.replies().last_request = Some(dialogue.last_request());
        self.replies().lacks_step = dialogue.lacks_step();
        if dialogue.lacks_operator() {
            let why = "the operator that the last answer names could not be made again; give a larger --memory";
            self.replies().broken.get_or_insert(failed(why));
        }
        if let Some(doubt) = dialogue.doubt() {
            self.replies().broken.get_or_insert(usage(doubt));
        }
        Ok(())
    }

    /// Another launch's lines may follow these steps, or repeat them. Only the same file is known to repeat them.
    fn bar_new_start_if_step(&self, line: &[u8]) -> io::Result<()> {
        let mut replies = self.replies();
        let Some((key, dir)) = replies.barrier_key.take_if(|_| PauliJob::is_step(line)).zip(replies.dir.clone()) else {
            return Ok(());
        };
        let is_file = replies.is_file;
        drop(replies);
        let barrier = Barrier::put_in_and_signpost(&dir, &key)?;
        self.replies().barrier = Some(barrier);
        if is_file { Ok(()) } else { DefaultFolder::forget_command(&dir) }
    }

    /// Takes a line whose reply needs no work of the ranks. One that gets no answer may need an operator written
    /// first, unless the last answer `is_held` back.
    fn recall_line(&self, dialogue: &mut Dialogue<'_>, line: &[u8], is_held: bool) -> Option<pauli::Reply> {
        if let Some(point) = dialogue.name_point(line) {
            return self.recall(point);
        }
        if let Some(name) = Dialogue::name_other(line) {
            return self.recall((0, name)).map(|reply| match reply {
                pauli::Reply::Found(_, found) => pauli::Reply::Other(found),
                refusal => refusal,
            });
        }
        // The commits hold the steps that were added, and the launcher keeps the refusals of those that did not fit.
        if let Some((name, is_new)) = dialogue.name_step(line)
            && let (Some(refusal @ pauli::Reply::TooLarge(_)), true) = (self.recall((0, name)), is_new)
        {
            dialogue.skip_step();
            return Some(refusal);
        }
        dialogue.pass_step(line).or_else(|| is_held.then(|| dialogue.pass_idle_line(line))?)
    }

    /// Asks the ranks, and keeps what their commits may not.
    fn reply(&self, dialogue: &mut Dialogue<'_>, line: &[u8], next: Option<&[u8]>) -> Result<pauli::Reply, Broken> {
        let is_new_step = dialogue.name_step(line).is_some_and(|(_, is_new)| is_new);
        if is_new_step && !has_room_for(BYTES_PER_BYTE_OF_STEP * line.len() as u64) && PauliJob::is_step(line) {
            dialogue.skip_step();
            return Ok(pauli::Reply::TooLarge(
                "the host that reads the lines has too little free memory to keep another step".into(),
            ));
        }
        if self.replies().kept.is_none() {
            return dialogue.reply(line, next);
        }
        let question = dialogue.name_point(line).map(|(_, name)| name).or_else(|| Dialogue::name_other(line));
        let step = dialogue.name_step(line);
        let reply = dialogue.reply(line, next)?;
        match (question, step, &reply) {
            (Some(name), ..) | (_, Some((name, true)), pauli::Reply::TooLarge(_)) => self.keep(name, &reply),
            _ => {}
        }
        Ok(reply)
    }

    fn deliver(&self, reply: pauli::Reply, ticket: Ticket) {
        let mut replies = self.replies();
        match reply {
            pauli::Reply::Found(steps, found) => {
                replies.steps = steps;
                replies.settle(answer(steps, found), ticket)
            }
            pauli::Reply::Other(found) => replies.settle(answer(0, found), ticket),
            pauli::Reply::Overflow => replies.settle(super::Reply::overflow(), ticket),
            pauli::Reply::TooLarge(cause) => replies.settle(super::Reply::too_large(ticket.number, &cause), ticket),
            pauli::Reply::Place(steps) => {
                replies.steps = steps;
                replies.settle(super::Reply::Afresh(Reply::Place { steps }), ticket)
            }
            pauli::Reply::Refusal(error) => replies.refuse(ticket, error),
        }
    }

    fn recall(&self, (steps, name): (usize, blake3::Hash)) -> Option<pauli::Reply> {
        self.replies().kept.as_mut()?.recall(name, |outcome| match outcome {
            Ok(answer) => postcard::from_bytes(answer).ok().map(|found| pauli::Reply::Found(steps, found)),
            Err(cause) => Some(pauli::Reply::TooLarge(cause.into())),
        })?
    }

    fn keep(&self, name: blake3::Hash, reply: &pauli::Reply) {
        let Some(kept) = &mut self.replies().kept else { return };
        match reply {
            pauli::Reply::Found(_, found) | pauli::Reply::Other(found) => {
                kept.keep(name, Ok(&postcard::to_stdvec(found).expect("plain data serialises")))
            }
            pauli::Reply::TooLarge(cause) => kept.keep(name, Err(cause)),
            _ => {}
        }
    }

    /// Prints the first line, unless that is done. `unannounced` has the job's parameters until then.
    fn announce(
        &self,
        dialogue: &mut Dialogue<'_>,
        unannounced: &mut Option<Vec<f64>>,
        is_replaced: bool,
    ) -> Result<(), Broken> {
        let Some(parameters) = unannounced.take() else { return Ok(()) };
        dialogue.standing(is_replaced).map(|standing| self.tell_standing(standing, parameters))
    }

    fn tell_standing(&self, Standing { steps, found, warning }: Standing, parameters: Vec<f64>) {
        warning.into_iter().for_each(say);
        if steps > 0 {
            say(format_args!(
                "the job has grown by {steps} steps. Before a `grow` line, send {{\"steps\": {steps}}} to add more, or \
                 {{\"steps\": 0}} to repeat them; a file that made them needs neither"
            ));
        }
        let growth = Growth { grown_steps: steps, operator: found.operator.map(operator_name), warning };
        let ready = super::Reply::ready([found.terms, found.pairs], parameters, Some(growth));
        self.replies().steps = steps;
        self.replies().settle(ready, Ticket::default());
    }

    fn give_up(&self, broken: &Broken) -> io::Result<()> {
        match broken {
            // The reply that is missing makes the verdict.
            Broken::Ended => self.replies().queue.push_back((Place::Open(evaluated), Ticket::default())),
            Broken::Unreadable | Broken::Unsettled(_) => {
                _ = self.replies().broken.get_or_insert(failed(broken.to_string()))
            }
            Broken::OtherHistory => {
                let error = Error::new(ErrorKind::Resumable, broken.to_string());
                self.replies().broken.get_or_insert(error);
            }
            Broken::TooLarge(cause) => _ = self.replies().broken.get_or_insert(budget(cause)),
        }
        Ok(())
    }
}
