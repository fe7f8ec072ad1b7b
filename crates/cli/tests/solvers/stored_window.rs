//! The solver of `tests/folders/0.3.0/solver-rust-window`, which keeps a moving window of layers. Change nothing that it saves.

use hashferry::{Combine, Direction, Ends, Keys, Layer, RoundKind};

const KEYS: u64 = 3000;
const WINDOW: u64 = 12;

fn main() -> std::process::ExitCode {
    hashferry::run("window", |world| {
        let keys = Keys::declare(world, "keys", 1)?;
        let values = keys.column(world, "values", 1u64)?;
        keys.carry_layers(world, |_| RoundKind::Open(Combine::No))?;
        world.once(|world| keys.insert_own(world, 0..KEYS))?;
        world.steps(40, |world, step| {
            let wanted = Vec::from_iter(keys.table().keys().iter().map(|key| (key * key + 7 * step) % KEYS));
            let (route, targets) = keys.send(world, &wanted, Combine::No)?;
            let sources = Vec::from_iter(0..wanted.len() as u32);
            let Layer(newest) = world.retain(&route, Ends::new(&sources), Ends::new(&targets))?;
            world.drop_layers_before(Layer(newest.saturating_sub(WINDOW)));
            let mut values = values.write();
            Vec::from_iter(world.layers()).into_iter().try_for_each(|layer| {
                let replay = world.begin(layer, Direction::Backward, |from, sent| from.read(1, &values, sent))?;
                replay.finish(|to, arrived| to.add(1, arrived, &mut values))?;
                values.iter_mut().zip(keys.table().keys()).for_each(|(value, key)| *value = value.rotate_left(5) ^ key);
                Ok(())
            })
        })?;
        let sum = world.once(|world| {
            let mut sum = [values.read().iter().copied().fold(0, u64::wrapping_add)];
            world.all_reduce(&mut sum, u64::wrapping_add).map(|()| sum[0])
        })?;
        if world.rank() == 0 { world.publish(sum.to_string().as_bytes()) } else { Ok(()) }
    })
}
