//! The messages on the socket between a rank and its agent.
//!
//! The rank leads: every [`ToRank`] but `Abort` answers one [`ToAgent`]. An attempt opens with
//! `Hello`, `Welcome`, `Ready`, `Start`, and closes with `Done`, `Release`.
//!
//! To the agent, a rank's durable state is a set of named *streams* of bytes. Images, journals and layers are the
//! rank's business.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Caching;
use crate::trace::Exchange;

/// From a rank to its agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToAgent {
    /// Answered by [`wire::send_files`](crate::wire::send_files) with the board, the payload, the machine's file
    /// of requests and the two files of the rank's port, then `Welcome`.
    /// To refuse, the agent passes no files and sends `Abort`.
    Hello {
        /// The rank's [`PROTOCOL_VERSION`](crate::PROTOCOL_VERSION).
        version: u32,
        /// From [`env::TOKEN`](crate::env::TOKEN).
        token: String,
        /// The rank that this process claims.
        rank: u32,
        /// The solver's name for the job. A folder that holds another job is refused.
        fingerprint: [u8; 32],
    },
    /// The rank has opened its port. Answered by `Start` once every rank of the job has.
    Ready,
    /// The rank's part of a commit. The appended bytes of each edit follow raw, in order.
    Cut(Cut),
    /// Answered by `Data`. Reads see the commit that the attempt started from, or the newest one that this rank
    /// has awaited, provided that it has made no cut since that edits the stream.
    Read {
        /// `Some` reads a rank of [`Welcome::inherited`] in place of this rank's own streams.
        inherited_rank: Option<u32>,
        /// The stream's name.
        stream: String,
        /// Which of its bytes.
        range: Range<u64>,
    },
    /// The job's result, from rank 0 after a commit that covers it. It may come again after a restart.
    Publish(Vec<u8>),
    /// Rank 0 wants the oldest request that has no answer yet. Answered by `Request`, whenever there is one.
    NextRequest,
    /// Rank 0 asks whether there is such a request. Answered by `HasRequests`, at once.
    PeekAtRequests,
    /// Rank 0's answer to a request. It may come again after a restart; the first one counts.
    Answer {
        /// From `Request`.
        id: u64,
        /// The answer.
        bytes: Vec<u8>,
    },
    /// The rank cannot go on. It waits to be killed, or for `Abort` with the agents' verdict.
    Failed(Failure),
    /// The solver has finished. Answered by `Release` once every rank's has.
    Done(Stats),
    /// A sentence for the job's log.
    Notice(String),
    /// From rank 0.
    Sizing(Sizing),
    /// Bytes that go before those of the next `Publish`, `Answer` or `WriteTimeline`, so that a rank need not hold them all.
    Part(Vec<u8>),
    /// The rank's next exchanges, if the job is traced.
    Exchanges(Vec<Exchange>),
    /// The rank has told of all its exchanges. Answered by `Timeline`.
    TakeTimeline,
    /// These bytes of the machine's timeline. Answered by `TimelinePart`.
    ReadTimeline(Range<u64>),
    /// From rank 0: the parts so far are some machine's timeline.
    WriteTimeline {
        /// No other machine's follows.
        is_last: bool,
    },
    /// From rank 0, before a cut: the solver has ended steps that the commit which it resumed from lacks.
    HasSteps,
    /// Shortens a stream and appends to it, between two cuts. The bytes follow raw. No commit holds the change until a
    /// cut edits that stream, which it must do with one edit that keeps the stream's start.
    Deposit(Edit, Caching),
    /// Like `Cut`, for an order at [`Level::LocalSave`](crate::Level::LocalSave). The rank cannot await it.
    LocalSave(Cut),
    /// These bytes of a stream, as all cuts and deposits so far have left it. Answered by `Data`.
    ReadDeposited(String, Range<u64>, Caching),
    /// Asks for the [`ToRank::Places`] of so many of such a stream's first bytes.
    Locate(String, u64),
    /// Asks for a *plot*, which is room in a file for the deposits that a stream expects. It lasts until the stream's next such
    /// question or `Deposit`.
    AskPlot(Edit, Caching),
    /// Like `Deposit`, but the rank has written the bytes to its plot, after any earlier ones.
    Plotted {
        /// It keeps the whole stream.
        edit: Edit,
        /// The CRC-32 of each [`BLOCK_BYTES`](crate::BLOCK_BYTES).
        checksums: Vec<u32>,
        /// How long the write took.
        time: Duration,
    },
    /// From rank 0. Answered by `Current`, once every machine has shown that no later attempt has begun.
    CallRoll,
    /// Under [`Welcome::is_only_copy`], before a cut that is not awaited. That cut is answered by `Lost`.
    CheckNextCut,
    /// The answer to [`ToRank::Lost`]: those of the streams that the rank has, whole. Their bytes follow raw.
    Mend(Vec<Edit>),
    /// Under [`Welcome::is_only_copy`]. Answered by `IsWhole`, after a look at this machine's files of the last commit.
    CheckCommit,
    /// Rank 0 of a job that starts anew wants the next request of its recap. Answered by `Request`, at once.
    NextOfRecap,
    /// Before `Done`: files that this rank has written on other hosts, and that this one lacks.
    LacksFiles(Vec<crate::WrittenFile>),
}

