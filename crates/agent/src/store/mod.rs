//! One machine's durable state: its ledger, and the streams of the ranks that it runs or keeps a copy of.
//!
//! Each machine lays out and tidies its own files. What machines share is the content of each rank's streams.

mod annex;
mod disk;
mod error;
mod format;
mod garbage;
mod history;
mod index;
mod inventory;
mod job_runner;
mod lanes;
mod ledger;
mod lineage;
mod live;
mod origin;
mod parcel;
mod provisional;
mod real_disk;
mod record;
mod segment;
mod shares;
mod stall_detector;
mod tenure;
#[cfg(test)]
mod tests;
mod tidy;
mod transfer;
mod write_count;

pub use annex::{Annex, extend_annex};
#[cfg(test)]
pub use disk::FileTimes;
pub use disk::{Disk, DiskFile, Folder, LEDGER, retry_unless};
pub use error::{at, folder_error, is_disk_error, is_full};
pub use format::Chain;
pub use garbage::{is_store_file, sweep};
pub use inventory::{Findings, Inventory, Unread};
pub use job_runner::{Done, Job, JobRunner, Standing};
pub use ledger::Ledger;
pub use lineage::Lineage;
pub use live::{CutWriter, Point, Store, misuse, uneven_safe_points};
pub use parcel::Parcel;
pub use provisional::{Provisional, number_beside};
pub use real_disk::{NoDisk, RealDisk};
pub use record::{Commit, Epoch, Record};
pub use segment::Extent;
pub use stall_detector::StallDetector;
pub use tenure::{Adoption, Seat};
