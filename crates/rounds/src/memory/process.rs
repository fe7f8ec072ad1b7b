//! What the kernel says this process holds.

use std::{fs, io};

/// Sizes from `/proc/self/status`.
pub struct Resident {
    pub now_bytes: u64,
    pub peak_bytes: u64,
    /// `VmHWM`, which is also the peak until that is corrected.
    pub high_water_bytes: u64,
    pub private_bytes: u64,
    pub file_bytes: u64,
    pub shared_bytes: u64,
}

pub fn resident() -> io::Result<Resident> {
    let status = fs::read_to_string("/proc/self/status")?;
    let bytes = |name: &str| {
        let kib =
            status.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse::<u64>().ok());
        kib.map(|kib| kib << 10).ok_or_else(|| io::Error::other(format!("/proc/self/status has no {name}")))
    };
    Ok(Resident {
        now_bytes: bytes("VmRSS:")?,
        peak_bytes: bytes("VmHWM:")?,
        high_water_bytes: bytes("VmHWM:")?,
        private_bytes: bytes("RssAnon:")?,
        file_bytes: bytes("RssFile:")?,
        shared_bytes: bytes("RssShmem:")?,
    })
}

/// All that this process has mapped of shared libraries. Which part of that is resident differs from run to run.
#[cold]
pub fn library_bytes() -> u64 {
    let maps = fs::read("/proc/self/maps").unwrap_or_default();
    String::from_utf8_lossy(&maps).lines().filter_map(library_mapping_bytes).sum()
}

/// The size in a line of `/proc/self/maps`, if it is a readable part of a shared library.
fn library_mapping_bytes(line: &str) -> Option<u64> {
    let (range, rest) = line.split_once(' ')?;
    let name = rest.rsplit_once('/')?.1;
    let (from, to) = range.split_once('-')?;
    let bytes = u64::from_str_radix(to, 16).ok()?.checked_sub(u64::from_str_radix(from, 16).ok()?)?;
    (rest.starts_with('r') && (name.ends_with(".so") || name.contains(".so."))).then_some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_readable_parts_of_libraries_count() {
        let bytes = |rights, path| library_mapping_bytes(&format!("7f0000-7f3000 {rights} 0000 fe:00 12   {path}"));
        assert_eq!(bytes("r-xp", "/usr/lib/libc.so.6"), Some(0x3000));
        assert_eq!(bytes("rw-p", "/opt/my tools/libm-2.28.so"), Some(0x3000));
        for (rights, path) in [("---p", "/usr/lib/libc.so.6"), ("r-xp", "/a.so/hashferry"), ("rw-p", "[heap]")] {
            assert_eq!(bytes(rights, path), None);
        }
    }
}
