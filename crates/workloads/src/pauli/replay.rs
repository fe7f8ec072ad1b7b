//! One evaluation: a forward pass for the value, and a backward pass for the gradient.

use hashferry::{Buffer, Direction, Layer, Result, Save, World};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use super::blocks::fetch;
use super::circuit::{Circuit, Header};
use super::limits::{SWEEP_TERMS, WINDOW_GATES, most_wide_tables};
use super::network::Network;
use super::slopes::{Slopes, Sums};
use super::sweeps::{Adjoint, Turn, sweep_adjoints, sweep_values};
use super::window::{Cell, Rotations, Window};
use crate::job::Angle;

const CELL_WORDS: usize = size_of::<Cell>() / 8;
const ADJOINT_WORDS: usize = size_of::<Adjoint>() / 8;

#[derive(Default, Serialize, Deserialize)]
struct Position {
    /// Layers replayed, forward and then backward.
    steps: usize,
    /// The saved values that the backward pass has yet to use.
    saved: usize,
}

/// An evaluation under way. Its memory is reused by the next.
pub struct Replay {
    position: Position,
    /// A [`Cell`] for each slot going forward, and an [`Adjoint`] going backward.
    words: Buffer<u64>,
    /// The value of each end of each pair from before its rotation.
    saved: Buffer<f64>,
    /// Each evaluation has its own name for that region.
    saved_name: String,
    /// This rank's part of the value, and then of the gradient.
    sums: Buffer<f64>,
    window: Window,
    rotations: Rotations,
    slopes: Slopes,
    most_wide_tables: usize,
}

/// What an evaluation reads.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    pub circuit: &'a Circuit,
    pub network: &'a Network,
    pub point: &'a [f64],
}

impl Inputs<'_> {
    /// A power of two near the observable's largest coefficient. Replays work in this unit, so that what they round
    /// to 0 is negligible at any scale.
    fn unit(&self) -> f64 {
        let exponent = self.circuit.header.largest_coefficient.to_bits() & f64::INFINITY.to_bits();
        f64::from_bits(exponent).max(f64::MIN_POSITIVE)
    }
}

fn view<T: FromBytes + IntoBytes>(words: &mut [u64]) -> &mut [T] {
    <[T]>::mut_from_bytes(words.as_mut_bytes()).expect("the words are a whole number of terms")
}

impl Replay {
    /// Takes all the memory that evaluations need.
    pub fn new(world: &World, header: &Header, network: &Network) -> Result<Self> {
        let window = Window::default();
        Ok(Self {
            position: Position::default(),
            words: Buffer::zeroed(world.budget(), ADJOINT_WORDS * network.slots())?,
            saved: Buffer::zeroed(world.budget(), network.summary.ends as usize)?,
            saved_name: String::new(),
            sums: Buffer::zeroed(world.budget(), 1 + header.parameters)?,
            rotations: Rotations::new(&window, &[]),
            window,
            slopes: Slopes::default(),
            most_wide_tables: most_wide_tables(world.size()),
        })
    }

    /// Takes the state of the evaluation that the last commit cut.
    pub fn restore(&mut self, world: &mut World, evaluation: u64) -> Result<()> {
        let mut commit = world.saved();
        self.position = commit.value("replay position")?.unwrap_or_default();
        self.words.truncate(commit.len::<u64>("replay terms")? as usize);
        commit.read_into("replay terms", 0, &mut self.words)?;
        if self.position.saved > 0 {
            commit.read_into(&saved_name(evaluation), 0, &mut self.saved[..self.position.saved])?;
        }
        commit.read_into("replay sums", 0, &mut self.sums)?;
        self.slopes.sums = commit.value::<Vec<Sums>>("replay slopes")?.unwrap_or_default();
        Ok(())
    }

