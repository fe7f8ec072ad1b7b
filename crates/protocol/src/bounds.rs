//! Every bound of the protocol, with its reason.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Up to this many machines all link to each other. More use about 2 log2(M) links each.
pub const FULL_MESH_MACHINES: u16 = 16;

/// How many machines share the ranks of a lost one, if they have the room. All of them fetch from its one second copy.
pub const TAKEOVER_SPREAD: usize = 8;

/// So many ranks in a row are a *zone*. The propagator keeps about half of its traffic within each.
pub const ZONE_RANKS: usize = 16;

/// A machine is left out once its ranks or its links have ended so many attempts, with no progress between. Two may be chance.
pub const FAILURES_OF_A_SICK_MACHINE: usize = 3;

/// A crash is the solver's once its rank has died on so many of these machines. Two or three may share a fault. The
/// last of them keeps the second copies, and cannot be tried.
pub fn machines_of_a_solvers_crash(machines: usize) -> usize {
    machines.saturating_sub(1).clamp(2, 4)
}

/// A sick machine stays out for so many timeouts at first. To try it again may cost three more restarts, so the wait doubles each time.
pub const PROBATION_TIMEOUTS: u32 = 10;

/// The least time from the start of one attempt to that of the next, after so many failures with no progress. So a
/// passing fault does not use up all restarts in a second. The first few are free, since they find a sick machine.
pub fn back_off(failures: u32, timeout: Duration) -> Duration {
    let doublings = failures.checked_sub(FAILURES_OF_A_SICK_MACHINE as u32 + 1);
    doublings.map_or(Duration::ZERO, |doublings| timeout.min(Duration::from_secs(30)) / (64 >> doublings.min(3)))
}

/// A machine's speed is measured over so long. That takes in some forty samples, and many periods of a CPU quota.
pub const STRAIN_SPAN: Duration = Duration::from_secs(4);

/// A machine is short of CPU if the same work takes it so many times as long as the typical one.
pub const SLOW_CPU_RATIO: f32 = 1.5;

/// The same for links and disks, which are only sampled, and differ more among sound machines.
pub const SLOW_DEVICE_RATIO: f32 = 3.0;

/// One that is short of CPU must also be busy so many times as long as any sound machine. With less, an heir's extra
/// ranks would leave a move no more than `NEGLIGIBLE_DELAY` to save.
pub const OUTSTANDING_BUSY_RATIO: f32 = 1.25;

/// A machine is taken to be busy at most so many times as long as its busiest thread. Ranks that share a core queue at
/// the same time, so their sum would make a nearly idle machine seem busy.
pub const MOST_BUSY_PER_THREAD: f32 = 3.0;

/// These are added to both sides of such a ratio, so that one tiny figure is not taken for many times another.
pub const HARMLESS_ROUND_TRIP: Duration = Duration::from_micros(300);
pub const HARMLESS_LOSS: f32 = 0.01;
pub const HARMLESS_DISK_SHARE: f32 = 0.03;
pub const HARMLESS_PAUSED_SHARE: f32 = 0.1;

/// A machine's cores are slow if one fixed sum takes them so many times as long as the typical one's. Sound cores differ
/// by up to half, since a busy machine has a lower clock than an idle one.
pub const SLOW_CLOCK_RATIO: f32 = 2.0;

/// A hypervisor holds up the kernel's stamps too. With a smaller share of the time, it does not reach the quarter of the
/// round trips by which a link is judged.
pub const HARMLESS_STOLEN_SHARE: f32 = 0.25;

/// How soon it is forgotten that a machine had more to store than the others.
pub const DISK_ALLOWANCE_LIFE: Duration = Duration::from_secs(60);

/// A machine that costs the job less than this share of its time is let be, and a move must save more.
pub const NEGLIGIBLE_DELAY: f32 = 0.1;

/// A move that would save this share is beyond doubt, so all of it counts, whatever earlier moves have brought.
pub const GRAVE_DELAY: f32 = 0.5;

/// Whether a move has paid is judged by so much of the job's work before it, and after it.
pub const MOVE_TRIAL: Duration = Duration::from_secs(20);

/// Each move that has not paid doubles the wait for the next, so many times at most.
pub const MOST_UNPAID_MOVES: u8 = 3;

/// A slow machine is named once it has cost this much. One hiccup shows for a whole `STRAIN_SPAN`, so it is longer.
pub const NOTABLE_DELAY: Duration = Duration::from_secs(5);

/// However cheap a restart is, a move waits until it would have saved this much. Most bursts of noise are over by then.
pub const LEAST_MOVE_COST: Duration = Duration::from_secs(15);

/// Once a spell of slowness has ended by itself, a move waits for one that has cost so many times as much.
pub const SPELLS_TO_OUTLAST: f32 = 3.0;

/// But it waits for no more than so many times its own price.
pub const MOST_PRICES_TO_WAIT: u32 = 4;

