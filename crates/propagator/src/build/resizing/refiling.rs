//! The old ranks' zeros, and the mail about them. A fingerprint's owner follows from P, and a notice does not.

use hashferry_core::engine::{self, OldArray, OldShelf};
use hashferry_core::{Buffer, Result, World};
use hashferry_packed::bits::{Six, from_six, to_six};
use hashferry_packed::posting::{self, malformed};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::build::Build;
use crate::build::arrivals::Piling;
use crate::build::buckets::{Fields, MOST_SLOTS};
use crate::build::exchange::Cargo;
use crate::build::fingerprint::Tail;
use crate::build::mail::{self, Unsent};
use crate::build::notice::{Delivered, Filing, Notice, Packing};
use crate::build::overflow::{self, append_run, take_run};
use crate::build::zeros::{LOOKUPS, OldZeros, Zeros};
use crate::record::Renumbering;

/// The notices that an old rank had yet to send.
struct OldNotices {
    notices: OldArray,
    tails: OldArray,
    read: usize,
    shelved: OldShelf,
    strings_read: usize,
}

impl OldNotices {
    fn open(world: &mut World) -> Result<Self> {
        let mut old = engine::commits_mut(world).own_old_rank()?;
        let (notices, tails) = (old.old_array::<Notice>(mail::NOTICES)?, old.old_array::<Tail>(mail::TAILS)?);
        Ok(Self { notices, tails, read: 0, shelved: old.old_shelf(overflow::SHELF)?, strings_read: 0 })
    }

    /// Adds about so many to an empty list. Returns whether any are left.
    fn take(&mut self, most: usize, unsent: &mut Unsent) -> Result<bool> {
        let unshelved = self.notices.bytes() as usize / size_of::<Notice>();
        let (notices, tails) = unsent.extend_by(most.min(unshelved - self.read))?;
        self.notices.read(self.read, notices)?;
        if !tails.is_empty() {
            self.tails.read(self.read, tails)?;
        }
        self.read += notices.len();
        while unsent.len() < most && self.strings_read < self.shelved.len() {
            let mut string = self.shelved.string(self.strings_read)?;
            while !string.is_empty() {
                append_run(take_run(&mut string), &mut unsent.notices, &mut unsent.tails)?;
            }
            self.strings_read += 1;
        }
        Ok(self.read < unshelved || self.strings_read < self.shelved.len())
    }
}

impl Build {
    /// Leaves all zeros at their new owners, with their old ids, and in the record's links the answers that the old rank had yet
    /// to get. All ranks must call it.
    pub(super) fn inherit_zeros(
        &mut self,
        world: &mut World,
        zeros: OldZeros,
        old_size: u32,
        pass_bytes: usize,
    ) -> Result<()> {
        let (mut old, mail) = (engine::commits_mut(world).own_old_rank()?, &mut self.mail);
        (mail.asked, mail.owed) = (old.array_or_empty(mail::ASKED)?, old.array_or_empty(mail::OWED)?);
        mail.askers = old.array_or_empty(mail::ASKERS)?;
        self.send_mail(world, pass_bytes, |_| Ok(false))?;

        let packing = self.packing(world);
        let from = Packing::new(old_size, self.position.largest_visit, packing.width);
        refile(world, zeros, &mut self.mail.zeros, [from, packing], pass_bytes)?;

        let mut notices = OldNotices::open(world)?;
        self.send_mail(world, pass_bytes, |unsent| notices.take(pass_bytes / packing.most_bytes(), unsent))?;
        // This brings the answers to the last of them.
        self.send_mail(world, pass_bytes, |_| Ok(false))
    }

