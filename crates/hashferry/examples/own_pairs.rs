//! A solver that keeps its own arrays and safe points, and hands its pairs to a pairing for the gradients.
//!
//! `own_pairs SIDE KICKS ZZ_ANGLE X_ANGLE LEAST POINTS` finds `<Z>` at the centre of a kicked Ising lattice.

use std::collections::HashMap;
use std::time::Instant;

use hashferry::{
    Angle, Buffer, Built, CircuitWriter, Combine, Direction, Ends, Error, Pairing, Records, Result, Save, World, Worths,
};

/// A Pauli string: its qubits with an X or a Y, and those with a Z or a Y.
type Key = [u64; 2];

fn owner_hash(key: &Key) -> u32 {
    hashferry::mixing_hash(key.map(u64::to_le_bytes).as_flattened())
}

/// Whether a term gains its partner's value times the sine, or loses that. It holds for X and ZZ gates.
fn gains(gate: Key, term: Key) -> bool {
    (gate[0] != 0) == (term[0] & term[1] & (gate[0] | gate[1]) != 0)
}

/// Each with its parameter, from the circuit's last gate to its first.
fn gates(side: u32, kicks: u32) -> Vec<(Key, u32)> {
    let bonds = (0..side * side).flat_map(|site| {
        let others = [(site + 1, site % side + 1 < side), (site + side, site + side < side * side)];
        others.into_iter().filter(|&(_, exists)| exists).map(move |(other, _)| ([0, 1 << site | 1 << other], 0))
    });
    let kick = bonds.chain((0..side * side).map(|site| ([1 << site, 0], 1)));
    (0..kicks).flat_map(|number| kick.clone().map(move |(key, half)| (key, 2 * number + half))).collect()
}

struct Solver {
    pairing: Pairing,
    keys: Vec<Key>,
    values: Vec<f64>,
    /// Over all ranks, once the build has ended.
    terms: u64,
    /// For each point that is done, the value and then the gradient.
    results: Vec<f64>,
}

impl Solver {
    fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.rewrite("keys", self.keys.as_flattened()).rewrite("values", &self.values).value("terms", &self.terms);
        self.pairing.save("pairs", save.rewrite("results", &self.results));
    }

    /// A term asks for its partner if it would give it more than `least`. If both ask, one request is kept.
    fn add_gate(
        &mut self,
        world: &mut World,
        index: &mut HashMap<Key, u32>,
        gate: Key,
        angle: f64,
        least: f64,
    ) -> Result<()> {
        let (Self { pairing, keys, values, .. }, (sine, cosine)) = (self, angle.sin_cos());
        let is_turned = |key: Key| (key[0] & gate[1] ^ key[1] & gate[0]).count_ones() % 2 == 1;
        let turned = Vec::from_iter((0..keys.len() as u32).filter(|&slot| is_turned(keys[slot as usize])));
        let asks = |slot: u32| values.get(slot as usize).is_some_and(|value| (sine * value).abs() > least);
        let mut sources = Vec::from_iter(turned.iter().copied().filter(|&slot| asks(slot)));
        let partners =
            Vec::from_iter(sources.iter().map(|&slot| [0, 1].map(|word| keys[slot as usize][word] ^ gate[word])));
        let (hashes, mut targets) = (Vec::from_iter(partners.iter().map(owner_hash)), Vec::new());
        let route = world.open_round(Records::fixed(&hashes, &partners, 1), Combine::No, |asked| {
            for &key in asked.elements::<Key>() {
                let slot = *index.entry(key).or_insert(keys.len() as u32);
                keys.extend((slot as usize == keys.len()).then_some(key));
                targets.push(slot);
            }
            Ok(())
        })?;

        let kept_here =
            Vec::from_iter(targets.iter().map(|&slot| u8::from(!asks(slot) || gains(gate, keys[slot as usize]))));
        let mut kept_there = Buffer::new(world.budget());
        world.backward(&route, 1, &kept_here, &mut kept_there)?;
        let [from, to] = [(&mut sources, &kept_there[..]), (&mut targets, &kept_here)].map(|(slots, mut flags)| {
            slots.retain(|_| flags.split_off_first() == Some(&1));
            Vec::from_iter(slots.iter().map(|&slot| gains(gate, keys[slot as usize]).into()))
        });
        let route = world.keep(&route, &kept_there, &kept_here)?;
        let layer = world.retain(&route, Ends { slots: &sources, tags: &from }, Ends { slots: &targets, tags: &to })?;
        pairing.add(world, layer, keys.as_flattened())?;

        values.resize(keys.len(), 0.0);
        let travelling = world.begin(layer, Direction::Both, |ends, sent| ends.read(1, values, sent))?;
        turned.iter().for_each(|&slot| values[slot as usize] *= cosine);
        travelling.finish(|ends, partners: &[f64]| {
            for ((&slot, &gains), partner) in ends.slots.iter().zip(ends.tags).zip(partners) {
                values[slot as usize] += if gains == 1 { sine } else { -sine } * partner;
            }
        })
    }

    /// In the state `|0...0>`, a string is worth 1 if it has no X and no Y, and else 0.
    fn finish(&mut self, world: &mut World, point: &[f64]) -> Result<()> {
        let (keys, values) = (std::mem::take(&mut self.keys), std::mem::take(&mut self.values));
        let slots = Vec::from_iter((0..keys.len() as u32).filter(|&slot| keys[slot as usize][0] == 0));
        let worths = Worths { slots: &slots, worths: &vec![1.0; slots.len()] };
        self.pairing.finish(world, keys.as_flattened(), worths, Some(Built { point, values: &values }))?;
        self.terms = keys.len() as u64;
        world.all_reduce(std::slice::from_mut(&mut self.terms), |a, b| a + b)
    }
}

