//! What a replay holds beside its slots, if it runs from both ends at once.
//!
//! Adjoints do not depend on values. So the backward pass can start with the forward one and share its rounds, which halves
//! them. Each stage is still run twice, and finds its slopes when the second pass comes by.
//!
//! | half | first | then |
//! | --- | --- | --- |
//! | earlier | values, which stay in the slots | slopes and adjoints |
//! | later | adjoints, which stay in the slots | slopes and values |

use hashferry_core::engine::OpposedLayers;
use hashferry_core::{Buffer, Result, Save, World};
use hashferry_packed::tables::PerPoint;

use super::saving::refill;
use crate::plan::Halves;

pub const STRADDLING: &str = "straddling numbers";

/// Both passes come to a slot that the earlier half fills for the later one before they meet. Its value waits here until
/// then, and its adjoint from then on.
pub struct Straddling {
    /// The first stage of the later half.
    pub middle: usize,
    slots: Buffer<u32>,
    numbers: Buffer<f64>,
    /// Where those of each stage's blocks start, and those of each round.
    starts: Buffer<u32>,
    /// The next adjoint to be taken.
    next: usize,
}

impl Straddling {
    /// Starts on the values of some blocks or of a round.
    pub fn push_start(&mut self) -> Result<()> {
        self.starts.push(self.slots.len() as u32)
    }

    pub fn hold<const L: usize>(&mut self, slots: &[u32], values: &[PerPoint<L>]) -> Result<()> {
        self.slots.extend_from_slice(slots)?;
        self.numbers.extend_from_slice(values.as_flattened())
    }

    /// For when the passes meet.
    pub fn swap<const L: usize>(&mut self, inputs: &mut [PerPoint<L>]) {
        for (&slot, number) in self.slots.iter().zip(self.numbers.as_chunks_mut().0) {
            std::mem::swap(&mut inputs[slot as usize], number);
        }
        self.slots.clear();
    }

    /// Goes back to the last start, to take the adjoints in the order in which the values came.
    pub fn pop_start(&mut self) {
        let last = self.starts.len() - 1;
        self.next = self.starts[last] as usize;
        self.starts.truncate(last);
    }

    pub fn take<const L: usize>(&mut self, count: usize) -> &[PerPoint<L>] {
        self.next += count;
        &self.numbers.as_chunks().0[self.next - count..self.next]
    }
}

pub struct Meeting {
    pub halves: Halves,
    pub straddling: Straddling,
    /// Those of the later half's outputs that leave the rank and are not [parked](Self::park), with the earliest stage's on top.
    adjoints: Buffer<f64>,
    pub layers: OpposedLayers,
}

impl Meeting {
    /// Reserves what one point takes.
    pub fn new(world: &World, halves: Halves) -> Result<Self> {
        let budget = world.budget();
        let straddling = Straddling {
            middle: halves.middle,
            slots: Buffer::zeroed(budget, halves.straddling)?,
            numbers: Buffer::zeroed(budget, halves.straddling)?,
            starts: Buffer::zeroed(budget, 2 * halves.earlier_rows)?,
            next: 0,
        };
        let (adjoints, layers) = (Buffer::zeroed(budget, halves.unparked)?, OpposedLayers::new(world.rank(), budget));
        Ok(Self { halves, straddling, adjoints, layers })
    }

    /// What it holds for each point, and what beside that.
    pub fn bytes(&self) -> [u64; 2] {
        let Halves { straddling, unparked, earlier_rows, .. } = self.halves;
        [8 * (straddling + unparked) as u64, 4 * (straddling + 2 * earlier_rows) as u64]
    }

    /// Keeps the adjoints that the round of a later stage has brought, until the forward pass comes by. The slots whose own adjoints
    /// have left in that round are idle for just as long, so they take as many as they can.
    pub fn park<const L: usize>(
        &mut self,
        world: &mut World,
        route: &[u8],
        adjoints: &[PerPoint<L>],
        inputs: &mut [PerPoint<L>],
    ) -> Result<()> {
        let mut adjoints = adjoints.iter();
        self.layers.each_target(world, route, &mut |entries| {
            entries.slots.iter().zip(&mut adjoints).for_each(|(&slot, &adjoint)| inputs[slot as usize] = adjoint);
        })?;
        self.adjoints.extend_from_slice(adjoints.as_slice().as_flattened())
    }

    /// Takes back those that were parked last.
    pub fn unpark<const L: usize>(
        &mut self,
        world: &mut World,
        route: &[u8],
        adjoints: &mut [PerPoint<L>],
        inputs: &[PerPoint<L>],
    ) -> Result<()> {
        let mut adjoints = adjoints.iter_mut();
        self.layers.each_target(world, route, &mut |entries| {
            entries.slots.iter().zip(&mut adjoints).for_each(|(&slot, adjoint)| *adjoint = inputs[slot as usize]);
        })?;
        let others = adjoints.into_slice().as_flattened_mut();
        let rest = self.adjoints.len() - others.len();
        others.copy_from_slice(&self.adjoints[rest..]);
        self.adjoints.truncate(rest);
        Ok(())
    }

    pub fn clear(&mut self) {
        let Straddling { slots, numbers, starts, .. } = &mut self.straddling;
        [slots, starts].into_iter().for_each(Buffer::clear);
        [numbers, &mut self.adjoints].into_iter().for_each(Buffer::clear);
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.rewrite("straddling slots", &self.straddling.slots)
            .rewrite(STRADDLING, &self.straddling.numbers)
            .rewrite("straddling starts", &self.straddling.starts)
            .rewrite("early adjoints", &self.adjoints);
    }

    pub fn restore(&mut self, world: &mut World) -> Result<()> {
        refill(world, "straddling slots", &mut self.straddling.slots)?;
        refill(world, STRADDLING, &mut self.straddling.numbers)?;
        refill(world, "straddling starts", &mut self.straddling.starts)?;
        refill(world, "early adjoints", &mut self.adjoints)
    }
}
