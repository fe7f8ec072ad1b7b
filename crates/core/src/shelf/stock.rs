//! Where a shelf's volumes lie, and how they move between memory and the disk.

use std::fs::File;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use hashferry_control::Caching;
use rustix::param::page_size;

use super::file::{ShelfFile, read_ahead, window_bytes};
use super::stream::Stream;
use super::window::SharedWindow;
use super::{Disk, Shelving};
use crate::bounds::DIRECT_WINDOW_BYTES;
use crate::memory::{Borrower, Claim};
use crate::{Budget, Buffer, Error, Result};

/// What a stream gets in place of bytes that were forgotten before it had them.
pub static FILLING: [u8; 4096] = [0; 4096];

/// Whole strings that move together.
struct Volume {
    /// Among the bytes of all strings.
    bytes: Range<u64>,
    memory: Option<Arc<Buffer<u8>>>,
    /// It was restored and has its room in memory, but no reader has come to it yet.
    is_unread: bool,
    /// Of those in memory, until the disk has them.
    checksum: u32,
    /// Each has its place in the file, at the start of a page, whether it is ever written or not.
    file_offset: u64,
    is_in_file: bool,
}

impl Volume {
    fn new(bytes: Range<u64>, file_offset: u64) -> Self {
        Self { bytes, memory: None, is_unread: false, checksum: 0, file_offset, is_in_file: false }
    }

    fn len(&self) -> usize {
        (self.bytes.end - self.bytes.start) as usize
    }

    fn has_room(&self) -> bool {
        self.memory.is_some() || self.is_unread
    }

    /// Its bytes, if they are in memory and as they were.
    fn sound_bytes(&self) -> Option<&[u8]> {
        self.memory.as_ref().map(|memory| &memory[..self.len()]).filter(|bytes| crc32fast::hash(bytes) == self.checksum)
    }

    /// What it takes in memory, or in the file.
    fn paged_bytes(&self) -> u64 {
        self.len().next_multiple_of(page_size()) as u64
    }

    fn file_range(&self) -> Range<u64> {
        self.file_offset..self.file_offset + self.paged_bytes()
    }
}

/// Volumes with higher figures leave memory first. Those that have left are thus spread evenly, and the disk can fetch
/// one while the rank works through the others.
fn readiness_to_leave(volume: usize) -> u32 {
    (volume as u32).wrapping_mul(0x9E37_79B9)
}

pub struct Stock {
    pub name: &'static str,
    /// If the job commits.
    pub stream: Option<Stream>,
    shelving: Shelving,
    volumes: Vec<Volume>,
    /// So many of them have been forgotten. They keep their numbers, which readers go by.
    forgotten: usize,
    /// Where those end: among the bytes, and in the file.
    forgotten_bytes: (u64, u64),
    /// Memory of an earlier shelf, for the next volumes. It is borrowed like theirs, and is the first to be given back.
    spare: Vec<Buffer<u8>>,
    /// The shelf was closed before it had filled a volume. That one is charged like any buffer, and never leaves.
    is_small: bool,
    pub has_disk: bool,
    has_used_disk: bool,
    unread_volumes: usize,
    /// It stands in for the stream.
    file: Option<ShelfFile>,
    ample_disk_bytes: u64,
    claim: Claim,
    /// That of the volumes' buffers, since the claim stands for them in the rank's.
    own_account: Budget,
}

/// A stock that its shelf, the readers and the budget can all reach.
pub struct SharedStock(Mutex<Stock>);

impl SharedStock {
    pub fn new(
        budget: &Budget,
        name: &'static str,
        disk: Option<Disk>,
        stream: Option<Stream>,
        shelving: Shelving,
    ) -> Arc<Self> {
        Arc::new_cyclic(|me: &Weak<Self>| {
            Self(Mutex::new(Stock {
                name,
                has_disk: disk.is_some(),
                has_used_disk: false,
                unread_volumes: 0,
                shelving,
                volumes: Vec::new(),
                forgotten: 0,
                forgotten_bytes: (0, 0),
                spare: Vec::new(),
                is_small: false,
                ample_disk_bytes: disk.as_ref().map_or(0, |disk| disk.ample_bytes),
                claim: Claim::new(budget, name, disk.is_some().then(|| me.clone() as Weak<dyn Borrower>)),
                file: disk.filter(|_| stream.is_none()).map(|disk| ShelfFile::new(disk.folder, budget)),
                stream,
                own_account: Budget::unlimited(),
            }))
        })
    }

