//! Data files, and streams as lists of the pieces of them.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hashferry_control::{Caching, Cut, Edit, Piece, Places};
use rustix::fs::Advice;
use serde::{Deserialize, Serialize};

use super::disk::{Folder, NamedFile};
use super::format::{Chain, Label};
use super::holes::total_bytes;
use super::names::{self, ByName};
use super::record::Epoch;

/// Names a data file within its folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DataFileId {
    /// The counter of the epoch that wrote it. A folder that was put back may meet a counter again.
    pub epoch: u64,
    pub number: u64,
}

impl DataFileId {
    pub fn name(self) -> String {
        format!("data-{}-{}", self.epoch, self.number)
    }

    pub fn from_name(name: &str) -> Option<Self> {
        let (epoch, number) = name.strip_prefix("data-")?.split_once('-')?;
        Some(Self { epoch: epoch.parse().ok()?, number: number.parse().ok()? }).filter(|id| id.name() == name)
    }
}

/// A file of blocks from many ranks. Bytes once written never change. It is deleted when no extent refers to it.
pub struct DataFile {
    pub id: DataFileId,
    pub(super) file: NamedFile,
    end: AtomicU64,
    unsynced: AtomicBool,
    has_been_synced: AtomicBool,
    pub(super) caching: Caching,
    /// The ranges that ranks fill by themselves.
    plots: Mutex<Vec<Range<u64>>>,
    /// Those whose bytes were moved elsewhere. A rank may still read them by their old [`places`].
    vacated: Mutex<Vec<Range<u64>>>,
    /// Those that this process has freed.
    holes: Mutex<Vec<Range<u64>>>,
}

impl DataFile {
    fn new(id: DataFileId, file: NamedFile, end: u64, is_unsynced: bool, caching: Caching) -> Self {
        let (has_been_synced, plots, vacated, holes) = Default::default();
        let (end, unsynced) = (end.into(), is_unsynced.into());
        Self { id, file, end, unsynced, has_been_synced, caching, plots, vacated, holes }
    }

    /// # Errors
    /// `AlreadyExists` if the number is taken.
    pub fn create(folder: &Folder, epoch: Epoch, number: u64, caching: Caching) -> io::Result<Self> {
        let id = DataFileId { epoch: epoch.counter, number };
        let mut label = Vec::new();
        Chain::default().push(&mut label, &Label::new(folder.identity, epoch));
        let data_file = Self::new(id, folder.create_new(&id.name())?, 0, false, caching);
        data_file.write_at(&label, data_file.reserve(label.len() as u32, 1))?;
        Ok(data_file)
    }

    /// Whoever wrote the file, such as `cp`, may never have synced it.
    pub fn open(folder: &Folder, id: DataFileId) -> io::Result<Self> {
        let file = folder.open(&id.name(), false)?;
        file.bytes().map(|bytes| Self::new(id, file, bytes, true, Caching::WriteThrough))
    }

    /// Stands for one that could not be opened.
    pub(super) fn lost(folder: &Folder, id: DataFileId) -> Self {
        Self::new(id, folder.lost_file(&id.name()), 0, false, Caching::WriteThrough)
    }

    /// No vote rests on a file that is lost, so its errors need end nothing.
    fn unless_lost(&self, result: io::Result<()>) -> io::Result<()> {
        result.or_else(|error| if self.file.is_lost_by(&error) { Ok(()) } else { Err(error) })
    }

    pub fn bytes(&self) -> u64 {
        self.end.load(SeqCst)
    }

    /// Its bytes, less the holes.
    pub(super) fn occupied_bytes(&self) -> u64 {
        self.bytes() - total_bytes(&self.holes())
    }

    pub(super) fn plots(&self) -> MutexGuard<'_, Vec<Range<u64>>> {
        self.plots.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn vacated(&self) -> MutexGuard<'_, Vec<Range<u64>>> {
        self.vacated.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn holes(&self) -> MutexGuard<'_, Vec<Range<u64>>> {
        self.holes.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `None` while it may never reach the disk, since making a hole first writes out what lay there.
    pub(super) fn least_hole_bytes(&self) -> Option<u64> {
        let is_on_disk = self.caching != Caching::WriteBack || self.has_been_synced.load(SeqCst);
        (is_on_disk && !self.file.is_lost()).then(|| self.file.least_hole_bytes())?
    }

