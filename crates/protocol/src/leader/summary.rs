//! Combines what the members say of their ranks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::bounds::MAX_SHOWN_WAITS;
use crate::message::{Directive, Report, Work};
use crate::name_a_few;
use crate::{Config, Error, ErrorKind, Layout, Outcome, Progress, Totals};

pub fn update_progress(directive: &mut Directive, works: &[(&Report, &Work)]) {
    let crews = || works.iter().map(|(_, work)| &work.crew);
    if let Some(progress) = crews().filter_map(|crew| crew.progress).reduce(Progress::merge) {
        let committed_round = directive.progress.committed_round;
        let round = progress.round.max(committed_round).max(directive.commits.resumed_round);
        directive.progress = Progress { committed_round, round, ..progress };
    }
    // While rank 0 waits for a request, all others wait for rank 0, and nothing is amiss.
    let most = if crews().any(|crew| crew.is_idle) { 0 } else { MAX_SHOWN_WAITS };
    directive.waits =
        crews().flat_map(|crew| crew.stuck.iter()).map(|stuck| (stuck.rank, stuck.on)).take(most).collect();
}

/// The fingerprint that all ranks gave.
pub fn fingerprint(config: &Config, works: &[(&Report, &Work)]) -> Result<[u8; 32], Error> {
    let mut given =
        works.iter().filter_map(|(report, work)| Some((config.host(report.from.machine), work.crew.fingerprint?)));
    let (host, fingerprint) = given.next().unwrap_or_default();
    match given.find(|(_, other)| *other != fingerprint) {
        Some((other, _)) => {
            Err(Error::new(ErrorKind::Usage, format!("the ranks on {host} and on {other} run different jobs")))
        }
        None => Ok(fingerprint),
    }
}

/// The place of every rank's router on its machine, or none if all machines have one router.
pub fn router_places(layout: &Layout, works: &[(&Report, &Work)]) -> Arc<Vec<u16>> {
    let mut lists: BTreeMap<_, _> =
        works.iter().map(|(report, work)| (report.from.machine, work.crew.router_places.iter())).collect();
    let router_places: Vec<_> = layout
        .machine_of
        .iter()
        .map(|machine| lists.get_mut(machine).and_then(Iterator::next).map_or(0, |place| *place))
        .collect();
    Arc::new(if router_places.iter().all(|place| *place == 0) { Vec::new() } else { router_places })
}

/// The members whose launchers write to one log, in order.
pub fn sharers_of_log(works: &[(&Report, &Work)]) -> impl Iterator<Item = u16> {
    works.iter().filter(|(report, _)| report.means.shares_log).map(|(report, _)| report.from.machine)
}

/// What to say if files of finished steps lie only on disks that none of the `present` machines has.
pub fn name_lost_files(works: &[(&Report, &Work)], present: &[&Report]) -> Option<String> {
    let reports = works.iter().map(|(report, _)| *report).chain(present.iter().copied());
    let disks = BTreeSet::from_iter(reports.map(|report| report.means.disk));
    let lacking = works.iter().flat_map(|(_, work)| &work.crew.lacking_files);
    let lost = Vec::from_iter(lacking.filter(|file| !disks.contains(&file.disk)));
    (!lost.is_empty()).then(|| {
        format!(
            "the job has finished, but files that it wrote are missing, such as {}. They lie on the own disk of a host \
             that has been lost or has left, and a finished `write` is not repeated. Fetch them from that disk, or give \
             --accept-loss to do without them",
            name_a_few(&lost, |file| String::from_utf8_lossy(&file.path).into())
        )
    })
}

pub fn outcome(config: &Config, works: &[(&Report, &Work)], restarts: u32, resumed_from_round: u64) -> Box<Outcome> {
    let crews = || works.iter().map(|(_, work)| &work.crew);
    let Totals { max, median, sum, .. } =
        Totals::of_parts(&Vec::from_iter(crews().flat_map(|crew| crew.totals.as_deref())));
    let damaged = works.iter().find(|(_, work)| work.crew.only_copy.is_some_and(|copy| copy.is_damaged));
    Box::new(Outcome {
        result: crews().find_map(|crew| crew.result.as_deref().cloned()),
        intake: crews().find_map(|crew| crew.intake),
        machines: config.machines(),
        first_machine: sharers_of_log(works).next(),
        max,
        median,
        sum,
        damage: damaged.map(|(report, _)| Outcome::damage_in(&config.name_folder(report))),
        restarts,
        resumed_from_round,
        disk_bytes: crews().map(|crew| crew.disk_bytes).sum(),
        agent_peak_rss_bytes: crews().map(|crew| crew.agent_peak_rss_bytes).max().unwrap_or(0),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_that_have_resumed_from_a_save_are_not_shown_behind_it() {
        let (mut directive, report, mut work) = (Directive::default(), Report::default(), Work::default());
        (directive.progress.committed_round, directive.commits.resumed_round) = (23, 143);
        for (seen, shown) in [(0, 143), (150, 150)] {
            work.crew.progress = Some(Progress { round: seen, ..Progress::default() });
            update_progress(&mut directive, &[(&report, &work)]);
            assert_eq!((directive.progress.round, directive.progress.committed_round), (shown, 23));
        }
    }
}
