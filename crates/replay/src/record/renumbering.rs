//! The ids that the old ranks' visits have after a resize.
//!
//! A string of the record moves whole, so one entry of a *directory* serves all of its visits. If the directories of all old
//! ranks are small, every rank has them. Otherwise each rank has one, and is asked for it. The ranks form *teams* of as
//! many as there were before, so that each team has all directories and the questions are spread evenly.

use hashferry_core::{Budget, Buffer, PostOptions, Result, World};
use hashferry_packed::bits::{Six, from_six, set_bits, to_six, width_of};
use hashferry_packed::posting::{self, malformed};
use multiversion::multiversion;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::Ids;

/// On more ranks, telling all of them of each string would cost more than the questions do.
const MOST_SHARING_RANKS: u32 = 64;

/// Visits are looked up by runs of their numbers, of which there are at most so many for each string.
const CELLS_PER_STRING: u64 = 3;

/// Where a string of an old rank has gone.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
pub struct Arrival {
    pub old_rank: u32,
    pub string: u32,
    /// The old number of its first visit.
    pub start: u32,
    pub visits: u32,
    /// The new id of that visit.
    pub id: u64,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed(4))]
struct Entry {
    start: u32,
    id: u64,
}

/// Where an old rank's directory starts among the entries and the cells.
#[derive(Clone, Copy, Default)]
struct Section {
    first_entry: u32,
    first_cell: u32,
    cell_bits: u32,
}

struct Directories {
    sections: Vec<Section>,
    /// One for each string, and one more after those of an old rank. Those that are not known yet start past all numbers.
    entries: Buffer<Entry>,
    /// For each run of numbers, the entry of the string that has its first, or else an earlier one.
    cells: Buffer<u32>,
    size: u64,
}

impl Directories {
    /// For old ranks with so many strings, whose numbers are below some end.
    fn new(budget: &Budget, old_ranks: &[[u64; 2]], size: u32) -> Result<Self> {
        let (mut entries, mut cells, mut sections) = (Buffer::new(budget), Buffer::new(budget), Vec::new());
        for &[strings, end] in old_ranks {
            let (first_entry, cell_bits) = (entries.len() as u32, width_of(end / (CELLS_PER_STRING * strings + 1)));
            sections.push(Section { first_entry, first_cell: cells.len() as u32, cell_bits });
            entries.resize(entries.len() + strings as usize + 1, Entry { start: u32::MAX, id: 0 })?;
            cells.resize(cells.len() + end.div_ceil(1 << cell_bits) as usize, first_entry)?;
        }
        Ok(Self { sections, entries, cells, size: size.into() })
    }

    fn add(&mut self, section: usize, Arrival { string, start, visits, id, .. }: Arrival) -> Option<()> {
        let Section { first_entry, first_cell, cell_bits } = *self.sections.get(section)?;
        let entry = first_entry.checked_add(string)?;
        *self.entries.get_mut(entry as usize)? = Entry { start, id };
        let cell = |number: u64| first_cell as usize + number.div_ceil(1 << cell_bits) as usize;
        self.cells.get_mut(cell(start.into())..cell(u64::from(start) + u64::from(visits)))?.fill(entry);
        Some(())
    }

    /// The visit's string must be known, and so must all before it.
    #[inline(always)]
    fn find(&self, section: usize, number: u32) -> u64 {
        let (Section { first_cell, cell_bits, .. }, entries) = (self.sections[section], &self.entries[..]);
        let mut entry = self.cells[first_cell as usize + (u64::from(number) >> cell_bits) as usize] as usize;
        // Few cells reach into a third string, so this leaves no branch to chance.
        entry += usize::from(entries[entry + 1].start <= number);
        while entries[entry + 1].start <= number {
            entry += 1;
        }
        entries[entry].id + u64::from(number.wrapping_sub(entries[entry].start)) * self.size
    }
}

/// The questions of one pass.
struct Inquiry {
    teams: u32,
    /// The first rank of the one that this rank asks.
    team_start: u32,
    /// This rank's: the old rank and the number of each.
    own: Buffer<[u32; 2]>,
    /// Those that have come here, in order of source, and the replies to them.
    asked: Buffer<u32>,
    replies: Buffer<Six>,
    /// In order of source too.
    answers: Buffer<Six>,
}

pub struct Renumbering {
    old: Ids,
    directories: Directories,
    /// Unless every rank has all directories.
    inquiry: Option<Inquiry>,
    /// The ids that a rank may have translated at a time.
    pub most_ids: usize,
    /// No new id is larger.
    pub largest_id: u64,
}

