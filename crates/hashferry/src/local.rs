//! A job inside one process, with real links but no agent and no commits. It suits tests.

use std::net::{IpAddr, Ipv4Addr};
use std::os::unix::fs::FileExt;
use std::{panic, thread};

use hashferry_control::{Addresses, Secret, memory_file};

use crate::commit::{Commits, Journal};
use crate::link::{Doorway, Links};
use crate::{Budget, Error, Result, World};

/// How the ranks are linked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transport {
    /// Unix sockets.
    #[default]
    Sockets,
    /// TCP on loopback.
    Tcp,
    /// Rings in shared memory, polled as if each rank had a core.
    Rings,
}

/// The settings of a local job.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options<'a> {
    /// How the ranks are linked.
    pub transport: Transport,
    /// Each rank's budget, without the process's own size.
    pub memory_bytes: Option<u64>,
    /// What [`World::payload`] holds.
    pub payload: &'a [u8],
}

/// The worlds of a job of `size` ranks, in order. Give each its own thread.
pub fn worlds(size: u32, options: Options<'_>) -> Result<Vec<World>> {
    crate::join::raise_file_limit();
    let (key, host) = (Secret::random(), IpAddr::V4(Ipv4Addr::LOCALHOST));
    let (is_tcp, has_rings) = (options.transport == Transport::Tcp, options.transport == Transport::Rings);
    let listen = |rank: u32| Doorway::listen(rank, size, key.clone(), is_tcp.then_some(host), is_tcp, has_rings);
    let (doorways, ports): (Vec<_>, _) = (0..size).map(listen).collect::<Result<_, _>>()?;
    let addresses = Addresses { machines: vec![host], machine_of: vec![0; size as usize], ports };
    let payload = memory_file("hashferry-payload", 0)?;
    payload.write_all_at(options.payload, 0)?;
    let join = |mut doorway: Doorway| {
        doorway.set_addresses(addresses.clone());
        let budget = Budget::new(options.memory_bytes.unwrap_or(u64::MAX));
        Ok(World::new(
            Links::new(doorway, None, Journal::new(&budget)),
            budget,
            Commits::new(None),
            payload.try_clone()?,
        ))
    };
    doorways.into_iter().map(join).collect()
}

/// Runs `solver` on `size` ranks, each in a thread, and returns what each returned.
pub fn run<T: Send>(size: u32, solver: impl Fn(&mut World) -> Result<T> + Sync) -> Result<Vec<T>> {
    run_with(size, Options::default(), solver)
}

/// Like [`run`], with settings. Of several errors it returns one that is a cause, not an echo.
pub fn run_with<T: Send>(
    size: u32,
    options: Options<'_>,
    solver: impl Fn(&mut World) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let (worlds, solver) = (worlds(size, options)?, &solver);
    let mut results: Vec<Result<T>> = thread::scope(|scope| {
        let rank = |mut world: World| {
            scope.spawn(move || solver(&mut world).and_then(|result| world.barrier().map(|()| result)))
        };
        let threads: Vec<_> = worlds.into_iter().map(rank).collect();
        threads.into_iter().map(|thread| thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause))).collect()
    });
    if let Some(cause) = results.iter().position(|result| !matches!(result, Ok(_) | Err(Error::PartnerLost { .. }))) {
        results.swap(0, cause);
    }
    results.into_iter().collect()
}