    /// Sets aside room for a block, and returns its offset.
    pub fn reserve(&self, bytes: u32, alignment: u64) -> u64 {
        let offset = |end: u64| end.next_multiple_of(alignment);
        let (Ok(end) | Err(end)) = self.end.fetch_update(SeqCst, SeqCst, |end| Some(offset(end) + u64::from(bytes)));
        offset(end)
    }

    /// Call before anybody writes up to `end`, or the write could hide that the file was cut short.
    pub(super) fn guard(&self, end: u64) -> io::Result<()> {
        self.unless_lost(self.file.guard(end))
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.guard(offset + bytes.len() as u64)?;
        self.unless_lost(self.file.write_at(bytes, offset)).map(|()| self.note_write())
    }

    pub fn note_write(&self) {
        self.unsynced.fetch_or(self.caching != Caching::WriteBack, SeqCst);
    }

    /// A cut has taken in some of its deposits.
    pub fn note_cut(&self) {
        self.unsynced.fetch_or(self.caching == Caching::WriteBack, SeqCst);
    }

    pub fn needs_sync(&self) -> bool {
        self.unsynced.load(SeqCst)
    }

    /// Makes durable every write that has returned, if a cut may need one.
    pub fn sync(&self) -> io::Result<()> {
        if self.unsynced.swap(false, SeqCst) {
            self.unless_lost(self.file.sync())?;
            self.has_been_synced.store(true, SeqCst);
            if self.caching == Caching::Avoided {
                self.file.advise(0..self.bytes(), Advice::DontNeed);
            }
        }
        Ok(())
    }
}

/// A checksummed block of a data file, and the part of it that a stream still uses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Block {
    pub offset: u64,
    pub bytes: u32,
    pub checksum: u32,
    pub used: Range<u32>,
}

/// A piece of a stream.
#[derive(Clone)]
pub struct Extent {
    pub data_file: Arc<DataFile>,
    pub block: Block,
}

impl Extent {
    pub fn bytes(&self) -> u64 {
        self.block.used.len() as u64
    }

    /// Names its block within the folder.
    pub(super) fn place(&self) -> (DataFileId, u64) {
        (self.data_file.id, self.block.offset)
    }

    pub(super) fn is_lost(&self) -> bool {
        self.data_file.file.is_lost()
    }

    /// Takes it out of the page cache.
    pub fn uncache(&self) {
        let Block { offset, bytes, .. } = self.block;
        self.data_file.file.advise(offset..offset + u64::from(bytes), Advice::DontNeed);
    }

    /// Reads its whole block, and leaves it in the page cache only if its rank has the room.
    pub(super) fn read_in_passing(&self, buffer: &mut Vec<u8>) -> io::Result<()> {
        self.read(buffer)?;
        if self.data_file.caching == Caching::Avoided {
            self.uncache();
        }
        Ok(())
    }

    /// The extent's bytes, once the checksum of its whole block is verified.
    pub fn read<'a>(&self, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let Block { offset, bytes, ref used, .. } = self.block;
        buffer.resize(bytes as usize, 0);
        self.data_file.file.read_at(buffer, offset)?;
        self.verify(crc32fast::hash(buffer))?;
        Ok(&buffer[used.start as usize..used.end as usize])
    }

    /// Writes the extent's bytes in pieces of the buffer's size. The last go only once the checksum of its whole block is
    /// verified, so a reader must use none until it has all.
    pub(super) fn copy_to(&self, to: &mut impl Write, buffer: &mut [u8]) -> io::Result<()> {
        let Block { offset, bytes, ref used, .. } = self.block;
        let (mut checksum, mut last) = (crc32fast::Hasher::new(), Vec::new());
        for start in (0..bytes).step_by(buffer.len()) {
            let end = bytes.min(start + buffer.len() as u32);
            let piece = &mut buffer[..(end - start) as usize];
            self.data_file.file.read_at(piece, offset + u64::from(start))?;
            checksum.update(piece);
            let [from, until] = [used.start, used.end].map(|place| (place.clamp(start, end) - start) as usize);
            if end == bytes {
                self.verify(checksum.clone().finalize())?;
            } else if used.end <= end {
                last.extend_from_slice(&piece[from..until]);
                continue;
            }
            to.write_all(&piece[from..until])?;
        }
        to.write_all(&last)
    }

    fn verify(&self, checksum: u32) -> io::Result<()> {
        let offset = self.block.offset;
        match checksum == self.block.checksum {
            true => Ok(()),
            false => Err(self.data_file.file.damage(format_args!("the block at byte {offset} fails its checksum"))),
        }
    }
}

