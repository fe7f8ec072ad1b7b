//! Which folders have a vote.

use std::collections::BTreeMap;

use hashferry_store::{Commit, Epoch, Lineage, Record, Seat};

use super::Config;
use super::message::Report;
use crate::mutation::Mutation;

/// A folder, and the machine that answers for it: its own, or its heir.
#[derive(Clone, Copy)]
pub struct Folder<'a> {
    pub reader: u16,
    pub seat: &'a Seat,
    job_dir: &'a str,
}

impl Folder<'_> {
    /// The number in its name.
    pub fn machine(&self) -> u16 {
        self.seat.inherited.unwrap_or(self.reader)
    }

    pub fn path(&self) -> String {
        hashferry_store::Folder::path_of(self.job_dir.as_ref(), self.machine()).display().to_string()
    }

    pub fn name(&self, config: &Config) -> String {
        format!("{} on {}", self.path(), config.host(self.reader))
    }
}

pub fn folders<'a>(reports: &[&'a Report]) -> impl Iterator<Item = Folder<'a>> {
    reports.iter().flat_map(|&report| {
        report.standing.seats.iter().map(|seat| Folder { reader: report.from.machine, seat, job_dir: &report.job_dir })
    })
}

/// The folder with the newest record. One without history is passed over if another run has some, or is more likely
/// to be meant.
pub fn newest<'a>(reports: &[&'a Report]) -> Option<Folder<'a>> {
    let newest_where = |wanted: &dyn Fn(&Seat) -> bool| {
        folders(reports).filter(|folder| wanted(folder.seat)).max_by_key(|folder| folder.seat.record)
    };
    let run = newest_where(&Seat::has_history).map(|folder| folder.seat.tenure.run);
    let run = run.or_else(|| likeliest_run(reports));
    newest_where(&|seat| seat.has_history() || (seat.record.is_some() && run.is_none_or(|run| run == seat.tenure.run)))
}

/// A folder's line, as far back as these machines have told it.
pub fn whole_line(seat: &Seat, reports: &[&Report]) -> Lineage {
    let told = reports.iter().filter_map(|report| report.whole_line.as_ref());
    told.fold(seat.lineage.clone(), |line, told| line.with_past(told))
}

/// The machine to ask, if the newest line is too long for a ledger.
pub fn line_teller<'a>(reports: &[&'a Report]) -> Option<&'a Report> {
    let able = reports.iter().copied().filter(|report| report.standing.line_excess > 0);
    able.max_by_key(|report| (report.standing.record, report.standing.line_excess))
}

/// Of runs that have no history: the one that is under way, or else the one with most folders.
fn likeliest_run(reports: &[&Report]) -> Option<Option<Epoch>> {
    let mut runs = BTreeMap::<_, (bool, usize)>::new();
    for Folder { seat, .. } in folders(reports).filter(|folder| folder.seat.record.is_some()) {
        let (is_warm, count) = runs.entry(seat.tenure.run).or_default();
        (*is_warm, *count) = (*is_warm || seat.is_warm, *count + 1);
    }
    runs.into_iter().max_by_key(|(_, weight)| *weight).map(|(run, _)| run)
}

/// What a folder's word is worth.
#[derive(Clone, Copy, PartialEq)]
pub enum Worth {
    Sound,
    /// It may have forgotten promises and records.
    Copy,
    /// It has missed a change of the voters, so another folder may have voted in its place.
    Outdated,
    /// It has no part in this run yet.
    Blank,
}

fn has_missed(seat: &Seat, fence: u64) -> bool {
    seat.record.map_or(0, |record| record.epoch.counter) < fence && !Mutation::SkipFence.is_active()
}

