//! All that has been taken from a pipe or a socket, in a file with no name. Each page has a checksum before it.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use super::Digest;
use super::hashing::shorten;

/// Any pipe takes this much in one piece.
pub const PAGE_BYTES: usize = 4096;
const SUM_BYTES: usize = size_of::<Digest>();
const SLOT_BYTES: usize = SUM_BYTES + PAGE_BYTES;

/// The agents of one launcher share the file's position, which no disk can damage. It is twice the bytes that have been
/// taken, and one more while an agent has some in hand.
pub struct Spool(pub File);

impl Spool {
    pub fn bytes(&self) -> io::Result<u64> {
        Ok((&self.0).stream_position()? / 2)
    }

    /// Adds what `take` puts into the rest of the last page. Returns how much that is.
    pub fn append(&self, take: impl FnOnce(&mut [u8]) -> io::Result<usize>) -> io::Result<usize> {
        let position = (&self.0).stream_position()?;
        if position % 2 == 1 {
            return Err(io::Error::other("part of it could not be kept"));
        }
        let (page, mut slot) = (position / 2 / PAGE_BYTES as u64, [0; SLOT_BYTES]);
        let old_bytes = self.read_page(page, &mut slot)?.len();
        (&self.0).seek(SeekFrom::Start(position + 1))?;
        let count = take(&mut slot[SUM_BYTES + old_bytes..])?;
        let slot = &mut slot[..SUM_BYTES + old_bytes + count];
        let sum = checksum(page, &slot[SUM_BYTES..]);
        slot[..SUM_BYTES].copy_from_slice(&sum);
        self.0.write_all_at(slot, page * SLOT_BYTES as u64)?;
        (&self.0).seek(SeekFrom::Start(position + 2 * count as u64)).map(|_| count)
    }

    /// Reads no further than the end of a page.
    pub fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut slot = [0; SLOT_BYTES];
        let page = self.read_page(offset / PAGE_BYTES as u64, &mut slot)?;
        io::Read::read(&mut page.get((offset % PAGE_BYTES as u64) as usize..).unwrap_or_default(), into)
    }

    fn read_page<'a>(&self, page: u64, slot: &'a mut [u8; SLOT_BYTES]) -> io::Result<&'a [u8]> {
        let bytes = self.bytes()?.saturating_sub(page * PAGE_BYTES as u64).min(PAGE_BYTES as u64) as usize;
        if bytes == 0 {
            return Ok(&[]);
        }
        self.0.read_exact_at(&mut slot[..SUM_BYTES + bytes], page * SLOT_BYTES as u64)?;
        let (sum, data) = slot[..SUM_BYTES + bytes].split_at(SUM_BYTES);
        if sum == checksum(page, data) { Ok(data) } else { Err(io::Error::other("its temporary copy is damaged")) }
    }
}

fn checksum(page: u64, data: &[u8]) -> Digest {
    shorten(blake3::Hasher::new().update(data).update(&page.to_le_bytes()).finalize())
}

#[test]
fn a_spool_gives_what_it_took_or_an_error() {
    for seed in 0..100 {
        let (mut random, spool) = (fastrand::Rng::with_seed(seed), Spool(tempfile::tempfile().unwrap()));
        let deck: Vec<_> = (0..random.usize(1..20_000)).map(|_| random.u8(..)).collect();
        let mut rest = &deck[..];
        while !rest.is_empty() {
            spool.append(|room| io::Read::read(&mut io::Read::take(&mut rest, random.u64(1..6000)), room)).unwrap();
        }
        let read_all = |piece: &mut [u8]| -> io::Result<Vec<u8>> {
            let mut all = Vec::new();
            while let count @ 1.. = spool.read_at(piece, all.len() as u64)? {
                all.extend(&piece[..count]);
            }
            Ok(all)
        };
        assert_eq!(read_all(&mut vec![0; random.usize(500..5000)]).unwrap(), deck);
        let (place, mut byte) = (random.u64(..spool.0.metadata().unwrap().len()), [0]);
        spool.0.read_exact_at(&mut byte, place).unwrap();
        if random.bool() { spool.0.set_len(place) } else { spool.0.write_all_at(&[!byte[0]], place) }.unwrap();
        assert!(read_all(&mut [0; PAGE_BYTES]).is_err(), "seed {seed}");
    }
}
