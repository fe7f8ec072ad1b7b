//! One account for everything that grows, and the arrays that are charged to it.

mod budget;
mod buffer;
mod code;
mod declare;
mod pages;
mod predict;
mod process;

pub use budget::{Budget, Reservation};
pub use buffer::{Buffer, Plain};
pub(crate) use declare::Admission;
pub use predict::{Prediction, Sizes, Traffic};