fn are_quorum(voters: &[Folder<'_>], machines: u16) -> bool {
    let warm = voters.iter().filter(|folder| folder.seat.is_warm || Mutation::TrustCold.is_active());
    2 * warm.count() > usize::from(machines) || 2 * voters.len() >= usize::from(machines) + 2
}

/// The folders of some machines, held against the newest of them.
pub struct Census<'a> {
    pub newest: &'a Seat,
    pub record: Record,
    pub fence: u64,
    pub whole_fence: u64,
    pub folders: Vec<(Folder<'a>, Worth)>,
}

impl<'a> Census<'a> {
    /// `None` if no folder has a record.
    pub fn take(config: &Config, reports: &[&'a Report]) -> Option<Self> {
        let newest = newest(reports)?.seat;
        let record @ Record { machines, .. } = newest.record?;
        let is_of_this_run = |seat: &Seat| match seat.record {
            Some(_) => seat.has_history() || seat.tenure.run == newest.tenure.run,
            // It has promised at the founding.
            None => !newest.has_history(),
        };
        let tenures = || folders(reports).filter(|folder| is_of_this_run(folder.seat)).map(|folder| folder.seat.tenure);
        let fence = tenures().map(|tenure| tenure.fence).max().unwrap_or(0);
        let whole_fence = tenures().map(|tenure| tenure.whole_fence).max().unwrap_or(0);
        let worth = |seat: &Seat| {
            let is_enrolled = is_of_this_run(seat) && seat.has_caught_up && seat.tenure.added_to <= machines;
            if !is_enrolled && !Mutation::TrustBlank.is_active() {
                Worth::Blank
            } else if seat.is_copy && !Mutation::TrustCopy.is_active() {
                Worth::Copy
            } else if has_missed(seat, fence) {
                Worth::Outdated
            } else {
                Worth::Sound
            }
        };
        // Any other folder was left by a launch on more machines, and the job has done without it since. A launch on
        // more that made no commit may have renamed one.
        let is_listed = |folder: &Folder<'_>| {
            let was_renamed =
                folder.seat.record.is_some_and(|own| own.machines == machines && folder.machine() >= machines);
            folder.machine() < machines.max(config.machines()) || was_renamed
        };
        let listed = folders(reports).filter(is_listed);
        Some(Self {
            newest,
            record,
            fence,
            whole_fence,
            folders: listed.map(|folder| (folder, worth(folder.seat))).collect(),
        })
    }

    /// Whether these folders are sure to include one that took part in each reported commit.
    ///
    /// Any majority meets that of a commit. But a folder that no running agent has watched may have gone back without
    /// a trace, so unless the watched ones suffice, two folders must have taken part.
    pub fn is_quorum(&self) -> bool {
        are_quorum(&self.voters(), self.record.machines)
    }

    /// What the folders of some machines add to watched ones, toward a majority that is a quorum. On an odd list, it takes
    /// one more to do that with folders that are not all watched.
    pub fn votes_added_by(&self, is_counted: impl Fn(u16) -> bool) -> usize {
        let mut added = self.voters();
        added.retain(|folder| folder.seat.inherited.is_none() && is_counted(folder.reader));
        let warm = added.iter().filter(|folder| folder.seat.is_warm).count();
        warm.max(added.len().saturating_sub(usize::from(self.record.machines % 2)))
    }

    /// Added folders may be the only ones to have recorded the first commit on their list, until that is reported.
    fn voters(&self) -> Vec<Folder<'a>> {
        let mut sound = self.those(Worth::Sound);
        let is_of_this_list = |reported: Commit| reported.epoch.counter >= self.fence;
        if !sound.iter().any(|folder| folder.seat.reported.is_some_and(is_of_this_list)) {
            sound.retain(|folder| folder.seat.tenure.added_to == 0);
        }
        sound
    }

    /// The same for the commits that a longer list may have made, whose added folders have caught up.
    pub fn is_quorum_of_longer_list(&self, machines: u16) -> bool {
        let mut added = self.those(Worth::Blank);
        added.retain(|Folder { seat, .. }| {
            let is_enrolled = seat.has_caught_up && seat.tenure.added_to == machines;
            is_enrolled && seat.tenure.run == self.newest.tenure.run && !seat.is_copy && !has_missed(seat, self.fence)
        });
        !added.is_empty() && are_quorum(&[added, self.those(Worth::Sound)].concat(), machines)
    }

    /// Whether no other folders can have gone on without these, unless one of these has gone back unseen.
    pub fn has_most_votes(&self) -> bool {
        2 * self.voters().len() > usize::from(self.record.machines)
    }

    /// Whether they would be a quorum, on the user's word that none has gone back.
    pub fn is_quorum_on_trust(&self) -> bool {
        let copies = self.those(Worth::Copy).into_iter().filter(|folder| !has_missed(folder.seat, self.fence));
        2 * (self.voters().len() + copies.count()) > usize::from(self.record.machines)
    }

    /// Whether too few folders are missing to have made a commit by themselves, though many here have no vote.
    ///
    /// Only members of the fence's attempt have had a part in one since, unless others have overlooked that fence. And most
    /// folders must still have a record, or two groups of those members could each go on in turn.
    pub fn has_lost_only_a_minority(&self) -> bool {
        let is_kept = |seat: &Seat| {
            let is_of_use = self.whole_fence == self.fence || !has_missed(seat, self.whole_fence);
            seat.record.is_some() && seat.tenure.run == self.newest.tenure.run && !seat.is_copy && is_of_use
        };
        let kept =
            || self.folders.iter().map(|(folder, worth)| (folder.seat, *worth)).filter(|(seat, _)| is_kept(seat));
        let members = |seat: &Seat| if seat.tenure.fence == self.fence { seat.tenure.fence_members } else { 0 };
        let is_member = |&(seat, worth): &(&Seat, Worth)| {
            let has_only_adopted = seat.tenure.fence < self.fence && !has_missed(seat, self.fence);
            worth == Worth::Sound || members(seat) > 0 || has_only_adopted
        };
        let all = usize::from(kept().map(|(seat, _)| members(seat)).max().unwrap_or(0));
        let (missing, machines) = (all.saturating_sub(kept().filter(is_member).count()), self.record.machines.into());
        all > 0 && 2 * missing < machines && 2 * kept().count() > machines
    }

    /// Whether the list has become shorter, and some of the job's folders are not here. Those count as away, and not as gone.
    pub fn has_unlisted(&self, config: &Config) -> bool {
        let here = self.folders.iter().filter(|(folder, _)| folder.seat.record.is_some());
        config.machines() < self.record.machines && here.count() < self.record.machines.into()
    }

    /// The machines whose own folders have no vote.
    pub fn newcomers(&self) -> Vec<u16> {
        let is_new = |(folder, worth): &&(Folder<'_>, Worth)| folder.seat.inherited.is_none() && *worth != Worth::Sound;
        self.folders.iter().filter(is_new).map(|(folder, _)| folder.reader).collect()
    }

    pub fn those(&self, wanted: Worth) -> Vec<Folder<'a>> {
        self.folders.iter().filter(|(_, worth)| *worth == wanted).map(|(folder, _)| *folder).collect()
    }
}
