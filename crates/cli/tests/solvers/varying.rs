//! A propagator whose circuit comes from `SHAPE` in the environment, of which the state folder knows nothing.
//!
//! That gives the number of distinct angles, the words of a key and the parameters. A fourth number is the distinct
//! angles of a circuit that it changes to before it builds.

use hashferry::{Algebra, Angle, Circuit, CircuitWriter, Gate, Propagator, Result};

const MODES: u32 = 8;

/// Keys of so many words, whose worth depends on that number.
struct Chain(usize);

impl Algebra for Chain {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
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

fn circuit(angles: usize, words: usize, parameters: usize) -> Result<Circuit> {
    let mut circuit = CircuitWriter::new(words, parameters);
    circuit.term(&[0, 1], 1.0)?;
    for gate in 0..30 {
        let modes = vec![1 + gate % (MODES - 2), 2 + gate % (MODES - 2)];
        let angle = Angle::Parameter { index: 0, scale: 1.0 + f64::from(gate % angles as u32) / 8.0 };
        circuit.gate(&Gate { shift: modes.clone(), test: modes, angle })?;
    }
    Ok(circuit.finish())
}

fn main() -> std::process::ExitCode {
    let shape = std::env::var("SHAPE").unwrap();
    let shape: Vec<usize> = shape.split(' ').map(|number| number.parse().unwrap()).collect();
    let (angles, words, parameters) = (shape[0], shape[1], shape[2]);
    hashferry::run("varying", |world| {
        let point = vec![0.9; parameters];
        let mut propagator = Propagator::new(world, circuit(angles, words, parameters)?, Chain(words), &point, None)?;
        if let Some(&angles) = shape.get(3) {
            propagator.grow(world, circuit(angles, words, parameters)?)?;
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
