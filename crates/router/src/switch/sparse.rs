//! A table with an entry for each rank or router, of which most jobs touch few.

use std::ops::{Index, IndexMut};

const PAGE_ENTRIES: usize = 32;

/// Its entries start as the default, and take memory a page at a time once they change.
pub(super) struct Sparse<T> {
    pages: Vec<Option<Box<[T; PAGE_ENTRIES]>>>,
    untouched: T,
}

impl<T: Copy + Default> Sparse<T> {
    pub fn new(len: usize) -> Self {
        Self { pages: vec![None; len.div_ceil(PAGE_ENTRIES)], untouched: T::default() }
    }

    #[cfg(test)]
    pub fn touched(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flatten().flat_map(|page| page.iter())
    }
}

impl<T> Index<u32> for Sparse<T> {
    type Output = T;

    fn index(&self, index: u32) -> &T {
        let page = self.pages[index as usize / PAGE_ENTRIES].as_ref();
        page.map_or(&self.untouched, |page| &page[index as usize % PAGE_ENTRIES])
    }
}

impl<T: Copy> IndexMut<u32> for Sparse<T> {
    fn index_mut(&mut self, index: u32) -> &mut T {
        let page =
            self.pages[index as usize / PAGE_ENTRIES].get_or_insert_with(|| Box::new([self.untouched; PAGE_ENTRIES]));
        &mut page[index as usize % PAGE_ENTRIES]
    }
}
