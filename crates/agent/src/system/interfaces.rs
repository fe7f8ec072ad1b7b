//! This host's network interfaces, and their speeds.

use std::net::IpAddr;
use std::path::Path;
use std::{fmt, fs, io};

/// One address of an interface that is up.
#[derive(Clone, Debug)]
pub struct Interface {
    pub name: String,
    pub ip: IpAddr,
    /// `None` unless a real card carries it. Virtual ones claim any speed.
    pub megabits_a_second: Option<u32>,
}

impl fmt::Display for Interface {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let speed = self.megabits_a_second.map(|megabits| format!(", {} Gbit/s", f64::from(megabits) / 1000.0));
        write!(f, "{} ({}{})", self.name, self.ip, speed.unwrap_or_default())
    }
}

/// IPv4 comes first. Link-local addresses are left out.
pub fn interfaces() -> io::Result<Vec<Interface>> {
    let found = if_addrs::get_if_addrs()?.into_iter().filter(|found| found.is_oper_up() && !found.is_link_local());
    let describe = |found: if_addrs::Interface| Interface {
        ip: found.ip(),
        megabits_a_second: speed(&Path::new("/sys/class/net").join(&found.name)),
        name: found.name,
    };
    let mut all: Vec<_> = found.map(describe).collect();
    all.sort_by_key(|interface| interface.ip.is_ipv6());
    Ok(all)
}

fn speed(folder: &Path) -> Option<u32> {
    fs::read_to_string(folder.join("speed")).ok().filter(|_| has_card(folder))?.trim().parse().ok()
}

/// Bonds, bridges and VLANs name what they lie on.
fn has_card(folder: &Path) -> bool {
    let is_lower = |entry: &fs::DirEntry| entry.file_name().as_encoded_bytes().starts_with(b"lower_");
    let mut lower = fs::read_dir(folder).into_iter().flatten().flatten().filter(is_lower);
    folder.join("device").exists() || lower.any(|entry| has_card(&entry.path()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_lies_on_a_card_has_a_speed() {
        let root = tempfile::tempdir().unwrap();
        let speed_of = |name, below, said| {
            let folder = root.path().join(name);
            fs::create_dir_all(folder.join(below)).unwrap();
            fs::write(folder.join("speed"), said).unwrap();
            speed(&folder)
        };
        assert_eq!(speed_of("ib0", "device", "100000\n"), Some(100_000));
        assert_eq!(speed_of("vlan", "lower_bond0/lower_eth0/device", "2000\n"), Some(2000));
        assert_eq!(speed_of("docker0", "lower_veth1", "10000\n"), None);
        assert_eq!(speed_of("virtio", "device", "-1\n"), None);
    }
}
