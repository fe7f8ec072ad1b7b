//! A host that is the whole of its list, and that others could have joined.
//!
//! Only its folder knows whether they have. Without that, its command looks like a new job's, and it would answer clients
//! beside the job that it belongs to. So it waits for that job's call, unless the user has said that there is none.

use hashferry_store::Standing;

use crate::Config;
use crate::mutation::Mutation;

/// Why this host must wait to be called, if it must.
pub fn why_wait(config: &Config, standing: &Standing) -> Option<String> {
    let mut records = standing.seats.iter().filter(|seat| seat.record.is_some()).peekable();
    let what = if records.peek().is_some() { "is a copy" } else { "holds no job" };
    let is_in_doubt = config.may_have_grown
        && config.places() == 1
        && standing.lost_history.is_none()
        && records.all(|seat| seat.is_copy)
        && !Mutation::FoundUnasked.is_active();
    is_in_doubt.then(|| {
        format!(
            "{0} {what}, so this host waits to be called by any hosts that have joined its job. If there are none, stop it, \
             run `hashferry init --dir {0}` once, and launch again",
            config.folder
        )
    })
}
