//! The retained layers of one tape, in order.

use std::ops::Range;

use hashferry_core::{Layer, World, engine};
use serde::{Deserialize, Serialize};

/// It takes room only where another layer was retained between two of its own.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Reel {
    runs: Vec<Run>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Run {
    first_index: u64,
    handles: Range<u64>,
}

impl Reel {
    pub fn len(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.first_index + run.handles.end - run.handles.start)
    }

    pub fn push(&mut self, Layer(handle): Layer) {
        let first_index = self.len();
        match self.runs.last_mut() {
            Some(run) if run.handles.end == handle => run.handles.end += 1,
            _ => self.runs.push(Run { first_index, handles: handle..handle + 1 }),
        }
    }

    pub fn get(&self, index: u64) -> Layer {
        let run = &self.runs[self.runs.partition_point(|run| run.first_index <= index) - 1];
        Layer(run.handles.start + index - run.first_index)
    }

    pub fn handles(&self) -> Vec<Range<u64>> {
        self.runs.iter().map(|run| run.handles.clone()).collect()
    }

    /// Frees the layers before one. The others keep their indexes.
    pub fn drop_before(&mut self, world: &mut World, index: u64) {
        let mut freed = Vec::new();
        for Run { first_index, handles } in self.runs.iter_mut().take_while(|run| run.first_index < index) {
            let count = (index - *first_index).min(handles.end - handles.start);
            freed.push(handles.start..handles.start + count);
            (*first_index, handles.start) = (*first_index + count, handles.start + count);
        }
        // The last run says how many there have been.
        self.runs
            .drain(..self.runs.partition_point(|run| run.handles.is_empty()).min(self.runs.len().saturating_sub(1)));
        engine::drop_layers(world, freed);
    }

    /// Keeps the first `len` layers, and frees the others.
    pub fn truncate(&mut self, world: &mut World, len: u64) {
        let mut freed = Vec::new();
        while self.len() > len {
            let Run { first_index, handles } = self.runs.pop().expect("it has layers");
            let first_freed = handles.start + len.saturating_sub(first_index);
            freed.push(first_freed..handles.end);
            self.runs.extend((len > first_index).then_some(Run { first_index, handles: handles.start..first_freed }));
        }
        engine::drop_layers(world, freed.into_iter().rev());
    }
}
