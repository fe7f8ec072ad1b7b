//! What the protocol asks of its agent.

use std::sync::Arc;
use std::time::Duration;

use hashferry_control::Order;
use hashferry_store::{Epoch, Exchange, Job, Rebuild, Recap};

use crate::{Config, Ending, Event, Farewell, Gossip, HostList, Layout, Surveyed, Wants};

/// What a [`Node`](crate::Node) wants done.
pub enum Action {
    /// To a linked machine. It may be lost.
    Send(u16, Gossip),
    /// Answer with [`Node::disk_done`](crate::Node::disk_done).
    Disk(Epoch, Job),
    /// Copy these ranks from a machine's inventory into the open store. Answer with [`Node::fetched`](crate::Node::fetched).
    Fetch { epoch: Epoch, from: u16, ranks: Vec<u32> },
    /// Make these ranks again, in the open store. Answer with [`Node::rebuilt`](crate::Node::rebuilt).
    Rebuild(Epoch, Rebuild),
    /// Make parity with these machines, which are by place. Answer with [`Node::exchanged`](crate::Node::exchanged).
    Exchange { epoch: Epoch, number: u64, machines: Vec<u16>, exchange: Arc<Exchange> },
    /// That order is over, so its connections may go.
    EndExchange(u64),
    /// Survey the folder for an attempt of other machines, and let them fetch from it. This writes nothing, and is done even
    /// after the disk has failed. Answer with [`Node::lent`](crate::Node::lent).
    Lend(Epoch, Surveyed),
    /// They will fetch no more.
    EndLoan,
    /// [Check](hashferry_store::Store::check) the open store, beside all other work. Answer with [`Node::checked`](crate::Node::checked).
    Check(Epoch),
    /// Bring the stock up to date with these ranks of a running attempt. Answer with [`Node::passed`](crate::Node::passed).
    BeginPass { number: u64, epoch: Epoch, wants: Wants },
    /// Break that off, and keep what has come.
    EndPass,
    /// Free the stock's room.
    DropStock,
    /// These machines have joined since the last attempt, perhaps at other addresses.
    LookUp(Vec<u16>),
    /// Call these hosts from now on, and hang up on those that have lost their places.
    Hosts(Arc<HostList>),
    /// Go by this from now on. Its number of machines never changes within an attempt.
    Configure(Arc<Config>),
    /// Store the list, before any later [`Action::Disk`]. If it is as it was given, remove any that is stored.
    StoreHosts(Arc<HostList>),
    /// This agent is over. Start another, in this place of that list.
    Renumber(Arc<HostList>, u16),
    /// Show the effect in [`Node::crew`](crate::Node::crew).
    Crew(CrewOrder),
    /// For the user.
    Tell(Event),
    /// The answer to [`Node::ask_to_leave`](crate::Node::ask_to_leave).
    Farewell(Farewell),
    /// The launch is over, and with it any attempt.
    End(Ending),
}

/// What to do with this machine's ranks.
pub enum CrewOrder {
    Spawn(Epoch, Arc<Layout>),
    /// No member will fetch any more, so the files that were surveyed need not stay open.
    EndFetches,
    /// Rank 0 is to get these requests before any other.
    Recap(Recap),
    /// The store is ready.
    Welcome {
        has_committed: bool,
        /// The ranks to send to the buddy first, which has not fetched them.
        late_copies: Vec<u32>,
        /// The request or the optional work for which the last attempt had too little memory.
        refused: Option<u64>,
        /// The counter of the attempt that made the state which the ranks go on from.
        origin: u64,
        /// The need on which an earlier attempt was admitted, perhaps with rank 0 on another machine.
        admitted_bytes: Option<u64>,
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
