//! The command line's bounds.

use std::time::Duration;

/// Machines are numbered with 16 bits.
pub const MACHINES: usize = u16::MAX as usize;

/// A host file or a secret file. This is room for the most machines, with long names.
pub const SMALL_FILE_BYTES: u64 = 16 << 20;

/// Whoever records a handshake can try secrets against it at leisure, so a short one protects nothing.
pub const SECRET_MIN_BYTES: usize = 16;

/// Points that are read ahead of the one being evaluated.
pub const POINTS_AHEAD: usize = 16;

/// The lines without a reply that have been parsed. Each takes a few hundred bytes, however short it is.
pub const REPLIES_DUE: usize = 4096;

/// Between the progress lines of a log: often enough to see a stall, and under a megabyte a day.
pub const LOG_PERIOD: Duration = Duration::from_secs(10);

/// Longer time-outs mean "never" just as well, and adding them to a clock could overflow.
pub const TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// Between two tries to find this host among names that do not all resolve.
pub const LOOKUP_PAUSE: Duration = Duration::from_millis(500);

/// The longest name in the DNS.
pub const HOST_NAME_BYTES: usize = 253;

/// Bracketed ranges in one entry of a host list. Each is one level of recursion; real names have up to five.
pub const RANGES_IN_A_NAME: usize = 8;

/// The last commit is deleted only once the next one is whole.
pub const COMMITS_ON_DISK: u64 = 2;

/// Even on a tight disk, files keep a little garbage, and there is an index beside them.
pub const COMMIT_PER_GARBAGE: u64 = 8;

/// An agent learns of its disk's room once a second, and keeps this much free for each core that writes. So only a job that is far
/// larger can be left to skip the cuts that have no room. Its first commit takes as much again.
pub const UNFORESEEN_DISK_BYTES: u64 = 64 << 20;
pub const MOST_WRITING_CORES: u64 = 16;

/// The least disk for a machine's folder. However small its commits are, it has a ledger, 256 KiB each of garbage and
/// of index before a tidy-up, and that tidy-up's copies.
pub const LEAST_FOLDER_BYTES: u64 = 1 << 20;

/// The same under `--commit-every`, which adds a journal and the cuts in flight. Small jobs have taken up to 2.3 MiB.
pub const LEAST_JOURNALLED_FOLDER_BYTES: u64 = 4 << 20;

/// How often `--points -` checks that somebody still reads its output.
pub const DRIVER_CHECK: Duration = Duration::from_millis(500);

/// Up to this P, `plan` counts a job for several hosts at its own P, which gives an exact figure and takes little
/// longer than on fewer.
pub const EXACT_COUNT_PROCESSES: u32 = 256;

/// What the launcher takes to read a step, keep it and pass it on, for each byte of its line.
pub const BYTES_PER_BYTE_OF_STEP: u64 = 8;

/// Once the job has finished, a host other than the first waits so long for more of a piped input of its own. A copy
/// that a starter passes on lags by far less, and a pipe that is merely left open costs this at every exit.
pub const OTHER_INPUT_PAUSE: Duration = Duration::from_millis(500);

/// For a pipe of points it waits this much longer, even if no program is seen to write to it.
pub const LEFT_OPEN_PAUSE: Duration = Duration::from_secs(10);

/// How long `status` waits for any host to answer.
pub const STATUS_PATIENCE: Duration = Duration::from_secs(5);

/// The connections that `--metrics` serves at once, each on a thread.
pub const METRICS_CALLERS: usize = 16;

/// The longest request that it takes. Those of Prometheus have 300 bytes.
pub const METRICS_REQUEST_BYTES: usize = 8 << 10;

/// How long it waits for a caller to send or to read.
pub const METRICS_PATIENCE: Duration = Duration::from_secs(10);

/// It asks the job no more often than this.
pub const METRICS_PAGE_LIFE: Duration = Duration::from_millis(500);
