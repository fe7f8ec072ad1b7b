//! Strings repeat even when angles do not. A circuit's distinct tests are numbered as they first appear, and each 64 are a
//! *panel*. An output that waits through many stages then needs only one mask for each panel.

use std::ops::Range;

use hashferry_core::{Budget, Buffer, Reservation, Result};
use xxhash_rust::xxh3::xxh3_128;
use zerocopy::IntoBytes;

use super::Plan;
use super::block::Block;
use super::legs::Legs;
use super::masks::{Masker, Planes};
use crate::Circuit;
use crate::limits::STAGE_GATES;

/// What panels may take at one point, besides an eighth of the rank's plan. They do not shrink as ranks are added.
const PANEL_BYTES: u64 = 192 << 10;

/// For a gate: its test's number, its cosine and its flow. For a stage: its panels, its first gate and a flag.
const GATE_BYTES: usize = 2 + 8 + 8;
const STAGE_BYTES: usize = 8 + 4 + 1;

/// One word says which of them a stage touches.
const MOST_PANELS: usize = 64;

/// In the time of one mask: making a stage's tables, making those of a panel's products, and taking in a stage's cosines.
const STAGE_COST: usize = 96;
const RANGE_COST: usize = 32;
const TOUCH_COST: usize = 12;

pub struct Panel {
    masker: Masker,
    /// The stage whose shifts that has.
    stage: usize,
    /// The tests that are those of channels.
    pub channels: u64,
}

impl Panel {
    /// For the paths of a stage.
    pub fn masker(&mut self, stage: usize, shifts: &Planes) -> &Masker {
        if std::mem::replace(&mut self.stage, stage) != stage {
            self.masker.set_shifts(shifts);
        }
        &self.masker
    }
}

pub struct Panels {
    pub all: Vec<Panel>,
    /// For each gate, that of its test. One that scales nothing has the first past all panels.
    pub numbers: Buffer<u16>,
    /// For each stage, the panels that its gates are in.
    pub touched: Buffer<u64>,
    /// The first gate of each stage, and the end of the last.
    starts: Buffer<u32>,
    charge: Reservation,
}

impl Panels {
    /// Unless no output of this rank waits through several stages, or they would take too much room. It `has_channels` if those
    /// are cosines like any other.
    pub fn of(budget: &Budget, circuit: &Circuit, plan: &Plan, has_channels: bool) -> Result<Option<Self>> {
        let (stages, gates) = (plan.stages.len(), circuit.gate_count());
        let room_bytes =
            (PANEL_BYTES + plan.bytes() / 8).saturating_sub((GATE_BYTES * gates + STAGE_BYTES * stages) as u64);
        if room_bytes == 0 || (0..stages).all(|stage| plan.stage(stage).outputs.furthest as usize <= stage + 2) {
            return Ok(None);
        }
        let (mut numbers, mut touched, mut starts) = (Vec::with_capacity(gates), vec![0; stages], vec![0]);
        let mut tests = Tests::default();
        for (stage, touched) in touched.iter_mut().enumerate() {
            circuit.each_gate(plan.stage(stage).gates(), |gate| {
                let is_rate = gate.angle.is_rate();
                let number = if is_rate && !has_channels { u16::MAX } else { tests.number(&gate.test, is_rate) };
                *touched |= 1u64.checked_shl(u32::from(number) / 64).unwrap_or(0);
                numbers.push(number);
            })?;
            starts.push(numbers.len() as u32);
            if tests.panels.len() > MOST_PANELS || tests.bytes() > room_bytes {
                return Ok(None);
            }
        }
        // Nothing is charged until it is known to stay, since a job's need is the most that it has had charged.
        let mut panels = Self {
            all: Vec::with_capacity(tests.panels.len()),
            numbers: Buffer::new(budget),
            touched: Buffer::new(budget),
            starts: Buffer::new(budget),
            charge: budget.empty("the gates that terms wait through"),
        };
        panels.charge.resize(tests.bytes())?;
        numbers.iter_mut().for_each(|number| *number = (*number).min((STAGE_GATES * tests.panels.len()) as u16));
        panels.numbers.extend_from_slice(&numbers)?;
        panels.touched.extend_from_slice(&touched)?;
        panels.starts.extend_from_slice(&starts)?;
        for (columns, channels) in tests.panels {
            let mut masker = Masker::empty();
            masker.set_tests(&columns);
            panels.all.push(Panel { masker, stage: usize::MAX, channels });
        }
        Ok(Some(panels))
    }

