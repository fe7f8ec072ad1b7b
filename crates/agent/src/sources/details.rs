//! Compares hosts file by file, where their reports have one digest for many.
//!
//! That digest says nothing if one host has loaded a module more. Those of single files are too many for every report,
//! so a machine sends each only until the leader has surely seen it, and the leader keeps them for the attempt.

use std::collections::{HashMap, HashSet};

use super::agreement::{Digest, Digests, Rules, Sightings};
use crate::Error;

/// A machine's side.
#[derive(Default)]
pub struct Details {
    /// The digests in its last news.
    told: Vec<u64>,
    /// Those that were there when a step began for which the leader waits.
    awaited: Vec<u64>,
    seen: HashSet<u64>,
}

impl Details {
    /// Leaves out what the leader has seen.
    pub fn tell(&mut self, mut digests: Vec<Digest>) -> Vec<Digest> {
        digests.retain(|digest| !self.seen.contains(&digest.now));
        self.told = digests.iter().map(|digest| digest.now).collect();
        digests
    }

    pub fn begin_step(&mut self) {
        self.awaited.clone_from(&self.told);
    }

    /// The leader has heard that the step is done. Returns whether there is now less to tell.
    pub fn end_step(&mut self) -> bool {
        let count = self.seen.len();
        self.seen.extend(self.awaited.drain(..));
        self.seen.len() > count
    }
}

/// The leader's side.
#[derive(Default)]
pub struct Comparison {
    sightings: Sightings,
    /// That of each host's last news.
    serials: HashMap<String, u64>,
}

impl Comparison {
    pub fn has_shards(&self) -> bool {
        self.sightings.has_shards
    }

    pub fn disagreement(&mut self, hosts: &[(&str, &Digests)], is_takeover: bool, flag: &str) -> Option<Error> {
        let is_new = |(host, own): &&(&str, &Digests)| self.serials.get(*host) != Some(&own.serial);
        let news: Vec<_> = hosts.iter().filter(|(_, own)| !own.details.is_empty()).filter(is_new).collect();
        let rules = (!news.is_empty()).then(|| Rules::new(hosts, is_takeover, flag))?;
        news.into_iter().find_map(|(host, own)| {
            self.serials.insert((*host).into(), own.serial);
            own.details.iter().find_map(|file| self.sightings.add(host, own.may_differ, file, &rules))
        })
    }
}

#[test]
fn a_module_is_compared_with_one_that_another_host_has_long_stopped_telling_of() {
    let module = |now| Digest {
        name: "model".into(),
        role: super::agreement::Role::Code,
        members: 1,
        hashed: 1,
        sizes: 0,
        now,
        before: 0,
    };
    let (mut details, mut comparison) = (Details::default(), Comparison::default());
    let first = Digests { details: details.tell(vec![module(5)]), ..Digests::default() };
    assert_eq!(comparison.disagreement(&[("a", &first)], false, ""), None);
    assert!(!details.end_step());
    details.begin_step();
    assert!(details.end_step() && details.tell(vec![module(5)]).is_empty());
    let later = |serial, now| Digests { details: vec![module(now)], serial, ..Digests::default() };
    assert_eq!(comparison.disagreement(&[("b", &later(0, 5))], false, ""), None);
    assert!(comparison.disagreement(&[("b", &later(1, 6))], false, "").is_some());
}
