//! Stands between the hosts of a job, in a namespace, and flips bits in what they send each other, or holds it up.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use hashferry_control::seal::SEAL_BYTES;

use super::namespace::Namespace;
use crate::support::Scratch;

pub const HOSTS: [&str; 3] = ["127.0.0.1", "127.0.0.2", "127.0.0.3"];

const INSIDE: &str = "HASHFERRY_TEST_BEHIND_PROXY";

/// Calls to the agents' port go to the proxy, and the proxy's own calls go to the agents.
const RULES: &str = "tcp dport 7431 dnat to :7432; tcp dport 7433 dnat to :7431;";

/// The seal, the mark and the nonce before a caller's greeting.
const GREETING_OFFSET: usize = SEAL_BYTES + 9 + 16;

/// What a connection is for, as its greeting numbers it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Link {
    Agents = 0,
    Copies = 1,
    Fetch = 2,
    Routers = 3,
    Stock = 8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    Handshake,
    /// The chunk seems a MiB longer.
    Length,
    Body,
}

#[derive(Clone, Copy)]
struct Order {
    link: Link,
    place: Place,
    least_bytes: usize,
    times: usize,
    /// If given, only the links of this machine.
    machine: Option<u16>,
}

struct Connection {
    link: u8,
    ends: [u16; 2],
    is_damaged: AtomicBool,
}

#[derive(Clone, Default)]
pub struct Proxy(Arc<Mutex<Option<Order>>>, Arc<Mutex<Traffic>>);

#[derive(Default)]
struct Traffic {
    held: Option<Link>,
    /// By the number of the link.
    bytes: BTreeMap<u8, usize>,
}

impl Proxy {
    /// Runs the calling test again in a namespace, and returns a proxy only there.
    pub fn enter(test: &str) -> Option<Self> {
        if std::env::var_os(INSIDE).is_none() {
            let scratch = Scratch::new();
            let network = Namespace::new(&scratch)?;
            network
                .run(&format!("nft 'table ip proxy {{ chain out {{ type nat hook output priority 0; {RULES} }}; }}'"));
            let program = std::env::current_exe().unwrap();
            network.run(&format!("{INSIDE}=1 '{}' --exact faults::{test} >&2 && test -e entered", program.display()));
            return None;
        }
        std::fs::write("entered", "").unwrap();
        let proxy = Self::default();
        for (machine, host) in (0..).zip(HOSTS) {
            let (listener, proxy) = (TcpListener::bind((host, 7432)).unwrap(), proxy.clone());
            thread::spawn(move || {
                for caller in listener.incoming().flatten() {
                    let proxy = proxy.clone();
                    thread::spawn(move || proxy.serve(&caller, &TcpStream::connect((host, 7433))?, machine));
                }
            });
        }
        Some(proxy)
    }

    /// Flips a bit in each of the next chunks whose bodies are long enough.
    pub fn flip(&self, link: Link, place: Place, least_bytes: usize, times: usize) {
        *self.0.lock().unwrap() = Some(Order { link, place, least_bytes, times, machine: None });
    }

    /// Flips a bit in every long body to or from one machine.
    pub fn ruin(&self, link: Link, machine: u16, least_bytes: usize) {
        let order = Order { link, place: Place::Body, least_bytes, times: usize::MAX, machine: Some(machine) };
        *self.0.lock().unwrap() = Some(order);
    }

    pub fn heal(&self) {
        *self.0.lock().unwrap() = None;
    }

    /// Lets nothing pass on such links after their handshake, until the next call.
    pub fn hold(&self, link: Option<Link>) {
        self.1.lock().unwrap().held = link;
    }

    pub fn bytes(&self, link: Link) -> usize {
        self.1.lock().unwrap().bytes.get(&(link as u8)).copied().unwrap_or(0)
    }

    fn let_pass(&self, chunk: Vec<u8>, link: u8) -> Vec<u8> {
        while self.1.lock().unwrap().held.is_some_and(|held| held as u8 == link) {
            thread::sleep(Duration::from_millis(10));
        }
        *self.1.lock().unwrap().bytes.entry(link).or_default() += chunk.len();
        chunk
    }

    pub fn has_flipped(&self) -> bool {
        self.0.lock().unwrap().is_some_and(|order| order.times == 0)
    }

    fn serve(&self, mut caller: &TcpStream, mut agent: &TcpStream, called: u16) -> io::Result<()> {
        caller.set_nodelay(true).and(agent.set_nodelay(true))?;
        caller.write_all(&read_chunk(agent)?)?;
        let greeting = read_chunk(caller)?;
        let (calling, .., link): (u16, u64, SocketAddr, [u8; 32], u8) =
            postcard::from_bytes(&greeting[GREETING_OFFSET..]).unwrap();
        let connection = &Connection { link, ends: [calling, called], is_damaged: false.into() };
        agent.write_all(&self.damage(greeting, connection, &[Place::Handshake]))?;
        caller.write_all(&read_chunk(agent)?)?;
        thread::scope(|scope| {
            for (from, mut to) in [(caller, agent), (agent, caller)] {
                scope.spawn(move || {
                    let damage =
                        |chunk| self.damage(self.let_pass(chunk, link), connection, &[Place::Length, Place::Body]);
                    while read_chunk(from).and_then(|chunk| to.write_all(&damage(chunk))).is_ok() {}
                    to.shutdown(Shutdown::Write)
                });
            }
        });
        Ok(())
    }

    fn damage(&self, mut chunk: Vec<u8>, connection: &Connection, places: &[Place]) -> Vec<u8> {
        let Connection { link, ends, is_damaged } = connection;
        if let Some(order) = &mut *self.0.lock().unwrap()
            && order.link as u8 == *link
            && places.contains(&order.place)
            && chunk.len() >= SEAL_BYTES + order.least_bytes
            && order.machine.is_none_or(|machine| ends.contains(&machine))
            && order.times > 0
            // Nobody may read on after the first damage, so a single flip would be lost there.
            && (!is_damaged.swap(true, Relaxed) || order.times > 1)
        {
            let byte = if order.place == Place::Length { 2 } else { chunk.len() - 1 };
            chunk[byte] ^= 0x10;
            order.times -= 1;
        }
        chunk
    }
}

fn read_chunk(mut from: &TcpStream) -> io::Result<Vec<u8>> {
    let mut chunk = vec![0; SEAL_BYTES];
    from.read_exact(&mut chunk)?;
    chunk.resize(SEAL_BYTES + u32::from_le_bytes(*chunk.first_chunk().unwrap()) as usize, 0);
    from.read_exact(&mut chunk[SEAL_BYTES..]).map(|()| chunk)
}
