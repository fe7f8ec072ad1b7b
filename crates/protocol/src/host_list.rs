//! A job's hosts, which may change while it runs.
//!
//! Votes belong to folders, and the list only says whom to call. So no promise rests on the agents having the same one.
//! They pass it on. The one that the job has used last wins, or else the most edited.

use std::sync::Arc;

use hashferry_control::wire;
use hashferry_store::Epoch;
use serde::{Deserialize, Serialize};

use crate::bounds::FORMER_LISTS;
use crate::mutation::Mutation;
use crate::{Arrangement, Config, Error, ErrorKind};

/// Hosts that join a list with racks count as one more rack.
pub(crate) const RACK_OF_JOINERS: u16 = u16::MAX;

/// Folders store it, with the names of these fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostList {
    pub names: Arc<[String]>,
    pub arrangement: Arrangement,
    pub changes: Arc<Changes>,
}

/// What has become of a list since the user gave it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Changes {
    pub count: u64,
    /// They have the places behind the list, and count toward no majority.
    pub candidates: Vec<Candidate>,
    /// The digests of the lists before this one.
    pub former: Vec<u64>,
}

/// How lately an agent knows its list, or one that led to it, to have been the job's. A folder may keep a list that the job has
/// left behind, or that of another run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastUse {
    pub run: Option<Epoch>,
    /// That of an attempt.
    pub counter: u64,
    /// The agent has itself had a part in the run.
    pub is_running: bool,
}

/// A host that is to make the list longer, once it has caught up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Candidate {
    pub name: String,
    pub is_spare: bool,
}

/// What a host asks for that has no place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Application {
    pub name: String,
    pub role: Role,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Role {
    /// The place of a lost host, if there is one, and otherwise a worker's.
    Any,
    Worker,
    Spare,
    /// The user vouches that this host is gone.
    InPlaceOf(String),
}

/// The answer to an [`Application`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Decision {
    /// It stays first, so that other releases can read it.
    Refused(String),
    /// Ask again. There is a reason if that may take long.
    Pending(Option<String>),
    Placed(Arc<HostList>),
    /// The host that was asked has no job yet, for this reason.
    NoJob(String),
}

fn digest_of(thing: &impl Serialize) -> u64 {
    u64::from_le_bytes(*blake3::hash(&wire::encode(thing)).as_bytes().first_chunk().expect("a hash is longer"))
}

impl HostList {
    /// With the candidates, by place.
    pub fn all_names(&self) -> impl Iterator<Item = &String> {
        self.names.iter().chain(self.changes.candidates.iter().map(|candidate| &candidate.name))
    }

    pub fn places(&self) -> usize {
        self.names.len() + self.changes.candidates.len()
    }

    pub fn name(&self, place: u16) -> Option<&String> {
        self.all_names().nth(place.into())
    }

    pub fn place_of(&self, name: &str) -> Option<u16> {
        self.all_names().position(|other| other == name).map(|place| place as u16)
    }

    /// Whether a list that has been read or received can be used.
    pub fn is_sound(&self) -> bool {
        let Arrangement { racks, spares } = &self.arrangement;
        usize::from(*spares) < self.names.len()
            && self.places() <= u16::MAX.into()
            && (racks.is_empty() || racks.len() == self.names.len())
    }

    /// Of what a command line would give.
    pub fn digest(&self) -> u64 {
        digest_of(&(&self.names, &self.arrangement.racks, self.arrangement.spares))
    }

    /// Tells apart the lists of one job. It is 0 for one that is as it was given.
    pub fn edition(&self) -> u64 {
        if self.changes.count == 0 { 0 } else { digest_of(self) }
    }

    /// Equal for two agents that agree on who has each place.
    pub fn mark(&self) -> u64 {
        self.edition() ^ self.digest()
    }

    /// Whether it has, or once had, this [digest](Self::digest).
    pub fn has_been(&self, digest: u64) -> bool {
        self.digest() == digest || self.changes.former.contains(&digest)
    }

    /// Whether both go back to one list. Otherwise they are of two launches.
    pub fn is_related_to(&self, other: &Self) -> bool {
        self.has_been(other.digest()) || other.changes.former.iter().any(|digest| self.has_been(*digest))
    }