fn solve(world: &mut World) -> Result<()> {
    let numbers = Vec::from_iter(std::env::args().skip(1).map_while(|word| word.parse::<f64>().ok()));
    let &[side @ 1.0..=8.0, kicks @ 1.0..=999.0, coupling, field, least, points] = &numbers[..] else {
        return Err(Error::Input("the arguments are SIDE(1-8) KICKS(1-999) ZZ_ANGLE X_ANGLE LEAST POINTS".into()));
    };
    let (side, parameters) = (side as u32, 2 * kicks as usize);
    let (gates, observable) = (gates(side, kicks as u32), [0, 1 << (side / 2 * side + side / 2)]);
    let point = |number: usize| [coupling, field].map(|angle| angle + 0.01 * number as f64).repeat(parameters / 2);

    let mut circuit = CircuitWriter::new(2, parameters);
    circuit.term_of_words(&observable, 1.0)?;
    for &(gate, index) in &gates {
        circuit.gate_of_words(&gate, &[gate[1], gate[0]], Angle::Parameter { index, scale: 1.0 })?;
    }
    let mut solver = Solver {
        pairing: Pairing::new(world, circuit)?,
        keys: world.restore::<u64>("keys")?.as_chunks().0.to_vec(),
        values: world.restore("values")?.to_vec(),
        terms: world.restore_value("terms")?.unwrap_or(0),
        results: world.restore("results")?.to_vec(),
    };
    solver.pairing.restore("pairs", world)?;
    if !world.is_resumed() && world.owner(owner_hash(&observable)) == world.rank() {
        (solver.keys, solver.values) = (vec![observable], vec![1.0]);
    }

    let (mut clock, rank) = (Instant::now(), world.rank());
    let mut show_time = |what: &str| {
        let seconds = std::mem::replace(&mut clock, Instant::now()).elapsed().as_secs_f64();
        (rank == 0).then(|| eprintln!("{what} took {seconds:.4} s"));
    };
    let mut index = HashMap::from_iter(solver.keys.iter().copied().zip(0..));
    for &(gate, parameter) in &gates[solver.pairing.layers() as usize..] {
        solver.add_gate(world, &mut index, gate, point(0)[parameter as usize], least)?;
        world.safe_point(|save| solver.save(save))?;
    }
    drop(index);
    if !solver.pairing.is_finished() {
        solver.finish(world, &point(0))?;
    }
    show_time("the build");
    while let done = solver.results.len() / (1 + parameters)
        && done < points as usize
    {
        if let Some(answer) = solver.pairing.evaluate_some(world, &point(done))? {
            solver.results.extend([answer.value].into_iter().chain(answer.gradient));
            show_time(&format!("point {done}"));
        }
        world.safe_point(|save| solver.save(save))?;
    }
    world.commit(|save| solver.save(save))?;
    let answer = format!(r#"{{"terms": {}, "results": {:?}}}"#, solver.terms, solver.results);
    if rank == 0 { world.publish(answer.as_bytes()) } else { Ok(()) }
}

fn main() -> std::process::ExitCode {
    hashferry::run("own pairs", solve)
}
