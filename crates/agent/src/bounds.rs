//! Every bound of the agent, with its reason.

use std::time::Duration;

/// How many cuts a rank may be ahead of the commit. They stay in memory, and one sync covers them all.
pub const MAX_PENDING_CUTS: usize = 256;

/// Once those cuts take one part in so many of the rank's share of the disk, its next waits. `plan` asks for four whole
/// cuts, so on such a disk they go one at a time.
pub const PENDING_DISK_PARTS: u64 = 8;

/// Under `--commit-every`, most cuts are small and go to one file, for which more threads would only queue.
pub const MAX_JOURNAL_IO_THREADS: usize = 4;

/// A rank gets one of those after so many reads or writes. Joining, one small cut and leaving take fewer.
pub const BUSY_TURNS: u32 = 12;

/// Until a rank holds this much, one thread drains the cuts of 16 such in some 50 ms. More threads would make the agent
/// the largest process.
pub const LEAST_RANK_BYTES_FOR_THREADS: u64 = 4 << 20;

/// Those threads share a buffer of one block for each so many bytes of a rank, which makes an eighth of its size.
pub const RANK_BYTES_PER_BUFFER: u64 = 1 << 20;

/// Connections that have proved nothing yet. The oldest makes way, so idle strangers cannot shut out an agent.
pub const MAX_STRANGERS: usize = 128;

/// The longest message from a rank before it has shown its token.
pub const MAX_HELLO_BYTES: usize = 512;

/// How long a finished agent waits for its last words to be read.
pub const FAREWELL: Duration = Duration::from_secs(1);

/// How long a host that has refused the job tries to tell another. Hosts of one launch start within this of each other.
pub const REFUSAL_PATIENCE: Duration = Duration::from_secs(2);

/// A forecast may be most of a second old when its cut is made. In that time, a build adds about this much on a core.
pub const UNFORESEEN_CUT_BYTES: u64 = 32 << 20;

/// A small build is taken to add no more than the memory that its ranks have, or else this much on a core.
pub const LEAST_UNFORESEEN_CUT_BYTES: u64 = 4 << 20;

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

/// The C library keeps 20 KiB of each one's stack, which is worth it only for so many links.
pub const LEAST_CALLS_PER_CALLER: usize = 8;

/// The descriptors of an agent: each rank's socket, lifeline and two output pipes, and its own links, data files and
/// strangers.
pub fn open_files_needed(ranks: u32) -> u64 {
    4 * u64::from(ranks) + 256
}

/// What each link for parity may have in flight. The machines of a set go row by row together, so this is how far one may run
/// ahead while another has no core.
pub const PARITY_SOCKET_BYTES: usize = 1 << 20;

/// How much nicer than their agent ranks become, once they must share their cores with parity. It then has the weight of nine.
pub const NICENESS_FOR_PARITY: i32 = 10;

/// A build makes commits only while they take one part in so many of the disk. The last stays until the build ends.
pub const COMMITTED_BUILD_PARTS: u64 = 16;

/// A build's saves and parity leave one part in so many of its store free, so that its plan can begin beside the last of them.
pub const RESERVED_PARTS: u64 = 4;

/// A save that frees one part in so many of the store is worth making for the room alone.
pub const FREED_PARTS: u64 = 8;

/// While a build is pruned, a cover may keep one dead byte for so many live ones. It stays until the next is whole, so it is
/// renewed sooner than a bare save, which may keep as many as there are live ones.
pub const LIVE_PER_COVERED_DEAD: u64 = 3;

/// Another machine's plan, or a cut, may be larger than foreseen by one part in so many.
pub const UNEVEN_PARTS: u64 = 8;

/// Parity is given up once a build has less room left than one part in so many of its store.
pub const LAST_ROOM_PARTS: u64 = 16;

/// How long a disk may leave a call unanswered before its machine leaves the job. One honest sync can take minutes.
pub fn disk_patience(timeout: Duration) -> Duration {
    timeout.saturating_mul(10).max(Duration::from_secs(300))
}

