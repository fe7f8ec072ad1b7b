//! Solvers with declared state. The one argument says which. `STOP` in the environment ends one after its first phase.

use std::ops::ControlFlow::{Break, Continue};

use hashferry::{Buffer, Combine, Declared, Direction, Ends, Error, Keys, Layer, Replicated, Result, Variable, World};

fn publish(world: &mut World, own: u64) -> Result<()> {
    let mut sum = [own];
    world.reduce(&mut sum, u64::wrapping_add)?;
    if world.rank() == 0 { world.publish(sum[0].to_string().as_bytes()) } else { Ok(()) }
}

fn publish_state(world: &mut World, own: impl FnOnce() -> u64) -> Result<()> {
    world.once(|world| publish(world, own()))
}

fn change(world: &mut World, change: impl FnOnce()) -> Result<()> {
    world.once(|_| {
        change();
        Ok(())
    })
}

fn stop_if_asked(world: &mut World) -> Result<()> {
    world.checkpoint()?;
    if std::env::var_os("STOP").is_some() { Err(Error::Solver("stopped as asked".to_owned())) } else { Ok(()) }
}

/// Links each key to the one at a third of it.
fn retain_thirds(world: &mut World, keys: &Keys) -> Result<Layer> {
    let thirds: Vec<u64> = keys.table().keys().chunks(2).flat_map(|key| [key[0] / 3, 7]).collect();
    let (route, targets) = keys.send(world, &thirds, Combine::Equal)?;
    world.retain(&route, Ends::new(&(0..keys.len() as u32).collect::<Vec<_>>()), Ends::new(&targets))
}

/// Uses every kind of state and section. Its arithmetic wraps, so its answer is the same at every P.
fn everything(world: &mut World) -> Result<()> {
    let keys = Keys::declare(world, "keys", 2)?;
    let pairs = keys.wide_column(world, "pairs", &[1u64, 2])?;
    let trail = Variable::shared(world, "trail", Vec::<u64>::new())?;
    world.new_once(|world| keys.insert_own(world, (0..20).flat_map(|key| [key, 7])))?;
    world.steps(4, |world, _| {
        let next: Vec<u64> =
            keys.table().keys().chunks(2).flat_map(|key| [0, 1].map(|bit| [2 * key[0] + bit, 7])).flatten().collect();
        keys.send(world, &next, Combine::No).map(drop)
    })?;
    let (thirds, own_keys) = world.build(|world| Ok((retain_thirds(world, &keys)?, keys.len())))?;
    let sums = keys.column(world, "sums", 0u64)?;
    world.steps_while(|world, sweep| {
        let scale = world.once(|world| {
            assert_eq!(own_keys, keys.len());
            let mut total = [pairs.read().iter().fold(0, |sum: u64, value| sum.wrapping_add(*value))];
            world.all_reduce(&mut total, u64::wrapping_add).map(|()| total[0] | 1)
        })?;
        if std::env::var("PORT").is_ok_and(|liberty| liberty == "write") {
            world.write("sums", |_, _| Ok(()))?;
        }
        world.new_once(|_| sums.try_write().map(|mut sums| sums.fill(sweep)))?;
        world.steps(3, |world, step| {
            let (mut pairs, mut sums) = (pairs.write(), sums.write());
            let replay = world.begin_wide(thirds, Direction::Forward, 2, |from, sent| from.read(2, &pairs, sent))?;
            replay.finish(|to, arrived| to.add(2, arrived, &mut pairs))?;
            sums.iter_mut()
                .zip(pairs.chunks(2))
                .for_each(|(sum, pair)| *sum = sum.wrapping_mul(scale) ^ pair[1] ^ step);
            Ok(())
        })?;
        let add_to_trail = |world: &mut World| {
            let mut total = [sums.read().iter().fold(0, |all, sum| all ^ sum)];
            world.all_reduce(&mut total, |a, b| a ^ b).map(|()| trail.update(|trail| trail.push(total[0])))
        };
        let is_moved = std::env::var("PORT").is_ok_and(|liberty| liberty == "moved");
        if is_moved {
            world.new_once(add_to_trail)?;
        }
        if sweep == 1 {
            stop_if_asked(world)?;
        }
        // After a loop, a single step may change state again.
        if is_moved && sweep > 0 {
            world.steps(1, |_, _| Ok(()))?;
        }
        world.new_once(|world| {
            if !is_moved {
                add_to_trail(world)?;
            }
            Ok(trail.get().len() < 3)
        })
    })?;
    let trail = world.once(|_| Ok(trail.get().iter().fold(0, |all: u64, one| all.rotate_left(9) ^ one)))?;
    let first = if world.rank() == 0 { trail } else { 0 };
    publish_state(world, || {
        keys.table()
            .keys()
            .iter()
            .zip(pairs.read().iter())
            .fold(first, |all, (key, value)| all.wrapping_add(key ^ value))
    })
}

