//! Solvers that are slow, that crash, or that start badly. Each test is also the program of its own ranks.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use hashferry::World;
use hashferry_control::env::RANK;

use super::namespace::Namespace;
use super::{Log, TIMEOUT, scratch};
use crate::support::result_bits;

/// In a rank, runs the solver and exits. In the test, returns the end of a command line that starts such ranks.
pub(super) fn solver(test: &str, solve: impl FnOnce(&mut World) -> hashferry::Result<()>) -> String {
    if std::env::var_os(RANK).is_some() {
        std::process::exit((hashferry::run(test, solve) != ExitCode::SUCCESS).into());
    }
    format!("-- {} --exact faults::{test} --nocapture", std::env::current_exe().unwrap().display())
}

#[test]
fn a_rank_that_computes_for_long_is_no_fault() {
    let program = solver("solvers::a_rank_that_computes_for_long_is_no_fault", |world| {
        let mut ranks = [1_u64];
        world.commit(|_| {})?;
        let until = Instant::now() + Duration::from_secs(8);
        // One burns its core, and one sleeps as if it read a file. The others wait for them.
        match world.rank() {
            1 => std::iter::repeat_with(Instant::now).take_while(|now| *now < until).for_each(drop),
            4 => std::thread::sleep(until - Instant::now()),
            _ => {}
        }
        world.all_reduce(&mut ranks, u64::wrapping_add)?;
        println!("counted {}", ranks[0]);
        Ok(())
    });
    let finished = scratch().run(&format!("run -n 6 --machines 3 {TIMEOUT} {program}")).expect(0, &[]);
    let log = Log(&finished.stderr);
    assert!(log.restarts().is_empty() && log.once_started().waits().is_empty(), "{}", finished.stderr);
    assert_eq!(finished.stdout.matches("counted 6").count(), 6);
}

#[test]
fn a_rank_that_ends_a_long_wait_and_finishes_first_is_no_deadlock() {
    let program = solver("solvers::a_rank_that_ends_a_long_wait_and_finishes_first_is_no_deadlock", |world| {
        let sleep_if =
            |is_slow: bool, seconds: u64| std::thread::sleep(Duration::from_secs(seconds * u64::from(is_slow)));
        sleep_if(world.rank() == 0, 5);
        world.all_reduce(&mut [1_u64], u64::wrapping_add)?;
        // The job goes on for some beats, so the leader judges while its reports of the wait are stale.
        sleep_if(world.rank() != 0, 1);
        Ok(())
    });
    scratch().run(&format!("run -n 4 --machines 4 {TIMEOUT} --max-restarts 0 {program}")).expect(0, &[]);
}

#[test]
fn a_wait_for_a_rank_that_has_finished_is_named() {
    let program = solver("solvers::a_wait_for_a_rank_that_has_finished_is_named", |world| {
        (0..=world.rank()).try_for_each(|_| world.all_reduce(&mut [1_u64], u64::wrapping_add))
    });
    let finished = scratch().run(&format!("run -n 2 --machines 2 {TIMEOUT} --max-restarts 0 {program}"));
    finished.expect(1, &["rank 1 on machine-1 is deadlocked", "it waits for rank 0, which has finished"]);
}

#[test]
fn a_solver_that_crashes_every_time_ends_the_job_with_its_own_error() {
    let program = solver("solvers::a_solver_that_crashes_every_time_ends_the_job_with_its_own_error", |world| {
        world.commit(|_| {})?;
        if world.rank() == 3 {
            eprintln!("the matrix is singular");
            std::process::abort();
        }
        world.all_reduce(&mut [1_u64], u64::wrapping_add)
    });
    let scratch = scratch();
    let mut command = scratch.command_after("ulimit -c 0", &format!("run -n 6 --machines 3 {program}"));
    let log = crate::support::Running::start(&mut command).finish().expect(1, &[]).stderr;
    let error = log.lines().find(|line| line.starts_with("hashferry: error: ")).unwrap();
    assert!(error.contains("rank 3 on machine-1 is dead") && error.contains("the matrix is singular"), "{log}");
    assert!(Log(&log).restarts().iter().all(|culprit| culprit.starts_with("rank 3 ")), "{log}");
}

fn be_killed() -> hashferry::Result<()> {
    rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL).unwrap();
    Ok(())
}

#[test]
fn a_solver_that_is_killed_after_every_commit_gets_to_its_end() {
    let program = solver("solvers::a_solver_that_is_killed_after_every_commit_gets_to_its_end", |world| {
        let done = world.restore_value("done")?.unwrap_or(0_u64);
        world.skip_to_round(done + 1);
        world.commit(|save| _ = save.value("done", &(done + 1)))?;
        if done < 15 { be_killed() } else { Ok(()) }
    });
    scratch().run(&format!("run -n 1 {program}")).expect(0, &["restart 15: "]);
}

#[test]
fn committing_the_same_round_again_is_no_progress() {
    let program = solver("solvers::committing_the_same_round_again_is_no_progress", |world| {
        world.commit(|_| {}).and_then(|()| be_killed())
    });
    scratch().run(&format!("run -n 1 {program}")).expect(75, &["giving up after 10 restarts"]);
}

