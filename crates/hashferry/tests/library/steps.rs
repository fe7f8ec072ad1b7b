//! Declared state and steps, in a job that stores nothing. Their rules hold there too, so a first run shows a breach.

use std::ops::ControlFlow::{Break, Continue};
use std::panic::{AssertUnwindSafe, catch_unwind};

use hashferry::local::{self, Options};
use hashferry::{
    AddOptions, AddTape, Combine, Declared, Direction, Ends, Error, Keys, Kind, Layer, Records, Replicated, Result,
    Route, Sends, Table, Variable, World,
};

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
        world.once(|world| {
            keys.insert(&[5, 6, 5], &mut buffer(world))?;
            rows.write()[100] = 1;
            keys.insert_own(world, 0..1000)?;
            let late = keys.column(world, "late", 0.5)?;
            assert_eq!((rows.read().len(), late.read().to_vec()), (100_000, vec![0.5; 1000]));
            assert!(rows.read().iter().enumerate().all(|(at, &value)| value == if at == 100 { 1 } else { 7 }));
            assert!(world.budget().used_bytes() > 400_000);
            assert!(
                matches!(keys.insert_own(world, 0..3000), Err(Error::Budget(message)) if message.contains("column"))
            );
            Ok(())
        })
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
fn state_opens_only_in_a_step_that_starts_no_section() {
    type Open<'a> = &'a dyn Fn() -> Result<()>;
    type Program = fn(&mut World, Open<'_>) -> Result<()>;
    let programs: [Program; 6] = [
        |_, open| open(),
        |world, open| world.checkpoint().and_then(|()| open()),
        |world, open| world.steps(0, |_, _| Ok(())).and_then(|()| open()),
        |world, open| world.steps(1, |world, _| open().and_then(|()| world.once(|_| Ok(())))),
        |world, open| world.steps(1, |world, _| open().and_then(|()| world.checkpoint())),
        |world, open| world.steps(1, |world, _| world.once(|_| Ok(())).and_then(|()| open())),
    ];
    for (program, way) in programs.into_iter().flat_map(|program| (0..8).map(move |way| (program, way))) {
        assert_refused("in a `once`, and see \"Porting a solver\" in CHANGELOG.md", |world| {
            let (keys, variable) = (Keys::declare(world, "keys", 1)?, Variable::own(world, "variable", 0)?);
            let (column, scratch) = (keys.column(world, "column", 0)?, keys.scratch(&[0])?);
            let (tape, budget) =
                (AddTape::<u64>::declare(world, "tape", AddOptions::default())?, world.budget().clone());
            program(world, &|| match way {
                0 => keys.try_table().map(drop),
                1 => keys.find(&[1], &mut hashferry::Buffer::new(&budget)),
                2 => keys.clear(),
                3 => column.try_read().map(drop),
                4 => scratch.try_write().map(drop),
                5 => variable.try_read().map(drop),
                6 => variable.try_write().map(drop),
                _ => tape.try_read().map(drop),
            })
        });
    }
}

#[test]
fn what_tells_nothing_of_the_state_is_allowed_between_steps() {
    local::run(1, |world| {
        let keys = Keys::declare(world, "keys", 2)?;
        let rows = keys.wide_column(world, "rows", &[0; 3])?;
        assert_eq!((keys.words(), rows.width(), keys.hashes(&[1, 2])?.len()), (2, 3, 1));
        keys.drop_index().and_then(|()| world.checkpoint())
    })
    .unwrap();
}

#[test]
fn no_section_follows_a_look_at_the_layers() {
    let looks: [fn(&mut World); 4] = [
        |world| _ = world.rounds(),
        |world| _ = world.layers(),
        |world| _ = world.open_layer(Layer(1)),
        |world| _ = world.begin::<u8>(Layer(1), Direction::Forward, |_, _| {}),
    ];
    for look in looks {
        assert_refused("looked at between steps", |world| {
            look(world);
            world.checkpoint()
        });
    }
}

#[test]
fn a_borrow_may_not_outlast_a_step_or_meet_an_insertion() {
    for inserts in [false, true] {
        assert_refused("\"values\" is still borrowed", |world| {
            let keys = Keys::declare(world, "keys", 1)?;
            let values = keys.column(world, "values", 0u8)?;
            let mut held = Vec::new();
            world.once(|world| {
                held.push(values.read());
                if inserts { keys.insert(&[1], &mut buffer(world)).map(|()| held.clear()) } else { Ok(()) }
            })
        });
    }
}

#[test]
fn a_scratch_column_carries_nothing_to_the_next_step() {
    local::run(1, |world| {
        let keys = Keys::declare(world, "keys", 1)?;
        let scratch = keys.scratch(&[4, 5])?;
        world.steps(3, |world, step| {
            keys.insert_own(world, [step])?;
            assert_eq!(scratch.read()[..], [4, 5].repeat(keys.len()));
            scratch.write().fill(9);
            Ok(())
        })
    })
    .unwrap();
}

#[test]
fn a_column_needs_its_table() {
    assert_refused("its table has been freed", |world| {
        let scratch = Keys::declare(world, "keys", 1)?.scratch(&[0])?;
        world.once(|_| scratch.try_read().map(drop))
    });
}

#[test]
fn a_build_changes_only_its_own_state() {
    for (name, key) in [("\"keys\"", 100), ("\"outer\"", 99)] {
        assert_refused(&format!("a `build` cannot change {name}"), |world| {
            let (keys, outer) = (Keys::declare(world, "keys", 1)?, Variable::own(world, "outer", 0)?);
            let scratch = keys.scratch(&[0])?;
            world.once(|world| keys.insert(&[99], &mut buffer(world)))?;
            world.build(|world| {
                let inner = Variable::own(world, "inner", 0)?;
                world.steps(1, |world, _| {
                    (*inner.try_write()?, scratch.try_write()?[0]) = (1, 1);
                    keys.insert(&[key], &mut buffer(world))?;
                    outer.try_write().map(drop)
                })
            })
        });
    }
    // It stands for a pointer that another language has been lent.
    assert_refused("a `build` cannot change \"cell\"", |world| {
        let cell = Variable::own(world, "cell", std::sync::Mutex::new(0))?;
        world.build(|_| cell.try_read().map(|cell| *cell.lock().unwrap() = 1))
    });
}

#[test]
fn ranks_that_differ_in_a_shared_value_are_refused_even_if_no_round_follows() {
    let programs: [fn(&mut World, u64) -> Result<()>; 8] = [
        |world, rank| Variable::shared(world, "x", rank).map(drop),
        |world, rank| {
            let x = Variable::shared(world, "x", 0)?;
            world.steps(9, |_, step| x.try_write().map(|mut x| *x = if step == 5 { rank } else { 0 }))
        },
        |world, rank| {
            let x = Variable::shared(world, "x", false)?;
            world.steps(9, |_, step| x.try_write().map(|mut x| *x = step > 4 + rank))
        },
        |world, rank| {
            let x = Variable::of_kind(world, "x", 0, Kind::Shared { digest: |x| *x })?;
            world.steps(7, |_, step| x.try_write().map(|mut x| *x = step / 6 * rank))
        },
        |world, rank| {
            let x = Declared::new(world, "x", Replicated::shared(world.budget(), 2)?)?;
            world.once(|_| x.try_write().map(|mut x| x[1] = rank))
        },
        |world, rank| world.once(|_| Ok(rank)).map(drop),
        |world, rank| world.steps(3, |_, _| Ok(Break(rank))).map(drop),
        |world, rank| world.steps_while(|_, step| Ok(step < rank)),
    ];
    for (number, program) in programs.into_iter().enumerate() {
        let words = if number < 5 { "differ in the shared variable \"x\"" } else { "in the result of a step" };
        assert_refused(words, |world| program(world, world.rank().into()));
    }
}

#[test]
fn the_refusal_names_the_shared_variables_that_differ() {
    for (differing, named) in [("b", "variable \"b\";"), ("ac", "variable \"a\" and \"c\";")] {
        assert_refused(named, |world| {
            let mut declare = |name| Ok((Variable::shared(world, name, 0)?, differing.contains(name)));
            let variables = ["a", "b", "c"].into_iter().map(&mut declare).collect::<Result<Vec<_>>>()?;
            world.once(|world| {
                variables.iter().for_each(|(variable, differs)| variable.set(u32::from(*differs) * world.rank()));
                Ok(())
            })
        });
    }
}

#[test]
fn ranks_agree_on_a_shared_value_without_waiting_for_each_other() {
    let first_is_done = std::sync::Barrier::new(2);
    local::run(2, |world| {
        let (x, rank) = (Variable::shared(world, "x", 0)?, world.rank());
        (rank == 1).then(|| first_is_done.wait());
        world.steps(100, |_, step| {
            if rank == 0 || step.is_multiple_of(10) {
                x.set(step / 10);
            }
            Ok(())
        })?;
        assert_eq!(world.once(|_| Ok(x.get()))?, 9);
        (rank == 0).then(|| first_is_done.wait());
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_loop_returns_the_value_that_stopped_it() {
    local::run(2, |world| {
        let mut root =
            |count| world.steps(count, |_, step| Ok(if step * step == 49 { Break(step) } else { Continue(()) }));
        assert_eq!([root(7)?, root(8)?], [Continue(()), Break(7)]);
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_replay_ends_within_the_step_that_stops_a_loop() {
    assert_refused("did not finish round", |world| {
        let layer = world.build(|world| {
            let other = [if world.rank() == 0 { u32::MAX } else { 0 }];
            let route = world.open_round(Records::fixed(&other, &[0u8], 1), Combine::No, |_| Ok(()))?;
            world.retain(&route, Ends::new(&[0]), Ends::new(&[0]))
        })?;
        let begin = |world: &mut World, _| world.begin::<u8>(layer, Direction::Forward, |_, _| {}).map(|_| false);
        Err(world.steps_while(begin).unwrap_err())
    });
}

#[test]
fn a_new_step_starts_no_section() {
    assert_refused("marked as new cannot start", |world| world.new_once(World::checkpoint));
}

#[test]
fn retained_keys_keep_their_rows() {
    local::run(1, |world| {
        let keys = Keys::declare(world, "keys", 2)?;
        let (rows, scratch) = (keys.wide_column(world, "rows", &[0; 3])?, keys.scratch(&[0u8])?);
        let mut living = Vec::new();
        world.steps(30, |world, step| {
            living.extend(100 * step..100 * step + 50);
            keys.insert_own(world, living.iter().flat_map(|&key| [key, !key]))?;
            let new_rows = Vec::from_iter(living[living.len() - 50..].iter().flat_map(|&key| [key; 3]));
            rows.write()[3 * (living.len() - 50)..].copy_from_slice(&new_rows);
            let lives = |key: &u64| draw([step, *key, 0]) % 4 < step % 5;
            let (is_kept, pin) = (Vec::from_iter(living.iter().map(lives)), rows.read().pin());
            assert!(keys.retain(&is_kept).is_err() && keys.len() == living.len());
            drop(pin);
            assert!(keys.retain(&is_kept[1..]).is_err());
            keys.retain(&is_kept)?;
            living.retain(lives);
            let mut slots = buffer(world);
            keys.find(&Vec::from_iter(living.iter().flat_map(|&key| [key, !key])), &mut slots)?;
            assert_eq!(slots[..], Vec::from_iter(0..keys.len() as u32));
            assert_eq!(rows.read()[..], Vec::from_iter(living.iter().flat_map(|&key| [key; 3])));
            assert_eq!(scratch.read().len(), living.len());
            Ok(())
        })
    })
    .unwrap();
}

#[test]
fn threads_search_one_table_at_once_even_before_it_has_an_index() {
    local::run(1, |world| {
        let (keys, wanted) = (Keys::declare(world, "keys", 1)?, Vec::from_iter(0..=50_000));
        world.once(|world| keys.insert_own(world, 0..50_000))?;
        keys.drop_index()?;
        let (budget, start) = (world.budget().clone(), std::sync::Barrier::new(4));
        let search = || {
            let (table, mut slots) = (keys.table(), hashferry::Buffer::new(&budget));
            start.wait();
            keys.find(&wanted, &mut slots).unwrap();
            assert!(slots.iter().copied().eq((0..table.len() as u32).chain([Table::ABSENT])));
        };
        world.once(|_| {
            std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(search))));
            Ok(())
        })
    })
    .unwrap();
}

#[test]
fn a_name_is_declared_once_and_steps_do_not_mix_with_safe_points() {
    assert_refused("declared twice", |world| {
        let _first = Variable::shared(world, "x", 0)?;
        Variable::shared(world, "x", 0).map(drop)
    });
    assert_refused("safe points of its own", |world| world.once(|world| world.commit(|_| {})));
    assert_refused("own safe points", |world| world.safe_point(|_| {}).and_then(|()| world.checkpoint()));
}

#[test]
fn no_step_follows_one_that_failed() {
    assert_refused("a step has failed", |world| {
        assert!(world.steps::<()>(2, |_, _| Err(Error::Solver("no".to_owned()))).is_err());
        world.checkpoint()
    });
}

#[test]
fn no_step_follows_one_that_panicked() {
    assert_refused("a step has failed", |world| {
        let panic = || std::panic::resume_unwind(Box::new(()));
        assert!(catch_unwind(AssertUnwindSafe(|| world.steps::<()>(2, |_, _| panic()))).is_err());
        world.checkpoint()
    });
}

#[test]
fn a_part_may_not_outlive_the_step_that_declared_it() {
    assert_refused("\"late\" outlives the step", |world| {
        let mut kept = None;
        world.steps(1, |world, _| Variable::shared(world, "late", 0).map(|late| kept = Some(late)))
    });
}

#[test]
fn a_step_frees_only_what_it_has_declared() {
    type Program = fn(&mut World, &mut dyn FnMut() -> Result<()>) -> Result<()>;
    let programs: [Program; 4] = [
        |world, free| world.once(|_| free()),
        |world, free| world.steps(2, |_, step| if step == 0 { free() } else { unreachable!() }),
        |world, free| world.once(|world| free().and_then(|()| world.once(|_| unreachable!()))),
        |world, free| world.build(|world| free().and_then(|()| Variable::own(world, "outer", 0).map(drop))),
    ];
    for program in programs {
        assert_refused("a step has freed \"outer\"", |world| {
            let mut handles = vec![Variable::own(world, "outer", 0)?];
            program(world, &mut || {
                handles.clear();
                Ok(())
            })
        });
    }
}

#[test]
fn nothing_is_committed_after_a_collective_call_has_run_out_of_memory() {
    type Call = fn(&mut World, &Route, Layer, &[u32]) -> Result<()>;
    let calls: [Call; 5] = [
        |world, route, _, slots| world.retain(route, Ends::new(slots), Ends::new(slots)).map(drop),
        |world, _, layer, _| world.begin_wide::<u64>(layer, Direction::Forward, 50, |_, _| {}).map(drop),
        |world, route, _, slots| world.forward(route, 1, slots, &mut buffer(world)),
        |world, route, _, slots| world.backward(route, 1, slots, &mut buffer(world)),
        |world, _, _, slots| world.all_reduce(&mut slots.repeat(8), u32::max),
    ];
    for (number, call) in calls.into_iter().enumerate() {
        let outcome = local::run_with(2, Options { memory_bytes: Some(64 << 20), ..Options::default() }, |world| {
            let slots: Vec<u32> = (0..100_000u32).map(|slot| slot.wrapping_mul(0x9E37_79B9) >> 1).collect();
            let own = vec![if world.rank() == 0 { 0 } else { u32::MAX }; slots.len()];
            let route = world.open_round(Records::fixed(&own, &slots, 1), Combine::No, |_| Ok(()))?;
            let layer = world.retain(&route, Ends::new(&slots), Ends::new(&slots))?;
            world.release_scratch();
            let rest = world.budget().reserve(world.budget().limit_bytes() - world.budget().used_bytes())?;
            assert!(matches!(call(world, &route, layer, &slots), Err(Error::Budget(_))), "call {number}");
            drop(rest);
            assert!(!world.can_go_on() && world.safe_point(|_| {}).is_err(), "call {number}");
            Ok(())
        });
        assert!(outcome.is_err());
    }
}

#[test]
fn tapes_that_record_in_turn_free_all_their_layers() {
    local::run(2, |world| {
        let mut declare = |name| AddTape::<u64>::declare(world, name, AddOptions::default());
        let (tapes, resolve) = ([declare("first")?, declare("second")?], |_: &[u64], _: &mut _| Ok(()));
        world.steps(3, |world, _| tapes.iter().try_for_each(|tape| tape.record(world, Sends::default(), resolve)))?;
        world.once(|world| tapes.iter().try_for_each(|tape| tape.write().clear(world)))?;
        assert_eq!(world.layers().count(), 0);
        Ok(())
    })
    .unwrap();
}

#[test]
fn parts_can_be_swapped_only_if_they_differ_in_nothing_but_their_elements() {
    let swap_columns = |world: &mut World, fills: [u64; 2]| {
        let keys = Keys::declare(world, "keys", 1)?;
        let (heat, next) = (keys.column(world, "heat", fills[0])?, keys.scratch(&fills[1..])?);
        world.once(|_| next.try_write().map(|mut next| std::mem::swap(&mut *heat.write(), &mut next)))
    };
    local::run(2, |world| swap_columns(world, [1, 1])).unwrap();
    assert_refused("\"heat\" was swapped", |world| swap_columns(world, [1, 0]));
    assert_refused("\"shared\" was swapped", |world| {
        let shared = Declared::new(world, "shared", Replicated::<u64>::shared(world.budget(), 2)?)?;
        let sum = Declared::new(world, "sum", Replicated::sum(world.budget(), 2)?)?;
        world.once(|_| sum.try_write().map(|mut sum| std::mem::swap(&mut *shared.write(), &mut sum)))
    });
}