/// What is known of a job's size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Sizing {
    /// The solver has begun its rounds without saying.
    Undeclared,
    /// The ranks build in order to find out. Their cuts save that count, and say nothing of whether the job fits.
    OnTrial,
    /// What they found, in the solver's own form.
    Counted(Vec<u8>),
    /// Part of the answer, in the solver's own form. It is shown even if the rest does not fit.
    Interim(Vec<u8>),
    /// The trial is over, and the job fits.
    Admitted {
        /// What the worst process needs.
        need_bytes: u64,
        /// The last one of the trial.
        safe_point: u64,
    },
    /// From each rank of a solver with steps, before a cut at which the ranks do not meet.
    Alike {
        /// That of the cut.
        safe_point: u64,
        /// Of all that they must have alike. No commit may hold ranks that differ in it.
        digest: u64,
    },
    /// The cut that follows is to leave the commit of the old P in place, since the job may not fit at the new one.
    Provisional {
        /// That of the cut. All earlier cuts at this P were provisional too.
        safe_point: u64,
    },
    /// The attempt begins to take requests, with so much memory.
    Serving(Budgets),
    /// The worst process needs so many bytes at least.
    Need(u64),
    /// A request has taken longer than any before it in this attempt.
    LongestRequest(std::time::Duration),
    /// The commit holds no finished points of the job file, and no resized work.
    NoResults,
    /// The state has work that went on after a resize, whose last bits no new build has.
    ResizedWork,
}

/// The memory of all ranks in an attempt, on which it depends whether a request fits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Budgets {
    /// The least budget of any rank, and the sum of all.
    pub bytes: [u64; 2],
    /// The same, less what chance may have added to a share of a machine's free memory.
    pub sure_bytes: [u64; 2],
    /// A journal takes some of it.
    pub has_journal: bool,
}

impl Budgets {
    /// Whether a request that has outgrown `earlier` is worth another try.
    pub fn are_more_than(&self, earlier: &Self) -> bool {
        let has_grown = self.sure_bytes.iter().zip(earlier.bytes).any(|(&now, then)| now > then);
        has_grown || (earlier.has_journal && !self.has_journal)
    }
}

/// From an agent to one of its ranks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToRank {
    /// The terms of this attempt.
    Welcome(Welcome),
    /// The routers run.
    Start,
    /// The cut that asked to be awaited is now part of a commit.
    Committed,
    /// The bytes that were asked for follow raw. The agent has verified their checksums.
    Data,
    /// The answer to [`ToAgent::Locate`].
    Places(Places),
    /// The answer to [`ToAgent::AskPlot`]. A byte follows, which brings the file if that can be shared.
    Plot(Range<u64>),
    /// The id of the oldest request, and its length with those of a few that follow it, or `None` when no more will
    /// come. Their bytes lie back to back in the machine's file of requests, until the rank asks again.
    ///
    /// With no lengths, it asks the ranks to commit and then to ask again.
    Request(Option<(u64, Vec<u64>)>),
    /// The answer to `PeekAtRequests`.
    HasRequests(bool),
    /// The job is over, and the rank may exit.
    Release,
    /// The attempt is over, for this reason. It may come at any time between messages.
    Abort(String),
    /// The bytes in the machine's timeline for the rank that asks last, and 0 for the others.
    Timeline(u64),
    /// No bytes if the timeline lacks those that were asked for.
    TimelinePart(Vec<u8>),
    /// Before the welcome. The rank says `Ready`, so that its files are checked, as it will again after that.
    ShowCode,
    /// The answer to [`ToAgent::CallRoll`].
    Current,
    /// The streams of the rank's last cut that the disk has lost. It comes again after each `Mend`, until it names none or
    /// the cut is `Committed`.
    Lost(Vec<String>),
    /// The answer to [`ToAgent::CheckCommit`].
    IsWhole(bool),
}

