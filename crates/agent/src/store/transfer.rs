//! A parcel as bytes on a connection.

use std::io::{self, Read, Write};
use std::sync::Arc;

use hashferry_control::{Cut, wire};

use super::live::{CutWriter, Store};
use super::parcel::Parcel;
use crate::bounds::BLOCK_BYTES;

impl Parcel {
    /// Writes the cut, its verified bytes, and a checksum of both, since TCP's own misses too much.
    pub fn send(&self, to: &mut impl Write, buffer: &mut Vec<u8>) -> io::Result<()> {
        let mut checksum = crc32fast::Hasher::new();
        let mut put = |bytes: &[u8]| {
            checksum.update(bytes);
            to.write_all(bytes)
        };
        put(&wire::encode(&(self.rank, &self.cut)))?;
        for extent in &self.appended {
            put(extent.read(buffer)?)?;
        }
        to.write_all(&checksum.finalize().to_le_bytes())
    }

    /// Reads what `send` wrote, and puts its bytes on the disk.
    pub fn receive(from: &mut impl Read, store: &Arc<Store>, buffer: &mut Vec<u8>) -> io::Result<Self> {
        let (rank, cut): (u32, Cut) = wire::receive(&mut *from)?;
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(&wire::encode(&(rank, &cut)));
        let mut writer = CutWriter::new(store.clone(), rank, cut);
        while writer.missing_bytes() > 0 {
            buffer.resize(writer.missing_bytes().min(BLOCK_BYTES as u64) as usize, 0);
            from.read_exact(buffer)?;
            checksum.update(buffer);
            writer.write(buffer)?;
        }
        let mut sent = [0; 4];
        from.read_exact(&mut sent)?;
        if sent != checksum.finalize().to_le_bytes() {
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, "a copy was damaged on its way"));
        }
        Ok(writer.finish())
    }
}