impl Renumbering {
    /// `own` is the strings of this rank's old one, and the end of its numbers. A rank takes about `room_bytes` for this. All
    /// ranks must call it.
    pub(super) fn new(world: &mut World, old_size: u32, own: [u64; 2], room_bytes: usize) -> Result<Self> {
        let (budget, size) = (world.budget().clone(), world.size());
        let mut all = vec![[0; 2]; if size <= MOST_SHARING_RANKS { old_size as usize } else { 0 }];
        all.get_mut(world.rank() as usize).into_iter().for_each(|place| *place = own);
        world.all_reduce(&mut all, |a, b| [a[0] + b[0], a[1] + b[1]])?;
        let string_bytes = size_of::<Entry>() as u64 + CELLS_PER_STRING * size_of::<u32>() as u64;
        let all_bytes: u64 = all.iter().map(|[strings, _]| strings * string_bytes).sum();
        let (directories, inquiry, most_ids) = if !all.is_empty() && all_bytes <= room_bytes as u64 {
            (Directories::new(&budget, &all, size)?, None, SHARED_IDS)
        } else {
            let (replies, answers) = (Buffer::new(&budget), Buffer::new(&budget));
            let (teams, asked) = (size / old_size, Buffer::new(&budget));
            let team_start = world.rank() % teams * old_size;
            let inquiry = Inquiry { teams, team_start, own: Buffer::new(&budget), asked, replies, answers };
            let (holders, mut held) = (holders(world.rank(), old_size, teams), [0; 2]);
            let lanes = holders.take(if world.rank() < old_size { teams as usize } else { 0 });
            posting::send(world, lanes.map(|rank| (rank, own.as_bytes())), posting::even(false), |_, lane| {
                FromBytes::read_from_bytes(lane).map(|sizes| held = sizes).map_err(|_| malformed())
            })?;
            // The last few ranks are in no team, and the others answer for them.
            let most_ids = room_bytes / QUESTION_BYTES * (teams * old_size) as usize / size as usize;
            (Directories::new(&budget, &[held], size)?, Some(inquiry), most_ids.max(LEAST_ASKED_IDS))
        };
        Ok(Self { old: Ids::new(0, old_size), directories, inquiry, most_ids, largest_id: 0 })
    }

    /// Enters the strings that have come to each rank. Returns the largest `rider` of any. All ranks must call it.
    pub(super) fn enter(&mut self, world: &mut World, arrivals: &[Arrival], rider: u64) -> Result<u64> {
        let (is_shared, directories) = (self.inquiry.is_none(), &mut self.directories);
        let receive = |_, lane: &[u8]| {
            let add = |one: &Arrival| directories.add(if is_shared { one.old_rank as usize } else { 0 }, *one);
            <[Arrival]>::ref_from_bytes(lane).ok().and_then(|all| all.iter().try_for_each(add)).ok_or_else(malformed)
        };
        let (options, ranks) = (PostOptions { maxima: &[rider], ..posting::even(false) }, 0..world.size());
        let sent = match self.inquiry {
            None => posting::send(world, ranks.map(|rank| (rank, arrivals.as_bytes())), options, receive),
            Some(Inquiry { teams, .. }) => {
                let old_size = self.old.size;
                let copies = arrivals
                    .iter()
                    .flat_map(|one| holders(one.old_rank, old_size, teams).map(|rank| (rank, one.as_bytes())));
                posting::send(world, copies, options, receive)
            }
        };
        sent.map(|(_, largest)| largest)
    }

    /// Replaces each id that is not 0 with its new one. All ranks must go on calling it, with or without ids, until it returns false.
    pub fn translate(&mut self, world: &mut World, ids: &mut [u64], has_more: bool) -> Result<bool> {
        let Some(inquiry) = &mut self.inquiry else {
            look_up(&self.directories, self.old, ids);
            return Ok(has_more);
        };
        let Inquiry { team_start, own, asked, replies, answers, .. } = inquiry;
        list_questions(self.old, ids, own)?;
        let (questions, mut askers) =
            (own.iter().map(|[rank, number]| (*team_start + rank, number.as_bytes())), Vec::new());
        asked.clear();
        let (has_more, _) =
            posting::send(world, questions, PostOptions { has_more, ..Default::default() }, |source, lane| {
                posting::append(asked, lane).map(|count| askers.push((source, asked.len() - count..asked.len())))
            })?;

        replies.set_len(asked.len())?;
        replies.iter_mut().zip(asked.iter()).for_each(|(id, &number)| *id = to_six(self.directories.find(0, number)));
        let lanes = askers.iter().map(|(rank, places)| (*rank, replies[places.clone()].as_bytes()));
        let mut starts = vec![0; self.old.size as usize];
        answers.clear();
        // A rank gets no more than it has asked for.
        posting::send(world, lanes, posting::even(false), |source, lane| {
            *starts.get_mut(source.wrapping_sub(*team_start) as usize).ok_or_else(malformed)? = answers.len() as u32;
            posting::append(answers, lane).map(drop)
        })?;
        if answers.len() != own.len() {
            return Err(malformed());
        }
        take_answers(own, answers, &mut starts, ids);
        Ok(has_more)
    }
}

