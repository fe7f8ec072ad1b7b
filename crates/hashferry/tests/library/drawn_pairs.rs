//! A circuit that is drawn from a seed, a solver for it that keeps its own index, arrays and safe points, and a plain reference.

use std::collections::BTreeMap;

use hashferry::{
    Angle, Buffer, Built, CircuitWriter, Combine, Direction, Ends, Layer, Pairing, Records, Result, Save, Table,
    ValueAndGradient, World, Worths, mixing_hash,
};

pub type Key = [u64; 2];

#[derive(Clone, Copy, Debug)]
pub struct Problem {
    pub seed: u64,
    pub gates: u64,
    /// A qubit has a bit in each word.
    pub qubits: u64,
    pub terms: u64,
    pub parameters: u32,
    /// A term asks for its partner if it would give it this much. At 0, terms that are 0 ask too, and the solver starts with some.
    pub least: f64,
    pub has_noise: bool,
}

#[derive(Clone, Copy)]
pub struct Gate {
    pub shift: Key,
    pub angle: Angle,
}

fn xor(a: Key, b: Key) -> Key {
    [a[0] ^ b[0], a[1] ^ b[1]]
}

fn hash(words: &[u64]) -> u32 {
    mixing_hash(&Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes())))
}

impl Gate {
    pub fn test(self) -> Key {
        [self.shift[1], self.shift[0]]
    }

    fn acts_on(self, key: Key) -> bool {
        (key[0] & self.test()[0] ^ key[1] & self.test()[1]).count_ones() % 2 == 1
    }

    /// Just one end of each pair gains the sine times the other.
    fn gains(self, key: Key) -> bool {
        let partner = xor(key, self.shift);
        (key < partner) == hash(&key.min(partner)).is_multiple_of(2)
    }

    /// The cosine and the sine, and their derivatives by the angle.
    fn turn(self, point: &[f64]) -> [[f64; 2]; 2] {
        let angle = self.angle.at(point);
        let decay = (-2.0 * angle).exp();
        if self.angle.is_rate() {
            [[decay, 0.0], [-2.0 * decay, 0.0]]
        } else {
            [[angle.cos(), angle.sin()], [-angle.sin(), angle.cos()]]
        }
    }
}

impl Problem {
    fn draw(&self, purpose: u64, index: u64, sides: u64) -> u64 {
        u64::from(hash(&[self.seed, purpose, index])) % sides
    }

    fn string(&self, purpose: u64, index: u64) -> Key {
        let first = self.draw(purpose, index, self.qubits);
        let factors = 1 + self.draw(purpose + 1, index, 15);
        let bits = [first, (first + 1) % self.qubits].map(|qubit| 1 << (3 * qubit));
        let word = |low: u64| ((factors >> low & 1) * bits[0]) | ((factors >> (low + 2) & 1) * bits[1]);
        [word(0), word(1)]
    }

    /// Some have one key.
    pub fn observable(&self) -> impl Iterator<Item = (Key, f64)> {
        (0..self.terms).map(|term| (self.string(0, term), self.draw(2, term, 200) as f64 / 64.0 - 1.5))
    }

    pub fn gate(&self, number: u64) -> Gate {
        let index = self.draw(5, number, self.parameters.into()) as u32;
        let angle = match self.draw(6, number, if self.has_noise { 12 } else { 10 }) {
            0 => Angle::Fixed(0.4),
            1 => Angle::Parameter { index, scale: -2.0 },
            10 => Angle::Rate(0.01),
            11 => Angle::RateParameter { index, scale: 0.05 },
            _ => Angle::Parameter { index, scale: 1.0 },
        };
        Gate { shift: self.string(3, number), angle }
    }

    pub fn point(&self, number: u64) -> Vec<f64> {
        (0..self.parameters.into()).map(|index| 0.1 + self.draw(7 + number, index, 100) as f64 / 200.0).collect()
    }

    fn worth(key: Key) -> f64 {
        if key[0].count_ones() <= 1 { f64::from(hash(&key) % 7) - 2.5 } else { 0.0 }
    }

    /// The keys that the solver starts with, and their values.
    fn start(&self) -> BTreeMap<Key, f64> {
        let mut values = BTreeMap::new();
        self.observable().for_each(|(key, coefficient)| *values.entry(key).or_default() += coefficient);
        for term in (1..self.terms).filter(|_| self.least == 0.0) {
            values.entry(xor(self.string(0, 0), self.string(0, term))).or_default();
        }
        values
    }

