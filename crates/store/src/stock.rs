//! Blocks that a machine copies from a running job, ahead of the attempt in which it will need them.
//!
//! The *stock* is only a cache. No index names its files, no vote rests on it, and it ends with the process. The next attempt
//! fetches its ranks as ever, and each source leaves out the blocks that are here already.
//!
//! A block is never overwritten, so it is known by where it lies on its source. It is copied whole, and keeps its checksum.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};

use hashferry_control::wire;
use serde::{Deserialize, Serialize};

use crate::bounds::{BLOCK_BYTES, EARLY_FLUSH_BYTES, LEAST_STOCK_FILE_BYTES, STOCK_FILE_PARTS};
use crate::data_file::{Block, DataFile, DataFileId, Extent};
use crate::disk::{Folder, NamedFile};
use crate::error::at;
use crate::format::{Chain, Label};
use crate::live::Store;
use crate::mutation::Mutation;
use crate::record::Epoch;

/// Names a block within one life of its machine's agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockName {
    data_file: DataFileId,
    offset: u64,
    bytes: u32,
    checksum: u32,
}

impl BlockName {
    pub(crate) fn of(extent: &Extent) -> Self {
        let Block { offset, bytes, checksum, .. } = extent.block;
        Self { data_file: extent.data_file.id, offset, bytes, checksum }
    }

    fn whole_at(self, offset: u64) -> Block {
        Block { offset, bytes: self.bytes, checksum: self.checksum, used: 0..self.bytes }
    }
}

/// Asks a machine for some ranks, and says which of its blocks need not be sent.
#[derive(Serialize, Deserialize)]
pub struct Request {
    pub ranks: Vec<u32>,
    /// That of the agent which they came from. Another may have other bytes in their places.
    life: u64,
    held: BTreeSet<BlockName>,
}

impl Request {
    pub(crate) fn new<T>(ranks: Vec<u32>, held: Option<&Held<T>>) -> Self {
        let life = held.map_or(0, |held| held.life);
        Self { ranks, life, held: held.iter().flat_map(|held| held.blocks.keys().copied()).collect() }
    }

    /// The name of the block that the asker holds in place of this one, if it does.
    pub(crate) fn held_for(&self, life: u64, name: BlockName) -> Option<BlockName> {
        let held = match Mutation::TrustStock.is_active() {
            true => self.held.iter().find(|other| other.bytes == name.bytes),
            false => self.held.get(&name),
        };
        held.copied().filter(|_| self.life == life)
    }
}

/// What a running store answers. Each missing block follows, after a byte that says whether it is still there.
#[derive(Serialize, Deserialize)]
struct Offer {
    life: u64,
    /// Those of the held blocks that the ranks no longer use.
    dropped: Vec<BlockName>,
    missing: Vec<BlockName>,
}

/// The blocks that have come from one machine, each with its place here.
pub(crate) struct Held<T> {
    life: u64,
    pub blocks: BTreeMap<BlockName, T>,
}

impl Store {
    /// Sends the blocks that a stock lacks of the ranks' newest state, committed or not. `life` is that of this machine's agent.
    ///
    /// It holds no file while it waits for the other side, so a slow one keeps no garbage alive.
    pub fn offer(&self, life: u64, request: &Request, to: &mut impl Write) -> io::Result<()> {
        let (mut used, mut missing) = (BTreeSet::new(), Vec::new());
        for rank in &request.ranks {
            let state = self.state();
            let Some(part) = state.parts.get(rank) else { continue };
            let (streams, deposits) = (part.after(usize::MAX), part.deposited.values().flat_map(|it| &it.tail));
            let names = streams.values().flatten().chain(deposits).map(BlockName::of);
            missing.extend(names.filter(|name| used.insert(*name) && request.held_for(life, *name).is_none()));
        }
        let offer = Offer { life, dropped: request.held.difference(&used).copied().collect(), missing };
        to.write_all(&wire::encode(&offer))?;
        let mut buffer = Vec::new();
        for name in offer.missing {
            let data_file = self.state().data_files.get(&name.data_file).cloned();
            // Damage is for the reads that depend on it to report.
            let is_there = data_file.is_some_and(|data_file| {
                Extent { data_file, block: name.whole_at(name.offset) }.read_in_passing(&mut buffer).is_ok()
            });
            to.write_all(&[is_there.into()])?;
            to.write_all(if is_there { &buffer } else { &[] })?;
        }
        to.flush()
    }
}

struct StockFile {
    file: NamedFile,
    bytes: u64,
}

/// The number of a file, and an offset in it.
type Place = (u64, u64);

#[derive(Default)]
struct State {
    sources: BTreeMap<u16, Held<Place>>,
    /// The last is being filled.
    files: BTreeMap<u64, StockFile>,
    last_number: u64,
    /// The files that an earlier process has left are gone.
    is_swept: bool,
}

