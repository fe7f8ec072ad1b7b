//! How agents agree on attempts and commits. There are no sockets, files, threads or clocks here: a [`Node`] is
//! told what happened, and answers with [`Action`]s.
//!
//! The protocol exchanges states, not steps. One leader floods its whole *directive*, and every machine sends its
//! whole *report* back up the tree that the flood traced. Both go out at every change and at every heartbeat, so
//! a message that is lost, repeated or overtaken needs no handling.
//!
//! | exports | what they are |
//! | --- | --- |
//! | [`Node`], [`Config`], [`Means`] | one agent's part, and what it starts from |
//! | [`Gossip`], [`CrewView`], [`Strain`] | what it hears from other agents, and sees of its own ranks |
//! | [`Action`], [`CrewOrder`] | what it wants done |
//! | [`Layout`], [`homes`], [`neighbours`] | where ranks and their copies go, and which agents are linked |
//! | [`HostList`], [`Application`], [`Decision`] | the job's hosts, and how another joins them |
//! | [`Entry`], [`ListCopy`], [`Offer`] | the list of a job's files, on which hosts must agree |
//! | [`Backlog`], [`Desk`], [`Ask`], [`ToClient`] | a client, the agent that runs rank 0, and what they say |
//! | [`Event`], [`Outcome`], [`Error`], [`Status`] | what the user is told |
//!
//! This crate serves `hashferry-agent`, and its interface may change in any release. Its tests run the real protocol and
//! the real store in a seeded simulation, which must catch the bugs that `mutation.rs` plants.
#![allow(missing_docs, reason = "only the agent uses this crate, so a member whose name says all has no comment")]

mod abridging;
mod action;
mod agreement;
mod alike;
mod blame;
#[cfg(test)]
mod blame_tests;
mod bounds;
mod catch_up;
mod census;
mod common;
mod config;
mod copies;
mod credit;
mod cut_kind;
mod entry;
mod health;
mod holdups;
mod host_list;
mod layout;
mod leader;
mod member;
mod membership;
mod mending;
mod message;
mod mutation;
mod news;
mod node;
mod overview;
mod pace;
#[cfg(test)]
mod pace_tests;
mod parity;
mod patience;
mod placement;
#[cfg(test)]
mod placement_tests;
mod price;
mod rank_list;
mod recovery;
mod report;
mod roll_call;
mod runs;
mod serving;
mod shares;
#[cfg(test)]
mod simulation;
mod slowness;
mod standstills;
mod steps;
mod storage;
mod strain;
mod strangers;
mod strides;
#[cfg(test)]
mod tests;
mod totals;
mod waiver;

pub use abridging::{LastPhase, Phases};
pub use action::{Action, CrewOrder};
pub use agreement::{ListCopy, ListTail, Offer};
pub use blame::{FOLDER_FAILED, JOINING_ADVICE};
pub use bounds::{
    MAX_CLIENTS, PROBATION_TIMEOUTS, REQUESTS_AT_ONCE, REQUESTS_PER_CLIENT, STANDING_BYTES, STRAIN_SPAN, SYMPTOM_GRACE,
    stop_patience,
};
pub use catch_up::{Brought, PassEnd, Wants};
pub use common::{Common, Pool};
pub use config::{Arrangement, Config, Pace, Rebuild};
use config::{NO_MAJORITY, name_a_few};
pub use entry::{CodeKind, Digest, Entry, Name};
pub use host_list::{Application, Changes, Decision, HostList, LastUse, Role};
pub use layout::{Layout, neighbours};
pub use mending::{Mending, OnlyCopy};
pub use message::{
    CrewStage, CrewState, CrewView, Ending, Farewell, Gossip, HeldBack, Ident, Setback, Stuck, Surveyed, Unserved,
    Verdict,
};
pub use node::Node;
pub use overview::{Activity, Answers, Busyness, Fill, HostView, Outlook, Overview, Vitals};
pub use placement::{Means, homes};
pub use price::Price;
pub use rank_list::{OfRank, RankList};
pub use report::{
    Absence, AwayHost, Culprit, Error, ErrorKind, Event, Fault, Intake, Outcome, Progress, State, Status,
};
pub use roll_call::RollCall;
pub use serving::{
    Account, Allowance, Approval, Ask, Backlog, Bytes, Desk, DeskView, Link, Opening, Pin, Refusals, Roles, Roster,
    Run, SeatCount, Session, Shown, ToClient, Turn, Turns, Whereabouts, Wish,
};
pub use shares::Shares;
pub use storage::{Sight, Witness};
pub use strain::Strain;
pub use totals::Totals;
