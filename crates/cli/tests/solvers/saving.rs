//! A solver that saves and restores regions in ways that are easy to get wrong. Its one argument says which.

use hashferry::{Carry, Combine, Records, Result, World};

fn round(world: &mut World) -> Result<()> {
    world.open_round(Records::fixed::<u64>(&[], &[], 1), Combine::No, |_| Ok(())).map(drop)
}

/// Ends the first attempt, so that the next starts from the last commit.
fn crash_once(world: &mut World) -> Result<()> {
    world.barrier()?;
    if !world.is_resumed() {
        std::process::exit(9);
    }
    Ok(())
}

/// An array of 8 MB, said to be append-only, in which single elements change as it grows and shrinks.
fn change_a_few_elements(world: &mut World) -> Result<()> {
    let change = |values: &mut Vec<u64>, step: usize| {
        values.resize(1_000_000 + step % 3 * 1001, 7);
        values[step * 25_013] += 1;
        values[999_999 - step * 11] += 1;
    };
    let (mut values, first) = (world.restore::<u64>("values")?.to_vec(), world.restore_value("step")?.unwrap_or(0));
    let mut expected = Vec::new();
    (0..first).for_each(|step| change(&mut expected, step));
    assert!(values == expected, "a change was missed");
    for step in first..40 {
        change(&mut values, step);
        world.commit(|save| _ = save.append("values", &values).value("step", &(step + 1)))?;
        if step % 10 == 9 {
            world.barrier()?;
            std::process::exit(9);
        }
    }
    Ok(())
}

fn keep(world: &mut World, is_rewritten: bool) -> Result<()> {
    if !world.is_resumed() {
        world.commit(|save| _ = save.rewrite("x", &[1u64, 2, 3]))?;
        for step in 0..5 {
            round(world)?;
            world.safe_point(|save| {
                _ = if is_rewritten && step >= 3 { save.rewrite("x", &[4u64]) } else { save.keep("x") }
            })?;
        }
        world.commit(|save| _ = save.keep("x"))?;
    }
    crash_once(world)?;
    world.safe_point(|save| _ = save.keep("x"))?;
    println!("x is {:?}", world.restore::<u64>("x")?);
    Ok(())
}

fn keep_what_a_safe_point_named(world: &mut World) -> Result<()> {
    round(world)?;
    world.safe_point(|save| _ = save.rewrite("x", &[1u64, 2, 3]))?;
    round(world)?;
    world.commit(|save| _ = save.keep("x"))
}

fn restore_wrongly(world: &mut World) -> Result<()> {
    if !world.is_resumed() {
        assert!(world.restore::<u64>("anything")?.is_empty());
        world.commit(|save| _ = save.rewrite("y", &[1.5f64]).rewrite::<u8>("empty", &[]).value("step", &3i32))?;
    }
    crash_once(world)?;
    assert!(world.restore::<u8>("empty")?.is_empty() && world.saved().array_or_empty::<u8>("nope")?.is_empty());
    assert_eq!((world.saved().has("empty")?, world.saved().has("nope")?), (true, false));
    assert_eq!(world.restore::<f64>("y")?[..], [1.5]);
    println!("{}", world.restore::<u64>("nope").unwrap_err());
    println!("{}", world.restore::<f32>("y").unwrap_err());
    println!("{}", world.restore_into("y", 0, &mut [0u64]).unwrap_err());
    println!("{}", world.restore_value::<u32>("step").unwrap_err());
    assert_eq!(world.restore_value::<i32>("stpe")?, None);
    world.safe_point(|_| {})
}

fn make_a_carry_for_each_pass(world: &mut World) -> Result<()> {
    for _ in 0..5 {
        let carry = Carry::<f64>::restore(world)?;
        round(world)?;
        world.safe_point(|save| carry.save(save))?;
    }
    Ok(())
}

fn panic_after_a_refusal(world: &mut World) -> Result<()> {
    assert!(world.budget().reserve(1 << 50).is_err());
    panic!("a bug of the solver's own");
}

fn main() -> std::process::ExitCode {
    let mode = std::env::args().nth(1).expect("a mode");
    hashferry::run("saving", |world| match mode.as_str() {
        "few-changes" => change_a_few_elements(world),
        "keep" => keep(world, false),
        "keep-rewritten" => keep(world, true),
        "keep-uncommitted" => keep_what_a_safe_point_named(world),
        "restore" => restore_wrongly(world),
        "carry" => make_a_carry_for_each_pass(world),
        "panic" => panic_after_a_refusal(world),
        _ => panic!("no such mode"),
    })
}