    pub fn lock(&self) -> MutexGuard<'_, Stock> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Adds a volume.
    pub fn add(&self, bytes: &[u8]) -> Result<()> {
        let mut stock = self.lock();
        stock.outgrow_smallness()?;
        stock.add(bytes)
    }
}

impl Borrower for SharedStock {
    fn give_back(&self, bytes: u64) {
        // A stock that is locked is the one that grows, and makes its own room.
        let Ok(mut stock) = self.0.try_lock() else { return };
        let mut given_bytes = 0;
        while given_bytes < bytes
            && let Some(spare) = stock.take_spare()
        {
            given_bytes += spare.charged_bytes();
        }
        while given_bytes < bytes
            && let Some(number) = stock.next_to_leave()
            && stock.evict(number)
        {
            given_bytes += stock.volumes[number].paged_bytes();
        }
    }

    fn idle_bytes(&self) -> u64 {
        self.0.try_lock().map_or(0, |stock| stock.claim.borrowed_bytes())
    }
}

/// How a reader gets a volume.
pub enum Fetched {
    InPlace(Arc<Buffer<u8>>),
    /// In its own buffer, from this byte on.
    Copied(usize),
}

impl Stock {
    pub fn budget(&self) -> &Budget {
        self.claim.budget()
    }

    pub fn ends(&self) -> Vec<u64> {
        self.volumes.iter().filter(|_| !self.is_small).map(|volume| volume.bytes.end).collect()
    }

    /// Of the volumes that may have to be copied.
    pub fn largest_bytes(&self) -> u64 {
        self.volumes.iter().filter(|_| !self.is_small).map(Volume::paged_bytes).max().unwrap_or(0)
    }

    pub fn is_resident(&self) -> bool {
        self.volumes[self.forgotten..].iter().all(Volume::has_room)
    }

    pub fn may_read_disk(&self) -> bool {
        self.has_used_disk || self.unread_volumes > 0
    }

    /// Whether some of it will come from the disk again and again, in reads that are long enough to go past the page cache.
    pub fn suits_window(&self) -> bool {
        self.has_used_disk
            && matches!(self.shelving, Shelving::Lasting | Shelving::Revisited)
            && window_bytes(self.budget()) >= DIRECT_WINDOW_BYTES
            && !self.budget().has_room_for_shelves()
            && !self.is_resident()
    }

    /// One that charges the rank nothing.
    pub fn new_buffer(&self) -> Buffer<u8> {
        Buffer::new(&self.own_account)
    }

    /// Keeps the memory of another stock's volumes, if that was borrowed.
    pub fn inherit(&mut self, old: &mut Self) {
        let lends = self.has_disk && !old.is_small;
        while let Some(volume) = old.volumes.pop_if(|_| lends) {
            let paged_bytes = volume.paged_bytes();
            let Some(memory) = volume.memory.and_then(Arc::into_inner) else { continue };
            old.claim.add_resident(-(paged_bytes as i64));
            self.claim.add_resident(memory.charged_bytes() as i64);
            self.spare.push(memory);
        }
    }

    fn take_spare(&mut self) -> Option<Buffer<u8>> {
        self.spare.pop().inspect(|spare| self.claim.add_resident(-(spare.charged_bytes() as i64)))
    }

    /// Takes the buffer of a shelf that is too small to be worth a file.
    pub fn keep_only(&mut self, tail: &mut Buffer<u8>, tail_start: &mut u64) {
        let mut bytes = std::mem::replace(tail, Buffer::named(self.claim.budget(), self.name));
        bytes.shrink_to_fit();
        (*tail_start, self.is_small) = (bytes.len() as u64, true);
        let (checksum, memory) = (crc32fast::hash(&bytes), Some(Arc::new(bytes)));
        self.volumes.push(Volume { memory, checksum, ..Volume::new(0..*tail_start, 0) });
    }

    fn outgrow_smallness(&mut self) -> Result<()> {
        let is_small = std::mem::take(&mut self.is_small);
        let Some(only) = self.volumes.pop_if(|_| is_small) else { return Ok(()) };
        only.memory.iter().try_for_each(|bytes| self.add(&bytes[..only.len()]))
    }

