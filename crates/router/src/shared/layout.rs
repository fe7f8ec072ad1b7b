//! Where everything lies in a machine's shared file: this description and the routers' bells, the ranks' bells, a ring
//! between each rank and its router, and perhaps one for each pair of ranks. Ranks are numbered by *post* here.

use std::fs::File;
use std::io;
use std::num::NonZeroU32;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU32, AtomicU64};

use hashferry_control::{SharedMemory, memory_file};
use rustix::param::page_size;
use rustix::process::{Resource, getrlimit};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::{Bell, Ring, Tally, may_have_boxes};
use crate::limits::{
    BOX_BYTES, BOXES, LEAST_PORT_BYTES, MAX_PAIRED_RANKS, MAX_ROUTERS, boxed_port_bytes, crowded_port_bytes,
    shared_bytes,
};

/// A cache line, so that the bells of all paired ranks share a page.
const BELL_BYTES: usize = 64;
const CHIME: usize = 60;
const MACHINE_STARTS: usize = 896;
const CREDIT_BYTES: usize = 904;
const NAPS: usize = 960;
const ROUTER_BELLS: usize = 1024;

const _: () = assert!(size_of::<Layout>() <= MACHINE_STARTS && ROUTER_BELLS + MAX_ROUTERS * BELL_BYTES <= 4096);

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Layout {
    pub posts: usize,
    /// The routers that this machine would like. One serves several places if another machine has fewer.
    pub places: usize,
    /// 1 if ranks have boxes.
    has_boxes: u64,
    port_bytes: usize,
    /// 0 if ranks have no rings between them.
    pair_bytes: usize,
    paired_ranks: [u32; MAX_PAIRED_RANKS],
}

impl Layout {
    /// Ranks get rings between them if they `may_pair`, and each such ring can have a page.
    ///
    /// The limit on a file's size holds for files in memory too, so the rings shrink to fit it.
    pub fn new(processes: u32, ranks: &[u32], may_pair: bool) -> io::Result<Self> {
        let most_bytes = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
        let mut total_bytes = shared_bytes(processes);
        loop {
            let layout = Self::with_bytes(total_bytes, processes, ranks, may_pair);
            if layout.file_bytes() <= most_bytes {
                return Ok(layout);
            }
            if total_bytes <= LEAST_PORT_BYTES {
                let message = format!(
                    "their shared memory is a file of at least {} bytes, and a file may have {most_bytes} (ulimit -f)",
                    layout.file_bytes()
                );
                return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
            }
            total_bytes = (total_bytes / 2).max(LEAST_PORT_BYTES);
        }
    }

    /// Each rank maps up to `total_bytes` of rings.
    fn with_bytes(total_bytes: usize, processes: u32, ranks: &[u32], may_pair: bool) -> Self {
        let whole_pages = |bytes: usize| bytes / page_size() * page_size();
        let posts = ranks.len();
        let for_pairs =
            if posts == processes as usize { total_bytes.saturating_sub(LEAST_PORT_BYTES) } else { total_bytes / 2 };
        let has_pairs = may_pair && (2..=MAX_PAIRED_RANKS).contains(&posts);
        let pair_bytes = if has_pairs { whole_pages(for_pairs / (posts - 1)) } else { 0 };
        let mut paired_ranks = [0; MAX_PAIRED_RANKS];
        paired_ranks.iter_mut().zip(ranks).for_each(|(place, rank)| *place = *rank);
        let port_bytes = whole_pages(total_bytes - pair_bytes * posts.saturating_sub(1)).max(page_size());
        Self { posts, places: 1, has_boxes: 0, port_bytes, pair_bytes, paired_ranks }
    }

    /// For ranks that queue for cores. Their agent maps all of their rings to it, and a round soon touches every page.
    pub fn shrink_ports(&mut self) {
        self.port_bytes = self.port_bytes.min(crowded_port_bytes(self.posts).next_multiple_of(page_size()));
    }

    /// Gives the ranks boxes, if their limits allow that.
    pub fn add_boxes(&mut self, processes: u32) {
        if may_have_boxes() {
            let port_bytes = boxed_port_bytes(processes, self.posts.max(1)).next_multiple_of(page_size());
            (self.has_boxes, self.port_bytes) = (1, self.port_bytes.min(port_bytes));
        }
    }

