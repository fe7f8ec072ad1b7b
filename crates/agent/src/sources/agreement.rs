//! Holds the hosts' programs and inputs against each other.
//!
//! A guard compares a machine's files only with their own past. A new job has none, and neither has a spare.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use serde::{Deserialize, Serialize};

use super::content::Content;
use crate::{Error, ErrorKind};

/// Every report carries a machine's digests. Beyond so many, they travel as one.
pub const MOST_DIGESTS: usize = 64;
/// And the newest so many of those that changes have replaced.
pub const MOST_SUPERSEDED: usize = 2 * MOST_DIGESTS;

/// What one machine says of its files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Digests {
    pub files: Vec<Digest>,
    /// Single files that the leader may not have seen yet, and a number that moves with each piece of news.
    pub details: Vec<Digest>,
    pub serial: u64,
    /// What they were before accepted changes. A host that still has one of these has missed a change.
    pub superseded: Vec<u64>,
    pub record: RecordState,
    /// This launch was told to carry on with changed files.
    pub accepts_changes: bool,
    /// It was, or an earlier one in this folder, so its files may be meant to differ from other hosts'.
    pub may_differ: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum RecordState {
    /// The folder has no commit, or is of 0.1.0.
    #[default]
    None,
    Whole,
    /// The folder has had one, at this path.
    Lost(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Role {
    Code,
    /// Ranks have read it here, or may have.
    Input,
    /// They may have, before it was watched. If they are started again, that will show.
    Unwatched,
    /// They have not. It counts only against a host where they have, since a take-over may bring those ranks here.
    Unread,
    /// Code that only an earlier attempt has loaded here. After a change, its path may be one that is no longer used.
    EarlierCode,
}

/// Of one file, or of several that go under one name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Digest {
    pub name: String,
    pub role: Role,
    /// Tells which files it covers. Hosts are compared only on the same ones.
    pub members: u64,
    /// The same for those that were hashed, and a digest of the sizes of all.
    pub hashed: u64,
    pub sizes: u64,
    pub now: u64,
    /// As the folder's record has it.
    pub before: u64,
}

impl Digest {
    /// `title` is what messages call the file, and `name` what the record does.
    pub fn new(title: String, role: Role, name: &OsStr, now: Content, before: Option<Content>) -> Self {
        // A file may be hashed in one launch and not in the next.
        let before = before.map(|before| if now.change_from(&before).is_some() { before } else { now });
        let (members, hash) = (Self::of(name, 0), |content: Content| Self::of(name, content.fingerprint()));
        let (hashed, sizes) = (if now.is_hashed() { members } else { 0 }, Self::of(name, now.stamp.bytes));
        Self { name: title, role, members, hashed, sizes, now: hash(now), before: before.map_or(0, hash) }
    }

    pub fn of(name: &OsStr, number: u64) -> u64 {
        let hash = blake3::Hasher::new().update(name.as_bytes()).update(&number.to_le_bytes()).finalize();
        hash.as_bytes().iter().fold(0, |folded, byte| folded << 8 | u64::from(*byte))
    }

    /// Which files are too large to hash depends on what else a host has loaded.
    fn differs_from(&self, other: &Self) -> bool {
        if self.hashed == other.hashed { self.now != other.now } else { self.sizes != other.sizes }
    }

    /// Joins those with the same name, and all that are too many.
    pub fn gather(digests: impl Iterator<Item = Self>) -> Vec<Self> {
        let join = |all: Self, one: Self| Self {
            members: all.members.wrapping_add(one.members),
            hashed: all.hashed.wrapping_add(one.hashed),
            sizes: all.sizes.wrapping_add(one.sizes),
            now: all.now.wrapping_add(one.now),
            before: all.before.wrapping_add(one.before),
            name: all.name,
            role: if all.role == one.role { all.role } else { Role::Input },
        };
        let (mut places, mut joined) = (BTreeMap::new(), Vec::<Self>::new());
        for digest in digests {
            let place = *places.entry(digest.name.clone()).or_insert(joined.len());
            match joined.get_mut(place) {
                Some(all) => *all = join(all.clone(), digest),
                None => joined.push(digest),
            }
        }
        let rest = joined.split_off(joined.len().min(MOST_DIGESTS)).into_iter().reduce(join);
        joined.extend(rest.map(|rest| Self { name: "one of many further files".into(), ..rest }));
        joined
    }
}

impl Digests {
    /// Whether some hosts have different inputs under one name, as they may, and ranks have read one of them.
    pub fn are_sharded<'a>(hosts: impl Iterator<Item = &'a Self>) -> bool {
        differ_in(hosts.filter(|own| own.may_differ), Role::Input)
    }

    /// Whether hosts differ in a file that another attempt may show to be no input.
    pub fn are_in_doubt<'a>(hosts: impl Iterator<Item = &'a Self>) -> bool {
        differ_in(hosts, Role::Unwatched)
    }
}

