//! Into a job, and out of it.

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::time::Duration;

use hashferry::{Listing, Settings, World, print_line_by_line};

use crate::foreign::{array, one, optional_text, out_handle, present};
use crate::status::{Failure, guard, hf_error_message, hf_status, returned};
use crate::world::hf_world;

/// Joins the job that `hashferry run` started this process for. Run by itself, the process is a job of one rank that
/// stores nothing. `fingerprint` is any bytes that tell this job from others: a folder with another job is refused.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_join(fingerprint: *const c_void, bytes: usize, world: *mut *mut hf_world) -> hf_status {
    guard(|| {
        let world = out_handle(world, "world")?;
        print_line_by_line();
        *world = hf_world::new(World::join(array::<u8>(fingerprint.cast(), bytes, "fingerprint")?)?)?;
        Ok(())
    })
}

/// Gathers `bytes` bytes from every rank into `all`, in order of rank, as `MPI_Allgather` does.
pub type hf_all_gather =
    Option<unsafe extern "C" fn(context: *mut c_void, mine: *const c_void, all: *mut c_void, bytes: usize) -> c_int>;

/// The processes that another launcher, such as `mpirun`, has started.
#[repr(C)]
pub struct hf_peers {
    /// This one's number.
    pub rank: u32,
    /// How many there are.
    pub size: u32,
    /// It is used only while joining.
    pub all_gather: hf_all_gather,
    /// Passed to it.
    pub context: *mut c_void,
}

/// The options of `hashferry run`, for a job that it does not start. Zero or NULL is the default of each.
#[repr(C)]
pub struct hf_settings {
    /// Where commits go, so that launching again resumes. Default on one host: a new folder, removed on success.
    pub dir: *const c_char,
    /// Each process's budget. Default: its share of the machine's free memory.
    pub memory_bytes: u64,
    /// How long a partner may be unreachable. Default: 30 s.
    pub timeout_ms: u64,
    /// Commit at the first safe point after every so many rounds. Default: every few seconds.
    pub commit_every: u64,
    /// This machine's name or address, which picks the network. Default: its host name.
    pub host: *const c_char,
    /// The `hashferry` command, which runs the agents. Default: the one on the `PATH`.
    pub program: *const c_char,
    /// Act as so many machines on this one.
    pub machines: u16,
    /// Store nothing.
    pub no_commit: bool,
    /// `dir` is one folder that every machine sees and that outlives them, so make no second copies.
    pub shared_storage: bool,
    /// Send all traffic through routers that talk TCP, also within a machine.
    pub tcp_only: bool,
    /// If both copies of part of the last commit are lost, go further back, to the start if need be.
    pub accept_loss: bool,
    /// Carry on from a folder that was committed at another P.
    pub resize: bool,
    /// Carry on though the program or an input has changed since the folder's commits.
    pub accept_changes: bool,
    /// Files or folders to check, though the solver may not open them. Each list ends with NULL.
    pub inputs: *const *const c_char,
    /// The same for those that may differ between hosts. Ranks must then stay on theirs.
    pub host_inputs: *const *const c_char,
    /// Files or folders that are not checked, such as one that the solver reads and then writes.
    pub outputs: *const *const c_char,
    /// The names of the variables of the environment that the answer depends on.
    pub env: *const *const c_char,
    /// The network interfaces for the job's traffic, with commas between. Default: the one that `host` is on.
    pub interface: *const c_char,
    /// In place of `commit_every`, commit after each such stretch of running time.
    pub commit_interval_ms: u64,
}

impl hf_settings {
    unsafe fn read(&self) -> Settings {
        let path = |pointer| optional_text(pointer).map(|text| PathBuf::from(OsStr::from_bytes(text.to_bytes())));
        let given = |number: u64| Some(number).filter(|&number| number != 0);
        let list = |texts: *const *const c_char| {
            let texts = (0..).take_while(|_| !texts.is_null()).map_while(|place| optional_text(*texts.add(place)));
            texts.map(|text| OsStr::from_bytes(text.to_bytes()).to_owned()).collect()
        };
        let [inputs, host_inputs, outputs, env] = [self.inputs, self.host_inputs, self.outputs, self.env].map(list);
        Settings {
            dir: path(self.dir),
            memory_bytes: given(self.memory_bytes),
            timeout: given(self.timeout_ms).map(Duration::from_millis),
            commit_every: given(self.commit_every),
            commit_interval: given(self.commit_interval_ms).map(Duration::from_millis),
            // A bad name is refused where all ranks hear of it.
            host: optional_text(self.host).map(|name| name.to_string_lossy().into_owned()),
            interface: optional_text(self.interface).map(|names| names.to_string_lossy().into_owned()),
            program: path(self.program),
            machines: Some(self.machines).filter(|&machines| machines != 0),
            no_commit: self.no_commit,
            shared_storage: self.shared_storage,
            tcp_only: self.tcp_only,
            accept_loss: self.accept_loss,
            resize: self.resize,
            accept_changes: self.accept_changes,
            listing: Listing { env, inputs, host_inputs, outputs },
        }
    }
}

/// Forms a job from processes that are running already, and starts an agent on each of their machines. Collective.
/// Start each as `hashferry watch PROGRAM`, unless the job makes no commits.
/// `settings` may be NULL. All ranks give the same, but for `host`, `interface` and paths.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_join_among(
    peers: *const hf_peers,
    settings: *const hf_settings,
    fingerprint: *const c_void,
    bytes: usize,
    world: *mut *mut hf_world,
) -> hf_status {
    guard(|| {
        let (world, peers) = (out_handle(world, "world")?, one(peers, "peers")?);
        let all_gather = present(peers.all_gather, "all_gather")?;
        let settings = if settings.is_null() { Settings::default() } else { one(settings, "settings")?.read() };
        let fingerprint = array::<u8>(fingerprint.cast(), bytes, "fingerprint")?;
        *world = hf_world::new(World::join_among(peers.rank, peers.size, &settings, fingerprint, |mine, all| {
            returned(all_gather(peers.context, mine.as_ptr().cast(), all.as_mut_ptr().cast(), mine.len()), "all_gather")
        })?)?;
        Ok(())
    })
}

/// Leaves the job in good order, once every rank has called this, and frees the world, also if it fails.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_finish(world: *mut hf_world) -> hf_status {
    guard(|| match hf_world::take(world)? {
        (world, Some(error)) => Err(world.fail(error)),
        (world, None) => world.finish(),
    })
}

/// Ends the job for all ranks, and frees the world. The launcher shows `message` once, or `hf_error_message()` if it
/// is NULL, and takes its exit status from `status`. It may kill this process before the call returns.
///
/// Within a step it frees nothing, and every later call on the world fails.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn hf_fail(world: *mut hf_world, status: hf_status, message: *const c_char) -> hf_status {
    guard(|| {
        let message = optional_text(message).unwrap_or_else(|| CStr::from_ptr(hf_error_message()));
        let failure = Failure { status, message: message.to_string_lossy().into_owned() };
        let mut state = hf_world::lock(world)?;
        if state.is_within_step() {
            let verdict = Failure::from(state.world.report_failure(failure.into()));
            return Err(state.failure.insert(verdict).clone().into());
        }
        drop(state);
        Err(hf_world::take(world)?.0.fail(failure.into()))
    })
}
