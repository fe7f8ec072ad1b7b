//! A propagator that gives no part of its circuit twice, beside a plan and two layers of its own. It also builds against the
//! release 30f970d, which made `tests/folders/30f970d/parting-*`.

use std::process::ExitCode;

use hashferry::{Algebra, Angle, CircuitWriter, Combine, Ends, Gate, Layer, Point, Propagator, Records, Result, World};

const PARTS: u64 = 3;

struct Chain;

impl Algebra for Chain {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        let lowest_bit = shift[0] & shift[0].wrapping_neg();
        is_negative.iter_mut().zip(keys).for_each(|(sign, key)| *sign = key & lowest_bit != 0);
        Ok(())
    }

    fn keep(&mut self, _: &[u64], is_kept: &mut [bool]) -> Result<()> {
        is_kept.fill(true);
        Ok(())
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        worths.iter_mut().zip(keys).for_each(|(worth, key)| *worth = (key % 5) as f64);
        Ok(())
    }
}

fn add_gates(circuit: &mut CircuitWriter, gates: u32) -> Result<()> {
    (0..gates).map(|gate| vec![gate % 11, gate % 11 + 1]).try_for_each(|modes| {
        circuit.gate(&Gate { shift: modes.clone(), test: modes, angle: Angle::Parameter { index: 0, scale: 1.0 } })
    })
}

fn retain(world: &mut World) -> Result<u64> {
    let route = world.open_round(Records::fixed::<u8>(&[], &[], 1), Combine::No, |_| Ok(()))?;
    world.retain(&route, Ends::new(&[]), Ends::new(&[])).map(|Layer(handle)| handle)
}

fn solve(world: &mut World) -> Result<()> {
    let mut circuit = CircuitWriter::new(1, 1);
    circuit.term(&[0, 2, 4, 6, 8], 1.0)?;
    add_gates(&mut circuit, 200)?;
    let (empty, point) = (circuit.sequel(), Point::from(vec![0.9]));
    let mut propagator = Propagator::new(world, circuit.finish(), Chain, &[0.9], Some(1e-4))?;
    if propagator.notes_bytes() == 0 {
        let before = retain(world)?;
        propagator.build(world)?;
        let handles = [before, retain(world)?].map(u64::to_le_bytes);
        propagator.write_notes(world, 0, handles.as_flattened())?;
    }
    // In that release neither did any work, since it had restored the plan.
    match std::env::var("ASK_AGAIN").as_deref() {
        Ok("build") => propagator.build(world).map(drop)?,
        Ok("measure") => propagator.measure(world).map(drop)?,
        _ => {}
    }
    if propagator.latest_part().is_none() {
        propagator.pass_circuit(world, &[0.9], &[])?;
    }
    let first = propagator.latest_part().map_or(1, |(name, is_passed)| name + u64::from(is_passed));
    for name in first..=PARTS {
        let mut part = empty.sequel();
        add_gates(&mut part, 130 + name as u32)?;
        propagator.pass_part(world, &point, &part.finish(), name)?;
        propagator.commit(world)?;
    }
    let found = propagator.read_terms(world, |_, _| Ok(Vec::new()))?;
    for &handle in propagator.read_notes(world, 0, usize::MAX)?.as_chunks().0 {
        world.open_layer(Layer(u64::from_le_bytes(handle)))?;
    }
    let text =
        format!("{first} {} {} {} {} {}", world.layers().count(), found.value, found.dropped, found.terms, found.pairs);
    if world.rank() == 0 { world.publish(text.as_bytes()) } else { Ok(()) }
}

fn main() -> ExitCode {
    hashferry::run("parting", solve)
}
