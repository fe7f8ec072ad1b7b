//! Puts the bytes of a cut or a deposit on the disk.

use std::io;
use std::sync::Arc;

use hashferry_control::{Caching, Cut, Edit};

use crate::bounds::{ALIGNED_EDIT_BYTES, BLOCK_BYTES};
use crate::data_file::Extent;
use crate::live::Store;
use crate::shipment::{Kind, Shipment, without_point};
use crate::tiers::Tier;

impl Extent {
    /// Writes as much of `bytes` as the reserved block has room for, and returns the rest.
    pub(super) fn fill<'a>(&mut self, bytes: &'a [u8]) -> io::Result<&'a [u8]> {
        let block = &mut self.block;
        let (piece, rest) = bytes.split_at(bytes.len().min((block.bytes - block.used.end) as usize));
        self.data_file.write_at(piece, block.offset + u64::from(block.used.end))?;
        let mut checksum = crc32fast::Hasher::new_with_initial(block.checksum);
        checksum.update(piece);
        block.checksum = checksum.finalize();
        block.used.end += piece.len() as u32;
        Ok(rest)
    }
}

/// Puts a cut's bytes on the disk as they come, in pieces of any size, with no buffer of its own.
pub struct CutWriter {
    store: Arc<Store>,
    shipment: Shipment,
    /// By edit.
    tiers: Vec<Tier>,
    /// The edit under way, and how many of its bytes have room.
    edit: usize,
    reserved_bytes: u64,
    missing_bytes: u64,
}

impl CutWriter {
    pub fn new(store: Arc<Store>, rank: u32, cut: Cut) -> Self {
        Self::of_kind(Kind::Cut, store, rank, cut)
    }

    pub fn of_local_save(store: Arc<Store>, rank: u32, cut: Cut) -> Self {
        Self::of_kind(Kind::LocalSave, store, rank, cut)
    }

    pub fn of_deposit(store: Arc<Store>, rank: u32, edit: Edit, caching: Caching) -> Self {
        Self::of_kind(Kind::Deposit(caching), store, rank, without_point(vec![edit]))
    }

    pub fn of_mend(store: Arc<Store>, rank: u32, edits: Vec<Edit>) -> Self {
        Self::of_kind(Kind::Mend, store, rank, without_point(edits))
    }

    pub(crate) fn of_kind(kind: Kind, store: Arc<Store>, rank: u32, cut: Cut) -> Self {
        let missing_bytes = cut.edits.iter().fold(0, |sum: u64, edit| sum.saturating_add(edit.append_bytes));
        let tiers = match kind {
            Kind::Deposit(caching) => cut.edits.iter().map(|edit| store.tier_of_deposit(rank, edit, caching)).collect(),
            _ => store.tiers_of(rank, &cut, missing_bytes),
        };
        Self {
            store,
            shipment: Shipment { kind, rank, cut, appended: Vec::new() },
            tiers,
            edit: 0,
            reserved_bytes: 0,
            missing_bytes,
        }
    }

    pub fn kind(&self) -> Kind {
        self.shipment.kind
    }

    pub fn missing_bytes(&self) -> u64 {
        self.missing_bytes
    }

    /// The bytes up to the end of the block under way, if one is. Pieces that end there keep the writes aligned.
    pub fn open_block_bytes(&self) -> Option<usize> {
        let block = &self.shipment.appended.last()?.block;
        Some((block.bytes - block.used.end) as usize).filter(|bytes| *bytes > 0)
    }

    /// Takes up to `missing_bytes`.
    pub fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        self.missing_bytes -= bytes.len() as u64;
        while !bytes.is_empty() {
            match self.shipment.appended.last_mut() {
                Some(extent) if extent.block.used.end < extent.block.bytes => bytes = extent.fill(bytes)?,
                _ => self.reserve_block()?,
            }
        }
        Ok(())
    }

    fn reserve_block(&mut self) -> io::Result<()> {
        while self.reserved_bytes == self.shipment.cut.edits[self.edit].append_bytes {
            (self.edit, self.reserved_bytes) = (self.edit + 1, 0);
        }
        let edit = &self.shipment.cut.edits[self.edit];
        let bytes = (edit.append_bytes - self.reserved_bytes).min(BLOCK_BYTES as u64);
        let alignment = if edit.append_bytes >= ALIGNED_EDIT_BYTES { BLOCK_BYTES as u64 } else { 1 };
        self.shipment.appended.push(self.store.reserve(self.tiers[self.edit], bytes as u32, alignment)?);
        self.reserved_bytes += bytes;
        if !matches!(self.shipment.kind, Kind::Deposit(_)) {
            self.store.note_block_of(self.shipment.cut.safe_point);
        }
        Ok(())
    }

    /// The cut, once no bytes are missing.
    pub fn finish(self) -> Shipment {
        self.shipment
    }
}
