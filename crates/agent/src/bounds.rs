//! Every bound of the agent, with its reason.

use std::time::Duration;

/// The unit of checksums and of copying. Each costs 32 bytes of index, and each busy thread holds one in memory.
pub const BLOCK_BYTES: usize = 128 << 10;

/// How many cuts a rank may be ahead of the commit. They stay in memory, and one sync covers them all.
pub const MAX_PENDING_CUTS: usize = 256;

/// Once those cuts take one part in so many of the rank's share of the disk, its next waits. `plan` asks for four whole
/// cuts, so on such a disk they go one at a time.
pub const PENDING_DISK_PARTS: u64 = 8;

/// Unsynced data past this is flushed before its cut is whole, so that the disk works while ranks still send.
pub const EARLY_FLUSH_BYTES: u64 = 16 << 20;

/// Freeing a gigabyte takes a core a tenth of a second, and the rank on that core holds up the rest. So from this
/// size on, files are removed all at once.
pub const SLOW_REMOVAL_BYTES: u64 = 64 << 20;

/// Less garbage or index growth than this is not worth the syncs of a tidy-up.
pub const TIDY_SLACK_BYTES: u64 = 256 << 10;

/// Extents under this size are merged, so that the index follows the bytes stored and not the number of cuts.
pub const SMALL_EXTENT_BYTES: u32 = 16 << 10;

/// The same for extents written since the last tidy-up, most of which are a journal's and die before the next.
pub const TINY_EXTENT_BYTES: u32 = 512;

/// Shorter runs of small extents are left alone, or a stream's tail would be copied at every tidy-up.
pub const MIN_MERGE_EXTENTS: usize = 8;

/// Threads that drain ranks. A rank that hands over a cut leaves its core idle, so each core gets one. The memory bus
/// has no room for more than these.
pub const MAX_IO_THREADS: usize = 16;

/// Under `--commit-every`, most cuts are small and go to one file, for which more threads would only queue.
pub const MAX_JOURNAL_IO_THREADS: usize = 4;

/// A rank gets one of those after so many reads or writes. Joining, one small cut and leaving take fewer.
pub const BUSY_TURNS: u32 = 12;

/// Threads that verify a commit. They outrun any disk.
pub const MAX_VERIFIERS: usize = 4;

/// How many attempts back a returning machine's last commit can be placed. They must fit in a copy of the ledger.
pub const MAX_LINEAGE: usize = 32;

/// Up to this many machines all link to each other. More use about 2 log2(M) links each.
pub const FULL_MESH_MACHINES: u16 = 16;

/// How many machines share the ranks of a lost one, if they have the room. All of them fetch from its one second copy.
pub const TAKEOVER_SPREAD: usize = 8;

/// A machine is left out once its ranks or its links have ended so many attempts, with no progress between. Two may be chance.
pub const FAILURES_OF_A_SICK_MACHINE: usize = 3;

/// It stays out for so many timeouts at first. To try it again may cost three more restarts, so the wait doubles each time.
pub const PROBATION_TIMEOUTS: u32 = 10;

/// How many machines an agent probes at once for its waiting ranks, to stay far inside the ARP table.
pub const MAX_PROBES: usize = 16;

/// Connections that have proved nothing yet. The oldest makes way, so idle strangers cannot shut out an agent.
pub const MAX_STRANGERS: usize = 128;

/// The longest message from a rank before it has shown its token.
pub const MAX_HELLO_BYTES: usize = 512;

/// How long a broken link or a closed socket may go unexplained. The real cause, a death, shows well within this.
pub const SYMPTOM_GRACE: Duration = Duration::from_secs(1);

/// How long a finished agent waits for its last words to be read.
pub const FAREWELL: Duration = Duration::from_secs(1);

/// How long a host that has refused the job tries to tell another. Hosts of one launch start within this of each other.
pub const REFUSAL_PATIENCE: Duration = Duration::from_secs(2);

