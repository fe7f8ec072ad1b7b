//! PageRank on a graph with hubs: `pagerank PAGES ITERATIONS`, with `serial` after them for the plain computation.
//!
//! It declares its sizes, so a budget that is too small is refused at the start. Links are routed a batch at a time,
//! which bounds a round's memory and gives the build safe points. Each iteration then replays every batch.

use std::process::ExitCode;

use hashferry::{Buffer, Combine, Direction, Ends, Error, Keys, Result, Sizes, Table, Traffic, World, mixing_hash};

const DAMPING: f64 = 0.85;
const MOST_LINKS: u64 = 16;
const BATCHES: u64 = 16;

fn hash(page: u64) -> u32 {
    mixing_hash(&page.to_le_bytes())
}

/// A page's links, perhaps none. Each power of two is as likely a bound as any other, so the lowest pages are hubs.
fn links(page: u64, pages: u64) -> impl ExactSizeIterator<Item = u64> {
    let draw = move |index: u64| u64::from(hash(page << 8 | index));
    (0..(draw(0) % (MOST_LINKS + 1)) as u32).map(move |link| {
        let bits = draw(2 * u64::from(link) + 1) % u64::from(pages.ilog2() + 2);
        draw(2 * u64::from(link) + 2) % (1 << bits) % pages
    })
}

/// A page's part of the figures that are reported: the total, the first hub's score, and a sum that weighs every page.
fn figures(page: u64, score: f64) -> [f64; 3] {
    [score, if page == 0 { score } else { 0.0 }, score * f64::from(hash(!page)) / f64::from(u32::MAX)]
}

fn sum_figures(scores: impl Iterator<Item = (u64, f64)>) -> [f64; 3] {
    scores.map(|(page, score)| figures(page, score)).fold([0.0; 3], |a, b| [0, 1, 2].map(|i| a[i] + b[i]))
}

/// What every page gets: the random jump, and a share of the score of the pages that have no links.
fn base_score(stranded: f64, pages: u64) -> f64 {
    (1.0 - DAMPING + DAMPING * stranded) / pages as f64
}

fn serial(pages: u64, iterations: u64) -> [f64; 3] {
    let mut scores = vec![1.0 / pages as f64; pages as usize];
    for _ in 0..iterations {
        let (mut next, mut stranded) = (vec![0.0; scores.len()], 0.0);
        for (page, &score) in (0..).zip(&scores) {
            match links(page, pages).len() {
                0 => stranded += score,
                degree => links(page, pages).for_each(|to| next[to as usize] += DAMPING * score / degree as f64),
            }
        }
        scores = next.iter().map(|gained| gained + base_score(stranded, pages)).collect();
    }
    sum_figures((0..).zip(scores))
}

fn sizes(pages: u64) -> Sizes {
    let entries = pages * MOST_LINKS / 2;
    // A batch holds a target, its hash and the slots at both ends for each of its links.
    let batch_bytes_per_page = MOST_LINKS / 2 * (8 + 3 * 4) / BATCHES;
    Sizes {
        keys: pages,
        // A page has a score, a share and a degree.
        bytes_per_key: Table::bytes_per_key(1) + 8 + 8 + 1 + batch_bytes_per_page,
        layers: BATCHES,
        entries,
        largest_round: entries.div_ceil(BATCHES),
        record_bytes: 8,
        value_bytes: 8,
        traffic: Traffic::Combined,
        ..Sizes::default()
    }
}

/// Routes the links of one batch of this rank's pages, and retains them as a layer.
fn build_batch(world: &mut World, table: &Keys, pages: u64, batch: u64) -> Result<()> {
    let (mut sources, mut keys) = (Buffer::new(world.budget()), Buffer::new(world.budget()));
    let [first, end] = [batch, batch + 1].map(|batch| (table.len() as u64 * batch / BATCHES) as u32);
    for (slot, &page) in (first..end).zip(&table.table().keys()[first as usize..]) {
        for to in links(page, pages) {
            sources.push(slot)?;
            keys.push(to)?;
        }
    }
    // Without combining, the owner of a hub would hold an entry for each link to it, however large P is.
    let (route, targets) = table.send(world, &keys, Combine::Equal)?;
    world.retain(&route, Ends::new(&sources), Ends::new(&targets)).map(drop)
}

fn iterate(world: &mut World, pages: u64, degrees: &[u8], scores: &mut [f64], shares: &mut [f64]) -> Result<()> {
    let mut stranded = [0.0];
    for ((share, &score), &degree) in shares.iter_mut().zip(&*scores).zip(degrees) {
        match degree {
            0 => stranded[0] += score,
            _ => *share = DAMPING * score / f64::from(degree),
        }
    }
    world.all_reduce(&mut stranded, |a, b| a + b)?;
    scores.fill(base_score(stranded[0], pages));
    for layer in world.layers() {
        let replay = world.begin(layer, Direction::Forward, |from, sent| from.read(1, shares, sent))?;
        replay.finish(|to, arrived| to.add(1, arrived, scores))?;
    }
    Ok(())
}

fn solve(world: &mut World, pages: u64, iterations: u64) -> Result<()> {
    world.declare(&sizes(pages))?;
    let table = Keys::declare(world, "pages", 1)?;
    let scores = table.column(world, "scores", 1.0 / pages as f64)?;
    let (degrees, shares) = (table.column(world, "degrees", 0)?, table.scratch(&[0.0])?);
    world.once(|world| {
        table.insert_own(world, 0..pages)?;
        let (table, mut degrees) = (table.table(), degrees.write());
        degrees.iter_mut().zip(table.keys()).for_each(|(degree, &page)| *degree = links(page, pages).len() as u8);
        Ok(())
    })?;

    let show = |world: &World, done| world.show_progress(table.len() as u64, done, BATCHES + iterations);
    world.build(|world| {
        world.steps(BATCHES, |world, batch| build_batch(world, &table, pages, batch).map(|()| show(world, batch + 1)))
    })?;
    table.drop_index()?;
    world.steps(iterations, |world, iteration| {
        iterate(world, pages, &degrees.read(), &mut scores.write(), &mut shares.write())?;
        show(world, BATCHES + iteration + 1);
        Ok(())
    })?;

    world.checkpoint()?;
    let sums = world.once(|world| {
        let mut sums = sum_figures(table.table().keys().iter().copied().zip(scores.read().iter().copied()));
        world.all_reduce(&mut sums, |a, b| a + b).map(|()| sums)
    })?;
    if world.rank() == 0 {
        world.publish(format!("{sums:?}").as_bytes())?;
    }
    Ok(())
}

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let number = |index: usize| arguments.get(index)?.parse::<u32>().ok().map(u64::from);
    let job = number(0).filter(|&pages| pages > 0).zip(number(1));
    if let (Some((pages, iterations)), Some("serial")) = (job, arguments.get(2).map(String::as_str)) {
        println!("{:?}", serial(pages, iterations));
        return ExitCode::SUCCESS;
    }
    hashferry::run(format!("pagerank {job:?}"), |world| {
        let usage = || Error::Input("usage: pagerank PAGES ITERATIONS [serial]".into());
        let (pages, iterations) = job.ok_or_else(usage)?;
        solve(world, pages, iterations)
    })
}
