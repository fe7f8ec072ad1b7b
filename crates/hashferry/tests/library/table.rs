use std::collections::HashMap;

use hashferry::{Budget, Buffer, Table};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::model::draw;

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(8), ..Default::default() })]

    #[test]
    fn slots_follow_insertion_like_a_map(words in 1usize..6, seed: u64, batches in 1u64..30, range in 1u64..20_000) {
        let budget = Budget::unlimited();
        let (mut table, mut model, mut slots) = (Table::new(&budget, words), HashMap::new(), Buffer::new(&budget));
        let key = |number: u64| (0..words).map(move |word| if word == seed as usize % words { number << (seed % 40) } else { 0 });
        for batch in 0..batches {
            let numbers: Vec<u64> = (0..draw([seed, batch, 0]) % 900).map(|at| draw([seed, batch, at]) % range).collect();
            let keys: Vec<u64> = numbers.iter().flat_map(|&number| key(number)).collect();
            let mut expected: Vec<u32> = numbers.iter().map(|number| *model.get(number).unwrap_or(&Table::ABSENT)).collect();
            for _ in 0..2 {
                for &number in &numbers {
                    let next = model.len() as u32;
                    expected.push(*model.entry(number).or_insert(next));
                }
            }
            slots.clear();
            table.find(&keys, &mut slots)?;
            table.insert(&keys, &mut slots)?;
            if batch % 7 == 3 {
                table.drop_index();
            }
            table.find(&keys, &mut slots)?;
            prop_assert_eq!(&slots[..], expected);
        }
    }
}

/// With 2^20 keys a fingerprint has 11 bits, so thousands of these match one of another key.
#[test]
fn no_missing_key_gets_a_slot() {
    let budget = Budget::unlimited();
    let (mut table, mut slots) = (Table::new(&budget, 1), Buffer::new(&budget));
    table.insert(&Vec::from_iter(0..1 << 20), &mut slots).unwrap();
    slots.clear();
    table.find(&Vec::from_iter(1 << 20..2 << 20), &mut slots).unwrap();
    assert!(slots.len() == 1 << 20 && slots.iter().all(|&slot| slot == Table::ABSENT));
}

#[test]
fn renumbering_happens_on_request_and_checks_its_order() {
    let budget = Budget::unlimited();
    let (mut table, mut slots) = (Table::new(&budget, 1), Buffer::new(&budget));
    table.insert(&[10, 20, 30], &mut slots).unwrap();
    assert!(table.renumber(&budget, &[1, 1]).is_err());
    table.renumber(&budget, &[2, 0]).unwrap();
    table.find(&[10, 20, 30], &mut slots).unwrap();
    assert_eq!(&slots[..], [0, 1, 2, 1, Table::ABSENT, 0]);
}

#[test]
fn a_table_that_is_given_a_key_twice_refuses_every_search() {
    let budget = Budget::unlimited();
    let keys = Buffer::collect(&budget, (0..1000u32).map(|at| u64::from(at % 999))).unwrap();
    let table = Table::from_keys(&budget, 1, keys);
    for _ in 0..2 {
        let error = table.find(&[0], &mut Buffer::new(&budget)).unwrap_err();
        assert_eq!(error.to_string(), "the key in slot 999 is in the table twice");
    }
}
