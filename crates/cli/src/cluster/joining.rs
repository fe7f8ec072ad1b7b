//! What a host with `--join` asks for, and the list of hosts that the job then gives it.

use std::time::Duration;

use hashferry_agent::{Application, HostList, Role};

use super::{Cluster, own_name};
use crate::error::{Result, usage};

impl Cluster<'_> {
    /// The hosts that a joiner is given need only lead to the job.
    pub(super) fn check_contacts(&self) -> Result<()> {
        if self.names.is_empty() || self.node.is_some() {
            return Err(usage("--join needs --hosts or --hostfile, with a host of the running job"));
        }
        self.check_machine()
    }

    /// `None` without `--join`.
    pub fn application(&self) -> Option<Application> {
        let given = &self.options.cluster;
        // On loopback, every address is this host's own.
        let by_address = || self.machine_by_address(Duration::ZERO).ok().filter(|_| self.names.len() > 1);
        let listed = || self.machine_by_name().or_else(by_address).map(|machine| self.names[machine].clone());
        let name =
            given.join.as_ref()?.as_deref().map(str::to_ascii_lowercase).or_else(listed).unwrap_or_else(own_name);
        let role = match (given.join_as.as_deref(), &given.in_place_of) {
            (_, Some(host)) => Role::InPlaceOf(host.to_ascii_lowercase()),
            (Some("spare"), None) => Role::Spare,
            (Some(_), None) => Role::Worker,
            (None, None) => Role::Any,
        };
        Some(Application { name, role })
    }

    /// From now on, the job is sized for the list as it will be once this host counts.
    pub fn take_list(&mut self, list: &HostList, place: u16) {
        let list = list.counting((place + 1).saturating_sub(list.names.len() as u16));
        (self.names, self.arrangement) = (list.names.to_vec(), list.arrangement);
    }
}