#[test]
fn many_ranks_start_with_a_tiny_backlog_and_few_descriptors() {
    let (scratch, solve) = (scratch(), "solve scatter.json -n 128 --json");
    let Some(network) = Namespace::new(&scratch) else { return };
    let bits = result_bits(&scratch.run(solve).json());
    network.run("echo 4 > /proc/sys/net/core/somaxconn");
    let result = network.start_after("ulimit -Sn 32; ulimit -Hn 400", &format!("{solve} --machines 4")).finish().json();
    assert_eq!((result_bits(&result), &result["restarts"]), (bits, &0.into()));
}

#[test]
fn a_rank_that_never_starts_is_named() {
    let program = solver("solvers::a_rank_that_never_starts_is_named", |world| world.commit(|_| {}));
    let (scratch, program) = (scratch(), program.strip_prefix("-- ").unwrap());
    for (instead, status) in [("exec sleep 600", 75), ("exit 0", 1)] {
        scratch.write("rank.sh", format!("[ ${RANK} = 37 ] && {instead}\nexec {program}"));
        let command = format!("run -n 64 --machines 4 {TIMEOUT} --max-restarts 0 -- sh rank.sh");
        scratch.run(&command).expect(status, &["error: rank 37 on machine-2 is absent"]);
    }
}

#[test]
fn a_committed_step_is_progress_though_it_makes_no_round() {
    let ranks = solver("solvers::a_committed_step_is_progress_though_it_makes_no_round", |world| {
        world.steps(5, |world, _| {
            // A resumed run skips this step, and so is killed only after the next.
            let mut is_new = false;
            world.once(|_| Ok(std::mem::replace(&mut is_new, true)))?;
            world.checkpoint()?;
            if is_new && world.rank() == 0 {
                rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL).unwrap();
            }
            Ok(())
        })
    });
    let log = scratch().run(&format!("run -n 1 --dir state --max-restarts 2 {ranks}")).expect(0, &[]).stderr;
    assert_eq!(Log(&log).restarts().len(), 5, "{log}");
}

#[test]
fn a_result_from_before_the_first_step_does_not_replace_a_committed_one() {
    let program = solver("solvers::a_result_from_before_the_first_step_does_not_replace_a_committed_one", |world| {
        let publish =
            |world: &mut World, result: &str| if world.rank() == 0 { world.publish(result.as_bytes()) } else { Ok(()) };
        publish(world, "none found")?;
        world.steps(4, |world, step| {
            world.checkpoint()?;
            match step {
                1 => publish(world, "one found"),
                3 if std::fs::exists("crashes")? => std::process::exit(9),
                _ => Ok(()),
            }
        })
    });
    for options in ["-n 2", "-n 3 --resize"] {
        let scratch = scratch();
        scratch.write("crashes", "");
        scratch.run(&format!("run -n 2 --max-restarts 0 --dir state {program}")).expect(1, &[]);
        std::fs::remove_file(scratch.path("crashes")).unwrap();
        let finished = scratch.run(&format!("run {options} --dir state {program}")).expect(0, &[]);
        assert_eq!(finished.stdout.lines().last(), Some("one found"), "{options}");
    }
}

#[test]
fn each_publication_is_printed_once_wherever_the_job_crashes() {
    let program = solver("solvers::each_publication_is_printed_once_wherever_the_job_crashes", |world| {
        world.publish(b"title")?;
        world.steps(3, |world, step| {
            world.once(|world| world.publish(b"line\n"))?;
            world.checkpoint()?;
            world.publish(step.to_string().as_bytes())?;
            world.once(|_| {
                std::fs::File::create_new(format!("crashed-{step}")).map_or(Ok(()), |_| std::process::exit(9))
            })
        })?;
        world.checkpoint()
    });
    let scratch = scratch();
    for restarts in [3, 0] {
        let finished = scratch.run(&format!("run -n 1 --dir state {program}")).expect(0, &[]);
        let lines = Vec::from_iter(finished.stdout.lines().filter(|line| !line.starts_with("[rank 0]")));
        assert_eq!(
            (lines.join(" "), Log(&finished.stderr).restarts().len()),
            ("title line 0 line 1 line 2".into(), restarts)
        );
    }
}

