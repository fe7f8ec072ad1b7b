//! Room in a data file that a rank fills by itself, which spares its deposits the way through the agent.
//!
//! No other writer ever gets that room, in this attempt or a later one. So a rank that lingers can harm no commit.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use hashferry_control::{BLOCK_BYTES, Caching, Edit};

use crate::data_file::{Block, DataFile, Extent};
use crate::disk::DiskFile;
use crate::live::{Store, misuse};
use crate::shipment::{Kind, Shipment, without_point};

pub struct Plot {
    data_file: Arc<DataFile>,
    shared: Option<Arc<dyn DiskFile>>,
    /// What is left of it, in that file.
    pub free: Range<u64>,
    /// All that it has had.
    whole: Range<u64>,
}

impl Store {
    /// For the bytes that a stream expects to append. It is empty on a network disk.
    pub fn plot(&self, rank: u32, expected: &Edit, caching: Caching) -> io::Result<Plot> {
        let data_file = self.data_file_for(self.tier_of_deposit(rank, expected, caching))?;
        let shared = data_file.file.share();
        let bytes = expected.append_bytes.try_into().unwrap_or(u32::MAX);
        let start = shared.as_ref().map(|_| data_file.reserve(bytes, BLOCK_BYTES as u64));
        let whole = start.map_or(0..0, |start| start..start + u64::from(bytes));
        data_file.plots().push(whole.clone());
        let plot = Plot { data_file, shared, free: whole.clone(), whole };
        start.map_or(Ok(()), |_| plot.data_file.guard(plot.whole.end)).map(|()| plot)
    }
}

impl Drop for Plot {
    fn drop(&mut self) {
        let mut plots = self.data_file.plots();
        plots.iter().position(|plot| *plot == self.whole).map(|place| plots.swap_remove(place));
    }
}

impl Plot {
    /// The open file itself, since a rank may see another file under its name.
    pub fn file(&self) -> Option<BorrowedFd<'_>> {
        self.shared.as_ref()?.share()
    }

    /// Adds the deposit that the rank has written at the start of what was free, given the checksum of each block.
    pub fn take(&mut self, store: &Store, rank: u32, edit: Edit, checksums: &[u32]) -> io::Result<()> {
        let Range { start, end: last } = self.free;
        if edit.append_bytes > last - start || edit.append_bytes.div_ceil(BLOCK_BYTES as u64) != checksums.len() as u64
        {
            return Err(misuse(format!("a deposit of rank {rank} does not fit its plot")));
        }
        let (data_file, end) = (&self.data_file, start + edit.append_bytes);
        let extent = |(offset, &checksum): (u64, &u32)| {
            let bytes = (end - offset).min(BLOCK_BYTES as u64) as u32;
            Extent { data_file: data_file.clone(), block: Block { offset, bytes, checksum, used: 0..bytes } }
        };
        let appended = (start..end).step_by(BLOCK_BYTES).zip(checksums).map(extent).collect();
        self.free.start = end;
        self.shared.iter().try_for_each(|shared| data_file.file.take_write(shared, start..end))?;
        data_file.note_write();
        store.written_bytes.fetch_add(edit.append_bytes, Relaxed);
        store.state().add_deposit(Shipment {
            kind: Kind::Deposit(data_file.caching),
            rank,
            cut: without_point(vec![edit]),
            appended,
        })
    }
}
