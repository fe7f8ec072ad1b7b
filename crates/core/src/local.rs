//! A job inside one process, with real rings and routers but no agent and no commits. It suits tests.

use std::fs::File;
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::{panic, thread};

use hashferry_control::memory_file;
use hashferry_router::{Placement, Port, Routers, Setting};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::link::Links;
use crate::shelf::Disk;
use crate::{Budget, Error, Result, World};

/// How the ranks are linked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transport {
    /// As on one machine: by rings in shared memory, or through routers if the ranks are many.
    #[default]
    Rings,
    /// Through routers that hand frames to each other, as those of one machine do.
    Sockets,
    /// Through routers that talk TCP on loopback.
    Tcp,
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

/// The soft limit is often 1,024, and each world takes two. If it cannot be raised, opening one will say so.
fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// The worlds of a job of `size` ranks, in order. Give each its own thread.
pub fn worlds(size: u32, options: Options<'_>) -> Result<Vec<World>> {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let (has_pairs, is_tcp) = (options.transport == Transport::Rings, options.transport == Transport::Tcp);
    let ranks: Vec<u32> = (0..size).collect();
    let may_poll = ranks.len() <= cores;
    let routers = Arc::new(Routers::new(
        &ranks,
        Setting {
            processes: size,
            cores,
            may_poll,
            spare_files: u64::MAX,
            may_pair: has_pairs,
            is_tcp,
            least_room_bytes: u64::MAX,
        },
    )?);
    if size > 1 {
        raise_file_limit();
        let placement = Placement::new((0..ranks.len()).map(|local_rank| (0, routers.place_of(local_rank))));
        let failed = Arc::downgrade(&routers);
        routers
            .start(Arc::new(placement), 0, None, move |_| failed.upgrade().iter().for_each(|routers| routers.stop()))?;
    }
    let payload = memory_file("hashferry-payload", 0)?;
    payload.write_all_at(options.payload, 0)?;
    let join = |rank: u32| {
        let [rings, doorbell, boxes] =
            routers.files(rank as usize).map(|file| file.try_clone_to_owned().map(File::from));
        let port = Port::open([rings?, doorbell?, boxes?], rank as usize)?;
        let budget = Budget::new(options.memory_bytes.unwrap_or(u64::MAX));
        let mut links = Links::new((rank, size), port, may_poll, None, &budget);
        links.routers = Some(routers.clone());
        Ok(World::new(links, &budget, None, payload.try_clone()?))
    };
    (0..size).map(join).collect()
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

/// Lets the shelves that a local world makes from now on keep their bytes in a folder, as they do under a launcher.
pub fn give_disk(world: &mut World, folder: &Path) {
    world.admission.shelf_disk = Some(Disk { folder: folder.into(), ample_bytes: u64::MAX });
}
