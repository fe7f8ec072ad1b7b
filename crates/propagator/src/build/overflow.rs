//! The unsent notices that a rank need not keep in memory. A large stage makes one for every third term, and none may leave
//! before the stage's verdict.

use hashferry_core::engine::{Shelf, ShelfReader, Shelving};
use hashferry_core::{Buffer, Error, Result, Save, World};
use zerocopy::{FromBytes, IntoBytes};

use super::fingerprint::Tail;
use super::notice::Notice;

pub const SHELF: &str = "shelved notices";
const COUNT: &str = "count of shelved notices";
const STRING_BYTES: usize = 32 << 10;

/// The shelf has runs, each of which is its numbers of notices and of tails, and then those.
pub struct Overflow {
    shelf: Shelf,
    reader: Option<ShelfReader>,
    /// Those that have yet to be taken back.
    pub len: usize,
    /// So many of the first notices stay in memory.
    kept: usize,
}

impl Overflow {
    pub fn new(world: &World, kept: usize) -> Self {
        Self { shelf: Shelf::new(world, SHELF, Shelving::MemoryIfRoom), reader: None, len: 0, kept }
    }

    /// The same as a new one, but with this one's pages.
    pub fn renew(&mut self, world: &World, kept: usize) {
        self.clear();
        self.shelf.renew(world, Shelving::MemoryIfRoom);
        self.kept = kept;
    }

    /// It must be renewed before it takes any more.
    pub fn clear(&mut self) {
        (self.reader, self.len) = (None, 0);
    }

    pub fn restore(world: &mut World) -> Result<Option<Self>> {
        let Some(len) = world.saved().optional_value(COUNT)? else { return Ok(None) };
        let shelf = Shelf::restore(world, SHELF, Shelving::MemoryIfRoom)?;
        Ok(Some(Self { shelf, reader: None, len, kept: usize::MAX }))
    }

    /// None may have been taken back.
    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        if self.len > 0 {
            self.shelf.save(save.value(COUNT, &self.len));
        }
    }

    pub fn take_from(&mut self, notices: &mut Buffer<Notice>, tails: &mut Buffer<Tail>) -> Result<()> {
        if notices.len() <= self.kept {
            return Ok(());
        }
        let (run, its_tails) = (&notices[self.kept..], tails.get(self.kept..).unwrap_or_default());
        for bytes in [[run.len() as u32, its_tails.len() as u32].as_bytes(), run.as_bytes(), its_tails.as_bytes()] {
            self.shelf.open().extend_from_slice(bytes)?;
        }
        self.len += run.len();
        notices.truncate(self.kept);
        tails.truncate(self.kept);
        self.shelf.seal_from(STRING_BYTES)
    }

    /// Must follow the last that it takes.
    pub fn seal(&mut self) -> Result<()> {
        self.shelf.seal_from(1)
    }

    /// Appends the next run. There must be one.
    pub fn give_back(&mut self, notices: &mut Buffer<Notice>, tails: &mut Buffer<Tail>) -> Result<()> {
        if self.reader.is_none() {
            self.shelf.close()?;
            self.reader.insert(self.shelf.reader()?).start(0..self.shelf.len(), 0..0);
        }
        let run = self.reader.as_mut().expect("it was made").take(take_run)?.flatten();
        append_run(run, notices, tails).map(|count| self.len -= count)
    }
}

/// Returns the number of its notices.
pub fn append_run(run: Option<[&[u8]; 2]>, notices: &mut Buffer<Notice>, tails: &mut Buffer<Tail>) -> Result<usize> {
    let [run, its_tails] = run.ok_or_else(|| Error::Malformed("shelved notices do not decode".into()))?;
    notices.extend_by(run.len() / size_of::<Notice>())?.as_mut_bytes().copy_from_slice(run);
    tails.extend_by(its_tails.len() / size_of::<Tail>())?.as_mut_bytes().copy_from_slice(its_tails);
    Ok(run.len() / size_of::<Notice>())
}

pub fn take_run<'a>(bytes: &mut &'a [u8]) -> Option<[&'a [u8]; 2]> {
    let [notices, tails] = <[u32; 2]>::read_from_bytes(bytes.split_off(..8)?).ok()?.map(|count| count as usize);
    Some([bytes.split_off(..notices * size_of::<Notice>())?, bytes.split_off(..tails * size_of::<Tail>())?])
}

#[test]
fn notices_come_back_in_their_order_with_their_tails() {
    let check = |world: &mut World| {
        let (mut overflow, mut all) = (Overflow::new(world, 100), Vec::new());
        let (mut notices, mut tails) = (Buffer::<Notice>::new(world.budget()), Buffer::new(world.budget()));
        for number in 0..20_000u16 {
            notices.extend_by(1)?.as_mut_bytes().fill((number % 251) as u8);
            tails.push(number)?;
            all.extend_from_slice(notices[notices.len() - 1].as_bytes());
            if number % 40 == 39 {
                overflow.take_from(&mut notices, &mut tails)?;
            }
        }
        overflow.seal()?;
        assert_eq!((notices.len(), overflow.len), (100, 19_900));
        while overflow.len > 0 {
            overflow.give_back(&mut notices, &mut tails)?;
        }
        Ok(notices.as_bytes() == all && tails.iter().copied().eq(0..20_000))
    };
    assert_eq!(hashferry_core::local::run(1, check).unwrap(), [true]);
}
