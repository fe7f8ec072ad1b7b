//! The processes of one run, known by a mark in their environment that no other process has.

use std::fs;
use std::net::{IpAddr, SocketAddr};

use rustix::process::{Pid, Signal, kill_process};

pub const MARK_VARIABLE: &str = "HASHFERRY_TEST_RUN";

/// A launcher, an agent or a rank.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Process {
    pub pid: i32,
    pub rank: Option<u32>,
}

impl Process {
    /// Those that are alive. A zombie has no environment.
    pub(super) fn marked(mark: &str) -> Vec<Self> {
        let pids =
            fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        pids.filter_map(|pid| Self::if_marked(pid, mark)).collect()
    }

    /// Those among this one and its descendants. Unlike a search of all processes, it takes no longer on a crowded
    /// machine, where a short job could end first. It does not find orphans.
    pub(super) fn family(self, mark: &str) -> Vec<Self> {
        let (mut pids, mut visited) = (vec![self.pid], 0);
        while let Some(pid) = pids.get(visited) {
            for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
                let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
                pids.extend(children.split_whitespace().map(|child| child.parse::<i32>().unwrap()));
            }
            visited += 1;
        }
        pids.into_iter().filter_map(|pid| Self::if_marked(pid, mark)).collect()
    }

    fn if_marked(pid: i32, mark: &str) -> Option<Self> {
        let environment = String::from_utf8(fs::read(format!("/proc/{pid}/environ")).ok()?).ok()?;
        let variable = |name| environment.split('\0').find_map(|line| line.strip_prefix(name)?.strip_prefix('='));
        let rank = variable(hashferry_control::env::RANK).and_then(|rank| rank.parse().ok());
        (variable(MARK_VARIABLE)? == mark).then_some(Self { pid, rank })
    }

    /// Does nothing if it has ended.
    pub fn signal(self, signal: Signal) {
        let _ = kill_process(Pid::from_raw(self.pid).unwrap(), signal);
    }

    /// The machine that a rank runs on, or whose folder an agent has locked.
    pub fn machine(self) -> Option<u16> {
        if self.rank.is_some() {
            let environment = fs::read_to_string(format!("/proc/{}/environ", self.pid)).ok()?;
            let value = environment.split('\0').find_map(|line| line.strip_prefix(hashferry_control::env::MACHINE));
            return value?.strip_prefix('=')?.parse().ok();
        }
        fs::read_dir(format!("/proc/{}/fd", self.pid)).ok()?.flatten().find_map(|file| {
            let path = fs::read_link(file.path()).ok()?;
            path.to_str()?.strip_suffix("/lock")?.rsplit_once("/machine-")?.1.parse().ok()
        })
    }

    pub fn heap_kib(self) -> Option<u64> {
        self.status_kib("RssAnon:")
    }

    pub fn peak_kib(self) -> Option<u64> {
        self.status_kib("VmHWM:")
    }

    pub fn shared_kib(self) -> Option<u64> {
        self.status_kib("RssShmem:")
    }

    fn status_kib(self, name: &str) -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).ok()?;
        status.split_once(name)?.1.split_whitespace().next()?.parse().ok()
    }

    /// Where it accepts TCP connections.
    pub fn listens_on(self) -> Vec<SocketAddr> {
        const LISTEN: &str = "0A";
        let files = fs::read_dir(format!("/proc/{}/fd", self.pid)).into_iter().flatten().flatten();
        let files: Vec<_> = files.filter_map(|file| fs::read_link(file.path()).ok()).collect();
        let tables = ["tcp", "tcp6"].map(|table| fs::read_to_string(format!("/proc/net/{table}")).unwrap_or_default());
        let rows = tables.iter().flat_map(|table| table.lines()).map(|row| row.split_whitespace().collect::<Vec<_>>());
        let own = |inode: &str| files.iter().any(|file| file.as_os_str() == format!("socket:[{inode}]").as_str());
        rows.filter(|row| row[3] == LISTEN && own(row[9])).map(|row| socket_address(row[1])).collect()
    }
}

/// The kernel prints an address as 32-bit words in the machine's byte order.
fn socket_address(text: &str) -> SocketAddr {
    let (words, port) = text.split_once(':').unwrap();
    let word = |start: usize| u32::from_str_radix(&words[start..start + 8], 16).unwrap().to_ne_bytes();
    let bytes: Vec<u8> = (0..words.len()).step_by(8).flat_map(word).collect();
    let address = <[u8; 16]>::try_from(&bytes[..]).map_or(IpAddr::from(word(0)), IpAddr::from);
    SocketAddr::new(address, u16::from_str_radix(port, 16).unwrap())
}
