//! A connection that carries messages both ways, in order, on threads of its own.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use hashferry_control::wire;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::flow::{Heartbeat, Inflow, Outflow};
use super::waits::{Wait, locked};
use crate::mailbox;

/// A reader that notes when it last got bytes, though they be only a beat.
struct Noted(TcpStream, Arc<Mutex<Option<Instant>>>, Option<Arc<Wait>>);

impl Read for Noted {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.2.iter().for_each(|wait| wait.begin());
        let count = self.0.read(buffer)?;
        if count > 0 {
            self.2.iter().for_each(|wait| wait.end());
            *locked(&self.1) = Some(Instant::now());
        }
        Ok(count)
    }
}

/// Dropping it closes the connection, once all that was sent has gone.
pub struct Line {
    frames: Sender<Vec<u8>>,
    heartbeat: Arc<OnceLock<Heartbeat>>,
    last_heard: Arc<Mutex<Option<Instant>>>,
}

impl Line {
    /// `hear` gets each message, and then `None` once the line has closed, failed or been silent for the timeout.
    /// The `wait` times each silence.
    pub fn open<Heard: DeserializeOwned>(
        connect: impl FnOnce() -> io::Result<TcpStream> + Send + 'static,
        (timeout, wait): (Duration, Option<Arc<Wait>>),
        hear: impl Fn(Option<Heard>) + Send + 'static,
    ) -> io::Result<Self> {
        let ((frames, unsent), heartbeat) = (channel::<Vec<u8>>(), Arc::new(OnceLock::new()));
        let line = Self { frames, heartbeat: heartbeat.clone(), last_heard: Arc::default() };
        let last_heard = line.last_heard.clone();
        let start_writing = move |stream: TcpStream| {
            stream.set_read_timeout(Some(timeout)).and_then(|()| stream.set_write_timeout(Some(timeout)))?;
            let ((mut outflow, beats), closer) = (Outflow::new(stream.try_clone()?), stream.try_clone()?);
            heartbeat.get_or_init(|| beats);
            let write = move || {
                let _ = unsent.iter().try_for_each(|frame| outflow.write_all(&frame));
                let _ = closer.shutdown(Shutdown::Write);
            };
            mailbox::spawn("line-out", write).map(|()| Inflow::new(Noted(stream, last_heard, wait)))
        };
        let read = move || {
            if let Ok(mut inflow) = connect().and_then(start_writing) {
                while let Ok(message) = wire::receive(&mut inflow) {
                    hear(Some(message));
                }
            }
            hear(None);
        };
        mailbox::spawn("line-in", read).map(|()| line)
    }

    pub fn send(&self, message: &impl Serialize) {
        let _ = self.frames.send(wire::encode(message));
    }

    pub fn last_heard(&self) -> Option<Instant> {
        *locked(&self.last_heard)
    }

    /// Shows the other end that the line works. Call it once a beat.
    pub fn beat(&self) {
        self.heartbeat.get().map(Heartbeat::beat);
    }
}
