//! Naming the shared variables in which two ranks differ.
//!
//! The history in a frame shows that they do. Beside it, the label has room for a few bits of each of the first variables.
//! Bits that differ prove that their variable does. Equal ones prove nothing.

const MARK_BITS: usize = 4;
const MARKED_VARIABLES: usize = 6;

/// Where a variable's bits lie in the word of a label's purpose, which needs only its lowest byte.
const fn mask(index: usize) -> u32 {
    ((1 << MARK_BITS) - 1) << (8 + index * MARK_BITS)
}

#[derive(Default)]
pub(super) struct SharedMarks {
    names: Vec<String>,
    pub bits: u32,
}

impl SharedMarks {
    /// A step's result has no name.
    pub fn note(&mut self, name: &str, digest: u64) {
        let index = self.names.iter().position(|known| known == name).unwrap_or(self.names.len());
        if !name.is_empty() && index < MARKED_VARIABLES {
            self.names.extend((index == self.names.len()).then(|| name.to_owned()));
            self.bits ^= digest as u32 & mask(index);
        }
    }

    /// The quoted names of those whose bits are not a partner's.
    pub fn differing(&self, theirs: u32) -> Vec<String> {
        let names = self.names.iter().enumerate().filter(|&(index, _)| (self.bits ^ theirs) & mask(index) != 0);
        names.map(|(_, name)| format!("{name:?}")).collect()
    }
}

impl super::Links {
    /// A digest of all that the ranks must have had alike so far.
    pub fn history(&self) -> u64 {
        self.history
    }
}
