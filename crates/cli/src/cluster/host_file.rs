//! Host files, as Open MPI, MPICH, PBS and Slurm have them. Ranks are spread evenly, so repeats are passed over, and of
//! a number of slots it matters only whether it is 0.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;

use super::names::{add_list, too_many};
use crate::limits;

/// Open MPI's words for a host's number of slots. A `max_slots` of 0 is no limit.
const SLOTS: [&str; 3] = ["slots", "cpu", "count"];

#[derive(Debug)]
pub struct HostFile {
    /// The job's hosts.
    pub names: Vec<String>,
    /// Those that are named only to be left out.
    pub left_out: HashSet<String>,
    /// A number for each host's rack. Those with none given count as one rack. Empty if all are in one.
    pub racks: Vec<u16>,
}

/// What one line says.
struct Line {
    names: Vec<String>,
    has_slots: bool,
    rack: Option<String>,
}

pub fn read(text: &str) -> Result<HostFile, String> {
    let (mut names, mut seen, mut excluded, mut idle) = (Vec::new(), HashSet::new(), HashSet::new(), HashSet::new());
    let mut racks = HashMap::new();
    for (line, number) in without_comments(&text.replace("\r\n", "\n").replace('\r', "\n"))?.lines().zip(1..) {
        let line = line.trim();
        let Line { names: listed, has_slots, rack } =
            hosts_in(line.trim_start_matches('^')).map_err(|cause| format!("line {number}: {cause}"))?;
        for (name, rack) in listed.iter().filter_map(|name| Some((name, rack.as_ref()?))) {
            let earlier: &String = racks.entry(name.clone()).or_insert_with(|| rack.clone());
            if earlier != rack {
                return Err(format!("line {number}: {name} is already in rack {earlier}"));
            }
        }
        match (line.starts_with('^'), has_slots) {
            (true, _) => excluded.extend(listed),
            (false, false) => idle.extend(listed),
            (false, true) => names.extend(listed.into_iter().filter(|name| seen.insert(name.clone()))),
        }
        if names.len().max(excluded.len() + idle.len()) > limits::MACHINES {
            return Err(too_many());
        }
    }
    // Open MPI knows a host with or without its domain.
    let short_excluded: HashSet<_> = excluded.iter().filter_map(|name| without_domain(name)).collect();
    let is_excluded = |name: &mut String| {
        excluded.contains(name)
            || short_excluded.contains(name.as_str())
            || without_domain(name).is_some_and(|short| excluded.contains(short))
    };
    let dropped: Vec<_> = names.extract_if(.., is_excluded).collect();
    let left_out: HashSet<_> =
        idle.into_iter().filter(|name| !seen.contains(name)).chain(excluded).chain(dropped).collect();
    match (names.is_empty(), left_out.is_empty()) {
        (true, true) => Err("no host is named".into()),
        (true, false) => Err("every host is left out, or has 0 slots".into()),
        (false, _) => Ok(HostFile { racks: number_racks(&names, &racks), names, left_out }),
    }
}

fn number_racks(names: &[String], racks: &HashMap<String, String>) -> Vec<u16> {
    let mut first_hosts = HashMap::new();
    let numbers = (0..).zip(names).map(|(host, name)| *first_hosts.entry(racks.get(name)).or_insert(host)).collect();
    if first_hosts.len() > 1 { numbers } else { Vec::new() }
}

fn without_domain(name: &str) -> Option<&str> {
    name.split_once('.').filter(|_| name.parse::<IpAddr>().is_err()).map(|(short, _)| short)
}

/// Takes out `#` and `//` with the rest of their lines, and `/* ... */`. Lines keep their numbers.
fn without_comments(mut text: &str) -> Result<String, String> {
    let mut kept = String::new();
    while let Some(next) = text.chars().next() {
        if text.starts_with('#') || text.starts_with("//") {
            text = &text[text.find('\n').unwrap_or(text.len())..];
        } else if let Some(inside) = text.strip_prefix("/*") {
            let unclosed = || format!("line {}: a comment has no end", kept.matches('\n').count() + 1);
            let (comment, rest) = inside.split_once("*/").ok_or_else(unclosed)?;
            kept.extend(comment.matches('\n').chain([" "]));
            text = rest;
        } else {
            kept.push(next);
            text = &text[next.len_utf8()..];
        }
    }
    Ok(kept)
}

