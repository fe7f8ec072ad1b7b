//! Work that was done for requests, which a later attempt can do without.
//!
//! It may have outgrown the budget since it was saved, or have had a larger one. Reading it back must not stop a job that
//! fits by itself.

use serde::{Deserialize, Serialize};

use super::Commits;
use crate::admission::Admission;
use crate::round::Rounds;
use crate::{Result, Save};

const REGION: &str = "spare work";

/// State that is read back lies in other pages than it did. That takes at most one part in so many.
const MARGIN_PARTS: u64 = 32;

/// For the commit and the letter that come before an attempt's first request.
const MARGIN_BYTES: u64 = 256 << 10;

/// What an image says of such work. Terms that were propagated afresh are always part of it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Spare {
    /// All that the rank had charged, and what it had freed only for a while.
    used_bytes: u64,
    /// The engine's build is part of it too, and so are the layers.
    pub has_build: bool,
}

impl Spare {
    /// Marks the image as holding such work, with or without the layers. A rank that reads it back has `used_bytes` charged.
    pub fn save(save: &mut Save<'_>, used_bytes: u64, has_build: bool) {
        save.value(REGION, &Self { used_bytes, has_build });
    }
}

impl Commits {
    /// The commit's spare work, and whether every rank has room to read it back. All ranks must call it.
    pub(super) fn weigh_spare_work(
        &mut self,
        rounds: &mut Rounds,
        admission: &Admission,
    ) -> Result<Option<(Spare, bool)>> {
        let Some(spare) = self.saved().optional_value::<Spare>(REGION)? else { return Ok(None) };
        let bytes = if admission.outgrown_work().is_some() { admission.room_bytes() } else { spare.used_bytes };
        Ok(Some((spare, all_have_margin(rounds, admission, bytes)?)))
    }
}

/// Whether every rank has room to go on beside so many bytes. All ranks must call it.
pub(crate) fn all_have_margin(rounds: &mut Rounds, admission: &Admission, bytes: u64) -> Result<bool> {
    let mut fits = [u8::from(bytes + bytes / MARGIN_PARTS + MARGIN_BYTES <= admission.room_bytes())];
    rounds.all_reduce(&mut fits, u8::min)?;
    Ok(fits == [1])
}