/// Counts the keys that have their own squares. A radix is set after the table is declared, and before its column is.
fn squares(world: &mut World, count: u64, radix: Option<u32>) -> Result<()> {
    let keys = Keys::declare(world, "keys", 1)?;
    radix.map_or(Ok(()), |radix| world.set_radix(radix))?;
    let values = keys.column(world, "values", 0u64)?;
    world.once(|world| {
        keys.insert_own(world, 0..count)?;
        values.write().iter_mut().zip(keys.table().keys()).for_each(|(value, key)| *value = key * key);
        Ok(())
    })?;
    stop_if_asked(world)?;
    publish_state(world, || {
        keys.table().keys().iter().zip(values.read().iter()).filter(|(key, value)| *key * *key == **value).count()
            as u64
    })
}

/// Layers of about 20 MB in all, of which every seventh is empty.
fn many_layers(world: &mut World) -> Result<()> {
    const KEYS: u64 = 20_000;
    let keys = Keys::declare(world, "keys", 1)?;
    let values = keys.column(world, "values", 1u64)?;
    keys.carry_layers(world, |_| hashferry::RoundKind::Open(Combine::No))?;
    world.once(|world| keys.insert_own(world, 0..KEYS))?;
    world.steps(600, |world, step| {
        let count = if step % 7 == 3 { 0 } else { keys.len() };
        let end = |key: &u64| u64::from(hashferry::mixing_hash(&(key << 16 | step).to_le_bytes())) % KEYS;
        let ends: Vec<u64> = keys.table().keys()[..count].iter().map(end).collect();
        let (route, targets) = keys.send(world, &ends, Combine::No)?;
        world.retain(&route, Ends::new(&(0..count as u32).collect::<Vec<_>>()), Ends::new(&targets)).map(drop)
    })?;
    stop_if_asked(world)?;
    world.once(|world| {
        let mut values = values.write();
        for layer in world.layers() {
            let replay = world.begin(layer, Direction::Forward, |from, sent| from.read(1, &values, sent))?;
            replay.finish(|to, arrived| to.add(1, arrived, &mut values))?;
        }
        let own = keys
            .table()
            .keys()
            .iter()
            .zip(values.iter())
            .fold(0, |all: u64, (key, value)| all.wrapping_add(key ^ value));
        publish(world, own)
    })
}

fn forget_a_variable(world: &mut World) -> Result<()> {
    let (total, mut momentum) = (Variable::shared(world, "total", 0u64)?, 0);
    world.steps(5, |_, step| {
        momentum += step;
        total.set(total.get() + momentum);
        Ok(())
    })?;
    publish_state(world, || total.get())
}

fn keep_own_place(world: &mut World) -> Result<()> {
    let (first, mut total) = world.restore_value("state")?.unwrap_or((0u64, 0u64));
    for step in first..4 {
        world.safe_point(|save| _ = save.value("state", &(step, total)))?;
        world.open_round(hashferry::Records::fixed::<u64>(&[], &[], 1), Combine::No, |_| Ok(()))?;
        total += step;
    }
    publish(world, total)
}

/// Its steps run no round. The sound one forgets nothing, and then commits the same state again and again.
fn work_locally(world: &mut World, is_sound: bool) -> Result<()> {
    let ((first, mut total), mut momentum) = (world.restore_value("state")?.unwrap_or((0u64, 0u64)), 0);
    for step in first..2 {
        momentum += u64::from(!is_sound);
        total += momentum;
        world.safe_point(|save| _ = save.value("state", &(step + 1, total)))?;
    }
    (0..if is_sound { 5 } else { 0 }).try_for_each(|_| world.commit(|save| _ = save.value("state", &(2u64, total))))?;
    publish(world, total)
}

/// Its result follows how far equal records are combined on their way, which depends on the radix.
fn change_radix_in_own_place(world: &mut World) -> Result<()> {
    world.set_radix(2)?;
    let (first, mut order) = world.restore_value("state")?.unwrap_or((0, 0u64));
    for step in first..3 {
        if step == 1 {
            world.set_radix(8)?;
        }
        world.open_round(hashferry::Records::fixed(&[0], &[7u32], 1), Combine::Equal, |arrived| {
            order = 7 * order + arrived.len() as u64;
            Ok(())
        })?;
        world.safe_point(|save| _ = save.value("state", &(step + 1, order)))?;
    }
    publish(world, order)
}