    /// Where a rank's boxes start in the file of its place, if it has any.
    pub fn boxes_offset(&self, post: usize) -> Option<u64> {
        (self.has_boxes > 0).then(|| (post * BOXES) as u64 * BOX_BYTES)
    }

    /// A file for the boxes of one place, if there are any.
    pub fn create_boxes(&self) -> io::Result<Option<File>> {
        self.boxes_offset(self.posts).map(|bytes| memory_file("hashferry-boxes", bytes)).transpose()
    }

    fn file_bytes(&self) -> u64 {
        self.pair_offset(0, self.paired_ranks().len()) as u64
    }

    pub fn create(&self) -> io::Result<File> {
        let file = memory_file("hashferry-rings", self.file_bytes())?;
        file.write_all_at(self.as_bytes(), 0).map(|()| file)
    }

    pub fn read(file: &File) -> io::Result<Self> {
        let mut layout = Self::new_zeroed();
        file.read_exact_at(layout.as_mut_bytes(), 0).map(|()| layout)
    }

    /// By post. Empty if ranks have no rings between them.
    pub fn paired_ranks(&self) -> &[u32] {
        &self.paired_ranks[..if self.pair_bytes > 0 { self.posts } else { 0 }]
    }

    /// Each place has a run of posts.
    pub fn place_of(&self, post: usize) -> usize {
        post * self.places / self.posts
    }

    fn port_offset(&self, post: usize) -> usize {
        page_size() + (self.posts * BELL_BYTES).next_multiple_of(page_size()) + post * self.port_bytes
    }

    fn pair_offset(&self, low: usize, high: usize) -> usize {
        self.port_offset(self.posts) + (high * high.saturating_sub(1) / 2 + low) * self.pair_bytes
    }

    pub fn port_ring(&self, file: &File, post: usize, is_rank: bool) -> io::Result<Ring> {
        Ring::open(file, self.port_offset(post), self.port_bytes, is_rank)
    }

    pub fn pair_ring(&self, file: &File, post: usize, other: usize) -> io::Result<Ring> {
        Ring::open(file, self.pair_offset(post.min(other), post.max(other)), self.pair_bytes, post < other)
    }

    /// Maps the routers' bells, and the pages with those of these posts.
    pub fn bells(&self, file: &File, posts: std::ops::Range<usize>) -> io::Result<Bells> {
        let first_post = posts.start - posts.start % (page_size() / BELL_BYTES);
        let bytes = ((posts.end - first_post) * BELL_BYTES).max(1).next_multiple_of(page_size());
        let ranks = SharedMemory::map(file, (page_size() + first_post * BELL_BYTES) as u64, bytes)?;
        Ok(Bells { routers: SharedMemory::map(file, 0, page_size())?, ranks, first_post })
    }
}

pub(crate) struct Bells {
    routers: SharedMemory,
    ranks: SharedMemory,
    first_post: usize,
}

impl Bells {
    pub fn router(&self, place: usize) -> Bell<'_> {
        bell(&self.routers, ROUTER_BELLS, place)
    }

    pub fn rank(&self, post: usize) -> Bell<'_> {
        bell(&self.ranks, 0, post - self.first_post)
    }

    /// How often the machine's ranks have fallen asleep, and the count at which a router that [dozes](crate::doze) wakes.
    pub fn naps(&self) -> [&AtomicU32; 2] {
        [NAPS, NAPS + 4].map(|offset| self.routers.half_word(offset))
    }

    /// See [`Port::machine_starts`](super::Port::machine_starts).
    pub fn machine_starts(&self) -> &AtomicU64 {
        self.routers.word(MACHINE_STARTS)
    }

    /// See [`Port::credit_bytes`](super::Port::credit_bytes).
    pub fn credit_bytes(&self) -> &AtomicU32 {
        self.routers.half_word(CREDIT_BYTES)
    }

    pub fn tally(&self, post: usize) -> Tally<'_> {
        Tally { memory: &self.ranks, offset: (post - self.first_post) * BELL_BYTES }
    }
}

fn bell(memory: &SharedMemory, start: usize, index: usize) -> Bell<'_> {
    let (word, bit) = (|index, offset| memory.half_word(start + index * BELL_BYTES + offset), index % 32);
    let (chime, bit) = (word(index - bit, CHIME), NonZeroU32::new(1 << bit).expect("a bit is set"));
    Bell { reasons: word(index, 0), has_left: word(index, 4), chime, bit }
}
