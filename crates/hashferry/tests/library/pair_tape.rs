//! A tape of pairs, and a pairing with a kernel, against the same layers in one plain process. Values are small integers that wrap, so that any
//! order of arithmetic gives the same bits.

use std::collections::{BTreeMap, BTreeSet};

use hashferry::{
    Asks, Buffer, Combine, Ends, Error, Idle, KernelOptions, KernelPairing, Keys, LinearHash, PairCounts, PairKernel,
    PairOptions, PairTape, Pairs, Records, Result, Table, Terms, World, local,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::model::*;

type Key = [u64; 2];

#[derive(Clone, Copy, Debug)]
struct Problem {
    seed: u64,
    layers: u32,
    /// The bits that a key may have in each word.
    bits: u32,
    inputs: u64,
    asking_one_in: u64,
    output_one_in: u64,
    has_idle_terms: bool,
}

const SUMS: usize = 7;

fn xor(a: Key, b: Key) -> Key {
    [a[0] ^ b[0], a[1] ^ b[1]]
}

/// A number below 2^16 for a key in a layer.
fn number(purpose: u64, key: Key, layer: u32) -> u64 {
    draw([purpose << 32 | u64::from(layer), key[0], key[1]]) % (1 << 16)
}

/// The matrix that takes a pair's two values to their new ones. It is not symmetric.
fn matrix(layer: u32, tag: u32) -> [[u64; 2]; 2] {
    [[3, u64::from(layer) + 2], [u64::from(tag), 5]]
}

fn times(matrix: [[u64; 2]; 2], [a, b]: [u64; 2]) -> [u64; 2] {
    matrix.map(|row| row[0].wrapping_mul(a).wrapping_add(row[1].wrapping_mul(b)))
}

struct Kernel;

impl PairKernel<u64> for Kernel {
    fn turn(&mut self, pairs: Pairs<'_>, values: &mut [[u64; 2]]) -> Result<()> {
        for (at, pair) in values.iter_mut().enumerate() {
            *pair = times(matrix(pairs.layers[at], pairs.tags[at]), *pair);
        }
        Ok(())
    }

    fn idle(&mut self, terms: Idle<'_>, values: &mut [u64]) -> Result<()> {
        for (at, (value, &key)) in values.iter_mut().zip(terms.keys.as_chunks().0).enumerate() {
            (terms.from[at]..terms.until[at]).for_each(|layer| *value = value.wrapping_mul(number(1, key, layer) | 1));
        }
        Ok(())
    }

    fn turn_back(
        &mut self,
        pairs: Pairs<'_>,
        before: &[[u64; 2]],
        adjoints: &mut [[u64; 2]],
        sums: &mut [f64],
    ) -> Result<()> {
        for (at, pair) in adjoints.iter_mut().enumerate() {
            sums[pairs.layers[at] as usize % SUMS] += (before[at][1].wrapping_mul(pair[0]) % 1000) as f64;
            let [[a, b], [c, d]] = matrix(pairs.layers[at], pairs.tags[at]);
            *pair = times([[a, c], [b, d]], *pair);
        }
        Ok(())
    }

    fn idle_back(&mut self, terms: Idle<'_>, before: &[u64], adjoints: &mut [u64], sums: &mut [f64]) -> Result<()> {
        // A value times its adjoint is the same after each layer of a run.
        self.idle(terms, adjoints)?;
        for (at, adjoint) in adjoints.iter().enumerate() {
            let product = (before[at].wrapping_mul(*adjoint) % 1000) as f64;
            (terms.from[at]..terms.until[at]).for_each(|layer| sums[layer as usize % SUMS] += product);
        }
        Ok(())
    }
}

#[derive(Debug, Default, PartialEq)]
struct Answer {
    outputs: BTreeMap<Key, u64>,
    input_adjoints: BTreeMap<Key, u64>,
    sums: Vec<f64>,
    pairs: u64,
}

impl Problem {
    fn key(&self, purpose: u64, index: u64) -> Key {
        [0, 1].map(|word| (draw([self.seed, 2 * purpose + word, index]) % (1 << self.bits)) << (50 * word))
    }

    fn input_keys(&self) -> BTreeSet<Key> {
        (0..self.inputs).map(|index| self.key(0, index)).collect()
    }

    fn shift(&self, layer: u32) -> Key {
        xor(self.key(1, layer.into()).map(|word| word & !1), [1, 0])
    }

    fn asks(&self, key: Key, layer: u32) -> bool {
        layer % 5 != 3 && number(2, key, layer).is_multiple_of(self.asking_one_in)
    }

    fn is_output(&self, key: Key) -> bool {
        number(3, key, 0).is_multiple_of(self.output_one_in)
    }

    fn plainly(&self) -> Answer {
        let mut values: BTreeMap<_, _> = self.input_keys().into_iter().map(|key| (key, number(4, key, 0))).collect();
        let mut history = Vec::new();
        for layer in 0..self.layers {
            let (before, shift) = (values.clone(), self.shift(layer));
            let asks = |key: &Key| before.contains_key(key) && self.asks(*key, layer);
            let is_first = |key: &&Key| asks(key) && (key[0] & 1 == 0 || !asks(&xor(**key, shift)));
            let pairs: Vec<_> = before.keys().filter(is_first).map(|&key| [key, xor(key, shift)]).collect();
            for (key, value) in values.iter_mut().filter(|_| self.has_idle_terms) {
                *value = value.wrapping_mul(number(1, *key, layer) | 1);
            }
            for pair in &pairs {
                let old = pair.map(|key| before.get(&key).copied().unwrap_or(0));
                values.extend(pair.iter().copied().zip(times(matrix(layer, number(5, pair[0], layer) as u32), old)));
            }
            history.push((before, pairs));
        }
        let mut adjoints: BTreeMap<_, _> = values.keys().map(|&key| (key, 0)).collect();
        values.retain(|&key, _| self.is_output(key));
        adjoints.extend(values.keys().map(|&key| (key, number(6, key, 0))));
        let mut sums = vec![0.0; SUMS];
        for (layer, (before, pairs)) in (0..self.layers).zip(&history).rev() {
            let (paired, old) =
                (pairs.iter().flatten().collect::<BTreeSet<_>>(), |key| before.get(&key).copied().unwrap_or(0));
            for (key, adjoint) in adjoints.iter_mut().filter(|(key, _)| self.has_idle_terms && !paired.contains(key)) {
                let terms = Idle { keys: key, from: &[layer], until: &[layer + 1] };
                Kernel.idle_back(terms, &[old(*key)], std::slice::from_mut(adjoint), &mut sums).unwrap();
            }
            for pair in pairs {
                let (tags, mut after) = ([number(5, pair[0], layer) as u32], [pair.map(|key| adjoints[&key])]);
                Kernel
                    .turn_back(Pairs { layers: &[layer], tags: &tags }, &[pair.map(old)], &mut after, &mut sums)
                    .unwrap();
                adjoints.extend(pair.iter().copied().zip(after[0]));
            }
        }
        let input_adjoints = self.input_keys().into_iter().map(|key| (key, adjoints[&key])).collect();
        Answer { outputs: values, input_adjoints, sums, pairs: history.iter().map(|layer| layer.1.len() as u64).sum() }
    }

    fn record(&self, world: &mut World, block_terms: u32) -> Result<(Keys, PairTape<u64>)> {
        let (hash, has_idle_terms) = (LinearHash::random(128, self.seed), self.has_idle_terms);
        let tape = PairTape::declare(world, "tape", PairOptions { hash: hash.clone(), has_idle_terms, block_terms })?;
        let table = Keys::declare_with_hash(world, "keys", 2, move |key| hash.hash(key))?;
        world.once(|world| table.insert_own(world, self.input_keys().into_iter().flatten()))?;
        world.steps(self.layers.into(), |world, layer| {
            let (layer, all) = (layer as u32, table.table().keys().as_chunks().0.to_vec());
            let (slots, keys): (Vec<u32>, Vec<Key>) = (0..).zip(all).filter(|(_, key)| self.asks(*key, layer)).unzip();
            let tags: Vec<_> = keys.iter().map(|&key| number(5, key, layer) as u32).collect();
            let asks = Asks { shift: &self.shift(layer), slots: &slots, keys: keys.as_flattened(), tags: &tags };
            tape.record(world, asks, |keys, slots| table.insert(keys, slots)).map(drop)
        })?;
        Ok((table, tape))
    }

    fn on_tape(&self, size: u32, block_terms: u32) -> (Answer, PairCounts) {
        let ranks = local::run(size, |world| {
            let (table, tape) = self.record(world, block_terms)?;
            let keys: Vec<Key> = look(world, || table.table().keys().as_chunks().0.to_vec())?;
            let input_keys = self.input_keys();
            let inputs = keys.iter().filter(|key| input_keys.contains(*key)).count();
            let inputs: Vec<u32> = (0..inputs as u32).rev().collect();
            let outputs: Vec<u32> =
                (0..keys.len() as u32).filter(|&slot| self.is_output(keys[slot as usize])).collect();
            tape.compile(world, Terms { keys: &table, inputs: &inputs, outputs: &outputs })?;
            world.once(|_| table.clear())?;
            let [inputs, outputs] =
                [inputs, outputs].map(|slots| slots.iter().map(|&slot| keys[slot as usize]).collect::<Vec<_>>());
            let numbers = |purpose, keys: &[Key]| keys.iter().map(|&key| number(purpose, key, 0)).collect::<Vec<_>>();
            for _ in 0..2 {
                tape.forward(world, &numbers(4, &inputs), &mut Kernel)?;
                tape.backward(world, &|| Ok(numbers(6, &outputs[..tape.read().outputs().len()])), SUMS, &mut Kernel)?;
            }
            let (answer, counts) = look(world, || {
                let tape = tape.read();
                let answer = Answer {
                    outputs: outputs.into_iter().zip(tape.outputs().to_vec()).collect(),
                    input_adjoints: inputs.into_iter().zip(tape.input_adjoints().to_vec()).collect(),
                    sums: tape.sums().to_vec(),
                    pairs: tape.counts().pairs,
                };
                (answer, tape.counts())
            })?;
            assert_eq!(world.layers().count(), 0);
            Ok((answer, counts))
        });
        let join = |(mut all, counts): (Answer, _), (one, own_counts): (Answer, _)| {
            assert_eq!((&all.sums, counts), (&one.sums, own_counts));
            all.outputs.extend(one.outputs);
            all.input_adjoints.extend(one.input_adjoints);
            (all, counts)
        };
        ranks.unwrap().into_iter().reduce(join).unwrap()
    }
}

impl Problem {
    /// The solver finds the same pairs by itself, under a hash that is not linear, and has no steps.
    fn on_pairing(&self, size: u32) -> Answer {
        let owner_hash = |key: &Key| hash(key[0] ^ key[1]);
        let ranks = local::run(size, |world| {
            let options = KernelOptions { has_idle_terms: self.has_idle_terms, ..KernelOptions::new(2) };
            let (mut pairing, mut table) = (KernelPairing::new(world, options)?, Table::new(world.budget(), 2));
            let inputs = Vec::from_iter(
                self.input_keys().into_iter().filter(|key| world.owner(owner_hash(key)) == world.rank()),
            );
            let mut slots = Buffer::new(world.budget());
            table.insert(inputs.as_flattened(), &mut slots)?;
            pairing.start(world, table.keys(), &slots)?;
            for layer in 0..self.layers {
                let (shift, old) = (self.shift(layer), table.keys().as_chunks().0.to_vec());
                let (mut sources, asking): (Vec<u32>, Vec<Key>) =
                    (0..).zip(old.clone()).filter(|(_, key)| self.asks(*key, layer)).unzip();
                let partners = Vec::from_iter(asking.iter().map(|&key| xor(key, shift)));
                let hashes = Vec::from_iter(partners.iter().map(owner_hash));
                slots.clear();
                let records = Records::fixed(&hashes, &partners, 1);
                let route = world.open_round(records, Combine::No, |new| table.insert(new.elements(), &mut slots))?;
                let is_kept =
                    |&slot: &u32| old.get(slot as usize).is_none_or(|&key| key[0] & 1 == 1 || !self.asks(key, layer));
                let (here, mut there) =
                    (Vec::from_iter(slots.iter().map(|slot| u8::from(is_kept(slot)))), Buffer::new(world.budget()));
                world.backward(&route, 1, &here, &mut there)?;
                let (targets, mut flags) = (Vec::from_iter(slots.iter().copied().filter(is_kept)), there.iter());
                sources.retain(|_| flags.next() == Some(&1));
                let from = Vec::from_iter(sources.iter().map(|&slot| 2 * number(5, old[slot as usize], layer) as u32));
                let (route, to) = (world.keep(&route, &there, &here)?, vec![1; targets.len()]);
                let retained =
                    world.retain(&route, Ends { slots: &sources, tags: &from }, Ends { slots: &targets, tags: &to })?;
                pairing.add(world, retained, &shift, table.keys())?;
                assert!(world.layers().count() <= 64);
            }
            let (slots, outputs): (Vec<u32>, Vec<Key>) =
                (0..).zip(table.keys().as_chunks().0.to_vec()).filter(|(_, key)| self.is_output(*key)).unzip();
            pairing.finish(world, table.keys(), &slots)?;
            let numbers = |purpose, keys: &[Key]| Vec::from_iter(keys.iter().map(|&key| number(purpose, key, 0)));
            while !pairing.forward_some(world, &numbers(4, &inputs), &mut Kernel)? {}
            while !pairing.backward_some(world, &numbers(6, &outputs), SUMS, &mut Kernel)? {}
            Ok(Answer {
                outputs: outputs.into_iter().zip(pairing.outputs().to_vec()).collect(),
                input_adjoints: inputs.into_iter().zip(pairing.input_adjoints().to_vec()).collect(),
                sums: pairing.sums().to_vec(),
                pairs: pairing.counts().pairs,
            })
        });
        let join = |mut all: Answer, one: Answer| {
            all.outputs.extend(one.outputs);
            all.input_adjoints.extend(one.input_adjoints);
            all
        };
        ranks.unwrap().into_iter().reduce(join).unwrap()
    }
}

/// Takes a rank's own value out of a step, which only a job that never resumes may do.
fn look<T>(world: &mut World, find: impl FnOnce() -> T) -> Result<T> {
    let mut found = None;
    world.once(|_| {
        found = Some(find());
        Ok(())
    })?;
    Ok(found.unwrap())
}

fn problems() -> impl Strategy<Value = Problem> {
    (any::<u64>(), 0u32..70, 1u32..7, 0u64..200, 1u64..12, prop_oneof![1u64..4, 4u64..3000], any::<bool>()).prop_map(
        |(seed, layers, bits, inputs, asking_one_in, output_one_in, has_idle_terms)| Problem {
            seed,
            layers,
            bits,
            inputs,
            asking_one_in,
            output_one_in,
            has_idle_terms,
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 60, rng_seed: RngSeed::Fixed(15), ..Default::default() })]

    #[test]
    fn stages_give_what_the_layers_would(problem in problems(), size in 1u32..7, block_terms in 0u32..300) {
        prop_assert_eq!(problem.on_tape(size, block_terms).0, problem.plainly());
    }

    #[test]
    fn so_does_a_pairing_with_a_kernel(problem in problems(), size in 1u32..7, more in 0..2u32) {
        let problem = Problem { layers: problem.layers + 70 * more, ..problem };
        prop_assert_eq!(problem.on_pairing(size), problem.plainly());
    }
}