/// One rank's state. No stream is empty. Copies share no extents, since [holes](crate::holes) count the references to a file.
pub type Streams = ByName<Box<[Extent]>>;

pub fn length(extents: &[Extent]) -> u64 {
    extents.iter().map(Extent::bytes).sum()
}

pub fn read_all(extents: &[Extent]) -> io::Result<Vec<u8>> {
    let (mut bytes, mut buffer) = (Vec::new(), Vec::new());
    for extent in extents {
        bytes.extend(extent.read(&mut buffer)?);
    }
    Ok(bytes)
}

pub fn lengths(streams: &Streams) -> ByName<u64> {
    streams.iter().map(|(name, extents)| (name.clone(), length(extents))).collect()
}

/// For a rank that reads some extents itself. There are none on a network disk.
pub fn places(extents: &[Extent]) -> Places {
    let (mut places, mut numbers) = (Places::default(), BTreeMap::new());
    for Extent { data_file, block } in extents {
        if !numbers.contains_key(&data_file.id) && data_file.file.share().is_none() {
            return Places::default();
        }
        let file = *numbers.entry(data_file.id).or_insert_with(|| {
            let path = std::path::absolute(&data_file.file.path).unwrap_or_default();
            places.paths.push(path.into_os_string().into_encoded_bytes());
            places.paths.len() as u32 - 1
        });
        let (offset, bytes) = (block.offset + u64::from(block.used.start), block.used.len() as u32);
        // Longer pieces take fewer calls, and the kernel drops only those pages that lie wholly within one.
        let is_just_before = |last: &&mut Piece| {
            (last.file, last.offset + u64::from(last.bytes)) == (file, offset)
                && last.bytes.checked_add(bytes).is_some()
        };
        match places.pieces.last_mut().filter(is_just_before) {
            Some(last) => last.bytes += bytes,
            None => places.pieces.push(Piece { file, offset, bytes }),
        }
    }
    places
}

/// The extents that hold a range of a stream.
pub fn slice(extents: &[Extent], range: Range<u64>) -> Vec<Extent> {
    let mut end = 0;
    let mut pieces = Vec::new();
    for extent in extents {
        let start = end;
        if start >= range.end {
            break;
        }
        end += extent.bytes();
        let (from, to) = (range.start.max(start), range.end.min(end));
        if from < to {
            let mut piece = extent.clone();
            let first = extent.block.used.start;
            piece.block.used = first + (from - start) as u32..first + (to - start) as u32;
            pieces.push(piece);
        }
    }
    pieces
}

/// Applies a cut, whose appended bytes lie in `appended`, each edit's in extents of its own.
pub fn apply(streams: &mut Streams, cut: Cut, appended: Vec<Extent>) {
    let (mut appended, count) = (appended.into_iter(), streams.len());
    for edits in cut.edits.chunk_by(|a, b| a.stream == b.stream) {
        let (stream, mut extents) = (edits[0].stream.as_str(), Vec::new());
        let old = streams.get(stream).map_or(&[][..], |old| old);
        let mut starts = vec![0];
        old.iter().for_each(|extent| starts.push(starts[starts.len() - 1] + extent.bytes()));
        for Edit { keep, append_bytes, .. } in edits {
            let first = starts.partition_point(|&start| start <= keep.start) - 1;
            let end = starts.partition_point(|&start| start < keep.end).clamp(first, old.len());
            extents.extend(slice(&old[first..end], keep.start - starts[first]..keep.end - starts[first]));
            let mut missing_bytes = *append_bytes;
            while missing_bytes > 0
                && let Some(extent) = appended.next()
            {
                missing_bytes = missing_bytes.saturating_sub(extent.bytes());
                extents.push(extent);
            }
        }
        names::set(streams, stream, (!extents.is_empty()).then(|| extents.into()));
    }
    if streams.len() != count {
        names::pack(streams, cut.edits.len());
    }
}
