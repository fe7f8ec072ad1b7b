//! Every bound of the transport, with its reason. None of them changes what a rank receives.

use std::time::Duration;

use crate::Placement;

/// A machine with more ranks than this has no rings between them, since each takes a page at least.
pub const MAX_PAIRED_RANKS: usize = 64;

/// Where ranks share cores: a router moves a value in about the time in which this many ranks make one each.
pub const RANKS_PER_ROUTER: usize = 4;

/// More routers than this on one machine only add messages: the network or the memory bus is full by then.
pub const MAX_ROUTERS: usize = 32;

/// Up to so many machines are one hop apart. A further hop doubles the bytes that the network carries.
pub const MAX_UNRELAYED_MACHINES: u32 = 64;

/// The most ways out of one hop between more machines than that.
pub const ROUTER_RADIX: u32 = 32;

/// The same on the grid for small spreads. With narrower hops, their latencies would outweigh the messages saved.
pub const NARROW_ROUTER_RADIX: u32 = 8;

/// The most links of a router among 3,000 machines, which is what its descriptors are planned for. Near 1,000 it has 138.
pub const MAX_ROUTER_LINKS: u32 = 4 * ROUTER_RADIX + 2 * NARROW_ROUTER_RADIX;

/// A message costs as much as carrying so many bytes. Plain TCP gave 27 KB, and virtual machines 31, but a router also sorts
/// what it relays. Tests make it tiny.
pub const MESSAGE_COST_BYTES: u64 = if cfg!(test) { 256 } else { 24 << 10 };

/// A hop's latency costs as much as four messages.
pub const HOP_COST_BYTES: u64 = 4 * MESSAGE_COST_BYTES;

/// The least for the ring between a rank and its router, both ways together.
pub const LEAST_PORT_BYTES: usize = 32 << 10;

/// The most shared memory that a rank maps for its rings. It shrinks with P, like the data.
pub fn shared_bytes(processes: u32) -> usize {
    match processes as usize {
        0..=1 => 0,
        2..=16 => (1 << 20) + LEAST_PORT_BYTES,
        17..=128 => (512 << 10) + LEAST_PORT_BYTES,
        more => ((64 << 20) / more).max(LEAST_PORT_BYTES),
    }
}

/// The most for the ring to its router, if large frames stay in boxes. The agent maps those of all its ranks. Beyond 64
/// processes, most small frames give way to spreads.
pub fn boxed_port_bytes(processes: u32, ranks: usize) -> usize {
    match processes {
        ..=64 => ((2 << 20) / ranks).min(128 << 10),
        65..=512 => 32 << 10,
        _ => 16 << 10,
    }
}

/// The same if there are no boxes, and so many ranks of a machine queue for cores. It is what each of 512 has anyway.
pub fn crowded_port_bytes(ranks: usize) -> usize {
    ((2 << 20) / ranks).max(128 << 10)
}

/// What one rank may have on its way to the ranks of one router, or waiting there until they ask for it, if
/// memory is ample.
pub fn credit_bytes(processes: u32) -> u32 {
    ((64 << 20) / processes).clamp(64 << 10, 2 << 20)
}

/// With less credit than two sheaves, every frame would need a message of credit.
const LEAST_CREDIT_BYTES: u32 = 32 << 10;

/// The early frames in a machine's routers may take the 8 MiB that are set aside for them, and half of the 1/32 that is left for the kernel.
fn waiting_bytes(room_bytes: u64) -> u64 {
    (8 << 20) + room_bytes / 64
}

/// What ranks may send to a router before they are asked.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Credit {
    /// What every rank has.
    pub sure_bytes: u32,
    /// What a rank has while its frame is wanted, and what the first few that ask for more have for good.
    pub full_bytes: u32,
    pub trusted_senders: usize,
}

impl Credit {
    /// Where each machine has so many routers, and the smallest has so much room for its ranks.
    ///
    /// If what may wait is too little to go round, all share one half, and the other goes to the routers' usual partners.
    pub fn fitted(processes: u32, routers: u32, room_bytes: u64) -> Self {
        // Credit counts a frame's bytes, and keeping a small one takes up to a quarter more.
        let router_bytes = waiting_bytes(room_bytes) * 4 / 5 / u64::from(routers);
        let each_bytes = (router_bytes / u64::from(processes)).min(credit_bytes(processes).into()) as u32;
        if each_bytes >= LEAST_CREDIT_BYTES {
            return Self::even(each_bytes);
        }
        let trusted_senders = (router_bytes / 2 / u64::from(LEAST_CREDIT_BYTES - each_bytes / 2)) as usize;
        Self { sure_bytes: each_bytes / 2, full_bytes: LEAST_CREDIT_BYTES, trusted_senders }
    }

