//! The file in which a machine keeps its word: the epoch that it has promised, and the newest commit record.
//!
//! It has two slots, written in turn and in place, so a torn write leaves the other. Each slot holds two copies,
//! so a flipped bit in the newest cannot pass for a torn write and take the job back a commit.

use std::io;

use super::disk::{Folder, LEDGER};
use super::error::damaged;
use super::format::{Chain, FORMAT_VERSION, Label};
use super::lineage::Lineage;
use super::origin::{ORIGIN, Origin};
use super::record::{Commit, Epoch, Record};
use super::stake::Stake;
use super::tenure::Tenure;
use super::write_count::WriteCount;
use crate::mutation::Mutation;

/// How many a copy has. It ends the second, where earlier releases overlook it.
const FRAMES: u8 = 9;
const COPY_BYTES: usize = 2048;
const SLOT_BYTES: usize = 2 * COPY_BYTES;

/// The content of the file.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ledger {
    writes: u64,
    /// Of the folder that it was read from.
    write_count: WriteCount,
    /// Why one slot could not be read, if so. That slot may hold a newer record.
    pub unread: Option<String>,
    /// Older epochs are refused.
    pub promised: Epoch,
    pub record: Option<Record>,
    /// The machine has been there since the job began, or has caught up. Only then does it count toward a majority.
    pub caught_up: bool,
    pub origin: Origin,
    /// How the record's attempt came to be.
    pub lineage: Lineage,
    /// The newest commit that this machine knows the user to have been told of.
    pub reported: Option<Commit>,
    pub tenure: Tenure,
}

impl Ledger {
    /// Reads a folder's ledger. Damage is put in `damage`, and leaves `None` if no copy is whole.
    ///
    /// # Errors
    /// `InvalidInput` if the folder is of another job or format.
    pub fn read(folder: &Folder, damage: &mut Vec<String>) -> io::Result<Option<Self>> {
        let mut found = Vec::new();
        let ledger = Self::read_once(folder, &mut found)?;
        if found.is_empty() || ledger.as_ref().is_some_and(|ledger| ledger.unread.is_some()) {
            damage.append(&mut found);
            return Ok(ledger);
        }
        // One bad read of the newer slot would pass for a torn write, and take the job back a commit.
        Self::read_once(folder, damage)
    }

    fn read_once(folder: &Folder, damage: &mut Vec<String>) -> io::Result<Option<Self>> {
        let (names, Some(file)) = (folder.list()?, folder.find(LEDGER)?) else { return Ok(None) };
        let mut bytes = vec![0; file.bytes()?.min(2 * SLOT_BYTES as u64) as usize];
        let unread = file.read_parts(&mut bytes, SLOT_BYTES)?;
        let refuse =
            |why: String| io::Error::new(io::ErrorKind::InvalidInput, format!("{} {why}", folder.path.display()));
        let mut whole = Vec::new();
        for mut copy in bytes.chunks(COPY_BYTES) {
            let mut chain = Chain::default();
            let Some(label) = chain.pop::<Label>(&mut copy) else { continue };
            if label.version != FORMAT_VERSION {
                return Err(refuse(format!(
                    "has format version {}, and this build reads {FORMAT_VERSION}",
                    label.version
                )));
            }
            if label.identity != folder.identity {
                return Err(refuse("holds a different job; give another --dir".into()));
            }
            whole.extend(Self::decode(label.epoch, chain, copy));
        }
        if whole.len() < 4 {
            damage.push(file.damage(format_args!("{} of its 4 copies are whole", whole.len())).to_string());
        }
        let newest = whole.into_iter().max_by_key(|ledger| (ledger.writes, ledger.reported));
        match (newest, unread) {
            (None, Some(error)) => Err(error),
            // The slot that could not be read may be one write ahead, so the other has no vote until it has caught up.
            (Some(ledger), Some(error)) => {
                Ok(Some(Self { origin: Origin::Copied, caught_up: false, unread: Some(error.to_string()), ..ledger }))
            }
            (None, None) => Ok(None),
            (Some(ledger), None) => {
                let write_count = WriteCount::among(&names);
                let origin = ledger.origin.check(folder, ledger.writes, &write_count)?;
                Ok(Some(Self { origin, write_count, ..ledger }))
            }
        }
    }

