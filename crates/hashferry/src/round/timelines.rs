//! Bringing every machine's timeline to rank 0's agent, which writes the file of `--trace`.

use hashferry_control::{ToAgent, ToRank};

use crate::limits::PART_BYTES;
use crate::{Result, World};

impl World {
    /// All ranks must call it. It does nothing unless the job is traced.
    pub(crate) fn gather_timelines(&mut self) -> Result<()> {
        let (Some(tracer), Some(agent)) = (self.links.tracer.take(), &mut self.links.agent) else { return Ok(()) };
        agent.tell(&ToAgent::Exchanges(tracer.batch), &[])?;
        agent.tell(&ToAgent::TakeTimeline, &[])?;
        let own = agent.answer(|answer| if let ToRank::Timeline(bytes) = answer { Some(bytes) } else { None })?;

        let (rank, size) = (self.rank(), self.size());
        let mut holders = vec![0u8; size.div_ceil(8) as usize];
        holders[rank as usize / 8] = u8::from(!own.is_empty()) << (rank % 8);
        self.reduce(&mut holders, |mine, theirs| mine | theirs)?;
        let holds = |&other: &u32| holders[other as usize / 8] >> (other % 8) & 1 == 1;
        for holder in (0..size).filter(holds).filter(|&holder| rank == 0 || rank == holder) {
            let mut length = [own.len()];
            self.hand(holder, &[own.len()], 0, &mut length)?;
            for start in (0..length[0]).step_by(PART_BYTES) {
                let mut part = vec![0; PART_BYTES.min(length[0] - start)];
                let sent = if rank == holder { &own[start..][..part.len()] } else { &part.clone()[..] };
                self.hand(holder, sent, 0, &mut part)?;
                self.tell_from_first(&ToAgent::Part(part))?;
            }
            self.tell_from_first(&ToAgent::WriteTimeline { is_last: !(holder + 1..size).any(|later| holds(&later)) })?;
        }
        Ok(())
    }

    fn tell_from_first(&mut self, message: &ToAgent) -> Result<()> {
        self.links.agent.as_mut().filter(|_| self.links.rank == 0).map_or(Ok(()), |agent| agent.tell(message, &[]))
    }
}
