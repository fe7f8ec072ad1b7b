//! Numbers of any width up to 56 bits, back to back.

use hashferry_core::{Buffer, Result};

use super::unaligned;

/// The bits that `number` takes.
#[inline]
pub const fn width_of(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

/// A mask of the lowest bits, of which there are fewer than 64.
#[inline(always)]
pub const fn low_bits(width: u32) -> u64 {
    (1 << width) - 1
}

/// Spreads a word's bits, one to one.
#[inline(always)]
pub fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93);
    let word = (word ^ word >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93);
    word ^ word >> 32
}

/// The places of a word's set bits, ascending.
#[inline(always)]
pub fn set_bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (word != 0).then(|| word.trailing_zeros() as usize);
        word &= word.wrapping_sub(1);
        place
    })
}

/// Eight bytes from `at` on. Those past the end read as 0.
#[inline(always)]
pub fn load(bytes: &[u8], at: usize) -> u64 {
    if at < bytes.len().saturating_sub(7) {
        u64::from_le_bytes(unaligned::read(bytes, at))
    } else {
        load_end(bytes, at)
    }
}

#[cold]
fn load_end(bytes: &[u8], at: usize) -> u64 {
    bytes.iter().skip(at).rfold(0, |word, &byte| word << 8 | u64::from(byte))
}

/// The bytes that [`copy_at_least`] copies at once, if both sides have them.
pub const SLACK: usize = 32;

/// Copies `length` bytes, and perhaps more, which spares short copies a call.
#[inline(always)]
pub fn copy_at_least(from: &[u8], to: &mut [u8], length: usize) {
    match (from.first_chunk::<SLACK>(), to.first_chunk_mut()) {
        (Some(from), Some(to)) if length <= SLACK => *to = *from,
        _ => to[..length].copy_from_slice(&from[..length]),
    }
}

/// A number below 2^40, in five bytes.
pub type Five = [u8; 5];

/// A number below 2^48, in six bytes.
pub type Six = [u8; 6];

/// The low six bytes of a number.
#[inline(always)]
pub fn to_six(number: u64) -> Six {
    *number.to_le_bytes().first_chunk().expect("six of eight")
}

/// The number that [`to_six`] was given.
#[inline(always)]
pub fn from_six([a, b, c, d, e, f]: Six) -> u64 {
    u64::from(u32::from_le_bytes([a, b, c, d])) | u64::from(u16::from_le_bytes([e, f])) << 32
}

/// The number with these bytes, lowest first.
#[inline(always)]
pub fn from_five([a, b, c, d, e]: Five) -> u64 {
    u64::from(u32::from_le_bytes([a, b, c, d])) | u64::from(e) << 32
}

/// Reads what a [`Writer`] wrote.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    bytes: &'a [u8],
    at_bit: usize,
}

impl<'a> Reader<'a> {
    /// Starts at the first bit.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at_bit: 0 }
    }

    /// The next 56 bits or more.
    #[inline(always)]
    pub fn peek(&self) -> u64 {
        load(self.bytes, self.at_bit / 8) >> (self.at_bit % 8)
    }

    /// Passes over some bits.
    #[inline(always)]
    pub fn skip(&mut self, bits: usize) {
        self.at_bit += bits;
    }

    /// The next number, which has this width.
    #[inline(always)]
    pub fn take(&mut self, width: u32) -> u64 {
        let number = self.peek() & low_bits(width);
        self.skip(width as usize);
        number
    }

    /// What [`Writer::put_optional`] wrote.
    #[inline(always)]
    pub fn take_optional(&mut self, width: u32) -> (bool, u64) {
        let word = self.peek();
        let width = width * (word & 1) as u32;
        self.skip(1 + width as usize);
        (word & 1 != 0, word >> 1 & low_bits(width))
    }

    /// The bits that were read or passed over.
    #[inline]
    pub fn bits_read(&self) -> usize {
        self.at_bit
    }

    /// The bytes that were read from. Those past the end count too.
    pub fn bytes_read(&self) -> usize {
        self.at_bit.div_ceil(8)
    }

    /// The bytes after the one that was last read from.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        &self.bytes[self.bytes_read()..]
    }
}

/// Puts numbers at the end of a buffer, within [`append`].
pub struct Writer<'a> {
    bytes: &'a mut [u8],
    at: usize,
    held: u64,
    held_bits: u32,
}

impl Writer<'_> {
    /// `number` must fit in the width.
    #[inline(always)]
    pub fn put(&mut self, number: u64, width: u32) {
        self.held |= number << self.held_bits;
        self.held_bits += width;
        unaligned::write(self.bytes, self.at, self.held.to_le_bytes());
        self.at += self.held_bits as usize / 8;
        self.held >>= self.held_bits & !7;
        self.held_bits %= 8;
    }

    /// One bit, and the number only if that is set.
    #[inline(always)]
    pub fn put_optional(&mut self, is_present: bool, number: u64, width: u32) {
        let (number, width) = std::hint::select_unpredictable(is_present, (number << 1 | 1, 1 + width), (0, 1));
        self.put(number, width);
    }
}

/// Appends what `write` puts, which is `most_bits` or less, and fills up the last byte.
#[inline(always)]
pub fn append(buffer: &mut Buffer<u8>, most_bits: usize, write: impl FnOnce(&mut Writer<'_>)) -> Result<()> {
    let start = buffer.len();
    let mut writer = Writer { bytes: buffer.extend_by(most_bits / 8 + 9)?, at: 0, held: 0, held_bits: 0 };
    write(&mut writer);
    let length = writer.at + usize::from(writer.held_bits > 0);
    buffer.truncate(start + length);
    Ok(())
}

#[cfg(test)]
mod tests {
    use hashferry_core::Budget;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn numbers_read_back(fields in prop::collection::vec((any::<u64>(), 0..56u32, any::<Option<bool>>()), 0..40)) {
            let mut buffer = Buffer::new(&Budget::unlimited());
            append(&mut buffer, 56 * fields.len(), |writer| {
                for &(number, width, presence) in &fields {
                    match presence {
                        None => writer.put(number & low_bits(width), width),
                        Some(is_present) => writer.put_optional(is_present, number & low_bits(width), width),
                    }
                }
            }).unwrap();
            let mut reader = Reader::new(&buffer);
            for (number, width, presence) in fields {
                let number = number & low_bits(width);
                match presence {
                    None => prop_assert_eq!(reader.take(width), number),
                    Some(is) => prop_assert_eq!(reader.take_optional(width), (is, number * u64::from(is))),
                }
            }
            prop_assert!(reader.rest().is_empty());
        }
    }
}
