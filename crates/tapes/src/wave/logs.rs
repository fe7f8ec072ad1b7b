//! A stack of values for each bucket of slots, all in one pool of chunks.
//!
//! The chunk that was freed last is used first, since it is still in the cache.

use hashferry_core::engine::HUGE_FROM_START_BYTES;
use hashferry_core::{Budget, Buffer, Element, Result, Save, Saved, prefetch};
use zerocopy::IntoBytes;

use super::limits::LOG_CHUNK;

pub(super) struct Logs<T> {
    /// Each chunk starts with the top of the one under it in its log, which so costs no cache miss of its own.
    pool: Buffer<T>,
    /// For each bucket, the place in the pool after its last value, or 0 if it has none.
    tops: Buffer<u32>,
    /// The number of chunks in each log.
    depths: Buffer<u32>,
    free: Buffer<u32>,
}

impl<T: Element> Logs<T> {
    /// The places that a chunk's link takes, and those that are left for values.
    const LINK: usize = size_of::<u32>().div_ceil(size_of::<T>());
    const ROOM: usize = LOG_CHUNK - Self::LINK;
    /// The values in a cache line.
    const LINE: usize = 64usize.div_ceil(size_of::<T>());

    pub fn new(budget: &Budget) -> Self {
        let list = || Buffer::new(budget);
        Self { pool: Buffer::new(budget), tops: list(), depths: list(), free: list() }
    }

    pub fn restore(saved: &mut Saved<'_>, name: &str) -> Result<Self> {
        let mut logs = Self {
            pool: saved.array_or_empty(&format!("{name} pool"))?,
            tops: saved.array_or_empty(&format!("{name} tops"))?,
            depths: saved.array_or_empty(&format!("{name} depths"))?,
            free: saved.array_or_empty(&format!("{name} free"))?,
        };
        logs.reserve_free_list()?;
        Ok(logs)
    }

    pub fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        if !self.is_empty() {
            save.rewrite(&format!("{name} pool"), &self.pool).rewrite(&format!("{name} tops"), &self.tops);
            save.rewrite(&format!("{name} depths"), &self.depths).rewrite(&format!("{name} free"), &self.free);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.free.len() == self.chunks()
    }

    fn chunks(&self) -> usize {
        self.pool.len() / LOG_CHUNK
    }

    pub fn buckets(&self) -> usize {
        self.tops.len()
    }

    pub fn len(&self, bucket: usize) -> usize {
        let last = self.tops.get(bucket).and_then(|&top| (top as usize).checked_sub(1));
        last.map_or(0, |last| self.depths[bucket] as usize * Self::ROOM - (LOG_CHUNK - 1 - last % LOG_CHUNK))
    }

    /// Makes room for `more` values, however they fall among the first `buckets` logs.
    pub fn reserve(&mut self, buckets: usize, more: usize) -> Result<()> {
        self.tops.resize(buckets.max(self.tops.len()), 0)?;
        self.depths.resize(self.tops.len(), 0)?;
        let lacking = (more / Self::ROOM + buckets).saturating_sub(self.free.len());
        let chunks = self.chunks() + lacking;
        if self.pool.is_empty() {
            // The logs' tops lie all over the pool, so it needs huge pages from the start.
            self.pool.set_len(HUGE_FROM_START_BYTES / size_of::<T>())?;
        }
        self.pool.set_len(chunks * LOG_CHUNK)?;
        self.free.extend_by(lacking)?.iter_mut().zip((0..chunks as u32).rev()).for_each(|(free, chunk)| *free = chunk);
        self.reserve_free_list()
    }

    /// After this, freeing a chunk cannot fail.
    fn reserve_free_list(&mut self) -> Result<()> {
        let free = self.free.len();
        self.free.set_len(self.chunks())?;
        self.free.truncate(free);
        Ok(())
    }

