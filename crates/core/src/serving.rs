//! What passes between rank 0 and the launcher: requests in, and answers and the result out. No rank need hold all of
//! a long one.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use hashferry_control::{ToAgent, ToRank};
use serde::Serialize;

use crate::agent::RequestFile;
use crate::bounds::{PART_BYTES, REQUEST_ROOM_PARTS};
use crate::round::Rounds;
use crate::{Error, Result, World};

/// The oldest requests without an answer. See [`World::share_requests`].
pub struct SharedRequests {
    /// The ids count up from this one.
    pub first_id: u64,
    /// All ranks of a machine share its offset, so use `read_at`.
    pub file: Arc<File>,
    /// Where each request lies in it.
    pub places: Vec<Range<u64>>,
}

/// Where requests of these lengths lie, back to back.
fn places(lengths: &[u64]) -> impl Iterator<Item = Range<u64>> {
    lengths.iter().scan(0, |end, length| Some(std::mem::replace(end, *end + length)..*end))
}

impl World {
    /// Waits for the launcher's oldest unanswered request: its id and bytes, or `None` when no more will come.
    ///
    /// Call it on rank 0, and broadcast what the others need.
    pub fn next_request(&mut self) -> Result<Option<(u64, Vec<u8>)>> {
        Ok(read_requests(self, 0)?.map(|(id, mut requests)| (id, requests.swap_remove(0))))
    }

    /// Like [`next_request`](Self::next_request), with up to seven more if they are waiting and the job leaves room for
    /// them in the budget. Their ids count up from the first, and they must be answered in order.
    pub fn next_requests(&mut self) -> Result<Option<(u64, Vec<Vec<u8>>)>> {
        read_requests(self, self.admission.spare_bytes() / REQUEST_ROOM_PARTS)
    }

    /// Waits for requests, and lets every rank read up to `most` of them from a file, until the next call. That takes
    /// none of a rank's memory, however long they are. `None` says that no more will come. All ranks must call it.
    ///
    /// If memory runs out before the next call, and not in a trial, the launcher refuses the first of them, and the job
    /// goes on from its last commit.
    pub fn share_requests(&mut self, most: usize) -> Result<Option<SharedRequests>> {
        self.share_requests_or_commit(most, |_| Ok(()))
    }

    /// The same, but all ranks call `commit` if the job needs one while they wait: the only copy of the last is
    /// damaged, or hosts have joined.
    pub fn share_requests_or_commit(
        &mut self,
        most: usize,
        mut commit: impl FnMut(&mut Self) -> Result<()>,
    ) -> Result<Option<SharedRequests>> {
        loop {
            match self.share_waiting(most)? {
                Some(shared) if shared.places.is_empty() => {
                    self.commits.stop_sparing_old_commit();
                    commit(self)?
                }
                shared => return Ok(shared),
            }
        }
    }

    fn share_waiting(&mut self, most: usize) -> Result<Option<SharedRequests>> {
        let Some(agent) = self.agent.clone() else { return Ok(None) };
        let own = &agent.requests;
        self.admission.tell_budgets(&mut self.rounds, self.commits.keep_journal())?;
        // This also waits for a slow rank that is still reading the last ones.
        let mut most_of_all = [u64::from(own.is_own_to_write), self.admission.new_peak_bytes()];
        self.all_reduce(&mut most_of_all, u64::max)?;
        let [has_other_files, peak_bytes] = most_of_all;
        self.admission.end_requests(peak_bytes)?;
        let waiting = if self.rank() == 0 { await_requests(self)? } else { None };
        let waiting = self.broadcast_value(&waiting)?;
        let refusable =
            waiting.as_ref().filter(|(_, lengths)| !lengths.is_empty() && !self.is_on_trial()).map(|(id, _)| *id);
        agent.set_refusable(refusable);
        let Some((first_id, lengths)) = waiting else { return Ok(None) };
        let places: Vec<_> = places(&lengths).take(most.max(1)).collect();
        self.admission.begin_requests(places.len());
        if has_other_files == 1 {
            copy_requests(&mut self.rounds, own, places.last().map_or(0, |place| place.end))?;
        }
        Ok(Some(SharedRequests { first_id, file: own.file.clone(), places }))
    }

    /// Whether the launcher has a request with no answer. It does not wait for one. All ranks must call it.
    #[doc(hidden)]
    pub fn is_request_waiting(&mut self) -> Result<bool> {
        let mut has_any = false;
        if let Some(agent) = self.agent.as_ref().filter(|_| self.rank() == 0) {
            agent.tell(&ToAgent::PeekAtRequests, &[])?;
            has_any = agent.answer(|message| if let ToRank::HasRequests(any) = message { Some(any) } else { None })?;
        }
        self.broadcast_value(&has_any)
    }