/// How often a disk that has filled or failed is looked at. It takes one small write.
pub const FAILED_DISK_LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// After a shorter cut, TCP resends within 2 s of the healing, even where its back-off has no limit.
pub const HARMLESS_CUT: Duration = Duration::from_secs(3);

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

/// How many motionless ranks are looked up in /proc at a beat, at some 10 µs each.
pub const MAX_PROCESS_CHECKS: usize = 2048;

/// The leader of an idle job reads its links so many times a beat. It then hears of a death 50 ms late at most.
pub const NAPS_PER_BEAT: u32 = 8;

/// The routers of an idle job test their links at one beat in so many. That is most of what such a job costs a machine.
pub const IDLE_BEATS_PER_ROUTER_BEAT: u64 = 8;

/// A leader's step reads the reports of all machines. So it lets new ones gather for this long, at most, after each step.
pub fn pause_between_steps(machines: u16) -> Duration {
    Duration::from_millis(u64::from(machines) / 64)
}

/// How often an agent looks whether its ranks wait and its disk works. It is out of step with a CPU quota's 100 ms.
pub const GAUGE_INTERVAL: Duration = Duration::from_millis(87);

/// A glimpse that is later than this, though the agent neither ran nor queued, has found it suspended.
pub const LEAST_GAUGED_PAUSE: Duration = Duration::from_millis(10);

/// A pause of three beats is a silence, but only one of five is sure to be seen as that at a beat.
pub const LONGEST_GAUGED_PAUSE_BEATS: u32 = 5;

/// The sum that times a core at each beat takes some 15 µs, which is long beside reading the clock.
pub const TIMED_SUM_STEPS: u64 = 8192;

/// How many ranks' time on a core is read at a beat, at some 5 µs each.
pub const MAX_GAUGED_RANKS: usize = 64;

/// How many partners are probed over each chosen interface. With three, a slow one cannot pass for this machine's link.
pub const PROBED_PARTNERS: usize = 3;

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

/// By then the ranks' links are open, and the agent has run most of the code that it needs only once.
pub const OPENING_TIME: Duration = Duration::from_secs(1);

/// How often a running agent sheds its code. What rare events run would pile up to half as much again. The rest comes back
/// in some 300 page faults.
pub const CODE_LIFE: Duration = Duration::from_secs(2);

/// How often the status file is rewritten while nothing but progress changes.
pub const STATUS_INTERVAL: Duration = Duration::from_secs(1);

/// How often an idle disk thread looks for data to flush early.
pub const FLUSH_INTERVAL: Duration = Duration::from_millis(100);

/// A scrub reads a megabyte at most this often, and takes a fiftieth of the disk thread's time at most.
pub const LEAST_SCRUB_GAP: Duration = Duration::from_millis(250);
pub const REST_PER_SCRUB_READ: u32 = 50;

/// After a pass it rests so many times as long, and at least this long. So 10 GB are read about every seven hours.
pub const REST_PER_SCRUB_PASS: u32 = 9;
pub const LEAST_SCRUB_REST: Duration = Duration::from_secs(10);

/// How often it looks at the disk's free space. On shared storage, every machine asks the same server.
pub const FREE_SPACE_INTERVAL: Duration = Duration::from_secs(1);

/// Threads that start ranks or agents. That is mostly waiting for a core, but more only wait for each other in the kernel.
const MAX_STARTERS: usize = 16;

/// Each of them lives as long as its children, so it is worth its stack only for so many.
const LEAST_CHILDREN_PER_STARTER: usize = 16;

/// How many threads start so many children. One thread starts those in turn, and each starts its children in turn, so the
/// square root is the quickest.
pub fn starters(children: usize) -> usize {
    children.isqrt().min(children / LEAST_CHILDREN_PER_STARTER).clamp(1, MAX_STARTERS)
}

/// Descriptors below this, where shells put theirs, pass to a child as usual. Copying all would be quadratic.
pub const INHERITED_FILES: i32 = 256;

/// How often to look at a rank whose wrapper has ended, and which can therefore not be waited for.
pub const ORPHAN_CHECK: Duration = Duration::from_millis(20);

