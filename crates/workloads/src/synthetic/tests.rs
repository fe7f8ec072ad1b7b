use hashferry::{Deferral, WaveSchedule, local};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::job::{Pattern, SyntheticJob, Values};
use crate::{Job, reference};

fn jobs() -> impl Strategy<Value = SyntheticJob> {
    let pattern = prop_oneof![Just(Pattern::Xor), Just(Pattern::Uniform), Just(Pattern::Zipf)];
    let terms = prop_oneof![1u64..20, 20u64..3000, 20_000u64..60_000];
    let one_in = prop_oneof![1u64..4, 4u64..600, Just(u64::MAX)];
    (terms, 0u64..300, one_in, pattern, any::<u64>(), 0u64..4, 1u64..40).prop_map(
        |(terms, layers, one_in, pattern, seed, spread, shifts)| {
            let layers = layers.min(one_in.saturating_mul(12));
            let shifts = shifts.min(layers.max(1));
            SyntheticJob { terms, layers, one_in, pattern, values: Values::U64, seed, spread, shifts, evaluations: 2 }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 120, rng_seed: RngSeed::Fixed(9), ..Default::default() })]

    #[test]
    fn any_job_matches_the_reference_exactly(job in jobs(), processes in 1u32..20, wave in prop::option::of(1u64..50)) {
        let mut schedule = super::schedule(&job, processes);
        schedule.layers_per_wave = wave.unwrap_or(schedule.layers_per_wave);
        let answer = local::run(processes, |world| super::solve(world, &job, schedule))?.remove(0).unwrap();
        prop_assert_eq!(answer.results, reference::solve(&Job::Synthetic(job), u64::MAX).unwrap().answer.results);
    }

    #[test]
    fn deferring_changes_no_answer(job in jobs(), processes in 1u32..6, layers_per_wave in 1u64..4, buckets in 4u32..60, logged_one_in in 1u32..8) {
        let slots = job.terms as u32 / processes;
        let deferral = Deferral { bucket_bits: (slots / buckets + 1).ilog2(), buckets, most_logged: slots / logged_one_in };
        let answer = local::run(processes, |world| super::solve(world, &job, WaveSchedule { layers_per_wave, deferral }))?.remove(0).unwrap();
        prop_assert_eq!(answer.results, reference::solve(&Job::Synthetic(job), u64::MAX).unwrap().answer.results);
    }
}
