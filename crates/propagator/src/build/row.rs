//! A term as it is kept and sent. Its *place* is where its key starts.
//!
//! | bytes | part | which rows have it |
//! | --: | --- | --- |
//! | 1 to 3 | a tag: some bits of its class's hash, and a flag | those that are on their way, or have just arrived |
//! | 8 | its first order's sum | in a build that has any: all, unless a row has stayed and its first order is 0 |
//! | 8 | its first order's largest path | the same, unless a row has stayed and that path can never ask |
//! | 4 to 6 | its latest visit | those of a recorded build |
//! | 8 | its value | all |
//! | | its packed key, which is folded if it is wide | all |

use hashferry_packed::bits::{SLACK, low_bits};
use hashferry_packed::unaligned::{read, write};
use zerocopy::{FromBytes, Immutable, IntoBytes, transmute};

use super::first_order::FirstOrder;

pub const TAG_BYTES: usize = 3;
const VISIT_BYTES: usize = 5;
pub const VALUE_BYTES: usize = 8;
pub const VISIT_BITS: u32 = 46;

/// Those of a short visit. Unit tests cannot make so many.
pub const SHORT_VISIT_BITS: u32 = if cfg!(test) { 12 } else { 32 };

/// The flag of a tag: a block has given the row its value after the stage.
pub const SETTLED_TAG: u8 = 1;

/// The parts that all rows of a sheet have.
#[derive(Clone, Copy, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Form(u16);
hashferry_core::engine::versioned_elements!(Form);

impl Form {
    pub const BARE: Self = Self(0);
    pub const TAG: Self = Self(1);
    pub const FIRST_ORDER: Self = Self(Self::SUM_OF_PATHS.0 | Self::LARGEST_PATH.0);
    pub const SUM_OF_PATHS: Self = Self(2);
    pub const LARGEST_PATH: Self = Self(32);
    pub const VISIT: Self = Self(4);
    /// It takes no bytes. The values are those after the last stage, where others are still due that stage's cosines.
    pub const SETTLED: Self = Self(8);
    /// Nor does this. No value is large enough to ask, at the [largest sine](super::terms::Terms::largest_sine).
    pub const QUIET: Self = Self(16);
    /// The longest, but for a long visit.
    pub const ALL: Self = Self(63);
    /// The visit lacks its last byte.
    pub const SHORT_VISIT: Self = Self(64);
    pub const FOLDED: Self = Self(128);
    /// The tag lacks as many of its first bytes as these bits say.
    const SHORT_TAG: Self = Self(3 << 8);
    /// The visit has a byte more.
    const LONG_VISIT: Self = Self(1 << 10);

    /// With one more byte for its visit, which must not be long already.
    pub fn with_longer_visit(self) -> Self {
        if self.has(Self::SHORT_VISIT) { self.without(Self::SHORT_VISIT) } else { self.with(Self::LONG_VISIT) }
    }

    /// With a tag that lacks so many of its first bytes.
    pub fn with_tag_less(self, bytes: usize) -> Self {
        self.with(Self::TAG).with(Self((bytes as u16) << 8))
    }

    #[inline(always)]
    pub fn tag_bytes(self) -> usize {
        usize::from(self.has(Self::TAG)) * TAG_BYTES - usize::from((self.0 & Self::SHORT_TAG.0) >> 8)
    }

    #[inline(always)]
    pub fn visit_bytes(self) -> usize {
        usize::from(self.has(Self::VISIT)) * VISIT_BYTES + usize::from(self.has(Self::LONG_VISIT))
            - usize::from(self.has(Self::SHORT_VISIT))
    }

    /// The visits that it can hold are below 2 to this power.
    #[inline(always)]
    pub fn visit_bits(self) -> u32 {
        if self.has(Self::SHORT_VISIT) { SHORT_VISIT_BITS } else { 8 * self.visit_bytes() as u32 }
    }

    #[inline(always)]
    pub fn with(self, part: Self) -> Self {
        Self(self.0 | part.0)
    }

    #[inline(always)]
    pub fn without(self, part: Self) -> Self {
        Self(self.0 & !part.0)
    }

    /// Or any piece of it.
    #[inline(always)]
    pub fn has(self, part: Self) -> bool {
        self.0 & part.0 != 0
    }

    /// What comes before the key.
    #[inline(always)]
    pub fn head_bytes(self) -> usize {
        let of = |part, bytes| usize::from(self.has(part)) * bytes;
        self.tag_bytes() + of(Self::SUM_OF_PATHS, 8) + of(Self::LARGEST_PATH, 8) + self.visit_bytes() + VALUE_BYTES
    }
}

#[inline(always)]
pub fn value(bytes: &[u8], place: usize) -> f64 {
    f64::from_le_bytes(read(bytes, place.wrapping_sub(VALUE_BYTES)))
}

#[inline(always)]
pub fn set_value(bytes: &mut [u8], place: usize, value: f64) {
    write(bytes, place.wrapping_sub(VALUE_BYTES), value.to_le_bytes());
}

#[inline(always)]
pub fn visit(bytes: &[u8], place: usize, form: Form) -> u64 {
    u64::from_le_bytes(read(bytes, place.wrapping_sub(VALUE_BYTES + form.visit_bytes()))) & low_bits(form.visit_bits())
}

/// It spoils the value, which must be set afterwards.
#[inline(always)]
pub fn set_visit(bytes: &mut [u8], place: usize, form: Form, visit: u64) {
    write(bytes, place.wrapping_sub(VALUE_BYTES + form.visit_bytes()), visit.to_le_bytes());
}

#[inline(always)]
pub fn first_order(bytes: &[u8], place: usize, form: Form) -> FirstOrder {
    let start = place + form.tag_bytes() - form.head_bytes();
    let largest = if form.has(Form::LARGEST_PATH) { read(bytes, start + 8) } else { [0; 8] };
    transmute!([read(bytes, start), largest])
}

#[inline(always)]
pub fn set_first_order(bytes: &mut [u8], place: usize, form: Form, first_order: FirstOrder) {
    let (start, [sum, largest]): (_, [[u8; 8]; 2]) =
        (place + form.tag_bytes() - form.head_bytes(), transmute!(first_order));
    write(bytes, start, sum);
    if form.has(Form::LARGEST_PATH) {
        write(bytes, start + 8, largest);
    }
}

/// Copies so many bytes and up to [`SLACK`] more. Most rows then take one move.
#[inline(always)]
pub fn copy_within(bytes: &mut [u8], from: usize, to: usize, length: usize) {
    write::<SLACK>(bytes, to, read(bytes, from));
    let mut done = SLACK;
    while done < length {
        write::<SLACK>(bytes, to + done, read(bytes, from + done));
        done += SLACK;
    }
}

/// Copies a row and no more. Moves that overlap are quicker than a call, and spare a branch on its exact length.
#[inline(always)]
pub fn copy(from: &[u8], to: &mut [u8]) {
    #[inline(always)]
    fn by_threes<const N: usize>(from: &[u8], to: &mut [u8]) {
        let last = from.len() - N;
        for start in [0, last / 2, last] {
            write::<N>(to, start, read(from, start));
        }
    }
    assert_eq!(from.len(), to.len());
    match from.len() {
        16..=48 => by_threes::<16>(from, to),
        8..16 => by_threes::<8>(from, to),
        _ => to.copy_from_slice(from),
    }
}
