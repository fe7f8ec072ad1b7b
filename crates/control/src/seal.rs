//! The framing of all that passes between machines, where TCP's own checksum misses too much.
//!
//! A stream is a series of chunks, each a [`Seal`] and a body. A seal is three little-endian `u32`: the body's length,
//! the body's CRC-32, and a CRC-32 of those two that continues from the seal before. So a length is checked before it
//! is trusted, and a chunk that is lost, repeated or out of turn fails like one that is damaged.
//!
//! A seal lies apart from its body, and a body may lie in several places. Nothing has to be copied to be sealed or checked.

use std::borrow::Cow;
use std::{error, fmt, io};

use crc32fast::Hasher;

/// The size of a [`Seal`].
pub const SEAL_BYTES: usize = 12;

/// The longest body. Up to twice this, CRC-32 notices any two flipped bits.
pub const MAX_BODY_BYTES: usize = 1 << 28;

/// What goes before a body.
pub type Seal = [u8; SEAL_BYTES];

/// The cause of an [`io::Error`] for bytes that are not those that were sent. Their stream is of no further use.
#[derive(Debug)]
pub struct Damaged;

impl Damaged {
    /// Whether this is the cause of an error.
    pub fn caused(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

impl fmt::Display for Damaged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("bytes were damaged on their way")
    }
}

impl error::Error for Damaged {}

impl From<Damaged> for io::Error {
    fn from(cause: Damaged) -> Self {
        Self::new(io::ErrorKind::InvalidData, cause)
    }
}

/// How far one direction of a stream has come. Its writer and its reader each keep one.
#[derive(Default)]
pub struct Chain {
    last_check: u32,
}

impl Chain {
    /// The seal of the next body, which is these parts in order.
    pub fn seal<'a>(&mut self, parts: impl IntoIterator<Item = &'a [u8]>) -> Seal {
        let body = Body::of(parts);
        assert!(body.bytes <= MAX_BODY_BYTES, "a chunk of {} bytes", body.bytes);
        self.seal_of(&body)
    }

    /// The next chunk, in one piece.
    pub fn chunk(&mut self, body: &[u8]) -> Vec<u8> {
        [&self.seal([body]), body].concat()
    }

    /// Checks the next seal, and returns what it says of its body.
    pub fn open(&mut self, seal: &Seal) -> io::Result<Body> {
        let word = |index: usize| u32::from_le_bytes(seal.as_chunks().0[index]);
        let body = Body { bytes: word(0) as usize, check: word(1) };
        if self.seal_of(&body) == *seal && body.bytes <= MAX_BODY_BYTES { Ok(body) } else { Err(Damaged.into()) }
    }

    fn seal_of(&mut self, body: &Body) -> Seal {
        let (mut seal, mut hasher) = (Seal::default(), Hasher::new_with_initial(self.last_check));
        seal[..4].copy_from_slice(&(body.bytes as u32).to_le_bytes());
        seal[4..8].copy_from_slice(&body.check.to_le_bytes());
        hasher.update(&seal[..8]);
        self.last_check = hasher.finalize();
        seal[8..].copy_from_slice(&self.last_check.to_le_bytes());
        seal
    }
}

/// What a sound seal says of the bytes that follow it.
#[derive(PartialEq)]
pub struct Body {
    bytes: usize,
    check: u32,
}

impl Body {
    fn of<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let (mut bytes, mut hasher) = (0, Hasher::new());
        for part in parts {
            bytes += part.len();
            hasher.update(part);
        }
        Self { bytes, check: hasher.finalize() }
    }

    /// How many they are.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Fails unless these parts, in order, are those bytes.
    pub fn check<'a>(&self, parts: impl IntoIterator<Item = &'a [u8]>) -> io::Result<()> {
        if Self::of(parts) == *self { Ok(()) } else { Err(Damaged.into()) }
    }
}

/// Collects checked bodies from bytes that come in any portions.
#[derive(Default)]
pub struct ChunkReader {
    chain: Chain,
    seal: Seal,
    seal_bytes: usize,
    /// The body that is due, and what has come of it.
    open: Option<(Body, Vec<u8>)>,
}

