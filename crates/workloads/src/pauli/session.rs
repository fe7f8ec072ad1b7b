//! A rank's life after the build: the job's own points, or points on request.

use hashferry::{Buffer, Error, Result, Save, World};
use serde::{Deserialize, Serialize};

use super::circuit::Circuit;
use super::limits::ANSWER_COPIES;
use super::network::{Network, Summary};
use super::pace::{Finished, Stopwatch};
use super::replay::{Inputs, Replay};
use crate::answer::{Answer, Expectation, Results};

/// Whom an evaluation is for.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Purpose {
    NextPoint,
    Request(u64),
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Position {
    /// Finished ones, for either purpose.
    evaluations: u64,
    /// Finished points of the job file.
    points: usize,
    /// The evaluation under way, and the time that it has taken.
    current: Option<(Purpose, f64)>,
}

/// The state between evaluations.
pub struct Session<'c> {
    circuit: &'c Circuit,
    network: Network,
    position: Position,
    /// On rank 0, for each finished point of the job file: its seconds, value and gradient.
    results: Buffer<f64>,
    /// The point of the evaluation under way.
    point: Buffer<f64>,
}

impl<'c> Session<'c> {
    pub fn new(world: &World, circuit: &'c Circuit, network: Network, finished: Finished) -> Result<(Self, Replay)> {
        let position = Position { points: finished.inherited_points, ..Position::default() };
        let replay = Replay::new(world, &circuit.header, &network)?;
        let point = Buffer::zeroed(world.budget(), circuit.header.parameters)?;
        Ok((Self { circuit, network, position, results: finished.results, point }, replay))
    }

    pub fn restore(
        world: &mut World,
        circuit: &'c Circuit,
        network: Network,
        finished: Finished,
    ) -> Result<(Self, Replay)> {
        let (mut session, mut replay) = Self::new(world, circuit, network, finished)?;
        session.position = world.restore_value("session position")?.unwrap_or(session.position);
        if session.position.current.is_some() {
            replay.restore(world, session.position.evaluations)?;
            world.restore_into("point", 0, &mut session.point)?;
        }
        Ok((session, replay))
    }

    fn save_results<'a>(&'a self, save: &mut Save<'a>, current: Option<(Purpose, f64)>) {
        save.value("session position", &Position { current, ..self.position }).append("results", &self.results);
    }

    fn save<'a>(&'a self, save: &mut Save<'a>, current: Option<(Purpose, f64)>) {
        self.network.save(save);
        self.save_results(save, current);
    }

    /// Finishes what the last commit cut short, whatever this launch is for, and then does what it asks.
    pub fn run(&mut self, world: &mut World, replay: &mut Replay) -> Result<()> {
        if let Some((purpose, seconds)) = self.position.current {
            self.evaluate(world, replay, purpose, seconds)?;
        }
        if self.circuit.header.mode.serve { self.serve(world, replay) } else { self.solve(world, replay) }
    }

    fn solve(&mut self, world: &mut World, replay: &mut Replay) -> Result<()> {
        while self.position.points < self.circuit.header.points {
            world.cheap_safe_point(|save| self.save(save, None))?;
            self.point.copy_from_slice(&self.circuit.point(self.position.points)?);
            self.evaluate(world, replay, Purpose::NextPoint, 0.0)?;
        }
        if world.folder_is_kept() {
            world.commit(|save| self.save(save, None))?;
        } else {
            // Nobody can ask this folder for more, so only the results need to be durable.
            let summary = Summary { ends: 0, ..self.network.summary };
            world.commit(|save| self.save_results(save.omit_layers().value("summary", &summary), None))?;
        }
        self.publish(world, &self.results)
    }

    fn serve(&mut self, world: &mut World, replay: &mut Replay) -> Result<()> {
        if self.network.needed.is_empty() {
            return Err(Error::Input("this folder was not meant to be kept, so it holds results but no build".into()));
        }
        world.commit(|save| self.save(save, None))?;
        self.publish(world, &[])?;
        while let Some(id) = self.next_request(world)? {
            self.evaluate(world, replay, Purpose::Request(id), 0.0)?;
        }
        Ok(())
    }

    /// Gives every rank the next request's point, and returns its id.
    fn next_request(&mut self, world: &mut World) -> Result<Option<u64>> {
        let mut head = [0; 2];
        if world.rank() == 0
            && let Some((id, bytes)) = world.next_request()?
        {
            let (numbers, rest) = bytes.as_chunks();
            if numbers.len() != self.point.len() || !rest.is_empty() {
                let expected = size_of_val(&self.point[..]);
                return Err(Error::Input(format!("a point takes {expected} bytes, but a request has {}", bytes.len())));
            }
            self.point.iter_mut().zip(numbers).for_each(|(to, &bytes)| *to = f64::from_le_bytes(bytes));
            head = [1, id];
        }
        world.broadcast(0, &mut head)?;
        let [1, id] = head else { return Ok(None) };
        world.broadcast(0, &mut self.point)?;
        Ok(Some(id))
    }

    fn evaluate(&mut self, world: &mut World, replay: &mut Replay, purpose: Purpose, seconds: f64) -> Result<()> {
        let (header, stopwatch) = (&self.circuit.header, Stopwatch::after(seconds));
        let inputs = Inputs { circuit: self.circuit, network: &self.network, point: &self.point };
        let work_before = header.work_before(self.position.points);
        let sums = replay.evaluate(world, inputs, self.position.evaluations, |world, replay, steps| {
            world.show_progress(
                self.network.summary.own_terms,
                header.work().min(work_before + steps as u64),
                header.work(),
            );
            world.safe_point(|save| {
                self.save(save, Some((purpose, stopwatch.seconds())));
                replay.save(save.rewrite("point", &self.point));
            })
        })?;
        self.position.evaluations += 1;
        match purpose {
            Purpose::NextPoint => {
                self.position.points += 1;
                if world.rank() == 0 {
                    self.results.push(stopwatch.seconds())?;
                    self.results.extend_from_slice(sums)?;
                }
            }
            Purpose::Request(id) => {
                world.commit(|save| self.save(save, None))?;
                if world.rank() == 0 {
                    world.answer(id, &sums.iter().flat_map(|sum| sum.to_le_bytes()).collect::<Vec<_>>())?;
                }
            }
        }
        Ok(())
    }

    fn publish(&self, world: &mut World, results: &[f64]) -> Result<()> {
        if world.rank() != 0 {
            return Ok(());
        }
        let _copies = world.budget().reserve(ANSWER_COPIES * size_of_val(results) as u64)?;
        let answer = self.answer(results);
        world.publish(&postcard::to_stdvec(&answer).expect("plain numbers serialise"))
    }

    /// The answer, which is complete on rank 0, and the terms that this rank built.
    #[cfg(test)]
    pub fn finished(&self) -> (Answer, u64) {
        (self.answer(&self.results), self.network.summary.own_terms)
    }

    fn answer(&self, results: &[f64]) -> Answer {
        let (summary, rows) = (self.network.summary, results.chunks_exact(self.circuit.header.result_row()));
        let evaluations = rows.clone().map(|row| Expectation { value: row[1], gradient: row[2..].to_vec() }).collect();
        Answer {
            terms: summary.terms,
            results: Results::Pauli { pairs: summary.pairs, evaluations },
            build_seconds: summary.build_seconds,
            evaluation_seconds: rows.map(|row| row[0]).collect(),
        }
    }
}
