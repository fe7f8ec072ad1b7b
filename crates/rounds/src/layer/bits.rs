//! Streams of bits, least significant first.

use crate::memory::Buffer;
use crate::{Result, prefetch};

/// The bits that `value` needs.
pub(super) fn width_of(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// The widest field. With up to 7 bits before it in its first byte, it lies within one 64-bit word.
const MAX_FIELD_BITS: u32 = 56;

/// Enough for the bytes of the longest list.
const MEASURE_BYTES: usize = 5;

pub(super) struct BitWriter<'a> {
    bytes: &'a mut Buffer<u8>,
    pending: u64,
    pending_bits: u32,
}

impl<'a> BitWriter<'a> {
    pub fn new(bytes: &'a mut Buffer<u8>) -> Self {
        Self { bytes, pending: 0, pending_bits: 0 }
    }

    #[inline]
    pub fn put(&mut self, value: u64, bits: u32) -> Result<()> {
        debug_assert!(bits <= MAX_FIELD_BITS && width_of(value) <= bits);
        if self.pending_bits + bits >= u64::BITS {
            self.flush_whole_bytes()?;
        }
        self.pending |= value << self.pending_bits;
        self.pending_bits += bits;
        Ok(())
    }

    /// An Elias gamma code: one bit for 0, and about twice the number's width for others.
    pub fn put_count(&mut self, count: usize) -> Result<()> {
        let coded = count as u64 + 1;
        let low_bits = width_of(coded) - 1;
        self.put(1 << low_bits, low_bits + 1)?;
        self.put(coded - (1 << low_bits), low_bits)
    }

    /// Pads to a whole byte, and returns the buffer for more whole bytes.
    pub fn aligned(&mut self) -> Result<&mut Buffer<u8>> {
        self.flush_whole_bytes()?;
        self.pending_bits = self.pending_bits.next_multiple_of(8);
        self.flush_whole_bytes()?;
        Ok(self.bytes)
    }

    /// Writes whatever `write` does in whole bytes, after their number, so that a reader can skip them.
    pub fn measured(&mut self, write: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.aligned()?.extend_by(MEASURE_BYTES)?;
        let start = self.bytes.len();
        write(self)?;
        let measure = (self.aligned()?.len() - start) as u64;
        self.bytes[start - MEASURE_BYTES..start].copy_from_slice(&measure.to_le_bytes()[..MEASURE_BYTES]);
        Ok(())
    }

    #[inline]
    fn flush_whole_bytes(&mut self) -> Result<()> {
        let whole = self.pending_bits / 8;
        let end = self.bytes.len() + whole as usize;
        self.bytes.extend_from_slice(&self.pending.to_le_bytes())?;
        self.bytes.truncate(end);
        self.pending >>= 8 * whole;
        self.pending_bits %= 8;
        Ok(())
    }
}

/// Reads zeros past the end. The caller checks [`is_overrun`](Self::is_overrun) before it trusts what it read.
#[derive(Clone, Copy)]
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    pub position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8], position: usize) -> Self {
        Self { bytes, position }
    }

    pub fn is_overrun(&self) -> bool {
        self.position > 8 * self.bytes.len()
    }

    /// Starts to fetch as much as `count` numbers may take, some way ahead. The solver's own random accesses keep the
    /// hardware from noticing that a record is read in order.
    #[inline]
    pub fn prefetch(&self, count: usize) {
        (0..count / 20).for_each(|line| prefetch(self.bytes, self.position / 8 + 1024 + 64 * line));
    }

    #[inline]
    fn peek(&self) -> u64 {
        let Some(last) = self.bytes.len().checked_sub(8) else { return self.peek_into_short() };
        // Much of a light layer's record lies in its last word, so that takes no branch.
        let first = last.min(self.position / 8);
        let word = u64::from_le_bytes(*self.bytes[first..].first_chunk().expect("it is not past the last word"));
        word.unbounded_shr((self.position - 8 * first).min(64) as u32)
    }

    #[cold]
    fn peek_into_short(self) -> u64 {
        let word = self.bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        word.unbounded_shr(self.position.min(64) as u32)
    }

    #[inline]
    pub fn get(&mut self, bits: u32) -> u64 {
        let value = self.peek() & ((1 << bits) - 1);
        self.position += bits as usize;
        value
    }

    /// Adds a field of 1 to 32 bits to each value.
    #[inline]
    pub fn add_fields(&mut self, bits: u32, values: &mut [u32]) {
        match bits {
            ..=7 => self.add_fields_by::<8>(bits, values),
            8..=14 => self.add_fields_by::<4>(bits, values),
            15..=28 => self.add_fields_by::<2>(bits, values),
            _ => self.add_fields_by::<1>(bits, values),
        }
    }

    /// Takes `N` fields from each word that it loads.
    #[inline(always)]
    fn add_fields_by<const N: usize>(&mut self, bits: u32, values: &mut [u32]) {
        let mut add = |values: &mut [u32]| {
            let mut word = self.get(values.len() as u32 * bits);
            for value in values {
                *value = value.wrapping_add((word & ((1 << bits) - 1)) as u32);
                word >>= bits;
            }
        };
        let (groups, rest) = values.as_chunks_mut::<N>();
        groups.iter_mut().for_each(|group| add(group));
        add(rest);
    }

    #[inline]
    pub fn get_count(&mut self) -> usize {
        let word = self.peek();
        let low_bits = word.trailing_zeros().min(MAX_FIELD_BITS - 1);
        self.position += low_bits as usize + 1;
        let low = if low_bits < MAX_FIELD_BITS / 2 { word >> (low_bits + 1) } else { self.peek() };
        self.position += low_bits as usize;
        (((1 << low_bits) - 1) + (low & ((1 << low_bits) - 1))) as usize
    }

    /// Skips what [`BitWriter::measured`] wrote, and returns where it starts.
    pub fn skip_measured(&mut self) -> usize {
        self.aligned(0);
        let bytes = self.get(8 * MEASURE_BYTES as u32) as usize;
        let start = self.position;
        self.position += 8 * bytes;
        start
    }

    /// Skips to a whole byte, and takes `count` of them. They are fewer only on an overrun.
    #[inline]
    pub fn aligned(&mut self, count: usize) -> &'a [u8] {
        let start = self.position.div_ceil(8);
        self.position = 8 * (start + count);
        self.bytes.get(start..start + count).unwrap_or_default()
    }
}
