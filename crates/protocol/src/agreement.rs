//! Joins the hosts' lists into the job's, with no I/O.
//!
//! A host offers the entries that it has not seen on the leader's list. The leader floods the end of its list that some
//! host has not heard. Once they agree both are empty, so heartbeats and commits cost the same however long the list is.

use std::collections::HashMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Digest, Entry, Name};
use crate::bounds::{LEAST_OFFERED_ENTRIES, OFFERED_ENTRIES};
use crate::message::{Directive, Phase};
use crate::{Config, Error, ErrorKind};

/// Part of a host's report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// How much of the leader's list it has.
    heard: usize,
    entries: Arc<Vec<Entry>>,
}

impl Offer {
    /// Whether the leader has taken in all of the host's list.
    pub fn is_settled(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_heard(&self, tail: &ListTail) -> bool {
        self.heard >= tail.start + tail.entries.len()
    }
}

/// Part of the leader's directive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ListTail {
    start: usize,
    entries: Arc<Vec<Entry>>,
}

impl ListTail {
    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }
}

/// The leader's list, in one attempt.
#[derive(Default)]
pub struct Agreement {
    entries: Vec<Entry>,
    /// With the machine that was first to offer each.
    digests: HashMap<Name, (Digest, u16)>,
}

impl Agreement {
    /// Takes every member's offer. Fails if two differ in an entry.
    pub fn merge<'a>(
        &mut self,
        config: &Config,
        offers: impl Iterator<Item = (u16, &'a Offer)>,
        tail: &mut ListTail,
    ) -> Result<(), Error> {
        let mut start = self.entries.len();
        for (machine, offer) in offers {
            start = start.min(offer.heard);
            for entry in offer.entries.iter() {
                match self.digests.get(&entry.name) {
                    Some((digest, _)) if *digest == entry.digest => {}
                    Some((_, first)) => return Err(hosts_differ(config, &entry.name, [*first, machine])),
                    None => {
                        self.digests.insert(entry.name.clone(), (entry.digest, machine));
                        self.entries.push(entry.clone());
                    }
                }
            }
        }
        if (start, self.entries.len() - start) != (tail.start, tail.entries.len()) {
            *tail = ListTail { start, entries: Arc::new(self.entries[start..].to_vec()) };
        }
        Ok(())
    }
}

fn hosts_differ(config: &Config, name: &Name, mut machines: [u16; 2]) -> Error {
    machines.sort_unstable();
    let [one, other] = machines.map(|machine| config.host(machine));
    let message = format!(
        "{name} differs between {one} and {other}. Give every host the same. Name a file that is meant to differ \
             with {}, and one that the job writes with {}",
        config.name_list("host-input"),
        config.name_list("output")
    );
    Error::new(ErrorKind::Usage, message)
}

/// A host's copy of the leader's list, and its own entries that are not yet on that.
#[derive(Default)]
pub struct ListCopy {
    agreed: HashMap<Name, Digest>,
    /// The part of `agreed` that comes from the commit.
    committed: HashMap<Name, Digest>,
    pending: Vec<Entry>,
    has_news: bool,
}

impl ListCopy {
    pub fn add(&mut self, entries: Vec<Entry>) {
        self.pending.extend(entries);
        self.has_news = true;
    }

    /// The whole list of the commit, and nothing else. Call once, to welcome the ranks.
    pub fn take_committed(&mut self) -> HashMap<Name, Digest> {
        std::mem::take(&mut self.committed)
    }

    /// What all hosts have listed, as far as this one has heard.
    pub fn agreed(&self) -> Vec<Entry> {
        self.agreed.iter().map(|(name, digest)| Entry { name: name.clone(), digest: *digest }).collect()
    }

