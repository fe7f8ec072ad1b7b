//! A resumed propagator makes no committed build again. Each test is also the program of its own ranks.

use hashferry::{Algebra, Angle, Circuit, CircuitWriter, Combine, Ends, Gate, Propagator, Records, Result, World};

use super::solvers::solver;
use crate::support::Scratch;

/// Only a build asks what to keep, and says so.
struct Chain;

impl Algebra for Chain {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        let lowest_bit = shift[0] & shift[0].wrapping_neg();
        is_negative.iter_mut().zip(keys).for_each(|(sign, key)| *sign = key & lowest_bit != 0);
        Ok(())
    }

    fn keep(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        eprintln!("asked what to keep");
        self.keep_in_probe(keys, is_kept)
    }

    fn keep_in_probe(&mut self, _: &[u64], is_kept: &mut [bool]) -> Result<()> {
        is_kept.fill(true);
        Ok(())
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        worths.iter_mut().zip(keys).for_each(|(worth, key)| *worth = (key % 5) as f64);
        Ok(())
    }
}

fn circuit(gates: u32) -> Result<Circuit> {
    let mut circuit = CircuitWriter::new(1, 1);
    circuit.term(&[0, 1], 1.0)?;
    for modes in (0..gates).map(|gate| vec![1 + gate % 6, 2 + gate % 6]) {
        circuit.gate(&Gate { shift: modes.clone(), test: modes, angle: Angle::Parameter { index: 0, scale: 1.0 } })?;
    }
    Ok(circuit.finish())
}

/// `begin` returns what it has found. It is committed, and then one more point is evaluated, which differs between launches.
fn assert_builds_once(test: &str, begin: impl Fn(&mut World, &mut Propagator<Chain>) -> Result<String>) {
    let program = solver(&format!("resumed_builds::{test}"), |world| {
        let mut propagator = Propagator::new(world, circuit(12)?, Chain, &[0.9], Some(0.01))?;
        let found = begin(world, &mut propagator)?;
        propagator.evaluate(world, &[f64::from(world.is_resumed())])?;
        propagator.commit(world)?;
        if world.rank() == 0 { world.publish(found.as_bytes()) } else { Ok(()) }
    });
    let scratch = Scratch::new();
    let [first, second] = [(); 2].map(|()| scratch.run(&format!("run -n 2 --dir state {program}")).expect(0, &[]));
    assert!(
        first.stderr.contains("asked what to keep") && !second.stderr.contains("asked what to keep"),
        "{}",
        second.stderr
    );
    assert_eq!(second.stdout.lines().last(), first.stdout.lines().last());
    assert!(first.stdout.contains("found"), "{}", first.stdout);
}

#[test]
fn the_summaries_of_earlier_builds_are_remembered() {
    assert_builds_once("the_summaries_of_earlier_builds_are_remembered", |world, propagator| {
        let mut found = Vec::new();
        for angle in [0.9, 0.2, 0.5] {
            propagator.move_to(&[angle])?;
            let summary = propagator.summary(world)?;
            found.push((summary.terms, summary.pairs, propagator.evaluate(world, &[0.4])?.value));
        }
        Ok(format!("found {found:?}"))
    });
}

#[test]
fn earlier_builds_are_not_made_again_for_build_or_measure() {
    assert_builds_once("earlier_builds_are_not_made_again_for_build_or_measure", |world, propagator| {
        let mut found = Vec::new();
        for angle in [0.9, 0.2, 0.9, 0.7] {
            propagator.move_to(&[angle])?;
            let (size, summary) = (propagator.measure(world)?, propagator.build(world)?);
            found.push((size.need(2).peak_bytes() * u64::from(angle == 0.2), summary.pairs));
        }
        propagator.move_to(&[0.5])?;
        Ok(format!("found {found:?} and {}", propagator.build(world)?.pairs))
    });
}

/// Its `read` must be shown the terms, and a commit holds only those of the latest point.
#[test]
#[should_panic = "asked what to keep"]
fn known_issue_propagate_passes_earlier_points_again() {
    assert_builds_once("known_issue_propagate_passes_earlier_points_again", |world, propagator| {
        let found = [0.9, 0.2].map(|angle| propagator.propagate(world, &[angle], &[], |_, _| Ok(Vec::new())));
        Ok(format!("found {:?}", found.map(|found| found.unwrap().value)))
    });
}