    /// Adds a volume that the stream has. If it belongs in memory it gets its room now, and its bytes when they are needed.
    pub fn add_unread(&mut self, len: u64) -> Result<()> {
        let is_for_disk = self.has_disk && (self.shelving == Shelving::Disk || !self.budget().can_lend(len));
        let number = self.push(len)?;
        (self.volumes[number].is_in_file, self.volumes[number].is_unread) = (true, !is_for_disk);
        if is_for_disk {
            self.has_used_disk = true;
        } else {
            self.unread_volumes += 1;
            self.claim.add_resident(self.volumes[number].paged_bytes() as i64);
        }
        Ok(())
    }

    /// Reads a volume into the room that it has.
    fn load(&mut self, number: usize) -> Result<()> {
        let mut memory = Buffer::zeroed(&self.own_account, self.volumes[number].len())?;
        memory.populate();
        self.read_stream(self.volumes[number].bytes.start, &mut memory)?;
        (self.volumes[number].memory, self.volumes[number].is_unread) = (Some(Arc::new(memory)), false);
        self.unread_volumes -= 1;
        Ok(())
    }

    pub fn load_unread(&mut self) -> Result<()> {
        (0..self.volumes.len())
            .try_for_each(|number| if self.volumes[number].is_unread { self.load(number) } else { Ok(()) })
    }

    pub fn read_stream(&mut self, from: u64, into: &mut [u8]) -> Result<()> {
        let (caching, stream) = (self.caching(), self.stream.as_mut().filter(|_| !into.is_empty()));
        stream.map_or(Ok(()), |stream| stream.read(from, into, caching))
    }

    /// That of the last volume: among the bytes, and in the file.
    fn end(&self) -> (u64, u64) {
        self.volumes.last().map_or(self.forgotten_bytes, |last| (last.bytes.end, last.file_range().end))
    }

    /// What the volumes would take in memory.
    pub fn paged_bytes(&self) -> u64 {
        self.end().1 - self.forgotten_bytes.1
    }

    /// The bytes that it no longer has.
    pub fn forgotten_bytes(&self) -> u64 {
        self.forgotten_bytes.0
    }

    /// Frees the memory of the volumes that end by this byte.
    pub fn forget_before(&mut self, end: u64) {
        while let Some(volume) = self.volumes.get_mut(self.forgotten).filter(|volume| volume.bytes.end <= end) {
            self.claim.add_resident(volume.memory.take().map_or(0, |_| -(volume.paged_bytes() as i64)));
            (self.forgotten, self.forgotten_bytes) = (self.forgotten + 1, (volume.bytes.end, volume.file_range().end));
        }
        self.claim.resize(self.paged_bytes()).expect("less always succeeds");
    }

    /// Has an empty stock begin after so many bytes, which are forgotten.
    pub fn start_after(&mut self, bytes: u64) {
        self.forgotten_bytes.0 = bytes;
    }

    /// Empties the stream, if every volume is in memory.
    pub fn leave_disk(&mut self) {
        if self.is_in_memory()
            && let Some(stream) = &mut self.stream
        {
            stream.truncate(0);
            self.volumes.iter_mut().for_each(|volume| volume.is_in_file = false);
        }
    }

    /// Adds a volume with no copy, for a stock that has no disk.
    pub fn add_in_place(&mut self, bytes: &mut Buffer<u8>) -> Result<()> {
        let memory = bytes.move_to(&self.own_account);
        let number = self.push(memory.len() as u64)?;
        (self.volumes[number].checksum, self.volumes[number].memory) = (crc32fast::hash(&memory), Some(memory.into()));
        Ok(())
    }

    /// Adds a volume that lies nowhere yet, and returns its number.
    fn push(&mut self, len: u64) -> Result<usize> {
        let (start, file_offset) = self.end();
        let volume = Volume::new(start..start + len, file_offset);
        self.claim.resize(volume.file_range().end - self.forgotten_bytes.1)?;
        self.volumes.push(volume);
        Ok(self.volumes.len() - 1)
    }