    /// Runs passes of mail for as long as `fill` says on any rank that it has more notices.
    fn send_mail(
        &mut self,
        world: &mut World,
        pass_bytes: usize,
        mut fill: impl FnMut(&mut Unsent) -> Result<bool>,
    ) -> Result<()> {
        let packing = self.packing(world);
        let (mail, links, arrivals) = (&mut self.mail, &mut self.record.links, &mut self.scratch.arrivals);
        arrivals.start(&mut self.terms, Piling::NO_ROWS)?;
        let mut cargo = Cargo { terms: &mut self.terms, mail, links, arrivals, packing };
        let mut has_more = [1];
        while has_more == [1] {
            has_more = [u8::from(fill(&mut cargo.mail.unsent)?)];
            self.scratch.exchange.run(world, &mut cargo, None, pass_bytes)?;
            world.all_reduce(&mut has_more, u8::max)?;
        }
        self.mail.free_spare();
        Ok(())
    }

    /// All ranks must call it.
    pub(super) fn renumber_zeros(&mut self, world: &mut World, renumbering: &mut Renumbering) -> Result<()> {
        self.mail.zeros.widen_filings(self.packing(world))?;
        let (zeros, mut ids, mut next) = (&mut self.mail.zeros, Buffer::new(world.budget()), Some(0));
        loop {
            ids.clear();
            let first = next.take();
            if let Some(first) = first {
                next = zeros.list_visits(first, renumbering.most_ids, &mut ids)?;
            }
            let has_more = renumbering.translate(world, &mut ids, next.is_some())?;
            first.into_iter().for_each(|first| zeros.set_visits(first, &ids));
            if !has_more {
                return Ok(());
            }
        }
    }
}

/// A term on its way to its new owner.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
struct Refiled {
    hash: u64,
    rest: Six,
    filing: Six,
}

/// An old rank's terms go to a few ranks in a row, and keep their hashes. All ranks must call it.
fn refile(
    world: &mut World,
    mut old: OldZeros,
    new: &mut Zeros,
    [from, to]: [Packing; 2],
    pass_bytes: usize,
) -> Result<()> {
    let (rank, fields, mut counts) = (world.rank(), Fields::of(from), vec![0u64; world.size() as usize]);
    let mut expected = 0;
    old.sample(fields, |term, weight| counts[to.take_over(from, rank, term.rest).0 as usize] += weight)?;
    let lanes = (0..).zip(&counts).filter(|(_, count)| **count > 0).map(|(owner, count)| (owner, count.as_bytes()));
    posting::send(world, lanes, posting::even(false), |_, lane| {
        u64::read_from_bytes(lane).map(|count| expected += count).map_err(|_| malformed())
    })?;
    new.expect(to, expected as usize)?;

    let (mut owners, mut terms) = (Buffer::<u32>::new(world.budget()), Buffer::<Refiled>::new(world.budget()));
    let mut has_more = true;
    while has_more {
        owners.clear();
        terms.clear();
        while !old.is_done() && size_of_val(&terms[..]) < pass_bytes {
            let mut room = [Delivered::default(); MOST_SLOTS];
            let bucket = old.take_bucket(fields, &mut room)?;
            let sent = owners.extend_by(bucket.len())?.iter_mut().zip(terms.extend_by(bucket.len())?);
            for ((owner, sent), term) in sent.zip(bucket) {
                let rest;
                (*owner, rest) = to.take_over(from, rank, term.rest);
                *sent = Refiled { hash: term.hash, rest: to_six(rest), filing: to_six(term.filing.0) };
            }
        }
        let sent = owners.iter().zip(terms.iter()).map(|(&owner, term)| (owner, term.as_bytes()));
        (has_more, _) = posting::send(world, sent, posting::even(!old.is_done()), |_, lane| {
            let mut room = [Delivered::default(); LOOKUPS];
            for some in <[Refiled]>::ref_from_bytes(lane).map_err(|_| malformed())?.chunks(LOOKUPS) {
                for (term, &Refiled { hash, rest, filing }) in room.iter_mut().zip(some) {
                    *term = Delivered { hash, rest: from_six(rest), filing: Filing(from_six(filing)) };
                }
                new.file_others(to, &room[..some.len()])?;
            }
            Ok(())
        })?;
    }
    Ok(())
}