    pub fn circuit(&self, gate: impl Fn(u64) -> Gate) -> Result<CircuitWriter> {
        let mut circuit = CircuitWriter::new(2, self.parameters as usize);
        self.observable().try_for_each(|(key, coefficient)| circuit.term_of_words(&key, coefficient))?;
        (0..self.gates).map(gate).try_for_each(|gate| circuit.gate_of_words(&gate.shift, &gate.test(), gate.angle))?;
        Ok(circuit)
    }

    fn asks(&self, gate: Gate, sine: f64, key: Key, value: f64) -> bool {
        !gate.angle.is_rate() && gate.acts_on(key) && (sine * value).abs() >= self.least
    }

    /// The answer at a point, by carrying each term's derivatives along. Point 0 chooses the pairs.
    pub fn plainly(&self, point: &[f64]) -> ValueAndGradient {
        // A term has its value at point 0, its value, and its derivatives.
        let row = |value: f64| [vec![value; 2], vec![0.0; point.len()]].concat();
        let (mut terms, built) =
            (BTreeMap::from_iter(self.start().into_iter().map(|(key, value)| (key, row(value)))), self.point(0));
        for gate in (0..self.gates).map(|number| self.gate(number)) {
            let ([first, _], [turn, slope], before) = (gate.turn(&built), gate.turn(point), terms.clone());
            let asks = |key| before.get(&key).is_some_and(|own| self.asks(gate, first[1], key, own[0]));
            before
                .keys()
                .filter(|&&key| asks(key))
                .for_each(|&key| _ = terms.entry(xor(key, gate.shift)).or_insert(row(0.0)));
            for (&key, own) in terms.iter_mut().filter(|(key, _)| gate.acts_on(**key)) {
                let (partner, sign, old) = (xor(key, gate.shift), if gate.gains(key) { 1.0 } else { -1.0 }, own[1]);
                let other = before.get(&partner).filter(|_| asks(key) || asks(partner)).cloned().unwrap_or(row(0.0));
                for (place, (own, other)) in own.iter_mut().zip(&other).enumerate() {
                    let [cosine, sine] = if place == 0 { first } else { turn };
                    *own = *own * cosine + sign * sine * other;
                }
                if let Some((index, scale)) = gate.angle.parameter() {
                    own[2 + index as usize] += scale * (slope[0] * old + sign * slope[1] * other[1]);
                }
            }
        }
        let sum = |place: usize| terms.iter().map(|(&key, own)| Self::worth(key) * own[place]).sum();
        ValueAndGradient { value: sum(1), gradient: (2..2 + point.len()).map(sum).collect() }
    }
}

pub struct Solver {
    pub problem: Problem,
    pub table: Table,
    pub values: Buffer<f64>,
    pub pairing: Pairing,
    gates_done: u64,
    /// For each point that is done, the value and then the gradient.
    results: Buffer<f64>,
}

impl Solver {
    pub fn new(world: &mut World, problem: Problem, circuit: CircuitWriter) -> Result<Self> {
        let mut pairing = Pairing::new(world, circuit)?;
        pairing.restore("pairs", world)?;
        let (mut keys, mut values) = (world.restore::<u64>("keys")?, world.restore("values")?);
        for (key, value) in problem.start().into_iter().filter(|(key, _)| world.owner(hash(key)) == world.rank()) {
            if !world.is_resumed() {
                keys.extend_from_slice(&key).and_then(|()| values.push(value))?;
            }
        }
        let (gates_done, results) = (world.restore_value("gates done")?.unwrap_or(0), world.restore("results")?);
        Ok(Self { problem, table: Table::from_keys(world.budget(), 2, keys), values, pairing, gates_done, results })
    }

    fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.rewrite("keys", self.table.keys()).rewrite("values", &self.values).rewrite("results", &self.results);
        self.pairing.save("pairs", save.value("gates done", &self.gates_done));
    }

    fn key(&self, slot: u32) -> Key {
        self.table.keys().as_chunks().0[slot as usize]
    }

    /// Retains a gate's pairs. `flaw` may change which requests are kept, and the tags of the two ends.
    pub fn pair_up(&mut self, world: &mut World, gate: Gate, flaw: fn(&mut [u8], [&mut [u32]; 2])) -> Result<Layer> {
        let (sine, old) = (gate.turn(&self.problem.point(0))[0][1], self.table.len() as u32);
        let asks =
            |this: &Self, slot| slot < old && this.problem.asks(gate, sine, this.key(slot), this.values[slot as usize]);
        let mut sources = Vec::from_iter((0..old).filter(|&slot| asks(self, slot)));
        let partners = Vec::from_iter(sources.iter().map(|&slot| xor(self.key(slot), gate.shift)));
        let (hashes, mut targets) = (Vec::from_iter(partners.iter().map(|key| hash(key))), Buffer::new(world.budget()));
        let records = Records::fixed(&hashes, partners.as_flattened(), 2);
        let route = world.open_round(records, Combine::No, |new| self.table.insert(new.elements(), &mut targets))?;
        self.values.resize(self.table.len(), 0.0)?;
        let mut kept_here =
            Vec::from_iter(targets.iter().map(|&slot| u8::from(!asks(self, slot) || gate.gains(self.key(slot)))));
        flaw(&mut kept_here, [&mut [], &mut []]);
        let (mut kept_there, mut targets) = (Buffer::new(world.budget()), targets.to_vec());
        world.backward(&route, 1, &kept_here, &mut kept_there)?;
        for (slots, mut flags) in [(&mut sources, kept_there.iter()), (&mut targets, kept_here.iter())] {
            slots.retain(|_| flags.next() == Some(&1));
        }
        let [mut from, mut to] = [&sources, &targets]
            .map(|slots| Vec::from_iter(slots.iter().map(|&slot| gate.gains(self.key(slot)).into())));
        flaw(&mut [], [&mut from, &mut to]);
        let route = world.keep(&route, &kept_there, &kept_here)?;
        world.retain(&route, Ends { slots: &sources, tags: &from }, Ends { slots: &targets, tags: &to })
    }

    /// Takes the solver's own values through a gate.
    pub fn turn(&mut self, world: &mut World, gate: Gate, layer: Option<Layer>) -> Result<()> {
        let ([cosine, sine], before) = (gate.turn(&self.problem.point(0))[0], self.values.to_vec());
        for (value, &key) in self.values.iter_mut().zip(self.table.keys().as_chunks().0) {
            *value *= if gate.acts_on(key) { cosine } else { 1.0 };
        }
        let Some(layer) = layer else { return Ok(()) };
        world.begin(layer, Direction::Both, |ends, sent| ends.read(1, &before, sent))?.finish(
            |ends, partners: &[f64]| {
                for ((&slot, &tag), partner) in ends.slots.iter().zip(ends.tags).zip(partners) {
                    self.values[slot as usize] += if tag == 1 { sine } else { -sine } * partner;
                }
            },
        )
    }

    pub fn finish(&mut self, world: &mut World) -> Result<()> {
        let all = (0..).zip(self.table.keys().as_chunks().0).map(|(slot, &key)| (slot, Problem::worth(key)));
        let (slots, worths): (Vec<u32>, Vec<f64>) = all.filter(|&(_, worth)| worth != 0.0).unzip();
        let built = Built { point: &self.problem.point(0), values: &self.values };
        self.pairing.finish(world, self.table.keys(), Worths { slots: &slots, worths: &worths }, Some(built))
    }

    /// Returns the results at so many points, from point 1 on. `before_safe_point` may end the process.
    pub fn run(
        &mut self,
        world: &mut World,
        points: u64,
        before_safe_point: &mut dyn FnMut(&World),
    ) -> Result<Vec<f64>> {
        let mut pass = |this: &Self, world: &mut World| {
            before_safe_point(world);
            world.safe_point(|save| this.save(save))
        };
        while self.gates_done < self.problem.gates {
            let gate = self.problem.gate(self.gates_done);
            let layer = (!gate.angle.is_rate()).then(|| self.pair_up(world, gate, |_, _| {})).transpose()?;
            layer.into_iter().try_for_each(|layer| self.pairing.add(world, layer, self.table.keys()))?;
            self.turn(world, gate, layer)?;
            self.gates_done += 1;
            pass(self, world)?;
        }
        if !self.pairing.is_finished() {
            self.finish(world)?;
            self.values.release();
            self.table = Table::new(world.budget(), 2);
        }
        while let done = (self.results.len() / (1 + self.problem.parameters as usize)) as u64
            && done < points
        {
            if let Some(answer) = self.pairing.evaluate_some(world, &self.problem.point(1 + done))? {
                self.results.push(answer.value).and_then(|()| self.results.extend_from_slice(&answer.gradient))?;
            }
            pass(self, world)?;
        }
        Ok(self.results.to_vec())
    }
}