    /// Reads the frames behind a copy's label.
    fn decode(promised: Epoch, mut chain: Chain, mut copy: &[u8]) -> Option<Self> {
        let (mut peek, mut rest) = (chain, copy);
        let frames = peek.pop::<(u64, Option<Record>, bool, u8)>(&mut rest).map(|(.., frames)| frames);
        // Earlier releases wrote fewer frames, and left zeros in their place. So may a torn write, hence the count.
        let is_left_out = |rest: &[u8]| frames.is_none() && rest.iter().all(|byte| *byte == 0);
        let (writes, record, caught_up) = chain.pop(&mut copy)?;
        let (origin, lineage, reported) = if is_left_out(copy) { Default::default() } else { chain.pop(&mut copy)? };
        let (run, fence, added_to) = if is_left_out(copy) { Default::default() } else { chain.pop(&mut copy)? };
        let branch = if frames < Some(5) { None } else { chain.pop(&mut copy)? };
        let parent_branch = if frames < Some(6) { None } else { chain.pop(&mut copy)? };
        let rebuilt = if frames < Some(7) { 0 } else { chain.pop(&mut copy)? };
        let stake = if frames < Some(8) { Stake::default() } else { chain.pop(&mut copy)? };
        let (fence_members, whole_fence, provisional) =
            if frames < Some(9) { (0, fence, None) } else { chain.pop(&mut copy)? };
        let tenure = Tenure {
            run,
            fence,
            fence_members,
            whole_fence,
            added_to,
            branch,
            parent_branch,
            rebuilt,
            stake,
            provisional,
        };
        Some(Self {
            writes,
            write_count: WriteCount::default(),
            unread: None,
            promised,
            record,
            caught_up,
            origin,
            lineage,
            reported,
            tenure,
        })
    }

    pub fn is_copy(&self) -> bool {
        self.origin == Origin::Copied
    }

    /// Promises an epoch, unless one as new has been.
    pub fn promise(&mut self, epoch: Epoch) -> bool {
        let is_newer = epoch.counter > self.promised.counter || Mutation::SkipEpochCheck.is_active();
        if is_newer {
            self.promised = epoch;
        }
        is_newer
    }

    /// Takes a record, if it is of the promised epoch.
    pub fn accept(&mut self, record: Record) -> bool {
        let is_current = record.epoch == self.promised || Mutation::SkipEpochCheck.is_active();
        if is_current {
            self.record = Some(record);
        }
        is_current
    }

