//! A term as it is kept and sent: its value, its latest visit, its first order if the build has any, and its packed key.

use hashferry_packed::bits::low_bits;
use wide::u8x16;
use zerocopy::IntoBytes;

use super::first_order::FirstOrder;

/// The value, and five bytes of the visit and the flag below.
pub const HEAD_BYTES: usize = 13;
pub const VISIT_BITS: u32 = 38;

/// The value is that after the last stage. Any other row is still due that stage's cosines.
pub const SETTLED: u64 = 1 << 39;

#[inline(always)]
fn head(row: &[u8]) -> &[u8; HEAD_BYTES] {
    row.first_chunk().expect("a row has a head")
}

#[inline(always)]
fn head_mut(row: &mut [u8]) -> &mut [u8; HEAD_BYTES] {
    row.first_chunk_mut().expect("a row has a head")
}

#[inline(always)]
pub fn value(row: &[u8]) -> f64 {
    f64::from_le_bytes(*head(row).first_chunk().expect("eight of thirteen"))
}

#[inline(always)]
pub fn visit(row: &[u8]) -> u64 {
    u64::from_le_bytes(*head(row).last_chunk().expect("eight of thirteen")) >> 24 & low_bits(VISIT_BITS)
}

#[inline(always)]
pub fn has(row: &[u8], flags: u64) -> bool {
    head(row)[HEAD_BYTES - 1] & (flags >> 32) as u8 != 0
}

#[inline(always)]
pub fn set(row: &mut [u8], value: f64, visit_and_flags: u64) {
    let head = head_mut(row);
    head[5..].copy_from_slice(&(visit_and_flags << 24).to_le_bytes());
    head[..8].copy_from_slice(&value.to_le_bytes());
}

/// Gives a row its value before the next stage, whose cosines it is then due.
#[inline(always)]
pub fn unsettle(row: &mut [u8], value: f64) {
    let head = head_mut(row);
    head[..8].copy_from_slice(&value.to_le_bytes());
    head[HEAD_BYTES - 1] &= !(SETTLED >> 32) as u8;
}

#[inline(always)]
pub fn first_order(row: &[u8]) -> FirstOrder {
    FirstOrder::read(&row[HEAD_BYTES..])
}

#[inline(always)]
pub fn set_first_order(row: &mut [u8], first_order: FirstOrder) {
    row[HEAD_BYTES..][..FirstOrder::BYTES].copy_from_slice(first_order.as_bytes());
}

/// Swaps two rows, which may be the same.
#[inline(always)]
pub fn swap(bytes: &mut [u8], starts: [usize; 2], length: usize) {
    #[inline(always)]
    fn by_ends(bytes: &mut [u8], [a, b]: [usize; 2], length: usize) {
        let get = |at: usize| u8x16::from(*bytes[at..].first_chunk::<16>().expect("it is as long"));
        let (a_first, a_last, b_first, b_last) = (get(a), get(a + length - 16), get(b), get(b + length - 16));
        let mut set = |at: usize, end: u8x16| *bytes[at..].first_chunk_mut().expect("it is as long") = end.to_array();
        set(a, b_first);
        set(a + length - 16, b_last);
        set(b, a_first);
        set(b + length - 16, a_last);
    }
    match length {
        _ if starts[0] == starts[1] => {}
        16..=32 => by_ends(bytes, starts, length),
        _ => {
            let [a, b] = bytes.get_disjoint_mut(starts.map(|start| start..start + length)).expect("they are rows");
            a.swap_with_slice(b);
        }
    }
}

/// Copies a row, or a part of one. Most are so short that two moves which overlap are quicker than a call.
#[inline(always)]
pub fn copy(from: &[u8], to: &mut [u8]) {
    #[inline(always)]
    fn by_ends<const N: usize>(from: &[u8], to: &mut [u8]) {
        let last = from.len() - N;
        to[..N].copy_from_slice(&from[..N]);
        to[last..].copy_from_slice(&from[last..]);
    }
    assert_eq!(from.len(), to.len());
    match from.len() {
        16..=32 => by_ends::<16>(from, to),
        8..16 => by_ends::<8>(from, to),
        33..=64 => by_ends::<32>(from, to),
        _ => to.copy_from_slice(from),
    }
}