/// The ranks that have an old rank's directory.
fn holders(old_rank: u32, old_size: u32, teams: u32) -> impl Iterator<Item = u32> + Clone {
    (0..teams).map(move |team| team * old_size + old_rank)
}

/// With no question to ask, a few ids at a time stay in the cache.
const SHARED_IDS: usize = 4096;

/// What a question takes on the rank that answers it, and the fewest that are worth a pass.
const QUESTION_BYTES: usize = 16;
const LEAST_ASKED_IDS: usize = 512;

/// Shows the place of each id that is not 0.
#[inline(always)]
fn each_present(ids: &mut [u64], mut visit: impl FnMut(&mut u64)) {
    for ids in ids.chunks_mut(64) {
        let present = ids.iter().enumerate().fold(0, |mask, (place, &id)| mask | u64::from(id != 0) << place);
        set_bits(present).for_each(|place| visit(&mut ids[place]));
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn look_up(directories: &Directories, old: Ids, ids: &mut [u64]) {
    each_present(
        ids,
        #[inline(always)]
        |id| {
            let (rank, number) = old.split(*id);
            *id = directories.find(rank as usize, number as u32);
        },
    );
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn list_questions(old: Ids, ids: &[u64], questions: &mut Buffer<[u32; 2]>) -> Result<()> {
    questions.set_len(ids.len())?;
    let (room, mut count) = (&mut questions[..], 0);
    for &id in ids {
        let (rank, number) = old.split(id.max(1));
        room[count] = [rank, number as u32];
        count += usize::from(id != 0);
    }
    questions.truncate(count);
    Ok(())
}

/// `starts` says where each old rank's answers lie.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn take_answers(questions: &[[u32; 2]], answers: &[Six], starts: &mut [u32], ids: &mut [u64]) {
    let mut next = 0;
    each_present(
        ids,
        #[inline(always)]
        |id| {
            let start = &mut starts[questions[next][0] as usize];
            (*id, *start, next) = (from_six(answers[*start as usize]), *start + 1, next + 1);
        },
    );
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(2),
        cases: 48,
        ..Default::default()
    })]

    /// A string is the numbers that are skipped before it, and its visits. All old ranks have the same.
    #[test]
    fn every_visit_gets_the_id_of_its_place_in_its_string(
        strings in proptest::collection::vec((proptest::prop_oneof![9 => 0..1u32, 1 => 0..1u32 << 26], 1..300u32), 1..40),
        (old_size, more, is_shared) in (1..4u32, 1..7u32, proptest::bool::ANY),
    ) {
        let size = old_size + more;
        let (mut arrivals, mut start) = (Vec::new(), 0);
        for (string, &(gap, visits)) in (0..).zip(&strings) {
            let id = |old_rank| 1 + (u64::from(old_rank * 64 + string) << 20);
            arrivals.extend((0..old_size).map(|old_rank| Arrival { old_rank, string, start: start + gap, visits, id: id(old_rank) }));
            start += gap + visits;
        }
        let check = |world: &mut World| {
            let own = [strings.len() as u64, start.into()].map(|count| count * u64::from(world.rank() < old_size));
            let mut renumbering = Renumbering::new(world, old_size, own, usize::from(is_shared) << 20)?;
            let come = Vec::from_iter(arrivals.iter().copied().skip(world.rank() as usize).step_by(size as usize).rev());
            let rider = renumbering.enter(world, &come, world.rank().into())?;
            let (mut ids, mut expected) = (vec![0], vec![0]);
            for &Arrival { old_rank, start, visits, id, .. } in &arrivals {
                ids.extend((start..start + visits).map(|number| Ids::new(old_rank, old_size).own(number.into())).chain([0]));
                expected.extend((0..visits).map(|visit| id + u64::from(visit * size)).chain([0]));
            }
            renumbering.translate(world, &mut ids, false)?;
            Ok(ids == expected && rider == u64::from(size - 1) && renumbering.inquiry.is_none() == is_shared)
        };
        assert!(hashferry_core::local::run(size, check).unwrap().into_iter().all(|is_right| is_right));
    }
}
