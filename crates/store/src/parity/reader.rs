//! Reads chunks of a stream through one block's buffer.

use std::io;

use crate::data_file::Extent;

#[derive(Default)]
pub struct Reader {
    extents: Vec<Extent>,
    /// Where each ends in the stream.
    ends: Vec<u64>,
    /// The extent whose block is in the buffer.
    held: Option<usize>,
    buffer: Vec<u8>,
}

impl Reader {
    /// Goes on to another stream.
    pub fn open(&mut self, extents: Vec<Extent>) {
        let ends = extents.iter().scan(0, |end, extent| {
            *end += extent.bytes();
            Some(*end)
        });
        (self.ends, self.held) = (ends.collect(), None);
        self.extents = extents;
    }

    /// Shows the pieces of so many bytes from `start` on, as far as the stream has them.
    pub fn read(
        &mut self,
        mut start: u64,
        bytes: usize,
        mut take: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let end = (start + bytes as u64).min(self.ends.last().copied().unwrap_or(0));
        while start < end {
            let place = self.ends.partition_point(|extent_end| *extent_end <= start);
            if self.held != Some(place) {
                self.extents[place].read_in_passing(&mut self.buffer)?;
                self.held = Some(place);
            }
            let (used_end, extent_end) = (u64::from(self.extents[place].block.used.end), self.ends[place]);
            let (first, length) = (used_end - (extent_end - start), extent_end.min(end) - start);
            take(&self.buffer[first as usize..][..length as usize])?;
            start += length;
        }
        Ok(())
    }
}

/// The CRC-32 of a stream. Only blocks of which it uses a part are read.
pub fn checksum(extents: &[Extent], buffer: &mut Vec<u8>) -> io::Result<u32> {
    let mut all = crc32fast::Hasher::new();
    for extent in extents {
        match extent.bytes() == u64::from(extent.block.bytes) {
            true => all.combine(&crc32fast::Hasher::new_with_initial_len(extent.block.checksum, extent.bytes())),
            false => all.update(extent.read(buffer)?),
        }
    }
    Ok(all.finalize())
}