    /// Pushes each value onto its bucket's log, in room that was reserved.
    #[inline]
    pub fn push(&mut self, buckets: &[u32], values: &[T]) {
        let (pool, tops) = (&mut self.pool[..], &mut self.tops[..]);
        for (&bucket, &value) in buckets.iter().zip(values) {
            let top = &mut tops[bucket as usize];
            let mut at = *top as usize;
            if at.is_multiple_of(LOG_CHUNK) {
                let start = take_chunk(&mut self.free) * LOG_CHUNK;
                set_link(&mut pool[start..], *top);
                self.depths[bucket as usize] += 1;
                at = start + Self::LINK;
                prefetch(pool, self.free.last().map_or(0, |&next| next as usize * LOG_CHUNK));
            }
            *top = at as u32 + 1;
            pool[at] = value;
            // There are more logs than the hardware can follow.
            prefetch(pool, at + 1);
        }
    }

    /// Undoes a [`push`](Self::push).
    #[inline]
    pub fn pop(&mut self, buckets: &[u32], values: &mut [T]) {
        let (pool, tops) = (&self.pool[..], &mut self.tops[..]);
        for (&bucket, value) in buckets.iter().zip(values).rev() {
            let top = &mut tops[bucket as usize];
            *top = top.wrapping_sub(1);
            let at = *top as usize;
            *value = pool[at];
            if at % LOG_CHUNK == Self::LINK {
                *top = link(&pool[at - Self::LINK..]);
                self.depths[bucket as usize] -= 1;
                return_chunk(&mut self.free, at / LOG_CHUNK);
            }
            prefetch(pool, (*top as usize).wrapping_sub(1));
        }
    }

    /// Empties a log, and shows its chunks from the newest to the oldest.
    #[inline]
    pub fn drain(&mut self, bucket: usize, mut visit: impl FnMut(&[T])) {
        let mut top = std::mem::take(&mut self.tops[bucket]) as usize;
        self.depths[bucket] = 0;
        while top > 0 {
            let chunk = (top - 1) / LOG_CHUNK;
            let next = link(&self.pool[chunk * LOG_CHUNK..]) as usize;
            (next.saturating_sub(LOG_CHUNK)..next).step_by(Self::LINE).for_each(|at| prefetch(&self.pool, at));
            visit(&self.pool[chunk * LOG_CHUNK + Self::LINK..top]);
            return_chunk(&mut self.free, chunk);
            top = next;
        }
    }

    /// Undoes a [`drain`](Self::drain) of `len` values, in room that was reserved.
    #[inline]
    pub fn refill(&mut self, bucket: usize, mut len: usize, mut fill: impl FnMut(&mut [T])) {
        self.depths[bucket] = len.div_ceil(Self::ROOM) as u32;
        let mut above: Option<usize> = None;
        while len > 0 {
            let (start, count) = (take_chunk(&mut self.free) * LOG_CHUNK, (len - 1) % Self::ROOM + 1);
            let top = start + Self::LINK + count;
            match above.replace(start) {
                Some(above) => set_link(&mut self.pool[above..], top as u32),
                None => self.tops[bucket] = top as u32,
            }
            len -= count;
            set_link(&mut self.pool[start..], 0);
            fill(&mut self.pool[start + Self::LINK..top]);
        }
    }
}

#[inline]
fn link<T: Element>(chunk: &[T]) -> u32 {
    u32::from_ne_bytes(*chunk.as_bytes().first_chunk().expect("a chunk has a link"))
}

#[inline]
fn set_link<T: Element>(chunk: &mut [T], top: u32) {
    chunk.as_mut_bytes()[..size_of::<u32>()].copy_from_slice(top.as_bytes());
}

#[inline]
fn take_chunk(free: &mut Buffer<u32>) -> usize {
    let chunk = *free.last().expect("room was reserved");
    free.truncate(free.len() - 1);
    chunk as usize
}

#[inline]
fn return_chunk(free: &mut Buffer<u32>, chunk: usize) {
    free.push(chunk as u32).expect("the list has room for every chunk");
}