    /// Call before each report. Returns whether there was anything to do.
    pub fn update(&mut self, config: &Config, directive: &Directive, offer: &mut Offer) -> bool {
        let (leader, tail) = (directive.leader.machine, &directive.list);
        let unheard =
            offer.heard.checked_sub(tail.start).and_then(|heard| tail.entries.get(heard..)).unwrap_or_default();
        if !std::mem::take(&mut self.has_news) && unheard.is_empty() {
            return false;
        }
        let news = unheard.iter().map(|entry| (entry.name.clone(), entry.digest));
        // The welcome begins only when all hosts have heard all of the commit's list. What comes later is from ranks of
        // this attempt, though a slow host may hear it before it has welcomed its own.
        if !matches!(directive.phase, Phase::Welcome { .. } | Phase::Start(_) | Phase::Run | Phase::Finish) {
            self.committed.extend(news.clone());
        }
        self.agreed.extend(news);
        self.pending.retain(|entry| self.agreed.get(&entry.name) != Some(&entry.digest));
        // The leader's own list takes no link, and usually leaves the others nothing to offer.
        let share = (OFFERED_ENTRIES / config.hosts.len()).max(LEAST_OFFERED_ENTRIES);
        let offered = self.pending.iter().take(if leader == config.machine { usize::MAX } else { share });
        *offer = Offer { heard: offer.heard + unheard.len(), entries: Arc::new(offered.cloned().collect()) };
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Pace;
    use crate::simulation::config;

    fn entry(number: usize, version: u8) -> Entry {
        Entry { name: Name::Input(number.to_string().into()), digest: [version; 16] }
    }

    /// Lets hosts exchange their lists, though each misses some directives. Returns how many entries they have sent.
    fn agree(lists: Vec<Vec<Entry>>, mut hears: impl FnMut() -> bool) -> Result<usize, Error> {
        let mut config = config(1, 1, Pace::Timed);
        config.hosts = (0..lists.len()).map(|host| format!("host-{host}")).collect();
        let copy = |pending| (ListCopy { pending, has_news: true, ..ListCopy::default() }, Offer::default());
        let mut hosts: Vec<_> = lists.iter().cloned().map(copy).collect();
        let (mut agreement, mut directive, mut sent) = (Agreement::default(), Directive::default(), 0);
        while !hosts
            .iter()
            .all(|(copy, offer)| !copy.has_news && offer.is_settled() && offer.has_heard(&directive.list))
        {
            for (machine, (copy, offer)) in (0..).zip(&mut hosts).filter(|_| hears()) {
                config.machine = machine;
                copy.update(&config, &directive, offer);
                sent += offer.entries.len();
            }
            agreement.merge(&config, (0..).zip(hosts.iter().map(|(_, offer)| offer)), &mut directive.list)?;
        }
        let (last, _) = hosts.last().unwrap();
        assert!(directive.list.entries.is_empty());
        assert!(lists.iter().flatten().all(|one| last.agreed[&one.name] == one.digest));
        Ok(sent)
    }

    #[test]
    fn hosts_agree_exactly_if_no_two_differ_in_an_entry() {
        for seed in 0..300 {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut draw = |number| random.bool().then(|| entry(number, u8::from(random.u8(..40) == 0)));
            let lists: Vec<Vec<_>> = (0..4).map(|_| (0..20).filter_map(&mut draw).collect()).collect();
            let all = || lists.iter().flatten();
            let differ = all().any(|one| all().any(|other| one.name == other.name && one.digest != other.digest));
            assert_eq!(agree(lists, || random.bool()).is_err(), differ, "seed {seed}");
        }
    }

    #[test]
    fn a_slow_host_does_not_take_a_quick_hosts_entries_for_the_commits() {
        for stored in [vec![], vec![entry(0, 0), entry(1, 0)]] {
            let config = config(1, 1, Pace::Timed);
            let (mut agreement, mut directive) = (Agreement::default(), Directive::default());
            let (mut copy, mut slow) = (ListCopy::default(), Offer::default());
            let welcome = Phase::Welcome { has_committed: false };
            for (phase, entries) in [(Phase::Prepare(Arc::default()), stored.clone()), (welcome, vec![entry(2, 0)])] {
                let quick = Offer { heard: slow.heard, entries: Arc::new(entries) };
                directive.phase = phase;
                agreement.merge(&config, (0..).zip([&slow, &quick]), &mut directive.list).unwrap();
                copy.update(&config, &directive, &mut slow);
            }
            assert_eq!(slow.heard, stored.len() + 1);
            assert_eq!(copy.take_committed(), stored.into_iter().map(|entry| (entry.name, entry.digest)).collect());
        }
    }

    #[test]
    fn many_hosts_send_only_a_little_of_a_long_list_and_a_difference_at_its_end_is_found() {
        let mut lists = vec![(0..2000).map(|number| entry(number, 0)).collect::<Vec<_>>(); 50];
        assert!(agree(lists.clone(), || true).unwrap() <= 2000 + OFFERED_ENTRIES);
        lists[0].clear();
        lists[49][1999].digest = [1; 16];
        assert!(agree(lists, || true).unwrap_err().message.starts_with("1999 differs between host-1 and host-49"));
    }
}
