//! Reading what a rank writes to its router.

use std::collections::VecDeque;
use std::io;

use zerocopy::FromBytes;

use super::landing::Offer;
use super::spread::Frame;
use super::{Record, Switch};
use crate::limits::{MAX_WAITING_LOANS, SHEAF_BYTES};
use crate::shared::LentBytes;
use crate::wire::{
    EVERYONE, FRAME_HEADER_BYTES, HEAD_BYTES, Head, Kind, Lent, LentPost, Place, Sheaf, Span, malformed, take,
};

/// How far a rank's stream has been read.
#[derive(Default)]
pub(super) struct Intake {
    /// What has come of a head and its descriptor.
    start: Vec<u8>,
    /// The frame that is coming through the ring, with the bytes that it still lacks.
    frame: Option<Head>,
    /// What has come of it, if it is for a spread.
    post: Vec<u8>,
    /// If that is a whole sheaf, which waits for credit: its lanes that have left.
    sent_lanes: Option<usize>,
    /// Lent frames that wait for credit.
    lent: VecDeque<LentFrame>,
}

impl Intake {
    pub fn is_waiting_for_credit(&self) -> bool {
        !self.lent.is_empty() || self.sent_lanes.is_some()
    }

    /// Returns whether `start` now has so many bytes.
    fn gather(&mut self, count: usize, bytes: &mut &[u8]) -> bool {
        self.start.extend_from_slice(take(bytes, count.saturating_sub(self.start.len())));
        self.start.len() >= count
    }
}

struct LentFrame {
    to: u32,
    header: [u8; FRAME_HEADER_BYTES],
    sent_of_header: usize,
    /// What is yet to be sent.
    payload: [LentBytes; 2],
}

impl Switch {
    /// Takes what a rank has written, as far as its credit goes. Returns how many bytes that was.
    pub fn read_rank(&mut self, port: usize, offered: &[u8]) -> io::Result<usize> {
        let mut bytes = offered;
        while !bytes.is_empty()
            && self.intakes[port].lent.len() <= MAX_WAITING_LOANS
            && self.intakes[port].sent_lanes.is_none()
        {
            let Self { outlets, intakes, frames, spread, .. } = self;
            let intake = &mut intakes[port];
            let Some(frame) = &mut intake.frame else {
                self.read_start(port, &mut bytes)?;
                continue;
            };
            let part = &bytes[..bytes.len().min(frame.bytes as usize)];
            let copy = |head: Head| Record::copied(head, &part[..head.bytes as usize]);
            if frame.kind() == Some(Kind::Post) {
                intake.post.extend_from_slice(take(&mut bytes, part.len()));
                frame.bytes -= part.len() as u64;
                if let Some(head) = intake.frame.take_if(|frame| frame.bytes == 0) {
                    let (source, post) =
                        ((outlets.ranks[port], outlets.placement.ranks()), std::mem::take(&mut intake.post));
                    spread.post(outlets, port, Frame::copied(source, zerocopy::transmute!(head.number), post)?)?;
                }
                continue;
            }
            let taken = match intake.lent.is_empty() {
                true => frames.send(outlets, (port, frame.to), part.len(), frame.bytes as usize, copy)?,
                false => 0,
            };
            if taken == 0 {
                break;
            }
            frame.bytes -= take(&mut bytes, taken).len() as u64;
            outlets.is_urgent |= frame.number == 1 && outlets.port_of(frame.to).is_none();
            intake.frame.take_if(|frame| frame.bytes == 0);
        }
        self.settle().map(|()| offered.len() - bytes.len())
    }

