//! The connections between agents: a mesh of links for the protocol, and one connection for each stream of copies.

mod connection;
mod copies;
mod damage;
mod directory;
mod endpoint;
mod fabric;
mod failed_calls;
mod flow;
mod handshake;
mod link;
mod listen;
mod mesh;
mod own_addresses;
mod parity;
mod pinger;
mod routes;
mod shipper;
mod stocking;
mod trial;
mod waits;

pub use connection::Connection;
pub use copies::{Copier, CopyNews};
pub use directory::{Directory, resolve, resolve_all};
pub use endpoint::Endpoint;
pub use fabric::{Fabric, choose_interfaces, describe_network};
pub use failed_calls::FailedCalls;
pub use handshake::{ANY_MACHINE, Greeting, Handshake, Purpose};
pub use listen::{listen, listen_at};
pub use mesh::{Arrival, Mesh};
pub use own_addresses::{is_own, own_ips};
pub use parity::ParityLinks;
pub use pinger::{Pinger, RoundTrip};
pub use routes::Routes;
pub use shipper::Shipper;
pub use stocking::Stocking;
