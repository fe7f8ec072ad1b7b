//! The two ends of a job that answers requests. [`hashferry_protocol::Desk`] has the rules, and this has the sockets.
//!
//! | module | end | its job |
//! | --- | --- | --- |
//! | `client` | client | reads requests no faster than they are answered, and passes on each reply once |
//! | `caller` | client | keeps a connection to whichever host runs rank 0 |
//! | `rota` | client | the order in which that calls the hosts |
//! | `trouble` | client | why it gets no reply, and when it gives up |
//! | `ask` | client | joins those, for a client that is no launcher |
//! | `inquiry` | client | asks for the status, and no more |
//! | `reception` | agent | serves all connections of clients, in the agent's own loop |
//! | `tunnel` | agent | carries the bytes of a client that cannot reach that host |

mod ask;
mod caller;
mod client;
mod inquiry;
mod reception;
mod rota;
mod trouble;
mod tunnel;

pub use ask::{Service, ask};
pub use caller::{Caller, Heard};
pub use client::{Client, Route};
pub use inquiry::{Inquirer, ask_host};
pub use reception::{FIRST_CLIENT_TOKEN, Reception, account_bytes, desk_bytes};