    /// Makes this the folder's ledger, durably.
    pub fn write(&mut self, folder: &Folder) -> io::Result<()> {
        let is_first = self.writes == 0;
        // Opened by name each time, so that one which was deleted under the agent is noticed. A copy's file may have a bad
        // sector, or be a hard link to a backup.
        let in_place = match (!is_first && !self.is_copy()).then(|| folder.open(LEDGER, true)).transpose() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.origin = Origin::Unmarked;
                None
            }
            Ok(Some(file)) if file.is_linked() => {
                self.origin = Origin::Unmarked;
                None
            }
            file => file?,
        };
        if is_first && Self::read(folder, &mut Vec::new())?.is_some() {
            return Err(damaged(&folder.path, "it has a ledger that did not show before"));
        }
        if self.origin == Origin::Unmarked {
            self.write_count.clear(folder)?;
            self.origin = Origin::mark(folder)?;
            if !is_first {
                folder.sync()?;
            }
        }
        self.writes += 1;
        let slot = self.slot(folder);
        let file = match in_place {
            None => folder.replace(LEDGER, |file| file.write_at(&slot.repeat(2), 0))?,
            Some(file) => {
                file.write_at(&slot, self.writes % 2 * SLOT_BYTES as u64)?;
                file.sync().map(|()| file)?
            }
        };
        // The old slot has done its duty. If it stayed, losing the new one would take the job back a commit unseen.
        file.write_at(&slot, self.spare_slot_offset())?;
        if self.origin == Origin::Copied { Ok(()) } else { self.write_count.advance(self.writes, self.origin, folder) }
    }

    /// Notes that a commit has been reported. No vote rests on that, so it is worth no sync.
    pub fn note_reported(&mut self, commit: Commit, folder: &Folder) -> io::Result<()> {
        self.reported = Some(commit);
        match folder.open(LEDGER, true) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.write(folder),
            file => file?.write_at(&self.slot(folder), self.spare_slot_offset()),
        }
    }

    /// Writes it again if its file has been removed or emptied. After a backup by hard links, the folder gets marks of its own.
    pub fn put_back(&mut self, folder: &Folder) -> io::Result<()> {
        let is_linked = |name: String| folder.open(&name, false).is_ok_and(|file| file.is_linked());
        if !self.is_copy() && [LEDGER.into(), ORIGIN.into()].into_iter().chain(self.write_count.names()).any(is_linked)
        {
            self.origin = Origin::Unmarked;
            return self.write(folder);
        }
        if folder.lacks(LEDGER)? { self.write(folder) } else { Ok(()) }
    }

    fn spare_slot_offset(&self) -> u64 {
        (self.writes + 1) % 2 * SLOT_BYTES as u64
    }

    fn slot(&self, folder: &Folder) -> Vec<u8> {
        let (mut copy, mut chain) = (Vec::with_capacity(COPY_BYTES), Chain::default());
        chain.push(&mut copy, &Label::new(folder.identity, self.promised));
        chain.push(&mut copy, &(self.writes, self.record, self.caught_up, FRAMES));
        chain.push(&mut copy, &(self.origin, &self.lineage, self.reported));
        let Tenure {
            run,
            fence,
            fence_members,
            whole_fence,
            added_to,
            branch,
            parent_branch,
            rebuilt,
            stake,
            provisional,
        } = self.tenure;
        chain.push(&mut copy, &(run, fence, added_to));
        chain.push(&mut copy, &branch);
        chain.push(&mut copy, &parent_branch);
        chain.push(&mut copy, &rebuilt);
        chain.push(&mut copy, &stake);
        chain.push(&mut copy, &(fence_members, whole_fence, provisional));
        assert!(copy.len() <= COPY_BYTES, "the longest lineage fits");
        copy.resize(COPY_BYTES, 0);
        copy.repeat(2)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;

    use super::*;
    use crate::NoDisk;
    use crate::bounds::MAX_LINEAGE;

    fn decode(mut copy: &[u8]) -> Option<Ledger> {
        let mut chain = Chain::default();
        let label: Label = chain.pop(&mut copy)?;
        Ledger::decode(label.epoch, chain, copy)
    }

    #[test]
    fn a_copy_of_four_frames_is_read_whole() {
        let (epoch, mut copy, mut chain) = (Epoch { counter: 3, id: 4 }, Vec::new(), Chain::default());
        chain.push(&mut copy, &Label::new([2; 32], epoch));
        chain.push(&mut copy, &(9u64, None::<Record>, true, 4u8));
        chain.push(&mut copy, &(Origin::Unmarked, Lineage::default(), None::<Commit>));
        chain.push(&mut copy, &(Some(epoch), 2u64, 5u16));
        copy.resize(COPY_BYTES, 0);
        assert_eq!(
            decode(&copy).unwrap().tenure,
            Tenure { run: Some(epoch), fence: 2, whole_fence: 2, added_to: 5, ..Tenure::default() }
        );
    }

    #[test]
    fn the_fullest_copy_is_read_whole_or_not_at_all_however_it_is_torn_or_spoilt() {
        let epoch = |less| Epoch { counter: u64::MAX - less, id: u64::MAX };
        let commit = |less| Commit { epoch: epoch(less), safe_point: u64::MAX, round: u64::MAX, processes: u32::MAX };
        let lineage =
            (0..MAX_LINEAGE as u64).rev().fold(Lineage::default(), |line, less| line.then(Some(commit(less))));
        let ledger = Ledger {
            writes: u64::MAX,
            write_count: WriteCount::default(),
            unread: None,
            promised: epoch(0),
            record: Some(Record { epoch: epoch(0), commit: Some(commit(0)), machines: 1000, fingerprint: [1; 32] }),
            caught_up: true,
            origin: Origin::Marked(std::time::Duration::MAX),
            lineage,
            reported: Some(commit(0)),
            tenure: Tenure {
                run: Some(epoch(1)),
                fence: u64::MAX,
                fence_members: u16::MAX,
                whole_fence: u64::MAX,
                provisional: Some(commit(0)),
                added_to: 1000,
                branch: Some(epoch(2)),
                parent_branch: Some(epoch(3)),
                rebuilt: u64::MAX,
                stake: Stake {
                    processes: u32::MAX,
                    work_time: std::time::Duration::MAX,
                    need_bytes: u64::MAX,
                    trial_bytes: u64::MAX,
                    ..Stake::default()
                },
            },
        };
        let whole = &ledger.slot(&Folder::new(Arc::new(NoDisk), Path::new(""), 0, [2; 32]))[..COPY_BYTES];
        assert_eq!(decode(whole).as_ref(), Some(&ledger));
        let mut rng = fastrand::Rng::with_seed(1);
        for place in 0..COPY_BYTES {
            let (mut torn, mut spoilt) = (whole.to_vec(), whole.to_vec());
            torn[place..].fill(0);
            spoilt[place] ^= rng.u8(1..);
            assert!([torn, spoilt].iter().filter_map(|copy| decode(copy)).all(|read| read == ledger), "at {place}");
        }
    }
}