    /// Whether an agent with the `other` list is to take this one.
    pub fn displaces(&self, own_use: Option<LastUse>, other: &Self, other_use: Option<LastUse>) -> bool {
        let Some((own, theirs)) = own_use.zip(other_use).filter(|_| !Mutation::HeedStaleList.is_active()) else {
            return self.supersedes(other);
        };
        let is_later = match own.run.zip(theirs.run) {
            // Epochs of two runs say nothing. On one list, the rules for strangers can tell the user.
            Some((one, another)) if one != another => {
                (own.is_running, self.edition() == 0) > (theirs.is_running, other.edition() == 0)
            }
            _ if own.counter != theirs.counter => own.counter > theirs.counter,
            _ => self.supersedes(other),
        };
        is_later && self.mark() != other.mark() && self.is_related_to(other)
    }

    /// Among lists that were last used together, the longer one wins, since a commit may count its added hosts.
    pub fn supersedes(&self, other: &Self) -> bool {
        let age = |list: &Self| (list.names.len(), list.changes.count, list.edition());
        age(self) > age(other) && self.is_related_to(other)
    }

    /// Those of its places that have another name in a later list, or none.
    pub fn places_lost_in(&self, later: &Self) -> Vec<u16> {
        let mut later = later.all_names();
        (0..).zip(self.all_names()).filter(|(_, name)| later.next() != Some(name)).map(|(place, _)| place).collect()
    }

    /// What a host is told that was listed in this place, if another has it now.
    pub fn refusal_of(&self, name: &str, place: u16) -> Option<Error> {
        let heir = self.name(place).filter(|heir| *heir != name)?;
        let remedy = "To bring this host back, add --join";
        Some(Error::new(
            ErrorKind::Usage,
            format!("{heir} has taken the place of {name}, whose folder is left as it is. {remedy}"),
        ))
    }

    /// What the log says of the step to a later list.
    pub(crate) fn news_of(&self, later: &Self) -> Vec<String> {
        let replaced = self.names.iter().zip(later.names.iter()).filter(|(old, new)| old != new);
        let mut news = Vec::from_iter(replaced.map(|(old, new)| format!("{new} takes the place of {old}")));
        let added = later.names.iter().skip(self.names.len());
        news.extend(added.map(|name| format!("{name} has joined the job, which now has {} hosts", later.names.len())));
        let dropped = self.changes.candidates.iter().filter(|candidate| later.place_of(&candidate.name).is_none());
        news.extend(dropped.map(|candidate| format!("warning: {} has failed to join the job", candidate.name)));
        news
    }

    /// As an attempt sees it that counts so many of the candidates. Spares stay the last of the list.
    pub fn counting(&self, candidates: u16) -> Self {
        let mut list = self.clone();
        if candidates > 0 {
            let waiting = &mut Arc::make_mut(&mut list.changes).candidates;
            let counted = Vec::from_iter(waiting.drain(..waiting.len().min(candidates.into())));
            list.arrangement.spares += counted.iter().filter(|candidate| candidate.is_spare).count() as u16;
            list.names = self.names.iter().cloned().chain(counted.into_iter().map(|it| it.name)).collect();
            if !list.arrangement.racks.is_empty() {
                list.arrangement.racks.resize(list.names.len(), RACK_OF_JOINERS);
            }
        }
        list
    }

    pub(crate) fn admitting(&self, candidates: u16) -> Self {
        self.followed_by(self.counting(candidates))
    }

    pub(crate) fn replacing(&self, place: u16, name: &str) -> Self {
        let mut names = self.names.to_vec();
        names[usize::from(place)] = name.into();
        self.followed_by(Self { names: names.into(), ..self.clone() })
    }

    pub(crate) fn with_candidates(&self, change: impl FnOnce(&mut Vec<Candidate>)) -> Self {
        let mut list = self.clone();
        change(&mut Arc::make_mut(&mut list.changes).candidates);
        self.followed_by(list)
    }

    fn followed_by(&self, mut next: Self) -> Self {
        let (is_other, changes) = (next.digest() != self.digest(), Arc::make_mut(&mut next.changes));
        changes.count = changes.count.saturating_add(1);
        changes.former.extend(is_other.then(|| self.digest()));
        // The first is the one that command lines are likeliest to have.
        if changes.former.len() > FORMER_LISTS {
            changes.former.remove(1);
        }
        next
    }
}

impl Config {
    pub fn host_list(&self) -> HostList {
        HostList { names: self.hosts.clone(), arrangement: self.arrangement.clone(), changes: self.changes.clone() }
    }

    /// The same on another list. Racks that the hosts have told of themselves stay known.
    pub fn on(&self, HostList { names, mut arrangement, changes }: HostList) -> Self {
        if self.means.rack.is_some() && !self.arrangement.racks.is_empty() {
            arrangement.racks.clone_from(&self.arrangement.racks);
            arrangement.racks.resize(names.len(), 0);
        }
        Self { hosts: names, arrangement, changes, ..self.clone() }
    }
}
