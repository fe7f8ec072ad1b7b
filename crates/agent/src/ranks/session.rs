//! The agent's end of one rank's socket.

mod mending;

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use hashferry_control::{Caching, Cut, PROTOCOL_VERSION, ToAgent, ToRank, Welcome, wire};
use hashferry_protocol::Entry;
use hashferry_store::{BLOCK_BYTES, CutWriter, Extent, Kind, Plot, Store, extend_annex, fit_buffer, misuse};
use mio::net::UnixStream;

use self::mending::Mending;
use super::rank_listener;
use super::shared::{News, Shared};
use crate::bounds::{MAX_HELLO_BYTES, MAX_PENDING_CUTS, PENDING_DISK_PARTS};
use crate::frames::MessageReader;
use crate::identity::Check;
use crate::net::Shipper;
use crate::{Error, ErrorKind};

/// Between cuts, no more than this is read at once, or a socket full of tiny ones would overrun their bound.
const READ_AHEAD_BYTES: u64 = 4096;

/// What the ranks of an attempt work with.
pub struct Terms {
    /// But for what differs between ranks.
    pub welcome: Welcome,
    pub store: Arc<Store>,
    /// Says which files each cut comes from.
    pub check: Option<Arc<Check>>,
    /// Takes each cut to its second copy.
    pub shipper: Option<Arc<Shipper>>,
}

/// For every rank of a crew.
#[derive(Clone)]
pub enum Call {
    Preview(Arc<Check>),
    Welcome(Arc<Terms>),
    /// An encoded message.
    Say(Arc<[u8]>),
    /// An encoded request or the end of a roll call, for the rank that waits for it.
    Request(Arc<[u8]>),
    Committed(u64),
    AskForLostStreams,
    /// The job's whole list, at its end.
    Conclude(Arc<[Entry]>),
    Abort(String),
}

enum Outgoing {
    /// With how many bytes are sent.
    Message(Arc<[u8]>, usize),
    /// Read from the disk only when the socket has room.
    Stored(Extent),
    Deposited(Extent, Caching),
    /// That of this stream's plot.
    File(String),
}

pub struct Session {
    shared: Arc<Shared>,
    pub socket: UnixStream,
    pub pid: u32,
    /// Once it has shown the token.
    local_rank: Option<usize>,
    terms: Option<Arc<Terms>>,
    frames: MessageReader,
    /// The cut or deposit whose bytes are arriving, and since when.
    cut: Option<(CutWriter, Instant)>,
    /// By stream.
    plots: BTreeMap<String, Plot>,
    /// The safe points of its cuts that are not yet committed, and whether it awaits each, and their bytes.
    uncommitted: VecDeque<(u64, bool, u64)>,
    uncommitted_bytes: u64,
    /// What its cuts of this attempt have written of the job's list.
    annex: Vec<u8>,
    mending: Mending,
    /// Checks its files until it is ready for the first time.
    preview: Option<Arc<Check>>,
    wants_request: bool,
    /// The start of its next result or answer.
    parts: Vec<u8>,
    outgoing: VecDeque<Outgoing>,
    /// The agent cannot serve it any more. The socket stays open, so that the rank adds no error of its own.
    is_broken: bool,
}

impl Session {
    pub fn new(shared: Arc<Shared>, socket: UnixStream, pid: u32) -> Self {
        Self {
            shared,
            socket,
            pid,
            local_rank: None,
            terms: None,
            frames: MessageReader::default(),
            cut: None,
            plots: BTreeMap::new(),
            uncommitted: VecDeque::new(),
            uncommitted_bytes: 0,
            annex: Vec::new(),
            mending: Mending::default(),
            preview: None,
            wants_request: false,
            parts: Vec::new(),
            outgoing: VecDeque::new(),
            is_broken: false,
        }
    }