/// The default pace aims to have each commit done this long after the cut before. Ranks wait for one that is over half
/// a second late.
pub const LOSS_TARGET: Duration = Duration::from_secs(9);

/// Ranks run for this many times as long as their cuts hold them up, which caps the cost of saving.
pub const RUN_PER_STALL: u32 = 10;

/// What waits may cost an attempt beyond that share, since nothing says how long its first commit will take. It is
/// also the most of that share that can be saved up for later cuts.
pub const FIRST_WAIT: Duration = Duration::from_secs(3);

/// A cut that is priced at up to twice its share of an interval may well cost less, so the price alone brings no waiver.
pub const DOUBTFUL_COST: Duration = Duration::from_millis(1800);

/// A cut that the bound does not call for waits until it costs half of that share.
pub const RUN_PER_EARLY_STALL: u32 = 2 * RUN_PER_STALL;

/// Nobody knows how long the next step will take, so any safe point will do once a cut costs this small a share.
pub const RUN_PER_TRIFLING_STALL: u32 = 100;

/// Cuts that the bound does not call for come no more often than this.
pub const LEAST_EARLY_INTERVAL: Duration = Duration::from_secs(1);

/// A smaller cut's price is that of the syncs and the messages, and says nothing of what a byte takes.
pub const LARGE_CUT_BYTES: u64 = 1 << 20;

/// A cut of this size is well past that, and takes even a slow disk a fraction of a second.
pub const SAMPLE_CUT_BYTES: u64 = 8 * LARGE_CUT_BYTES;

/// A forecast may be most of a second old when its cut is made. In that time, a build adds about this much on a core.
pub const UNFORESEEN_CUT_BYTES: u64 = 32 << 20;

/// A small build is taken to add no more than the memory that its ranks have, or else this much on a core.
pub const LEAST_UNFORESEEN_CUT_BYTES: u64 = 4 << 20;

/// A cut with under one part in so many of the largest one's bytes does not change that one's price.
pub const LEAST_SHARE_PARTS: u64 = 16;

/// A measured price is scaled up to so many times the bytes. A build's state grows by less between two cuts.
pub const MOST_EXTRAPOLATION: u64 = 16;

/// The next step may take so many times as long as the longest of the last ones, as stages of a growing build do.
pub const STEP_GROWTH: u32 = 3;

/// A job that says that it will end soon is believed up to the target, unless a step could outlast the rest of 10 s.
pub const LONG_STEP: Duration = Duration::from_secs(1);

/// A job's word of its progress is given so long to settle, before it is taken not to end soon.
pub const PROGRESS_SETTLING: Duration = Duration::from_secs(4);

/// A waiver is given this long after the last cut, so that it reaches the ranks before they wait.
pub const WAIVER_DUE: Duration = Duration::from_millis(8500);

/// So many prompt commits in a row bind the ranks again. One may only have been at a cheap safe point.
pub const PROMPT_COMMITS: u32 = 2;

/// A shorter wait for a commit is not worth a line in the log.
pub const NOTABLE_HOLD: Duration = Duration::from_millis(100);

/// How fast a fast disk stores what the ranks' memory has gained. A commit that is slower by that guess starts earlier.
pub const ASSUMED_BYTES_PER_SECOND: f64 = 2e9;

/// The ranks' edits go to one more file for each so many bytes that they have. Less is not worth another sync.
pub const STRIPE_BYTES: u64 = 256 << 10;

/// Edits from this size on lie at multiples of a block, which the page cache takes at twice the speed. The holes
/// before smaller ones would be too large a share of the file.
pub const ALIGNED_EDIT_BYTES: u64 = 4 << 20;

/// A rank's line of up to this length is never cut.
pub const UNCUT_LINE_BYTES: usize = 64 << 10;

/// A longer one is cut once the unfinished lines of a machine's ranks take this much, as output without newlines would.
pub const MAX_UNFINISHED_BYTES: usize = 8 << 20;

