//! The ranks of one machine in one attempt: their processes, sockets, output and board.

mod buffers;
mod crew;
mod disk_waits;
mod output;
mod rank_io;
mod rank_listener;
mod session;
mod shared;
mod spawner;
mod tally;
#[cfg(test)]
mod tests;
mod watch;

pub use crew::{Crew, Teardown};
pub use disk_waits::DiskWaits;
pub use rank_io::IoThreads;
pub use rank_listener::RankListener;
pub use session::Terms;
pub use shared::News;
pub use tally::Tally;