/// How soon such a spell is forgotten.
pub const SPELL_MEMORY: Duration = Duration::from_secs(1200);

/// A move waits at least so long for a commit, which is time for all to hear of it.
pub const MOVE_COMMIT_PATIENCE: Duration = Duration::from_secs(2);

/// How many slow machines are named, or weighed for a move, at once. Each name is in every directive.
pub const MAX_SLOW_MACHINES: usize = 8;

/// How long a broken link or a closed socket may go unexplained. The real cause, a death, shows well within this.
pub const SYMPTOM_GRACE: Duration = Duration::from_secs(1);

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

/// Local saves take a quarter of the credit, and leave the rest to commits.
pub const RUN_PER_LOCAL_STALL: u32 = 4 * RUN_PER_STALL;

/// One may take more once a crash would lose one part in so many of the work so far. Such saves grow ever rarer.
pub const LOCAL_SAVE_PARTS: u32 = 6;

/// A build's copies can grow dear faster than its credit grows. A lost machine should not cost hours, so after this much
/// work they are made at any cost.
pub const LONGEST_UNCOPIED: Duration = Duration::from_secs(15 * 60);

/// The same where parity stands in for those copies. Half of it, a rebuild and new parity make a lost machine's three minutes.
pub const LONGEST_UNCOVERED: Duration = Duration::from_secs(120);

/// Parity among so many machines takes a seventh of their saves. A larger set would spare little, and lose two more often.
pub const PARITY_SET_MACHINES: usize = 8;

/// A machine deals its streams out in such chunks, and holds two. The simulation's streams are tiny, and must fill several rows too.
pub const PARITY_CHUNK_BYTES: u32 = if cfg!(test) { 7 } else { 32 << 10 };

/// After so many failures in a row to make parity, an attempt goes back to commits.
pub const MOST_FAILED_COVERS: u32 = 3;

/// Each folder notes the names of so many other holders of its save. A launch without a longer run of hosts names only the first.
pub const NOTED_NEIGHBOURS: usize = 8;

/// A save is fetched only onto a disk that has one part in so many more free, for the next one.
pub const SAVE_GROWTH_PARTS: u64 = 4;

/// Nobody knows how long the next step will take, so any safe point will do once a cut costs this small a share.
pub const RUN_PER_TRIFLING_STALL: u32 = 100;

/// Cuts that the bound does not call for come no more often than this.
pub const LEAST_EARLY_INTERVAL: Duration = Duration::from_secs(1);

/// A smaller cut's price is that of the syncs and the messages, and says nothing of what a byte takes.
pub const LARGE_CUT_BYTES: u64 = 1 << 20;

/// A cut of this size is well past that, and takes even a slow disk a fraction of a second.
pub const SAMPLE_CUT_BYTES: u64 = 8 * LARGE_CUT_BYTES;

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

/// For so long after a commit, word that a rank waits may be from before it.
pub const STALE_WAIT: Duration = Duration::from_secs(1);

/// So many prompt commits in a row bind the ranks again. One may only have been at a cheap safe point.
pub const PROMPT_COMMITS: u32 = 2;

/// A shorter wait for a commit is not worth a line in the log.
pub const NOTABLE_HOLD: Duration = Duration::from_millis(100);

/// How fast a fast disk stores what the ranks' memory has gained. A commit that is slower by that guess starts earlier.
pub const ASSUMED_BYTES_PER_SECOND: f64 = 2e9;

/// A report is compared with so many others before it gets memory of its own. Machines differ by the last directive that
/// they have heard, by how far a commit has come, and by their numbers of ranks.
pub const MAX_POOLED: usize = 16;

/// How many waits `status` shows.
pub const MAX_SHOWN_WAITS: usize = 32;

/// The heartbeat for a timeout: several must fit in it, and a death must be named within 2 s.
pub fn beat(timeout: Duration) -> Duration {
    (timeout / 8).clamp(Duration::from_millis(10), Duration::from_millis(400))
}

/// How long a job that is asked to stop may go without storing anything. A safe point may be a whole interval away.
pub fn stop_patience(timeout: Duration) -> Duration {
    timeout.max(LOSS_TARGET)
}

/// An agent that queues for a core can be silent for seconds. So a silence is mentioned only after this long, or after
/// a third of the timeout or half of the time to a take-over, if that is less.
pub const NOTABLE_SILENCE: Duration = Duration::from_secs(5);

/// The least silence after which others take over a machine's ranks. It outlasts three losses of one packet in a row,
/// and leaves a restart 6 of the 10 s that a lost machine may cost.
pub const LEAST_PATIENCE: Duration = Duration::from_secs(4);

/// After a silence that has ended by itself, one must be this many times as long to end an attempt.
pub const LAPSE_MARGIN: u32 = 2;

/// The silences of one machine alone lengthen the wait to this at most. It leaves a restart 3 of the 10 s.
pub const MOST_LONE_PATIENCE: Duration = Duration::from_secs(7);

