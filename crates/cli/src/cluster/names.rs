//! Lists of hosts, as they are typed and compressed by Slurm.

use std::collections::HashSet;
use std::net::IpAddr;

use crate::limits;

/// Expands a list such as `login,node[01-03,07]`. Commas or spaces part the entries.
pub fn from_list(list: &str) -> Result<Vec<String>, String> {
    let mut names = Vec::new();
    add_list(list, &mut names)?;
    let mut seen = HashSet::new();
    match names.iter().find(|&name| !seen.insert(name)) {
        Some(name) => Err(format!("{name} is listed twice")),
        None if names.is_empty() => Err("no host is named".into()),
        None => Ok(names),
    }
}

pub fn too_many() -> String {
    format!("there are more hosts than the limit of {}", limits::MACHINES)
}

pub fn add_list(list: &str, names: &mut Vec<String>) -> Result<(), String> {
    let mut in_brackets = false;
    let entries = list.split(|character: char| {
        in_brackets = character == '[' || in_brackets && character != ']';
        !in_brackets && (character == ',' || character.is_whitespace())
    });
    for entry in entries.filter(|entry| !entry.is_empty()) {
        if entry.matches('[').count() > limits::RANGES_IN_A_NAME {
            return Err(format!("a name has more than {} ranges", limits::RANGES_IN_A_NAME));
        }
        expand(entry, names)?;
    }
    Ok(())
}

fn expand(entry: &str, names: &mut Vec<String>) -> Result<(), String> {
    let Some((prefix, rest)) = entry.split_once('[') else {
        names.push(checked(entry)?);
        return if names.len() > limits::MACHINES { Err(too_many()) } else { Ok(()) };
    };
    let malformed = || format!("{entry:?} is not a range of hosts such as node[01-16,20]");
    let (ranges, suffix) = rest.split_once(']').ok_or_else(malformed)?;
    for range in ranges.split(',').map(str::trim) {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let width = first.len().min(limits::HOST_NAME_BYTES);
        match (first.parse::<u64>(), last.parse::<u64>()) {
            (Ok(first), Ok(last)) if first <= last => {
                (first..=last).try_for_each(|number| expand(&format!("{prefix}{number:0width$}{suffix}"), names))?;
            }
            _ => return Err(malformed()),
        }
    }
    Ok(())
}

fn checked(name: &str) -> Result<String, String> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    // The resolver would take a column of counts for addresses, and a number with a leading zero for octal.
    let is_numeric = name.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    let is_name = !is_numeric && name.len() <= limits::HOST_NAME_BYTES && name.bytes().all(allowed);
    if is_name || name.parse::<IpAddr>().is_ok() {
        return Ok(name.to_ascii_lowercase());
    }
    let hint = if is_numeric {
        "; an address has four numbers up to 255, without leading zeros"
    } else if name.contains(':') {
        "; leave out what follows the colon, and give a port with --port"
    } else {
        ""
    };
    Err(format!("{name:?} is not a host name or an IP address{hint}"))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn compressed_lists_expand_in_order() {
        assert_eq!(from_list("b, a,n[08-10,7]").unwrap(), ["b", "a", "n08", "n09", "n10", "n7"]);
        assert_eq!(from_list("r[1-2]n[9-10].ib").unwrap(), ["r1n9.ib", "r1n10.ib", "r2n9.ib", "r2n10.ib"]);
        assert_eq!(from_list("10.0.0.[1-2] fe80::1").unwrap(), ["10.0.0.1", "10.0.0.2", "fe80::1"]);
    }

    #[test]
    fn bad_lists_are_refused_with_the_cause() {
        for (list, cause) in [
            ("a,b,A", "a is listed twice"),
            (" , ", "no host"),
            ("n[3-1]", "not a range"),
            ("n[1-3", "not a range"),
            ("a:22", "--port"),
            ("127.0.0.[008-010]", "without leading zeros"),
            ("127.0.0.256", "up to 255"),
            ("a,16", "\"16\" is not a host name"),
            ("n[0-99999999999]", "more hosts than the limit"),
        ] {
            assert!(from_list(list).unwrap_err().contains(cause), "{list}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2048, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn an_expanded_list_reads_back_as_itself(list in "(n|[0-9]|\\[[0-9]-|\\[|\\]|[0-9]\\]|,| |é){0,8}") {
            if let Ok(names) = from_list(&list) {
                prop_assert_eq!(&from_list(&names.join(",")).unwrap(), &names);
                prop_assert_eq!(&super::super::host_file::read(&names.join("\n")).unwrap().names, &names);
            }
        }
    }
}
