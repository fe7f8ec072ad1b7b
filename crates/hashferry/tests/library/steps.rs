//! Declared state and steps, in a job that stores nothing. Their rules hold there too, so a first run shows a breach.

use hashferry::local::{self, Options};
use hashferry::{Combine, Error, Keys, Result, Variable, World};

use crate::model::*;

#[track_caller]
fn assert_refused(words: &str, solver: impl Fn(&mut World) -> Result<()> + Sync) {
    let outcome = local::run(2, solver);
    assert!(matches!(&outcome, Err(Error::Usage(message)) if message.contains(words)), "{outcome:?}");
}

#[test]
fn columns_grow_with_their_table_and_are_charged() {
    local::run_with(1, Options { memory_bytes: Some(1 << 20), ..Options::default() }, |world| {
        let keys = Keys::declare(world, "keys", 1)?;
        let rows = keys.wide_column(world, "rows", &[7u32; 100])?;
        keys.insert(&[5, 6, 5], &mut buffer(world))?;
        rows.write()[100] = 1;
        keys.insert_own(world, 0..1000)?;
        let late = keys.column(world, "late", 0.5)?;
        assert_eq!((rows.read().len(), late.read().to_vec()), (100_000, vec![0.5; 1000]));
        assert!(rows.read().iter().enumerate().all(|(at, &value)| value == if at == 100 { 1 } else { 7 }));
        assert!(world.budget().used_bytes() > 400_000);
        assert!(matches!(keys.insert_own(world, 0..3000), Err(Error::Budget(message)) if message.contains("column")));
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_round_between_steps_is_refused() {
    assert_refused("between steps", |world| send(world, &[1], Combine::No).and_then(|_| world.steps(1, |_, _| Ok(()))));
    assert_refused("between steps", |world| {
        world.steps(1, |world, _| world.retain_nothing().and_then(|_| world.once(|_| Ok(()))))
    });
}

#[test]
fn a_borrow_may_not_outlast_a_step_or_meet_an_insertion() {
    for inserts in [false, true] {
        assert_refused("\"values\" is still borrowed", |world| {
            let keys = Keys::declare(world, "keys", 1)?;
            let values = keys.column(world, "values", 0u8)?;
            let _held = values.write();
            if inserts { keys.insert(&[1], &mut buffer(world)) } else { world.steps(1, |_, _| Ok(())) }
        });
    }
}

#[test]
fn a_build_may_not_change_declared_state() {
    assert_refused("a `build` has changed \"keys\"", |world| {
        let keys = Keys::declare(world, "keys", 1)?;
        world.build(|world| keys.insert_own(world, 0..100))
    });
}

#[test]
fn a_name_is_declared_once_and_steps_do_not_mix_with_safe_points() {
    assert_refused("declared twice", |world| {
        let _first = Variable::declare(world, "x", 0)?;
        Variable::declare(world, "x", 0).map(drop)
    });
    assert_refused("safe points of its own", |world| world.once(|world| world.commit(|_| {})));
    assert_refused("own safe points", |world| world.safe_point(|_| {}).and_then(|()| world.checkpoint()));
}

#[test]
fn no_step_follows_one_that_failed() {
    assert_refused("a step has failed", |world| {
        assert!(world.steps(2, |_, _| Err(Error::Solver("no".to_owned()))).is_err());
        world.checkpoint()
    });
}
