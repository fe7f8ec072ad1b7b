//! A solver whose layers come and go, and which carries them to a larger P.
//!
//! Each cycle appends a layer, drops the oldest, and replays those in the window. All arithmetic wraps, so the sum
//! that it prints is the same at every P. Its one argument is the number of cycles.

use hashferry::{Column, Combine, Direction, Ends, Keys, Layer, Result, RoundKind, World};

const KEYS: u64 = 50_000;
const WINDOW: u64 = 6;

fn main() -> std::process::ExitCode {
    let cycles: u64 = std::env::args().nth(1).and_then(|cycles| cycles.parse().ok()).unwrap_or(1000);
    hashferry::run(format!("window {cycles}"), |world| {
        let keys = Keys::declare(world, "keys", 1)?;
        let values = keys.column(world, "values", 1u64)?;
        keys.carry_layers(world, |_| RoundKind::Open(Combine::Equal))?;
        world.once(|world| keys.insert_own(world, 0..KEYS))?;
        world.steps(cycles, |world, step| cycle(world, &keys, &values, step + 1))?;

        let sum = world.once(|world| {
            let (table, values) = (keys.table(), values.read());
            let mut sum =
                [values.iter().zip(table.keys()).fold(0, |sum: u64, (value, key)| sum.wrapping_add(value ^ key))];
            world.all_reduce(&mut sum, u64::wrapping_add).map(|()| sum[0])
        })?;
        if world.rank() == 0 {
            println!("the sum is {sum}");
        }
        Ok(())
    })
}

fn cycle(world: &mut World, keys: &Keys, values: &Column<u64>, cycle: u64) -> Result<()> {
    let wish = |(slot, &key): (u32, &u64)| {
        (key + cycle).is_multiple_of(64).then(|| (slot, (key / 8 * 1001 + cycle) % KEYS / 5))
    };
    let (sources, wanted): (Vec<u32>, Vec<u64>) = (0..).zip(keys.table().keys()).filter_map(wish).unzip();
    let (route, targets) = keys.send(world, &wanted, Combine::Equal)?;
    let newest = world.retain(&route, Ends::new(&sources), Ends::new(&targets))?;
    world.drop_layers_before(Layer((newest.0 + 1).saturating_sub(WINDOW)));

    let mut values = values.write();
    for layer in world.layers() {
        let direction = if layer.0 % 2 == cycle % 2 { Direction::Forward } else { Direction::Backward };
        let replay = world.begin(layer, direction, |from, sent| from.read(1, &values, sent))?;
        replay.finish(|to, arrived| to.add(1, arrived, &mut values))?;
    }
    Ok(())
}