const LARGE: Problem =
    Problem { seed: 1, layers: 100, bits: 7, inputs: 20_000, asking_one_in: 9, output_one_in: 1, has_idle_terms: true };

#[test]
fn a_stage_has_many_layers_and_ends_before_one_rank_would_hold_it_all() {
    // Any 14 of these shifts span about all keys.
    let (answer, counts) = LARGE.on_tape(5, 2048);
    assert_eq!(answer, LARGE.plainly());
    assert!(counts.kept_pairs == counts.pairs && (6..16).contains(&counts.stages), "{counts:?}");
}

#[test]
fn the_stages_of_a_deep_and_narrow_tape_go_to_all_ranks() {
    // A few shifts span all 256 keys, so each stage is one coset.
    let deep = Problem { layers: 1500, bits: 4, inputs: 100, asking_one_in: 1, has_idle_terms: false, ..LARGE };
    let held = local::run(4, |world| {
        let (table, tape) = deep.record(world, 2048)?;
        let slots = || Ok(Vec::from_iter(0..table.len() as u32));
        tape.compile(world, Terms { keys: &table, inputs: &slots, outputs: &slots })?;
        Ok(world.budget().used_bytes())
    });
    let held = held.unwrap();
    assert!(held.iter().all(|&bytes| 5 * bytes < 2 * held.iter().sum::<u64>()), "{held:?}");
}