    pub fn even(bytes: u32) -> Self {
        Self { sure_bytes: bytes, full_bytes: bytes, trusted_senders: 0 }
    }
}

/// Once a router owes a rank one part in so many of that, it repays it with the next frame that goes its way.
pub const ENCLOSED_CREDIT_PARTS: u32 = 8;

/// A rank's boxes: its six buffers for frames, as many while those are replaced, an engine's few, and some that a failure
/// has left.
pub const BOXES: usize = 32;

/// The room for one box in the shared file. It only has to exceed any rank's memory. Tests make it small.
pub const BOX_BYTES: u64 = if cfg!(test) { 1 << 20 } else { 1 << 40 };

/// A smaller frame is copied through the ring, which costs less than keeping count of a loan. Tests make it tiny.
pub const LENT_BYTES: usize = if cfg!(test) { 30 } else { 4 << 10 };

/// The lent frames of one rank that may wait for credit, while its router reads on to find its wishes.
pub const MAX_WAITING_LOANS: usize = 1024;

/// The most that the lanes of a sheaf take of their sender's credit. It travels whole, so a sender with less than
/// this left is repaid at once. That must be rare even with the least credit. Tests make it tiny.
pub const SHEAF_BYTES: usize = if cfg!(test) { 180 } else { 16 << 10 };

/// A router keeps the queues of so many pairs of ranks for the next pairs, if they have room for no more than so many
/// pieces. That covers an exchange among 16 ranks, and takes about 100 KiB.
pub const USED_MAIL: usize = 256;
pub const USED_MAIL_PIECES: usize = 4;

/// Further early pieces are packed if they have no more bytes than this. A larger one's record adds an eighth at most.
pub const PACKED_PIECE_BYTES: usize = 1 << 10;
/// A block of those. It is small, since each pair of ranks may have one that is nearly empty.
pub const PACKED_BLOCK_BYTES: usize = PACKED_PIECE_BYTES + size_of::<u16>();

/// A router returns its free pages once its ranks have taken back more than this of what they set aside for it.
pub const UNRETURNED_KIB: u32 = 512;

/// A frame travels in pieces of at most this size.
pub const PIECE_BYTES: usize = 64 << 10;

/// Copying so many bytes costs about as much as a system call. So a write of this size gains nothing by lingering.
pub const BULKY_BYTES: usize = 24 << 10;

/// What is fetched and sealed before it is written. A link whose socket is full holds that much.
pub const SEALED_AHEAD_BYTES: usize = if cfg!(test) { 1000 } else { 120 << 10 };

/// A hop message travels in parts of up to this size. Each link may be in the middle of one. Tests make them tiny.
pub const HOP_MESSAGE_PART_BYTES: usize = if cfg!(test) { 400 } else { 8 << 10 };

/// The most that is put into a part at once, so a longer segment travels in slices. Four fill a part.
pub const BUNDLE_BYTES: usize = HOP_MESSAGE_PART_BYTES / 4 - if cfg!(test) { 0 } else { 32 };

/// What is packed for one link before it is written. The kernel passes that down in two full bursts. Tests make it tiny.
pub const BURST_BYTES: usize = if cfg!(test) { 900 } else { 114 << 10 };

/// The places from which a router can read a frame of a spread. There is one for each way out of the widest hop.
pub const MARKS: usize = if cfg!(test) { 8 } else { MAX_UNRELAYED_MACHINES as usize };

/// The routers of a machine may hold this much of spreads, however large those are.
const LEAST_MACHINE_BYTES: usize = 704 << 10;

/// Or one part in so many of what one of its ranks has held, if that is more. Messages are then fewer and larger, and the
/// agent is still smaller than a rank.
const RANK_PARTS: usize = 3;

/// The least and the most of that for one router. With the most, a pass of one rank needs no word of readiness.
const ROUTER_BYTES: [usize; 2] = [140 << 10, 4 << 20];

