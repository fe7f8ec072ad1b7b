//! Spreads heat over a directed graph: the edges are routed once, and replayed for every step.

use hashferry::{Combine, Direction, Ends, Keys, Layer, Result, World};

const NODES: u64 = 200_000;
const STEPS: u64 = 2000;

/// Routes the two edges of each of this rank's nodes, and retains them.
fn retain_edges(world: &mut World, nodes: &Keys) -> Result<Layer> {
    let sources: Vec<u32> = (0..nodes.len() as u32).flat_map(|slot| [slot, slot]).collect();
    let ends: Vec<u64> = nodes.table().keys().iter().flat_map(|node| [node / 2, (3 * node + 1) % NODES]).collect();
    let (route, targets) = nodes.send(world, &ends, Combine::Equal)?;
    world.retain(&route, Ends::new(&sources), Ends::new(&targets))
}

fn main() -> std::process::ExitCode {
    hashferry::run("heat, 200000 nodes", |world| {
        let nodes = Keys::declare(world, "nodes", 1)?;
        let (heat, shares) = (nodes.column(world, "heat", 1.0)?, nodes.scratch(&[0.0])?);
        world.once(|world| nodes.insert_own(world, 0..NODES))?;
        let edges = world.build(|world| retain_edges(world, &nodes))?;

        world.steps(STEPS, |world, _| {
            let (mut heat, mut shares) = (heat.write(), shares.write());
            // Each node hands a hundredth of its heat along each of its two edges.
            shares.iter_mut().zip(heat.iter()).for_each(|(share, heat)| *share = 0.01 * heat);
            let replay = world.begin(edges, Direction::Forward, |from, sent| from.read(1, &shares, sent))?;
            heat.iter_mut().for_each(|heat| *heat *= 0.98);
            replay.finish(|to, arrived| to.add(1, arrived, &mut heat))
        })?;

        world.checkpoint()?;
        let hottest = world.once(|world| {
            let mut hottest = [heat.read().iter().copied().fold(0.0, f64::max)];
            world.all_reduce(&mut hottest, f64::max).map(|()| hottest[0])
        })?;
        if world.rank() == 0 {
            world.publish(format!("the hottest node has {hottest}").as_bytes())?;
        }
        Ok(())
    })
}