#[test]
fn pairs_that_reach_no_output_are_dropped() {
    let (_, counts) = Problem { output_one_in: 4000, layers: 30, ..LARGE }.on_tape(2, 2048);
    assert!(counts.kept_pairs > 0 && counts.kept_pairs < counts.pairs / 10, "{counts:?}");
}

#[test]
fn each_misuse_is_an_error() {
    type Misuse = fn(&mut World, &Keys, &PairTape<u64>) -> Result<()>;
    const ONE: Asks<'_> = Asks { shift: &[1, 0], slots: &[0], keys: &[8, 8], tags: &[] };
    fn record(world: &mut World, keys: &Keys, tape: &PairTape<u64>, asks: Asks<'_>) -> Result<()> {
        world.once(|world| tape.record(world, asks, |new, slots| keys.insert(new, slots)).map(drop))
    }
    fn compile(world: &mut World, keys: &Keys, tape: &PairTape<u64>, inputs: &[u32]) -> Result<()> {
        record(world, keys, tape, ONE)?;
        tape.compile(world, Terms { keys, inputs, outputs: &[1] })
    }
    let misuses: [(&str, Misuse); 11] = [
        ("a scratch column", |world, keys, tape| tape.forward(world, &keys.scratch(&[0])?, &mut Kernel)),
        ("asks twice", |world, keys, tape| record(world, keys, tape, Asks { slots: &[0, 0], keys: &[8; 4], ..ONE })),
        ("with itself", |world, keys, tape| record(world, keys, tape, Asks { shift: &[0, 0], ..ONE })),
        ("below 65536", |world, keys, tape| record(world, keys, tape, Asks { tags: &[1 << 16], ..ONE })),
        ("must be compiled", |world, _, tape| tape.forward(world, &[], &mut Kernel)),
        ("an input twice", |world, keys, tape| compile(world, keys, tape, &[0, 0])),
        ("the keys of 8 slots", |world, keys, tape| compile(world, keys, tape, &[7])),
        ("not those that were recorded", |world, keys, tape| {
            record(world, keys, tape, ONE)?;
            tape.compile(world, Terms { keys: &[8, 8, 2, 2], inputs: &[0], outputs: &[1] })
        }),
        ("cannot record", |world, keys, tape| compile(world, keys, tape, &[0]).and(record(world, keys, tape, ONE))),
        ("1 inputs", |world, keys, tape| compile(world, keys, tape, &[0]).and(tape.forward(world, &[], &mut Kernel))),
        ("must follow a forward", |world, keys, tape| {
            compile(world, keys, tape, &[0]).and(tape.backward(world, &[1], 0, &mut Kernel))
        }),
    ];
    for (words, misuse) in misuses {
        let outcome = local::run(1, |world| {
            let (keys, tape) = Problem { layers: 0, inputs: 0, ..LARGE }.record(world, 1)?;
            world.once(|world| keys.insert_own(world, [8, 8]))?;
            misuse(world, &keys, &tape)
        });
        assert!(matches!(&outcome, Err(Error::Usage(message)) if message.contains(words)), "{words}: {outcome:?}");
    }
}