/// Only rank 0 saves anything. It sets the radix both before and after reading that.
fn keep_own_place_on_one_rank(world: &mut World) -> Result<()> {
    world.set_radix(4)?;
    let mut first = [if world.rank() == 0 { world.restore_value("step")?.unwrap_or(0u32) } else { 0 }];
    world.broadcast(0, &mut first)?;
    world.set_radix(2)?;
    for step in first[0]..3 {
        world.open_round(hashferry::Records::fixed(&[0], &[7u32], 1), Combine::No, |_| Ok(()))?;
        let next = (world.rank() == 0).then_some(step + 1);
        world.safe_point(|save| next.iter().for_each(|next| _ = save.value("step", next)))?;
    }
    publish(world, 1)
}

/// Its build reads a column and a variable. Later steps open both for writing, and change only another column.
fn build_from_lasting_state(world: &mut World) -> Result<()> {
    let (keys, stride) = (Keys::declare(world, "keys", 1)?, Variable::shared(world, "stride", 1)?);
    let (weights, unread) = (keys.column(world, "weights", 1u64)?, keys.column(world, "unread", 1u64)?);
    let freed = Variable::own(world, "freed", world.rank())?;
    world.once(|world| keys.insert_own(world, 0..10))?;
    change(world, || weights.write().copy_from_slice(keys.table().keys()))?;
    change(world, || stride.set(2))?;
    let own = world.build(|_| Ok(stride.get() * weights.read().iter().sum::<u64>()))?;
    drop(freed);
    change(world, || unread.write().copy_from_slice(&weights.write()))?;
    change(world, || stride.set(2))?;
    stop_if_asked(world)?;
    publish(world, own)
}

/// Variables of one name and several types are freed in turn, after loops that some step stops.
fn stop_and_free(world: &mut World) -> Result<()> {
    let mut sum = 0;
    for base in [2, 3, 5] {
        let power = Variable::shared(world, "power", 1u64)?;
        let end = world.steps(4, |_, _| {
            power.update(|power| *power *= base);
            Ok(if power.get() > 20 { Break(power.get()) } else { Continue(()) })
        })?;
        sum = 100 * sum + end.break_value().unwrap_or(99);
    }
    let list = Variable::own(world, "power", vec![0u8; 7])?;
    // It goes with the closure after the loop, whether that is run or not.
    sum += world.steps(1, move |_, _| Ok(Break(list.get().len() as u64)))?.break_value().unwrap_or(0);
    stop_if_asked(world)?;
    publish(world, u64::from(world.rank() == 0) * sum)
}

/// Each rank counts its own items, which come out even.
fn keep_equal_partial_sums(world: &mut World) -> Result<()> {
    let (count, list) = (Variable::sum(world, "count", 0u64)?, Variable::sum(world, "list", Vec::<u64>::new())?);
    let bins = Declared::new(world, "bins", Replicated::<u64>::sum(world.budget(), 2)?)?;
    let own = (world.rank()..12).step_by(world.size() as usize).count() as u64;
    change(world, || list.set(vec![0; 3]))?;
    for _ in 0..2 {
        change(world, || {
            count.update(|count| *count += own);
            list.update(|list| list[2] += own);
            bins.write()[1] += own;
        })?;
        stop_if_asked(world)?;
    }
    publish_state(world, || 10_000 * count.get() + 100 * list.get()[2] + bins.read()[1])
}

/// Sends the number in `AMOUNT` in each of 1,000 steps. With `STOP` it goes on slowly until it is stopped.
fn send_an_amount(world: &mut World) -> Result<()> {
    let amount = std::env::var("AMOUNT").map_or(1, |amount| amount.parse::<u64>().expect("a number"));
    let (keys, total) = (Keys::declare(world, "keys", 1)?, Variable::sum(world, "total", 0)?);
    world.once(|world| keys.insert_own(world, 0..100_000))?;
    world.checkpoint()?;
    world.steps_while(|world, step| {
        let is_stopping = std::env::var_os("STOP").is_some();
        world.open_round(hashferry::Records::fixed(&[0], &[amount], 1), Combine::No, |arrived| {
            total.update(|total| *total += arrived.elements::<u64>().iter().sum::<u64>());
            Ok(())
        })?;
        std::thread::sleep(std::time::Duration::from_millis(if is_stopping { 10 } else { 0 }));
        Ok(is_stopping || step < 999)
    })?;
    publish_state(world, || total.get())
}