    /// Returns whether there is now something to serve.
    pub fn take(&mut self, call: &Call) -> bool {
        let Some(local_rank) = self.local_rank else { return false };
        let was_held_back = self.is_held_back();
        match call {
            Call::Preview(check) => {
                self.preview = Some(check.clone());
                self.say(&ToRank::ShowCode);
            }
            Call::Welcome(terms) => {
                let (rank, store) = (self.shared.ranks[local_rank], &terms.store);
                let heirlooms = |old: u32| {
                    (rank..old)
                        .step_by(terms.welcome.size as usize)
                        .filter_map(|rank| Some((rank, store.resume(rank, true)?)))
                };
                let inherited = store.old_processes().map(|old| (old, heirlooms(old).collect()));
                self.say(&ToRank::Welcome(Welcome {
                    local_rank: local_rank as u32,
                    resume: store.resume(rank, false),
                    inherited,
                    ..terms.welcome.clone()
                }));
                self.terms = Some(terms.clone());
            }
            Call::Request(_) if !std::mem::take(&mut self.wants_request) => {}
            Call::Say(message) | Call::Request(message) => {
                self.outgoing.push_back(Outgoing::Message(message.clone(), 0))
            }
            Call::Committed(committed) => {
                let count = self.uncommitted.partition_point(|(safe_point, ..)| safe_point <= committed);
                self.uncommitted_bytes -= self.uncommitted.range(..count).map(|(.., bytes)| bytes).sum::<u64>();
                let awaited = self.uncommitted.drain(..count).filter(|(_, is_awaited, _)| *is_awaited).count();
                (0..awaited).for_each(|_| self.say(&ToRank::Committed));
            }
            Call::AskForLostStreams => self.ask_for_lost_streams(),
            Call::Conclude(list) => {
                self.terms.iter().flat_map(|terms| &terms.check).for_each(|check| check.conclude(list))
            }
            Call::Abort(_) => {}
        }
        was_held_back || !self.outgoing.is_empty()
    }

    /// Whether its next cut must wait for a commit.
    fn is_held_back(&self) -> bool {
        let disk_bytes = self.terms.as_ref().map_or(u64::MAX, |terms| terms.welcome.disk_bytes);
        !self.mending.is_due()
            && (self.uncommitted.len() >= MAX_PENDING_CUTS || self.uncommitted_bytes > disk_bytes / PENDING_DISK_PARTS)
    }

    /// The safe point that must be committed before it is served again, or 0.
    fn awaited_cut(&self) -> u64 {
        let awaited = self.uncommitted.back().filter(|(_, is_awaited, _)| *is_awaited);
        let cut = awaited.or(self.uncommitted.front().filter(|_| self.is_held_back()));
        cut.filter(|_| self.cut.is_none()).map_or(0, |(safe_point, ..)| *safe_point)
    }

    /// Says why the attempt is over, if that can be done between messages and without waiting.
    pub fn abort(mut self, reason: &str) {
        // The release of a job that has succeeded may still be waiting here.
        while matches!(self.outgoing.front(), Some(Outgoing::Message(..)))
            && self.write(&mut Vec::new()).is_ok_and(|has_more| has_more)
        {}
        if self.local_rank.is_some() && self.outgoing.is_empty() {
            let _ = self.socket.write(&wire::encode(&ToRank::Abort(reason.into())));
        }
    }

    /// No I/O thread can watch its socket.
    pub fn give_up(self, error: io::Error) {
        if let Some(local_rank) = self.local_rank {
            self.shared.tell(local_rank, News::Broke(error));
        }
    }