/// Whether the hosts differ in a file that has this role on any of them.
fn differ_in<'a>(hosts: impl Iterator<Item = &'a Digests>, role: Role) -> bool {
    let mut seen = HashMap::new();
    hosts.flat_map(|own| &own.files).any(|file| {
        let (first, differs, has_role) = seen.entry((&file.name, file.members)).or_insert((file, false, false));
        (*differs, *has_role) = (*differs || first.differs_from(file), *has_role || file.role == role);
        *differs && *has_role
    })
}

/// A changed file that a host's ranks never opened is left to the other hosts. If a record is missing, it may be that
/// of the only one that read the file. Then the change counts, unless a host knows the file for the job's output.
fn unvouched_change<'a>(hosts: &[(&'a str, &'a Digests)]) -> Option<(&'a str, &'a Digest)> {
    let recorded = || hosts.iter().filter(|(_, own)| own.record == RecordState::Whole);
    let is_changed = |file: &&Digest| file.role == Role::Unread && file.before != 0 && file.before != file.now;
    let is_output = |file: &Digest| recorded().any(|(_, own)| own.files.iter().all(|other| other.name != file.name));
    recorded()
        .filter(|(_, own)| !own.accepts_changes)
        .find_map(|(host, own)| Some((*host, own.files.iter().filter(is_changed).find(|file| !is_output(file))?)))
}

/// Why these hosts must not run as one job, if they must not. `flag` is how the user says that they may.
pub fn disagreement(hosts: &[(&str, &Digests)], is_everyone: bool, is_takeover: bool, flag: &str) -> Option<Error> {
    let refuse = |message| Some(Error::new(ErrorKind::Usage, message));
    if is_everyone && hosts.iter().all(|(_, own)| own.record != RecordState::Whole) {
        for (host, own) in hosts.iter().filter(|(_, own)| !own.accepts_changes) {
            if let RecordState::Lost(path) = &own.record {
                return refuse(format!(
                    "on {host}, {path} is missing or damaged, so nothing shows which program and input the commits \
                     come from. If they have not changed, carry on with {flag}"
                ));
            }
        }
    }
    let lacks_record = is_takeover || hosts.iter().any(|(_, own)| own.record != RecordState::Whole);
    if let Some((host, file)) = (is_everyone && lacks_record).then(|| unvouched_change(hosts)).flatten() {
        return refuse(format!(
            "on {host}, {} has changed, and a host that may have read it is away or has lost its folder. Undo that, or \
             carry on anyway with {flag}",
            file.name
        ));
    }
    if hosts.windows(2).all(|pair| pair[0].1.files == pair[1].1.files) {
        return None;
    }
    let (rules, mut sightings) = (Rules::new(hosts, is_takeover, flag), Sightings::default());
    hosts
        .iter()
        .find_map(|(host, own)| own.files.iter().find_map(|file| sightings.add(host, own.may_differ, file, &rules)))
}

/// What decides whether two hosts may differ in a file.
pub struct Rules<'a> {
    superseded: HashSet<u64>,
    is_takeover: bool,
    flag: &'a str,
}

impl<'a> Rules<'a> {
    pub fn new(hosts: &[(&str, &Digests)], is_takeover: bool, flag: &'a str) -> Self {
        Self { superseded: hosts.iter().flat_map(|(_, own)| &own.superseded).copied().collect(), is_takeover, flag }
    }

    /// Whether it is code that the host has not loaded since an accepted change replaced it.
    fn is_replaced(&self, file: &Digest) -> bool {
        file.role == Role::EarlierCode && self.superseded.contains(&file.now)
    }

    /// It holds though no other host has that file in use.
    fn judge_alone(&self, host: &str, file: &Digest) -> Option<Error> {
        let message =
            || format!("{} differs: {host} has it as it was before a change. Give every host the same", file.name);
        (file.role != Role::Unread && self.superseded.contains(&file.now))
            .then(|| Error::new(ErrorKind::Usage, message()))
    }

    fn judge(&self, [(other, theirs), (host, file)]: [(&str, &Digest); 2], may_differ: bool) -> Option<Error> {
        if !theirs.differs_from(file) || (file.role, theirs.role) == (Role::Unread, Role::Unread) {
            return None;
        }
        let (differs, flag) = (format!("{} differs between {other} and {host}", file.name), self.flag);
        let has_changed_on_one = theirs.before == file.now || file.before == theirs.now;
        let message = if other == host && (has_changed_on_one || !may_differ) {
            // A host is also held against what it said earlier in the attempt.
            format!(
                "on {host}, {} is not what ranks have used before. Undo that, or carry on anyway with {flag}",
                file.name
            )
        } else if has_changed_on_one {
            format!("{differs}: it has changed on only one of them. Give every host the same")
        } else if !may_differ {
            format!(
                "{differs}. Give every host the same, or remove it if it is an old output. If it is meant to differ, \
                 launch once with {flag}"
            )
        } else {
            let message = format!("{differs}, so no host can take over another's ranks; launch again with all");
            return (self.is_takeover && !matches!(file.role, Role::Code | Role::EarlierCode))
                .then(|| Error::new(ErrorKind::Resumable, message));
        };
        Some(Error::new(ErrorKind::Usage, message))
    }
}

