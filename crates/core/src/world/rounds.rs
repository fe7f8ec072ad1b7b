//! The calls that run rounds.

use crate::error::require;
use crate::limits::MAX_RADIX;
use crate::{Arrivals, Buffer, Combine, Post, PostOptions, Records, Result, RoundKind, Route, Value, World};

impl World {
    /// Sends records to their owners, whoever those are. All ranks must call it.
    ///
    /// `receive` is called with the records that arrive here, a bounded share at a time.
    pub fn open_round(
        &mut self,
        records: Records<'_>,
        combine: Combine,
        receive: impl FnMut(Arrivals<'_>) -> Result<()>,
    ) -> Result<Route> {
        self.rounds.open_round(records, combine, receive)
    }

    /// Sends records whose hashes are hashes of this rank XOR `shift`. All ranks must call it, with the same shift.
    ///
    /// Each rank exchanges one frame with each of its few possible partners, and waits for nobody else.
    pub fn shift_round(
        &mut self,
        shift: u32,
        records: Records<'_>,
        receive: impl FnMut(Arrivals<'_>) -> Result<()>,
    ) -> Result<Route> {
        self.rounds.shift_round(shift, records, receive)
    }

    /// Runs a round of either kind.
    pub fn round(
        &mut self,
        kind: RoundKind,
        records: Records<'_>,
        receive: impl FnMut(Arrivals<'_>) -> Result<()>,
    ) -> Result<Route> {
        self.rounds.round(kind, records, receive)
    }

    /// Sends `width` values for each record that this rank sent, and sets `arrived` to those of the records that
    /// arrived here. All ranks must call it.
    pub fn forward<V: Value>(
        &mut self,
        route: &Route,
        width: usize,
        sent: &[V],
        arrived: &mut Buffer<V>,
    ) -> Result<()> {
        self.rounds.forward(route, width, sent, arrived)
    }

    /// Replies with `width` values for each record that arrived here, and sets `answers` to the replies to the
    /// records that this rank sent. All ranks must call it.
    pub fn backward<V: Value>(
        &mut self,
        route: &Route,
        width: usize,
        replies: &[V],
        answers: &mut Buffer<V>,
    ) -> Result<()> {
        self.rounds.backward(route, width, replies, answers)
    }

    /// The route of the entries whose flags are not zero. All ranks must call it.
    ///
    /// Both ends of an entry must give it the same flag; [`backward`](Self::backward) or [`forward`](Self::forward)
    /// carries flags from one end to the other. The owners' flags travel back, and any difference is an error.
    pub fn keep(&mut self, route: &Route, sent_flags: &[u8], arrived_flags: &[u8]) -> Result<Route> {
        self.rounds.keep(route, sent_flags, arrived_flags)
    }

    /// Starts a round in which this rank has `sizes[r]` bytes for each rank `r`, itself included. All ranks must call it.
    ///
    /// Each size is replaced by the offset of its lane in [`Post::frame`]. Send much data in several posts of up to a
    /// few MB, and say with `has_more` that another follows. However skewed the lanes, a rank then holds no more than a
    /// few times the largest post, and 512 bytes for each rank.
    ///
    /// ```
    /// # hashferry_core::local::run(3, |world| {
    /// let (rank, mut lanes) = (world.rank(), vec![1; world.size() as usize]);
    /// let mut post = world.post(&mut lanes, false)?;
    /// lanes.iter().for_each(|&offset| post.frame()[offset as usize] = rank as u8);
    /// post.send(|source, bytes| Ok(assert_eq!(bytes, [source as u8])))
    /// # }).unwrap();
    /// ```
    pub fn post(&mut self, sizes: &mut [u32], has_more: bool) -> Result<Post<'_>> {
        self.rounds.post(sizes, PostOptions { has_more, ..PostOptions::default() })
    }

    /// The rounds since the job began or was last resized. Replays count; reductions and broadcasts do not.
    ///
    /// A solver with steps may ask only where it may run a round.
    pub fn rounds(&self) -> u64 {
        self.state.note_look();
        self.rounds.round
    }

    /// Raises the round counter, so that it can follow a solver's own numbering. All ranks must call it.
    pub fn skip_to_round(&mut self, round: u64) {
        self.rounds.round = self.rounds.round.max(round);
    }

    /// Makes open rounds cross a grid of ranks, with at most so many ways out of a hop, from 2 to 32. All ranks must call it.
    ///
    /// Without it the library chooses, which is faster beyond 64 processes. It changes the order in which contributions arrive, so a
    /// commit keeps it.
    pub fn set_radix(&mut self, radix: u32) -> Result<()> {
        require!((2..=MAX_RADIX).contains(&radix), "the radix is {radix}, but must be from 2 to {MAX_RADIX}");
        // The commit has the radix of the last call, which may lie in a step that is skipped.
        let is_superseded = self.is_resumed()
            && self.inherited_size().is_none()
            && (self.state.is_repeating_code_between_steps(&self.commits)
                || !self.state.is_used && self.commits.is_unread(&mut self.rounds)?);
        if !is_superseded {
            self.rounds.use_radix(radix);
        }
        Ok(())
    }

    /// Frees the buffers that rounds and replays reuse, which stay as large as the largest so far.
    pub fn release_scratch(&mut self) {
        self.rounds.release_scratch();
    }
}

#[cfg(test)]
mod tests {
    use crate::limits::DIRECT_SHIFTS;
    use crate::{Direction, Ends, Records, first_hash, local, owner};

    #[test]
    fn shifts_past_the_cap_are_relayed_and_replay_both_ways() {
        for (size, radix) in [(1, 16), (8, 2), (16, 4), (7, 16), (12, 3), (13, 2)] {
            let arrived = local::run(size, |world| {
                world.set_radix(radix)?;
                // No shift of so small a job has these leading bits, so none gets a direct link.
                assert!(
                    (1 << 20..).take(DIRECT_SHIFTS).all(|bits| world.rounds.direct_shifts.admit(bits << 1, 1 << 31))
                );
                let (rank, mut total) = (world.rank(), 0);
                for shift in (0..12u32).map(|round| round.wrapping_mul(0x9E37_79B9)) {
                    let own = first_hash(rank, size)..first_hash(rank + 1, size);
                    let sent: Vec<u32> = own.step_by(1 << 24).take(10).map(|hash| hash as u32 ^ shift).collect();
                    let mut keys = Vec::<u32>::new();
                    let route = world.shift_round(shift, Records::fixed(&sent, &sent, 1), |new| {
                        keys.extend(new.elements::<u32>());
                        Ok(())
                    })?;
                    assert!(keys.iter().all(|&key| owner(key, size) == rank));
                    let layer = world.retain(&route, Ends::new(&sent), Ends::new(&keys))?;
                    let replay = world.begin(layer, Direction::Both, |ends, out| out.copy_from_slice(ends.slots))?;
                    replay.finish(|ends, values: &[u32]| {
                        assert_eq!(ends.slots, values);
                        total += values.len();
                    })?;
                }
                Ok(total)
            });
            assert_eq!(arrived.unwrap().iter().sum::<usize>(), 2 * 12 * 10 * size as usize, "P = {size}");
        }
    }
}