/// What a rank learns when it joins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    /// P.
    pub size: u32,
    /// This rank's place on the board.
    pub local_rank: u32,
    /// Whether every rank on this host has a core to itself, so that polling harms nobody.
    pub own_core: bool,
    /// The most that this process may hold.
    pub memory_bytes: u64,
    /// What its machine has for each of its ranks.
    pub share_bytes: u64,
    /// The user's `--memory`, whether or not this process can have that.
    pub given_bytes: Option<u64>,
    /// What the disk had free for one copy of each rank's cuts when the attempt began.
    pub disk_bytes: u64,
    /// The bytes of the path of a folder on a disk, in which the rank may make files with no name.
    pub shelf_folder: Option<Vec<u8>>,
    /// From the last [`Sizing::Admitted`] that this agent has heard.
    pub admitted_bytes: Option<u64>,
    /// The `id` of the [`Failure::RequestTooLarge`] that has ended the last attempt.
    pub refused: Option<u64>,
    /// False under `--no-commit`: the rank then sends no cuts.
    pub commits: bool,
    /// Its cuts get no second copy, so it may be asked for what the disk has lost.
    pub is_only_copy: bool,
    /// The user has chosen an interval for commits, so the disk is to get no more than it must between them.
    pub spares_disk: bool,
    /// Whether the code that the rank loads is part of the job's identity.
    pub lists_code: bool,
    /// Whether the rank is to tell of its exchanges.
    pub is_traced: bool,
    /// Whether the state folder outlives a successful run.
    pub folder_is_kept: bool,
    /// The rank cuts by itself at the first safe point after every so many rounds. Orders still apply.
    pub commit_every: Option<u64>,
    /// The commit to carry on from.
    pub resume: Option<Resume>,
    /// Whether that commit was made in this launch.
    pub is_resume_of_this_launch: bool,
    /// Whether the user has accepted both a change and the loss of the commits since the last image.
    pub may_drop_journal: bool,
    /// The user has given `--accept-loss`.
    pub accepts_loss: bool,
    /// When the job has changed its P and has no commit at the new one yet: the old P, and the state of each old
    /// rank `r` for which `r % size` is this rank. They come beside a provisional `resume` too.
    pub inherited: Option<(u32, Vec<(u32, Resume)>)>,
    /// Names this machine's own disk, for as long as that is not lost.
    pub disk: u64,
}

/// One rank's share of a commit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resume {
    /// The safe point at which it was cut.
    pub safe_point: u64,
    /// The rounds that it covers.
    pub round: u64,
    /// The name and length of each stream that is not empty.
    pub streams: Vec<(String, u64)>,
    /// It was cut after [`Sizing::Provisional`], so the commit of the old P is still there.
    pub is_provisional: bool,
}

/// One rank's state at a safe point, as changes to its previous cut.
///
/// Every rank cuts at the same safe points. A rank goes on computing, and may cut again, before the commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// Counts from 1 over the job's life, and names the commit.
    pub safe_point: u64,
    /// The rounds completed. Two cuts may share a round.
    pub round: u64,
    /// Those of one stream are adjacent, and it becomes their results, joined. Other streams stay as they are.
    pub edits: Vec<Edit>,
    /// The rank waits for `Committed`.
    pub awaited: bool,
    /// The number of the newest [`Order`](crate::Order) that the rank has obeyed, with this cut or before. Else 0.
    pub obeyed: u64,
}

/// A stream becomes a range of its old bytes, followed by new ones. An empty stream does not exist.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edit {
    /// The stream's name, which is any text.
    pub stream: String,
    /// The old bytes that stay.
    pub keep: Range<u64>,
    /// How many new bytes follow.
    pub append_bytes: u64,
}

/// Why a rank cannot go on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Failure {
    /// A link broke. The partner may be a bystander, so the agents look for the cause. A restart may help.
    LinkLost {
        /// The rank at its other end.
        partner: u32,
        /// What the system said.
        detail: String,
    },
    /// The memory budget cannot be met: exit status 3.
    Budget(String),
    /// The same for one request, which is refused. The job goes on from its last commit.
    RequestTooLarge {
        /// From [`ToRank::Request`].
        id: u64,
        /// What ran out.
        message: String,
    },
    /// The job itself is bad: exit status 2.
    Input(String),
    /// An error that a restart would only repeat: exit status 1.
    Fatal(String),
    /// Another launch may get further, as when a file of the solver's own cannot be written: exit status 75.
    Resumable(String),
    /// Bytes that the rank had put aside are damaged or lost. A restart from the last commit may help.
    Damaged(String),
}

/// What a rank measured about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stats {
    /// `VmHWM`, or the exact peak if that is more.
    pub peak_rss_bytes: u64,
    /// The largest resident size, without the error of the kernel's counter.
    pub exact_peak_rss_bytes: u64,
    /// The most private memory that it held.
    pub private_bytes: u64,
    /// `RssShmem` at the end.
    pub shared_bytes: u64,
    /// Retained routing metadata.
    pub routing_bytes: u64,
    /// Retained slot lists that never leave the process.
    pub local_bytes: u64,
    /// Retained entries sent, received or relayed, at their value's size and at least 8 bytes.
    pub traffic_bytes: u64,
    /// Frames sent in this attempt.
    pub messages: u64,
    /// Rings to other ranks and to its router.
    pub links: u64,
    /// Its share of the most that the kernel was seen to hold for the routers' sockets. The agent fills it in.
    pub socket_bytes: u64,
    /// Rounds over the job's life.
    pub rounds: u64,
}

/// Where a stream's bytes lie for now. The store may move them at any time, and delete those files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Places {
    /// The bytes of each file's absolute path.
    pub paths: Vec<Vec<u8>>,
    /// In the stream's order.
    pub pieces: Vec<Piece>,
}

/// Some bytes of a stream that follow each other in a file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// The number of its path.
    pub file: u32,
    /// Where it starts there.
    pub offset: u64,
    /// Its length.
    pub bytes: u32,
}