/// It keeps fewer keys at P = 3, as if a tie were rounded the other way there.
struct Wavering(u32);

impl Algebra for Wavering {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        Chain.signs(shift, keys, is_negative)
    }

    fn keep(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        is_kept.iter_mut().zip(keys).for_each(|(is_kept, key)| *is_kept = self.0 != 3 || *key < 32);
        Ok(())
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        Chain.worth(keys, worths)
    }
}

#[test]
fn evaluations_of_a_build_that_comes_out_otherwise_are_made_again() {
    let program = solver("resumed_builds::evaluations_of_a_build_that_comes_out_otherwise_are_made_again", |world| {
        let mut propagator = Propagator::new(world, circuit(12)?, Wavering(world.size()), &[0.9], Some(0.01))?;
        if std::fs::exists("measures")? {
            propagator.measure(world)?;
        }
        let found = propagator.evaluate_all(world, &vec![[0.4]; world.size() as usize])?;
        propagator.commit(world)?;
        let is_mixed = found.iter().any(|one| one.value != found[0].value);
        if world.rank() == 0 { world.publish(format!("mixed: {is_mixed}").as_bytes()) } else { Ok(()) }
    });
    let scratch = Scratch::new();
    for dir in ["given", "measures-first"] {
        let run = |options: &str| scratch.run(&format!("run {options} --dir {dir} {program}"));
        run("-n 2").expect(0, &[]);
        let last = match dir {
            "given" => {
                run("-n 3 --resize").expect(1, &["launch it again"]);
                run("-n 3 --resize").expect(0, &[])
            }
            _ => {
                scratch.write("measures", "");
                run("-n 3 --resize").expect(0, &["2 of them are made again"])
            }
        };
        assert!(last.stdout.contains("mixed: false"), "{last:?}");
    }
}

#[test]
fn the_build_of_a_grown_circuit_is_kept() {
    assert_builds_once("the_build_of_a_grown_circuit_is_kept", |world, propagator| {
        let mut found = Vec::new();
        for gates in [18, 30] {
            propagator.grow(world, circuit(gates)?)?;
            found.push(propagator.evaluate(world, &[0.4])?.value);
            propagator.commit(world)?;
        }
        Ok(format!("found {found:?}"))
    });
}

#[test]
fn a_resumed_program_may_run_rounds_of_its_own_around_its_propagator() {
    let test = "resumed_builds::a_resumed_program_may_run_rounds_of_its_own_around_its_propagator";
    let program = solver(test, |world| {
        let own_round = |world: &mut World, when: &str| match std::fs::exists(when)? {
            true => world.open_round(Records::fixed(&[0, u32::MAX], &[1_u64, 2], 1), Combine::No, |_| Ok(())).map(drop),
            false => Ok(()),
        };
        own_round(world, "before")?;
        let mut propagator = Propagator::new(world, circuit(600)?, Chain, &[0.9], Some(1e-6))?;
        own_round(world, "after")?;
        propagator.build(world)?;
        // It keeps no record, so the last cut is within the pass.
        let value = propagator.evaluate_some(world, &[[0.4]])?[0].value;
        if !world.is_resumed() {
            world.barrier()?;
            std::thread::sleep(std::time::Duration::from_secs(1));
            std::process::exit(9);
        }
        propagator.commit(world)?;
        if world.rank() == 0 { world.publish(format!("found {value}").as_bytes()) } else { Ok(()) }
    });
    let results = ["never", "before", "after"].map(|when| {
        let scratch = Scratch::new();
        scratch.write(when, "");
        let finished =
            scratch.run(&format!("run -n 2 --commit-every 1 --dir state {program}")).expect(0, &["resumed from"]);
        finished.stdout.lines().last().unwrap().to_owned()
    });
    assert!(results[0].starts_with("found") && results.iter().all(|result| *result == results[0]), "{results:?}");
}