/// A host is held against the first few that say different things of a file, which keeps this linear.
#[derive(Default)]
pub struct Sightings {
    by_members: HashMap<u64, Vec<(String, bool, Digest)>>,
    /// Hosts have read different inputs under one name.
    pub has_shards: bool,
}

impl Sightings {
    pub fn add(&mut self, host: &str, may_differ: bool, file: &Digest, rules: &Rules<'_>) -> Option<Error> {
        if rules.is_replaced(file) {
            return None;
        }
        let earlier = self.by_members.entry(file.members).or_default();
        // The host that knows of a change may be heard after one that does not.
        earlier.retain(|(.., theirs)| !rules.is_replaced(theirs));
        self.has_shards |= file.role == Role::Input && earlier.iter().any(|(.., theirs)| theirs.differs_from(file));
        let judge = |(other, may, theirs): &(String, bool, Digest)| {
            rules.judge([(other, theirs), (host, file)], *may && may_differ)
        };
        let refusal = earlier.iter().find_map(judge).or_else(|| rules.judge_alone(host, file));
        if earlier.len() < 4 && earlier.iter().all(|(_, may, theirs)| (*may, theirs) != (may_differ, file)) {
            earlier.push((host.into(), may_differ, file.clone()));
        }
        refusal
    }
}

#[test]
fn hosts_with_shards_of_their_own_take_over_no_ranks() {
    let host = |role, now| {
        let files = vec![Digest { name: "shard".into(), role, members: 0, hashed: 0, sizes: 0, now, before: now }];
        Digests { files, may_differ: true, ..Digests::default() }
    };
    let judge = |role, is_takeover| {
        disagreement(&[("a", &host(role, 1)), ("b", &host(role, 2))], true, is_takeover, "").map(|error| error.kind)
    };
    assert_eq!([judge(Role::Input, false), judge(Role::Code, true), judge(Role::Unread, true)], [None; 3]);
    assert_eq!(judge(Role::Input, true), Some(ErrorKind::Resumable));
}

#[test]
fn a_file_that_only_one_host_has_hashed_goes_by_its_size() {
    let (file, name) = (tempfile::NamedTempFile::new().unwrap(), OsStr::new("library"));
    let host = |text: &str, mut allowance_bytes| {
        std::fs::write(&file, text).unwrap();
        let content = Content::read(file.path(), &mut allowance_bytes).unwrap();
        Digests { files: vec![Digest::new(String::new(), Role::Code, name, content, None)], ..Digests::default() }
    };
    let differs = |other| disagreement(&[("a", &host("one", 9)), ("b", &other)], true, false, "").is_some();
    assert_eq!([host("one", 0), host("three", 0), host("two", 9)].map(differs), [false, true, true]);
}

#[test]
fn a_host_that_differs_from_its_own_past_is_named_once() {
    let late = |role, now| Digest { name: "late".into(), role, members: 0, hashed: 0, sizes: 0, now, before: 1 };
    let (rules, mut sightings) = (Rules::new(&[], false, "--flag"), Sightings::default());
    assert_eq!(sightings.add("a", false, &late(Role::EarlierCode, 1), &rules), None);
    let message = "on a, late is not what ranks have used before. Undo that, or carry on anyway with --flag";
    assert_eq!(sightings.add("a", false, &late(Role::Code, 2), &rules), Some(Error::new(ErrorKind::Usage, message)));
}

#[test]
fn replaced_code_counts_for_nothing_whichever_host_is_heard_first() {
    let own = |role, now| Digest { name: "own".into(), role, members: 0, hashed: 0, sizes: 0, now, before: now };
    let (heir, changed) = (Digests::default(), Digests { superseded: vec![1], ..Digests::default() });
    let mut sightings = Sightings::default();
    assert_eq!(sightings.add("a", false, &own(Role::EarlierCode, 1), &Rules::new(&[("a", &heir)], false, "")), None);
    let rules = Rules::new(&[("a", &heir), ("b", &changed)], false, "");
    assert_eq!(sightings.add("b", false, &own(Role::Code, 2), &rules), None);
    assert!(sightings.add("a", false, &own(Role::Code, 1), &rules).is_some());
}