/// Lines on their way from an agent to its launcher. Past this, ranks that print have to wait.
pub const MAX_QUEUED_OUTPUT_BYTES: u64 = 32 << 10;

/// Messages on their way to the launcher's loop. Past this, agents have to wait.
pub const MAX_QUEUED_LINES: usize = 64;

/// How much of a dead rank's standard error is quoted on the other hosts.
pub const LAST_WORDS_BYTES: usize = 300;

/// Threads that open the routers' links. Each link takes three round trips.
pub const MAX_ROUTE_CALLERS: usize = 8;

/// How many waits `status` shows.
pub const MAX_SHOWN_WAITS: usize = 32;

/// The descriptors of an agent: each rank's socket, lifeline and two output pipes, and its own links, segments and
/// strangers.
pub fn open_files_needed(ranks: u32) -> u64 {
    4 * u64::from(ranks) + 256
}

/// The heartbeat for a timeout: several must fit in it, and a death must be named within 2 s.
pub fn beat(timeout: Duration) -> Duration {
    (timeout / 8).clamp(Duration::from_millis(10), Duration::from_millis(400))
}

/// How long a job that is asked to stop may go without storing anything. A safe point may be a whole interval away.
pub fn stop_patience(timeout: Duration) -> Duration {
    timeout.max(LOSS_TARGET)
}

/// How long a disk may leave a call unanswered before its machine leaves the job. One honest sync can take minutes.
pub fn disk_patience(timeout: Duration) -> Duration {
    timeout.saturating_mul(10).max(Duration::from_secs(300))
}

/// The most padding in a heartbeat. It fills a jumbo frame.
pub const MAX_PADDING_BYTES: usize = 9216;

/// So many damaged handshakes and messages of one machine are each reported. Then only each doubling is.
pub const DAMAGE_NOTICES: u64 = 8;

/// So many damaged messages from one machine end an attempt. Each is sent again, but a long one may never get through.
pub const MAX_DAMAGED_MESSAGES: u32 = 5;

/// Only a result makes a longer message between agents. It may take longer to come than any silence may last.
pub const LONG_MESSAGE_BYTES: usize = 64 << 10;

/// A rank that does not move has its cgroups read at one in so many looks, to see whether they are frozen.
pub const LOOKS_PER_FREEZER_CHECK: usize = 3;

/// How often a name that gives no working address is resolved again.
pub const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

/// Threads that resolve names, so that a few slow lookups do not hold up the rest.
pub const MAX_LOOKUPS: usize = 8;

/// A call for copies that has not connected by then is made anew. TCP would wait twice as long after each loss.
pub const CONNECT_PATIENCE: Duration = Duration::from_secs(1);

/// How many machines' addresses an error shows.
pub const MAX_EXPLAINED_MACHINES: usize = 3;

/// An agent that queues for a core can be silent for seconds. So a silence is mentioned only after this long, or after
/// a third of the timeout or half of the time to a take-over, if that is less.
pub const NOTABLE_SILENCE: Duration = Duration::from_secs(5);

/// The least silence after which others take over a machine's ranks. It outlasts three losses of one packet in a row,
/// and leaves a restart 6 of the 10 s that a lost machine may cost.
pub const LEAST_PATIENCE: Duration = Duration::from_secs(4);

/// After a silence that has ended by itself, one must be this many times as long to end an attempt.
pub const LAPSE_MARGIN: u32 = 2;

/// How soon such a silence is half forgotten.
pub const LAPSE_HALF_LIFE: Duration = Duration::from_secs(120);

/// A restart checks a machine's state, copies it and reads it back.
pub const RESTART_PASSES: f64 = 3.0;

/// The first cut after a failure comes this soon, and twice as soon after each further one without progress.
pub const FIRST_CUT_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// Attempts that end sooner than this are too short for cuts that go by the leader's clock.
pub const SHORT_LIFE: Duration = FIRST_CUT_AFTER_FAILURE.saturating_mul(CUTS_PER_FAILURE);

