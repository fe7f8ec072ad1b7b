//! Noting when each exchange began and ended, under `--trace`.

use hashferry_control::trace::{Exchange, ExchangeId, now_micros};

use super::Links;
use super::frame::Transfer;
use crate::Result;
use crate::limits::TRACE_BATCH;

#[derive(Default)]
pub struct Tracer {
    /// That of the next exchange, unless a new round has begun.
    next: ExchangeId,
    begin_micros: u64,
    posted_micros: Option<u64>,
    /// Those that the supervisor has not been told of.
    pub batch: Vec<Exchange>,
}

impl Tracer {
    fn enter(&mut self, round: u64) {
        if self.next.round != round {
            self.next = ExchangeId { round, ..ExchangeId::default() };
        }
    }
}

impl Links {
    /// The exchanges from here to the next round or collective are shown as one.
    pub fn trace_collective(&mut self, round: u64) {
        if let Some(tracer) = &mut self.tracer {
            tracer.enter(round);
            (tracer.next.collectives, tracer.next.step) = (tracer.next.collectives + 1, 0);
        }
    }

    pub(super) fn trace_begin(&mut self) {
        if let Some(tracer) = &mut self.tracer {
            (tracer.begin_micros, tracer.posted_micros) = (now_micros(), None);
        }
        self.trace_progress();
    }

    pub(super) fn trace_progress(&mut self) {
        let sends = &self.sends[..self.due().sends];
        if let Some(tracer) = &mut self.tracer
            && tracer.posted_micros.is_none()
            && sends.iter().all(Transfer::is_done)
        {
            tracer.posted_micros = Some(now_micros());
        }
    }

    #[cold]
    pub(super) fn trace_end(&mut self) -> Result<()> {
        let sent_bytes = self.sends[..self.due().sends].iter().map(|send| send.payload_bytes() as u64).sum();
        let (Some(tracer), Some(supervisor)) = (&mut self.tracer, &self.supervisor) else { return Ok(()) };
        tracer.enter(self.label.round);
        let (id, end_micros) = (tracer.next, now_micros());
        tracer.next.step += u32::from(!self.label.is_reduction_or_broadcast());
        if let Some(earlier) = tracer.batch.last_mut().filter(|earlier| earlier.id == id) {
            (earlier.end_micros, earlier.sent_bytes) = (end_micros, earlier.sent_bytes + sent_bytes);
            return Ok(());
        }
        if tracer.batch.len() >= TRACE_BATCH {
            supervisor.take_exchanges(std::mem::take(&mut tracer.batch))?;
        }
        let (begin_micros, posted_micros) = (tracer.begin_micros, tracer.posted_micros.unwrap_or(end_micros));
        let (name, task) = (self.label.name().to_owned(), supervisor.task());
        tracer.batch.push(Exchange { id, name, task, begin_micros, posted_micros, end_micros, sent_bytes });
        Ok(())
    }
}
