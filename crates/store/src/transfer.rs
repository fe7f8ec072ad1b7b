//! A parcel as bytes on a connection.

use std::io::{self, Read, Write};
use std::sync::Arc;

use hashferry_control::wire;

use super::cut_writer::CutWriter;
use super::live::Store;
use super::parcel::Parcel;
use crate::bounds::BLOCK_BYTES;

impl Parcel {
    /// Writes the cut, and its bytes as their checksums on the disk confirm them. The connection checks them from there.
    pub fn send(&self, to: &mut impl Write, buffer: &mut Vec<u8>) -> io::Result<()> {
        to.write_all(&wire::encode(&(self.rank, &self.cut, self.kind)))?;
        self.appended.iter().try_for_each(|extent| to.write_all(extent.read(buffer)?))
    }

    /// Reads what `send` wrote, and puts its bytes on the disk.
    pub fn receive(from: &mut impl Read, store: &Arc<Store>, buffer: &mut Vec<u8>) -> io::Result<Self> {
        let (rank, cut, kind) = wire::receive(&mut *from)?;
        CutWriter::of_kind(kind, store.clone(), rank, cut).fill_from(from, buffer)
    }
}

impl CutWriter {
    pub(crate) fn fill_from(mut self, from: &mut impl Read, buffer: &mut Vec<u8>) -> io::Result<Parcel> {
        while self.missing_bytes() > 0 {
            buffer.resize(self.missing_bytes().min(BLOCK_BYTES as u64) as usize, 0);
            // A connection hands over whole chunks. To fill the rest of a buffer, it would need a second one.
            match from.read(buffer) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                count => self.write(&buffer[..count?])?,
            }
        }
        Ok(self.finish())
    }
}
