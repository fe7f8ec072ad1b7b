//! Passes IPv4 packets between TUN devices, late or not at all. It stands in for netem, which not every kernel has.
//!
//! usage: `slow-switch DELAY_MICROSECONDS PACKET_MICROSECONDS LOSS_PERCENT DESCRIPTOR...`
//!
//! The devices are inherited, non-blocking, and have virtio headers, so that a burst of up to 64 KiB passes as one
//! packet with no checksum. The last 16 bits of port K's address are K + 1. A line `plug K` or `unplug K` on standard
//! input is echoed once it holds. The end of the input ends the program.
//!
//! Port K is served on core K of those allowed, counted round and round. So a machine that is pinned by the same rule
//! pays for its own traffic, and no core is slowed more than the others. Each packet keeps that core busy for
//! `PACKET_MICROSECONDS` more, as in a tunnel between virtual machines.

use std::collections::VecDeque;
use std::error::Error;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::FromRawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, process, thread};

use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const VIRTIO_HEADER_BYTES: usize = 10;
const LARGEST_PACKET_BYTES: usize = VIRTIO_HEADER_BYTES + (1 << 16);
/// Where the last two bytes of the destination lie in an IPv4 header.
const HOST_OFFSET: usize = 18;
/// A busy port gives way after this many packets, so that those which are due are not held longer.
const PACKETS_PER_TURN: usize = 64;
/// While packets are on the way, new ones are fetched only this often, since waking for each costs more than it does.
const LONGEST_NAP: Duration = Duration::from_micros(100);

struct Port {
    device: File,
    is_plugged: AtomicBool,
}

struct Packet<'a> {
    due: Instant,
    to: &'a Port,
    bytes: Box<[u8]>,
}

struct Switch {
    ports: Vec<Port>,
    delay: Duration,
    packet_cost: Duration,
    loss_share: f64,
}

impl Switch {
    fn destination(&self, packet: &[u8]) -> Option<&Port> {
        let header = packet.get(VIRTIO_HEADER_BYTES..).filter(|header| header.first().is_some_and(|b| b >> 4 == 4))?;
        let host = u16::from_be_bytes(*header.get(HOST_OFFSET..)?.first_chunk()?);
        self.ports.get(usize::from(host).checked_sub(1)?)
    }

    /// Forwards what every `stride`th port sends. One thread has all of a port's packets, so they keep their order.
    fn forward(&self, first: usize, stride: usize, core: usize) -> io::Result<()> {
        let mut own_core = CpuSet::new();
        own_core.set(core);
        sched_setaffinity(None, &own_core)?;
        let poll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (number, port) in (0..).zip(&self.ports).skip(first).step_by(stride) {
            epoll::add(&poll, &port.device, epoll::EventData::new_u64(number), epoll::EventFlags::IN)?;
        }
        let mut random = fastrand::Rng::with_seed(first as u64);
        let (mut events, mut buffer) = (Vec::with_capacity(self.ports.len()), vec![0; LARGEST_PACKET_BYTES]);
        let mut on_the_way = VecDeque::<Packet<'_>>::new();
        loop {
            let next_due = on_the_way.front().map(|packet| packet.due.saturating_duration_since(Instant::now()));
            thread::sleep(next_due.unwrap_or_default().min(LONGEST_NAP));
            let wait = next_due.map(|_| Timespec::default());
            rustix::io::retry_on_intr(|| epoll::wait(&poll, spare_capacity(&mut events), wait.as_ref()))?;
            // One time for all, so that they leave after one sleep.
            let mut due = Instant::now() + self.delay;
            for event in events.drain(..) {
                let from = &self.ports[event.data.u64() as usize];
                for _ in 0..PACKETS_PER_TURN {
                    let bytes = match (&from.device).read(&mut buffer) {
                        Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                        length => &buffer[..length?],
                    };
                    let paid = Instant::now() + self.packet_cost;
                    while Instant::now() < paid {
                        std::hint::spin_loop();
                    }
                    due += self.packet_cost;
                    let passes = from.is_plugged.load(Relaxed) && random.f64() >= self.loss_share;
                    if let Some(to) = self.destination(bytes).filter(|_| passes) {
                        on_the_way.push_back(Packet { due, to, bytes: bytes.into() });
                    }
                }
            }
            let now = Instant::now();
            for packet in on_the_way.drain(..on_the_way.partition_point(|packet| packet.due <= now)) {
                if packet.to.is_plugged.load(Relaxed) {
                    (&packet.to.device).write_all(&packet.bytes)?;
                }
            }
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [delay_microseconds, packet_microseconds, loss_percent, descriptors @ ..] = &arguments[..] else {
        return Err("usage: slow-switch DELAY_MICROSECONDS PACKET_MICROSECONDS LOSS_PERCENT DESCRIPTOR...".into());
    };
    let mut ports = Vec::new();
    for descriptor in descriptors {
        let descriptor = descriptor.parse()?;
        #[expect(unsafe_code)]
        // SAFETY: the parent has opened each of these for this program alone, and lists it once.
        let device = unsafe { File::from_raw_fd(descriptor) };
        ports.push(Port { device, is_plugged: AtomicBool::new(true) });
    }
    let delay = Duration::from_micros(delay_microseconds.parse()?);
    let packet_cost = Duration::from_micros(packet_microseconds.parse()?);
    let loss_share = loss_percent.parse::<f64>()? / 100.0;
    let switch = &*Box::leak(Box::new(Switch { ports, delay, packet_cost, loss_share }));

    let allowed = sched_getaffinity(None)?;
    let stride = allowed.count() as usize;
    for (first, core) in (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).enumerate() {
        thread::spawn(move || {
            if let Err(error) = switch.forward(first, stride, core) {
                eprintln!("slow-switch: {error}");
                process::exit(1);
            }
        });
    }
    for line in io::stdin().lines() {
        let line = line?;
        let Some((order @ ("plug" | "unplug"), number)) = line.split_once(' ') else {
            return Err(format!("{line:?} is neither `plug K` nor `unplug K`").into());
        };
        switch.ports.get(number.parse::<usize>()?).ok_or("no such port")?.is_plugged.store(order == "plug", Relaxed);
        println!("{line}");
    }
    Ok(())
}
