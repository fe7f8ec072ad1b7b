//! Serves the stops of a rank's threads.
//!
//! The thread that does so touches neither a rank's files nor its memory. Either may lie with a file server that the
//! rank has started, and that waits at a stop of its own. So workers do that, and none waits behind another.

use std::collections::HashMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::{io, thread};

use super::calls::Call;
use super::recorder::{Caller, Recorder, Unanswered};
use crate::identity::lock;
use crate::system::ptrace::{self, Registers, Remainder, Stop};

/// Hashing a file takes a buffer of 64 KiB.
const STACK_BYTES: usize = 512 << 10;

type Work = Box<dyn FnOnce(&Caller<'_>) -> Option<Unanswered> + Send>;

/// A thread and the number of its stop. It may be killed there, and another may get its id.
type Ticket = (u32, u64);

/// With the call whose answer the thread must stop at.
type Done = (Ticket, Option<Unanswered>);

#[derive(Default)]
struct Thread {
    program: u32,
    stop: u64,
    unanswered: Option<Unanswered>,
    remainder: Option<Remainder>,
}

pub struct Follower {
    recorder: Arc<Recorder>,
    threads: HashMap<u32, Thread>,
    programs: u32,
    stops: u64,
    work: Sender<(Ticket, u32, Work)>,
    queue: Arc<Mutex<Receiver<(Ticket, u32, Work)>>>,
    done: (Sender<Done>, Receiver<Done>),
    workers: usize,
    busy: usize,
}

impl Follower {
    pub fn new(pid: u32, recorder: Recorder) -> io::Result<Self> {
        let ((work, queue), threads) = (channel(), [(pid, Thread::default())].into());
        let (recorder, queue) = (Arc::new(recorder), Arc::new(Mutex::new(queue)));
        let mut own =
            Self { recorder, threads, programs: 0, stops: 0, work, queue, done: channel(), workers: 0, busy: 0 };
        own.add_worker().map(|()| own)
    }

    /// Returns when nothing is traced any more.
    pub fn follow(mut self) -> io::Result<()> {
        loop {
            while let Ok(((id, stop), unanswered)) = self.done.1.try_recv() {
                self.busy -= 1;
                if let Some(thread) = self.threads.get_mut(&id).filter(|thread| thread.stop == stop) {
                    thread.unanswered = unanswered;
                    ptrace::go_on(id, Stop::Call, thread.unanswered.is_some());
                }
            }
            match ptrace::next_stop() {
                Ok(Some((id, stop))) => self.serve(id, stop),
                Ok(None) => ptrace::sleep(),
                Err(error) if error.raw_os_error() == Some(libc::ECHILD) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    fn serve(&mut self, id: u32, mut stop: Stop) {
        if matches!(stop, Stop::Ended) {
            return drop(self.threads.remove(&id));
        }
        // A new thread may stop before its parent has told of it.
        let inherited = |threads: &HashMap<u32, Thread>| Some(threads.get(&ptrace::origin_of(id)?)?.program);
        let mut thread = self.threads.remove(&id).unwrap_or_else(|| Thread {
            program: inherited(&self.threads).unwrap_or(self.programs),
            ..Thread::default()
        });
        self.stops += 1;
        thread.stop = self.stops;
        let (unanswered, is_step) = (thread.unanswered.take(), matches!(stop, Stop::Step));
        let remainder = thread.remainder.take().filter(|_| !matches!(stop, Stop::Exec));
        thread.remainder = remainder.and_then(|remainder| remainder.follow(id, is_step));
        let work: Option<Work> = match stop {
            Stop::Started(child) => {
                self.threads.entry(child).or_insert(Thread { program: thread.program, ..Thread::default() });
                None
            }
            Stop::Signal(signal) => {
                thread.remainder = ptrace::undo_wake_up(id, signal);
                stop = if thread.remainder.is_some() { Stop::Idle } else { stop };
                None
            }
            Stop::Exec if !self.recorder.is_agent(thread.program) => {
                self.programs += 1;
                thread.program = self.programs;
                let registers = Registers::of(id);
                Some(Box::new(move |caller| caller.note_program(registers.err())))
            }
            Stop::Call if self.recorder.is_followed(thread.program) => {
                match Registers::of(id).ok().and_then(|registers| Call::of(id, registers.call())) {
                    Some(call) if call.is_only_a_question() => {
                        thread.unanswered = Some(Unanswered::question(call));
                        None
                    }
                    call => call.map(|call| Box::new(move |caller: &Caller<'_>| caller.note_call(call)) as _),
                }
            }
            Stop::Step => unanswered.and_then(|call| {
                let result = Registers::of(id).ok()?.result();
                Some(Box::new(move |caller: &Caller<'_>| caller.note_answer(call, result)) as _)
            }),
            _ => None,
        };
        match work {
            Some(work) => self.hand_over((id, thread.stop), thread.program, work),
            None => ptrace::go_on(id, stop, thread.unanswered.is_some() || thread.remainder.is_some()),
        }
        self.threads.insert(id, thread);
    }

    fn hand_over(&mut self, ticket: Ticket, program: u32, work: Work) {
        self.busy += 1;
        if self.busy > self.workers {
            // Where the system allows no more threads, the work must wait for one of the others.
            let _ = self.add_worker();
        }
        let _ = self.work.send((ticket, program, work));
    }

    fn add_worker(&mut self) -> io::Result<()> {
        let (recorder, queue, done) = (self.recorder.clone(), self.queue.clone(), self.done.0.clone());
        thread::Builder::new().stack_size(STACK_BYTES).spawn(move || {
            let next = || lock(&queue).recv();
            while let Ok((ticket, program, work)) = next() {
                let _ = done.send((ticket, work(&Caller { recorder: &recorder, thread: ticket.0, program })));
                ptrace::wake();
            }
        })?;
        self.workers += 1;
        Ok(())
    }
}
