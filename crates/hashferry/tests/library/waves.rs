use hashferry::{Carry, Combine, Deferral, Direction, Entries, RoundKind, Table, WaveBuilder, local};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::model::*;

/// The sends of a step, as source and target. They chain and form cycles, within a step and across steps.
pub fn sends(seed: u64, step: u32, keys: u64) -> impl Iterator<Item = (u64, u64)> {
    let step = u64::from(step);
    (0..draw([seed, step, 0]) % 9)
        .map(move |at| (draw([seed, step, 2 * at + 1]) % keys, draw([seed, step, 2 * at + 2]) % keys))
}

pub fn weight(step: u32) -> u64 {
    2 * u64::from(step) + 2
}

pub fn step_by_step(seed: u64, steps: impl Iterator<Item = u32>, keys: u64, is_forward: bool) -> Vec<u64> {
    let mut values: Vec<u64> = (1..=keys).collect();
    for step in steps {
        let before = values.clone();
        for (from, to) in
            sends(seed, step, keys).map(|(source, target)| if is_forward { (source, target) } else { (target, source) })
        {
            values[to as usize] = values[to as usize].wrapping_add(before[from as usize].wrapping_mul(weight(step)));
        }
    }
    values
}

/// None, or buckets so small that even these few slots fill many, with too few or too many of them.
fn deferrals() -> impl Strategy<Value = Deferral> {
    (0u32..3, prop_oneof![1 => Just(0), 3 => 1u32..400], 0u32..100)
        .prop_map(|(bucket_bits, buckets, most_logged)| Deferral { bucket_bits, buckets, most_logged })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, rng_seed: RngSeed::Fixed(10), ..Default::default() })]

    #[test]
    fn waves_give_what_the_steps_would(size in 1u32..7, seed: u64, keys in 1u64..300, per_wave in 1usize..30, combined: bool, deferral in deferrals()) {
        const STEPS: u32 = 80;
        let expected = [step_by_step(seed, 0..STEPS, keys, true), step_by_step(seed, (0..STEPS).rev(), keys, false)];
        local::run(size, |world| {
            let own: Vec<u64> = (0..keys).filter(|&key| world.owner(hash(key)) == world.rank()).collect();
            let mut table = Table::new(world.budget(), 1);
            table.insert(&own, &mut buffer(world))?;
            let mut waves = WaveBuilder::restore(world, 1, deferral)?;
            let mut firsts = (0..STEPS).step_by(per_wave).peekable();
            while firsts.peek().is_some() || !waves.is_drained(world)? {
                for step in firsts.next().map_or(0..0, |first| first..STEPS.min(first + per_wave as u32)) {
                    for (source, target) in sends(seed, step, keys) {
                        if let Ok(slot) = own.binary_search(&source) {
                            waves.add(step, &[slot as u32], &[hash(target)], &[target])?;
                        }
                    }
                }
                waves.retain(world, RoundKind::Open(if combined { Combine::Equal } else { Combine::No }), |keys, slots| table.find(keys, slots))?;
            }
            assert!(world.layers().count() <= STEPS as usize + usize::from(deferral.buckets > 0));

            for (direction, expected) in [Direction::Forward, Direction::Backward].into_iter().zip(&expected) {
                let (mut values, mut carry) = (own.iter().map(|key| key + 1).collect::<Vec<_>>(), Carry::restore(world)?);
                let mut layers: Vec<_> = world.layers().collect();
                let is_forward = direction == Direction::Forward;
                let weigh = |entries: Entries<'_>, values: &mut [u64], is_source: bool| {
                    for (value, &tag) in values.iter_mut().zip(entries.tags).filter(|_| is_source) {
                        *value = value.wrapping_mul(weight(tag));
                    }
                };
                if !is_forward {
                    layers.reverse();
                }
                for layer in layers {
                    let gather = |values: &[u64], entries: Entries<'_>, sent: &mut [u64]| {
                        entries.read(1, values, sent);
                        weigh(entries, sent, is_forward);
                    };
                    let scatter = |values: &mut [u64], entries: Entries<'_>, arrived: &[u64]| {
                        let mut arrived = arrived.to_vec();
                        weigh(entries, &mut arrived, !is_forward);
                        entries.add(1, &arrived, values);
                    };
                    carry.replay(world, layer, direction, &mut values[..], gather, scatter)?;
                }
                assert!(carry.is_empty());
                assert_eq!(values, own.iter().map(|&key| expected[key as usize]).collect::<Vec<_>>());
            }
            Ok(())
        })?;
    }
}
