//! A rank's end of the shared memory.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::fence;
use std::time::Duration;

use super::{Bells, Boxes, Layout, Reasons, Ring, Tally};

/// A rank's rings, numbered by the post of the rank at their other end. Its own post leads to its router.
pub struct Port {
    post: usize,
    posts: usize,
    place: usize,
    /// Empty if there is only the ring to the router, which is then the first.
    paired_ranks: Vec<u32>,
    rings: Vec<Ring>,
    bells: Bells,
    doorbell: File,
    boxes: Option<Arc<Boxes>>,
    /// A bit for each ring that has been written, or read, since its other end was last woken.
    written: u64,
    read: u64,
}

impl Port {
    /// Opens a post, with the files from [`Routers::files`](crate::Routers::files).
    pub fn open([file, doorbell, boxes]: [File; 3], post: usize) -> io::Result<Self> {
        let layout = Layout::read(&file)?;
        let paired_ranks = layout.paired_ranks().to_vec();
        let posts = if paired_ranks.is_empty() { post..post + 1 } else { 0..layout.posts };
        let ring = |other| {
            if other == post { layout.port_ring(&file, post, true) } else { layout.pair_ring(&file, post, other) }
        };
        let (rings, bells) = (posts.clone().map(ring).collect::<io::Result<_>>()?, layout.bells(&file, posts)?);
        let (place, boxes) = (layout.place_of(post), layout.boxes_offset(post).map(|offset| Boxes::new(boxes, offset)));
        Ok(Self { post, posts: layout.posts, place, paired_ranks, rings, bells, doorbell, boxes, written: 0, read: 0 })
    }

    /// This rank's boxes, if the ranks of this machine have any.
    #[inline]
    pub fn boxes(&self) -> Option<&Arc<Boxes>> {
        self.boxes.as_ref()
    }

    /// What this rank and the routers have counted of its boxes.
    #[inline]
    pub fn tally(&self) -> Tally<'_> {
        self.bells.tally(self.post)
    }

    /// Once the routers run: what this rank is sure that it may have on its way to the ranks of one router, or waiting there.
    pub fn credit_bytes(&self) -> u32 {
        self.bells.credit_bytes().load(SeqCst)
    }

    /// Once the routers run: a bit for each rank that is on another machine than the rank before. None beyond 64 ranks.
    pub fn machine_starts(&self) -> u64 {
        self.bells.machine_starts().load(SeqCst)
    }

    /// The number of rings.
    pub fn ring_count(&self) -> usize {
        self.rings.len()
    }

    /// The ring to the router. It carries [records](crate::wire), and the others carry bare frames.
    #[inline]
    pub fn router_ring(&self) -> usize {
        if self.paired_ranks.is_empty() { 0 } else { self.post }
    }

    /// The ring that leads to another rank.
    #[inline]
    pub fn ring_to(&self, rank: u32) -> usize {
        match self.paired_ranks.get(rank as usize) {
            Some(&found) if found == rank => rank as usize,
            _ => self.paired_ranks.binary_search(&rank).unwrap_or(self.router_ring()),
        }
    }

    /// Writes what fits, and returns how much that was.
    #[inline]
    pub fn write(&mut self, ring: usize, pieces: &[&[u8]]) -> usize {
        let count = self.rings[ring].write(pieces);
        self.written |= u64::from(count > 0) << ring;
        count
    }

    /// Reads what is there, up to `most` bytes, and returns how much that was.
    #[inline]
    pub fn read(&mut self, ring: usize, pieces: &mut [&mut [u8]], most: usize) -> usize {
        let count = self.rings[ring].read(pieces, most);
        self.read |= u64::from(count > 0) << ring;
        count
    }

    /// Whether the other end has yet to read some of what this rank has written.
    #[inline]
    pub fn is_unread(&self, ring: usize) -> bool {
        self.rings[ring].is_unread()
    }

    /// The bytes that a read would find.
    #[inline]
    pub fn available(&self, ring: usize) -> usize {
        self.rings[ring].available()
    }

    /// Calls `fetch` with the addresses that a read of so many bytes will look at first.
    #[inline]
    pub fn prefetch(&self, ring: usize, bytes: usize, fetch: impl Fn(*const u8)) {
        self.rings[ring].prefetch(bytes, fetch);
    }

    /// Wakes those who wait for what this rank has written or read. One fence for all lets their cache misses overlap.
    pub fn wake_others(&mut self) {
        fence(SeqCst);
        let (written, read) = (std::mem::take(&mut self.written), std::mem::take(&mut self.read));
        let mut stirred = written | read;
        while stirred != 0 {
            let ring = stirred.trailing_zeros() as usize;
            self.wake(
                ring,
                Reasons::DATA.only_if(written >> ring & 1 == 1) | Reasons::ROOM.only_if(read >> ring & 1 == 1),
            );
            stirred &= stirred - 1;
        }
    }

    fn wake(&self, ring: usize, reasons: Reasons) {
        if ring == self.router_ring() {
            self.bells.router(self.place).wake_router(reasons, &self.doorbell);
        } else {
            self.bells.rank(ring).wake_rank(reasons);
        }
    }

    /// Says what this rank is about to sleep for, or that it is awake. Look at the rings once more before sleeping.
    pub fn arm(&self, reasons: Reasons) {
        self.bells.rank(self.post).arm(reasons);
    }

    /// Sleeps until one of the reasons that were armed may have come about. Returns false if the time ran out.
    pub fn sleep(&self, most: Duration) -> bool {
        let [naps, goal] = self.bells.naps();
        let count = naps.fetch_add(1, SeqCst).wrapping_add(1);
        // A goal further ahead than there are ranks is an old one.
        if !(1..=self.posts).contains(&(goal.load(SeqCst).wrapping_sub(count) as usize)) {
            self.bells.router(self.place).report_nap(&self.doorbell);
        }
        self.bells.rank(self.post).sleep(most)
    }

    /// Whether the rank or the router at the other end has left. What it wrote before can still be read.
    pub fn has_left(&self, ring: usize) -> bool {
        if ring == self.router_ring() { self.bells.router(self.place) } else { self.bells.rank(ring) }.has_left()
    }

    /// Tells whoever needs this rank from now on that it has gone.
    pub fn leave(&self) {
        self.bells.rank(self.post).leave();
        (0..self.rings.len()).for_each(|ring| self.wake(ring, Reasons::ANY));
    }
}
