//! In place of `avx2` on other processors, which look at one key at a time.

use super::planes::{Nibbles, Plane, ROWS, Step};

#[derive(Clone, Copy)]
pub enum Shuffles {}

impl Shuffles {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn unpack(self, _: &[u8], _: &[usize], _: &mut [[u64; ROWS]]) {
        match self {}
    }

    pub fn transpose(self, _: &[u64; ROWS], _: &mut [Nibbles; 8]) {
        match self {}
    }

    pub fn join(self, _: &[Plane; 8], _: &mut [u64; ROWS]) {
        match self {}
    }

    pub fn sum(self, _: &[Step], _: &[Nibbles]) -> Plane {
        match self {}
    }
}
