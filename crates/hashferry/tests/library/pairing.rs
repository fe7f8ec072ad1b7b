//! A pairing against the same pairs in one plain process.

use hashferry::packed::ways::{Fork, Taken};
use hashferry::{Angle, Declared, Error, Layer, Pairing, Result, World, Worths, local};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::drawn_pairs::{Gate, Problem, Solver};

/// Returns the ways that it has taken.
fn check(problem: Problem, size: u32) -> Taken {
    let ranks = local::run(size, |world| {
        let mut solver = Solver::new(world, problem, problem.circuit(|number| problem.gate(number))?)?;
        let results = solver.run(world, 2, &mut |_| {})?;
        assert_eq!(world.layers().count(), 0);
        Ok((results, Taken::by_this_thread()))
    });
    let ranks = ranks.unwrap();
    assert!(ranks.iter().all(|(results, _)| *results == ranks[0].0));
    let right = [1, 2]
        .map(|number| problem.plainly(&problem.point(number)))
        .map(|own| [vec![own.value], own.gradient].concat());
    assert_eq!(ranks[0].0.len(), right.concat().len());
    for (got, right) in ranks[0].0.iter().zip(right.concat()) {
        assert!(
            (got - right).abs() < 1e-10 * (1.0 + right.abs()),
            "{got} should be {right} in {problem:?} at P = {size}"
        );
    }
    ranks.iter().fold(Taken::default(), |all, (_, own)| all.and(*own))
}

fn problems() -> impl Strategy<Value = Problem> {
    let sizes = prop_oneof![(1..5u64, Just(0.0)), (1..22u64, 0.01..0.2)];
    (any::<u64>(), 0..300u64, sizes, 0..12u64, 1..20u32, any::<bool>()).prop_map(
        |(seed, gates, (qubits, least), terms, parameters, has_noise)| Problem {
            seed,
            gates,
            qubits,
            terms,
            parameters,
            least,
            has_noise,
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 80, rng_seed: RngSeed::Fixed(3), ..Default::default() })]

    #[test]
    fn it_gives_what_the_layers_would(problem in problems(), size in prop_oneof![5 => 1..7u32, 1 => 17..20u32]) {
        check(problem, size);
    }
}

const SMALL: Problem =
    Problem { seed: 2, gates: 150, qubits: 5, terms: 3, parameters: 3, least: 0.003, has_noise: false };

#[test]
fn large_classes_shorten_a_stage_and_many_visits_take_several_rounds() {
    let large = Problem { gates: 170, qubits: 8, terms: 30, parameters: 2, least: 2e-5, ..SMALL };
    assert_eq!(check(large, 2).and(check(SMALL, 2)).missing_of(Fork::OF_FILING), []);
}

#[test]
fn a_long_gradient_is_dealt_out_and_comes_back_whole() {
    check(Problem { qubits: 2, gates: 70, parameters: 9000, ..SMALL }, 3);
}

/// Builds with a flaw in the circuit, in the layers or in the keys, and evaluates once.
fn build_with(
    world: &mut World,
    described: fn(Gate) -> Gate,
    flaw: fn(&mut [u8], [&mut [u32]; 2]),
    keys: fn(u64, &[u64]) -> Vec<u64>,
) -> Result<()> {
    let mut solver = Solver::new(world, SMALL, SMALL.circuit(|number| described(SMALL.gate(number)))?)?;
    for number in 0..SMALL.gates {
        let layer = solver.pair_up(world, SMALL.gate(number), flaw)?;
        solver.pairing.add(world, layer, &keys(number, solver.table.keys()))?;
        solver.turn(world, SMALL.gate(number), Some(layer))?;
    }
    solver.finish(world)?;
    while solver.pairing.evaluate_some(world, &SMALL.point(1))?.is_none() {}
    Ok(())
}

