//! Numbers of one width, packed so that plain vector shifts unpack them. Layers and engines both use this.
//!
//! Every eighth number goes into one strand of 32-bit words. So the eight numbers of an *octet* are always at the same
//! place in their words.

use zerocopy::transmute;

/// The numbers in an [`Octet`].
pub const OCTET: usize = 8;
/// Consecutive numbers, or a word of each strand.
pub type Octet = [u32; OCTET];
/// The latter, as it is stored.
pub type Words = [u8; size_of::<Octet>()];

/// So many octets fill whole words, at any width.
pub const MOST_OCTETS: usize = 32;

#[inline(always)]
fn join(mut low: Octet, high: Octet, combine: impl Fn(u32, u32) -> u32) -> Octet {
    for place in 0..OCTET {
        low[place] = combine(low[place], high[place]);
    }
    low
}

/// Room to pack up to [`MOST_OCTETS`].
pub type Packing = [Octet; MOST_OCTETS + 1];

/// Packs the octet with this number, after all before it. The first needs words of 0.
#[inline(always)]
pub fn pack(words: &mut Packing, width: usize, number: usize, octet: Octet) {
    let (word, shift) = (number * width / 32 % MOST_OCTETS, number * width % 32);
    words[word] = join(words[word], octet, |held, number| held | number << shift);
    words[word + 1] = join(octet, octet, |_, number| number >> 1 >> (31 - shift));
}

/// The octet with this number.
#[inline(always)]
pub fn unpack(words: &[Words], width: usize, number: usize) -> Octet {
    let (word, shift, mask) = (number * width / 32, number * width % 32, ((1u64 << width) - 1) as u32);
    let (low, high) = (words[word], words[word + usize::from(shift + width > 32)]);
    join(transmute!(low), transmute!(high), |low, high| (low >> shift | high << 1 << (31 - shift)) & mask)
}
