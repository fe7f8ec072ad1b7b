//! A machine's shared memory: its layout, its rings, the ranks' boxes, and the bells at which ranks and routers sleep.

mod bell;
mod boxes;
mod layout;
mod loan;
mod port;
mod ring;
mod tally;

pub use bell::Reasons;
pub(crate) use bell::{Bell, Peal};
pub use boxes::{BoxPages, Boxes, SharedBox, may_have_boxes};
pub(crate) use layout::{Bells, Layout};
pub(crate) use loan::{Lender, LentBytes, Owner, Receipt, Stretch};
pub use port::Port;
pub(crate) use ring::Ring;
pub use tally::Tally;