#[test]
fn an_edited_struct_does_not_read_the_old_bytes_as_other_fields() {
    #[derive(Default, serde::Serialize, serde::Deserialize)]
    struct Old {
        low: f64,
        high: f64,
    }
    #[derive(Default, serde::Serialize, serde::Deserialize)]
    struct New {
        high: f64,
        low: f64,
    }
    fn hold<T>(world: &mut World, way: &str) -> hashferry::Result<()>
    where
        T: Default + serde::Serialize + serde::de::DeserializeOwned + Send + Sync + 'static,
    {
        if way == "own" {
            let value: T = world.restore_value("bounds")?.unwrap_or_default();
            return world.commit(|save| _ = save.value("bounds", &value));
        }
        let _held = (way == "variable").then(|| hashferry::Variable::shared(world, "bounds", T::default()));
        match way {
            "once" => drop(world.once(|_| Ok(T::default()))?),
            "loop" => drop(world.steps(1, |_, _| Ok(std::ops::ControlFlow::Break(T::default())))?),
            _ => {}
        }
        world.checkpoint()
    }
    let program = solver("solvers::an_edited_struct_does_not_read_the_old_bytes_as_other_fields", |world| {
        let way = std::fs::read_to_string("way")?;
        if std::fs::exists("edited")? { hold::<New>(world, &way) } else { hold::<Old>(world, &way) }
    });
    for (way, options) in [("own", "-n 1"), ("variable", "-n 1"), ("once", "-n 2 --resize"), ("loop", "-n 1")] {
        let scratch = scratch();
        let launch = |options| scratch.run(&format!("run {options} --dir state {program}"));
        scratch.write("way", way);
        (0..2).for_each(|_| _ = launch("-n 1").expect(0, &[]));
        scratch.write("edited", "");
        launch(options).expect(1, &["was saved with other fields"]);
    }
}

#[test]
fn nor_do_the_elements_of_an_array() {
    use hashferry::{Buffer, Declared, Keys};
    macro_rules! hold_bounds {
        ($world:ident, $way:ident, $first:ident, $second:ident) => {{
            #[derive(Clone, Copy, Default, zerocopy::FromBytes, zerocopy::IntoBytes, zerocopy::Immutable)]
            #[repr(C)]
            struct Bounds {
                $first: f64,
                $second: f64,
            }
            hashferry::element!(Bounds { low, high });
            if $way == "own" {
                $world.restore::<Bounds>("bounds")?;
                return $world.commit(|save| _ = save.rewrite("bounds", &[Bounds { low: 0.0, high: 1.0 }]));
            }
            let (keys, array) = (Keys::declare($world, "keys", 1)?, Buffer::<Bounds>::new($world.budget()));
            let _column = ($way == "column").then(|| keys.column($world, "bounds", Bounds::default()));
            let _array = ($way == "array").then(|| Declared::new($world, "bounds", array));
            $world.once(|world| keys.insert_own(world, 0..9))?;
            $world.checkpoint()
        }};
    }
    let program = solver("solvers::nor_do_the_elements_of_an_array", |world| {
        let way = std::fs::read_to_string("way")?;
        if std::fs::exists("edited")? {
            hold_bounds!(world, way, high, low)
        } else {
            hold_bounds!(world, way, low, high)
        }
    });
    for (way, options) in [("own", "-n 1"), ("array", "-n 1"), ("column", "-n 1"), ("column", "-n 2 --resize")] {
        let scratch = scratch();
        let launch = |options| scratch.run(&format!("run {options} --accept-changes --dir state {program}"));
        scratch.write("way", way);
        (0..2).for_each(|_| _ = launch("-n 1").expect(0, &[]));
        scratch.write("edited", "");
        launch(options).expect(1, &["\"bounds\" was saved with other fields"]);
    }
}

#[test]
fn builds_and_the_code_before_a_checkpoint_publish_each_line_once() {
    let program = solver("solvers::builds_and_the_code_before_a_checkpoint_publish_each_line_once", |world| {
        let publish =
            |world: &mut World, line: &str| if world.rank() == 0 { world.publish(line.as_bytes()) } else { Ok(()) };
        for build in 0..3 {
            world.build(|world| {
                publish(world, &format!("a build of process {}", std::process::id()))?;
                publish(world, "built")?;
                world.checkpoint()?;
                if build == 1 && world.size() == 1 { std::process::exit(9) } else { Ok(()) }
            })?;
        }
        publish(world, &format!("the end of process {}", std::process::id()))?;
        world.checkpoint()
    });
    let scratch = scratch();
    scratch.run(&format!("run -n 1 --max-restarts 0 --dir state {program}")).expect(1, &[]);
    for _ in 0..2 {
        let printed = scratch.run(&format!("run -n 2 --resize --dir state {program}")).expect(0, &[]).stdout;
        assert_eq!(
            ["a build of", "built\n", "the end of"].map(|line| printed.matches(line).count()),
            [3, 3, 1],
            "{printed}"
        );
    }
}

/// Its ranks send each other nothing, so only a barrier at the cut would let them find the difference themselves.
#[test]
fn the_leader_compares_ranks_at_a_cut_so_that_they_need_not_meet() {
    let program = solver("solvers::the_leader_compares_ranks_at_a_cut_so_that_they_need_not_meet", |world| {
        world.once(|world| Ok(world.rank()))?;
        world.steps(10_000, |_, _| {
            std::thread::sleep(Duration::from_millis(5));
            Ok(())
        })
    });
    for machines in [1, 2] {
        let launch = format!("run -n 2 --machines {machines} --commit-interval 100ms --dir state {program}");
        let log = scratch().run(&launch).expect(1, &["the ranks differ in a shared variable, the result"]).stderr;
        assert!(!log.contains("committed round"), "{log}");
    }
}
