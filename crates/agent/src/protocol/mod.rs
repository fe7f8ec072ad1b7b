//! How agents agree on attempts and commits. There are no sockets, files, threads or clocks here: a [`Node`] is
//! told what happened, and answers with [`Action`]s.
//!
//! The protocol exchanges states, not steps. One leader floods its whole [`Directive`], and every machine sends its
//! whole [`Report`] back up the tree that the flood traced. Both go out at every change and at every heartbeat, so
//! a message that is lost, repeated or overtaken needs no handling.

mod blame;
#[cfg(test)]
mod blame_tests;
mod census;
mod copies;
mod credit;
mod health;
mod layout;
mod leader;
mod member;
mod membership;
mod message;
mod news;
mod node;
mod pace;
#[cfg(test)]
mod pace_tests;
mod patience;
mod placement;
#[cfg(test)]
mod placement_tests;
mod price;
mod recovery;
mod steps;
mod strangers;
mod strides;
#[cfg(test)]
mod tests;
mod waiver;

use std::sync::Arc;
use std::time::Duration;

pub use blame::JOINING_ADVICE;
use hashferry_control::Order;
pub use layout::{Layout, neighbours};
#[cfg(test)]
pub use message::Directive;
use message::Report;
pub use message::{CrewStage, CrewView, Ending, Farewell, Gossip, HeldBack, Ident, Setback, Stuck, Verdict};
pub use node::Node;
pub use placement::{Means, homes};

use crate::store::{Epoch, Job};
use crate::{Arrangement, Culprit, Event, Fault, Pace, bounds};

const NO_MAJORITY: &str = "the others are no majority that is sure to know the last commit";

/// What the protocol needs to know of a launch.
#[derive(Clone, Debug)]
pub struct Config {
    pub machine: u16,
    pub hosts: Vec<String>,
    /// The state folder, as messages call it.
    pub folder: String,
    pub processes: u32,
    pub timeout: Duration,
    pub max_restarts: u32,
    pub pace: Pace,
    pub shared_storage: bool,
    pub accept_loss: bool,
    /// The user vouches that no folder has gone back.
    pub take_over: bool,
    pub resize: bool,
    pub arrangement: Arrangement,
    /// This machine's.
    pub means: Means,
    /// Each rank's machine, if another launcher has placed them.
    pub placed: Option<Vec<u16>>,
    /// So many ranks, from 0 on, may need what only their own machine has. They leave it only if it is away.
    pub anchored_ranks: u32,
    /// The machine that alone can pass requests on to rank 0.
    pub reader: Option<u16>,
}

impl Config {
    pub fn machines(&self) -> u16 {
        self.hosts.len() as u16
    }

    pub fn beat(&self) -> Duration {
        bounds::beat(self.timeout)
    }

    /// A silence that makes a machine a suspect.
    fn lull(&self) -> Duration {
        3 * self.beat()
    }

    /// One that is worth mentioning, if one of `patience` may end the attempt.
    fn notable_silence(&self, patience: Duration) -> Duration {
        (self.timeout / 3).min(patience / 2).min(bounds::NOTABLE_SILENCE).max(self.lull())
    }

    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.hosts.len()
    }

    /// Why the job could never go on without a machine.
    fn why_needed(&self, machine: u16) -> Option<&'static str> {
        let reasons = [
            (self.placed.is_some(), "another launcher has placed the ranks"),
            (self.pace == Pace::Never, "nothing is committed"),
            (Some(machine) == self.reader, "it reads the points"),
            (self.machines() <= 2, NO_MAJORITY),
        ];
        reasons.into_iter().find_map(|(holds, why)| holds.then_some(why))
    }

    pub fn host(&self, machine: u16) -> &str {
        &self.hosts[usize::from(machine)]
    }

    /// A few of these machines by name.
    fn name_hosts(&self, machines: &[u16]) -> String {
        name_a_few(machines, |machine| self.host(machine).into())
    }

    /// Where a machine keeps its state.
    fn name_folder(&self, report: &Report) -> String {
        format!("{} on {}", report.folder(), self.host(report.from.machine))
    }

    pub fn culprit(&self, rank: u32, machine: u16, round: u64, fault: Fault, detail: impl Into<String>) -> Culprit {
        Culprit { rank, machine, host: self.host(machine).into(), round, fault, detail: detail.into() }
    }
}

fn name_a_few<T: Copy>(things: &[T], name: impl Fn(T) -> String) -> String {
    let names: Vec<_> = things.iter().copied().take(8).map(name).collect();
    match things.len() - names.len() {
        0 => names.join(", "),
        more => format!("{} and {more} more", names.join(", ")),
    }
}

/// What a [`Node`] wants done.
pub enum Action {
    /// To a linked machine. It may be lost.
    Send(u16, Gossip),
    /// Answer with [`Node::disk_done`].
    Disk(Epoch, Job),
    /// Copy these ranks from a machine's inventory into the open store. Answer with [`Node::fetched`].
    Fetch { epoch: Epoch, from: u16, ranks: Vec<u32> },
    /// Show the effect in [`Node::crew`].
    Crew(CrewOrder),
    /// For the user.
    Tell(Event),
    /// The answer to [`Node::ask_to_leave`].
    Farewell(Farewell),
    /// The launch is over, and with it any attempt.
    End(Ending),
}

/// What to do with this machine's ranks.
pub enum CrewOrder {
    Spawn(Epoch, Arc<Layout>),
    /// No member will fetch any more, so the files that were surveyed need not stay open.
    EndFetches,
    /// The store is ready.
    Welcome {
        has_committed: bool,
    },
    /// Every rank is ready, and has its router at this place on its machine.
    Start(Arc<Vec<u16>>),
    /// Hold the board, for this numbered turn.
    Hold(u64),
    Release(Order),
    /// The cuts up to this safe point are committed, and can be read.
    Committed(u64),
    /// Whether the ranks are free not to wait for late commits.
    Waive(bool),
    /// Whether a commit would cost over a tenth of the run.
    ShowDear(bool),
    /// The attempt has waited for requests for so long.
    Idled(Duration),
    /// Every rank of the job is done.
    Finish,
    /// End the ranks and all copying, for this reason.
    Dismiss(String),
}