#[test]
fn each_misuse_is_an_error_in_the_first_run() {
    type Misuse = fn(&mut World) -> Result<()>;
    fn flawed(world: &mut World, flaw: fn(&mut [u8], [&mut [u32]; 2])) -> Result<()> {
        build_with(world, |gate| gate, flaw, |_, keys| keys.to_vec())
    }
    fn described(world: &mut World, described: fn(Gate) -> Gate) -> Result<()> {
        build_with(world, described, |_, _| {}, |_, keys| keys.to_vec())
    }
    fn keyed(world: &mut World, keys: fn(u64, &[u64]) -> Vec<u64>) -> Result<()> {
        build_with(world, |gate| gate, |_, _| {}, keys)
    }
    fn reversed(keys: &[u64]) -> Vec<u64> {
        keys.rchunks(2).flatten().copied().collect()
    }
    fn new(world: &mut World, gates: u64) -> Result<Solver> {
        let problem = Problem { gates, ..SMALL };
        Solver::new(world, problem, problem.circuit(|number| problem.gate(number))?)
    }
    fn add(world: &mut World, solver: &mut Solver, layer: Option<Layer>) -> Result<Layer> {
        let layer = layer.map_or_else(|| world.retain_nothing(), Ok)?;
        solver.pairing.add(world, layer, solver.table.keys()).map(|()| layer)
    }
    let misuses: [(&str, Misuse); 16] = [
        ("keep only one request", |world| flawed(world, |kept, _| kept.fill(1))),
        ("each pair needs one of each", |world| {
            flawed(world, |_, tags| tags.into_iter().for_each(|tags| tags.fill(0)))
        }),
        ("the odd tag is not at the end", |world| flawed(world, |_, [from, to]| (from.fill(2), to.fill(3)).0)),
        ("the solver's own values give", |world| described(world, |gate| Gate { angle: Angle::Fixed(0.3), ..gate })),
        ("by its test its gate acts on no term", |world| described(world, |gate| Gate { shift: [1 << 60, 0], ..gate })),
        ("test says that it does not act", |world| described(world, |gate| Gate { shift: [0x1249, 0], ..gate })),
        ("the keys of", |world| keyed(world, |gate, keys| if gate < 64 { keys.to_vec() } else { Vec::new() })),
        ("a term has left its slot", |world| {
            keyed(world, |gate, keys| if gate < 100 { keys.to_vec() } else { reversed(keys) })
        }),
        ("slots for the circuit's 3 terms", |world| keyed(world, |_, _| Vec::new())),
        ("are not whole keys", |world| keyed(world, |_, _| vec![1])),
        ("only 0 have had their layers", |world| new(world, 2)?.pairing.finish(world, &[], Worths::default(), None)),
        ("each has had its layer", |world| {
            new(world, 0).and_then(|mut solver| add(world, &mut solver, None)).map(drop)
        }),
        ("a layer of its own", |world| {
            let solver = &mut new(world, 2)?;
            add(world, solver, None).and_then(|layer| add(world, solver, Some(layer))).map(drop)
        }),
        ("must be finished", |world| new(world, 0)?.pairing.evaluate_some(world, &[0.0; 3]).map(drop)),
        ("a point has 3 numbers, not 2", |world| {
            let mut solver = new(world, 0)?;
            solver.finish(world).and_then(|()| solver.pairing.evaluate_some(world, &[0.0; 2])).map(drop)
        }),
        ("given a worth twice", |world| {
            new(world, 0)?.pairing.finish(world, &[1, 1], Worths { slots: &[0, 0], worths: &[1.0; 2] }, None)
        }),
    ];
    local::run(2, |world| flawed(world, |_, _| {})).unwrap();
    for (words, misuse) in misuses {
        let outcome = local::run(1, misuse);
        assert!(matches!(&outcome, Err(Error::Usage(message)) if message.contains(words)), "{words}: {outcome:?}");
    }
}

/// No pair shows it, since the layers that are yet to be filed have none.
#[test]
fn terms_that_change_their_slots_between_two_stages_are_refused() {
    let outcome = local::run(1, |world| {
        let problem = Problem { gates: 200, ..SMALL };
        let gate = |number| {
            if number < 20 { SMALL.gate(number) } else { Gate { angle: Angle::Fixed(0.0), ..SMALL.gate(number) } }
        };
        let mut solver = Solver::new(world, problem, problem.circuit(gate)?)?;
        for gate in (0..problem.gates).map(gate) {
            let layer = solver.pair_up(world, gate, |_, _| {})?;
            solver.pairing.add(world, layer, solver.table.keys())?;
        }
        let keys = Vec::from_iter(solver.table.keys().rchunks(2).flatten().copied());
        solver.pairing.finish(world, &keys, Worths { slots: &[0], worths: &[1.0] }, None)
    });
    assert!(matches!(&outcome, Err(Error::Usage(message)) if message.contains("must stay in its slot")), "{outcome:?}");
}

#[test]
fn it_can_be_declared() {
    let values = local::run(1, |world| {
        let problem = Problem { gates: 0, terms: 1, ..SMALL };
        let pairing = Pairing::new(world, problem.circuit(|number| problem.gate(number))?)?;
        let (pairing, (key, coefficient)) =
            (Declared::new(world, "pairs", pairing)?, problem.observable().next().unwrap());
        world.once(|world| pairing.write().finish(world, &key, Worths { slots: &[0], worths: &[3.0] }, None))?;
        let found = world.steps(u64::MAX, |world, _| {
            let answer = pairing.write().evaluate_some(world, &problem.point(0))?;
            Ok(answer.map_or(std::ops::ControlFlow::Continue(()), |answer| std::ops::ControlFlow::Break(answer.value)))
        })?;
        Ok([found.break_value().unwrap(), 3.0 * coefficient])
    });
    let [got, right] = values.unwrap()[0];
    assert_eq!(got, right);
}
