//! Bringing every machine's timeline to rank 0's agent, which writes the file of `--trace`.

use hashferry_control::{ToAgent, ToRank};

use crate::Result;
use crate::agent::Agent;
use crate::bounds::PART_BYTES;
use crate::round::Rounds;

/// All ranks must call it. It does nothing unless the job is traced.
pub(crate) fn gather_timelines(rounds: &mut Rounds, agent: &Agent) -> Result<()> {
    let Some(tracer) = rounds.links.tracer.take() else { return Ok(()) };
    agent.tell(&ToAgent::Exchanges(tracer.batch), &[])?;
    agent.tell(&ToAgent::TakeTimeline, &[])?;
    let own_bytes = agent.answer(|answer| if let ToRank::Timeline(bytes) = answer { Some(bytes) } else { None })?;

    let (rank, size, messages) = (rounds.rank(), rounds.size(), rounds.links.messages);
    let mut holders = vec![0u8; size.div_ceil(8) as usize];
    holders[rank as usize / 8] = u8::from(own_bytes > 0) << (rank % 8);
    rounds.reduce(&mut holders, |mine, theirs| mine | theirs)?;
    let holds = |&other: &u32| holders[other as usize / 8] >> (other % 8) & 1 == 1;
    for holder in (0..size).filter(holds).filter(|&holder| rank == 0 || rank == holder) {
        carry_timeline(rounds, agent, holder, own_bytes)?;
        agent.tell_if_first(&ToAgent::WriteTimeline { is_last: !(holder + 1..size).any(|later| holds(&later)) })?;
    }
    // The job's count of messages is the same with a trace as without.
    rounds.links.messages = messages;
    Ok(())
}

/// Takes a timeline from its holder's agent to rank 0's. A whole one may be larger than what a budget has to spare.
fn carry_timeline(rounds: &mut Rounds, agent: &Agent, holder: u32, own_bytes: u64) -> Result<()> {
    let (mut length, is_holder) = ([own_bytes], rounds.rank() == holder);
    rounds.hand(holder, &[own_bytes], 0, &mut length)?;
    for start in (0..length[0]).step_by(PART_BYTES) {
        let range = start..length[0].min(start + PART_BYTES as u64);
        let (mut part, mut sent) = (vec![0; (range.end - range.start) as usize], Vec::new());
        if is_holder {
            agent.tell(&ToAgent::ReadTimeline(range), &[])?;
            sent = agent.answer(|answer| match answer {
                ToRank::TimelinePart(bytes) if bytes.len() == part.len() => Some(bytes),
                _ => None,
            })?;
        }
        rounds.hand(holder, &sent, 0, &mut part)?;
        agent.tell_if_first(&ToAgent::Part(part))?;
    }
    Ok(())
}
