//! Reading a shelf, a run of strings at a time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::file::window_bytes;
use super::stock::{Fetched, SharedStock, Stock};
use super::window::SharedWindow;
use super::{Sealed, is_swollen, span};
use crate::{Buffer, Reservation, Result};

/// Reads the strings of a [`Shelf`](super::Shelf), and checks each against its checksum whenever it comes to it.
///
/// A string that fails is an [`Error::Damaged`](crate::Error::Damaged).
pub struct ShelfReader {
    index: Arc<Buffer<Sealed>>,
    stock: Arc<SharedStock>,
    /// For the room, which the window may trade for another.
    _charge: Reservation,
    /// For the largest volume. It has no pages until a volume is copied.
    room: Buffer<u8>,
    window: Option<Arc<SharedWindow>>,
    /// Its caller may drop it too soon to pay for one.
    pub(super) shuns_window: bool,
    /// The volume at hand, and which of the shelf's bytes it has.
    volume: (Fetched, Range<u64>),
    /// What is left of the string at hand, within that volume.
    unread: Range<usize>,
    /// What is left of the run, and the run that is expected next.
    runs: [Range<usize>; 2],
    /// The volumes that the disk was told to read, each with what that takes from it.
    ordered: VecDeque<(usize, u64)>,
}

impl ShelfReader {
    pub(super) fn new(index: Arc<Buffer<Sealed>>, stock: Arc<SharedStock>, is_charged: bool) -> Result<Self> {
        let (mut charge, mut room, largest_bytes) = {
            let stock = stock.lock();
            (stock.budget().empty(stock.name), stock.new_buffer(), stock.largest_bytes())
        };
        charge.resize(if is_charged { largest_bytes } else { 0 })?;
        room.set_len(largest_bytes as usize)?;
        let (volume, runs, ordered) = ((Fetched::Copied(0), 0..0), [0..0, 0..0], VecDeque::new());
        Ok(Self {
            index,
            stock,
            _charge: charge,
            room,
            window: None,
            shuns_window: false,
            volume,
            unread: 0..0,
            runs,
            ordered,
        })
    }

    /// Starts on a run of strings. The disk reads ahead through it, and on into the run that will come `next`.
    pub fn start(&mut self, strings: Range<usize>, next: Range<usize>) {
        (self.runs, self.unread) = ([strings, next], 0..0);
        let stock = self.stock.clone();
        if stock.lock().may_read_disk() {
            self.fit_window();
            self.read_ahead(&mut stock.lock());
        }
    }

    fn fit_window(&mut self) {
        if !self.shuns_window && self.stock.lock().suits_window() {
            let window = self.window.get_or_insert_with(|| SharedWindow::new(&self.stock.lock()));
            window.lock().open();
        } else if let Some(window) = &self.window {
            window.lock().shrink_to(0);
        }
    }

    /// [Starts](Self::start) on a run, and takes the whole of its first string.
    pub fn get(&mut self, strings: Range<usize>, next: Range<usize>) -> Result<&[u8]> {
        self.start(strings, next);
        self.open_next()?;
        let bytes = self.unread.len();
        self.unread.start = self.unread.end;
        Ok(self.last_bytes(bytes))
    }

    /// Lets `parse` take an item off the front of what is left of a string, going on to the run's next string if nothing
    /// is. There is `None` at the end of the run.
    #[inline(always)]
    pub fn take<'a, T>(&'a mut self, parse: impl FnOnce(&mut &'a [u8]) -> T) -> Result<Option<T>> {
        while self.unread.is_empty() {
            if self.runs[0].is_empty() {
                return Ok(None);
            }
            self.open_next()?;
        }
        let mut bytes = &bytes_of(&self.volume.0, &self.room)[self.unread.clone()];
        let item = parse(&mut bytes);
        self.unread.start = self.unread.end - bytes.len();
        Ok(Some(item))
    }

    /// The last so many bytes of the string at hand, whether they have been taken or not.
    #[inline]
    pub fn last_bytes(&self, bytes: usize) -> &[u8] {
        &bytes_of(&self.volume.0, &self.room)[self.unread.end - bytes..self.unread.end]
    }

    /// Between runs, returns the pages of a volume far larger than usual.
    pub fn rest(&mut self) {
        if is_swollen(&self.volume.1) {
            let bytes = self.room.len();
            (self.volume, self.unread) = ((Fetched::Copied(0), 0..0), 0..0);
            self.room.rest();
            self.room.set_len(bytes).expect("it has kept its charge");
        }
    }

    fn open_next(&mut self) -> Result<()> {
        let string = self.runs[0].start;
        let Range { start, end } = span(&self.index, &(string..string + 1));
        if start != end && !self.volume.1.contains(&start) {
            self.volume = (Fetched::Copied(0), 0..0);
            let stock = self.stock.clone();
            let mut stock = stock.lock();
            self.volume = stock.fetch(start, &mut self.room, self.window.as_deref())?;
            self.read_ahead(&mut stock);
        }
        let within = |at: u64| if start == end { 0 } else { at.wrapping_sub(self.volume.1.start) as usize };
        let unread = within(start)..within(end);
        // The damage may be in the index too.
        if bytes_of(&self.volume.0, &self.room).get(unread.clone()).map(crc32fast::hash)
            != Some(self.index[string].checksum)
        {
            return Err(self.stock.lock().damage_at(start));
        }
        (self.runs[0].start, self.unread) = (string + 1, unread);
        Ok(())
    }

    /// Keeps a window of the coming volumes on order.
    fn read_ahead(&mut self, stock: &mut Stock) {
        if !stock.may_read_disk() {
            return;
        }
        let at_hand = stock.volumes_of(self.volume.1.clone());
        let runs = self.runs.each_ref().map(|run| stock.volumes_of(span(&self.index, run)));
        let coming = runs.iter().cloned().flatten().filter(|number| !at_hand.contains(number)).take(MOST_ORDERS);
        if let Some(mut window) = self.window.as_deref().map(SharedWindow::lock).filter(|window| window.is_open()) {
            window.keep_only(|number| runs.iter().any(|run| run.contains(&number)));
            for number in coming {
                if stock.has_left(number) && !window.order(stock, number) {
                    break;
                }
            }
            return self.ordered.clear();
        }
        let (mut left_bytes, earlier) = (window_bytes(stock.budget()), std::mem::take(&mut self.ordered));
        for number in coming {
            let known = earlier.iter().find(|order| order.0 == number).copied();
            let order = known.unwrap_or_else(|| (number, stock.read_ahead(number)));
            self.ordered.push_back(order);
            let Some(bytes) = left_bytes.checked_sub(order.1) else { break };
            left_bytes = bytes;
        }
    }
}

/// The volumes that a reader looks ahead, which bounds its work where few are on the disk.
const MOST_ORDERS: usize = 64;

#[inline(always)]
fn bytes_of<'a>(volume: &'a Fetched, room: &'a [u8]) -> &'a [u8] {
    match volume {
        Fetched::InPlace(memory) => memory,
        Fetched::Copied(start) => &room[*start..],
    }
}