    fn read_start(&mut self, port: usize, bytes: &mut &[u8]) -> io::Result<()> {
        let Self { outlets, intakes, frames, spread, .. } = self;
        let intake = &mut intakes[port];
        if !intake.gather(HEAD_BYTES, bytes) {
            return Ok(());
        }
        let head = Head::of(&intake.start);
        let kind = head.kind().ok_or_else(malformed)?;
        let descriptor_bytes = if matches!(kind, Kind::Frame | Kind::Post) { 0 } else { head.bytes };
        if descriptor_bytes > SHEAF_BYTES as u64 {
            return Err(malformed());
        }
        if !intake.gather(HEAD_BYTES + descriptor_bytes as usize, bytes) {
            return Ok(());
        }
        let lender = &outlets.lenders[port];
        match kind {
            Kind::Frame | Kind::Post if head.bytes > 0 => intake.frame = Some(head),
            Kind::LendPost => {
                let post: LentPost = descriptor(&intake.start)?;
                let (riders, payload) = (zerocopy::transmute!(head.number), lender.stretch(post.payload)?);
                spread.post(outlets, port, Frame::lent(outlets.ranks[port], riders, &post, payload)?)?;
            }
            Kind::Lend | Kind::Give => {
                let lent = descriptor(&intake.start)?;
                self.lend(port, head, lent)?;
            }
            Kind::Want => frames.want(outlets, port, head, None)?,
            Kind::WantAt => {
                let [first, second]: Place = descriptor(&intake.start)?;
                let offer = Offer::At([lender.stretch(first)?, lender.stretch(second)?]);
                frames.want(outlets, port, head, Some(offer))?;
            }
            Kind::WantWithin => match lender.stretch(descriptor::<Span>(&intake.start)?)? {
                room if head.from == EVERYONE => spread.offer(port, room),
                room => frames.want(outlets, port, head, Some(Offer::Within(room)))?,
            },
            Kind::WantSheaf => frames.want_sheaf(outlets, port, head, Sheaf::read(&intake.start)?)?,
            Kind::Sheaf => {
                intake.sent_lanes = Some(0);
                return self.send_sheaf(port).map(drop);
            }
            _ => return Err(malformed()),
        }
        self.intakes[port].start.clear();
        Ok(())
    }

    fn lend(&mut self, port: usize, head: Head, Lent { header, place: [first, second] }: Lent) -> io::Result<()> {
        let (lender, is_gift) = (&self.outlets.lenders[port], head.kind() == Some(Kind::Give));
        let (stretches, receipt) = ([lender.stretch(first)?, lender.stretch(second)?], lender.receipt(is_gift));
        for room in stretches.iter().filter(|_| is_gift) {
            self.frames.parkings[port].give(*header.first_chunk().expect("it starts with the terms"), &receipt, room);
        }
        let payload = stretches.map(|bytes| LentBytes { bytes, receipt: Some(receipt.clone()) });
        self.intakes[port].lent.push_back(LentFrame { to: head.to, header, sent_of_header: 0, payload });
        self.send_lent(port).map(drop)
    }

    /// Sends as much of a rank's sheaf as its credit allows, once its lent frames have left. Returns whether that was anything.
    pub(super) fn send_sheaf(&mut self, port: usize) -> io::Result<bool> {
        let intake = &mut self.intakes[port];
        let Some(sent_before) = intake.sent_lanes.filter(|_| intake.lent.is_empty()) else { return Ok(false) };
        let (mut rest, mut sent) = (Sheaf::read(&intake.start)?, sent_before);
        rest.take(sent);
        while !rest.lanes.is_empty() {
            let count = self.frames.send_lanes(&mut self.outlets, port, &mut rest)?;
            if count == 0 {
                intake.sent_lanes = Some(sent);
                return Ok(sent > sent_before);
            }
            sent += count;
        }
        (intake.start, intake.sent_lanes) = Default::default();
        Ok(true)
    }

    /// Sends as much of a rank's lent frame as its credit allows. Returns whether that was anything.
    pub(super) fn send_lent(&mut self, port: usize) -> io::Result<bool> {
        let (Self { outlets, intakes, frames, .. }, mut has_moved) = (self, false);
        while let Some(LentFrame { to, header, sent_of_header, payload }) = intakes[port].lent.front_mut() {
            let header = &header[*sent_of_header..];
            let missing = header.len() + payload[0].bytes.len() + payload[1].bytes.len();
            let loan = &mut payload[usize::from(payload[0].bytes.is_empty())];
            let count = if header.is_empty() {
                let most = loan.bytes.len();
                let lend = |head: Head| Record::lent(head, loan.take(head.bytes as usize));
                frames.send(outlets, (port, *to), most, missing, lend)
            } else {
                let copy = |head: Head| Record::copied(head, &header[..head.bytes as usize]);
                frames.send(outlets, (port, *to), header.len(), missing, copy).inspect(|sent| *sent_of_header += sent)
            }?;
            if count == 0 {
                break;
            }
            if count == missing {
                intakes[port].lent.pop_front();
            }
            has_moved = true;
        }
        Ok(has_moved)
    }
}

fn descriptor<T: FromBytes>(record: &[u8]) -> io::Result<T> {
    T::read_from_bytes(&record[HEAD_BYTES..]).map_err(|_| malformed())
}