    /// Names the state of an evaluation that has begun.
    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("replay position", &self.position)
            .value("replay slopes", &self.slopes.sums)
            .rewrite("replay terms", &self.words)
            .rewrite("replay sums", &self.sums)
            .rewrite(&self.saved_name, &self.saved[..self.position.saved]);
    }

    /// Runs or carries on an evaluation, and returns its value and gradient, which are complete on rank 0.
    ///
    /// `after_layer` is given the layers replayed so far.
    pub fn evaluate(
        &mut self,
        world: &mut World,
        inputs: Inputs<'_>,
        evaluation: u64,
        mut after_layer: impl FnMut(&mut World, &Self, usize) -> Result<()>,
    ) -> Result<&[f64]> {
        let layers = inputs.circuit.header.layers;
        let layer_at = |step: usize| step.min(2 * layers - 1 - step);
        self.saved_name = saved_name(evaluation);
        match self.position.steps.checked_sub(1) {
            Some(last) => {
                self.move_to(inputs, layer_at(last) / WINDOW_GATES)?;
                if last >= layers {
                    let sums = std::mem::take(&mut self.slopes.sums);
                    self.slopes = Slopes::new(&self.window, &self.rotations, 0);
                    self.slopes.sums = sums;
                }
            }
            None => self.start_forward(inputs)?,
        }
        for step in self.position.steps..2 * layers {
            let layer = layer_at(step);
            let pairs = inputs.network.layer(&inputs.circuit.header, layer);
            if step < layers {
                self.forward(world, inputs, layer, pairs)?;
            } else {
                self.backward(world, inputs, layer, pairs)?;
            }
            self.position.steps += 1;
            if pairs.is_some() || layer.is_multiple_of(WINDOW_GATES) {
                after_layer(world, self, step + 1)?;
            }
        }
        match layers {
            0 => self.turn_around(inputs)?,
            _ => self.enter_backward(inputs, None)?,
        }
        self.position = Position::default();
        world.reduce(&mut self.sums, |a, b| a + b)?;
        self.sums.iter_mut().for_each(|sum| *sum *= inputs.unit());
        Ok(&self.sums)
    }

    /// Loads a window, and returns the last one's rotations.
    fn move_to(&mut self, inputs: Inputs<'_>, window: usize) -> Result<Rotations> {
        self.window = inputs.circuit.window(window)?;
        Ok(std::mem::replace(&mut self.rotations, Rotations::new(&self.window, inputs.point)))
    }

    fn start_forward(&mut self, inputs: Inputs<'_>) -> Result<()> {
        self.sums.fill(0.0);
        self.words.clear();
        self.words.resize(CELL_WORDS * inputs.network.slots(), 0)?;
        let cells = view::<Cell>(&mut self.words);
        inputs.network.seeds.iter().for_each(|seed| cells[seed.slot as usize].value = seed.coefficient / inputs.unit());
        Ok(())
    }

    fn enter_forward(&mut self, inputs: Inputs<'_>, window: usize) -> Result<()> {
        let old = self.move_to(inputs, window)?;
        sweep_values(&inputs.network.alive(&inputs.circuit.header, window), view(&mut self.words), &old, &self.window);
        drop(old);
        self.rotations.widen(self.most_wide_tables);
        Ok(())
    }

    fn forward(&mut self, world: &mut World, inputs: Inputs<'_>, layer: usize, pairs: Option<Layer>) -> Result<()> {
        if layer.is_multiple_of(WINDOW_GATES) {
            self.enter_forward(inputs, layer / WINDOW_GATES)?;
        }
        let Some(pairs) = pairs else { return Ok(()) };
        let turn = Turn { rotations: &self.rotations, gate: layer % WINDOW_GATES };
        let (cells, saved) = (view(&mut self.words), &mut self.saved[self.position.saved..]);
        let replay = world.begin(pairs, Direction::Both, |entries, out| {
            let saved = &mut saved[entries.first..][..out.len()];
            fetch(saved);
            turn.gather_values(cells, entries.slots, out);
            saved.copy_from_slice(out);
            self.position.saved += out.len();
        })?;
        replay.finish(|entries, partners| turn.rotate_values(cells, entries, partners, &saved[entries.first..]))
    }

    /// Takes the value, and turns the cells into adjoints in place.
    fn turn_around(&mut self, inputs: Inputs<'_>) -> Result<()> {
        self.enter_forward(inputs, inputs.circuit.header.windows())?;
        let diagonal = inputs.network.diagonal_terms();
        // Summing in two levels keeps the rounding error small over millions of terms.
        let sum = |cells: &[Cell]| cells.iter().fold(0.0, |sum, cell| sum + cell.value);
        self.sums[0] = view::<Cell>(&mut self.words)[..diagonal].chunks(SWEEP_TERMS).map(sum).fold(0.0, |a, b| a + b);
        self.words.truncate(CELL_WORDS * diagonal);
        self.words.resize(ADJOINT_WORDS * inputs.network.slots(), 0)?;
        for slot in (0..diagonal).rev() {
            let flow = f64::from_bits(self.words[CELL_WORDS * slot]);
            view(&mut self.words)[slot] = Adjoint { cell: Cell { value: 1.0, mask: 0 }, flow };
        }
        Ok(())
    }

    /// Adds the old window's flows to the gradient, and enters an earlier window, or none at the end.
    fn enter_backward(&mut self, inputs: Inputs<'_>, window: Option<usize>) -> Result<()> {
        let header = &inputs.circuit.header;
        let old = self.move_to(inputs, window.unwrap_or(header.windows()))?;
        let alive = inputs.network.alive(header, window.unwrap_or(0));
        sweep_adjoints(&alive, view(&mut self.words), &old, &self.window, &mut self.slopes);
        self.slopes.totals().for_each(|(parameter, slope)| self.sums[1 + parameter] += slope);
        drop((old, std::mem::take(&mut self.slopes)));
        self.rotations.widen(self.most_wide_tables);
        self.slopes = Slopes::new(&self.window, &self.rotations, self.most_wide_tables);
        Ok(())
    }

    fn backward(&mut self, world: &mut World, inputs: Inputs<'_>, layer: usize, pairs: Option<Layer>) -> Result<()> {
        let (header, gate) = (&inputs.circuit.header, layer % WINDOW_GATES);
        if layer + 1 == header.layers {
            self.turn_around(inputs)?;
        }
        if layer + 1 == header.layers || gate + 1 == WINDOW_GATES {
            self.enter_backward(inputs, Some(layer / WINDOW_GATES))?;
        }
        let Some(pairs) = pairs else { return Ok(()) };
        let (turn, terms) = (Turn { rotations: &self.rotations, gate }, view(&mut self.words));
        let replay = world.begin(pairs, Direction::Both, |entries, out| {
            turn.gather_adjoints(terms, entries.slots, &mut self.slopes, out);
            self.position.saved -= out.len();
            fetch(&self.saved[self.position.saved..][..out.len()]);
        })?;
        let (saved, mut slope) = (&self.saved[self.position.saved..], 0.0);
        replay.finish(|entries, partners| {
            slope += turn.rotate_adjoints(terms, entries, partners, &saved[entries.first..])
        })?;
        if let Angle::Parameter { index, scale } = self.window.gates.angles[gate] {
            self.sums[1 + index as usize] += scale * slope;
        }
        Ok(())
    }
}

fn saved_name(evaluation: u64) -> String {
    format!("saved values {evaluation}")
}
