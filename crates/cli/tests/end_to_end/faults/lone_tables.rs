//! A table leaves one rank only if its keys are known to belong at their owners alone.

use hashferry::{Buffer, Combine, Keys, Records, World};

use super::scratch;
use super::solvers::solver;
use crate::support::Scratch;

const NODES: u64 = 20;

/// Sends the edges of a chain by the hashes of their tails, and fills a table in the ways that the file `ways` names.
fn fill(world: &mut World) -> hashferry::Result<()> {
    let (ways, nodes) = (std::fs::read_to_string("ways")?, Keys::declare(world, "nodes", 1)?);
    let (has, nodes) = (|way| ways.contains(way), if ways.contains("owned") { nodes.owned() } else { nodes });
    world.once(|world| {
        let (tails, mut slots) = (Vec::from_iter(0..NODES), Buffer::new(world.budget()));
        if has("sent") {
            nodes.send(world, &tails[..10], Combine::No)?;
            nodes.insert_own(world, 10..NODES)?;
        }
        let edges = Vec::from_iter(tails.iter().flat_map(|&tail| [tail, tail + 1]));
        world.open_round(Records::fixed(&nodes.hashes(&tails)?, &edges, 2), Combine::No, |arrived| {
            arrived.elements().chunks(2).try_for_each(|edge| {
                nodes.insert(if has("tails") { &edge[..1] } else { &[] }, &mut slots)?;
                nodes.insert(if has("heads") && edge[1] < NODES { &edge[1..] } else { &[] }, &mut slots)
            })
        })?;
        if has("cleared") {
            nodes.clear()?;
            nodes.insert_own(world, tails)?;
        }
        Ok(())
    })?;
    world.checkpoint()?;
    let count = world.once(|world| {
        let mut count = [nodes.len()];
        world.all_reduce(&mut count, usize::wrapping_add).map(|()| count[0])
    })?;
    println!("{count} nodes on {} ranks", world.size());
    Ok(())
}

fn filled_on_one_rank(program: &str, ways: &str) -> Scratch {
    let scratch = scratch();
    scratch.write("ways", ways);
    scratch.run(&format!("run -n 1 --dir state {program}")).expect(0, &[]);
    scratch
}

#[test]
fn a_table_leaves_one_rank_only_if_nothing_was_inserted_or_it_is_owned() {
    let program = solver("lone_tables::a_table_leaves_one_rank_only_if_nothing_was_inserted_or_it_is_owned", fill);
    let resize = format!("run -n 2 --resize --dir state {program}");
    for ways in ["heads", "tails", "sent heads"] {
        filled_on_one_rank(&program, ways).run(&resize).expect(2, &["\"nodes\" cannot move", "`owned`"]);
    }
    for ways in ["sent", "owned tails", "heads cleared"] {
        let printed = filled_on_one_rank(&program, ways).run(&resize).expect(0, &["resized"]).stdout;
        assert!(printed.contains("20 nodes on 2 ranks"), "{ways}: {printed}");
    }
}

#[test]
fn a_stopped_jobs_table_may_be_declared_as_owned() {
    let program = solver("lone_tables::a_stopped_jobs_table_may_be_declared_as_owned", fill);
    let scratch = filled_on_one_rank(&program, "tails");
    scratch.write("ways", "owned tails");
    scratch.run(&format!("run -n 2 --resize --accept-changes --dir state {program}")).expect(0, &["resized"]);
}

#[test]
fn an_owned_table_refuses_another_ranks_key() {
    let (program, scratch) = (solver("lone_tables::an_owned_table_refuses_another_ranks_key", fill), scratch());
    scratch.write("ways", "owned tails");
    scratch.run(&format!("run -n 3 {program}")).expect(0, &[]);
    scratch.write("ways", "owned heads");
    scratch.run(&format!("run -n 3 {program}")).expect(1, &["\"nodes\" is declared as owned"]);
}
