//! One machine's durable state: its ledger, and the streams of the ranks that it runs or keeps a copy of.
//!
//! Each machine lays out and tidies its own files. What machines share is the content of each rank's streams.

mod disk;
mod error;
mod format;
mod index;
mod ledger;
mod lineage;
mod live;
mod origin;
mod parcel;
mod pulse;
mod record;
mod segment;
mod shares;
mod shelf;
#[cfg(test)]
mod tests;
mod tidy;
mod transfer;
mod vault;

pub use disk::{Disk, Folder, NoDisk, RealDisk};
#[cfg(test)]
pub use disk::{DiskFile, FileTimes};
pub use error::{at, is_disk_error};
pub use format::Chain;
pub use ledger::Ledger;
pub use lineage::Lineage;
pub use live::{CutWriter, Point, Store, misuse, uneven_safe_points};
pub use parcel::Parcel;
pub use pulse::PulseWatch;
pub use record::{Commit, Epoch, Record};
pub use segment::Extent;
pub use shelf::Shelf;
pub use vault::{Done, Job, Standing, Vault};