/// A machine that is out of reach in spells, or for some others only, may cost this much more than a silent one. So a
/// silence that was just short enough does not count against it once its links have healed.
pub const REACH_MARGIN: Duration = Duration::from_secs(1);

/// No more is counted of one silence, or of one suspension of a rank. Those that go on have deadlines of their own.
pub const LONGEST_SPELL: Duration = MOST_LONE_PATIENCE;

/// Each second in which a machine is well makes up for so many in which it was not.
pub const PAYBACK: f32 = 0.5;

/// Over about so long, a machine's holdups are compared with the typical one's.
pub const HABIT_MEMORY: Duration = Duration::from_secs(30);

/// A sound disk syncs at least so fast, as one spinning disk does beside other work.
pub const LEAST_SYNC_BYTES_PER_SECOND: f64 = 30e6;

/// How soon a silence that has ended by itself is half forgotten.
pub const LAPSE_HALF_LIFE: Duration = Duration::from_secs(120);

/// A machine has caught up once a pass over its ranks takes no longer than this. What is left for the restart is about as much.
pub const QUICK_PASS: Duration = Duration::from_secs(1);

/// A machine that copies at this speed has a sound link, so the job may wait for what it cannot copy ahead. It is under half
/// of what 100 Mbit/s carry.
pub const LEAST_COPY_BYTES_PER_SECOND: f64 = 5e6;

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

/// How many entries of their lists all hosts together offer the leader at once, which is under 1 MB. Each offers a few.
pub const OFFERED_ENTRIES: usize = 16_384;
pub const LEAST_OFFERED_ENTRIES: usize = 16;

/// What a cut may cost beyond its price and the credit before the ranks decline it, as far as the margin has that left.
/// With less than the least, a state that grows at all could be declined again and again.
pub const UNFORESEEN_COST: RangeInclusive<Duration> = Duration::from_millis(300)..=Duration::from_millis(1200);

/// No step is expected to make a state larger than so many times the memory that the ranks had before it.
pub const STATE_GROWTH: u64 = 8;

/// Members that lack disk or files are left without ranks, one attempt after another. Beyond so many, the trouble may not
/// be theirs, so the search lasts only for [`PROBATION_TIMEOUTS`], which the job would otherwise spend waiting.
pub const FEW_BYSTANDERS: usize = 4;

/// The requests that rank 0 is shown at a time, so that it can answer them in one pass.
pub const REQUESTS_AT_ONCE: usize = 8;

/// What one client may have at the desk: a pass that is under way, and the next.
pub const REQUESTS_PER_CLIENT: usize = 2 * REQUESTS_AT_ONCE;

/// Once a desk keeps this much that a client has not said it has, that client gets no further pass.
pub const KEPT_REPLY_BYTES: u64 = 64 << 10;

/// The clients that one agent takes. Each costs 1 KiB while it is idle.
pub const MAX_CLIENTS: usize = 128;

/// What a client on a connection may ask room for, unless one request alone has more. Eight points of 16,000 parameters
/// can then share a pass while eight more are on their way.
pub const GUEST_SHARED_BYTES: u64 = 2 << 20;

/// Each client may have so much in requests outside the desk's account, and as much in replies. So short lines cost no
/// round trip for a grant, and the client says only with its next request that it has their replies.
pub const STANDING_BYTES: u64 = 4 << 10;

/// A client that neither uses its grant nor takes its replies for so long loses their room, if another waits for it.
pub const STALL: Duration = Duration::from_secs(3);

/// How long a client whose link has closed keeps its replies and its turn. One that lives calls again at once.
pub const SEAT_GRACE: Duration = Duration::from_secs(3);

/// A refusal that has been forgotten costs one more restart, if its client was away for so many others.
pub const KEPT_REFUSALS: usize = 16;

/// A list of hosts remembers so many earlier ones, by 8 bytes each. A host that has missed more changes needs `--join`.
pub const FORMER_LISTS: usize = 1024;

/// An agent takes the applications of so many hosts to the leader at once. Any others wait their turn.
pub const MOST_APPLICATIONS: usize = 64;

/// That of DNS.
pub const LONGEST_HOST_NAME: usize = 253;

/// For how long after a question about the job its machines measure their vitals. That outlasts the pause between scrapes.
pub const WATCH_TIME: Duration = Duration::from_secs(300);

/// A rank is named as slow if it is at work for this share of the time, and so many times as much as the typical one.
/// The shares are sampled, and among thousands of even ranks the busiest can seem 0.3 above the rest.
pub const LEAST_SLOW_RANK_SHARE: f32 = 0.75;
pub const SLOW_RANK_RATIO: f32 = 3.0;

/// The bounds by which the times of answers are counted. Evaluations take from milliseconds to minutes.
pub const ANSWER_SECONDS: [f64; 11] = [0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0, 100.0, 300.0, 1000.0];
