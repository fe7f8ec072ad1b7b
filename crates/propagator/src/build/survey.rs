//! The one reduction of a stage. It gives the verdict on that stage, and what a sample of rows shows of the next.

use hashferry_core::{Result, World};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::dealing::{Dealing, PARTS, is_lumpy, part};
use super::homes::{Loads, Room};
use super::lens::{Lens, Numbers, Seen};
use super::listed::{Front, Listed};
use super::load::Load;
use super::terms::Terms;
use crate::limits::{BATCH, FLOOD_CLASSES, class_limit, class_room};

/// A rank looks at about so many rows, but at no fewer than one in the most below.
const SAMPLED_ROWS: usize = 256;
const MOST_STRIDE: usize = 64;

fn stride(own_rows: usize) -> usize {
    (own_rows / SAMPLED_ROWS).clamp(1, MOST_STRIDE)
}

/// What ranks add up.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Tally {
    pub visits: u64,
    pub pairs: u64,
    /// The rows that came to blocks.
    pub taken: u64,
    /// The notices that wait for the next pass, and the answers.
    pub notices: u64,
    pub answers: u64,
    pub filed: u64,
    rows: u64,
    /// The next four are estimates, unless this is 0.
    unseen_rows: u64,
    zeros: u64,
    acted: u64,
    askers: u64,
    acted_by_part: [Load; PARTS],
    /// Of these two, the largest is taken.
    pub largest_class: u64,
    pub largest_visit: u64,
    /// The fields of a [`Room`], once all ranks' [`Loads`] are known.
    room: [u32; 2],
}

/// What all ranks know before a stage.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Survey {
    pub terms: u64,
    pub rows: u64,
    /// Estimates: the rows that are 0, those that a gate could pair, and those of them that could ask.
    pub zeros: u64,
    pub acted: u64,
    pub askers: u64,
    /// It is false only if no term can ask.
    pub may_pair: bool,
    pub has_mail: bool,
    /// Some class is so large that its rank must not be sent it, or several that could meet. One term that the sample missed could call for it.
    pub has_flood: bool,
    /// Of the stage that was surveyed. A shorter one has other classes.
    pub gates: usize,
    pub dealing: Option<Dealing>,
    pub room: Room,
}

impl Survey {
    /// Whether a stage of so many gates can go by it.
    pub fn serves(&self, gates: usize) -> bool {
        self.gates == gates || !self.has_flood && self.dealing.is_none()
    }
}

impl Tally {
    pub fn new() -> Self {
        Self::new_zeroed()
    }

    /// Terms that are 0 travel only while they have rows.
    pub fn sample(
        &mut self,
        terms: &Terms,
        lens: &mut Lens,
        listed: &mut Listed,
        zeros_travel: bool,
        loads: &mut Loads,
    ) -> Result<()> {
        let (stride, mut seen) = (stride(terms.len()), Seen::EMPTY);
        (self.rows, self.unseen_rows) = (terms.len() as u64, u64::from(stride > 1));
        let (weight, has_first_orders, mut passed) = (stride as u64, terms.has_first_orders(), 0usize);
        // Rows have no order, so a sheet's share is taken from its front, where they are found at once.
        let shares = terms.fronts().map(move |Front { sheet, rows }| {
            passed += rows;
            Front { sheet, rows: passed.div_ceil(stride) - (passed - rows).div_ceil(stride) }
        });
        let (mut fronts, mut has_more) = (shares.filter(|front| front.rows > 0), true);
        lens.prepare(terms)?;
        while has_more {
            listed.truncate(0);
            while has_more && 4 * listed.len() < 3 * BATCH {
                has_more = listed.add_group(terms, &mut fronts)?;
            }
            for rows in listed.batches(0) {
                let mut batch = listed.batch(rows);
                lens.look(terms, &batch, &mut seen);
                lens.scale(&mut batch, &seen);
                for entry in 0..batch.places.len() {
                    let (numbers, mask) = (Numbers::of(&batch, entry), seen.masks()[entry]);
                    let is_zero = numbers.is_zero(has_first_orders);
                    let is_acted = (zeros_travel || !is_zero) && mask != 0;
                    self.zeros += weight * u64::from(is_zero);
                    self.acted += weight * u64::from(is_acted);
                    self.askers += weight * u64::from(lens.asks(numbers, mask, has_first_orders));
                    let [acted, zeros] = [is_acted, is_zero].map(|counts| Load::new(weight * u64::from(counts)));
                    self.acted_by_part[part(seen.classes[entry])] += acted;
                    loads.rows[seen.mark(entry)] += acted;
                    loads.notices[seen.mark(entry)] += zeros;
                }
            }
        }
        Ok(())
    }

