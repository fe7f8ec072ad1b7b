//! Posts, against lanes that every rank can work out for every other.

use hashferry::local::{self, Options, Transport};
use hashferry::{Delivery, Error, Post, PostOptions, Result, World, engine};
use xxhash_rust::xxh3::xxh3_64;

/// The size of the lane from a source to an owner, in a job of some size.
type Shape = fn(u32, u32, u32) -> u32;

fn mixed(source: u32, owner: u32) -> u32 {
    xxh3_64(&(u64::from(source) << 32 | u64::from(owner)).to_le_bytes()) as u32
}

const SHAPES: [Shape; 6] = [
    |_, _, _| 0,
    |source, owner, _| mixed(source, owner) % 40,
    |source, owner, size| (300_000 + mixed(source, owner) % 100_000) / size,
    |source, owner, size| if owner == (source + 1) % size { 400_000 } else { 0 },
    |source, owner, size| if owner == size / 2 && source % 3 != 1 { 150_000 } else { mixed(source, owner) % 3 },
    |source, owner, _| if mixed(source, owner).is_multiple_of(23) { mixed(owner, source) % 90_000 } else { 1 },
];

fn lane(source: u32, owner: u32, bytes: u32) -> impl Iterator<Item = u8> {
    let start = mixed(source, owner);
    (0..bytes).map(move |index| (start.wrapping_add(index) % 251) as u8)
}

fn write<'a>(world: &'a mut World, shape: Shape, options: PostOptions<'_>) -> Result<Post<'a>> {
    let (rank, size) = (world.rank(), world.size());
    let mut offsets: Vec<u32> = (0..size).map(|owner| shape(rank, owner, size)).collect();
    let mut post = engine::post_with(world, &mut offsets, options)?;
    for (owner, offset) in (0..).zip(offsets) {
        let room = &mut post.frame()[offset as usize..];
        room.iter_mut().zip(lane(rank, owner, shape(rank, owner, size))).for_each(|(to, byte)| *to = byte);
    }
    Ok(post)
}

fn check(delivery: &mut Delivery<'_>, shape: Shape, (rank, size): (u32, u32)) -> Result<()> {
    let mut sources = Vec::new();
    delivery.read(|source, bytes| {
        assert!(bytes.iter().copied().eq(lane(source, rank, shape(source, rank, size))), "from {source} to {rank}");
        sources.push(source);
        Ok(())
    })?;
    assert_eq!(sources, (0..size).filter(|&source| shape(source, rank, size) > 0).collect::<Vec<_>>());
    Ok(())
}

fn post_and_check(world: &mut World, shape: Shape, has_more: bool) -> Result<bool> {
    let place = (world.rank(), world.size());
    let mut delivery = write(world, shape, PostOptions { has_more, ..PostOptions::default() })?.exchange()?;
    check(&mut delivery, shape, place).map(|()| delivery.has_more())
}

#[test]
fn a_post_may_begin_before_the_last_is_finished_and_each_brings_its_own_sums_and_maxima() {
    for (size, transport) in
        [(1, Transport::Rings), (7, Transport::Rings), (6, Transport::Tcp), (45, Transport::Sockets)]
    {
        local::run_with(size, Options { transport, ..Options::default() }, |world| {
            let (rank, all) = (world.rank(), u64::from(size));
            for number in 0..=SHAPES.len() {
                if let Some(&shape) = SHAPES.get(number) {
                    let (sums, maxima) = ([u64::MAX, number as u64], vec![u64::from(rank) << 40; number]);
                    write(world, shape, PostOptions { sums: &sums, maxima: &maxima, ..PostOptions::default() })?
                        .begin()?;
                }
                engine::trim_posts(world);
                if let Some(last) = number.checked_sub(1) {
                    let mut delivery = engine::finish_post(world)?;
                    assert_eq!(delivery.sums(), [all.wrapping_neg(), all * last as u64]);
                    assert_eq!(delivery.maxima(), vec![(all - 1) << 40; last]);
                    check(&mut delivery, SHAPES[last], (rank, size))?;
                }
            }
            world.barrier()
        })
        .unwrap();
    }
}

#[test]
fn calls_out_of_order_are_refused() {
    fn begin(world: &mut World) -> Result<()> {
        write(world, SHAPES[1], PostOptions::default())?.begin()
    }
    let mistakes: [fn(&mut World) -> Result<()>; 6] = [
        |world| engine::finish_post(world).map(drop),
        |world| begin(world).and_then(|()| world.barrier()),
        |world| begin(world).and_then(|()| begin(world)).and_then(|()| begin(world)),
        |world| begin(world).and_then(|()| post_and_check(world, SHAPES[1], false).map(drop)),
        |world| begin(world).and_then(|()| engine::finish_post(world).map(drop)).and_then(|()| begin(world)),
        |world| {
            let sums = vec![1; world.rank() as usize % 2];
            write(world, SHAPES[1], PostOptions { sums: &sums, ..PostOptions::default() })?.exchange().map(drop)
        },
    ];
    for (mistake, size) in mistakes.into_iter().flat_map(|mistake| [(mistake, 2), (mistake, 34)]) {
        let options = Options { transport: Transport::Sockets, ..Options::default() };
        let outcome = local::run_with(size, options, mistake);
        assert!(matches!(outcome, Err(Error::Usage(_))), "{outcome:?}");
    }
}

#[test]
fn lanes_arrive_whole_and_in_order_of_source() {
    let routed = [(5, Transport::Tcp), (37, Transport::Sockets)];
    for (size, transport) in [1, 2, 3, 16, 32, 33, 71].map(|size| (size, Transport::Rings)).into_iter().chain(routed) {
        local::run_with(size, Options { transport, ..Options::default() }, |world| {
            for (number, shape) in (0..).zip(SHAPES) {
                let has_more = number % 2 == 1 && world.rank() == number % size;
                assert_eq!(post_and_check(world, shape, has_more)?, number % 2 == 1);
                assert_eq!(world.rounds(), u64::from(number) + 1);
            }
            Ok(())
        })
        .unwrap();
    }
}

#[test]
fn a_rank_that_all_send_to_holds_a_few_posts() {
    for size in [24, 48] {
        let options = Options { memory_bytes: Some(4 << 20), ..Options::default() };
        let to_first: Shape = |_, owner, _| if owner == 0 { 500_000 } else { 0 };
        local::run_with(size, options, |world| post_and_check(world, to_first, false)).unwrap();
    }
}

#[test]
fn a_post_that_cannot_be_is_refused() {
    for sizes in [vec![1], vec![u32::MAX, 0]] {
        let outcome = local::run(2, |world| world.post(&mut sizes.clone(), false).map(drop));
        assert!(matches!(outcome, Err(Error::Usage(_))), "{outcome:?}");
    }
}
