//! The rules that decide whether some machines may carry on a job, and from which record.

pub mod lone_host;
pub mod word;

use hashferry_store::{Adoption, Commit, Epoch, Lineage, Record, Stake};

use self::word::Token;
use super::census::{self, Census, Folder, Worth};
use super::leader::Loans;
use super::message::{Report, Work};
use super::{Config, name_a_few, placement};
use crate::mutation::Mutation;
use crate::{Error, ErrorKind, Pace};

/// What the disks of some machines allow.
pub enum Ruling {
    /// All machines are there, and the job is new.
    Found,
    /// No commit after this record's has been reported.
    Resume(Record),
    /// The absent machines may know better.
    Wait,
    /// Too many disks are gone, or cannot be read, to know the newest commit.
    Lost(Error),
}

pub fn rule(config: &Config, reports: &[&Report]) -> Ruling {
    let plain = word::without_spent_word(config, reports);
    let (config, are_all_here) = (plain.as_ref().unwrap_or(config), reports.len() == config.hosts.len());
    if reports.iter().any(|report| lone_host::why_wait(config, &report.standing).is_some()) {
        return Ruling::Wait;
    }
    let Some(census) = Census::take(config, reports) else {
        return match lost_history(config, reports) {
            _ if !are_all_here => Ruling::Wait,
            Some(what) if !config.accept_loss => Ruling::Lost(loss(&what)),
            _ => Ruling::Found,
        };
    };
    let (record, machines) = (census.record, usize::from(census.record.machines));
    let has_token = || Token::of(config, &census).is_given(config);
    let accepts_loss = || config.accept_loss && has_token();
    if !are_all_here {
        let is_enough = census.is_quorum()
            || (config.take_over && (census.has_most_votes() || (census.is_quorum_on_trust() && has_token())));
        return if is_enough && can_take_over(config, &census) { Ruling::Resume(record) } else { Ruling::Wait };
    }
    let [sound, copies] = [Worth::Sound, Worth::Copy].map(|worth| census.those(worth).len());
    if census.has_unlisted(config) && !accepts_loss() && !census.is_quorum_on_trust() {
        return Ruling::Lost(too_short(config, &census));
    }
    // Half of the folders meet the majority of every commit. But the other half may have gone on beside empty hosts too,
    // which leaves no trace here, so it takes the user's word.
    let is_half_enough = (config.take_over && has_token()) || accepts_loss() || Mutation::TrustHalf.is_active();
    let are_enough = |folders: usize| 2 * folders > machines || (2 * folders == machines && is_half_enough);
    if are_enough(sound) || config.pace == Pace::Never {
        return Ruling::Resume(record);
    }
    if census.has_lost_only_a_minority() {
        return Ruling::Resume(record);
    }
    // A call that has failed proves nothing, and the first write would destroy what it did not read.
    if let Some(what) = name_unread(config, reports) {
        let way = match 2 * sound == machines {
            true => Token::of(config, &census).to_take_over(config),
            false => "replace it with a copy by `dd bs=4096 conv=noerror,sync`, which may undo the last commit".into(),
        };
        let message = format!("{what}. Launch again once it can be read. If it is beyond repair, {way}");
        return Ruling::Lost(Error::new(ErrorKind::Resumable, message));
    }
    if accepts_loss() {
        return Ruling::Resume(record);
    }
    // Nobody is left to ask, and folders may have been moved in good faith. The user is told of the doubt.
    if sound + copies >= machines || (sound == 0 && are_enough(copies)) {
        return Ruling::Resume(record);
    }
    // An attempt had settled that, and was cut short as it gave them their votes.
    let has_adopted = |folder: &&(Folder<'_>, Worth)| folder.0.seat.record == Some(record);
    if census.folders.iter().filter(has_adopted).count() >= machines {
        return Ruling::Resume(record);
    }
    let reasons = [name_lost_folders(config, &census), name_outdated(config, &census), name_copies(config, &census)];
    let what = reasons.into_iter().flatten().collect::<Vec<_>>().join(", and ");
    if 2 * sound == machines || (sound == 0 && 2 * copies == machines) {
        return Ruling::Lost(only_half(config, &census, &what));
    }
    Ruling::Lost(tried_backup(config, &census, &what).unwrap_or_else(|| loss_of(config, reports, &what)))
}

fn only_half(config: &Config, census: &Census<'_>, what: &str) -> Error {
    let message = format!(
        "only half of the job's folders have a vote: {what}. If the other half has gone on without these, it holds \
         newer commits, so launch with its folders. If it has not, {}",
        Token::of(config, census).to_take_over(config)
    );
    Error::new(ErrorKind::Failed, message)
}

fn too_short(config: &Config, census: &Census<'_>) -> Error {
    let (then, now) = (census.record.machines, config.machines());
    let message = format!(
        "the job ran on {then} machines, and those that are not among these {now} may hold a newer commit. List them too. \
         If their folders are gone, give up any such commit with {}",
        Token::of(config, census).to_accept_loss(config)
    );
    Error::new(ErrorKind::Failed, message)
}

/// The error for a commit that lacks `what`, if that may lie on hosts which the list leaves out. Those are not lost.
pub fn refuse_short_list(config: &Config, reports: &[&Report], what: &str) -> Option<Error> {
    let is_in_doubt = |census: &Census<'_>| census.has_unlisted(config) && !Mutation::LoseUnlisted.is_active();
    let census = Census::take(config, reports).filter(|census| is_in_doubt(census) && !config.accept_loss)?;
    let (then, now) = (census.record.machines, config.machines());
    let message = format!(
        "the last commit cannot be recovered on this list: {what}. The job ran on {then} machines, and those that are not \
         among these {now} may hold the rest. List them too. If their folders are gone, say so with {}",
        Token::of(config, &census).to_accept_loss(config)
    );
    Some(Error::new(ErrorKind::Failed, message))
}

/// A launch of a backup moves its fence. Beside it, the job's own folders pass for outdated, though they lack nothing.
fn tried_backup(config: &Config, census: &Census<'_>, what: &str) -> Option<Error> {
    let commit = census.record.commit?;
    let whole = census.those(Worth::Outdated).into_iter().filter(|folder| folder.seat.commit() == Some(commit));
    if 2 * whole.count() < usize::from(census.record.machines) {
        return None;
    }
    let folders = census.folders.iter().map(|(folder, _)| *folder);
    let fenced: Vec<_> = folders.filter(|folder| folder.seat.tenure.fence == census.fence).collect();
    let suspects = say(config, &fenced, ["is", "are"], "from a backup that has been launched")?;
    let (them, round) = (if fenced.len() == 1 { "it" } else { "them" }, commit.round);
    let message = format!(
        "the last commit is in doubt: {what}. If {suspects}, move {them} away: the others have round {round} too. \
         If not, restore the missing folders, or give up any later commit with {}",
        Token::of(config, census).to_accept_loss(config)
    );
    Some(Error::new(ErrorKind::Failed, message))
}

/// The sign that the job has run before, for machines that have no record of it.
fn lost_history(config: &Config, reports: &[&Report]) -> Option<String> {
    reports.iter().find_map(|report| {
        let (host, sign) = (config.host(report.from.machine), report.standing.lost_history.as_ref()?);
        Some(format!("no machine has a commit record, yet on {host}, {sign}"))
    })
}

fn can_take_over(config: &Config, census: &Census<'_>) -> bool {
    let is_same_list = census.record.machines == config.machines();
    // A longer list needs every machine for its first attempt. Each added one gets its vote before it has a part in a
    // commit, so from then on any majority will do that has a quorum of the old list.
    let is_under_way = census.record.machines < config.machines()
        && config.is_majority(census.folders.iter().filter(|(folder, _)| folder.seat.is_warm).count());
    (is_same_list || is_under_way || census.is_quorum_of_longer_list(config.machines())) && config.placed.is_none()
}

/// Says of the folders of some worth that one `is`, or that they `are`.
fn say(config: &Config, folders: &[Folder<'_>], [is, are]: [&str; 2], what: &str) -> Option<String> {
    let (names, verb) = (name_a_few(folders, |folder| folder.name(config)), if folders.len() == 1 { is } else { are });
    (!folders.is_empty()).then(|| format!("{names} {verb} {what}"))
}

fn name_copies(config: &Config, census: &Census<'_>) -> Option<String> {
    say(config, &census.those(Worth::Copy), ["was", "were"], "copied or put back from a backup")
}

fn name_unread(config: &Config, reports: &[&Report]) -> Option<String> {
    census::folders(reports).find_map(|Folder { reader, seat, .. }| {
        let (host, error) = (config.host(reader), seat.unread.as_ref()?);
        Some(format!("on {host}, a part of a ledger that may hold the last commit could not be read ({error})"))
    })
}

fn name_outdated(config: &Config, census: &Census<'_>) -> Option<String> {
    say(config, &census.those(Worth::Outdated), ["was", "were"], "away or replaced when another folder joined the job")
}

fn name_blank(config: &Config, census: &Census<'_>) -> Option<String> {
    say(config, &census.those(Worth::Blank), ["is empty or has", "are empty or have"], "yet to catch up")
}

/// Why machines that would be a majority are none, and how to go on.
pub fn why_wait(config: &Config, reports: &[&Report]) -> Option<String> {
    if let Some(why) = reports.iter().find_map(|report| lone_host::why_wait(config, &report.standing)) {
        return Some(why);
    }
    let census = Census::take(config, reports).filter(|census| !census.is_quorum())?;
    let is_trust_enough = census.is_quorum_on_trust() && can_take_over(config, &census);
    let doubts = [name_outdated(config, &census), name_copies(config, &census), name_unread(config, reports)];
    let mut doubts: Vec<_> = doubts.into_iter().flatten().collect();
    if doubts.is_empty() {
        let mut cold = census.those(Worth::Sound);
        cold.retain(|folder| !folder.seat.is_warm && is_trust_enough);
        doubts.extend(say(
            config,
            &cold,
            ["has", "have"],
            "just been opened, and a folder can go back to a snapshot unseen",
        ));
    }
    doubts.extend(name_blank(config, &census));
    let why = (!doubts.is_empty()).then(|| doubts.join(", and "))?;
    let kept = census.folders.len() - census.those(Worth::Blank).len();
    if 2 * kept < usize::from(census.record.machines) {
        return Some(format!(
            "{why}, so the machines away may hold a newer commit. Start them with their folders. If those are gone, \
             launch with empty ones and --accept-loss, which goes on from the newest commit that is whole"
        ));
    }
    let way = if census.has_most_votes() {
        "give --take-over".into()
    } else {
        Token::of(config, &census).to_take_over(config)
    };
    let flag =
        if is_trust_enough { format!(", or {way} if no folder here is older than it was") } else { String::new() };
    Some(format!(
        "{why}, so the machines away may hold a newer commit. Start them, or spares with empty folders in their place{flag}"
    ))
}

/// What to tell the user if the newest record rests on the word of copies, or on the user's own.
pub fn doubt(config: &Config, reports: &[&Report]) -> Option<String> {
    let Some(census) = Census::take(config, reports) else {
        return lost_history(config, reports).map(|what| format!("{what}; going back to round 0"));
    };
    let census = Some(census).filter(|census| !census.is_quorum())?;
    let round = census.record.commit.map_or(0, |commit| commit.round);
    let are_few = 2 * census.those(Worth::Sound).len() < usize::from(census.record.machines);
    if let Some(copies) = name_copies(config, &census).filter(|_| are_few) {
        return Some(format!("{copies}; if the job had committed beyond round {round}, that is undone"));
    }
    if reports.len() == config.hosts.len() && (census.has_unlisted(config) || !census.is_quorum_on_trust()) {
        return Some(format!("the job takes it that no folder which is not here has a commit beyond round {round}"));
    }
    (reports.len() < config.hosts.len()).then(|| {
        format!("as --take-over allows, the job takes it that no machine away has a commit beyond round {round}")
    })
}

/// What the attempt of these members starts from, if it resumes from `commit`.
pub fn adoption(
    config: &Config,
    reports: &[&Report],
    epoch: Epoch,
    commit: Option<Commit>,
    fingerprint: [u8; 32],
) -> Adoption {
    let record = Record { epoch, commit, machines: config.machines(), fingerprint };
    let members = reports.len() as u16;
    let Some(census) = Census::take(config, reports) else {
        let lineage = Lineage::default().then(commit);
        return Adoption {
            record,
            lineage,
            run: epoch,
            branch: None,
            parent_branch: None,
            rebuilt: 0,
            stake: Stake::default(),
            provisional: None,
            recap: None,
            fence: 0,
            whole_fence: 0,
            moves_fence: false,
            members,
            newcomers: Vec::new(),
        };
    };
    let (newest, newcomers) = (census.newest, census.newcomers());
    let [sound, copies] = [Worth::Sound, Worth::Copy].map(|worth| census.those(worth).len());
    // With a sound folder among them, machines that take over are the job itself, and those away may return.
    let leaves_originals =
        copies > 0 && 2 * sound < census.record.machines.into() && (sound == 0 || reports.len() == config.hosts.len());
    Adoption {
        // Machines that were just added hold nothing yet, and would pass for lost. They count from the next commit.
        record: Record { machines: record.machines.min(census.record.machines), ..record },
        lineage: newest.line_to(census::whole_line(newest, reports), commit),
        run: newest.tenure.run.unwrap_or(epoch),
        branch: if leaves_originals { Some(epoch) } else { newest.tenure.branch },
        parent_branch: if leaves_originals { newest.settled_branch() } else { newest.tenure.parent_branch },
        rebuilt: newest.tenure.rebuilt,
        stake: newest.tenure.stake,
        provisional: None,
        recap: None,
        members,
        fence: census.fence,
        whole_fence: census.whole_fence,
        moves_fence: !newcomers.is_empty()
            || census.whole_fence != census.fence
            || record.machines != census.record.machines
            || commit != newest.commit(),
        newcomers,
    }
}

fn name_lost_folders(config: &Config, census: &Census<'_>) -> Option<String> {
    let record = census.record;
    let kept = census.folders.iter().filter(|(_, worth)| *worth != Worth::Blank).count();
    let lost = usize::from(record.machines).checked_sub(kept).filter(|lost| *lost > 0)?;
    let what = format!("{lost} of the job's {} machines have lost their folders", record.machines);
    let mut here = census.those(Worth::Blank);
    here.retain(|folder| folder.machine() < record.machines.min(config.machines()));
    let blank: Vec<_> = here.iter().map(|folder| folder.machine()).collect();
    if blank.is_empty() {
        return Some(what);
    }
    // The ranks lay as they did when the record was made, which may have been with another P or on fewer hosts.
    let processes = record.commit.map_or(config.processes, |commit| commit.processes);
    let placed = config.placed.clone().filter(|_| processes == config.processes);
    let then =
        Config { processes, placed, hosts: vec![String::new(); record.machines.into()].into(), ..config.clone() };
    let homes = (0..).zip(placement::homes(&then));
    let ranks: Vec<_> = homes.filter(|(_, home)| blank.binary_search(home).is_ok()).map(|(rank, _)| rank).collect();
    let (hosts, places) = (config.name_hosts(&blank), name_a_few(&here, |folder| folder.name(config)));
    Some(format!("{what} ({hosts}), which held {} (look in {places})", name_ranks(&ranks)))
}

/// The error for a commit that is gone for good.
pub fn loss(what: &str) -> Error {
    advise_on_loss(what, "--accept-loss")
}

/// The same, with the token that gives up this very commit.
pub fn loss_of(config: &Config, reports: &[&Report], what: &str) -> Error {
    let advise = |census| advise_on_loss(what, &Token::of(config, &census).to_accept_loss(config));
    Census::take(config, reports).map_or_else(|| loss(what), advise)
}

fn advise_on_loss(what: &str, option: &str) -> Error {
    let message = format!(
        "the last commit cannot be recovered: {what}. Restore the folders, or allow the job to go further back with \
         {option}. That gives up all results and grown steps since the newest state that is whole, which may be the start"
    );
    Error::new(ErrorKind::Failed, message)
}

/// Refuses a launch that does not continue the job of these folders. The fingerprint is known once ranks have joined.
pub fn check_same_job(config: &Config, reports: &[&Report], fingerprint: Option<[u8; 32]>) -> Result<(), Error> {
    let refuse = |message: String| Err(Error::new(ErrorKind::Usage, format!("{} {message}", config.folder)));
    let newest = census::newest(reports).map(|folder| folder.seat).filter(|seat| seat.has_history());
    let Some((record, stake)) = newest.and_then(|seat| Some((seat.record?, seat.tenure.stake))) else { return Ok(()) };
    // An earlier release did not note the P of a job that builds again.
    let processes = record.commit.map_or(stake.processes, |commit| commit.processes);
    // An agent that has run at this P shows that the launch may resize, whatever the leader's own command says.
    let may_resize = config.resize || census::folders(reports).any(|folder| folder.seat.is_warm);
    if ![0, config.processes].contains(&processes) && !may_resize {
        let asked = config.processes;
        return refuse(format!("holds a job of {processes} processes, not {asked}; give another --dir, or --resize"));
    }
    if fingerprint.is_some_and(|fingerprint| fingerprint != record.fingerprint) {
        return refuse("holds a different job: the solver's fingerprint has changed; give another --dir".into());
    }
    Ok(())
}

/// A machine that holds it for each rank of a commit, or else the ranks that none does. Members come first.
pub fn sources(commit: Commit, works: &[(&Report, &Work)], loans: &Loans) -> Result<Vec<u16>, Vec<u32>> {
    let sources = holders(commit, works, loans);
    let missing = || (0..).zip(&sources).filter(|(_, source)| source.is_none()).map(|(rank, _)| rank).collect();
    sources.iter().copied().collect::<Option<_>>().ok_or_else(missing)
}

/// The first machine that has each rank whole, if any has.
pub fn holders(commit: Commit, works: &[(&Report, &Work)], loans: &Loans) -> Vec<Option<u16>> {
    let mut sources = vec![None; commit.processes as usize];
    let found = works.iter().filter_map(|(report, work)| Some((report.from.machine, work.found.as_ref()?.1.clone())));
    for (machine, ranks) in found.chain(loans.iter().cloned()) {
        for &rank in ranks.iter() {
            sources.get_mut(rank as usize).map(|source| source.get_or_insert(machine));
        }
    }
    sources
}

/// Says which ranks are missing, as in "rank 4 and 3 more".
pub fn name_ranks(ranks: &[u32]) -> String {
    match ranks {
        [] => "no rank".into(),
        [only] => format!("rank {only}"),
        [first, rest @ ..] => format!("rank {first} and {} more", rest.len()),
    }
}