    /// All ranks must call it.
    pub fn add_up(self, world: &mut World) -> Result<Self> {
        let mut all = [self];
        world.all_reduce(&mut all, |a, b| Self::sum(&a, &b)).map(|()| all[0])
    }

    /// The same while zeros have homes. Other builds are spared the longer reduction.
    pub fn add_up_with(self, world: &mut World, loads: Loads, home_bits: u32) -> Result<Self> {
        #[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
        #[repr(C)]
        struct Both(Tally, Loads);

        let mut all = [Both(self, loads)];
        world.all_reduce(&mut all, |a, b| Both(Self::sum(&a.0, &b.0), a.1.and(&b.1)))?;
        let [Both(all, loads)] = all;
        let room = loads.room([all.rows, all.filed], world.size(), home_bits);
        Ok(Self { room: [room.for_rows, room.for_zeros].map(u32::from), ..all })
    }

    fn sum(a: &Self, b: &Self) -> Self {
        Self {
            visits: a.visits + b.visits,
            pairs: a.pairs + b.pairs,
            taken: a.taken + b.taken,
            notices: a.notices + b.notices,
            answers: a.answers + b.answers,
            filed: a.filed + b.filed,
            rows: a.rows + b.rows,
            unseen_rows: a.unseen_rows + b.unseen_rows,
            zeros: a.zeros + b.zeros,
            acted: a.acted + b.acted,
            askers: a.askers + b.askers,
            acted_by_part: std::array::from_fn(|part| a.acted_by_part[part] + b.acted_by_part[part]),
            largest_class: a.largest_class.max(b.largest_class),
            largest_visit: a.largest_visit.max(b.largest_visit),
            room: [0; 2],
        }
    }

    /// Of the stage with this number, which the lens was at.
    pub fn survey(&self, words: usize, lens: &Lens, processes: u32, stage: usize) -> Survey {
        let Self { rows, zeros, acted, askers, .. } = *self;
        let (terms, may_pair) = (rows + self.filed, askers + self.unseen_rows > 0);
        let (limit, room) = (class_limit(terms, processes, words), class_room(terms, processes, words));
        let stride = stride((rows / u64::from(processes)) as usize);
        let has_flood = self.has_flood((limit as f64).max(room as f64 / FLOOD_CLASSES))
            || is_lumpy(&self.acted_by_part, stride, processes, rows);
        Survey {
            terms,
            rows,
            zeros,
            acted,
            askers,
            may_pair,
            has_mail: self.notices + self.answers > 0,
            has_flood,
            gates: lens.extent().gates,
            dealing: Dealing::of(&self.acted_by_part, stride, processes, stage),
            room: Room { for_rows: self.room[0] != 0, for_zeros: self.room[1] != 0 },
        }
    }

    /// Whether one part stands out from the others by more than chance and a few classes within the limit explain.
    fn has_flood(&self, limit: f64) -> bool {
        let parts = self.acted_by_part.map(|load| load.rows() as f64);
        let mean = parts.iter().sum::<f64>() / PARTS as f64;
        // The standard deviation, from the mean absolute one, which a single flood raises far less.
        let deviation = 1.25 * parts.iter().map(|part| (part - mean).abs()).sum::<f64>() / PARTS as f64;
        // Classes within the limit give a deviation of that root at most.
        let chance = 6.0 * deviation.min((mean * limit).sqrt());
        parts.iter().any(|&part| part > mean + chance + FLOOD_CLASSES * limit)
    }
}

#[test]
fn a_flood_and_an_uneven_home_show_among_trillions_of_rows() {
    const PROCESSES: u32 = 16_384;
    const OWN_ROWS: u64 = 300_000_007;
    let rows = OWN_ROWS * u64::from(PROCESSES);
    let limit = class_limit(rows, PROCESSES, 4);
    let survey = |more_rows: u64| {
        let (mut own, mut own_loads) = (Tally::new(), Loads::new_zeroed());
        own.acted_by_part.fill(Load::new(OWN_ROWS / PARTS as u64));
        own.acted_by_part[7] += Load::new(more_rows / u64::from(PROCESSES));
        (own_loads.rows, own_loads.notices) = (own.acted_by_part, own.acted_by_part);
        let doubled = |(all, loads): (Tally, Loads), _| (Tally::sum(&all, &all), loads.and(&loads));
        let (all, loads) = (0..PROCESSES.ilog2()).fold((own, own_loads), doubled);
        let room = loads.room([rows, 0], PROCESSES, u8::BITS);
        [all.has_flood(limit as f64), room.for_rows, room.for_zeros]
    };
    assert_eq!(survey(limit), [false, true, true]);
    assert_eq!(survey(8 * limit), [true, true, true]);
    assert_eq!(survey(rows / PARTS as u64), [true, false, false]);
}
