//! Posts of items that each have one rank to go to.

use hashferry_core::{Buffer, Error, Plain, PostOptions, Result, World, engine};
use zerocopy::IntoBytes;

/// For a lane that no rank could have sent.
#[cold]
pub fn malformed() -> Error {
    Error::Malformed("what arrived in a post is not what its sender could have sent".into())
}

/// Appends a lane of whole items, and returns how many.
pub fn append<T: Plain>(items: &mut Buffer<T>, lane: &[u8]) -> Result<usize> {
    if !lane.len().is_multiple_of(size_of::<T>()) {
        return Err(malformed());
    }
    let new = items.extend_by(lane.len() / size_of::<T>())?;
    new.as_mut_bytes().copy_from_slice(lane);
    Ok(new.len())
}

/// Those of a post whose lanes are known to flood no rank, so that all leave at once.
pub fn even(has_more: bool) -> PostOptions<'static> {
    PostOptions { has_more, prompt_bytes: usize::MAX, ..PostOptions::default() }
}

/// Sends each string of bytes to its rank, where those of one source arrive back to back and in their order. Returns whether
/// any rank has more, and the largest of the ranks' first maxima, or 0. All ranks must call it.
#[inline(always)]
pub fn send<'a>(
    world: &mut World,
    strings: impl Iterator<Item = (u32, &'a [u8])> + Clone,
    options: PostOptions<'_>,
    receive: impl FnMut(u32, &[u8]) -> Result<()>,
) -> Result<(bool, u64)> {
    let mut lanes = vec![0; world.size() as usize];
    strings.clone().for_each(|(rank, string)| lanes[rank as usize] += string.len() as u32);
    let mut post = engine::post_with(world, &mut lanes, options)?;
    let frame = post.frame();
    for (rank, string) in strings {
        let start = lanes[rank as usize];
        lanes[rank as usize] = start + string.len() as u32;
        frame[start as usize..][..string.len()].copy_from_slice(string);
    }
    let mut delivery = post.exchange()?;
    delivery.read(receive)?;
    Ok((delivery.has_more(), delivery.maxima().first().copied().unwrap_or(0)))
}
