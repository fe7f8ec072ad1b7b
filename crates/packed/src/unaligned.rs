//! Reads and writes a few bytes at any offset, with one comparison where slicing takes two and an addition.
#![allow(unsafe_code)]

/// The bytes from `start` on. It panics if there are too few.
#[inline(always)]
pub fn read<const N: usize>(bytes: &[u8], start: usize) -> [u8; N] {
    assert!(start < bytes.len().saturating_sub(const { N - 1 }));
    // SAFETY: the last of them lies within the slice, and bytes need no alignment.
    unsafe { bytes.as_ptr().add(start).cast::<[u8; N]>().read() }
}

/// Sets the bytes from `start` on. It panics if there are too few.
#[inline(always)]
pub fn write<const N: usize>(bytes: &mut [u8], start: usize, new: [u8; N]) {
    assert!(start < bytes.len().saturating_sub(const { N - 1 }));
    // SAFETY: as above.
    unsafe { bytes.as_mut_ptr().add(start).cast::<[u8; N]>().write(new) }
}