/// The most CPU time that a process keeps in hand under `ulimit -t`, to reach a safe point and commit.
pub const CPU_WARNING_SECONDS: u64 = 60;

/// A child's stack before `exec`, which holds little but a path.
pub const SPAWN_STACK_BYTES: usize = 64 << 10;

/// How far a file server's clock may be ahead. A file from further in the future does not show when it was written.
pub const FILE_CLOCK_LEAD: Duration = Duration::from_secs(300);

/// A client reads no further request while those without an answer take this much, or this part of the free memory.
/// Rank 0 is shown half as much at a time, unless the first alone has more.
pub const WAITING_REQUEST_BYTES: u64 = 16 << 20;
pub const WAITING_REQUEST_PARTS: u64 = 64;

/// The descriptors that an agent keeps for clients. Each may have a spare connection, or else a tunnel, which takes two.
pub const CLIENT_FILES: usize = 2 * hashferry_protocol::MAX_CLIENTS;

/// What `--serve` adds to [`open_files_needed`]: those, and the callers of `--metrics`.
pub const SERVING_FILES: u64 = CLIENT_FILES as u64 + 16;

/// A request that is longer than the desk's account may take this part of the free memory, since it is held several times over.
pub const CLIENT_REQUEST_PARTS: u64 = 8;

/// A client's bytes are sealed and read in pieces of this size, and so many are read before others get their turn.
pub const CLIENT_CHUNK_BYTES: usize = 16 << 10;
pub const CLIENT_READS_AT_ONCE: usize = 16;

/// A client that has lost rank 0 calls another host after this pause, which doubles up to half of the longest. One whose
/// replies are only overdue takes the longest.
pub const CLIENT_FIRST_PAUSE: Duration = Duration::from_millis(20);
pub const CLIENT_LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// While hosts are heard, a client waits at least this long for rank 0's. They take seconds to see that it is lost.
pub const LEAST_PATIENCE_WITH_HEARD_HOSTS: Duration = Duration::from_secs(10);

/// For how long a client that ends with the turn looks for a host to tell.
pub const CLIENT_FAREWELL: Duration = Duration::from_secs(2);

/// For how many lulls a client that has lost the host of rank 0 takes only ways that pass large packets. That lets it try
/// several other hosts.
pub const CLIENT_PADDED_LULLS: u32 = 5;

/// How often its patience with a silent desk may double. That makes most of a default timeout.
pub const MAX_CLIENT_DOUBLINGS: u32 = 4;

/// The unanswered calls that it keeps. At three for each pause, a slow host has over 5 s for its handshake.
pub const MAX_CLIENT_CALLS: usize = 32;

/// `status` asks a further host after this pause, so that one which hangs holds up nothing.
pub const INQUIRY_PAUSE: Duration = Duration::from_millis(100);

/// Once a host has answered that lacks some figures, or may be cut off from the rest, it waits this long for a better answer.
pub const INQUIRY_SECOND_OPINION: Duration = Duration::from_millis(1500);

/// How often a machine of a watched job measures itself, and how long its disk gets for the first figure.
pub const VITALS_INTERVAL: Duration = Duration::from_secs(2);
pub const FIRST_VITALS_PAUSE: Duration = Duration::from_millis(50);

/// The share of the time for which a rank is at work is that of about so many beats.
pub const BUSY_SHARE_LOOKS: f32 = 12.0;

/// How long the agents of a traced job that has stopped try to bring their timelines together. A lost host adds this to the stop.
pub const TIMELINE_PATIENCE: Duration = Duration::from_secs(1);

/// How long they then wait for the file to be written. The largest takes a few seconds.
pub const TRACE_WRITING_PATIENCE: Duration = Duration::from_secs(6);

/// The newest exchanges that each machine's timeline keeps. A file then stays under about 120 MB.
pub fn traced_exchanges(machines: usize) -> usize {
    ((1 << 18) / machines).clamp(128, 1 << 14)
}

/// A spread of two hops has as many legs: each hop, and the sorting after it.
pub const LEGS_PER_EXCHANGE: usize = 4;
