//! A shipment as bytes on a connection.

use std::io::{self, Read, Write};
use std::sync::Arc;

use hashferry_control::wire;

use super::cut_writer::CutWriter;
use super::live::Store;
use super::shipment::Shipment;
use crate::bounds::{BLOCK_BYTES, piece_bytes};

/// Lets a buffer grow to the pieces in which so many bytes move. It never shrinks, so both ends of a link keep in step.
pub fn fit_buffer(buffer: &mut Vec<u8>, all_bytes: u64) -> &mut [u8] {
    let bytes = buffer.capacity().clamp(piece_bytes(all_bytes), BLOCK_BYTES);
    buffer.reserve_exact(bytes.saturating_sub(buffer.len()));
    buffer.resize(bytes, 0);
    buffer
}

impl Shipment {
    /// Writes the cut, and its bytes as their checksums on the disk confirm them. The connection checks them from there.
    pub fn send(&self, to: &mut impl Write, buffer: &mut Vec<u8>) -> io::Result<()> {
        to.write_all(&wire::encode(&(self.rank, &self.cut, self.kind)))?;
        let buffer = fit_buffer(buffer, self.bytes());
        self.appended.iter().try_for_each(|extent| extent.copy_to(to, buffer))
    }

    /// Reads what `send` wrote, and puts its bytes on the disk.
    pub fn receive(from: &mut impl Read, store: &Arc<Store>, buffer: &mut Vec<u8>) -> io::Result<Self> {
        let (rank, cut, kind) = wire::receive(&mut *from)?;
        CutWriter::of_kind(kind, store.clone(), rank, cut).fill_from(from, buffer)
    }
}

impl CutWriter {
    pub(crate) fn fill_from(mut self, from: &mut impl Read, buffer: &mut Vec<u8>) -> io::Result<Shipment> {
        let buffer = fit_buffer(buffer, self.missing_bytes());
        while self.missing_bytes() > 0 {
            let room = self.missing_bytes().min(buffer.len() as u64) as usize;
            // A connection hands over whole chunks. To fill the rest of a buffer, it would need a second one.
            match from.read(&mut buffer[..room]) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                count => self.write(&buffer[..count?])?,
            }
        }
        Ok(self.finish())
    }
}
