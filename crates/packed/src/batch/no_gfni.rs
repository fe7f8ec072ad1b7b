//! In place of `gfni` on other processors.

#![allow(missing_docs)]

use super::{ByteMatrices, Columns};
use crate::folded::Keys;
use crate::key::Images;

#[derive(Clone, Copy)]
pub enum Gfni {}

impl Gfni {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn matrices(self, _: [u64; 8]) -> [u64; 8] {
        match self {}
    }

    pub fn map(self, _: Keys, _: (&[ByteMatrices], &[Images]), _: &[u8], _: &[usize], _: &mut Columns) {
        match self {}
    }

    pub fn pack(self, _: Keys, _: &[u64], _: &mut [u8]) -> usize {
        match self {}
    }

    pub fn unpack(self, _: Keys, _: &[u8], _: &mut [u64]) {
        match self {}
    }
}
