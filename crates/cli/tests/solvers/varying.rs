//! A propagator whose circuit comes from `SHAPE` in the environment, of which the state folder knows nothing.
//!
//! That gives the number of distinct angles, the words of a key and the parameters. A fourth number is the distinct
//! angles of a circuit that it changes to before it builds. With an argument, it grows a fixed circuit instead.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use hashferry::{Algebra, Angle, Circuit, CircuitWriter, Gate, Propagator, Result, World};

const MODES: u32 = 8;

/// The signs that the algebra has been asked for.
static ASKED: AtomicUsize = AtomicUsize::new(0);

/// Keys of so many words, whose worth depends on that number.
struct Chain(usize);

impl Algebra for Chain {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        ASKED.fetch_add(is_negative.len(), Relaxed);
        let lowest_bit = shift[0] & shift[0].wrapping_neg();
        is_negative.iter_mut().zip(keys.chunks(self.0)).for_each(|(sign, key)| *sign = key[0] & lowest_bit != 0);
        Ok(())
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        worths
            .iter_mut()
            .zip(keys.chunks(self.0))
            .for_each(|(worth, key)| *worth = (key[0] % 5) as f64 / self.0 as f64);
        Ok(())
    }
}

fn circuit(angles: usize, words: usize, parameters: usize, gates: u32) -> Result<Circuit> {
    let mut circuit = CircuitWriter::new(words, parameters);
    circuit.term(&[0, 1], 1.0)?;
    for gate in 0..gates {
        let modes = vec![1 + gate % (MODES - 2), 2 + gate % (MODES - 2)];
        let angle = Angle::Parameter { index: 0, scale: 1.0 + f64::from(gate % angles as u32) / 8.0 };
        circuit.gate(&Gate { shift: modes.clone(), test: modes, angle })?;
    }
    Ok(circuit.finish())
}

/// Propagates and evaluates a circuit as it grows. A propagation that went on from earlier terms would ask fewer signs.
fn grow_and_evaluate(world: &mut World) -> Result<()> {
    let (point, mut signs) = ([0.9], Vec::new());
    let mut propagator = Propagator::new(world, circuit(3, 1, 1, 6)?, Chain(1), &point, None)?;
    for (gates, is_evaluated) in [(12, true), (18, false), (24, true)] {
        propagator.grow(world, circuit(3, 1, 1, gates)?)?;
        let before = ASKED.load(Relaxed);
        propagator.propagate(world, &point, &[], |_, _| Ok(Vec::new()))?;
        signs.push(ASKED.load(Relaxed) - before);
        match is_evaluated {
            true => propagator.evaluate(world, &point).map(drop)?,
            false => propagator.propagate_once(world, &[0.3], &[], |_, _| Ok(Vec::new())).map(drop)?,
        }
    }
    propagator.commit(world)?;
    world.publish(format!("{signs:?}").as_bytes())
}

/// Publishes how many signs a propagation asks for after a summary.
fn summarise_and_propagate(world: &mut World) -> Result<()> {
    let mut propagator = Propagator::new(world, circuit(3, 1, 1, 12)?, Chain(1), &[0.9], None)?;
    propagator.pass_circuit(world, &[0.9], &[])?;
    propagator.grow(world, circuit(3, 1, 1, 18)?)?;
    propagator.summary(world)?;
    propagator.commit(world)?;
    let before = ASKED.load(Relaxed);
    propagator.pass_circuit(world, &[0.9], &[])?;
    world.publish((ASKED.load(Relaxed) - before).to_string().as_bytes())
}

fn main() -> std::process::ExitCode {
    if std::env::args().any(|word| word == "summary") {
        return hashferry::run("summary", summarise_and_propagate);
    }
    if std::env::args().len() > 1 {
        return hashferry::run("growing", grow_and_evaluate);
    }
    let shape = std::env::var("SHAPE").unwrap();
    let shape: Vec<usize> = shape.split(' ').map(|number| number.parse().unwrap()).collect();
    let (angles, words, parameters) = (shape[0], shape[1], shape[2]);
    hashferry::run("varying", |world| {
        let point = vec![0.9; parameters];
        let mut propagator =
            Propagator::new(world, circuit(angles, words, parameters, 30)?, Chain(words), &point, None)?;
        if let Some(&angles) = shape.get(3) {
            propagator.grow(world, circuit(angles, words, parameters, 30)?)?;
        }
        propagator.build(world)?;
        let evaluation = propagator.evaluate(world, &point)?;
        propagator.finish(world)?;
        if world.rank() == 0 {
            world.publish(format!("{} {:?}", evaluation.value, evaluation.gradient).as_bytes())?;
        }
        Ok(())
    })
}