/// A line is `[user@]host[:slots]`, then any settings of the form `name=value`.
fn hosts_in(line: &str) -> Result<Line, String> {
    let tight = |text: &str, mark: &str| text.split(mark).map(str::trim).collect::<Vec<_>>().join(mark);
    let line = tight(&tight(line, "="), ",");
    let mut words = line.split_whitespace();
    let Some(first) = words.next() else { return Ok(Line { names: Vec::new(), has_slots: true, rack: None }) };
    let (mut host, mut has_slots) = (first.split_once('@').map_or(first, |(_user, host)| host), true);
    if let Some((name, slots)) = host.split_once(':').filter(|_| host.parse::<IpAddr>().is_err())
        && let Ok(slots) = slots.parse::<u32>()
    {
        (host, has_slots) = (name, slots > 0);
    }
    let mut rack = None;
    for word in words {
        match word.split_once('=') {
            // MPICH's name for the host on the network that the job should use.
            Some(("ifhn", name)) => host = name,
            Some((setting, slots)) if SLOTS.iter().any(|word| word.eq_ignore_ascii_case(setting)) => {
                has_slots = slots.parse::<u32>().map_err(|_| format!("{word:?} is not a number of slots"))? > 0;
            }
            Some((setting, name)) if setting.eq_ignore_ascii_case("rack") => {
                rack = Some(name.trim_matches(['"', '\'']).to_lowercase());
            }
            Some((setting, _)) if setting.starts_with(char::is_alphabetic) => {}
            // Read as two hosts, a line of /etc/hosts or a title would start a job that waits for nobody.
            _ => return Err(format!("expected one host, found {line:?}")),
        }
    }
    let mut names = Vec::new();
    add_list(&host.split(',').map(without_repeats).collect::<Vec<_>>().join(","), &mut names)?;
    if names.is_empty() { Err(format!("expected a host, found {line:?}")) } else { Ok(Line { names, has_slots, rack }) }
}

/// Slurm writes `node*4` for four lines of `node`.
fn without_repeats(entry: &str) -> &str {
    entry.rsplit_once('*').filter(|(_, count)| matches!(count.parse(), Ok(1u32..))).map_or(entry, |(host, _)| host)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn hosts(text: &str) -> Result<Vec<String>, String> {
        read(text).map(|file| file.names)
    }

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
            "n1*4,n[1-2]*2\nn2*16\n",
            "/* rack 1:\nn3\n*/ n1 /* a */ slots=2 # /*\nn2\n",
            "head slots=0\nn1 max_slots=0\nn3 cpu = 0\nn4 count=00 max_slots=4\nn5:0\nn2 slots=0\nn2\n",
            "n1\nn2\nn3.lab\nn4\n^n3\n^n4.lab\n",
        ] {
            assert_eq!(hosts(file).unwrap(), ["n1", "n2"], "{file}");
        }
        assert_eq!(hosts("10.0.0.1:4\n2001:db8::4\n").unwrap(), ["10.0.0.1", "2001:db8::4"]);
    }

    #[test]
    fn only_the_host_that_is_named_is_left_out() {
        assert_eq!(hosts("n.rack1\nn.rack2\n10.0.0.1\n^n.rack2\n^10.0.0.2").unwrap(), ["n.rack1", "10.0.0.1"]);
        assert!(hosts("n1 slots=0\nn2\n^n2").unwrap_err().contains("every host is left out"));
    }

    #[test]
    fn racks_are_told_apart_by_their_names() {
        let racks = |text| read(text).unwrap().racks;
        assert_eq!(
            racks("n[1-2] rack=a\nn3 slots=4 rack = b\nx rack=b\n^x\nn4 Rack=\"A\"\nn5\nn6\nn3"),
            [0, 0, 2, 0, 4, 4]
        );
        assert!(racks("n1 rack=a\nn2 rack=a").is_empty() && racks("n1\nn2").is_empty());
    }

    #[test]
    fn a_line_that_is_no_host_is_named() {
        for file in [
            "a\n10.0.0.2 b",
            "a\nslots=4",
            "a\nb:c",
            "a\nann@",
            "a\nrank 0=b slot=1",
            "a\n:4",
            "a\nb slots=none",
            "a\n/* b",
            "/*\n*/ b c",
            "a\nb*0",
            "a rack=1\na rack=2",
        ] {
            assert!(hosts(file).unwrap_err().starts_with("line 2: "), "{file}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2048, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn the_hosts_of_any_file_read_back_as_themselves(file in "(n|[0-9]|ifhn|\\[1-2\\]|[@:=^#*/, é\n]){0,10}") {
            if let Ok(names) = hosts(&file) {
                prop_assert_eq!(&hosts(&names.join("\n")).unwrap(), &names);
            }
        }
    }
}