pub struct Stock {
    folder: Folder,
    written_bytes: Arc<AtomicU64>,
    /// The number of the one pass that may change it.
    turn: AtomicU64,
    /// It is held during calls on the disk.
    state: Mutex<State>,
}

fn file_name(number: u64) -> String {
    format!("stock-{number}")
}

pub(crate) fn is_stock_file(name: &str) -> bool {
    name.strip_prefix("stock-").is_some_and(|number| number.parse::<u64>().is_ok())
}

fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

impl Stock {
    pub fn new(folder: Folder, written_bytes: Arc<AtomicU64>) -> Arc<Self> {
        Arc::new(Self { folder, written_bytes, turn: 0.into(), state: Mutex::default() })
    }

    /// Ends any earlier pass. This never waits for the disk. `epoch` is that of the attempt which it copies from.
    pub fn begin_pass(self: &Arc<Self>, epoch: Epoch) -> Pass {
        Pass { stock: self.clone(), turn: self.turn.fetch_add(1, SeqCst) + 1, epoch }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics with the stock locked")
    }

    /// What its blocks spare the next attempt, if that still needs them all, and what its files take.
    pub(crate) fn bytes(&self) -> [u64; 2] {
        let state = self.state();
        let blocks = state.sources.values().flat_map(|held| held.blocks.keys());
        [blocks.map(|name| u64::from(name.bytes)).sum(), state.files.values().map(|file| file.bytes).sum()]
    }

    /// Frees its room, and ends any pass. A file that will not go is tried again the next time.
    pub fn clear(&self) {
        self.turn.fetch_add(1, SeqCst);
        self.empty(&mut self.state());
    }

    fn empty(&self, state: &mut State) {
        state.sources.clear();
        if !std::mem::take(&mut state.files).is_empty() || !state.is_swept {
            let remove = |name: &String| !is_stock_file(name) || self.folder.remove(name).is_ok();
            state.is_swept = self.folder.list().is_ok_and(|names| names.iter().all(remove));
        }
    }

    /// Makes its files data files of the attempt `epoch`, and returns them with their blocks. What fails is fetched again.
    pub(crate) fn hand_over(&self, epoch: Epoch) -> (Vec<Arc<DataFile>>, BTreeMap<u16, Held<Extent>>) {
        self.turn.fetch_add(1, SeqCst);
        let (state, mut last_number) = (&mut *self.state(), 0);
        let mut rename = |number: u64| loop {
            last_number += 1;
            let id = DataFileId { epoch: epoch.counter, number: last_number };
            // A rename alone would replace a file of a folder that has met this counter before.
            match self.folder.create_new(&id.name()) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                made => {
                    made.and_then(|_| self.folder.rename(&file_name(number), &id.name())).ok()?;
                    return DataFile::open(&self.folder, id).ok().map(Arc::new);
                }
            }
        };
        let data_files: BTreeMap<_, _> =
            state.files.keys().filter_map(|number| Some((*number, rename(*number)?))).collect();
        let extent = |(name, (number, offset)): (BlockName, Place)| {
            let data_file = data_files.get(&number).filter(|it| offset + u64::from(name.bytes) <= it.bytes())?;
            Some((name, Extent { data_file: data_file.clone(), block: name.whole_at(offset) }))
        };
        let sources = std::mem::take(&mut state.sources).into_iter().map(|(source, Held { life, blocks })| {
            (source, Held { life, blocks: blocks.into_iter().filter_map(extent).collect() })
        });
        let sources = sources.collect();
        self.empty(state);
        (data_files.into_values().collect(), sources)
    }
}

/// Brings a stock up to date with each of its sources in turn.
pub struct Pass {
    stock: Arc<Stock>,
    turn: u64,
    epoch: Epoch,
}

