//! What passes follow: the visits and pairs of each stage, in blocks that no pair leaves.
//!
//! Stages are stored from the last to the first. The first has no pairs: its visits are this rank's inputs. A rank's
//! *values* are those of its outputs, and then the one with which each visit begins.

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::arrays;

/// A place in each of the plan's arrays.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Cursor {
    pub block: usize,
    pub visit: usize,
    pub level: usize,
    pub link: usize,
    pub key_byte: usize,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Stage {
    pub start: Cursor,
    pub end: Cursor,
    pub first_layer: u64,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct BlockSize {
    pub visits: u32,
    pub levels: u32,
    pub key_bytes: u64,
}

/// A pair of visits, which count from the start of their block. Its layer counts from the start of its stage.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Link {
    pub visits: [u32; 2],
    pub layer: u16,
    pub tag: u16,
}

hashferry_core::engine::versioned_elements!(Stage, BlockSize, Link);

arrays! {
    pub struct Plan {
        stages: Stage,
        blocks: BlockSize,
        /// The links of each *level* of a block. They share no visit, and depend only on earlier levels.
        levels: u32,
        links: Link,
        /// For each visit, the layer that next needs its value, or 0.
        untils: u32,
        /// For each visit, its packed key, if the tape has idle terms.
        keys: u8,
    }
}

impl Plan {
    pub fn end(&self) -> Cursor {
        let Self { blocks, levels, links, untils, keys, .. } = self;
        Cursor {
            block: blocks.len(),
            visit: untils.len(),
            level: levels.len(),
            link: links.len(),
            key_byte: keys.len(),
        }
    }
}
