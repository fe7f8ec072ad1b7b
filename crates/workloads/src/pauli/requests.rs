//! The requests of a job that serves, and the answers to them.

use hashferry::{Error, Result, World};
use serde::{Deserialize, Serialize};

use crate::answer::Outcome;

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub point: Vec<f64>,
    /// How the circuit has grown. Empty if it is the payload's.
    pub growth: Vec<u8>,
}

impl Request {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain numbers serialise")
    }
}

/// Gives every rank the requests that are waiting, and the id of the first.
pub fn next_requests(world: &mut World) -> Result<Option<(u64, Vec<Request>)>> {
    let requests = if world.rank() == 0 { world.next_requests()? } else { None };
    let Some((id, requests)) = world.broadcast_value(&requests)? else { return Ok(None) };
    let decode = |bytes: Vec<u8>| {
        postcard::from_bytes(&bytes).map_err(|error| Error::Input(format!("a request does not decode: {error}")))
    };
    Ok(Some((id, requests.into_iter().map(decode).collect::<Result<_>>()?)))
}

/// Call it only after a commit that covers the outcome.
pub fn answer(world: &mut World, id: u64, outcome: &Outcome) -> Result<()> {
    if world.rank() > 0 {
        return Ok(());
    }
    world.answer(id, &postcard::to_stdvec(outcome).expect("plain numbers serialise"))
}
