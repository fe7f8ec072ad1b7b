//! The handle of a world, which refuses what Rust's borrows would have ruled out.

use std::ffi::{c_char, c_void};
use std::sync::{Mutex, MutexGuard};

use hashferry::{Budget, Error, Reservation, Result, World};

use crate::foreign::{array, one, out, text};
use crate::replay::Pending;
use crate::status::{Failure, HF_OK, catch, guard, hf_status, require};

/// This process's place in a job. It may move between threads; a call that overlaps another is refused.
pub struct hf_world {
    rank: u32,
    size: u32,
    is_resumed: bool,
    pub(crate) inherited_size: u32,
    /// The account is outside the lock, since callbacks grow the solver's arrays.
    pub(crate) budget: Budget,
    pub(crate) reserved: Mutex<Reservation>,
    state: Mutex<State>,
}

pub(crate) struct State {
    pub world: World,
    /// A replay that has begun.
    pub replay: Option<Pending>,
    /// Stays set if an exchange is left halfway.
    pub is_out_of_step: bool,
    /// What left it.
    pub failure: Option<Failure>,
    /// What `hf_name_type` has said of the next call.
    type_name: Option<String>,
}

impl hf_world {
    pub(crate) fn new(world: World) -> Result<*mut Self> {
        Ok(Box::into_raw(Box::new(Self {
            rank: world.rank(),
            size: world.size(),
            is_resumed: world.is_resumed(),
            inherited_size: world.inherited_size().unwrap_or(0),
            budget: world.budget().clone(),
            reserved: Mutex::new(world.budget().reserve(0)?),
            state: Mutex::new(State { world, replay: None, is_out_of_step: false, failure: None, type_name: None }),
        })))
    }

    #[inline]
    unsafe fn lock<'a>(world: *const Self) -> Result<MutexGuard<'a, State>> {
        let in_use =
            |_| Error::Usage("the world is in use, by another thread or by the call that runs this callback".into());
        one(world, "world")?.state.try_lock().map_err(in_use)
    }

    /// Frees the handle, unless it is in use.
    pub(crate) unsafe fn take(world: *mut Self) -> Result<State> {
        drop(Self::lock(world)?);
        Ok(Box::from_raw(world).state.into_inner().expect("no unwinding passes the lock"))
    }
}

impl State {
    /// The world, for a call that may not come between the two halves of a replay.
    #[inline]
    pub fn idle(&mut self) -> Result<&mut World> {
        require!(self.replay.is_none(), "a replay has begun, and must be finished first");
        Ok(&mut self.world)
    }

    /// Runs the part of a call that other ranks depend on. If it fails, so does every later call.
    #[inline]
    pub fn exchange<T>(&mut self, body: impl FnOnce(&mut World) -> Result<T>) -> Result<T> {
        self.idle()?;
        self.is_out_of_step = true;
        if let Some(name) = self.type_name.take() {
            self.world.expect_alike(name.as_bytes());
        }
        let result = body(&mut self.world)?;
        self.is_out_of_step = false;
        Ok(result)
    }

    /// Like [`exchange`](Self::exchange), for a call whose arguments only the library can check.
    pub fn exchange_unless_refused(&mut self, body: impl FnOnce(&mut World) -> Result<()>) -> Result<()> {
        self.exchange(|world| world.set_refusal_apart(body))?.map_err(Error::Usage)
    }
}

/// The whole of a call on a world.
#[inline]
pub(crate) unsafe fn enter(world: *const hf_world, body: impl FnOnce(&mut State) -> Result<()>) -> hf_status {
    let mut state = match hf_world::lock(world) {
        Ok(state) => state,
        Err(error) => return Failure::from(error).report(),
    };
    if let Some(failure) = &state.failure {
        return failure.clone().report();
    }
    let Err(failure) = catch(|| body(&mut state)) else { return HF_OK };
    state.type_name = None;
    if state.is_out_of_step || (state.replay.is_none() && !state.world.can_go_on()) {
        state.failure = Some(failure.clone());
    }
    failure.report()
}

/// Names the type of what the next collective call sends as mere bytes, such as records. Ranks that differ in that name,
/// or in whether they give one, get an error.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_name_type(world: *mut hf_world, name: *const c_char) -> hf_status {
    enter(world, |state| text(name, "name").map(|name| state.type_name = Some(name.to_owned())))
}

/// Makes the next commit hold the state, and no journal. Call it before sending bytes that may differ when the round
/// is run again, such as the padding of a struct. It matters only under `--commit-every`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_skip_journal(world: *mut hf_world) -> hf_status {
    enter(world, |state| state.idle().map(World::skip_journal))
}

/// This process's number, from 0. `UINT32_MAX` if `world` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_rank(world: *const hf_world) -> u32 {
    world.as_ref().map_or(u32::MAX, |world| world.rank)
}

/// The number of processes, P. 0 if `world` is NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_size(world: *const hf_world) -> u32 {
    world.as_ref().map_or(0, |world| world.size)
}

/// Whether this attempt carries on from a commit.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_is_resumed(world: *const hf_world) -> bool {
    world.as_ref().is_some_and(|world| world.is_resumed)
}

/// Tells the progress display how many keys this rank holds, and how far the job has come.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_show_progress(
    world: *mut hf_world,
    keys: u64,
    work_done: u64,
    work_total: u64,
) -> hf_status {
    enter(world, |state| {
        state.world.show_progress(keys, work_done, work_total);
        Ok(())
    })
}

/// Hands over the job's result, which is printed once, when the job has finished. Call it on rank 0, after an
/// `hf_checkpoint` or `hf_commit` that covers it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_publish(world: *mut hf_world, result: *const c_void, bytes: usize) -> hf_status {
    enter(world, |state| {
        require!(state.world.rank() == 0, "only rank 0 publishes the result");
        let result = array(result.cast(), bytes, "result")?;
        state.exchange(|world| world.publish(result))
    })
}

/// What a rank has sent and what it holds.
#[repr(C)]
pub struct hf_stats {
    /// The process's peak resident size.
    pub peak_rss_bytes: u64,
    /// Retained routing metadata.
    pub routing_bytes: u64,
    /// Retained slot lists that never leave the process.
    pub local_bytes: u64,
    /// Retained entries that this rank sends, receives or relays, at their value's size and at least 8 bytes.
    pub traffic_bytes: u64,
    /// Frames sent in this attempt.
    pub messages: u64,
    /// Rings to other ranks and to its router.
    pub links: u64,
    /// Rounds since the job began or was last resized.
    pub rounds: u64,
}

/// Measures this rank. It reads every retained layer.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_measure(world: *const hf_world, stats: *mut hf_stats) -> hf_status {
    enter(world, |state| {
        let stats = out(stats, "stats")?;
        let hashferry::Stats {
            peak_rss_bytes, routing_bytes, local_bytes, traffic_bytes, messages, links, rounds, ..
        } = state.world.stats()?;
        stats.write(hf_stats { peak_rss_bytes, routing_bytes, local_bytes, traffic_bytes, messages, links, rounds });
        Ok(())
    })
}

/// The whole of a call that needs only the parts of a world that are outside its lock.
pub(crate) unsafe fn peek(world: *const hf_world, body: impl FnOnce(&hf_world) -> Result<()>) -> hf_status {
    guard(|| body(one(world, "world")?))
}
