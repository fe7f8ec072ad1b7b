//! One account for everything that grows, and the arrays that are charged to it.

mod budget;
mod buffer;
mod code;
mod element;
mod idle;
mod pages;
mod peak;
mod predict;
mod process;
mod seal;
mod shelved;
mod spare;

pub use budget::{Budget, Reservation};
pub use buffer::{Buffer, Plain};
pub use element::{Element, field, join_fields};
pub use idle::KeptPages;
pub use predict::{Prediction, ShelfNeed, Sizes, Traffic};
pub use predict::{address_bytes, process_bytes};
pub use process::library_bytes;
pub use seal::Seal;
pub use shelved::Charges;
pub use shelved::{Borrower, Claim};
