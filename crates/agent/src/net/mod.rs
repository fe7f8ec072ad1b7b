//! The connections between agents: a mesh of links for the protocol, and one connection for each stream of copies.

mod card;
mod copies;
mod directory;
mod failed_calls;
mod flow;
mod link;
mod mesh;
mod routes;
mod waits;

pub use card::{Doorkeeper, Purpose};
pub use copies::{Copier, CopyNews};
pub use directory::{Directory, is_routable, resolve};
pub use mesh::{Arrival, Mesh};
pub use routes::Routes;
