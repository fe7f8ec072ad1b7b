//! Host files, as Open MPI, MPICH and PBS have them. Ranks are spread evenly, so slot counts and repeats are passed over.

use std::collections::HashSet;
use std::net::IpAddr;

use super::names::{add_list, too_many};
use crate::limits;

pub fn hosts(text: &str) -> Result<Vec<String>, String> {
    let (mut names, mut seen, mut excluded) = (Vec::new(), HashSet::new(), HashSet::new());
    for (line, number) in text.replace("\r\n", "\n").split(['\n', '\r']).zip(1..) {
        let line = ["#", "//"].iter().fold(line, |line, mark| line.split(mark).next().unwrap_or_default()).trim();
        let listed = hosts_in(line.trim_start_matches('^')).map_err(|cause| format!("line {number}: {cause}"))?;
        if line.starts_with('^') {
            excluded.extend(listed);
        } else {
            names.extend(listed.into_iter().filter(|name| seen.insert(name.clone())));
        }
        if names.len().max(excluded.len()) > limits::MACHINES {
            return Err(too_many());
        }
    }
    names.retain(|name| !excluded.contains(name));
    if names.is_empty() { Err("no host is named".into()) } else { Ok(names) }
}

/// A line is `[user@]host[:slots]`, then any settings of the form `name=value`.
fn hosts_in(line: &str) -> Result<Vec<String>, String> {
    let tight = |text: &str, mark: &str| text.split(mark).map(str::trim).collect::<Vec<_>>().join(mark);
    let line = tight(&tight(line, "="), ",");
    let mut words = line.split_whitespace();
    let Some(first) = words.next() else { return Ok(Vec::new()) };
    let mut host = first.split_once('@').map_or(first, |(_user, host)| host);
    if let Some((name, slots)) = host.split_once(':').filter(|_| host.parse::<IpAddr>().is_err())
        && slots.parse::<u32>().is_ok()
    {
        host = name;
    }
    for word in words {
        match word.split_once('=') {
            // MPICH's name for the host on the network that the job should use.
            Some(("ifhn", name)) => host = name,
            Some((setting, _)) if setting.starts_with(char::is_alphabetic) => {}
            // Read as two hosts, a line of /etc/hosts or a title would start a job that waits for nobody.
            _ => return Err(format!("expected one host, found {line:?}")),
        }
    }
    let mut names = Vec::new();
    add_list(host, &mut names)?;
    if names.is_empty() { Err(format!("expected a host, found {line:?}")) } else { Ok(names) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn other_launchers_files_read_as_plain_ones() {
        for file in [
            "# rack 1\r\n\r\n  N1 slots=16 max_slots=32\r\nn1\rn2 # spare\n",
            "ann@n1 slots = 4 max-slots =8\nn2\tcpu=4 username=ann // spare\nn3\n^n3\n",
            "n1:4\nann@n2:16 binding=user:0,1 user=ann\n",
            "slow1:4 ifhn=n1\nslow2 ifhn=n2",
            "n1\nn1\nn2\nn2\nn1\n",
            "n[1-2]\t\n",
            "n1, n2\n",
        ] {
            assert_eq!(hosts(file).unwrap(), ["n1", "n2"], "{file}");
        }
        assert_eq!(hosts("10.0.0.1:4\n2001:db8::4\n").unwrap(), ["10.0.0.1", "2001:db8::4"]);
    }

    #[test]
    fn a_line_that_is_no_host_is_named() {
        for file in ["a\n10.0.0.2 b", "a\nslots=4", "a\nb:c", "a\nann@", "a\nrank 0=b slot=1", "a\n:4"] {
            assert!(hosts(file).unwrap_err().starts_with("line 2: "), "{file}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2048, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn the_hosts_of_any_file_read_back_as_themselves(file in "(n|[0-9]|ifhn|\\[1-2\\]|[@:=^#, é\n]){0,10}") {
            if let Ok(names) = hosts(&file) {
                prop_assert_eq!(&hosts(&names.join("\n")).unwrap(), &names);
            }
        }
    }
}