/// What one router may hold of a spread.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allowance {
    /// What all of its sources together may send before it is ready. A spread within this costs no further message.
    pub early_bytes: usize,
    /// What may wait to share a write. A relay's writes have about twice its share of this for each way out.
    pub open_bytes: usize,
    /// What may wait to be written to its ranks' boxes.
    pub inbox_bytes: usize,
    /// It adds no more to the links of a hop while they have yet to take this much.
    pub backlog_bytes: usize,
    /// What it reads at once from a box or a socket.
    pub read_bytes: usize,
}

impl Allowance {
    /// For ranks that have held so many bytes. A router that serves 16 of them counts as a whole machine.
    ///
    /// No budget pays for it. So it stays within half of what early frames may take, as [`Credit::fitted`] has that.
    pub fn fitted(placement: &Placement, rank_bytes: usize, room_bytes: u64) -> Self {
        let (rails, ranks) = (placement.rails as usize, placement.router_of.len() / placement.routers.len());
        let least_bytes = (LEAST_MACHINE_BYTES / rails).max(LEAST_MACHINE_BYTES * ranks.min(16) / 16);
        let most_bytes = waiting_bytes(room_bytes) as usize / 2 / rails;
        let bytes =
            least_bytes.max(rank_bytes / RANK_PARTS / rails).min(most_bytes).clamp(ROUTER_BYTES[0], ROUTER_BYTES[1]);
        let [early_bytes, open_bytes, inbox_bytes] = [5, 3, 2].map(|parts| bytes / 10 * parts);
        let (backlog_bytes, read_bytes) =
            ((bytes / 11).clamp(32 << 10, 256 << 10), (bytes / 11).clamp(32 << 10, 64 << 10));
        Self { early_bytes, open_bytes, inbox_bytes, backlog_bytes, read_bytes }
    }

    /// What may wait for each of so many ranks.
    pub fn staged_bytes(&self, ranks: usize) -> usize {
        (self.inbox_bytes / ranks).clamp(2 * BUNDLE_BYTES, self.read_bytes)
    }
}

/// One of several routers keeps so much of what it has freed, to take again with no lock. It covers a burst.
pub const CACHED_BYTES: usize = 160 << 10;

/// An empty queue keeps room for so many records. Each link has four queues, which a burst fills in turn.
pub const IDLE_QUEUE_RECORDS: usize = 4;

/// Another router may have emptied a full socket of this one's, which brings no event. So it looks again after this.
pub const BACKLOG_CHECK: Duration = Duration::from_millis(1);

/// On a socket, a record shorter than this is copied to share a seal with others, which costs less than a seal of its
/// own. Tests make all three tiny.
pub const BATCHED_RECORD_BYTES: usize = if cfg!(test) { 40 } else { 2 << 10 };

/// The most that shares a seal. None of it can be used before all has come.
pub const BATCH_BYTES: usize = if cfg!(test) { 200 } else { 8 << 10 };

/// A longer record does not fit under one seal, and is cut into batches.
pub const LONE_RECORD_BYTES: usize = if cfg!(test) { 500 } else { hashferry_control::seal::MAX_BODY_BYTES };

/// A record's head is trusted this far with memory. The rest is found as its bytes arrive.
pub const MOST_RESERVED_BYTES: usize = 8 << 20;

/// The start of a frame that is fetched from every ring before any is read. The hardware finds the rest.
pub const RING_PREFETCH_BYTES: usize = 512;

/// While ranks queue for a core, their frames wait for each other, so as to share packets. They leave once no more
/// have come for this long, in case a rank computes for long or is suspended.
pub const QUIET_HOLD: Duration = Duration::from_millis(3);

/// They leave after this long in any case.
pub const LONGEST_HOLD: Duration = Duration::from_millis(30);

/// So many bytes for one neighbour fill their packets, and do not wait.
pub const HELD_BYTES: usize = 256 << 10;

/// A router lingers for about as long as the writes that it hopes to save would take.
pub const LINGER_PER_WRITE: Duration = Duration::from_micros(15);

/// It lingers no longer than this in any case.
pub const LONGEST_LINGER: Duration = Duration::from_micros(200);

/// The least wait before a packet is sent again. The kernel delays an acknowledgement by less than this, and by 40 ms at
/// most. So it can ride on the next round's data, where it would be a packet of its own.
pub const RESEND_AFTER: Duration = Duration::from_millis(60);

