//! A node's part in showing the job to those who watch it.

use std::sync::Arc;
use std::time::Duration;

use super::Node;
use crate::Layout;
use crate::bounds::WATCH_TIME;
use crate::message::Report;
use crate::overview::{Activity, HostView, Vitals};

impl Node {
    /// Somebody has asked about the job. If this is the leader, all machines send it their vitals for a while.
    pub fn note_watcher(&mut self, now: Duration) {
        self.watched_until = now + WATCH_TIME;
    }

    /// `None` unless the directive says that the job is watched.
    pub fn show_vitals(&mut self, vitals: Option<Vitals>) {
        self.member.report.vitals = vitals.map(Box::new);
    }

    /// That of the attempt, while this machine's ranks run in it.
    pub fn running_layout(&self) -> Option<&Arc<Layout>> {
        self.member.shared_layout().filter(|_| self.directive.is_running())
    }

    /// Those that it has lately heard, as the leader.
    fn fresh_reports(&self, now: Duration) -> impl Iterator<Item = &Report> {
        self.leader.iter().flat_map(move |leader| leader.membership.fresh(now, self.config.lull()))
    }

    pub fn activity(&self, now: Duration) -> Activity {
        let is_idle = self.fresh_reports(now).flat_map(|report| &report.work).any(|work| work.crew.is_idle);
        Activity::of(&self.directive.phase, is_idle)
    }

    /// All hosts, and whether it has the vitals of each that it hears as the leader.
    pub fn host_views(&self, now: Duration) -> (Vec<HostView>, bool) {
        let loads = self.member.layout().map(Layout::loads).unwrap_or_default();
        let view = |machine| {
            let ranks = loads.get(&machine).copied().unwrap_or(0);
            HostView { name: self.config.host(machine).into(), ranks, vitals: None }
        };
        let (mut hosts, mut has_all) = (Vec::from_iter((0..self.config.machines()).map(view)), self.leader.is_some());
        for report in self.fresh_reports(now) {
            has_all &= report.vitals.is_some();
            if let Some(host) = hosts.get_mut(usize::from(report.from.machine)) {
                host.vitals = report.vitals.as_deref().cloned();
            }
        }
        (hosts, has_all)
    }
}