    fn add(&mut self, bytes: &[u8]) -> Result<()> {
        let number = self.push(bytes.len() as u64)?;
        let (paged_bytes, spare) = (self.volumes[number].paged_bytes(), self.take_spare());
        let is_for_disk = (self.shelving == Shelving::Disk || self.expects_cut()) && self.catch_up(number)?;
        if is_for_disk {
            self.deposit(number, bytes)?;
        }
        let prefers_memory = self.shelving != Shelving::Disk || !is_for_disk;
        if prefers_memory
            && !self.budget().can_lend(paged_bytes)
            && let Some(other) = self.next_to_leave()
            && readiness_to_leave(other) > readiness_to_leave(number)
        {
            self.evict(other);
        }
        let stays = (prefers_memory && self.budget().can_lend(paged_bytes)) || !self.write(number, bytes);
        if stays { self.keep(number, bytes, spare) } else { Ok(()) }
    }

    /// Deposits the volumes before this one, for as long as the disk has room and time to spare. Returns whether it has
    /// those for this one too.
    fn catch_up(&mut self, number: usize) -> Result<bool> {
        if !self.has_disk || self.budget().shelved_bytes() > self.ample_disk_bytes {
            return Ok(false);
        }
        while let Some(stream) = &self.stream {
            let next = self.volumes_of(stream.bytes..stream.bytes).start;
            if stream.is_slow() || next >= number {
                return Ok(next >= number && !stream.is_slow());
            }
            let memory = self.volumes[next].memory.clone().expect("only a volume that the disk has leaves memory");
            self.deposit(next, &memory[..self.volumes[next].len()])?;
            if self.shelving == Shelving::Disk {
                self.evict(next);
            }
        }
        Ok(true)
    }

    /// Puts a copy of a volume's bytes in memory.
    fn keep(&mut self, number: usize, bytes: &[u8], spare: Option<Buffer<u8>>) -> Result<()> {
        let mut memory = spare.unwrap_or_else(|| self.new_buffer());
        let is_fresh = memory.is_empty();
        memory.set_len(bytes.len())?;
        if is_fresh {
            memory.populate()
        } else {
            memory.shrink_to_fit()
        }
        memory.copy_from_slice(bytes);
        self.claim.add_resident(self.volumes[number].paged_bytes() as i64);
        self.volumes[number].memory = Some(Arc::new(memory));
        self.volumes[number].checksum = crc32fast::hash(bytes);
        Ok(())
    }

    /// Whether one is likely to need the bytes that are added now.
    fn expects_cut(&self) -> bool {
        self.stream.as_ref().is_some_and(|stream| match self.shelving {
            Shelving::Disk => stream.has_seen_cut(),
            Shelving::MemoryIfRoom | Shelving::Revisited => false,
            Shelving::Lasting => stream.has_seen_cut() || stream.folder_is_kept(),
        })
    }

    fn caching(&self) -> Caching {
        match (self.budget().has_room_for_shelves(), self.expects_cut()) {
            (false, _) => Caching::Avoided,
            (true, true) => Caching::WriteThrough,
            (true, false) => Caching::WriteBack,
        }
    }

    /// A stream has no gaps, so the volumes before this one go first. They stay in memory, and no cut need write them.
    fn deposit(&mut self, number: usize, bytes: &[u8]) -> Result<()> {
        let first = self.stream.as_ref().map_or(number, |stream| self.volumes_of(stream.bytes..stream.bytes).start);
        let (first, caching) = (first.max(self.forgotten), self.caching());
        let Some(stream) = &mut self.stream else { return Ok(()) };
        while stream.bytes < self.forgotten_bytes.0 {
            stream.extend_to(self.forgotten_bytes.0.min(stream.bytes + FILLING.len() as u64), &FILLING, caching)?;
        }
        for earlier in &self.volumes[first.min(number)..number] {
            // Damage that reached a commit would end every later attempt.
            let sound = earlier.sound_bytes().ok_or_else(|| stream.fail(damage_in_memory(self.name)))?;
            stream.extend_to(earlier.bytes.end, sound, caching)?;
        }
        let volume = &self.volumes[number];
        if first <= number && volume.memory.is_some() && volume.sound_bytes().is_none() {
            return Err(stream.fail(damage_in_memory(self.name)));
        }
        stream.extend_to(volume.bytes.end, bytes, caching)
    }

