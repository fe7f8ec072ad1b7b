//! The ranks of one machine in one attempt: their processes, sockets, output and board.

mod crew;
mod door;
mod hub;
mod nursery;
mod output;
mod porter;
mod session;
mod tally;
#[cfg(test)]
mod tests;
mod watch;

pub use crew::{Crew, Wake};
pub use door::Door;
pub use hub::News;
pub use session::Terms;
pub use tally::Tally;