/// The same on a network that loses packets. It is two ticks of the slowest kernel clock, which is the least that every
/// kernel takes.
pub const LOSSY_RESEND_AFTER: Duration = Duration::from_millis(20);

/// The difference between the two, which each loss costs the whole job, is worth about so many packets' acknowledgements.
pub const PACKETS_PER_LOSS: u64 = 1000;

/// The kernel's structures for one socket, which it does not report: the socket, its inode and its file.
pub const IDLE_SOCKET_BYTES: u64 = 4 << 10;

/// How long a router polls before it sleeps, if every rank has a core. That covers the next exchange of a series of
/// small ones, and takes little from a rank that computes.
pub const ROUTER_POLL_TIME: Duration = Duration::from_micros(300);

/// A router that shares a core with its rank polls for so many turns, however long the rank's are. That is about 2 ms
/// while the rank waits too.
pub const ESCORT_TURNS: u32 = 32;

/// It keeps the core for so long while the rank has no news. Handing it over and getting it back costs about 5 µs.
pub const ESCORT_TURN: Duration = Duration::from_micros(60);

/// The time slice of a thread that polls, which is the least that the kernel takes. The usual one is up to 3 ms.
pub const POLLING_SLICE: Duration = Duration::from_micros(100);

/// A yield that takes this long has given the core to a task that computes. Sleeping would have cost less.
pub const LONG_YIELD: Duration = Duration::from_millis(1);

/// A break from polling lasts at most so many times the yield before it. Finding that the core is still crowded then
/// costs under 2% of the time.
pub const MOST_YIELDS_IN_A_BREAK: u32 = 64;

/// A rank that was suspended during a yield polls again after this.
pub const LONGEST_BREAK: Duration = Duration::from_secs(5);

/// A link that has brought nothing for so many of its agent's beats is silent. The two ends do not beat in step.
pub const SILENT_BEATS: u32 = 2;

#[cfg(test)]
mod tests {
    use super::{Allowance, Credit, Placement};

    /// In KiB, with one backlog and one read for each router.
    fn machine_kib((machines, ranks, rails): (u16, u16, u16), rank_bytes: usize, room_bytes: u64) -> usize {
        let seats = (0..machines).flat_map(|machine| (0..ranks).map(move |rank| (machine, rank % rails)));
        let one = Allowance::fitted(&Placement::new(seats), rank_bytes, room_bytes);
        (usize::from(rails) * (one.early_bytes + one.open_bytes + one.inbox_bytes + one.backlog_bytes + one.read_bytes))
            >> 10
    }

    #[test]
    fn spreads_take_under_a_mebibyte_beside_small_ranks_and_fit_what_is_set_aside_beside_any() {
        for machines in [2, 64, 256, 1024] {
            assert!([(1, 1), (16, 1), (16, 4)].iter().all(|&(ranks, rails)| machine_kib(
                (machines, ranks, rails),
                2 << 20,
                1 << 30
            ) < 1024));
        }
        for (shape @ (_, ranks, _), rank_mib) in [(8, 1, 1), (8, 8, 8), (4, 32, 32), (1, 512, 32)]
            .into_iter()
            .flat_map(|shape| [3, 100, 8000].map(|mib| (shape, mib)))
        {
            let room_kib = (usize::from(ranks) * rank_mib) << 10;
            assert!(
                machine_kib(shape, rank_mib << 20, (room_kib as u64) << 10) <= (8 << 10) + room_kib / 64,
                "{shape:?}"
            );
        }
    }

    #[test]
    fn the_frames_for_a_late_rank_fit_any_host_among_any_number_of_ranks() {
        for processes in [2, 32, 300, 4096, 16_384, 1 << 20] {
            for (routers, room_bytes) in [(1, 2 << 30), (4, 100 << 20), (32, 2 << 30), (32, 1 << 40)] {
                let Credit { sure_bytes, full_bytes, trusted_senders } = Credit::fitted(processes, routers, room_bytes);
                let more_bytes = trusted_senders as u64 * u64::from(full_bytes - sure_bytes);
                let bytes = u64::from(routers) * (u64::from(processes) * u64::from(sure_bytes) + more_bytes);
                assert!(bytes <= (8 << 20) + room_bytes / 64, "{bytes} bytes may wait");
            }
        }
    }
}