fn publish_outside_steps(world: &mut World) -> Result<()> {
    let total = Variable::sum(world, "total", 0)?;
    publish(world, total.get())
}

/// Its build counts the layers of an earlier step, which are dropped later.
fn list_layers_in_a_build(world: &mut World) -> Result<()> {
    let scaffold = world.once(World::retain_nothing)?;
    let count = world.build(|world| Ok(world.layers().count() as u64))?;
    world.drop_layers_from(scaffold);
    stop_if_asked(world)?;
    world.checkpoint()?;
    publish(world, u64::from(world.rank() == 0) * count)
}

/// Only a fourth rank's build opens a variable, which changes later.
fn read_on_many_ranks(world: &mut World) -> Result<()> {
    let input = Variable::shared(world, "input", 0)?;
    let own = world.build(|world| Ok(if world.rank() == 3 { input.get() } else { 0 }))?;
    change(world, || input.set(1))?;
    stop_if_asked(world)?;
    world.checkpoint()?;
    publish(world, own)
}

/// Holds one thing that cannot move to another P.
fn immovable(world: &mut World, what: &str) -> Result<()> {
    let (keys, other) = (Keys::declare(world, "keys", 2)?, Keys::declare(world, "other", 1)?);
    let (weights, scratch) = (keys.column(world, "weights", 1u64)?, other.scratch(&[0u8])?);
    let own = Declared::new(world, "own", Buffer::<u8>::new(world.budget()))?;
    let _variable = (what == "variable").then(|| Variable::own(world, "variable", 0)).transpose()?;
    world.once(|world| keys.insert_own(world, (0..100).flat_map(|key| [key, 7])))?;
    let input = Variable::shared(world, "input", 0)?;
    let read = || input.get() + weights.read().len() + if what == "misplaced" { 0 } else { scratch.read().len() };
    let (first, _) = world.build(|world| Ok((retain_thirds(world, &keys)?, read())))?;
    let input = (what != "freed-input").then_some(input);
    if what == "dropped" {
        world.drop_layers_from(first);
    }
    let layers = if what == "layer-a-rank" { world.size() } else { 1 };
    world.build(|world| (0..layers).try_for_each(|_| world.retain_nothing().map(drop)))?;
    world.build(|world| {
        let sent = [0, 7].repeat(usize::from(what == "entry-a-rank"));
        let (route, targets) = keys.send(world, &sent, Combine::No)?;
        world.retain(&route, Ends::new(&vec![0; route.sent()]), Ends::new(&targets))
    })?;
    world.once(|world| {
        match what {
            "array" => own.write().push(1)?,
            "layer" => _ = retain_thirds(world, &keys)?,
            "grown-table" => keys.insert_own(world, [100, 7])?,
            "grown-scratch" => other.insert_own(world, [1])?,
            "changed-column" if world.rank() == 1 => weights.write()[0] = 2,
            "changed-input" => input.iter().for_each(|input| input.set(1)),
            "misplaced" => other.insert(&[0], &mut Buffer::new(world.budget()))?,
            _ => {}
        }
        Ok(())
    })?;
    stop_if_asked(world)
}

fn main() -> std::process::ExitCode {
    let mode = std::env::args().nth(1).expect("a mode");
    hashferry::run("stepping", |world| match mode.as_str() {
        "everything" => everything(world),
        "no-rounds" => stop_if_asked(world),
        // A table and a column of 16 MB each.
        "large" => squares(world, 2_000_000, None),
        "late-radix" => squares(world, 20_000, Some(8)),
        "local-and-forgetful" => work_locally(world, false),
        "local-and-sound" => work_locally(world, true),
        "lasting" => build_from_lasting_state(world),
        "listing" => list_layers_in_a_build(world),
        "read-on-many" => read_on_many_ranks(world),
        "amount" => send_an_amount(world),
        "stopped" => stop_and_free(world),
        "equal-sums" => keep_equal_partial_sums(world),
        "looking" => publish_outside_steps(world),
        "own-radix" => change_radix_in_own_place(world),
        "one-rank-saves" => keep_own_place_on_one_rank(world),
        "many-layers" => many_layers(world),
        "forgetful" => forget_a_variable(world),
        "own-place" => keep_own_place(world),
        what => immovable(world, what),
    })
}
