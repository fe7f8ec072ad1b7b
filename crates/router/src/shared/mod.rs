//! A machine's shared memory: its layout, its rings, and the bells at which ranks and routers sleep.

mod bell;
mod layout;
mod port;
mod ring;

pub(crate) use bell::Bell;
pub use bell::Reasons;
pub(crate) use layout::{Bells, Layout};
pub use port::Port;
pub(crate) use ring::Ring;