impl Pass {
    fn state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.stock.state();
        let is_over = self.stock.turn.load(SeqCst) != self.turn;
        if is_over { Err(io::Error::new(io::ErrorKind::ConnectionAborted, "the pass is over")) } else { Ok(state) }
    }

    /// Forgets all other sources, and removes the files that are over half garbage. Their other blocks come again.
    pub fn make_room(&self, is_wanted: impl Fn(u16) -> bool) -> io::Result<()> {
        let state = &mut *self.state()?;
        state.sources.retain(|source, _| is_wanted(*source));
        if state.files.is_empty() {
            self.stock.empty(state);
        }
        let mut live_bytes = BTreeMap::<u64, u64>::new();
        for (name, (number, _)) in state.sources.values().flat_map(|held| &held.blocks) {
            *live_bytes.entry(*number).or_default() += u64::from(name.bytes);
        }
        let is_sparse = |(number, file): (&u64, &StockFile)| {
            let garbage_bytes = file.bytes - live_bytes.get(number).unwrap_or(&0);
            (2 * garbage_bytes > file.bytes.max(LEAST_STOCK_FILE_BYTES)).then_some(*number)
        };
        for number in Vec::from_iter(state.files.iter().filter_map(is_sparse)) {
            state.files.remove(&number);
            state.sources.values_mut().for_each(|held| held.blocks.retain(|_, place| place.0 != number));
            self.stock.folder.remove(&file_name(number))?;
        }
        Ok(())
    }

    pub fn request(&self, source: u16, ranks: Vec<u32>) -> io::Result<Request> {
        Ok(Request::new(ranks, self.state()?.sources.get(&source)))
    }

    /// Stores what [`Store::offer`] has sent, and returns its bytes. What has come before a connection breaks is kept.
    ///
    /// # Errors
    /// `StorageFull`, before any write, if it is more than `room_bytes`. After any error of the disk, the stock is empty.
    pub fn receive(&self, source: u16, from: &mut impl Read, room_bytes: u64) -> io::Result<u64> {
        let Offer { life, dropped, missing } = wire::receive(&mut *from)?;
        let bytes = missing.iter().map(|name| u64::from(name.bytes)).sum();
        if bytes > room_bytes {
            return Err(self.fail(at(&self.stock.folder.path)(io::ErrorKind::StorageFull.into())));
        }
        let mut state = self.state()?;
        let held = state.sources.entry(source).or_insert(Held { life, blocks: BTreeMap::new() });
        if std::mem::replace(&mut held.life, life) != life {
            held.blocks.clear();
        }
        dropped.iter().for_each(|name| _ = held.blocks.remove(name));
        drop(state);
        let (mut unsynced, mut unsynced_bytes, mut buffer) = (Vec::new(), 0, Vec::new());
        let taken = missing.into_iter().try_for_each(|name| {
            if read_block(from, name, &mut buffer)? {
                unsynced.push((name, self.write(&buffer).map_err(|error| self.fail(error))?));
                unsynced_bytes += u64::from(name.bytes);
            }
            if unsynced_bytes > EARLY_FLUSH_BYTES {
                unsynced_bytes = 0;
                self.keep(source, std::mem::take(&mut unsynced))?;
            }
            Ok(())
        });
        let kept = self.keep(source, unsynced);
        taken.and(kept).map(|()| bytes)
    }

    /// A write that has failed may have taken the error of others with it.
    fn fail(&self, error: io::Error) -> io::Error {
        if let Ok(mut state) = self.state() {
            self.stock.empty(&mut state);
        }
        error
    }

    fn write(&self, block: &[u8]) -> io::Result<Place> {
        let (state, bytes) = (&mut *self.state()?, block.len() as u64);
        let all_bytes: u64 = state.files.values().map(|file| file.bytes).sum();
        let most_bytes = LEAST_STOCK_FILE_BYTES.max(all_bytes / STOCK_FILE_PARTS);
        if state.files.get(&state.last_number).is_none_or(|file| file.bytes >= most_bytes) {
            self.add_file(state)?;
        }
        let last = state.files.get_mut(&state.last_number).expect("it was looked up or added just now");
        let offset = last.bytes;
        // The attempt opens the file anew, and would see no hole.
        last.file.append_at(block, offset).and_then(|()| last.file.loss().map_or(Ok(()), Err))?;
        last.bytes += bytes;
        self.stock.written_bytes.fetch_add(bytes, Relaxed);
        Ok((state.last_number, offset))
    }

    fn add_file(&self, state: &mut State) -> io::Result<()> {
        let file = loop {
            state.last_number += 1;
            match self.stock.folder.create_new(&file_name(state.last_number)) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                made => break made?,
            }
        };
        let mut label = Vec::new();
        Chain::default().push(&mut label, &Label::new(self.stock.folder.identity, self.epoch));
        let added = state.files.entry(state.last_number).or_insert(StockFile { file, bytes: label.len() as u64 });
        added.file.append_at(&label, 0)
    }

    /// A block counts once it is synced. The attempt opens its file anew, and would not hear of an earlier failure.
    fn keep(&self, source: u16, blocks: Vec<(BlockName, Place)>) -> io::Result<()> {
        let state = &mut *self.state()?;
        let numbers: BTreeSet<_> = blocks.iter().map(|(_, (number, _))| *number).collect();
        let mut files = numbers.into_iter().filter_map(|number| state.files.get(&number));
        if let Err(error) = files.try_for_each(|it| it.file.sync()) {
            self.stock.empty(state);
            return Err(error);
        }
        state.sources.entry(source).and_modify(|held| held.blocks.extend(blocks));
        Ok(())
    }
}

/// Returns whether the source still had it.
fn read_block(from: &mut impl Read, name: BlockName, buffer: &mut Vec<u8>) -> io::Result<bool> {
    let mut is_there = [0];
    from.read_exact(&mut is_there)?;
    if is_there == [0] {
        return Ok(false);
    }
    if name.bytes as usize > BLOCK_BYTES {
        return Err(invalid("a block is too long"));
    }
    buffer.resize(name.bytes as usize, 0);
    from.read_exact(buffer)?;
    if crc32fast::hash(buffer) == name.checksum { Ok(true) } else { Err(invalid("a block fails its checksum")) }
}
