//! `time-plain-tcp HOST,HOST,... MACHINE PORT REPEATS VALUES...`, run once on each host, prints the milliseconds in
//! which all hosts send all others their share of so many 8-byte values, in one, two and three hops. Several numbers
//! with commas between are a series of rounds, as in a job.
//!
//! It only moves bytes, so it shows what the network allows. It trusts whoever connects.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use hashferry_router::{Grid, GridStage};
use rustix::event::{PollFd, PollFlags, poll};

type Links = BTreeMap<u32, TcpStream>;

fn stages(machine: u32, machines: u32, hops: u32) -> Vec<GridStage> {
    let radix = (2..).find(|radix: &u32| radix.pow(hops) >= machines).expect("some radix is enough");
    Grid::new(machine, machines, if machines.is_power_of_two() { radix.next_power_of_two() } else { radix })
        .stages()
        .collect()
}

/// The lower of two machines calls, and says its number.
fn connect(hosts: &[&str], machine: u32, port: u16) -> io::Result<Links> {
    let (listener, mut links) = (TcpListener::bind((hosts[machine as usize], port))?, Links::new());
    rustix::net::listen(&listener, i32::MAX)?;
    for (host, other) in hosts.iter().zip(0..).filter(|(_, other)| *other > machine) {
        let call =
            |_| TcpStream::connect((*host, port)).inspect_err(|_| std::thread::sleep(Duration::from_millis(50))).ok();
        let mut stream = (0..1200).find_map(call).ok_or_else(|| io::Error::other(format!("{host} does not answer")))?;
        stream.write_all(&machine.to_le_bytes())?;
        links.insert(other, stream);
    }
    for stream in listener.incoming().take(machine as usize) {
        let (mut stream, mut number) = (stream?, [0; 4]);
        stream.read_exact(&mut number)?;
        links.insert(u32::from_le_bytes(number), stream);
    }
    links.values().try_for_each(|stream| stream.set_nodelay(true).and(stream.set_nonblocking(true)))?;
    Ok(links)
}

/// Sends all of `buffer` to each neighbour of a hop, and receives as much from each.
fn cross(links: &Links, stage: GridStage, buffer: &mut [u8]) -> io::Result<()> {
    let ways = (1..stage.radix)
        .flat_map(|digit| [(stage.target(digit), PollFlags::OUT), (stage.source(digit), PollFlags::IN)]);
    let mut pending: Vec<_> = ways.map(|(other, way)| (&links[&other], way, buffer.len())).collect();
    while !pending.is_empty() {
        let mut watched: Vec<_> = pending.iter().map(|(stream, way, _)| PollFd::new(*stream, *way)).collect();
        poll(&mut watched, None)?;
        for ((stream, way, left), _) in pending.iter_mut().zip(watched).filter(|(_, seen)| !seen.revents().is_empty()) {
            match if *way == PollFlags::OUT {
                stream.write(&buffer[..*left])
            } else {
                stream.read(&mut buffer[..*left])
            } {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => *left -= count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
        pending.retain(|(_, _, left)| *left > 0);
    }
    Ok(())
}

fn main() -> io::Result<()> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let number = |word: &str| word.parse::<u32>().expect("a number");
    let [hosts, machine, port, repeats, all_series @ ..] = &words[..] else {
        return Err(io::Error::other("usage: time-plain-tcp HOST,HOST,... MACHINE PORT REPEATS VALUES..."));
    };
    let (hosts, [machine, port, repeats]) =
        (Vec::from_iter(hosts.split(',')), [machine, port, repeats].map(|word| number(word)));
    let (links, machines) = (connect(&hosts, machine, port as u16)?, hosts.len() as u32);
    // One hop among more machines takes many times as long as two.
    let all_hops = if machines > 64 { 2..=3 } else { 1..=3 };
    for (series, hops) in all_series.iter().flat_map(|series| all_hops.clone().map(move |hops| (series, hops))) {
        let (stages, sizes) = (stages(machine, machines, hops), Vec::from_iter(series.split(',').map(number)));
        let values: u64 = sizes.iter().copied().map(u64::from).sum();
        let mut buffer = vec![0; 8 * values as usize / machines as usize + 64];
        let share = |size: u32, stage: &GridStage| (8 * size as usize / (machines * stage.radix) as usize).max(1);
        let mut round =
            |&size: &u32| stages.iter().try_for_each(|stage| cross(&links, *stage, &mut buffer[..share(size, stage)]));
        sizes.iter().cycle().take(3).try_for_each(&mut round)?;
        let start = Instant::now();
        (0..repeats).flat_map(|_| &sizes).try_for_each(round)?;
        if machine == 0 {
            println!(
                "{values} values in {hops} hops: {:.3} ms",
                start.elapsed().as_secs_f64() * 1e3 / f64::from(repeats)
            );
        }
    }
    Ok(())
}
