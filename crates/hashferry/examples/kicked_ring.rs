//! Propagates `Z0` through a kicked Ising ring, and follows the gradient downhill. It survives a kill.

use hashferry::{Algebra, Angle, CircuitWriter, Propagator, Result};

const QUBITS: u32 = 16;
const KICKS: usize = 7;
const DESCENTS: usize = 40;

/// A Pauli string is one word: its X bits in the low half, and its Z bits in the high half.
struct Paulis;

impl Algebra for Paulis {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        let (gate, ys) = (shift[0], |string: u64| (string & string >> 32).count_ones());
        for (is_negative, &key) in is_negative.iter_mut().zip(keys) {
            let quarter_turns = 1 + ys(gate) + ys(key) + 3 * ys(gate ^ key) + 2 * (gate >> 32 & key).count_ones();
            *is_negative = quarter_turns % 4 == 2;
        }
        Ok(())
    }

    /// In the state `|0...0>`, only strings of Z count.
    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        worths.iter_mut().zip(keys).for_each(|(worth, &key)| *worth = f64::from(key as u32 == 0));
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    hashferry::run("kicked ring", |world| {
        let (x, z) = (|qubit: u32| 1 << qubit, |qubit: u32| 1 << (32 + qubit % QUBITS));
        let mut circuit = CircuitWriter::new(1, 2);
        circuit.term_of_words(&[z(0)], 1.0)?;
        // The last gate is the first to act on the observable. Each acts on the strings that anticommute with it.
        for _ in 0..KICKS {
            let bonds = (0..QUBITS).map(|qubit| (z(qubit) | z(qubit + 1), 1));
            for (string, index) in bonds.chain((0..QUBITS).map(|qubit| (x(qubit), 0))) {
                let angle = Angle::Parameter { index, scale: 1.0 };
                circuit.gate_of_words(&[string], &[u64::rotate_left(string, 32)], angle)?;
            }
        }

        let mut point = [0.6, 0.9];
        let mut propagator = Propagator::new(world, circuit.finish(), Paulis, &point, Some(1e-4))?;
        for _ in 0..DESCENTS {
            let gradient = propagator.evaluate(world, &point)?.gradient;
            point.iter_mut().zip(gradient).for_each(|(angle, slope)| *angle -= 0.01 * slope);
        }
        let value = propagator.evaluate(world, &point)?.value;
        propagator.finish(world)?;
        if world.rank() == 0 {
            world.publish(format!(r#"{{"point": {point:?}, "value": {value:?}}}"#).as_bytes())?;
        }
        Ok(())
    })
}
