//! One machine's durable state: its ledger, and the streams of the ranks that it runs or keeps a copy of.
//!
//! Each machine lays out and tidies its own files. What machines share is the content of each rank's streams.
//!
//! | exports | what they are |
//! | --- | --- |
//! | [`JobRunner`], [`Job`], [`Done`] | the work that the protocol asks of a disk, in order |
//! | [`Store`], [`CutWriter`], [`Plot`], [`Shipment`], [`Extent`] | one attempt's streams: cuts and deposits go in, and copies and reads come out |
//! | [`Inventory`], [`Findings`] | what a machine has of a commit, and whether it is whole |
//! | [`Stock`], [`Pass`], [`Request`] | blocks that are copied from a running job, so that the next attempt need not fetch them |
//! | [`Ledger`], [`Record`], [`Commit`], [`Epoch`] | a machine's promises, and the last commit that it knows |
//! | [`Save`], [`Resumed`], [`SaveNote`] | a cut beside that commit, which no record names, and the work that it holds |
//! | [`Set`], [`Exchange`], [`Rebuild`] | parity over a save, and how a lost machine's ranks are made from it |
//! | [`Folder`], [`Disk`], [`RealDisk`] | the files, behind a trait so that a simulation can lose writes |
//! | [`at`], [`is_disk_error`], [`is_full`], [`is_limit`] | errors that name their file |
//!
//! This crate serves `hashferry-agent`, and its interface may change in any release.
#![allow(missing_docs, reason = "only the agent uses this crate, so a member whose name says all has no comment")]

mod annex;
mod bounds;
mod check;
mod cut_writer;
mod data_file;
mod deposits;
mod disk;
mod error;
mod fallback;
mod fetch;
mod file_handle;
mod format;
mod garbage;
mod history;
mod holes;
mod index;
mod inventory;
mod job_runner;
mod late_copy;
mod ledger;
mod lineage;
mod live;
mod losses;
mod mutation;
mod names;
mod origin;
mod parity;
mod plot;
#[cfg(any(test, feature = "simulation"))]
mod random_streams;
mod real_disk;
mod recap;
mod record;
mod remote;
mod save;
mod saved_work;
mod scrub;
mod shares;
mod shipment;
mod shrinkage;
mod stake;
mod stall_detector;
mod stock;
mod tenure;
#[cfg(test)]
mod tests;
mod tidy;
mod tiers;
mod transfer;
mod write_count;
mod write_speed;

pub use annex::{ANNEX, Annex, extend_annex};
pub use bounds::{BLOCK_BYTES, MAX_IO_THREADS, ROOMY_DISK_STATES, SIBLINGS_READ};
pub use cut_writer::CutWriter;
pub use data_file::{Extent, places};
pub use disk::{Disk, DiskFile, FileTimes, Folder, LEDGER, retry_unless};
pub use error::{at, is_disk_error, is_full, is_limit};
pub use format::Chain;
pub use garbage::{is_store_file, sweep};
pub use hashferry_control::is_local;
pub use inventory::{Findings, Inventory, Unread};
pub use job_runner::{Done, Job, JobRunner, Standing};
pub use ledger::Ledger;
pub use lineage::Lineage;
pub use live::{Point, Store, misuse, uneven_safe_points};
pub use parity::{Announcement, Changes, CoverName, CoverSizes, Exchange, Rebuild, Set};
pub use plot::Plot;
pub use real_disk::{NoDisk, RealDisk};
pub use recap::{FoundRecap, Recap};
pub use record::{Commit, Epoch, Record};
pub use remote::RemoteFiles;
pub use save::{Resumed, Save, number_beside};
pub use saved_work::{SaveNote, SavedWork};
pub use shipment::{Kind, Shipment};
pub use stake::{Results, Stake};
pub use stall_detector::StallDetector;
pub use stock::{Pass, Request, Stock};
pub use tenure::{Adoption, Seat};
pub use transfer::fit_buffer;
pub use write_speed::measure_write_speed;

/// What the protocol's simulation needs besides: bugs to plant, and streams to store.
#[cfg(any(test, feature = "simulation"))]
pub mod simulation {
    pub use crate::mutation::{ACTIVE, Mutation};
    pub use crate::random_streams::{Content, Shelves, edit, restore};
}
