//! Writes the file of `--trace` for a job that has stopped. Its ranks are gone, so the agents carry their timelines.

use std::io::{self, Read};
use std::net::TcpStream;
use std::time::Duration;

use hashferry_protocol::Layout;
use hashferry_store::Epoch;

use super::Agent;
use crate::bounds::{TIMELINE_PATIENCE, TRACE_WRITING_PATIENCE};
use crate::net::{Arrival, Connection, Purpose};
use crate::{Event, trace};

/// Empty unless the job is traced.
#[derive(Default)]
pub struct Timelines {
    /// This machine's, of the last attempt in which its ranks did anything.
    own: Option<(Epoch, std::sync::Arc<Layout>, Vec<u8>)>,
    /// The machines that bring theirs. They may hear of the stop before this one.
    calls: Vec<(Epoch, TcpStream)>,
}

impl Timelines {
    pub fn note_call(&mut self, epoch: Epoch, stream: TcpStream) {
        self.calls.retain(|(earlier, _)| *earlier == epoch);
        self.calls.push((epoch, stream));
    }

    /// Once the agent is ending, nothing else that arrives matters.
    pub fn keep_calls(&mut self, arrivals: impl IntoIterator<Item = Arrival>) {
        for arrival in arrivals {
            if let Arrival::Bulk(greeting, stream) = arrival
                && let Purpose::Timeline(epoch) = greeting.purpose
            {
                self.calls.push((epoch, stream));
            }
        }
    }
}

impl Agent<'_> {
    /// Call it before an attempt ends.
    pub(super) fn keep_timeline(&mut self) {
        let Some(attempt) = &self.attempt else { return };
        let timeline = attempt.crew.timeline();
        timeline.into_iter().for_each(|own| self.timelines.own = Some((attempt.epoch, attempt.layout.clone(), own)));
    }

    pub(super) fn save_trace(&mut self) {
        let Some((epoch, layout, own)) = self.timelines.own.take() else { return };
        let writer = layout.machine_of[0];
        let saved = if writer == self.config.machine {
            self.write_trace(epoch, layout.loads().len() - 1, own)
        } else {
            let failed = |error| {
                format!("the trace lacks this host, since {} is not reached: {error}", self.config.host(writer))
            };
            self.hand_over_timeline(epoch, writer, &own).map_err(failed)
        };
        saved.err().into_iter().for_each(|why| self.tell(Event::LocalNotice(format!("warning: {why}"))));
    }

    fn hand_over_timeline(&self, epoch: Epoch, writer: u16, timeline: &[u8]) -> io::Result<()> {
        let stream =
            self.endpoint.reach_within(writer, Purpose::Timeline(epoch), self.config.beat(), TIMELINE_PATIENCE)?;
        stream.set_write_timeout(Some(TRACE_WRITING_PATIENCE))?;
        stream.set_read_timeout(Some(TRACE_WRITING_PATIENCE))?;
        let mut connection = Connection::new(&stream);
        connection.queue(&timeline);
        connection.flush()?;
        // A launcher or a starter may end the other agents once one has ended.
        let _ = (&stream).read(&mut [0]);
        Ok(())
    }

    fn write_trace(&mut self, epoch: Epoch, others: usize, own: Vec<u8>) -> Result<(), String> {
        self.timelines.calls.retain(|(of, _)| *of == epoch);
        let deadline = self.born.elapsed() + TIMELINE_PATIENCE;
        while let Some(mesh) = &mut self.mesh
            && self.timelines.calls.len() < others
            && let left @ 1.. = deadline.saturating_sub(self.born.elapsed()).as_millis() as u64
        {
            for token in self.queue.wait(Some(Duration::from_millis(left))) {
                while mesh.serve(token, self.born.elapsed()) {}
            }
            self.timelines.keep_calls(mesh.arrivals.drain(..));
            self.timelines.calls.retain(|(of, _)| *of == epoch);
        }
        let (calls, mut written) = (std::mem::take(&mut self.timelines.calls), 0);
        let receive = |(_, stream): &(Epoch, TcpStream)| {
            stream.set_read_timeout(Some(TIMELINE_PATIENCE)).and_then(|()| Connection::new(stream).await_message()).ok()
        };
        let path = self.fixtures.site.launch.trace.as_ref().expect("only a traced job has timelines");
        trace::write_all(path, [own].into_iter().chain(calls.iter().filter_map(receive).inspect(|_| written += 1)))?;
        match others.saturating_sub(written) {
            0 => Ok(()),
            missing => Err(format!("the trace in {} lacks {missing} host(s) that did not answer", path.display())),
        }
    }
}