/// Dear cuts come later, but so many still fit in the time for which the last attempt ran.
pub const CUTS_PER_FAILURE: u32 = 3;

/// A resumed solver may pass so many safe points again, as one does that commits its result and then crashes.
pub const REPEATED_SAFE_POINTS: u64 = 4;

/// How many motionless ranks are looked up in /proc at a beat, at some 10 µs each.
pub const MAX_PROCESS_CHECKS: usize = 2048;

/// How many ranks' memory is read at a beat, for the progress display.
pub const RSS_SAMPLES: usize = 4;

/// An agent lets a higher-numbered one dial first for this long, so that most pairs make one link and not two.
pub const DIAL_COURTESY: Duration = Duration::from_millis(50);

/// How long a folder's lock is retried: the agent of a launch that was just killed may not have ended yet.
pub const LOCK_PATIENCE: Duration = Duration::from_secs(1);

/// How often a launch shows other hosts that it holds a folder. Some file systems keep times in whole seconds.
pub const LEASE_BEAT: Duration = Duration::from_secs(1);

/// After this long without a beat, another host may take the folder. A launch after a crash waits as long.
pub const LEASE: Duration = Duration::from_secs(10);

/// How many other machines' folders a machine looks into as it starts. On shared storage, all would be quadratic.
pub const SIBLINGS_READ: usize = 4;

/// How often the status file is rewritten while nothing but progress changes.
pub const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// How often an idle disk thread looks for data to flush early.
pub const FLUSH_INTERVAL: Duration = Duration::from_millis(100);

/// How often it looks at the disk's free space. On shared storage, every machine asks the same server.
pub const FREE_SPACE_INTERVAL: Duration = Duration::from_secs(1);

/// Threads that start ranks. That is mostly waiting for a core, but more only wait for each other in the kernel.
pub const MAX_STARTERS: usize = 16;

/// Descriptors below this, where shells put theirs, pass to a child as usual. Copying all would be quadratic.
pub const INHERITED_FILES: i32 = 256;

/// How often to look at a rank whose wrapper has ended, and which can therefore not be waited for.
pub const ORPHAN_CHECK: Duration = Duration::from_millis(20);

/// The most CPU time that a process keeps in hand under `ulimit -t`, to reach a safe point and commit.
pub const CPU_WARNING_SECONDS: u64 = 60;

/// A child's stack before `exec`, which holds little but a path.
pub const SPAWN_STACK_BYTES: usize = 64 << 10;

/// A read that fails is tried again after each of these. A file server's hiccup is over by then.
pub const READ_RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(450)];

/// How many entries of their lists all hosts together offer the leader at once, which is under 1 MB. Each offers a few.
pub const OFFERED_ENTRIES: usize = 16_384;
pub const LEAST_OFFERED_ENTRIES: usize = 16;

/// How far a file server's clock may be ahead. A file from further in the future does not show when it was written.
pub const FILE_CLOCK_LEAD: Duration = Duration::from_secs(300);

/// The requests that rank 0 is shown at a time, so that it can answer them in one pass.
pub const REQUESTS_AT_ONCE: usize = 8;

/// Their bytes, unless the first alone has more. Each machine holds them once, and the first machine three times.
pub const REQUEST_BYTES_AT_ONCE: usize = 8 << 20;

/// The launcher reads no further request while those without an answer take this much.
pub const WAITING_REQUEST_BYTES: usize = 2 * REQUEST_BYTES_AT_ONCE;

/// The newest exchanges that each machine's timeline keeps. A file then stays under about 60 MB.
pub fn traced_exchanges(machines: usize) -> usize {
    ((1 << 17) / machines).clamp(128, 1 << 14)
}

/// A spread of two hops has as many legs: each hop, and the sorting after it.
pub const LEGS_PER_EXCHANGE: usize = 4;
