//! Ranks that disagree on a route get an error, even where every size matches.

use hashferry::{
    Combine, Direction, Ends, Error, Keys, LinearHash, PairOptions, PairTape, Records, Result, RoundKind, Route, World,
    first_hash, local,
};

use crate::model::buffer;

/// Sends two records to the rank whose hashes differ by `shift`.
fn route(world: &mut World, shift: u32, is_open: bool) -> Result<Route> {
    let hashes = [first_hash(world.rank(), world.size()) as u32 ^ shift; 2];
    let kind = if is_open { RoundKind::Open(Combine::No) } else { RoundKind::Shift(shift) };
    world.round(kind, Records::fixed(&hashes, &[0u64, 1], 1), |_| Ok(()))
}

/// Two routes of one shape, in another order on rank 0.
fn swapped_routes(world: &mut World) -> Result<[Route; 2]> {
    let mut routes = [route(world, 1 << 31, false)?, route(world, 1 << 31, false)?];
    routes.rotate_left(usize::from(world.rank() == 0));
    Ok(routes)
}

#[track_caller]
fn assert_refused(size: u32, words: &str, solver: impl Fn(&mut World) -> Result<()> + Sync) {
    let outcome = local::run(size, solver);
    assert!(matches!(&outcome, Err(Error::Usage(message)) if message.contains(words)), "{outcome:?}");
}

#[test]
fn keeping_one_entry_at_the_source_and_another_at_the_target() {
    for (size, shift) in [(4, 1 << 31), (4, 0), (1, 0), (32, 1 << 31)] {
        for is_open in [false, true] {
            assert_refused(size, "keeps other entries", |world| {
                let route = route(world, shift, is_open)?;
                world.keep(&route, &[1, 0], &[0, 1]).map(drop)
            });
        }
    }
}

#[test]
fn following_different_routes() {
    assert_refused(2, "same routes", |world| {
        let [route, _] = swapped_routes(world)?;
        world.forward(&route, 1, &[1u64, 2], &mut buffer(world))
    });
}

#[test]
fn narrowing_different_routes() {
    assert_refused(2, "same routes", |world| {
        let [route, _] = swapped_routes(world)?;
        world.keep(&route, &[1, 0], &[1, 0]).map(drop)
    });
}

#[test]
fn retaining_or_joining_routes_in_different_orders() {
    for is_joined in [false, true] {
        assert_refused(2, "same routes", |world| {
            let [mut first, second] = swapped_routes(world)?;
            if is_joined {
                first.append(&second)?;
            }
            let slots = vec![0; first.sent()];
            let layer = world.retain(&first, Ends::new(&slots), Ends::new(&slots))?;
            let replay = world.begin(layer, Direction::Forward, |_, sent| sent.fill(1u64))?;
            replay.finish(|_, _| panic!("values arrived"))
        });
    }
}

#[test]
fn values_of_one_size_and_different_types() {
    fn call<V: hashferry::Value>(world: &mut World, number: u32, mut values: [V; 2]) -> Result<()> {
        let route = route(world, 1 << 31, true)?;
        let layer = world.retain(&route, Ends::new(&[0, 1]), Ends::new(&[0, 1]))?;
        match number {
            0 => world.all_reduce(&mut values, |mine, _| mine),
            1 => world.reduce(&mut values, |mine, _| mine),
            2 => world.broadcast(0, &mut values),
            3 => world.forward(&route, 1, &values, &mut buffer(world)),
            4 => world.backward(&route, 1, &values, &mut buffer(world)),
            _ => world.begin::<V>(layer, Direction::Forward, |_, _| {})?.finish(|_, _| {}),
        }
    }
    for (size, number) in [2, 70].into_iter().flat_map(|size| (0..6).map(move |number| (size, number))) {
        assert_refused(size, "different types", |world| match world.rank() {
            0 => call(world, number, [1i64; 2]),
            _ => call(world, number, [1.0f64; 2]),
        });
    }
}

#[test]
fn records_of_one_size_and_different_types() {
    for kind in [RoundKind::Open(Combine::No), RoundKind::Shift(1 << 31)] {
        assert_refused(2, "different types", |world| {
            let hashes = [first_hash(1 - world.rank(), 2) as u32];
            let (whole, real) = (Records::fixed(&hashes, &[1i64], 1), Records::fixed(&hashes, &[1f64], 1));
            world.round(kind, if world.rank() == 0 { whole } else { real }, |_| Ok(())).map(drop)
        });
    }
}

#[test]
fn different_functions_in_a_reduction() {
    assert_refused(3, "different operations", |world| match world.rank() {
        0 => world.all_reduce(&mut [1.0], f64::max),
        _ => world.all_reduce(&mut [1.0], f64::min),
    });
}

#[test]
fn one_function_may_be_named_at_two_places() {
    let sum = |world: &mut World| match world.rank() {
        0 => world.all_reduce(&mut [1], u32::wrapping_add),
        _ => world.all_reduce(&mut [2], u32::wrapping_add),
    };
    local::run(3, sum).unwrap();
}

#[test]
fn different_closures_in_a_reduction() {
    assert_refused(3, "different operations", |world| match world.rank() {
        0 => world.all_reduce(&mut [1], |a, b| a + b),
        _ => world.all_reduce(&mut [1], |a, b| a * b),
    });
}

#[test]
fn different_closures_that_a_helper_hands_on() {
    fn reduce(world: &mut World, combine: impl Fn(u64, u64) -> u64) -> hashferry::Result<()> {
        world.all_reduce(&mut [2], combine)
    }
    assert_refused(3, "different operations", |world| match world.rank() {
        0 => reduce(world, |a, b| a + b),
        _ => reduce(world, |a, b| a * b),
    });
}

#[test]
fn different_settings_of_a_reduction() {
    assert_refused(3, "different operations", |world| {
        let weight = u64::from(world.rank()) + 1;
        world.all_reduce_with(&mut [1u64], weight, |weight, a, b| a + weight * b)
    });
}

#[test]
fn different_seeds_of_a_linear_hash() {
    assert_refused(2, "different types", |world| {
        let hash = LinearHash::random(64, world.rank().into());
        Keys::declare_with_hash(world, "keys", 1, move |key| hash.hash(key)).map(drop)
    });
    assert_refused(2, "different types", |world| {
        let options = PairOptions::new(LinearHash::random(64, world.rank().into()));
        PairTape::<f64>::declare(world, "tape", options).map(drop)
    });
}

#[test]
fn another_hash_need_know_only_its_own_keys() {
    let declare = |world: &mut World| {
        let own = first_hash(world.rank(), world.size()) as u32;
        Keys::declare_with_hash(world, "local", 1, move |_| own)?;
        Keys::declare_with_hash(world, "few", 1, |key| [7, 8][key[0] as usize]).map(drop)
    };
    local::run(2, declare).unwrap();
}
