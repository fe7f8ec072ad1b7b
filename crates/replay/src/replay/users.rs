//! Where a block's outputs go, and where their adjoints come from.

use hashferry_core::Result;
use hashferry_packed::tables::PerPoint;

use super::meeting::Straddling;
use crate::plan::block::Block;

/// The users of one stage's outputs, at `L` points.
pub struct Users<'a, const L: usize> {
    /// The slots of the later stages, from one on.
    pub later: &'a mut [PerPoint<L>],
    pub first_slot: usize,
    /// The outputs for the value and those that leave the rank, from the next block's on.
    pub outputs: [&'a mut [PerPoint<L>]; 2],
    /// The stage that stands for the value.
    pub last: usize,
    /// There are such in the earlier half of a replay that runs from both ends.
    pub straddling: Option<&'a mut Straddling>,
}

impl<const L: usize> Users<'_, L> {
    /// Sets the adjoints of a block's outputs.
    #[inline(always)]
    pub fn fetch(&mut self, block: &Block, adjoints: &mut [PerPoint<L>]) {
        let (later, first_slot) = (&*self.later, self.first_slot);
        let mut outputs = self.outputs.each_ref().map(|outputs| &outputs[..]);
        for span in block.spans().take_while(|span| span.stage > 0) {
            let own = outputs[usize::from(span.stage < self.last)].split_off(..span.leaving.len());
            adjoints[span.leaving].copy_from_slice(own.expect("the outputs were counted"));
            let (slots, staying) = (&block.slots[span.slots], &mut adjoints[span.staying]);
            match &mut self.straddling {
                Some(straddling) if span.stage >= straddling.middle => {
                    staying.copy_from_slice(straddling.take(slots.len()))
                }
                _ => slots
                    .iter()
                    .zip(staying)
                    .for_each(|(&slot, adjoint)| *adjoint = later[(slot as usize).wrapping_sub(first_slot)]),
            }
        }
    }

    /// Hands on the values of a block's outputs.
    #[inline(always)]
    pub fn deliver(&mut self, block: &Block, values: &[PerPoint<L>]) -> Result<()> {
        let first_slot = self.first_slot;
        let (mut outputs, later) = (self.outputs.each_mut().map(|outputs| &mut outputs[..]), &mut *self.later);
        for span in block.spans().take_while(|span| span.stage > 0) {
            let own = outputs[usize::from(span.stage < self.last)].split_off_mut(..span.leaving.len());
            own.expect("the outputs were counted").copy_from_slice(&values[span.leaving]);
            let (slots, staying) = (&block.slots[span.slots], &values[span.staying]);
            match &mut self.straddling {
                Some(straddling) if span.stage >= straddling.middle => straddling.hold(slots, staying)?,
                _ => slots
                    .iter()
                    .zip(staying)
                    .for_each(|(&slot, &value)| later[(slot as usize).wrapping_sub(first_slot)] = value),
            }
        }
        Ok(())
    }

    /// Moves on from a block to the next.
    #[inline(always)]
    pub fn leave(&mut self, block: &Block) {
        for span in block.spans().take_while(|span| span.stage > 0) {
            self.outputs[usize::from(span.stage < self.last)]
                .split_off_mut(..span.leaving.len())
                .expect("the outputs were counted");
        }
    }
}