#[test]
fn a_new_build_frees_the_old_ones_layers_and_none_of_the_programs() {
    let program = solver("resumed_builds::a_new_build_frees_the_old_ones_layers_and_none_of_the_programs", |world| {
        let retain = |world: &mut World| {
            let route = world.open_round(Records::fixed::<u8>(&[], &[], 1), Combine::No, |_| Ok(()))?;
            world.retain(&route, Ends::new(&[]), Ends::new(&[]))
        };
        let first = retain(world)?;
        let mut propagator = Propagator::new(world, wide_circuit()?, Chain, &[0.9], Some(1e-9))?;
        propagator.build(world)?;
        let held = |world: &World| world.stats().map(|stats| [stats.routing_bytes, world.budget().borrowed_bytes()]);
        let (second, layers, before) = (retain(world)?, world.layers().count(), held(world)?);
        propagator.move_to(&[if world.is_resumed() { 0.8 } else { 0.7 }])?;
        propagator.build(world)?;
        assert!(before[0] > 10_000 && held(world)? == before, "{before:?} became {:?}", held(world)?);
        assert_eq!(world.layers().count(), layers);
        [first, second].into_iter().try_for_each(|layer| world.open_layer(layer).map(drop))?;
        propagator.commit(world)
    });
    let scratch = Scratch::new();
    (0..2).for_each(|_| drop(scratch.run(&format!("run -n 2 --max-restarts 0 --dir state {program}")).expect(0, &[])));
}

/// Its stages are too large for one rank to take them all.
fn wide_circuit() -> Result<Circuit> {
    let mut circuit = CircuitWriter::new(1, 1);
    circuit.term(&[0, 2, 4, 6, 8, 10, 12], 1.0)?;
    for modes in (0..400).map(|gate| vec![gate % 15, gate % 15 + 1]) {
        circuit.gate(&Gate { shift: modes.clone(), test: modes, angle: Angle::Parameter { index: 0, scale: 1.0 } })?;
    }
    Ok(circuit.finish())
}

/// The first point is not the build's, so the baseline takes a pass of its own.
#[test]
fn growth_keeps_its_bits_through_a_restart_at_any_step_of_a_pass() {
    let program = solver("resumed_builds::growth_keeps_its_bits_through_a_restart_at_any_step_of_a_pass", |world| {
        let mut propagator = Propagator::new(world, wide_circuit()?, Chain, &[0.05], Some(0.002))?;
        propagator.set_errors(hashferry::ErrorMode::Paused);
        let mut found = propagator.evaluate_all(world, &[[0.06]])?;
        propagator.move_to(&[0.04])?;
        found.extend(propagator.evaluate_all(world, &[[0.04], [0.02], [0.9], [0.05]])?);
        propagator.commit(world)?;
        let growths = Vec::from_iter(found.iter().map(|one| one.growth.unwrap()));
        assert!(growths[0] > 1.0 && growths[1] == 1.0 && growths[2] < 1.0 && growths[3] > 3.0, "{growths:?}");
        if world.rank() == 0 { world.publish(format!("{growths:?}").as_bytes()) } else { Ok(()) }
    });
    Scratch::new().run(&format!("test-resume -n 2 --every 3 {program}")).expect(0, &[]);
}

/// The probes spread over the ranks and run out of room, and four points share a pass.
#[test]
fn errors_keep_their_bits_through_a_restart_at_any_step_of_a_probe() {
    let program = solver("resumed_builds::errors_keep_their_bits_through_a_restart_at_any_step_of_a_probe", |world| {
        let mut propagator = Propagator::new(world, wide_circuit()?, Chain, &[0.9], Some(0.05))?;
        propagator.set_error_terms(Some(5000));
        let found = propagator.evaluate_all(world, &[[0.01], [0.02], [0.9], [0.015]])?;
        propagator.commit(world)?;
        let errors = found.into_iter().flat_map(|one| one.errors).map(|one| (one.accuracy, one.value, one.gradient));
        let text = format!("{:?}", Vec::from_iter(errors));
        assert_eq!(text.matches("Strayed").count(), 3, "{text}");
        if world.rank() == 0 { world.publish(text.as_bytes()) } else { Ok(()) }
    });
    Scratch::new().run(&format!("test-resume -n 2 --every 7 {program}")).expect(0, &[]);
}