    /// The next request of the recap, in a job that builds again. All ranks must call it, before their first safe point.
    #[doc(hidden)]
    pub fn next_of_recap(&mut self) -> Result<Option<Vec<u8>>> {
        let mut request = None;
        if let Some(agent) = self.agent.as_ref().filter(|_| self.rank() == 0) {
            agent.tell(&ToAgent::NextOfRecap, &[])?;
            let given = agent.answer(|message| if let ToRank::Request(it) = message { Some(it) } else { None })?;
            request = given.map(|(_, lengths)| agent.requests.read(0..lengths[0])).transpose()?;
        }
        self.broadcast_value(&request)
    }

    /// Answers a request, on rank 0. Answering again after a restart does no harm.
    pub fn answer(&mut self, id: u64, bytes: &[u8]) -> Result<()> {
        let mut letter = Letter::default();
        letter.write(self, bytes)?;
        letter.answer(self, id)
    }
}

impl RequestFile {
    fn read(&self, place: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.file.read_exact_at(&mut bytes, place.start)?;
        Ok(bytes)
    }
}

/// Copies the start of rank 0's file to those of the other machines.
fn copy_requests(rounds: &mut Rounds, own: &RequestFile, bytes: u64) -> Result<()> {
    let mut part = Vec::new();
    for start in (0..bytes).step_by(PART_BYTES) {
        part.resize(PART_BYTES.min((bytes - start) as usize), 0);
        if rounds.rank() == 0 {
            own.file.read_exact_at(&mut part, start)?;
        }
        rounds.broadcast(0, &mut part)?;
        if own.is_own_to_write {
            own.file.write_all_at(&part, start)?;
        }
    }
    rounds.barrier()
}

/// The id of the oldest request, and the lengths of those that the agent has put in the file.
fn await_requests(world: &mut World) -> Result<Option<(u64, Vec<u64>)>> {
    // Running the solver again would get a later request.
    world.rounds.links.journal.abandon();
    let Some(agent) = &world.agent else { return Ok(None) };
    agent.tell(&ToAgent::NextRequest, &[])?;
    agent.answer(|message| if let ToRank::Request(request) = message { Some(request) } else { None })
}

/// The oldest request, and those after it that fit in `further_bytes`.
fn read_requests(world: &mut World, further_bytes: u64) -> Result<Option<(u64, Vec<Vec<u8>>)>> {
    let (Some((id, lengths)), Some(agent)) = (await_requests(world)?, &world.agent) else { return Ok(None) };
    if lengths.is_empty() {
        return read_requests(world, further_bytes);
    }
    let taken = places(&lengths).take_while(|place| place.end - lengths[0] <= further_bytes);
    Ok(Some((id, taken.map(|place| agent.requests.read(place)).collect::<Result<_>>()?)))
}

/// An answer or a result that rank 0 hands over while it writes it, and so never holds whole.
///
/// Nothing else may be published or answered until it is sent. On the other ranks its methods do nothing, so all may
/// run the same code.
#[derive(Default)]
pub struct Letter {
    unsent: Vec<u8>,
}

impl Letter {
    /// The most that one takes, with the message and the frame that carry a part.
    pub const MOST_BYTES: u64 = 8 * PART_BYTES as u64;

    /// Adds bytes. Without a launcher, they all stay in the letter.
    pub fn write(&mut self, world: &mut World, bytes: &[u8]) -> Result<()> {
        if world.rank() > 0 {
            return Ok(());
        }
        for some in bytes.chunks(PART_BYTES) {
            if self.unsent.len() + some.len() > PART_BYTES {
                self.send_part(world)?;
            }
            self.unsent.extend_from_slice(some);
        }
        Ok(())
    }

    /// Adds a small value, in postcard.
    pub fn write_value(&mut self, world: &mut World, value: &impl Serialize) -> Result<()> {
        if world.rank() > 0 {
            return Ok(());
        }
        let bytes =
            postcard::to_stdvec(value).map_err(|error| Error::Usage(format!("a value cannot be sent: {error}")))?;
        self.write(world, &bytes)
    }

    /// Like [`World::answer`].
    pub fn answer(self, world: &mut World, id: u64) -> Result<()> {
        let message = ToAgent::Answer { id, bytes: self.unsent };
        world.agent.as_ref().map_or(Ok(()), |agent| agent.tell_if_first(&message))
    }

    /// Like [`World::publish`], but later commits do not hold it, so a solver that resumes must publish it again.
    ///
    /// Without a launcher, rank 0 gets the bytes back.
    pub fn publish(mut self, world: &mut World) -> Result<Option<Vec<u8>>> {
        if world.rank() > 0 {
            return Ok(None);
        }
        self.send_part(world)?;
        world.commits.hand_over(Vec::new())?;
        Ok(world.agent.is_none().then_some(self.unsent))
    }

    fn send_part(&mut self, world: &mut World) -> Result<()> {
        let Some(agent) = &world.agent else { return Ok(()) };
        agent.tell(&ToAgent::Part(std::mem::take(&mut self.unsent)), &[])
    }
}
