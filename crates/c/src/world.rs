//! The handle of a world, which refuses what Rust's borrows would have ruled out.

use std::ffi::{c_char, c_void};
use std::fmt::Display;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, Once};

use hashferry::{Budget, Error, Reservation, Result, World};

use crate::foreign::{array, one, out, text};
use crate::replay::Pending;
use crate::status::{Failure, HF_OK, catch, guard, hf_status, require};
use crate::types::Types;

/// The forks that lie between this process and the first that joined a job. Asking for its id would take a system call.
static FORKS: AtomicU32 = AtomicU32::new(0);

fn count_forks() -> u32 {
    static COUNTING: Once = Once::new();
    extern "C" fn in_child() {
        FORKS.fetch_add(1, Relaxed);
    }
    // SAFETY: the handler only adds to an atomic.
    COUNTING.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(in_child)) });
    FORKS.load(Relaxed)
}

/// This process's place in a job. It may move between threads; a call that overlaps another is refused.
pub struct hf_world {
    rank: u32,
    size: u32,
    is_resumed: bool,
    /// [`FORKS`] in the process that joined. A child shares its links, and must leave them alone.
    forks: u32,
    pub(crate) inherited_size: u32,
    /// The account is outside the lock, since callbacks grow the solver's arrays.
    pub(crate) budget: Budget,
    pub(crate) reserved: Mutex<Reservation>,
    state: Mutex<State>,
}

pub(crate) struct State {
    pub world: Current,
    /// The steps that are under way.
    depth: usize,
    /// A replay that has begun.
    pub replay: Option<Pending>,
    /// Stays set if an exchange is left halfway.
    is_out_of_step: bool,
    /// What left it.
    pub failure: Option<Failure>,
    /// What `hf_name_type` has said of the next call.
    type_name: Option<String>,
    pub types: Types,
}

/// The world as the innermost step has borrowed it. Outside all steps, it is the box that the handle owns.
pub(crate) struct Current(NonNull<World>);

impl Deref for Current {
    type Target = World;

    fn deref(&self) -> &World {
        // SAFETY: whoever lent the world waits for its step to return, and then takes the pointer back under the lock.
        unsafe { self.0.as_ref() }
    }
}

impl DerefMut for Current {
    fn deref_mut(&mut self) -> &mut World {
        // SAFETY: as above.
        unsafe { self.0.as_mut() }
    }
}

impl hf_world {
    pub(crate) fn new(world: World) -> Result<*mut Self> {
        Ok(Box::into_raw(Box::new(Self {
            rank: world.rank(),
            size: world.size(),
            is_resumed: world.is_resumed(),
            forks: count_forks(),
            inherited_size: world.inherited_size().unwrap_or(0),
            budget: world.budget().clone(),
            reserved: Mutex::new(world.budget().reserve(0)?),
            state: Mutex::new(State {
                world: Current(Box::leak(Box::new(world)).into()),
                depth: 0,
                replay: None,
                is_out_of_step: false,
                failure: None,
                type_name: None,
                types: Types::default(),
            }),
        })))
    }

    #[inline]
    pub(crate) unsafe fn lock<'a>(world: *const Self) -> Result<Call<'a>> {
        let in_use =
            |_| Error::Usage("the world is in use, by another thread or by the call that runs this callback".into());
        let Self { state: lock, forks, .. } = one(world, "world")?;
        require!(*forks == FORKS.load(Relaxed), "a forked child cannot act for its rank");
        Ok(Call { lock, guard: Some(lock.try_lock().map_err(in_use)?) })
    }

    /// Frees the handle, unless it is in use. Returns the world, and why it cannot go on if that is so.
    pub(crate) unsafe fn take(world: *mut Self) -> Result<(World, Option<Error>)> {
        require!(!Self::lock(world)?.is_within_step(), "a job cannot finish within a step");
        let mut state = Box::from_raw(world).state.into_inner().expect("no unwinding passes the lock");
        let error = state.check_can_go_on().err();
        Ok((*Box::from_raw(state.world.0.as_ptr()), error))
    }
}

impl State {
    pub fn is_within_step(&self) -> bool {
        self.depth > 0
    }

    fn check_can_go_on(&mut self) -> Result<()> {
        self.failure.clone().map_or_else(|| self.idle().map(drop), |failure| Err(failure.into()))
    }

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

    /// For a call that declares a part or runs a section. `as_bytes` names what that saves, if only the solver knows its type.
    pub fn hand_type_on(&mut self, as_bytes: Option<&dyn Display>) -> Result<()> {
        let name = self.type_name.take().unwrap_or_default();
        let mut fields = self.types.fields_if_described(&name);
        self.idle()?;
        if let Some(what) = as_bytes {
            require!(
                !name.is_empty(),
                "{what} is saved as bytes, so a commit could not tell when its type is edited; call hf_name_type just \
                 before, with a number such as \"double\" or a type of HF_TYPE"
            );
            fields = self.types.fields(&name)?;
        }
        self.world.define_next_type(&name, fields);
        Ok(())
    }

