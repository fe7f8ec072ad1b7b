//! What rank 0 says of the job's size, as the protocol and the user get it.

use hashferry_control::Sizing;
use hashferry_protocol::CrewView;
use hashferry_store::Results;

use super::Site;
use crate::Event;

const UNDECLARED: &str = "the solver has not declared its sizes, so it may run out of memory after it has committed; \
                          call `declare` before the first round to have a job that cannot fit refused at its start";
const ON_TRIAL: &str = "counting the job as it builds; the count is saved like any other work";

pub fn note(sizing: Sizing, view: &mut CrewView, site: &mut Site) -> Option<Event> {
    match sizing {
        Sizing::Undeclared => Some(Event::Notice(UNDECLARED.into())),
        Sizing::OnTrial => {
            view.trial_until = u64::MAX;
            Some(Event::Notice(ON_TRIAL.into()))
        }
        Sizing::Alike { safe_point, digest } => {
            view.cut_digests.note(safe_point, digest);
            None
        }
        Sizing::Provisional { safe_point } => {
            view.provisional_until = safe_point;
            None
        }
        Sizing::Counted(count) => Some(Event::Counted(count)),
        Sizing::Interim(part) => Some(Event::Interim(part)),
        Sizing::Serving(budgets) => {
            view.longest_request.get_or_insert_default();
            Some(Event::Serving(budgets))
        }
        Sizing::Need(bytes) => {
            view.need_bytes = bytes;
            None
        }
        Sizing::LongestRequest(time) => {
            view.longest_request = Some(time);
            None
        }
        Sizing::NoResults | Sizing::ResizedWork => {
            view.results = Some(if sizing == Sizing::NoResults { Results::None } else { Results::Resized });
            None
        }
        Sizing::Admitted { need_bytes, safe_point } => {
            (site.admitted_bytes, view.trial_until) = (Some(need_bytes), safe_point);
            view.admitted_bytes = site.admitted_bytes;
            None
        }
    }
}
