//! Finds the members that the job stands still for at this moment, in whichever phase it is. Of the other
//! machines, it finds those that are silent.

use std::collections::BTreeMap;
use std::time::Duration;

use super::blame::{cuts, most_cut};
use super::membership::Membership;
use super::message::Report;
use super::{Config, Fault};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Hitch {
    Silent,
    /// It is heard, but this other member and it cannot reach each other.
    CutFrom(u16),
    /// One of its ranks is suspended.
    Stopped,
    /// Its disk leaves a call of its agent's or of a rank's unanswered.
    Disk,
}

impl Hitch {
    pub fn is_out_of_reach(self) -> bool {
        matches!(self, Self::Silent | Self::CutFrom(_))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Holdup {
    pub hitch: Hitch,
    /// For how long it has lasted without a break.
    pub age: Duration,
}

/// `suspicion` chooses between the ends of a broken link, and should point to the same one each time.
pub fn find<K: Ord>(
    config: &Config,
    membership: &Membership,
    members: &[u16],
    suspicion: impl Fn(u16) -> K,
    now: Duration,
) -> BTreeMap<u16, Holdup> {
    let heard = membership.fresh(now, config.lull()).filter(|it| members.binary_search(&it.from.machine).is_ok());
    let heard = Vec::from_iter(heard);
    let mut holdups = BTreeMap::new();
    let mut note = |machine, hitch, age| _ = holdups.entry(machine).or_insert(Holdup { hitch, age });

    let silences = membership.entries.keys().map(|&machine| (machine, membership.silence(machine, now)));
    let silences = silences.chain([(config.machine, own_silence(config, &heard))]);
    for (machine, silence) in silences.filter(|(_, silence)| *silence > config.lull()) {
        note(machine, Hitch::Silent, silence);
    }
    let mut cuts = cuts(&heard);
    let blame = |machine, partners| {
        // Positive floats are in the order of their bits.
        let resent = membership.entries[&machine].report.work.as_ref().map(|it| it.crew.strain.resent.to_bits());
        (partners, suspicion(machine), resent)
    };
    while let Some(machine) = most_cut(&cuts, blame) {
        let own = cuts.extract_if(.., |cut| cut.0 == machine || cut.1 == machine);
        let Some((one, other, silence)) = own.max_by_key(|cut| cut.2) else { break };
        note(machine, Hitch::CutFrom(if one == machine { other } else { one }), silence);
    }
    for report in heard {
        let ranks_wait = report.work.as_ref().and_then(|work| work.crew.disk_wait).unwrap_or_default();
        if let Some(age) = Some(report.disk_silence.max(ranks_wait)).filter(|age| *age > config.lull()) {
            note(report.from.machine, Hitch::Disk, age);
        }
        if let Some((culprit, age)) = report.work.as_ref().and_then(|work| work.crew.stopped.as_ref())
            && culprit.fault == Fault::Stopped
        {
            note(report.from.machine, Hitch::Stopped, *age);
        }
    }
    holdups
}

/// A leader cannot tell its own pause or cut from one of all machines, so it goes by what most of the others say.
fn own_silence(config: &Config, heard: &[&Report]) -> Duration {
    let others = heard.iter().filter(|report| report.from.machine != config.machine);
    let mut silences = Vec::from_iter(others.map(|report| report.leader_silence));
    silences.sort_unstable();
    silences.get(silences.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}