    /// Returns whether the disk has the volume now.
    fn write(&mut self, number: usize, bytes: &[u8]) -> bool {
        let is_deposited = self.has_disk && self.stream.is_some() && self.deposit(number, bytes).is_ok();
        let volume = &mut self.volumes[number];
        volume.is_in_file |= is_deposited;
        if let Some(file) = self.file.as_mut().filter(|file| !volume.is_in_file && !file.has_failed()) {
            match file.write(volume.file_offset, bytes) {
                Ok(()) => volume.is_in_file = true,
                Err(error) => {
                    let (name, folder) = (self.name, file.folder().display());
                    self.claim.budget().note_disk_fault(format!("cannot write {name} to a file in {folder}: {error}"));
                }
            }
        }
        self.has_used_disk |= volume.is_in_file;
        volume.is_in_file
    }

    fn next_to_leave(&self) -> Option<usize> {
        let takes_more = !self.file.as_ref().is_some_and(ShelfFile::has_failed);
        let can_leave = |volume: &Volume| self.has_disk && volume.has_room() && (takes_more || volume.is_in_file);
        let numbers = (0..self.volumes.len()).filter(|&number| !self.is_small && can_leave(&self.volumes[number]));
        numbers.max_by_key(|&number| readiness_to_leave(number))
    }

    /// Returns whether the volume has left memory. If a reader has it in place, the reader's own charge covers it.
    fn evict(&mut self, number: usize) -> bool {
        let (memory, len) = (self.volumes[number].memory.clone(), self.volumes[number].len());
        let was_unread = std::mem::take(&mut self.volumes[number].is_unread);
        self.unread_volumes -= usize::from(was_unread);
        self.has_used_disk |= was_unread;
        let is_written = was_unread || memory.is_some_and(|memory| self.write(number, &memory[..len]));
        if is_written {
            self.volumes[number].memory = None;
            self.claim.add_resident(-(self.volumes[number].paged_bytes() as i64));
        }
        is_written
    }

    /// Keeps so many of the shelf's first bytes.
    pub fn truncate(&mut self, bytes: u64) {
        self.stream.iter_mut().for_each(|stream| stream.truncate(bytes));
        if self.volumes.last().is_none_or(|last| last.bytes.end <= bytes) {
            return;
        }
        while let Some(mut last) = self.volumes.pop_if(|last| last.bytes.end > bytes) {
            let old_bytes = last.paged_bytes();
            if let Some(len) = bytes.checked_sub(last.bytes.start).filter(|len| *len > 0) {
                last.checksum = last.sound_bytes().map_or(last.checksum, |all| crc32fast::hash(&all[..len as usize]));
            }
            last.bytes.end = bytes.max(last.bytes.start);
            let (len, freed_bytes) = (last.len(), old_bytes - last.paged_bytes());
            if last.has_room() && !self.is_small {
                self.claim.add_resident(-(freed_bytes as i64));
            }
            if len > 0 {
                if let Some(memory) = last.memory.as_mut().and_then(Arc::get_mut) {
                    memory.truncate(len);
                    memory.shrink_to_fit();
                }
                self.volumes.push(last);
            } else {
                self.unread_volumes -= usize::from(last.is_unread);
            }
        }
        let end = if self.is_small { 0 } else { self.end().1 };
        self.claim.resize(end - self.forgotten_bytes.1).expect("less always succeeds");
        self.file.iter_mut().for_each(|file| file.truncate(end));
    }

    /// The volumes that have any of these bytes.
    pub fn volumes_of(&self, bytes: Range<u64>) -> Range<usize> {
        let first = self.volumes.partition_point(|volume| volume.bytes.end <= bytes.start);
        first..if bytes.is_empty() { first } else { self.volumes.partition_point(|one| one.bytes.start < bytes.end) }
    }

    /// Has the disk start on a volume. Returns how many bytes that takes from it.
    pub fn read_ahead(&mut self, number: usize) -> u64 {
        if !self.has_left(number) {
            return 0;
        }
        self.each_piece(number, &mut read_ahead);
        self.volumes[number].paged_bytes()
    }

    /// Whether only the disk has a volume.
    pub fn has_left(&self, number: usize) -> bool {
        number >= self.forgotten && self.volumes.get(number).is_some_and(|volume| volume.memory.is_none())
    }