    /// The panels that a block's outputs wait through, if those take less work than its stages or legs would. Otherwise none.
    #[inline(always)]
    pub fn choose(&self, block: &Block, stage: usize, legs: Option<&Legs>) -> u64 {
        let (mut by_stages, mut by_panels, mut all) = (0, 0, 0);
        for (stages, front) in block.fronts(stage) {
            let mut own = 0;
            for (later, &touched) in stages.clone().zip(&self.touched[stages]) {
                let has_masks =
                    legs.map_or(touched != 0, |legs| later == stage + 1 || legs.leg(later) != legs.leg(later - 1));
                by_stages += usize::from(has_masks) * (front.visits + STAGE_COST);
                by_panels += touched.count_ones() as usize * TOUCH_COST;
                own |= touched;
            }
            // A mask of a panel has more bits than one of a stage, which can also often serve a whole group.
            by_panels += (own & !all).count_ones() as usize * (front.visits + front.visits / 3);
            by_panels += own.count_ones() as usize * RANGE_COST;
            all |= own;
        }
        if by_panels < by_stages { all } else { 0 }
    }

    /// Those of some stages that have a gate in a panel.
    #[inline(always)]
    pub fn touching(&self, panel: usize, stages: Range<usize>) -> impl Iterator<Item = usize> {
        stages.filter(move |&stage| self.touched[stage] >> panel & 1 != 0)
    }

    #[inline(always)]
    pub fn gates(&self, stage: usize) -> Range<usize> {
        self.starts[stage] as usize..self.starts[stage + 1] as usize
    }
}

/// Each word that some of a panel's tests have, with those that have each of its bits.
type Columns = Vec<(usize, [u64; 64])>;

/// The distinct tests so far.
#[derive(Default)]
struct Tests {
    /// In order, each with its test's number. That of a channel differs from that of a rotation.
    digests: Vec<([u8; 16], u16)>,
    /// Each with its channels.
    panels: Vec<(Columns, u64)>,
}

impl Tests {
    fn number(&mut self, bits: &[u32], is_rate: bool) -> u16 {
        let (digest, number) = ((xxh3_128(bits.as_bytes()) ^ u128::from(is_rate)).to_le_bytes(), self.digests.len());
        match self.digests.binary_search_by_key(&digest, |known| known.0) {
            Ok(place) => return self.digests[place].1,
            Err(place) => self.digests.insert(place, (digest, number as u16)),
        }
        self.panels.resize_with(number / STAGE_GATES + 1, Default::default);
        let ((columns, channels), test) = (&mut self.panels[number / STAGE_GATES], 1 << (number % STAGE_GATES));
        *channels |= test * u64::from(is_rate);
        for (word, bit) in bits.iter().map(|&bit| (bit as usize / 64, bit as usize % 64)) {
            let place = columns.binary_search_by_key(&word, |own| own.0).unwrap_or_else(|place| {
                columns.insert(place, (word, [0; 64]));
                place
            });
            columns[place].1[bit] ^= test;
        }
        number as u16
    }

    /// What their panels will take.
    fn bytes(&self) -> u64 {
        self.panels.iter().map(|(columns, _)| (size_of::<Panel>() + columns.len() * Masker::WORD_BYTES) as u64).sum()
    }
}
