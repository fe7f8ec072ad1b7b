//! The Rust solvers of `tests/folders/6feeafd2`, which save structs and publish as they go. Change nothing that they save.
//!
//! The argument `own` has its own safe points. `sent`, `arrived` and `neighbours` say how a table gets its keys.
//! With `DIE_AT=N`, the solver with its own safe points dies in step N, after the cuts that were due.

use hashferry::{Buffer, Combine, Keys, Records, Result, Variable, World};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Site {
    visits: u64,
    heat: f64,
}
hashferry::element!(Site { visits, heat });

#[derive(Clone, Serialize, Deserialize)]
struct Tally {
    steps: u64,
    weight: f64,
}

const COLD: Site = Site { visits: 0, heat: 0.5 };

fn publish(world: &mut World, line: &str) -> Result<()> {
    if world.rank() == 0 { world.publish(line.as_bytes()) } else { Ok(()) }
}

fn publish_as(world: &mut World, key: &str, line: &str) -> Result<()> {
    if world.rank() == 0 { world.publish_as(key, line.as_bytes()) } else { Ok(()) }
}

fn total(world: &mut World, sites: &[Site]) -> Result<f64> {
    let mut total = [sites.iter().map(|site| site.visits as f64 + 1000.0 * site.heat).sum()];
    world.all_reduce(&mut total, |a: f64, b| a + b).map(|()| total[0])
}

fn fill(world: &mut World, keys: &Keys, source: &str) -> Result<()> {
    let (all, mut slots) = (Vec::from_iter(100..140), Buffer::new(world.budget()));
    match source {
        "sent" => keys.send(world, &all, Combine::No).map(drop),
        "arrived" => {
            let hashes = keys.hashes(&all)?;
            let insert = |arrived: hashferry::Arrivals<'_>| keys.insert(arrived.elements(), &mut slots);
            world.open_round(Records::fixed(&hashes, &all, 1), Combine::No, insert).map(drop)
        }
        _ => keys.insert(&all, &mut slots),
    }
}

fn with_steps(world: &mut World, source: &str) -> Result<()> {
    let keys = Keys::declare(world, "sites", 1)?;
    let keys = if source == "neighbours" { keys } else { keys.owned() };
    let sites = keys.column(world, "state", COLD)?;
    let tally = Variable::shared(world, "tally", Tally { steps: 0, weight: 0.5 })?;
    publish(world, "a title")?;
    world.once(|world| keys.insert_own(world, 0..20))?;
    world.once(|world| fill(world, &keys, source))?;
    world.steps(6, |world, step| {
        for (site, key) in sites.write().iter_mut().zip(keys.table().keys()) {
            *site = Site { visits: site.visits + key * step, heat: site.heat + tally.get().weight };
        }
        tally.update(|tally| *tally = Tally { steps: tally.steps + 1, weight: tally.weight + 0.25 });
        let total = total(world, &sites.read())?;
        publish(world, &format!("step {step} has {total}"))
    })?;
    let last = world.once(|_| Ok(tally.get()))?;
    world.checkpoint()?;
    publish(world, &format!("{} steps weigh {}", last.steps, last.weight))
}

fn with_own_place(world: &mut World) -> Result<()> {
    let mut sites = world.restore::<Site>("sites")?.to_vec();
    let mut tally = world.restore_value("tally")?.unwrap_or(Tally { steps: 0, weight: 0.5 });
    sites.resize(500, COLD);
    // A stored folder has the title already, without a key.
    if !world.is_resumed() {
        publish_as(world, "title", "a title")?;
    }
    while tally.steps < 8 {
        let sent = [0, 1, 2].map(|number| 100 * u64::from(world.rank()) + 3 * tally.steps + number);
        let hashes = sent.map(|key| hashferry::mixing_hash(&key.to_le_bytes()));
        world.open_round(Records::fixed(&hashes, &sent, 1), Combine::No, |arrived| {
            for &key in arrived.elements::<u64>() {
                sites[key as usize] = Site { visits: key, heat: tally.weight };
            }
            Ok(())
        })?;
        tally = Tally { steps: tally.steps + 1, weight: tally.weight + 0.25 };
        let total = total(world, &sites)?;
        publish_as(world, &tally.steps.to_string(), &format!("step {} has {total}", tally.steps))?;
        world.safe_point(|save| _ = save.rewrite("sites", &sites).value("tally", &tally))?;
        if std::env::var("DIE_AT") == Ok(tally.steps.to_string()) {
            std::thread::sleep(std::time::Duration::from_secs(1));
            std::process::exit(9);
        }
    }
    world.commit(|save| _ = save.rewrite("sites", &sites).value("tally", &tally))?;
    publish(world, &format!("{} steps weigh {}", tally.steps, tally.weight))
}

fn main() -> std::process::ExitCode {
    let mode = std::env::args().nth(1).expect("a mode");
    hashferry::run(
        "stored structs",
        |world| if mode == "own" { with_own_place(world) } else { with_steps(world, &mode) },
    )
}