    /// See [`Types::check_region`].
    pub fn check_region(&mut self, name: &str, old_rank: Option<u32>) -> Result<()> {
        self.idle()?;
        self.types.check_region(&mut self.world, name, old_rank)
    }

    /// Like [`exchange`](Self::exchange), for a call whose arguments only the library can check.
    pub fn exchange_unless_refused(&mut self, body: impl FnOnce(&mut World) -> Result<()>) -> Result<()> {
        self.exchange(|world| world.set_refusal_apart(body))?.map_err(Error::Usage)
    }
}

/// A call's hold on a world. It lets go only while the solver's step runs, so that the step can make calls of its own.
pub(crate) struct Call<'a> {
    lock: &'a Mutex<State>,
    guard: Option<MutexGuard<'a, State>>,
}

impl Call<'_> {
    /// Like [`State::exchange`], for a body that will [`lend`](Self::lend) the world to steps.
    pub fn section<T>(&mut self, has_result: bool, body: impl FnOnce(&mut World, &mut Self) -> Result<T>) -> Result<T> {
        self.hand_type_on(has_result.then_some(&"the result of a step"))?;
        self.is_out_of_step = true;
        // SAFETY: the body uses `self` only to lend this very borrow.
        let result = body(unsafe { self.world.0.as_mut() }, self)?;
        self.is_out_of_step = false;
        Ok(result)
    }

    /// Runs a step. It fails if one of its calls broke the world, even if it has ignored that call's status.
    pub fn lend<T>(&mut self, world: &mut World, step: impl FnOnce() -> Result<T>) -> Result<T> {
        let outer = std::mem::replace(&mut self.world, Current(world.into()));
        self.depth += 1;
        self.is_out_of_step = false;
        self.guard = None;
        let outcome = step();
        self.guard = Some(self.lock.lock().expect("no unwinding passes the lock"));
        self.is_out_of_step = true;
        self.depth -= 1;
        self.world = outer;
        match (&self.failure, outcome) {
            (Some(failure), _) => Err(failure.clone().into()),
            (None, Ok(_)) if self.replay.is_some() => {
                Err(Error::Usage("a step must finish the replay that it begins".into()))
            }
            (None, outcome) => outcome,
        }
    }
}

impl Deref for Call<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        self.guard.as_ref().expect("no step is running")
    }
}

impl DerefMut for Call<'_> {
    fn deref_mut(&mut self) -> &mut State {
        self.guard.as_mut().expect("no step is running")
    }
}

/// The whole of a call on a world.
#[inline]
pub(crate) unsafe fn enter(world: *const hf_world, body: impl FnOnce(&mut Call<'_>) -> Result<()>) -> hf_status {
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
        return state.failure.get_or_insert(failure).clone().report();
    }
    failure.report()
}

/// Names the type of what the next `hf_broadcast`, `hf_forward` or `hf_backward` sends as mere bytes. Ranks that differ
/// in that name, or in whether they give one, get an error.
///
/// Before a column, variable or array is declared, or a step is run, it names the type of that or of its result. A result
/// needs it, and so does state of more than one `HF_U8`. The name is then one that `HF_DESCRIBE` has described, or a number
/// such as `"double"` or `"uint64_t[2]"`. A resumed job that has another name or other fields is refused.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_name_type(world: *mut hf_world, name: *const c_char) -> hf_status {
    enter(world, |state| text(name, "name").map(|name| state.type_name = Some(name.to_owned())))
}

/// Makes the next commit hold the state, and no journal. Call it before sending bytes that may differ when the round
/// is run again. The library does so itself for the padding of structs. It matters only under `--commit-every`.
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

/// Adds a line to the job's result, which is printed once, when the job has finished. Call it on rank 0. A solver with
/// safe points of its own may do so only after the last of them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_publish(world: *mut hf_world, result: *const c_void, bytes: usize) -> hf_status {
    enter(world, |state| {
        require!(state.world.rank() == 0, "only rank 0 publishes the result");
        let result = array(result.cast(), bytes, "result")?;
        state.exchange(|world| world.publish(result))
    })
}

/// The same under a key, anywhere in a solver with its own safe points. The same key replaces its line. Later commits hold it, so
/// a resumed solver may publish it again or not.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_publish_as(
    world: *mut hf_world,
    key: *const c_char,
    line: *const c_void,
    bytes: usize,
) -> hf_status {
    enter(world, |state| {
        require!(state.world.rank() == 0, "only rank 0 publishes the result");
        let (key, line) = (text(key, "key")?, array(line.cast(), bytes, "line")?);
        state.exchange(|world| world.publish_as(key, line))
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