    /// Shows where the disk has a volume.
    pub fn each_piece(&mut self, number: usize, visit: &mut dyn FnMut(&File, Range<u64>)) {
        let volume = &self.volumes[number];
        self.stream.iter_mut().for_each(|stream| stream.each_piece(volume.bytes.clone(), visit));
        if let Some(file) = self.file.as_ref().and_then(ShelfFile::file) {
            visit(file, volume.file_offset..volume.file_offset + volume.len() as u64);
        }
    }

    /// The volume with this byte, and which bytes it has.
    pub fn fetch(
        &mut self,
        at: u64,
        room: &mut Buffer<u8>,
        window: Option<&SharedWindow>,
    ) -> Result<(Fetched, Range<u64>)> {
        let number = self.volumes_of(at..at).start;
        if self.volumes.get(number).ok_or_else(|| self.damage_at(at))?.is_unread {
            if window.is_some_and(|window| window.lock().is_open()) {
                // It comes through the window like any other, and is kept then.
                self.evict(number);
            } else {
                self.load(number)?;
            }
        }
        let volume = &self.volumes[number];
        let (bytes, paged_bytes, is_resident) = (volume.bytes.clone(), volume.paged_bytes(), volume.memory.is_some());
        // A reader has paid for one volume. So once its buffer has pages, it must not hold a volume that may be evicted.
        if let Some(memory) = volume.memory.as_ref().filter(|_| !self.has_used_disk || self.is_small) {
            return Ok((Fetched::InPlace(memory.clone()), bytes));
        }
        let len = volume.len();
        let start = window.and_then(|window| window.lock().take(number, len, room));
        let copy = match start {
            Some(start) => &room[start..start + len],
            None => self.copy_some(bytes.start, room)?,
        };
        if !is_resident && self.shelving != Shelving::Disk && self.budget().can_lend(paged_bytes) {
            self.keep(number, copy, None)?;
        }
        Ok((Fetched::Copied(start.unwrap_or(0)), bytes))
    }

    /// Copies from a byte on, to the end of its volume or of the room.
    pub fn copy_some<'a>(&mut self, at: u64, room: &'a mut [u8]) -> Result<&'a [u8]> {
        let volume = &self.volumes[self.volumes_of(at..at).start];
        let (start, len) = (at - volume.bytes.start, room.len().min((volume.bytes.end - at) as usize));
        let (room, caching) = (&mut room[..len], self.caching());
        match (&volume.memory, &mut self.stream, &mut self.file) {
            (Some(memory), ..) => room.copy_from_slice(&memory[start as usize..][..len]),
            (None, Some(stream), _) => stream.read(at, room, caching)?,
            (None, None, Some(file)) => file.read(volume.file_offset + start, room).map_err(|error| {
                Error::Damaged(format!("cannot read {} from a file in {}: {error}", self.name, file.folder().display()))
            })?,
            (None, None, None) => unreachable!("only a volume that the disk has leaves memory"),
        }
        Ok(room)
    }

    pub fn is_in_memory(&self) -> bool {
        self.volumes[self.forgotten..].iter().all(|volume| volume.memory.is_some())
    }

    /// The error for a string that starts here, and fails its checksum.
    pub fn damage_at(&self, at: u64) -> Error {
        let on_disk = self.volumes.get(self.volumes_of(at..at).start).filter(|volume| volume.is_in_file);
        match (on_disk, &self.stream, &self.file) {
            // Whether the store's copy is damaged is for the agent to find.
            (Some(volume), Some(stream), _) => {
                let misread = || Error::Damaged(format!("a read from the disk gave damaged bytes of {}", self.name));
                let outcome = stream.read_verified(volume.bytes.start, &mut vec![0; volume.len()]);
                outcome.err().or_else(|| volume.memory.is_none().then(misread))
            }
            (Some(_), None, Some(file)) => Some(Error::Damaged(format!(
                "a file in {} gave back damaged bytes of {}",
                file.folder().display(),
                self.name
            ))),
            _ => None,
        }
        .unwrap_or_else(|| damage_in_memory(self.name))
    }
}

fn damage_in_memory(name: &str) -> Error {
    Error::Damaged(format!("some bytes of {name} were damaged in memory"))
}