    /// Moves up to a block each way. Returns whether there may be more to move, or `None` if the session is over.
    pub fn serve(&mut self, buffer: &mut Vec<u8>) -> Option<bool> {
        if self.is_broken {
            return Some(false);
        }
        let error = match self.write(buffer).and_then(|can_write| Ok(self.read(buffer)? | can_write)) {
            Ok(has_more) => {
                self.local_rank
                    .inspect(|local_rank| self.shared.awaited_cuts[*local_rank].store(self.awaited_cut(), Relaxed));
                return Some(has_more);
            }
            Err(error) => error,
        };
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        self.is_broken = hashferry_store::is_disk_error(&error)
            || !matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof);
        self.shared.tell(self.local_rank?, if self.is_broken { News::Broke(error) } else { News::HungUp });
        self.is_broken.then_some(false)
    }

    pub fn local_rank(&self) -> Option<usize> {
        self.local_rank
    }

    /// Serves a rank that has ended until its socket is empty, or it is held back. Returns `None` if the session is over.
    pub fn hear_out(&mut self, buffer: &mut Vec<u8>) -> Option<()> {
        while self.serve(buffer)? {}
        Some(())
    }

    fn say(&mut self, message: &ToRank) {
        self.outgoing.push_back(Outgoing::Message(wire::encode(message).into(), 0));
    }

    fn write(&mut self, buffer: &mut Vec<u8>) -> io::Result<bool> {
        let is_held_back = self.is_held_back();
        let Some(next) = self.outgoing.front_mut() else { return Ok(false) };
        let bytes = match next {
            Outgoing::Message(message, sent) => &message[*sent..],
            Outgoing::Stored(extent) => extent.read(buffer)?,
            Outgoing::Deposited(extent, _) => self.shared.time_deposit(|| extent.read(buffer))?,
            Outgoing::File(stream) => {
                // The rank waits for this, so the socket has room.
                wire::send_files(&self.socket, self.plots.get(stream).and_then(Plot::file).as_slice())?;
                self.outgoing.pop_front();
                return Ok(!self.outgoing.is_empty());
            }
        };
        let count = match self.socket.write(bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            // The rank has gone, but may have said why. Reading finds that, and then the end.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe && !is_held_back => {
                self.outgoing.clear();
                return Ok(false);
            }
            count => count?,
        };
        match (count == bytes.len(), next) {
            (true, _) | (_, Outgoing::File(_)) => {
                if let Some(Outgoing::Deposited(extent, Caching::Avoided)) = self.outgoing.pop_front() {
                    extent.uncache();
                }
            }
            (false, Outgoing::Message(_, sent)) => *sent += count,
            (false, Outgoing::Stored(extent) | Outgoing::Deposited(extent, _)) => {
                extent.block.used.start += count as u32
            }
        }
        Ok(!self.outgoing.is_empty())
    }

    fn read(&mut self, buffer: &mut Vec<u8>) -> io::Result<bool> {
        let is_held_back = self.is_held_back();
        if self.cut.is_none() && is_held_back {
            return Ok(false);
        }
        let expected_bytes = self.cut.as_ref().map_or(0, |(writer, _)| writer.missing_bytes());
        // Reading past this cut would begin the next, and so on for as long as the socket stays full.
        let read_ahead_bytes = if is_held_back { 0 } else { READ_AHEAD_BYTES };
        let room = match &self.cut {
            Some((writer, _)) if expected_bytes > BLOCK_BYTES as u64 => {
                writer.open_block_bytes().unwrap_or(BLOCK_BYTES)
            }
            _ => (expected_bytes + read_ahead_bytes).min(BLOCK_BYTES as u64) as usize,
        };
        let buffer = fit_buffer(buffer, expected_bytes);
        let room = room.min(buffer.len());
        let mut bytes = match self.socket.read(&mut buffer[..room]) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            count => &buffer[..count?],
        };
        while !bytes.is_empty() && !self.is_broken {
            if let Some((writer, _)) = &mut self.cut {
                let piece = bytes.split_off(..writer.missing_bytes().min(bytes.len() as u64) as usize);
                match (writer.kind(), piece.unwrap_or_default()) {
                    (Kind::Deposit(_), piece) => self.shared.time_deposit(|| writer.write(piece))?,
                    (_, piece) => self.shared.time_cut(|| writer.write(piece))?,
                }
            } else {
                let most_bytes = if self.local_rank.is_some() { wire::MAX_MESSAGE_BYTES } else { MAX_HELLO_BYTES };
                self.frames.take(&mut bytes, most_bytes)?.map(|message| self.handle(message)).transpose()?;
            }
            if let Some((writer, began)) = self.cut.take_if(|(writer, _)| writer.missing_bytes() == 0) {
                if !matches!(writer.kind(), Kind::Deposit(_)) {
                    self.shared.stall_nanos.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
                }
                self.finish_cut(writer)?;
            }
        }
        Ok(true)
    }

    fn handle(&mut self, mut message: ToAgent) -> io::Result<()> {
        let Some(local_rank) = self.local_rank else { return self.greet(message) };
        let rank = self.shared.ranks[local_rank];
        let annex = match self.check_files(local_rank, &mut message) {
            Ok(annex) => annex,
            // The check looks into the rank's process, and finds nothing there if that has just been killed.
            Err(_) if matches!(message, ToAgent::Ready) && crate::system::has_lost_its_program(self.pid) => {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            Err(refusal) => {
                self.is_broken = true;
                self.shared.tell(local_rank, News::Refused(refusal));
                return Ok(());
            }
        };
        let new_writer =
            if matches!(message, ToAgent::LocalSave(_)) { CutWriter::of_local_save } else { CutWriter::new };
        let news = match (message, &self.terms) {
            (ToAgent::Failed(failure), _) => News::Failed(failure),
            (ToAgent::Ready, _) if self.preview.is_some() => {
                self.preview = None;
                News::Previewed
            }
            (ToAgent::Hello { .. } | ToAgent::LocalSave(Cut { awaited: true, .. }), _) | (_, None) => {
                return Err(misuse(format!("rank {rank} spoke out of turn")));
            }
            (ToAgent::Cut(mut cut) | ToAgent::LocalSave(mut cut), Some(terms)) => {
                let Cut { safe_point, awaited, .. } = cut;
                let bytes = cut.edits.iter().fold(0, |sum: u64, edit| sum.saturating_add(edit.append_bytes));
                self.uncommitted.push_back((safe_point, awaited, bytes));
                self.uncommitted_bytes = self.uncommitted_bytes.saturating_add(bytes);
                self.local_rank.inspect(|local_rank| self.shared.last_cuts[*local_rank].store(safe_point, Relaxed));
                self.shared.cut_bytes.fetch_add(bytes, Relaxed);
                if !annex.is_empty() {
                    extend_annex(&mut cut, self.annex.len() as u64, &annex);
                    self.annex.extend(&annex);
                }
                let mut writer = new_writer(terms.store.clone(), rank, cut);
                writer.write(&annex)?;
                self.cut = Some((writer, Instant::now()));
                return Ok(());
            }
            (ToAgent::CheckNextCut, _) => {
                self.mending.check_next_cut();
                return Ok(());
            }
            (ToAgent::CheckCommit, Some(terms)) => {
                return terms.store.is_commit_whole().map(|is_whole| self.say(&ToRank::IsWhole(is_whole)));
            }
            (ToAgent::Mend(edits), Some(terms)) => return self.begin_mend(rank, edits, terms.store.clone()),
            (ToAgent::Read { inherited_rank, stream, range }, Some(terms)) => {
                let extents = terms.store.locate(
                    inherited_rank.unwrap_or(rank),
                    inherited_rank.is_some(),
                    &stream,
                    range.clone(),
                );
                let extents = extents.ok_or_else(|| {
                    misuse(format!("rank {rank} reads bytes {range:?} of {stream:?}, which are not committed"))
                })?;
                self.say(&ToRank::Data);
                self.outgoing.extend(extents.into_iter().map(Outgoing::Stored));
                return Ok(());
            }
            (
                message @ (ToAgent::Deposit(..)
                | ToAgent::ReadDeposited(..)
                | ToAgent::Locate(..)
                | ToAgent::AskPlot(..)
                | ToAgent::Plotted { .. }),
                Some(terms),
            ) => return self.handle_deposits(message, rank, terms.store.clone()),
            (ToAgent::NextRequest, _) => {
                self.wants_request = true;
                News::WantsRequest
            }
            (ToAgent::NextOfRecap, _) => {
                self.wants_request = true;
                News::WantsRecap
            }
            (ToAgent::PeekAtRequests, _) => {
                self.wants_request = true;
                News::PeeksAtRequests
            }
            (ToAgent::CallRoll, _) => {
                self.wants_request = true;
                News::CallsRoll
            }
            (ToAgent::Ready, _) => News::Ready,
            (ToAgent::Part(part), _) => return self.whole(part).map(|parts| self.parts = parts),
            (ToAgent::Publish(result), _) => News::Published(self.whole(result)?),
            (ToAgent::Answer { id, bytes }, _) => News::Answered(id, self.whole(bytes)?),
            (ToAgent::Notice(notice), _) => News::Notice(notice),
            (ToAgent::HasSteps, _) => News::HasSteps,
            (ToAgent::Sizing(sizing), _) => News::Sizing(sizing),
            (ToAgent::LacksFiles(files), _) => News::LacksFiles(files),
            (ToAgent::Done(stats), _) => News::Done(stats),
            (ToAgent::Exchanges(exchanges), _) => {
                self.shared.trace().into_iter().zip([exchanges]).for_each(|(mut trace, noted)| trace.note(rank, noted));
                return Ok(());
            }
            (ToAgent::TakeTimeline, _) => {
                let bytes = self.shared.trace().map_or(0, |mut trace| trace.take());
                self.say(&ToRank::Timeline(bytes));
                return Ok(());
            }
            (ToAgent::ReadTimeline(range), _) => {
                let part = self.shared.trace().and_then(|trace| trace.part(range));
                self.say(&ToRank::TimelinePart(part.unwrap_or_default()));
                return Ok(());
            }
            (ToAgent::WriteTimeline { is_last }, _) => {
                let timeline = self.whole(Vec::new())?;
                match self.shared.trace().map(|mut trace| trace.write(&timeline, is_last)) {
                    Some(Err(notice)) => News::Notice(notice),
                    _ => return Ok(()),
                }
            }
        };
        self.shared.tell(local_rank, news);
        Ok(())
    }

    fn handle_deposits(&mut self, message: ToAgent, rank: u32, store: Arc<Store>) -> io::Result<()> {
        match message {
            ToAgent::Deposit(edit, caching) => {
                self.plots.remove(&edit.stream);
                self.cut = Some((CutWriter::of_deposit(store, rank, edit, caching), Instant::now()));
            }
            ToAgent::AskPlot(expected, caching) => {
                let plot = store.plot(rank, &expected, caching)?;
                self.say(&ToRank::Plot(plot.free.clone()));
                self.outgoing.push_back(Outgoing::File(expected.stream.clone()));
                self.plots.insert(expected.stream, plot);
            }
            ToAgent::Plotted { edit, checksums, time } => {
                let plot =
                    self.plots.get_mut(&edit.stream).ok_or_else(|| misuse(format!("rank {rank} has no plot")))?;
                plot.take(&store, rank, edit, &checksums)?;
                self.shared.note_plotting(time);
            }
            ToAgent::ReadDeposited(stream, range, caching) => {
                let extents = store.locate_deposited(rank, &stream, range.clone());
                let extents =
                    extents.ok_or_else(|| misuse(format!("rank {rank} has no bytes {range:?} in {stream:?}")))?;
                self.say(&ToRank::Data);
                self.outgoing.extend(extents.into_iter().map(|extent| Outgoing::Deposited(extent, caching)));
            }
            ToAgent::Locate(stream, bytes) => {
                let extents = store.locate_deposited(rank, &stream, 0..bytes).unwrap_or_default();
                self.say(&ToRank::Places(hashferry_store::places(&extents)));
            }
            _ => unreachable!("the caller has picked these"),
        }
        Ok(())
    }

    /// Shows a message to the check of the job's files, before it has any effect. Returns what a cut adds to its annex.
    fn check_files(&mut self, local_rank: usize, message: &mut ToAgent) -> Result<Vec<u8>, Error> {
        let check = self.preview.as_ref().or_else(|| self.terms.as_ref()?.check.as_ref());
        let Some(check) = check else { return Ok(Vec::new()) };
        match message {
            ToAgent::Ready => {
                check.note_ready(self.pid, self.shared.ranks[local_rank])?;
                check.take_notices().into_iter().for_each(|notice| self.shared.tell(local_rank, News::Notice(notice)));
            }
            ToAgent::Cut(cut) | ToAgent::LocalSave(cut) => {
                return check.annex(self.shared.ranks[local_rank], cut.safe_point, self.annex.len() as u64);
            }
            ToAgent::Done(_) => check.note_done(self.shared.ranks[local_rank])?,
            ToAgent::Failed(_) => check.check_stdin()?,
            _ => {}
        }
        Ok(Vec::new())
    }

    /// The parts so far, and then these bytes.
    fn whole(&mut self, last: Vec<u8>) -> io::Result<Vec<u8>> {
        if self.parts.len() + last.len() > wire::MAX_MESSAGE_BYTES {
            return Err(misuse(format!("a result has more than {} bytes", wire::MAX_MESSAGE_BYTES)));
        }
        self.parts.extend(last);
        Ok(std::mem::take(&mut self.parts))
    }

    fn finish_cut(&mut self, writer: CutWriter) -> io::Result<()> {
        let (shipment, terms) = (writer.finish(), self.terms.clone().expect("cuts follow the welcome"));
        let (rank, is_deposit) = (shipment.rank, matches!(shipment.kind, Kind::Deposit(_)));
        self.mending.note(&terms.store, &shipment)?;
        if terms.store.add_cut(terms.store.epoch, shipment)? {
            self.shared.tell(0, News::CutsAreReady);
        }
        match &terms.shipper {
            _ if is_deposit => {}
            Some(shipper) => shipper.push(terms.store.second_copy(rank)),
            None => self.ask_for_lost_streams(),
        }
        Ok(())
    }

    #[inline(never)]
    fn greet(&mut self, hello: ToAgent) -> io::Result<()> {
        let ToAgent::Hello { version, token, rank, fingerprint } = hello else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let shared = &*self.shared;
        // Hashes compare in constant time.
        let has_token = blake3::hash(token.as_bytes()) == blake3::hash(shared.token.as_bytes());
        let refusal = match shared.ranks.binary_search(&rank).ok().filter(|_| has_token) {
            None => format!("rank {rank} is not part of this agent's attempt"),
            Some(local_rank) if version != PROTOCOL_VERSION => {
                let why = format!(
                    "the solver speaks protocol {version} and the launcher {PROTOCOL_VERSION}; build both from one release"
                );
                shared.tell(local_rank, News::Fatal(Error::new(ErrorKind::Usage, &why)));
                why
            }
            Some(local_rank) if shared.has_joined[local_rank].swap(true, Relaxed) => {
                let why = format!("a second process has tried to join as rank {rank}; a rank runs one solver, once");
                shared.tell(local_rank, News::Notice(why.clone()));
                why
            }
            Some(local_rank) => {
                self.local_rank = Some(local_rank);
                shared.pids[local_rank].store(self.pid, Relaxed);
                let [rings, doorbell, boxes] = shared.routers.files(local_rank);
                wire::send_files(
                    &self.socket,
                    &[
                        shared.board.file().as_fd(),
                        shared.payload.as_fd(),
                        shared.requests.as_fd(),
                        rings,
                        doorbell,
                        boxes,
                    ],
                )?;
                shared.tell(local_rank, News::Joined(fingerprint));
                return Ok(());
            }
        };
        rank_listener::refuse(&self.socket, &refusal)?;
        Err(io::ErrorKind::PermissionDenied.into())
    }
}