impl ChunkReader {
    /// Takes from the front of `bytes` up to the end of a chunk, and returns its body if that is now whole. A body that
    /// comes in one portion is not copied.
    pub fn take<'a>(&mut self, bytes: &mut &'a [u8]) -> io::Result<Option<Cow<'a, [u8]>>> {
        let (body, mut start) = match self.open.take() {
            Some(open) => open,
            None => match self.take_seal(bytes)? {
                Some(body) => (body, Vec::new()),
                None => return Ok(None),
            },
        };
        let part = split_off(bytes, body.bytes - start.len());
        if part.len() == body.bytes {
            return body.check([part]).map(|()| Some(part.into()));
        }
        start.reserve_exact(body.bytes - start.len());
        start.extend_from_slice(part);
        if start.len() < body.bytes {
            self.open = Some((body, start));
            return Ok(None);
        }
        body.check([&start[..]]).map(|()| Some(start.into()))
    }

    /// Between chunks, takes only the next seal. Once that is whole, the caller must take the body and check it.
    pub fn take_seal(&mut self, bytes: &mut &[u8]) -> io::Result<Option<Body>> {
        let part = split_off(bytes, SEAL_BYTES - self.seal_bytes);
        self.seal[self.seal_bytes..][..part.len()].copy_from_slice(part);
        self.seal_bytes += part.len();
        if self.seal_bytes < SEAL_BYTES {
            return Ok(None);
        }
        self.seal_bytes = 0;
        self.chain.open(&self.seal).map(Some)
    }
}

fn split_off<'a>(bytes: &mut &'a [u8], most: usize) -> &'a [u8] {
    bytes.split_off(..most.min(bytes.len())).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    /// Bodies, some empty and some alike, and their chunks.
    fn draw(rng: &mut Rng) -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
        let mut bodies = [0, 0, 1, 11, 12, 40, 300].map(|bytes| (0..bytes).map(|_| rng.u8(..)).collect()).to_vec();
        bodies.extend([vec![0; 24], vec![0; 24]]);
        rng.shuffle(&mut bodies);
        let mut chain = Chain::default();
        let chunks = bodies.iter().map(|body: &Vec<u8>| chain.chunk(body)).collect();
        (bodies, chunks)
    }

    /// The bodies that are handed over, and whether damage is then found.
    fn read(stream: &[u8], portion_bytes: usize) -> (Vec<Vec<u8>>, bool) {
        let (mut reader, mut bodies) = (ChunkReader::default(), Vec::new());
        let outcome = stream.chunks(portion_bytes).try_for_each(|mut portion| {
            while let Some(body) = reader.take(&mut portion)? {
                bodies.push(body.into_owned());
            }
            assert!(portion.is_empty());
            Ok(())
        });
        (bodies, outcome.is_err_and(|error| Damaged::caused(&error)))
    }

    #[test]
    fn bodies_survive_any_splitting() {
        let (bodies, chunks) = draw(&mut Rng::with_seed(1));
        (1..600).for_each(|portion_bytes| assert_eq!(read(&chunks.concat(), portion_bytes), (bodies.clone(), false)));
    }

    #[test]
    fn a_body_may_lie_in_other_parts_at_each_end() {
        let body: Vec<u8> = (0..=255).cycle().take(5000).collect();
        let seal = Chain::default().seal(body.chunks(700));
        Chain::default().open(&seal).unwrap().check(body.chunks(33)).unwrap();
    }

    #[test]
    fn every_flipped_bit_is_found_without_waiting_for_a_further_byte() {
        let mut rng = Rng::with_seed(2);
        for _ in 0..10 {
            let (bodies, chunks) = draw(&mut rng);
            for (index, chunk) in chunks.iter().enumerate() {
                for bit in 0..8 * chunk.len() {
                    let mut bad = if bit / 8 < SEAL_BYTES { chunk[..SEAL_BYTES].to_vec() } else { chunk.clone() };
                    bad[bit / 8] ^= 1 << (bit % 8);
                    let stream = [chunks[..index].concat(), bad].concat();
                    assert_eq!(read(&stream, rng.usize(1..600)), (bodies[..index].to_vec(), true), "bit {bit}");
                }
            }
        }
    }

    /// That covers a chunk that is lost, repeated or swapped.
    #[test]
    fn no_chunk_passes_in_the_place_of_another() {
        let mut rng = Rng::with_seed(3);
        for _ in 0..100 {
            let (bodies, chunks) = draw(&mut rng);
            for (due, come) in (0..chunks.len()).flat_map(|due| (0..chunks.len()).map(move |come| (due, come))) {
                let stream = [&chunks[..due].concat()[..], &chunks[come]].concat();
                assert_eq!(read(&stream, 50), (bodies[..due + usize::from(come == due)].to_vec(), come != due));
            }
        }
    }

    #[test]
    fn noise_and_blanks_are_refused() {
        let mut rng = Rng::with_seed(4);
        let noise = (0..20_000).map(|_| Seal::default().map(|_| [0, 0, 1, rng.u8(..)][rng.usize(..4)]));
        noise.chain([[0; SEAL_BYTES], [0xff; SEAL_BYTES]]).for_each(|seal| assert_eq!(read(&seal, 5), (vec![], true)));
    }
}
